//! The *overlay*: small writes of which every rank of an open has a copy in memory. Adding writes
//! to it publishes them with a few messages, and without storing anything.
//!
//! Only calls of all the ranks add to the overlay, and each such change begins a new *generation*.
//! Any rank may add the overlay to the draft. A revision records which generation it contains, and
//! a rank that reads such a revision drops its copy. So the overlay is added once, and never hides
//! what was written after it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use sheaf::drafts::{Revision, decode, encode};
use sheaf::{Piece, RankMemory};

use super::pending::{PendingWrites, RUN_BYTES};
use crate::contents::AccessRuns;
use crate::mpi::Comm;

/// The most that all ranks together add in one call.
pub const MOST_AT_ONCE: u64 = 256 << 10;
/// The limit on all the overlays of a process together. Beyond it, the overlay that has just grown
/// is added to the draft.
const MOST_IN_ALL: u64 = 512 << 10;

static IN_ALL: AtomicU64 = AtomicU64::new(0);

/// The memory that `runs` would take in an overlay. The runs are not counted if their bytes alone
/// exceed [`MOST_AT_ONCE`].
pub fn cost_of(runs: &dyn AccessRuns) -> u64 {
    let count = if runs.length() <= MOST_AT_ONCE { runs.spans().count() as u64 } else { 0 };
    runs.length() + RUN_BYTES * count
}

#[derive(Default)]
pub struct Overlay {
    pub pending: PendingWrites,
    /// The least size of the file. Raising it begins a new generation, as a write does.
    pub least_size: u64,
    pub generation: u64,
    /// Whether the draft may lack this generation.
    pub is_unstored: bool,
}

impl Overlay {
    /// Adds every rank's `own` writes. Says whether this process now has too much in overlays.
    pub fn exchange(&mut self, comm: Comm, own: &PendingWrites) -> bool {
        let with_bytes = |(piece, position): (Piece, u64)| {
            let mut bytes = vec![0; piece.length as usize];
            own.read(position, &mut bytes);
            (piece.offset, Bytes::from(bytes))
        };
        let before = self.pending.footprint();
        for message in
            comm.gather_bytes(&encode(&Vec::from_iter(own.spans().map(with_bytes))), true)
        {
            for (offset, bytes) in decode::<Vec<(u64, Bytes)>>(&message).expect("a rank encoded it")
            {
                let length = bytes.len() as u64;
                self.pending.add(Piece { offset, length }).copy_from_slice(&bytes);
            }
        }
        self.grow(self.pending.end());
        IN_ALL.fetch_add(self.pending.footprint(), Relaxed);
        IN_ALL.fetch_sub(before, Relaxed) - before > MOST_IN_ALL
    }

    pub fn grow(&mut self, size: u64) {
        self.least_size = self.least_size.max(size);
        (self.generation, self.is_unstored) = (self.generation + 1, true);
    }

    /// Empties the overlay if `revision` contains its current generation.
    pub fn drop_if_in(&mut self, revision: &Revision) {
        if self.is_unstored && revision.overlay >= self.generation {
            IN_ALL.fetch_sub(std::mem::take(&mut self.pending).footprint(), Relaxed);
            (self.least_size, self.is_unstored) = (0, false);
        }
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        IN_ALL.fetch_sub(self.pending.footprint(), Relaxed);
    }
}
