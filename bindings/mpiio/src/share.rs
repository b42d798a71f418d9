//! One process's part in a draft, common to all its handles on that draft.
//!
//! What is pending is saved before anything else is read or written, so a process sees its own
//! writes in order. Once a write has been lost, the draft can no longer be committed.

use std::sync::Arc;

use sheaf::Memory;

use crate::ahead::{Ahead, BLOCK};
use crate::budget::{self, BUDGET};
use crate::contents::Contents;
use crate::error::{Error, Result};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::pending::Pending;
use crate::view::Access;

pub struct Share {
    pub contents: Box<dyn Contents>,
    pending: Pending,
    /// If the file is open for reading only.
    ahead: Option<Ahead>,
    /// How many bytes may be pending. If that is more than the budget, it is outside the budget.
    pub capacity: u64,
    /// How many bytes this process has written.
    pub declared: u64,
    /// Whether this process has changed the draft since it last synced.
    pub is_unsynced: bool,
    loss: Option<Error>,
}

impl Share {
    pub fn new(contents: Box<dyn Contents>, mode: Mode) -> Self {
        Self {
            contents,
            pending: Pending::default(),
            ahead: (!mode.writes).then(Ahead::default),
            capacity: BUDGET,
            declared: 0,
            is_unsynced: mode.truncate,
            loss: None,
        }
    }

    /// Fails if any write has.
    pub fn check(&self) -> Result<()> {
        self.loss.clone().map_or(Ok(()), Err)
    }

    /// The size of the file, as this process knows it.
    pub fn size(&mut self) -> Result<u64> {
        Ok(self.contents.size()?.max(self.pending.end()))
    }

    /// Saves what is pending on all the ranks of `comm`.
    pub fn flush(&mut self, comm: Comm) -> Result<()> {
        if self.contents.as_ordinary().is_some() {
            return Ok(());
        }
        let pending = Arc::new(std::mem::take(&mut self.pending));
        let saved = self.contents.write(comm, &*pending, pending.clone());
        if self.ahead.is_none() {
            budget::release(self.contents.id());
        }
        self.or_lose(saved)
    }

    /// Lets other processes see what the ranks of `comm` have written.
    pub fn publish(&mut self, comm: Comm) -> Result<()> {
        let published = self.flush(comm).and_then(|()| self.contents.publish(comm));
        self.or_lose(published)
    }

    /// Fails if any rank of `comm` has ever lost a write.
    pub fn sync(&mut self, comm: Comm) -> Result<()> {
        comm.agree(self.check())?;
        let synced = self.flush(comm).and_then(|()| self.contents.sync(comm));
        self.or_lose(synced).inspect(|()| self.is_unsynced = false)
    }

    /// Gives up all its memory. A failure to save is kept for the next call on the file.
    pub fn empty(&mut self) {
        self.ahead = self.ahead.take().map(|_| Ahead::default());
        self.flush(Comm::ALONE).ok();
        budget::release(self.contents.id());
    }

    pub fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        self.is_unsynced = true;
        self.flush(comm)?;
        let resized = self.contents.resize(comm, size, only_grows);
        self.or_lose(resized)
    }

    /// Reads or writes, unless any rank of `comm` has no access to make, or has lost a write.
    pub fn transfer(
        &mut self,
        comm: Comm,
        writes: bool,
        access: Result<Access>,
        memory: Arc<dyn Memory>,
    ) -> Result<u64> {
        let access = comm.agree(self.check().and(access))?;
        if writes { self.write(comm, &access, memory) } else { self.read(comm, &access, memory) }
    }

    pub fn read(&mut self, comm: Comm, access: &Access, memory: Arc<dyn Memory>) -> Result<u64> {
        if let Some(file) = self.contents.as_ordinary() {
            return file.read_access(comm, access, &*memory);
        }
        let is_small = comm.size == 1 && access.length < BLOCK;
        let whole = access.spans().next().filter(|(piece, _)| piece.length == access.length);
        if let Some((ahead, span)) = self.ahead.as_mut().zip(whole).filter(|_| is_small) {
            return ahead.read(&mut *self.contents, span, memory);
        }
        self.flush(comm)?;
        self.contents.read(comm, access, memory)
    }

    pub fn write(&mut self, comm: Comm, access: &Access, memory: Arc<dyn Memory>) -> Result<u64> {
        self.declared += access.length;
        self.is_unsynced |= access.length > 0;
        if let Some(file) = self.contents.as_ordinary() {
            let written = file.write_access(comm, access, &*memory);
            self.or_lose(written)?;
        } else if comm.size == 1 && access.length <= self.capacity && self.make_room(access)? {
            self.keep(access, &*memory)?;
        } else {
            self.flush(comm)?;
            let written = self.contents.write(comm, access, memory);
            self.or_lose(written)?;
        }
        Ok(access.length)
    }

    /// Whether the budget has room for a write, if need be after saving what is pending.
    fn make_room(&mut self, access: &Access) -> Result<bool> {
        if self.reserve(access) {
            return Ok(true);
        }
        self.flush(Comm::ALONE)?;
        Ok(self.reserve(access))
    }

    fn reserve(&self, access: &Access) -> bool {
        self.capacity > BUDGET
            || budget::reserve(self.contents.id(), self.pending.footprint() + access.length)
    }

    fn keep(&mut self, access: &Access, memory: &dyn Memory) -> Result<()> {
        for (piece, address) in access.spans() {
            if !self.pending.has_room(piece.length, self.capacity) {
                self.flush(Comm::ALONE)?;
                self.reserve(access);
            }
            memory.read(address, self.pending.add(piece));
        }
        Ok(())
    }

    /// If `result` is an error, the draft can no longer be committed.
    pub fn or_lose(&mut self, result: Result<()>) -> Result<()> {
        result.inspect_err(|error| _ = self.loss.get_or_insert_with(|| error.clone()))
    }
}
