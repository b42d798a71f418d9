//! Which keeper a reader asks about a page.
//!
//! A node has room for few pages besides its own. So a reader turns to a *stand-in* only while the first keeper
//! fails, and only if a stand-in may do better. Otherwise one pause would leave readers asking for each page
//! in several places, and keepers would merge a page anew for most offers.

use std::sync::Arc;

use futures::FutureExt;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Content, Delivery, Letter, Offer, Reply};
use sheaf_core::scatter::{Groups, KEEPERS, Page};
use sheaf_core::{AttemptId, NodeId, timeouts};

use super::Post;

/// Why a keeper is passed over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Failure {
    /// The reader cannot reach it.
    Unreached,
    /// It cannot reach this node.
    Lacks(NodeId),
}

impl Failure {
    /// What the `delivery` of an offer shows to be wrong with its keeper, if anything.
    pub fn of(delivery: &Delivery) -> Option<Self> {
        match delivery {
            Err(AggregatorError::Unreachable(..)) => Some(Self::Unreached),
            Ok(Reply::Wanted(Err(AggregatorError::Unreachable(node, _)))) => {
                Some(Self::Lacks(*node))
            }
            _ => None,
        }
    }
}

impl Post {
    /// The node to ask about the page with this `number`. If all its keepers have failed, that is the first.
    pub fn keeper(&self, attempt: AttemptId, groups: Groups, number: u32) -> NodeId {
        self.with_detours(attempt, |detours| {
            let keepers = groups.keepers(number).take(KEEPERS);
            let has_failed = |keeper: &NodeId| detours.failed_keepers.contains_key(keeper);
            keepers.min_by_key(has_failed).unwrap_or(NodeId(0))
        })
    }

    /// Passes `keeper` over until it answers about `page`, unless it is not to blame for this `failure`.
    /// Says whether it is.
    pub fn blame(
        self: &Arc<Self>,
        attempt: AttemptId,
        (keeper, page): (NodeId, Page),
        failure: Failure,
    ) -> bool {
        let is_news = self.with_detours(attempt, |detours| {
            let failed = &mut detours.failed_keepers;
            let is_away = |node| failed.get(&node) == Some(&Failure::Unreached);
            // A stand-in would need that node too.
            let is_excused = matches!(failure, Failure::Lacks(node) if is_away(node));
            (!is_excused).then(|| failed.insert(keeper, failure).is_none())
        });
        if is_news == Some(true) {
            self.watch_keeper(attempt, keeper, page);
        }
        is_news.is_some()
    }

    /// Makes `keeper` empty offers until it answers one, or nobody is left to ask it.
    fn watch_keeper(self: &Arc<Self>, attempt: AttemptId, keeper: NodeId, page: Page) {
        let (host, weak) = (self.host.clone(), Arc::downgrade(self));
        let offer = Offer { page, extents: Default::default(), skip: 0, limit: 1 };
        let letter = Letter { to: keeper, content: Content::Offer(offer) };
        let watch = async move {
            loop {
                host.sleep(timeouts::REDIAL_PAUSE).await;
                let Some(post) = weak.upgrade().filter(|post| post.is_in(attempt)) else { return };
                let sent = post.send(attempt, vec![letter.clone().into()]).await;
                let failure = sent.ok().and_then(|sent| Failure::of(sent.deliveries.first()?));
                post.with_detours(attempt, |detours| match failure {
                    Some(failure) => detours.failed_keepers.insert(keeper, failure),
                    None => detours.failed_keepers.remove(&keeper),
                });
                if failure.is_none() {
                    return;
                }
            }
        };
        self.host.spawn(watch.boxed());
    }

    /// Whether the call goes on. The post of a separate aggregator ends with its task.
    fn is_in(&self, attempt: AttemptId) -> bool {
        self.office.as_ref().is_none_or(|office| office.leader.crew(attempt).is_ok())
    }
}
