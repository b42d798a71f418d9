//! Which aggregator runs which task, from moment to moment.
//!
//! - Every grant has a new epoch, and a task counts as done by exactly one grant.
//! - A failed grant is fenced before its task is granted again.
//! - An aggregator that fails loses all its grants. One that only cannot reach a node loses those that
//!   need the node, and goes on with other tasks ([`UnreachableNodes`]).
//! - An aggregator with nothing left takes the tail of the longest queue, unless that task is pinned and
//!   its aggregator is trusted. Otherwise it races a grant that is overdue, and the loser is fenced.
//! - A long grant is overdue only once it has stopped moving bytes: see `progress`.
//! - Tasks that each have the bytes of one node go by what that node has left: see `sources`.
//! - Tasks may be added while others run: see `rounds`.
//!
//! Dead, paused, cut-off and slow aggregators therefore all cost time and nothing else.

mod advancing;
mod candidates;
mod progress;
mod rounds;
mod sources;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use self::candidates::{Candidates, Giver, Standing, Taker};
use self::progress::Progress;
use self::rounds::Rounds;
use self::sources::Sources;
use super::census::CellStats;
use super::unreachable::{UnreachableNodes, rest_after};
use crate::{Cluster, Epoch, NodeId, timeouts};

/// A grant is overdue after this many times what its cost usually takes, plus a short grace.
const OVERDUE: f64 = 2.0;
/// A pinned grant gets this many times as long. A rival would have to fetch the same bytes from the
/// same node. That slows the node further, and helps only if its path to the servers is what is slow.
const PINNED_OVERDUE: u32 = 4;
/// A task says nothing of the pace of one that is over this many times larger. It may have ended in a cache.
pub(crate) const COMPARABLE_SIZES: u64 = 8;
/// The most tasks that an aggregator has memory for at once.
const MAX_RUNNING: u64 = 6;
/// How far an aggregator looks into a queue for a task that needs no node which it cannot reach.
const LOOKAHEAD: usize = 256;
/// With more running grants than this, their deadlines follow the usual pace only in steps.
const FEW_GRANTS: usize = 64;
/// Such a step is a change by this part.
const PACE_STEP: f64 = 1.0 / 16.0;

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
    /// How many of those are errands.
    errands: usize,
    /// Errors and lost races since its last success. It is *trusted* while there are none.
    recent_failures: u32,
    rests_until: Duration,
    /// See [`Schedule::set_quiet`].
    is_quiet: bool,
    unreachable: UnreachableNodes,
    standing: Standing,
}

#[derive(Debug, Clone, Copy, Default)]
struct TaskState {
    cost: u64,
    done: bool,
    is_pinned: bool,
    is_errand: bool,
    /// Only a task that has been [added](Schedule::add) has one.
    round: Option<usize>,
    running: u32,
    /// Grants that have failed, and are not yet fenced.
    fencing: u32,
    /// The aggregator that is to begin it again, if its last grant was [restarted](Schedule::restart).
    returns_to: Option<usize>,
}

/// The grants of one list of tasks, until all are done.
pub struct Schedule {
    aggregators: Vec<AggregatorState>,
    tasks: Vec<TaskState>,
    /// How many of those are done.
    done: usize,
    running: BTreeMap<Epoch, Grant>,
    /// Tasks to be granted again, before any other.
    to_grant_again: VecDeque<usize>,
    /// How many tasks an aggregator runs at once.
    max_running: usize,
    last_epoch: Epoch,
    /// What a race costs beyond its own work. A grant is overdue so much later.
    race_cost: Duration,
    /// The seconds that each finished grant took for a unit of cost, sorted.
    seconds_per_cost: Vec<f64>,
    /// The median of those, as it was when `deadlines` were last worked out anew.
    usual_pace: Option<f64>,
    /// The cost of the largest finished task, and its pace.
    largest_done: (u64, f64),
    /// Of the running grants that have been asked about.
    progress: BTreeMap<Epoch, Progress>,
    /// When each running grant is due to get a rival.
    deadlines: BTreeSet<(Duration, Epoch)>,
    /// The running grants by their tasks, each with its deadline.
    by_task: BTreeMap<(usize, Epoch), Duration>,
    /// Whoever changes an aggregator's state must then [`Self::relist`] it.
    candidates: Candidates,
    sources: Sources,
    rounds: Rounds,
    /// When an aggregator's rest ends, or its rest from some node.
    rests: BTreeSet<(Duration, usize)>,
    /// The time up to which rests have been ended.
    rested_until: Duration,
    needs: Box<dyn Fn(usize, NodeId) -> bool + Send + Sync>,
}

fn cost_of(cluster: &Cluster, stats: &CellStats) -> u64 {
    stats.cost().max(cluster.group_bytes() / 2)
}

/// Enough tasks of this `cost` at once to fill an aggregator's windows, and to hide the start of each.
fn room_for(cluster: &Cluster, cost: u64) -> usize {
    let least = cluster.traits.least_running.min(MAX_RUNNING);
    (8 * cluster.group_bytes()).div_ceil(cost.max(1)).clamp(least, MAX_RUNNING) as usize
}

impl Schedule {
    /// The schedule of tasks with these `cell_stats`, of which `queues` has each aggregator's.
    pub fn of(
        cluster: &Cluster,
        cell_stats: &[&CellStats],
        queues: Vec<Vec<usize>>,
        last_epoch: Epoch,
    ) -> Self {
        let cost: Vec<_> = cell_stats.iter().map(|stats| cost_of(cluster, stats)).collect();
        let usual = cost.iter().sum::<u64>() / cost.len().max(1) as u64;
        Self::new(&cost, queues, room_for(cluster, usual), last_epoch)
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
        let mut schedule = Self {
            tasks: cost
                .iter()
                .map(|cost| TaskState { cost: (*cost).max(1), ..TaskState::default() })
                .collect(),
            aggregators: queues.into_iter().map(aggregator).collect(),
            done: 0,
            running: BTreeMap::new(),
            to_grant_again: VecDeque::new(),
            max_running,
            last_epoch,
            race_cost: Duration::ZERO,
            seconds_per_cost: Vec::new(),
            usual_pace: None,
            largest_done: (0, 0.0),
            progress: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            by_task: BTreeMap::new(),
            candidates: Candidates::default(),
            sources: Sources::default(),
            rounds: Rounds::default(),
            rests: BTreeSet::new(),
            rested_until: Duration::ZERO,
            needs: Box::new(|_, _| true),
        };
        (0..schedule.aggregators.len()).for_each(|aggregator| schedule.relist(aggregator));
        schedule
    }

    /// Tells the schedule whether a task `needs` a node. Otherwise every task is taken to need every node.
    pub fn with_needs(self, needs: impl Fn(usize, NodeId) -> bool + Send + Sync + 'static) -> Self {
        Self { needs: Box::new(needs), ..self }
    }

    /// Tells the schedule that any race adds `cost` to the call. None begins until so much has been lost anyway.
    pub fn with_race_cost(self, cost: Duration) -> Self {
        Self { race_cost: cost, ..self }
    }

    /// Lets each aggregator run as many tasks at once as it has memory for.
    pub fn run_most(&mut self) {
        self.max_running = MAX_RUNNING as usize;
    }

    /// Gives `task` to `aggregator`, and to no other unless that one fails or loses a race.
    pub fn pin(&mut self, task: usize, aggregator: usize) {
        self.tasks[task].is_pinned = true;
        self.aggregators[aggregator].queue.push_back(task);
        self.relist(aggregator);
    }

    /// Whether `task` has been [pinned](Self::pin).
    pub fn is_pinned(&self, task: usize) -> bool {
        self.tasks[task].is_pinned
    }

    /// Whether every task is done.
    pub fn is_done(&self) -> bool {
        self.done == self.tasks.len()
    }

    /// The highest epoch given so far.
    pub fn last_epoch(&self) -> Epoch {
        self.last_epoch
    }

    /// An epoch for work that the caller grants by itself.
    pub fn take_epoch(&mut self) -> Epoch {
        self.last_epoch.0 += 1;
        self.last_epoch
    }

    /// The trusted aggregators that run nothing, and could take a task.
    pub fn idle(&self) -> impl Iterator<Item = usize> {
        let trusted = self.candidates.idle.iter().filter(|taker| taker.recent_failures == 0);
        trusted.map(|taker| taker.aggregator)
    }

    /// The next grant to make. Call it until there is none, after every event.
    pub fn grant(&mut self, now: Duration) -> Option<Grant> {
        let (aggregator, task) = self.choose(now)?;
        let grant = Grant { epoch: self.take_epoch(), task, aggregator, since: now };
        let unreachable = &mut self.aggregators[aggregator].unreachable;
        if unreachable.any(|node| (self.needs)(task, node)) {
            unreachable.trial = Some(grant.epoch);
        }
        self.aggregators[aggregator].running += 1;
        self.aggregators[aggregator].errands += usize::from(self.tasks[task].is_errand);
        self.tasks[task].running += 1;
        self.running.insert(grant.epoch, grant);
        self.sources.granted(grant, self.tasks[task].cost);
        self.relist(aggregator);
        self.set_deadline(grant.epoch);
        self.grants_of(task).into_iter().for_each(|epoch| self.set_deadline(epoch));
        Some(grant)
    }

    fn choose(&mut self, now: Duration) -> Option<(usize, usize)> {
        self.end_rests(now);
        if let Some(errand) = self.choose_errand(now) {
            return Some(errand);
        }
        let first_for = |taker: &Taker, queue: &VecDeque<usize>| {
            let may_take = |task: &usize| self.may_take(taker.aggregator, *task, now);
            Some((taker.aggregator, queue.iter().take(LOOKAHEAD).position(may_take)?))
        };
        let Candidates { takers, with_own_tasks, .. } = &self.candidates;
        if !self.to_grant_again.is_empty()
            && let Some((aggregator, at)) =
                takers.iter().find_map(|taker| first_for(taker, &self.to_grant_again))
        {
            return Some((aggregator, self.to_grant_again.remove(at)?));
        }
        let own_or_help = |&Taker { aggregator: taker, .. }: &Taker| {
            let own = self.next_own_task(taker, now)?;
            Some((taker, self.more_urgent(taker, Some(own), now).unwrap_or((own, taker))))
        };
        let chosen = with_own_tasks.iter().find_map(own_or_help);
        let Some((taker, (task, giver))) = chosen.or_else(|| self.choose_to_steal(now)) else {
            return self.choose_to_race(now);
        };
        let queue = &mut self.aggregators[giver].queue;
        let is_last = queue.back() == Some(&task);
        queue.remove(if is_last {
            queue.len() - 1
        } else {
            queue.iter().position(|it| *it == task)?
        });
        self.dequeued(task, giver);
        self.relist(giver);
        Some((taker, task))
    }

    /// A task that `taker` should do before its `own` next one, if it has any, and the aggregator that has it.
    fn more_urgent(
        &self,
        taker: usize,
        own: Option<usize>,
        now: Duration,
    ) -> Option<(usize, usize)> {
        self.task_left_behind(taker, own, now).or_else(|| self.task_to_help_with(taker, own, now))
    }

    fn next_own_task(&self, aggregator: usize, now: Duration) -> Option<usize> {
        let queued = self.aggregators[aggregator].queue.iter().take(LOOKAHEAD).copied();
        let mut allowed = queued.filter(|task| self.may_take(aggregator, *task, now));
        match self.sources.is_empty() {
            true => allowed.next(),
            false => allowed
                .min_by_key(|task| self.sources.rank(*task, self.tasks[*task].round, aggregator)),
        }
    }

    /// An aggregator with room, a task that it can take, and the aggregator in whose queue that is.
    fn choose_to_steal(&self, now: Duration) -> Option<(usize, (usize, usize))> {
        let Candidates { takers, givers, .. } = &self.candidates;
        givers.first()?;
        takers.iter().find_map(|&Taker { aggregator: taker, .. }| {
            let tail = |&Giver { aggregator: giver, .. }: &Giver| {
                let tail = *self.aggregators[giver].queue.back()?;
                (!self.sources.is_crowded(tail) && self.may_take(taker, tail, now))
                    .then_some((tail, giver))
            };
            let any_tail = || givers.iter().rev().take(LOOKAHEAD).find_map(tail);
            Some((taker, self.more_urgent(taker, None, now).or_else(any_tail)?))
        })
    }

    /// An idle aggregator, and a task of which a grant is overdue.
    fn choose_to_race(&self, now: Duration) -> Option<(usize, usize)> {
        self.candidates.idle.first()?;
        let late = self.deadlines.iter().take_while(|(due, _)| *due <= now).take(LOOKAHEAD);
        let late: BTreeSet<_> = late.map(|(_, epoch)| epoch).collect();
        late.first()?;
        self.candidates.idle.iter().find_map(|&Taker { aggregator, .. }| {
            let mut tasks = late.iter().map(|epoch| self.running[epoch].task);
            Some((aggregator, tasks.find(|task| self.may_take(aggregator, *task, now))?))
        })
    }

    fn may_take(&self, aggregator: usize, task: usize, now: Duration) -> bool {
        self.aggregators[aggregator].unreachable.allows(|node| (self.needs)(task, node), now)
    }

    fn end_rests(&mut self, now: Duration) {
        self.rested_until = now;
        while let Some(&(until, aggregator)) = self.rests.first()
            && until <= now
        {
            self.rests.pop_first();
            self.relist(aggregator);
        }
    }

    /// Brings the place of `aggregator` among the candidates up to date. One that has failed gets one task
    /// at a time, until it has finished one. A trial of an unreachable node is extra, and so is one errand.
    fn relist(&mut self, aggregator: usize) {
        let state = &mut self.aggregators[aggregator];
        let AggregatorState { recent_failures, running, .. } = *state;
        let room = match recent_failures {
            0 => {
                self.max_running
                    + state.errands.min(1)
                    + usize::from(state.unreachable.trial.is_some())
            }
            _ => 1,
        };
        let can_take = state.rests_until <= self.rested_until && running < room && !state.is_quiet;
        let may_move = |task: &usize| recent_failures > 0 || !self.tasks[*task].is_pinned;
        let can_give = state.queue.back().is_some_and(may_move);
        let has_unreachable_nodes = !state.unreachable.is_empty();
        let taker = Taker { recent_failures, has_unreachable_nodes, running, aggregator };
        let giver = Giver { recent_failures, queued: state.queue.len(), aggregator };
        let standing = Standing {
            taker: can_take.then_some(taker),
            giver: can_give.then_some(giver),
            has_queued_tasks: !state.queue.is_empty(),
        };
        self.candidates.replace(std::mem::replace(&mut state.standing, standing), standing);
    }

    /// When a grant should get a rival. Each further rival takes four times as long to come.
    fn due(&self, grant: &Grant) -> Duration {
        let TaskState { cost, running, is_pinned, is_errand, round, .. } = self.tasks[grant.task];
        if running == 1 && self.aggregators[grant.aggregator].is_quiet {
            return grant.since;
        }
        let usual = self.usual_pace.unwrap_or_default();
        // Most nodes may have next to nothing.
        let pace = if is_pinned { usual.max(self.largest_done.1) } else { usual };
        let pace = pace.max(self.sources.pace_of_others(grant).unwrap_or_default());
        let wait = Duration::from_secs_f64(pace * cost as f64 * OVERDUE) + timeouts::TASK_GRACE;
        let wait = if self.knows_pace_of(grant.task) {
            wait
        } else {
            wait.max(timeouts::FIRST_TASK_OVERDUE)
        };
        // A rival is of as little use to a node that reads for itself as to one that saves its own bytes.
        let is_own =
            is_pinned || round.is_some() && self.sources.is_at_home(grant.task, grant.aggregator);
        let wait = if is_own { wait * PINNED_OVERDUE } else { wait };
        // An errand that is late waits for a page or a first link, as its rival would.
        let wait = if is_errand { wait + timeouts::FIRST_TASK_OVERDUE } else { wait };
        let progress =
            self.progress.get(&grant.epoch).filter(|_| self.goes_by_progress(grant.task));
        let awaited_until = progress.map(|progress| progress.awaited_until).unwrap_or_default();
        let since = grant.since.max(self.last_move_of(grant.task));
        awaited_until.max(since + self.race_cost + wait * 4u32.pow((running - 1).min(8)))
    }

    fn knows_pace_of(&self, task: usize) -> bool {
        self.tasks[task].cost <= self.largest_done.0.saturating_mul(COMPARABLE_SIZES)
    }

    fn set_deadline(&mut self, epoch: Epoch) {
        let grant = self.running[&epoch];
        let due = self.due(&grant);
        if let Some(old) = self.by_task.insert((grant.task, epoch), due) {
            self.deadlines.remove(&(old, epoch));
        }
        self.deadlines.insert((due, epoch));
    }

    /// The running grants of `task`, the oldest first.
    fn grants_of(&self, task: usize) -> Vec<Epoch> {
        let own = self.by_task.range((task, Epoch(0))..(task + 1, Epoch(0)));
        own.map(|((_, epoch), _)| *epoch).collect()
    }

    /// Counts a grant that `took` so long.
    fn note_pace(&mut self, grant: Grant, took: Duration) {
        let cost = self.tasks[grant.task].cost;
        let pace = took.as_secs_f64() / cost as f64;
        self.sources.finished(grant, pace).iter().for_each(|other| self.set_deadline(other.epoch));
        let is_much_larger = cost / 2 > self.largest_done.0;
        if cost > self.largest_done.0 {
            self.largest_done = (cost, pace);
        }
        let place = self.seconds_per_cost.partition_point(|other| *other < pace);
        self.seconds_per_cost.insert(place, pace);
        let median = self.seconds_per_cost[self.seconds_per_cost.len() / 2];
        let is_near = |usual: f64| (median - usual).abs() <= usual * PACE_STEP;
        if self.running.len() > FEW_GRANTS
            && self.usual_pace.is_some_and(is_near)
            && !is_much_larger
        {
            return;
        }
        self.usual_pace = Some(median);
        self.set_all_deadlines();
    }

    fn set_all_deadlines(&mut self) {
        let epochs: Vec<_> = self.running.keys().copied().collect();
        epochs.into_iter().for_each(|epoch| self.set_deadline(epoch));
    }

    /// The grants that are running, the oldest first.
    pub fn running(&self) -> impl ExactSizeIterator<Item = &Grant> {
        self.running.values()
    }

    /// When [`Self::grant`] might have something new to give, if nothing else happens first.
    pub fn next_wake(&self, now: Duration) -> Option<Duration> {
        let soon = now + Duration::from_nanos(1);
        let rested = self.rests.range((soon, 0)..).next().map(|(until, _)| *until);
        let due = self.deadlines.range((soon, Epoch(0))..).next().map(|(due, _)| *due);
        rested.into_iter().chain(due).min()
    }

    fn end(&mut self, epoch: Epoch) -> Option<Grant> {
        let grant = self.running.remove(&epoch)?;
        self.progress.remove(&epoch);
        self.sources.ended(grant);
        self.aggregators[grant.aggregator].running -= 1;
        self.aggregators[grant.aggregator].errands -= usize::from(self.tasks[grant.task].is_errand);
        self.aggregators[grant.aggregator].unreachable.trial.take_if(|trial| *trial == epoch);
        self.tasks[grant.task].running -= 1;
        self.relist(grant.aggregator);
        if let Some(due) = self.by_task.remove(&(grant.task, epoch)) {
            self.deadlines.remove(&(due, epoch));
        }
        self.grants_of(grant.task).into_iter().for_each(|rival| self.set_deadline(rival));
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
        self.done += 1;
        if !self.tasks[grant.task].is_errand {
            self.note_pace(grant, now.saturating_sub(grant.since));
        }
        Some(self.succeeded(grant))
    }

    /// Trusts the aggregator of `grant`, which has ended, and revokes its rivals.
    fn succeeded(&mut self, grant: Grant) -> Vec<Grant> {
        self.aggregators[grant.aggregator].recent_failures = 0;
        self.aggregators[grant.aggregator]
            .unreachable
            .remove(|node| (self.needs)(grant.task, node));
        self.relist(grant.aggregator);
        let rivals = self.revoke_all(self.grants_of(grant.task));
        for overtaken in rivals.iter().filter(|rival| rival.epoch < grant.epoch) {
            self.aggregators[overtaken.aggregator].recent_failures += 1;
            self.relist(overtaken.aggregator);
        }
        rivals
    }

    /// A grant has failed. Gives all its aggregator's grants, which the caller must withdraw and fence.
    pub fn failed(&mut self, epoch: Epoch, now: Duration) -> Vec<Grant> {
        let Some(&Grant { aggregator, .. }) = self.running.get(&epoch) else { return Vec::new() };
        self.back_off(aggregator, now);
        let own = self.running.values().filter(|grant| grant.aggregator == aggregator);
        self.revoke_all(own.map(|grant| grant.epoch).collect())
    }

    /// A grant has failed because its aggregator could not reach `node`. Gives only that grant, which
    /// the caller must withdraw and fence.
    pub fn could_not_reach(&mut self, epoch: Epoch, node: NodeId, now: Duration) -> Vec<Grant> {
        match self.running.get(&epoch) {
            Some(&Grant { aggregator, task, since, .. }) if (self.needs)(task, node) => {
                let until = self.aggregators[aggregator].unreachable.add(node, since, now);
                self.rests.insert((until, aggregator));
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

    /// A grant is to begin again, through no fault of its aggregator, which is first in line for the
    /// task. Gives that grant, which the caller must withdraw and fence.
    pub fn restart(&mut self, epoch: Epoch) -> Option<Grant> {
        let grant = self.revoke(epoch)?;
        self.tasks[grant.task].returns_to = Some(grant.aggregator);
        Some(grant)
    }

    /// Gives an aggregator no task for a while, and then one at a time until it has finished one.
    pub fn back_off(&mut self, aggregator: usize, now: Duration) {
        let state = &mut self.aggregators[aggregator];
        let until = now + rest_after(state.recent_failures);
        state.recent_failures += 1;
        self.rest(aggregator, until);
    }

    /// Gives an aggregator no task `until` then. Others take those in its queue that are not pinned.
    pub fn rest(&mut self, aggregator: usize, until: Duration) {
        self.aggregators[aggregator].rests_until = until;
        self.rests.insert((until, aggregator));
        self.relist(aggregator);
    }

    /// Says which aggregators do not answer just now. They get no task, and their grants are overdue. That
    /// holds only while another is trusted, since a quiet one may be the only one that can do the work.
    pub fn set_quiet(&mut self, is_quiet: impl Fn(usize) -> bool) {
        let all = 0..self.aggregators.len();
        let can_do_without = all
            .clone()
            .any(|other| !is_quiet(other) && self.aggregators[other].recent_failures == 0);
        for aggregator in all {
            let is_quiet = can_do_without && is_quiet(aggregator);
            if std::mem::replace(&mut self.aggregators[aggregator].is_quiet, is_quiet) != is_quiet {
                self.relist(aggregator);
                let own = self.running.values().filter(|grant| grant.aggregator == aggregator);
                let own = Vec::from_iter(own.map(|grant| grant.epoch));
                own.into_iter().for_each(|epoch| self.set_deadline(epoch));
            }
        }
    }

    /// The running grants whose tasks have an older one.
    pub fn rivals(&self) -> Vec<Epoch> {
        let pairs = self.by_task.keys().zip(self.by_task.keys().skip(1));
        pairs.filter(|(older, newer)| older.0 == newer.0).map(|(_, newer)| newer.1).collect()
    }

    /// The store has no room for races. Gives all rivals, which the caller must withdraw and fence. From now on
    /// a race has at least this [`cost`](Self::with_race_cost).
    pub fn end_races(&mut self, cost: Duration) -> Vec<Grant> {
        self.race_cost = self.race_cost.max(cost);
        self.set_all_deadlines();
        self.revoke_all(self.rivals())
    }

    fn revoke_all(&mut self, epochs: Vec<Epoch>) -> Vec<Grant> {
        epochs.into_iter().filter_map(|epoch| self.revoke(epoch)).collect()
    }

    /// A revoked grant is now fenced, so that its task can be granted again.
    pub fn fenced(&mut self, grant: Grant) {
        let task = &mut self.tasks[grant.task];
        task.fencing -= 1;
        if !task.done && task.running == 0 && task.fencing == 0 {
            match task.returns_to.take() {
                Some(aggregator) => {
                    self.aggregators[aggregator].queue.push_front(grant.task);
                    self.relist(aggregator);
                }
                None => self.to_grant_again.push_back(grant.task),
            }
        }
    }
}

#[cfg(test)]
mod tests;
