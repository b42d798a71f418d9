//! Trouble between a job's nodes. Whatever leaves every rank alive may only delay the job, and the
//! checks of every scenario see to that. A death must still be noticed in time.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Status;
use sheaf_net::Step;

use super::in_blocks;
use crate::Promise;
use crate::harm::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::{SECOND, SILENCE};
use crate::world::{Condition, Cue, Death, Site, World};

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

pub async fn tell(world: &Arc<World>) {
    use Case::*;
    let dice = &world.dice;
    let case = dice.pick(&[Overlapping, Overlapping, Resets, Resets, Stuck, Killed, PowerLoss]);
    let nodes = if dice.one_in(16) { 36 } else { dice.within(2..=4) };
    tracing::info!("the case is {case:?}, on {nodes} nodes");
    world.count(format!("case {case:?}"));
    let file = File::dense("climate", 4 * nodes * world.cluster.stripe);
    let save = in_blocks(world, &file, 2 * nodes);
    let load = Plan { verb: Verb::Load(None), ..save.clone() };
    let job = Job::start(world, 0, Script::Fixed(vec![save, load]));
    let other = node(dice.within(1..=nodes - 1) as usize);
    let pair = dice.pick(&[[node(0), other], [other, node(0)]]);
    if !matches!(case, Resets) {
        world.cues.wait_for(Cue::Step(dice.pick(&[Step::Opened, Step::Written])), 0).await;
    }
    match case {
        Overlapping => overlap(world, pair).await,
        Resets => keep_resetting(world, &job).await,
        Stuck => {
            world.stall_between_nodes(pair[0]);
            isolate(world, pair[0], SILENCE - dice.time(SECOND)).await;
        }
        Killed => {
            strike_dead(world, pair[0], Death::Killed);
            require_loss(world, &job, 2 * SECOND).await;
        }
        PowerLoss => lose_power(world, &job, pair).await,
    }
    job.ended().await;
}

fn node(node: usize) -> Site {
    Site::Node { lane: 0, node }
}

async fn overlap(world: &World, [first, second]: [Site; 2]) {
    let dice = &world.dice;
    let outage = async |site, start| {
        world.sleep(start * SECOND).await;
        if dice.one_in(3) {
            world.reset_between_nodes(site);
        }
        let length = SILENCE - dice.time(2 * SECOND);
        match dice.one_in(2) {
            true => pause(world, site, length).await,
            false => isolate(world, site, length).await,
        }
    };
    tokio::join!(biased; outage(first, 0), outage(second, 15), outage(first, 30));
}

async fn pause(world: &World, site: Site, length: Duration) {
    tracing::info!("FAULT: {site} is paused for {length:?}");
    let ranks = world.executor.living(|other| other == site);
    world.harms.add(site, Effect::Paused, world.now(), length);
    ranks.iter().for_each(|rank| rank.pause());
    world.sleep(length).await;
    ranks.iter().for_each(|rank| rank.resume());
}

async fn isolate(world: &World, site: Site, length: Duration) {
    let cuts = [Condition::Cut(Some(site), None), Condition::Cut(None, Some(site))];
    let cuts = &cuts[world.dice.pick(&[0..1, 1..2, 0..2])];
    tracing::info!("FAULT: {cuts:?} for {length:?}");
    world.harms.add(site, Effect::Impaired, world.now(), length);
    world.receive_what_has_arrived();
    let _cuts: Vec<_> = cuts.iter().map(|cut| world.conditions.impose(*cut)).collect();
    world.sleep(length).await;
}

async fn keep_resetting(world: &World, job: &Job) {
    let resets = async {
        for _ in 0..40 {
            let sender = world.cues.wait_for(Cue::Frame, world.dice.skewed(100)).await;
            sender.inspect(|sender| world.reset_between_nodes(sender.site));
        }
    };
    tokio::select! {
        biased;
        () = job.ended() => {}
        () = resets => {}
    }
}

fn strike_dead(world: &World, site: Site, death: Death) {
    world.harms.add(site, Effect::Fatal, world.now(), Duration::ZERO);
    world.executor.living(|other| other == site).iter().for_each(|rank| rank.kill(death));
}

async fn lose_power(world: &World, job: &Job, [victim, neighbour]: [Site; 2]) {
    strike_dead(world, victim, Death::PowerLost);
    let _dark = world.conditions.impose(Condition::Cut(Some(victim), None));
    let hiccup = async {
        world.sleep(world.dice.time(SILENCE)).await;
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
    let (took, last) = (world.now() - began, job.statuses().pop().flatten());
    if took > within || last != Some(Err(Status::PeerLost)) {
        world.violate(Promise::Progress, format!("{last:?} came {took:?} after a death"));
    }
}
