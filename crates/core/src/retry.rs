//! When errors from servers or aggregators have lasted long enough to refuse an attempt.
//!
//! An attempt has one clock for that, which all its steps share. Its first error starts the clock,
//! and only progress stops it. A new grant, a new round, a repaired record and a task that merely
//! runs are no progress, and nor is work that is done for the second time.
//!
//! A coordinator cannot tell whether the servers and aggregators are gone, or its own node is cut
//! off from them. So:
//!
//! - Nothing is refused as unavailable sooner than a rank may be silent, because a job must survive
//!   a cut of that length.
//! - Nothing is refused if the catalog or one of the job's nodes was also unreachable recently. Some
//!   node is then probably cut off. It will come back, or its neighbours will report it as lost.
//! - Lack of space is refused sooner, but only for the time that space was lacking, and only if no
//!   server was out of reach. That one may have room.
//! - A pause of the coordinator itself does not use the time up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use crate::message::aggregator::AggregatorError;
use crate::plan::Grant;
use crate::{Cluster, SheafError, Status, timeouts};

/// For how long one attempt retries.
#[derive(Debug, Clone)]
pub struct RetryLimit {
    silence: Duration,
    when_unavailable: Duration,
    when_full: Duration,
    longest_failing_try: Duration,
    longest_failure_gap: Duration,
    /// How many answers from the catalog or the job's nodes are overdue now.
    overdue: u32,
    overdue_since: Duration,
    /// When the last overdue answer came, or was no longer waited for.
    overdue_until: Duration,
    streak: Streak,
    shortage: Option<Shortage>,
    progress_at: Duration,
    /// The tasks that are done since the attempt last started again, and the most that ever were.
    tasks_done: u64,
    most_tasks_done: u64,
}

/// The failures since the last progress.
#[derive(Debug, Clone, Default)]
struct Streak {
    length: Duration,
    last_failure_at: Option<Duration>,
    /// How much of that time the catalog or the job's nodes were away.
    overdue_for: Duration,
    /// Whether servers were to blame for any of them.
    lacks_servers: bool,
    is_refused: bool,
    /// Whether the attempt has started again although it had been refused.
    has_had_last_chance: bool,
}

/// The latest failures for lack of space, between which nothing else kept failing.
#[derive(Debug, Clone)]
struct Shortage {
    /// From the first to the last.
    span: Range<Duration>,
    /// Whether a server was down at any of them.
    has_absent_server: bool,
}

/// One try that has failed.
#[derive(Debug, Clone, Copy)]
pub struct Failure {
    /// When it was reported.
    pub at: Duration,
    /// For how long many disks had been hung by then. Those are waited for in silence, and that
    /// wait must count as failing, or the two waits would add up to more than promise 7 allows.
    pub hung_for: Duration,
    /// Whether any server was down.
    pub has_absent_server: bool,
}

impl RetryLimit {
    /// The limit for an attempt that begins `now`, in a run whose ranks may be silent for `silence`.
    pub fn new(cluster: &Cluster, silence: Duration, now: Duration) -> Self {
        Self {
            silence,
            when_unavailable: timeouts::refuse_after(cluster, silence, Status::Unavailable),
            when_full: timeouts::refuse_after(cluster, silence, Status::NoSpace),
            longest_failing_try: timeouts::longest_failing_try(cluster),
            longest_failure_gap: timeouts::longest_failure_gap(cluster),
            overdue: 0,
            overdue_since: Duration::ZERO,
            overdue_until: Duration::ZERO,
            streak: Streak::default(),
            shortage: None,
            progress_at: now,
            tasks_done: 0,
            most_tasks_done: 0,
        }
    }

    /// How long everything may fail before the attempt is refused with `status`.
    pub fn timeout(&self, status: Status) -> Duration {
        if status == Status::NoSpace { self.when_full } else { self.when_unavailable }
    }

    /// Notes that a question to the catalog or the job's nodes, `asked` then, has become overdue.
    pub fn begin_overdue(&mut self, asked: Duration) {
        if self.overdue == 0 {
            self.overdue_since = asked.max(self.overdue_until);
        }
        self.overdue += 1;
    }

    /// Notes that such an answer is no longer waited for.
    pub fn end_overdue(&mut self, now: Duration) {
        self.overdue = self.overdue.saturating_sub(1);
        self.overdue_until = now;
        if self.overdue == 0 {
            self.streak.overdue_for += now - self.overdue_since;
        }
    }

    /// Notes that a task is done. That is progress, unless the attempt had got this far before.
    fn task_done(&mut self, now: Duration) {
        self.tasks_done += 1;
        if self.tasks_done > self.most_tasks_done {
            self.most_tasks_done = self.tasks_done;
            self.progressed(now);
        }
    }

    /// Notes that the attempt has got further than it ever had.
    fn progressed(&mut self, now: Duration) {
        self.streak = Streak::default();
        self.progress_at = now;
    }

    /// Whether the servers are worth watching, because they have failed or nothing gets done.
    pub fn is_stuck(&self, now: Duration) -> bool {
        self.streak.lacks_servers || now - self.progress_at > self.longest_failing_try
    }

    /// Whether to refuse without waiting for another failure, when more servers than parity covers
    /// have been out for `short_for`. A try can take long to fail if it queues behind others, or
    /// meets one hung disk after another.
    pub fn is_hopeless(&self, short_for: Duration, now: Duration) -> bool {
        let failing_for = self.streak.length.max((now - self.progress_at) / 2);
        self.streak.lacks_servers
            && short_for >= self.when_unavailable
            && self.is_reached(failing_for, Status::Unavailable, now)
    }

    /// Whether to refuse a step that has found too few servers each time it has looked, `since` then.
    pub fn has_lacked_servers(&self, since: Duration, now: Duration) -> bool {
        self.is_reached(now - since, Status::Unavailable, now)
    }

    /// Says whether the attempt may do its work again, on a record that has been repaired. The
    /// clock runs on. So an attempt that was refused gets one more try, and only once.
    pub fn start_again(&mut self) -> bool {
        if self.streak.is_refused && self.streak.has_had_last_chance {
            return false;
        }
        self.streak.has_had_last_chance |= self.streak.is_refused;
        self.streak.is_refused = false;
        self.tasks_done = 0;
        true
    }

    /// Starts the clock although nothing has failed yet. That matters only if the next thing to
    /// happen is a failure, and not progress.
    pub fn start_clock(&mut self, now: Duration) {
        self.streak.last_failure_at.get_or_insert(now);
    }

    /// For work that needs every server, and so need not fail before it can be hopeless.
    pub fn need_all_servers(&mut self) {
        self.streak.lacks_servers = true;
    }

    /// Notes that the attempt has been given up, so that no outer step tries again.
    pub fn refuse(&mut self) {
        self.streak.is_refused = true;
    }

    fn note(&mut self, failure: Failure) {
        let last = self.streak.last_failure_at.replace(failure.at);
        let gap = failure.at - last.unwrap_or(failure.at);
        // A try that has queued behind other jobs' failing tasks may take twice as long.
        self.streak.length += match gap <= 2 * self.longest_failing_try {
            true => gap.min(self.longest_failing_try),
            false => self.longest_failure_gap,
        };
        self.streak.length = self.streak.length.max(failure.hung_for);
    }

    /// An `outage` after another failure `now`. After a gap that is longer than a try, that is a new one.
    fn extend(&self, outage: Option<Range<Duration>>, now: Duration) -> Range<Duration> {
        let ongoing = outage.filter(|it| now - it.end <= self.longest_failing_try);
        ongoing.map_or(now, |it| it.start)..now
    }

    /// Whether one more failing try could make a refusal late, because the first was slow to come.
    fn has_no_time_for_a_try(&self, now: Duration) -> bool {
        now - self.progress_at > self.when_unavailable + self.longest_failing_try
    }

    /// Notes whether a `failure`, which has this `status`, was for lack of space.
    fn note_space(&mut self, status: Status, failure: Failure) {
        if status != Status::NoSpace {
            // A dead aggregator may keep failing between the failures of those that find no room.
            self.shortage.take_if(|it| failure.at - it.span.end > self.longest_failure_gap);
            return;
        }
        let first = Shortage { span: failure.at..failure.at, has_absent_server: false };
        let shortage = self.shortage.get_or_insert(first);
        shortage.span.end = failure.at;
        shortage.has_absent_server |= failure.has_absent_server;
    }

    /// How long everything may fail before a failure with `status` is the last.
    fn time_allowed(&self, status: Status) -> Duration {
        let Some(shortage) = self.shortage.as_ref().filter(|_| status == Status::NoSpace) else {
            return self.timeout(status);
        };
        if shortage.span.end - shortage.span.start <= self.when_full {
            // A cut may have used the time up, and the first try after it has yet to make room.
            return self.when_unavailable + self.when_full;
        }
        if shortage.has_absent_server { self.when_unavailable } else { self.when_full }
    }

    /// Whether to refuse with `status`, when everything has been `failing_for` so long.
    fn is_reached(&self, failing_for: Duration, status: Status, now: Duration) -> bool {
        let in_touch_for = now.saturating_sub(self.overdue_until);
        let timeout = self.time_allowed(status);
        // Failures from before an outage of the catalog still count, once it has been back a while.
        let counted = match in_touch_for > timeout / 2 {
            true => failing_for.saturating_sub(self.streak.overdue_for),
            false => Duration::ZERO,
        };
        self.overdue == 0 && failing_for.min(in_touch_for).max(counted) > timeout
    }
}

/// The tries at one step, which follow each other.
///
/// They have a clock of their own as well. A round of making durable may rebuild something each
/// time, and lose it again, which is progress by the attempt's clock.
#[derive(Debug, Clone)]
pub struct Tries {
    /// How many more there are to be, however long they take, if each makes some progress.
    least: u32,
    failing_since: Option<Duration>,
    try_began: Duration,
    /// Whether the last try took longer to fail than a cut could explain.
    was_slow: bool,
}

impl Tries {
    /// The tries of a step that begins `now`, and is given at `least` so many.
    pub fn at_least(least: u32, now: Duration) -> Self {
        Self { least, failing_since: None, try_began: now, was_slow: false }
    }

    /// Notes that a try has failed with `error`, and says whether to try again.
    ///
    /// The last try is one that *began* past the limit. A try that only ends there may have failed
    /// because this process was paused.
    pub fn failed(&mut self, error: &SheafError, failure: Failure, limit: &mut RetryLimit) -> bool {
        if !may_pass(error) {
            return false;
        }
        limit.note_space(error.status, failure);
        let began = std::mem::replace(&mut self.try_began, failure.at);
        let mut failing_for = limit.streak.length;
        if limit.progress_at <= began {
            limit.note(failure);
            limit.streak.lacks_servers = true;
            // There is no time for one more try if each is slow to fail.
            if failure.at - began > limit.longest_failure_gap {
                failing_for = limit.streak.length;
            }
            // No pause of this process makes disks hang, so that needs no further try to be sure.
            if self.least <= 1 {
                failing_for = failing_for.max(failure.hung_for);
            }
        }
        let onset = failure.at.saturating_sub(failure.hung_for);
        let since = self.failing_since.map_or(onset, |earlier| earlier.min(onset));
        let is_first = self.failing_since.replace(since).is_none();
        self.least = self.least.saturating_sub(1);
        // Each try may take seconds to find another hung disk, so those allow no least number.
        if !is_first && (self.least == 0 || !failure.hung_for.is_zero()) {
            failing_for = failing_for.max(began.saturating_sub(since));
        }
        // A read that fails at its end does all its work again. After two such tries, a third would
        // end too late. A still longer try may have been a pause of this process.
        let took = failure.at - began;
        let is_slow = took > limit.longest_failing_try && took <= 2 * limit.longest_failing_try;
        if std::mem::replace(&mut self.was_slow, is_slow) && is_slow && self.least == 0 {
            limit.streak.is_refused |= limit.is_reached(2 * took, error.status, failure.at);
        }
        // A slow try that had the catalog from its start shows as much as one more would.
        let is_telling = (limit.longest_failure_gap..=limit.longest_failing_try).contains(&took)
            && began >= limit.overdue_until;
        let judged_at = if failure.hung_for.is_zero() && !is_telling { began } else { failure.at };
        limit.streak.is_refused |= limit.is_reached(failing_for, error.status, judged_at);
        !limit.streak.is_refused
    }

    /// Notes that the step is over. If it had been failing and was not given up, that is progress.
    pub fn end(&self, limit: &mut RetryLimit, now: Duration) {
        if self.failing_since.is_some() && !limit.streak.is_refused {
            limit.progressed(now);
        }
    }
}

/// Whether a step that has failed with `error` may succeed later.
pub fn may_pass(error: &SheafError) -> bool {
    matches!(error.status, Status::Unavailable | Status::NoSpace) && !error.is_broken_invariant()
}

/// The tries at tasks that run side by side.
///
/// A task that is running says nothing either way. It may be working its way through a slow disk
/// while only a dead aggregator fails, or it may be about to fail too. So once the time is up, each
/// aggregator that has a task is waited for until it has failed once more.
///
/// That may take a whole try. So an attempt that has no time for one does not wait for an aggregator
/// which the servers have already kept failing for longer than a cut can last.
///
/// One task may also be hopeless while thousands of others succeed for minutes. The attempt is
/// refused if that task keeps failing, also on aggregators that have just shown that they work.
///
/// Or most tasks are hopeless, and now and then one succeeds. So the time is also up if the servers
/// have kept some task undone for that long. A success then counts only until the same aggregator's
/// next failure.
///
/// A dead aggregator may use the time up while a live one works at its first task. So the first failure
/// of the live one sets the clock back, or one reset connection would end the attempt.
#[derive(Debug, Clone, Default)]
pub struct TaskTries {
    failed_past_limit: BTreeSet<usize>,
    /// The aggregators that have been out of reach since a task was last done.
    out_of_reach: BTreeSet<usize>,
    /// Whether, since then, one has failed that was alive.
    has_live_one_failed: bool,
    /// For each aggregator whose last task succeeded, when that was.
    succeeded_at: BTreeMap<usize, Duration>,
    /// For each aggregator that the servers have failed since then, from when to when they have.
    without_servers: BTreeMap<usize, Range<Duration>>,
    failing: BTreeMap<usize, FailingTask>,
    /// From when to when the servers have kept failing tasks, without all of those being done.
    outage: Option<Range<Duration>>,
}

/// A task whose tries have failed one after another.
#[derive(Debug, Clone)]
struct FailingTask {
    since: Duration,
    last_failure_at: Duration,
    /// How often it has failed on an aggregator that had done another task meanwhile.
    witnesses: usize,
}

/// One witness may have been cut off just then.
const LEAST_WITNESSES: usize = 2;

impl TaskTries {
    /// Notes that `grant` has failed with `error`, and says whether to go on. `running` are
    /// the grants that have not ended.
    pub fn failed(
        &mut self,
        grant: Grant,
        error: &AggregatorError,
        mut running: impl Iterator<Item = Grant>,
        failure: Failure,
        limit: &mut RetryLimit,
    ) -> bool {
        limit.note(failure);
        self.discount_dead_aggregators(grant, error, failure, limit);
        let succeeded_at = self.succeeded_at.remove(&grant.aggregator);
        let status = error.clone().into_sheaf_error().status;
        limit.note_space(status, failure);
        // Any other error is the fault of an aggregator or a node, and not of the task.
        let lacks_servers = matches!(error, AggregatorError::Failed(_));
        if lacks_servers {
            limit.streak.lacks_servers = true;
            self.outage = Some(limit.extend(self.outage.take(), failure.at));
            let own = self.without_servers.remove(&grant.aggregator);
            self.without_servers.insert(grant.aggregator, limit.extend(own, failure.at));
            let task = self.note_failure_of(grant.task, failure.at, limit);
            task.witnesses += usize::from(succeeded_at.is_some_and(|at| at > task.since));
            let failing_for = failure.hung_for.max(failure.at - task.since);
            let is_late = limit.is_reached(failing_for, Status::Unavailable, failure.at);
            if is_late && task.witnesses >= LEAST_WITNESSES {
                return false;
            }
        }
        let is_stuck = limit.is_reached(limit.streak.length, status, failure.at);
        let is_long = |it: &Range<_>| limit.is_reached(it.end - it.start, status, failure.at);
        let long_outage = self.outage.clone().filter(|it| lacks_servers && is_long(it));
        if !is_stuck && long_outage.is_none() {
            self.failed_past_limit.clear();
            return true;
        }
        self.failed_past_limit.insert(grant.aggregator);
        // The aggregators that fail may be cut off, while an idle one could do their tasks.
        let has_worked_in = |it: Range<_>| self.succeeded_at.values().any(|at| *at > it.start);
        if !is_stuck && long_outage.is_some_and(has_worked_in) {
            return true;
        }
        // A task that is slow to fail is raced by one aggregator after another, so there is always
        // a newer try. Those are not waited for once the servers have failed several aggregators.
        let are_servers_at_fault = lacks_servers && self.failed_past_limit.len() > LEAST_WITNESSES;
        let is_short_of_time = lacks_servers && limit.has_no_time_for_a_try(failure.at);
        running.any(|other| {
            let outage = self.without_servers.get(&other.aggregator);
            let is_spent =
                is_short_of_time && outage.is_some_and(|it| it.end - it.start > limit.silence);
            let is_new_race = other.task == grant.task && other.since > grant.since;
            let is_doomed = is_new_race && are_servers_at_fault;
            !is_doomed && !is_spent && !self.failed_past_limit.contains(&other.aggregator)
        })
    }

    /// Has all earlier failures count as one try, if this is the first of an aggregator that is alive.
    fn discount_dead_aggregators(
        &mut self,
        grant: Grant,
        error: &AggregatorError,
        failure: Failure,
        limit: &mut RetryLimit,
    ) {
        use AggregatorError::{NotAnswered, NotSent};
        if matches!(error, NotSent(..) | NotAnswered(..)) {
            let is_first = self.out_of_reach.insert(grant.aggregator);
            // A link that has held until others have failed for so long had a live aggregator.
            if !is_first || limit.streak.length <= limit.longest_failing_try {
                return;
            }
        }
        let is_first = !std::mem::replace(&mut self.has_live_one_failed, true);
        if is_first && !self.out_of_reach.is_empty() && !limit.streak.lacks_servers {
            let most = limit.longest_failing_try.max(failure.hung_for);
            limit.streak.length = limit.streak.length.min(most);
        }
    }

    /// Notes that `task` is not going to be tried again, because the caller can do without it.
    pub fn forget(&mut self, task: usize) {
        self.failing.remove(&task);
    }

    /// Whether a task that the servers have failed is still to be done.
    pub fn has_failing_task(&self) -> bool {
        !self.failing.is_empty()
    }

    fn note_failure_of(
        &mut self,
        task: usize,
        now: Duration,
        limit: &RetryLimit,
    ) -> &mut FailingTask {
        let fresh = FailingTask { since: now, last_failure_at: now, witnesses: 0 };
        let task = self.failing.entry(task).or_insert(fresh.clone());
        // After a longer gap it had been working, and this is another outage.
        if now - task.last_failure_at > limit.longest_failing_try {
            *task = fresh;
        }
        task.last_failure_at = now;
        task
    }

    /// Notes that `grant` has done its task.
    pub fn succeeded(&mut self, grant: Grant, limit: &mut RetryLimit, now: Duration) {
        self.failed_past_limit.remove(&grant.aggregator);
        self.out_of_reach.clear();
        self.has_live_one_failed = false;
        self.without_servers.remove(&grant.aggregator);
        self.succeeded_at.insert(grant.aggregator, now);
        self.failing.remove(&grant.task);
        if self.failing.is_empty() {
            self.outage = None;
        }
        limit.task_done(now);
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
        RetryLimit::new(&cluster(10, 1), at(20), at(0))
    }

    fn grant(task: usize, aggregator: usize) -> Grant {
        Grant { epoch: crate::Epoch(1), task, aggregator, since: Duration::ZERO }
    }

    fn no_servers() -> AggregatorError {
        Status::Unavailable.because("").into()
    }

    fn failure(seconds: u64) -> Failure {
        Failure { at: at(seconds), hung_for: Duration::ZERO, has_absent_server: false }
    }

    /// When a step is given up that fails with `status` at each of these `times`.
    fn given_up_at(
        least: u32,
        status: Status,
        times: impl IntoIterator<Item = u64>,
    ) -> Option<u64> {
        given_up_within(&mut limit(), least, status, times)
    }

    fn given_up_within(
        limit: &mut RetryLimit,
        least: u32,
        status: Status,
        times: impl IntoIterator<Item = u64>,
    ) -> Option<u64> {
        let mut tries = Tries::at_least(least, limit.progress_at);
        times.into_iter().find(|time| !tries.failed(&status.because(""), failure(*time), limit))
    }

    /// When tasks are given up, of which aggregator 0 fails one at each of these `times`.
    fn tasks_given_up_at(
        limit: &mut RetryLimit,
        busy: &[usize],
        times: impl IntoIterator<Item = u64>,
    ) -> Option<u64> {
        let mut tries = TaskTries::default();
        let mut goes_on = |time| {
            let running = busy.iter().map(|aggregator| grant(1, *aggregator));
            tries.failed(grant(0, 0), &no_servers(), running, failure(time), limit)
        };
        times.into_iter().find(|time| !goes_on(*time))
    }

    #[test]
    fn a_step_is_retried_for_longer_than_a_rank_may_be_silent() {
        assert_eq!(given_up_at(1, Status::Unavailable, 100..200), Some(126));
        assert_eq!(given_up_at(1, Status::NoSpace, 100..200), Some(114));
    }

    #[test]
    fn a_cut_does_not_count_as_lack_of_space() {
        let mut limit = limit();
        assert_eq!(tasks_given_up_at(&mut limit, &[], 100..120), None);
        let full = Status::NoSpace.because("").into();
        let mut tries = TaskTries::default();
        let mut goes_on =
            |time| tries.failed(grant(0, 0), &full, [].into_iter(), failure(time), &mut limit);
        assert_eq!((120..).find(|time| !goes_on(*time)), Some(133));
    }

    #[test]
    fn lack_of_space_outlasts_a_cut_from_a_server_that_may_have_room() {
        let mut limit = limit();
        let mut tries = Tries::at_least(1, at(0));
        let mut goes_on = |time| {
            let failure = Failure { has_absent_server: true, ..failure(time) };
            tries.failed(&Status::NoSpace.because(""), failure, &mut limit)
        };
        assert_eq!((100..).find(|time| !goes_on(*time)), Some(126));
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
        limit.begin_overdue(at(100));
        assert!(!limit.is_reached(at(500), Status::Unavailable, at(600)));
        limit.end_overdue(at(600));
        assert!(!limit.is_reached(at(524), Status::Unavailable, at(624)));
        assert!(limit.is_reached(at(525), Status::Unavailable, at(625)));
    }

    #[test]
    fn failed_tasks_count_in_full_unless_the_gap_is_longer_than_a_try() {
        assert_eq!(tasks_given_up_at(&mut limit(), &[], (100..).step_by(10)), Some(130));
        assert_eq!(
            tasks_given_up_at(&mut limit(), &[], [100, 101].into_iter().chain(900..)),
            Some(920)
        );
    }

    #[test]
    fn once_the_clock_is_started_the_first_try_counts_too() {
        let mut limit = limit();
        limit.start_clock(at(90));
        assert_eq!(tasks_given_up_at(&mut limit, &[], (100..).step_by(10)), Some(120));
    }

    #[test]
    fn a_running_task_is_waited_for_and_adds_no_time() {
        let mut limit = limit();
        assert_eq!(tasks_given_up_at(&mut limit, &[1], 100..900), None);
        assert_eq!(tasks_given_up_at(&mut limit, &[], 900..), Some(900));
    }

    #[test]
    fn a_dead_aggregator_leaves_a_live_one_time_for_more_tries() {
        let id = crate::AggregatorId(0);
        let dead = AggregatorError::NotSent(id, String::new());
        let lost_node = AggregatorError::Unreachable(crate::NodeId(0), String::new());
        for error in [lost_node, AggregatorError::NotAnswered(id, String::new()), no_servers()] {
            let mut limit = limit();
            let mut tries = TaskTries::default();
            for time in 0..100 {
                let working = [grant(1, 1)].into_iter();
                assert!(tries.failed(grant(0, 0), &dead, working, failure(time), &mut limit));
            }
            let mut goes_on =
                |time| tries.failed(grant(1, 1), &error, [].into_iter(), failure(time), &mut limit);
            assert_eq!((100..).find(|time| !goes_on(*time)), Some(109), "{error:?}");
        }
    }

    /// Aggregators 0 and 1 take 11 s for each try, and first fail at `first` and 3 s later.
    fn slow_tasks_given_up_at(first: u64) -> Option<u64> {
        let mut limit = limit();
        let mut tries = TaskTries::default();
        let failures = (first..).step_by(11).flat_map(|time| [(time, 0), (time + 3, 1)]);
        let mut goes_on = |(time, aggregator): (u64, usize)| {
            let failed = grant(aggregator, aggregator);
            let other = [grant(1 - aggregator, 1 - aggregator)].into_iter();
            tries.failed(failed, &no_servers(), other, failure(time), &mut limit)
        };
        failures.into_iter().find(|next| !goes_on(*next)).map(|(time, _)| time)
    }

    #[test]
    fn an_aggregator_that_keeps_failing_gets_a_last_try_only_if_there_is_time() {
        assert_eq!(slow_tasks_given_up_at(1), Some(34));
        assert_eq!(slow_tasks_given_up_at(20), Some(45));
    }

    #[test]
    fn a_task_that_is_done_gives_the_whole_time_again() {
        let mut limit = limit();
        tasks_given_up_at(&mut limit, &[], 100..120);
        limit.task_done(at(120));
        assert_eq!(tasks_given_up_at(&mut limit, &[], 121..), Some(146));
    }

    /// Every second, aggregator 1 does some task, and task 0 fails on the `failing` aggregator.
    fn one_task_given_up_at(failing: usize) -> Option<u64> {
        let mut limit = limit();
        let mut tries = TaskTries::default();
        (100..900).find(|time| {
            tries.succeeded(grant(*time as usize, 1), &mut limit, at(*time));
            let busy = [grant(1, 1)].into_iter();
            !tries.failed(grant(0, failing), &no_servers(), busy, failure(*time), &mut limit)
        })
    }

    #[test]
    fn a_hopeless_task_does_not_wait_for_all_the_others() {
        assert_eq!(one_task_given_up_at(1), Some(125));
    }

    #[test]
    fn an_aggregator_that_is_cut_off_from_the_servers_gets_no_task_given_up() {
        assert_eq!(one_task_given_up_at(0), None);
    }

    #[test]
    fn a_rare_success_among_hopeless_tasks_adds_no_time() {
        let mut limit = limit();
        let mut tries = TaskTries::default();
        let given_up_at = (100..900).find(|time| {
            let task = grant(*time as usize, 0);
            if time % 20 == 0 {
                tries.succeeded(task, &mut limit, at(*time));
                return false;
            }
            !tries.failed(task, &no_servers(), [].into_iter(), failure(*time), &mut limit)
        });
        assert_eq!(given_up_at, Some(126));
    }

    #[test]
    fn an_idle_aggregator_that_works_is_waited_for() {
        let mut limit = limit();
        let mut tries = TaskTries::default();
        for time in 100..900 {
            tries.succeeded(grant(time as usize, 1), &mut limit, at(time));
            let idle = [].into_iter();
            assert!(tries.failed(grant(0, 0), &no_servers(), idle, failure(time), &mut limit));
        }
    }

    #[test]
    fn a_hopeless_task_is_not_raced_by_every_aggregator() {
        let mut limit = limit();
        let mut tries = TaskTries::default();
        let race = |time: u64| Grant { since: at(time - 2), ..grant(0, time as usize) };
        let given_up_at = (100..900).find(|time| {
            let next = [race(time + 1)].into_iter();
            !tries.failed(race(*time), &no_servers(), next, failure(*time), &mut limit)
        });
        assert_eq!(given_up_at, Some(127));
    }

    #[test]
    fn a_step_that_is_slow_to_fail_is_given_up_within_a_minute() {
        for length in 1..=30 {
            let times = (length..).step_by(length as usize);
            let given_up = given_up_at(1, Status::Unavailable, times);
            assert!(given_up <= Some(60), "tries of {length} s end at {given_up:?}");
        }
    }

    #[test]
    fn with_too_few_servers_a_try_that_is_slow_to_fail_is_not_waited_for() {
        let mut limit = limit();
        assert!(!limit.is_hopeless(at(100), at(100)), "nothing has failed");
        tasks_given_up_at(&mut limit, &[1], [10]);
        assert!(!limit.is_hopeless(at(19), at(100)), "it may be a cut");
        assert!(!limit.is_hopeless(at(48), at(48)));
        assert!(limit.is_hopeless(at(24), at(49)));
    }

    #[test]
    fn failures_from_before_an_outage_of_the_catalog_still_count() {
        let mut limit = limit();
        limit.begin_overdue(at(120));
        limit.end_overdue(at(150));
        assert!(!limit.is_reached(at(62), Status::Unavailable, at(162)));
        assert!(limit.is_reached(at(63), Status::Unavailable, at(163)));
    }

    #[test]
    fn slow_tries_after_a_slow_moment_of_the_catalog_end_in_time() {
        let mut limit = limit();
        let mut tries = Tries::at_least(1, at(0));
        let mut goes_on = |time| {
            if time == 40 {
                limit.begin_overdue(at(32));
                limit.end_overdue(at(40));
            }
            tries.failed(&Status::Unavailable.because(""), failure(time), &mut limit)
        };
        assert_eq!((8..).step_by(8).find(|time| !goes_on(*time)), Some(56));
    }

    #[test]
    fn steps_share_the_time() {
        let mut limit = limit();
        tasks_given_up_at(&mut limit, &[], 100..120);
        assert_eq!(given_up_within(&mut limit, 5, Status::Unavailable, 120..), Some(126));
    }

    #[test]
    fn a_repaired_record_gives_one_more_try_and_work_that_is_repeated_no_more_time() {
        let mut limit = limit();
        limit.task_done(at(100));
        assert_eq!(tasks_given_up_at(&mut limit, &[], 100..), Some(125));
        limit.refuse();
        assert!(limit.start_again());
        limit.task_done(at(126));
        assert_eq!(tasks_given_up_at(&mut limit, &[], 127..), Some(127));
        limit.refuse();
        assert!(!limit.start_again());
    }

    #[test]
    fn the_wait_for_many_hung_disks_counts_as_failing() {
        let failure = Failure { hung_for: at(40), ..failure(41) };
        let mut tries = TaskTries::default();
        assert!(!tries.failed(grant(0, 0), &no_servers(), [].into_iter(), failure, &mut limit()));
    }
}
