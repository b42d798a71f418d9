//! Getting tasks done by aggregators that may fail. The [`Schedule`] decides, and this carries it out.

mod assign;
mod checks;
mod fencer;
mod keeping;
mod late_files;
mod losses;
mod quiet;
mod rounds;
mod tail;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use sheaf_core::durable::{FIRST_RANK_EPOCH, MakeDurable};
use sheaf_core::image::LostParts;
use sheaf_core::message::aggregator::{
    AggregatorError, CheckGrant, Done, RunTask, Task, TaskResult,
};
use sheaf_core::plan::{Domains, Grant, Instalments, Schedule};
use sheaf_core::retry::{Headway, TaskTries, may_pass};
use sheaf_core::{Epoch, SheafError, Status};

use self::checks::Checks;
use self::fencer::Fencer;
use self::late_files::LateFiles;
use self::quiet::Probes;
use self::rounds::Feed;
use self::tail::Tail;
use crate::attempt::Attempt;
use crate::events;
use crate::planner::Rounds;
use crate::task::PlannedTask;

/// Some tasks, while the aggregators do them.
struct Dispatch<'d, 'a> {
    attempt: &'d mut Attempt<'a>,
    tasks: Cow<'d, [PlannedTask]>,
    feed: Option<Feed>,
    schedule: Schedule,
    results: Vec<Option<TaskResult>>,
    /// For each running grant, the handle that withdraws its request.
    withdrawals: BTreeMap<Epoch, AbortHandle>,
    fencer: Fencer,
    checks: Checks,
    late_files: Option<LateFiles>,
    probes: Option<Probes>,
    tail: Tail<'a>,
    tries: TaskTries,
    headway: Headway,
    instalments: Instalments,
    /// The tasks that the servers have failed, and that must still be done.
    failed_by_servers: BTreeSet<usize>,
    /// The tasks of which a grant has ended without saying what it had done.
    unheard: BTreeSet<usize>,
    /// The tasks that have waited for a node in vain, and have done nothing since.
    outwaited: BTreeSet<usize>,
    last_failed: Option<Arc<Task>>,
    /// The result of every rebuild that has none yet, once rebuilds have failed for too long.
    gave_up: Option<SheafError>,
    /// For each aggregator, the bytes that it has moved and when it last finished a task.
    output: BTreeMap<usize, (u64, Duration)>,
    started: Duration,
    /// See [`RunTask::goal`].
    goal: u64,
}

impl Attempt<'_> {
    /// Has the aggregators do all the `tasks`, and gives their results in order.
    pub async fn dispatch(
        &mut self,
        tasks: &[PlannedTask],
        domains: Domains,
    ) -> Result<Vec<TaskResult>, SheafError> {
        self.dispatch_beside(tasks, domains, None).await
    }

    /// As [`Self::dispatch`], beside the tasks of any `rounds`, whose results come last.
    pub async fn dispatch_beside(
        &mut self,
        tasks: &[PlannedTask],
        domains: Domains,
        rounds: Option<Rounds>,
    ) -> Result<Vec<TaskResult>, SheafError> {
        if self.pool.aggregators.is_empty() && (!tasks.is_empty() || rounds.is_some()) {
            return Err(Status::Unavailable.because("the cluster file has no server in service"));
        }
        let mut dispatch = Dispatch {
            schedule: self.schedule(tasks, domains),
            started: self.context.host.now(),
            goal: if rounds.is_some() { self.report.bytes } else { self.goal(tasks) },
            fencer: Fencer::new(self.context, self.id, self.target.clone()),
            checks: Checks::default(),
            instalments: Instalments::new(self.context.cluster.group_bytes()),
            late_files: LateFiles::of(self, tasks),
            probes: Probes::of(self),
            tail: Tail::of(self, tasks),
            attempt: self,
            tasks: tasks.into(),
            feed: rounds.map(|rounds| Feed::new(rounds, tasks.len())),
            results: vec![None; tasks.len()],
            withdrawals: BTreeMap::new(),
            tries: TaskTries::default(),
            headway: Headway::default(),
            failed_by_servers: BTreeSet::new(),
            unheard: BTreeSet::new(),
            outwaited: BTreeSet::new(),
            last_failed: None,
            gave_up: None,
            output: BTreeMap::new(),
        };
        dispatch.spare_slow_nodes();
        let retry = dispatch.attempt.retry.clone();
        let _ticker = retry.ticker();
        // A repair mends what it can, however long the rest takes to fail.
        let is_call = dispatch.attempt.yielding.is_none();
        let result = match is_call {
            true => retry.while_servers_last(dispatch.run()).await,
            false => dispatch.run().await,
        };
        dispatch.end_tail();
        if result.as_ref().is_err_and(may_pass) {
            retry.refuse(dispatch.last_failed.take());
        }
        result?;
        retry.tasks_ended();
        Ok(dispatch.finish())
    }

    /// As [`Self::dispatch`], for the tasks that rebuild what `machine` has `lost`. What one of the `saves`
    /// wrote is taken from the ranks again, where parity would read a whole group for each stripe. Only a
    /// slow node is spared that, if parity surely covers the loss.
    pub async fn rebuild(
        &mut self,
        machine: &MakeDurable,
        lost: &LostParts,
        saves: &[PlannedTask],
    ) -> Result<Vec<TaskResult>, SheafError> {
        let saves: BTreeMap<_, _> = saves.iter().filter_map(|it| Some((it.cell()?, it))).collect();
        let servers = BTreeSet::from_iter(lost.iter().map(|(server, _)| *server));
        let is_covered = servers.len() <= self.policy.parity.into();
        let from_ranks = |task: &Task| {
            let Task::Rebuild(segment, lost, _) = task else { return None };
            let save = saves.get(&machine.cell_that_wrote(segment)?)?;
            let is_slow = save.stats.sole_holder().is_some_and(|it| self.slow_nodes.contains(&it));
            save.mending(segment, lost).filter(|_| !(is_slow && is_covered))
        };
        let plan = |task| from_ranks(&task).unwrap_or_else(|| PlannedTask::on_servers(task));
        let tasks: Vec<_> = machine.rebuild_tasks(lost).into_iter().map(plan).collect();
        self.dispatch(&tasks, Domains::Local).await
    }

    /// The bytes that the ranks declared, or else the bytes to be rebuilt.
    fn goal(&self, tasks: &[PlannedTask]) -> u64 {
        let bytes_of = |planned: &PlannedTask| match &*planned.task {
            Task::Rebuild(segment, ..) => segment.bytes,
            _ => planned.stats.bytes,
        };
        match tasks.first().map(|first| &*first.task) {
            Some(Task::Save(_) | Task::Load(_)) => self.report.bytes,
            _ => tasks.iter().map(bytes_of).sum(),
        }
    }
}

fn is_lack_of_room(error: &AggregatorError) -> bool {
    matches!(error, AggregatorError::Failed(SheafError { status: Status::NoSpace, .. }))
}

impl Dispatch<'_, '_> {
    async fn run(&mut self) -> Result<(), SheafError> {
        let (host, pool) = (&self.attempt.context.host, self.attempt.pool);
        let mut running = FuturesUnordered::new();
        let mut questions = FuturesUnordered::new();
        let mut probes = FuturesUnordered::new();
        while self.has_tasks_left()? && self.gave_up.is_none() {
            for aggregator in self.aggregators_to_probe(host.now()) {
                probes.push(async move { (aggregator, pool.answers_probe(aggregator).await) });
            }
            let now = loop {
                // One reading of the clock for both, or a grant could be raced before it is checked.
                let now = host.now();
                for grant in self.grants_to_check(now) {
                    let request = CheckGrant { attempt: self.attempt.id, epoch: grant.epoch };
                    let answer = pool.check_grant(grant.aggregator, request);
                    questions.push(async move { (grant, answer.await) });
                }
                let Some(grant) = self.next_grant(now) else { break now };
                let request = self.request(grant);
                let answer = pool.run_task(grant.aggregator, request, self.attempt.retry.clone());
                let (answer, withdrawal) = abortable(answer);
                self.withdrawals.insert(grant.epoch, withdrawal);
                running.push(async move { (grant, answer.await) });
            };
            self.begin_early_rebuilds(now);
            let next_check = self.late_files.as_ref().map(|files| files.next_check);
            let wake = self.schedule.next_wake(now).into_iter().chain(next_check);
            let wake = wake.chain(self.probes.as_ref().map(|probes| probes.next_check));
            let wake = wake.fold(self.checks.next_round, Duration::min).saturating_sub(now);
            tokio::select! {
                biased;
                fenced = self.fencer.fenced() => {
                    fenced.into_iter().for_each(|grant| self.schedule.fenced(grant));
                }
                freed = self.attempt.cleanup.finished() => freed?,
                Some((grant, answer)) = running.next() => {
                    if let (Ok(answer), Some(_)) = (answer, self.withdrawals.remove(&grant.epoch)) {
                        self.answered(grant, answer)?;
                    }
                }
                Some((grant, answer)) = questions.next() => self.checked(grant, answer),
                Some((aggregator, answered)) = probes.next() => self.probed(aggregator, answered),
                news = self.tail.news() => self.take_news(news)?,
                () = host.sleep(wake) => {}
            }
        }
        Ok(())
    }

    fn next_grant(&mut self, now: Duration) -> Option<Grant> {
        // A repair runs few tasks at once even on an idle cluster, so that a call that arrives soon
        // has the aggregators to itself. Beside calls it keeps a quarter of those, or a cluster that is
        // always busy would stay degraded for longer the larger it is.
        let when_idle = self.attempt.pool.aggregators.len() + 1;
        let most = match self.attempt.yielding.map(|yielding| yielding.load(Relaxed)) {
            Some(true) => when_idle.div_ceil(4),
            Some(false) => when_idle,
            None => usize::MAX,
        };
        if self.schedule.running().len() >= most || self.attempt.cleanup.is_running() {
            return None;
        }
        let grant = self.schedule.grant(now)?;
        self.attempt.last_epoch = grant.epoch;
        Some(grant)
    }

    fn request(&self, grant: Grant) -> RunTask {
        let task = &self.tasks[grant.task].task;
        let is_restart = self.late_files.as_ref().is_some_and(|it| it.has_restarted(grant.task));
        RunTask {
            attempt: self.attempt.id,
            epoch: grant.epoch,
            avoid: self.attempt.servers_for_tasks_to_avoid(),
            restarting: self.attempt.restarting_servers(),
            parity: self.attempt.policy.parity,
            shared_domains: self.attempt.policy.roster.shared_domains(),
            may_narrow: self.attempt.cleanup.has_run(),
            format: self.attempt.format(),
            compression: self.attempt.compression(),
            source: self.attempt.source.clone(),
            target: self.attempt.target.clone(),
            tries_files: is_restart,
            task: if is_restart { late_files::without_strands(task) } else { task.clone() },
            goal: self.goal,
            patience: self.attempt.pool.patience(self.attempt.silence),
            node_wait: self.node_wait(grant),
            instalment: self.instalments.next(grant.task),
            must_have_begun: false,
        }
    }

    fn answered(
        &mut self,
        grant: Grant,
        answer: Result<Done, AggregatorError>,
    ) -> Result<(), SheafError> {
        match answer {
            Ok(done @ Done { rest: Some(rest), .. }) => self.advanced(grant, done, rest)?,
            Ok(done) => self.finished(grant, Ok(done)),
            Err(error) if error.is_out_of_memory() => return Err(error.into_sheaf_error()),
            Err(AggregatorError::Failed(error)) if self.may_do_without(grant) => {
                self.rebuild_failed(grant, error)?
            }
            Err(AggregatorError::Failed(error)) if !may_pass(&error) => return Err(error),
            Err(error) => return self.failed(grant, error),
        }
        Ok(())
    }

    /// Whether the task is a rebuild that the caller has other ways to deal with. A repair leaves the
    /// segment as it is, and a save writes its own segments again. It cannot replace any other.
    fn may_do_without(&self, grant: Grant) -> bool {
        let Task::Rebuild(segment, ..) = &*self.tasks[grant.task].task else { return false };
        let is_own = segment.id.attempt == self.attempt.id && segment.id.epoch < FIRST_RANK_EPOCH;
        is_own || self.attempt.yielding.is_some()
    }

    fn finished(&mut self, grant: Grant, mut result: TaskResult) {
        let now = self.attempt.context.host.now();
        let Some(rivals) = self.schedule.finished(grant.epoch, now) else { return };
        if let Ok(done) = &mut result {
            self.note_success(grant, done);
            *done = self.instalments.finish(grant.task, std::mem::take(done));
            self.feed.iter_mut().for_each(|feed| feed.finished(grant.task, done));
            self.note_for_tail(grant, now);
            if let Some(files) = &mut self.late_files {
                files.finished(grant, &self.tasks[grant.task], now);
            }
        }
        self.withdraw_rivals(rivals);
        self.results[grant.task] = Some(result.map(|done| self.with_doubts(grant.task, done)));
    }

    /// Takes note of what `grant` has `done`, be that all of its task or an instalment.
    fn note_success(&mut self, grant: Grant, done: &Done) {
        let now = self.attempt.context.host.now();
        let node = self.tasks[grant.task].stats.sole_holder();
        events::task_done(self.attempt.id, grant, node, done.bytes, self.started..now);
        self.attempt.report.traffic += done.traffic;
        self.attempt.seals.note_sealed(&done.sealed);
        // The manifest and the seal would each have to find that out again.
        self.attempt.found_late.extend(done.late_server);
        done.late_server.inspect(|server| self.attempt.context.servers.note_late(*server));
        let (bytes, last) = self.output.entry(grant.aggregator).or_default();
        (*bytes, *last) = (*bytes + done.bytes, now);
        self.tries.works(grant.aggregator);
        self.headway.kept(grant);
        self.outwaited.remove(&grant.task);
        self.failed_by_servers.remove(&grant.task);
        self.attempt.retry.task_done(grant.task);
        if self.reads_back(grant) {
            self.attempt.retry.note_reading_back(Duration::ZERO);
        }
    }

    fn withdraw_rivals(&mut self, rivals: Vec<Grant>) {
        self.unheard.extend(rivals.iter().map(|rival| rival.task));
        self.revoke(rivals, None);
    }

    /// Only the first sync to meet a failure learns of it. So if another grant of `task` may have been
    /// that one, what the winner has `done` shows no inherited segment to be durable.
    fn with_doubts(&self, task: usize, done: Done) -> Done {
        match &*self.tasks[task].task {
            Task::Inherit(segments) if self.unheard.contains(&task) => {
                Done { segments: segments.clone(), ..done }
            }
            _ => done,
        }
    }

    /// Each of thousands of rebuilds may take seconds to fail, and a call cannot wait for them all.
    /// A repair does, since any of them may be one that can succeed.
    fn rebuild_failed(&mut self, grant: Grant, error: SheafError) -> Result<(), SheafError> {
        self.finished(grant, Err(error.clone()));
        // No manifest will name what it has written, and saving its cell again may need that room.
        self.attempt.cleanup.note_revoked(grant.epoch);
        if self.attempt.yielding.is_some() || !may_pass(&error) {
            return Ok(());
        }
        let may_go_on = self.may_go_on(grant, &error.clone().into());
        // Saving again cannot replace an inherited segment, and would only restart the clock.
        if !self.failed_by_servers.is_empty() {
            return if may_go_on { Ok(()) } else { Err(error) };
        }
        // With too many servers out the others would fail too, and saving again needs the time.
        if !may_go_on || self.attempt.context.servers.are_short(self.attempt.policy.parity) {
            self.revoke(self.schedule.running().copied().collect(), None);
            self.gave_up = Some(error);
        }
        Ok(())
    }

    /// Notes that `grant` has failed with `error`, and says whether there is time for more tries.
    fn may_go_on(&mut self, grant: Grant, error: &AggregatorError) -> bool {
        self.last_failed = Some(self.tasks[grant.task].task.clone());
        if matches!(error, AggregatorError::Failed(_)) {
            self.tries.blames_servers(grant.aggregator);
            // The rest may be too few without them, and every further try would then fail too.
            self.attempt.avoided = &self.attempt.avoided - &self.attempt.once_late;
        }
        let error = error.clone().into_sheaf_error();
        let running = self.schedule.running().copied();
        self.attempt.retry.task_failed(&mut self.tries, grant, &error, running)
    }

    /// Has the task granted again, unless everything has been failing for too long.
    fn failed(&mut self, grant: Grant, error: AggregatorError) -> Result<(), SheafError> {
        let now = self.attempt.context.host.now();
        // The job's own nodes have stalled, which is for the job's tree to judge, or the task only
        // has to wait for others.
        let is_turned_away = matches!(error, AggregatorError::Preempted | AggregatorError::Busy);
        if is_turned_away {
            self.tries.works(grant.aggregator);
        }
        if matches!(error, AggregatorError::Failed(_)) {
            self.failed_by_servers.insert(grant.task);
        }
        let ends_races = is_lack_of_room(&error) && !self.schedule.rivals().is_empty();
        let mut revoked = match error {
            AggregatorError::Unreachable(node, _) => {
                self.schedule.could_not_reach(grant.epoch, node, now)
            }
            AggregatorError::Busy => self.schedule.turned_away(grant.epoch, now),
            _ => self.schedule.failed(grant.epoch, now),
        };
        self.note_lost(&revoked, &error);
        if matches!(error, AggregatorError::NotSent(..)) {
            revoked.extract_if(.., |it| *it == grant).for_each(|it| self.schedule.fenced(it));
        }
        // Such a grant has never begun, or has met no failed sync before its error.
        let has_told_all =
            matches!(error, AggregatorError::NotSent(..) | AggregatorError::Failed(_));
        let unheard = revoked.iter().filter(|it| **it != grant || !has_told_all);
        self.unheard.extend(unheard.map(|it| it.task));
        self.revoke(revoked, Some(&error));
        if ends_races {
            self.attempt.cleanup.note_waste();
            // Races that fill the store again thus take an ever smaller part of the time.
            let rivals = self.schedule.end_races(now.saturating_sub(self.started));
            self.withdraw_rivals(rivals);
        }
        if is_turned_away || self.was_lost_beside_progress(grant, &error) {
            return Ok(());
        }
        let may_go_on = self.may_go_on(grant, &error);
        let error = error.into_sheaf_error();
        if error.status == Status::NoSpace {
            self.attempt.cleanup.start(self.attempt.target.clone());
            if self.attempt.cleanup.excuses(grant) {
                self.attempt.retry.note_hope();
                return Ok(());
            }
        }
        if may_go_on { Ok(()) } else { Err(error) }
    }

    /// Withdraws `grants`, and has them fenced. Grants that only read need no fence.
    fn revoke(&mut self, grants: Vec<Grant>, error: Option<&AggregatorError>) {
        let aggregators = &self.attempt.context.cluster.aggregators;
        for Grant { epoch, aggregator, .. } in &grants {
            self.withdrawals.remove(epoch).iter().for_each(AbortHandle::abort);
            self.attempt.cleanup.note_revoked(*epoch);
            events::revoked(self.attempt.id, *epoch, aggregators[*aggregator].id, error);
        }
        self.attempt.report.revoked += grants.len() as u32;
        let (writers, readers): (Vec<_>, Vec<_>) =
            grants.into_iter().partition(|grant| self.tasks[grant.task].writes());
        if !writers.is_empty() && !error.is_some_and(is_lack_of_room) {
            self.attempt.cleanup.note_waste();
        }
        self.fencer.add(writers);
        readers.into_iter().for_each(|grant| self.schedule.fenced(grant));
    }

    /// Notes the slowest aggregator in the report, and gives the results.
    fn finish(self) -> Vec<TaskResult> {
        self.fencer.detach();
        let rate =
            |bytes, last: Duration| bytes as f64 / last.saturating_sub(self.started).as_secs_f64();
        let busy = self.output.iter().filter(|(_, (bytes, _))| *bytes > 0);
        let rates = busy.map(|(index, (bytes, last))| (rate(*bytes, *last) as u64, *index));
        if let Some((rate, index)) = rates.min() {
            let node = self.attempt.context.cluster.aggregators[index].node.clone();
            self.attempt.report.slowest.get_or_insert((node, rate));
        }
        let unfinished = self.gave_up.map(Err);
        self.results.into_iter().filter_map(|result| result.or(unfinished.clone())).collect()
    }
}
