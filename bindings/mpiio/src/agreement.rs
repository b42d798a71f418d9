//! Agreeing through MPI on the outcome of nonblocking calls that each rank has made alone.
//!
//! This is for files whose ranks cannot all connect to the [hub](crate::hub).

use parking_lot::Mutex;
use sheaf_file::Comm;

use crate::background::Completion;
use crate::error::Result;
use crate::mpi::{CommCopy, StartedMax};

/// Those of all handles that have yet to end.
static PENDING: Mutex<Vec<Agreement>> = Mutex::new(Vec::new());

struct Agreement {
    comm: Comm,
    own: Result<u64>,
    claims: StartedMax,
    completion: Completion,
}

/// One handle's agreements.
pub struct Agreements {
    comm: Comm,
    /// Ranks may start a call on different sides of a barrier, which uses the file's communicator.
    copy: CommCopy,
}

impl Agreements {
    /// Collective.
    pub fn new(comm: Comm) -> Self {
        Self { comm, copy: CommCopy::of(comm) }
    }

    /// Has `completion` set once all ranks have given their `own` outcome. It waits for none.
    pub fn start(&mut self, own: Result<u64>, completion: Completion) {
        let claims = self.copy.start_max(self.comm.claim(&own));
        PENDING.lock().push(Agreement { comm: self.comm, own, claims, completion });
    }

    /// Waits until all that were started have ended. All ranks must have started them.
    pub fn finish(&mut self) {
        while PENDING.lock().iter().any(|pending| pending.comm.id == self.comm.id) {
            make_progress();
        }
    }
}

/// Sets the completion of each agreement that has ended. The thread must be one that may call MPI.
pub fn make_progress() {
    // If the lock is taken, another thread does this, or MPI has called back into the layer.
    let Some(mut pending) = PENDING.try_lock() else { return };
    pending.retain_mut(|Agreement { comm, own, claims, completion }| {
        let Some(largest) = claims.result() else { return true };
        completion.set(comm.settle(own.clone(), largest)).ok();
        false
    });
}
