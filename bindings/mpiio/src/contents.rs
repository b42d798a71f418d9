//! The bytes of a file that is open, and not yet committed.
//!
//! A process has one [`FileContents`] for each such file, which all its handles on the file share.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use sheaf::RankMemory;
use sheaf::drafts::{FileName, MemorySpan, RunId};

use crate::budget::BUDGET;
use crate::draft;
use crate::error::{Class, Result};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::view::ViewAccess;

/// What a program has asked to open.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FileAddress {
    /// A file that has the prefix `sheaf:`.
    Stored(FileName),
}

impl FileAddress {
    /// The name in the store, which all ranks must agree on. An ordinary file has none, since ranks
    /// may reach it by different paths.
    pub fn stored(&self) -> Option<&FileName> {
        match self {
            Self::Stored(name) => Some(name),
        }
    }
}

impl fmt::Display for FileAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stored(name) => name.fmt(formatter),
        }
    }
}

/// The runs of one access. Those of a write do not overlap each other.
pub trait AccessRuns: Sync {
    /// Each run with its position in memory, in the order of the view.
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_>;

    /// How many bytes they have.
    fn length(&self) -> u64 {
        self.spans().map(|(piece, _)| piece.length).sum()
    }
}

impl AccessRuns for MemorySpan {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(std::iter::once(*self))
    }
}

impl AccessRuns for ViewAccess {
    fn spans(&self) -> Box<dyn Iterator<Item = MemorySpan> + Send + '_> {
        Box::new(self.spans())
    }

    fn length(&self) -> u64 {
        self.length
    }
}

/// A method that takes a `comm` is collective over it, and fails on all its ranks or on none. The
/// `comm` is either that of a handle on the file, or [`Comm::ALONE`].
///
/// A process always reads what it has written itself.
pub trait FileContents: Send {
    /// A number above zero that is the same on all ranks of this open, and that no other open has.
    fn id(&self) -> RunId;

    /// The size of the file, as far as this process can see.
    fn size(&mut self) -> Result<u64>;

    /// Sets the size or, if the file `only_grows`, the least size. All ranks give the same.
    fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()>;

    /// Writes the runs of `access`, and makes the file as long as that needs. Where the runs of
    /// several ranks overlap, each byte is that of one of them.
    fn write(&mut self, comm: Comm, access: &ViewAccess, memory: Arc<dyn RankMemory>)
    -> Result<()>;

    /// Reads the runs of `access` up to the end of the file, and says how many bytes that was.
    fn read(&mut self, comm: Comm, access: &ViewAccess, memory: Arc<dyn RankMemory>)
    -> Result<u64>;

    /// Lets other processes see what the ranks of `comm` have written, and lets those ranks see
    /// what others have published. It need not be durable. Without this call a read may be stale.
    fn publish(&mut self, comm: Comm) -> Result<()>;

    /// As [`Self::publish`], for `MPI_File_sync`. It does not commit.
    fn sync(&mut self, comm: Comm) -> Result<()>;

    /// As [`Self::sync`], just before a commit, after which nobody reads through this open.
    fn sync_for_close(&mut self, comm: Comm) -> Result<()> {
        self.sync(comm)
    }

    /// Makes the bytes durable, and replaces the file with them at one stroke. The `comm` is that
    /// of the open. Its ranks have just synced, and have written `declared` bytes in all.
    fn commit(&mut self, comm: Comm, declared: u64) -> Result<()>;

    /// Ends the open, and leaves the file as it was before. The `comm` is that of the open.
    fn abandon(&mut self, comm: Comm);

    /// Drops whatever is kept for `comm`, since its handle is being closed. It is not collective.
    fn release(&mut self, _comm: Comm) {}

    /// Whether the bytes are in an ordinary file, which all ranks write directly.
    fn is_ordinary(&self) -> bool {
        false
    }

    /// Sets how many bytes of writes may be buffered, if `wanted`, and says how many may.
    fn capacity(&mut self, wanted: Option<u64>) -> u64 {
        wanted.unwrap_or(BUDGET)
    }

    /// Gives back what it has of the process's [`budget`](crate::budget).
    fn shrink(&mut self) -> Result<()> {
        Ok(())
    }
}

/// Opens a file on all the ranks of `comm`.
pub fn open(comm: Comm, name: &FileAddress, mode: Mode) -> Result<Box<dyn FileContents>> {
    Ok(match name {
        FileAddress::Stored(name) => {
            comm.lead(|| check_no_local_namesake(name, mode))?;
            Box::new(draft::DraftContents::open(comm, name, mode)?)
        }
    })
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

/// Removes a file, with all its checkpoints.
pub fn delete(name: &FileAddress) -> Result<()> {
    match name {
        FileAddress::Stored(name) => draft::delete(name),
    }
}
