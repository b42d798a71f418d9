//! Answering a coordinator: admitting its tasks, running them, and preempting them.

mod rebuild;

use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::message::aggregator::{
    AggregatorError, CheckGrant, Done, GrantStatus, Introduce, RunTask, Task,
};
use sheaf_core::message::watch::{Activity, ProbeAggregator};
use sheaf_core::{NodeId, RunId, SheafError, Status, timeouts};
use sheaf_net::{Incoming, Link, Step};
use sheaf_store::OthersWait;

use self::rebuild::{FromRanks, rebuild};
use crate::local::HomeNode;
use crate::meter::{ByteCounter, Meter};
use crate::nodes::Nodes;
use crate::patience::Patience;
use crate::post::Post;
use crate::resources::Resources;
use crate::scatter::Scattering;
use crate::stall::TaskGuard;
use crate::strands::StrandedTask;
use crate::turns::{Applicant, Pace, Turn};
use crate::walker::Walker;
use crate::{load, save};

/// A task crawls if it moves fewer stripes than this in each [`timeouts::turn_wait`]. By default,
/// six tasks that share a gigabit are just faster.
const LEAST_STRIPES: u64 = 16;

/// Each coordinator's link, and the nodes of its run.
type Runs = Vec<(Link, Arc<Nodes>)>;

/// Its clones share their memory and their runs.
#[derive(Clone)]
pub struct Aggregator {
    resources: Arc<Resources>,
    home: HomeNode,
    runs: Arc<Mutex<Runs>>,
    meter: Meter,
}

pub fn not_introduced() -> AggregatorError {
    AggregatorError::Node("the run was not introduced".into())
}

impl Aggregator {
    pub fn new(resources: Resources, home: HomeNode, meter: Meter) -> Self {
        Self { resources: Arc::new(resources), home, runs: Arc::default(), meter }
    }

    /// This aggregator with the servers that the cluster file has now. Running tasks keep the old ones.
    pub async fn up_to_date(self: Arc<Self>) -> Arc<Self> {
        match self.resources.with_new_servers().await {
            Some(resources) => Arc::new(Self { resources: resources.into(), ..Self::clone(&self) }),
            None => self,
        }
    }

    /// Remembers a run's nodes until its coordinator's link closes.
    pub async fn introduce(self: Arc<Self>, Incoming { request, link, .. }: Incoming<Introduce>) {
        let Resources { host, cluster, memory, .. } = &*self.resources;
        let nodes = Nodes::new(host, cluster, &request.0, &self.home, &memory.overhead);
        self.make_room_for_links();
        let mut runs = self.runs.lock();
        if runs.iter().any(|(known, _)| *known == link) {
            return;
        }
        let nodes = Arc::new(nodes);
        let own = request.0.iter().position(|node| self.home.local_node(node).is_some());
        if let (Some(post), Some(own)) = (&self.home.post, own) {
            post.introduce(nodes.clone(), NodeId(own as u32));
        }
        runs.push((link.clone(), nodes));
        let all = self.runs.clone();
        let forget = async move {
            link.closed().await;
            all.lock().retain(|(known, _)| *known != link);
        };
        host.spawn(forget.boxed());
    }

    /// Whether any coordinator is connected.
    pub fn has_runs(&self) -> bool {
        !self.runs.lock().is_empty()
    }

    /// Closes the links of runs that have no task, if there is no memory for more.
    fn make_room_for_links(&self) {
        let is_full = || self.resources.memory.overhead.is_full();
        let runs = self.runs.lock();
        for (_, nodes) in runs.iter().take_while(|_| is_full()) {
            if !nodes.stalls.wants_memory() {
                nodes.give_up_links();
            }
        }
    }

    pub async fn on_run_task(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<RunTask>,
    ) -> Result<Done, AggregatorError> {
        let (nodes, metered) = (self.nodes_of(&link)?, self.meter.begin(&request));
        let done = self.run_task(&request, &nodes, metered.counter()).await;
        let late_server = self.resources.servers().late();
        let done = done.map(|done| Done { late_server, ..done });
        let done = done.map_err(|error| self.explain_lack_of_memory(error));
        self.resources.host.step(Step::TaskDone).await;
        metered.end(done.is_ok());
        let (attempt, epoch) = (request.attempt, request.epoch.0);
        done.inspect_err(|reason| {
            tracing::warn!(event = "task_error", %attempt, epoch, %reason, "a task failed")
        })
    }

    /// Names this aggregator, if `error` is its own lack of memory. Outside a job, that is no
    /// reason to fail the call: another aggregator can take the task, as if this one had died.
    fn explain_lack_of_memory(&self, error: AggregatorError) -> AggregatorError {
        let AggregatorError::Failed(SheafError { status: Status::NoMemory, message }) = error
        else {
            return error;
        };
        let status = if self.home.local.is_some() { Status::NoMemory } else { Status::Unavailable };
        status.because(format!("the aggregator on node {}: {message}", self.home.name)).into()
    }

    async fn run_task(
        &self,
        request: &RunTask,
        nodes: &Arc<Nodes>,
        counter: ByteCounter,
    ) -> Result<Done, AggregatorError> {
        let holders = nodes.holders(&request.task);
        // A leader's letters find a way round a node that it cannot reach itself.
        let goes_round = self.home.post.is_some() && request.task.uses_pages();
        let needed = if goes_round { &[] } else { &holders[..] };
        let Resources { host, cluster, .. } = &*self.resources;
        let others_wait = self.others_wait(request.attempt.run);
        let patience = Patience::new(host, cluster, request, &counter, others_wait.clone());
        let (_counted, turn) = self.admit(request, nodes, needed, &patience).await?;
        self.make_room_for_links();
        let is_confined = nodes.stalls.is_confined(request.attempt);
        let resources = Arc::new(self.resources.for_run(request.attempt.run, is_confined));
        let task = async {
            let walker = |cell| {
                let reader =
                    self.resources.reader(request, self.others_have_tasks(request.attempt.run));
                Walker::new(
                    &resources,
                    request,
                    cell,
                    reader,
                    nodes,
                    holders.clone(),
                    patience.clone(),
                )
            };
            let scattering = || self.scattering(&resources, request, nodes, &patience);
            if let Some(task) = StrandedTask::of(&resources, request, nodes, &counter) {
                return task.run(&walker).await;
            }
            match &*request.task {
                Task::Save(cell) => save::save(walker(cell).into(), request, 0).await,
                Task::Load(cell) => load::load(walker(cell)).await,
                Task::Check(cell) => save::check(walker(cell).into()).await,
                Task::Scatter(cell, pass, pages) => scattering().scatter(cell, *pass, pages).await,
                Task::Survey(cell, grain, pages) => scattering().survey(cell, *grain, pages).await,
                Task::Inherit(segments) => {
                    let progress = |bytes| counter.note_progress(bytes);
                    let unsynced = self.resources.storage().inherit(request, segments, &progress);
                    Ok(Done { segments: unsynced.await?, ..Done::default() })
                }
                Task::ReadBack(segments) => {
                    let progress = |bytes| counter.note_progress(bytes);
                    self.resources.storage().read_back(request, segments, &progress).await?;
                    Ok(Done::default())
                }
                Task::Clear(_, clearing) => scattering().clear(&holders, clearing).await,
                Task::Rebuild(segment, lost, cell) => {
                    let ranks = cell.as_ref().map(|cell| FromRanks::new(walker(cell)));
                    let reader = resources
                        .server_reader(request, self.others_have_tasks(request.attempt.run));
                    rebuild(&resources, request, (segment, lost), &reader, ranks, &counter).await
                }
            }
        };
        let preempted = nodes.stalls.until_preempted(host, cluster, &*others_wait);
        let crowds_out_another = || resources.memory.crowds_out_another();
        let confined =
            nodes.stalls.until_confined(host, cluster, request.attempt, crowds_out_another);
        tokio::select! {
            biased;
            suspects = preempted => {
                suspects.into_iter().for_each(|node| nodes.disconnect(node));
                Err(AggregatorError::Preempted)
            }
            done = task => done.inspect(|_| nodes.stalls.task_succeeded()),
            () = turn.until_recalled() => Err(AggregatorError::Busy),
            () = confined, if !is_confined => Err(AggregatorError::Busy),
        }
    }

    /// As [`Self::wait_for_turn`], but refuses a task that must wait and has no room to do so.
    async fn admit<'a>(
        &self,
        request: &RunTask,
        nodes: &'a Nodes,
        holders: &[NodeId],
        patience: &Patience,
    ) -> Result<(TaskGuard<'a>, Turn), AggregatorError> {
        let is_first_of_run = !nodes.stalls.wants_memory();
        let mut admitted = pin!(self.wait_for_turn(request, nodes, holders, patience));
        if let Some(admitted) = admitted.as_mut().now_or_never() {
            return admitted;
        }
        let room = self.resources.memory.waiting.enter(&request.task, is_first_of_run);
        let _room = room.ok_or(AggregatorError::Busy)?;
        admitted.await
    }

    /// Waits until none of a task's `holders` is suspect, and there is memory for the task.
    async fn wait_for_turn<'a>(
        &self,
        request: &RunTask,
        nodes: &'a Nodes,
        holders: &[NodeId],
        patience: &Patience,
    ) -> Result<(TaskGuard<'a>, Turn), AggregatorError> {
        let Resources { host, cluster, memory, .. } = &*self.resources;
        let turn_wait = timeouts::turn_wait(cluster);
        let task = Applicant {
            attempt: request.attempt,
            is_small: request.goal <= cluster.group_bytes(),
            moved: patience.counter.clone(),
            least_pace: Pace { bytes: LEAST_STRIPES * cluster.stripe, time: turn_wait },
        };
        loop {
            patience.repeat(|| nodes.ping_suspects(holders)).await?;
            let counted = nodes.stalls.count_task(request.attempt.run);
            let turn = memory.tasks.take(host, task.clone(), turn_wait).await;
            if nodes.stalls.suspects_among(holders).is_empty() {
                return Ok((counted, turn));
            }
        }
    }

    /// Says whether any but this `run` has memory, or wants some.
    fn others_have_tasks(&self, run: RunId) -> OthersWait {
        let runs = self.runs.clone();
        Arc::new(move || runs.lock().iter().any(|(_, other)| other.stalls.competes_with(run)))
    }

    /// Says whether any but this `run` is short of memory.
    fn others_wait(&self, run: RunId) -> OthersWait {
        let (resources, others_have_tasks) = (self.resources.clone(), self.others_have_tasks(run));
        Arc::new(move || resources.memory.is_exhausted() && others_have_tasks())
    }

    /// The nodes of the run whose coordinator is at the other end of `link`.
    fn nodes_of(&self, link: &Link) -> Result<Arc<Nodes>, AggregatorError> {
        let runs = self.runs.lock();
        let nodes = runs.iter().find(|(known, _)| known == link).map(|(_, nodes)| nodes.clone());
        nodes.ok_or_else(not_introduced)
    }

    fn scattering(
        &self,
        resources: &Arc<Resources>,
        request: &RunTask,
        nodes: &Arc<Nodes>,
        patience: &Patience,
    ) -> Arc<Scattering> {
        let outside = || Post::outside(&resources.host, &resources.cluster, nodes.clone());
        Arc::new(Scattering {
            resources: resources.clone(),
            post: self.home.post.clone().unwrap_or_else(outside),
            reader: self.resources.reader(request, self.others_have_tasks(request.attempt.run)),
            attempt: request.attempt,
            nodes: nodes.clone(),
            instalment: request.instalment,
            patience: patience.clone(),
            counter: patience.counter.clone(),
            done: Mutex::default(),
        })
    }

    pub async fn check_grant(self: Arc<Self>, asked: Incoming<CheckGrant>) -> Option<GrantStatus> {
        let status = self.meter.status(asked.request.attempt, asked.request.epoch)?;
        Some(GrantStatus { late_file: self.resources.late_file(&asked.request), ..status })
    }

    pub async fn probe(self: Arc<Self>, _: Incoming<ProbeAggregator>) -> Activity {
        self.meter.activity()
    }
}

#[cfg(test)]
mod tests;
