//! One task of a [scattered](sheaf_core::scatter) restart: read some segments, and send their bytes to
//! the ranks that want them.
//!
//! Each entry of an index is offered to the keepers of its pages first, so that only what is wanted is
//! read. It is checked before any of it goes to a rank.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_core::image::Entry;
use sheaf_core::message::aggregator::{AggregatorError, Cell, Done};
use sheaf_core::message::post::{
    Content, Letter, MAX_LETTERS, MAX_REPLY_PIECES, Offer, Pass, Reply, Stroke, Want,
};
use sheaf_core::scatter::{Groups, KEEPERS, Page, Pages};
use sheaf_core::{AttemptId, ByteRange, NodeId};
use sheaf_net::{Buffer, Permit, Step};
use sheaf_store::{SegmentReader, StoredWindow};

use crate::meter::ByteCounter;
use crate::pipeline::{Overlap, Pipeline, few_at_a_time};
use crate::post::{Mail, Post, wrong_reply};
use crate::resources::Resources;

/// An offer first asks for this many wants for each of its extents. A piece of one grid is usually
/// parts of two pieces of another.
const WANTS_PER_EXTENT: usize = 4;
/// And for one more for every so many bytes.
const BYTES_PER_WANT: u64 = 2 << 10;
/// About the memory that a letter takes on its way out, without its bulk.
const LETTER_BYTES: usize = 512;

/// One task, while it runs.
pub struct Scattering {
    pub resources: Arc<Resources>,
    pub post: Arc<Post>,
    pub reader: Arc<dyn SegmentReader>,
    pub attempt: AttemptId,
    pub pass: Pass,
    pub groups: Groups,
    pub counter: ByteCounter,
    pub done: Mutex<Done>,
}

/// Offers, each with the number of its page.
type Offers = Vec<(u32, Offer)>;

impl Scattering {
    /// Has the ranks of all `nodes` fill their pieces with zeros.
    pub async fn clear(&self, nodes: &[NodeId]) -> Result<Done, AggregatorError> {
        let mail = |to: &NodeId| Letter { to: *to, content: Content::Clear(self.pass) }.into();
        self.deliver(nodes.iter().map(mail).collect()).await?;
        Ok(self.done.lock().clone())
    }

    /// Gives the ranks what they want of the image of `cell`, within `pages`.
    pub async fn scatter(
        self: Arc<Self>,
        cell: &Cell,
        pages: &Pages,
    ) -> Result<Done, AggregatorError> {
        let Resources { host, memory, .. } = &*self.resources;
        let mut pipeline = Pipeline::new(host, Overlap::BY_BUDGET);
        for band in Vec::from_iter(cell.image.bands()) {
            for member in Vec::from_iter(band.members()) {
                let mut entries = self.reader.entries(&member.segment).await?;
                // Otherwise all nodes would ask the same keeper at the same time.
                let first = host.random() as usize % entries.len().max(1);
                entries.rotate_left(first);
                for entry in entries {
                    let offers = offers_of(&entry, band, pages);
                    if offers.is_empty() {
                        continue;
                    }
                    let room = memory.windows.reserve(self.footprint(&entry, &offers)).await;
                    pipeline.push(self.clone().scatter_entry(entry, offers, room)).await?;
                }
            }
        }
        pipeline.drain().await?;
        let mut done = self.done.lock().clone();
        done.traffic.storage = self.reader.traffic();
        Ok(done)
    }

    /// The memory for the bytes of `entry`, its extents, and the answers to its `offers`.
    fn footprint(&self, entry: &Entry, offers: &Offers) -> usize {
        let wants = 2 * most_wants(offers) * size_of::<Want>();
        StoredWindow::footprint(&*self.reader, entry) + wants + offers.len() * LETTER_BYTES
    }

    async fn scatter_entry(
        self: Arc<Self>,
        entry: Entry,
        mut offers: Offers,
        _room: Permit,
    ) -> Result<(), AggregatorError> {
        let most_wants = most_wants(&offers);
        let wants = self.ask(&mut offers).await?;
        // What the keepers have yet to answer for is read too, so that nothing is read twice.
        let unanswered = offers.iter().flat_map(|(_, offer)| offer.extents.iter());
        let needed: Vec<_> = wants.iter().map(|want| want.range).chain(unanswered).collect();
        let window = StoredWindow::read(&*self.reader, &entry, needed).await?;
        self.resources.host.step(Step::WindowFilled).await;
        self.paint(&window, wants).await?;
        while !offers.is_empty() {
            let limit = (most_wants / offers.len()).clamp(1, MAX_REPLY_PIECES as usize);
            offers.iter_mut().for_each(|(_, offer)| offer.limit = limit as u32);
            let wants = self.ask(&mut offers).await?;
            self.paint(&window, wants).await?;
        }
        Ok(())
    }

    /// Gets one answer to each of the `offers`, and leaves those that have more.
    async fn ask(&self, offers: &mut Offers) -> Result<Vec<Want>, AggregatorError> {
        let mut wants = Vec::new();
        let mut unasked = std::mem::take(offers);
        let mut tries = 0;
        while !unasked.is_empty() {
            tries += 1;
            let mut keepers = Vec::new();
            let mut mail = Vec::new();
            for (number, offer) in &unasked {
                let to = self.post.keeper(self.attempt, self.groups, *number);
                keepers.push(to);
                mail.push(Letter { to, content: Content::Offer(offer.clone()) }.into());
            }
            let deliveries = self.post.send(self.attempt, mail).await?.deliveries;
            let answers = keepers.into_iter().zip(deliveries);
            for ((number, offer), (keeper, delivery)) in
                std::mem::take(&mut unasked).into_iter().zip(answers)
            {
                match delivery {
                    Ok(Reply::Wanted(Ok(wanted))) => {
                        wants.extend(wanted.wants);
                        offers.extend(wanted.resume.map(|resume| (number, offer.resumed(resume))));
                    }
                    Err(AggregatorError::Unreachable(..))
                    | Ok(Reply::Wanted(Err(AggregatorError::Unreachable(..))))
                        if tries < KEEPERS =>
                    {
                        self.post.note_failed_keeper(self.attempt, keeper);
                        unasked.push((number, offer));
                    }
                    Err(error) | Ok(Reply::Wanted(Err(error))) => return Err(error),
                    Ok(_) => return Err(wrong_reply(keeper)),
                }
            }
        }
        Ok(wants)
    }

    /// Sends the bytes of `wants`.
    async fn paint(
        &self,
        window: &StoredWindow,
        mut wants: Vec<Want>,
    ) -> Result<(), AggregatorError> {
        // The letters to one group leave together, and so share a message.
        wants
            .sort_unstable_by_key(|it| (self.groups.group_of(it.node), it.node, it.rank, it.range));
        for of_node in wants.chunk_by(|a, b| a.node == b.node) {
            let bytes = of_node.iter().map(|want| want.range.len()).fold(0, u64::saturating_add);
            self.post.note_share(of_node[0].node, bytes);
        }
        let first = self.resources.host.random() as usize % wants.len().max(1);
        wants.rotate_left(first);
        let mut batches = Batches { wants: wants.into(), most_bulk: self.post.most_bulk() };
        let sending =
            std::iter::from_fn(|| Some(self.paint_batch(window, batches.next(self.pass)?)));
        few_at_a_time(sending, drop).await
    }

    async fn paint_batch(
        &self,
        window: &StoredWindow,
        letters: Vec<Letter>,
    ) -> Result<(), AggregatorError> {
        let length = letters.iter().map(|letter| letter.content.bulk() as usize).sum();
        let room = Buffer::footprint(length) + letters.len() * LETTER_BYTES;
        let room = self.resources.memory.transit.reserve(room).await;
        let mut packed = Buffer::new(length)?.holding(room);
        let mut rest = &mut packed[..];
        for letter in &letters {
            let Content::Paint(_, stroke) = &letter.content else { continue };
            for range in stroke.extents.iter() {
                let (place, after) = rest.split_at_mut(range.len() as usize);
                window.copy(range, place).ok_or_else(|| wrong_reply(letter.to))?;
                rest = after;
            }
        }
        self.deliver(Mail::of_all(letters, packed.freeze())).await
    }

    /// Sends `mail`, and counts the bytes that ranks have taken.
    async fn deliver(&self, mail: Vec<Mail>) -> Result<(), AggregatorError> {
        let nodes: Vec<_> = mail.iter().map(|mail| mail.letter.to).collect();
        let sent = self.post.send(self.attempt, mail).await?;
        let mut taken = 0u64;
        for (node, delivery) in nodes.into_iter().zip(sent.deliveries) {
            let Reply::Taken(bytes) = delivery? else { return Err(wrong_reply(node)) };
            taken = taken.saturating_add(bytes);
        }
        self.counter.count(taken);
        let mut done = self.done.lock();
        done.bytes = done.bytes.saturating_add(taken);
        done.traffic.exchange += sent.exchanged;
        Ok(())
    }
}

/// What `entry` has in each of the `pages`, as far as it counts in `band`.
fn offers_of(entry: &Entry, band: &Band, pages: &Pages) -> Offers {
    let hull = entry.extents.hull();
    let offer = |(number, page): (u32, Page)| {
        let ranges = band.ranges_within(page.range.intersect(hull)?);
        let extents: Extents = ranges.flat_map(|range| entry.extents.within(range)).collect();
        let limit = (WANTS_PER_EXTENT * extents.count()) as u64 + extents.bytes() / BYTES_PER_WANT;
        let limit = limit.min(MAX_REPLY_PIECES.into()) as u32;
        (extents.count() > 0).then_some((number, Offer { page, extents, skip: 0, limit }))
    };
    pages.meeting(hull).iter().filter_map(offer).collect()
}

/// How many wants an entry with these `offers` has memory for.
fn most_wants(offers: &Offers) -> usize {
    let first_round: usize = offers.iter().map(|(_, offer)| offer.limit as usize).sum();
    first_round.max(MAX_REPLY_PIECES as usize / 4)
}

/// Turns wants into letters, a few at a time.
struct Batches {
    wants: VecDeque<Want>,
    most_bulk: u64,
}

impl Batches {
    /// The letters for the next wants, with no more bulk than one message may have.
    fn next(&mut self, pass: Pass) -> Option<Vec<Letter>> {
        let mut letters = Vec::new();
        let mut room = self.most_bulk;
        while room > 0
            && letters.len() < MAX_LETTERS
            && let Some(&Want { node, rank, .. }) = self.wants.front()
        {
            let mut extents = Extents::default();
            let mut end = 0;
            while room > 0
                && let Some(want) = self.wants.front_mut()
                && (want.node, want.rank) == (node, rank)
                && want.range.start >= end
            {
                let part = ByteRange::at(want.range.start, want.range.len().min(room));
                if !part.is_empty() {
                    extents.push(part);
                }
                room -= part.len();
                end = part.end;
                want.range.start = end;
                if want.range.is_empty() {
                    self.wants.pop_front();
                }
            }
            letters
                .push(Letter { to: node, content: Content::Paint(rank, Stroke { pass, extents }) });
        }
        (!letters.is_empty()).then_some(letters)
    }
}
