//! Which aggregator is first in line for each task.

use sheaf_core::codec::scramble;
use sheaf_core::folder::Format;
use sheaf_core::message::aggregator::Task;
use sheaf_core::plan::{Domains, Schedule, assign_domains};
use sheaf_core::{NodeId, timeouts};

use crate::attempt::Attempt;
use crate::task::PlannedTask;

impl Attempt<'_> {
    /// Assigns `tasks` to the aggregators that are up. The others may still come and take some.
    pub(super) fn schedule(&self, tasks: &[PlannedTask], domains: Domains) -> Schedule {
        let (aggregators, (up, down)) = (&self.pool.aggregators, self.aggregators_up_and_down());
        let pinned_to = |task: &usize| self.pinned_to(&tasks[*task]);
        let is_free = |it: &usize| pinned_to(it).is_none();
        let free: Vec<_> = (0..tasks.len()).filter(is_free).collect();
        let stats: Vec<_> = free.iter().map(|task| &tasks[*task].stats).collect();
        let homes: Vec<_> = up.iter().map(|aggregator| aggregators[*aggregator].home).collect();
        let mut queues = vec![Vec::new(); aggregators.len()];
        for (aggregator, domain) in up.into_iter().zip(assign_domains(domains, &stats, &homes)) {
            queues[aggregator] = domain.into_iter().map(|index| free[index]).collect();
            // Checks come first, so that they end long before the transfer does.
            queues[aggregator].sort_by_key(|task| !matches!(*tasks[*task].task, Task::Check(_)));
        }

        let stats: Vec<_> = tasks.iter().map(|task| &task.stats).collect();
        let mut schedule = Schedule::of(&self.context.cluster, &stats, queues, self.last_epoch);
        let source_of = |task: usize| tasks[task].owner.and(tasks[task].stats.sole_holder());
        schedule = schedule.with_sources(source_of, aggregators.iter().map(|it| it.home).collect());
        // Tasks are held back so that another aggregator can take them, and here there is none. A load
        // waits for its indexes first, which leaves the windows idle if servers are slow to answer.
        if aggregators.len() == 1 && tasks.iter().all(|it| matches!(*it.task, Task::Load(_))) {
            schedule.run_most();
        }
        for (task, aggregator) in (0..tasks.len()).filter_map(|it| Some((it, pinned_to(&it)?))) {
            schedule.pin(task, aggregator);
        }
        let now = self.context.host.now();
        down.into_iter().for_each(|aggregator| schedule.back_off(aggregator, now));
        if self.format() == Format::Flat && tasks.iter().any(PlannedTask::writes) {
            // The loser of a race may write on, so one process then copies the whole image.
            let bytes = stats.iter().map(|stats| stats.bytes).fold(0, u64::saturating_add);
            schedule = schedule.with_race_cost(timeouts::folder_copy(bytes));
        }
        let inherited = tasks.iter().filter(|planned| matches!(*planned.task, Task::Inherit(_)));
        if let Some(bytes) = inherited.map(|planned| planned.stats.bytes).max() {
            // Nobody hears whether the loser's syncs have failed, so the root then copies the task's files.
            schedule = schedule.with_race_cost(timeouts::folder_copy(bytes));
        }
        let all: Vec<_> = tasks.iter().map(|planned| planned.task.clone()).collect();
        // The tasks that are added later scatter, and so need every node.
        schedule.with_needs(move |task, node| all.get(task).is_none_or(|task| task.needs(node)))
    }

    /// The aggregators that may be [first in line](PlannedTask::first_in_line), each with its node if that
    /// is one of the job's.
    pub(super) fn aggregators_in_line(&self) -> Vec<(usize, Option<NodeId>)> {
        let (up, _) = self.aggregators_up_and_down();
        up.into_iter().map(|index| (index, self.pool.aggregators[index].home)).collect()
    }

    /// If none is up, all count as both.
    fn aggregators_up_and_down(&self) -> (Vec<usize>, Vec<usize>) {
        let aggregators = &self.pool.aggregators;
        let (down, mut up): (Vec<_>, Vec<_>) =
            (0..aggregators.len()).partition(|index| aggregators[*index].peer.is_down());
        if up.is_empty() {
            up.clone_from(&down);
        }
        // Ties go to the first aggregator, which should differ from job to job and from one round of
        // rebuilding to the next. It does not differ from call to call, so that a repeated layout
        // goes to the aggregators that have kept its lists.
        let first =
            scramble(self.id.run.0 ^ u64::from(self.last_epoch.0)) as usize % up.len().max(1);
        up.rotate_left(first);
        (up, down)
    }

    /// A task for one node's bytes stays with the aggregator inside that node's leader. Sending the
    /// bytes to another aggregator would cost the node as much as writing them.
    fn pinned_to(&self, PlannedTask { stats, owner, .. }: &PlannedTask) -> Option<usize> {
        let is_local = self.context.cluster.aggregators_in_job && owner.is_some();
        let (node, _) = stats.top.first().filter(|_| is_local)?;
        Some(node.0 as usize).filter(|node| *node < self.pool.aggregators.len())
    }
}
