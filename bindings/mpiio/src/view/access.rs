//! The parts of an access, as [`sheaf_file`] asks for them.

use std::ops::Range;

use sheaf::drafts::MemorySpan;
use sheaf::{Piece, RankMemory};
use sheaf_file::{Access, AccessRuns, Strides};

use crate::layout::Layout;

/// Bytes of a view, paired with bytes of memory.
pub struct ViewAccess {
    pub(super) file: Layout,
    pub(super) start: u64,
    /// Where the bytes are in memory. The displacements of this layout are addresses.
    pub(super) memory: Layout,
    pub(super) ascends: bool,
    pub(super) is_converted: bool,
    pub length: u64,
}

impl ViewAccess {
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

impl AccessRuns for ViewAccess {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        let mut done = 0;
        Box::new(std::iter::from_fn(move || {
            (done < self.length).then(|| {
                let (offset, in_file) = self.file.run_at(self.start + done);
                let (address, in_memory) = self.memory.run_at(done);
                let length = in_file.min(in_memory);
                done += length;
                (Piece { offset: offset as u64, length }, address as u64)
            })
        }))
    }

    fn length(&self) -> u64 {
        self.length
    }
}

impl Access for ViewAccess {
    fn ascends(&self) -> bool {
        self.ascends
    }

    fn is_converted(&self) -> bool {
        self.is_converted
    }

    fn offset_at(&self, position: u64) -> u64 {
        self.file.run_at(self.start + position).0 as u64
    }

    fn walk(&self, positions: Range<u64>, mut visit: &mut dyn FnMut(Strides)) {
        self.file.walk(self.start + positions.start, self.start + positions.end, &mut visit);
    }

    fn pack(&self, position: u64, memory: &dyn RankMemory, packed: &mut [u8]) {
        self.walk_memory(position, packed.len(), |at, part| memory.read(at, &mut packed[part]));
    }

    fn unpack(&self, position: u64, memory: &dyn RankMemory, packed: &[u8]) {
        self.walk_memory(position, packed.len(), |at, part| memory.write(at, &packed[part]));
    }
}
