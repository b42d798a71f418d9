//! Small writes that a process has taken, and has yet to save. The last write of a byte wins.

use std::collections::BTreeMap;

use sheaf::drafts::Span;
use sheaf::{Memory, Piece};

use crate::mapped::Mapped;

/// The most runs that are kept, which bounds the map as the capacity bounds the bytes.
const MOST_RUNS: usize = 1 << 15;

#[derive(Default)]
pub struct Pending {
    /// Everything that was written, in the order in which it was.
    bytes: Mapped,
    /// What still counts of that, by offset in the file. Disjoint.
    runs: BTreeMap<u64, Run>,
}

#[derive(Clone, Copy)]
struct Run {
    end: u64,
    position: u64,
}

impl Pending {
    pub fn has_room(&self, length: u64, capacity: u64) -> bool {
        self.bytes.len() as u64 + length <= capacity && self.runs.len() < MOST_RUNS
    }

    /// The memory that it takes, beyond the 32 bytes that promise 6 allows for each piece.
    pub fn footprint(&self) -> u64 {
        (self.bytes.len() + 16 * self.runs.len()) as u64
    }

    /// Takes a write of a piece that is not empty, and gives the place for its bytes.
    pub fn add(&mut self, Piece { offset, length }: Piece) -> &mut [u8] {
        let (end, position) = (offset + length, self.bytes.len() as u64);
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
            _ => _ = self.runs.insert(offset, Run { end, position }),
        }
        &mut self.bytes[position as usize..]
    }

    /// Makes two of the run that straddles `offset`, if one does.
    fn cut_at(&mut self, offset: u64) {
        if let Some((start, run)) = self.runs.range_mut(..offset).next_back()
            && run.end > offset
        {
            let tail = Run { end: run.end, position: run.position + (offset - start) };
            run.end = offset;
            self.runs.insert(offset, tail);
        }
    }

    /// The least size of a file that holds it all.
    pub fn end(&self) -> u64 {
        self.runs.last_key_value().map_or(0, |(_, run)| run.end)
    }

    pub fn spans(&self) -> impl Iterator<Item = Span> {
        let piece = |offset, run: &Run| Piece { offset, length: run.end - offset };
        self.runs.iter().map(move |(offset, run)| (piece(*offset, run), run.position))
    }
}

impl Memory for Pending {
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
            let (mut pending, mut expected) = (Pending::default(), BTreeMap::new());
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
