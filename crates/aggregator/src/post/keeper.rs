//! Keeping pages. Any node keeps whichever page it is asked about, so forgetting one costs only time.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Content, Letter, MAX_REPLY_PIECES, Reply};
use sheaf_core::scatter::PageWants;
use sheaf_core::{AttemptId, ByteRange, NodeId, timeouts};
use sheaf_net::ensure_room;

use super::{KEEPERS, Post, wrong_reply};

/// Each node is first asked for one piece for every so many bytes of a stripe: 256 with the largest.
const STRIPE_PER_PIECE: u64 = 1 << 12;
/// A node that has more is asked for this many times as many.
const GROWTH: u32 = 4;

type Merged = Result<Arc<PageWants>, AggregatorError>;
/// A page that is being merged, or has been. All who wait for it share its failure.
type Merging = Shared<BoxFuture<'static, Merged>>;

/// At most [`KEEPERS`] pages, the oldest first. There is only one in use, unless other keepers have failed.
#[derive(Default)]
pub struct KeptPages(Mutex<VecDeque<((AttemptId, ByteRange), Merging)>>);

impl Post {
    /// What the ranks of all nodes want in `range`.
    pub(super) fn page(self: &Arc<Self>, attempt: AttemptId, range: ByteRange) -> Merging {
        let mut kept = self.pages.0.lock();
        kept.retain(|(_, merging)| !matches!(merging.peek(), Some(Err(_))));
        if let Some((_, merging)) = kept.iter().find(|(key, _)| *key == (attempt, range)) {
            return merging.clone();
        }
        if kept.len() == KEEPERS {
            kept.pop_front();
        }
        let merging = self.host.task(self.clone().merge(attempt, range)).boxed().shared();
        kept.push_back(((attempt, range), merging.clone()));
        self.forget_pages_after(attempt);
        merging
    }

    async fn merge(self: Arc<Self>, attempt: AttemptId, page: ByteRange) -> Merged {
        let nodes = self.run()?.0.count() as u32;
        let mut unlisted: Vec<_> = (0..nodes).map(|node| (NodeId(node), page)).collect();
        let mut listings = Vec::new();
        // Every keeper asks with the same limits, so that each finds the pieces cut alike.
        let mut limit = (self.stripe / STRIPE_PER_PIECE).max(2) as u32;
        while !unlisted.is_empty() {
            let ask = |&(to, range): &_| Letter { to, content: Content::List(range, limit) }.into();
            let sent = self.send(attempt, unlisted.iter().map(ask).collect()).await?;
            for ((node, range), delivery) in
                std::mem::take(&mut unlisted).into_iter().zip(sent.deliveries)
            {
                let listing = match delivery? {
                    Reply::Listed(listing) if listing.answers(range, limit as usize) => listing,
                    _ => return Err(wrong_reply(node)),
                };
                if listing.until < range.end {
                    unlisted.push((node, ByteRange::new(listing.until, range.end)));
                }
                listings.push((node, listing));
            }
            limit = (limit * GROWTH).min(MAX_REPLY_PIECES);
        }
        ensure_room(PageWants::footprint(&listings))?;
        Ok(Arc::new(PageWants::of(&listings)))
    }

    /// Frees the pages of `attempt` soon after its call has ended.
    fn forget_pages_after(self: &Arc<Self>, attempt: AttemptId) {
        let host = self.host.clone();
        let post = Arc::downgrade(self);
        let forget = async move {
            while post.upgrade().is_some_and(|post| post.leader.crew(attempt).is_ok()) {
                host.sleep(timeouts::PAGE_EXPIRY).await;
            }
            if let Some(post) = post.upgrade() {
                post.pages.0.lock().retain(|((of, _), _)| *of != attempt);
            }
        };
        self.host.spawn(forget.boxed());
    }
}
