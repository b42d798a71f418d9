//! Keeping the work of long tasks through faults: which grants wait for a node, and which tasks come back in
//! [instalments](sheaf_core::plan::Instalments).

use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::folder::Format;
use sheaf_core::message::aggregator::{AggregatorError, Done, NodeWait, Task};
use sheaf_core::plan::Grant;
use sheaf_core::{SheafError, timeouts};

use super::{Dispatch, is_lack_of_room};

impl Dispatch<'_, '_> {
    /// Whether a task is of use only as a whole. One in strands is all that a node has, and one that
    /// fails in a flat image has that copied.
    fn is_all_or_nothing(&self, task: usize) -> bool {
        match &*self.tasks[task].task {
            Task::Save(cell) => cell.in_strands || self.attempt.format() == Format::Flat,
            Task::Load(cell) => cell.in_strands,
            _ => false,
        }
    }

    /// When `grant` is to wait for a node that it cannot reach.
    pub(super) fn node_wait(&self, grant: Grant) -> NodeWait {
        // A leader's letters have tried other ways, and no other aggregator would fare better.
        let goes_round = self.attempt.context.cluster.aggregators_in_job
            && matches!(*self.tasks[grant.task].task, Task::Scatter(..));
        if goes_round || self.is_all_or_nothing(grant.task) {
            return NodeWait::Always;
        }
        // These two only try whether the task can be done here. If they waited as well, a node that
        // stays out of reach would put the refusal off by one wait for each.
        let answers =
            |elder: Grant| !self.attempt.pool.aggregators[elder.aggregator].is_quiet.load(Relaxed);
        let is_rival = self.schedule.elders_of(grant).any(answers);
        if is_rival || self.outwaited.contains(&grant.task) {
            NodeWait::Never
        } else {
            NodeWait::OnceItHasMoved
        }
    }

    /// Takes note that `grants` have been revoked for `error`.
    pub(super) fn note_lost(&mut self, grants: &[Grant], error: &AggregatorError) {
        let context = self.attempt.context;
        // Instalments take a little more room than their whole.
        let may_divide = !matches!(error, AggregatorError::NotSent(..)) && !is_lack_of_room(error);
        let patience = self.attempt.pool.patience(self.attempt.silence);
        for &grant in grants {
            self.headway.failed(grant);
            let has_windows = matches!(
                *self.tasks[grant.task].task,
                Task::Save(_) | Task::Load(_) | Task::Check(_) | Task::Scatter(..)
            );
            let ran_for = context.host.now().saturating_sub(grant.since);
            if matches!(error, AggregatorError::Unreachable(..)) && ran_for >= patience {
                self.outwaited.insert(grant.task);
            }
            let is_long = ran_for >= timeouts::long_grant(&context.cluster);
            let is_rival = self.schedule.elders_of(grant).next().is_some();
            let is_divisible = has_windows && !self.is_all_or_nothing(grant.task);
            if may_divide && is_divisible && is_long && !is_rival {
                self.instalments.lost(grant.task);
            }
        }
    }

    /// Whether a failing task has only lost its aggregator once more, while other work got done. Aggregators that
    /// restart in turn may meet one task again and again, and that shows no lack.
    pub(super) fn was_lost_beside_progress(&self, grant: Grant, error: &AggregatorError) -> bool {
        matches!(error, AggregatorError::NotAnswered(..))
            && self.attempt.retry.is_task_failing(grant.task)
            && self.output.values().any(|(_, last_success)| *last_success > grant.since)
    }

    /// Keeps the instalment that `grant` has `done`, and has the `rest` of its task granted.
    pub(super) fn advanced(
        &mut self,
        grant: Grant,
        done: Done,
        rest: u64,
    ) -> Result<(), SheafError> {
        let Some(rivals) = self.schedule.advanced(grant.epoch, done.bytes) else { return Ok(()) };
        self.note_success(grant, &done);
        self.withdraw_rivals(rivals);
        self.instalments.keep(grant.task, done, rest)
    }
}
