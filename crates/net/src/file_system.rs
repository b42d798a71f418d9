//! A folder that all the nodes of a job see, on whatever file system the site has.
//!
//! Sheaf asks only for what every such file system gives:
//!
//! - A change to a directory is atomic, and is decided by the file system's server. So `link` fails
//!   if its target exists or its source has been removed, and `rename` fails if its source is gone.
//! - A file that was synced and closed before it is first opened elsewhere is read as it was written.
//!
//! It does not ask for more. Listings and lookups may come from a stale cache, and a change that
//! reports failure may have been made.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::extents::Extents;
use sheaf_core::{SheafError, Status};

use crate::Buffer;

/// How a file is opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    /// For reading.
    Read,
    /// For writing. The file must exist.
    Write,
    /// For writing by this process alone. The file must not exist.
    Create,
    /// As `Create`, for a file that many nodes will write at once.
    CreateShared,
}

/// What a name stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    /// A directory.
    Directory,
    /// Anything else, with its length in bytes.
    File(u64),
}

/// The folder. Paths are relative to it, and the empty path is the folder itself.
///
/// A call takes as long as the file system does, and may still take effect after it is dropped.
#[async_trait]
pub trait FileSystem: Send + Sync {
    /// A path as a user would write it.
    fn show(&self, path: &str) -> String;
    /// Opens or creates a file.
    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>>;
    /// Creates a file that holds `contents`, syncs it and closes it.
    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// All the bytes of a file.
    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>>;
    /// As [`Self::write_new`], for a file that no other user can read.
    async fn write_private(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        self.write_new(path, contents).await
    }
    /// As [`Self::read_whole`], unless another user could have made or read the file.
    async fn read_private(&self, path: &str) -> io::Result<Vec<u8>> {
        self.read_whole(path).await
    }
    /// What is at `path`.
    async fn kind(&self, path: &str) -> io::Result<FileKind>;
    /// The unit in which a file is spread over servers and locked. Writers should not share one.
    async fn stripe(&self, _path: &str) -> io::Result<u64> {
        Ok(1)
    }
    /// The names in a directory.
    async fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    /// Gives a file a second name, which must be new.
    async fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// Moves a name, and replaces any file at `to` atomically.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file's name.
    async fn remove(&self, path: &str) -> io::Result<()>;
    /// Makes a directory, whose parent must exist.
    async fn make_dir(&self, dir: &str) -> io::Result<()>;
    /// Removes a directory, which must be empty.
    async fn remove_dir(&self, dir: &str) -> io::Result<()>;
    /// Makes the names in a directory durable.
    async fn sync_dir(&self, dir: &str) -> io::Result<()>;
}

/// An open file. It stays the same file, whatever becomes of its names.
#[async_trait]
pub trait OpenFile: Send + Sync {
    /// Writes `bytes`, which lie back to back, to their `places`. The gaps between those must
    /// be holes that nobody writes, since short ones may be filled with zeros. No byte before the
    /// first place or after the last is touched.
    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()>;
    /// Fills `buffer` from `places`, or fails with `UnexpectedEof`.
    async fn read(&self, places: Extents, buffer: Buffer) -> io::Result<Buffer>;
    /// Cuts the file short, or extends it with a hole.
    async fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes what was written through this handle durable. It must not be retried after a failure.
    async fn sync(&self) -> io::Result<()>;
}

/// The directory that `path` is in.
pub fn parent_dir(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// Turns the error for a missing name into `None`. NFS may report such a name as a stale handle.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotFound, StaleNetworkFileHandle};
    match result {
        Err(error) if matches!(error.kind(), NotFound | StaleNetworkFileHandle) => Ok(None),
        other => other.map(Some),
    }
}

/// Whether `error` says that the file system, or the user's quota, is full.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// What a caller is told when Sheaf could not `verb` the file that is shown as `path`.
pub fn file_error(verb: &str, path: &str, error: &io::Error) -> SheafError {
    use io::ErrorKind::*;
    let (status, advice) = match error.kind() {
        StorageFull | QuotaExceeded => (Status::NoSpace, ""),
        FileTooLarge => (Status::NoSpace, "; this file system cannot hold so large a file"),
        PermissionDenied | ReadOnlyFilesystem => (Status::Denied, ""),
        Unsupported => {
            (Status::Invalid, "; SHEAF_STORE must be on one file system with hard links")
        }
        NotADirectory | IsADirectory | InvalidFilename => (Status::Invalid, ""),
        NotFound | UnexpectedEof => (Status::Corrupt, ""),
        _ => (Status::Unavailable, ""),
    };
    status.because(format!("cannot {verb} {path}: {error}{advice}"))
}

/// What a caller is told when the folder itself, which is shown as `path`, cannot be looked at.
pub fn folder_error(path: &str, error: &io::Error) -> SheafError {
    match error.kind() {
        io::ErrorKind::NotFound => Status::Invalid.because(format!(
            "SHEAF_STORE names {path}, which does not exist; make it first, where all nodes see it"
        )),
        _ => file_error("use the folder", path, error),
    }
}

impl dyn FileSystem {
    /// As [`file_error`], for use with `map_err`.
    pub fn error<'a>(
        &'a self,
        verb: &'a str,
        path: &'a str,
    ) -> impl Fn(io::Error) -> SheafError + 'a {
        move |error| file_error(verb, &self.show(path), &error)
    }

    /// Makes `dir` and its missing ancestors, and makes all their names durable.
    pub async fn make_dirs(&self, dir: &str) -> io::Result<()> {
        let ends = dir.match_indices('/').map(|(end, _)| end).chain([dir.len()]);
        for ancestor in ends.map(|end| &dir[..end]).filter(|ancestor| !ancestor.is_empty()) {
            self.ensure_dir(ancestor).await?;
            self.sync_dir(parent_dir(ancestor)).await?;
        }
        Ok(())
    }

    /// Makes a directory, unless the name exists.
    pub async fn ensure_dir(&self, dir: &str) -> io::Result<()> {
        match self.make_dir(dir).await {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result,
        }
    }

    /// Removes the files in `dir`, and then `dir` itself. It is no error if it is gone already.
    pub async fn remove_with_files(&self, dir: &str) -> io::Result<()> {
        match self.remove_listed(dir).await {
            // The listing was stale, and the next may not be.
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {
                self.remove_listed(dir).await
            }
            result => result,
        }
    }

    async fn remove_listed(&self, dir: &str) -> io::Result<()> {
        /// Freeing a large file is slow, and a parallel file system can free many at once.
        const AT_ONCE: usize = 8;
        let remove = async |name: String| if_present(self.remove(&format!("{dir}/{name}")).await);
        let names = if_present(self.list(dir).await)?.unwrap_or_default();
        for batch in names.chunks(AT_ONCE) {
            futures::future::try_join_all(batch.iter().cloned().map(remove)).await?;
        }
        if_present(self.remove_dir(dir).await).map(drop)
    }
}
