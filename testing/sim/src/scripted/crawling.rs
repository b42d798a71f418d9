//! Every disk crawls, so that a task takes far longer than a call may fail for. At most one
//! aggregator or server is lost, so no call may be refused.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{Checkpoint, Cluster};
use sheaf_net::Step;

use super::{in_blocks, run};
use crate::fault_log::Effect;
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, REFUSAL, SECOND};
use crate::world::{Condition, Death, Trigger, World, plain_cluster};

const RANKS: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Case {
    NoFault,
    DeadServer,
    DeadAggregator,
    /// It takes tasks, and fails them as if too few servers were left.
    AggregatorWithoutServers,
}

/// A stripe stands for 1 MiB. With a much smaller one, writing a manifest would take a disk a minute.
pub fn cluster(rng: &SharedRng) -> Cluster {
    plain_cluster(rng.pick(&[4, 10]), rng.pick(&[2, 4]), 1, 4096)
}

pub async fn play(world: &Arc<World>) {
    let rng = &world.rng;
    let file = File::dense("climate", rng.pick(&[96, 192, 384]) * world.cluster.stripe);
    let plan = |verb| Plan { verb, ..in_blocks(world, &file, RANKS) };
    let save = |number| plan(Verb::Save { number: Checkpoint(number), inherit: true });
    run(world, save(1)).await;

    let for_a_stripe = Duration::from_millis(rng.within(500..=3000));
    world.servers().into_iter().for_each(|site| world.throttle_in_order(site, for_a_stripe));
    // Promise 7 does not say how soon such a call succeeds.
    world.fault_log.add_queue(FOR_EVER);
    let work = async {
        let mut plans = [save(2), plan(Verb::Load(None))];
        rng.shuffle(&mut plans);
        for plan in plans {
            run(world, plan).await;
        }
    };
    tokio::select! {
        biased;
        () = inject(world) => {}
        () = count_long_tasks(world) => {}
        () = work => {}
    }
}

/// One aggregator is cut off from the servers, and has been failing for long. All disks but two then stall
/// for less than a cut may last, which fails the other aggregator's tasks too.
pub async fn stall_briefly(world: &Arc<World>) {
    let file = File::dense("climate", 192 * world.cluster.stripe);
    let save = in_blocks(world, &file, RANKS);
    let load = Plan { verb: Verb::Load(None), ..in_blocks(world, &file, RANKS) };
    run(world, save).await;

    let servers = world.servers();
    servers.iter().for_each(|site| world.throttle_in_order(*site, 3 * SECOND / 2));
    world.fault_log.add_queue(FOR_EVER);
    let cut_off = world.aggregators()[0];
    world.fault_log.add(cut_off, Effect::Impaired, world.now(), FOR_EVER);
    let cuts = Vec::from_iter(servers.iter().map(|it| Condition::Cut(Some(cut_off), Some(*it))));
    let _cuts = world.impose(&cuts);
    let stall = async {
        world.sleep(Duration::from_secs(world.rng.within(30..=60))).await;
        // This is not in the fault log, where it would excuse a refusal.
        let stalls = Vec::from_iter(servers[2..].iter().map(|site| Condition::Hung(*site, None)));
        let _stalls = world.impose(&stalls);
        world.sleep(10 * SECOND).await;
    };
    tokio::join!(biased; stall, run(world, load));
}

/// Every disk crawls, and one at a time takes a few stripes' time over one operation. Each such stall would be
/// a hang on a quick disk. Here the save must not give up the server, since the next stall comes before it is done.
pub async fn stall_in_turn(world: &Arc<World>) {
    const FOR_A_STRIPE: Duration = Duration::from_millis(1500);
    const STALL: Duration = Duration::from_secs(6);
    const BETWEEN_STALLS: Duration = Duration::from_secs(20);
    let file = File::dense("climate", 192 * world.cluster.stripe);
    let servers = world.servers();
    servers.iter().for_each(|site| world.throttle_in_order(*site, FOR_A_STRIPE));
    world.fault_log.add_queue(FOR_EVER);
    let stall = async {
        for site in servers.iter().cycle() {
            world.sleep(BETWEEN_STALLS).await;
            // This is not in the fault log, where it would excuse a refusal.
            let _stall = world.conditions.impose(Condition::Hung(*site, None));
            world.sleep(STALL).await;
        }
    };
    tokio::select! {
        biased;
        () = stall => {}
        () = run(world, in_blocks(world, &file, RANKS).incompressible()) => {}
    }
}

/// The fault lasts until this is dropped.
async fn inject(world: &World) {
    use Case::{AggregatorWithoutServers, DeadAggregator, DeadServer, NoFault};
    let rng = &world.rng;
    let case = match world.aggregators().is_empty() {
        true => rng.pick(&[NoFault, DeadServer]),
        false => rng.pick(&[NoFault, DeadServer, DeadAggregator, AggregatorWithoutServers]),
    };
    world.sleep(rng.pick(&[0, 5, 40]) * SECOND).await;
    let site = match case {
        NoFault | DeadServer => rng.pick(&world.servers()),
        DeadAggregator | AggregatorWithoutServers => rng.pick(&world.aggregators()),
    };
    tracing::info!("FAULT: {case:?} at {site}");
    world.count(format!("case {case:?}"));
    let cut = |server| Condition::Cut(Some(site), Some(server));
    let conditions = match case {
        NoFault => return std::future::pending().await,
        DeadServer | DeadAggregator => vec![Condition::Down(site)],
        AggregatorWithoutServers => world.servers().into_iter().map(cut).collect(),
    };
    world.fault_log.add(site, Effect::Impaired, world.now(), FOR_EVER);
    let _imposed = world.impose(&conditions);
    if case != AggregatorWithoutServers {
        let processes = world.executor.living(|other| other == site);
        processes.iter().for_each(|process| process.kill(Death::Killed));
    }
    std::future::pending().await
}

/// Shows that the scenario is as hard as it claims to be.
async fn count_long_tasks(world: &World) {
    loop {
        let since = world.now();
        world.triggers.wait_for(Trigger::Step(Step::TaskDone), 0).await;
        if world.now().saturating_sub(since) > REFUSAL {
            world.count("a minute in which no task ended");
        }
    }
}
