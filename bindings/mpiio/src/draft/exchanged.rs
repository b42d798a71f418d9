//! Collective calls whose tiny pieces together fill a range of the file.
//!
//! The ranks [exchange](crate::exchange) such pieces through MPI, and each then stores or fetches
//! whole windows by itself. That is much faster than a save or a load, in which the aggregators
//! have to list and merge every piece.

use parking_lot::Mutex;
use sheaf::{Piece, RankMemory};

use super::DraftContents;
use crate::error::Result;
use crate::exchange::{Exchange, ExchangeFile};
use crate::memory::{DestinationBytes, SourceBytes};
use crate::mpi::Comm;
use crate::view::ViewAccess;

/// The fewest pieces that each rank must have for an exchange. Promise 6 (bounded memory) allows a
/// rank 32 bytes a piece, and for this many pieces that covers the exchange's buffers.
const LEAST_RUNS: usize = 1 << 17;

/// Collective. Whether every rank has many pieces, which ascend, and all of those together leave no gap.
pub fn is_suitable(comm: Comm, access: &ViewAccess) -> bool {
    if !comm.can_exchange() || !DraftContents::may_interleave(comm) {
        return false;
    }
    let range = access.range();
    let is_unfit = !access.ascends || access.spans().nth(LEAST_RUNS - 1).is_none();
    let [any_is_unfit, not_start, end] = comm.max_each([is_unfit.into(), !range.start, range.end]);
    any_is_unfit == 0 && comm.sum(access.length) >= end.saturating_sub(!not_start)
}

impl DraftContents {
    /// Collective. Whether every rank's `access` is within a revision that it can read by itself.
    pub(super) fn can_all_read_directly(
        &mut self,
        comm: Comm,
        access: &ViewAccess,
    ) -> Result<bool> {
        let is_direct = comm.agree(self.stored.can_read_directly())?;
        let is_within = access.range().end <= self.stored.revision().checkpoint.size;
        Ok(comm.max((!(is_direct && is_within)).into()) == 0)
    }

    /// Collective, but it gives only this rank's own error. Writes are left unpublished.
    pub(super) fn exchange(
        &mut self,
        comm: Comm,
        access: &ViewAccess,
        memory: &dyn RankMemory,
        writes: bool,
    ) -> Result<()> {
        Exchange::run(comm, self, access, memory, writes)
    }
}

impl ExchangeFile for DraftContents {
    fn read(&mut self, offset: u64, into: &mut [u8]) -> Result<usize> {
        let span = (Piece { offset, length: into.len() as u64 }, 0);
        Ok(self.stored.read_directly(&span, &DestinationBytes(Mutex::new(into)))? as usize)
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let span = (Piece { offset, length: bytes.len() as u64 }, 0);
        self.buffer.write(&mut self.stored, &span, &SourceBytes(bytes))
    }
}
