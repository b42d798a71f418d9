//! Finding the directories of work, without searching the folder.
//!
//! A file's work lies beside its checkpoints, and the folder may have millions of directories. So each
//! change leaves a *hint* in `.sheaf/changing`, which holds the name of its file. Nothing but room
//! rests on a hint. Without it, what a dead job has left is freed by the next job that uses the file,
//! or that finds the folder full.
//!
//! Earlier versions kept the work in `.sheaf/files`. No checkpoint depends on that, so it is only freed.

use std::io::ErrorKind;

use sheaf_core::folder::{CHANGING_DIR, OLD_WORK_DIR, Ticket, file_path, hint_path, work_dir};
use sheaf_core::{FileName, SheafError, Status};

use super::objects::for_all;
use super::{Checkpoints, Folder};

/// A directory in which the changes to one file are prepared.
#[derive(Clone)]
pub(super) struct Work {
    pub dir: String,
    /// Its file, unless an earlier version has made it.
    pub file: Option<FileName>,
}

impl Work {
    pub fn of(file: &FileName) -> Self {
        Self { dir: work_dir(file), file: Some(file.clone()) }
    }

    fn of_earlier_version(name: &String) -> Self {
        Self { dir: format!("{OLD_WORK_DIR}/{name}"), file: None }
    }

    /// Whether the run of `ticket` shows its life in this store. Any other would pass for dead.
    pub fn may_judge(&self, ticket: Ticket) -> bool {
        self.file.as_ref().is_none_or(|file| ticket.is_of_same_store(file))
    }

    /// Whether the change of `ticket` was begun here. A copy of `FILE.sheaf` has a copy of the work. Ending
    /// that must record no outcome, since the original may yet commit.
    pub fn is_original(&self, ticket: Ticket) -> bool {
        self.file.as_ref().is_none_or(|file| ticket.is_of_file(file))
    }
}

impl Checkpoints {
    /// Leaves the hint, if it can. The directory of work must exist by now, or a sweep that has just
    /// found none could take the hint away for good.
    pub(super) async fn leave_hint(&self) {
        let Self { folder, file, dir } = self;
        let path = hint_path(file);
        if folder.exists(&path).await == Ok(true) {
            return;
        }
        let name = || file.as_str().into();
        let write =
            || folder.write_for_name(&path, folder.files.write_closed_like(&path, dir, name()));
        let written = folder.write_first(CHANGING_DIR, write).await;
        if written.is_err_and(|error| error.kind() != ErrorKind::AlreadyExists) {
            // An empty one would keep the next change from trying.
            folder.files.remove(&path).await.ok();
        }
    }

    /// Takes the hint away, unless the file has a directory of work.
    pub(super) async fn drop_needless_hint(&self) -> Result<(), SheafError> {
        let Self { folder, file, .. } = self;
        let work = work_dir(file);
        if folder.exists(&work).await? || folder.files.remove(&hint_path(file)).await.is_err() {
            return Ok(());
        }
        // A change may have begun meanwhile, and have found the hint still there.
        if folder.exists(&work).await? {
            self.leave_hint().await;
        }
        Ok(())
    }
}

impl Folder {
    /// All the directories of work that can be found without a search.
    pub(super) async fn all_work(&self) -> Result<Vec<Work>, SheafError> {
        let hints = self.list(CHANGING_DIR).await?;
        self.work_named(hints, self.list(OLD_WORK_DIR).await?).await
    }

    /// A few of [`Self::all_work`], drawn at random.
    pub(super) async fn some_work(&self) -> Result<Vec<Work>, SheafError> {
        let hints = self.some_of(CHANGING_DIR).await?;
        self.work_named(hints, self.some_of(OLD_WORK_DIR).await?).await
    }

    async fn work_named(
        &self,
        hints: Vec<String>,
        old: Vec<String>,
    ) -> Result<Vec<Work>, SheafError> {
        let files = for_all(hints, async |name: String| self.hinted_file(&name).await).await?;
        let hinted = files.iter().flatten().map(Work::of);
        Ok(hinted.chain(old.iter().map(Work::of_earlier_version)).collect())
    }

    /// The file that the hint of this `name` stands for. A hint that is damaged is removed.
    async fn hinted_file(&self, name: &str) -> Result<Option<FileName>, SheafError> {
        let path = format!("{CHANGING_DIR}/{name}");
        let bytes = match self.read_hint(path.clone()).await {
            // Its file is closed to this user too.
            Err(error) if error.status == Status::Denied => return Ok(None),
            Err(error) if matches!(error.status, Status::Corrupt | Status::Invalid) => Vec::new(),
            Ok(None) => return Ok(None),
            read => read?.unwrap_or_default(),
        };
        let named = str::from_utf8(&bytes).ok().and_then(|name| FileName::new(name).ok());
        let file = named.filter(|file| file_path(file).is_ok() && hint_path(file) == path);
        if file.is_none() {
            self.files.remove(&path).await.ok();
        }
        Ok(file)
    }
}
