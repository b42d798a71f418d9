//! The aggregator: the second phase of two-phase I/O.
//!
//! It walks a cell in windows. To save, it pulls each window from the nodes and writes it as one
//! group; to load, the reverse. It holds nothing that cannot be fetched again, so losing it costs
//! only the cells that it was working on.
//!
//! Nothing is sent to it that it did not ask for, and it asks for nothing without room. Room is
//! always taken in the order of [`Memory`]'s fields, so no two tasks can wait for each other.

mod listings;
mod load;
mod meter;
mod nodes;
mod save;
mod windows;

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::message::aggregator::{Done, Introduce, Task, Trouble, Work};
use sheaf_core::message::watch::{Activity, ProbeAggregator};
use sheaf_core::{AggregatorId, Cluster, Failure, ObjectId, Status, Traffic};
use sheaf_net::{Address, Budget, Host, Incoming, Link, Router, Step};
use sheaf_store::{Reader, Servers, Writer};

use crate::meter::Meter;
use crate::nodes::Nodes;

/// Runs aggregator `id` at its address in the cluster file. Ends only if it cannot start.
pub async fn run(
    host: &Host,
    cluster: Arc<Cluster>,
    id: AggregatorId,
) -> Result<Infallible, Failure> {
    let unknown = || Status::Invalid.because(format!("the cluster file has no aggregator {id}"));
    let position =
        cluster.aggregators.iter().position(|other| other.id == id).ok_or_else(unknown)?;
    let settings = &cluster.aggregators[position];
    let listener = host.listen(&Address::Network(settings.address.clone())).map_err(|error| {
        Status::Unavailable
            .because(format!("aggregator {id} cannot listen on {}: {error}", settings.address))
    })?;
    let aggregator = Aggregator {
        host: host.clone(),
        node: settings.node.clone(),
        memory: Memory::within(settings.memory_mb, cluster.stripe),
        servers: Servers::new(host, &cluster, position, cluster.aggregators.len()),
        runs: Mutex::default(),
        meter: Meter::new(host),
        cluster: cluster.clone(),
    };
    let service = Router::new(Arc::new(aggregator))
        .on(Aggregator::introduce)
        .on(Aggregator::task)
        .on(Aggregator::probe);
    Ok(sheaf_net::serve(host, listener, service.identifying(host).build(), cluster.suspicion())
        .await)
}

/// Where an aggregator's memory goes. The rest of its limit is slack, and the program itself.
struct Memory {
    /// One unit for each task, which pays for its piece lists and indexes.
    tasks: Budget,
    /// Windows, with their descriptions and parity.
    windows: Budget,
    /// Bytes on their way into or out of a window.
    transit: Budget,
    /// Piece lists that are kept from call to call. Nothing waits for this.
    listings: Budget,
}

impl Memory {
    fn within(limit_mb: u64, stripe: u64) -> Self {
        // Shares of the default 256 MB, in stripes. The first 64 MB buy the least that works.
        let scaled = |share: u64| (share * (limit_mb - 64) / 192) as usize;
        let (windows, transit) = (scaled(76) * stripe as usize, scaled(52) * stripe as usize);
        sheaf_net::retain_buffers(windows + transit);
        Self {
            tasks: Budget::new(scaled(6)),
            windows: Budget::new(windows),
            transit: Budget::new(transit),
            listings: Budget::new(scaled(20) * stripe as usize),
        }
    }
}

struct Aggregator {
    host: Host,
    cluster: Arc<Cluster>,
    /// The name of the node that it runs on.
    node: String,
    memory: Memory,
    servers: Arc<Servers>,
    /// Each coordinator's link, and the nodes of its run.
    runs: Mutex<Vec<(Link, Arc<Nodes>)>>,
    meter: Meter,
}

impl Aggregator {
    async fn introduce(self: Arc<Self>, Incoming { request, link, .. }: Incoming<Introduce>) {
        let nodes = Nodes::new(&self.host, &self.cluster, &request.0, &self.node);
        let mut runs = self.runs.lock();
        if runs.iter().any(|(known, _)| *known == link) {
            return;
        }
        runs.push((link.clone(), Arc::new(nodes)));
        let aggregator = self.clone();
        let forget = async move {
            link.closed().await;
            aggregator.runs.lock().retain(|(known, _)| *known != link);
        };
        self.host.spawn(forget.boxed());
    }

    async fn task(
        self: Arc<Self>,
        Incoming { request: task, link, .. }: Incoming<Task>,
    ) -> Result<Done, Trouble> {
        let nodes = self
            .runs
            .lock()
            .iter()
            .find(|(known, _)| *known == link)
            .map(|(_, nodes)| nodes.clone());
        let nodes = nodes.ok_or_else(|| Trouble::Node("the run was not introduced".into()))?;
        let stint = self.meter.begin(&task);
        let _permit = self.memory.tasks.reserve(1).await;
        let done = match &*task.work {
            Work::Save(cell) => {
                save::save(self.walker(&task, cell, nodes, stint.tap()), &task).await
            }
            Work::Load(cell) => load::load(self.walker(&task, cell, nodes, stint.tap())).await,
            Work::Mend(segment, lost) => {
                let (reader, writer) =
                    (Reader::new(&self.servers, task.avoid.clone()), self.writer(&task, 0));
                let mended =
                    sheaf_store::mend(segment, lost, &reader, &writer, &self.memory.windows)
                        .await
                        .inspect(|_| stint.tap().count(segment.bytes));
                let traffic = Traffic { exchange: 0, storage: reader.traffic() + writer.traffic() };
                let done = |mended| Done { segments: vec![mended], bytes: 0, traffic };
                mended.map(done).map_err(Trouble::from)
            }
        };
        self.host.step(Step::TaskDone).await;
        stint.end(done.is_ok());
        let (attempt, epoch) = (task.attempt, task.epoch.0);
        done.inspect_err(|reason| {
            tracing::warn!(event = "task_failure", %attempt, epoch, %reason, "a task failed")
        })
    }

    async fn probe(self: Arc<Self>, _: Incoming<ProbeAggregator>) -> Activity {
        self.meter.activity()
    }

    fn writer(&self, task: &Task, serial: u32) -> Writer {
        let object = ObjectId { attempt: task.attempt, epoch: task.epoch, serial };
        Writer::new(&self.servers, object, task.avoid.clone())
    }
}
