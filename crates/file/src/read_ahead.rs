//! Reading ahead, for the many small reads that a library such as HDF5 makes for a file's metadata.
//!
//! This cache is used when a file's manifest or indexes are too large for a rank to read the file
//! by itself. Every read must then go through the aggregators, which is slow, so whole blocks are
//! fetched and kept. Only read-only opens use it, and a sync empties it, so it is never stale.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::drafts::MemorySpan;
use sheaf::{Piece, RankMemory};
use sheaf_core::open_file::ByteBuffer;

use crate::mapped::MappedBuffer;
use crate::memory::DestinationBytes;
use crate::stored::StoredBytes;
use crate::{Result, budget};
use sheaf_core::comm::Comm;

/// How many bytes are read at a time. With many files open it is less, so that each keeps a block.
pub const BLOCK: u64 = 1 << 18;
const LEAST_BLOCK: u64 = 1 << 12;

#[derive(Default)]
pub struct ReadAhead {
    /// The cached blocks with their offsets, the most recently used last. A block at the end of the
    /// file may be short.
    blocks: VecDeque<(u64, MappedBuffer)>,
    block_size: u64,
}

impl ReadAhead {
    /// Reads as much of a span as lies within the file, and says how many bytes that was.
    pub fn read(
        &mut self,
        stored: &mut StoredBytes,
        span: MemorySpan,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let (Piece { offset, length }, address) = span;
        let block_size = 1 << budget::equal_part().clamp(LEAST_BLOCK, BLOCK).ilog2();
        if block_size != self.block_size {
            *self = Self { blocks: VecDeque::new(), block_size };
        }
        if length > block_size {
            return stored.load(Comm::ALONE, &span, memory);
        }
        let mut moved = 0;
        while moved < length {
            let within = (offset + moved) % block_size;
            let block = self.block(stored, offset + moved - within)?;
            let rest = block.get(within as usize..).unwrap_or_default();
            let bytes = &rest[..rest.len().min((length - moved) as usize)];
            if bytes.is_empty() {
                break;
            }
            memory.write(address + moved, bytes);
            moved += bytes.len() as u64;
        }
        Ok(moved)
    }

    fn block(&mut self, stored: &mut StoredBytes, offset: u64) -> Result<&[u8]> {
        let kept = self.blocks.iter().position(|(start, _)| *start == offset);
        let block = match kept.and_then(|index| self.blocks.remove(index)) {
            Some(block) => block,
            None => {
                // A read needs one block, whether or not the budget has room.
                while !self.reserve_another(stored) && self.blocks.pop_front().is_some() {}
                (offset, fetch(stored, Piece { offset, length: self.block_size })?)
            }
        };
        self.blocks.push_back(block);
        Ok(&self.blocks[self.blocks.len() - 1].1)
    }

    fn reserve_another(&self, stored: &StoredBytes) -> bool {
        let bytes = (self.blocks.len() as u64 + 1) * self.block_size;
        bytes <= budget::equal_part().max(self.block_size) && budget::reserve(stored.id(), bytes)
    }
}

fn fetch(stored: &mut StoredBytes, piece: Piece) -> Result<MappedBuffer> {
    let mut room = MappedBuffer::with_room_for(piece.length)?;
    room.resize(piece.length as usize);
    let block = Arc::new(DestinationBytes(Mutex::new(room)));
    let length = stored.load(Comm::ALONE, &(piece, 0), block.clone())?;
    let mut bytes = std::mem::take(&mut *block.0.lock());
    bytes.resize(length as usize);
    Ok(bytes)
}
