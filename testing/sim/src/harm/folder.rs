//! What the contract lets go wrong in a folder, and nothing more.
//!
//! | status | needs |
//! | --- | --- |
//! | `PEER_LOST` | a rank that died, came too late, or whose own node was silent for 20 s without a break |
//! | `UNAVAILABLE` | a client whose calls fail, and that has been in trouble for 20 s without a break |
//! | `NO_SPACE` | a full file system |
//! | either of the first two, for an attempt that was ended to make room | a full file system, and a death or 30 s of trouble |
//!
//! A client that hangs or has a stale cache may only cost time, and so may a wrong clock.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_core::Status;

use super::{Effect, Harm, Harms, LONGEST_CALL, Span};
use crate::site::Site;
use crate::times::SILENCE;

/// An attempt is renewed every 4 s, so one that is in trouble for this long has been silent for 30 s.
const LEASE: Duration = Duration::from_secs(26);

impl Harm {
    /// Whether it is at `node`, or at the file system's server.
    fn reaches(&self, node: Site) -> bool {
        self.site == node || self.site == Site::Catalog
    }
}

impl Harms {
    pub(super) fn excuse_in_folder(&self, status: Status, span: Span) -> bool {
        let has = |effect, since| {
            self.any(|it| it.effect == effect && span.is_near(it.site) && it.is_felt(since))
        };
        let is_fatal = |harm: &Harm| matches!(harm.effect, Effect::Fatal | Effect::Severed);
        let is_silent = |harm: &Harm| matches!(harm.effect, Effect::Paused | Effect::Impaired);
        let is_trouble = |harm: &Harm| !matches!(harm.effect, Effect::Full | Effect::Stale);
        let keeps_failing = has(Effect::Failing, span.call_began)
            && self.longest_at_a_node(span, is_trouble) >= SILENCE;
        let lacks_a_rank =
            self.any(|it| span.has(it.site) && is_fatal(it) && it.from >= span.job_began);
        let has_lapsed = self.longest_at_a_node(span, |harm| harm.effect != Effect::Stale) >= LEASE;
        let was_evicted = has(Effect::Full, span.job_began) && (lacks_a_rank || has_lapsed);
        let is_full = has(Effect::Full, span.call_began);
        match status {
            Status::PeerLost => {
                lacks_a_rank
                    || self.longest_at_a_node(span, is_silent) >= SILENCE
                    // A rank that is refused never arrives.
                    || (span.is_join && (keeps_failing || is_full))
                    || was_evicted
            }
            Status::Unavailable => keeps_failing || was_evicted,
            Status::NoSpace => is_full,
            _ => false,
        }
    }

    /// A command has little patience, so any call that fails may fail it.
    pub fn excuse_command(&self, status: Status, span: Span) -> bool {
        let cause = match status {
            Status::Unavailable => Effect::Failing,
            Status::NoSpace => Effect::Full,
            _ => return false,
        };
        self.any(|it| it.effect == cause && span.is_near(it.site) && it.is_felt(span.call_began))
    }

    /// A call may wait for its nodes and their clients, and for a few stale answers to expire.
    pub(super) fn time_allowed_in_folder(&self, span: Span) -> Option<Duration> {
        let is_wait = |harm: &Harm| span.is_near(harm.site) && harm.effect != Effect::Stale;
        let waiting = self.total(span.call_began, is_wait);
        let may_fail = [Status::PeerLost, Status::Unavailable, Status::NoSpace];
        let may_fail = may_fail.into_iter().any(|status| self.excuse_in_folder(status, span));
        (!may_fail).then_some(LONGEST_CALL + waiting + *self.queue.lock())
    }

    /// The longest that the harms which `pick` picks have lasted at any one node of the job.
    fn longest_at_a_node(&self, span: Span, pick: impl Fn(&Harm) -> bool) -> Duration {
        let sites: BTreeSet<_> = self.all.lock().iter().map(|harm| harm.site).collect();
        let at = |node| self.longest_silence(span.job_began, |it| pick(it) && it.reaches(node));
        sites.into_iter().filter(|site| span.is_near(*site)).map(at).max().unwrap_or_default()
    }
}
