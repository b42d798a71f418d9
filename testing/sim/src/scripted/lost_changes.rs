//! The catalog loses a change that too few servers had. Nobody may have been told anything that
//! rested on it, and nothing that was saved may be deleted because of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::Swap;
use sheaf_coordinator::StoreClient;
use sheaf_core::{Checkpoint, Cluster};
use sheaf_net::{Host, Step};

use super::{in_blocks, load, save};
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::operator::{recover, while_outdated};
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::times::SECOND;
use crate::world::{Condition, Process, Site, Trigger, World, plain_cluster};

/// Time for maintenance to begin, and for the servers to notice a change.
pub(super) const SETTLING: Duration = Duration::from_secs(5);
/// Longer than a case takes.
const THROUGHOUT: Duration = Duration::from_secs(600);
/// Longer than a rank takes to be given up, or a call to be refused.
pub(super) const A_CALL: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy)]
enum Case {
    /// A file is removed without a quorum, and is then listed and read.
    Removal,
    /// A file goes back without a quorum, twice, and later with one.
    GoingBack,
    /// A save is refused, and one node hears of that only after the catalog has lost it.
    Refusal,
    /// A node gives its paused coordinator up, which goes on after the catalog has lost that.
    Loss,
    /// A job's cluster file lists only the few servers that are up.
    ShortFile,
    /// The servers that have a checkpoint are given up, and then return.
    Overruled,
}

/// `drawn`, with so many servers that those which a job needs for its stripes are no quorum.
pub fn cluster(rng: &SharedRng, drawn: &Cluster) -> Cluster {
    let count = rng.within(8..=12) as u16;
    let servers = plain_cluster(count, 0, drawn.parity, drawn.stripe).servers;
    Cluster { servers, keep: 2, ..drawn.clone() }
}

pub async fn play(world: &Arc<World>, host: &Host) {
    use Case::{GoingBack, Loss, Overruled, Refusal, Removal, ShortFile};
    let case = world.rng.pick(&[Removal, GoingBack, Refusal, Loss, ShortFile, Overruled]);
    tracing::info!("the case is {case:?}");
    world.count(format!("case {case:?}"));
    world.history.ignore_catalog(true);
    let file = File::dense("climate", 12 * world.cluster.stripe);
    save(world, &file, 1).await;
    world.sleep(SETTLING).await;
    match case {
        Removal => removal(world, host, &file).await,
        GoingBack => going_back(world, host, &file).await,
        Refusal => refusal(world, &file).await,
        Loss => loss(world, &file).await,
        ShortFile => short_file(world, &file).await,
        Overruled => overruled(world, host, &file).await,
    }
}

async fn removal(world: &Arc<World>, host: &Host, file: &File) {
    let _down = stop(world, &world.servers());
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    // No server has the removal, so to the model the file is still there.
    client.remove(&file.key()).await.expect_err("no server is up");
    let is_unlisted = client.files().await.is_ok_and(|files| files.is_empty());
    let is_empty = client.file(&file.key()).await.is_ok_and(|found| found.checkpoints.is_empty());
    if is_unlisted || is_empty {
        world.violate(Promise::Recoverable, "a removal is shown, which may yet be undone");
    }
    load(world, file).await;
}

async fn going_back(world: &Arc<World>, host: &Host, file: &File) {
    let name = file.key();
    let client = || StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    save(world, file, 2).await;
    world.sleep(SETTLING).await;
    let backup = world.records.back_up();
    let down = stop(world, &world.servers());
    for run in ["first", "second"] {
        if client().go_back(&name, Checkpoint(1)).await.is_ok() {
            world.violate(Promise::Recoverable, format!("a {run} run goes back with no server up"));
        }
    }
    if client().file(&name).await.is_ok_and(|found| found.checkpoints.len() < 2) {
        world.violate(Promise::Recoverable, "going back is shown, which may yet be undone");
    }
    roll_back(world, &backup);
    drop(down);
    world.sleep(A_CALL).await;
    world.history.require_reported(world, &world.snapshot(host));

    if let Err(error) = client().go_back(&name, Checkpoint(1)).await {
        return world.violate(Promise::Progress, format!("all servers are up, but {error}"));
    }
    world.history.went_back(world, file, Checkpoint(1));
    if world.rng.one_in(2) {
        save(world, file, 2).await;
    }
    roll_back(world, &backup);
    while_outdated(world, recover(world, host)).await;
    world.history.require_reported(world, &world.snapshot(host));
    // The outage excuses no failure of the read.
    world.sleep(SETTLING).await;
    world.fault_log.forget();
    load(world, file).await;
}

async fn refusal(world: &Arc<World>, file: &File) {
    let goes_on = world.rng.one_in(2);
    let job = start_saves(world, file, 1 + usize::from(goes_on));
    reach(world, Step::Opened).await;
    let down = stop(world, &world.servers());
    let backup = world.records.back_up();
    reach(world, Step::Decided).await;
    let cut = isolate(world, Site::Node { lane: 0, node: 1 });
    world.sleep(SECOND).await;
    roll_back(world, &backup);
    drop(down);
    world.sleep(world.rng.pick(&[SECOND, A_CALL])).await;
    drop(cut);
    // If the other ranks have left, nobody knows the outcome any more, and the node must wait.
    if !returns(world, &job).await && goes_on {
        world.violate(Promise::Progress, "a rank waits although its coordinator knows the outcome");
    }
}

async fn loss(world: &Arc<World>, file: &File) {
    let job = start_saves(world, file, 1);
    let coordinator = reach(world, Step::Confirmed).await;
    world.fault_log.add(coordinator.site, Effect::Paused, world.now(), THROUGHOUT);
    // Another rank of its node would tell the coordinator that it has given up.
    let paused = world.executor.living(|site| site == coordinator.site);
    paused.iter().for_each(|rank| rank.pause());
    let cut = |node| {
        let other = Site::Node { lane: 0, node };
        [(other, coordinator.site), (coordinator.site, other)]
            .map(|(from, to)| world.conditions.impose(Condition::Cut(Some(from), Some(to))))
    };
    let _cuts = [1, 2].map(cut);
    let down = stop(world, &world.servers());
    let backup = world.records.back_up();
    world.sleep(A_CALL).await;
    roll_back(world, &backup);
    drop(down);
    world.sleep(SETTLING).await;
    paused.iter().for_each(|rank| rank.resume());
    if !returns(world, &job).await {
        world.violate(Promise::Progress, "a rank waits although all servers are up");
    }
}

async fn short_file(world: &Arc<World>, file: &File) {
    let listed = usize::from(world.cluster.parity) + 2;
    let servers = world.cluster.servers[..listed].to_vec();
    world.replace_copy(Site::Driver, &Arc::new(Cluster { servers, ..(*world.cluster).clone() }));
    let _down = stop(world, &world.servers()[listed..]);
    let job = start_saves(world, file, 1);
    if !returns(world, &job).await || job.statuses() == [Some(Ok(()))] {
        world.violate(Promise::Recoverable, format!("{listed} servers do not refuse a save"));
    }
}

async fn overruled(world: &Arc<World>, host: &Host, file: &File) {
    let (_, holders) = world.cluster.servers.split_first().expect("a cluster has servers");
    let holders: BTreeSet<_> = holders.iter().map(|server| server.id).collect();
    let lagging = stop(world, &world.servers()[..1]);
    save(world, file, 2).await;
    world.sleep(SETTLING).await;
    let down = stop(world, &world.servers()[1..]);
    let sealed = |id| world.disk(id).names().into_iter().filter(|name| name.ends_with(".sealed"));
    let before: Vec<_> = holders.iter().map(|&id| (id, Vec::from_iter(sealed(id)))).collect();
    roll_back(world, &[]);
    drop(lagging);
    world.sleep(SETTLING).await;
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    if let Err(error) = client.recover(&holders).await {
        return world.violate(Promise::Recoverable, format!("the recovery fails: {error}"));
    }
    drop(down);
    world.sleep(A_CALL).await;
    client.reclaim().await.ok();
    for (id, objects) in before {
        let names = world.disk(id).names();
        let is_kept = |object: &String| names.iter().any(|name| name.ends_with(object));
        if !objects.iter().all(is_kept) {
            world.violate(Promise::Recoverable, format!("server {id} has deleted a checkpoint"));
        }
    }
}

/// Starts a job on three nodes that makes `count` saves.
fn start_saves(world: &Arc<World>, file: &File, count: usize) -> Arc<Job> {
    let verb = Verb::Save { number: Checkpoint(2), inherit: true };
    let plan = |_| Plan { verb, ..in_blocks(world, file, 6) };
    Job::start(world, 0, Script::Fixed((0..count).map(plan).collect()))
}

pub(super) async fn reach(world: &World, step: Step) -> Arc<Process> {
    world.triggers.wait_for(Trigger::Step(step), 0).await.expect("a rank takes steps")
}

pub(super) async fn returns(world: &World, job: &Job) -> bool {
    tokio::select! {
        biased;
        () = job.has_returned() => true,
        () = world.sleep(2 * A_CALL) => false,
    }
}

/// Switches `servers` off, until the result is dropped.
pub(super) fn stop<'a>(world: &'a World, servers: &[Site]) -> impl Sized + use<'a> {
    let stop = |&site: &Site| {
        world.fault_log.add(site, Effect::Impaired, world.now(), THROUGHOUT);
        world.switch_off(site);
        world.conditions.impose(Condition::Down(site))
    };
    servers.iter().map(stop).collect::<Vec<_>>()
}

/// Cuts `node` off from everything else, until the result is dropped.
pub(super) fn isolate(world: &World, node: Site) -> impl Sized {
    world.fault_log.add(node, Effect::Impaired, world.now(), THROUGHOUT);
    [Condition::Cut(Some(node), None), Condition::Cut(None, Some(node))]
        .map(|condition| world.conditions.impose(condition))
}

pub(super) fn roll_back(world: &World, backup: &[Swap]) {
    tracing::info!("FAULT: the catalog goes back to its swap {}", backup.len());
    world.fault_log.add(Site::Catalog, Effect::Outdated, world.now(), SETTLING);
    world.switch_off(Site::Catalog);
    world.records.restore(backup);
}
