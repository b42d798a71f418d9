//! Removing the records of runs that never left.
//!
//! A rank that finds no record can learn no outcome, and waits for ever. So no wall clock is
//! trusted here: only the time for which this server has itself seen a record stay unchanged. A run
//! is first declared lost, which any rank that is still alive can learn, and is forgotten only
//! after as long again. A server that restarts begins to count again, which costs a few bytes.
//!
//! If such records threaten to fill the catalog, the oldest are forgotten much sooner.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use sheaf_catalog::{CatalogError, Ledger};
use sheaf_core::records::Run;
use sheaf_core::tally::MANY_RUN_BYTES;
use sheaf_core::{AttemptId, Call, RunId, timeouts};

use crate::Context;

/// Ticks between two looks at the size of all runs.
const LOOK_TICKS: u32 = 60;
/// Looks between two reads of all runs, unless they take much room.
const LOOKS_PER_READ: u32 = 60;

/// Each run that has no open attempt, and since when its record has been the same.
#[derive(Default)]
pub struct IdleRuns(BTreeMap<RunId, (Run, Duration)>);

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

    /// The runs that may be forgotten now, towards freeing `excess` bytes. Those that are lost come
    /// first, and then the oldest, which may be jobs that compute.
    fn dispensable(&self, now: Duration, excess: u64) -> Vec<(RunId, &Run)> {
        let mut runs = Vec::from_iter(self.0.iter().map(|(id, (run, since))| (*id, run, *since)));
        runs.sort_by_cached_key(|(_, run, since)| {
            (run.outcomes.lost.is_none(), *since, run.decided_at)
        });
        truncate_to_bytes(&mut runs, excess);
        // An old, small record is spared if the larger ones that must go anyway free enough.
        runs.sort_by_cached_key(|(id, run, _)| Reverse(Ledger::bytes_of_run(*id, run)));
        truncate_to_bytes(&mut runs, excess);
        runs.retain(|(_, _, since)| now > *since + timeouts::FORGET_RUN_FOR_ROOM);
        runs.into_iter().map(|(id, run, _)| (id, run)).collect()
    }
}

/// Keeps the fewest of the first `runs` whose records take at least `bytes`.
fn truncate_to_bytes(runs: &mut Vec<(RunId, &Run, Duration)>, mut bytes: u64) {
    runs.retain(|(id, run, _)| {
        let is_needed = bytes > 0;
        bytes = bytes.saturating_sub(Ledger::bytes_of_run(*id, run));
        is_needed
    });
}

/// `runs` outlasts a turn at maintenance, which may be shorter than any wait here.
pub async fn forget_idle_runs(context: &Context, runs: &mut IdleRuns) -> Infallible {
    let Context { host, cluster, ledger, .. } = context;
    let excess = async || ledger.run_bytes().await.unwrap_or(0).saturating_sub(MANY_RUN_BYTES);
    loop {
        for _ in 0..LOOKS_PER_READ {
            host.sleep(timeouts::maintenance_tick(cluster) * LOOK_TICKS).await;
            if excess().await > 0 {
                break;
            }
        }
        let Ok(idle) = runs_without_attempts(ledger).await else { continue };
        for (id, run) in runs.overdue(idle, host.now()) {
            if run.outcomes.lost.is_some() {
                ledger.forget_run(&run.job, id).await.ok();
            } else {
                let reason = "the job made no call for 90 days";
                ledger.give_up(AttemptId { run: id, call: Call(0) }, reason).await.ok();
            }
        }
        for (id, run) in runs.dispensable(host.now(), excess().await) {
            if excess().await == 0 {
                break;
            }
            ledger.forget_idle_run(id, run).await.ok();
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
    fn room_is_made_from_lost_runs_first_and_then_from_the_oldest_but_never_from_new_ones() {
        let run = |id: u64| (RunId(id), Run { decided_at: 100 - id, ..Run::new("j") });
        let mut lost = run(3);
        lost.1.outcomes.give_up("a rank died");
        let mut runs = IdleRuns::default();
        runs.overdue(vec![run(1), run(2), lost.clone()], Duration::ZERO);
        let now = timeouts::FORGET_RUN_FOR_ROOM * 2;
        runs.overdue(vec![run(1), run(2), lost, run(4)], now);
        let bytes = |id| Ledger::bytes_of_run(RunId(id), &runs.0[&RunId(id)].0);
        assert_eq!(forgotten(&runs, now, bytes(3)), [3]);
        assert_eq!(forgotten(&runs, now, bytes(3) + bytes(2)), [3, 2]);
        assert_eq!(forgotten(&runs, now, u64::MAX), [3, 2, 1]);
    }

    #[test]
    fn an_old_run_is_spared_if_forgetting_it_would_not_spare_a_larger_one() {
        let small = (RunId(1), Run::new("j"));
        let large = |id| (RunId(id), Run::new("j".repeat(1000)));
        let excess = 2 * Ledger::bytes_of_run(RunId(2), &large(2).1);
        let wait = timeouts::FORGET_RUN_FOR_ROOM * 2;
        let mut runs = IdleRuns::default();
        runs.overdue(vec![small.clone()], Duration::ZERO);
        runs.overdue(vec![small, large(2), large(3), large(4)], wait);
        assert!(forgotten(&runs, wait, excess).is_empty(), "the large ones are still new");
        assert_eq!(forgotten(&runs, wait * 2, excess), [2, 3]);
    }

    fn forgotten(runs: &IdleRuns, now: Duration, excess: u64) -> Vec<u64> {
        runs.dispensable(now, excess).into_iter().map(|(id, _)| id.0).collect()
    }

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
