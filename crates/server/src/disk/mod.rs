//! One flat folder of files, which is all that the server asks of a file system.

mod error;
mod memory;
mod os;
mod sharing;
mod sync_all;

use std::io;

use bytes::Bytes;

pub(crate) use error::{damage, if_present, is_exhaustion, refused_read, server_error};
pub use memory::{DiskFailure, DiskSnapshot, MemoryDisk};
pub use os::OsDisk;
pub use sharing::Sharing;

/// Calls to the disk at once, each with a thread and a descriptor.
pub(crate) const DISK_DEPTH: usize = 32;

/// A folder. Every call blocks, and looks its file up afresh by name.
///
/// Offsets are multiples of [`Self::alignment`]. Concurrent writes do not overlap.
///
/// Once the folder has been removed or replaced, every call fails with `NotFound`.
pub trait Disk: Send + Sync + 'static {
    /// The unit of reading and writing, in bytes.
    fn alignment(&self) -> u64;

    /// How full the file system is, if it says.
    fn space(&self) -> Option<Space>;

    /// Shows `visit` the name of every file, without holding them all in memory.
    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()>;

    /// Makes an empty file, in place of any that has the name.
    fn create(&self, name: &str) -> io::Result<()>;

    /// Writes into a file that exists, padding `bytes` with zeros to the alignment.
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Adds `bytes` to the end of a file that exists, with no padding. They outlive this process, but need
    /// not have reached the disk, so this is far cheaper than a write.
    fn append(&self, _name: &str, _bytes: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// All that has been appended to a file, up to `most` bytes. A cache may answer.
    fn read_appended(&self, _name: &str, _most: usize) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Gives back the space beyond `length`, if the disk can. What was there may or may not remain.
    fn shorten(&self, _name: &str, _length: u64) -> io::Result<()> {
        Ok(())
    }

    /// Exactly `length` bytes, or `UnexpectedEof`. Bad media gives `InvalidData`. No cache answers.
    fn read(&self, name: &str, offset: u64, length: u64) -> io::Result<Bytes>;

    /// What the file is like now. A cache may answer, also for a disk that has died.
    fn stat(&self, name: &str) -> io::Result<Stat>;

    /// How many of a file's bytes take room. An object with short stripes is mostly holes.
    fn stored_bytes(&self, name: &str) -> io::Result<u64> {
        Ok(self.stat(name)?.length)
    }

    /// Makes the file's bytes and length durable, but not its name.
    ///
    /// After a failure, what was unsynced may be lost although a later call succeeds.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// As [`Self::sync`], for every file in the folder, also one that another program has written.
    fn sync_all_files(&self) -> io::Result<()>;

    /// Gives a file another name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes the file, if there is one.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes every name, and every removal, durable. It fails as [`Self::sync`] does.
    fn sync_folder(&self) -> io::Result<()>;
}

/// How full a file system is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Space {
    /// Its size in bytes.
    pub capacity: u64,
    /// The bytes that can still be written, as `df` shows them.
    pub available: u64,
    /// Who writes to it.
    pub sharing: Sharing,
}

/// What a file is like.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stat {
    /// In bytes.
    pub length: u64,
    /// Changes when the file is written or another takes its place, but not when the media decay.
    pub version: u64,
}
