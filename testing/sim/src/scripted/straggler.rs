//! A rank is paused just before it copies to or from a shared window. The aggregators are killed,
//! so its window is given up, and others want the slot. When the rank resumes, it must neither spoil
//! one of those windows nor be given its bytes.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::{Host, Step};

use super::load;
use crate::harm::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Cue, Death, Site, World};

pub async fn tell(world: &Arc<World>, host: &Host) {
    let file = File::dense("climate", world.cluster.group_bytes() * 12);
    for verb in [Verb::Save { number: Checkpoint(1), inherit: true }, Verb::Load(None)] {
        let job = Job::start(world, 0, Script::Fixed(vec![dealt(world, &file, verb)]));
        tokio::join!(biased; job.ended(), pause_a_rank(world, host));
    }
    load(world, &file).await;
}

async fn pause_a_rank(world: &World, host: &Host) {
    let World { dice, cues, executor, harms, .. } = world;
    let copying = cues.wait_for(Cue::Step(Step::RankCopying), dice.skewed(8));
    let Some(Some(rank)) = host.timeout(Duration::from_secs(4), copying).await else { return };
    let pause = dice.time(Duration::from_secs(10));
    tracing::info!("FAULT: {} is paused for {pause:?}, and the aggregators die", rank.name);
    harms.add(rank.site, Effect::Paused, world.now(), pause);
    rank.pause();
    for aggregator in executor.living(|site| matches!(site, Site::Aggregator(_))) {
        aggregator.kill(Death::Killed);
        harms.add(aggregator.site, Effect::Impaired, world.now(), Duration::ZERO);
    }
    host.sleep(pause).await;
    rank.resume();
}

/// A call on one node or two, whose ranks have other places in every window.
fn dealt(world: &World, file: &File, verb: Verb) -> Plan {
    let World { dice, cluster, .. } = world;
    let (mut layout, mut start) = (vec![Vec::new(); dice.pick(&[2, 2, 4])], 0);
    while start < file.limit {
        let end = (start + dice.within(1..=cluster.stripe / 2)).min(file.limit);
        let rank = dice.below(layout.len());
        layout[rank].push(ByteRange::new(std::mem::replace(&mut start, end), end));
    }
    Plan { layout, ..Plan::whole(dice, file, verb, file.limit) }
}
