//! A handle on a file, and which handles share an open.
//!
//! A process sees its own writes at once only through handles that share an open, which PnetCDF's
//! independent mode relies on. So a handle for writing shares the newest open for writing that all
//! its ranks have, if [`Handles`](sheaf_core::open_file::Handles) admits it. PnetCDF's second handle
//! prefers that of its common one. Any other handle is an open of its own, and meets the job's other
//! opens in their common [draft](sheaf_core::draft).

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use sheaf::Status;
use sheaf::drafts::{FileName, RunId, decode, encode};
use sheaf_core::draft::Stage;
use sheaf_core::open_file::{Changes, HandleId};

use crate::draft::OpenOptions;
use crate::early_reader::EarlyReader;
use crate::holdings::Peers;
use crate::other_opens::{
    OtherOpens, hdf5_opens, list_for_writing, name_being_written, opens_for_writing,
};
use crate::session::session;
use crate::state::{Closing, FileState, SharedState, lock_together};
use crate::{Result, deleting, going_back};
use sheaf_core::comm::Comm;

/// The process's read-only handles. Each has a flag, which is set once HDF5 writes that file beside it.
static READING: Mutex<Vec<(FileName, Weak<AtomicBool>)>> = Mutex::new(Vec::new());

thread_local! {
    /// What this thread's last close has [handed over](Closing::HandOver), and in which open.
    static HANDED_OVER: Cell<Option<(RunId, Changes)>> = const { Cell::new(None) };
}

/// One handle.
pub struct OpenFile {
    name: FileName,
    job: u64,
    writes: bool,
    comm: Comm,
    state: SharedState,
    handle: HandleId,
    first_open: RunId,
    others: OtherOpens,
}

impl OpenFile {
    /// Collective. All ranks give the same name and options. For PnetCDF's second handle, `common` is
    /// the open of its first, since only one open keeps the order of their writes.
    ///
    /// # Errors
    /// [`Status::Conflict`] if the open is exclusive and the file exists, and
    /// [`Status::NotCommitted`] if it is missing and may not be created.
    pub fn open(
        comm: Comm,
        given: FileName,
        options: OpenOptions,
        common: Option<&SharedState>,
    ) -> Result<Self> {
        let name = stored_name(comm, &given)?;
        let mut earlier = if options.writes { opens_for_writing(&name) } else { Vec::new() };
        earlier.sort_by_key(|open| common.is_some_and(|common| Arc::ptr_eq(open, common)));
        let shared =
            match common.filter(|open| !options.writes && !open.lock().draft.options.writes) {
                // An open of its own could find a later checkpoint.
                Some(snapshot) => Some((snapshot.clone(), snapshot.lock().handles.add(comm.size))),
                None => share_an_open(comm, &name, &earlier, options)?,
            };
        let (state, handle) = match shared {
            Some(shared) => shared,
            None => {
                // The new open must see what this process has written so far, such as a header.
                let stored = earlier.iter().map(|open| open.lock().store_alone()).collect();
                let (state, handle) = FileState::open(comm, &name, options, stored)?;
                if options.writes {
                    list_for_writing(given, &name, &state);
                }
                (state, handle)
            }
        };
        let first_open = state.lock().draft.id();
        let others = OtherOpens::of(&state);
        let file = Self {
            name,
            job: options.job,
            writes: options.writes,
            comm,
            state,
            handle,
            first_open,
            others,
        };
        file.introduce_readers(options);
        let is_shared = earlier.iter().any(|open| Arc::ptr_eq(open, &file.state));
        match file.prepare(options, is_shared) {
            Ok(()) => Ok(file),
            Err(error) => {
                // The error is now a loss, so this commits nothing.
                file.close(Closing::Commit).ok();
                Err(error)
            }
        }
    }

    /// Flags the read-only handles that an open of HDF5's is now beside, whichever came first.
    fn introduce_readers(&self, options: OpenOptions) {
        if !options.writes {
            let mut reading = READING.lock();
            reading.retain(|(_, flag)| flag.strong_count() > 0);
            reading.push((self.name.clone(), Arc::downgrade(&self.others.is_following)));
        }
        if !hdf5_opens(&self.name).is_empty() {
            let reading = READING.lock();
            let flags = reading.iter().filter(|(name, _)| *name == self.name);
            flags.filter_map(|(_, flag)| flag.upgrade()).for_each(|flag| flag.store(true, Relaxed));
        }
    }

    /// Collective, for a read-only handle of HDF5's. Has it follow the job's later writers too, in
    /// whichever process. `connect` is collective, and gives nothing on all ranks or on none.
    pub fn expect_hdf5_writers(
        &mut self,
        connect: impl FnOnce(&SharedState) -> Option<Box<dyn Peers>>,
    ) -> Result<()> {
        // A job that has no name gets none, and so cannot write, while this handle is open.
        if self.job != 0 && self.comm.any(!self.others.is_following.load(Relaxed)) {
            let peers = if self.comm.size > 1 { connect(&self.state) } else { None };
            let job = self.state.lock().draft.job_draft();
            let reader = EarlyReader::new(self.comm, job, self.others.is_following.clone(), peers)?;
            self.state.lock().early_reader = Arc::downgrade(&reader);
            let sync = || self.state.lock().draft.sync(self.comm);
            self.others.early_reader = reader.enrol(self.comm, sync)?;
        }
        Ok(())
    }

    /// What a call through the handle must heed, on whichever thread it is made.
    pub fn other_opens(&self) -> &OtherOpens {
        &self.others
    }

    /// Collective. As [`FileState::sync`]. A read-only handle then also sees what HDF5 has not synced.
    pub fn sync(&self) -> Result<()> {
        if !self.writes {
            self.others.have_hdf5_writes_shown(self.comm)?;
        }
        self.lock_for(self.comm).sync(self.comm)
    }

    fn prepare(&self, options: OpenOptions, is_shared: bool) -> Result<()> {
        let mut state = self.lock_for(self.comm);
        if !self.writes && state.draft.stage() == Stage::Showing {
            self.others.is_following.store(true, Relaxed);
        }
        if self.writes && !state.draft.is_whole(self.comm) {
            let vouched = state.draft.vouch_alone();
            state.note_loss(vouched)?;
        }
        if is_shared {
            // An open counts as a sync. With an older revision, an append would overwrite what the
            // job's other opens have added since, and a shrink would pass for a growth.
            state.draft.mark_stale();
            state.publish(self.comm)?;
        }
        // A draft that is shared or joined keeps its bytes, whatever the flags say.
        if options.flags.truncate && (is_shared || state.size()? > 0) {
            state.resize(self.handle, self.comm, 0, false)?;
        }
        Ok(())
    }

    /// Collective. Says whether the close has committed a change. With [`Closing::Discard`] it also
    /// deletes the file.
    pub fn close(self, how: Closing) -> Result<bool> {
        self.take_over();
        let mut state = self.lock_for(self.comm);
        let left = (state.draft.id(), state.handles.changes(self.handle));
        let has_committed = state.close(self.handle, self.comm, how)?;
        drop(state);
        self.others.note_close();
        if how == Closing::HandOver && !has_committed && left.1.has_ever_changed {
            HANDED_OVER.set(Some(left));
        }
        if how == Closing::Discard {
            self.comm.lead(|| match deleting::remove(&self.name, self.job) {
                Err(never_committed) if never_committed.status == Status::NotCommitted => Ok(()),
                result => result,
            })?;
            going_back::note_deletion(self.comm, &self.name);
        }
        Ok(has_committed)
    }

    /// PnetCDF closes its common handle right after its second one, on the same thread. That close must
    /// commit the second one's changes, although its own handle may have made none.
    fn take_over(&self) {
        let Some((open, changes)) = HANDED_OVER.take() else { return };
        let mut opens = opens_for_writing(&self.name);
        if !opens.iter().any(|it| Arc::ptr_eq(it, &self.state)) {
            return;
        }
        // A second handle that was not known as one when it was opened has shared the newest open.
        if self.lock().draft.id() != open {
            opens.retain(|it| it.lock().draft.id() == open);
            let Some(other) = opens.pop() else { return };
            if changes.has_uncommitted {
                let stored = other.lock().store_for_another();
                let edits = std::mem::take(&mut other.lock().edits);
                self.lock().edits.merge(&edits);
                self.lock().note_loss(stored).ok();
            }
        }
        self.lock().handles.take_over(self.handle, changes);
    }

    /// The file's name in the store.
    pub fn name(&self) -> &FileName {
        &self.name
    }

    /// What the state knows this handle by.
    pub fn handle(&self) -> HandleId {
        self.handle
    }

    /// What another thread needs in order to read and write.
    pub fn state(&self) -> &SharedState {
        &self.state
    }

    /// Collective. The state, for one call of the ranks of `comm`.
    pub fn lock_for(&self, comm: Comm) -> MutexGuard<'_, FileState> {
        lock_together(&self.state, comm)
    }

    /// The state, for one call that waits for no other rank.
    pub fn lock(&self) -> MutexGuard<'_, FileState> {
        self.state.lock()
    }

    /// A number that is the same on all the handle's ranks. When the program ends, they close their
    /// handles in the order of these numbers, and the oldest first where those are equal.
    pub fn closing_order(&self) -> u64 {
        // A rank's own handle comes after those with all ranks. Closed first, it could commit what
        // another rank has published and has not synced.
        self.first_open.0 << 1 | u64::from(self.comm.size == 1)
    }
}

/// Collective. The one name of the file that a program has spelt as `given`.
fn stored_name(comm: Comm, given: &FileName) -> Result<FileName> {
    let found = comm.lead_with_bytes(|| {
        // PnetCDF opens a second handle on every rank, and those must not each ask the catalog.
        if let Some(name) = name_being_written(given) {
            return Ok(encode(&name));
        }
        let session = session()?;
        Ok(encode(&session.wait(session.store().stored_name_for_draft(given))?))
    })?;
    Ok(decode(&found).expect("rank zero encoded it"))
}

/// Collective. Adds a handle to the newest of the `earlier` opens that admits `comm`, if all its
/// ranks have that one and it can still commit.
fn share_an_open(
    comm: Comm,
    name: &FileName,
    earlier: &[SharedState],
    options: OpenOptions,
) -> Result<Option<(SharedState, HandleId)>> {
    let admits = |state: &FileState| !state.draft.has_ended() && state.handles.admits(comm.size);
    let mine = earlier.iter().rfind(|open| admits(&open.lock()));
    let is_common = comm.all_have(mine.map_or(0, |open| open.lock().draft.id().0));
    let Some(open) = mine.filter(|_| is_common) else { return Ok(None) };
    // The lock is kept until the handle is added, or another thread's close could end the open first.
    let mut state = lock_together(open, comm);
    if comm.any(!admits(&state)) || state.end_if_doomed(comm, options)? {
        return Ok(None);
    }
    if options.flags.exclusive {
        return Err(Status::Conflict.because(format!("there is already a file {name}")));
    }
    Ok(Some((open.clone(), state.handles.add(comm.size))))
}
