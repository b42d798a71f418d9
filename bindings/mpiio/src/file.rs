//! An open file.
//!
//! Opening begins a draft, which rank zero owns, and closing commits it. The exception is a file
//! that all the ranks already have open for writing: opening that for writing again gives another
//! handle on the same draft, as PnetCDF needs for its independent mode.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::RankMemory;
use sheaf::drafts::{FileName, MAX_FILE_SIZE, RunId};

use crate::budget::{self, LockedState};
use crate::draft::{self, DraftContents, leave_idle_jobs};
use crate::error::{Class, Error, Result};
use crate::file_state::FileState;
use crate::mpi::Comm;
use crate::view::ViewAccess;

/// The drafts that this process is writing, the oldest first.
static WRITING: Mutex<Vec<Arc<Common>>> = Mutex::new(Vec::new());

/// How a file is opened.
#[repr(C)]
#[derive(Debug, Clone, Copy)]
pub struct Mode {
    pub is_valid: bool,
    pub reads: bool,
    pub writes: bool,
    pub create: bool,
    pub exclusive: bool,
    pub truncate: bool,
    pub append: bool,
    pub delete_on_close: bool,
    pub sequential: bool,
    /// Whether the ranks can publish together at a barrier, which other threads could prevent.
    pub has_collective_barriers: bool,
    /// A random name that the processes of this job have agreed on through MPI.
    pub job: u64,
}

/// Which ranks make a call, and which way its bytes go.
#[repr(C)]
#[derive(Debug, Clone, Copy)]
pub struct Transfer {
    pub writes: bool,
    pub together: bool,
}

/// What a process's handles on one draft have in common.
struct Common {
    name: FileName,
    draft: RunId,
    state: Arc<LockedState>,
    handles: Mutex<Handles>,
}

#[derive(Default)]
struct Handles {
    /// How many handles have been opened on the draft.
    count: u64,
    /// The number of the *first* handle: the one whose close commits the draft.
    first: u64,
    /// The other open handles that have as many ranks as the first, the oldest first. When the
    /// first is closed, the oldest of these becomes the first.
    successors: Vec<u64>,
    /// How many ranks the first handle has.
    ranks: u32,
}

pub struct OpenFile {
    mode: Mode,
    comm: Comm,
    common: Arc<Common>,
    /// Tells this handle from the others that have the same `common`.
    number: u64,
}

impl OpenFile {
    pub fn open(comm: Comm, name: Result<FileName>, mode: Mode) -> Result<Self> {
        let valid = Class::MODE.unless(mode.is_valid, "the mode is contradictory");
        let name = comm.agree(valid.and(name))?;
        let is_same =
            comm.all_have(xxhash_rust::xxh3::xxh3_64(format!("{name}{mode:?}").as_bytes()));
        comm.agree(Class::ARGUMENT.unless(is_same, "ranks disagree on the name or the mode"))?;

        let shared = already_writing(comm, &name, mode);
        let is_first = shared.is_none();
        let common = match shared {
            Some(_) if mode.exclusive => return Err(Class::FILE_EXISTS.quietly()),
            Some(common) => common,
            None => Common::new(DraftContents::open(comm, &name, mode)?, name, mode),
        };
        let mut file = Self { mode, comm, number: common.add_handle(comm), common };
        if !is_first {
            file.with(true, FileState::publish)?;
        }
        if mode.truncate && !is_first {
            file.resize(0, false)?;
        }
        Ok(file)
    }

    /// Commits what was written, unless any rank has lost a write.
    pub fn close(mut self) -> Result<()> {
        let (is_kept, is_first) = (!self.mode.delete_on_close, self.is_first());
        let synced =
            self.with(true, if is_first { FileState::sync_for_close } else { FileState::sync });
        self.withdraw();
        let mut ended = self.with(true, |state, comm| {
            state.is_unsynced = false;
            if is_first && is_kept && synced.is_ok() {
                return state.contents.commit(comm, comm.sum(state.declared));
            }
            if is_first {
                state.contents.abandon(comm);
            }
            Ok(())
        });
        if !is_kept {
            ended = self.comm.lead(|| match draft::delete(&self.common.name) {
                Err(never_committed) if never_committed.class == Class::NO_SUCH_FILE => Ok(()),
                result => result,
            });
        }
        synced.and(ended).inspect(|()| {
            if is_first && is_kept {
                self.hand_over();
            }
        })
    }

    fn is_first(&self) -> bool {
        self.common.handles.lock().first == self.number
    }

    /// After a commit, begins a new draft for the next handle of the same ranks, if there is one.
    /// If that fails, later calls on that handle fail.
    fn hand_over(&self) {
        let (common, comm) = (&self.common, self.comm_for(true));
        let successor = common.handles.lock().successors.first().copied();
        if !self.mode.writes || comm.max(successor.is_none().into()) > 0 {
            return;
        }
        let mode = Mode { create: false, exclusive: false, truncate: false, ..self.mode };
        if let (Some(next), Ok(contents)) =
            (successor, DraftContents::open(comm, &common.name, mode))
        {
            budget::open(contents.id(), Arc::downgrade(&common.state));
            let old = std::mem::replace(&mut *common.state.lock(), FileState::new(contents, mode));
            budget::close(old.contents.id());
            let mut handles = common.handles.lock();
            handles.first = next;
            handles.successors.remove(0);
            drop(handles);
            WRITING.lock().push(common.clone());
        }
    }

    /// Closes a file that is still open at `MPI_Finalize`. Only a sync shows that the program meant
    /// the file to be complete, so the file is committed only if every rank's changes were synced.
    pub fn finalize(mut self) -> Result<()> {
        let name = self.common.name.clone();
        if !self.is_first() {
            // The first handle has ended the draft already, so any later write is lost.
            let is_lost = self.with(false, |state, _| std::mem::take(&mut state.is_unsynced));
            let why = format!("writes to {name} after its first handle was closed are lost");
            return Class::IO.unless(!is_lost, &why);
        }
        if !self.mode.delete_on_close {
            self.with(false, |state, _| {
                let synced = Class::IO.unless(!state.is_unsynced, "some writes were not synced");
                state.note_loss(synced).ok()
            });
        }
        self.close().map_err(|Error { class, message }| Error {
            class,
            message: message.map(|why| {
                format!(
                    "{name} was still open at MPI_Finalize, and is not committed: {why}. \
                     Its previous checkpoint, if it has one, is kept"
                )
            }),
        })
    }

    /// A number that the file has on all its ranks, and that no other draft has.
    pub fn draft(&self) -> RunId {
        self.common.draft
    }

    /// If this is the first handle, stops later opens from sharing its draft.
    fn withdraw(&self) {
        let is_first = self.is_first();
        WRITING.lock().retain(|common| !(is_first && Arc::ptr_eq(common, &self.common)));
    }

    pub fn comm(&self) -> Comm {
        self.comm
    }

    /// The ranks that take part in a call.
    pub fn comm_for(&self, together: bool) -> Comm {
        if together && self.comm.size > 1 { self.comm } else { Comm::ALONE }
    }

    pub fn mode(&self) -> Mode {
        self.mode
    }

    /// What another thread needs in order to read and write.
    pub fn state(&self) -> Arc<LockedState> {
        self.common.state.clone()
    }

    /// Lets other processes see this one's writes, and this one see those that they have published.
    pub fn publish(&mut self, together: bool) -> Result<()> {
        self.with(together, FileState::publish)
    }

    /// Saves what is pending on all ranks. Fails if any of them has ever lost a write.
    pub fn sync(&mut self) -> Result<()> {
        self.with(true, FileState::sync)
    }

    /// Publishes pending writes. An error is kept for the next call on the file. Unless the ranks
    /// publish `together`, this skips a file that another thread is using, since waiting for that
    /// thread could deadlock.
    pub fn publish_before_barrier(&mut self, together: bool) {
        if together || !self.common.state.is_locked() {
            self.with(together, FileState::publish).ok();
        }
    }

    pub fn size(&mut self) -> Result<u64> {
        self.with(false, |state, _| state.size())
    }

    /// Sets the size or, if the file `only_grows`, the least size.
    pub fn resize(&mut self, size: i64, only_grows: bool) -> Result<()> {
        let (comm, size) = (self.comm, size as u64);
        let is_valid = comm.all_have(size) && size <= MAX_FILE_SIZE;
        let valid = Class::ARGUMENT.unless(is_valid, "ranks must give one size, from 0 to 2^60");
        comm.agree(self.permit(true).and(valid))?;
        self.with(true, |state, comm| state.resize(comm, size, only_grows))
    }

    /// Sets how many bytes may be pending, if `wanted`, and says how many may.
    pub fn capacity(&mut self, wanted: Option<u64>) -> u64 {
        self.with(false, |state, _| state.contents.capacity(wanted))
    }

    /// Reads or writes the bytes of an access, and returns how many were moved.
    pub fn transfer(
        &mut self,
        Transfer { writes, together }: Transfer,
        access: Result<ViewAccess>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        self.with(together, |state, comm| state.transfer(comm, writes, access, memory))
    }

    pub fn permit(&self, writes: bool) -> Result<()> {
        match writes {
            true => Class::READ_ONLY.unless(self.mode.writes, "the file is open for reading only"),
            false => Class::ACCESS.unless(self.mode.reads, "the file is open for writing only"),
        }
    }

    fn with<T>(&mut self, together: bool, work: impl FnOnce(&mut FileState, Comm) -> T) -> T {
        work(&mut self.common.state.lock(), self.comm_for(together))
    }
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        self.withdraw();
        self.common.handles.lock().successors.retain(|number| *number != self.number);
        self.with(true, |state, comm| state.contents.release(comm));
    }
}

impl Common {
    fn new(contents: DraftContents, name: FileName, mode: Mode) -> Arc<Self> {
        let draft = contents.id();
        let state = Arc::new(Mutex::new(FileState::new(contents, mode)));
        budget::open(draft, Arc::downgrade(&state));
        let common = Arc::new(Self { name, draft, state, handles: Mutex::default() });
        WRITING.lock().extend(mode.writes.then(|| common.clone()));
        common
    }

    /// Gives the number of a new handle.
    fn add_handle(&self, comm: Comm) -> u64 {
        let handles = &mut *self.handles.lock();
        match handles.count {
            0 => handles.ranks = comm.size,
            number if comm.size == handles.ranks => handles.successors.push(number),
            _ => {}
        }
        handles.count += 1;
        handles.count - 1
    }
}

impl Drop for Common {
    fn drop(&mut self) {
        let id = self.state.lock().contents.id();
        if budget::close(id) {
            leave_idle_jobs();
        }
    }
}

/// The draft of `name` that every rank is writing, if there is one and `mode` writes too.
fn already_writing(comm: Comm, name: &FileName, mode: Mode) -> Option<Arc<Common>> {
    let mine = WRITING.lock().iter().rfind(|common| mode.writes && common.name == *name).cloned();
    let is_common = comm.all_have(mine.as_ref().map_or(0, |common| common.draft.0));
    mine.filter(|_| is_common)
}
