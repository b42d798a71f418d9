//! Addressing parts of an access. The *position* of a byte is the number of bytes of the access
//! that come before it, not counting gaps.

use std::ops::Range;

use sheaf::RankMemory;

use super::ViewAccess;
use crate::layout::Strides;

impl ViewAccess {
    /// The file offset of the byte at `position`, and the length of the contiguous run from there.
    pub fn run_at(&self, position: u64) -> (u64, u64) {
        let (offset, length) = self.file.run_at(self.start + position);
        (offset as u64, length.min(self.length - position))
    }

    /// The first of the `positions` whose file offset is at least `offset`, or else
    /// `positions.end`. This is a binary search, so if the view's offsets do not ascend, the result
    /// is an arbitrary position in that range.
    pub fn position_of(&self, offset: u64, positions: Range<u64>) -> u64 {
        let Range { start: mut low, end: mut high } = positions;
        while low < high {
            let middle = low.midpoint(high);
            if self.run_at(middle).0 < offset { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// Visits the runs that `positions` have in the file.
    pub fn walk(&self, positions: Range<u64>, mut visit: impl FnMut(Strides)) {
        self.file.walk(self.start + positions.start, self.start + positions.end, &mut visit);
    }

    /// Fills `packed` with the bytes from `position` on.
    pub fn pack(&self, position: u64, memory: &dyn RankMemory, packed: &mut [u8]) {
        self.walk_memory(position, packed.len(), |at, part| memory.read(at, &mut packed[part]));
    }

    /// Copies `packed` into the application's memory, as the bytes from `position` on.
    pub fn unpack(&self, position: u64, memory: &dyn RankMemory, packed: &[u8]) {
        self.walk_memory(position, packed.len(), |at, part| memory.write(at, &packed[part]));
    }

    fn walk_memory(&self, position: u64, length: usize, mut copy: impl FnMut(u64, Range<usize>)) {
        let mut done = 0;
        self.memory.walk(position, position + length as u64, &mut |runs| {
            for address in runs.starts() {
                copy(address as u64, done..done + runs.length as usize);
                done += runs.length as usize;
            }
        });
    }
}
