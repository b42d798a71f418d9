//! An open file.
//!
//! Opening begins a draft, which rank zero owns, and closing commits it. The exception is a file
//! that all the ranks already have open for writing: opening that for writing again gives another
//! handle on the same draft, as PnetCDF needs for its independent mode.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::Memory;
use sheaf::drafts::{Draft, FileName, MAX_FILE_SIZE, Opening, RunId};

use crate::budget::{self, State};
use crate::error::{Class, Error, Result};
use crate::layout::Layout;
use crate::mpi::Comm;
use crate::session;
use crate::share::Share;
use crate::team::{Team, leave_idle_jobs};
use crate::view::View;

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
    state: Arc<State>,
}

pub struct File {
    mode: Mode,
    team: Team,
    common: Arc<Common>,
    /// Whether this handle began the draft, and so ends it.
    is_first: bool,
    /// On rank zero of such a handle.
    owned: Option<Draft>,
    pub view: View,
    /// The individual file pointer, as an offset of the view.
    pub position: i64,
}

impl File {
    pub fn open(comm: Comm, name: Result<FileName>, mode: Mode) -> Result<Self> {
        let valid = Class::MODE.unless(mode.is_valid, "the mode is contradictory, or sequential");
        let name = comm.agree(valid.and(session()).and(name))?;
        let is_same =
            comm.all_have(xxhash_rust::xxh3::xxh3_64(format!("{name}{mode:?}").as_bytes()));
        comm.agree(Class::ARGUMENT.unless(is_same, "ranks disagree on the name or the mode"))?;

        let (mut owned, shared) = (None, already_writing(comm, &name, mode));
        let is_first = shared.is_none();
        let common = match shared {
            Some(_) if mode.exclusive => return Err(Class::FILE_EXISTS.quietly()),
            Some(common) => common,
            None => {
                let draft = comm.lead(|| Ok(owned.insert(begin(&name, mode)?).owner().0))?;
                Common::new(name, RunId(draft), mode)
            }
        };
        let team = Team::new(comm, common.draft);
        let mut file =
            Self { mode, team, common, is_first, owned, view: View::whole(), position: 0 };
        if mode.truncate && !is_first {
            file.resize(0, false)?;
        }
        if mode.append {
            file.position = comm.max(comm.agree(file.size())?) as i64;
        }
        Ok(file)
    }

    /// Commits what was written, unless any rank has lost a write.
    pub fn close(mut self) -> Result<()> {
        let (comm, synced, session) = (self.team.comm, self.sync(), session()?);
        let declared = comm.sum(self.common.state.lock().0.declared);
        let (is_kept, owned) = (!self.mode.delete_on_close, self.owned.take());
        self.withdraw();
        self.common.state.lock().0.is_unsynced = false;
        let ended = comm.lead(|| {
            match owned {
                Some(draft) if synced.is_ok() && is_kept => session.wait(draft.commit(declared))?,
                Some(draft) => session.wait(draft.discard()),
                None => {}
            }
            match if is_kept { Ok(()) } else { delete(&self.common.name) } {
                Err(never_committed) if never_committed.class == Class::NO_SUCH_FILE => Ok(()),
                result => result,
            }
        });
        synced.and(ended)
    }

    /// Closes a file that is still open at `MPI_Finalize`. Only a sync shows that the program meant
    /// the file to be complete, so the file is committed only if every rank's changes were synced.
    pub fn finalize(mut self) -> Result<()> {
        let name = self.common.name.clone();
        if !self.is_first {
            // The first handle has ended the draft already, so any later write is lost.
            let is_lost = self.with(false, |share, _| std::mem::take(&mut share.is_unsynced));
            let why = format!("writes to {name} after its first handle was closed are lost");
            return Class::IO.unless(!is_lost, &why);
        }
        if !self.mode.delete_on_close {
            self.with(false, |share, _| {
                let synced = Class::IO.unless(!share.is_unsynced, "some writes were not synced");
                share.or_lose(synced).ok()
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

    /// Lets no further handle share a draft that this one began.
    fn withdraw(&self) {
        WRITING.lock().retain(|common| !(self.is_first && Arc::ptr_eq(common, &self.common)));
    }

    pub fn comm(&self) -> Comm {
        self.team.comm
    }

    /// Saves what is pending on all ranks. Fails if any of them has ever lost a write.
    pub fn sync(&mut self) -> Result<()> {
        self.with(true, |share, team| {
            team.comm.agree(share.check())?;
            share.flush(team).inspect(|()| share.is_unsynced = false)
        })
    }

    /// Saves what is pending, ahead of a barrier. A failure is kept for the next call on the file.
    /// If another thread is at work on the draft, that saves what came before it.
    pub fn settle(&mut self, together: bool) {
        if together || !self.common.state.is_locked() {
            self.with(together, |share, team| share.flush(team)).ok();
        }
    }

    pub fn size(&mut self) -> Result<u64> {
        self.with(false, |share, team| share.size(team))
    }

    /// Sets the size or, if the file `only_grows`, the least size.
    pub fn resize(&mut self, size: i64, only_grows: bool) -> Result<()> {
        let (comm, size) = (self.team.comm, size as u64);
        let is_valid = comm.all_have(size) && size <= MAX_FILE_SIZE;
        let valid = Class::ARGUMENT.unless(is_valid, "ranks must give one size, from 0 to 2^60");
        comm.agree(self.permit(true).and(valid))?;
        self.with(true, |share, team| {
            share.resize(team, |old| if only_grows { old.max(size) } else { size })
        })
    }

    /// Sets how many bytes may be pending, if `wanted`, and says how many may.
    pub fn capacity(&mut self, wanted: Option<u64>) -> u64 {
        self.with(false, |share, _| {
            share.capacity = wanted.unwrap_or(share.capacity);
            share.capacity
        })
    }

    /// Moves the bytes of `buffer`, at `offset` or else at the file pointer. Says how many it did.
    pub fn transfer(
        &mut self,
        Transfer { writes, together }: Transfer,
        offset: Option<i64>,
        buffer: Result<Layout>,
        memory: Arc<dyn Memory>,
    ) -> Result<u64> {
        let start = offset.unwrap_or(self.position);
        let access = self.permit(writes).and(buffer).and_then(|it| self.view.access(start, it));
        let moved = self.with(together, |share, team| {
            let access = team.comm.agree(share.check().and(access))?;
            if writes {
                share.write(team, &access, memory)
            } else {
                share.read(team, &access, memory)
            }
        })?;
        if offset.is_none() {
            self.position += self.view.units(moved);
        }
        Ok(moved)
    }

    fn permit(&self, writes: bool) -> Result<()> {
        match writes {
            true => Class::READ_ONLY.unless(self.mode.writes, "the file is open for reading only"),
            false => Class::ACCESS.unless(self.mode.reads, "the file is open for writing only"),
        }
    }

    fn with<T>(&mut self, together: bool, work: impl FnOnce(&mut Share, &mut Team) -> T) -> T {
        let (share, alone) = &mut *self.common.state.lock();
        let team = if together && self.team.comm.size > 1 { &mut self.team } else { &mut *alone };
        let result = work(share, team);
        alone.return_member();
        result
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.withdraw();
    }
}

impl Common {
    fn new(name: FileName, draft: RunId, mode: Mode) -> Arc<Self> {
        let state = Arc::new(Mutex::new((Share::new(mode), Team::new(Comm::ALONE, draft))));
        budget::open(draft, Arc::downgrade(&state));
        let common = Arc::new(Self { name, draft, state });
        WRITING.lock().extend(mode.writes.then(|| common.clone()));
        common
    }
}

impl Drop for Common {
    fn drop(&mut self) {
        if budget::close(self.draft) {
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

fn begin(name: &FileName, Mode { create, exclusive, truncate, .. }: Mode) -> Result<Draft> {
    let session = session()?;
    let draft = session.wait(session.keeper().draft(name, Opening { create, exclusive, truncate }));
    draft.map_err(|failure| match Error::from(failure) {
        exists if exists.class == Class::FILE_IN_USE => Class::FILE_EXISTS.quietly(),
        error => error,
    })
}

/// Removes a file, with all its checkpoints.
pub fn delete(name: &FileName) -> Result<()> {
    let session = session()?;
    Ok(session.wait(session.keeper().remove(name))?)
}
