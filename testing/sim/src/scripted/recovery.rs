//! The catalog is put back from a backup, or lost, at any moment under running jobs. A while later
//! an operator recovers it.
//!
//! The model cannot follow such a catalog, so it goes by what ranks are told. That is exact here,
//! because each file has one job at a time, and some rank of each job survives.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use sheaf_catalog::{CatalogError, Swap};
use sheaf_coordinator::StoreClient;
use sheaf_core::{Cluster, Status, timeouts};
use sheaf_net::{Host, Step, Watched};

use crate::after_faults::check_after_faults;
use crate::fault_log::Effect;
use crate::faults::FaultInjector;
use crate::job::{Job, Script};
use crate::operator::{purge, recover, while_outdated};
use crate::pattern::File;
use crate::phase::Phase;
use crate::rng::SharedRng;
use crate::times::{SECOND, START_UP};
use crate::world::{Condition, Process, Site, Trigger, World, plain_cluster};
use crate::{Promise, Scenario};

/// How long a rollback waits for its moment before the operator looks at why the jobs are stuck.
const PATIENCE: Duration = Duration::from_secs(600);

/// What a rollback needs in order to wait for its moment.
struct Round<'a> {
    jobs_are_over: &'a Watched<bool>,
    /// When the rollback before this one began.
    previous_began: Option<Duration>,
}

/// `drawn`, with so few servers that two quorums may share no more of them than parity covers.
pub fn small_cluster(rng: &SharedRng, drawn: &Cluster) -> Cluster {
    let (servers, parity) = rng.pick(&[(3, 1), (3, 1), (3, 1), (4, 1), (5, 2), (6, 2)]);
    let servers = plain_cluster(servers, 0, parity, drawn.stripe).servers;
    Cluster { servers, parity, ..drawn.clone() }
}

pub async fn play(world: &Arc<World>, host: &Host, scenario: Scenario) {
    let names = &["climate", "ocean", "ice"][..=world.rng.below(3)];
    let files: Vec<_> =
        names.iter().map(|name| File::draw(&world.rng, name, world.cluster.stripe)).collect();
    let (injector, jobs_are_over) = (FaultInjector::mild(world), Watched::new(false));
    world.history.ignore_catalog(true);
    let jobs = async {
        if scenario == Scenario::OldDisk {
            host.sleep(START_UP).await;
        }
        join_all(files.iter().enumerate().map(|(lane, file)| run_lane(world, host, lane, file)))
            .await;
        jobs_are_over.update(|over| *over = true);
        injector.phase.enter(Phase::Healing);
    };
    let rollbacks = async {
        let mut last_began = world.now();
        for number in 0..world.rng.within(1..=3) {
            let previous_began = (number > 0).then_some(last_began);
            let round = Round { jobs_are_over: &jobs_are_over, previous_began };
            last_began = world.now();
            match scenario {
                Scenario::Partition => rollback_in_partition(world, host, &round).await,
                Scenario::OldDisk => {
                    let roles = Roles::of_servers(world);
                    rollback_with_old_disks(world, host, roles, &round).await;
                }
                Scenario::OldRacks => {
                    let roles = Roles::of_racks(world);
                    rollback_with_old_disks(world, host, roles, &round).await;
                }
                _ => back_up_and_roll_back(world, host, &round).await,
            }
            // It may fail, but must not take what the running jobs need.
            if world.rng.one_in(2) {
                purge(world, host).await.ok();
            }
        }
        if !world.fault_log.was_any_server_out(last_began) {
            return;
        }
        tokio::select! {
            biased;
            () = jobs_are_over.wait_until(|over| *over) => {}
            // Jobs wait for the operator, if a server comes back with a change that only it had seen.
            () = until_called_outdated(world, host) => while_outdated(world, recover(world, host)).await,
        }
    };
    tokio::join!(biased; injector.run(), jobs, rollbacks);
    // A server that was away may have come back with a change that only it had seen.
    host.sleep(3 * timeouts::suspect_after(&world.cluster)).await;
    recover(world, host).await;
    world.history.ignore_catalog(false);
    world.history.require_reported(world, &world.snapshot(host));
    check_after_faults(world, host, &files).await;
}

async fn until_called_outdated(world: &World, host: &Host) {
    let ledger = world.ledger(host);
    while !matches!(ledger.peek_policy().await, Err(CatalogError::Outdated(_))) {
        host.sleep(SECOND).await;
    }
    world.count("second recoveries under jobs");
}

/// One job after another, and now and then the file is removed or goes back in between.
async fn run_lane(world: &Arc<World>, host: &Host, lane: usize, file: &File) {
    for _ in 0..world.rng.within(2..=4) {
        let script = Script::Drawn(vec![file.clone()], 1 + world.rng.below(5), 5);
        Job::start(world, lane, script).ended().await;
        if world.rng.one_in(5) {
            remove(world, host, file).await;
        } else if world.rng.one_in(3) {
            go_back(world, host, file).await;
        }
    }
}

/// Tries until the file is known to be gone, since a removal that fails may have taken effect.
async fn remove(world: &World, host: &Host, file: &File) {
    loop {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        match client.remove(&file.key()).await {
            Err(error) if error.status != Status::NotCommitted => host.sleep(SECOND).await,
            _ => return world.history.removed(world, file),
        }
    }
}

/// Goes back to the oldest checkpoint. As with [`remove`], only a success settles that.
async fn go_back(world: &World, host: &Host, file: &File) {
    let [oldest, _, ..] = &world.history.kept(&file.name)[..] else { return };
    loop {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        match client.go_back(&file.key(), oldest.number).await {
            Ok(()) => return world.history.went_back(world, file, oldest.number),
            Err(error) if matches!(error.status, Status::NotCommitted | Status::Expired) => {
                return world.violate(Promise::Recoverable, format!("going back: {error}"));
            }
            Err(_) => host.sleep(SECOND).await,
        }
    }
}

async fn back_up_and_roll_back(world: &Arc<World>, host: &Host, round: &Round<'_>) {
    let rng = &world.rng;
    some_moment(world, host, round).await;
    let backup = if rng.one_in(4) { Vec::new() } else { world.records.back_up() };
    let process = some_moment(world, host, round).await;
    let restore = async {
        host.sleep(rng.time(rng.pick(&[SECOND / 1000, SECOND / 10, 3 * SECOND]))).await;
        roll_back(world, host, &backup).await;
    };
    tokio::join!(biased; hinder(world, process), restore);
}

/// Some servers miss all changes for a while. Then the catalog loses those changes, and at that
/// moment the servers that have them are cut off instead.
async fn rollback_in_partition(world: &Arc<World>, host: &Host, round: &Round<'_>) {
    let (rng, mut servers) = (&world.rng, world.servers());
    rng.shuffle(&mut servers);
    let (lagging, current) = servers.split_at(rng.below(servers.len()));
    let some_time = || rng.time(rng.pick(&[SECOND, 15 * SECOND, 60 * SECOND]));
    some_moment(world, host, round).await;
    let backup = if rng.one_in(4) { Vec::new() } else { world.records.back_up() };
    isolate(world, lagging, some_time()).await;
    tokio::join!(biased; isolate(world, current, some_time()), roll_back(world, host, &backup));
}

/// What becomes of each server in [`rollback_with_old_disks`].
struct Roles {
    /// They miss the changes.
    lagging: Vec<Site>,
    /// They have the changes, and then lose them.
    old_disks: Vec<Site>,
    /// They have the changes, and are then cut off.
    current: Vec<Site>,
}

impl Roles {
    fn of_servers(world: &World) -> Self {
        let parity = usize::from(world.cluster.parity);
        let mut lagging = world.servers();
        world.rng.shuffle(&mut lagging);
        let mut old_disks = lagging.split_off(parity);
        let current = old_disks.split_off(parity);
        Self { lagging, old_disks, current }
    }

    /// As many whole racks get old disks as parity covers.
    fn of_racks(world: &World) -> Self {
        let rack_of = |site: &Site| world.fault_log.domain(*site);
        let mut servers = world.servers();
        world.rng.shuffle(&mut servers);
        let mut old_racks = BTreeSet::new();
        for server in &servers {
            if old_racks.len() < world.cluster.parity.into() {
                old_racks.insert(rack_of(server));
            }
        }
        let (old_disks, mut lagging): (_, Vec<_>) =
            servers.into_iter().partition(|server| old_racks.contains(&rack_of(server)));
        let current = lagging.split_off(world.rng.below(lagging.len()));
        Self { lagging, old_disks, current }
    }
}

/// As [`rollback_in_partition`], perhaps from the cluster's very start. But some of the servers that
/// have the changes lose them together with the catalog, and are not cut off.
async fn rollback_with_old_disks(world: &Arc<World>, host: &Host, roles: Roles, round: &Round<'_>) {
    let Roles { lagging, old_disks, current } = &roles;
    let rng = &world.rng;
    let parity = usize::from(world.cluster.parity);
    let some_time = || rng.time(rng.pick(&[SECOND, 15 * SECOND, 60 * SECOND]));
    match rng.below(4) {
        0 => {}
        1 => host.sleep(rng.time(SECOND)).await,
        _ => _ = some_moment(world, host, round).await,
    }
    let backup = if rng.one_in(4) { Vec::new() } else { world.records.back_up() };
    let back_up = |site: &Site| match *site {
        Site::Server(id) if rng.one_in(3) => (id, Default::default()),
        Site::Server(id) => (id, world.disk(id).snapshot()),
        _ => unreachable!("they are servers"),
    };
    let disks: Vec<_> = old_disks.iter().map(back_up).collect();
    isolate(world, lagging, some_time()).await;
    for (id, old) in disks {
        let (site, mut losses) = (Site::Server(id), world.fault_log.losses());
        losses.extend(world.fault_log.domain(site));
        if losses.len() <= parity {
            tracing::info!("FAULT: the disk of {site} goes back");
            world.count("old disks");
            world.fault_log.add(site, Effect::Lost, world.now(), Duration::ZERO);
            world.disk(id).restore(&old);
            world.switch_off(site);
        }
    }
    tokio::join!(biased; isolate(world, current, some_time()), roll_back(world, host, &backup));
}

/// Cuts each of `servers` off from everything else.
async fn isolate(world: &World, servers: &[Site], length: Duration) {
    tracing::info!("FAULT: {servers:?} are cut off for {length:?}");
    let cut = |&server: &Site| {
        world.fault_log.add(server, Effect::Impaired, world.now(), length);
        [Condition::Cut(Some(server), None), Condition::Cut(None, Some(server))]
            .map(|condition| world.conditions.impose(condition))
    };
    let _cuts: Vec<_> = servers.iter().map(cut).collect();
    world.sleep(length).await;
}

/// Puts `backup` in the catalog's place. A while later the operator recovers it.
async fn roll_back(world: &World, host: &Host, backup: &[Swap]) {
    let rng = &world.rng;
    tracing::info!("FAULT: the catalog goes back to its swap {}", backup.len());
    world.count(if backup.is_empty() { "lost catalogs" } else { "restored catalogs" });
    world.switch_off(Site::Catalog);
    world.records.restore(backup);
    let unnoticed = host.sleep(rng.time(rng.pick(&[SECOND, 10 * SECOND, 60 * SECOND])));
    while_outdated(world, unnoticed.then(|()| recover(world, host))).await;
}

/// Waits for a moment in some call, and gives the process that has reached it.
async fn some_moment(world: &World, host: &Host, round: &Round<'_>) -> Option<Arc<Process>> {
    let rng = &world.rng;
    let steps = [Step::Opened, Step::Confirmed, Step::Confirmed, Step::Decided, Step::Reclaiming];
    let (trigger, skip) = match rng.below(4) {
        0 => (Trigger::Success, 0),
        1 => (Trigger::Frame, rng.skewed(400)),
        _ => (Trigger::Step(rng.pick(&steps)), rng.skewed(2)),
    };
    tokio::select! {
        biased;
        () = round.jobs_are_over.wait_until(|over| *over) => None,
        process = world.triggers.wait_for(trigger, skip) => process,
        // No moment comes while the jobs wait for the operator.
        () = until_stopped_by_return(world, host, round) => {
            while_outdated(world, recover(world, host)).await;
            None
        }
    }
}

/// Waits until a server that was away during the previous rollback has long had the catalog refused.
/// It looks from outside the world, since a request would change the course of every run.
async fn until_stopped_by_return(world: &World, host: &Host, round: &Round<'_>) {
    loop {
        world.sleep(PATIENCE).await;
        let was_out = |began| world.fault_log.was_any_server_out(began);
        if round.previous_began.is_some_and(was_out) && world.is_catalog_outdated(host) {
            return world.count("second recoveries between rollbacks");
        }
    }
}

/// Pauses a rank, or cuts it off from the servers, just after it has passed a step. It may then be
/// between a swap on the catalog and its check against the servers.
async fn hinder(world: &World, process: Option<Arc<Process>>) {
    let Some(process) = process.filter(|process| matches!(process.site, Site::Node { .. })) else {
        return;
    };
    let (rng, site) = (&world.rng, process.site);
    world.sleep(rng.time(SECOND / 100)).await;
    let length = rng.time(rng.pick(&[5 * SECOND, 50 * SECOND]));
    tracing::info!("FAULT: {} is hindered for {length:?}", process.name);
    if rng.one_in(2) {
        world.fault_log.add(site, Effect::Paused, world.now(), length);
        process.pause();
        world.sleep(length).await;
        process.resume();
    } else {
        let cut = |server| {
            world.fault_log.add_cut([site, server], world.now(), length);
            world.conditions.impose(Condition::Cut(Some(site), Some(server)))
        };
        let _cuts: Vec<_> = world.servers().into_iter().map(cut).collect();
        world.sleep(length).await;
    }
}
