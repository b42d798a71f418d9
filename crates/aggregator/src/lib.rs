//! The aggregator: the second phase of two-phase I/O.
//!
//! It walks a cell in windows. To save, it pulls each window from the nodes and writes it as one
//! group; to load, the reverse. It holds nothing that cannot be fetched again, so losing it costs
//! only the cells that it was working on.
//!
//! Nothing is sent to it that it did not ask for, and it asks for nothing without room in its
//! memory budgets. Jobs share those budgets, and one that stalls must give its part back ([`stall`]).
//!
//! It is a process of its own ([`run`]), or part of a leader or a server ([`hosted`]).

mod hosted;
mod listings;
mod load;
mod local;
mod memory;
mod meter;
mod nodes;
mod pipeline;
mod save;
mod shared;
mod stall;
mod walker;

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::image::{LostParts, Segment};
use sheaf_core::message::aggregator::{AggregatorError, Done, Introduce, RunTask, Task};
use sheaf_core::message::watch::{Activity, ProbeAggregator};
use sheaf_core::{AggregatorId, Cluster, NodeId, SheafError, Status, Traffic, timeouts};
use sheaf_net::{Address, Host, Incoming, Link, Permit, Router, Step};
use sheaf_store::{Folder, Reader, SegmentReader, SegmentWriter, Servers, Writer};

pub use crate::hosted::{in_leader, in_server};
use crate::local::Home;
pub use crate::local::LocalNode;
use crate::memory::Memory;
pub use crate::memory::Size;
use crate::meter::{ByteCounter, Meter};
use crate::nodes::Nodes;
use crate::stall::TaskGuard;
use crate::walker::Walker;

/// Runs aggregator `id` at its address in the cluster file. Ends only if it cannot start.
pub async fn run(
    host: &Host,
    cluster: Arc<Cluster>,
    id: AggregatorId,
) -> Result<Infallible, SheafError> {
    let unknown = || Status::Invalid.because(format!("the cluster file has no aggregator {id}"));
    let position =
        cluster.aggregators.iter().position(|other| other.id == id).ok_or_else(unknown)?;
    let settings = &cluster.aggregators[position];
    let listener = host.listen(&Address::Network(settings.address.clone())).map_err(|error| {
        Status::Unavailable
            .because(format!("aggregator {id} cannot listen on {}: {error}", settings.address))
    })?;
    let home = Home { name: settings.node.clone(), local: None };
    let memory = Memory::within(settings.memory_mb, &cluster);
    let writer = (position, cluster.aggregators.len());
    let aggregator = Aggregator::new(host, cluster.clone(), home, writer, memory, Meter::new(host));
    let service = Router::new(Arc::new(aggregator))
        .on(Aggregator::introduce)
        .on(Aggregator::on_run_task)
        .on(Aggregator::probe)
        .identifying(host)
        .build();
    Ok(sheaf_net::serve(host, listener, service, timeouts::link_silence(&cluster)).await)
}

/// Each coordinator's link, and the nodes of its run.
type Runs = Vec<(Link, Arc<Nodes>)>;

/// Its clones share their memory and their runs.
#[derive(Clone)]
struct Aggregator {
    host: Host,
    cluster: Arc<Cluster>,
    home: Home,
    /// Which writer it is, of how many.
    writer: (usize, usize),
    memory: Memory,
    servers: Arc<Servers>,
    /// Set if it writes to a folder, and then there are no servers.
    folder: Option<Folder>,
    runs: Arc<Mutex<Runs>>,
    meter: Meter,
}

fn not_introduced() -> AggregatorError {
    AggregatorError::Node("the run was not introduced".into())
}

impl Aggregator {
    fn new(
        host: &Host,
        cluster: Arc<Cluster>,
        home: Home,
        writer: (usize, usize),
        memory: Memory,
        meter: Meter,
    ) -> Self {
        let (servers, runs) = (Servers::new(host, &cluster, writer.0, writer.1), Arc::default());
        let folder = Folder::of(host, cluster.stripe);
        Self { host: host.clone(), cluster, home, writer, memory, servers, folder, runs, meter }
    }

    /// The same, with the servers that the cluster file has now. Running tasks keep the old ones.
    async fn up_to_date(self: Arc<Self>) -> Arc<Self> {
        match self.host.latest_cluster().await {
            Some(cluster) if cluster.servers != self.cluster.servers => {
                let servers = Servers::new(&self.host, &cluster, self.writer.0, self.writer.1);
                Arc::new(Self { cluster, servers, ..Self::clone(&self) })
            }
            _ => self,
        }
    }

    async fn introduce(self: Arc<Self>, Incoming { request, link, .. }: Incoming<Introduce>) {
        let nodes = Nodes::new(&self.host, &self.cluster, &request.0, &self.home);
        let mut runs = self.runs.lock();
        if runs.iter().any(|(known, _)| *known == link) {
            return;
        }
        runs.push((link.clone(), Arc::new(nodes)));
        let all = self.runs.clone();
        let forget = async move {
            link.closed().await;
            all.lock().retain(|(known, _)| *known != link);
        };
        self.host.spawn(forget.boxed());
    }

    async fn on_run_task(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<RunTask>,
    ) -> Result<Done, AggregatorError> {
        let (nodes, metered) = (self.nodes_of(&link)?, self.meter.begin(&request));
        let done = self.run_task(&request, &nodes, metered.counter()).await;
        self.host.step(Step::TaskDone).await;
        metered.end(done.is_ok());
        let (attempt, epoch) = (request.attempt, request.epoch.0);
        done.inspect_err(|reason| {
            tracing::warn!(event = "task_error", %attempt, epoch, %reason, "a task failed")
        })
    }

    async fn run_task(
        self: &Arc<Self>,
        request: &RunTask,
        nodes: &Arc<Nodes>,
        counter: ByteCounter,
    ) -> Result<Done, AggregatorError> {
        let holders = nodes.holders(&request.task);
        let _admitted = self.admit(nodes, &holders).await?;
        let work = async {
            let walker = |cell| Walker::new(self, request, cell, nodes, holders, counter.clone());
            match &*request.task {
                Task::Save(cell) => save::save(walker(cell), request).await,
                Task::Load(cell) => load::load(walker(cell)).await,
                Task::Check(cell) => save::check(walker(cell)).await,
                Task::Rebuild(segment, lost) => self.mend(request, segment, lost, counter).await,
            }
        };
        let others_wait = || self.is_in_the_way(nodes);
        let preempted = nodes.stalls.until_preempted(&self.host, &self.cluster, others_wait);
        tokio::select! {
            biased;
            suspects = preempted => {
                suspects.into_iter().for_each(|node| nodes.disconnect(node));
                Err(AggregatorError::Preempted)
            }
            done = work => done.inspect(|_| nodes.stalls.task_succeeded()),
        }
    }

    /// Waits until none of a task's `holders` is suspect, and there is memory for the task.
    async fn admit<'a>(
        &self,
        nodes: &'a Nodes,
        holders: &[NodeId],
    ) -> Result<(TaskGuard<'a>, Permit), AggregatorError> {
        loop {
            nodes.ping_suspects(holders).await?;
            let admitted = (nodes.stalls.count_task(), self.memory.tasks.reserve(1).await);
            if nodes.stalls.suspects_among(holders).is_empty() {
                return Ok(admitted);
            }
        }
    }

    /// Whether memory has run out, and another run than that of `nodes` wants some.
    fn is_in_the_way(&self, nodes: &Arc<Nodes>) -> bool {
        let is_rival =
            |other: &Arc<Nodes>| !Arc::ptr_eq(other, nodes) && other.stalls.wants_memory();
        self.memory.is_exhausted() && self.runs.lock().iter().any(|(_, other)| is_rival(other))
    }

    /// The nodes of the run whose coordinator is at the other end of `link`.
    fn nodes_of(&self, link: &Link) -> Result<Arc<Nodes>, AggregatorError> {
        let runs = self.runs.lock();
        let nodes = runs.iter().find(|(known, _)| known == link).map(|(_, nodes)| nodes.clone());
        nodes.ok_or_else(not_introduced)
    }

    async fn mend(
        &self,
        request: &RunTask,
        segment: &Arc<Segment>,
        lost: &LostParts,
        counter: ByteCounter,
    ) -> Result<Done, AggregatorError> {
        let (reader, writer) = (self.server_reader(request), self.server_writer(request, 0));
        let room = &self.memory.windows;
        let mended = sheaf_store::rebuild_segment(segment, lost, &reader, &writer, room).await?;
        counter.count(segment.bytes);
        let traffic = Traffic { exchange: 0, storage: reader.traffic() + writer.traffic() };
        Ok(Done { segments: vec![mended], bytes: 0, traffic })
    }

    async fn probe(self: Arc<Self>, _: Incoming<ProbeAggregator>) -> Activity {
        self.meter.activity()
    }

    fn reader(&self, request: &RunTask) -> Arc<dyn SegmentReader> {
        match &self.folder {
            Some(folder) => folder.reader(),
            None => Arc::new(self.server_reader(request)),
        }
    }

    fn writer(&self, request: &RunTask, serial: u32) -> Arc<dyn SegmentWriter> {
        match &self.folder {
            Some(folder) => folder.writer(request.object(serial), request.format),
            None => Arc::new(self.server_writer(request, serial)),
        }
    }

    fn server_reader(&self, request: &RunTask) -> Reader {
        Reader::new(&self.servers, request.avoid.clone())
    }

    fn server_writer(&self, request: &RunTask, serial: u32) -> Writer {
        Writer::new(&self.servers, request.object(serial), request.avoid.clone())
            .with_parity(request.parity)
            .narrowing(request.may_narrow)
    }
}
