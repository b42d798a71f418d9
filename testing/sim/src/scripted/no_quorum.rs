//! A rank dies in a save while most servers are down. The others must have their outcome in time
//! whenever one can be known without a quorum.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Status;
use sheaf_net::Step;

use super::in_blocks;
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::times::{OUTCOME_AFTER_DEATH, SECOND};
use crate::world::{Condition, Death, Site, Trigger, World};

/// Maintenance records once a second which changes are durable, once a server has taken it on.
const UNTIL_RECORDED: Duration = Duration::from_secs(5);
const OUTAGE: Duration = Duration::from_secs(100);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Case {
    /// The catalog restarts too, but the coordinator lives, and has not tried to commit.
    Uncommitted,
    /// The coordinator dies, some seconds after its commit became durable.
    Durable,
}

pub async fn play(world: &Arc<World>) {
    let rng = &world.rng;
    let case = rng.pick(&[Case::Uncommitted, Case::Uncommitted, Case::Durable]);
    let nodes = if rng.one_in(16) { 36 } else { rng.within(2..=4) };
    tracing::info!("the case is {case:?}, on {nodes} nodes");
    world.count(format!("case {case:?}"));
    world.sleep(UNTIL_RECORDED).await;
    let file = File::dense("climate", 4 * nodes * world.cluster.stripe);
    let job = Job::start(world, 0, Script::Fixed(vec![in_blocks(world, &file, 2 * nodes)]));
    let step = match case {
        Case::Uncommitted => rng.pick(&[Step::Opened, Step::Written]),
        Case::Durable => Step::Decided,
    };
    let coordinator =
        world.triggers.wait_for(Trigger::Step(step), 0).await.expect("a rank takes steps");
    let (victim, due) = match case {
        Case::Uncommitted => {
            world.fault_log.add(Site::Catalog, Effect::Impaired, world.now(), Duration::ZERO);
            world.switch_off(Site::Catalog);
            let others = world.executor.living(|site| matches!(site, Site::Node { .. }));
            let others = others.into_iter().filter(|rank| !Arc::ptr_eq(rank, &coordinator));
            (rng.pick(&others.collect::<Vec<_>>()), Err(Status::PeerLost))
        }
        Case::Durable => {
            world.fault_log.add(coordinator.site, Effect::Paused, world.now(), UNTIL_RECORDED);
            coordinator.pause();
            world.sleep(UNTIL_RECORDED).await;
            (coordinator, Ok(()))
        }
    };
    let _down = stop_most_servers(world);
    // The coordinator's own node cannot lose power without it.
    let is_silent = rng.one_in(2) && victim.site != Site::Node { lane: 0, node: 0 };
    let _dark = is_silent.then(|| world.conditions.impose(Condition::Cut(Some(victim.site), None)));
    world.fault_log.add(victim.site, Effect::Fatal, world.now(), Duration::ZERO);
    match is_silent {
        true => world.switch_off(victim.site),
        false => victim.kill(Death::Killed),
    }
    require_outcome(world, &job, due).await;
}

/// All but one are killed or lose power, until the result is dropped.
fn stop_most_servers(world: &World) -> impl Sized {
    let is_silent = world.rng.one_in(2);
    let stop = |site| {
        world.fault_log.add(site, Effect::Impaired, world.now(), OUTAGE);
        let death = if is_silent { Death::PowerLost } else { Death::Killed };
        world.executor.living(|other| other == site).iter().for_each(|server| server.kill(death));
        let dark = is_silent.then_some(Condition::Cut(Some(site), None));
        dark.into_iter().chain([Condition::Down(site)]).map(|one| world.conditions.impose(one))
    };
    world.servers().into_iter().skip(1).flat_map(stop).collect::<Vec<_>>()
}

/// A save that has not committed may also be refused for want of servers.
async fn require_outcome(world: &World, job: &Job, due: Result<(), Status>) {
    let began = world.now();
    tokio::select! {
        biased;
        () = job.has_returned() => {}
        () = world.sleep(OUTAGE.saturating_sub(SECOND)) => {}
    }
    let (took, told) = (world.now().saturating_sub(began), job.statuses().pop().flatten());
    let is_refused = due.is_err() && told == Some(Err(Status::Unavailable));
    if took > OUTCOME_AFTER_DEATH || !(told == Some(due) || is_refused) {
        world.violate(Promise::Progress, format!("{told:?} came {took:?} after a death"));
    }
}
