//! Small writes of which every rank of an open has a copy, so that publishing them stores nothing.
//!
//! It changes only in calls of all the ranks, and each change begins a new generation. Any rank may
//! add it to the draft. The draft's record says which generation it has, and a rank that reads that
//! drops its copy. So the overlay is added once, and never hides what was written after it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use sheaf::drafts::{Revision, decode, encode};
use sheaf::{Piece, RankMemory};

use super::pending::{PendingWrites, RUN_BYTES};
use crate::contents::AccessRuns;
use crate::mpi::Comm;

/// The most that all ranks together add in one call.
pub const MOST_AT_ONCE: u64 = 256 << 10;
/// A process whose overlays have more than this has the one that has just grown stored.
const MOST_IN_ALL: u64 = 512 << 10;

static IN_ALL: AtomicU64 = AtomicU64::new(0);

/// What `runs` would take of an overlay.
pub fn cost_of(runs: &dyn AccessRuns) -> u64 {
    let count = if runs.length() <= MOST_AT_ONCE { runs.spans().count() as u64 } else { 0 };
    runs.length() + RUN_BYTES * count
}

#[derive(Default)]
pub struct Overlay {
    pub pending: PendingWrites,
    /// The size that the file has at least. Making it longer is a change like any other.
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

    /// Empties it if `revision` has all of it.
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
