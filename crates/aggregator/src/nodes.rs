//! The aggregator's side of the exchange: asking a run's node leaders for lists and bytes.
//!
//! Whatever goes wrong here is an [`AggregatorError::Node`] or an [`AggregatorError::Unreachable`].
//! Only the job can say that a node is dead.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::{AggregatorError, Task};
use sheaf_core::message::job::{List, Listed, Listing, Node, NotMoved, PingRanks};
use sheaf_core::{AttemptId, ByteRange, Cluster, NodeId, timeouts};
use sheaf_net::{Budget, Host, Link, LinkError, Peer};

use crate::listings::Listings;
use crate::local::{HomeNode, LocalNode, NodeRequest};
use crate::overhead::{Charge, Overhead};
use crate::pipeline::few_at_a_time;
use crate::stall::StallDetector;

/// What a link takes, with its node's share of each running task. About 27 KB were measured.
const LINK_BYTES: usize = 28 << 10;
/// What a node takes that has not been dialled, with its name and address.
const NODE_BYTES: usize = size_of::<LeaderLink>() + 192;

/// The node leaders of one run. Each is dialled when it is first needed.
pub struct Nodes {
    host: Host,
    suspect_after: Duration,
    link_silence: Duration,
    leaders: Vec<LeaderLink>,
    pub stalls: StallDetector,
    overhead: Overhead,
    /// For `leaders`, and for the coordinator's link.
    _charge: Charge,
}

struct LeaderLink {
    name: String,
    address: String,
    /// Kept between requests, while there is memory for that.
    connection: Mutex<Option<Arc<Connection>>>,
    /// If the leader is in this process, it is asked directly, and is never dialled.
    local: Option<Arc<dyn LocalNode>>,
    is_remote: bool,
    listings: Mutex<Listings>,
    /// Whether the leader is asked for whole windows. It is not if it is in this process, or has
    /// said that it cannot share memory.
    takes_windows: AtomicBool,
}

/// A link to a leader, which closes when it is dropped.
struct Connection {
    peer: Peer,
    _charge: Charge,
}

/// The error for a node that has sent more or fewer bytes than were asked for.
pub fn wrong_length(node: NodeId) -> AggregatorError {
    AggregatorError::Node(format!("node {node} sent other bytes than it had listed"))
}

impl Nodes {
    /// The `nodes`, as seen from `home`.
    pub fn new(
        host: &Host,
        cluster: &Cluster,
        nodes: &[Node],
        home: &HomeNode,
        overhead: &Overhead,
    ) -> Self {
        let leader = |node @ Node { name, address }: &Node| LeaderLink {
            name: name.clone(),
            address: address.clone(),
            connection: Mutex::default(),
            local: home.local_node(node),
            is_remote: *name != home.name,
            listings: Mutex::default(),
            takes_windows: AtomicBool::new(home.local_node(node).is_none()),
        };
        Self {
            host: host.clone(),
            suspect_after: timeouts::suspect_after(cluster),
            link_silence: timeouts::link_silence(cluster),
            leaders: nodes.iter().map(leader).collect(),
            stalls: StallDetector::default(),
            overhead: overhead.clone(),
            _charge: overhead.charge(LINK_BYTES + nodes.len() * NODE_BYTES),
        }
    }

    /// The nodes that have pieces for `task`. A hostile task could name millions, so at most one more
    /// than the run has is collected, which is enough to fail the task.
    pub fn holders(&self, task: &Task) -> Vec<NodeId> {
        task.cell().iter().flat_map(|cell| cell.nodes.iter()).take(self.count() + 1).collect()
    }

    /// How many nodes the run has.
    pub fn count(&self) -> usize {
        self.leaders.len()
    }

    /// Whether bytes to and from `node` cross the network.
    pub fn is_remote(&self, node: NodeId) -> bool {
        self.leaders.get(node.0 as usize).is_some_and(|leader| leader.is_remote)
    }

    /// Whether `node` may be asked to move whole windows.
    pub fn takes_windows(&self, node: NodeId) -> bool {
        self.leader(node).is_ok_and(|leader| leader.takes_windows.load(Relaxed))
    }

    /// The leader of `node`, if it is in this process.
    pub fn local(&self, node: NodeId) -> Option<&dyn LocalNode> {
        self.leader(node).ok()?.local.as_deref()
    }

    pub fn use_only_parcels(&self, node: NodeId) {
        self.leader(node).inspect(|leader| leader.takes_windows.store(false, Relaxed)).ok();
    }

    fn leader(&self, node: NodeId) -> Result<&LeaderLink, AggregatorError> {
        let unknown = || AggregatorError::Node(format!("the run has no node {node}"));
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
    ) -> Result<(Arc<Listing>, usize), AggregatorError> {
        let listings = &self.leader(node)?.listings;
        let known = listings.lock().recall(attempt, range);
        if let Some(known) = known.as_ref().filter(|known| known.is_current) {
            return Ok((known.listing.clone(), 0));
        }
        let version = known.as_ref().map(|known| known.version);
        let request = List { attempt, range, limit: limit as u32, known: version };
        match (self.ask(node, request, Vec::new()).await?.0, known) {
            (Listed::Unchanged, Some(known)) => {
                listings.lock().confirm(attempt, known.version);
                Ok((known.listing, 0))
            }
            (Listed::Changed(version, listing), _) if listing.answers(range, limit) => {
                let sent = listing.ranks.iter().map(|(_, extents)| extents.encoded_len()).sum();
                let listing = Arc::new(listing);
                listings.lock().keep(attempt, version, range, &listing, room);
                Ok((listing, sent))
            }
            _ => Err(AggregatorError::Node(format!("node {node} listed nothing, or too much"))),
        }
    }

    /// Waits until every suspect among `nodes` has shown that all its ranks are running.
    pub async fn ping_suspects(&self, nodes: &[NodeId]) -> Result<(), AggregatorError> {
        let ping = async |node| self.exchange(node, PingRanks, Vec::new()).await.map(|_| node);
        let pings = self.stalls.suspects_among(nodes).into_iter().map(ping);
        few_at_a_time(pings, |node| self.stalls.clear_suspect(node)).await
    }

    /// Closes the link to `node`, which frees a parcel that is stuck half sent.
    pub fn disconnect(&self, node: NodeId) {
        let kept = self.leader(node).ok().and_then(|leader| leader.connection.lock().clone());
        let link = kept.and_then(|connection| connection.peer.link().now_or_never());
        link.and_then(Result::ok).inspect(Link::close);
    }

    /// Closes every link, once the requests that are on it have ended.
    pub fn give_up_links(&self) {
        for leader in &self.leaders {
            *leader.connection.lock() = None;
        }
    }

    /// The link for a request to `leader`. If there is no memory to keep it, it ends with that request.
    ///
    /// Tasks ask their nodes in turn, so the link that was used last is the best one to close.
    fn connection_to(&self, leader: &LeaderLink) -> Arc<Connection> {
        let mut kept = leader.connection.lock();
        let connection = kept.take().unwrap_or_else(|| {
            let peer = Peer::new(&self.host, &leader.address, self.link_silence);
            Arc::new(Connection { peer, _charge: self.overhead.charge(LINK_BYTES) })
        });
        if !self.overhead.is_full() {
            *kept = Some(connection.clone());
        }
        connection
    }

    /// Asks a node's leader, on behalf of a task that holds memory meanwhile.
    pub async fn ask<R: NodeRequest>(
        &self,
        node: NodeId,
        request: R,
        bulk: Vec<Bytes>,
    ) -> Result<(R::Answer, Bytes), AggregatorError> {
        self.watch(node, self.exchange(node, request, bulk)).await
    }

    /// Waits for an `answer` from `node`, which counts towards a stall meanwhile.
    pub async fn watch<T>(
        &self,
        node: NodeId,
        answer: impl Future<Output = Result<T, AggregatorError>>,
    ) -> Result<T, AggregatorError> {
        let (_unanswered, asked) = (self.stalls.count_request(node), self.host.now());
        let answer = answer.await?;
        self.stalls.note_answer(self.host.now() - asked, self.suspect_after);
        Ok(answer)
    }

    async fn exchange<R: NodeRequest>(
        &self,
        node: NodeId,
        request: R,
        bulk: Vec<Bytes>,
    ) -> Result<(R::Answer, Bytes), AggregatorError> {
        let LeaderLink { name, local, .. } = self.leader(node)?;
        if let Some(local) = local {
            return request.ask_directly(&**local, bulk).await.map_err(|why| not_served(name, why));
        }
        match self.call(node, &request, bulk).await? {
            (Ok(answer), bulk) => Ok((answer, bulk)),
            (Err(refusal), _) => Err(not_served(name, refusal.into())),
        }
    }

    /// Sends any request to the leader of `node`, over a link.
    pub async fn call<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        bulk: Vec<Bytes>,
    ) -> Result<(R::Reply, Bytes), AggregatorError> {
        let leader @ LeaderLink { name, .. } = self.leader(node)?;
        let connection = self.connection_to(leader);
        connection.peer.exchange(request, bulk).await.map_err(|error| match error {
            LinkError::PeerHasNoMemory(error) => not_served(name, error.into()),
            LinkError::NoMemory(error) => error.into(),
            error => {
                self.stalls.suspect(node);
                AggregatorError::Unreachable(node, does_not_serve(name, &error))
            }
        })
    }
}

/// The error for a `refusal` by the node with this `name`.
pub fn not_served(name: &str, refusal: NotMoved) -> AggregatorError {
    match refusal {
        NotMoved::Stale(stale) => AggregatorError::Node(does_not_serve(name, &stale)),
        NotMoved::NoMemory(error) => {
            AggregatorError::NodeHasNoMemory(format!("a rank on node {name} {error}"))
        }
    }
}

fn does_not_serve(name: &str, why: &dyn std::fmt::Display) -> String {
    format!("node {name} does not serve its pieces: {why}")
}
