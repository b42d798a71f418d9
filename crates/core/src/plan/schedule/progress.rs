//! Telling a grant that is long from one that has stopped.
//!
//! A pinned task may be all that a node has, and a rival takes as much room again. So such a grant is overdue
//! only by the time since it last moved any bytes. The same holds for any task while none of its size has ended.
//! The other tasks are small cells, whose peers show what pace is a crawl.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{Grant, LOOKAHEAD, Schedule};
use crate::Epoch;

/// A raced grant that has moved at so many checks is at work again, and loses its rivals.
const MOVES_TO_END_RACE: u32 = 3;

/// What is known of one running grant.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Progress {
    pub moved_at: Duration,
    /// It is not raced until then, since its aggregator has yet to say how it is.
    pub awaited_until: Duration,
    /// Until then, the last check stands.
    checked_until: Duration,
    /// At how many checks it has moved since it got a rival.
    moves_in_race: u32,
}

impl Schedule {
    /// The grants that would be raced now, unless they are still moving. The caller must ask about each before
    /// it calls [`Self::grant`], and has this much `patience` for the answer.
    pub fn suspects(&mut self, now: Duration, patience: Duration) -> Vec<Grant> {
        self.end_rests(now);
        if self.candidates.idle.is_empty() {
            return Vec::new();
        }
        let mut suspects = Vec::new();
        // Each that is put off brings another within the reach of a race.
        while let Some(grant) = self.next_suspect(now) {
            let progress = self.progress.entry(grant.epoch).or_default();
            progress.awaited_until = now + patience;
            progress.checked_until = now + 2 * patience;
            self.set_deadline(grant.epoch);
            suspects.push(grant);
        }
        suspects
    }

    fn next_suspect(&self, now: Duration) -> Option<Grant> {
        let late = self.deadlines.iter().take_while(|(due, _)| *due <= now).take(LOOKAHEAD);
        let is_unchecked =
            |epoch| self.progress.get(&epoch).is_none_or(|it| it.checked_until < now);
        let mut grants = late.map(|(_, epoch)| self.running[epoch]);
        grants.find(|grant| self.goes_by_progress(grant.task) && is_unchecked(grant.epoch))
    }

    /// The grants that had stopped, and their rivals. The caller should keep asking about them.
    pub fn raced(&self) -> Vec<Grant> {
        let mut tasks = Vec::from_iter(self.rivals().iter().map(|rival| self.running[rival].task));
        tasks.dedup();
        tasks.retain(|task| self.goes_by_progress(*task));
        let epochs = tasks.into_iter().flat_map(|task| self.grants_of(task));
        epochs.map(|epoch| self.running[&epoch]).collect()
    }

    /// A grant last moved bytes `at` some time in this range, which is as long as the question took.
    /// Gives the rivals that it no longer needs, which the caller must withdraw and fence.
    pub fn moved(&mut self, epoch: Epoch, at: RangeInclusive<Duration>) -> Vec<Grant> {
        let Some(&Grant { task, .. }) = self.running.get(&epoch) else { return Vec::new() };
        let mut rivals = self.grants_of(task);
        rivals.retain(|rival| *rival > epoch && self.goes_by_progress(task));
        let progress = self.progress.entry(epoch).or_default();
        if *at.start() <= progress.moved_at {
            return Vec::new();
        }
        let moves_in_race = if rivals.is_empty() { 0 } else { progress.moves_in_race + 1 };
        *progress = Progress { moved_at: *at.end(), moves_in_race, ..Progress::default() };
        self.grants_of(task).into_iter().for_each(|epoch| self.set_deadline(epoch));
        if moves_in_race < MOVES_TO_END_RACE { Vec::new() } else { self.revoke_all(rivals) }
    }

    /// The aggregator of a grant has said how that is, so a race need wait no longer.
    pub fn checked(&mut self, epoch: Epoch) {
        if let Some(progress) = self.progress.get_mut(&epoch) {
            progress.awaited_until = Duration::ZERO;
            self.set_deadline(epoch);
        }
    }

    /// When any grant of `task` last moved, if that counts. While a rival moves, the task needs no other.
    pub(super) fn last_move_of(&self, task: usize) -> Duration {
        if self.progress.is_empty() || !self.goes_by_progress(task) {
            return Duration::ZERO;
        }
        let known = self.grants_of(task).into_iter().filter_map(|epoch| self.progress.get(&epoch));
        known.map(|progress| progress.moved_at).max().unwrap_or_default()
    }

    pub(super) fn goes_by_progress(&self, task: usize) -> bool {
        self.tasks[task].is_pinned || !self.knows_pace_of(task)
    }
}
