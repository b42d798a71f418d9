//! Ending what dead jobs have left in a folder.
//!
//! What a caller has read may be stale, and it may have been paused since. So each change here is
//! made only if the run has shown no life since the caller read its records.

use sheaf_core::last_seen::LastSeen;
use sheaf_core::records::OpenAttempt;
use sheaf_core::{RunId, SheafError};

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::{Key, keys_of};

/// A run, as one read of the catalog found it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RunActivity {
    /// The run.
    pub run: RunId,
    /// Its last sign of life.
    pub seen: LastSeen,
    /// Its attempt, if it has one open.
    pub open: Option<OpenAttempt>,
    job: String,
}

impl Ledger {
    /// Every run in a folder's catalog. This may be stale.
    pub async fn run_activity(&self) -> Result<Vec<RunActivity>, CatalogError> {
        let found =
            self.read_if_current(&[Key::all_runs(), Key::all_open(), Key::all_seen()]).await?;
        let (seen, mut all) = (found.seen()?, Vec::new());
        for (run, record) in found.runs()? {
            let (open, job) = (found.get(&Key::open(run))?, record.job);
            all.extend(seen.get(&run).map(|&seen| RunActivity { run, seen, open, job }));
        }
        Ok(all)
    }

    /// Records that a run looked dead on this `date`.
    pub async fn suspect(&self, activity: &RunActivity, date: u64) -> Result<(), CatalogError> {
        let suspected = LastSeen { suspected: Some(date), ..activity.seen };
        self.if_unchanged(activity, |transaction| {
            transaction.put(&Key::seen(activity.run), &suspected);
            Ok(())
        })
        .await
    }

    /// Makes a run's attempt fail. If the run is alive after all, it may go on to its next call.
    pub async fn abort_silent(
        &self,
        activity: &RunActivity,
        why: &SheafError,
    ) -> Result<(), CatalogError> {
        let Some(OpenAttempt { id, .. }) = activity.open else { return Ok(()) };
        let abort = |it: &mut Transaction| Self::settle(it, id, || Err(why.clone())).map(drop);
        self.if_unchanged(activity, abort).await
    }

    /// Removes the records of a run. If it is alive after all, it is lost.
    pub async fn forget_silent(&self, activity: &RunActivity) -> Result<(), CatalogError> {
        self.if_unchanged(activity, |it| Self::forget(it, &activity.job, activity.run)).await
    }

    async fn if_unchanged(
        &self,
        RunActivity { run, seen, open, job }: &RunActivity,
        change: impl Fn(&mut Transaction) -> Result<(), CatalogError>,
    ) -> Result<(), CatalogError> {
        let mut keys = keys_of(*run, None);
        keys.extend([Key::seen(*run).into(), Key::job(job).into()]);
        self.try_change(&keys, |transaction| {
            let now = (transaction.get(&Key::seen(*run))?, transaction.get(&Key::open(*run))?);
            if now == (Some(*seen), open.clone()) { change(transaction) } else { Ok(()) }
        })
        .await
    }
}
