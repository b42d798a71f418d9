//! The directories in which changes are prepared. [Hints](super::hints) lead to them.
//!
//! Earlier versions kept the work in `.sheaf/files`. No checkpoint depends on that, so it is only freed.

use sheaf_core::folder::{CHANGING_DIR, OLD_WORK_DIR, Ticket, work_dir};
use sheaf_core::{FileName, SheafError};

use super::Folder;
use super::hints::{Hinted, Search};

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

    pub fn of_earlier_version(name: &String) -> Self {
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

impl Folder {
    /// All the directories of work that can be found without a search of the whole folder.
    pub(super) async fn all_work(&self) -> Result<Vec<Work>, SheafError> {
        let hinted = Search::new(self).follow(&self.list(CHANGING_DIR).await?).await?;
        let old = self.list(OLD_WORK_DIR).await?;
        let work = hinted.iter().filter_map(Hinted::file).map(Work::of);
        Ok(work.chain(old.iter().map(Work::of_earlier_version)).collect())
    }
}
