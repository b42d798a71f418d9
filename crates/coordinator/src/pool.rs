//! A coordinator's links to the aggregators.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sheaf_core::cluster::AggregatorConfig;
use sheaf_core::codec::encode;
use sheaf_core::message::aggregator::{AggregatorError, Done, Introduce, RunTask};
use sheaf_core::message::job::Node;
use sheaf_core::{AggregatorId, NodeId, timeouts};
use sheaf_net::{Budget, Link, LinkError, Peer};
use tokio::sync::Mutex;

use crate::context::Context;

/// The most bytes of introductions that are being sent at once. Each is a copy of the list of nodes,
/// and for 6,250 nodes and half as many aggregators all of them together would be 600 MB.
const MAX_INTRODUCTION_BYTES: usize = 8 << 20;

/// Every aggregator of the cluster, in the order of the cluster file, or else of the run's nodes.
pub struct AggregatorPool {
    pub aggregators: Vec<AggregatorLink>,
    introduction: Introduce,
    /// One unit for each introduction that may be on its way.
    introducing: Budget,
}

pub struct AggregatorLink {
    id: AggregatorId,
    pub peer: Peer,
    /// The node of the run that the aggregator is on, if it is on one.
    pub home: Option<NodeId>,
    /// The link on which the aggregator has been told the run's nodes. A new link needs that again.
    introduced_on: Mutex<Option<Link>>,
}

impl AggregatorPool {
    pub fn new(context: &Context, nodes: Vec<Node>) -> Self {
        let Context { host, cluster, .. } = context;
        let numbered = nodes.iter().enumerate().rev();
        let places: BTreeMap<_, _> = numbered.map(|(place, node)| (&node.name, place)).collect();
        let link = |aggregator: &AggregatorConfig| AggregatorLink {
            id: aggregator.id,
            peer: Peer::new(host, &aggregator.address, timeouts::link_silence(cluster)),
            home: places.get(&aggregator.node).map(|place| NodeId(*place as _)),
            introduced_on: Mutex::default(),
        };
        let aggregators = cluster.aggregators.iter().map(link).collect();
        let introducing = Budget::new((MAX_INTRODUCTION_BYTES / encode(&nodes).len()).max(1));
        Self { aggregators, introduction: Introduce(nodes), introducing }
    }

    /// The nodes of the run.
    pub fn nodes(&self) -> Vec<Node> {
        self.introduction.0.clone()
    }

    /// Starts to dial the aggregators that have no link, so that it is known which are up by the
    /// time that tasks are assigned.
    pub fn dial_all(&self) {
        self.aggregators.iter().for_each(|aggregator| drop(aggregator.peer.link()));
    }

    /// Whether there are aggregators, and each failed to answer last time.
    pub fn are_all_down(&self) -> bool {
        !self.aggregators.is_empty() && self.aggregators.iter().all(|it| it.peer.is_down())
    }

    /// Whether any aggregator can be reached.
    pub async fn any_answers(&self) -> bool {
        let links = self.aggregators.iter().map(|aggregator| aggregator.peer.link());
        links.collect::<FuturesUnordered<_>>().any(|link| std::future::ready(link.is_ok())).await
    }

    /// Has the aggregator at `index` run a task. Dropping the future withdraws the task.
    pub async fn run_task(&self, index: usize, request: RunTask) -> Result<Done, AggregatorError> {
        let aggregator = &self.aggregators[index];
        let link = self.introduced_link(aggregator).await;
        let link = link.map_err(|why| AggregatorError::NotSent(aggregator.id, why.to_string()))?;
        let reply = link.call(&request).await;
        reply.map_err(|why| AggregatorError::NotAnswered(aggregator.id, why.to_string()))?
    }

    async fn introduced_link(&self, aggregator: &AggregatorLink) -> Result<Link, LinkError> {
        let link = aggregator.peer.link().await?;
        let mut introduced_on = aggregator.introduced_on.lock().await;
        if introduced_on.as_ref() != Some(&link) {
            let _turn = self.introducing.reserve(1).await;
            link.call(&self.introduction).await?;
            *introduced_on = Some(link.clone());
        }
        Ok(link)
    }
}
