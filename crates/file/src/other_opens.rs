//! The opens for writing that a process has, and what a call through one open must do about the others.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sheaf::drafts::FileName;
use sheaf_core::comm::Comm;
use sheaf_core::draft::Writers;

use crate::Result;
use crate::audience::ask_to_be_shown;
use crate::coherence::show_to_job;
use crate::early_reader::{EarlyReader, IsFollowing};
use crate::state::{FileState, SharedState, lock_together};

/// The opens for writing that this process has, the oldest first.
static WRITING: Mutex<Vec<Writing>> = Mutex::new(Vec::new());
/// Whether two of those have ever been of one file. Until then no call need search the list.
static HAS_HAD_TWO: AtomicBool = AtomicBool::new(false);

struct Writing {
    /// The file's name as the program has spelt it.
    given: FileName,
    name: FileName,
    state: Weak<Mutex<FileState>>,
}

pub fn list_for_writing(given: FileName, name: &FileName, state: &SharedState) {
    WRITING.lock().push(Writing { given, name: name.clone(), state: Arc::downgrade(state) });
    HAS_HAD_TWO.fetch_or(opens_for_writing(name).len() > 1, Relaxed);
}

pub fn opens_for_writing(name: &FileName) -> Vec<SharedState> {
    let mut writing = WRITING.lock();
    writing.retain(|open| open.state.strong_count() > 0);
    let of_file = writing.iter().filter(|open| open.name == *name);
    of_file.filter_map(|open| open.state.upgrade()).collect()
}

pub fn hdf5_opens(name: &FileName) -> Vec<SharedState> {
    let mut opens = opens_for_writing(name);
    opens.retain(|open| open.lock().draft.options.flags.is_hdf5);
    opens
}

/// The name in the store of a file that this process is writing, and has spelt as `given`.
pub fn name_being_written(given: &FileName) -> Option<FileName> {
    let is_same = |open: &&Writing| open.given == *given && open.state.strong_count() > 0;
    WRITING.lock().iter().find(is_same).map(|open| open.name.clone())
}

/// A file's other opens, as one handle stands to them.
#[derive(Clone)]
pub struct OtherOpens {
    name: FileName,
    /// Whether the handle's own open is for writing.
    writes: bool,
    own: SharedState,
    pub(crate) is_following: IsFollowing,
    pub(crate) early_reader: Option<Arc<EarlyReader>>,
}

impl OtherOpens {
    pub(crate) fn of(own: &SharedState) -> Self {
        let state = own.lock();
        Self {
            name: state.draft.name.clone(),
            writes: state.draft.options.writes,
            own: own.clone(),
            is_following: state.is_following.clone(),
            early_reader: None,
        }
    }

    /// Collective. Must come before each access, so that it follows what those opens have written.
    ///
    /// # Errors
    /// For a read-only handle beside HDF5's writers, a conflict once another job has saved the file too.
    pub fn catch_up(&self, comm: Comm) -> Result<()> {
        if !self.writes {
            return self.follow_hdf5_writers(comm);
        }
        if HAS_HAD_TWO.load(Relaxed) {
            self.follow_own_process();
        }
        Ok(())
    }

    /// A process's calls keep their order, whichever of its handles for writing it makes them through.
    fn follow_own_process(&self) {
        for other in opens_for_writing(&self.name) {
            if !Arc::ptr_eq(&other, &self.own) {
                other.lock().make_way();
                self.own.lock().draft.mark_stale();
            }
        }
    }

    /// A read-only handle is no snapshot once it has met an open in which HDF5 writes the file. This
    /// moves it on to all that those opens have written.
    fn follow_hdf5_writers(&self, comm: Comm) -> Result<()> {
        if let Some(reader) = self.early_reader.as_ref().filter(|_| comm.rank == 0) {
            reader.follow_unless_enrolled();
        }
        if !comm.any(self.is_following.load(Relaxed)) {
            return Ok(());
        }
        self.have_hdf5_writes_shown(comm)?;
        lock_together(&self.own, comm).draft.follow(comm, Writers::OwnJob)
    }

    /// Collective. Returns once the draft has every write of HDF5's that has returned in the job.
    pub(crate) fn have_hdf5_writes_shown(&self, comm: Comm) -> Result<()> {
        let own = hdf5_opens(&self.name);
        comm.agree(own.iter().try_for_each(show_to_job))?;
        // Beside an open that is in use, no other withholds its writes.
        if comm.any(own.iter().any(|open| open.lock().is_in_use())) {
            return Ok(());
        }
        let options = self.own.lock().draft.options;
        comm.lead(|| ask_to_be_shown(&self.name, options))
    }

    /// Follows the handle's close. The process's other opens must find what that has stored.
    pub(crate) fn note_close(&self) {
        if self.writes && HAS_HAD_TWO.load(Relaxed) {
            opens_for_writing(&self.name).iter().for_each(|open| open.lock().draft.mark_stale());
        }
    }
}
