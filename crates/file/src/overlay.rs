//! Copying small writes to every rank's [`Overlay`], within a limit for all of a process's files.

use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use sheaf::drafts::{decode, encode};
use sheaf_core::open_file::{Overlay, RUN_BYTES};

use crate::Result;
use crate::access::AccessRuns;
use crate::mapped::MappedBuffer;
use crate::pending::Pending;
use sheaf_core::comm::Comm;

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

/// An overlay whose memory counts towards the process's limit.
#[derive(Default)]
pub struct CountedOverlay(Overlay<MappedBuffer>);

impl CountedOverlay {
    /// Gets the memory for writes of `length` more bytes.
    pub fn make_room_for(&mut self, length: u64) -> Result<()> {
        Ok(self.0.make_room_for(length)?)
    }

    /// Adds every rank's `own` writes. Says whether this process now has too much in overlays.
    pub fn exchange(&mut self, comm: Comm, own: &Pending) -> bool {
        let copy = |(offset, bytes)| (offset, Bytes::copy_from_slice(bytes));
        let messages = comm.gather_bytes(&encode(&Vec::from_iter(own.writes().map(copy))), true);
        let writes = messages
            .iter()
            .flat_map(|message| decode::<Vec<(u64, Bytes)>>(message).expect("a rank encoded it"));
        self.update(|overlay| overlay.add(writes));
        IN_ALL.load(Relaxed) > MOST_IN_ALL
    }

    pub fn update(&mut self, change: impl FnOnce(&mut Overlay<MappedBuffer>)) {
        let before = self.writes().footprint();
        change(&mut self.0);
        // Add first, so that the count never wraps below zero.
        IN_ALL.fetch_add(self.writes().footprint(), Relaxed);
        IN_ALL.fetch_sub(before, Relaxed);
    }
}

impl Deref for CountedOverlay {
    type Target = Overlay<MappedBuffer>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Drop for CountedOverlay {
    fn drop(&mut self) {
        IN_ALL.fetch_sub(self.writes().footprint(), Relaxed);
    }
}
