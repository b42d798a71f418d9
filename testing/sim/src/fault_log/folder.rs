//! Which errors the promises allow in a folder after the faults in the log.
//!
//! | status | needs |
//! | --- | --- |
//! | `PEER_LOST` | a rank that died, came too late, or whose own node was silent for 20 s without a break |
//! | `UNAVAILABLE` | a client whose calls fail, and that has been faulty for 20 s without a break |
//! | `UNAVAILABLE` | a purge of a file of that very save, which the model keeps track of |
//! | `DENIED` | a folder that may not be written |
//! | `NO_SPACE` | a full file system |
//! | either of the first two, for an attempt that was ended to make room | a full file system, and a death or 30 s of faults |
//!
//! A client that hangs may only cost time. A stale cache or a wrong clock may not even cost that.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::Status;

use super::{Effect, FaultLog, LONGEST_CALL, LoggedFault, Span};
use crate::site::Site;
use crate::times::{REFUSAL, SILENCE};

/// An attempt is renewed every 4 s, so after a fault of this length it has not been renewed for 30
/// s.
const LEASE: Duration = Duration::from_secs(26);

impl LoggedFault {
    /// Whether this fault is at `node`, or at the file system's server.
    fn reaches(&self, node: Site) -> bool {
        self.site == node || self.site == Site::Catalog
    }
}

impl FaultLog {
    pub(super) fn excuse_in_folder(&self, status: Status, span: Span) -> bool {
        let has = |effect, since| {
            self.any(|it| it.effect == effect && span.is_near(it.site) && it.has_effect_at(since))
        };
        let is_fatal =
            |fault: &LoggedFault| matches!(fault.effect, Effect::Fatal | Effect::TooLate);
        let is_silent =
            |fault: &LoggedFault| matches!(fault.effect, Effect::Paused | Effect::Impaired);
        let hinders_calls = |fault: &LoggedFault| {
            !matches!(fault.effect, Effect::Full | Effect::Unwritable | Effect::Purged)
        };
        let keeps_failing = has(Effect::Failing, span.call_began)
            && self.longest_at_a_node(span, hinders_calls) >= SILENCE;
        let lacks_a_rank =
            self.any(|it| span.has(it.site) && is_fatal(it) && it.from >= span.job_began);
        let has_lapsed = self.longest_at_a_node(span, |_| true) >= LEASE;
        let was_evicted = has(Effect::Full, span.job_began) && (lacks_a_rank || has_lapsed);
        let is_full = has(Effect::Full, span.call_began);
        match status {
            Status::PeerLost => {
                lacks_a_rank
                    || self.longest_at_a_node(span, is_silent) >= SILENCE
                    // A rank that is refused never arrives.
                    || (span.is_join && (keeps_failing || is_full || has(Effect::Unwritable, span.job_began)))
                    || was_evicted
            }
            Status::Unavailable => keeps_failing || was_evicted,
            Status::NoSpace => is_full,
            Status::Denied => has(Effect::Unwritable, span.job_began),
            _ => false,
        }
    }

    /// Whether `node` or the file system has had a fault that has an effect at `since` or later.
    pub fn has_fault_at(&self, node: Site, since: Duration) -> bool {
        self.any(|it| it.reaches(node) && it.has_effect_at(since))
    }

    /// Whether the job's nodes and the file system have had no fault since the job began.
    pub fn is_untroubled(&self, span: Span) -> bool {
        !self.any(|it| span.is_near(it.site) && it.has_effect_at(span.job_began))
    }

    /// A command retries only briefly, so any call on the file system that fails may fail the
    /// command.
    pub fn excuse_command(&self, status: Status, span: Span) -> bool {
        let cause = match status {
            Status::Unavailable => Effect::Failing,
            Status::NoSpace => Effect::Full,
            Status::Denied => Effect::Unwritable,
            _ => return false,
        };
        self.any(|it| {
            it.effect == cause && span.is_near(it.site) && it.has_effect_at(span.call_began)
        })
    }

    /// Notes that `node` asks `now` for a change that commits a checkpoint, or revises a draft.
    pub fn note_commit_asked(&self, node: Site, now: Duration) {
        self.commits_asked.lock().insert(node, now);
    }

    /// A call may wait for its nodes, and for clients that hang. One that may be refused has longer.
    pub(super) fn time_allowed_in_folder(&self, span: Span) -> Duration {
        let may_have_committed = self
            .commits_asked
            .lock()
            .iter()
            .any(|(it, at)| span.has(*it) && *at >= span.call_began);
        // By promise 2, such ranks must learn their outcome from the folder.
        let needs_folder = may_have_committed || self.excuse_in_folder(Status::PeerLost, span);
        // A file system that is full or failing still answers.
        let is_wait = |fault: &LoggedFault| match fault.effect {
            Effect::Full => false,
            Effect::Failing | Effect::Unwritable => span.is_near(fault.site) && needs_folder,
            _ => span.is_near(fault.site),
        };
        let waiting = self.total(span.call_began, is_wait);
        let may_fail = [Status::PeerLost, Status::Unavailable, Status::NoSpace];
        let may_fail = may_fail.into_iter().any(|status| self.excuse_in_folder(status, span));
        let is_purged = self.any(|it| {
            it.effect == Effect::Purged && span.has(it.site) && it.has_effect_at(span.call_began)
        });
        if may_fail || is_purged {
            return REFUSAL + waiting;
        }
        // `LONGEST_CALL` has room for one spell of errors that is too short for a refusal. After a
        // break there may be another, in which the call can neither go on nor be refused.
        let is_failing = |it: &LoggedFault| it.effect == Effect::Failing && !is_wait(it);
        let failing = self.total(span.call_began, |it| is_failing(it) && span.is_near(it.site));
        REFUSAL.min(LONGEST_CALL + failing.saturating_sub(SILENCE)) + waiting
    }

    /// The longest that the faults which `pick` picks have lasted at any one node of the job.
    fn longest_at_a_node(&self, span: Span, pick: impl Fn(&LoggedFault) -> bool) -> Duration {
        let sites: BTreeSet<_> = self.all.lock().iter().map(|fault| fault.site).collect();
        let at = |node| self.longest_silence(span.job_began, |it| pick(it) && it.reaches(node));
        sites.into_iter().filter(|site| span.is_near(*site)).map(at).max().unwrap_or_default()
    }
}
