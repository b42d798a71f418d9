//! Giving a call its one outcome: by a commit, by an error, or by declaring its run lost.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use sheaf_core::catalog_log::Head;
use sheaf_core::numbers::is_out_of_service;
use sheaf_core::quorum::Copies;
use sheaf_core::records::{File, Run, RunOutcomes};
use sheaf_core::tally::check_room_for_run;
use sheaf_core::{AttemptId, Call, FileName, Outcome, RunId, Status};

use super::Ledger;
use super::proposing::Proposal;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::{Key, keys_of};

/// The copies that must exist before anyone is told the outcome that `run` has for `call`.
fn copies_for(run: &Run, call: Call, head: &Head) -> Copies {
    match run.outcomes.has_decided(call) {
        true if run.decided_at <= head.copied => Copies::Few,
        true => Copies::Durable,
        // That the run is lost counts only in a catalog that has lost no durable outcome.
        false => Copies::Quorum,
    }
}

/// The outcome of an attempt that was opened and has no outcome, but is no longer on record.
pub(super) fn interrupted(
    transaction: &mut Transaction,
    id: AttemptId,
) -> Result<Outcome, CatalogError> {
    Ok(Err(transaction.run(id.run)?.why_interrupted(id)))
}

/// What a rank or a leader knows of its run, which the catalog may have lost.
#[derive(Debug, Clone, Default)]
pub struct Recollection {
    /// The last outcome that it was given.
    pub decided: Option<(Call, Outcome)>,
    /// See [`Attendance::warned_in`](sheaf_core::tree::Attendance::warned_in).
    pub warned_in: Option<u64>,
    /// See [`Attendance::only_proposed_in`](sheaf_core::tree::Attendance::only_proposed_in).
    pub only_proposed_in: Option<u64>,
}

/// For a commit that an earlier incarnation of the catalog may have applied, and that is to be made again with
/// other parts. Once this change is durable, no recovery can bring the first one back. A recorded refusal would
/// do the same, but would end the attempt.
pub(super) fn rule_out_lost_commit(transaction: &mut Transaction) {
    transaction.log();
    transaction.needs = Some(Copies::Durable);
    transaction.may_have_committed = true;
}

impl Ledger {
    /// Gives a call that was never opened its outcome, unless it has one, and returns what it has.
    pub async fn decide(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        // A catalog that has gone back must be offered the same outcome as before.
        let first = OnceLock::new();
        self.propose(id, &keys_of(id.run, None), Proposal::of(&outcome), |transaction| {
            // A run that is still joining has lost nothing with its record, except its name.
            if id.call == Call(0) && transaction.get(&Key::run(id.run))?.is_none() {
                let record = Run::new(format!("run-{}", id.run));
                transaction.put(&Key::run(id.run), &record);
            }
            let room = match id.call {
                Call(0) => check_room_for_run(transaction.head()?.run_bytes.unwrap_or(0)),
                _ => Ok(()),
            };
            let given = outcome.clone().and_then(|report| room.map(|()| report));
            Self::settle(transaction, id, || first.get_or_init(|| given).clone())
        })
        .await
    }

    /// As [`Self::decide`], for an attempt that was opened and changes no file.
    pub async fn close(&self, id: AttemptId, outcome: Outcome) -> Outcome {
        // A catalog that has gone back must be offered the same outcome as before.
        let first = OnceLock::new();
        self.propose(id, &keys_of(id.run, None), Proposal::of(&outcome), |transaction| {
            let is_open = transaction.attempt(id)?.is_some();
            let given = if is_open { outcome.clone() } else { interrupted(transaction, id)? };
            Self::settle(transaction, id, || first.get_or_init(|| given).clone())
        })
        .await
    }

    /// Changes a file by `apply` and gives the attempt the outcome of that, in one step, unless it
    /// has an outcome. Returns the one that it has. `apply` is told how many checkpoints to keep.
    ///
    /// It waits for a quorum of servers without limit only once `apply` has succeeded.
    ///
    /// If a confirmer [has left service](is_out_of_service), the attempt may stay open. The caller
    /// must then commit again, or record the failure.
    pub async fn commit(
        &self,
        id: AttemptId,
        file: &FileName,
        apply: impl Fn(&mut File, u32) -> Outcome + Sync,
    ) -> Outcome {
        let keys = keys_of(id.run, Some(file));
        let applied = |transaction: &mut Transaction| -> Result<_, CatalogError> {
            let mut record = transaction.get(&Key::file(file))?.unwrap_or_default();
            let keep = transaction.head()?.policy.map_or(u32::MAX, |policy| policy.keep);
            let outcome = apply(&mut record, keep);
            let outcome = self.unless_replaced(transaction, outcome)?;
            let outcome = transaction.unless_full(file, &record, outcome)?;
            Ok((record, outcome))
        };
        let first_fitted_in = OnceLock::new();
        let is_unrecorded = AtomicBool::new(false);
        let commit = |transaction: &mut Transaction| {
            let before = transaction.get(&Key::file(file))?.unwrap_or_default();
            let is_settled = transaction.run(id.run)?.outcomes.outcome(id.call).is_some();
            is_unrecorded.store(false, SeqCst);
            if is_settled || transaction.attempt(id)?.is_none() {
                let outcome = interrupted(transaction, id)?;
                return Self::settle(transaction, id, || outcome);
            }
            let (after, outcome) = applied(transaction)?;
            let era = transaction.era()?;
            // A swap that this incarnation was sent earlier has lost its race: it has left no
            // outcome, and the records that it expects have changed. Another may have applied one.
            let may_have_committed =
                outcome.is_ok() || first_fitted_in.get().is_some_and(|it| *it != era);
            // A conflict may rest on a commit that is not durable. Once it is recorded, the ranks
            // can be given nothing else, and would have to wait until that commit is.
            if !may_have_committed {
                is_unrecorded.store(true, SeqCst);
                return Ok(outcome);
            }
            if outcome.as_ref().is_err_and(is_out_of_service) {
                rule_out_lost_commit(transaction);
                // The attempt stays open, and waits for a quorum for as long as that takes.
                self.own.renew(transaction, id, &BTreeSet::new())?;
                is_unrecorded.store(true, SeqCst);
                return Ok(outcome);
            }
            first_fitted_in.get_or_init(|| era);
            if outcome.is_ok() && after != before {
                transaction.put_file(file, &after);
            }
            Self::settle(transaction, id, || outcome)
        };
        let confirm_refusal = |transaction: &mut Transaction| {
            transaction.needs = Some(Copies::Quorum);
            // Nothing else renews it during a commit, and a quorum may be awaited for longer.
            self.own.renew(transaction, id, &BTreeSet::new())?;
            Ok(applied(transaction)?.1)
        };
        loop {
            let outcome = self.propose(id, &keys, Proposal::Commit, &commit).await;
            if !is_unrecorded.load(SeqCst) {
                return outcome;
            }
            // This succeeds only if the file has changed again, and the commit now fits.
            let deciding = Self { deciding: Some(id), ..self.clone() };
            if let Err(refusal) = deciding.change_or_refuse(&keys, confirm_refusal).await {
                if is_out_of_service(&refusal) {
                    return Err(refusal);
                }
                return self.close(id, Err(refusal)).await;
            }
        }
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
        let head = transaction.head()?;
        if !is_settled {
            // The swap that appends to the log fails if the head has moved.
            run.decided_at = head.position.index + 1;
            transaction.put(&Key::run(id.run), &run);
            transaction.close_attempt(id.run)?;
        }
        transaction.needs = Some(copies_for(&run, id.call, &head));
        Ok(outcome)
    }

    /// Declares a run lost, which aborts its open attempt if that has not won its commit. `id` is
    /// the call whose outcome the caller is going to take from the result.
    pub async fn give_up(&self, id: AttemptId, reason: &str) -> Result<RunOutcomes, CatalogError> {
        self.learn_outcome(id, reason, &Recollection::default()).await
    }

    /// As [`Self::give_up`], for a rank or a leader, which may `recall` more than the catalog has.
    pub async fn learn_outcome(
        &self,
        id: AttemptId,
        reason: &str,
        recall: &Recollection,
    ) -> Result<RunOutcomes, CatalogError> {
        let rule = |transaction: &mut Transaction| {
            let mut record = transaction.run(id.run)?;
            let call_of = |decided: &Option<(Call, Outcome)>| decided.as_ref().map(|it| it.0);
            // Maintenance puts this error in the place of an outcome that takes too much room.
            let is_shrunk = matches!(
                (&record.outcomes.decided, &recall.decided),
                (Some((call, Err(error))), Some((recalled, Ok(_))))
                    if call == recalled && error.status == Status::PeerLost
            );
            // A rank that is still in the call before may be waiting for this.
            if is_shrunk || call_of(&record.outcomes.decided) < call_of(&recall.decided) {
                record.outcomes.decided.clone_from(&recall.decided);
                record.decided_at = 0;
            }
            record.outcomes.give_up(reason);
            transaction.put(&Key::run(id.run), &record);
            transaction.close_attempt(id.run)?;
            transaction.needs = Some(copies_for(&record, id.call, &transaction.head()?));
            let era = transaction.era()?;
            if recall.only_proposed_in == Some(era) && !record.outcomes.has_decided(id.call) {
                // No other incarnation can have had an outcome, so there is none to have lost.
                transaction.needs = Some(Copies::Few);
            }
            let has_restarted = recall.warned_in.is_some_and(|it| it != era);
            let is_known = record.outcomes.has_decided(id.call) || record.ended_by_coordinator;
            Ok((is_known || !has_restarted).then_some(record.outcomes))
        };
        self.try_change(&keys_of(id.run, None), rule).await?.ok_or(CatalogError::OutcomeInDoubt)
    }

    /// As [`Self::give_up`], for a process that `knows` every outcome so far, and without which there
    /// can be no other. No catalog can then have a later success, so no copies are needed.
    pub async fn end_run(
        &self,
        run: RunId,
        knows: &RunOutcomes,
        reason: &str,
    ) -> Result<RunOutcomes, CatalogError> {
        self.try_change(&keys_of(run, None), |transaction| {
            let mut record = transaction.run(run)?;
            record.outcomes.decided.clone_from(&knows.decided);
            record.decided_at = 0;
            record.ended_by_coordinator = true;
            record.outcomes.give_up(reason);
            transaction.put(&Key::run(run), &record);
            transaction.close_attempt(run)?;
            Ok(record.outcomes)
        })
        .await
    }

    /// The outcomes of a run that has been [ended](Self::end_run). No server need confirm those.
    pub async fn outcomes_if_ended(&self, run: RunId) -> Result<Option<RunOutcomes>, CatalogError> {
        let record = self.read_if_current(&[Key::run(run).into()]).await?.get(&Key::run(run))?;
        Ok(record.filter(|record| record.ended_by_coordinator).map(|record| record.outcomes))
    }

    /// Why a run is lost, if the catalog says that it is. This is only a hint, since no server has
    /// confirmed it: an outcome must come from [`Self::give_up`].
    pub async fn peek_loss(&self, run: RunId) -> Result<Option<String>, CatalogError> {
        let found = self.read(&[Key::run(run).into()]).await?;
        let head = found.head()?;
        let is_verified = head.outdated.is_none() && head.verified == Some(found.incarnation);
        // A record without a name only stands in for a missing one, which a recovery may bring back.
        let record = found.get(&Key::run(run))?.filter(|run| is_verified || !run.job.is_empty());
        Ok(record.and_then(|record| record.outcomes.lost))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use async_trait::async_trait;
    use sheaf_core::catalog_log::{Policy, Replication};
    use sheaf_core::message::server::Replicate;
    use sheaf_core::records::Purpose;
    use sheaf_core::{Checkpoint, Cluster, Report, ServerId};
    use sheaf_net::Host;
    use sheaf_net::testing::TestMachine;

    use super::*;
    use crate::{MemoryCatalog, Replicas};

    /// Servers that take so long to refuse.
    #[derive(Default)]
    struct NoQuorum(Duration);

    #[async_trait]
    impl Replicas for NoQuorum {
        fn cluster(&self) -> &str {
            "cluster"
        }

        async fn replicate(
            &self,
            _: Replicate,
            _: Option<&Policy>,
            _: Copies,
            _: Duration,
        ) -> Replication {
            tokio::time::sleep(self.0).await;
            Replication::default()
        }
    }

    /// A commit waits for a quorum. The catalog then loses it, and a confirmer loses its number.
    #[tokio::test(start_paused = true)]
    async fn a_commit_whose_confirmer_awaits_a_vote_keeps_its_lease() {
        const LEASE: Duration = Duration::from_secs(30);
        for refusal_takes in [Duration::ZERO, 2 * LEASE] {
            let host = Host::new(TestMachine::new(1));
            let ledger = Ledger::new(&host, Arc::new(MemoryCatalog::default()));
            let id = AttemptId { run: RunId(1), call: Call(1) };
            let file = FileName::new("f").unwrap();
            let cluster = Cluster { id: "cluster".into(), ..sheaf_core::testing::cluster(3, 0) };
            let mut policy = Policy::of(&cluster);
            policy.give_number(ServerId(0), &Default::default());
            ledger.change_policy(|_| Some(policy.clone())).await.unwrap();
            let begin = async || {
                ledger.start_run("job", id.run, None).await.unwrap();
                ledger.open(id, &file, Purpose::Save(Checkpoint(1)), LEASE).await.unwrap();
            };
            begin().await;

            let waiting = ledger.replicated_to(Arc::new(NoQuorum(refusal_takes)), LEASE / 30);
            let waiting = waiting.counting_on(&[(ServerId(0), Default::default())].into());
            let lose_number = |transaction: &mut Transaction| {
                let policy = Some(Policy::of(&cluster));
                transaction.put(&Key::head(), &Head { recovery: 1, policy, ..transaction.head()? });
                Ok(())
            };
            let watch = async {
                ledger.forget_run("job", id.run).await.unwrap();
                begin().await;
                ledger.try_change(&[Key::head().into()], lose_number).await.unwrap();
                host.sleep(refusal_takes + LEASE).await;
                let renewals = async || ledger.open_attempts().await.unwrap()[0].renewals;
                for _ in 0..10 {
                    let before = renewals().await;
                    host.sleep(LEASE / 2).await;
                    assert!(renewals().await > before);
                }
            };
            tokio::select! {
                biased;
                outcome = waiting.commit(id, &file, |_, _| Ok(Report::default())) => panic!("{outcome:?}"),
                () = watch => {}
            }
        }
    }

    /// Servers that take so long to say that they have copied a change.
    struct LateQuorum(Duration);

    #[async_trait]
    impl Replicas for LateQuorum {
        fn cluster(&self) -> &str {
            "cluster"
        }

        async fn replicate(
            &self,
            _: Replicate,
            _: Option<&Policy>,
            _: Copies,
            _: Duration,
        ) -> Replication {
            tokio::time::sleep(self.0).await;
            Replication { copies: Copies::Durable, ..Replication::default() }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_outlives_the_lease_of_a_commit_that_the_catalog_lost_while_it_was_copied() {
        const LEASE: Duration = Duration::from_secs(30);
        let host = Host::new(TestMachine::new(1));
        let ledger = Ledger::new(&host, Arc::new(MemoryCatalog::default()));
        let (id, file) = (AttemptId { run: RunId(1), call: Call(1) }, FileName::new("f").unwrap());
        ledger.start_run("job", id.run, None).await.unwrap();
        ledger.open(id, &file, Purpose::Save(Checkpoint(1)), LEASE).await.unwrap();
        let open = ledger.open_attempts().await.unwrap().remove(0);
        let go_back = |transaction: &mut Transaction| {
            transaction.put(&Key::head(), &Head { recovery: 1, ..transaction.head()? });
            transaction.put(&Key::run(id.run), &Run::new("job"));
            transaction.put(&Key::open(id.run), &open);
            Ok(())
        };
        let keys = keys_of(id.run, None);

        let waiting = ledger.replicated_to(Arc::new(LateQuorum(LEASE / 2)), LEASE);
        let commit = waiting.commit(id, &file, |_, _| Ok(Report::default()));
        let (outcome, lost) = tokio::join!(biased; commit, ledger.try_change(&keys, go_back));
        assert!(outcome.is_ok() && lost.is_ok());
        assert!(ledger.open_attempts().await.unwrap()[0].renewals > 0);
        assert_eq!(ledger.end_lapsed(id).await, Ok(None));
    }

    /// Whether a rank that has lost its coordinator gets an outcome, while there is no quorum. The
    /// catalog's incarnation is 0, so any other that the rank may `recall` is from before a restart.
    async fn learns_outcome(recall: Recollection) -> bool {
        let host = Host::new(TestMachine::new(1));
        let ledger = Ledger::new(&host, Arc::new(MemoryCatalog::default()));
        let id = AttemptId { run: RunId(1), call: Call(1) };
        ledger.start_run("job", id.run, None).await.unwrap();
        let ledger = ledger.replicated_to(Arc::new(NoQuorum::default()), Duration::from_secs(4));
        ledger.learn_outcome(id, "rank 0 died", &recall).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn no_quorum_is_needed_while_the_catalog_of_the_roll_call_runs() {
        assert!(
            learns_outcome(Recollection { only_proposed_in: Some(0), ..Recollection::default() })
                .await
        );
    }

    #[tokio::test(start_paused = true)]
    #[should_panic = "known issue"]
    async fn nor_if_it_has_restarted_since_the_roll_call() {
        let recall = Recollection { only_proposed_in: Some(1), ..Recollection::default() };
        assert!(learns_outcome(recall).await, "known issue: the rank waits for a quorum");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic = "known issue"]
    async fn nor_if_it_has_restarted_since_a_warning() {
        let recall = Recollection { only_proposed_in: Some(1), warned_in: Some(1), decided: None };
        assert!(learns_outcome(recall).await, "known issue: the rank cannot know the outcome");
    }
}
