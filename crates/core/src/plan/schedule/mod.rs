//! Which aggregator runs which task, from moment to moment.
//!
//! - Every grant has a new epoch, and a task counts as done by exactly one grant.
//! - A failed grant is fenced before its task is granted again.
//! - An aggregator that fails loses all its grants. One that only cannot reach a node loses those that
//!   need the node, and goes on with other tasks ([`UnreachableNodes`]).
//! - An aggregator with nothing left takes the tail of the longest queue, unless that task is pinned and
//!   its aggregator is trusted. Otherwise it races a grant that is overdue, and the loser is fenced.
//!
//! Dead, paused, cut-off and slow aggregators therefore all cost time and nothing else.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::census::CellStats;
use super::unreachable::{UnreachableNodes, rest_after};
use crate::{Cluster, Epoch, NodeId, timeouts};

/// A grant is overdue after this many times what its cost usually takes, plus a short grace.
const OVERDUE: f64 = 2.0;
/// A pinned grant gets this many times as long. A rival would have to fetch the same bytes from the
/// same node. That slows the node further, and helps only if its path to the servers is what is slow.
const PINNED_OVERDUE: u32 = 4;
/// The most tasks that an aggregator has memory for at once.
const MAX_RUNNING: u64 = 6;
/// How far an aggregator looks into a queue for a task that needs no node which it cannot reach.
const LOOKAHEAD: usize = 256;

/// Permission for one aggregator to do one task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Grant {
    /// Names the grant, and everything written under it.
    pub epoch: Epoch,
    /// Which task.
    pub task: usize,
    /// Which aggregator.
    pub aggregator: usize,
    /// When it was given.
    pub since: Duration,
}

#[derive(Debug, Default)]
struct AggregatorState {
    queue: VecDeque<usize>,
    running: usize,
    /// Errors and lost races since its last success. It is *trusted* while there are none.
    recent_failures: u32,
    rests_until: Duration,
    unreachable: UnreachableNodes,
}

#[derive(Debug, Clone, Copy, Default)]
struct TaskState {
    cost: u64,
    done: bool,
    is_pinned: bool,
    running: u32,
    /// Grants that have failed, and are not yet fenced.
    fencing: u32,
}

/// The grants of one list of tasks, until all are done.
pub struct Schedule {
    aggregators: Vec<AggregatorState>,
    tasks: Vec<TaskState>,
    running: BTreeMap<Epoch, Grant>,
    /// Tasks to be granted again, before any other.
    to_grant_again: VecDeque<usize>,
    /// How many tasks an aggregator runs at once.
    max_running: usize,
    last_epoch: Epoch,
    /// The seconds that each finished grant took for a unit of cost, sorted.
    seconds_per_cost: Vec<f64>,
    needs: Box<dyn Fn(usize, NodeId) -> bool + Send + Sync>,
}

impl Schedule {
    /// The schedule of tasks with these `cell_stats`, of which `queues` has each aggregator's.
    pub fn of(
        cluster: &Cluster,
        cell_stats: &[&CellStats],
        queues: Vec<Vec<usize>>,
        last_epoch: Epoch,
    ) -> Self {
        let group = cluster.group_bytes();
        let cost: Vec<_> = cell_stats.iter().map(|stats| stats.cost().max(group / 2)).collect();
        let usual = cost.iter().sum::<u64>() / cost.len().max(1) as u64;
        // Enough tasks at once to fill an aggregator's windows, and to hide the start of each.
        let least = cluster.traits.least_running.min(MAX_RUNNING);
        let max_running = (8 * group).div_ceil(usual.max(1)).clamp(least, MAX_RUNNING) as usize;
        Self::new(&cost, queues, max_running, last_epoch)
    }

    /// `cost` has the size of each task, and `queues` the numbers of each aggregator's tasks.
    pub fn new(
        cost: &[u64],
        queues: Vec<Vec<usize>>,
        max_running: usize,
        last_epoch: Epoch,
    ) -> Self {
        let aggregator =
            |queue: Vec<_>| AggregatorState { queue: queue.into(), ..AggregatorState::default() };
        Self {
            tasks: cost
                .iter()
                .map(|cost| TaskState { cost: (*cost).max(1), ..TaskState::default() })
                .collect(),
            aggregators: queues.into_iter().map(aggregator).collect(),
            running: BTreeMap::new(),
            to_grant_again: VecDeque::new(),
            max_running,
            last_epoch,
            seconds_per_cost: Vec::new(),
            needs: Box::new(|_, _| true),
        }
    }

    /// Tells the schedule whether a task `needs` a node. Otherwise every task is taken to need every node.
    pub fn with_needs(self, needs: impl Fn(usize, NodeId) -> bool + Send + Sync + 'static) -> Self {
        Self { needs: Box::new(needs), ..self }
    }

    /// Gives `task` to `aggregator`, and to no other unless that one fails or loses a race.
    pub fn pin(&mut self, task: usize, aggregator: usize) {
        self.tasks[task].is_pinned = true;
        self.aggregators[aggregator].queue.push_back(task);
    }

    /// Whether every task is done.
    pub fn is_done(&self) -> bool {
        self.seconds_per_cost.len() == self.tasks.len()
    }

    /// The highest epoch given so far.
    pub fn last_epoch(&self) -> Epoch {
        self.last_epoch
    }

    /// The next grant to make. Call it until there is none, after every event.
    pub fn grant(&mut self, now: Duration) -> Option<Grant> {
        let (aggregator, task) = self.choose(now)?;
        self.last_epoch.0 += 1;
        let grant = Grant { epoch: self.last_epoch, task, aggregator, since: now };
        let unreachable = &mut self.aggregators[aggregator].unreachable;
        if unreachable.any(|node| (self.needs)(task, node)) {
            unreachable.trial = Some(grant.epoch);
        }
        self.aggregators[aggregator].running += 1;
        self.tasks[task].running += 1;
        self.running.insert(grant.epoch, grant);
        Some(grant)
    }

    fn choose(&mut self, now: Duration) -> Option<(usize, usize)> {
        let ready: Vec<_> = self.ready(now).collect();
        let first_for = |aggregator: usize, queue: &VecDeque<usize>| {
            let may_take = |task: &usize| self.may_take(aggregator, *task, now);
            Some((aggregator, queue.iter().take(LOOKAHEAD).position(may_take)?))
        };
        if let Some((aggregator, at)) =
            ready.iter().find_map(|w| first_for(*w, &self.to_grant_again))
        {
            return Some((aggregator, self.to_grant_again.remove(at)?));
        }
        if let Some((aggregator, at)) =
            ready.iter().find_map(|w| first_for(*w, &self.aggregators[*w].queue))
        {
            return Some((aggregator, self.aggregators[aggregator].queue.remove(at)?));
        }
        if let Some((taker, giver, at)) = self.choose_to_steal(&ready, now) {
            return Some((taker, self.aggregators[giver].queue.remove(at)?));
        }
        let mut idle = ready
            .into_iter()
            .filter(|aggregator| self.aggregators[*aggregator].running == 0)
            .peekable();
        idle.peek()?;
        let late: Vec<_> = self.running.values().filter(|grant| self.due(grant) <= now).collect();
        idle.find_map(|aggregator| {
            let grant = late
                .iter()
                .take(LOOKAHEAD)
                .find(|grant| self.may_take(aggregator, grant.task, now))?;
            Some((aggregator, grant.task))
        })
    }

    /// One of the `ready` aggregators, another whose queue it can take from, and the place in that queue.
    fn choose_to_steal(&self, ready: &[usize], now: Duration) -> Option<(usize, usize, usize)> {
        ready.first()?;
        let can_give = |(_, aggregator): &(usize, &AggregatorState)| {
            let tail = aggregator.queue.back();
            tail.is_some_and(|task| aggregator.recent_failures > 0 || !self.tasks[*task].is_pinned)
        };
        let mut givers: Vec<_> = self.aggregators.iter().enumerate().filter(can_give).collect();
        givers.sort_by_key(|(_, aggregator)| (aggregator.recent_failures, aggregator.queue.len()));
        ready.iter().find_map(|&taker| {
            let mut givers = givers.iter().rev().take(LOOKAHEAD);
            givers.find_map(|(giver, AggregatorState { queue, .. })| {
                let tail = queue.len() - 1;
                self.may_take(taker, queue[tail], now).then_some((taker, *giver, tail))
            })
        })
    }

    fn may_take(&self, aggregator: usize, task: usize, now: Duration) -> bool {
        self.aggregators[aggregator].unreachable.allows(|node| (self.needs)(task, node), now)
    }

    /// The aggregators that can take a task, the most trusted and least busy first. One that has
    /// failed gets one task at a time, until it has finished one. A trial of an unreachable node is extra.
    fn ready(&self, now: Duration) -> impl Iterator<Item = usize> + use<> {
        let has_room = |aggregator: &AggregatorState| match aggregator.recent_failures {
            0 => {
                aggregator.running
                    < self.max_running + usize::from(aggregator.unreachable.trial.is_some())
            }
            _ => aggregator.running == 0,
        };
        let mut ready: Vec<_> = (self.aggregators.iter().enumerate())
            .filter(|(_, aggregator)| aggregator.rests_until <= now && has_room(aggregator))
            .map(|(index, aggregator)| {
                (
                    aggregator.recent_failures,
                    !aggregator.unreachable.is_empty(),
                    aggregator.running,
                    index,
                )
            })
            .collect();
        ready.sort_unstable();
        ready.into_iter().map(|(.., index)| index)
    }

    /// When a grant should get a rival. Each further rival takes four times as long to come.
    fn due(&self, grant: &Grant) -> Duration {
        let TaskState { cost, running, is_pinned, .. } = self.tasks[grant.task];
        let usual = self
            .seconds_per_cost
            .get(self.seconds_per_cost.len() / 2)
            .map(|pace| pace * cost as f64);
        let wait = usual.map_or(timeouts::FIRST_TASK_OVERDUE, |usual| {
            Duration::from_secs_f64(usual * OVERDUE) + timeouts::TASK_GRACE
        });
        let wait = if is_pinned { wait * PINNED_OVERDUE } else { wait };
        grant.since + wait * 4u32.pow((running - 1).min(8))
    }

    /// The grants that are running, the oldest first.
    pub fn running(&self) -> impl ExactSizeIterator<Item = &Grant> {
        self.running.values()
    }

    /// When [`Self::grant`] might have something new to give, if nothing else happens first.
    pub fn next_wake(&self, now: Duration) -> Option<Duration> {
        let rested = self
            .aggregators
            .iter()
            .flat_map(|aggregator| aggregator.unreachable.rests().chain([aggregator.rests_until]));
        let due = self.running.values().map(|grant| self.due(grant));
        rested.chain(due).filter(|time| *time > now).min()
    }

    fn end(&mut self, epoch: Epoch) -> Option<Grant> {
        let grant = self.running.remove(&epoch)?;
        self.aggregators[grant.aggregator].running -= 1;
        self.aggregators[grant.aggregator].unreachable.trial.take_if(|trial| *trial == epoch);
        self.tasks[grant.task].running -= 1;
        Some(grant)
    }

    fn revoke(&mut self, epoch: Epoch) -> Option<Grant> {
        let grant = self.end(epoch)?;
        self.tasks[grant.task].fencing += 1;
        Some(grant)
    }

    /// A grant has done its task. Gives its rivals, which the caller must withdraw and fence; or
    /// `None` if it had been revoked, in which case its result must be ignored.
    pub fn finished(&mut self, epoch: Epoch, now: Duration) -> Option<Vec<Grant>> {
        let grant = self.end(epoch)?;
        self.tasks[grant.task].done = true;
        self.aggregators[grant.aggregator].recent_failures = 0;
        self.aggregators[grant.aggregator]
            .unreachable
            .remove(|node| (self.needs)(grant.task, node));
        let pace = (now - grant.since).as_secs_f64() / self.tasks[grant.task].cost as f64;
        self.seconds_per_cost
            .insert(self.seconds_per_cost.partition_point(|other| *other < pace), pace);
        let rivals = self.revoke_all(|other| other.task == grant.task);
        for overtaken in rivals.iter().filter(|rival| rival.epoch < epoch) {
            self.aggregators[overtaken.aggregator].recent_failures += 1;
        }
        Some(rivals)
    }

    /// A grant has failed. Gives all its aggregator's grants, which the caller must withdraw and fence.
    pub fn failed(&mut self, epoch: Epoch, now: Duration) -> Vec<Grant> {
        let Some(&Grant { aggregator, .. }) = self.running.get(&epoch) else { return Vec::new() };
        self.back_off(aggregator, now);
        self.revoke_all(|grant| grant.aggregator == aggregator)
    }

    /// A grant has failed because its aggregator could not reach `node`. Gives only that grant, which
    /// the caller must withdraw and fence.
    pub fn could_not_reach(&mut self, epoch: Epoch, node: NodeId, now: Duration) -> Vec<Grant> {
        match self.running.get(&epoch) {
            Some(&Grant { aggregator, task, .. }) if (self.needs)(task, node) => {
                self.aggregators[aggregator].unreachable.add(node, now);
                self.revoke(epoch).into_iter().collect()
            }
            _ => self.failed(epoch, now),
        }
    }

    /// A grant has failed because its aggregator is busy. Gives only that grant, which the caller must
    /// withdraw and fence: if the others were revoked too, a crowded aggregator might finish none.
    pub fn turned_away(&mut self, epoch: Epoch, now: Duration) -> Vec<Grant> {
        let Some(grant) = self.revoke(epoch) else { return Vec::new() };
        // Grants that were made together are turned away together, and count once.
        if self.aggregators[grant.aggregator].rests_until <= now {
            self.back_off(grant.aggregator, now);
        }
        vec![grant]
    }

    /// Gives an aggregator no task for a while, and then one at a time until it has finished one.
    pub fn back_off(&mut self, aggregator: usize, now: Duration) {
        let aggregator = &mut self.aggregators[aggregator];
        aggregator.rests_until = now + rest_after(aggregator.recent_failures);
        aggregator.recent_failures += 1;
    }

    fn revoke_all(&mut self, which: impl Fn(&Grant) -> bool) -> Vec<Grant> {
        let epochs: Vec<_> = self.running.values().filter(|g| which(g)).map(|g| g.epoch).collect();
        epochs.into_iter().filter_map(|epoch| self.revoke(epoch)).collect()
    }

    /// A revoked grant is now fenced, so that its task can be granted again.
    pub fn fenced(&mut self, grant: Grant) {
        let task = &mut self.tasks[grant.task];
        task.fencing -= 1;
        if !task.done && task.running == 0 && task.fencing == 0 {
            self.to_grant_again.push_back(grant.task);
        }
    }
}

#[cfg(test)]
mod tests;
