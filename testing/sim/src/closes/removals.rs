//! `sheaf rm`, with and without `--after`, while jobs have the file open.

use std::collections::BTreeSet;
use std::sync::Arc;

use sheaf_coordinator::StoreClient;
use sheaf_net::{Host, Step};

use super::record::{Record, check_newest, file_name, kept, read};
use super::smallest_step;
use crate::phase::{CurrentPhase, Phase};
use crate::times::FOR_EVER;
use crate::world::{Trigger, World};

/// Runs a few commands, each some way into a close or after it, until the jobs have ended.
pub async fn run(world: &Arc<World>, host: &Host, record: &Record, phase: &CurrentPhase) {
    let World { rng, triggers, .. } = &**world;
    for _ in 0..rng.within(1..=3) {
        let moment = async {
            triggers.wait_for(Trigger::Step(Step::Sealed), rng.skewed(8)).await;
            triggers.wait_for(smallest_step(world), rng.skewed(400)).await;
        };
        if phase.before(Phase::Healing, moment).await.is_none()
            || !remove(world, host, record).await
        {
            return;
        }
    }
}

/// Says whether it is known what the command has done.
async fn remove(world: &Arc<World>, host: &Host, record: &Record) -> bool {
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    let kept = kept(world, host);
    let goes_back = !kept.is_empty() && !world.rng.one_in(3);
    let target = goes_back.then(|| world.rng.pick(&kept)).map(|it| (it.number, it.attempt));
    let left = match target {
        Some(_) => read(&client, target).await,
        None => Ok(Vec::new()),
    };
    // The checkpoint may have expired meanwhile.
    let Ok(left) = left else { return true };
    let doomed = record.begin_removal(&left);
    tracing::info!("rm after {target:?} begins, and must remove {doomed:?}");
    let result = match target {
        Some((number, _)) => client.go_back(&file_name(), number).await,
        None => client.remove(&file_name()).await,
    };
    tracing::info!("rm returns {result:?}");
    if result.is_err() {
        // In a folder, whoever next has the file's turn may finish what the command has begun.
        record.end_removal(BTreeSet::new(), FOR_EVER);
        return false;
    }
    if !doomed.is_empty() {
        world.count(if goes_back { "closes undone by going back" } else { "closes removed" });
    }
    record.end_removal(doomed, world.now());
    check_newest(world, host, record).await.ok();
    true
}
