//! The random load, which is the same on a cluster and in a folder.
//!
//! A *lane* is a series of jobs that have one name and run on nodes of their own. Several lanes run
//! side by side, on the same files.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_coordinator::OpenFlags;

use crate::job::{Job, Script};
use crate::owner::{Ending, Owner};
use crate::pattern::File;
use crate::world::World;

/// The most lanes that run at once. Each may have another beside it, for a draft's second writer.
pub const LANES: usize = 3;

/// Runs one job after another.
pub async fn run_lane(world: &Arc<World>, lane: usize, files: &[File]) {
    let (rng, mut jobs) = (&world.rng, Vec::new());
    let saves = if lane == 0 { 6 } else { rng.pick(&[0, 4, 7]) };
    for _ in 0..rng.pick(&[1, 1, 2]) {
        let calls = if rng.one_in(100) { 20 } else { 1 + rng.below(4) };
        // A restart comes after a save, and one with layers after two.
        let calls = if world.has_many_nodes() { calls + 3 } else { calls };
        let job = Job::start(world, lane, Script::Drawn(files.to_vec(), calls, saves));
        job.is_ending().await;
        jobs.push(job);
    }
    join_all(jobs.iter().map(|job| job.ended())).await;
}

/// Opens one draft after another. Jobs work on each, in turn or side by side, and may outlive its
/// owner.
pub async fn run_drafts(world: &Arc<World>, lane: usize, files: &[File]) {
    let rng = &world.rng;
    for _ in 0..rng.pick(&[1, 2, 2, 3]) {
        let (create, exclusive, truncate) = (!rng.one_in(8), rng.one_in(12), rng.one_in(5));
        let opening = OpenFlags { create, exclusive, truncate, ..OpenFlags::default() };
        let Some(owner) = Owner::begin(world, lane, rng.pick(files), opening).await else {
            continue;
        };
        let start = |lane: &usize| {
            Job::start(world, *lane, Script::Drawn(vec![owner.draft.clone()], 1 + rng.below(3), 6))
        };
        let lanes = &[lane, lane + LANES][..rng.pick(&[0, 1, 1, 1, 1, 2, 2])];
        let jobs: Vec<_> = lanes.iter().map(start).collect();
        let work = || join_all(jobs.iter().map(|job| job.ended()));
        if rng.one_in(8) {
            world.sleep(rng.time(Duration::from_secs(1))).await;
            owner.end(rng.pick(&[Ending::Discard, Ending::Abandon])).await;
        } else {
            work().await;
            let all_have_returned = jobs.iter().all(|job| !job.statuses().contains(&None));
            owner.end(if all_have_returned { Ending::Commit } else { Ending::Discard }).await;
        }
        work().await;
    }
}
