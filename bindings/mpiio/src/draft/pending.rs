//! Small writes that a process holds in memory, and has yet to store. The last write of a byte
//! wins.

use std::collections::BTreeMap;

use sheaf::drafts::MemorySpan;
use sheaf::{Piece, RankMemory};

use crate::contents::AccessRuns;
use crate::mapped::MappedBuffer;

/// The most runs that are kept, which bounds the map as the capacity bounds the bytes.
const MOST_RUNS: usize = 1 << 15;
/// The memory that is counted for each run, beyond the 32 bytes that promise 6 (bounded memory)
/// allows for each piece.
pub const RUN_BYTES: u64 = 16;

#[derive(Default)]
pub struct PendingWrites {
    /// Everything that was written, in the order in which it was.
    bytes: MappedBuffer,
    /// The runs of `bytes` that have not been overwritten, by offset in the file. They are
    /// disjoint.
    runs: BTreeMap<u64, PendingRun>,
}

#[derive(Clone, Copy)]
struct PendingRun {
    end: u64,
    position: u64,
}

impl PendingWrites {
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

    /// Forgets everything, and keeps its pages.
    pub fn clear(&mut self) {
        self.bytes.resize(0);
        self.runs.clear();
    }

    /// Records a write of a piece that is not empty, and returns the slice to fill with its bytes.
    pub fn add(&mut self, Piece { offset, length }: Piece) -> &mut [u8] {
        let (end, position) = (offset + length, self.bytes.len() as u64);
        if let Some((start, run)) = self.runs.range(..=offset).next_back()
            && run.end >= end
        {
            return &mut self.bytes[(run.position + (offset - start)) as usize..]
                [..length as usize];
        }
        self.bytes.resize((position + length) as usize);
        self.cut_at(offset);
        self.cut_at(end);
        while let Some((&covered, _)) = self.runs.range(offset..end).next() {
            self.runs.remove(&covered);
        }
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

    pub fn spans(&self) -> impl Iterator<Item = MemorySpan> {
        let piece = |offset, run: &PendingRun| Piece { offset, length: run.end - offset };
        self.runs.iter().map(move |(offset, run)| (piece(*offset, run), run.position))
    }

    /// Copies the pending bytes that lie within a span to their addresses in `memory`.
    fn paint(&self, (Piece { offset, length }, address): MemorySpan, memory: &dyn RankMemory) {
        let before_end = self.runs.range(..offset + length).rev();
        for (&start, run) in before_end.take_while(|(_, run)| run.end > offset) {
            let (from, to) = (start.max(offset), run.end.min(offset + length));
            let bytes = &self.bytes[(run.position + (from - start)) as usize..];
            memory.write(address + (from - offset), &bytes[..(to - from) as usize]);
        }
    }
}

/// Completes a read of `runs`, whose first `stored` bytes are already in `memory`. It fills the
/// rest with zeros up to the file's `size`, and then copies the `layers` of writes on top, the
/// lowest first. Returns how many bytes have been read in all.
pub fn read_over(
    layers: [&PendingWrites; 2],
    size: u64,
    runs: &dyn AccessRuns,
    stored: u64,
    memory: &dyn RankMemory,
) -> u64 {
    static ZEROS: [u8; 4096] = [0; _];
    if stored == runs.length() && layers.iter().all(|layer| layer.runs.is_empty()) {
        return stored;
    }
    let mut moved = 0;
    for (piece, address) in runs.spans().take_while(|(piece, _)| piece.offset < size) {
        let length = piece.length.min(size - piece.offset);
        for at in (stored.saturating_sub(moved)..length).step_by(ZEROS.len()) {
            memory.write(address + at, &ZEROS[..ZEROS.len().min((length - at) as usize)]);
        }
        layers.iter().for_each(|layer| layer.paint((Piece { length, ..piece }, address), memory));
        moved += length;
    }
    moved
}

impl AccessRuns for PendingWrites {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(self.spans())
    }
}

impl RankMemory for PendingWrites {
    fn read(&self, position: u64, into: &mut [u8]) {
        into.copy_from_slice(&self.bytes[position as usize..][..into.len()]);
    }

    fn write(&self, _: u64, _: &[u8]) {
        unreachable!("pending writes are only ever saved")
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
            let (mut pending, mut expected) = (PendingWrites::default(), BTreeMap::new());
            for (index, (offset, length)) in writes.into_iter().enumerate() {
                for (at, byte) in (offset..).zip(pending.add(Piece { offset, length })) {
                    *byte = (index as u64 * 83 + at) as u8;
                    expected.insert(at, *byte);
                }
            }
            let bytes = pending.spans().flat_map(|(piece, position)| {
                let offsets = piece.offset..piece.offset + piece.length;
                offsets.zip(pending.bytes[position as usize..].iter().copied())
            });
            prop_assert_eq!(bytes.collect::<Vec<_>>(), expected.into_iter().collect::<Vec<_>>());
        }
    }
}
