//! Opening and closing in MPI's terms: the mode, the checks of arguments, and the errors.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::drafts::{FileName, MAX_FILE_SIZE, OpenFlags};
use sheaf::{RankMemory, Status};
use sheaf_file::{Closing, Comm, FileState, HandleId, OpenFile, OpenOptions, SharedState};

use crate::error::{Class, Error, Result};
use crate::hub::{HubPeers, connect_holders};
use crate::view::ViewAccess;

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
    /// Whether HDF5 may be the one that opens the file.
    pub is_hdf5: bool,
    /// Whether all the processes of the job open it.
    pub is_whole_job: bool,
    /// Whether `SHEAF_UPDATES` matches it.
    pub is_update: bool,
    /// Whether PnetCDF opens it.
    pub is_pnetcdf: bool,
    /// A random name that the processes of this job have agreed on through MPI, or zero.
    pub job: u64,
}

/// Which ranks make a call, and which way its bytes go.
#[repr(C)]
#[derive(Debug, Clone, Copy)]
pub struct Transfer {
    pub writes: bool,
    pub together: bool,
}

pub struct File {
    pub mode: Mode,
    pub comm: Comm,
    pub open: OpenFile,
}

impl File {
    pub fn open(
        comm: Comm,
        name: Result<FileName>,
        mode: Mode,
        common: Option<&SharedState>,
    ) -> Result<Self> {
        let valid = Class::MODE.unless(mode.is_valid, "the mode is contradictory");
        let name = comm.agree(valid.and(name))?;
        let is_same =
            comm.all_have(xxhash_rust::xxh3::xxh3_64(format!("{name}{mode:?}").as_bytes()));
        comm.agree(Class::ARGUMENT.unless(is_same, "ranks disagree on the name or the mode"))?;
        comm.lead(|| {
            check_job_has_name(&name, mode)?;
            check_no_local_namesake(&name, mode)
        })?;

        let Mode { writes, create, exclusive, truncate, is_whole_job, is_update, job, .. } = mode;
        let is_hdf5 = mode.is_hdf5 && writes;
        let by_path = crate::routes::is_stored_by_name(&name);
        let may_restart = mode.reads && !(is_hdf5 || truncate || exclusive);
        let is_by_library = is_hdf5 || mode.is_pnetcdf;
        let flags =
            OpenFlags { create, exclusive, truncate, by_path, is_hdf5, may_restart, cleared: None };
        let options = OpenOptions {
            writes,
            appends: mode.append,
            flags,
            job,
            is_whole_job,
            is_update,
            is_by_library,
            connect_holders,
        };
        let opened = OpenFile::open(comm, name.clone(), options, common);
        // After any other error the store may not answer, and a second wait would only delay that error.
        let has_answered = opened.as_ref().err().is_none_or(|it| it.status == Status::NotCommitted);
        if has_answered && let Err(refusal) = comm.lead(|| look_for_incomplete(&name, mode)) {
            if let Ok(open) = opened {
                open.close(Closing::Commit).ok();
            }
            return Err(refusal);
        }
        match opened {
            Ok(open) => {
                let file = Self { mode, comm, open };
                if is_hdf5 {
                    file.show_writes_at_once();
                } else if mode.is_hdf5 {
                    return file.expect_writers();
                }
                Ok(file)
            }
            Err(error) if exclusive && error.status == Status::Conflict => {
                Err(Class::FILE_EXISTS.quietly())
            }
            Err(error) => Err(error.into()),
        }
    }

    /// HDF5 counts on a POSIX file system, and has no call that shows the end of a transfer.
    fn show_writes_at_once(&self) {
        let connect = || {
            let peers = HubPeers::connect(self.comm, self.open.state());
            if peers.is_none() && self.comm.rank == 0 {
                let notice = format!(
                    "independent writes to {} will be slow, since its ranks cannot connect to each other. \
                     SHEAF_INTERFACE chooses the network",
                    self.open.name()
                );
                Class::IO.because(notice).print();
            }
            peers.map(|peers| Box::new(peers) as _)
        };
        // An error is kept for the next call on the file.
        self.open.lock_for(self.comm).show_writes_at_once(self.comm, connect).ok();
    }

    /// HDF5 makes no sync before it reads what another rank has written.
    fn expect_writers(mut self) -> Result<Self> {
        let comm = self.comm;
        let connect = |state: &_| HubPeers::connect(comm, state).map(|peers| Box::new(peers) as _);
        match self.open.expect_hdf5_writers(connect) {
            Ok(()) => Ok(self),
            Err(error) => {
                self.open.close(Closing::Commit).ok();
                Err(error.into())
            }
        }
    }

    /// Says whether the close has committed a change.
    pub fn close(self, how: Closing) -> Result<bool> {
        let name = self.open.name().clone();
        // The end of the program is no close, and must not delete what other handles have saved.
        let deletes = self.mode.delete_on_close && how != Closing::IfSynced;
        let how = if deletes { Closing::Discard } else { how };
        let mut closed = self.open.close(how).map_err(Error::from);
        // No call returns this error, so the message must say all.
        let when = match how {
            Closing::IfSynced => "at MPI_Finalize",
            Closing::Unfinished => "when the program ended",
            _ => return closed,
        };
        if let Err(Error { message: Some(why), .. }) = &mut closed {
            *why = format!(
                "{name} was still open {when}, and is not committed: {why}. \
                 Its previous checkpoint, if it has one, is kept"
            );
        }
        closed
    }

    /// The ranks that take part in a call.
    pub fn comm_for(&self, together: bool) -> Comm {
        if together { self.comm } else { Comm::ALONE }
    }

    /// Lets other processes see this one's writes, and this one see those that they have published.
    pub fn publish(&self, together: bool) -> Result<()> {
        let comm = self.comm_for(together);
        Ok(self.open.lock_for(comm).publish(comm)?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.open.sync()?)
    }

    pub fn size(&self) -> Result<u64> {
        self.open.other_opens().catch_up(Comm::ALONE)?;
        Ok(sheaf_file::size(self.open.state())?)
    }

    /// Sets the size or, if the file `only_grows`, the least size.
    pub fn resize(&self, size: i64, only_grows: bool) -> Result<()> {
        let size = size as u64;
        let is_valid = self.comm.all_have(size) && size <= MAX_FILE_SIZE;
        let valid = Class::ARGUMENT.unless(is_valid, "ranks must give one size, from 0 to 2^60");
        self.comm.agree(self.permit(true).and(valid))?;
        self.open.other_opens().catch_up(self.comm)?;
        let mut state = match self.comm.size == 1 && !only_grows {
            true => sheaf_file::lock_for_resize(self.open.state(), size)?,
            false => self.open.lock_for(self.comm),
        };
        Ok(state.resize(self.open.handle(), self.comm, size, only_grows)?)
    }

    /// Reads or writes the bytes of an access, and returns how many were moved.
    pub fn transfer(
        &self,
        Transfer { writes, together }: Transfer,
        access: Result<ViewAccess>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let comm = self.comm_for(together);
        self.open.other_opens().catch_up(comm)?;
        let mut state = match &access {
            Ok(access) if comm.size == 1 => {
                sheaf_file::lock_for_access(self.open.state(), access, writes)?
            }
            _ => self.open.lock_for(comm),
        };
        state.transfer(self.open.handle(), comm, writes, access, memory)
    }

    pub fn permit(&self, writes: bool) -> Result<()> {
        match writes {
            true => Class::READ_ONLY.unless(self.mode.writes, "the file is open for reading only"),
            false => Class::ACCESS.unless(self.mode.reads, "the file is open for writing only"),
        }
    }
}

/// Notes that a write has failed with an `error` although some of its bytes may have been written.
/// The file must not be committed then, so the close fails on all ranks. If it `is_agreed`, all the ranks
/// of the call have the error already.
pub fn note_partial_write(state: &mut FileState, handle: HandleId, error: &Error, is_agreed: bool) {
    // A file that is open for reading is so on all ranks, and none has written.
    if error.class != Class::READ_ONLY {
        let why = "a write has failed after a part of it was made";
        state.note_change(handle);
        match is_agreed {
            true => _ = state.note_lost_write(Err(Status::Unavailable.because(why))),
            false => state.note_lost_write_ahead(Status::Unavailable.because(why)),
        }
    }
}

/// Says so if a job has left an unfinished version of the file. Fails a restart's open if the program takes
/// that version for saved. Unless that is so, a process looks once for each file, and at each restart by HDF5.
fn look_for_incomplete(name: &FileName, mode: Mode) -> Result<()> {
    static LOOKED_FOR: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
    let hash = xxhash_rust::xxh3::xxh3_64(name.as_str().as_bytes());
    let is_restart = mode.reads && !mode.create;
    let has_looked = LOOKED_FOR.lock().contains(&hash);
    // Other ranks of the job may have left a save to H5close since the last look.
    if has_looked && !(is_restart && mode.is_hdf5) {
        return Ok(());
    }
    let found = match sheaf_file::find_incomplete(name, mode.job) {
        Err(_) if !is_restart => return Ok(()),
        found => found?,
    };
    if !found.as_ref().is_some_and(|found| found.is_newer) {
        LOOKED_FOR.lock().insert(hash);
    }
    let Some(found) = found else { return Ok(()) };
    if is_restart {
        found.check_restart(name)?;
    }
    let incomplete = found.name;
    let notice = format!(
        "a job has not finished {name}. What it wrote is in the file {incomplete}: \
         `sheaf export` copies that out, and `sheaf rm` removes it"
    );
    if !has_looked {
        Class::IO.because(notice).print();
    }
    Ok(())
}

/// Without a name the job's other opens could not find a writer. They would read old bytes after its
/// sync, and would each commit a part of the file.
fn check_job_has_name(name: &FileName, mode: Mode) -> Result<()> {
    if mode.job != 0 || !mode.writes {
        return Ok(());
    }
    Err(Class::UNSUPPORTED.because(format!(
        "cannot open {name} for writing: only some ranks open it, or have another handle open, and \
         the job has no name service of its own through which they could find the others. \
         If all ranks load Sheaf, set SHEAF_EVERY_RANK=1"
    )))
}

/// A program that does not use MPI-IO takes `sheaf:NAME` for the name of a local file. If one has
/// written that, what Sheaf has is probably not what the user wants to read.
fn check_no_local_namesake(name: &FileName, mode: Mode) -> Result<()> {
    if mode.truncate || !Path::new(&format!("sheaf:{name}")).is_file() {
        return Ok(());
    }
    let error = Class::BAD_FILE.because(format!(
        "a serial program has made a local file named sheaf:{name}, which is not the file {name} \
         in Sheaf. Import it or remove it, or use SHEAF_PATHS for files that such programs write"
    ));
    // Only warn if the open may create the file. HDF5 empties a file that it creates only after it
    // has opened it, so such an open may not want the old contents at all.
    if !mode.create {
        return Err(error);
    }
    error.print();
    Ok(())
}
