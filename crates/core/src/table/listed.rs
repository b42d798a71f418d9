//! Checking and sorting pieces that follow no rule: those of a plain list, or the runs of a map's ids.

use std::sync::Arc;

use super::places::{Order, Places};
use super::{BadPiece, MAX_BUFFER};
use crate::extents::{Extents, PATTERN_RANGES};
use crate::memory::try_vec;
use crate::{ByteRange, MAX_FILE_SIZE, Piece};

/// Ranges that are shorter than this on average take longer to copy into each window's list than to share.
const TINY: u64 = 256;

/// The two sides of a table of some pieces.
#[derive(Debug, Default)]
pub(crate) struct Listed {
    pub extents: Extents,
    pub(super) order: Arc<Order>,
    /// The first piece that overlaps an earlier one, and that one.
    pub(super) overlap: Option<[ByteRange; 2]>,
    pub(super) furthest: Option<ByteRange>,
}

/// A list that is being built, whose last range may still grow.
#[derive(Default)]
pub(super) struct Growing {
    closed: Extents,
    open: ByteRange,
}

impl Growing {
    #[inline]
    pub fn push(&mut self, range: ByteRange) {
        if range.start != self.open.end {
            self.close();
            self.open.start = range.start;
        }
        self.open.end = range.end;
    }

    /// All the ranges so far.
    #[inline]
    pub fn close(&mut self) -> &mut Extents {
        if !self.open.is_empty() {
            self.closed.push(std::mem::take(&mut self.open));
            let (count, bytes) = self.closed.spelt_out();
            if count.is_multiple_of(PATTERN_RANGES) && bytes < TINY * count as u64 {
                self.closed.share();
            }
        }
        &mut self.closed
    }

    pub fn finish(mut self) -> Extents {
        self.close().shrink_to_fit();
        self.closed
    }
}

impl Listed {
    /// The room in which a piece is sorted, and what it usually takes of its extents.
    pub const BYTES_A_PIECE: usize = size_of::<[u64; 3]>() + 4;

    /// Of at most `count` pieces, each with its position in memory.
    pub fn new(
        pieces: impl Iterator<Item = (Piece, u64)> + Clone,
        count: usize,
        file_size: u64,
    ) -> Result<Self, BadPiece> {
        let pieces = pieces.filter(|(piece, _)| piece.length > 0);
        let ascend = check(pieces.clone().map(|(piece, _)| piece), file_size.min(MAX_FILE_SIZE))?;
        let records = pieces.map(|(it, position)| [it.offset, it.offset + it.length, position]);
        let mut room = try_vec::<[u64; 3]>(count)?;
        let (mut listed, mut extents) = (Self::default(), Growing::default());
        let mut runs = Runs::default();
        let order = if ascend {
            let mut words = room.into_flattened();
            for record in records {
                words.extend(runs.next(record, &mut extents).into_iter().flatten());
            }
            Order::new(words, runs.packed)
        } else {
            room.extend(records);
            room.sort_unstable_by_key(|[start, ..]| *start);
            if room.is_sorted_by(|[_, end, _], [start, ..]| end <= start) {
                // Each run is written over records that have been read, so this takes no more memory.
                let (mut words, mut written) = (room.into_flattened(), 0);
                for read in (0..words.len()).step_by(3) {
                    let record = [words[read], words[read + 1], words[read + 2]];
                    if let Some(run) = runs.next(record, &mut extents) {
                        words[written..written + 2].copy_from_slice(&run);
                        written += 2;
                    }
                }
                words.truncate(written);
                Order::new(words, runs.packed)
            } else {
                listed.separate_echoes(room, &mut runs, &mut extents)
            }
        };
        let furthest = Some(runs.last).filter(|last| !last.is_empty());
        Ok(Self { extents: extents.finish(), order: Arc::new(order), furthest, ..listed })
    }

    /// Moves each of the sorted `records` that is the first to cover some byte to the front, in order.
    fn separate_echoes(
        &mut self,
        mut records: Vec<[u64; 3]>,
        Runs { packed, last, .. }: &mut Runs,
        extents: &mut Growing,
    ) -> Order {
        let mut primaries = 0;
        for index in 0..records.len() {
            let [start, end, position] = records[index];
            let range = ByteRange::new(start, end);
            let covered = last.end.saturating_sub(start);
            if covered > 0 {
                self.overlap.get_or_insert([range, *last]);
            }
            records[index] = [*packed - covered, position, covered.min(range.len())];
            if end > last.end {
                extents.push(ByteRange::new(start + covered, end));
                records[index] = [*packed, position + covered, covered];
                records.swap(primaries, index);
                (*packed, *last) = (*packed + range.len() - covered, range);
                primaries += 1;
            }
        }
        Order::with_echoes(records, primaries, *packed)
    }

    /// Every piece with its position, although not as it was cut.
    pub fn pieces(&self) -> Vec<(ByteRange, u64)> {
        let mut places = Places::default();
        places.push(Some(self.order.clone()), 0, 1, Vec::new());
        let placed = places.beside(&self.extents, ByteRange::ALL).map(|it| (it.range, it.position));
        let echo = |(packed, position)| (self.extents.unpack(packed), position);
        placed.chain(places.echoes().map(echo)).collect()
    }

    /// No fewer than [`Self::pieces`] gives.
    pub fn piece_count(&self) -> u64 {
        self.extents.count() as u64 + self.order.span_count()
    }
}

/// Whether `pieces` ascend without overlapping, unless one is bad.
fn check(pieces: impl Iterator<Item = Piece>, file_size: u64) -> Result<bool, BadPiece> {
    let (mut total, mut end, mut ascend) = (0, 0, true);
    for piece in pieces {
        ascend &= end <= piece.offset;
        end = piece.offset.saturating_add(piece.length);
        if end > file_size {
            return Err(BadPiece::PastTheEnd(piece, file_size));
        }
        total += piece.length;
        if total > MAX_BUFFER {
            return Err(BadPiece::TooLong(piece));
        }
    }
    Ok(ascend)
}

/// Joins sorted pieces into runs of memory.
#[derive(Default)]
struct Runs {
    packed: u64,
    last: ByteRange,
    /// Where the last piece ends in memory.
    memory_end: Option<u64>,
}

impl Runs {
    /// Takes the next piece. Gives its packed position and its position in memory, if it begins a run.
    #[inline]
    fn next(
        &mut self,
        [start, end, position]: [u64; 3],
        extents: &mut Growing,
    ) -> Option<[u64; 2]> {
        self.last = ByteRange::new(start, end);
        extents.push(self.last);
        let run = [self.packed, position];
        self.packed += end - start;
        (self.memory_end.replace(position.wrapping_add(end - start)) != Some(position))
            .then_some(run)
    }
}
