//! Putting letters that go the same way into one message.
//!
//! Each next node has a queue, and at most one short message on its way. Whatever has come meanwhile goes in
//! the next one, so messages grow as the network gets busier, and no letter waits for a timer.
//!
//! An offer waits for lists, and a relayed letter for its last leg. So each kind of letter has its own
//! queues and turns on each leg: otherwise the letters that wait could take all the turns.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_core::codec::scramble;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{
    Bundle, Content, Delivery, HandOver, MAX_LETTERS, MAX_MESSAGE_PIECES, Relay,
};
use sheaf_core::{AttemptId, NodeId};
use sheaf_net::Budget;
use tokio::sync::oneshot;

use super::{Mail, Post, wrong_reply};

/// A part of a letter's way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leg {
    /// To a relay in another group.
    ToRelay,
    /// To its addressee in another group. It may wait on that link behind letters that are to be relayed.
    Straight,
    /// To its addressee in this node's group. Nothing on that link waits for a third node's memory.
    InGroup,
    /// From a spare relay to its addressee in another group.
    Detour,
    /// From a separate aggregator to its addressee. It sends on no other leg.
    FromOutside,
}

impl Leg {
    /// How many messages with letters of one kind may be on their way.
    fn turns(self) -> usize {
        match self {
            Self::Detour => 4,
            Self::ToRelay | Self::InGroup => 8,
            Self::Straight | Self::FromOutside => 16,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    List,
    Offer,
    Bytes,
}

impl Kind {
    pub fn of(content: &Content) -> Self {
        match content {
            Content::List(..) | Content::Cut(_) => Self::List,
            Content::Offer(_) => Self::Offer,
            Content::Paint(..) | Content::Clear(_) => Self::Bytes,
        }
    }
}

/// What the letters of one message have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way {
    next: NodeId,
    kind: Kind,
    leg: Leg,
    attempt: AttemptId,
}

type Queued = (Mail, oneshot::Sender<Delivery>);

/// The letters that wait. Their senders have made room for them.
#[derive(Default)]
pub struct Outbox {
    /// A way has a queue for just as long as a task serves it.
    queues: Mutex<BTreeMap<Way, VecDeque<Queued>>>,
    turns: Mutex<BTreeMap<(Kind, Leg), Budget>>,
}

impl Outbox {
    fn turns(&self, Way { kind, leg, .. }: Way) -> Budget {
        self.turns.lock().entry((kind, leg)).or_insert_with(|| Budget::new(leg.turns())).clone()
    }

    /// The letters of the next message on `way`, without those whose senders have given up.
    fn take(&self, way: Way, most_bulk: u64) -> Vec<Queued> {
        let mut queues = self.queues.lock();
        let queue = queues.entry(way).or_default();
        let mut taken = Vec::new();
        let (mut bulk, mut pieces) = (0, 0);
        while let Some((mail, reply)) = queue.pop_front() {
            if reply.is_closed() {
                continue;
            }
            bulk += mail.letter.content.bulk();
            pieces += mail.letter.content.pieces();
            let fits =
                bulk <= most_bulk && pieces <= MAX_MESSAGE_PIECES && taken.len() < MAX_LETTERS;
            if !fits && !taken.is_empty() {
                queue.push_front((mail, reply));
                break;
            }
            taken.push((mail, reply));
        }
        taken
    }

    /// Removes the queue of `way` if it is empty, and says whether it was.
    fn close_if_empty(&self, way: Way) -> bool {
        let mut queues = self.queues.lock();
        let is_empty = queues.get(&way).is_none_or(VecDeque::is_empty);
        if is_empty {
            queues.remove(&way);
        }
        is_empty
    }
}

impl Post {
    /// Sends each letter over one leg to one node, and gives the replies in order.
    pub(super) async fn dispatch(
        self: &Arc<Self>,
        attempt: AttemptId,
        routed: Vec<((Leg, NodeId), Mail)>,
    ) -> Vec<Delivery> {
        let mut deliveries = Vec::with_capacity(routed.len());
        for reply in self.enqueue(attempt, routed) {
            let has_ended = |_| Err(AggregatorError::Node("this node's leader has ended".into()));
            deliveries.push(reply.await.unwrap_or_else(has_ended));
        }
        deliveries
    }

    fn enqueue(
        self: &Arc<Self>,
        attempt: AttemptId,
        routed: Vec<((Leg, NodeId), Mail)>,
    ) -> Vec<oneshot::Receiver<Delivery>> {
        let mut replies = Vec::with_capacity(routed.len());
        let mut opened = Vec::new();
        let mut queues = self.outbox.queues.lock();
        for ((leg, next), mail) in routed {
            let way = Way { next, kind: Kind::of(&mail.letter.content), leg, attempt };
            let (sender, reply) = oneshot::channel();
            let entry = queues.entry(way);
            opened.extend(matches!(entry, Entry::Vacant(_)).then_some(way));
            entry.or_default().push_back((mail, sender));
            replies.push(reply);
        }
        drop(queues);
        if opened.len() > 1 {
            // Otherwise all nodes would begin with the same few.
            let salt = self.host.random();
            opened.sort_by_key(|way| scramble(salt ^ u64::from(way.next.0)));
        }
        opened.into_iter().for_each(|way| self.clone().start_serving(way));
        replies
    }

    fn start_serving(self: Arc<Self>, way: Way) {
        let host = self.host.clone();
        let turns = self.outbox.turns(way);
        let serve = async move {
            while !self.outbox.close_if_empty(way) {
                let turn = turns.reserve(1).await;
                let taken = self.outbox.take(way, self.most_bulk());
                let bulk: u64 = taken.iter().map(|(mail, _)| mail.letter.content.bulk()).sum();
                let post = self.clone();
                let send = async move {
                    post.send_together(way, taken).await;
                    drop(turn);
                };
                // The next gains nothing by waiting for a message that is long already.
                if bulk > self.most_bulk() / 4 {
                    self.host.spawn(send.boxed());
                } else {
                    send.await;
                }
            }
        };
        host.spawn(serve.boxed());
    }

    async fn send_together(self: &Arc<Self>, way: Way, taken: Vec<Queued>) {
        let (mail, mut senders): (Vec<_>, Vec<_>) = taken.into_iter().unzip();
        let abandoned = async {
            for sender in &mut senders {
                sender.closed().await;
            }
        };
        let began = self.host.now();
        let answer = tokio::select! {
            biased;
            () = abandoned => return,
            error = self.until_cut(way.next) => Err(error),
            answer = self.send_message(way, mail) => answer,
        };
        // A link that was only reset fails at once, and is dialled again.
        let has_waited = self.host.now().saturating_sub(began) >= self.link_silence / 2;
        if has_waited
            && matches!(answer, Err(AggregatorError::Unreachable(node, _)) if node == way.next)
        {
            self.notice_cut(way.attempt, way.next);
        }
        let deliveries = match answer {
            Ok(deliveries) if deliveries.len() == senders.len() => deliveries,
            Ok(_) => vec![Err(wrong_reply(way.next)); senders.len()],
            Err(error) => vec![Err(error); senders.len()],
        };
        for (sender, delivery) in senders.into_iter().zip(deliveries) {
            sender.send(delivery).ok();
        }
    }

    async fn send_message(
        self: &Arc<Self>,
        Way { next, leg, attempt, .. }: Way,
        mail: Vec<Mail>,
    ) -> Result<Vec<Delivery>, AggregatorError> {
        let (nodes, own) = self.run()?;
        if Some(next) == own {
            let whole = |Mail { letter, bulk }| {
                let bulk =
                    <[_; 1]>::try_from(bulk).map_or_else(|all| all.concat().into(), |[it]| it);
                (vec![letter], bulk)
            };
            return self.open(attempt, mail.into_iter().map(whole).collect()).await;
        }
        let (letters, bulk): (_, Vec<_>) = mail.into_iter().map(|it| (it.letter, it.bulk)).unzip();
        let bulk = Vec::from_iter(bulk.into_iter().flatten().filter(|bytes| !bytes.is_empty()));
        let bundle = Bundle { attempt, letters };
        let reply = match leg {
            Leg::ToRelay => nodes.call(next, &Relay(bundle), bulk).await?.0,
            Leg::Straight | Leg::InGroup | Leg::Detour => {
                nodes.call(next, &HandOver(bundle), bulk).await?.0
            }
            // The wait counts towards a stall, so that a paused job does not keep memory from others.
            Leg::FromOutside => {
                nodes.watch(next, nodes.call(next, &HandOver(bundle), bulk)).await?.0
            }
        };
        reply.map(|deliveries| deliveries.0)
    }
}
