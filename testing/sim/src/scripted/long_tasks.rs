//! A save, a partial save and a scattered restart whose tasks outlast the gaps between short faults, which
//! never cease. Each call must succeed, and take little longer than its work and the pauses together.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sheaf_core::{Checkpoint, Cluster};
use sheaf_net::Step;

use super::cut_link::{NODES, dealt};
use super::long_calls::{kill, must_succeed};
use super::outages::{node, pause};
use crate::Promise;
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Trigger, World, plain_cluster};

const STRIPES: u64 = 1024;
const STRIPE_TIME: Duration = Duration::from_millis(700);
/// What the disks need to write or read the file once, with its indexes.
const PASS: Duration = Duration::from_secs(100);

#[derive(Debug, Clone, Copy)]
enum Case {
    NoFault,
    /// The connections of one node after another are reset.
    Resets,
    /// One node after another is paused, and the root is among them.
    Pauses,
    /// One aggregator after another is killed, and starts again at once.
    Restarts,
}

pub fn cluster(rng: &SharedRng) -> Cluster {
    plain_cluster(10, rng.within(2..=4) as u16, 1, 2048)
}

pub async fn play(world: &Arc<World>) {
    use Case::*;
    world.set_latency(Duration::from_micros(100));
    world.servers().into_iter().for_each(|site| world.throttle_in_order(site, STRIPE_TIME));
    // Promise 7 does not say how soon such a call succeeds.
    world.fault_log.add_queue(FOR_EVER);
    let mut cases = vec![NoFault, Resets, Resets, Pauses, Pauses, Pauses];
    if !world.aggregators().is_empty() {
        cases.extend([Restarts; 3]);
    }
    let case = world.rng.pick(&cases);
    world.count(format!("case {case:?}"));

    let file = File::dense("climate", STRIPES * world.cluster.stripe);
    let save = |number| Verb::Save { number: Checkpoint(number), inherit: true };
    let whole = dealt(world, &file, save(1), 1500).incompressible();
    let restart = dealt(world, &file, Verb::Load(None), 2300);
    let mut partial = Plan { verb: save(2), ..whole.clone() };
    partial.layout.iter_mut().step_by(2).for_each(Vec::clear);
    // A save is written, and then read back. This partial one first reads the half that it inherits.
    for (name, plan, passes) in
        [("save", whole, 2), ("restart", restart, 1), ("update", partial, 4)]
    {
        let has_ended = AtomicBool::new(false);
        let call = async {
            let took = must_succeed(world, plan).await;
            has_ended.store(true, Relaxed);
            took
        };
        let (paused, took) = tokio::join!(biased; keep_injecting(world, case, &has_ended), call);
        tracing::info!("TIMED: {case:?}: the {name} took {took:.0?}, with pauses of {paused:.0?}");
        // A killed aggregator takes with it all that it has on its way, which is here much of what the disks do.
        let allowed = if matches!(case, Restarts) { PASS * 5 / 2 } else { PASS * 5 / 4 };
        if took > passes * allowed + paused {
            world.violate(Promise::Progress, format!("with {case:?}, the {name} took {took:?}"));
        }
    }
}

/// Injects one fault after another until the call `has_ended`. Gives for how long nodes were paused.
async fn keep_injecting(world: &World, case: Case, has_ended: &AtomicBool) -> Duration {
    let rng = &world.rng;
    world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    let mut paused = Duration::ZERO;
    for turn in 0.. {
        let gap = if matches!(case, Case::Pauses) { 3..=6 } else { 8..=14 };
        world.sleep(SECOND * rng.within(gap) as u32).await;
        if has_ended.load(Relaxed) {
            break;
        }
        let site = node(turn % NODES as usize);
        match case {
            Case::NoFault => {}
            Case::Resets => world.reset_within_call(site),
            Case::Pauses => {
                let length = SECOND * rng.within(5..=8) as u32;
                pause(world, site, length).await;
                paused += length;
            }
            Case::Restarts => {
                let aggregators = world.aggregators();
                kill(world, aggregators[turn % aggregators.len()], SECOND / 2).await;
            }
        }
    }
    paused
}
