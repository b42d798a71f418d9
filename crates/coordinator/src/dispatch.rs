//! Getting tasks done by aggregators that may fail. The [`Schedule`] decides; this carries it out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use sheaf_core::codec::scramble;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::image::{Segment, Slice};
use sheaf_core::message::aggregator::{AggregatorError, Done, RunTask, Task};
use sheaf_core::plan::{CellStats, Domains, Grant, Schedule, assign_domains};
use sheaf_core::{ByteRange, Epoch, SheafError, Status, timeouts};

use crate::attempt::Attempt;
use crate::events;
use crate::fencer::Fencer;
use crate::pool::Setback;

/// Something to be done, and who holds its bytes.
#[derive(Clone)]
pub struct PlannedTask {
    pub task: Arc<Task>,
    pub stats: CellStats,
    /// If it is for the bytes of one node, the fingerprint of all that node's pieces.
    pub owner: Option<Fingerprint>,
}

impl PlannedTask {
    /// The range of the file that it saves or loads.
    pub fn cell(&self) -> Option<ByteRange> {
        match &*self.task {
            Task::Save(cell) | Task::Load(cell) => Some(cell.range),
            Task::Check(_) | Task::Rebuild(..) => None,
        }
    }

    /// What it adds to an image, once it is `done`. The cells of one band share its range.
    pub fn slices(&self, done: Done) -> impl Iterator<Item = Slice> + use<> {
        let (owner, band) = (self.owner, self.owner.and(self.cell()));
        let slice = move |segment: Arc<Segment>| Slice {
            range: band.unwrap_or(segment.hull),
            segment,
            owner,
        };
        done.segments.into_iter().map(slice)
    }

    /// Whether it has written `slice`, or would write the same bytes again.
    pub fn makes(&self, slice: &Slice) -> bool {
        self.owner == slice.owner
            && self.cell().is_some_and(|cell| cell.intersect(slice.range).is_some())
    }
}

/// The result of a chore. Only a mend can fail without failing the round.
pub type TaskResult = Result<Done, SheafError>;

/// A time in which there have been only failures.
#[derive(Clone, Copy, Default)]
struct FailureStreak {
    length: Duration,
    last_failure: Duration,
}

/// One round of chores in progress.
struct Round<'r, 'a> {
    attempt: &'r mut Attempt<'a>,
    tasks: &'r [PlannedTask],
    schedule: Schedule,
    results: Vec<Option<TaskResult>>,
    withdrawals: BTreeMap<Epoch, AbortHandle>,
    fencer: Fencer,
    failure_streak: Option<FailureStreak>,
    /// For each worker, its bytes and when it last finished some.
    output: BTreeMap<usize, (u64, Duration)>,
    started: Duration,
    /// What those who watch are told that it comes to.
    goal: u64,
}

impl Attempt<'_> {
    /// Has the aggregators do all the `tasks`, and gives their results in order.
    pub async fn dispatch(
        &mut self,
        tasks: &[PlannedTask],
        domains: Domains,
    ) -> Result<Vec<TaskResult>, SheafError> {
        if self.pool.workers.is_empty() && !tasks.is_empty() {
            return Err(Status::Unavailable.because("the cluster file has no server in service"));
        }
        let mut round = Round {
            schedule: self.schedule(tasks, domains),
            started: self.context.host.now(),
            goal: self.goal(tasks),
            fencer: Fencer::new(self.context, self.id),
            attempt: self,
            tasks,
            results: tasks.iter().map(|_| None).collect(),
            withdrawals: BTreeMap::new(),
            failure_streak: None,
            output: BTreeMap::new(),
        };
        round.run().await?;
        Ok(round.finish())
    }

    /// The bytes to be mended, or else those that the ranks declared.
    fn goal(&self, tasks: &[PlannedTask]) -> u64 {
        match tasks.first().and_then(PlannedTask::cell) {
            Some(_) => self.report.bytes,
            None => tasks.iter().map(|task| task.stats.bytes).sum(),
        }
    }

    /// Deals the chores to the aggregators that are up. The others may still come and take some.
    fn schedule(&self, tasks: &[PlannedTask], domains: Domains) -> Schedule {
        let workers = &self.pool.workers;
        let (down, mut up): (Vec<_>, Vec<_>) =
            (0..workers.len()).partition(|w| workers[*w].peer.is_down());
        if up.is_empty() {
            up.clone_from(&down);
        }
        // Ties go to the first, who should differ from job to job and from one round of mending to
        // the next. But a layout that is repeated should meet the aggregators that remember it.
        let turn =
            scramble(self.id.run.0 ^ u64::from(self.last_epoch.0)) as usize % up.len().max(1);
        up.rotate_left(turn);
        // An aggregator in the job has its node's bytes at hand. To give them to another would cost
        // that node as much as to write them.
        let cluster = &self.context.cluster;
        let pinned_to = |task: &usize| {
            let PlannedTask { stats, owner, .. } = &tasks[*task];
            let node = stats.top.first().filter(|_| cluster.aggregators_in_job && owner.is_some());
            node.map(|(node, _)| node.0 as usize).filter(|node| *node < workers.len())
        };
        let free: Vec<_> = (0..tasks.len()).filter(|task| pinned_to(task).is_none()).collect();
        let cell_stats: Vec<_> = free.iter().map(|task| &tasks[*task].stats).collect();
        let homes: Vec<_> = up.iter().map(|worker| workers[*worker].home).collect();
        let mut queues = vec![Vec::new(); workers.len()];
        for (worker, dealt) in up.into_iter().zip(assign_domains(domains, &cell_stats, &homes)) {
            queues[worker] = dealt.into_iter().map(|index| free[index]).collect();
            // Checks come first, so that they end long before the transfer does.
            queues[worker].sort_by_key(|task| !matches!(*tasks[*task].task, Task::Check(_)));
        }

        let cell_stats: Vec<_> = tasks.iter().map(|task| &task.stats).collect();
        let mut schedule = Schedule::of(cluster, &cell_stats, queues, self.last_epoch);
        for (task, worker) in (0..tasks.len()).filter_map(|it| Some((it, pinned_to(&it)?))) {
            schedule.pin(task, worker);
        }
        down.into_iter().for_each(|worker| schedule.distrust(worker, self.context.host.now()));
        let all: Vec<_> = tasks.iter().map(|task| task.task.clone()).collect();
        schedule.with_needs(move |task, node| all[task].needs(node))
    }
}

impl Round<'_, '_> {
    async fn run(&mut self) -> Result<(), SheafError> {
        let (host, pool) = (&self.attempt.context.host, self.attempt.pool);
        let mut running = FuturesUnordered::new();
        while !self.schedule.is_done() {
            while let Some((grant, task)) = self.next_grant() {
                let (answer, withdrawal) = abortable(pool.assign(grant.aggregator, task));
                self.withdrawals.insert(grant.epoch, withdrawal);
                running.push(async move { (grant, answer.await) });
            }
            let now = host.now();
            let wake = self.schedule.next_wake(now).map_or(self.attempt.silence, |wake| wake - now);
            tokio::select! {
                biased;
                fenced = self.fencer.fenced() => {
                    fenced.into_iter().for_each(|grant| self.schedule.fenced(grant));
                }
                () = self.attempt.cleanup.finished() => {}
                Some((grant, answer)) = running.next() => {
                    if let (Ok(answer), Some(_)) = (answer, self.withdrawals.remove(&grant.epoch)) {
                        self.answered(grant, answer)?;
                    }
                }
                () = host.sleep(wake) => {}
            }
        }
        Ok(())
    }

    fn next_grant(&mut self) -> Option<(Grant, RunTask)> {
        // Even an idle cluster gets little repair at a time, so that a call can soon have it back.
        let most = match self.attempt.yielding.map(|yielding| yielding.load(Relaxed)) {
            Some(true) => 1,
            Some(false) => self.attempt.pool.workers.len() + 1,
            None => usize::MAX,
        };
        if self.schedule.running().len() >= most || self.attempt.cleanup.is_running() {
            return None;
        }
        let grant = self.schedule.grant(self.attempt.context.host.now())?;
        self.attempt.last_epoch = grant.epoch;
        let (task, avoid) = (self.tasks[grant.task].task.clone(), self.attempt.avoid());
        let Grant { epoch, .. } = grant;
        Some((
            grant,
            RunTask {
                attempt: self.attempt.id,
                epoch,
                avoid,
                parity: self.attempt.policy.parity,
                may_narrow: self.attempt.cleanup.has_run(),
                format: self.attempt.format(),
                task,
                goal: self.goal,
            },
        ))
    }

    fn answered(&mut self, grant: Grant, answer: Result<Done, Setback>) -> Result<(), SheafError> {
        let name = self.attempt.context.cluster.aggregators[grant.aggregator].id;
        let unreachable =
            |error| Status::Unavailable.because(format!("aggregator {name}: {error}")).into();
        let is_mend = matches!(*self.tasks[grant.task].task, Task::Rebuild(..));
        match answer {
            Ok(done) => self.finished(grant, Ok(done)),
            Err(Setback::Failed(AggregatorError::Failed(failure))) => match failure.status {
                _ if is_mend => self.finished(grant, Err(failure)),
                Status::Unavailable | Status::NoSpace => {
                    self.failed(grant, failure.into(), true)?
                }
                _ => return Err(failure),
            },
            Err(Setback::Failed(trouble)) => self.failed(grant, trouble, true)?,
            Err(Setback::Unanswered(error)) => self.failed(grant, unreachable(error), true)?,
            Err(Setback::Unsent(error)) => self.failed(grant, unreachable(error), false)?,
        }
        Ok(())
    }

    fn finished(&mut self, grant: Grant, result: TaskResult) {
        let now = self.attempt.context.host.now();
        let Some(rivals) = self.schedule.finished(grant.epoch, now) else { return };
        if let Ok(done) = &result {
            let node = self.tasks[grant.task].stats.sole_holder();
            events::task_done(self.attempt.id, grant, node, done.bytes, self.started..now);
            self.attempt.report.traffic += done.traffic;
            let (bytes, last) = self.output.entry(grant.aggregator).or_default();
            (*bytes, *last) = (*bytes + done.bytes, now);
        }
        (self.results[grant.task], self.failure_streak) = (Some(result), None);
        self.revoke(rivals, None);
    }

    fn failed(
        &mut self,
        grant: Grant,
        trouble: AggregatorError,
        was_sent: bool,
    ) -> Result<(), SheafError> {
        let now = self.attempt.context.host.now();
        let revoked = match trouble {
            AggregatorError::Unreachable(node, _) => {
                self.schedule.could_not_reach(grant.epoch, node, now)
            }
            _ => self.schedule.failed(grant.epoch, now),
        };
        let (unsent, revoked): (Vec<_>, _) =
            revoked.into_iter().partition(|g| !was_sent && *g == grant);
        unsent.into_iter().for_each(|grant| self.schedule.fenced(grant));
        self.revoke(revoked, Some(&trouble));
        if trouble == AggregatorError::Preempted {
            return Ok(());
        }
        let (failure_streak, failure) = (self.lengthen_drought(now), trouble.into_sheaf_error());
        if failure.status == Status::NoSpace {
            self.attempt.cleanup.start();
        }
        match self.attempt.retry.is_over(failure_streak.length, failure.status) {
            true => Err(failure),
            false => Ok(()),
        }
    }

    /// For how long nothing has worked. A grant that has run for a good while without failing is
    /// taken to be working, and time spent waiting for the catalog, or paused, does not count.
    fn lengthen_drought(&mut self, now: Duration) -> FailureStreak {
        let cluster = &self.attempt.context.cluster;
        let is_hopeful = self
            .schedule
            .running()
            .any(|grant| now > grant.since + timeouts::task_proven_alive(cluster));
        let fresh = FailureStreak { last_failure: now, ..FailureStreak::default() };
        let so_far = self.failure_streak.filter(|_| !is_hopeful).unwrap_or(fresh);
        *self.failure_streak.insert(FailureStreak {
            length: so_far.length
                + (now - so_far.last_failure).min(timeouts::longest_failure_gap(cluster)),
            last_failure: now,
        })
    }

    /// Withdraws grants, and has them fenced. Those that only read need no fence.
    fn revoke(&mut self, grants: Vec<Grant>, trouble: Option<&AggregatorError>) {
        let Some(first) = grants.first() else { return };
        let aggregators = &self.attempt.context.cluster.aggregators;
        for Grant { epoch, aggregator: worker, .. } in &grants {
            self.withdrawals.remove(epoch).iter().for_each(AbortHandle::abort);
            self.attempt.cleanup.note_revoked(*epoch);
            events::revoked(self.attempt.id, *epoch, aggregators[*worker].id, trouble);
        }
        self.attempt.report.revoked += grants.len() as u32;
        match *self.tasks[first.task].task {
            Task::Load(_) | Task::Check(_) => {
                grants.into_iter().for_each(|grant| self.schedule.fenced(grant))
            }
            Task::Save(_) | Task::Rebuild(..) => self.fencer.add(grants),
        }
    }

    fn finish(self) -> Vec<TaskResult> {
        self.fencer.detach();
        let rate = |bytes, last: Duration| bytes as f64 / (last - self.started).as_secs_f64();
        let busy = self.output.iter().filter(|(_, (bytes, _))| *bytes > 0);
        let rates = busy.map(|(worker, (bytes, last))| (rate(*bytes, *last) as u64, *worker));
        if let Some((rate, worker)) = rates.min() {
            let node = self.attempt.context.cluster.aggregators[worker].node.clone();
            self.attempt.report.slowest.get_or_insert((node, rate));
        }
        self.results.into_iter().flatten().collect()
    }
}
