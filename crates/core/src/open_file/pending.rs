//! Small writes that a process holds in memory, and has yet to store.
//!
//! Invariants: the runs are disjoint, and each byte in them is that of the last write of it.

use std::collections::BTreeMap;
use std::ops::DerefMut;

use crate::memory::NoMemory;
use crate::{ByteRange, Piece};

/// The most runs that are kept, which bounds the map as the capacity bounds the bytes.
const MOST_RUNS: usize = 1 << 15;
/// The memory that is counted for each run, beyond the 32 bytes that promise 6 (bounded memory)
/// allows for each piece.
pub const RUN_BYTES: u64 = 16;

/// Memory that can grow. The caller chooses where it comes from.
pub trait ByteBuffer: Default + DerefMut<Target = [u8]> {
    /// Gets the memory for `length` bytes in all, and changes none.
    fn make_room_for(&mut self, length: usize) -> Result<(), NoMemory>;

    /// Makes it `length` bytes long. The caller has made room, and fills in those that are new.
    fn resize(&mut self, length: usize);
}

impl ByteBuffer for Vec<u8> {
    fn make_room_for(&mut self, length: usize) -> Result<(), NoMemory> {
        let bytes = length.saturating_sub(self.len());
        self.try_reserve(bytes).map_err(|_| NoMemory { bytes })
    }

    fn resize(&mut self, length: usize) {
        Vec::resize(self, length, 0);
    }
}

/// Writes, with their bytes in a buffer `B`.
#[derive(Default)]
pub struct PendingWrites<B> {
    /// Everything that was written, in the order in which it was.
    bytes: B,
    /// The runs of `bytes` that have not been overwritten, by offset in the file. They are
    /// disjoint.
    runs: BTreeMap<u64, PendingRun>,
}

#[derive(Clone, Copy)]
struct PendingRun {
    end: u64,
    position: u64,
}

impl<B: ByteBuffer> PendingWrites<B> {
    /// Whether a write of `length` bytes fits a buffer of that `capacity`.
    pub fn has_room(&self, length: u64, capacity: u64) -> bool {
        self.bytes.len() as u64 + length <= capacity && self.runs.len() < MOST_RUNS
    }

    /// The memory that these writes take, including bytes that have been overwritten.
    pub fn footprint(&self) -> u64 {
        self.bytes.len() as u64 + RUN_BYTES * self.runs.len() as u64
    }

    /// The memory that a copy would take, which leaves out the overwritten bytes.
    pub fn cost(&self) -> u64 {
        self.length() + RUN_BYTES * self.runs.len() as u64
    }

    /// How many bytes have been written, each counted once.
    pub fn length(&self) -> u64 {
        self.spans().map(|(piece, _)| piece.length).sum()
    }

    /// Forgets everything, and keeps its pages.
    pub fn clear(&mut self) {
        self.bytes.resize(0);
        self.runs.clear();
    }

    /// Gets the memory for writes of `length` more bytes.
    pub fn make_room_for(&mut self, length: u64) -> Result<(), NoMemory> {
        self.bytes.make_room_for(self.bytes.len() + length as usize)
    }

    /// Records a write of a piece that is not empty, and returns the slice to fill with its bytes.
    /// The caller has [made room](Self::make_room_for).
    pub fn add(&mut self, Piece { offset, length }: Piece) -> &mut [u8] {
        let end = offset + length;
        let position = self.bytes.len() as u64;
        if let Some((start, run)) = self.runs.range(..=offset).next_back()
            && run.end >= end
        {
            return &mut self.bytes[(run.position + (offset - start)) as usize..]
                [..length as usize];
        }
        self.bytes.resize((position + length) as usize);
        self.remove(ByteRange::new(offset, end));
        match self.runs.range_mut(..offset).next_back() {
            Some((start, run))
                if run.end == offset && run.position + (offset - start) == position =>
            {
                run.end = end
            }
            _ => _ = self.runs.insert(offset, PendingRun { end, position }),
        }
        &mut self.bytes[position as usize..]
    }

    /// Forgets the writes within `range`. Their bytes still take room.
    pub fn remove(&mut self, ByteRange { start, end }: ByteRange) {
        self.cut_at(start);
        self.cut_at(end);
        while let Some((&covered, _)) = self.runs.range(start..end).next() {
            self.runs.remove(&covered);
        }
    }

    /// Splits the run that straddles `offset` in two, if there is one.
    fn cut_at(&mut self, offset: u64) {
        if let Some((start, run)) = self.runs.range_mut(..offset).next_back()
            && run.end > offset
        {
            let tail = PendingRun { end: run.end, position: run.position + (offset - start) };
            run.end = offset;
            self.runs.insert(offset, tail);
        }
    }

    /// The offset just after the highest byte that has been written, or zero.
    pub fn end(&self) -> u64 {
        self.runs.last_key_value().map_or(0, |(_, run)| run.end)
    }

    /// Each run in file order, with its position in [`Self::bytes`].
    pub fn spans(&self) -> impl Iterator<Item = (Piece, u64)> {
        let piece = |offset, run: &PendingRun| Piece { offset, length: run.end - offset };
        self.runs.iter().map(move |(offset, run)| (piece(*offset, run), run.position))
    }

    /// The buffer, in which the runs lie in the order of writing.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Each run in file order, as its offset and its bytes.
    pub fn writes(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.spans().map(|(piece, position)| {
            (piece.offset, &self.bytes[ByteRange::at(position, piece.length).indices()])
        })
    }

    /// Whether they have any byte of `range`.
    pub fn meet(&self, range: ByteRange) -> bool {
        self.runs.range(..range.end).next_back().is_some_and(|(_, run)| run.end > range.start)
    }

    /// Gives `visit` the offset and the bytes of each run, as far as it lies within `range`.
    pub fn visit(&self, range: ByteRange, mut visit: impl FnMut(u64, &[u8])) {
        let before_end = self.runs.range(..range.end).rev();
        for (&start, run) in before_end.take_while(|(_, run)| run.end > range.start) {
            let from = start.max(range.start);
            let length = run.end.min(range.end) - from;
            let position = run.position + (from - start);
            visit(from, &self.bytes[ByteRange::at(position, length).indices()]);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_last_write_of_each_byte_is_kept(writes in vec((0..60u64, 1..20u64), 0..30)) {
            let mut pending = PendingWrites::<Vec<u8>>::default();
            let mut expected = BTreeMap::new();
            for (index, (offset, length)) in writes.into_iter().enumerate() {
                for (at, byte) in (offset..).zip(pending.add(Piece { offset, length })) {
                    *byte = (index as u64 * 83 + at) as u8;
                    expected.insert(at, *byte);
                }
            }
            let bytes = pending.writes().flat_map(|(offset, bytes)| (offset..).zip(bytes.to_vec()));
            prop_assert_eq!(bytes.collect::<Vec<_>>(), expected.into_iter().collect::<Vec<_>>());
        }
    }
}
