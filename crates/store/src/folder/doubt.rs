//! Keeping a checkpoint that is in doubt from pushing out an older one.
//!
//! A checkpoint does not count towards `keep` if:
//!
//! | | which a commit sees by |
//! | --- | --- |
//! | a file of it is missing or cut short | the lengths |
//! | its flat image may have been edited | the time of the last write, which is no longer that in its mark |
//! | a job or `sheaf verify` has met rot in it | the empty file `.sheaf/damaged/HASH@NUMBER@ATTEMPT` |
//!
//! No read depends on any of this. If a doubt is wrong, an older checkpoint is kept for longer.

use sheaf_core::folder::{Condition, DAMAGED_DIR, Description, Format, Found, OWN_DIR};
use sheaf_core::folder::{damage_note, parse_damage_note};
use sheaf_core::{AttemptId, Checkpoint, SheafError, Status};

use super::change::Change;
use super::checkpoints::objects_named_in;
use super::objects::for_all;
use super::{Checkpoints, Save};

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

    /// As [`Self::note_rot`], for a command that only looks.
    pub async fn note_rot_as_onlooker(
        &self,
        number: Checkpoint,
        damage: &SheafError,
    ) -> Result<(), SheafError> {
        // Whoever makes `.sheaf` in a sticky folder is the only one who can save there.
        let is_sticky = self.folder.stamp("").await?.is_some_and(|top| top.is_sticky);
        if is_sticky && !self.folder.exists(OWN_DIR).await? {
            return Err(Status::Denied.because("the folder is sticky, and has no .sheaf"));
        }
        self.note_rot(number, damage).await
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

    /// Removes the notes for those of the `rotten` that are not among the `numbers` any more.
    pub(super) async fn forget_rot(&self, rotten: &Rotten, numbers: &[Checkpoint]) {
        for &(number, attempt) in rotten.iter().filter(|(noted, _)| !numbers.contains(noted)) {
            self.folder.files.remove(&damage_note(&self.file, number, attempt)).await.ok();
        }
    }
}

impl Change {
    /// As [`Checkpoints::condition`], but one that is in doubt is not whole.
    pub(super) async fn condition_given(
        &self,
        number: Checkpoint,
        rotten: &Rotten,
    ) -> Result<Condition, SheafError> {
        let Some(Found { description: Ok(description), .. }) = self.checkpoints.get(number).await?
        else {
            return Ok(Condition::Unknown);
        };
        // Its number may have been used again since a note was left.
        let is_noted = rotten.contains(&(number, description.checkpoint.attempt));
        if is_noted || self.may_be_edited(&description).await? {
            return Ok(Condition::Incomplete);
        }
        self.checkpoints.condition_of(&description).await
    }

    /// Whether a checkpoint has a flat image, and nothing shows that to be as it was saved.
    async fn may_be_edited(&self, description: &Description) -> Result<bool, SheafError> {
        if description.policy.format != Format::Flat {
            return Ok(false);
        }
        let image = self.image_of(description.checkpoint.number, description.checkpoint.attempt);
        let Some(stamp) = self.folder.stamp(&image).await? else { return Ok(true) };
        if self.compared.lock().is_some_and(|compared| compared.is_same_version(stamp)) {
            return Ok(false);
        }
        Ok(!self.is_as_marked(stamp, &image).await?)
    }
}

impl Save {
    /// Reads the image of the base, if that is in doubt and the `next` checkpoint could make one expire.
    ///
    /// `touch` and `cp -r` change the time of every image. A folder that has room for only one more
    /// checkpoint than it keeps would otherwise be full after the next save, and stay so.
    pub(super) async fn clear_base_of_doubt(&self, next: &Description) -> Result<(), SheafError> {
        let change = &self.change;
        let keep = next.policy.keep.get() as usize;
        let matters = next.policy.format == Format::Flat && keep > 1;
        let Some((number, _)) = self.base.filter(|_| matters) else { return Ok(()) };
        let Some(Found { description: Ok(base), .. }) = change.checkpoints.get(number).await?
        else {
            return Ok(());
        };
        if change.may_be_edited(&base).await? && change.checkpoints.numbers().await?.len() >= keep {
            change.check_unedited(&base.checkpoint).await?;
        }
        Ok(())
    }
}
