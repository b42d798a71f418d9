//! Who wants which bytes of one page.
//!
//! Ranks may ask for the same bytes, and one may ask for all. If any do, the pieces are kept apart by the power of
//! two of their length. Within such a class, those that meet a range start near it or in it.
//!
//! Answers depend only on the listings and their order, so an offer can be resumed at another keeper.
//!
//! The census has counted a page's pieces, so its memory is given before the first is listed, and never grows.

use std::collections::BTreeMap;
use std::ops::{DerefMut, Range};

use super::Marks;
use crate::codec::Malformed;
use crate::message::job::Listing;
use crate::message::post::{MAX_REPLY_PIECES, Offer, Wanted};
use crate::{ByteRange, NodeId, Rank};

/// The memory that a page takes for each of its pieces.
pub const PIECE_BYTES: usize = 16;
/// The rest of a word is for the length, which may be 17 TB.
const HOLDER_BITS: u32 = 20;

type Packed = [u8; PIECE_BYTES];

/// A piece, and its rank's place in the page's list of holders.
#[derive(Clone, Copy)]
struct Held {
    range: ByteRange,
    holder: usize,
}

impl Held {
    fn pack(self) -> Option<Packed> {
        let length = self.range.len().checked_mul(1 << HOLDER_BITS)?;
        let packed = u128::from(self.range.start) << 64 | u128::from(length | self.holder as u64);
        (self.holder < 1 << HOLDER_BITS).then_some(packed.to_ne_bytes())
    }

    #[inline]
    fn unpack(packed: &Packed) -> Self {
        let packed = u128::from_ne_bytes(*packed);
        let start = (packed >> 64) as u64;
        let range = ByteRange::at(start, packed as u64 >> HOLDER_BITS);
        Self { range, holder: packed as usize % (1 << HOLDER_BITS) }
    }
}

/// A length that the piece does not exceed.
fn class_of(packed: &Packed) -> u64 {
    Held::unpack(packed).range.len().next_power_of_two()
}

/// A page whose pieces are being listed.
pub struct PageMerge<M> {
    memory: M,
    count: usize,
    holders: Vec<(NodeId, Rank)>,
    /// The place of each holder's last piece.
    last_pieces: BTreeMap<(NodeId, Rank), usize>,
}

impl<M: DerefMut<Target = [u8]>> PageMerge<M> {
    /// A page in `memory`, which has [`PIECE_BYTES`] for each piece.
    pub fn new(memory: M) -> Self {
        Self { memory, count: 0, holders: Vec::new(), last_pieces: BTreeMap::new() }
    }

    /// Adds the next listing of `node`.
    ///
    /// # Errors
    /// If the page has no room for it.
    pub fn add(&mut self, node: NodeId, listing: &Listing) -> Result<(), Malformed> {
        for (rank, extents) in &listing.ranks {
            let mut last = self.last_pieces.remove(&(node, *rank));
            for range in extents.iter() {
                let place = self.push((node, *rank), last, range);
                last = Some(place.ok_or(Malformed("list with more pieces than were counted"))?);
            }
            self.last_pieces.extend(last.map(|place| ((node, *rank), place)));
        }
        Ok(())
    }

    /// Stores `range`, which follows the piece at `last` in its holder's list, and says where.
    fn push(
        &mut self,
        holder: (NodeId, Rank),
        last: Option<usize>,
        range: ByteRange,
    ) -> Option<usize> {
        let pieces = self.memory.as_chunks_mut().0;
        let (place, held) = match last.map(|place| (place, Held::unpack(&pieces[place]))) {
            // A listing may cut a piece. Unless its parts are joined, they would exceed the count.
            Some((place, before)) if before.range.end == range.start => {
                (place, Held { range: before.range.cover(range), ..before })
            }
            Some((_, before)) => (self.count, Held { range, ..before }),
            None => {
                self.holders.push(holder);
                (self.count, Held { range, holder: self.holders.len() - 1 })
            }
        };
        *pieces.get_mut(place)? = held.pack()?;
        self.count = self.count.max(place + 1);
        Some(place)
    }

    /// The page, once every node has been listed to its end.
    pub fn finish(mut self) -> PageWants<M> {
        let pieces = &mut self.memory.as_chunks_mut().0[..self.count];
        pieces.sort_unstable_by_key(|piece| u128::from_ne_bytes(*piece));
        let mut classes = Vec::new();
        if pieces.is_sorted_by(|a, b| Held::unpack(a).range.end <= Held::unpack(b).range.start) {
            classes.push(Class { longest: None, places: 0..pieces.len() });
        } else {
            pieces.sort_unstable_by_key(|piece| (class_of(piece), u128::from_ne_bytes(*piece)));
            for class in pieces.chunk_by(|a, b| class_of(a) == class_of(b)) {
                let start = classes.last().map_or(0, |last: &Class| last.places.end);
                let places = start..start + class.len();
                classes.push(Class { longest: Some(class_of(&class[0])), places });
            }
        }
        PageWants { memory: self.memory, holders: self.holders, classes }
    }
}

/// Pieces in the order of their starts.
#[derive(Clone)]
struct Class {
    /// A length that none exceeds, unless none overlaps another.
    longest: Option<u64>,
    places: Range<usize>,
}

impl Class {
    /// Leaves out the first of its `pieces`, which cannot reach `offset`. That costs less the fewer they are.
    #[inline]
    fn skip_to(&mut self, pieces: &[Packed], offset: u64) {
        let is_before = |piece: &Packed| {
            let range = Held::unpack(piece).range;
            self.longest.map_or(range.end, |longest| range.start + longest) <= offset
        };
        let own = &pieces[self.places.clone()];
        let (mut passed, mut step) = (0, 1);
        while own.get(passed + step - 1).is_some_and(is_before) {
            passed += step;
            step *= 4;
        }
        let next = &own[passed..own.len().min(passed + step - 1)];
        self.places.start += passed + next.partition_point(is_before);
    }
}

/// The pieces that all ranks have in one page.
pub struct PageWants<M> {
    memory: M,
    holders: Vec<(NodeId, Rank)>,
    classes: Vec<Class>,
}

impl<M: DerefMut<Target = [u8]>> PageWants<M> {
    /// Who wants the bytes of `offer`.
    pub fn answer(&self, offer: &Offer) -> Wanted {
        let limit = offer.limit.clamp(1, MAX_REPLY_PIECES) as usize;
        let pieces = self.memory.as_chunks().0;
        let mut classes = self.classes.clone();
        let mut wants = Marks::default();
        let mut skip = offer.skip;
        for extent in offer.extents.iter() {
            let mut found = 0;
            for class in &mut classes {
                class.skip_to(pieces, extent.start);
                let rest = pieces[class.places.clone()].iter().map(Held::unpack);
                for held in rest.take_while(|held| held.range.start < extent.end) {
                    let Some(range) = held.range.intersect(extent) else { continue };
                    if found >= skip {
                        if wants.count() == limit {
                            return Wanted { wants, resume: Some((extent.start, found)) };
                        }
                        wants.push(range, self.holders[held.holder]);
                    }
                    found += 1;
                }
            }
            skip = 0;
        }
        Wanted { wants, resume: None }
    }
}
