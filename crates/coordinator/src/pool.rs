//! A coordinator's links to the aggregators.

use std::collections::BTreeMap;

use sheaf_core::cluster::AggregatorConfig;
use sheaf_core::codec::encode;
use sheaf_core::message::aggregator::{AggregatorError, Done, Introduce, RunTask};
use sheaf_core::message::job::Node;
use sheaf_core::{NodeId, timeouts};
use sheaf_net::{Budget, Link, LinkError, Peer};
use tokio::sync::Mutex;

use crate::Context;

/// The bytes that introductions may take. For 6,250 nodes and half as many aggregators they come to
/// 600 MB.
const INTRODUCING: usize = 8 << 20;

/// Every aggregator of the cluster, in the order of the cluster file, or else of the run's nodes.
pub struct AggregatorPool {
    pub workers: Vec<Worker>,
    introduction: Introduce,
    /// How many may be on their way at once, since each is a copy of its own.
    introducing: Budget,
}

pub struct Worker {
    pub peer: Peer,
    /// The node of the run that it is on, if it is on one.
    pub home: Option<NodeId>,
    introduced_on: Mutex<Option<Link>>,
}

/// Why a task has no result.
pub enum Setback {
    /// The aggregator never had it, so there is nothing to fence.
    Unsent(LinkError),
    /// The aggregator may still be at it.
    Unanswered(LinkError),
    Failed(AggregatorError),
}

impl AggregatorPool {
    pub fn new(context: &Context, nodes: Vec<Node>) -> Self {
        let numbered = nodes.iter().enumerate().rev();
        let places: BTreeMap<_, _> = numbered.map(|(place, node)| (&node.name, place)).collect();
        let worker = |aggregator: &AggregatorConfig| Worker {
            peer: Peer::new(
                &context.host,
                &aggregator.address,
                timeouts::link_silence(&context.cluster),
            ),
            home: places.get(&aggregator.node).map(|place| NodeId(*place as _)),
            introduced_on: Mutex::default(),
        };
        let workers = context.cluster.aggregators.iter().map(worker).collect();
        let introducing = Budget::new((INTRODUCING / encode(&nodes).len()).max(1));
        Self { workers, introduction: Introduce(nodes), introducing }
    }

    /// The nodes of the run.
    pub fn nodes(&self) -> Vec<Node> {
        self.introduction.0.clone()
    }

    /// Starts to dial those that have no link, so that it is known who is up when work is dealt.
    pub fn startup_check(&self) {
        self.workers.iter().for_each(|worker| drop(worker.peer.link()));
    }

    pub async fn assign(&self, worker: usize, task: RunTask) -> Result<Done, Setback> {
        let worker = &self.workers[worker];
        let link = self.introduced(worker).await.map_err(Setback::Unsent)?;
        link.call(&task).await.map_err(Setback::Unanswered)?.map_err(Setback::Failed)
    }

    async fn introduced(&self, worker: &Worker) -> Result<Link, LinkError> {
        let link = worker.peer.link().await?;
        let mut introduced_on = worker.introduced_on.lock().await;
        if introduced_on.as_ref() != Some(&link) {
            let _turn = self.introducing.reserve(1).await;
            link.call(&self.introduction).await?;
            *introduced_on = Some(link.clone());
        }
        Ok(link)
    }
}
