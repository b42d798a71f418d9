//! What a process knows of an open file. All its handles on that file share it.
//!
//! Once a write has been lost, the file can no longer be committed.

use std::sync::Arc;

use sheaf::RankMemory;

use crate::draft::DraftContents;
use crate::error::{Error, Result};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::view::ViewAccess;

pub struct FileState {
    pub contents: DraftContents,
    /// How many bytes this process has written.
    pub declared: u64,
    /// Whether this process has changed the draft since it last synced.
    pub is_unsynced: bool,
    loss: Option<Error>,
}

impl FileState {
    pub fn new(contents: DraftContents, mode: Mode) -> Self {
        Self { contents, declared: 0, is_unsynced: mode.truncate, loss: None }
    }

    /// Fails if any write has been lost.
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
        self.note_loss(published)
    }

    /// Fails if any rank of `comm` has ever lost a write.
    pub fn sync(&mut self, comm: Comm) -> Result<()> {
        comm.agree(self.check())?;
        let synced = self.contents.sync(comm);
        self.note_loss(synced).inspect(|()| self.is_unsynced = false)
    }

    /// As [`Self::sync`], when the first handle is closed.
    pub fn sync_for_close(&mut self, comm: Comm) -> Result<()> {
        comm.agree(self.check())?;
        self.contents.sync_for_close(comm)
    }

    /// Frees the file's buffers. An error in trying to save is kept for the next call on the file.
    pub fn empty(&mut self) {
        let shrunk = self.contents.shrink();
        self.note_loss(shrunk).ok();
    }

    pub fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        self.is_unsynced = true;
        let resized = self.contents.resize(comm, size, only_grows);
        self.note_loss(resized)
    }

    /// Reads or writes. Fails on all ranks of `comm` if any of them has an error as its `access`,
    /// or has lost a write.
    pub fn transfer(
        &mut self,
        comm: Comm,
        writes: bool,
        access: Result<ViewAccess>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let access = comm.agree(self.check().and(access))?;
        if writes {
            self.write(comm, &access, memory)
        } else {
            self.contents.read(comm, &access, memory)
        }
    }

    fn write(
        &mut self,
        comm: Comm,
        access: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        self.declared += access.length;
        self.is_unsynced |= access.length > 0;
        let written = self.contents.write(comm, access, memory);
        self.note_loss(written).map(|()| access.length)
    }

    /// If `result` is an error, the draft can no longer be committed.
    pub fn note_loss(&mut self, result: Result<()>) -> Result<()> {
        result.inspect_err(|error| _ = self.loss.get_or_insert_with(|| error.clone()))
    }
}
