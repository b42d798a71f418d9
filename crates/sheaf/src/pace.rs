//! How long a job's steps and calls take, and so when it must stop to be saved by its deadline.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use sheaf_core::timeouts;

/// The longest save or load so far. A save in the background has a clone of this.
#[derive(Clone, Default)]
pub struct LongestCall(Arc<Mutex<Duration>>);

impl LongestCall {
    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = call();
        let mut longest = self.0.lock();
        *longest = began.elapsed().max(*longest);
        outcome
    }
}

pub struct Pace {
    pub longest_call: LongestCall,
    deadline: Option<SystemTime>,
    joined: SystemTime,
    last_asked: Option<SystemTime>,
    longest_gap: Duration,
}

fn between(earlier: SystemTime, later: SystemTime) -> Duration {
    later.duration_since(earlier).unwrap_or_default()
}

impl Pace {
    pub fn new(deadline: Option<SystemTime>, now: SystemTime) -> Self {
        Self {
            longest_call: LongestCall::default(),
            deadline,
            joined: now,
            last_asked: None,
            longest_gap: Duration::ZERO,
        }
    }

    /// Whether it would be too late to save when this is next asked. If the job `is_saving` in the
    /// background, its last save has to wait for that one.
    pub fn must_stop(&mut self, now: SystemTime, is_saving: bool) -> bool {
        // What comes before the first time is the model's start, which is not repeated.
        let last_asked = self.last_asked.replace(now).unwrap_or(now);
        self.longest_gap = self.longest_gap.max(between(last_asked, now));
        let Some(deadline) = self.deadline else { return false };
        let save = *self.longest_call.0.lock();
        let until_last_save = if is_saving { self.longest_gap.max(save) } else { self.longest_gap };
        let allotted = between(self.joined, deadline);
        between(now, deadline) <= timeouts::time_to_stop(until_last_save + save, allotted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    /// When a job stops that has until second 1000, and asks at these times.
    fn stops_at(times: impl IntoIterator<Item = u64>, save: u64, is_saving: bool) -> Option<u64> {
        let mut pace = Pace::new(Some(at(1000)), at(0));
        *pace.longest_call.0.lock() = Duration::from_secs(save);
        times.into_iter().find(|time| pace.must_stop(at(*time), is_saving))
    }

    #[test]
    fn a_job_stops_with_room_for_a_gap_and_a_save_and_not_for_two_of_each() {
        for (gap, save) in [(1, 100), (100, 1), (60, 60), (300, 0)] {
            let stopped = stops_at((0..1000).step_by(gap as usize), save, false).unwrap();
            assert!(stopped + save < 1000, "{gap} {save}: {stopped}");
            assert!(stopped + 2 * (gap + save) > 1000, "{gap} {save}: {stopped}");
        }
    }

    #[test]
    fn the_longest_gap_counts_and_the_models_start_does_not() {
        assert_eq!(stops_at([0].into_iter().chain(100..1000), 0, false), Some(840));
        assert_eq!(stops_at(600..1000, 0, false), Some(989));
    }

    #[test]
    fn a_save_in_the_background_must_end_first() {
        assert_eq!(stops_at(0..1000, 100, true), Some(690));
    }

    #[test]
    fn a_deadline_that_has_passed_stops_a_job_at_once_and_none_never() {
        assert!(Pace::new(Some(at(5)), at(9)).must_stop(at(9), false));
        assert!(!Pace::new(None, at(9)).must_stop(at(9), false));
    }
}
