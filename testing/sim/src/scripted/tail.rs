//! A save of a minute, in which one node is five times as slow as the others. A server that is lost, or
//! a disk that stalls at the seal, must add little to it.
//!
//! A stripe stands for 2 MiB, and the nodes have the speeds that journal/where-the-time-goes.md has measured.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::Cluster;
use sheaf_net::Step;

use super::run;
use super::uneven::interleaved;
use crate::fault_log::Effect;
use crate::pattern::File;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Condition, Death, Site, Trigger, World, plain_cluster};
use crate::{Promise, Scenario};

const STRIPE: u64 = 2048;
const STRIPES_OF_A_NODE: u64 = 1920;
/// 100 MB/s, 400 and 80.
const SERVER_STRIPE: Duration = Duration::from_millis(21);
const NODE_STRIPE: Duration = Duration::from_micros(5250);
const SLOW_NODE_STRIPE: Duration = Duration::from_micros(26_250);
/// About how long the slow node takes.
const TRANSFER: Duration = Duration::from_secs(55);
const LONG_STALL: Duration = Duration::from_secs(20);
const SHORT_STALL: Duration = Duration::from_secs(3);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Fault {
    /// A server loses power for good, a third of the way in.
    Loss,
    /// A server is out of reach for a few seconds, while only the slow node still sends.
    Absence,
    /// A server is out of reach for so long that it is taken for lost, and then comes back.
    Return,
    /// A disk stalls as its seal begins.
    Stall,
    /// So do two, and one of those is soon back.
    TwoStalls,
    LossAndStall,
    /// A server is killed as the transfer ends, and another's disk stalls for a few seconds at the seal.
    LateLoss,
}

/// How many times 25 servers, 16 nodes and 8 aggregators there are.
fn scale(scenario: Scenario) -> u16 {
    if scenario == Scenario::WideTail { 4 } else { 1 }
}

pub fn cluster(scenario: Scenario) -> Cluster {
    let mut cluster = plain_cluster(25 * scale(scenario), 8 * scale(scenario), 2, STRIPE);
    cluster.traits.least_windows_a_segment = 512;
    cluster
}

/// Seeds that differ by 21 have the same kind of fault, and the same kind of aggregators.
pub async fn play(world: &Arc<World>, scenario: Scenario) {
    use Fault::{Absence, LateLoss, Loss, LossAndStall, Return, Stall, TwoStalls};
    let faults = [Loss, Absence, Stall, TwoStalls, LossAndStall, Return, LateLoss];
    let fault = faults[(world.rng.seed / 3 % 7) as usize];
    world.set_latency(Duration::from_micros(300));
    // Promise 7 does not say how soon such a call succeeds.
    world.fault_log.add_queue(FOR_EVER);
    let nodes = 16 * u64::from(scale(scenario));
    let slow_node = world.rng.within(0..=nodes - 1);
    world.servers().into_iter().for_each(|site| world.pace(site, SERVER_STRIPE));
    for node in 0..nodes {
        let time = if node == slow_node { SLOW_NODE_STRIPE } else { NODE_STRIPE };
        world.pace(Site::Node { lane: 0, node: node as usize }, time);
    }

    let times = tokio::select! {
        biased;
        times = timed_save(world, nodes) => times,
        never = inject(world, fault) => match never {},
    };
    let description = format!("{fault:?}: {times:.1?}");
    tracing::warn!("TIMED: {description}");
    world.count(format!("timed {fault:?}"));
    let allowed = match fault {
        Loss | Absence | Return => 3 * SECOND / 2,
        Stall | LossAndStall => 10 * SECOND,
        TwoStalls | LateLoss => 14 * SECOND,
    };
    let is_needless = fault == Absence && world.has_counted("rebuilt");
    if times.rest > allowed || times.transfer > 3 * TRANSFER / 2 || is_needless {
        world.violate(Promise::Progress, description);
    }
}

/// What a save has taken.
#[derive(Debug)]
struct Times {
    transfer: Duration,
    /// From then until it was durable.
    rest: Duration,
}

async fn timed_save(world: &Arc<World>, nodes: u64) -> Times {
    let file = File::dense("climate", nodes * STRIPES_OF_A_NODE * STRIPE);
    let time_until = async |step| {
        let began = world.now();
        world.triggers.wait_for(Trigger::Step(step), 0).await;
        world.now().saturating_sub(began)
    };
    let times = async {
        time_until(Step::Opened).await;
        Times { transfer: time_until(Step::Written).await, rest: time_until(Step::Confirmed).await }
    };
    tokio::join!(biased; times, run(world, interleaved(world, &file, 2 * nodes))).0
}

/// The fault lasts until this is dropped.
async fn inject(world: &World, fault: Fault) -> Infallible {
    let mut servers = world.servers();
    world.rng.shuffle(&mut servers);
    let cuts = [Condition::Cut(Some(servers[0]), None), Condition::Cut(None, Some(servers[0]))];
    let mut _loss = None;
    match fault {
        Fault::Loss | Fault::LossAndStall => {
            world.sleep(TRANSFER / 3).await;
            _loss = Some(world.impose(&[Condition::Down(servers[0]), cuts[0]]));
            world.switch_off(servers[0]);
            world.fault_log.add(servers[0], Effect::Impaired, world.now(), FOR_EVER);
        }
        Fault::Absence | Fault::Return => {
            let length = if fault == Fault::Absence { SHORT_STALL } else { LONG_STALL };
            world.sleep((TRANSFER * 4 / 5).saturating_sub(length)).await;
            let _cuts = world.impose(&cuts);
            world.fault_log.add(servers[0], Effect::Impaired, world.now(), length);
            world.sleep(length).await;
        }
        Fault::Stall | Fault::TwoStalls | Fault::LateLoss => {}
    }
    let stalls = match fault {
        Fault::Loss | Fault::Absence | Fault::Return => &[][..],
        Fault::Stall | Fault::LossAndStall => &[LONG_STALL],
        Fault::LateLoss => &[SHORT_STALL],
        Fault::TwoStalls => &[LONG_STALL, SHORT_STALL],
    };
    world.triggers.wait_for(Trigger::Step(Step::Written), 0).await;
    if fault == Fault::LateLoss {
        _loss = Some(world.impose(&[Condition::Down(servers[0])]));
        world
            .executor
            .living(|site| site == servers[0])
            .iter()
            .for_each(|it| it.kill(Death::Killed));
        world.fault_log.add(servers[0], Effect::Impaired, world.now(), FOR_EVER);
    }
    world.triggers.wait_for(Trigger::Step(Step::ServerSealing), 0).await;
    let stall = async |(site, length): (&Site, &Duration)| {
        let _hung = world.conditions.impose(Condition::Hung(*site, None));
        world.fault_log.add(*site, Effect::Impaired, world.now(), *length);
        world.sleep(*length).await;
    };
    join_all(servers[1..].iter().zip(stalls).map(stall)).await;
    pending().await
}
