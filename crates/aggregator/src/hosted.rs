//! Aggregators that run in another role's process, because the cluster file lists none.
//!
//! A node's leader hosts one for its own job, and a storage server one that only rebuilds. Each
//! answers on its host's listener, and is not made until a coordinator introduces itself.

use std::sync::{Arc, Weak};
use std::time::Duration;

use sheaf_core::memory::MemoryPlan;
use sheaf_core::message::aggregator::{
    AggregatorError, CheckGrant, Done, GrantStatus, Introduce, RunTask, Task,
};
use sheaf_core::message::job::Node;
use sheaf_core::message::watch::{Activity, ProbeAggregator};
use sheaf_core::{Cluster, ServerId, timeouts};
use sheaf_net::{Budget, Host, Incoming, Router, Service};
use tokio::sync::Mutex;

use crate::aggregator::{Aggregator, not_introduced};
use crate::grants::Grants;
use crate::local::{HomeNode, LocalNode};
use crate::memory::MemoryBudgets;
use crate::meter::Meter;
use crate::post::{Office, Post};
use crate::resources::Resources;

/// The aggregator of `node`, which its leader serves on its own listener. `parcels` is the leader's budget
/// for [`MemoryPlan::parcels`].
pub fn in_leader(
    host: &Host,
    cluster: Arc<Cluster>,
    node: Node,
    local: Arc<dyn LocalNode>,
    plan: MemoryPlan,
    parcels: Budget,
) -> Service {
    let post = Post::of_node(host, &cluster, Office::new(&node.name, local.clone(), plan, parcels));
    let name = node.name.clone();
    let home = HomeNode { name, local: Some((node, local)), post: Some(post.clone()) };
    post.service(&Hosted::service(host, cluster, home, plan, None))
}

/// The aggregator that rebuilds segments in server `id`.
pub fn in_server(host: &Host, cluster: Arc<Cluster>, id: ServerId) -> Service {
    let place = cluster.servers.iter().position(|server| server.id == id).unwrap_or(0);
    let writer = (place, cluster.servers.len());
    let plan = MemoryPlan::of_node(true, &cluster);
    Hosted::service(host, cluster, HomeNode::default(), plan, Some(writer))
}

struct Hosted {
    host: Host,
    /// The cluster file as it was when the process read it.
    cluster: Arc<Cluster>,
    home: HomeNode,
    plan: MemoryPlan,
    /// Which writer it is of how many, unless that depends on the run.
    writer: Option<(usize, usize)>,
    meter: Meter,
    grants: Arc<Grants>,
    /// The aggregator, and when it last looked at the cluster file.
    started: Mutex<Option<(Arc<Aggregator>, Duration)>>,
    /// The node's memory that it holds while it has large tasks, if it shares that with others.
    reservation: Mutex<Weak<Reservation>>,
}

/// A node's memory for one of the aggregators that share it. When it is dropped, idle buffers go back to the kernel.
struct Reservation {
    _held: Box<dyn Send + Sync>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        sheaf_net::release_buffers();
    }
}

/// Whether a task may hold more bytes than the limit of a single rank has room for.
fn is_large(request: &RunTask, stripe: u64) -> bool {
    let inherited = match &*request.task {
        Task::Save(cell) => cell.image.estimated_bytes(),
        Task::Load(_) | Task::Check(_) | Task::Scatter(..) | Task::Survey(..) | Task::Clear(..) => {
            0
        }
        Task::Rebuild(..) | Task::Inherit(_) | Task::ReadBack(_) => return true,
    };
    request.goal.saturating_add(inherited) > stripe / 2
}

impl Hosted {
    fn service(
        host: &Host,
        cluster: Arc<Cluster>,
        home: HomeNode,
        plan: MemoryPlan,
        writer: Option<(usize, usize)>,
    ) -> Service {
        let (meter, (started, reservation)) = (Meter::new(host), Default::default());
        let grants = Grants::new(host, home.local.as_ref().map(|(_, leader)| leader.clone()));
        let hosted = Self {
            host: host.clone(),
            cluster,
            home,
            plan,
            writer,
            meter,
            grants,
            started,
            reservation,
        };
        Router::new(Arc::new(hosted))
            .on(Self::introduce)
            .on(Self::on_run_task)
            .on(Self::check_grant)
            .on(Self::probe)
            .build()
    }

    /// A coordinator introduces itself again when its cluster file has changed, so this is the time
    /// to reread this process's cluster file too.
    async fn introduce(self: Arc<Self>, incoming: Incoming<Introduce>) {
        let mut started = self.started.lock().await;
        let aggregator = match &*started {
            Some((aggregator, _)) => aggregator.clone(),
            None => Arc::new(self.start(&incoming.request.0)),
        };
        let aggregator = aggregator.up_to_date().await;
        *started = Some((aggregator.clone(), self.host.now()));
        drop(started);
        aggregator.introduce(incoming).await;
    }

    fn start(&self, nodes: &[Node]) -> Aggregator {
        let writer = self.writer.unwrap_or_else(|| {
            match nodes.iter().position(|node| self.home.local_node(node).is_some()) {
                Some(place) if nodes.len() > 1 => (place, nodes.len()),
                // Jobs of one node may be many, and should not all start at the same server.
                _ => {
                    let servers = self.cluster.servers.len().max(1);
                    (self.host.random() as usize % servers, servers)
                }
            }
        });
        let memory = MemoryBudgets::new(self.plan);
        let resources = Resources::new(&self.host, self.cluster.clone(), writer, memory);
        Aggregator::new(resources, self.home.clone(), self.meter.clone())
    }

    async fn on_run_task(
        self: Arc<Self>,
        incoming: Incoming<RunTask>,
    ) -> Result<Done, AggregatorError> {
        self.grants.clone().answer(incoming, |incoming| self.run_task(incoming)).await
    }

    async fn run_task(
        self: Arc<Self>,
        incoming: Incoming<RunTask>,
    ) -> Result<Done, AggregatorError> {
        let aggregator = self.current().await.ok_or_else(not_introduced)?;
        // Not before: a leader that is introduced only to keep pages has no aggregator's limit to spend.
        sheaf_net::retain_buffers(self.plan.for_bytes());
        let _reservation = self.reserve_for(&incoming.request).await;
        aggregator.on_run_task(incoming).await
    }

    async fn reserve_for(&self, request: &RunTask) -> Option<Arc<Reservation>> {
        let is_needed = self.plan.is_shared && is_large(request, self.cluster.stripe);
        let (_, node) = self.home.local.as_ref().filter(|_| is_needed)?;
        let mut shared = self.reservation.lock().await;
        let reservation = match shared.upgrade() {
            Some(held) => held,
            None => Arc::new(Reservation { _held: node.wait_for_memory().await }),
        };
        *shared = Arc::downgrade(&reservation);
        Some(reservation)
    }

    /// The aggregator, with a cluster file that is no older than a separate aggregator's would be.
    async fn current(&self) -> Option<Arc<Aggregator>> {
        let mut started = self.started.lock().await;
        let (aggregator, looked) = started.as_mut()?;
        if self.host.now() > *looked + timeouts::cluster_file_poll(&self.cluster) {
            *aggregator = aggregator.clone().up_to_date().await;
            *looked = self.host.now();
        }
        Some(aggregator.clone())
    }

    async fn check_grant(self: Arc<Self>, incoming: Incoming<CheckGrant>) -> Option<GrantStatus> {
        self.current().await?.check_grant(incoming).await
    }

    async fn probe(self: Arc<Self>, _: Incoming<ProbeAggregator>) -> Activity {
        self.meter.activity()
    }
}
