//! The catalog is put back from a backup, or lost, at any moment under running jobs. A while later
//! an operator recovers it.
//!
//! The model cannot follow such a catalog, so it goes by what ranks are told. That is exact here,
//! because each file has one job at a time, and some rank of each job survives.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use sheaf_catalog::Swap;
use sheaf_coordinator::StoreClient;
use sheaf_core::{Cluster, Status, timeouts};
use sheaf_net::{Host, Step, Watched};

use crate::Scenario;
use crate::after_faults::check_aftermath;
use crate::dice::Dice;
use crate::faults::Nemesis;
use crate::harm::Effect;
use crate::job::{Job, Script};
use crate::operator::{recover, while_outdated};
use crate::pattern::File;
use crate::phase::Phase;
use crate::times::{SECOND, START_UP};
use crate::world::{Condition, Cue, Process, Site, World, plain_cluster};

/// `drawn`, with so few servers that two quorums may share no more of them than parity covers.
pub fn small_cluster(dice: &Dice, drawn: &Cluster) -> Cluster {
    let (servers, parity) = dice.pick(&[(3, 1), (3, 1), (3, 1), (4, 1), (5, 2), (6, 2)]);
    let servers = plain_cluster(servers, 0, parity, drawn.stripe).servers;
    Cluster { servers, parity, ..drawn.clone() }
}

pub async fn tell(world: &Arc<World>, host: &Host, scenario: Scenario) {
    let names = &["climate", "ocean", "ice"][..=world.dice.below(3)];
    let files: Vec<_> =
        names.iter().map(|name| File::draw(&world.dice, name, world.cluster.stripe)).collect();
    let (nemesis, jobs_are_over) = (Nemesis::gentle(world), Watched::new(false));
    world.history.blind(true);
    let jobs = async {
        if scenario == Scenario::OldDisk {
            host.sleep(START_UP).await;
        }
        join_all(files.iter().enumerate().map(|(lane, file)| run_lane(world, host, lane, file)))
            .await;
        jobs_are_over.update(|over| *over = true);
        nemesis.phase.enter(Phase::Healing);
    };
    let disasters = async {
        for _ in 0..world.dice.within(1..=3) {
            match scenario {
                Scenario::Partition => rollback_in_partition(world, host, &jobs_are_over).await,
                Scenario::OldDisk => rollback_with_old_disks(world, host, &jobs_are_over).await,
                _ => disaster(world, host, &jobs_are_over).await,
            }
        }
    };
    tokio::join!(biased; nemesis.run(), jobs, disasters);
    // A server that was away may have come back with a change that only it had seen.
    host.sleep(3 * timeouts::suspect_after(&world.cluster)).await;
    recover(world, host).await;
    world.history.blind(false);
    world.history.require_reported(world, &world.snapshot(host));
    check_aftermath(world, host, &files).await;
}

/// One job after another, and now and then the file is removed in between.
async fn run_lane(world: &Arc<World>, host: &Host, lane: usize, file: &File) {
    for _ in 0..world.dice.within(2..=4) {
        let script = Script::Drawn(vec![file.clone()], 1 + world.dice.below(5), 5);
        Job::start(world, lane, script).ended().await;
        if world.dice.one_in(5) {
            remove(world, host, file).await;
        }
    }
}

/// Tries until the file is known to be gone, since a removal that fails may have taken effect.
async fn remove(world: &World, host: &Host, file: &File) {
    loop {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        match client.remove(&file.key()).await {
            Err(failure) if failure.status != Status::NotCommitted => host.sleep(SECOND).await,
            _ => return world.history.removed(world, file),
        }
    }
}

async fn disaster(world: &Arc<World>, host: &Host, jobs_are_over: &Watched<bool>) {
    let dice = &world.dice;
    some_moment(world, jobs_are_over).await;
    let backup = if dice.one_in(4) { Vec::new() } else { world.records.back_up() };
    let witness = some_moment(world, jobs_are_over).await;
    let restore = async {
        host.sleep(dice.time(dice.pick(&[SECOND / 1000, SECOND / 10, 3 * SECOND]))).await;
        roll_back(world, host, &backup).await;
    };
    tokio::join!(biased; hinder(world, witness), restore);
}

/// Some servers miss all changes for a while. Then the catalog loses those changes, and at that
/// moment the servers that have them are cut off instead.
async fn rollback_in_partition(world: &Arc<World>, host: &Host, jobs_are_over: &Watched<bool>) {
    let (dice, mut servers) = (&world.dice, world.servers());
    dice.shuffle(&mut servers);
    let (lagging, current) = servers.split_at(dice.below(servers.len()));
    let some_time = || dice.time(dice.pick(&[SECOND, 15 * SECOND, 60 * SECOND]));
    some_moment(world, jobs_are_over).await;
    let backup = if dice.one_in(4) { Vec::new() } else { world.records.back_up() };
    isolate(world, lagging, some_time()).await;
    tokio::join!(biased; isolate(world, current, some_time()), roll_back(world, host, &backup));
}

/// As [`rollback_in_partition`], perhaps from the cluster's very start. But some of the servers that
/// have the changes lose them together with the catalog, and are not cut off.
async fn rollback_with_old_disks(world: &Arc<World>, host: &Host, jobs_are_over: &Watched<bool>) {
    let (dice, mut servers) = (&world.dice, world.servers());
    let parity = usize::from(world.cluster.parity);
    dice.shuffle(&mut servers);
    let (lagging, rest) = servers.split_at(parity);
    let (harmed, current) = rest.split_at(parity);
    let some_time = || dice.time(dice.pick(&[SECOND, 15 * SECOND, 60 * SECOND]));
    match dice.below(4) {
        0 => {}
        1 => host.sleep(dice.time(SECOND)).await,
        _ => _ = some_moment(world, jobs_are_over).await,
    }
    let backup = if dice.one_in(4) { Vec::new() } else { world.records.back_up() };
    let back_up = |site: &Site| match *site {
        Site::Server(id) if dice.one_in(3) => (id, Default::default()),
        Site::Server(id) => (id, world.disk(id).snapshot()),
        _ => unreachable!("they are servers"),
    };
    let disks: Vec<_> = harmed.iter().map(back_up).collect();
    isolate(world, lagging, some_time()).await;
    for (id, old) in disks {
        let (site, mut losses) = (Site::Server(id), world.harms.losses(Duration::ZERO));
        losses.extend(world.harms.domain(site));
        if losses.len() <= parity {
            tracing::info!("FAULT: the disk of {site} goes back");
            world.count("old disks");
            world.harms.add(site, Effect::Lost, world.now(), Duration::ZERO);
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
        world.harms.add(server, Effect::Impaired, world.now(), length);
        [Condition::Cut(Some(server), None), Condition::Cut(None, Some(server))]
            .map(|condition| world.conditions.impose(condition))
    };
    let _cuts: Vec<_> = servers.iter().map(cut).collect();
    world.sleep(length).await;
}

/// Puts `backup` in the catalog's place. A while later the operator recovers it.
async fn roll_back(world: &World, host: &Host, backup: &[Swap]) {
    let dice = &world.dice;
    tracing::info!("FAULT: the catalog goes back to its swap {}", backup.len());
    world.count(if backup.is_empty() { "lost catalogs" } else { "restored catalogs" });
    world.switch_off(Site::Catalog);
    world.records.restore(backup);
    let unnoticed = host.sleep(dice.time(dice.pick(&[SECOND, 10 * SECOND, 60 * SECOND])));
    while_outdated(world, unnoticed.then(|()| recover(world, host))).await;
}

/// Waits for a moment in some call, and gives the process that has reached it.
async fn some_moment(world: &World, jobs_are_over: &Watched<bool>) -> Option<Arc<Process>> {
    let dice = &world.dice;
    let steps = [Step::Opened, Step::Confirmed, Step::Confirmed, Step::Decided, Step::Reclaiming];
    let (cue, skip) = match dice.below(4) {
        0 => (Cue::Success, 0),
        1 => (Cue::Frame, dice.skewed(400)),
        _ => (Cue::Step(dice.pick(&steps)), dice.skewed(2)),
    };
    tokio::select! {
        biased;
        () = jobs_are_over.wait_until(|over| *over) => None,
        process = world.cues.wait_for(cue, skip) => process,
    }
}

/// Pauses a rank, or cuts it off from the servers, just after it has passed a step. It may then be
/// between a swap on the catalog and its check against the servers.
async fn hinder(world: &World, process: Option<Arc<Process>>) {
    let Some(process) = process.filter(|process| matches!(process.site, Site::Node { .. })) else {
        return;
    };
    let (dice, site) = (&world.dice, process.site);
    world.sleep(dice.time(SECOND / 100)).await;
    let length = dice.time(dice.pick(&[5 * SECOND, 50 * SECOND]));
    tracing::info!("FAULT: {} is hindered for {length:?}", process.name);
    if dice.one_in(2) {
        world.harms.add(site, Effect::Paused, world.now(), length);
        process.pause();
        world.sleep(length).await;
        process.resume();
    } else {
        let cut = |server| {
            world.harms.add_cut([site, server], world.now(), length);
            world.conditions.impose(Condition::Cut(Some(site), Some(server)))
        };
        let _cuts: Vec<_> = world.servers().into_iter().map(cut).collect();
        world.sleep(length).await;
    }
}
