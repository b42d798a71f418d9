//! The lists of [past calls](sheaf_core::past_calls) in a folder. Each user has lists of his own, since he may not
//! be allowed to replace another's.

use sheaf_core::folder::HISTORY_PREFIX;
use sheaf_core::{SheafError, Status};
use sheaf_fs::if_present;

use super::Folder;

/// With less room than this, all that is left is for saves and their outcomes.
const LEAST_ROOM: u64 = 8 << 20;

fn path_of(user: u32, list: u8) -> String {
    format!("{HISTORY_PREFIX}{user}-{list}")
}

impl Folder {
    /// The bytes of a `list` of this `user`, which has none at first.
    pub async fn history(&self, user: u32, list: u8) -> Result<Vec<u8>, SheafError> {
        let path = path_of(user, list);
        self.refresh(sheaf_fs::parent_dir(&path)).await?;
        let stored = if_present(self.files.read_whole(&path).await);
        Ok(stored.map_err(self.files.error("read", &path))?.unwrap_or_default())
    }

    /// Replaces those with what `change` makes of them. Says whether it has, or has met another writer.
    ///
    /// The draft has one name, so that no more than one is ever left. Whoever makes that may replace the list
    /// that it has read before, if that is still the same. A draft that is in the way `for_good` is a dead job's.
    pub async fn change_history(
        &self,
        (user, list): (u32, u8),
        for_good: bool,
        change: impl FnOnce(&[u8]) -> Vec<u8>,
    ) -> Result<bool, SheafError> {
        let (files, path) = (&self.files, path_of(user, list));
        if files.free_bytes().await.is_some_and(|free| free < LEAST_ROOM) {
            return Err(Status::NoSpace.because("the folder is nearly full"));
        }
        let draft = format!("{path}.new");
        if for_good {
            files.remove(&draft).await.ok();
        }
        let old = self.history(user, list).await?;
        let replace = match files.write_new(&draft, change(&old)).await {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => return Ok(false),
            Ok(()) if self.history(user, list).await.as_ref() != Ok(&old) => Ok(false),
            Ok(()) => files.rename(&draft, &path).await.map(|()| true),
            Err(error) => Err(error),
        };
        if !matches!(replace, Ok(true)) {
            files.remove(&draft).await.ok();
        }
        replace.map_err(files.error("write", &path))
    }
}
