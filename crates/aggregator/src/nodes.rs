//! The aggregator's side of the exchange.

use bytes::Bytes;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::Trouble;
use sheaf_core::message::job::{Node, Stale};
use sheaf_core::{Cluster, NodeId};
use sheaf_net::{Host, Peer};

/// The node leaders of one run. Each is dialled when it is first needed.
pub struct Nodes {
    leaders: Vec<Leader>,
}

struct Leader {
    name: String,
    peer: Peer,
    is_remote: bool,
}

impl Nodes {
    /// The `nodes`, as seen from the one called `here`.
    pub fn new(host: &Host, cluster: &Cluster, nodes: &[Node], here: &str) -> Self {
        let leader = |Node { name, address }: &Node| Leader {
            name: name.clone(),
            peer: Peer::new(host, address, cluster.suspicion()),
            is_remote: name != here,
        };
        Self { leaders: nodes.iter().map(leader).collect() }
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.leaders.len()
    }

    /// Whether bytes to and from `node` cross the network.
    pub fn is_remote(&self, node: NodeId) -> bool {
        self.leaders.get(node.0 as usize).is_some_and(|leader| leader.is_remote)
    }

    /// Asks a node's leader.
    pub async fn ask<T, R: Request<Reply = Result<T, Stale>>>(
        &self,
        node: NodeId,
        request: R,
        bulk: Vec<Bytes>,
    ) -> Result<(T, Bytes), Trouble> {
        let unknown = || Trouble::Node(format!("the run has no node {node}"));
        let Leader { name, peer, .. } = self.leaders.get(node.0 as usize).ok_or_else(unknown)?;
        let trouble =
            |why: String| Trouble::Node(format!("node {name} does not serve its pieces: {why}"));
        let (reply, bulk) =
            peer.exchange(&request, bulk).await.map_err(|error| trouble(error.to_string()))?;
        Ok((reply.map_err(|stale| trouble(stale.to_string()))?, bulk))
    }
}
