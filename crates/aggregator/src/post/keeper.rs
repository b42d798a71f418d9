//! Keeping pages. Any node keeps whichever page it is asked about, so forgetting one costs only time.
//!
//! All the pages that are in memory, kept or only still in use, fit in [`MemoryPlan::pages`].

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use sheaf_core::memory::MemoryPlan;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::post::{Content, Letter, MAX_REPLY_PIECES, Reply};
use sheaf_core::scatter::{MOST_SMALL_PAGES, PAGES_KEPT, PIECE_BYTES, Page, PageMerge, PageWants};
use sheaf_core::{AttemptId, ByteRange, NodeId, timeouts};
use sheaf_net::{Budget, Buffer, Permit};

use super::{Post, wrong_reply};

/// Each node is first asked for this many times its even share of a page's pieces.
const FIRST_SHARES: u32 = 2;
/// A node that has more is asked for this many times as many.
const GROWTH: u32 = 4;
/// The listings that are on their way to one page have one piece for every so many bytes of a stripe. They
/// take about as much as the stripe.
const STRIPE_PER_LISTED: u64 = 8;
/// However small pages are, no more are kept.
const MOST_PAGES: usize = MOST_SMALL_PAGES * PAGES_KEPT;

/// A page, and its part of [`MemoryPlan::pages`].
type Merged = Result<Arc<(PageWants<Buffer>, Permit)>, AggregatorError>;
/// A page that is being merged, or has been. All who wait for it share its failure.
type Merging = Shared<BoxFuture<'static, Merged>>;

/// The pages of one leader.
pub struct KeptPages {
    kept: Mutex<Vec<((AttemptId, Page), Merging)>>,
    /// Pages are held for long. Without this limit they could leave no `parcels` for the bytes that arrive.
    allowance: Budget,
    parcels: Budget,
}

impl KeptPages {
    pub fn new(plan: MemoryPlan, parcels: Budget) -> Self {
        Self { kept: Mutex::default(), allowance: Budget::new(plan.pages), parcels }
    }

    /// Waits for the memory of `page`.
    async fn memory_for(&self, page: Page) -> Result<(Buffer, Permit), AggregatorError> {
        let length = length_of(page);
        if length > self.allowance.total() / PAGES_KEPT {
            return Err(AggregatorError::Node("a page has more pieces than any may".into()));
        }
        let allowed = self.allowance.reserve(Buffer::footprint(length)).await;
        Ok((self.parcels.buffer(length).await?, allowed))
    }
}

fn length_of(page: Page) -> usize {
    page.pieces as usize * PIECE_BYTES
}

impl Post {
    /// What the ranks of all nodes want in `page`.
    pub(super) fn page(self: &Arc<Self>, attempt: AttemptId, page: Page) -> Merging {
        let mut kept = self.office().pages.kept.lock();
        kept.retain(|(_, merging)| !matches!(merging.peek(), Some(Err(_))));
        if let Some((_, known)) = kept.iter().find(|(key, _)| *key == (attempt, page)) {
            return known.clone();
        }
        // A restart goes through the file in order, so the farthest page is done with. The one that has gone
        // longest without an offer may instead have been merged ahead of its round.
        let distance = |other: &Page| other.range.start.abs_diff(page.range.start);
        kept.sort_by_key(|((of, other), _)| (*of != attempt, distance(other)));
        let footprint = |page| Buffer::footprint(length_of(page));
        let room = self.office().pages.allowance.total().saturating_sub(footprint(page));
        while kept.len() >= MOST_PAGES
            || kept.iter().map(|((_, page), _)| footprint(*page)).sum::<usize>() > room
        {
            kept.pop();
        }
        let merging = self.host.task(self.clone().merge(attempt, page)).boxed().shared();
        kept.push(((attempt, page), merging.clone()));
        self.forget_pages_after(attempt);
        merging
    }

    async fn merge(self: Arc<Self>, attempt: AttemptId, page: Page) -> Merged {
        let nodes = self.run()?.0.count() as u32;
        let (memory, allowed) = self.office().pages.memory_for(page).await?;
        let mut merge = PageMerge::new(memory);
        let holders = page.nodes.0.0..nodes.min(page.nodes.1.0.saturating_add(1));
        let share = page.pieces / holders.len().max(1) as u32;
        let mut unlisted: Vec<_> = holders.map(|node| (NodeId(node), page.range)).collect();
        // Every keeper asks in the same order, so that each gives its answers in the same order.
        let mut limit = ((share + 1) * FIRST_SHARES).min(MAX_REPLY_PIECES);
        while !unlisted.is_empty() {
            let at_once = (self.stripe / STRIPE_PER_LISTED / u64::from(limit)).max(1);
            for asked in std::mem::take(&mut unlisted).chunks(at_once as usize) {
                unlisted.extend(self.list(attempt, asked, limit, &mut merge).await?);
            }
            limit = (limit * GROWTH).min(MAX_REPLY_PIECES);
        }
        Ok(Arc::new((merge.finish(), allowed)))
    }

    /// Adds about `limit` pieces from each of the `asked` ranges to `merge`, and gives what is left of them.
    async fn list(
        self: &Arc<Self>,
        attempt: AttemptId,
        asked: &[(NodeId, ByteRange)],
        limit: u32,
        merge: &mut PageMerge<Buffer>,
    ) -> Result<Vec<(NodeId, ByteRange)>, AggregatorError> {
        let ask = |&(to, range): &_| Letter { to, content: Content::List(range, limit) }.into();
        let sent = self.send(attempt, asked.iter().map(ask).collect()).await?;
        let mut left = Vec::new();
        for (&(node, range), delivery) in asked.iter().zip(sent.deliveries) {
            let listing = match delivery? {
                Reply::Listed(listing) if listing.answers(range, limit as usize) => listing,
                _ => return Err(wrong_reply(node)),
            };
            merge.add(node, &listing).map_err(|_| wrong_reply(node))?;
            if listing.until < range.end {
                left.push((node, ByteRange::new(listing.until, range.end)));
            }
        }
        Ok(left)
    }

    /// Frees the pages of `attempt` soon after its call has ended.
    fn forget_pages_after(self: &Arc<Self>, attempt: AttemptId) {
        let host = self.host.clone();
        let post = Arc::downgrade(self);
        let forget = async move {
            while post.upgrade().is_some_and(|post| post.office().leader.crew(attempt).is_ok()) {
                host.sleep(timeouts::PAGE_EXPIRY).await;
            }
            if let Some(post) = post.upgrade() {
                post.office().pages.kept.lock().retain(|((of, _), _)| *of != attempt);
            }
        };
        self.host.spawn(forget.boxed());
    }
}
