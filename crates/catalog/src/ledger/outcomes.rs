//! Giving a call its one outcome: by a commit, by an error, or by declaring its run lost.

use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, Run, RunOutcomes};
use sheaf_core::{AttemptId, Call, FileName, Outcome, RunId, SheafError, Status};

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::{Key, keys_of};

/// The copies that must exist before anyone is told of `outcome`. A saved checkpoint must survive
/// the catalog. Any other outcome must come from a catalog that has lost none, unless it is a
/// join's.
pub(super) fn copies_for(id: AttemptId, outcome: Option<&Outcome>) -> Copies {
    match outcome {
        Some(Ok(report)) if report.saved_by == Some(id) => Copies::Durable,
        _ if id.call == Call(0) => Copies::Few,
        _ => Copies::Quorum,
    }
}

/// The outcome of an attempt that was opened and has no outcome, but is no longer on record.
pub(super) fn interrupted(id: AttemptId) -> Outcome {
    Err(Status::Unavailable.because(format!(
        "the catalog was restored or recovered during attempt {id}; make the call again"
    )))
}

impl Ledger {
    /// Gives a call that was never opened its outcome, unless it has one, and returns what it has.
    pub async fn decide(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        self.change(&keys_of(id.run, None), |transaction| {
            // A run that is still joining has lost nothing with its record, except its name.
            if id.call == Call(0) && transaction.get(&Key::run(id.run))?.is_none() {
                let record = Run::new(format!("run-{}", id.run));
                transaction.put(&Key::run(id.run), &record);
            }
            self.settle_as(transaction, id, &outcome, || outcome.clone())
        })
        .await
    }

    /// As [`Self::decide`], for an attempt that was opened and changes no file.
    pub async fn close(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        self.change(&keys_of(id.run, None), |transaction| {
            let is_open = transaction.attempt(id)?.is_some();
            let given = || if is_open { outcome.clone() } else { interrupted(id) };
            self.settle_as(transaction, id, &outcome, given)
        })
        .await
    }

    /// Changes a file by `apply` and gives the attempt the outcome of that, in one step, unless it
    /// has an outcome. Returns the one that it has. `apply` is told how many checkpoints to keep.
    pub async fn commit(
        &self,
        id: AttemptId,
        file: &FileName,
        apply: impl Fn(&mut File, u32) -> Outcome + Sync,
    ) -> Outcome {
        self.change(&keys_of(id.run, Some(file)), |transaction| {
            let before = transaction.get(&Key::file(file))?.unwrap_or_default();
            let (mut after, is_open) = (before.clone(), transaction.attempt(id)?.is_some());
            let keep = transaction.head()?.policy.map_or(u32::MAX, |policy| policy.keep);
            let outcome = Self::settle(transaction, id, || {
                if is_open { apply(&mut after, keep) } else { interrupted(id) }
            })?;
            if outcome.is_ok() {
                transaction.needs = Some(Copies::Durable);
                if after != before {
                    transaction.put_file(file, &after);
                }
            }
            Ok(outcome)
        })
        .await
    }

    /// As [`Self::settle`], for a coordinator that has come to the outcome `proposed` and has never
    /// tried to commit. If that is an error, no catalog can have had a success, so no quorum is
    /// needed. This is what lets a call be refused for want of servers.
    fn settle_as(
        &self,
        transaction: &mut Transaction,
        id: AttemptId,
        proposed: &Outcome,
        outcome: impl FnOnce() -> Outcome,
    ) -> Result<Outcome, CatalogError> {
        let outcome = Self::settle(transaction, id, outcome)?;
        if proposed.is_err() && outcome.is_err() {
            transaction.needs = Some(Copies::Few);
            let run = transaction.run(id.run)?;
            if run.outcomes.lost.is_some() && !self.catalog.is_in_folder() {
                transaction.put(&Key::run(id.run), &Run { ended_by_coordinator: true, ..run });
            }
        }
        Ok(outcome)
    }

    /// Gives the call what `outcome` returns and ends its attempt, unless the call has an outcome.
    pub(super) fn settle(
        transaction: &mut Transaction,
        id: AttemptId,
        outcome: impl FnOnce() -> Outcome,
    ) -> Result<Outcome, CatalogError> {
        let mut run = transaction.run(id.run)?;
        let is_settled = run.outcomes.outcome(id.call).is_some();
        let outcome = run.outcomes.decide(id.call, outcome);
        if !is_settled {
            transaction.put(&Key::run(id.run), &run);
            transaction.close_attempt(id.run)?;
        }
        transaction.needs = Some(copies_for(id, Some(&outcome)));
        Ok(outcome)
    }

    /// Declares a run lost, which aborts its open attempt if that has not won its commit. `id` is
    /// the call whose outcome the caller is going to take from the result.
    pub async fn give_up(&self, id: AttemptId, reason: &str) -> Result<RunOutcomes, CatalogError> {
        // A commit that is durable already need not wait for copies of this change.
        let most =
            if self.has_durable_commit(id).await? { Copies::Quorum } else { Copies::Durable };
        self.try_change(&keys_of(id.run, None), |transaction| {
            let mut record = transaction.run(id.run)?;
            transaction.is_final = record.outcomes.lost.is_some();
            record.outcomes.give_up(reason);
            transaction.put(&Key::run(id.run), &record);
            transaction.close_attempt(id.run)?;
            transaction.needs =
                Some(copies_for(id, record.outcomes.outcome(id.call).as_ref()).min(most));
            Ok(record.outcomes)
        })
        .await
    }

    /// As [`Self::give_up`], for the run's own coordinator, which `knows` every outcome so far and
    /// has proposed none since. No catalog can then have a later success, so no copies are needed.
    pub async fn end_run(
        &self,
        run: RunId,
        knows: &RunOutcomes,
        reason: &str,
    ) -> Result<RunOutcomes, CatalogError> {
        self.try_change(&keys_of(run, None), |transaction| {
            let mut record = transaction.run(run)?;
            (record.outcomes.decided, record.ended_by_coordinator) = (knows.decided.clone(), true);
            record.outcomes.give_up(reason);
            transaction.put(&Key::run(run), &record);
            transaction.close_attempt(run)?;
            Ok(record.outcomes)
        })
        .await
    }

    /// The outcomes of a run that its coordinator has ended. No server need confirm those.
    pub async fn outcomes_if_ended(&self, run: RunId) -> Result<Option<RunOutcomes>, CatalogError> {
        let record = self.read_if_current(&[Key::run(run).into()]).await?.get(&Key::run(run))?;
        Ok(record.filter(|record| record.ended_by_coordinator).map(|record| record.outcomes))
    }

    /// Makes another run's attempt fail, if it is still open. That run may go on to its next call.
    pub async fn abort(&self, id: AttemptId, error: &SheafError) -> Result<(), CatalogError> {
        self.try_change(&keys_of(id.run, None), |transaction| {
            if transaction.attempt(id)?.is_some() {
                Self::settle(transaction, id, || Err(error.clone()))?.ok();
            }
            Ok(())
        })
        .await
    }

    /// Why a run is lost, if the catalog says that it is. This is only a hint, since no server has
    /// confirmed it: an outcome must come from [`Self::give_up`].
    pub async fn peek_loss(&self, run: RunId) -> Result<Option<String>, CatalogError> {
        let record = self.read(&[Key::run(run).into()]).await?.get(&Key::run(run))?;
        Ok(record.and_then(|record| record.outcomes.lost))
    }
}
