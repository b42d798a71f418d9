//! Faults strike between the last steps of a call that commits nothing. It must still end in time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::StoreClient;
use sheaf_core::Checkpoint;
use sheaf_net::{DiskAccess, Host, Step};

use super::lost_changes::{SETTLING, reach, stop};
use super::{in_blocks, save};
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{FOR_EVER, OUTCOME_AFTER_DEATH, SECOND};
use crate::world::{Condition, Death, Site, World};

pub const SERVERS: u16 = 6;
const RANKS: u64 = 6;
const OTHER_NODE: Site = Site::Node { lane: 0, node: 1 };

#[derive(Debug, Clone, Copy)]
enum Case {
    /// The quorum goes while a paused node holds up the roll call for a failure. Then a rank dies.
    StaleLook,
    /// A save has lost its race, and the quorum goes. A node is then cut off, and the catalog restarts.
    WarnedRoot,
    /// A save waits long for its syncs, and then finds that a change without a quorum has overtaken it.
    LateConflict,
    /// The quorum goes and rank 0 dies, once a failure has its copies and before anybody is told.
    UntoldFailure,
    /// A job's only node is cut off for long before its call is opened, and is slow afterwards.
    CutWhileOpening,
    /// Every aggregator is slow, and three jobs need them.
    SlowAggregators,
}

pub async fn play(world: &Arc<World>, host: &Host) {
    use Case::*;
    let cases =
        [StaleLook, WarnedRoot, LateConflict, UntoldFailure, CutWhileOpening, SlowAggregators];
    let case = world.rng.pick(&cases);
    tracing::info!("the case is {case:?}");
    world.count(format!("case {case:?}"));
    let file = File::dense("climate", 12 * world.cluster.stripe);
    save(world, &file, 1).await;
    world.sleep(SETTLING).await;
    match case {
        StaleLook => stale_look(world, &file).await,
        WarnedRoot => warned_root(world, host, &file).await,
        LateConflict => late_conflict(world, host, &file).await,
        UntoldFailure => untold_failure(world, &file).await,
        CutWhileOpening => cut_while_opening(world, &file).await,
        SlowAggregators => slow_aggregators(world, &file).await,
    }
}

async fn stale_look(world: &Arc<World>, file: &File) {
    let job = start(world, 0, file, Verb::Load(Some(Checkpoint(7))));
    job.set_computing(true);
    world.sleep(SETTLING).await;
    // Every rank has entered the call before its coordinator can learn that it fails.
    job.set_computing(false);
    let hold_roll_call = async {
        world.sleep(SECOND / 2).await;
        pause(world, OTHER_NODE, 3 * SECOND).await;
    };
    let lose_quorum = async {
        pause(world, Site::Catalog, SECOND).await;
        world.sleep(2 * SECOND).await;
        hang_most_syncs(world, FOR_EVER)
    };
    let ((), _hung) = tokio::join!(biased; hold_roll_call, lose_quorum);
    world.sleep(SECOND / 4 + world.rng.time(3 * SECOND)).await;
    let victim = world.rng.pick(&world.executor.living(|site| matches!(site, Site::Node { .. })));
    world.fault_log.add(victim.site, Effect::Fatal, world.now(), Duration::ZERO);
    victim.kill(Death::Killed);
    require_return(world, &job, OUTCOME_AFTER_DEATH).await;
}

async fn warned_root(world: &Arc<World>, host: &Host, file: &File) {
    const CUT: Duration = Duration::from_secs(25);
    let job = start(world, 0, file, Verb::Save { number: Checkpoint(2), inherit: true });
    let coordinator = reach(world, Step::Confirmed).await;
    tokio::join!(biased; pause(world, coordinator.site, 3 * SECOND), remove(world, host, file));
    let _hung = hang_most_syncs(world, FOR_EVER);
    world.sleep(SECOND + world.rng.time(5 * SECOND)).await;
    world.fault_log.add(OTHER_NODE, Effect::Impaired, world.now(), CUT);
    let ways = [Condition::Cut(Some(OTHER_NODE), None), Condition::Cut(None, Some(OTHER_NODE))];
    let cut = world.impose(&ways);
    world.sleep(CUT.saturating_sub(10 * SECOND)).await;
    world.fault_log.add(Site::Catalog, Effect::Impaired, world.now(), Duration::ZERO);
    world.switch_off(Site::Catalog);
    world.sleep(10 * SECOND).await;
    drop(cut);
    require_return(world, &job, OUTCOME_AFTER_DEATH).await;
}

/// Servers that are cut off from the catalog confirm their parts, and copy no change.
async fn late_conflict(world: &Arc<World>, host: &Host, file: &File) {
    const STALL: Duration = Duration::from_secs(31);
    let job = start(world, 0, file, Verb::Save { number: Checkpoint(2), inherit: true });
    reach(world, Step::Written).await;
    let cut_off = |site: &Site| {
        world.fault_log.add_cut([*site, Site::Catalog], world.now(), FOR_EVER);
        Condition::Cut(Some(*site), Some(Site::Catalog))
    };
    let _cuts = world.impose(&Vec::from_iter(world.servers()[3..].iter().map(cut_off)));
    let hung = hang_most_syncs(world, STALL);
    tokio::join!(biased; world.sleep(STALL), remove(world, host, file));
    drop(hung);
    job.has_returned().await;
}

async fn untold_failure(world: &Arc<World>, file: &File) {
    let job = start(world, 0, file, Verb::Load(Some(Checkpoint(7))));
    let coordinator = reach(world, Step::Decided).await;
    let _down = stop(world, &world.servers()[2..]);
    world.fault_log.add(coordinator.site, Effect::Fatal, world.now(), Duration::ZERO);
    coordinator.kill(Death::Killed);
    require_return(world, &job, OUTCOME_AFTER_DEATH).await;
}

async fn cut_while_opening(world: &Arc<World>, file: &File) {
    let node = Site::Node { lane: 0, node: 0 };
    let verb = Verb::Save { number: Checkpoint(2), inherit: true };
    let job = Job::start(world, 0, Script::Fixed(vec![Plan { verb, ..in_blocks(world, file, 2) }]));
    job.set_computing(true);
    world.sleep(SETTLING).await;
    let length = Duration::from_millis(world.rng.within(35_000..=50_000));
    world.fault_log.add(node, Effect::Impaired, world.now(), length);
    let cut = world.impose(&[Condition::Cut(Some(node), None)]);
    job.set_computing(false);
    world.sleep(length).await;
    drop(cut);
    let delay = SECOND / 4;
    world.fault_log.add(node, Effect::Slowed(delay), world.now(), FOR_EVER);
    let _slow = world.impose(&[Condition::Slow(node, delay)]);
    job.has_returned().await;
}

/// The same for a file that takes them minutes.
pub async fn crawl_through_aggregators(world: &Arc<World>) {
    slow_aggregators(world, &File::dense("climate", 96 * world.cluster.stripe)).await;
}

async fn slow_aggregators(world: &Arc<World>, file: &File) {
    let delay = SECOND / 2 + world.rng.time(5 * SECOND / 2);
    let slow = |site| {
        world.fault_log.add(site, Effect::Slowed(delay), world.now(), FOR_EVER);
        Condition::Slow(site, delay)
    };
    let _slow = world.impose(&Vec::from_iter(world.aggregators().into_iter().map(slow)));
    let verb = Verb::Save { number: Checkpoint(2), inherit: true };
    let jobs = Vec::from_iter((0..3).map(|lane| start(world, lane, file, verb)));
    join_all(jobs.iter().map(|job| job.has_returned())).await;
}

fn start(world: &Arc<World>, lane: usize, file: &File, verb: Verb) -> Arc<Job> {
    Job::start(world, lane, Script::Fixed(vec![Plan { verb, ..in_blocks(world, file, RANKS) }]))
}

/// Removes the file in the catalog, whether or not a quorum copies that.
async fn remove(world: &World, host: &Host, file: &File) {
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    host.timeout(2 * SECOND, client.remove(&file.key())).await;
}

async fn pause(world: &World, site: Site, length: Duration) {
    world.fault_log.add(site, Effect::Paused, world.now(), length);
    let processes = world.executor.living(|other| other == site);
    processes.iter().for_each(|process| process.pause());
    world.sleep(length).await;
    processes.iter().for_each(|process| process.resume());
}

/// The syncs of all but two servers hang until the result is dropped, which must be after `length`.
fn hang_most_syncs(world: &World, length: Duration) -> impl Sized {
    let hang = |site: &Site| {
        world.fault_log.add(*site, Effect::Paused, world.now(), length);
        Condition::Hung(*site, Some(DiskAccess::Sync))
    };
    world.impose(&Vec::from_iter(world.servers()[2..].iter().map(hang)))
}

async fn require_return(world: &World, job: &Job, limit: Duration) {
    tokio::select! {
        biased;
        () = job.has_returned() => {}
        () = world.sleep(limit) => {
            world.violate(Promise::Progress, "ranks wait for a quorum, with nothing committed");
        }
    }
}
