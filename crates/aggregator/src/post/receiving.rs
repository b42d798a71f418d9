//! What a node does with the letters that it is given: relay them, or open them.
//!
//! Room for the answers to a message is reserved first, and held until they have been sent. So the memory
//! of a relay or a keeper does not grow with the nodes that write to it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::memory::MemoryPlan;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::job::{List, Listed, Stale};
use sheaf_core::message::post::{
    Bundle, Content, Deliveries, Delivery, HandOver, Letter, MAX_MESSAGE_PIECES, Paint, Relay,
    Reply,
};
use sheaf_core::message::share::NotMoved;
use sheaf_core::scatter::Groups;
use sheaf_core::{AttemptId, NodeId};
use sheaf_net::{Answer, Budget, Buffer, Incoming, Permit, Router, Service};

use super::keeper::KeptPages;
use super::outbox::{Kind, Leg};
use super::{Mail, Post};
use crate::local::{Coat, LocalNode};
use crate::nodes::not_served;

/// About what a piece of an answer takes, in memory and in its message together.
const ANSWERED_PIECE_BYTES: usize = 20;
/// The part of a relay's memory that may hold bytes for nodes outside its group. Their links can be held up
/// by other relays, so two that held nothing else could wait for each other.
const DETOURS_IN_RELAYED: usize = 2;

/// What a leader has for the letters that it is given.
pub struct Office {
    /// The node's name.
    pub(super) name: String,
    pub(super) leader: Arc<dyn LocalNode>,
    pub(super) pages: KeptPages,
    /// A relay waits for an addressee, and an offer for lists. If any two of those shared a budget, the ones
    /// that wait could hold all of it.
    relaying: AnswerBudgets,
    opening: AnswerBudgets,
    /// Nothing waits for this.
    detours: Budget,
}

struct AnswerBudgets {
    lists: Budget,
    offers: Budget,
}

impl AnswerBudgets {
    fn new(total: usize) -> Self {
        Self { lists: Budget::new(total / 2), offers: Budget::new(total / 2) }
    }

    /// Waits for room for the answers to `letters`. Those with bytes need none.
    async fn reserve(&self, letters: &[Letter]) -> Option<Permit> {
        let budget = match Kind::of(&letters.first()?.content) {
            Kind::List => &self.lists,
            Kind::Offer => &self.offers,
            Kind::Bytes => return None,
        };
        let pieces: usize = letters.iter().map(|letter| letter.content.pieces()).sum();
        Some(budget.reserve(pieces.saturating_mul(ANSWERED_PIECE_BYTES)).await)
    }
}

impl Office {
    /// The office of the node with this `name`. Its pages borrow from the leader's `parcels`.
    pub fn new(name: &str, leader: Arc<dyn LocalNode>, plan: MemoryPlan, parcels: Budget) -> Self {
        Self {
            name: name.into(),
            leader,
            pages: KeptPages::new(plan, parcels),
            relaying: AnswerBudgets::new(plan.answers / 2),
            opening: AnswerBudgets::new(plan.answers / 2),
            detours: Budget::new(plan.relayed / DETOURS_IN_RELAYED),
        }
    }
}

impl Post {
    /// Takes letters, and answers whatever `other` does.
    pub fn service(self: Arc<Self>, other: &Service) -> Service {
        Router::new(self).on(Self::on_relay).on(Self::on_hand_over).including(other).build()
    }

    async fn on_relay(
        self: Arc<Self>,
        Incoming { request: Relay(bundle), bulk, .. }: Incoming<Relay>,
    ) -> Answer<Result<Deliveries, AggregatorError>> {
        let Bundle { attempt, letters } = bundle;
        let routed = check_message(&letters, &bulk).and_then(|()| self.last_legs(&letters, &bulk));
        let (legs, _room) = match routed {
            Ok(routed) => routed,
            Err(error) => return Err(error).into(),
        };
        let permit = self.office().relaying.reserve(&letters).await;
        let mut rest = bulk;
        let route = |(letter, leg): (Letter, Leg)| {
            let bulk = vec![rest.split_to(letter.content.bulk() as usize)];
            ((leg, letter.to), Mail { letter, bulk })
        };
        let routed = letters.into_iter().zip(legs).map(route).collect();
        let deliveries = Deliveries(self.dispatch(attempt, routed).await);
        Answer { permit, ..Ok(deliveries).into() }
    }

    /// The leg on which each of the `letters` is passed on, and the room for their `bulk` if any is a detour.
    fn last_legs(
        &self,
        letters: &[Letter],
        bulk: &Bytes,
    ) -> Result<(Vec<Leg>, Option<Permit>), AggregatorError> {
        let (nodes, own) = self.run()?;
        let (groups, own) = (Groups::of(nodes.count()), own.unwrap_or(NodeId(0)));
        let is_near = |letter: &Letter| groups.group_of(letter.to) == groups.group_of(own);
        let leg = |letter| if is_near(letter) { Leg::InGroup } else { Leg::Detour };
        let legs = letters.iter().map(leg).collect();
        let Some(far) = letters.iter().find(|letter| !is_near(letter)) else {
            return Ok((legs, None));
        };
        let Office { name, detours, .. } = self.office();
        let is_full = || format!("node {name} has no room for more letters that go round a link");
        let room = detours.try_reserve(Buffer::footprint(bulk.len()));
        Ok((legs, Some(room.ok_or_else(|| AggregatorError::Unreachable(far.to, is_full()))?)))
    }

    async fn on_hand_over(
        self: Arc<Self>,
        Incoming { request: HandOver(bundle), bulk, .. }: Incoming<HandOver>,
    ) -> Answer<Result<Deliveries, AggregatorError>> {
        let Bundle { attempt, letters } = bundle;
        if let Err(error) = check_message(&letters, &bulk) {
            return Err(error).into();
        }
        let permit = self.office().opening.reserve(&letters).await;
        Answer { permit, ..self.open(attempt, vec![(letters, bulk)]).await.map(Deliveries).into() }
    }

    /// Answers letters that are addressed to this node. Each list of them comes with its bulk.
    pub(super) async fn open(
        self: &Arc<Self>,
        attempt: AttemptId,
        messages: Vec<(Vec<Letter>, Bytes)>,
    ) -> Result<Vec<Delivery>, AggregatorError> {
        let replies = self.answer(attempt, messages).await;
        let replies = replies.map_err(|refusal| not_served(&self.office().name, refusal))?;
        Ok(replies.into_iter().map(Ok).collect())
    }

    async fn answer(
        self: &Arc<Self>,
        attempt: AttemptId,
        messages: Vec<(Vec<Letter>, Bytes)>,
    ) -> Result<Vec<Reply>, NotMoved> {
        let mut coats = Vec::new();
        for (letters, bulk) in &messages {
            add_coats(letters, bulk, &mut coats)?;
        }
        if !coats.is_empty() {
            self.office().leader.paint(attempt, coats).await?;
        }
        // Side by side, so that all the pages which they ask about are merged at once.
        let letters = Vec::from_iter(messages.into_iter().flat_map(|(letters, _)| letters));
        try_join_all(letters.into_iter().map(|letter| self.reply_to(attempt, letter.content))).await
    }

    /// The bytes of `content` must have been painted.
    async fn reply_to(
        self: &Arc<Self>,
        attempt: AttemptId,
        content: Content,
    ) -> Result<Reply, NotMoved> {
        let leader = &self.office().leader;
        Ok(match content {
            Content::List(range, limit) => {
                match leader.list(List { attempt, range, limit, known: None }).await? {
                    Listed::Changed(_, listing) => Reply::Listed(listing),
                    Listed::Unchanged => return Err(Stale.into()),
                }
            }
            Content::Offer(offer) => {
                let page = self.page(attempt, offer.page).await;
                Reply::Wanted(page.map(|page| page.0.answer(&offer)))
            }
            Content::Cut(node) => {
                self.note_cut(attempt, node);
                Reply::Taken(0)
            }
            Content::Paint(paint) => Reply::Taken(paint.marks.bytes()),
            Content::Clear(clearing) => Reply::Taken(leader.clear(attempt, clearing).await?),
        })
    }
}

/// Adds what the ranks are to take of the `bulk` of some `letters`, in one coat for each pass.
fn add_coats(letters: &[Letter], bulk: &Bytes, coats: &mut Vec<Coat>) -> Result<(), Stale> {
    let (first, mut start) = (coats.len(), 0);
    for letter in letters {
        let Content::Paint(Paint { pass, length, marks }) = &letter.content else { continue };
        let known = coats[first..].iter().position(|coat| coat.pass == *pass);
        let place = known.map_or(coats.len(), |place| first + place);
        if known.is_none() {
            coats.push(Coat { pass: *pass, bytes: bulk.clone(), ranks: Default::default() });
        }
        for (range, (rank, position)) in marks.iter() {
            if u64::from(position) + range.len() > u64::from(*length) {
                return Err(Stale);
            }
            coats[place].ranks.entry(rank).or_default().push(range, start + position);
        }
        start += length;
    }
    Ok(())
}

/// Fails unless `letters` may have arrived in one message with this `bulk`.
fn check_message(letters: &[Letter], bulk: &Bytes) -> Result<(), AggregatorError> {
    let length = letters.iter().map(|letter| letter.content.bulk()).fold(0, u64::saturating_add);
    let pieces: usize = letters.iter().map(|letter| letter.content.pieces()).sum();
    if length != bulk.len() as u64 || letters.len() > 1 && pieces > MAX_MESSAGE_PIECES {
        return Err(AggregatorError::Node(
            "a node sent letters that do not fit their message".into(),
        ));
    }
    Ok(())
}
