//! Asking who wants the bytes of one entry, a bounded batch at a time.
//!
//! Every byte that the entry has within the band and the pages is offered, and each want is answered once.

use std::collections::VecDeque;

use super::{Page, Pages};
use crate::band::Band;
use crate::codec::Malformed;
use crate::extents::Extents;
use crate::message::post::{MAX_REPLY_PIECES, Offer, Wanted};
use crate::{ByteRange, NodeId, Rank};

/// An offer first asks for this many wants for each of its extents. A piece of one grid is usually
/// parts of two pieces of another.
const WANTS_PER_EXTENT: u64 = 3;
/// And for one more for every so many bytes.
const BYTES_PER_WANT: u64 = 4 << 10;
const MOST_EXTENTS: usize = MAX_REPLY_PIECES as usize / 4;
/// A batch takes no more offers once it may get so many wants.
const BATCH_WANTS: usize = 2 * MAX_REPLY_PIECES as usize;

/// Some bytes of an entry, and a rank that wants them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dab {
    /// The rank's node.
    pub node: NodeId,
    /// Where they start in the entry's data.
    pub position: u32,
    /// The rank.
    pub rank: Rank,
    /// How many there are.
    pub length: u32,
    /// Where they start in the file.
    pub offset: u64,
}

impl Dab {
    /// Its bytes in the file.
    pub fn range(&self) -> ByteRange {
        ByteRange::at(self.offset, self.length.into())
    }

    /// Its bytes in the entry's data.
    pub fn span(&self) -> ByteRange {
        ByteRange::at(self.position.into(), self.length.into())
    }

    /// Takes its first bytes away, `most` of them at most.
    pub fn split_to(&mut self, most: u64) -> Self {
        let first = Self { length: most.min(self.length.into()) as u32, ..*self };
        self.position += first.length;
        self.offset += u64::from(first.length);
        self.length -= first.length;
        first
    }
}

/// What is left to ask about one page.
#[derive(Debug, Clone, Copy)]
struct Unasked {
    number: u32,
    page: Page,
    range: ByteRange,
    /// How many wants of the first extent are known, and whether an answer has had no room for all.
    skip: u32,
    is_crowded: bool,
}

/// An offer that is to be made.
pub struct Offered {
    /// The number of its page.
    pub number: u32,
    /// The offer.
    pub offer: Offer,
    /// Its extents, each with its position in the entry's data.
    placed: Vec<(ByteRange, u64)>,
    /// What is left of the page after them.
    rest: Unasked,
}

/// The offers of one entry.
pub struct Offers {
    band: Band,
    unasked: VecDeque<Unasked>,
}

impl Offers {
    /// The offers for the `stored` extents of an entry, as far as they count in `band`, within `pages`.
    pub fn of(stored: &Extents, band: &Band, pages: &Pages) -> Self {
        let mut offers = Self { band: band.clone(), unasked: VecDeque::new() };
        let Some(hull) = stored.hull().intersect(band.hull()) else { return offers };
        for (number, page) in pages.meeting(hull).iter() {
            let range = page.range.intersect(hull).unwrap_or_default();
            offers.leave(stored, Unasked { number, page, range, skip: 0, is_crowded: false });
        }
        offers
    }

    fn leave(&mut self, stored: &Extents, unasked: Unasked) {
        let has_any = self.extents(stored, unasked.range).next().is_some();
        self.unasked.extend(has_any.then_some(unasked));
    }

    fn extents<'a>(
        &'a self,
        stored: &'a Extents,
        within: ByteRange,
    ) -> impl Iterator<Item = (ByteRange, u64)> + 'a {
        self.band.ranges_within(within).flat_map(|range| stored.packed_within(range))
    }

    /// Whether nothing is left to ask.
    pub fn is_empty(&self) -> bool {
        self.unasked.is_empty()
    }

    /// The most wants that a later batch may have.
    pub fn most_in_batch(&self) -> usize {
        (self.unasked.len() * MAX_REPLY_PIECES as usize)
            .min(BATCH_WANTS + MAX_REPLY_PIECES as usize)
    }

    /// The spans of the entry's data about which something is left to ask.
    pub fn unasked_spans(&self, stored: &Extents) -> Vec<ByteRange> {
        let position_of = |offset| {
            let next = stored.packed_within(ByteRange::new(offset, ByteRange::ALL.end)).next();
            next.map_or(stored.bytes(), |(_, position)| position)
        };
        let ranges = self.unasked.iter().flat_map(|it| self.band.ranges_within(it.range));
        let spans = ranges.map(|it| ByteRange::new(position_of(it.start), position_of(it.end)));
        spans.filter(|span| !span.is_empty()).collect()
    }

    /// The next offers. The answer to each must be [taken](Self::take).
    pub fn next_batch(&mut self, stored: &Extents) -> Vec<Offered> {
        let (mut batch, mut wants) = (Vec::new(), 0);
        while wants < BATCH_WANTS
            && let Some(unasked) = self.unasked.pop_front()
        {
            let offered = self.offer(stored, unasked);
            wants += offered.offer.limit as usize;
            batch.push(offered);
        }
        batch
    }

    fn offer(&self, stored: &Extents, unasked: Unasked) -> Offered {
        let mut placed = Vec::<(ByteRange, u64)>::new();
        let mut rest = ByteRange::default();
        for (range, position) in self.extents(stored, unasked.range) {
            let is_full = placed.len() == MOST_EXTENTS;
            match placed.last_mut() {
                Some((last, _)) if last.end == range.start => last.end = range.end,
                _ if is_full => {
                    rest = ByteRange::new(range.start, unasked.range.end);
                    break;
                }
                _ => placed.push((range, position)),
            }
        }
        let extents: Extents = placed.iter().map(|(range, _)| *range).collect();
        let expected = WANTS_PER_EXTENT * placed.len() as u64 + extents.bytes() / BYTES_PER_WANT;
        let limit = if unasked.is_crowded { u64::MAX } else { expected };
        let limit = limit.min(MAX_REPLY_PIECES.into()) as u32;
        let Unasked { number, page, skip, .. } = unasked;
        let rest = Unasked { range: rest, skip: 0, ..unasked };
        Offered { number, offer: Offer { page, extents, skip, limit }, placed, rest }
    }

    /// Takes the answer to an offer, and adds its wants to `dabs`.
    ///
    /// # Errors
    /// If it does not answer that offer.
    pub fn take(
        &mut self,
        stored: &Extents,
        Offered { offer, placed, mut rest, .. }: Offered,
        wanted: &Wanted,
        dabs: &mut Vec<Dab>,
    ) -> Result<(), Malformed> {
        let wrong = || Malformed("answer to an offer");
        let mut extents = placed.iter().peekable();
        dabs.reserve(wanted.wants.count().min(offer.limit as usize));
        for (range, (node, rank)) in wanted.wants.iter() {
            while extents.next_if(|(extent, _)| extent.end <= range.start).is_some() {}
            let (extent, start) =
                extents.peek().filter(|(it, _)| it.contains(range)).ok_or_else(wrong)?;
            let position = (start + (range.start - extent.start)) as u32;
            dabs.push(Dab {
                node,
                position,
                rank,
                length: range.len() as u32,
                offset: range.start,
            });
        }
        if let Some((start, skip)) = wanted.resume {
            let hull = offer.extents.hull();
            if (start, skip) <= (hull.start, offer.skip) || start >= hull.end {
                return Err(wrong());
            }
            let range = ByteRange::new(start, hull.end.max(rest.range.end));
            rest = Unasked { range, skip, is_crowded: true, ..rest };
        }
        self.leave(stored, rest);
        Ok(())
    }
}
