//! One rank's pieces, checked, sorted and merged, with the place of each in the rank's memory.
//!
//! A table has two sides. Its [`Extents`] lead from a byte of the file to its *packed* position, which counts the
//! rank's bytes in file order. Its [`Places`] lead from there to memory. Each side is as short as it can be by
//! itself: a sorted list is one span of memory, and a box or a map keeps its strides on both.
//!
//! Every piece in a table has bytes and ends within the file. In a save no two overlap. In a load
//! they may: each byte is then fetched once, and copied to its other places in memory.

#[cfg(test)]
mod block_tests;
mod blocks;
mod listed;
mod places;

pub(crate) use self::listed::Listed;
use self::places::Places;
pub use self::places::Spans;
use crate::extents::Extents;
use crate::memory::NoMemory;
use crate::{ByteRange, Piece};

/// No process has more memory than this, so a list that claims more is wrong.
pub const MAX_BUFFER: u64 = 1 << 48;

/// Bytes that are contiguous both in the file and in memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Placed {
    /// Where they are in the file.
    pub range: ByteRange,
    /// Where they start in memory.
    pub position: u64,
}

/// What to make of two pieces that share a byte.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overlaps {
    /// In a write, it is an error.
    Refuse,
    /// In a read, the byte is fetched once and then copied.
    Allow,
}

/// What is wrong with a list of pieces. Reads well after "rank 17's".
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BadPiece {
    /// It ends past the end of the file.
    #[error("piece at {0} ends past the file's size of {1}")]
    PastTheEnd(Piece, u64),
    /// With it, the pieces add up to more than any memory.
    #[error("piece at {0} makes its pieces longer than any buffer")]
    TooLong(Piece),
    /// Two of the rank's own pieces overlap.
    #[error("piece at {0} overlaps its own at {1}")]
    Overlap(ByteRange, ByteRange),
    /// There is no memory for a table of so many.
    #[error("table of pieces: {0}")]
    NoMemory(#[from] NoMemory),
}

/// A rank's pieces in file order.
#[derive(Debug, Default)]
pub struct Table {
    extents: Extents,
    places: Places,
    has_overlaps: bool,
    furthest: Option<ByteRange>,
}

impl Table {
    /// The most memory that a table of a list of `count` pieces takes.
    pub fn footprint(count: usize) -> usize {
        count.saturating_mul(Listed::BYTES_A_PIECE)
    }

    /// The table of `pieces` that lie back to back in a buffer.
    pub fn of_buffer(
        pieces: &[Piece],
        file_size: u64,
        overlaps: Overlaps,
    ) -> Result<Self, BadPiece> {
        let placed = pieces.iter().scan(0u64, |next, piece| {
            Some((*piece, std::mem::replace(next, next.saturating_add(piece.length))))
        });
        Self::new(placed, pieces.len(), file_size, overlaps)
    }

    /// The table of at most `count` pieces, each with its position in memory.
    pub fn new(
        pieces: impl Iterator<Item = (Piece, u64)> + Clone,
        count: usize,
        file_size: u64,
        overlaps: Overlaps,
    ) -> Result<Self, BadPiece> {
        let listed = Listed::new(pieces, count, file_size)?;
        let has_overlaps = overlaps.judge(listed.overlap)?;
        let mut places = Places::default();
        places.push(Some(listed.order), 0, 1, Vec::new());
        Ok(Self { extents: listed.extents, places, has_overlaps, furthest: listed.furthest })
    }

    /// The bytes that the rank covers.
    pub fn extents(&self) -> &Extents {
        &self.extents
    }

    /// The memory that has the `packed` bytes, in their order.
    pub fn spans(&self, packed: ByteRange) -> Spans<'_> {
        self.places.spans(packed)
    }

    /// Where each of the rank's bytes in `within` is, once, in file order.
    pub fn within(&self, within: ByteRange) -> impl Iterator<Item = Placed> + '_ {
        self.places.beside(&self.extents, within)
    }

    /// The first of the rank's bytes in `within`: at most so many `bytes`, in at most `count` ranges.
    pub fn first_extents(&self, within: ByteRange, bytes: u64, count: usize) -> Extents {
        let ByteRange { start, end } = self.extents.packed(within);
        let end =
            end.min(start.saturating_add(bytes)).min(self.extents.end_of_ranges(start, count));
        self.extents.slice(ByteRange::new(start, end))
    }

    /// Whether `extents` are the rank's next bytes from `start` on, however each side is cut.
    pub fn continues_with(&self, start: u64, extents: &Extents) -> bool {
        let own =
            self.extents.slice(ByteRange::at(self.extents.position_of(start), extents.bytes()));
        own == *extents || joined(own.iter()).eq(joined(extents.iter()))
    }

    /// The copies that complete a read: from a position, to a position, and how many bytes.
    pub fn overlap_copies(&self) -> impl Iterator<Item = (u64, u64, u64)> + '_ {
        self.places.echoes().flat_map(|(packed, position)| {
            self.spans(packed).scan(position, |to, from| {
                Some((from.start, std::mem::replace(to, *to + from.len()), from.len()))
            })
        })
    }

    /// The ranges of [`Self::extents`].
    pub fn ranges(&self) -> impl Iterator<Item = ByteRange> + '_ {
        self.extents.iter()
    }

    /// How many bytes [`Self::ranges`] have, and how many of those there are.
    pub fn totals(&self) -> (u64, u64) {
        (self.extents.bytes(), self.extents.count() as u64)
    }

    /// Whether building it again for this size and these rules would succeed.
    pub fn suits(&self, file_size: u64, overlaps: Overlaps) -> bool {
        (overlaps == Overlaps::Allow || !self.has_overlaps)
            && self.furthest().is_none_or(|range| range.end <= file_size)
    }

    /// The piece that ends last.
    pub fn furthest(&self) -> Option<ByteRange> {
        self.furthest
    }
}

impl Overlaps {
    /// Whether there is an `overlap`, unless that is an error.
    fn judge(self, overlap: Option<[ByteRange; 2]>) -> Result<bool, BadPiece> {
        match (overlap, self) {
            (Some([piece, other]), Self::Refuse) => Err(BadPiece::Overlap(piece, other)),
            _ => Ok(overlap.is_some()),
        }
    }
}

/// Sorted `ranges`, with those that touch joined.
fn joined(ranges: impl Iterator<Item = ByteRange>) -> impl Iterator<Item = ByteRange> {
    let mut ranges = ranges.peekable();
    std::iter::from_fn(move || {
        let mut run = ranges.next()?;
        while let Some(next) = ranges.next_if(|next| next.start == run.end) {
            run.end = next.end;
        }
        Some(run)
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pieces(list: &[(u64, u64)]) -> Vec<Piece> {
        list.iter().map(|&(offset, length)| Piece { offset, length }).collect()
    }

    proptest! {
        #[test]
        fn a_read_fills_every_piece_however_they_overlap(
            list in prop::collection::vec((0..200u64, 0..40u64), 0..40),
        ) {
            let table = Table::of_buffer(&pieces(&list), 240, Overlaps::Allow).unwrap();
            let expected: Vec<u64> = list.iter().flat_map(|&(at, length)| at..at + length).collect();
            let mut memory = vec![u64::MAX; expected.len()];
            for Placed { range, position } in table.within(ByteRange::ALL) {
                for (step, offset) in (range.start..range.end).enumerate() {
                    memory[position as usize + step] = offset;
                }
            }
            for (from, to, length) in table.overlap_copies() {
                memory.copy_within(ByteRange::at(from, length).indices(), to as usize);
            }
            prop_assert_eq!(memory, expected);
            let lengths: Vec<_> = table.ranges().map(ByteRange::len).collect();
            prop_assert_eq!(table.totals(), (lengths.iter().sum(), lengths.len() as u64));
            prop_assert!(table.places.listed_footprint() <= 24 * list.len());
        }
    }

    #[test]
    fn only_its_next_bytes_continue_a_table() {
        let list = pieces(&[(10, 5), (15, 5), (30, 10), (50, 1)]);
        let table = Table::of_buffer(&list, 100, Overlaps::Refuse).unwrap();
        let extents = |list: &[(u64, u64)]| -> Extents {
            list.iter().map(|&(start, length)| ByteRange::at(start, length)).collect()
        };
        assert_eq!(
            table.first_extents(ByteRange::new(12, 99), 11, 9),
            extents(&[(12, 8), (30, 3)])
        );
        assert_eq!(table.first_extents(ByteRange::ALL, 99, 1), extents(&[(10, 10)]));
        assert!(table.continues_with(0, &extents(&[(10, 2), (12, 8), (30, 3)])));
        for wrong in [&[(11, 9)][..], &[(10, 11)], &[(10, 9), (30, 1)], &[(10, 10), (50, 1)]] {
            assert!(!table.continues_with(0, &extents(wrong)));
        }
        assert!(!table.continues_with(11, &extents(&[(10, 10)])));
        assert!(!table.continues_with(50, &extents(&[(50, 2)])));
    }

    #[test]
    fn a_table_that_no_memory_can_hold_is_an_error() {
        let table = Table::new(std::iter::empty(), 1 << 56, 100, Overlaps::Refuse);
        assert_eq!(table.unwrap_err(), NoMemory { bytes: 24 << 56 }.into());
    }

    #[test]
    fn bad_pieces_are_named() {
        let error = |list| Table::of_buffer(&pieces(list), 100, Overlaps::Refuse).unwrap_err();
        assert_eq!(
            error(&[(20, 10), (0, 21)]).to_string(),
            "piece at 20+10 overlaps its own at 0+21"
        );
        assert!(matches!(error(&[(99, 2)]), BadPiece::PastTheEnd(..)));
        assert!(matches!(error(&[(u64::MAX, 2)]), BadPiece::PastTheEnd(..)));
        assert!(matches!(error(&[(2, u64::MAX)]), BadPiece::PastTheEnd(..)));
    }
}
