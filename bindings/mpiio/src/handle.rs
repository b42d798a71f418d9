//! What MPI keeps with a file's handle: the view, the two file pointers, and atomic mode.

use sheaf_file::{Access, Closing};

use crate::agreement::Agreements;
use crate::background::{Completion, NonblockingCall, Work, Worker};
use crate::error::{Class, Result};
use crate::file::{File, Transfer, note_partial_write};
use crate::hub::{Hub, HubConnection};
use crate::user_buffer::{BufferArguments, UserBuffer};
use crate::view::{FileView, ViewAccess, ViewArguments};

/// Where a transfer starts. At the shared pointer, a collective one is in the order of the ranks.
#[derive(Clone, Copy)]
pub enum StartAt {
    At(i64),
    Individual,
    Shared,
}

/// What a seek counts from.
#[repr(C)]
#[derive(Clone, Copy)]
#[allow(dead_code, reason = "the shim makes these")]
pub enum Whence {
    Start,
    Pointer,
    End,
    Invalid,
}

pub struct Handle {
    // Declared first, so that its calls end before the file is dropped.
    worker: Option<Worker>,
    /// Whether a nonblocking collective call has started since the last blocking one.
    has_started: bool,
    /// Set if those calls cannot use the hub.
    agreements: Option<Agreements>,
    pub file: File,
    pub view: FileView,
    /// Whether this rank has written through that view in an independent call.
    has_written_alone: bool,
    /// The individual file pointer, as an offset of the view.
    pub position: i64,
    /// Where the shared pointer was last set. The hub counts its movement from there.
    shared_origin: i64,
    /// How often the shared pointer has been set. A new value resets the hub's count.
    shared_epoch: u64,
    pub is_atomic: bool,
    hub: Hub,
}

impl Handle {
    pub fn new(file: File) -> Result<Self> {
        let comm = file.comm;
        let position = if file.mode.append { comm.max(comm.agree(file.size())?) as i64 } else { 0 };
        let hub = Hub::new(comm);
        if comm.size > 1 && file.mode.writes && !file.mode.is_hdf5 {
            let counter = hub.counter(comm);
            file.open.lock_for(comm).expect_news(comm, counter);
        }
        let needs_agreements = comm.size > 1 && hub.connection_for_calls().is_none();
        Ok(Self {
            worker: None,
            has_started: false,
            agreements: needs_agreements.then(|| Agreements::new(comm)),
            file,
            view: FileView::whole(),
            has_written_alone: false,
            position,
            shared_origin: position,
            shared_epoch: 0,
            is_atomic: false,
            hub,
        })
    }

    /// Returns the file for a blocking collective call, once all earlier nonblocking calls have
    /// ended.
    pub fn together(&mut self) -> &File {
        if std::mem::take(&mut self.has_started) {
            // Wait in MPI first: another rank may need this one to make progress in MPI before it
            // can start its own nonblocking calls.
            self.file.comm.barrier();
            self.worker.iter().for_each(Worker::finish);
            self.agreements.iter_mut().for_each(Agreements::finish);
        }
        &self.file
    }

    /// Says whether the close has committed a change. The hub lasts until the file is closed, since
    /// other ranks may still need it.
    pub fn close(mut self, how: Closing) -> Result<bool> {
        self.together();
        drop(self.worker);
        self.file.close(how)
    }

    /// Sets the view, and returns its displacement. A sequential file takes the displacement from
    /// the shared pointer, and any other takes it from `wanted`.
    pub fn set_view(&mut self, wanted: &ViewArguments) -> Result<i64> {
        let File { comm, mode, .. } = *self.together();
        let displacement = match mode.sequential {
            true => self.advance_in_order(0).and_then(|at| self.view.byte_offset(at)),
            false => Ok(wanted.displacement as u64),
        };
        let view = Class::ARGUMENT
            .unless(
                wanted.is_at_shared_pointer == mode.sequential,
                "the displacement must be MPI_DISPLACEMENT_CURRENT for a sequential file, and for no other",
            )
            .and(displacement)
            .and_then(|at| Ok((FileView::new(at as i64, wanted, mode.writes)?, at as i64)));
        let (view, displacement) = comm.agree(view)?;
        // When HDF5 makes its collective calls as independent ones, it relies on a change of view
        // to show each rank what the others wrote. So publish those writes. HDF5 writes its
        // metadata through a view of the whole file, and that need not be published here.
        let must_show = std::mem::take(&mut self.has_written_alone) && !self.view.is_whole();
        if mode.writes && comm.size > 1 && comm.any(must_show) {
            self.file.publish(true)?;
        }
        self.view = view;
        self.position = 0;
        self.set_shared(0);
        Ok(displacement)
    }

    pub fn set_atomic(&mut self, is_atomic: bool) -> Result<()> {
        let comm = self.together().comm;
        let is_same = comm.all_have(is_atomic.into());
        comm.agree(Class::ARGUMENT.unless(is_same, "ranks disagree on atomic mode"))?;
        if is_atomic && !self.is_atomic {
            self.file.publish(true)?;
        }
        self.is_atomic = is_atomic;
        Ok(())
    }

    /// In atomic mode, asking for the size is like reading all of the file.
    pub fn size(&mut self) -> Result<u64> {
        if !self.needs_locks() {
            return self.file.size();
        }
        let file = &self.file;
        self.hub.locked(0..u64::MAX, false, || file.publish(false).and_then(|()| file.size()))
    }

    pub fn seek(&mut self, offset: i64, whence: Whence) -> Result<()> {
        self.unless_sequential()?;
        self.position = self.sought(offset, whence, |handle| Ok(handle.position))?;
        Ok(())
    }

    pub fn seek_shared(&mut self, offset: i64, whence: Whence) -> Result<()> {
        let comm = self.together().comm;
        let is_same = comm.all_have(offset as u64) && comm.all_have(whence as u64);
        let same = Class::ARGUMENT.unless(is_same, "ranks disagree on where to seek");
        comm.agree(self.unless_sequential().and(same))?;
        if let Whence::End = whence {
            self.file.publish(true)?;
        }
        let position = comm.lead(|| self.sought(offset, whence, |handle| handle.advance(0)))?;
        self.set_shared(position);
        Ok(())
    }

    pub fn shared_position(&mut self) -> Result<i64> {
        self.unless_sequential()?;
        self.advance(0)
    }

    /// Reads or writes a buffer, and returns how many of the buffer's bytes were moved.
    pub fn transfer(
        &mut self,
        transfer: Transfer,
        start: StartAt,
        given: BufferArguments,
    ) -> Result<u64> {
        if transfer.together {
            self.together();
        }
        self.has_written_alone |= transfer.writes && !transfer.together;
        let (access, buffer) = match self.prepare(transfer, start, given) {
            Ok((access, buffer)) => (Ok(access), buffer),
            Err(error) => (Err(error), UserBuffer::empty()),
        };
        let moved = match self.needs_locks() {
            true => self.transfer_atomically(transfer, access, &buffer)?,
            false => self.file.transfer(transfer, access, buffer.memory())?,
        };
        if let StartAt::Individual = start {
            self.position += self.view.units(moved);
        }
        Ok(buffer.bytes_in_memory(moved))
    }

    /// Starts a nonblocking collective call, and waits for no other rank to start it.
    pub fn start(
        &mut self,
        writes: bool,
        start: StartAt,
        given: BufferArguments,
    ) -> Result<Completion> {
        self.has_started = true;
        let completion = Completion::default();
        match self.hub.connection_for_calls() {
            Some(connection) => self.start_worker(connection, writes, start, given, &completion)?,
            None => self.make_alone(writes, start, given, &completion)?,
        }
        Ok(completion)
    }

    /// Leaves a call to the worker. If this fails, the worker still tells the other ranks.
    fn start_worker(
        &mut self,
        connection: HubConnection,
        writes: bool,
        start: StartAt,
        given: BufferArguments,
        completion: &Completion,
    ) -> Result<()> {
        if self.worker.is_none() {
            self.worker = Some(Worker::spawn(&self.file, connection));
        }
        let access = self.prepare(Transfer { writes, together: true }, start, given);
        if let (StartAt::Individual, Ok((access, _))) = (start, &access) {
            self.position += self.view.units(access.length);
        }
        let work = match self.needs_locks() {
            // The bytes are moved here, since only this thread can take the locks.
            true => Work::Agree(access.and_then(|(access, buffer)| {
                let alone = Transfer { writes, together: false };
                let moved = self.transfer_atomically(alone, Ok(access), &buffer)?;
                Ok(buffer.bytes_in_memory(moved))
            })),
            false => Work::Move(access),
        };
        let started = match &work {
            Work::Move(Err(error)) | Work::Agree(Err(error)) => Err(error.clone()),
            _ => Ok(()),
        };
        if let Some(worker) = &self.worker {
            worker.start(NonblockingCall { writes, work, completion: completion.clone() });
        }
        started
    }

    /// Makes this rank's part of a call at once. The call ends when MPI has all ranks' outcomes.
    fn make_alone(
        &mut self,
        writes: bool,
        start: StartAt,
        given: BufferArguments,
        completion: &Completion,
    ) -> Result<()> {
        if self.file.comm.size == 1 {
            let moved = self.transfer(Transfer { writes, together: false }, start, given)?;
            completion.set(Ok(moved)).ok();
            return Ok(());
        }
        // As in any collective call, a read sees what others have published, and a write lies under
        // all that is written after the call has ended.
        let moved = self.file.publish(false).and_then(|()| {
            let moved = self.transfer(Transfer { writes, together: false }, start, given)?;
            self.file.publish(false).map(|()| moved)
        });
        if let Err(error) = &moved
            && writes
        {
            note_partial_write(&mut self.file.open.lock(), self.file.open.handle(), error, false);
        }
        if let Some(agreements) = &mut self.agreements {
            agreements.start(moved.clone(), completion.clone());
        }
        moved.map(drop)
    }

    /// Checks a call's arguments, and moves the shared pointer if it starts there.
    fn prepare(
        &mut self,
        transfer: Transfer,
        start: StartAt,
        given: BufferArguments,
    ) -> Result<(ViewAccess, UserBuffer)> {
        let buffer = self.file.permit(transfer.writes).and_then(|()| {
            let buffer = UserBuffer::new(given, self.view.representation)?;
            Ok((self.view.whole_units(buffer.layout.size())?, buffer))
        });
        let (offset, buffer) = match start {
            StartAt::At(offset) => (self.unless_sequential().map(|()| offset)?, buffer?.1),
            StartAt::Individual => (self.unless_sequential().map(|()| self.position)?, buffer?.1),
            StartAt::Shared if transfer.together => {
                let (units, buffer) = self.file.comm.agree(buffer)?;
                (self.advance_in_order(units)?, buffer)
            }
            StartAt::Shared => {
                buffer.and_then(|(units, buffer)| Ok((self.advance(units)?, buffer)))?
            }
        };
        Ok((self.view.access(offset, buffer.layout.clone())?, buffer))
    }

    /// Atomic mode holds among the handles of one open, so it matters only if another can write.
    fn needs_locks(&self) -> bool {
        self.is_atomic && self.file.mode.writes && self.file.comm.size > 1
    }

    /// Each rank moves its bytes alone, under a lock on the range from the first to the last.
    fn transfer_atomically(
        &mut self,
        Transfer { writes, together }: Transfer,
        access: Result<ViewAccess>,
        buffer: &UserBuffer,
    ) -> Result<u64> {
        let file = &self.file;
        let comm = file.comm_for(together);
        let access = comm.agree(access)?;
        let moved = comm.agree(self.hub.locked(access.range(), writes, || {
            file.publish(false)?;
            let moved =
                file.transfer(Transfer { writes, together: false }, Ok(access), buffer.memory())?;
            if writes { file.publish(false).map(|()| moved) } else { Ok(moved) }
        }));
        if let Err(error) = &moved
            && writes
        {
            // Another rank may have written its part, or this one may have lost its lock too soon.
            note_partial_write(&mut file.open.lock(), file.open.handle(), error, true);
        }
        moved
    }

    fn unless_sequential(&self) -> Result<()> {
        let why = "a sequential file can only be read or written at the shared pointer";
        Class::UNSUPPORTED.unless(!self.file.mode.sequential, why)
    }

    fn sought(
        &mut self,
        offset: i64,
        whence: Whence,
        pointer: impl FnOnce(&mut Self) -> Result<i64>,
    ) -> Result<i64> {
        let from = match whence {
            Whence::Start => 0,
            Whence::Pointer => pointer(self)?,
            Whence::End => self.size().map(|size| self.view.end(size))?,
            Whence::Invalid => return Err(Class::ARGUMENT.because("a seek has no such origin")),
        };
        let position = from.checked_add(offset).filter(|position| *position >= 0);
        position.ok_or_else(|| Class::ARGUMENT.because("a seek leaves the view"))
    }

    /// Sets the shared pointer. All ranks must do this in the same collective call, after all have
    /// entered that call.
    fn set_shared(&mut self, position: i64) {
        self.shared_origin = position;
        self.shared_epoch += 1;
    }

    /// Moves the shared pointer, and says where it was.
    fn advance(&mut self, units: u64) -> Result<i64> {
        Ok(self.shared_origin.saturating_add_unsigned(self.hub.advance(self.shared_epoch, units)?))
    }

    /// Collective. Moves the shared pointer for all ranks, and says where this one's part starts.
    fn advance_in_order(&mut self, units: u64) -> Result<i64> {
        let comm = self.file.comm;
        let sum = |all: &[u64]| all.iter().fold(0, |a, b| b.saturating_add(a));
        let all = comm.gather(units);
        let first = comm.lead(|| self.advance(sum(&all)))?;
        Ok(first.saturating_add_unsigned(sum(&all[..comm.rank as usize])))
    }
}
