//! Refusing a call whose outcome cannot be recorded, as in a folder that is read-only or keeps failing.
//!
//! A rank that loses its coordinator takes its outcome from the folder, perhaps much later, and through
//! a client that works. So the coordinator may give an outcome that is not there only if every rank
//! would arrive at it:
//!
//! 1. Only a call that can never commit is refused. Its coordinator has not asked for the commit.
//! 2. The coordinator *warns* every rank first. One that has given up answers no warning.
//! 3. Whoever gives a call up first fills the slot `CALL.refused`: with the refusal if it was warned,
//!    and otherwise with the loss of the run. A refusal there overrules the call's other slots.
//!
//! If all ranks were warned, that slot can only come to hold the refusal, so nobody need wait for it.
//! Until then it decides, for the coordinator too.

use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{AttemptId, RunId, SheafError, Status, timeouts};

use super::Folder;
use super::runs::{Verdict, slot_path};

/// The status with which a call is refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Refusal(Status);

impl Refusal {
    /// The refusal that a warning with this `code` has announced.
    pub fn from_code(code: u64) -> Self {
        let lasting = [Status::Denied, Status::NoSpace].into_iter().find(|it| *it as u64 == code);
        Self(lasting.unwrap_or(Status::Unavailable))
    }

    /// What stands for it in a warning.
    pub fn code(self) -> u64 {
        self.0 as u64
    }

    fn of(error: &SheafError) -> Self {
        Self::from_code(error.status as u64)
    }

    fn verdict(self) -> Verdict {
        Verdict::Decided(Err(self.0.because("the folder could not record the call's outcome")))
    }
}

/// How the tries at recording the outcome of one call have failed so far, and since when.
pub(super) struct Failures(Mutex<Option<(Refusal, Duration)>>);

/// The latest renewals of a run's lease, if they have all failed in one way.
#[derive(Clone, Copy)]
pub(super) struct FailedRenewals {
    refusal: Refusal,
    first: Duration,
    last: Duration,
}

impl Folder {
    /// Notes that `id` has committed, or is about to ask for that. It can then no longer be refused.
    pub fn note_may_commit(&self, id: AttemptId) {
        self.committing.lock().insert(id.run, id.call);
    }

    /// Notes that the lease of `run` could not be renewed. The time for a refusal counts from then.
    pub fn note_failed_renewal(&self, run: RunId, error: &SheafError) {
        let (refusal, now) = (Refusal::of(error), self.host.now());
        let earlier = self.still_failing(run).filter(|it| it.refusal == refusal);
        let first = earlier.map_or(now, |it| it.first);
        self.failed_renewals.lock().insert(run, FailedRenewals { refusal, first, last: now });
    }

    /// Notes that the lease of `run` has been renewed, or could have been. A later failure is another outage, however soon it comes.
    pub fn note_renewal(&self, run: RunId) {
        self.failed_renewals.lock().remove(&run);
    }

    /// Whether the renewals of `run` have been failing for longer than a job must survive.
    pub fn keeps_failing(&self, run: RunId) -> bool {
        let now = self.host.now();
        self.still_failing(run).is_some_and(|it| now >= it.first + timeouts::FOLDER_LASTING_ERROR)
    }

    fn still_failing(&self, run: RunId) -> Option<FailedRenewals> {
        let failed = self.failed_renewals.lock().get(&run).copied();
        failed.filter(|it| self.host.now() <= it.last + timeouts::FOLDER_FAILURE_GAP)
    }

    pub(super) fn failures_of(&self, run: RunId) -> Failures {
        Failures(self.still_failing(run).map(|it| (it.refusal, it.first)).into())
    }

    /// As [`Self::persist`], for the coordinator of `id`. Gives the error if that call is to be refused.
    pub(super) async fn persist_or_refuse<T, F: Future<Output = Result<T, SheafError>>>(
        &self,
        id: AttemptId,
        failures: &Failures,
        try_once: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let is_hopeless = |error: &SheafError| {
            let (refusal, now) = (Refusal::of(error), self.host.now());
            let mut first = failures.0.lock();
            first.take_if(|(earlier, _)| *earlier != refusal);
            let (_, since) = *first.get_or_insert((refusal, now));
            let may_commit = self.committing.lock().get(&id.run) >= Some(&id.call);
            now >= since + timeouts::FOLDER_UNRECORDED && !may_commit
        };
        let try_once = async || match try_once().await {
            Err(error) if !is_hopeless(&error) => Err(error),
            result => Ok(result),
        };
        self.persist_pausing(timeouts::FOLDER_DECISION_PAUSE, &try_once).await
    }

    /// Refuses `id`, whose outcome cannot be recorded because of `error`. `warn` returns once every rank
    /// has been warned. Gives nothing if a rank has given the call up unwarned.
    pub(super) async fn refuse<F: Future<Output = ()>>(
        &self,
        id: AttemptId,
        error: &SheafError,
        warn: impl FnOnce(Refusal) -> F,
    ) -> Option<SheafError> {
        let refusal = Refusal::of(error);
        let is_refused = self.is_lone(id.run)
            || tokio::select! {
                biased;
                () = warn(refusal) => true,
                agreed = self.agree_on_refusal(id, refusal.verdict()) => agreed.is_some(),
            };
        is_refused.then(|| refusal.0.because(error.message.clone()))
    }

    /// For one that gives `id` up for this `reason`. Gives the refusal, if that is the call's outcome.
    pub(super) async fn refusal_of(
        &self,
        id: AttemptId,
        reason: &str,
        warned_of: Option<Refusal>,
    ) -> Option<Verdict> {
        if self.is_lone(id.run) {
            return None;
        }
        let lost = || Verdict::Lost(reason.to_owned());
        self.agree_on_refusal(id, warned_of.map_or_else(lost, Refusal::verdict)).await
    }

    async fn agree_on_refusal(&self, id: AttemptId, own: Verdict) -> Option<Verdict> {
        let path = format!("{}.refused", slot_path(id));
        let fill = async || match self.fill(&path, own.clone()).await {
            // The spare for a refusal could have another status than the ranks were told.
            Err(error) if matches!(own, Verdict::Lost(_)) => {
                self.fill_with_spare(&path, id.run, &own, error).await
            }
            filled => filled,
        };
        self.persist(&fill).await.filter(|found| matches!(found, Verdict::Decided(_)))
    }
}
