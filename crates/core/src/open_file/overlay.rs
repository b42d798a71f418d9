//! The *overlay*: small writes of which every rank of an open has a copy in memory. Adding writes
//! to it publishes them with a few messages, and without storing anything. Larger collective writes count as
//! a part of it too, although only their own ranks have the bytes: `sheaf-file` keeps those.
//!
//! Invariants:
//!
//! - Only calls of all the ranks add to the overlay, and each such change begins a new
//!   *generation*. So all ranks have the same copy of a generation, and any may add it to the draft.
//! - A revision records which generation it contains, and a rank that reads such a revision drops
//!   its copy. So the overlay never hides what was written after it.

use super::pending::{ByteBuffer, PendingWrites};
use crate::Piece;
use crate::memory::NoMemory;

/// One rank's copy of the overlay.
#[derive(Default)]
pub struct Overlay<B> {
    writes: PendingWrites<B>,
    least_size: u64,
    generation: u64,
    is_unstored: bool,
}

impl<B: ByteBuffer> Overlay<B> {
    /// The writes that the draft may lack.
    pub fn writes(&self) -> &PendingWrites<B> {
        &self.writes
    }

    /// The file is at least this long.
    pub fn least_size(&self) -> u64 {
        self.least_size
    }

    /// The present generation, if the draft may lack it.
    pub fn unstored_generation(&self) -> Option<u64> {
        self.is_unstored.then_some(self.generation)
    }

    /// Gets the memory for writes of `length` more bytes.
    pub fn make_room_for(&mut self, length: u64) -> Result<(), NoMemory> {
        self.writes.make_room_for(length)
    }

    /// Adds `writes`, each an offset and its bytes. All ranks must add the same, in the same order,
    /// so all must first have [made room](Self::make_room_for).
    pub fn add(&mut self, writes: impl IntoIterator<Item = (u64, impl AsRef<[u8]>)>) {
        for (offset, bytes) in writes {
            let piece = Piece { offset, length: bytes.as_ref().len() as u64 };
            self.writes.add(piece).copy_from_slice(bytes.as_ref());
        }
        self.grow(self.writes.end());
    }

    /// Raises the least size, which begins a new generation as a write does.
    pub fn grow(&mut self, size: u64) {
        self.least_size = self.least_size.max(size);
        self.generation += 1;
        self.is_unstored = true;
    }

    /// The rank has moved on to a revision that contains this `generation`.
    pub fn note_stored(&mut self, generation: u64) {
        if self.is_unstored && generation >= self.generation {
            *self = Self { generation: self.generation, ..Self::default() };
        }
    }
}
