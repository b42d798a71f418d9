//! Carrying [letters](sheaf_core::message::post) between the nodes of a run.
//!
//! A letter goes through a relay, which puts it in one message with other nodes' letters to the same
//! node. If that way fails, it goes straight. A keeper that cannot reach some node is replaced too.
//! So a cut link fails only the tasks that run at its two ends, as it does in any other call.
//!
//! A separate aggregator has a link to every node anyway, so its letters go straight.

mod keeper;
mod outbox;
mod receiving;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Delivery, Letter};
use sheaf_core::scatter::{Groups, KEEPERS, straight_peers};
use sheaf_core::{AttemptId, Cluster, NodeId};
use sheaf_net::Host;

use self::outbox::{Leg, Outbox};
pub use self::receiving::Office;
use crate::nodes::Nodes;

/// Once large shares of so many stripes have been relayed to a node, a link of its own pays for itself.
const STRIPES_FOR_LINK: u64 = 4;

/// The nodes of a run, and the number of the one that a post is on, unless it is a separate aggregator's.
type Run = (Arc<Nodes>, Option<NodeId>);

/// One node's part in carrying letters, or that of one task of a separate aggregator.
pub struct Post {
    host: Host,
    stripe: u64,
    straight_peers: usize,
    /// A separate aggregator has none, since it only sends.
    office: Option<Office>,
    /// Once a coordinator has introduced it.
    run: Mutex<Option<Run>>,
    outbox: Outbox,
    /// The nodes to which large letters go straight. They stay the same, since each costs a link.
    partners: Mutex<BTreeSet<NodeId>>,
    /// The bytes in large shares for each node, so far.
    large_shares: Mutex<BTreeMap<NodeId, u64>>,
    detours: Mutex<Detours>,
}

/// What has failed in one call, so that no later letter waits for it again.
#[derive(Default)]
struct Detours {
    attempt: Option<AttemptId>,
    /// The nodes that could not be reached through their relays.
    straight: BTreeSet<NodeId>,
    /// How often each keeper has failed.
    keeper_failures: BTreeMap<NodeId, u32>,
}

/// A letter with its bulk.
#[derive(Clone)]
pub struct Mail {
    pub letter: Letter,
    pub bulk: Bytes,
}

impl Mail {
    /// Gives each of the `letters` its part of `bulk`, which must be as long as they say.
    pub fn of_all(letters: Vec<Letter>, mut bulk: Bytes) -> Vec<Self> {
        let mail =
            |letter: Letter| Self { bulk: bulk.split_to(letter.content.bulk() as usize), letter };
        letters.into_iter().map(mail).collect()
    }
}

impl From<Letter> for Mail {
    fn from(letter: Letter) -> Self {
        Self { letter, bulk: Bytes::new() }
    }
}

/// What has become of some letters.
pub struct Sent {
    /// In the order of the letters.
    pub deliveries: Vec<Delivery>,
    /// Their bulk, counted each time that it went from one node to another.
    pub exchanged: u64,
}

/// The error for a reply that is not of its letter's kind, or does not fit it.
pub fn wrong_reply(node: NodeId) -> AggregatorError {
    AggregatorError::Node(format!("node {node} answered something that it was not asked"))
}

impl Post {
    /// The post of a leader, which opens letters in its `office`.
    pub fn of_node(host: &Host, cluster: &Cluster, office: Office) -> Arc<Self> {
        Self::new(host, cluster, Some(office), None)
    }

    /// The post of a separate aggregator, for letters to `nodes`.
    pub fn outside(host: &Host, cluster: &Cluster, nodes: Arc<Nodes>) -> Arc<Self> {
        Self::new(host, cluster, None, Some((nodes, None)))
    }

    fn new(host: &Host, cluster: &Cluster, office: Option<Office>, run: Option<Run>) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            stripe: cluster.stripe,
            straight_peers: straight_peers(cluster),
            office,
            run: Mutex::new(run),
            outbox: Outbox::default(),
            partners: Mutex::default(),
            large_shares: Mutex::default(),
            detours: Mutex::default(),
        })
    }

    /// From now on letters go to `nodes`, of which this is number `own`.
    pub fn introduce(&self, nodes: Arc<Nodes>, own: NodeId) {
        *self.run.lock() = Some((nodes, Some(own)));
    }

    fn run(&self) -> Result<Run, AggregatorError> {
        // To those that have sent it letters, this node is then like one with a cut link. They go round it.
        let cut_off = || format!("node {} has not heard from the root", self.office().name);
        self.run.lock().clone().ok_or_else(|| AggregatorError::Unreachable(NodeId(0), cut_off()))
    }

    fn office(&self) -> &Office {
        self.office
            .as_ref()
            .expect("only a leader's post is sent letters, or waits to be introduced")
    }

    /// The most bulk in one message, and so in one letter. A rank has room for two.
    pub fn most_bulk(&self) -> u64 {
        self.stripe / 2
    }

    /// Notes that one window has so many `bytes` for `node`. A relay would add nothing to a message that
    /// is large already, so they go straight if there is a link to spare, or once they have earned one.
    pub fn note_share(&self, node: NodeId, bytes: u64) {
        if bytes < self.most_bulk() / 8 {
            return;
        }
        let mut large_shares = self.large_shares.lock();
        let sum = large_shares.entry(node).or_default();
        *sum = sum.saturating_add(bytes);
        let mut partners = self.partners.lock();
        let has_spare_link = bytes >= self.most_bulk() / 4 && partners.len() < self.straight_peers;
        if has_spare_link || *sum >= STRIPES_FOR_LINK * self.stripe {
            partners.insert(node);
        }
    }

    /// Sends all the `mail`, and waits for every reply.
    pub async fn send(
        self: &Arc<Self>,
        attempt: AttemptId,
        mail: Vec<Mail>,
    ) -> Result<Sent, AggregatorError> {
        let (nodes, own) = self.run()?;
        let route = |mail: &Mail| self.route(attempt, nodes.count(), own, mail.letter.to);
        let routes: Vec<_> = mail.iter().map(route).collect();
        let routed = routes.iter().copied().zip(mail.iter().cloned()).collect();
        let mut deliveries = self.dispatch(attempt, routed).await;

        let mut exchanged = 0;
        let mut failed_places = Vec::new();
        let mut again = Vec::new();
        for (place, ((leg, next), mail)) in routes.into_iter().zip(mail).enumerate() {
            let to = mail.letter.to;
            let hops = u64::from(nodes.is_remote(next)) + u64::from(next != to);
            exchanged += mail.bulk.len() as u64 * hops;
            let is_unreached = matches!(deliveries[place], Err(AggregatorError::Unreachable(..)));
            if is_unreached && leg == Leg::ToRelay {
                self.with_detours(attempt, |detours| detours.straight.insert(to));
                failed_places.push(place);
                again.push(((Leg::Straight, to), mail));
            }
        }
        for (place, delivery) in failed_places.into_iter().zip(self.dispatch(attempt, again).await)
        {
            deliveries[place] = delivery;
        }
        Ok(Sent { deliveries, exchanged })
    }

    /// The first leg of the way `to` a node, and the node at the end of that leg.
    fn route(
        &self,
        attempt: AttemptId,
        nodes: usize,
        own: Option<NodeId>,
        to: NodeId,
    ) -> (Leg, NodeId) {
        let Some(own) = own else { return (Leg::FromOutside, to) };
        let relay = Groups::of(nodes).relay(own, to);
        if relay == own {
            return (Leg::InGroup, to);
        }
        let goes_straight = nodes <= self.straight_peers + 1
            || self.partners.lock().contains(&to)
            || self.with_detours(attempt, |detours| detours.straight.contains(&to));
        if goes_straight { (Leg::Straight, to) } else { (Leg::ToRelay, relay) }
    }

    /// The node to ask about the page with this `number`: the first of those that have failed least.
    pub fn keeper(&self, attempt: AttemptId, groups: Groups, number: u32) -> NodeId {
        self.with_detours(attempt, |Detours { keeper_failures, .. }| {
            let keepers = groups.keepers(number).take(KEEPERS);
            keepers.min_by_key(|keeper| keeper_failures.get(keeper)).unwrap_or(NodeId(0))
        })
    }

    pub fn note_failed_keeper(&self, attempt: AttemptId, keeper: NodeId) {
        self.with_detours(attempt, |detours| {
            *detours.keeper_failures.entry(keeper).or_default() += 1
        });
    }

    fn with_detours<T>(&self, attempt: AttemptId, use_them: impl FnOnce(&mut Detours) -> T) -> T {
        let mut detours = self.detours.lock();
        if detours.attempt != Some(attempt) {
            *detours = Detours { attempt: Some(attempt), ..Detours::default() };
        }
        use_them(&mut detours)
    }
}
