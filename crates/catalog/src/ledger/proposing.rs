//! Proposing a call's outcome, by the rules of [roll calls](sheaf_core::tree::Attendance).
//!
//! An outcome that saves nothing is safe once a quorum has copied it, or once every rank has been warned.
//! While it is on its way to either, the loss of a rank can keep the others waiting. So whatever may take
//! long comes first, and the way is chosen at the last moment.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use sheaf_core::message::job::RollCall;
use sheaf_core::quorum::Copies;
use sheaf_core::records::Run;
use sheaf_core::tree::Proposals;
use sheaf_core::{AttemptId, Call, Outcome, Status, timeouts};
use sheaf_net::InjectedBug;

use super::Ledger;
use super::retry::key_was_changed;
use super::transaction::Transaction;
use crate::keys::Key;
use crate::{CatalogError, Selector};

/// A catalog that refuses the key records nothing. So to roll calls it is an incarnation that has lost the outcome.
const REFUSES_KEY: u64 = u64::MAX;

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
    /// It is a failure for lack of servers, which have been waited for already.
    Refusal,
}

impl Proposal {
    /// For an `outcome` that changes no file.
    pub(super) fn of(outcome: &Outcome) -> Self {
        match outcome {
            Err(error) if error.status == Status::Unavailable => Self::Refusal,
            _ => Self::SavesNothing,
        }
    }
}

/// How an outcome is to outlast a catalog that loses it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Safeguard {
    /// By copies, however long they take.
    Copies,
    /// By copies, if they come about as soon as those of a look for a quorum did.
    PromptCopies {
        look_took: Duration,
        looked_at: Duration,
    },
    Warning,
}

/// How one try at a proposal went.
enum Progress {
    Decided(Outcome),
    NeedsRollCalls(Vec<RollCall>),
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
        let saves_nothing = proposal != Proposal::Commit;
        let Some(proposer) = &self.proposer else {
            // No other rank will ask, so it does no harm if the catalog loses the outcome.
            let alone = |transaction: &mut Transaction| {
                let outcome = rule(transaction)?;
                if saves_nothing {
                    transaction.needs = Some(Copies::Few);
                }
                Ok(outcome)
            };
            return match saves_nothing {
                true => self.retry_unless_denied(|| self.try_change(keys, alone)).await?,
                false => self.change(keys, alone).await,
            };
        };
        let safeguard = Mutex::new((!saves_nothing).then_some(Safeguard::Copies));
        // The silent servers have been waited for by the time that the ranks are warned.
        let is_hurried = Mutex::new(true);
        let try_once = || async {
            let earlier = *safeguard.lock();
            let chosen = self.renew_safeguard(earlier, proposal).await?;
            *safeguard.lock() = Some(chosen);
            let warns = chosen == Safeguard::Warning;
            let ledger = if warns && *is_hurried.lock() { self.hurried() } else { self.clone() };
            let step = |it: &mut Transaction| proposer.try_rule(it, id, warns, &rule);
            let limit = |_: &Progress| self.limit_for_copies(chosen);
            let progress = ledger.try_change_within(keys, step, limit).await;
            let progress = progress.unwrap_or(Err(CatalogError::NoQuorum));
            if saves_nothing && matches!(progress, Err(CatalogError::NoQuorum)) {
                *safeguard.lock() = Some(Safeguard::Warning);
                // The rule may need copies after all, and slow servers must then get their time.
                *is_hurried.lock() &= !warns;
            }
            if let (Ok(Progress::Decided(_)), Some(limit)) =
                (&progress, self.limit_for_copies(chosen))
            {
                // The news may be slow to spread. A rank that it misses must not need the quorum again.
                let durable = *self.seen_durable.lock();
                self.host.timeout(limit, self.record_durable(durable, 0)).await;
            }
            progress
        };
        let try_or_refuse = || async {
            match try_once().await {
                Err(CatalogError::Denied) if !self.has_proposed(id.call) => {
                    Ok(proposer.refuse_for_key(id.call))
                }
                progress => progress,
            }
        };
        loop {
            let roll_calls = match self.retry_forever(try_or_refuse).await {
                Progress::Decided(outcome) => return outcome,
                Progress::NeedsRollCalls(roll_calls) => roll_calls,
            };
            for roll_call in roll_calls {
                if !self.host.has_bug(InjectedBug::NoRollCall) {
                    proposer.ranks.call_roll(id, roll_call).await;
                }
                proposer.proposals.lock().note_answered(roll_call);
            }
        }
    }

    /// Keeps the `earlier` safeguard, or else looks for a quorum. One that was there before a slow
    /// roll call, or before an outage of the catalog, may have gone.
    async fn renew_safeguard(
        &self,
        earlier: Option<Safeguard>,
        proposal: Proposal,
    ) -> Result<Safeguard, CatalogError> {
        let began = self.host.now();
        let is_fresh = |safeguard: &Safeguard| match *safeguard {
            Safeguard::PromptCopies { look_took, looked_at } => {
                began.saturating_sub(looked_at) < timeouts::copies_after_look(look_took)
            }
            Safeguard::Copies | Safeguard::Warning => true,
        };
        if let Some(safeguard) = earlier.filter(is_fresh) {
            return Ok(safeguard);
        }
        let ledger = if proposal == Proposal::Refusal { self.hurried() } else { self.clone() };
        if !ledger.has_quorum().await? {
            return Ok(Safeguard::Warning);
        }
        let looked_at = self.host.now();
        Ok(Safeguard::PromptCopies { look_took: looked_at.saturating_sub(began), looked_at })
    }

    fn limit_for_copies(&self, safeguard: Safeguard) -> Option<Duration> {
        let Safeguard::PromptCopies { look_took, .. } = safeguard else { return None };
        Some(self.replication_limit()?.min(timeouts::copies_after_look(look_took)))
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
        Ok(self.replicate(&head, Vec::new(), Copies::Few).await?.copies == Copies::Durable)
    }
}

impl Proposer {
    /// Fails a `call` for which no catalog has been sent an outcome, once every rank has been warned.
    fn refuse_for_key(&self, call: Call) -> Progress {
        let warning = RollCall { call, incarnation: REFUSES_KEY, is_warning: true };
        let unanswered = self.proposals.lock().roll_calls_for(warning);
        match unanswered.is_empty() {
            true => Progress::Decided(Err(key_was_changed())),
            false => Progress::NeedsRollCalls(unanswered),
        }
    }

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
            proposals.roll_calls_for(RollCall { call: id.call, incarnation, is_warning });
        if !unanswered.is_empty() && (is_warning || !is_decided) {
            return Ok(Progress::NeedsRollCalls(unanswered));
        }
        if is_missing {
            transaction.put(&key, &Run::new(format!("run-{}", id.run)));
        }
        let outcome = rule(transaction)?;
        // A commit that does not fit records nothing, and so leaves the coordinator in no doubt.
        if transaction.run(id.run)?.outcomes.has_decided(id.call) {
            proposals.note_proposal(id.call, incarnation);
        }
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
