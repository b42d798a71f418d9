//! The *tail* of a save, in which a few slow nodes still send. The aggregators that are idle then rebuild
//! what has been written to a server that is lost.
//!
//! - Nothing depends on such an *early* rebuild. It is tried once, and given up when the save's last task ends.
//!   Making durable then finds whatever is left.
//! - A copy takes its segment's place before there is a manifest, so it is sealed and confirmed like any other.
//! - It asks nothing of a node that still sends.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use sheaf_core::durable::copy_of;
use sheaf_core::image::{LostParts, Part, Segment};
use sheaf_core::message::aggregator::{AggregatorError, Done, RunTask, Task};
use sheaf_core::plan::{Grant, Senders};
use sheaf_core::{Epoch, NodeId, ObjectId, ServerId, SheafError, timeouts};

use super::Dispatch;
use super::losses::{self, Losses};
use crate::attempt::Attempt;
use crate::events;
use crate::task::PlannedTask;

/// An aggregator runs so many early rebuilds at once, which leaves it room for a slow node's next task.
const REBUILDS_AT_ONCE: usize = 3;
/// The servers must have so many times the room that the save still needs with its early rebuilds. A server that
/// comes back would otherwise have cost the save its room.
const SPARE_ROOM: u64 = 2;

/// What a dispatch keeps for its tail. It is empty unless several nodes save their own bytes to servers.
#[derive(Default)]
pub struct Tail<'a> {
    senders: Senders,
    /// The aggregator that has done each task.
    writers: BTreeMap<usize, usize>,
    watch: Option<BoxStream<'a, Losses>>,
    lost: BTreeSet<ServerId>,
    /// The segments that are yet to be rebuilt, by the aggregators that wrote them.
    queues: BTreeMap<usize, Vec<Degraded>>,
    tried: BTreeSet<ObjectId>,
    /// The epochs of the early rebuilds that each aggregator runs.
    running: BTreeMap<usize, BTreeSet<Epoch>>,
    answers: FuturesUnordered<BoxFuture<'a, News>>,
}

/// A segment that has a part on a lost server, and the task that wrote it.
pub struct Degraded {
    task: usize,
    sender: Option<NodeId>,
    segment: Arc<Segment>,
}

pub enum News {
    Losses(Losses),
    Rebuilt {
        old: Degraded,
        aggregator: usize,
        epoch: Epoch,
        answer: Result<Done, AggregatorError>,
    },
}

/// The one node whose bytes a task saves, if there is one.
fn sender_of(task: &PlannedTask) -> Option<NodeId> {
    task.cell().and(task.stats.sole_holder())
}

impl<'a> Tail<'a> {
    pub fn of(attempt: &Attempt<'a>, tasks: &[PlannedTask]) -> Self {
        let shares = tasks.iter().filter_map(|task| Some((sender_of(task)?, task.stats.bytes)));
        let senders = Senders::new(shares);
        if attempt.context.cluster.folder.is_some() || !senders.are_several() {
            return Self::default();
        }
        let watch = losses::watch(attempt.context, attempt.policy.parity);
        Self { senders, watch: Some(watch), ..Self::default() }
    }

    /// The caller must pass this to [`Dispatch::take_news`]. Nothing is lost if the future is dropped.
    pub async fn news(&mut self) -> News {
        let Some(watch) = &mut self.watch else { return pending().await };
        tokio::select! {
            biased;
            Some(news) = self.answers.next() => news,
            Some(losses) = watch.next() => News::Losses(losses),
        }
    }

    fn has_room(&self, aggregator: usize) -> bool {
        self.running.get(&aggregator).is_none_or(|epochs| epochs.len() < REBUILDS_AT_ONCE)
    }

    /// The next segment for `aggregator`, which is one of the `idle` ones. It keeps to those that it wrote, whose
    /// nodes it knows. Once only slow nodes are left, it also takes those of aggregators that are busy with them.
    fn next_for(&mut self, aggregator: usize, idle: &BTreeSet<usize>) -> Option<Degraded> {
        let has_slow_nodes = !self.senders.slow().is_empty();
        let may_begin = |it: &Degraded| {
            has_slow_nodes || !it.sender.is_some_and(|node| self.senders.is_sending(node))
        };
        let busy = || self.queues.keys().copied().find(|writer| !idle.contains(writer));
        let writer = match self.queues.contains_key(&aggregator) {
            true => aggregator,
            false => has_slow_nodes.then(busy)??,
        };
        let queue = self.queues.get_mut(&writer)?;
        let next = queue.remove(queue.iter().position(may_begin)?);
        if queue.is_empty() {
            self.queues.remove(&writer);
        }
        Some(next)
    }
}

impl Dispatch<'_, '_> {
    /// Notes that `grant` has done its task.
    pub(super) fn note_for_tail(&mut self, grant: Grant, now: Duration) {
        if self.tail.watch.is_none() {
            return;
        }
        self.find_slow_nodes(now);
        self.tail.writers.insert(grant.task, grant.aggregator);
        if let Some(node) = sender_of(&self.tasks[grant.task]) {
            self.tail.senders.task_done(node, now.saturating_sub(self.started));
        }
    }

    fn find_slow_nodes(&mut self, now: Duration) {
        let least_lag = timeouts::slow_node(&self.attempt.context.cluster);
        self.tail.senders.find_slow(now.saturating_sub(self.started), least_lag);
    }

    /// Keeps rebuilds from the aggregators on slow nodes, for as long as the others are likely to take.
    pub(super) fn spare_slow_nodes(&mut self) {
        let Attempt { context, pool, slow_nodes, .. } = &*self.attempt;
        let is_rebuild = |planned: &PlannedTask| matches!(*planned.task, Task::Rebuild(..));
        if slow_nodes.is_empty() || !self.tasks.iter().all(is_rebuild) {
            return;
        }
        let senders =
            BTreeSet::from_iter(self.tasks.iter().filter_map(|it| it.stats.sole_holder()));
        let spared = slow_nodes - &senders;
        let until = self.started + timeouts::slow_node(&context.cluster);
        for (index, aggregator) in pool.aggregators.iter().enumerate() {
            if aggregator.home.is_some_and(|node| spared.contains(&node)) {
                self.schedule.rest(index, until);
            }
        }
    }

    pub(super) fn take_news(&mut self, news: News) -> Result<(), SheafError> {
        match news {
            News::Losses(losses) => self.queue_rebuilds(losses),
            News::Rebuilt { old, aggregator, epoch, answer } => {
                self.tail.running.entry(aggregator).or_default().remove(&epoch);
                match answer {
                    Ok(done) => self.replace(old, done)?,
                    Err(why) => {
                        tracing::debug!(segment = %old.segment.id, "an early rebuild failed: {why}");
                        self.attempt.abandon(epoch);
                    }
                }
            }
        }
        Ok(())
    }

    fn queue_rebuilds(&mut self, Losses { servers, room }: Losses) {
        self.find_slow_nodes(self.attempt.context.host.now());
        self.tail.queues.clear();
        if servers.is_empty() {
            self.tail.lost.clear();
            return;
        }
        let mut queues = BTreeMap::<_, Vec<_>>::new();
        let (mut parts, mut bytes) = (0, self.bytes_left_to_store());
        for (&task, &writer) in &self.tail.writers {
            let segments = self.results[task].iter().flatten().flat_map(|done| &done.segments);
            for segment in segments.filter(|segment| !self.tail.tried.contains(&segment.id)) {
                let lost = Vec::from_iter(parts_on(segment, &servers).map(|part| part.bytes));
                if !lost.is_empty() {
                    parts += lost.len();
                    bytes = lost.into_iter().fold(bytes, u64::saturating_add);
                    let sender = sender_of(&self.tasks[task]);
                    let degraded = Degraded { task, sender, segment: segment.clone() };
                    queues.entry(writer).or_default().push(degraded);
                }
            }
        }
        if parts == 0 || room / SPARE_ROOM < bytes {
            return;
        }
        if self.tail.lost != servers {
            events::lost_servers(self.attempt.id, parts, &servers);
        }
        (self.tail.lost, self.tail.queues) = (servers, queues);
    }

    /// What the tasks that are not done will take on the servers.
    fn bytes_left_to_store(&self) -> u64 {
        let left = self.tasks.iter().zip(&self.results).filter(|(_, result)| result.is_none());
        let bytes = left.map(|(task, _)| task.stats.bytes).fold(0, u64::saturating_add);
        let parity = self.attempt.policy.parity;
        let width = self.attempt.context.cluster.width_with(parity).max(1) as u64;
        (bytes / width).saturating_mul(width + u64::from(parity))
    }

    /// Gives early rebuilds to the aggregators for which the schedule has nothing.
    pub(super) fn begin_early_rebuilds(&mut self, now: Duration) {
        let cleanup = &self.attempt.cleanup;
        // A save that has once lacked room needs all that there is.
        if self.tail.queues.is_empty() || cleanup.is_running() || cleanup.has_run() {
            return;
        }
        let tail = self.tail.senders.tail(now.saturating_sub(self.started));
        if tail < timeouts::shortest_tail(&self.attempt.context.cluster) {
            return;
        }
        let is_on_sender = |aggregator: &usize| {
            let home = self.attempt.pool.aggregators[*aggregator].home;
            home.is_some_and(|node| self.tail.senders.is_sending(node))
        };
        let idle = BTreeSet::from_iter(self.schedule.idle().filter(|it| !is_on_sender(it)));
        for &aggregator in &idle {
            while self.tail.has_room(aggregator)
                && let Some(degraded) = self.tail.next_for(aggregator, &idle)
            {
                self.begin_rebuild(aggregator, degraded);
            }
        }
    }

    fn begin_rebuild(&mut self, aggregator: usize, old: Degraded) {
        let (save, segment) = (&self.tasks[old.task], &old.segment);
        let lost = parts_on(segment, &self.tail.lost).map(|part| (part.server, part.object));
        let lost = LostParts::from_iter(lost);
        let is_slow = old.sender.is_some_and(|node| self.tail.senders.slow().contains(&node));
        let task = match save.mending(segment, &lost).filter(|_| !is_slow) {
            Some(from_ranks) => from_ranks.task,
            None => Arc::new(Task::Rebuild(segment.clone(), lost, None)),
        };
        let epoch = self.schedule.take_epoch();
        self.attempt.last_epoch = epoch;
        let usual = self.request(Grant { epoch, task: old.task, aggregator, since: self.started });
        let request = RunTask {
            task,
            avoid: &usual.avoid | &self.tail.lost,
            restarting: &usual.restarting - &self.tail.lost,
            ..usual
        };
        self.tail.tried.insert(segment.id);
        self.tail.running.entry(aggregator).or_default().insert(epoch);
        let answer = self.attempt.pool.run_task(aggregator, request, self.attempt.retry.clone());
        let news = answer.map(move |answer| News::Rebuilt { old, aggregator, epoch, answer });
        self.tail.answers.push(news.boxed());
    }

    fn replace(&mut self, old: Degraded, done: Done) -> Result<(), SheafError> {
        let copy = copy_of(&old.segment, &done)?;
        let mut saved = self.results[old.task].iter_mut().flatten().flat_map(|it| &mut it.segments);
        if let Some(segment) = saved.find(|segment| segment.id == old.segment.id) {
            *segment = copy;
        }
        self.attempt.seals.note_sealed(&done.sealed);
        self.attempt.report.traffic += done.traffic;
        self.attempt.report.rebuilt += 1;
        Ok(())
    }

    /// Withdraws the early rebuilds that are still running.
    pub(super) fn end_tail(&mut self) {
        let Tail { running, senders, lost, .. } = std::mem::take(&mut self.tail);
        // The manifest is then written elsewhere.
        lost.into_iter().for_each(|server| self.attempt.context.servers.note_late(server));
        running.into_values().flatten().for_each(|epoch| self.attempt.abandon(epoch));
        self.attempt.slow_nodes.extend(senders.slow());
    }
}

fn parts_on<'s>(
    segment: &'s Segment,
    servers: &'s BTreeSet<ServerId>,
) -> impl Iterator<Item = &'s Part> {
    segment.parts.iter().filter(|part| servers.contains(&part.server))
}
