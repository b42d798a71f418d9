//! A storage target stops between two saves, with any of the folder's files on it, and gets some of all new ones.
//! Saves that inherit nothing must go on succeeding, and checkpoints must go on expiring.

use std::ops::RangeInclusive;
use std::sync::Arc;

use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::Host;

use super::after_faults::check_after_faults;
use super::distant;
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Caching, ROOT, STUCK, Site, StuckTarget, Trigger, World};

const HEALTHY_SAVES: u64 = 3;
const SAVES: u64 = 10;
/// A save of long tasks writes either some hundreds of files, or over 4,000.
const MANY_FILES: usize = 4000;

/// If it `has_long_tasks`, each task of a save may write dozens of files.
pub async fn play(world: &Arc<World>, host: &Host, has_long_tasks: bool) {
    tokio::select! {
        biased;
        () = come_nearer_for_many_files(world), if has_long_tasks => {}
        () = save_past_target(world, host, has_long_tasks) => {}
    }
}

/// At the highest latency, thousands of files are read late with no fault. `LoneReader` is expected to fail for that.
async fn come_nearer_for_many_files(world: &World) {
    loop {
        world.triggers.wait_for(Trigger::Success, 0).await;
        if world.folder.tree.lock().walk(ROOT).len() > MANY_FILES {
            world.limit_disk_latency(distant::LATENCY / 4);
        }
    }
}

async fn save_past_target(world: &Arc<World>, host: &Host, has_long_tasks: bool) {
    let rng = &world.rng;
    world.start_folder(Caching::default());
    let is_large = has_long_tasks || rng.one_in(8);
    let (ranks, stripes) = match (has_long_tasks, is_large) {
        (true, _) => (12, 512),
        (false, true) => (48, 64),
        (false, false) => (rng.within(1..=6), rng.pick(&[1, 8, 64])),
    };
    let share = stripes * world.cluster.stripe;
    let file = File::dense("climate", ranks * share);
    world.watch_file(&file.name);
    let save = |number| {
        let verb = Verb::Save { number: Checkpoint(number), inherit: false };
        let layout = (0..ranks).map(|rank| vec![ByteRange::at(rank * share, share)]).collect();
        Plan { layout, ..Plan::whole(rng, &file, verb, file.limit) }
    };
    let start = |lane, numbers: RangeInclusive<u64>| {
        Job::start(world, lane, Script::Fixed(numbers.map(save).collect()))
    };
    // A job that has not saved the checkpoint before goes by the mark of its directory.
    let first = if rng.one_in(2) { 1 } else { HEALTHY_SAVES + 1 };
    if first > 1 {
        start(0, 1..=HEALTHY_SAVES).ended().await;
    }
    let job = start(1, first..=SAVES);
    if first == 1 {
        world.triggers.wait_for(Trigger::Success, HEALTHY_SAVES - 1).await;
        // This job needs no mark, and its file system may keep none.
        world.folder.tree.lock().nodes.iter_mut().for_each(|node| node.mark.clear());
    }
    world.folder.stuck_target.get_or_init(|| StuckTarget::draw(world));
    let stuck = world.impose(&[STUCK]);
    let at_stop = world.history.kept(&file.name).len();
    world.fault_log.add(Site::Catalog, Effect::Waiting, world.now(), FOR_EVER);
    if host.timeout(FOR_EVER, job.ended()).await.is_none() {
        return world.report_hang();
    }

    // Those with a stuck description stay. The target may have stopped between a large save and its expiry.
    let keep = world.cluster.keep as usize;
    let most = keep + keep.max(at_stop);
    let kept = Vec::from_iter(world.history.kept(&file.name).iter().map(|image| image.number.0));
    if kept.last() != Some(&SAVES) || kept.len() > most {
        return world.violate(Promise::Progress, format!("the checkpoints are {kept:?}"));
    }
    drop(stuck);
    world.sleep(SECOND).await;
    world.fault_log.forget();
    if has_long_tasks {
        // One rank now reads all their files, as in `LoneReader`.
        world.limit_disk_latency(distant::LATENCY / 8);
    }
    check_after_faults(world, host, &[file]).await;
}
