//! Scenarios that random faults would take too long to reach. The seed still decides the cluster,
//! the file and the order of events.

pub mod backups;
pub mod bearable;
pub mod crash_loops;
pub mod crawling;
pub mod cut_link;
pub mod dead_aggregators;
pub mod disk_losses;
pub mod inherited_rot;
pub mod late_ends;
pub mod late_retirement;
pub mod long_calls;
pub mod long_tasks;
pub mod lost_changes;
pub mod lost_rebuild;
pub mod lost_server;
pub mod moved_folders;
pub mod no_catalog;
pub mod no_quorum;
pub mod outages;
pub mod paused_rank;
pub mod recovery;
pub mod rolling_restart;
pub mod room_returns;
pub mod silent_node;
pub mod stalled_jobs;
pub mod tail;
pub mod too_few;
pub mod uneven;
pub mod unsealed_draft;
pub mod unverified;
pub mod waves;

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::Step;

use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Trigger, World};

/// The first checkpoint fills the file, and the second inherits half.
async fn save(world: &Arc<World>, file: &File, number: u64) {
    let verb = Verb::Save { number: Checkpoint(number), inherit: true };
    let plan = Plan::whole(&world.rng, file, verb, file.limit / number);
    run(world, Plan { size: file.limit, ..plan }).await;
}

async fn load(world: &Arc<World>, file: &File) {
    run(world, Plan::whole(&world.rng, file, Verb::Load(None), file.limit)).await;
}

/// A first save in which each of `ranks` has one block of `file`.
pub fn in_blocks(world: &World, file: &File, ranks: u64) -> Plan {
    let (verb, block) = (Verb::Save { number: Checkpoint(1), inherit: true }, file.limit / ranks);
    let layout = (0..ranks).map(|rank| vec![ByteRange::at(rank * block, block)]).collect();
    Plan { layout, ..Plan::whole(&world.rng, file, verb, file.limit) }
}

async fn run(world: &Arc<World>, plan: Plan) {
    Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
}

/// The moment at which a save next has everything synced.
async fn next_seal(world: &World) -> Duration {
    world.triggers.wait_for(Trigger::Step(Step::Sealed), 0).await;
    world.now()
}
