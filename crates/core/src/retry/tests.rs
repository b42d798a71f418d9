//! With the default settings the limits are 24 s of failures, 12 s without room, and 32 s of shortage.

use super::*;
use crate::Epoch;

const STEP: Work = Work::Step("step");

/// An attempt whose clock ticks once a second.
struct Attempt {
    clock: RefusalClock,
    tries: TaskTries,
    now: u64,
    /// The seconds in which its coordinator is out of touch.
    out_of_touch: std::ops::Range<u64>,
}

fn attempt() -> Attempt {
    let clock = RefusalClock::new(&Cluster::default(), timeouts::DEFAULT_SILENCE);
    Attempt { clock, tries: TaskTries::default(), now: 0, out_of_touch: 0..0 }
}

/// A grant that was made at `time`.
fn grant(task: usize, aggregator: usize, time: u64) -> Grant {
    Grant { epoch: Epoch(time as u32), task, aggregator, since: Duration::from_secs(time) }
}

impl Attempt {
    fn wait_until(&mut self, time: u64) {
        for second in self.now..time {
            self.clock.advance(Duration::from_secs(1), !self.out_of_touch.contains(&second));
        }
        self.now = time;
    }

    /// The first of the `times` at which the attempt no longer `goes_on`.
    fn ends_at(
        &mut self,
        times: impl IntoIterator<Item = u64>,
        mut goes_on: impl FnMut(&mut Self, u64) -> bool,
    ) -> Option<u64> {
        times.into_iter().find(|time| {
            self.wait_until(*time);
            !goes_on(self, *time)
        })
    }

    fn fails(&mut self, work: Work, times: impl IntoIterator<Item = u64>) -> Option<u64> {
        self.ends_at(times, |it, _| it.clock.failed(work, Lack::Service))
    }

    fn task_fails(&mut self, grant: Grant, running: &[Grant]) -> bool {
        self.tries.failed(grant, Lack::Service, running.iter().copied(), &mut self.clock)
    }

    /// Aggregator 0 fails task 0 at each of these `times`.
    fn tasks_fail(
        &mut self,
        running: &[Grant],
        times: impl IntoIterator<Item = u64>,
    ) -> Option<u64> {
        self.ends_at(times, |it, time| it.task_fails(grant(0, 0, time), running))
    }

    fn task_succeeds(&mut self, task: usize, aggregator: usize) {
        self.tries.works(aggregator);
        self.clock.done(Work::Task(task));
    }

    fn lacks_servers_at(&mut self, times: std::ops::Range<u64>) -> Option<u64> {
        self.ends_at(times, |it, _| !it.clock.lacks_servers())
    }
}

#[test]
fn a_step_is_retried_for_longer_than_a_rank_may_be_silent() {
    assert_eq!(attempt().fails(STEP, 100..200), Some(124));
    assert_eq!(attempt().ends_at(100..200, |it, _| it.clock.failed(STEP, Lack::Room)), Some(112));
}

#[test]
fn a_cut_does_not_count_as_lack_of_space() {
    let mut attempt = attempt();
    assert_eq!(attempt.tasks_fail(&[], 100..120), None);
    assert_eq!(attempt.ends_at(120.., |it, _| it.clock.failed(STEP, Lack::Room)), Some(132));
}

#[test]
fn lack_of_space_outlasts_a_cut_from_a_server_that_may_have_room() {
    let lack = |time| if time < 119 { Lack::RoomInReach } else { Lack::Room };
    assert_eq!(attempt().ends_at(100.., |it, time| it.clock.failed(STEP, lack(time))), Some(124));
}

#[test]
fn a_long_search_for_room_counts_as_lack_of_space() {
    let ended = attempt().ends_at([1, 45], |it, _| it.clock.failed(Work::Task(0), Lack::Room));
    assert_eq!(ended, Some(45));
}

#[test]
fn making_room_takes_no_time_from_a_later_outage() {
    let mut attempt = attempt();
    attempt.clock.failed(Work::Task(0), Lack::Room);
    assert_eq!(attempt.tasks_fail(&[], 18..), Some(42));
}

#[test]
fn an_error_that_cannot_pass_is_not_retried() {
    assert!(!may_pass(&Status::Corrupt.because("")));
    assert!(!may_pass(&SheafError::broken_invariant("a rule", "a file", 1)));
}

#[test]
fn a_pause_of_the_coordinator_uses_no_time() {
    let mut attempt = attempt();
    attempt.fails(STEP, [100]);
    attempt.clock.advance(Duration::from_secs(800), true);
    attempt.now = 900;
    assert_eq!(attempt.fails(STEP, 900..), Some(924));
}

#[test]
fn slow_rounds_are_made_five_times_unless_servers_stay_short() {
    assert_eq!(attempt().fails(Work::Rounds, (100..).step_by(100)), Some(500));
    let mut attempt = attempt();
    attempt.clock.observe(Supply::Short);
    assert_eq!(attempt.fails(Work::Rounds, (14..).step_by(14)), Some(42));
}

#[test]
fn an_outage_of_the_catalog_uses_no_time() {
    assert_eq!(Attempt { out_of_touch: 100..600, ..attempt() }.fails(STEP, 100..), Some(624));
}

#[test]
fn failures_from_before_an_outage_of_the_catalog_count_once_it_has_been_back_a_while() {
    assert_eq!(Attempt { out_of_touch: 120..150, ..attempt() }.fails(STEP, 100..), Some(158));
}

#[test]
fn slow_tries_after_a_slow_moment_of_the_catalog_end_in_time() {
    let mut attempt = Attempt { out_of_touch: 31..40, ..attempt() };
    assert_eq!(attempt.fails(STEP, (8..).step_by(8)), Some(48));
}

#[test]
fn failed_tasks_count_in_full_unless_the_gap_is_longer_than_a_try() {
    assert_eq!(attempt().tasks_fail(&[], (100..).step_by(10)), Some(130));
    assert_eq!(attempt().tasks_fail(&[], [100, 101].into_iter().chain(900..)), Some(919));
}

#[test]
fn a_dead_aggregator_leaves_a_live_one_all_its_time() {
    let mut attempt = attempt();
    assert_eq!(attempt.tasks_fail(&[grant(1, 1, 0)], 100..900), None);
    assert_eq!(attempt.ends_at(900.., |it, time| it.task_fails(grant(1, 1, time), &[])), Some(924));
}

#[test]
fn tasks_that_are_slow_to_fail_side_by_side_end_in_time() {
    let failures = (20..).step_by(11).flat_map(|time| [time, time + 3]);
    let ended = attempt().ends_at(failures, |it, time| {
        let own = usize::from((time - 20) % 11 != 0);
        it.task_fails(grant(own, own, time - 11), &[grant(1 - own, 1 - own, time - 3)])
    });
    assert_eq!(ended, Some(45));
}

#[test]
fn rebuilds_that_have_all_failed_slowly_count_towards_the_deadline_of_saving_again() {
    let ends_at = |given_up: u64| {
        let mut attempt = attempt();
        attempt.wait_until(given_up);
        assert!(attempt.task_fails(grant(0, 0, 0), &[]));
        attempt.clock.tasks_given_up();
        attempt.ends_at(given_up + 10.., |it, _| {
            it.clock.failed(STEP, Lack::Service) && it.clock.overdue().is_none()
        })
    };
    assert_eq!(ends_at(30), Some(54));
    // A shorter wait may have been a cut that the job must survive.
    assert_eq!(ends_at(20), Some(54));
}

#[test]
fn a_task_that_is_done_gives_the_whole_time_again() {
    let mut attempt = attempt();
    attempt.tasks_fail(&[], 100..120);
    attempt.task_succeeds(0, 0);
    assert_eq!(attempt.tasks_fail(&[], 121..), Some(145));
}

/// Every second, aggregator 1 does some task, and task 0 fails on the `failing` aggregator.
fn one_task_ends_at(failing: usize, running: &[Grant]) -> Option<u64> {
    attempt().ends_at(100..900, |it, time| {
        it.task_succeeds(time as usize, 1);
        it.task_fails(grant(0, failing, time), running)
    })
}

#[test]
fn a_hopeless_task_does_not_wait_for_all_the_others() {
    assert_eq!(one_task_ends_at(1, &[grant(1, 1, 0)]), Some(124));
}

#[test]
fn an_aggregator_that_is_cut_off_from_the_servers_gets_no_task_given_up() {
    assert_eq!(one_task_ends_at(0, &[grant(1, 1, 0)]), None);
    assert_eq!(one_task_ends_at(0, &[]), None, "the one that works is idle");
}

#[test]
fn a_rare_success_among_hopeless_tasks_adds_no_time() {
    let ended = attempt().ends_at(100..900, |it, time| {
        if time % 20 == 0 {
            it.task_succeeds(time as usize, 0);
            return true;
        }
        it.task_fails(grant(time as usize, 0, time), &[])
    });
    assert_eq!(ended, Some(125));
}

#[test]
fn tasks_that_each_fail_once_never_add_up() {
    let ended = attempt().ends_at(100..900, |it, time| {
        it.task_succeeds(time as usize - 30, 0);
        it.task_fails(grant(time as usize, 0, time), &[])
    });
    assert_eq!(ended, None);
}

#[test]
fn a_hopeless_task_is_not_raced_by_every_aggregator() {
    let race = |time: u64| grant(0, time as usize, time - 2);
    let ended =
        attempt().ends_at(100..900, |it, time| it.task_fails(race(time), &[race(time + 1)]));
    assert_eq!(ended, Some(124));
}

#[test]
fn a_step_that_is_slow_to_fail_is_given_up_within_a_minute() {
    for length in 1..=30 {
        let ended = attempt().fails(STEP, (length..=60).step_by(length as usize));
        assert!(ended.is_some(), "tries of {length} s go on");
    }
}

#[test]
fn a_hang_between_two_failures_leaves_a_step_more_tries() {
    assert_eq!(attempt().fails(STEP, [0].into_iter().chain(177..)), Some(185));
}

#[test]
fn one_slow_try_after_a_quick_one_counts_for_less_than_the_limit() {
    assert_eq!(attempt().fails(STEP, [10, 36]), None);
}

#[test]
fn steps_share_the_time() {
    let mut attempt = attempt();
    attempt.tasks_fail(&[], 100..120);
    assert_eq!(attempt.fails(Work::Rounds, 120..), Some(124));
}

#[test]
fn work_that_is_repeated_gives_no_more_time() {
    let mut attempt = attempt();
    assert_eq!(attempt.tasks_fail(&[], 100..), Some(124));
    attempt.task_succeeds(1, 0);
    assert_eq!(attempt.tasks_fail(&[], 127..), Some(127));
}

#[test]
fn with_servers_short_a_try_that_is_slow_to_fail_is_not_waited_for() {
    let mut attempt = attempt();
    attempt.clock.observe(Supply::Short);
    attempt.tasks_fail(&[], [10]);
    assert_eq!(attempt.lacks_servers_at(10..100), Some(32));
}

#[test]
fn the_wait_for_many_hung_disks_counts_once_anything_has_failed() {
    let mut attempt = attempt();
    attempt.clock.observe(Supply::Short);
    assert_eq!(attempt.lacks_servers_at(0..100), None);
    attempt.tasks_fail(&[], [100]);
    assert!(attempt.clock.lacks_servers());
}

#[test]
fn a_little_progress_after_that_wait_does_not_give_the_rest_its_time_anew() {
    let mut attempt = attempt();
    attempt.clock.observe(Supply::Short);
    attempt.wait_until(32);
    attempt.task_succeeds(1, 0);
    let ended = attempt.ends_at(33..100, |it, time| {
        it.task_fails(grant(0, 0, time), &[]) && !it.clock.lacks_servers()
    });
    assert_eq!(ended, Some(37));
}

#[test]
fn being_out_of_touch_puts_off_a_refusal_only_if_the_shortage_may_be_a_cut() {
    let ends_at = |out_of_touch| {
        let mut attempt = Attempt { out_of_touch, ..attempt() };
        attempt.clock.observe(Supply::TooFew);
        attempt.fails(STEP, [1]);
        attempt.lacks_servers_at(1..100)
    };
    assert_eq!(ends_at(23..41), Some(49));
    assert_eq!(ends_at(24..42), Some(32));
}

#[test]
fn a_failure_that_adds_no_time_still_shows_that_a_shortage_hurts() {
    let mut attempt = attempt();
    attempt.tasks_fail(&[], [1]);
    attempt.clock.observe(Supply::Crawling);
    attempt.tasks_fail(&[grant(1, 1, 0)], [10]);
    assert_eq!(attempt.lacks_servers_at(10..100), Some(33));
}

#[test]
fn progress_outweighs_a_shortage_unless_the_rest_cannot_take_a_save() {
    let ends_at = |supply| {
        let mut attempt = attempt();
        attempt.clock.observe(supply);
        attempt.fails(Work::Rounds, [10]);
        attempt.ends_at(10..900, |it, time| {
            it.task_succeeds(time as usize, 0);
            !it.clock.lacks_servers()
        })
    };
    let supplies = [Supply::Lagging, Supply::Short, Supply::Crawling, Supply::TooFew];
    assert_eq!(supplies.map(ends_at), [None, None, Some(32), Some(32)]);
}

/// Aggregators 0 to 2 fail in turn, one every `gap` seconds, each beside an older try of `rival`.
fn overlapping_tries_end_at(mut attempt: Attempt, gap: usize, rival: usize) -> Option<u64> {
    attempt.ends_at((10..200).step_by(gap), |it, time| {
        let aggregator = time as usize / gap % 3;
        it.tries.blames_servers(aggregator);
        it.task_fails(grant(0, aggregator, time), &[grant(0, rival, 0)])
    })
}

#[test]
fn hope_ends_when_the_servers_have_long_failed_many_aggregators() {
    // The third aggregator fails at 18 s.
    assert_eq!(overlapping_tries_end_at(attempt(), 4, 0), Some(42));
    let cut_off = Attempt { out_of_touch: 30..200, ..attempt() };
    assert_eq!(overlapping_tries_end_at(cut_off, 4, 0), None);
    assert_eq!(overlapping_tries_end_at(attempt(), 20, 0), None);
}

#[test]
fn many_failing_aggregators_leave_hope_in_one_that_has_not_failed() {
    assert_eq!(overlapping_tries_end_at(attempt(), 4, 3), None);
    let mut one_works = attempt();
    one_works.task_succeeds(1, 3);
    assert_eq!(overlapping_tries_end_at(one_works, 4, 0), None);
}

#[test]
fn a_full_disk_and_a_dead_aggregator_do_not_excuse_each_other() {
    let mut attempt = attempt();
    let ended = attempt.ends_at((8..400).step_by(8), |it, _| {
        it.clock.failed(Work::Task(0), Lack::Service);
        it.clock.failed(Work::Task(0), Lack::RoomInReach) && it.clock.overdue().is_none()
    });
    assert_eq!((ended, attempt.clock.overdue()), (Some(40), Some(Sign::NoRoom)));
}

#[test]
fn the_deadline_passes_between_two_tries() {
    let mut attempt = attempt();
    assert_eq!(attempt.fails(Work::Rounds, [10, 22, 34]), None);
    assert_eq!(attempt.ends_at(34..100, |it, _| it.clock.overdue().is_none()), Some(40));
}

/// A step fails for 20 s, and `work` is then done. From then on the only aggregator fails.
fn two_lacks_end_at(work: Work) -> Option<u64> {
    let mut attempt = attempt();
    attempt.fails(STEP, 0..20);
    attempt.clock.done(STEP);
    attempt.clock.done(work);
    attempt.tasks_fail(&[], 30..)
}

#[test]
fn two_lacks_share_a_deadline_unless_a_task_was_done_between_them() {
    assert_eq!([STEP, Work::Task(1)].map(two_lacks_end_at), [Some(40), Some(54)]);
}

#[test]
fn one_long_wait_for_room_is_no_spell() {
    let mut attempt = attempt();
    attempt.ends_at([1, 2], |it, _| it.clock.failed(Work::Task(0), Lack::Room));
    assert_eq!(attempt.ends_at(2..300, |it, _| it.clock.overdue().is_none()), None);
}

#[test]
fn a_read_that_gets_on_is_not_refused_where_no_save_could_succeed() {
    let mut attempt = attempt();
    attempt.tasks_fail(&[], [1]);
    let ended = attempt.ends_at(1..900, |it, time| {
        it.clock.observe(Supply::TooFew.for_reading());
        it.task_succeeds(time as usize, 0);
        !it.clock.lacks_servers() && it.clock.overdue().is_none()
    });
    assert_eq!(ended, None);
}

#[test]
fn time_in_which_bytes_moved_is_hardly_time_spent_failing() {
    let every_14_s = || (1..).map(|count| 14 * count);
    assert_eq!(attempt().fails(Work::Task(0), every_14_s()), Some(42));
    let moves_and_fails = |attempt: &mut Attempt, _| {
        attempt.clock.moved(Duration::ZERO);
        attempt.clock.failed(Work::Task(0), Lack::Service)
    };
    assert_eq!(attempt().ends_at(every_14_s(), moves_and_fails), Some(98));
}

/// When a task is refused whose grants each move for 14 s and then fail, having got as far as `reach` says.
fn moving_task_ends_at(reach: impl Fn(u64) -> u64) -> Option<u64> {
    let mut headway = Headway::default();
    attempt().ends_at((14..900).step_by(14), |it, time| {
        let grant = grant(0, 0, time - 14);
        if headway.reaches(grant, reach(time / 14)) {
            it.clock.moved(Duration::ZERO);
        }
        headway.failed(grant);
        it.task_fails(grant, &[])
    })
}

#[test]
fn moving_the_same_bytes_again_is_time_spent_failing() {
    assert_eq!(moving_task_ends_at(|count| 1000 + count), Some(42));
    // Only the deadline ends these, since each try that gets further counts for 4 s.
    assert_eq!(moving_task_ends_at(|count| 1000 << count), Some(70));
}

#[test]
fn a_short_stall_is_not_added_to_a_failure_after_which_tasks_got_done() {
    let mut attempt = attempt();
    assert_eq!(attempt.fails(Work::Task(0), [5]), None);
    attempt.wait_until(28);
    attempt.clock.done(Work::Task(1));
    assert_eq!(attempt.fails(Work::Task(0), 35..), Some(55));
}
