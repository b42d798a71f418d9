//! What stands in for a description that is [late](super::stuck::Late): its [`Outline`], from this process's
//! memory or from the mark of its directory. Lustre keeps no marks unless it is mounted with `user_xattr`.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use sheaf_core::folder::{Description, DirMark, Found, Outline, object_path};
use sheaf_core::{Checkpoint, SheafError, timeouts};

use super::Checkpoints;
use super::ownership::unless_unreadable;

/// For each `FILE.sheaf`, the outlines of the descriptions that this process has read or written. A history
/// can be long, so all but the newest are abridged.
pub(super) type Outlines = Mutex<BTreeMap<String, BTreeMap<Checkpoint, Outline>>>;

impl Checkpoints {
    /// As [`Self::newest`], for a save that inherits nothing. An exact outline may stand in for the description.
    pub async fn newest_to_follow(&self) -> Result<Option<Found>, SheafError> {
        self.newest_by(|number| self.get_or_outline_if(number, Outline::is_exact)).await
    }

    /// As [`Self::newest`], in the manner of [`Self::get_or_outline`].
    pub async fn newest_or_outline(&self) -> Result<Option<Found>, SheafError> {
        self.newest_by(|number| self.get_or_outline(number)).await
    }

    /// As [`Self::get`], for a caller that only asks which checkpoint that is. Any outline tells that.
    pub async fn get_or_outline(&self, number: Checkpoint) -> Result<Option<Found>, SheafError> {
        self.get_or_outline_if(number, |_| true).await
    }

    async fn get_or_outline_if(
        &self,
        number: Checkpoint,
        will_do: fn(&Outline) -> bool,
    ) -> Result<Option<Found>, SheafError> {
        if let Ok(found) = self.get_unless_stuck(number, timeouts::FOLDER_LATE_CALL).await {
            return found;
        }
        match self.outline(number).await?.filter(will_do) {
            Some(outline) => Ok(Some(Found::outlined(number, outline))),
            None => self.get(number).await,
        }
    }

    /// The outline of checkpoint `number`, if this process remembers it or its directory is marked with it.
    pub(super) async fn outline(&self, number: Checkpoint) -> Result<Option<Outline>, SheafError> {
        let dir = self.dir_of(number);
        let remembered = self.with_outlines(|outlines| outlines.get(&number).cloned());
        let marked = unless_unreadable(self.mark_of(number).await)?.outline;
        for outline in remembered.into_iter().chain(marked) {
            // No other checkpoint has this file. Another may have the number by now, or the directory.
            if self.folder.exists(&object_path(&dir, outline.manifest)).await? {
                return Ok(Some(outline));
            }
        }
        Ok(None)
    }

    /// Remembers the outline of the checkpoint that has this `description`.
    pub(super) fn remember(&self, description: &Description) {
        let Some(outline) = Outline::exact(description) else { return };
        let number = description.checkpoint.number;
        self.with_outlines(|outlines| {
            let newest = outlines.keys().next_back().copied().filter(|newest| *newest != number);
            outlines.insert(number, outline);
            if let Some(older) = newest.and_then(|newest| outlines.get_mut(&newest.min(number))) {
                *older = older.clone().abridged();
            }
        });
    }

    /// Forgets the outlines of all checkpoints but those of these `numbers`, which are in order.
    pub(super) fn remember_only(&self, numbers: &[Checkpoint]) {
        if let Some(outlines) = self.folder.stuck.outlines.lock().get_mut(&self.dir) {
            outlines.retain(|number, _| numbers.binary_search(number).is_ok());
        }
    }

    fn with_outlines<T>(&self, work: impl FnOnce(&mut BTreeMap<Checkpoint, Outline>) -> T) -> T {
        work(self.folder.stuck.outlines.lock().entry(self.dir.clone()).or_default())
    }

    pub(super) async fn mark_of(&self, number: Checkpoint) -> Result<DirMark, SheafError> {
        let dir = self.dir_of(number);
        let mark = self.folder.files.dir_mark(&dir).await;
        Ok(DirMark::decode(&mark.map_err(self.folder.cannot("look at", &dir))?, number))
    }
}
