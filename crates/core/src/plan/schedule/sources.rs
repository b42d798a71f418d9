//! Tasks that each move the bytes of one node, their *source*, and that any aggregator may do.
//!
//! A source may be what is slow, and then no other aggregator would be quicker. So the call ends soonest if each
//! source is busy throughout, and the one that has most left is served first. An aggregator keeps to the sources
//! of its own queue, since each new one costs a connection. It helps another only if that has fallen behind.
//!
//! A source's tasks are granted in their order, so the small ones of a [gathered](crate::plan::gather) save come last.
//!
//! In a restart the bytes go the other way, and a task's source is the node that wants nearly all of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::{Grant, LOOKAHEAD, Schedule};
use crate::NodeId;

/// A source is behind another if it has so many of its tasks more left. Less is only a matter of whose turn it is.
const BEHIND: u64 = 2;
/// The same for a source that has an aggregator on its node. To send its bytes to another spares that node little.
const BEHIND_AT_HOME: u64 = 4;
/// With so many tasks running, a source gets no more help from aggregators that have work of their own.
const BUSY: usize = 2;
/// With so many, it gets none from idle ones either. More would each be so slow that they were raced.
const CROWDED: usize = 2 * BUSY;

#[derive(Debug, Default)]
struct Source {
    /// The tasks that have never been granted, each with the aggregator in whose queue it is.
    queued: VecDeque<(usize, usize)>,
    /// What those cost.
    left: u64,
    running: Vec<Grant>,
    has_aggregator: bool,
    /// The last two aggregators to finish one of its tasks, the latest last, and their seconds for a unit of cost.
    paces: Vec<(usize, f64)>,
}

#[derive(Debug, Default)]
pub(super) struct Sources {
    of_task: BTreeMap<usize, NodeId>,
    all: BTreeMap<NodeId, Source>,
    /// Those that have queued tasks, by what these cost.
    by_left: BTreeSet<(u64, NodeId)>,
    /// Each aggregator's node, if that is one of the job's.
    homes: Vec<Option<NodeId>>,
}

impl Sources {
    fn of(&self, task: usize) -> Option<&Source> {
        self.all.get(self.of_task.get(&task)?)
    }

    fn of_mut(&mut self, task: usize) -> Option<(NodeId, &mut Source)> {
        let node = *self.of_task.get(&task)?;
        Some((node, self.all.get_mut(&node)?))
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Of the tasks in the queue of `aggregator`, the least by this is next. One that has no source is first.
    ///
    /// A source that is slow must not get all of its places. Its own node may, since any other task would
    /// take that node's time too.
    pub fn rank(&self, task: usize, round: Option<usize>, aggregator: usize) -> impl Ord + use<> {
        let source = self.of(task);
        let elsewhere = source.filter(|_| !self.is_at_home(task, aggregator));
        (elsewhere.map_or(0, |it| it.running.len()), round, source.map(|it| Reverse(it.left)))
    }

    /// Whether `aggregator` is on the source of `task`.
    pub fn is_at_home(&self, task: usize, aggregator: usize) -> bool {
        self.of_task.get(&task).is_some_and(|node| self.homes.get(aggregator) == Some(&Some(*node)))
    }

    /// Gives `node` a `queued` task of this `cost`, which comes after each of its others that `is_earlier`.
    pub fn add(
        &mut self,
        node: NodeId,
        queued: (usize, usize),
        cost: u64,
        is_earlier: impl Fn(usize) -> bool,
    ) {
        self.of_task.insert(queued.0, node);
        let has_aggregator = || self.homes.contains(&Some(node));
        let new = || Source { has_aggregator: has_aggregator(), ..Source::default() };
        let source = self.all.entry(node).or_insert_with(new);
        source.queued.insert(source.queued.partition_point(|(it, _)| is_earlier(*it)), queued);
        self.by_left.remove(&(source.left, node));
        source.left = source.left.saturating_add(cost);
        self.by_left.insert((source.left, node));
    }

    pub fn is_busy(&self, task: usize) -> bool {
        self.of(task).is_some_and(|source| source.running.len() >= BUSY)
    }

    pub fn is_crowded(&self, task: usize) -> bool {
        self.of(task).is_some_and(|source| source.running.len() >= CROWDED)
    }

    pub fn granted(&mut self, grant: Grant, cost: u64) {
        let Some((node, source)) = self.of_mut(grant.task) else { return };
        source.running.push(grant);
        let Some(at) = source.queued.iter().position(|(task, _)| *task == grant.task) else {
            return;
        };
        source.queued.remove(at);
        let before = source.left;
        source.left = before.saturating_sub(cost);
        let after = (!source.queued.is_empty()).then_some((source.left, node));
        self.by_left.remove(&(before, node));
        self.by_left.extend(after);
    }

    pub fn ended(&mut self, grant: Grant) {
        if let Some((_, source)) = self.of_mut(grant.task) {
            source.running.retain(|other| *other != grant);
        }
    }

    /// Takes note of the `pace` of a finished grant. Gives the running grants of the same source.
    pub fn finished(&mut self, grant: Grant, pace: f64) -> Vec<Grant> {
        let Some((_, source)) = self.of_mut(grant.task) else { return Vec::new() };
        let other = source.paces.iter().rfind(|(other, _)| *other != grant.aggregator).copied();
        source.paces = other.into_iter().chain([(grant.aggregator, pace)]).collect();
        source.running.clone()
    }

    /// The pace at which another aggregator has last moved bytes of the same source. No rival would do better.
    pub fn pace_of_others(&self, grant: &Grant) -> Option<f64> {
        let paces = &self.of(grant.task)?.paces;
        paces.iter().rfind(|(other, _)| *other != grant.aggregator).map(|(_, pace)| *pace)
    }
}

impl Schedule {
    /// Tells the schedule which of the queued tasks have a source, and each aggregator's node.
    pub fn with_sources(
        mut self,
        source_of: impl Fn(usize) -> Option<NodeId>,
        homes: Vec<Option<NodeId>>,
    ) -> Self {
        self.sources.homes = homes;
        let queues = self.aggregators.iter().enumerate();
        let queued = queues.flat_map(|(at, state)| state.queue.iter().map(move |task| (*task, at)));
        for (task, aggregator) in BTreeMap::from_iter(queued) {
            let Some(node) = source_of(task) else { continue };
            self.sources.add(node, (task, aggregator), self.tasks[task].cost, |_| true);
        }
        self
    }

    /// A task that `taker` should do before its `own` next one, if it has any, and the aggregator that has it.
    pub(super) fn task_to_help_with(
        &self,
        taker: usize,
        own: Option<usize>,
        now: Duration,
    ) -> Option<(usize, usize)> {
        let own = match own {
            Some(_) if self.aggregators[taker].recent_failures > 0 => return None,
            Some(task) => Some(self.sources.of(task)?.left),
            None => None,
        };
        let most_left = self.sources.by_left.iter().rev().take(LOOKAHEAD);
        most_left.take_while(|(left, _)| Some(*left) > own).find_map(|(_, node)| {
            let source = &self.sources.all[node];
            let &(task, giver) = source.queued.front()?;
            let tasks = if source.has_aggregator { BEHIND_AT_HOME } else { BEHIND };
            let lead = self.tasks[task].cost.saturating_mul(tasks);
            let is_behind = |own: u64| source.left - own >= lead && source.running.len() < BUSY;
            (own.is_none_or(is_behind)
                && !self.sources.is_crowded(task)
                && self.may_take(taker, task, now))
            .then_some((task, giver))
        })
    }
}
