//! Removing the records of runs that never left.
//!
//! A rank that finds no record can learn no outcome, and waits for ever. So no wall clock is
//! trusted here: only the time for which this server has itself seen a record stay unchanged. A run
//! is first declared lost, which any rank that is still alive can learn, and is forgotten only
//! after as long again. A server that restarts begins to count again, which costs a few bytes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use sheaf_catalog::{CatalogError, Ledger};
use sheaf_core::records::Run;
use sheaf_core::{AttemptId, Call, RunId, timeouts};

use crate::Context;

/// Ticks between two reads of all runs.
const POLL_TICKS: u32 = 3600;

/// Each run that has no open attempt, and since when its record has been the same.
#[derive(Default)]
struct IdleRuns(BTreeMap<RunId, (Run, Duration)>);

impl IdleRuns {
    /// Takes the runs that are `idle` now, and gives those that have been idle for too long.
    fn overdue(&mut self, idle: Vec<(RunId, Run)>, now: Duration) -> Vec<(RunId, Run)> {
        let with_time = |(id, run): (RunId, Run)| {
            let unchanged = self.0.get(&id).filter(|(before, _)| *before == run);
            (id, (run, unchanged.map_or(now, |(_, since)| *since)))
        };
        self.0 = idle.into_iter().map(with_time).collect();
        let overdue = self.0.iter().filter(|(_, (_, since))| now > *since + timeouts::FORGET_RUN);
        overdue.map(|(id, (run, _))| (*id, run.clone())).collect()
    }
}

pub async fn forget_idle_runs(context: &Context) -> Infallible {
    let Context { host, cluster, ledger, .. } = context;
    let mut runs = IdleRuns::default();
    loop {
        host.sleep(timeouts::maintenance_tick(cluster) * POLL_TICKS).await;
        let Ok(idle) = runs_without_attempts(ledger).await else { continue };
        for (id, run) in runs.overdue(idle, host.now()) {
            if run.outcomes.lost.is_some() {
                ledger.forget_run(&run.job, id).await.ok();
            } else {
                let reason = "the job made no call for 90 days";
                ledger.give_up(AttemptId { run: id, call: Call(0) }, reason).await.ok();
            }
        }
    }
}

async fn runs_without_attempts(ledger: &Ledger) -> Result<Vec<(RunId, Run)>, CatalogError> {
    let mut runs = ledger.runs().await?;
    let open = ledger.open_attempts().await?;
    runs.retain(|(id, _)| open.iter().all(|open| open.id.run != *id));
    Ok(runs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_starts_again_whenever_a_run_changes_or_opens_an_attempt() {
        let (mut runs, mut run) = (IdleRuns::default(), Run::new("j"));
        let mut is_overdue = |run: Option<&Run>, timeouts: f64| {
            let idle = run.map(|run| (RunId(1), run.clone())).into_iter().collect();
            !runs.overdue(idle, timeouts::FORGET_RUN.mul_f64(timeouts)).is_empty()
        };
        assert!(!is_overdue(Some(&run), 5.0));
        assert!(!is_overdue(None, 5.5));
        assert!(!is_overdue(Some(&run), 6.1));
        assert!(is_overdue(Some(&run), 7.2));
        run.outcomes.give_up("it made no call");
        assert!(!is_overdue(Some(&run), 7.3));
        assert!(is_overdue(Some(&run), 8.4));
    }
}
