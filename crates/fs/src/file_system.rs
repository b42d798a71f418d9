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
//!
//! Whoever may write the folder can plant anything in it. So no symbolic link below it is followed,
//! and a link, a FIFO or a device in the place of a file is an error of the kind `InvalidData`.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::ByteRange;
use sheaf_core::SheafError;
use sheaf_core::extents::Extents;
use sheaf_core::file_errors::file_error;
use sheaf_core::folder::FROM_DIR;
use sheaf_net::Buffer;

use crate::{Data, Names, Rights};

/// The folder. Paths are relative to it, and the empty path is the folder itself.
///
/// Paths under [`FROM_DIR`] lead to the folder that `SHEAF_FROM` names. Every change there fails
/// with `ReadOnlyFilesystem`, a link out of it included. If there is no such folder, nothing is found.
///
/// A call takes as long as the file system does, and may still take effect after it is dropped.
///
/// No method has a default, so that the simulator must model each, or say why it need not.
pub trait FileSystem: Data + Names + Rights {}

impl<T: Data + Names + Rights> FileSystem for T {}

/// An open file. It stays the same file, whatever becomes of its names.
#[async_trait]
pub trait OpenFile: Send + Sync {
    /// Writes `bytes`, which lie back to back, to their `places`. The gaps between those must
    /// be holes that nobody writes, since short ones may be filled with zeros. No byte before the
    /// first place or after the last is touched.
    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()>;
    /// As [`Self::write`] at one `offset`, for a file that may be stuck for good. If this is dropped, the
    /// memory of `bytes` is free at once and the process can end. The file may then get any bytes at all
    /// in their place, at any time, so the caller must never use the file again.
    async fn write_or_abandon(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        let place = sheaf_core::ByteRange::at(offset, bytes.len() as u64);
        self.write([place].into_iter().collect(), bytes).await
    }
    /// Fills `buffer` from `places`, or fails with `UnexpectedEof`.
    async fn read(&self, places: Extents, buffer: Buffer) -> io::Result<Buffer>;
    /// Whether a large transfer waits for a device. Otherwise it is a copy, made by the caller's core.
    fn bypasses_cache(&self) -> bool {
        false
    }
    /// Whether it is kept in this machine's memory, so that no read of it waits.
    fn is_in_memory(&self) -> bool {
        false
    }
    /// Says that a [crowd](crate::CROWD) on this machine is writing it. That only affects speed.
    fn expect_crowd(&self) {}
    /// An offset from `from` on, up to which there are only holes. It may be past the file's end.
    async fn skip_holes(&self, from: u64) -> io::Result<u64> {
        Ok(from)
    }
    /// Cuts the file short, or extends it with a hole.
    async fn set_length(&self, length: u64) -> io::Result<()>;
    /// Gives back the room of a `place` that nobody will read or write again, if the file system can.
    async fn free(&self, _place: ByteRange) {}
    /// Makes what was written through this handle durable. It must not be retried after a failure.
    ///
    /// A file that was opened with `Write` or `CreateShared` has other writers, and this fails if one
    /// of their calls has: see [`SharedWrites`](crate::SharedWrites).
    async fn sync(&self) -> io::Result<()>;
    /// As [`Self::sync`], for a file that may be stuck for good. If this is dropped, the process can end.
    async fn sync_or_abandon(&self) -> io::Result<()> {
        self.sync().await
    }
    /// Closes the file, as dropping it does, and gives the error of that. Nothing else may follow.
    async fn close(&self) -> io::Result<()>;
}

/// The directory that `path` is in.
pub fn parent_dir(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(parent, _)| parent)
}

/// The path of `name` in `dir`, which may be the folder itself.
pub fn path_in(dir: &str, name: &str) -> String {
    if dir.is_empty() { name.to_owned() } else { format!("{dir}/{name}") }
}

/// The rest of `path`, if it leads into the folder that `SHEAF_FROM` names.
pub fn within_from(path: &str) -> Option<&str> {
    let rest = path.strip_prefix(FROM_DIR)?;
    if rest.is_empty() { Some(rest) } else { rest.strip_prefix('/') }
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

/// Whether `error` is one by which file systems report that they have lost some of a file.
pub fn may_be_bad_medium(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EUCLEAN | libc::EBADMSG))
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

    /// Removes `dir` and all that is in it, and follows no link. It is no error if it is gone already.
    pub async fn remove_tree(&self, dir: &str) -> io::Result<()> {
        match self.remove_listed(dir).await {
            // The listing was stale, or somebody has added a name since, or one that is not UTF-8.
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => {
                self.refresh(dir).await?;
                if_present(self.rename_unreachable(dir).await)?;
                self.remove_listed(dir).await
            }
            result => result,
        }
    }

    async fn remove_listed(&self, dir: &str) -> io::Result<()> {
        use io::ErrorKind::{InvalidData, IsADirectory, NotADirectory};
        /// Freeing a large file is slow, and a parallel file system can free many at once.
        const AT_ONCE: usize = 8;

        let names = match if_present(self.list(dir).await) {
            // A file or a link has the directory's name.
            Err(error) if matches!(error.kind(), InvalidData | NotADirectory) => {
                return if_present(self.remove(dir).await).map(drop);
            }
            listed => listed?.unwrap_or_default(),
        };
        // Nearly every name is a file, so trying costs less than asking first.
        let remove_unless_dir = |name: String| async move {
            let path = format!("{dir}/{name}");
            match if_present(self.remove(&path).await) {
                Err(error) if error.kind() == IsADirectory => Ok(Some(path)),
                removed => removed.map(|_| None),
            }
        };
        let removals = stream::iter(names).map(remove_unless_dir).buffer_unordered(AT_ONCE);
        let subdirs: Vec<_> = removals.try_collect().await?;
        for subdir in subdirs.into_iter().flatten() {
            self.remove_subtree(&subdir).await?;
        }
        if_present(self.remove_dir(dir).await).map(drop)
    }

    /// A future that contains itself must be boxed.
    fn remove_subtree<'a>(&'a self, dir: &'a str) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(self.remove_tree(dir))
    }
}
