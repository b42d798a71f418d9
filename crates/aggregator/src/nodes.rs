//! The aggregator's side of the exchange: asking a run's node leaders for lists and bytes.
//!
//! Whatever goes wrong here is a [`Trouble::Node`]. Only the job can say that a node is dead.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::Trouble;
use sheaf_core::message::job::{List, Listed, Listing, Node, Stale};
use sheaf_core::{AttemptId, ByteRange, Cluster, NodeId};
use sheaf_net::{Budget, Host, Peer};

use crate::listings::Listings;

/// The node leaders of one run. Each is dialled when it is first needed.
pub struct Nodes {
    leaders: Vec<Leader>,
}

struct Leader {
    name: String,
    peer: Peer,
    is_remote: bool,
    listings: Mutex<Listings>,
}

impl Nodes {
    /// The `nodes`, as seen from the one called `here`.
    pub fn new(host: &Host, cluster: &Cluster, nodes: &[Node], here: &str) -> Self {
        let leader = |Node { name, address }: &Node| Leader {
            name: name.clone(),
            peer: Peer::new(host, address, cluster.suspicion()),
            is_remote: name != here,
            listings: Mutex::default(),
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

    fn leader(&self, node: NodeId) -> Result<&Leader, Trouble> {
        let unknown = || Trouble::Node(format!("the run has no node {node}"));
        self.leaders.get(node.0 as usize).ok_or_else(unknown)
    }

    /// About the first `limit` pieces that a node has in `range`, and how many bytes of lists had
    /// to be sent for that. The answer is kept for later calls if there is `room`.
    pub async fn list(
        &self,
        node: NodeId,
        attempt: AttemptId,
        (range, limit): (ByteRange, usize),
        room: &Budget,
    ) -> Result<(Arc<Listing>, usize), Trouble> {
        let listings = &self.leader(node)?.listings;
        let known = listings.lock().recall(attempt, range);
        if let Some(known) = known.as_ref().filter(|known| known.is_current) {
            return Ok((known.listing.clone(), 0));
        }
        let edition = known.as_ref().map(|known| known.edition);
        let request = List { attempt, range, limit: limit as u32, known: edition };
        match (self.ask(node, request, Vec::new()).await?.0, known) {
            (Listed::Unchanged, Some(known)) => {
                listings.lock().confirm(attempt, known.edition);
                Ok((known.listing, 0))
            }
            (Listed::Anew(edition, listing), _) if listing.answers(range, limit) => {
                let sent = listing.ranks.iter().map(|(_, extents)| extents.encoded_len()).sum();
                let listing = Arc::new(listing);
                listings.lock().keep(attempt, edition, range, &listing, room);
                Ok((listing, sent))
            }
            _ => Err(Trouble::Node(format!("node {node} listed nothing, or too much"))),
        }
    }

    /// Asks a node's leader.
    pub async fn ask<T, R: Request<Reply = Result<T, Stale>>>(
        &self,
        node: NodeId,
        request: R,
        bulk: Vec<Bytes>,
    ) -> Result<(T, Bytes), Trouble> {
        let Leader { name, peer, .. } = self.leader(node)?;
        let trouble =
            |why: String| Trouble::Node(format!("node {name} does not serve its pieces: {why}"));
        let (reply, bulk) =
            peer.exchange(&request, bulk).await.map_err(|error| trouble(error.to_string()))?;
        Ok((reply.map_err(|stale| trouble(stale.to_string()))?, bulk))
    }
}
