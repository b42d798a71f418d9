//! Questions whose answers decide something, and so must not come from a client's cache.
//!
//! Only `NotFound` says that a name is absent here. After a refresh, a stale handle is an error like
//! any other: taking it for absence would take a rename that has failed for one that was done.

use std::io::{self, ErrorKind};

use sheaf_core::SheafError;
use sheaf_core::folder::OWN_DIR;
use sheaf_fs::parent_dir;
use sheaf_net::InjectedBug;

use super::Folder;

/// Turns the error for a missing name into `None`.
pub fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Whether a client's old idea of some directory on the path would explain `error`.
pub fn may_be_stale(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

/// How often directories are made in a row, if each time they are gone before they hold a file.
pub const TRIES_AGAINST_TIDYING: usize = 4;

/// Repeats a `step` that makes directories, for as long as it finds one of them gone.
///
/// The callers' retries are no substitute. They judge by time, and a process that is held up gives a
/// tidier the best chance, so two such failures would look like a long outage.
pub async fn despite_tidying<F: Future<Output = io::Result<()>>>(
    step: impl Fn() -> F,
) -> io::Result<()> {
    for _ in 1..TRIES_AGAINST_TIDYING {
        if unless_absent(step().await)?.is_some() {
            return Ok(());
        }
    }
    step().await
}

impl Folder {
    pub(super) async fn refresh(&self, dir: &str) -> Result<(), SheafError> {
        if self.host.has_bug(InjectedBug::StaleListing) {
            return Ok(());
        }
        self.files.refresh(dir).await.map_err(self.files.error("look at", dir))
    }

    /// The names in `dir`, or `None` if there is no such directory.
    pub(super) async fn list_if_present(
        &self,
        dir: &str,
    ) -> Result<Option<Vec<String>>, SheafError> {
        self.refresh(dir).await?;
        unless_absent(self.files.list(dir).await).map_err(self.files.error("list", dir))
    }

    /// The names in `dir`. One that is missing has none.
    pub(super) async fn list(&self, dir: &str) -> Result<Vec<String>, SheafError> {
        Ok(self.list_if_present(dir).await?.unwrap_or_default())
    }

    pub(super) async fn exists(&self, path: &str) -> Result<bool, SheafError> {
        self.refresh(parent_dir(path)).await?;
        match unless_absent(self.files.find_name(path).await) {
            // A symbolic link is in the way, or something else that is no directory.
            Err(error) if error.kind() == ErrorKind::InvalidData => Ok(true),
            found => Ok(found.map_err(self.files.error("look at", path))?.is_some()),
        }
    }

    /// The bytes of a file, if there is one.
    pub(super) async fn read(&self, path: &str) -> Result<Option<Vec<u8>>, SheafError> {
        self.refresh(parent_dir(path)).await?;
        unless_absent(self.files.read_whole(path).await).map_err(self.files.error("read", path))
    }

    /// Renames `from`, unless it has gone. Afterwards it has certainly gone, whoever has taken it.
    ///
    /// If another client takes `from` away just then, ceph-fuse never answers a lookup of `to` again.
    /// So where processes race for `from`, each has a `to` of its own, and finds that only in a listing.
    pub(super) async fn rename_once(&self, from: &str, to: &str) -> Result<(), SheafError> {
        // The first try may have been refused from the cache, or its reply may have been lost.
        if self.files.rename(from, to).await.is_ok() || !self.exists(from).await? {
            return Ok(());
        }
        self.refresh(parent_dir(to)).await?;
        match self.files.rename(from, to).await {
            Err(error) if self.exists(from).await? => {
                Err(self.write_error("rename to", to, &error))
            }
            _ => Ok(()),
        }
    }

    /// An error in changing the folder. A name that has vanished meanwhile is no damage to any
    /// checkpoint, and the change may be tried again.
    pub(super) fn write_error(&self, verb: &str, path: &str, error: &io::Error) -> SheafError {
        let SheafError { status, message } =
            sheaf_core::file_errors::file_error(verb, &self.files.show(path), error);
        let status = if may_be_stale(error) { sheaf_core::Status::Unavailable } else { status };
        status.because(message)
    }

    /// As [`Self::write_error`], for use with `map_err`.
    pub(super) fn cannot<'a>(
        &'a self,
        verb: &'a str,
        path: &'a str,
    ) -> impl Fn(io::Error) -> SheafError + 'a {
        move |error| self.write_error(verb, path, &error)
    }

    /// Makes a directory of Sheaf's own, and its missing ancestors. None need survive a power cut.
    pub(super) async fn make_own_dir(&self, dir: &str) -> Result<(), SheafError> {
        let made = match self.files.ensure_dir(dir).await {
            Err(error) if may_be_stale(&error) => despite_tidying(|| self.make_way_to(dir)).await,
            made => made,
        };
        made.map_err(self.cannot("make", dir))
    }

    async fn make_way_to(&self, dir: &str) -> io::Result<()> {
        self.files.refresh(parent_dir(dir)).await?;
        for (end, _) in dir.match_indices('/') {
            self.files.ensure_dir(&dir[..end]).await?;
        }
        self.files.ensure_dir(dir).await
    }

    /// Lets `write` put a file in `dir`, which is made again if it was tidied away while it was empty.
    /// That is not for a directory whose absence tells anybody anything.
    pub(super) async fn write_first<F: Future<Output = io::Result<()>>>(
        &self,
        dir: &str,
        write: impl Fn() -> F,
    ) -> io::Result<()> {
        if unless_absent(write().await)?.is_some() {
            return Ok(());
        }
        despite_tidying(|| async {
            self.make_way_to(dir).await?;
            write().await
        })
        .await
    }

    /// On Lustre a sync makes a file, and so it may need the reserve.
    pub(super) async fn sync_dir(&self, dir: &str) -> Result<(), SheafError> {
        self.with_room_to_remove(|| self.sync_without_reserve(dir)).await
    }

    /// As [`Self::sync_dir`], for a reader, or a change that has yet to commit.
    pub(super) async fn sync_without_reserve(&self, dir: &str) -> Result<(), SheafError> {
        self.files.sync_dir(dir).await.map_err(self.cannot("sync", dir))
    }

    /// As [`Self::sync_dir`], for a directory that `sheaf rm` or a person may have removed meanwhile.
    pub(super) async fn sync_unless_removed(&self, dir: &str) -> Result<(), SheafError> {
        let Err(error) = self.sync_dir(dir).await else { return Ok(()) };
        // While a file system is not mounted, every name seems absent.
        let is_removed =
            !dir.is_empty() && !self.exists(dir).await? && self.exists(OWN_DIR).await?;
        if !is_removed {
            return Err(error);
        }
        // Otherwise a power cut could bring it back, with what has been removed from it.
        Box::pin(self.sync_unless_removed(parent_dir(dir))).await
    }

    /// A Lustre server that restarts may undo a rename that it had yet to commit, and a later sync
    /// succeeds. So a rename is looked at again after its sync, and this is the error for its `path`.
    pub(super) fn undone(&self, path: &str) -> SheafError {
        let path = self.files.show(path);
        let why = format!("the file system has undone the change to {path}; try again");
        sheaf_core::Status::Unavailable.because(why)
    }

    pub(super) async fn remove_tree(&self, dir: &str) -> Result<(), SheafError> {
        self.refresh(dir).await?;
        self.files.remove_tree(dir).await.map_err(self.cannot("remove", dir))
    }
}
