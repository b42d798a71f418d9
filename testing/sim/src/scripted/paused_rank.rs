//! A rank is paused just before it copies to or from a shared window. The aggregators are killed,
//! so its window is given up, and others want the slot. When the rank resumes, it must neither spoil
//! one of those windows nor be given its bytes.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::{Host, Step};

use super::load;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Death, Site, Trigger, World};

pub async fn play(world: &Arc<World>, host: &Host) {
    let file = File::dense("climate", world.cluster.group_bytes() * 12);
    for verb in [Verb::Save { number: Checkpoint(1), inherit: true }, Verb::Load(None)] {
        let job = Job::start(world, 0, Script::Fixed(vec![dealt(world, &file, verb)]));
        tokio::join!(biased; job.ended(), pause_a_rank(world, host));
    }
    load(world, &file).await;
}

async fn pause_a_rank(world: &World, host: &Host) {
    let World { rng, triggers, executor, fault_log, .. } = world;
    let copying = triggers.wait_for(Trigger::Step(Step::RankCopying), rng.skewed(8));
    let Some(Some(rank)) = host.timeout(Duration::from_secs(4), copying).await else { return };
    let pause = rng.time(Duration::from_secs(10));
    tracing::info!("FAULT: {} is paused for {pause:?}, and the aggregators die", rank.name);
    fault_log.add(rank.site, Effect::Paused, world.now(), pause);
    rank.pause();
    for aggregator in executor.living(|site| matches!(site, Site::Aggregator(_))) {
        aggregator.kill(Death::Killed);
        fault_log.add(aggregator.site, Effect::Impaired, world.now(), Duration::ZERO);
    }
    host.sleep(pause).await;
    rank.resume();
}

/// A call on one node or two, whose ranks have other places in every window.
fn dealt(world: &World, file: &File, verb: Verb) -> Plan {
    let World { rng, cluster, .. } = world;
    let (mut layout, mut start) = (vec![Vec::new(); rng.pick(&[2, 2, 4])], 0);
    while start < file.limit {
        let end = (start + rng.within(1..=cluster.stripe / 2)).min(file.limit);
        let rank = rng.below(layout.len());
        layout[rank].push(ByteRange::new(std::mem::replace(&mut start, end), end));
    }
    Plan { layout, ..Plan::whole(rng, file, verb, file.limit) }
}
