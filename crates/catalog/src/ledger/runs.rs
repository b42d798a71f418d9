//! The records of runs, and where their ranks gather.

use sheaf_core::RunId;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{Rendezvous, Run};
use sheaf_core::tally::record_bytes;
use sheaf_core::tree::PollEnd;
use sheaf_format::{Stored, checked};

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::Key;

/// Which catalog a run was recorded in.
#[derive(Clone, Copy, Debug, Default)]
pub struct RecordedIn {
    generation: u64,
    incarnation: u64,
}

/// Whether `run` has made no call since its record was `seen`.
fn is_idle(transaction: &Transaction, run: RunId, seen: &Run) -> Result<bool, CatalogError> {
    Ok(transaction.get(&Key::run(run))?.as_ref() == Some(seen)
        && transaction.get(&Key::open(run))?.is_none())
}

impl Ledger {
    /// Records a new run, and where its ranks can find it if they need to.
    pub async fn start_run(
        &self,
        job: &str,
        run: RunId,
        address: Option<&str>,
    ) -> Result<RecordedIn, CatalogError> {
        let record = Run::new(job);
        self.try_change(&[Key::run(run).into(), Key::job(job).into()], |transaction| {
            let known = transaction.get(&Key::run(run))?;
            if known.is_none() {
                transaction.put(&Key::run(run), &record);
            }
            // A lost run must not take its job's name back from a later run.
            if let Some(address) =
                address.filter(|_| known.is_none_or(|r| r.outcomes.lost.is_none()))
            {
                transaction.put(&Key::job(job), &Rendezvous { run, address: address.to_owned() });
            }
            transaction.needs = Some(Copies::Few);
            let generation = transaction.head()?.position.generation;
            Ok(RecordedIn { generation, incarnation: transaction.incarnation })
        })
        .await
    }

    /// Whether the catalog may have lost the rendezvous of a run since it was `recorded`.
    /// One that another run has replaced is not lost.
    pub async fn may_lack_rendezvous(
        &self,
        job: &str,
        run: RunId,
        recorded: RecordedIn,
    ) -> Result<bool, CatalogError> {
        let found = self.read_if_current(&[Key::run(run).into(), Key::job(job).into()]).await?;
        // A rendezvous that was written again is in no change of the log. So a restored catalog
        // can lack it, although it has the run and needs no recovery.
        let has_restarted = found.incarnation != recorded.incarnation;
        Ok(found.head()?.position.generation != recorded.generation
            || found.get(&Key::run(run))?.is_none()
            || has_restarted && found.get(&Key::job(job))?.is_none())
    }

    /// Where the last run of `job` gathered.
    pub async fn rendezvous(&self, job: &str) -> Result<Option<Rendezvous>, CatalogError> {
        self.read_if_current(&[Key::job(job).into()]).await?.get(&Key::job(job))
    }

    /// Gives a `poll` of `run` the end that is `proposed`, unless it has one, and returns the one that it has.
    pub async fn end_poll(
        &self,
        run: RunId,
        poll: u64,
        proposed: PollEnd,
    ) -> Result<PollEnd, CatalogError> {
        // Thousands of ranks may ask at once, and then only the first few write.
        let known = self.read_if_current(&[Key::run(run).into()]).await?.get(&Key::run(run))?;
        if let Some(end) = known.as_ref().and_then(|record| record.polls.get(&poll)) {
            return Ok(*end);
        }
        self.try_change(&[Key::run(run).into()], |transaction| {
            let mut record = transaction.run(run)?;
            if let Some(end) = record.polls.get(&poll) {
                return Ok(*end);
            }
            record.polls.insert(poll, proposed);
            transaction.put(&Key::run(run), &record);
            Ok(proposed)
        })
        .await
    }

    /// Forgets a run. None of its ranks may ask for an outcome again.
    pub async fn forget_run(&self, job: &str, run: RunId) -> Result<(), CatalogError> {
        self.own.forget(run);
        let keys = [Key::run(run).into(), Key::open(run).into(), Key::job(job).into()];
        self.try_change(&keys, |transaction| Self::forget(transaction, job, run)).await
    }

    /// Forgets a run, unless it has made a call since its record was `seen`.
    pub async fn forget_idle_run(&self, run: RunId, seen: &Run) -> Result<(), CatalogError> {
        let keys = [Key::run(run).into(), Key::open(run).into(), Key::job(&seen.job).into()];
        self.try_change(&keys, |transaction| match is_idle(transaction, run, seen)? {
            true => Self::forget(transaction, &seen.job, run),
            false => Ok(()),
        })
        .await
    }

    pub(super) fn forget(
        transaction: &mut Transaction,
        job: &str,
        run: RunId,
    ) -> Result<(), CatalogError> {
        transaction.remove(&Key::run(run));
        transaction.close_attempt(run)?;
        if transaction.get(&Key::job(job))?.is_some_and(|found| found.run == run) {
            transaction.remove(&Key::job(job));
        }
        Ok(())
    }

    /// The size of the records of all runs, or zero if that is not yet known.
    pub async fn run_bytes(&self) -> Result<u64, CatalogError> {
        Ok(self.read_if_current(&[]).await?.head()?.run_bytes.unwrap_or(0))
    }

    /// What one run's `record` adds to [`Self::run_bytes`].
    pub fn bytes_of_run(run: RunId, record: &Run) -> u64 {
        let key = Key::run(run).0;
        record_bytes(&key, checked::wrap(&key, &record.encode()).len())
    }

    /// Every run on record.
    pub async fn runs(&self) -> Result<Vec<(RunId, Run)>, CatalogError> {
        self.read_if_current(&[Key::all_runs()]).await?.runs()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sheaf_net::Host;
    use sheaf_net::testing::TestMachine;

    use super::*;
    use crate::MemoryCatalog;

    /// The catalog goes back to an earlier run, is recovered, and goes back to just after that recovery.
    #[tokio::test(start_paused = true)]
    async fn a_root_does_not_take_an_earlier_run_for_its_successor_after_a_recovery() {
        let (earlier, run) = (RunId(1), RunId(2));
        let host = Host::new(TestMachine::new(1));
        let ledger = Ledger::new(&host, Arc::new(MemoryCatalog::default()));
        ledger.start_run("job", earlier, Some("gone:1")).await.unwrap();
        let recovery = ledger.begin_recovery().await.unwrap();
        recovery.clear().await.unwrap();
        recovery.restore(&[(Key::run(run).0, Run::new("job").encode().into())]).await.unwrap();
        recovery.finish(&Default::default(), None, 0, 0, 0).await.unwrap();

        let now = ledger.start_run("job", run, None).await.unwrap();
        let lost = RecordedIn { incarnation: now.incarnation + 1, ..now };
        assert_eq!(ledger.may_lack_rendezvous("job", run, lost).await, Ok(true));

        ledger.start_run("job", RunId(3), Some("later:1")).await.unwrap();
        assert_eq!(ledger.may_lack_rendezvous("job", run, lost).await, Ok(false));
    }
}
