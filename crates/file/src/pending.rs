//! [`PendingWrites`] as something to store, and as a layer of a read.

use sheaf::RankMemory;
use sheaf::drafts::{ByteRange, MemorySpan};
use sheaf_core::open_file::PendingWrites;

use crate::access::AccessRuns;
use crate::mapped::MappedBuffer;

pub type Pending = PendingWrites<MappedBuffer>;

impl AccessRuns for Pending {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(self.spans())
    }

    fn length(&self) -> u64 {
        self.length()
    }
}

/// Writes that have been taken out of a buffer, for a save to hold on to.
#[derive(Default)]
pub struct TakenWrites(pub Pending);

impl RankMemory for TakenWrites {
    fn read(&self, position: u64, into: &mut [u8]) {
        into.copy_from_slice(&self.0.bytes()[position as usize..][..into.len()]);
    }

    fn write(&self, _: u64, _: &[u8]) {
        unreachable!("pending writes are only ever saved")
    }
}

/// Completes a read of `runs`, whose first `stored` bytes are already in `memory`. It fills the
/// rest with zeros up to the file's `size`, and then copies the `layers` of writes on top, the
/// lowest first. Returns how many bytes have been read in all.
pub fn read_over(
    layers: [&Pending; 3],
    size: u64,
    runs: &dyn AccessRuns,
    stored: u64,
    memory: &dyn RankMemory,
) -> u64 {
    static ZEROS: [u8; 4096] = [0; _];
    if stored == runs.length() && layers.iter().all(|layer| layer.end() == 0) {
        return stored;
    }
    let mut moved = 0;
    for (piece, address) in runs.spans().take_while(|(piece, _)| piece.offset < size) {
        let length = piece.length.min(size - piece.offset);
        for at in (stored.saturating_sub(moved)..length).step_by(ZEROS.len()) {
            memory.write(address + at, &ZEROS[..ZEROS.len().min((length - at) as usize)]);
        }
        let copy =
            |offset: u64, bytes: &[u8]| memory.write(address + (offset - piece.offset), bytes);
        for layer in layers {
            layer.visit(ByteRange::at(piece.offset, length), copy);
        }
        moved += length;
    }
    moved
}
