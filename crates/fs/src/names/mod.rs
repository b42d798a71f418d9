//! Directories, and what their names stand for.

pub mod beneath;
pub mod client_cache;
pub mod dates;
pub mod dir_sync;
pub mod flush;
pub mod from_folder;
mod from_search;
pub mod handles;
pub mod marks;
pub mod mount_check;
pub mod no_journal;
pub mod replace;
pub mod users_paths;
pub mod way;

use std::io;

use async_trait::async_trait;
use sheaf_core::SheafError;
use sheaf_core::folder::{FromSight, Stamp};

/// What a name stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    /// A directory.
    Directory,
    /// A regular file, with its length in bytes.
    File(u64),
}

/// The part of a [`FileSystem`](crate::FileSystem) that looks up names, and changes them.
#[async_trait]
pub trait Names: Send + Sync {
    /// A path as a user would write it.
    fn show(&self, path: &str) -> String;
    /// What is at `path`.
    async fn kind(&self, path: &str) -> io::Result<FileKind>;
    /// Succeeds if anything has the name `path`. Unlike [`Self::kind`], this asks no storage target.
    async fn find_name(&self, path: &str) -> io::Result<()>;
    /// Whether `path` is a file that is not executable, or a symbolic link to one.
    async fn is_data_file(&self, path: &str) -> io::Result<bool>;
    /// The path from the folder to the absolute path `whole`, if that is under it.
    async fn path_within(&self, _whole: &str) -> io::Result<Option<String>>;
    /// The names in a directory.
    async fn list(&self, dir: &str) -> io::Result<Vec<String>>;
    /// The names of the directories in a directory. A link to one is not among them.
    async fn list_dirs(&self, dir: &str) -> io::Result<Vec<String>>;
    /// The names of the symbolic links in a directory, if the file system has such things.
    async fn list_links(&self, _dir: &str) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }
    /// Gives another name to all in `dir` that no path can lead to, since its name is not UTF-8.
    async fn rename_unreachable(&self, _dir: &str) -> io::Result<()>;
    /// Makes this client ask its server again about `dir`, the path to it and the names in it. A
    /// listing or lookup there that begins afterwards is at least as new as this call.
    ///
    /// It changes nothing in the folder, and a missing `dir` is no error.
    async fn refresh(&self, dir: &str) -> io::Result<()>;
    /// Whether two names, which must both exist, stand for one file.
    async fn is_same_file(&self, a: &str, b: &str) -> io::Result<bool>;
    /// As [`Self::is_same_file`], for names that may be a user's symbolic links.
    async fn lead_to_one_file(&self, a: &str, b: &str) -> io::Result<bool> {
        self.is_same_file(a, b).await
    }
    /// The stamp of whatever is at `path`.
    async fn stamp(&self, path: &str) -> io::Result<Stamp>;
    /// The handle of a directory, if it has one that is the same for all clients, and that no later one has.
    async fn dir_handle(&self, _dir: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }
    /// Attaches a few bytes to a file, apart from its contents. Not every file system can, and then
    /// this does nothing.
    async fn set_mark(&self, path: &str, mark: Vec<u8>) -> io::Result<()>;
    /// Has the file at `path` count as written in a later second than each of the `earlier` times.
    async fn date_after(&self, path: &str, earlier: Vec<i128>) -> io::Result<()>;
    /// What [`Self::set_mark`] has attached to a file, or else no bytes.
    async fn mark(&self, path: &str) -> io::Result<Vec<u8>>;
    /// As [`Self::set_mark`], for a directory. It fails if there is no room.
    async fn set_dir_mark(&self, _dir: &str, _mark: Vec<u8>) -> io::Result<()>;
    /// As [`Self::mark`], for a directory.
    async fn dir_mark(&self, _dir: &str) -> io::Result<Vec<u8>>;
    /// As [`Self::set_dir_mark`], for a second mark, which is a copy of that of the image in `dir`.
    async fn set_spare_mark(&self, dir: &str, mark: Vec<u8>) -> io::Result<()>;
    /// What [`Self::set_spare_mark`] has attached, or else no bytes.
    async fn spare_mark(&self, dir: &str) -> io::Result<Vec<u8>>;
    /// Fails as a rename of one of Sheaf's own files onto `path` would, or the sync of its
    /// directory. It changes nothing.
    async fn check_replace(&self, path: &str) -> io::Result<()>;
    /// What this process finds at `SHEAF_FROM`. From now on, nothing else passes for that folder.
    async fn look_at_from(&self) -> FromSight;
    /// Fails if the path by which the user has named the folder, or `SHEAF_FROM`, means something else.
    async fn check_meaning(&self) -> Result<(), SheafError> {
        Ok(())
    }
    /// Fails if `SHEAF_FROM`, which has no checkpoint of `file`, is set to what is no run's folder.
    async fn check_from_may_lack(&self, _file: &str) -> io::Result<()> {
        Ok(())
    }
    /// Makes the names that lead to `path` durable, as far as they exist, and those that lead to the
    /// folder itself. They may be new, and whoever has made them need not have synced them.
    async fn sync_way_to(&self, _path: &str) -> io::Result<()>;
    /// Gives a file a second name, which must be new.
    async fn link(&self, from: &str, to: &str) -> io::Result<()>;
    /// Moves a name atomically. A file replaces any file at `to`. A directory replaces only an
    /// empty one, and otherwise fails with `DirectoryNotEmpty`. Two names of one file both stay.
    async fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Makes sure that a rename leaves the [stamp](Self::stamp) of the file at `path` that of the same file.
    async fn settle_identity(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }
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
    /// As [`Self::sync_dir`], for a reader, in `SHEAF_FROM` too. Gives false if only a writer could.
    async fn sync_dir_to_read(&self, dir: &str) -> io::Result<bool>;
}
