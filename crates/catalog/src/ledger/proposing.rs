//! Proposing a call's outcome, by the rules of [roll calls](sheaf_core::tree::Attendance).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use async_trait::async_trait;
use parking_lot::Mutex;
use sheaf_core::message::job::RollCall;
use sheaf_core::quorum::Copies;
use sheaf_core::records::Run;
use sheaf_core::tree::Proposals;
use sheaf_core::{AttemptId, Call, Outcome};
use sheaf_net::InjectedBug;

use super::Ledger;
use super::transaction::Transaction;
use crate::keys::Key;
use crate::{CatalogError, Selector};

/// The ranks of a job, as its coordinator reaches them.
#[async_trait]
pub trait Ranks: Send + Sync {
    /// Returns once every rank has answered, which a rank that is lost never does. Attempt `id` is
    /// kept open meanwhile.
    async fn call_roll(&self, id: AttemptId, roll_call: RollCall);

    /// See [`Attendance::warned_in`](sheaf_core::tree::Attendance::warned_in).
    fn warned_in(&self, call: Call) -> Option<u64>;
}

/// The coordinator of a job.
pub(super) struct Proposer {
    ranks: Arc<dyn Ranks>,
    proposals: Mutex<Proposals>,
}

/// What a proposal may do to the files.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proposal {
    /// It may change one, so only copies on the servers will do.
    Commit,
    /// It is a join, a read or a failure, which must be given even if too few servers are up.
    SavesNothing,
}

/// How one try at a proposal went.
enum Progress {
    Decided(Outcome),
    NeedsRollCall(RollCall),
}

impl Ledger {
    /// The same ledger, for the coordinator of a job with these `ranks`.
    pub fn coordinating(&self, ranks: Arc<dyn Ranks>) -> Self {
        let proposer = Arc::new(Proposer { ranks, proposals: Mutex::default() });
        Self { proposer: Some(proposer), ..self.clone() }
    }

    /// The ranks of the job, if this is its coordinator's ledger.
    pub fn ranks(&self) -> Option<&dyn Ranks> {
        self.proposer.as_ref().map(|proposer| &*proposer.ranks)
    }

    /// Whether this coordinator has sent the catalog an outcome for `call`, which must be the latest
    /// call. If so, the catalog may have recorded that outcome, even if it has not answered.
    pub fn has_proposed(&self, call: Call) -> bool {
        self.proposer.as_ref().is_some_and(|it| it.proposals.lock().proposed_in(call).is_some())
    }

    /// Applies a `rule` that [settles](Self::settle) call `id`, and waits until its outcome may be
    /// given.
    pub(super) async fn propose(
        &self,
        id: AttemptId,
        keys: &[Selector],
        proposal: Proposal,
        rule: impl Fn(&mut Transaction) -> Result<Outcome, CatalogError> + Sync,
    ) -> Outcome {
        let deciding = Self { deciding: Some(id), ..self.clone() };
        deciding.propose_until_decided(id, keys, proposal, rule).await
    }

    async fn propose_until_decided(
        &self,
        id: AttemptId,
        keys: &[Selector],
        proposal: Proposal,
        rule: impl Fn(&mut Transaction) -> Result<Outcome, CatalogError> + Sync,
    ) -> Outcome {
        let saves_nothing = proposal == Proposal::SavesNothing;
        let Some(proposer) = &self.proposer else {
            // No other rank will ask, so it does no harm if the catalog loses the outcome.
            let alone = |transaction: &mut Transaction| {
                let outcome = rule(transaction)?;
                if saves_nothing {
                    transaction.needs = Some(Copies::Few);
                }
                Ok(outcome)
            };
            return self.change(keys, alone).await;
        };
        // This is asked first, because an outcome that is recorded without a warning and finds no
        // quorum would keep the ranks waiting if one of them died.
        let lacks_quorum = saves_nothing && !self.retry_forever(|| self.has_quorum()).await;
        let is_warning = AtomicBool::new(lacks_quorum);
        let is_hurried = AtomicBool::new(lacks_quorum);
        loop {
            let try_once = || async {
                let warns = is_warning.load(SeqCst);
                let step = |it: &mut Transaction| proposer.try_rule(it, id, warns, &rule);
                let ledger = if is_hurried.load(SeqCst) { self.hurried() } else { self.clone() };
                // A refusal has little of its 60 s left, and a warning does as well as copies. Until
                // it has either, a death would leave the other ranks waiting for a quorum.
                let is_urgent = saves_nothing && !warns;
                let limit = |_: &Progress| ledger.replication_limit().filter(|_| is_urgent);
                let Some(progress) = ledger.try_change_within(keys, step, limit).await else {
                    is_warning.store(true, SeqCst);
                    is_hurried.store(true, SeqCst);
                    return Err(CatalogError::NoQuorum);
                };
                // The rule may have needed copies after all, and slow servers must get their time.
                is_hurried.fetch_and(progress.is_ok(), SeqCst);
                if saves_nothing && matches!(progress, Err(CatalogError::NoQuorum)) {
                    is_warning.store(true, SeqCst);
                }
                progress
            };
            match self.retry_forever(try_once).await {
                Progress::Decided(outcome) => return outcome,
                Progress::NeedsRollCall(roll_call) => {
                    if !self.host.has_bug(InjectedBug::NoRollCall) {
                        proposer.ranks.call_roll(id, roll_call).await;
                    }
                    proposer.proposals.lock().note_answered(roll_call);
                }
            }
        }
    }

    /// Whether enough servers make a change durable. It must be a new one, since a server whose disk
    /// hangs still confirms those that it has.
    async fn has_quorum(&self) -> Result<bool, CatalogError> {
        let log_nothing = |transaction: &mut Transaction| {
            transaction.log();
            Ok(())
        };
        self.swap_by(&[], log_nothing).await?;
        let head = self.read_if_current(&[]).await?.head()?;
        Ok(self.replicate(&head, Vec::new(), Copies::Few).await? == Copies::Durable)
    }
}

impl Proposer {
    fn try_rule(
        &self,
        transaction: &mut Transaction,
        id: AttemptId,
        is_warning: bool,
        rule: impl Fn(&mut Transaction) -> Result<Outcome, CatalogError>,
    ) -> Result<Progress, CatalogError> {
        let key = Key::run(id.run);
        let incarnation = transaction.era()?;
        let before = transaction.get(&key)?.map(|run| run.outcomes);
        let is_decided = before.as_ref().is_some_and(|it| it.has_decided(id.call));
        // The ranks of a run that has lost its record may be waiting for the outcome that went with
        // it. If all still answer, none has taken another, so the record can be made again.
        let can_restore =
            id.call == Call(0) || self.proposals.lock().proposed_in(id.call).is_some();
        let is_missing = before.is_none();
        let is_lost = before.map_or(!can_restore, |it| it.lost.is_some());
        if is_lost && !is_decided {
            return self.accept_loss(transaction, id, rule).map(Progress::Decided);
        }
        let mut proposals = self.proposals.lock();
        let unanswered =
            proposals.next_roll_call(RollCall { call: id.call, incarnation, is_warning });
        if let Some(roll_call) = unanswered.filter(|_| is_warning || !is_decided) {
            return Ok(Progress::NeedsRollCall(roll_call));
        }
        proposals.note_proposal(id.call, incarnation);
        if is_missing {
            transaction.put(&key, &Run::new(format!("run-{}", id.run)));
        }
        let outcome = rule(transaction)?;
        if is_warning {
            let run = Run { decided_at: 0, ..transaction.run(id.run)? };
            transaction.put(&key, &run);
            transaction.needs = Some(Copies::Few);
        }
        Ok(Progress::Decided(outcome))
    }

    /// Gives the outcome of a call whose run was declared lost before the call was decided.
    fn accept_loss(
        &self,
        transaction: &mut Transaction,
        id: AttemptId,
        rule: impl Fn(&mut Transaction) -> Result<Outcome, CatalogError>,
    ) -> Result<Outcome, CatalogError> {
        let outcome = rule(transaction)?;
        let era = transaction.era()?;
        let is_this_one = |incarnation| incarnation == era;
        if self.proposals.lock().proposed_in(id.call).is_none_or(is_this_one) {
            // No other incarnation has had a proposal, so none can have had another outcome.
            let run = Run { ended_by_coordinator: true, ..transaction.run(id.run)? };
            transaction.put(&Key::run(id.run), &run);
            transaction.needs = Some(Copies::Few);
        } else if !self.ranks.warned_in(id.call).is_none_or(is_this_one) {
            return Err(CatalogError::OutcomeInDoubt);
        }
        Ok(outcome)
    }
}
