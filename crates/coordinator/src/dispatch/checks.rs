//! Asking aggregators how their grants are getting on.
//!
//! A grant is asked about only while something hangs on the answer: a race, a refusal, a late file or a read-back.

use std::collections::BTreeMap;
use std::time::Duration;

use sheaf_core::message::aggregator::{GrantStatus, Task};
use sheaf_core::plan::Grant;
use sheaf_core::{Epoch, timeouts};

use super::Dispatch;

/// So many grants are enough to tell whether a failing attempt still moves.
const SAMPLE: usize = 8;

#[derive(Default)]
pub struct Checks {
    /// When the grants that are watched are next asked about.
    pub next_round: Duration,
    /// When each question was asked that has yet to be answered.
    asked: BTreeMap<Epoch, Duration>,
}

impl Dispatch<'_, '_> {
    /// The grants to ask about now. The caller must report each to [`Self::checked`].
    pub(super) fn grants_to_check(&mut self, now: Duration) -> Vec<Grant> {
        let cluster = &self.attempt.context.cluster;
        let interval = timeouts::progress_check(cluster);
        let mut grants = self.schedule.suspects(now, interval);
        if self.checks.next_round <= now {
            self.checks.next_round = now + interval;
            grants.extend(self.schedule.raced());
            if self.attempt.retry.is_any_task_failing() {
                let is_long = |grant: &&Grant| {
                    now >= grant.since + timeouts::overdue_answer(cluster)
                        && self.bears_on_refusal(**grant)
                };
                grants.extend(self.schedule.running().filter(is_long).take(SAMPLE));
            }
            let is_long_read_back = |grant: &&Grant| {
                self.reads_back(**grant) && now >= grant.since + timeouts::overdue_answer(cluster)
            };
            grants.extend(self.schedule.running().filter(is_long_read_back).take(SAMPLE));
        }
        grants.extend(self.grants_that_may_have_late_files(now));
        grants.retain(|grant| {
            let is_new = !self.checks.asked.contains_key(&grant.epoch);
            self.checks.asked.entry(grant.epoch).or_insert(now);
            is_new
        });
        grants
    }

    /// Whether the headway of `grant` says that the attempt gets on. That of any other would only put off the
    /// refusal for a task that is hopeless. But a pinned task may be the only one to end in minutes.
    fn bears_on_refusal(&self, grant: Grant) -> bool {
        self.schedule.is_pinned(grant.task) || self.attempt.retry.is_task_failing(grant.task)
    }

    pub(super) fn reads_back(&self, grant: Grant) -> bool {
        matches!(*self.tasks[grant.task].task, Task::ReadBack(_))
    }

    /// Takes what the aggregator of `grant` has said of it, if anything.
    pub(super) fn checked(&mut self, grant: Grant, status: Option<GrantStatus>) {
        let asked = self.checks.asked.remove(&grant.epoch);
        let Some((asked, status)) = asked.zip(status) else { return };
        self.schedule.checked(grant.epoch);
        if let Some(ago) = status.last_move {
            let now = self.attempt.context.host.now();
            let at = asked.saturating_sub(ago)..=now.saturating_sub(ago);
            let rivals = self.schedule.moved(grant.epoch, at);
            self.withdraw_rivals(rivals);
            // A try that is slow to fail has also moved its first windows.
            let first_moves = timeouts::overdue_answer(&self.attempt.context.cluster);
            let has_gone_on = now.saturating_sub(ago) >= grant.since + first_moves;
            let is_headway = self.headway.reaches(grant, status.bytes);
            if is_headway && has_gone_on && self.bears_on_refusal(grant) {
                self.attempt.retry.task_moved(ago);
            }
            if self.reads_back(grant) {
                self.attempt.retry.note_reading_back(ago);
            }
        }
        self.restart_if_late(grant, status.late_file);
    }
}
