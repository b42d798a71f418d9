//! A save and a restart that take minutes, on disks with only the room that docs/deploy.md asks for.
//! Some nodes have few bytes or none. One routine fault strikes each call, early or late, and both must succeed.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint, Cluster};
use sheaf_net::Step;

use super::in_blocks;
use super::outages::{node, pause};
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Condition, Death, Site, Trigger, World, plain_cluster};
use crate::{Promise, Scenario};

const SERVERS: u16 = 10;
const BUSY_RANKS: u64 = 6;
const STRIPES: u64 = 1536;
const STRIPE_TIME: Duration = Duration::from_millis(700);
/// What the disks need to write or read the file once.
const CALL_TIME: Duration = Duration::from_secs(120);
const SHORT_FAULT: Duration = Duration::from_secs(10);
const LONG_FAULT: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Case {
    NoFault,
    PausedNode,
    Resets,
    CatalogAway,
    PausedServer,
    KilledServer,
    HungDisk,
    WipedServer,
    KilledAggregator,
    PausedAggregator,
}

impl Case {
    /// Whether strands go on where they were after this fault.
    fn keeps_work(self) -> bool {
        matches!(self, Self::NoFault | Self::PausedNode | Self::Resets)
    }
}

/// A stripe stands for 1 MiB. Without separate aggregators, the save is written in strands.
pub fn cluster(rng: &SharedRng) -> Cluster {
    Cluster { keep: 1, ..plain_cluster(SERVERS, rng.pick(&[0, 0, 3]), 1, 4096) }
}

pub async fn play(world: &Arc<World>, scenario: Scenario) {
    use Case::*;
    let file = File::dense("climate", (STRIPES + 1) * world.cluster.stripe);
    let first = uneven_save(world, &file);
    must_succeed(world, first.clone()).await;
    let checkpoint = match scenario {
        Scenario::TightLongCalls => size_by_the_guide(world, &file),
        _ => measured_size(world),
    };
    limit_disks(world, checkpoint);

    world.servers().into_iter().for_each(|site| world.throttle_in_order(site, STRIPE_TIME));
    // Promise 7 does not say how soon such a call succeeds.
    world.fault_log.add_queue(FOR_EVER);
    let mut cases = vec![NoFault, PausedNode, Resets, CatalogAway];
    cases.extend([PausedServer, KilledServer, HungDisk, WipedServer]);
    if !world.aggregators().is_empty() {
        cases.extend([KilledAggregator, PausedAggregator].repeat(3));
    }
    match scenario {
        Scenario::TimedLongCalls => cases.retain(|case| case.keeps_work()),
        // These have parts rebuilt, which takes the most room.
        Scenario::TightLongCalls => cases.extend([PausedServer, WipedServer].repeat(4)),
        _ => {}
    }
    let server = world.rng.pick(&world.servers());
    let case = world.rng.pick(&cases);
    world.count(format!("case {case:?}"));
    for verb in [Verb::Save { number: Checkpoint(2), inherit: false }, Verb::Load(None)] {
        // A save is written, and then read back.
        let passes = if matches!(verb, Verb::Save { .. }) && scenario != Scenario::TimedLongCalls {
            2
        } else {
            1
        };
        let call = must_succeed(world, Plan { verb, ..first.clone() });
        let ((), took) = tokio::join!(biased; inject(world, case, server), call);
        tracing::info!("TIMED: {case:?}: {took:.2?}");
        // A node that began again after a late fault would take longer.
        let keeps_work = case.keeps_work() && world.aggregators().is_empty();
        if keeps_work && took > passes * CALL_TIME * 5 / 4 {
            world.violate(Promise::Progress, format!("with {case:?}, a call took {took:?}"));
        }
    }
}

/// Three nodes have nearly all the bytes. Up to three more have a few, or none.
fn uneven_save(world: &World, file: &File) -> Plan {
    let rng = &world.rng;
    let block = STRIPES / BUSY_RANKS * world.cluster.stripe;
    let busy = (0..BUSY_RANKS).map(|rank| vec![ByteRange::at(rank * block, block)]);
    let few = rng.pick(&[0, 16]);
    let idle = (0..2 * rng.within(0..=3))
        .map(|rank| vec![ByteRange::at(BUSY_RANKS * block + rank * few, few)]);
    Plan { layout: busy.chain(idle).collect(), ..in_blocks(world, file, 1) }.incompressible()
}

/// What a checkpoint of `file` takes with its parity.
fn size_by_the_guide(world: &World, file: &File) -> u64 {
    let width = world.cluster.width() as u64;
    file.limit * (width + u64::from(world.cluster.parity)) / width
}

/// What the first checkpoint has taken. That is more, since indexes and trailers do not shrink with the
/// simulation's stripes.
fn measured_size(world: &World) -> u64 {
    world.cluster.servers.iter().map(|server| world.disk(server.id).used()).sum()
}

/// Leaves room for two checkpoints of so many `bytes`, one server's share and the reserve.
fn limit_disks(world: &World, bytes: u64) {
    let stripe = world.cluster.stripe;
    tracing::info!("a checkpoint gets {} stripes", bytes / stripe);
    let share = 2 * bytes / u64::from(SERVERS - 1);
    for server in &world.cluster.servers {
        let disk = world.disk(server.id);
        disk.limit(Some(share + share / 64 + stripe));
    }
}

/// Gives the time that the job took.
pub(super) async fn must_succeed(world: &Arc<World>, plan: Plan) -> Duration {
    let began = world.now();
    let job = Job::start(world, 0, Script::Fixed(vec![plan]));
    job.ended().await;
    let status = job.statuses().pop().flatten();
    if !matches!(status, Some(Ok(_))) {
        world.violate(Promise::Progress, format!("a long call ended with {status:?}"));
    }
    world.now().saturating_sub(began)
}

async fn inject(world: &World, case: Case, server: Site) {
    let rng = &world.rng;
    world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    world.sleep(CALL_TIME * rng.pick(&[1, 5, 8]) / 10).await;
    tracing::info!("FAULT: {case:?}");
    let length = rng.pick(&[SHORT_FAULT, LONG_FAULT]);
    match case {
        Case::NoFault => {}
        Case::PausedNode => pause(world, node(rng.below(3)), SHORT_FAULT).await,
        Case::Resets => {
            for _ in 0..3 {
                world.reset_between_nodes(node(0));
                world.sleep(14 * SECOND).await;
            }
        }
        Case::CatalogAway => {
            let cuts = [
                Condition::Cut(Some(Site::Catalog), None),
                Condition::Cut(None, Some(Site::Catalog)),
            ];
            impair(world, Site::Catalog, &cuts, SHORT_FAULT).await;
        }
        Case::PausedServer => pause(world, server, length).await,
        Case::KilledServer => kill(world, server, length).await,
        Case::HungDisk => impair(world, server, &[Condition::Hung(server, None)], length).await,
        Case::WipedServer => {
            let Site::Server(id) = server else { return };
            world.fault_log.add(server, Effect::Lost, world.now(), Duration::ZERO);
            world.disk(id).restore(&Default::default());
            world.switch_off(server);
            impair(world, server, &[Condition::Down(server)], length).await;
        }
        Case::KilledAggregator => kill(world, rng.pick(&world.aggregators()), length).await,
        Case::PausedAggregator => pause(world, rng.pick(&world.aggregators()), length).await,
    }
}

pub(super) async fn kill(world: &World, site: Site, length: Duration) {
    let processes = world.executor.living(|other| other == site);
    processes.iter().for_each(|process| process.kill(Death::Killed));
    impair(world, site, &[Condition::Down(site)], length).await;
}

async fn impair(world: &World, site: Site, conditions: &[Condition], length: Duration) {
    world.fault_log.add(site, Effect::Impaired, world.now(), length);
    let _imposed = world.impose(conditions);
    world.sleep(length).await;
}
