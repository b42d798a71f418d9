//! A large restart on another grid, whose pages are more than the nodes can keep at once. Some nodes are slow
//! for a while, and then others are. The servers must have work throughout.
//!
//! A stripe stands for 4 MiB, and the speeds are those that journal/where-the-time-goes.md has measured.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint, Cluster};
use sheaf_net::Step;

use super::run;
use crate::Promise;
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Site, Trigger, World, plain_cluster};

const STRIPE: u64 = 256;
const NODES: u64 = 32;
const STRIPES_OF_A_NODE: u64 = 1920;
/// 200 MB/s, 400 and 100.
const SERVER_STRIPE: Duration = Duration::from_millis(21);
const NODE_STRIPE: Duration = Duration::from_micros(10_500);
const SLOW_NODE_STRIPE: Duration = Duration::from_millis(42);
const SLOW_NODES: usize = 2;
const SLOW_SPELL: Duration = Duration::from_secs(20);
/// The servers are nearly still in a second in which under one in so many is busy on average.
const STILL_SERVERS: usize = 4;
const MOST_STILL: f64 = 0.05;
/// The tail has this part of the servers' work.
const TAIL: usize = 20;

pub fn cluster() -> Cluster {
    let mut cluster = plain_cluster(25, NODES as u16 / 2, 2, STRIPE);
    cluster.traits.least_windows_a_segment = 512;
    cluster
}

/// Each run of six seeds has the same machines, with four pages a node and then with eight.
pub async fn play(world: &Arc<World>) {
    let piece = if (world.rng.seed / 3).is_multiple_of(2) { 8 * STRIPE } else { 4 * STRIPE };
    world.set_latency(Duration::from_micros(300));
    // Promise 7 does not say how soon such a call succeeds.
    world.fault_log.add_queue(FOR_EVER);
    world.servers().into_iter().for_each(|site| world.pace(site, SERVER_STRIPE));
    let file = File::dense("climate", NODES * STRIPES_OF_A_NODE * STRIPE);
    let save = Verb::Save { number: Checkpoint(1), inherit: true };
    run(world, dealt(world, &file, save, piece, 0)).await;

    // A node wants nearly all that one other has saved.
    let restart = dealt(world, &file, Verb::Load(None), piece, 10 * piece + piece / 16);
    let mut busy = Vec::new();
    tokio::select! {
        biased;
        never = slow_nodes_down(world, SharedRng::new(world.rng.seed / 6)) => match never {},
        never = count_busy_servers(world, &mut busy) => match never {},
        () = run(world, restart) => {}
    }
    let took = SECOND / 10 * busy.len() as u32;
    let by_second = Vec::from_iter(busy.chunks(10).map(|it| it.iter().sum::<usize>() / it.len()));
    let still = still_part(&by_second, world.servers().len());
    let still_before_tail = still_part(before_tail(&by_second), world.servers().len());
    let description = format!(
        "pieces of {piece}, {} separate aggregators: {took:.1?}, and the servers were nearly still for \
         {still:.3} of that, and {still_before_tail:.3} before the tail; busy: {by_second:?}",
        world.aggregators().len(),
    );
    tracing::warn!("TIMED: {description}");
    world.count("timed");
    // The tail depends on which nodes happen to be slow last.
    if still_before_tail > MOST_STILL {
        world.violate(Promise::Progress, description);
    }
}

/// In what part of some seconds the `servers` were nearly still, given how many were `busy` in each.
fn still_part(busy: &[usize], servers: usize) -> f64 {
    let still = busy.iter().filter(|count| **count * STILL_SERVERS < servers);
    still.count() as f64 / busy.len() as f64
}

fn before_tail(busy: &[usize]) -> &[usize] {
    let tail = busy.iter().sum::<usize>() / TAIL;
    let is_before = |second: &usize| busy[*second..].iter().sum::<usize>() > tail;
    &busy[..(0..busy.len()).filter(is_before).count()]
}

/// A call in which pieces of `length` bytes are dealt to the ranks in turn, from `shift` on and round the end.
fn dealt(world: &World, file: &File, verb: Verb, length: u64, shift: u64) -> Plan {
    let mut layout = vec![Vec::new(); 2 * NODES as usize];
    layout[0].extend((shift > 0).then_some(ByteRange::new(0, shift)));
    for (number, start) in (shift..file.limit).step_by(length as usize).enumerate() {
        let piece = ByteRange::new(start, file.limit.min(start + length));
        layout[number % (2 * NODES as usize)].push(piece);
    }
    Plan { layout, ..Plan::whole(&world.rng, file, verb, file.limit) }.incompressible()
}

async fn slow_nodes_down(world: &World, rng: SharedRng) -> Infallible {
    let mut nodes = Vec::from_iter((0..NODES as usize).map(|node| Site::Node { lane: 0, node }));
    loop {
        rng.shuffle(&mut nodes);
        for (place, node) in nodes.iter().enumerate() {
            let usual = NODE_STRIPE * 100 / rng.within(80..=120) as u32;
            world.pace(*node, if place < SLOW_NODES { SLOW_NODE_STRIPE } else { usual });
        }
        world.sleep(SLOW_SPELL).await;
    }
}

/// Counts them ten times a second, from the end of the first task. Before that the manifest is read, which is
/// out of all proportion beside tiny stripes.
async fn count_busy_servers(world: &World, counts: &mut Vec<usize>) -> Infallible {
    world.triggers.wait_for(Trigger::Step(Step::TaskDone), 0).await;
    loop {
        counts.push(world.servers().into_iter().filter(|site| world.is_busy(*site)).count());
        world.sleep(SECOND / 10).await;
    }
}
