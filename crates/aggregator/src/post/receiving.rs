//! What a node does with the letters that it is given: relay them, or open them.
//!
//! Room for the answers to a message is reserved first, and held until they have been sent. So the memory
//! of a relay or a keeper does not grow with the nodes that write to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::AttemptId;
use sheaf_core::memory::MemoryPlan;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::job::{List, Listed, Stale};
use sheaf_core::message::post::{
    Content, Deliveries, Delivery, HandOver, Letter, MAX_MESSAGE_PIECES, PaintRank, Relay, Reply,
};
use sheaf_core::message::share::NotMoved;
use sheaf_net::{Answer, Budget, Incoming, Permit, Router, Service};

use super::keeper::KeptPages;
use super::outbox::{Kind, Leg};
use super::{Mail, Post};
use crate::local::LocalNode;
use crate::nodes::not_served;

/// About what a piece of an answer takes, in memory and in its message together.
const ANSWERED_PIECE_BYTES: usize = 40;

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
}

struct AnswerBudgets {
    lists: Budget,
    offers: Budget,
}

impl AnswerBudgets {
    fn new(total: usize) -> Self {
        Self { lists: Budget::new(total / 2), offers: Budget::new(total / 2) }
    }

    /// Waits for room for the answers to `mail`. Letters with bytes need none.
    async fn reserve(&self, mail: &[Mail]) -> Option<Permit> {
        let budget = match Kind::of(&mail.first()?.letter.content) {
            Kind::List => &self.lists,
            Kind::Offer => &self.offers,
            Kind::Bytes => return None,
        };
        let pieces: usize = mail.iter().map(|mail| mail.letter.content.pieces()).sum();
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
        let mail = match with_bulk(bundle.letters, bulk) {
            Ok(mail) => mail,
            Err(error) => return Err(error).into(),
        };
        let permit = self.office().relaying.reserve(&mail).await;
        let routed = mail.into_iter().map(|mail| ((Leg::InGroup, mail.letter.to), mail)).collect();
        let deliveries = Deliveries(self.dispatch(bundle.attempt, routed).await);
        Answer { permit, ..Ok(deliveries).into() }
    }

    async fn on_hand_over(
        self: Arc<Self>,
        Incoming { request: HandOver(bundle), bulk, .. }: Incoming<HandOver>,
    ) -> Answer<Result<Deliveries, AggregatorError>> {
        let mail = match with_bulk(bundle.letters, bulk) {
            Ok(mail) => mail,
            Err(error) => return Err(error).into(),
        };
        let permit = self.office().opening.reserve(&mail).await;
        Answer { permit, ..self.open(bundle.attempt, mail).await.map(Deliveries).into() }
    }

    /// Answers letters that are addressed to this node.
    pub(super) async fn open(
        self: &Arc<Self>,
        attempt: AttemptId,
        mail: Vec<Mail>,
    ) -> Result<Vec<Delivery>, AggregatorError> {
        let replies = self.answer(attempt, mail).await;
        let replies = replies.map_err(|refusal| not_served(&self.office().name, refusal))?;
        Ok(replies.into_iter().map(Ok).collect())
    }

    async fn answer(
        self: &Arc<Self>,
        attempt: AttemptId,
        mail: Vec<Mail>,
    ) -> Result<Vec<Reply>, NotMoved> {
        let leader = &self.office().leader;
        let mut replies = Vec::with_capacity(mail.len());
        let mut by_rank = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for Mail { letter, bulk } in mail {
            replies.push(match letter.content {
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
                Content::Paint(rank, stroke) => {
                    let taken = Reply::Taken(stroke.extents.bytes());
                    let (strokes, bytes) = by_rank.entry(rank).or_default();
                    strokes.push(stroke);
                    bytes.push(bulk);
                    taken
                }
                Content::Clear(pass) => Reply::Taken(leader.clear(attempt, pass).await?),
            });
        }
        let paint =
            |(rank, (strokes, bytes))| leader.paint(rank, PaintRank { attempt, strokes }, bytes);
        try_join_all(by_rank.into_iter().map(paint)).await?;
        Ok(replies)
    }
}

/// The mail in a message that has arrived.
fn with_bulk(letters: Vec<Letter>, bulk: Bytes) -> Result<Vec<Mail>, AggregatorError> {
    let length = letters.iter().map(|letter| letter.content.bulk()).fold(0, u64::saturating_add);
    let pieces: usize = letters.iter().map(|letter| letter.content.pieces()).sum();
    if length != bulk.len() as u64 || letters.len() > 1 && pieces > MAX_MESSAGE_PIECES {
        return Err(AggregatorError::Node(
            "a node sent letters that do not fit their message".into(),
        ));
    }
    Ok(Mail::of_all(letters, bulk))
}
