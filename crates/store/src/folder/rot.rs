//! Remembering the rot that a job has met, so that it does not push out an older checkpoint.
//!
//! A commit can see that a file is missing or cut short, but only reading shows rot. So a job that has
//! met some leaves an empty file `.sheaf/damaged/FILE@NUMBER@ATTEMPT`, with a digest for `FILE`.
//! So does one that finds a flat image to have been edited.
//! No read depends on such a note. If it is wrong, an older checkpoint is kept for longer.

use sheaf_core::folder::{Condition, DAMAGED_DIR, Description, Found};
use sheaf_core::folder::{damage_note, parse_damage_note};
use sheaf_core::{AttemptId, Checkpoint, SheafError, Status};

use super::Checkpoints;
use super::checkpoints::objects_named_in;
use super::objects::for_all;

/// The checkpoints of one file in which jobs have met rot.
pub(super) type Rotten = [(Checkpoint, AttemptId)];

impl Checkpoints {
    /// Notes the `damage` that a job has met in checkpoint `number`, and in all the others that hold
    /// the file which it names.
    pub async fn note_rot(
        &self,
        number: Checkpoint,
        damage: &SheafError,
    ) -> Result<(), SheafError> {
        // A commit sees any other damage for itself, and sees when it has been mended.
        if !matches!(self.condition(number).await?, Condition::Whole(_)) {
            return Ok(());
        }
        let is_damaged = async |description: Description| {
            let is_held = |object| description.objects.contains_key(&object);
            description.checkpoint.number == number || objects_named_in(damage).any(is_held)
        };
        self.note_each(is_damaged).await
    }

    /// Notes the `damage` that a job has met through its draft in `dir`, in all the checkpoints that
    /// hold the file which it names.
    pub async fn note_rot_in_draft(
        &self,
        dir: &str,
        damage: &SheafError,
    ) -> Result<(), SheafError> {
        let Some(object) = objects_named_in(damage).next() else { return Ok(()) };
        let is_damaged = async |description: Description| {
            let Some(held) = description.objects.get_key_value(&object) else { return false };
            // If only the draft's link has gone, no checkpoint is damaged. And a commit sees for itself
            // that a file is missing or cut short.
            self.folder.check_lengths(dir, [held]).await.is_ok()
        };
        self.note_each(is_damaged).await
    }

    async fn note_each<F: Future<Output = bool>>(
        &self,
        is_damaged: impl Fn(Description) -> F,
    ) -> Result<(), SheafError> {
        let note_if_damaged = async |number: Checkpoint| {
            let Some(Found { description: Ok(description), .. }) = self.get(number).await? else {
                return Ok(());
            };
            let path = damage_note(&self.file, number, description.checkpoint.attempt);
            if !is_damaged(description).await {
                return Ok(());
            }
            let write = || self.folder.write_note(&path);
            let written = self.folder.write_first(DAMAGED_DIR, write).await;
            written.map_err(self.folder.cannot("write", &path))
        };
        // One that is closed to this user must not keep the rest from being noted.
        let try_each = async |number| Ok(note_if_damaged(number).await);
        for_all(self.numbers().await?, try_each).await?.into_iter().collect()
    }

    /// What [`Self::note_rot`] has noted. Some of them may have gone since.
    pub(super) async fn rotten(&self) -> Result<Vec<(Checkpoint, AttemptId)>, SheafError> {
        let names = match self.folder.list(DAMAGED_DIR).await {
            // What another user has closed or planted would stop all expiry for good.
            Err(why)
                if matches!(why.status, Status::Denied | Status::Corrupt | Status::Invalid) =>
            {
                Vec::new()
            }
            names => names?,
        };
        Ok(Vec::from_iter(names.iter().filter_map(|name| parse_damage_note(&self.file, name))))
    }

    /// As [`Self::condition`], but one of the `rotten` is not whole.
    pub(super) async fn condition_given(
        &self,
        number: Checkpoint,
        rotten: &Rotten,
    ) -> Result<Condition, SheafError> {
        // Its number may have been used again.
        if rotten.iter().any(|(noted, _)| *noted == number)
            && let Some(Found { description: Ok(description), .. }) = self.get(number).await?
            && rotten.contains(&(number, description.checkpoint.attempt))
        {
            return Ok(Condition::Incomplete);
        }
        self.condition(number).await
    }

    /// Removes the notes for those of the `rotten` that are not among the `numbers` any more.
    pub(super) async fn forget_rot(&self, rotten: &Rotten, numbers: &[Checkpoint]) {
        for &(number, attempt) in rotten.iter().filter(|(noted, _)| !numbers.contains(noted)) {
            self.folder.files.remove(&damage_note(&self.file, number, attempt)).await.ok();
        }
    }
}
