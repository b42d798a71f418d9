//! Faults between a job's nodes. Whatever leaves every rank alive may only delay the job, and the
//! checks of every scenario see to that. A death must still be noticed in time.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Status;
use sheaf_net::Step;

use super::in_blocks;
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{OUTCOME_AFTER_DEATH, SECOND, SILENCE};
use crate::world::{Condition, Death, Site, Trigger, World};

/// Longer than an attempt's lease, and than a rank may be silent.
const LONG: Duration = Duration::from_secs(100);

#[derive(Debug, Clone, Copy)]
enum Case {
    /// Two nodes take turns at being out, so that they are never both in order.
    Overlapping,
    /// The connections between the nodes are reset again and again, from the start of joining.
    Resets,
    /// After a cut, the connections that it held up never move again. That is TCP's back-off at its
    /// worst, or a firewall that has forgotten them.
    Stuck,
    /// A rank is killed, which its neighbours can tell at once.
    Killed,
    /// A node loses power, and its neighbour is paused before it has noticed.
    PowerLoss,
}

pub async fn play(world: &Arc<World>) {
    use Case::*;
    let rng = &world.rng;
    let case = rng.pick(&[Overlapping, Overlapping, Resets, Resets, Stuck, Killed, PowerLoss]);
    let nodes = if rng.one_in(16) { 36 } else { rng.within(2..=4) };
    tracing::info!("the case is {case:?}, on {nodes} nodes");
    world.count(format!("case {case:?}"));
    let job = save_and_load(world, nodes);
    let other = node(rng.within(1..=nodes - 1) as usize);
    let pair = rng.pick(&[[node(0), other], [other, node(0)]]);
    if !matches!(case, Resets) {
        world.triggers.wait_for(Trigger::Step(rng.pick(&[Step::Opened, Step::Written])), 0).await;
    }
    match case {
        Overlapping => overlap(world, pair).await,
        Resets => keep_resetting(world, &job).await,
        Stuck => {
            world.stall_between_nodes(pair[0]);
            isolate(world, pair[0], SILENCE.saturating_sub(rng.time(SECOND))).await;
        }
        Killed => {
            kill_victim(world, pair[0], Death::Killed);
            require_loss(world, &job, 2 * SECOND).await;
        }
        PowerLoss => lose_power(world, &job, pair).await,
    }
    job.ended().await;
}

pub async fn reboot(world: &Arc<World>) {
    let job = save_and_load(world, 2);
    let victim = node(world.rng.below(2));
    world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    let mut frames_left = 1 + world.rng.below(3);
    while frames_left > 0 {
        let sender = world.triggers.wait_for(Trigger::Frame, 0).await;
        frames_left -= usize::from(sender.is_some_and(|sender| sender.site == victim));
    }
    let outage = async {
        let _dark = switch_off(world, victim);
        world.sleep(SILENCE.saturating_sub(SECOND)).await;
    };
    tokio::join!(biased; outage, require_loss(world, &job, OUTCOME_AFTER_DEATH));
}

pub async fn two_deaths(world: &Arc<World>) {
    let job = save_and_load(world, 3);
    world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    let _dark = switch_off(world, node(1));
    let second_death = async {
        world.sleep(SILENCE * 3 / 4).await;
        switch_off(world, node(0))
    };
    tokio::join!(biased; second_death, require_loss(world, &job, OUTCOME_AFTER_DEATH));
}

fn save_and_load(world: &Arc<World>, nodes: u64) -> Arc<Job> {
    let file = File::dense("climate", 4 * nodes * world.cluster.stripe);
    let save = in_blocks(world, &file, 2 * nodes);
    let load = Plan { verb: Verb::Load(None), ..save.clone() };
    Job::start(world, 0, Script::Fixed(vec![save, load]))
}

pub(super) fn node(node: usize) -> Site {
    Site::Node { lane: 0, node }
}

async fn overlap(world: &World, [first, second]: [Site; 2]) {
    let rng = &world.rng;
    let outage = async |site, start| {
        world.sleep(start * SECOND).await;
        if rng.one_in(3) {
            world.reset_between_nodes(site);
        }
        let length = SILENCE.saturating_sub(rng.time(2 * SECOND));
        match rng.one_in(2) {
            true => pause(world, site, length).await,
            false => isolate(world, site, length).await,
        }
    };
    tokio::join!(biased; outage(first, 0), outage(second, 15), outage(first, 30));
}

pub(super) async fn pause(world: &World, site: Site, length: Duration) {
    tracing::info!("FAULT: {site} is paused for {length:?}");
    let ranks = world.executor.living(|other| other == site);
    world.fault_log.add(site, Effect::Paused, world.now(), length);
    ranks.iter().for_each(|rank| rank.pause());
    world.sleep(length).await;
    ranks.iter().for_each(|rank| rank.resume());
}

async fn isolate(world: &World, site: Site, length: Duration) {
    let cuts = [Condition::Cut(Some(site), None), Condition::Cut(None, Some(site))];
    let cuts = &cuts[world.rng.pick(&[0..1, 1..2, 0..2])];
    tracing::info!("FAULT: {cuts:?} for {length:?}");
    world.fault_log.add(site, Effect::Impaired, world.now(), length);
    world.receive_what_has_arrived();
    let _cuts: Vec<_> = cuts.iter().map(|cut| world.conditions.impose(*cut)).collect();
    world.sleep(length).await;
}

async fn keep_resetting(world: &World, job: &Job) {
    let resets = async {
        for _ in 0..40 {
            let sender = world.triggers.wait_for(Trigger::Frame, world.rng.skewed(100)).await;
            sender.inspect(|sender| world.reset_between_nodes(sender.site));
        }
    };
    tokio::select! {
        biased;
        () = job.ended() => {}
        () = resets => {}
    }
}

fn kill_victim(world: &World, site: Site, death: Death) {
    world.fault_log.add(site, Effect::Fatal, world.now(), Duration::ZERO);
    world.executor.living(|other| other == site).iter().for_each(|rank| rank.kill(death));
}

/// The node has no power until the result is dropped.
fn switch_off(world: &World, site: Site) -> impl Sized {
    kill_victim(world, site, Death::PowerLost);
    world.impose(&[Condition::Cut(Some(site), None)])
}

async fn lose_power(world: &World, job: &Job, [victim, neighbour]: [Site; 2]) {
    let _dark = switch_off(world, victim);
    let hiccup = async {
        world.sleep(world.rng.time(SILENCE)).await;
        pause(world, neighbour, 3 * SECOND).await;
    };
    tokio::join!(biased; hiccup, require_loss(world, job, 30 * SECOND));
}

/// The job's last call must fail on the ranks that are left, `within` so long from now.
async fn require_loss(world: &World, job: &Job, within: Duration) {
    let began = world.now();
    tokio::select! {
        biased;
        () = job.ended() => {}
        () = world.sleep(LONG) => {}
    }
    let (took, last) = (world.now().saturating_sub(began), job.statuses().pop().flatten());
    if took > within || last != Some(Err(Status::PeerLost)) {
        world.violate(Promise::Progress, format!("{last:?} came {took:?} after a death"));
    }
}
