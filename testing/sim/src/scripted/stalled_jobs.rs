//! Several jobs each have a rank stopped in the middle of a large call. Another job, which shares
//! their aggregators, must not have to wait for them. The stopped jobs must succeed afterwards.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_core::{ByteRange, Checkpoint, Cluster, timeouts};
use sheaf_net::{Host, Step};

use super::{load, save};
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Site, Trigger, World};

/// Just under the silence that would end the job.
const PAUSE: Duration = Duration::from_secs(19);
/// How much longer the healthy job may take for each stalled job. An aggregator needs half a second
/// to tell a stalled job from a busy one, and may meet them one after another.
const FOR_EACH: Duration = Duration::from_millis(750);
/// A dial that began just before a leader was resumed takes 4 s to fail, and the aggregator may
/// then get no task for 2 s.
const RECONNECTING: Duration = Duration::from_secs(6);
const RANKS: usize = 4;

/// Few and small aggregators, so that calls which fill them are short.
pub fn shrink(cluster: &mut Cluster) {
    cluster.aggregators.truncate(2);
    cluster.aggregators.iter_mut().for_each(|aggregator| aggregator.memory_mb = 128);
}

pub async fn play(world: &Arc<World>, host: &Host, file: &File) {
    let World { rng, cluster, .. } = &**world;
    // More than all the aggregators have room for.
    let size = cluster.stripe * 48 * cluster.aggregators.len() as u64;
    let input = File::dense("input", size);
    let began = world.now();
    save(world, &input, 1).await;
    let one_call = world.now().saturating_sub(began);
    let lanes = 1..=rng.pick(&[1, 2, 2, 3, 8]);
    let began = world.now();
    save(world, &File::dense("alone", file.limit), 1).await;
    // Until they are stopped, the other jobs rightly compete for the disks.
    let allowed = 2 * world.now().saturating_sub(began) + FOR_EACH * *lanes.end() as u32;
    let healthy_job = async {
        host.sleep(rng.time(Duration::from_secs(4))).await;
        within(world, allowed, save(world, file, 1)).await;
        within(world, allowed, load(world, file)).await;
    };
    // Once they are resumed, each of the stopped jobs may have to wait for the work of the others.
    let queue = one_call * (*lanes.end() as u32 - 1);
    world.fault_log.add_queue(queue);
    let after_resuming = RECONNECTING + 2 * (one_call + queue);
    let stalled = join_all(lanes.map(|lane| stall(world, host, lane, &input, after_resuming)));
    tokio::join!(biased; stalled, healthy_job);
}

async fn within(world: &World, allowed: Duration, job: impl Future<Output = ()>) {
    let began = world.now();
    job.await;
    let took = world.now().saturating_sub(began);
    world.count(format!("healthy jobs of {} s", took.as_secs()));
    if took > allowed {
        // This excuses nothing. It only names an open bug.
        let is_one_turn = took <= allowed + timeouts::turn_wait(&world.cluster);
        let cause = if is_one_turn { ", as if until a turn was recalled" } else { "" };
        world.violate(Promise::Progress, format!("other jobs held up a job for {took:?}{cause}"));
    }
}

/// Runs a job that loads `input` or saves as much, and pauses one of its ranks once bytes move.
/// Each node has two ranks, so the paused one is as likely to be a leader as not.
async fn stall(world: &Arc<World>, host: &Host, lane: usize, input: &File, allowed: Duration) {
    let World { rng, triggers, executor, fault_log, .. } = &**world;
    let is_its = |site| matches!(site, Site::Node { lane: other, .. } if other == lane);
    let job = Job::start(world, lane, Script::Fixed(vec![interleaved(world, lane, input)]));
    let copying = || triggers.wait_for(Trigger::Step(Step::RankCopying), 0);
    let has_begun = async { while copying().await.is_some_and(|rank| !is_its(rank.site)) {} };
    host.timeout(Duration::from_secs(4), has_begun).await;
    let victim = rng.pick(&executor.living(is_its));
    tracing::info!("FAULT: {} is paused", victim.name);
    fault_log.add(victim.site, Effect::Paused, world.now(), PAUSE);
    victim.pause();
    host.sleep(PAUSE).await;
    victim.resume();
    if host.timeout(allowed, job.ended()).await.is_none() {
        world.violate(Promise::Progress, format!("a job is not done {allowed:?} after resuming"));
    }
}

/// A call in which every window has bytes of every rank.
fn interleaved(world: &World, lane: usize, input: &File) -> Plan {
    let (size, piece) = (input.limit, world.cluster.stripe / RANKS as u64);
    let (file, verb) = if world.rng.one_in(2) {
        (input.clone(), Verb::Load(None))
    } else {
        let verb = Verb::Save { number: Checkpoint(1), inherit: true };
        (File::dense(&format!("output{lane}"), size), verb)
    };
    let pieces =
        |rank| (rank..size / piece).step_by(RANKS).map(|n| ByteRange::at(n * piece, piece));
    let layout = (0..RANKS as u64).map(|rank| pieces(rank).collect()).collect();
    Plan { layout, ..Plan::whole(&world.rng, &file, verb, size) }
}
