//! Carrying [letters](sheaf_core::message::post) between the nodes of a run.
//!
//! A letter goes through a relay, which puts it in one message with other nodes' letters to the same
//! node. Bytes then cross the network twice, so they go straight to a *partner*: a node that gets enough of
//! them to pay for a link. If one way fails, another is tried. A keeper that cannot reach some node is
//! replaced too. So a cut link costs only the time that it takes to notice it.
//!
//! A separate aggregator has a link to every node anyway, so its letters go straight.

mod cuts;
mod keeper;
mod outbox;
mod receiving;
mod stand_ins;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Delivery, Letter, Reply};
use sheaf_core::scatter::{Groups, straight_peers};
use sheaf_core::{AttemptId, Cluster, NodeId, timeouts};
use sheaf_net::{Host, Watched};

use self::outbox::{Leg, Outbox};
pub use self::receiving::Office;
pub use self::stand_ins::Failure;
use crate::nodes::Nodes;

/// A message with this part of a stripe costs about as much to send as its bytes cost to relay.
const SHORT_IN_STRIPE: u64 = 64;
/// With this part, a few nodes are partners from the start.
const LONG_IN_STRIPE: u64 = 8;
/// A node has at most one partner for every so many bytes of a stripe: 512 with the largest.
const STRIPE_PER_PARTNER: u64 = 2 << 10;
const LEAST_PARTNERS: usize = 2;

/// A leg, and the node at its end.
type Hop = (Leg, NodeId);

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
    detours: Mutex<Detours>,
    /// The nodes to which the link is cut.
    cuts: Watched<BTreeSet<NodeId>>,
    link_silence: Duration,
}

/// What has been learnt in one call. No later letter waits again for what has failed.
#[derive(Default)]
struct Detours {
    attempt: Option<AttemptId>,
    /// The first legs that have not led to a node, by that node.
    failed: BTreeSet<(NodeId, Hop)>,
    /// The bytes that each node has been sent in messages that were not short.
    sent: BTreeMap<NodeId, u64>,
    /// The keepers that have failed, and have not answered since.
    failed_keepers: BTreeMap<NodeId, Failure>,
}

/// A letter with its bulk.
#[derive(Clone)]
pub struct Mail {
    pub letter: Letter,
    /// As long together as the letter says.
    pub bulk: Vec<Bytes>,
}

impl From<Letter> for Mail {
    fn from(letter: Letter) -> Self {
        Self { letter, bulk: Vec::new() }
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
            detours: Mutex::default(),
            cuts: Watched::default(),
            link_silence: timeouts::link_silence(cluster),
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

    /// The most bulk in one message, and so in one letter.
    pub fn most_bulk(&self) -> u64 {
        self.stripe
    }

    /// Notes that one window has so many `bytes` for `node`. A link costs about as much as relaying a
    /// stripe does, so the node becomes a partner once it has had that much.
    pub fn note_share(&self, attempt: AttemptId, node: NodeId, bytes: u64) {
        if bytes < self.stripe / SHORT_IN_STRIPE {
            return;
        }
        let sent = self.with_detours(attempt, |detours| {
            let sent = detours.sent.entry(node).or_default();
            *sent = sent.saturating_add(bytes);
            *sent
        });
        let most = match bytes >= self.stripe / LONG_IN_STRIPE {
            _ if sent >= self.stripe => LEAST_PARTNERS.max((self.stripe / STRIPE_PER_PARTNER) as _),
            true => self.straight_peers,
            false => 0,
        };
        let mut partners = self.partners.lock();
        if partners.len() < most {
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
        let mut deliveries = vec![Ok(Reply::Taken(0)); mail.len()];
        let mut exchanged = 0;
        let with_ways = |(place, mail): (usize, Mail)| {
            (place, self.ways(attempt, nodes.count(), own, mail.letter.to), mail)
        };
        let mut unsent = Vec::from_iter(mail.into_iter().enumerate().map(with_ways));
        while !unsent.is_empty() {
            let routed = unsent.iter().map(|(_, ways, mail)| (ways[0], mail.clone())).collect();
            let mut answers = self.dispatch(attempt, routed).await.into_iter();
            unsent.retain_mut(|(place, ways, Mail { letter, .. })| {
                let hop @ (_, next) = ways.remove(0);
                let hops = u64::from(nodes.is_remote(next)) + u64::from(next != letter.to);
                exchanged += letter.content.bulk() * hops;
                deliveries[*place] = answers.next().expect("each letter has an answer");
                let is_unreached =
                    matches!(deliveries[*place], Err(AggregatorError::Unreachable(..)));
                self.with_detours(attempt, |detours| match is_unreached {
                    true => detours.failed.insert((letter.to, hop)),
                    false => detours.failed.remove(&(letter.to, hop)),
                });
                is_unreached && !ways.is_empty()
            });
        }
        Ok(Sent { deliveries, exchanged })
    }

    /// The first legs of the ways `to` a node, in the order in which to try them. There is at least one.
    fn ways(&self, attempt: AttemptId, nodes: usize, own: Option<NodeId>, to: NodeId) -> Vec<Hop> {
        let Some(own) = own else { return vec![(Leg::FromOutside, to)] };
        if to == own {
            return vec![(Leg::InGroup, to)];
        }
        let groups = Groups::of(nodes);
        let relay = groups.relay(own, to);
        let (straight, relayed) = ((Leg::Straight, to), (Leg::ToRelay, relay));
        let goes_straight = nodes <= self.straight_peers + 1 || self.partners.lock().contains(&to);
        let usual = if goes_straight { straight } else { relayed };
        let spare = || groups.spare_relay(own, to).map(|spare| (Leg::ToRelay, spare));
        let (first, second) = match relay {
            _ if relay == own => ((Leg::InGroup, to), spare()),
            _ if relay == to => (usual, spare()),
            _ => (usual, Some(if goes_straight { relayed } else { straight })),
        };
        let mut ways = Vec::from_iter([first].into_iter().chain(second));
        self.with_detours(attempt, |it| ways.sort_by_key(|hop| it.failed.contains(&(to, *hop))));
        ways
    }

    fn with_detours<T>(&self, attempt: AttemptId, use_them: impl FnOnce(&mut Detours) -> T) -> T {
        let mut detours = self.detours.lock();
        if detours.attempt != Some(attempt) {
            *detours = Detours { attempt: Some(attempt), ..Detours::default() };
        }
        use_them(&mut detours)
    }
}
