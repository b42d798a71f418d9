//! Checkpoints in a shared folder. [`sheaf_core::folder`] says what lies where.
//!
//! A file system cannot refuse a writer that has been replaced, so such a writer is made harmless:
//!
//! - Every attempt writes only in a directory of its own, which only its coordinator makes.
//! - In `segments`, every grant writes files of its own, and a manifest names only those of grants
//!   whose results were accepted. Their writers had finished and synced by then.
//! - In `flat`, all grants of an attempt write one new file, in which each offset has only one
//!   possible value. A window has every byte that belongs between its ends, inherited ones too, and
//!   its writer stays between those ends. So a gap there is a hole, and the writer may fill a short
//!   one with zeros.

mod description;
mod flat;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use sheaf_core::folder::{DATA_DIR, attempt_dir, object_path, parse_attempt, parse_object};
use sheaf_core::{AttemptId, ObjectId, SheafError};
use sheaf_net::{FileSystem, Host, InjectedBug, if_present};

/// The data in a folder. It keeps no state, and clones are cheap.
#[derive(Clone)]
pub struct Folder {
    host: Host,
    files: Arc<dyn FileSystem>,
    stripe: u64,
}

impl Folder {
    /// The folder that `host` saves to, if it saves to one.
    pub fn of(host: &Host, stripe: u64) -> Option<Self> {
        host.file_system().map(|files| Self { host: host.clone(), files, stripe })
    }

    /// Makes the directory of an attempt, which the catalog must already have as open.
    pub async fn begin(&self, attempt: AttemptId) -> Result<(), SheafError> {
        let dir = attempt_dir(attempt);
        self.files.ensure_dir(&dir).await.map_err(self.files.error("make", &dir))
    }

    /// Makes the names of all that `attempt` has written durable.
    pub async fn sync_names(&self, attempt: AttemptId) -> Result<(), SheafError> {
        if self.host.has_bug(InjectedBug::UnsyncedNames) {
            return Ok(());
        }
        let sync =
            async |dir: &str| self.files.sync_dir(dir).await.map_err(self.files.error("sync", dir));
        futures::future::try_join(sync(&attempt_dir(attempt)), sync(DATA_DIR)).await.map(drop)
    }

    /// Checks that all `objects` are still there. Sites purge old files, and people make mistakes.
    pub async fn confirm(&self, objects: BTreeSet<ObjectId>) -> Result<(), SheafError> {
        let mut by_attempt = BTreeMap::<_, Vec<_>>::new();
        objects.into_iter().for_each(|it| by_attempt.entry(it.attempt).or_default().push(it));
        for (attempt, wanted) in by_attempt {
            let listed = self.objects(attempt).await?;
            // The listing may be stale, so it can show only that a file is there.
            for path in wanted.into_iter().filter(|it| !listed.contains(it)).map(object_path) {
                self.files.kind(&path).await.map_err(self.files.error("find", &path))?;
            }
        }
        Ok(())
    }

    async fn list(&self, dir: &str) -> Result<Vec<String>, SheafError> {
        let names = if_present(self.files.list(dir).await);
        Ok(names.map_err(self.files.error("list", dir))?.unwrap_or_default())
    }

    /// The attempts that have a directory. Recent changes may not show.
    pub async fn attempts(&self) -> Result<BTreeSet<AttemptId>, SheafError> {
        Ok(self.list(DATA_DIR).await?.iter().filter_map(|name| parse_attempt(name)).collect())
    }

    /// The objects of one attempt. Recent changes may not show.
    pub async fn objects(&self, attempt: AttemptId) -> Result<BTreeSet<ObjectId>, SheafError> {
        let names = self.list(&attempt_dir(attempt)).await?;
        Ok(names.iter().filter_map(|name| parse_object(attempt, name)).collect())
    }

    /// Deletes one object, if it is there.
    pub async fn delete(&self, object: ObjectId) -> Result<(), SheafError> {
        self.remove(&object_path(object)).await
    }

    /// Deletes an attempt's directory. Its writers can create nothing afterwards.
    pub async fn delete_attempt(&self, attempt: AttemptId) -> Result<(), SheafError> {
        let dir = attempt_dir(attempt);
        match self.files.remove_with_files(&dir).await {
            // The listing was stale, or a writer has just created a file. A later round gets that.
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
            removed => removed.map_err(self.files.error("remove", &dir)),
        }
    }

    async fn remove(&self, path: &str) -> Result<(), SheafError> {
        let removed = if_present(self.files.remove(path).await);
        removed.map(drop).map_err(self.files.error("remove", path))
    }
}
