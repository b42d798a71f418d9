//! What a node does with the letters that it is given: relay them, or open them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::AttemptId;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::job::{List, Listed, Stale};
use sheaf_core::message::post::{
    Content, Delivery, HandOver, Letter, MAX_MESSAGE_PIECES, PaintRank, Relay, Reply,
};
use sheaf_core::message::share::NotMoved;
use sheaf_net::{Incoming, Router, Service};

use super::outbox::Leg;
use super::{Mail, Post};
use crate::nodes::not_served;

impl Post {
    /// Takes letters, and answers whatever `other` does.
    pub fn service(self: Arc<Self>, other: &Service) -> Service {
        Router::new(self).on(Self::on_relay).on(Self::on_hand_over).including(other).build()
    }

    async fn on_relay(
        self: Arc<Self>,
        Incoming { request: Relay(bundle), bulk, .. }: Incoming<Relay>,
    ) -> Result<Vec<Delivery>, AggregatorError> {
        let mail = with_bulk(bundle.letters, bulk)?;
        let routed = mail.into_iter().map(|mail| ((Leg::InGroup, mail.letter.to), mail)).collect();
        Ok(self.dispatch(bundle.attempt, routed).await)
    }

    async fn on_hand_over(
        self: Arc<Self>,
        Incoming { request: HandOver(bundle), bulk, .. }: Incoming<HandOver>,
    ) -> Result<Vec<Delivery>, AggregatorError> {
        self.open(bundle.attempt, with_bulk(bundle.letters, bulk)?).await
    }

    /// Answers letters that are addressed to this node.
    pub(super) async fn open(
        self: &Arc<Self>,
        attempt: AttemptId,
        mail: Vec<Mail>,
    ) -> Result<Vec<Delivery>, AggregatorError> {
        let replies = self.answer(attempt, mail).await;
        let replies = replies.map_err(|refusal| not_served(&self.name, refusal))?;
        Ok(replies.into_iter().map(Ok).collect())
    }

    async fn answer(
        self: &Arc<Self>,
        attempt: AttemptId,
        mail: Vec<Mail>,
    ) -> Result<Vec<Reply>, NotMoved> {
        let mut replies = Vec::with_capacity(mail.len());
        let mut by_rank = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for Mail { letter, bulk } in mail {
            replies.push(match letter.content {
                Content::List(range, limit) => {
                    match self.leader.list(List { attempt, range, limit, known: None }).await? {
                        Listed::Changed(_, listing) => Reply::Listed(listing),
                        Listed::Unchanged => return Err(Stale.into()),
                    }
                }
                Content::Offer(offer) => {
                    let page = self.page(attempt, offer.page).await;
                    Reply::Wanted(page.map(|page| page.answer(&offer)))
                }
                Content::Paint(rank, stroke) => {
                    let taken = Reply::Taken(stroke.extents.bytes());
                    let (strokes, bytes) = by_rank.entry(rank).or_default();
                    strokes.push(stroke);
                    bytes.push(bulk);
                    taken
                }
                Content::Clear(pass) => Reply::Taken(self.leader.clear(attempt, pass).await?),
            });
        }
        let paint = |(rank, (strokes, bytes))| {
            self.leader.paint(rank, PaintRank { attempt, strokes }, bytes)
        };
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
