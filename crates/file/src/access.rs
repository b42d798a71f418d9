//! Where the bytes of one read or write lie, in the file and in memory.

use std::ops::Range;

use sheaf::RankMemory;
use sheaf::drafts::{ByteRange, MemorySpan};
use sheaf_core::comm::Comm;
use sheaf_core::provisional::Written;

/// The runs of one access. Those of a write do not overlap each other.
pub trait AccessRuns: Sync {
    /// Each run that is contiguous both in the file and in memory, with its place in memory.
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_>;

    /// How many bytes they have.
    fn length(&self) -> u64;

    /// From the first byte to the last.
    fn hull(&self) -> ByteRange {
        let ranges = self.spans().map(|(piece, _)| ByteRange::at(piece.offset, piece.length));
        ranges.reduce(ByteRange::cover).unwrap_or_default()
    }
}

impl AccessRuns for MemorySpan {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(std::iter::once(*self))
    }

    fn length(&self) -> u64 {
        self.0.length
    }
}

/// Runs of the same length that are evenly spaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Strides {
    /// Where the first starts.
    pub start: i64,
    /// How many bytes each has.
    pub length: u64,
    /// From the start of one to that of the next.
    pub stride: i64,
    /// How many there are.
    pub count: u64,
}

impl Strides {
    /// Where each run starts.
    pub fn starts(self) -> impl Iterator<Item = i64> {
        (0..self.count as i64).map(move |index| self.start + index * self.stride)
    }
}

/// Runs of which any part can be found without listing them. The *position* of a byte is the
/// number of bytes of the access that come before it, not counting gaps.
pub trait Access: AccessRuns {
    /// Whether each byte lies later in the file than the one before it. Those of a write must.
    fn ascends(&self) -> bool;

    /// Whether numbers are converted on their way to memory. A read must then take each from one
    /// layer, since a part of a number cannot be put over one that has been converted.
    fn is_converted(&self) -> bool;

    /// The file offset of the byte at `position`.
    fn offset_at(&self, position: u64) -> u64;

    /// Visits the runs that `positions` have in the file.
    fn walk(&self, positions: Range<u64>, visit: &mut dyn FnMut(Strides));

    /// Fills `packed` with the bytes from `position` on.
    fn pack(&self, position: u64, memory: &dyn RankMemory, packed: &mut [u8]);

    /// Copies `packed` into the application's memory, as the bytes from `position` on.
    fn unpack(&self, position: u64, memory: &dyn RankMemory, packed: &[u8]);

    /// The range of the file from the first byte to the last. It covers an access that ascends.
    fn range(&self) -> Range<u64> {
        let last = self.length().checked_sub(1);
        last.map_or(0..0, |last| self.offset_at(0)..self.offset_at(last) + 1)
    }

    /// Collective. From the first byte of any rank's access to the last. They must ascend.
    fn hull_of_all(&self, comm: Comm) -> ByteRange {
        let own = self.range();
        // The complement of the largest complement is the least offset.
        let ends = if own.is_empty() { [0, 0] } else { [!own.start, own.end] };
        let [not_start, end] = comm.max_each(ends);
        ByteRange::new((!not_start).min(end), end)
    }

    /// Adds its bytes of the file to those that have been `written`.
    fn add_to(&self, written: &mut Written) {
        self.walk(0..self.length(), &mut |runs| {
            runs.starts().for_each(|start| written.add(ByteRange::at(start as u64, runs.length)));
        });
    }

    /// The first of the `positions` whose file offset is at least `offset`, or else
    /// `positions.end`. The access must ascend.
    fn position_of(&self, offset: u64, positions: Range<u64>) -> u64 {
        let Range { start: mut low, end: mut high } = positions;
        while low < high {
            let middle = low.midpoint(high);
            if self.offset_at(middle) < offset { low = middle + 1 } else { high = middle }
        }
        low
    }
}
