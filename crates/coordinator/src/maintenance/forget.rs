//! Clearing away the records of runs that never left.
//!
//! A rank that finds no record can learn no outcome, and waits for ever. So no wall clock is
//! trusted here: only the time for which this keeper has itself seen a record stay as it is. And a
//! run is first declared lost, which any rank that still lives can learn, and only a whole term
//! later forgotten. A keeper that restarts begins to count again, which costs a few bytes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use sheaf_catalog::CatalogError;
use sheaf_core::records::Run;
use sheaf_core::{AttemptId, Call, RunId, timeouts};

use super::Maintenance;
use crate::Context;

/// Ticks between two looks.
const EVERY: u32 = 3600;

/// Each run that has no open attempt, and since when its record has been the same.
#[derive(Default)]
struct Watch(BTreeMap<RunId, (Run, Duration)>);

impl Watch {
    /// Takes a look at the runs that are `resting`. Gives those that have been so for a term.
    fn overdue(&mut self, resting: Vec<(RunId, Run)>, now: Duration) -> Vec<(RunId, Run)> {
        let date = |(id, run): (RunId, Run)| {
            let same = self.0.get(&id).filter(|(before, _)| *before == run);
            (id, (run, same.map_or(now, |(_, since)| *since)))
        };
        self.0 = resting.into_iter().map(date).collect();
        let overdue = self.0.iter().filter(|(_, (_, since))| now > *since + timeouts::FORGET_RUN);
        overdue.map(|(id, (run, _))| (*id, run.clone())).collect()
    }
}

impl Maintenance {
    pub(super) async fn forget_old_runs(&self) -> Infallible {
        let Context { host, ledger, .. } = self.context();
        let mut watch = Watch::default();
        loop {
            host.sleep(self.tick() * EVERY).await;
            let Ok(resting) = self.resting_runs().await else { continue };
            for (id, run) in watch.overdue(resting, host.now()) {
                if run.outcomes.lost.is_some() {
                    ledger.forget_run(&run.job, id).await.ok();
                } else {
                    let reason = "the job made no call for 90 days";
                    ledger.give_up(AttemptId { run: id, call: Call(0) }, reason).await.ok();
                }
            }
        }
    }

    async fn resting_runs(&self) -> Result<Vec<(RunId, Run)>, CatalogError> {
        let mut runs = self.context().ledger.runs().await?;
        let open = self.context().ledger.open_attempts().await?;
        runs.retain(|(id, _)| open.iter().all(|open| open.id.run != *id));
        Ok(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_term_starts_again_whenever_a_run_changes_or_is_at_work() {
        let (mut watch, mut run) = (Watch::default(), Run::new("j"));
        let mut is_overdue = |run: Option<&Run>, terms: f64| {
            let resting = run.map(|run| (RunId(1), run.clone())).into_iter().collect();
            !watch.overdue(resting, timeouts::FORGET_RUN.mul_f64(terms)).is_empty()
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
