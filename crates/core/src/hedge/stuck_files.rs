//! When a save gives up a file in a folder, and has its task begin again.
//!
//! A file lives on the storage targets that it was made on, so a new file is the only way round one that
//! is stuck or slow. Only the coordinator can tell that from a file system that is slow throughout, by
//! comparing the tasks of all nodes. It goes by a task's longest *call* to the file system, and not by
//! the task's age, because a node that is only slow would be slower still if it began again.
//!
//! - Nothing here fails a save.
//! - Beyond a few, each restart that has not yet helped doubles every limit. So a file system that has
//!   stopped altogether gets few more files, and one that crawls is in time in the end.
//! - The restarts of other tasks put off a task's own only so far. Stuck tasks may hold all the windows of
//!   their node, and no restart can then help until they too have begun again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::plan::COMPARABLE_SIZES;
use crate::{Cluster, timeouts};

/// A call may take this many times as long as a whole task usually does, once half are done.
const USUAL_TASKS: f64 = 1.5;
/// The same while fewer are done. Those are the quickest.
const EARLY_TASKS: f64 = 4.0;
/// Once so many times more tasks have ended than are running, one that has begun again meets no queue.
const CROWD: usize = 4;
/// It is then compared with the quickest one in so many.
const ONE_QUICK_IN: usize = 20;
/// The rate, in stripes a second, that is expected of a file system until tasks have shown its own.
const LEAST_STRIPES: f64 = 20.0;
/// So many finished tasks allow one more restart that doubles nothing.
const TASKS_PER_RESTART: usize = 8;
const MOST_DOUBLINGS: usize = 16;
/// Once any task has begun again, one that has not gets at most this many times the usual limit.
const MOST_DELAY_OF_FIRST_RESTART: u32 = 16;

/// What the tasks of one save have shown of the file system.
#[derive(Debug)]
pub struct StuckFiles {
    stripe: u64,
    /// A smaller task takes no less time.
    least_bytes: u64,
    /// The seconds that each finished task took for a byte, sorted, each with the task's bytes.
    paces: Vec<(f64, u64)>,
    /// The same of the largest.
    largest: (f64, u64),
    /// How often each unfinished task has begun again.
    restarts: BTreeMap<usize, usize>,
    has_any_restarted: bool,
}

/// The tasks that are running.
#[derive(Debug, Clone, Copy, Default)]
pub struct Running {
    /// How many there are.
    pub tasks: usize,
    /// What they write in all.
    pub bytes: u64,
}

impl StuckFiles {
    /// The state before any task has ended.
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            stripe: cluster.stripe,
            least_bytes: cluster.group_bytes() / 2,
            paces: Vec::new(),
            largest: (0.0, 0),
            restarts: BTreeMap::new(),
            has_any_restarted: false,
        }
    }

    /// Takes note that a grant of `task` `took` so long to write `bytes`.
    pub fn finished(&mut self, task: usize, bytes: u64, took: Duration) {
        let bytes = bytes.max(self.least_bytes);
        let pace = took.as_secs_f64() / bytes as f64;
        self.paces.insert(self.paces.partition_point(|other| other.0 < pace), (pace, bytes));
        if bytes > self.largest.1 {
            self.largest = (pace, bytes);
        }
        self.restarts.remove(&task);
    }

    /// Takes note that `task` begins again.
    pub fn restarted(&mut self, task: usize) {
        *self.restarts.entry(task).or_default() += 1;
        self.has_any_restarted = true;
    }

    /// Whether `task` has begun again, and is unfinished.
    pub fn has_restarted(&self, task: usize) -> bool {
        self.restarts.contains_key(&task)
    }

    /// Whether enough tasks have ended to say anything of those that are `running`.
    pub fn knows_pace(&self, running: Running) -> bool {
        3 * self.paces.len() >= running.tasks
    }

    /// How long one call may take, in a `task` of so many `bytes`, before its file is given up.
    pub fn limit(&self, task: usize, bytes: u64, running: Running) -> Duration {
        let finished = self.paces.len();
        let time_of_place = |place: usize| {
            let pace = self.paces.get(place).map_or(0.0, |(pace, _)| *pace);
            Duration::from_secs_f64(pace * bytes.max(self.least_bytes) as f64)
        };
        let usual = time_of_place(finished / 2);
        let usual_limit = usual.mul_f64(USUAL_TASKS).max(timeouts::FOLDER_LATE_CALL);
        let is_late_and_alone = self.has_restarted(task) && finished >= CROWD * running.tasks;
        let limit = if is_late_and_alone {
            // The usual task has queued behind many others, which this one has no need to.
            let quick = time_of_place(finished / ONE_QUICK_IN);
            quick.mul_f64(USUAL_TASKS).max(timeouts::FOLDER_LATE_SMALL_FILE)
        } else if finished >= running.tasks {
            usual_limit
        } else if self.knows_pace(running) {
            usual.mul_f64(EARLY_TASKS).max(timeouts::FOLDER_LATE_CALL * 2)
        } else {
            usual.mul_f64(EARLY_TASKS).max(self.unmeasured_limit(running))
        };
        let least = self.least_limit(bytes, running);
        let limit = limit.max(least);
        let free_restarts = finished.min(2) + finished / TASKS_PER_RESTART;
        let doublings = self.restarts.values().sum::<usize>().saturating_sub(free_restarts);
        let doubled = limit.saturating_mul(1 << doublings.min(MOST_DOUBLINGS));
        if !self.has_any_restarted {
            return doubled;
        }
        // The usual task may itself have waited for windows, so a multiple alone could be many minutes.
        let first = (usual_limit * MOST_DELAY_OF_FIRST_RESTART)
            .min(usual_limit + timeouts::FOLDER_LONGEST_RESTART_DELAY);
        let own_restarts = self.restarts.get(&task).copied().unwrap_or_default();
        doubled.min(first.saturating_mul(1 << own_restarts.min(MOST_DOUBLINGS))).max(least)
    }

    fn unmeasured_limit(&self, running: Running) -> Duration {
        let seconds = running.bytes as f64 / self.stripe as f64 / LEAST_STRIPES;
        timeouts::FOLDER_FIRST_LATE_CALL + Duration::from_secs_f64(seconds)
    }

    /// What a task of so many `bytes` gets in any case, if the usual task is too small to compare it with.
    fn least_limit(&self, bytes: u64, running: Running) -> Duration {
        let is_comparable = |other: u64| bytes / COMPARABLE_SIZES <= other;
        let (pace, largest) = self.largest;
        if self.paces.get(self.paces.len() / 2).is_none_or(|(_, usual)| is_comparable(*usual)) {
            Duration::ZERO
        } else if is_comparable(largest) {
            Duration::from_secs_f64(pace * bytes as f64 * USUAL_TASKS)
        } else {
            self.unmeasured_limit(running)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    const SECOND: Duration = Duration::from_secs(1);
    const TASK: u64 = 20 << 20;

    fn after(finished: usize, took: Duration) -> StuckFiles {
        let mut files = StuckFiles::new(&Cluster { stripe: 1 << 20, ..cluster(10, 1) });
        (0..finished).for_each(|task| files.finished(task, TASK, took));
        files
    }

    fn seconds(files: &StuckFiles, tasks: usize) -> f64 {
        files
            .limit(usize::MAX, TASK, Running { tasks, bytes: TASK * tasks as u64 })
            .as_secs_f64()
            .round()
    }

    #[test]
    fn the_limit_follows_the_file_systems_own_pace() {
        assert_eq!(seconds(&after(60, SECOND / 100), 4), 1.0);
        assert_eq!(seconds(&after(60, 2 * SECOND), 4), 3.0);
        assert_eq!(seconds(&after(60, 20 * SECOND), 4), 30.0);
    }

    #[test]
    fn a_few_quick_tasks_say_nothing_about_the_rest() {
        assert_eq!(seconds(&after(4, SECOND / 100), 60), 70.0);
    }

    #[test]
    fn small_tasks_say_nothing_about_a_large_one() {
        let mut files = after(8, SECOND / 100);
        let running = Running { tasks: 1, bytes: 10 * TASK };
        assert_eq!(files.limit(9, 10 * TASK, running), 20 * SECOND);
        files.finished(8, 10 * TASK, 8 * SECOND);
        assert_eq!(files.limit(9, 10 * TASK, running).as_secs_f64().round(), 12.0);
    }

    #[test]
    fn the_only_task_of_a_save_is_restarted_too() {
        assert_eq!(seconds(&after(0, SECOND), 1), 11.0);
    }

    #[test]
    fn a_task_that_begins_again_once_the_queues_have_gone_is_compared_with_the_quickest() {
        let mut files = after(50, 20 * SECOND);
        (50..55).for_each(|task| files.finished(task, TASK, 2 * SECOND));
        files.restarted(60);
        let limit = |task, tasks| files.limit(task, TASK, Running { tasks, bytes: TASK });
        let seconds =
            [limit(60, 2), limit(61, 2), limit(60, 30)].map(|it| it.as_secs_f64().round());
        assert_eq!(seconds, [3.0, 30.0, 30.0]);
    }

    #[test]
    fn only_its_own_restarts_make_a_task_wait_ever_longer() {
        let mut files = after(8, 2 * SECOND);
        (8..19).chain([9, 9]).for_each(|task| files.restarted(task));
        let limit = |task| files.limit(task, TASK, Running { tasks: 8, bytes: TASK });
        assert_eq!([19, 8, 9].map(|task| limit(task).as_secs_f64().round()), [48.0, 96.0, 384.0]);
    }

    #[test]
    fn tasks_that_have_waited_in_a_jam_do_not_put_off_a_first_restart_for_minutes() {
        let mut files = after(8, 30 * SECOND);
        (8..19).for_each(|task| files.restarted(task));
        assert_eq!(seconds(&files, 8), 105.0);
    }

    #[test]
    fn restarts_become_rarer_until_they_have_helped() {
        let mut files = after(8, 2 * SECOND);
        (8..14).for_each(|task| files.restarted(task));
        assert_eq!(seconds(&files, 6), 24.0);
        (8..11).for_each(|task| files.finished(task, TASK, 2 * SECOND));
        assert_eq!(seconds(&files, 3), 3.0);
    }
}
