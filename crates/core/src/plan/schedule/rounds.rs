//! Tasks that are added while others run, as those of a [scattered](crate::scatter) restart are.
//!
//! Each belongs to a *round*, and new rounds come only as the oldest end. So no task may be left far behind in
//! a queue: all aggregators would run out of work while they wait for it.
//!
//! An *errand* is a task that moves no stored bytes, and that later tasks wait for. It begins at once, beside
//! what its aggregator runs, and says nothing of the usual pace.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::{LOOKAHEAD, Schedule, TaskState, cost_of, room_for};
use crate::Cluster;
use crate::plan::CellStats;

/// A task goes before an aggregator's own next one if it is so many rounds older.
const ROUNDS_BEHIND: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Rounds {
    /// The added tasks that are in queues: the round, the task, and the aggregator that has it.
    queued: BTreeSet<(usize, usize, usize)>,
    newest: usize,
    errands: VecDeque<usize>,
    /// The cost of the largest task that has been added.
    largest: u64,
}

impl Schedule {
    /// Adds an errand, which gets the next number.
    pub fn add_errand(&mut self, cluster: &Cluster) {
        let cost = cost_of(cluster, &CellStats::default());
        self.rounds.errands.push_back(self.tasks.len());
        self.tasks.push(TaskState { cost, is_errand: true, ..TaskState::default() });
    }

    /// Adds a task of `round` to the queue of `aggregator`. It gets the next number. If one node holds all
    /// that its `stats` count, that is its [source](super::sources).
    pub fn add(&mut self, cluster: &Cluster, round: usize, aggregator: usize, stats: &CellStats) {
        let (task, cost) = (self.tasks.len(), cost_of(cluster, stats));
        self.tasks.push(TaskState { cost, round: Some(round), ..TaskState::default() });
        let is_earlier = |other: usize| self.tasks[other].round <= Some(round);
        let queue = &mut self.aggregators[aggregator].queue;
        queue.insert(queue.partition_point(|other| is_earlier(*other)), task);
        if let Some(node) = stats.sole_holder() {
            self.sources.add(node, (task, aggregator), cost, is_earlier);
        }
        self.rounds.queued.insert((round, task, aggregator));
        self.rounds.newest = self.rounds.newest.max(round);
        self.rounds.largest = self.rounds.largest.max(cost);
        let room = room_for(cluster, self.rounds.largest);
        if std::mem::replace(&mut self.max_running, room) != room {
            (0..self.aggregators.len()).for_each(|aggregator| self.relist(aggregator));
        }
        self.relist(aggregator);
    }

    /// Takes the next errand, with an aggregator that runs no other, or failing that with any that is idle.
    pub(super) fn choose_errand(&mut self, now: Duration) -> Option<(usize, usize)> {
        let errand = *self.rounds.errands.front()?;
        let is_free = |aggregator: &usize| {
            let state = &self.aggregators[*aggregator];
            state.errands == 0 && state.recent_failures == 0 && !state.is_quiet
        };
        let count = self.aggregators.len();
        let free = (0..count).map(|step| (errand + step) % count).filter(is_free);
        let idle = self.candidates.idle.iter().map(|taker| taker.aggregator);
        let taker = free.chain(idle).find(|taker| self.may_take(*taker, errand, now))?;
        self.rounds.errands.pop_front();
        Some((taker, errand))
    }

    /// A task of an old round that `taker` should do before its `own` next one, if it has any, and the
    /// aggregator that has it.
    pub(super) fn task_left_behind(
        &self,
        taker: usize,
        own: Option<usize>,
        now: Duration,
    ) -> Option<(usize, usize)> {
        let latest = match own {
            Some(_) if self.aggregators[taker].recent_failures > 0 => return None,
            Some(task) => self.tasks[task].round?.checked_sub(ROUNDS_BEHIND)?,
            None => self.rounds.newest.checked_sub(1)?,
        };
        let old = self.rounds.queued.iter().take_while(|(round, ..)| *round <= latest);
        let mut old = old.take(LOOKAHEAD).map(|&(_, task, giver)| (task, giver));
        old.find(|(task, _)| !self.sources.is_busy(*task) && self.may_take(taker, *task, now))
    }

    /// Takes note that `task` has left the queue of `giver`.
    pub(super) fn dequeued(&mut self, task: usize, giver: usize) {
        if let Some(round) = self.tasks[task].round {
            self.rounds.queued.remove(&(round, task, giver));
        }
    }
}
