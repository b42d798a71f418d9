//! The bytes in files.

pub mod checked_file;
pub mod crowded;
pub mod file_io;
pub mod layout;
pub mod leases;
pub mod readers;
pub mod shared_writes;
pub mod write_turn;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use sheaf_core::ByteRange;

use crate::OpenFile;

/// The programs on this machine that read the files of one directory.
pub trait Readers: Send {
    /// Whether any has finished reading a file whose name has this `ending`, since the watch began.
    fn have_read(self: Box<Self>, ending: &str) -> bool;
}

/// How a file is opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    /// For reading.
    Read,
    /// For writing. The file must exist, and have no other name.
    Write,
    /// For writing by this process alone. The file must not exist.
    Create,
    /// As `Create`, for a file that many nodes will write at once.
    CreateShared,
}

/// The part of a [`FileSystem`](crate::FileSystem) that reads and writes files.
#[async_trait]
pub trait Data: Send + Sync {
    /// How many files this process could have open at once.
    fn most_open_files(&self) -> usize;
    /// Opens or creates a file.
    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>>;
    /// Creates a file that holds `contents`, syncs it and closes it.
    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// As [`Self::write_new`] without the sync, so a loss of power may leave the file empty or torn.
    async fn write_unsynced(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// All the bytes of a small file. One of more than 64 MiB is `InvalidData`.
    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>>;
    /// Makes this machine forget what it has cached of a file, so that the next reads show what is
    /// stored. Pages that have yet to be written stay, and so do those that a program has mapped.
    async fn drop_cached(&self, _path: &str) -> io::Result<()>;
    /// The unit in which a file is spread over servers and locked. Writers should not share one.
    async fn stripe(&self, _path: &str) -> io::Result<u64>;
    /// How many more bytes the folder's file system has room for, if it says. A quota may allow fewer.
    async fn free_bytes(&self) -> Option<u64> {
        None
    }
    /// Whether files in `dir` may be able to share blocks, as on XFS and Btrfs.
    async fn may_clone(&self, _dir: &str) -> bool {
        false
    }
    /// Makes a `range` of the file `to`, which may be opened with [`OpenMode::Write`], share the blocks of
    /// that range of `from`. The range is of whole blocks. Any sync of `to` makes this durable.
    async fn clone_range(&self, _from: &str, _to: &str, _range: ByteRange) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Begins to watch who reads the files in `dir`, if this machine can.
    async fn watch_readers(&self, _dir: &str) -> Option<Box<dyn Readers>>;
}
