//! The aggregator's side of the exchange: asking a run's node leaders for lists and bytes.
//!
//! Whatever goes wrong here is an [`AggregatorError::Node`] or an [`AggregatorError::Unreachable`].
//! Only the job can say that a node is dead.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::{AggregatorError, Task};
use sheaf_core::message::job::{List, Listed, Listing, Node, PingRanks};
use sheaf_core::message::share::NotMoved;
use sheaf_core::{AttemptId, ByteRange, Cluster, NodeId, Status, timeouts};
use sheaf_net::{Budget, Bulk, Host, Link, LinkError, Peer};

use crate::listings::Listings;
use crate::local::{HomeNode, LocalNode};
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
    /// The leader in this process, if there is one. It is asked directly, and is never dialled.
    own: Option<(NodeId, Arc<dyn LocalNode>)>,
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
    is_remote: bool,
    listings: Mutex<Listings>,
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
        let leader = |Node { name, address }: &Node| LeaderLink {
            name: name.clone(),
            address: address.clone(),
            connection: Mutex::default(),
            is_remote: *name != home.name,
            listings: Mutex::default(),
        };
        Self {
            host: host.clone(),
            suspect_after: timeouts::suspect_after(cluster),
            link_silence: timeouts::link_silence(cluster),
            leaders: nodes.iter().map(leader).collect(),
            own: (0..).zip(nodes).find_map(|(id, node)| Some((NodeId(id), home.local_node(node)?))),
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

    /// The leader in this process, if there is one.
    pub fn own_leader(&self) -> Option<&dyn LocalNode> {
        self.own.as_ref().map(|(_, leader)| &**leader)
    }

    /// The leader of `node`, if it is in this process.
    pub fn local(&self, node: NodeId) -> Option<&dyn LocalNode> {
        self.own.as_ref().filter(|(own, _)| *own == node).map(|(_, leader)| &**leader)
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
        let listed = match self.local(node) {
            Some(_) => self.ask_local(node, |leader| leader.list(request)).await?,
            None => self.ask(node, request, Vec::new()).await?.0,
        };
        match (listed, known) {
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
        let ping = async |node| {
            let reply = match self.local(node) {
                Some(leader) => leader.ping_ranks().await,
                None => self.call(node, &PingRanks, Vec::new()).await?.0,
            };
            self.unless_refused(node, reply).map(|()| node)
        };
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

    /// Asks a node's leader over a link, on behalf of a task that holds memory meanwhile.
    pub async fn ask<T, E: Into<NotMoved>>(
        &self,
        node: NodeId,
        request: impl Request<Reply = Result<T, E>>,
        bulk: impl Into<Bulk>,
    ) -> Result<(T, Bytes), AggregatorError> {
        let (reply, bulk) = self.watch(node, self.call(node, &request, bulk)).await?;
        Ok((self.unless_refused(node, reply)?, bulk))
    }

    /// As [`Self::ask`], for the `node` whose leader is in this process.
    pub async fn ask_local<'a, T, E: Into<NotMoved>>(
        &'a self,
        node: NodeId,
        ask: impl FnOnce(&'a dyn LocalNode) -> BoxFuture<'a, Result<T, E>>,
    ) -> Result<T, AggregatorError> {
        let elsewhere = || AggregatorError::Node(format!("node {node} is not this one"));
        let reply = ask(self.local(node).ok_or_else(elsewhere)?);
        self.unless_refused(node, self.watch(node, reply.map(Ok)).await?)
    }

    fn unless_refused<T>(
        &self,
        node: NodeId,
        reply: Result<T, impl Into<NotMoved>>,
    ) -> Result<T, AggregatorError> {
        let name = &self.leader(node)?.name;
        reply.map_err(|refusal| not_served(name, refusal.into()))
    }

    /// Waits for an `answer` from `node`, which counts towards a stall meanwhile.
    pub async fn watch<T>(
        &self,
        node: NodeId,
        answer: impl Future<Output = Result<T, AggregatorError>>,
    ) -> Result<T, AggregatorError> {
        let (_unanswered, asked) = (self.stalls.count_request(node), self.host.now());
        let answer = answer.await?;
        self.stalls.note_answer(self.host.now().saturating_sub(asked), self.suspect_after);
        Ok(answer)
    }

    /// Sends any request to the leader of `node`, over a link.
    pub async fn call<R: Request>(
        &self,
        node: NodeId,
        request: &R,
        bulk: impl Into<Bulk>,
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
        NotMoved::Failed(_) => {
            Status::Invalid.because(format!("a rank on node {name} {refusal}")).into()
        }
    }
}

fn does_not_serve(name: &str, why: &dyn std::fmt::Display) -> String {
    format!("node {name} does not serve its pieces: {why}")
}
