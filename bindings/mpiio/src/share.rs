//! One process's part in an open file, common to all its handles on that file.
//!
//! Once a write has been lost, the file can no longer be committed.

use std::sync::Arc;

use sheaf::RankMemory;

use crate::contents::Contents;
use crate::error::{Error, Result};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::view::Access;

pub struct Share {
    pub contents: Box<dyn Contents>,
    /// How many bytes this process has written.
    pub declared: u64,
    /// Whether this process has changed the draft since it last synced.
    pub is_unsynced: bool,
    loss: Option<Error>,
}

impl Share {
    pub fn new(contents: Box<dyn Contents>, mode: Mode) -> Self {
        Self { contents, declared: 0, is_unsynced: mode.truncate, loss: None }
    }

    /// Fails if any write has.
    pub fn check(&self) -> Result<()> {
        self.loss.clone().map_or(Ok(()), Err)
    }

    /// The size of the file, as this process knows it.
    pub fn size(&mut self) -> Result<u64> {
        self.contents.size()
    }

    /// Lets other processes see what the ranks of `comm` have written.
    pub fn publish(&mut self, comm: Comm) -> Result<()> {
        let published = self.contents.publish(comm);
        self.or_lose(published)
    }

    /// Fails if any rank of `comm` has ever lost a write.
    pub fn sync(&mut self, comm: Comm) -> Result<()> {
        comm.agree(self.check())?;
        let synced = self.contents.sync(comm);
        self.or_lose(synced).inspect(|()| self.is_unsynced = false)
    }

    /// As [`Self::sync`], when the first handle is closed.
    pub fn sync_for_close(&mut self, comm: Comm) -> Result<()> {
        comm.agree(self.check())?;
        self.contents.sync_for_close(comm)
    }

    /// Gives up all its memory. A failure to save is kept for the next call on the file.
    pub fn empty(&mut self) {
        let shrunk = self.contents.shrink();
        self.or_lose(shrunk).ok();
    }

    pub fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        self.is_unsynced = true;
        let resized = self.contents.resize(comm, size, only_grows);
        self.or_lose(resized)
    }

    /// Reads or writes, unless any rank of `comm` has no access to make, or has lost a write.
    pub fn transfer(
        &mut self,
        comm: Comm,
        writes: bool,
        access: Result<Access>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let access = comm.agree(self.check().and(access))?;
        if writes {
            self.write(comm, &access, memory)
        } else {
            self.contents.read(comm, &access, memory)
        }
    }

    fn write(&mut self, comm: Comm, access: &Access, memory: Arc<dyn RankMemory>) -> Result<u64> {
        self.declared += access.length;
        self.is_unsynced |= access.length > 0;
        let written = self.contents.write(comm, access, memory);
        self.or_lose(written).map(|()| access.length)
    }

    /// If `result` is an error, the draft can no longer be committed.
    pub fn or_lose(&mut self, result: Result<()>) -> Result<()> {
        result.inspect_err(|error| _ = self.loss.get_or_insert_with(|| error.clone()))
    }
}
