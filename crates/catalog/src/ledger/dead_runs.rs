//! Ending what dead jobs have left in a folder.
//!
//! What a caller has read may be stale, and it may have been paused since. So each change here is
//! made only if the run has shown no life since it was sighted.

use sheaf_core::last_seen::LastSeen;
use sheaf_core::records::OpenAttempt;
use sheaf_core::{RunId, SheafError};

use super::Ledger;
use super::transaction::{Key, Transaction};
use crate::CatalogError;

/// A run, as one read of the catalog found it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Sighting {
    /// Which.
    pub run: RunId,
    /// Its last sign of life.
    pub seen: LastSeen,
    /// Its attempt, if it has one open.
    pub open: Option<OpenAttempt>,
    job: String,
}

impl Ledger {
    /// Every run in a folder's catalog. This may be stale.
    pub async fn sightings(&self) -> Result<Vec<Sighting>, CatalogError> {
        let found = self.look(&[Key::all_runs(), Key::all_open(), Key::all_seen()]).await?;
        let (seen, mut sightings) = (found.seen()?, Vec::new());
        for (run, record) in found.runs()? {
            let (open, job) = (found.get(&Key::open(run))?, record.job);
            sightings.extend(seen.get(&run).map(|&seen| Sighting { run, seen, open, job }));
        }
        Ok(sightings)
    }

    /// Records that a run looked dead on this `date`.
    pub async fn suspect(&self, sighting: &Sighting, date: u64) -> Result<(), CatalogError> {
        let suspected = LastSeen { suspected: Some(date), ..sighting.seen };
        self.if_unchanged(sighting, |transaction| {
            transaction.put(&Key::seen(sighting.run), &suspected);
            Ok(())
        })
        .await
    }

    /// Makes a run's attempt fail. If the run is alive after all, it may go on to its next call.
    pub async fn abort_silent(
        &self,
        sighting: &Sighting,
        why: &SheafError,
    ) -> Result<(), CatalogError> {
        let Some(OpenAttempt { id, .. }) = sighting.open else { return Ok(()) };
        let abort = |it: &mut Transaction| Self::settle(it, id, || Err(why.clone())).map(drop);
        self.if_unchanged(sighting, abort).await
    }

    /// Removes the records of a run. If it is alive after all, it is lost.
    pub async fn forget_silent(&self, sighting: &Sighting) -> Result<(), CatalogError> {
        self.if_unchanged(sighting, |it| Self::forget(it, &sighting.job, sighting.run)).await
    }

    async fn if_unchanged(
        &self,
        Sighting { run, seen, open, job }: &Sighting,
        change: impl Fn(&mut Transaction) -> Result<(), CatalogError>,
    ) -> Result<(), CatalogError> {
        let mut keys = Self::keys_of(*run, None);
        keys.extend([Key::seen(*run).into(), Key::job(job).into()]);
        self.try_change(&keys, |transaction| {
            let now = (transaction.get(&Key::seen(*run))?, transaction.get(&Key::open(*run))?);
            if now == (Some(*seen), open.clone()) { change(transaction) } else { Ok(()) }
        })
        .await
    }
}
