//! A rank's small writes to one file, within the [`budget`] that all its files share.

use sheaf::RankMemory;
use sheaf::drafts::{Appender, ByteRange, RunId};

use crate::Result;
use crate::access::AccessRuns;
use crate::budget::{self, BUDGET};
use crate::memory::SourceBytes;
use crate::pending::Pending;

/// Segments to which a buffer's writes go.
pub trait Append {
    fn append(&mut self, runs: &dyn AccessRuns, memory: &dyn RankMemory) -> Result<()>;
}

impl Append for Appender {
    fn append(&mut self, runs: &dyn AccessRuns, memory: &dyn RankMemory) -> Result<()> {
        self.write(runs.spans(), runs.length(), memory)
    }
}

pub struct WriteBuffer {
    id: RunId,
    pending: Pending,
    /// How many bytes may be pending. A buffer whose capacity exceeds [`BUDGET`] is not counted
    /// against the budget.
    pub capacity: u64,
    /// The bytes reserved from the budget. When a full buffer is emptied to take more writes, it
    /// keeps this reservation and its pages.
    reserved: u64,
}

impl WriteBuffer {
    pub fn new(id: RunId) -> Self {
        Self { id, pending: Pending::default(), capacity: BUDGET, reserved: 0 }
    }

    pub fn pending(&self) -> &Pending {
        &self.pending
    }

    pub fn is_empty(&self) -> bool {
        self.pending.end() == 0
    }

    pub fn remove(&mut self, range: ByteRange) {
        self.pending.remove(range);
    }

    /// Hands over what is pending, and gives its memory back to the budget.
    pub fn take(&mut self) -> Pending {
        self.reserved = 0;
        budget::release(self.id);
        std::mem::take(&mut self.pending)
    }

    /// Appends what is pending to the rank's segments, and gives up its memory.
    pub fn flush(&mut self, segments: &mut impl Append) -> Result<()> {
        let pending = self.take();
        segments.append(&pending, &SourceBytes(pending.bytes()))
    }

    /// Keeps a write or, if there is no room for it, appends it to the rank's segments.
    pub fn write(
        &mut self,
        segments: &mut impl Append,
        runs: &dyn AccessRuns,
        memory: &dyn RankMemory,
    ) -> Result<()> {
        let length = runs.length();
        if length <= self.capacity && !self.has_room(length) {
            self.make_room(segments)?;
        }
        if !self.has_room(length) {
            self.flush(segments)?;
            return segments.append(runs, memory);
        }
        self.pending.make_room_for(length)?;
        for (piece, address) in runs.spans() {
            if !self.pending.has_room(piece.length, self.capacity) {
                self.make_room(segments)?;
            }
            memory.read(address, self.pending.add(piece));
        }
        Ok(())
    }

    fn make_room(&mut self, segments: &mut impl Append) -> Result<()> {
        let appended = segments.append(&self.pending, &SourceBytes(self.pending.bytes()));
        self.pending.clear();
        appended
    }

    fn has_room(&mut self, length: u64) -> bool {
        let needed = self.pending.footprint() + length;
        if !self.pending.has_room(length, self.capacity) {
            return false;
        }
        if self.capacity <= BUDGET && needed > self.reserved {
            if !budget::reserve(self.id, needed) {
                return false;
            }
            self.reserved = needed;
        }
        true
    }
}
