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
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::SheafError;
use sheaf_core::extents::Extents;
use sheaf_core::file_errors::file_error;
use sheaf_core::folder::{FROM_DIR, FromSight, Stamp};
use sheaf_net::Buffer;

/// The programs on this machine that read the files of one directory.
pub trait Readers: Send {
    /// Whether any has finished reading a file whose name has this `ending`, since the watch began.
    fn have_read(self: Box<Self>, ending: &str) -> bool;
}

/// The second half of [`FileSystem::take_rights`].
pub type LateRights = BoxFuture<'static, io::Result<()>>;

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

/// What a name stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    /// A directory.
    Directory,
    /// A regular file, with its length in bytes.
    File(u64),
}

/// The folder. Paths are relative to it, and the empty path is the folder itself.
///
/// Paths under [`FROM_DIR`] lead to the folder that `SHEAF_FROM` names. Every change there fails
/// with `ReadOnlyFilesystem`, a link out of it included. If there is no such folder, nothing is found.
///
/// A call takes as long as the file system does, and may still take effect after it is dropped.
#[async_trait]
pub trait FileSystem: Send + Sync {
    /// A path as a user would write it.
    fn show(&self, path: &str) -> String;
    /// How many files this process could have open at once.
    fn most_open_files(&self) -> usize {
        512
    }
    /// Opens or creates a file.
    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>>;
    /// As [`OpenMode::CreateShared`], for a file that is to replace `model`, and so must be as private.
    async fn create_like(&self, path: &str, _model: &str) -> io::Result<Arc<dyn OpenFile>> {
        self.open(path, OpenMode::CreateShared).await
    }
    /// The rights of the file at `path`, as bytes to compare. `None` if everybody may read it, or there is none.
    async fn private_rights(&self, _path: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }
    /// Closes the new directory `dir` to whoever cannot enter the directory `goal`.
    async fn close_like(&self, _dir: &str, _goal: &str) -> io::Result<()> {
        Ok(())
    }
    /// Creates a file that holds `contents`, syncs it and closes it.
    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// As [`Self::write_new`], for a file that is closed to whoever cannot enter the directory `goal`.
    async fn write_closed_like(
        &self,
        path: &str,
        _goal: &str,
        contents: Vec<u8>,
    ) -> io::Result<()> {
        self.write_new(path, contents).await
    }
    /// Makes the file or the directory at `path` as private as the file `model`, whose bytes it is to hold.
    async fn restrict_like(&self, _path: &str, _model: &str) -> io::Result<()> {
        Ok(())
    }
    /// Gives the file at `path` the rights of `model`, which it is about to replace, as far as this user
    /// can. What this returns is for after the replacement, and passes on a change that came before that.
    /// It may leave another name of `model` beside `path`.
    async fn take_rights(&self, _path: &str, _model: &str) -> io::Result<Option<LateRights>> {
        Ok(None)
    }
    /// As [`Self::write_new`], for a file that is to replace `model`, and so must be as private.
    async fn write_like(&self, path: &str, _model: &str, contents: Vec<u8>) -> io::Result<()> {
        self.write_new(path, contents).await
    }
    /// As [`Self::write_new`] without the sync, so a loss of power may leave the file empty or torn.
    async fn write_unsynced(&self, path: &str, contents: Vec<u8>) -> io::Result<()>;
    /// All the bytes of a small file. One of more than 64 MiB is `InvalidData`.
    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>>;
    /// Makes this machine forget what it has cached of a file, so that the next reads show what is
    /// stored. Pages that have yet to be written stay, and so do those that a program has mapped.
    async fn drop_cached(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }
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
    /// Whether `path` is a file that is not executable, or a symbolic link to one.
    async fn is_data_file(&self, path: &str) -> io::Result<bool> {
        Ok(self.kind(path).await? != FileKind::Directory)
    }
    /// The path from the folder to the absolute path `whole`, if that is under it.
    async fn path_within(&self, _whole: &str) -> io::Result<Option<String>> {
        Ok(None)
    }
    /// The unit in which a file is spread over servers and locked. Writers should not share one.
    async fn stripe(&self, _path: &str) -> io::Result<u64> {
        Ok(1)
    }
    /// The names in a directory.
    async fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    /// The names of the directories in a directory. A link to one is not among them.
    async fn list_dirs(&self, dir: &str) -> io::Result<Vec<String>>;
    /// Gives another name to all in `dir` that no path can lead to, since its name is not UTF-8.
    async fn rename_unreachable(&self, _dir: &str) -> io::Result<()> {
        Ok(())
    }
    /// Makes this client ask its server again about `dir`, the path to it and the names in it. A
    /// listing or lookup there that begins afterwards is at least as new as this call.
    ///
    /// It changes nothing in the folder, and a missing `dir` is no error.
    async fn refresh(&self, dir: &str) -> io::Result<()>;
    /// Whether two names, which must both exist, stand for one file.
    async fn is_same_file(&self, a: &str, b: &str) -> io::Result<bool>;
    /// The stamp of whatever is at `path`.
    async fn stamp(&self, path: &str) -> io::Result<Stamp>;
    /// Begins to watch who reads the files in `dir`, if this machine can.
    async fn watch_readers(&self, _dir: &str) -> Option<Box<dyn Readers>> {
        None
    }
    /// Attaches a few bytes to a file, apart from its contents. Not every file system can, and then
    /// this does nothing.
    async fn set_mark(&self, path: &str, mark: Vec<u8>) -> io::Result<()>;
    /// What [`Self::set_mark`] has attached to a file, or else no bytes.
    async fn mark(&self, path: &str) -> io::Result<Vec<u8>>;
    /// As [`Self::set_mark`], for a directory. It fails if there is no room.
    async fn set_dir_mark(&self, _dir: &str, _mark: Vec<u8>) -> io::Result<()> {
        Ok(())
    }
    /// As [`Self::mark`], for a directory.
    async fn dir_mark(&self, _dir: &str) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }
    /// Fails as a rename of one of Sheaf's own files onto `path` would, or the sync of its
    /// directory. It changes nothing.
    async fn check_replace(&self, path: &str) -> io::Result<()>;
    /// What this process finds at `SHEAF_FROM`. From now on, nothing else passes for that folder.
    async fn look_at_from(&self) -> FromSight {
        FromSight::Unknown
    }
    /// Makes the names that lead to `path` durable, as far as they exist, and those that lead to the
    /// folder itself. They may be new, and whoever has made them need not have synced them.
    async fn sync_way_to(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }
    /// Gives a file a second name, which must be new.
    async fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// Moves a name atomically. A file replaces any file at `to`. A directory replaces only an
    /// empty one, and otherwise fails with `DirectoryNotEmpty`. Two names of one file both stay.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Whether [`Self::exchange`] may work here. If so, no call is ever carried out twice.
    async fn may_exchange(&self) -> io::Result<bool>;
    /// Exchanges two names atomically. Both must exist. It may still fail with `Unsupported`.
    async fn exchange(&self, a: &str, b: &str) -> io::Result<()>;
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
    /// An offset from `from` on, up to which there are only holes. It may be past the file's end.
    async fn skip_holes(&self, from: u64) -> io::Result<u64> {
        Ok(from)
    }
    /// Cuts the file short, or extends it with a hole.
    async fn set_length(&self, length: u64) -> io::Result<()>;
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
