//! The link between two nodes is cut in a restart on another grid, and stays so. Letters must find another way,
//! so that the cut costs only the time that it takes to notice it.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint, Cluster};
use sheaf_net::Step;

use super::run;
use crate::Promise;
use crate::pattern::{File, Plan, Verb};
use crate::world::{Condition, Site, Trigger, World, plain_cluster};

pub(super) const NODES: u64 = 9;
const STRIPES: u64 = 64 * NODES;
const MOST_ADDED: Duration = Duration::from_secs(5);
const CUT: Duration = Duration::from_secs(600);

pub fn cluster() -> Cluster {
    plain_cluster(10, 0, 1, 2048)
}

/// A call in which pieces of `length` bytes are dealt to the ranks in turn.
pub(super) fn dealt(world: &World, file: &File, verb: Verb, length: u64) -> Plan {
    let pieces = |rank| {
        let starts = (rank * length..file.limit).step_by((2 * NODES * length) as usize);
        starts.map(|start| ByteRange::new(start, file.limit.min(start + length))).collect()
    };
    let layout = (0..2 * NODES).map(pieces).collect();
    Plan { layout, ..Plan::whole(&world.rng, file, verb, file.limit) }
}

pub async fn play(world: &Arc<World>) {
    world.set_latency(Duration::from_micros(100));
    let file = File::dense("climate", STRIPES * world.cluster.stripe);
    let save = Verb::Save { number: Checkpoint(1), inherit: true };
    run(world, dealt(world, &file, save, 300)).await;
    let restart = async || {
        let began = world.now();
        run(world, dealt(world, &file, Verb::Load(None), 470)).await;
        world.now().saturating_sub(began)
    };
    let healthy = restart().await;

    // Without its link to the root, a node is lost.
    let one = world.rng.within(1..=NODES - 1);
    let other = 1 + (one - 1 + world.rng.within(1..=NODES - 2)) % (NODES - 1);
    let ends = [one, other].map(|node| Site::Node { lane: 0, node: node as usize });
    let step = world.rng.pick(&[Step::Opened, Step::WindowFilled]);
    let cut = async {
        world.triggers.wait_for(Trigger::Step(step), 0).await;
        world.fault_log.add_cut(ends, world.now(), CUT);
        world.conditions.impose(Condition::Cut(Some(ends[0]), Some(ends[1])))
    };
    let (_cut, took) = tokio::join!(biased; cut, restart());
    let added = took.saturating_sub(healthy);
    tracing::info!("TIMED: a cut between nodes {one} and {other} at {step:?} added {added:.2?}");
    if added > MOST_ADDED {
        // A deputy's link to a member is another connection, which the root waits for before any letter is sent.
        let is_twice = step == Step::Opened && added < 2 * MOST_ADDED;
        let how = if is_twice { ", which waited for it twice" } else { "" };
        world.violate(Promise::Progress, format!("one cut link added {added:?} to a restart{how}"));
    }
}
