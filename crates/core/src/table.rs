//! One rank's pieces, checked, sorted and merged, with the place of each in the rank's memory.
//!
//! Every piece in a table has bytes and ends within the file. In a save no two overlap. In a load
//! they may: each byte is then fetched once, and copied to its other places in memory.

use crate::extents::Extents;
use crate::memory::{NoMemory, try_vec};
use crate::{ByteRange, MAX_FILE_SIZE, Piece};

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

impl Placed {
    fn cut_to(self, within: ByteRange) -> Option<Self> {
        let range = self.range.intersect(within)?;
        Some(Self { range, position: self.position + (range.start - self.range.start) })
    }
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

/// A rank's pieces in file order. It takes 24 bytes a piece, at all times.
#[derive(Debug, Default)]
pub struct Table {
    /// First the `primaries`, in order, each of which ends past the one before and may start inside
    /// it. Then the pieces that only repeat bytes of those.
    placed: Vec<Placed>,
    primaries: usize,
    has_overlaps: bool,
    /// The totals of [`Self::ranges`]. They are counted while the table is built, because another
    /// pass over a table that is larger than the processor's cache would be slow.
    bytes: u64,
    range_count: u64,
}

impl Table {
    /// The memory that a table of `count` pieces takes.
    pub fn footprint(count: usize) -> usize {
        count.saturating_mul(size_of::<Placed>())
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
        pieces: impl Iterator<Item = (Piece, u64)>,
        count: usize,
        file_size: u64,
        overlaps: Overlaps,
    ) -> Result<Self, BadPiece> {
        let file_size = file_size.min(MAX_FILE_SIZE);
        let mut placed = try_vec(count)?;
        let mut total = 0;
        for (piece, position) in pieces.filter(|(piece, _)| piece.length > 0) {
            let range = ByteRange::at(piece.offset, piece.length);
            if range.end > file_size {
                return Err(BadPiece::PastTheEnd(piece, file_size));
            }
            total += piece.length;
            if total > MAX_BUFFER {
                return Err(BadPiece::TooLong(piece));
            }
            placed.push(Placed { range, position });
        }
        placed.sort_unstable_by_key(|placed| placed.range.start);
        let mut table = Self { placed, ..Self::default() };
        table.separate_repeats(overlaps)?;
        Ok(table)
    }

    /// Moves each piece that is the first to cover some byte to the front, in order.
    fn separate_repeats(&mut self, overlaps: Overlaps) -> Result<(), BadPiece> {
        let mut last = ByteRange::default();
        for index in 0..self.placed.len() {
            let range = self.placed[index].range;
            if range.start < last.end {
                if overlaps == Overlaps::Refuse {
                    return Err(BadPiece::Overlap(range, last));
                }
                self.has_overlaps = true;
            }
            if range.end > last.end {
                self.bytes += range.end - range.start.max(last.end);
                self.range_count += u64::from(self.primaries == 0 || range.start > last.end);
                last = range;
                if self.primaries < index {
                    self.placed.swap(self.primaries, index);
                }
                self.primaries += 1;
            }
        }
        Ok(())
    }

    fn primaries(&self) -> &[Placed] {
        &self.placed[..self.primaries]
    }

    /// Where each of the rank's bytes in `within` is, once, in file order.
    pub fn within(&self, within: ByteRange) -> impl Iterator<Item = Placed> + '_ {
        let first = self.primaries().partition_point(|placed| placed.range.end <= within.start);
        self.primaries()[first..].iter().scan(within, |rest, placed| {
            placed.cut_to(*rest).inspect(|fresh| rest.start = fresh.range.end)
        })
    }

    /// The first of the rank's bytes in `within`, with neighbours merged: at most so many `bytes`, in at
    /// most `count` ranges.
    pub fn first_extents(&self, within: ByteRange, bytes: u64, count: usize) -> Extents {
        let mut extents = Extents::default();
        let mut ranges = self.within(within).map(|placed| placed.range).peekable();
        while extents.bytes() < bytes
            && extents.count() < count
            && let Some(mut run) = ranges.next()
        {
            let room = bytes - extents.bytes();
            while let Some(next) = ranges.next_if(|next| next.start == run.end && run.len() < room)
            {
                run.end = next.end;
            }
            extents.push(ByteRange::at(run.start, run.len().min(room)));
        }
        extents
    }

    /// Whether `extents` are the rank's next bytes from `start` on, however each side is cut.
    pub fn continues_with(&self, start: u64, extents: &Extents) -> bool {
        let mut own = self.within(ByteRange::new(start, MAX_FILE_SIZE)).map(|placed| placed.range);
        let mut held = ByteRange::default();
        for mut extent in extents.iter() {
            while !extent.is_empty() {
                if held.is_empty() {
                    held = own.next().unwrap_or_default();
                }
                if held.is_empty() || held.start != extent.start {
                    return false;
                }
                extent.start = extent.end.min(held.end);
                held.start = extent.start;
            }
        }
        true
    }

    /// The copies that complete a read: from a position, to a position, and how many bytes.
    pub fn overlap_copies(&self) -> impl Iterator<Item = (u64, u64, u64)> + '_ {
        let (primaries, whole) = self.placed.split_at(self.primaries);
        let pairs = if self.has_overlaps { primaries } else { &[] }.windows(2);
        let heads = pairs.filter_map(|pair| pair[1].cut_to(pair[0].range));
        heads.chain(whole.iter().copied()).flat_map(|repeat| {
            self.within(repeat.range).map(move |source| {
                let to = repeat.position + (source.range.start - repeat.range.start);
                (source.position, to, source.range.len())
            })
        })
    }

    /// The bytes that the rank covers, with neighbours merged.
    pub fn ranges(&self) -> impl Iterator<Item = ByteRange> + '_ {
        let touching = self.primaries().chunk_by(|a, b| a.range.end >= b.range.start);
        touching.map(|run| ByteRange::new(run[0].range.start, run[run.len() - 1].range.end))
    }

    /// How many bytes [`Self::ranges`] have, and how many of those there are.
    pub fn totals(&self) -> (u64, u64) {
        (self.bytes, self.range_count)
    }

    /// [`Self::ranges`] in compact form, `count` at a time.
    pub fn batches(&self, count: usize) -> impl Iterator<Item = Extents> + '_ {
        let mut ranges = self.ranges();
        std::iter::from_fn(move || Some(ranges.by_ref().take(count).collect::<Extents>()))
            .take_while(|batch| batch.count() > 0)
    }

    /// Whether building it again for this size and these rules would succeed.
    pub fn suits(&self, file_size: u64, overlaps: Overlaps) -> bool {
        (overlaps == Overlaps::Allow || !self.has_overlaps)
            && self.furthest().is_none_or(|range| range.end <= file_size)
    }

    /// The piece that ends last.
    pub fn furthest(&self) -> Option<ByteRange> {
        self.primaries().last().map(|placed| placed.range)
    }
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
            prop_assert!(table.placed.capacity() <= list.len());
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
