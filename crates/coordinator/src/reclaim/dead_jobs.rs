//! Ending what dead jobs have left in a folder, by the [rules](sheaf_core::reclaim::dead_jobs).

use std::time::Duration;

use sheaf_catalog::RunActivity;
use sheaf_core::reclaim::dead_jobs::{
    SilentRunAction, action_for_run, certain_conflict, taken_for_dead,
};
use sheaf_core::snapshot::Snapshot;
use sheaf_core::{RunId, SheafError, timeouts};

use crate::Context;

/// Ends the saves that cannot commit, and the attempts and runs of dead jobs. Says whether it may
/// have ended any attempt that is open in `snapshot`.
pub async fn end_dead_attempts(context: &Context, snapshot: &Snapshot) -> Result<bool, SheafError> {
    let (ledger, mut has_ended) = (&context.ledger, false);
    for open in &snapshot.open {
        if let Some(conflict) = certain_conflict(open, snapshot) {
            context.retry_catalog(|| ledger.abort(open.id, &conflict)).await?;
            has_ended = true;
        }
    }
    for run in context.retry_catalog(|| ledger.run_activity()).await? {
        let today = context.host.date();
        match action_for_run(run.seen, run.open.as_ref(), snapshot, today) {
            Some(SilentRunAction::Suspect) => {
                context.retry_catalog(|| ledger.suspect(&run, today)).await?;
            }
            Some(SilentRunAction::Abort(error)) => {
                context.retry_catalog(|| ledger.abort_silent(&run, &error)).await?;
                has_ended = true;
            }
            Some(SilentRunAction::Forget) => {
                context.retry_catalog(|| ledger.forget_silent(&run)).await?;
            }
            None => {}
        }
    }
    Ok(has_ended)
}

/// Watches the attempts of other runs than `own`, until each has shown life or has been ended.
/// Only time in which this process was awake and the catalog answered counts.
pub async fn evict_silent_attempts(context: &Context, own: RunId) -> Result<(), SheafError> {
    let (ledger, tick) = (&context.ledger, timeouts::maintenance_tick(&context.cluster));
    let mut silent = context.retry_catalog(|| ledger.run_activity()).await?;
    silent.retain(|it| it.run != own && it.open.is_some());
    let mut watched = Duration::ZERO;
    while !silent.is_empty() {
        context.host.sleep(tick).await;
        let mut now = context.retry_catalog(|| ledger.run_activity()).await?;
        now.retain(|it| silent.iter().any(|before| before.open == it.open));
        watched += tick;
        let has_lapsed = |it: &RunActivity| it.open.as_ref().is_some_and(|it| watched > it.lease);
        let lapsed: Vec<_>;
        (lapsed, silent) = now.into_iter().partition(has_lapsed);
        for run in lapsed {
            let Some(open) = &run.open else { continue };
            let error = taken_for_dead(open, "while its space was needed");
            context.retry_catalog(|| ledger.abort_silent(&run, &error)).await?;
        }
    }
    Ok(())
}
