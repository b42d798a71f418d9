//! Which checkpoint of a file the job has last read in `SHEAF_FROM`.
//!
//! The file's first save inherits from that one, although the other run may have saved more since.
//! The store has a note of it too, as soon as the job has a name.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sheaf::drafts::{FileName, RunId};
use sheaf_core::comm::Comm;
use sheaf_core::{AttemptId, Call, Checkpoint};

/// A checkpoint's number, and the attempt that saved it.
pub type Source = (Checkpoint, AttemptId);

static LAST_READ: Mutex<BTreeMap<FileName, Source>> = Mutex::new(BTreeMap::new());

/// Notes that this process has read from `source`.
pub fn note(name: &FileName, source: Source) {
    LAST_READ.lock().insert(name.clone(), source);
}

/// What this process has last read of each file.
pub fn own() -> BTreeMap<FileName, Source> {
    LAST_READ.lock().clone()
}

/// Collective. What any of the ranks has last read. A reader opens the newest checkpoint, so of
/// several that is the highest.
pub fn of_any(comm: Comm, name: &FileName) -> Option<Source> {
    let own = LAST_READ.lock().get(name).copied();
    if !comm.any(own.is_some()) {
        return None;
    }
    let words = own.map_or([0; 3], |(number, saver)| [number.0, saver.run.0, saver.call.0]);
    let [number, run, call] = comm.gather(words).into_iter().max()?;
    Some((Checkpoint(number), AttemptId { run: RunId(run), call: Call(call) }))
}
