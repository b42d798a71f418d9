//! What a call has had to leave undone to the job's record or lock, because of a fault.
//!
//! A call must not wait for a fault to end. But the job's later opens trust the record: they would join
//! the draft of a close that has failed, and a handle that is counted for ever keeps its draft from ending.
//!
//! Invariant: no process takes part in an open of a file while a fault holds up a chore of its own for
//! that file. For the job's other processes, a thread does each chore as soon as it can.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use sheaf_net::os::{block_signals, thread_builder};

use crate::error::may_pass;
use crate::place::Place;
use crate::record::Wait;

/// One try, which says whether the chore is done. It must not wait for the job's lock, since another
/// chore may hold that.
type Work = Box<dyn FnMut() -> io::Result<bool> + Send>;

struct Chore {
    place: Place,
    /// `None` once it is done.
    work: Mutex<Option<Work>>,
}

fn undone() -> MutexGuard<'static, Vec<Arc<Chore>>> {
    static UNDONE: Mutex<Vec<Arc<Chore>>> = Mutex::new(Vec::new());
    UNDONE.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Chore {
    fn try_once(self: &Arc<Self>) -> io::Result<bool> {
        let mut work = self.work.lock().unwrap_or_else(PoisonError::into_inner);
        let is_done = work.as_mut().map_or(Ok(true), |work| work())?;
        if is_done {
            *work = None;
            undone().retain(|other| !Arc::ptr_eq(other, self));
        }
        Ok(is_done)
    }

    fn is_for(&self, place: &Place) -> bool {
        self.place.name() == place.name()
            && match (self.place.dir.identity(), place.dir.identity()) {
                (Some(own), Some(other)) => own == other,
                // A directory that has been removed for good must not keep its successor from use.
                (None, Some(_)) => false,
                (_, None) => self.place.path == place.path && !place.is_missing(),
            }
    }
}

/// Has `work` tried now, and then again until it is done.
pub fn add(place: &Place, work: impl FnMut() -> io::Result<bool> + Send + 'static) {
    let chore = Arc::new(Chore { place: place.clone(), work: Mutex::new(Some(Box::new(work))) });
    undone().push(chore.clone());
    if chore.try_once().unwrap_or(false) {
        return;
    }
    let keep_trying = move || {
        block_signals();
        let mut wait = Wait::beside(&chore.place);
        while wait.pause().is_ok() && !chore.try_once().unwrap_or(false) {}
    };
    // Without a thread, or once that has given up, the chore waits for the next open.
    thread_builder().spawn(keep_trying).ok();
}

/// Does this process's chores for the file.
///
/// # Errors
/// If a fault holds one up. A full disk is no error here: it also keeps an open from joining a draft.
pub fn finish(place: &Place) -> io::Result<()> {
    let mut wait = Wait::beside(place);
    loop {
        let chores = undone().clone();
        let mut needs_lock = false;
        for chore in chores.iter().filter(|chore| chore.is_for(place)) {
            match chore.try_once() {
                Ok(is_done) => needs_lock |= !is_done,
                Err(error) if may_pass(&error) => return Err(error),
                Err(_) => {}
            }
        }
        if !needs_lock {
            return Ok(());
        }
        wait.pause()?;
    }
}
