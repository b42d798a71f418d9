//! When errors from servers or aggregators have lasted long enough to refuse an attempt.
//!
//! A coordinator cannot tell whether the servers and aggregators are gone, or its own node is cut
//! off from them. So:
//!
//! - Nothing is refused as unavailable sooner than a rank may be silent, because a job must survive
//!   a cut of that length.
//! - Nothing is refused if the catalog or one of the job's nodes was also unreachable recently. Some
//!   node is then probably cut off. It will come back, or its neighbours will report it as lost.
//! - A pause of the coordinator itself does not use the time up.

use std::time::Duration;

use crate::{Cluster, SheafError, Status, timeouts};

/// For how long one attempt retries.
#[derive(Debug, Clone)]
pub struct RetryLimit {
    when_unavailable: Duration,
    when_full: Duration,
    /// How many answers from the catalog or the job's nodes are overdue now.
    overdue: u32,
    /// When the last overdue answer came, or was no longer waited for.
    overdue_until: Duration,
}

impl RetryLimit {
    /// The limit for a run whose ranks may be silent for `silence`.
    pub fn new(cluster: &Cluster, silence: Duration) -> Self {
        Self {
            when_unavailable: timeouts::refuse_after(cluster, silence, Status::Unavailable),
            when_full: timeouts::refuse_after(cluster, silence, Status::NoSpace),
            overdue: 0,
            overdue_until: Duration::ZERO,
        }
    }

    /// How long everything may fail before the attempt is refused with `status`.
    pub fn timeout(&self, status: Status) -> Duration {
        if status == Status::NoSpace { self.when_full } else { self.when_unavailable }
    }

    /// Notes that an answer from the catalog or the job's nodes has become overdue.
    pub fn begin_overdue(&mut self) {
        self.overdue += 1;
    }

    /// Notes that such an answer is no longer waited for.
    pub fn end_overdue(&mut self, now: Duration) {
        (self.overdue, self.overdue_until) = (self.overdue.saturating_sub(1), now);
    }

    /// Whether to refuse with `status`, when everything has been `failing_for` so long.
    pub fn is_reached(&self, failing_for: Duration, status: Status, now: Duration) -> bool {
        let in_touch_for = now.saturating_sub(self.overdue_until);
        self.overdue == 0 && failing_for.min(in_touch_for) > self.timeout(status)
    }
}

/// The tries at one step, which follow each other.
#[derive(Debug, Clone)]
pub struct Tries {
    /// How many more there are to be, however long they take.
    least: u32,
    first_error_at: Option<Duration>,
    began_past_limit: bool,
}

impl Tries {
    /// The step is tried at `least` so many times, unless it fails in a way that cannot pass.
    pub fn at_least(least: u32) -> Self {
        Self { least, first_error_at: None, began_past_limit: false }
    }

    /// Notes that a try has failed with `error`, and says whether to try again.
    ///
    /// The last try is one that *began* past the limit. A try that only ends there may have failed
    /// because this process was paused.
    pub fn failed(&mut self, error: &SheafError, limit: &RetryLimit, now: Duration) -> bool {
        let failing_for = now - *self.first_error_at.get_or_insert(now);
        let is_past_limit = limit.is_reached(failing_for, error.status, now);
        self.least = self.least.saturating_sub(1);
        let was_last = is_past_limit && self.began_past_limit && self.least == 0;
        self.began_past_limit = is_past_limit;
        may_pass(error) && !was_last
    }
}

/// Whether a step that has failed with `error` may succeed later.
pub fn may_pass(error: &SheafError) -> bool {
    matches!(error.status, Status::Unavailable | Status::NoSpace) && !error.is_broken_invariant()
}

/// For how long tasks that run side by side have all been failing.
#[derive(Debug, Clone, Default)]
pub struct FailureStreak {
    length: Duration,
    last_failure_at: Option<Duration>,
}

impl FailureStreak {
    /// Ends the streak, because a task has succeeded.
    pub fn succeeded(&mut self) {
        *self = Self::default();
    }

    /// Notes that a task has failed, and gives the length of the streak. `running_since` is when
    /// the oldest task began that is still running: one that has run for long counts as a success.
    pub fn failed(
        &mut self,
        cluster: &Cluster,
        running_since: Option<Duration>,
        now: Duration,
    ) -> Duration {
        if running_since.is_some_and(|since| now > since + timeouts::task_proven_alive(cluster)) {
            self.succeeded();
        }
        let gap = now - self.last_failure_at.replace(now).unwrap_or(now);
        self.length += gap.min(timeouts::longest_failure_gap(cluster));
        self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    const fn at(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// With the default settings, the limit is 24 s, or 12 s for lack of space.
    fn limit() -> RetryLimit {
        RetryLimit::new(&cluster(10, 1), at(20))
    }

    /// When a step is given up that fails with `status` at each of these `times`.
    fn given_up_at(
        least: u32,
        status: Status,
        times: impl IntoIterator<Item = u64>,
    ) -> Option<u64> {
        let (mut tries, error) = (Tries::at_least(least), status.because(""));
        times.into_iter().find(|time| !tries.failed(&error, &limit(), at(*time)))
    }

    #[test]
    fn a_step_is_retried_for_longer_than_a_rank_may_be_silent() {
        assert_eq!(given_up_at(1, Status::Unavailable, 100..200), Some(126));
        assert_eq!(given_up_at(1, Status::NoSpace, 100..200), Some(114));
    }

    #[test]
    fn an_error_that_cannot_pass_is_not_retried() {
        assert_eq!(given_up_at(5, Status::Corrupt, 100..200), Some(100));
        assert!(!may_pass(&SheafError::broken_invariant("a rule", "a file", 1)));
    }

    #[test]
    fn a_pause_of_the_coordinator_leaves_it_one_more_try() {
        assert_eq!(given_up_at(1, Status::Unavailable, [100, 900, 901, 902]), Some(901));
    }

    #[test]
    fn slow_tries_are_still_made_as_often_as_was_asked() {
        assert_eq!(given_up_at(5, Status::Unavailable, (100..).step_by(100)), Some(500));
    }

    #[test]
    fn the_time_starts_again_when_the_catalog_has_been_unreachable_too() {
        let mut limit = limit();
        limit.begin_overdue();
        assert!(!limit.is_reached(at(500), Status::Unavailable, at(600)));
        limit.end_overdue(at(600));
        assert!(!limit.is_reached(at(524), Status::Unavailable, at(624)));
        assert!(limit.is_reached(at(525), Status::Unavailable, at(625)));
    }

    #[test]
    fn a_streak_of_failed_tasks_leaves_out_long_gaps_and_ends_with_a_success() {
        let (cluster, mut streak) = (cluster(10, 1), FailureStreak::default());
        assert_eq!(streak.failed(&cluster, None, at(100)), at(0));
        assert_eq!(streak.failed(&cluster, None, at(101)), at(1));
        assert_eq!(streak.failed(&cluster, None, at(900)), at(5));
        streak.succeeded();
        assert_eq!(streak.failed(&cluster, None, at(901)), at(0));
    }

    #[test]
    fn a_task_that_has_long_been_running_ends_the_streak() {
        let (cluster, mut streak) = (cluster(10, 1), FailureStreak::default());
        streak.failed(&cluster, Some(at(100)), at(106));
        assert_eq!(streak.failed(&cluster, Some(at(100)), at(108)), at(2));
        assert_eq!(streak.failed(&cluster, Some(at(100)), at(109)), at(0));
    }
}
