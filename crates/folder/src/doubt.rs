//! Keeping a checkpoint that is in doubt from pushing out an older one.
//!
//! A checkpoint does not count towards `keep` if:
//!
//! | | which a commit sees by |
//! | --- | --- |
//! | a file of it is missing or cut short | the lengths |
//! | a file of it is on a stuck storage target | its silence |
//! | its flat image may have been edited | the time of the last write, which is no longer that in its mark |
//! | a job or `sheaf verify` has met rot in it, or a file that is [unreadable](super::bad_medium) | a note in its directory |
//!
//! Whoever may not write there leaves his note beside that directory, which outlasts `.sheaf`, and in
//! `.sheaf/damaged`, which needs no right to the file and which earlier versions read.
//!
//! No read depends on any of this. If a doubt is wrong, an older checkpoint is kept for longer.
//!
//! `touch`, `cp -r` and `rsync -a` put every image in doubt, and a job script may do that before each
//! job. So such an image is read once another could expire for its sake, and is marked if it is whole.

use std::io::ErrorKind;
use std::time::Duration;

use futures::future::join;
use sheaf_core::folder::{Condition, DAMAGED_DIR, Description, Format, Found, OWN_DIR, Stamp};
use sheaf_core::folder::{damage_note, outer_rot_note, parse_damage_note, rot_note};
use sheaf_core::records::{KeptCheckpoint, Numbers};
use sheaf_core::timeouts::FOLDER_SLOWEST_LOOK;
use sheaf_core::{AttemptId, Checkpoint, FileName, SheafError, Status};

use super::change::Change;
use super::checkpoints::{objects_named_in, twice_if_denied};
use super::objects::for_all;
use super::ownership::unless_unreadable;
use super::pins::without_pinned;
use super::{Checkpoints, Save};

/// A save reads at most so many images for each checkpoint that may then expire.
const READS_FOR_AN_EXPIRY: usize = 8;

/// The checkpoints of one file in which jobs have met rot.
pub(super) type Rotten = [(Checkpoint, AttemptId)];

/// Tells the user `why` the damage in a checkpoint of `file` could not be noted.
pub fn warn_of_unnoted_rot(file: &FileName, why: &SheafError) {
    tracing::warn!("a damaged checkpoint of {file} may still count as kept: {why}");
}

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
            // The number may have been used again since the damage was met.
            let kept = &description.checkpoint;
            let may_be_meant = objects_named_in(damage).next().is_none()
                || objects_named_in(damage).any(|object| object.attempt == kept.attempt);
            (kept.number == number && may_be_meant) || objects_named_in(damage).any(is_held)
        };
        self.note_each(is_damaged).await
    }

    /// Notes the `damage` that was met in reading `kept` before an expiry, and warns of it, since no
    /// call of the job returns it.
    pub(super) async fn report_rot(&self, kept: &KeptCheckpoint, damage: &SheafError) {
        let (file, host) = (&self.file, &self.folder.host);
        // Both look at the other checkpoints, which may be stuck.
        let (noted, explained) = join(
            host.timeout(FOLDER_SLOWEST_LOOK, self.note_rot(kept.number, damage)),
            host.timeout(
                FOLDER_SLOWEST_LOOK,
                self.explain((kept.number, Some(kept.attempt)), damage),
            ),
        )
        .await;
        let explained = explained.and_then(Result::ok).unwrap_or_else(|| damage.clone());
        // It may only have been removed while it was read.
        if explained.status != Status::Corrupt {
            return;
        }
        tracing::warn!("the older checkpoints of {file} stay: {explained}");
        let late = || Err(Status::Unavailable.because("the folder does not answer"));
        if let Err(why) = noted.unwrap_or_else(late) {
            warn_of_unnoted_rot(file, &why);
        }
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
            let attempt = description.checkpoint.attempt;
            if !is_damaged(description).await {
                return Ok(());
            }
            // There it is copied and removed with the checkpoint, and outlasts `.sheaf`.
            let dir = self.dir_of(number);
            let note = rot_note(&dir, attempt);
            let Err(refused) = self.write_rot_note(&note).await else {
                return self.folder.sync_without_reserve(&dir).await;
            };
            let is_noted_outside = refused.kind() == ErrorKind::PermissionDenied
                && self.write_rot_note(&self.outer_rot_path(number, attempt)).await.is_ok()
                && self.folder.sync_without_reserve(&self.dir).await.is_ok();
            let path = damage_note(&self.file, number, attempt);
            let write = || self.folder.write_note(&path);
            let written = self.folder.write_first(DAMAGED_DIR, write).await;
            if is_noted_outside {
                Ok(())
            } else {
                written.map_err(self.folder.cannot("write", &path))
            }
        };
        // One that is closed to this user must not keep the rest from being noted.
        let try_each = async |number| Ok(note_if_damaged(number).await);
        for_all(self.numbers().await?, try_each).await?.into_iter().collect()
    }

    async fn write_rot_note(&self, path: &str) -> std::io::Result<()> {
        // People tidy empty files away. But an empty one is better than none, on a full disk.
        match self.folder.write_token(path, b"\n".to_vec()).await {
            Ok(()) => Ok(()),
            Err(_) => self.folder.write_note(path).await,
        }
    }

    fn outer_rot_path(&self, number: Checkpoint, attempt: AttemptId) -> String {
        format!("{}/{}", self.dir, outer_rot_note(number, attempt))
    }

    /// What [`Self::note_rot`] has noted in `.sheaf`. Some of them may have gone since.
    pub(super) async fn rotten(&self) -> Result<Vec<(Checkpoint, AttemptId)>, SheafError> {
        let names = match twice_if_denied(|| self.folder.list(DAMAGED_DIR)).await {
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

    /// Removes the notes for those of the `rotten` that are not among the `numbers` or the `pinned` any more.
    pub(super) async fn forget_rot(
        &self,
        rotten: &Rotten,
        numbers: &[Checkpoint],
        pinned: &Numbers,
    ) {
        let is_there = |number: &Checkpoint| numbers.contains(number) || pinned.contains(*number);
        for &(number, attempt) in rotten.iter().filter(|(noted, _)| !is_there(noted)) {
            self.folder.files.remove(&damage_note(&self.file, number, attempt)).await.ok();
        }
    }
}

impl Change {
    /// As [`Checkpoints::condition_of`], but one that is in doubt is not whole. That includes one whose
    /// files are silent for as long as `patience`.
    pub(super) async fn condition_given(
        &self,
        description: &Description,
        rotten: &Rotten,
        patience: Duration,
    ) -> Result<Condition, SheafError> {
        let kept = &description.checkpoint;
        // Its number may have been used again since a note was left.
        let is_rotten = rotten.contains(&(kept.number, kept.attempt))
            || self.folder.exists(&rot_note(&kept.root.dir, kept.attempt)).await?
            || self
                .folder
                .exists(&self.checkpoints.outer_rot_path(kept.number, kept.attempt))
                .await?;
        if is_rotten || self.may_be_edited(description).await? {
            return Ok(Condition::Incomplete);
        }
        let checkpoints = self.checkpoints.clone();
        let owned = description.clone();
        let look = async move { checkpoints.condition_of(&owned).await };
        let condition = self.folder.unless_stuck(kept.root.dir.clone(), patience, look).await;
        // Not counting it can only keep an older one for longer.
        condition.unwrap_or(Ok(Condition::Incomplete))
    }

    /// Whether a checkpoint has a flat image, and nothing shows that to be as it was saved.
    async fn may_be_edited(&self, description: &Description) -> Result<bool, SheafError> {
        Ok(self.lacks_mark(description).await?
            && self.as_compared(&description.checkpoint).await?.is_none())
    }

    /// Whether a checkpoint has a flat image, and no mark vouches for that as it is now.
    async fn lacks_mark(&self, description: &Description) -> Result<bool, SheafError> {
        if description.policy.format != Format::Flat {
            return Ok(false);
        }
        let image = self.image_of(description.checkpoint.number, description.checkpoint.attempt);
        let Some(stamp) = self.folder.stamp(&image).await? else { return Ok(true) };
        if self.is_as_marked(stamp, &image).await? {
            return Ok(false);
        }
        Ok(!self.mark_on(&image).await?.was_compared(stamp))
    }

    /// The stamp of the image of `kept`, if that is unchanged since this change found it whole.
    async fn as_compared(&self, kept: &KeptCheckpoint) -> Result<Option<Stamp>, SheafError> {
        let stamp = self.folder.stamp(&self.image_of(kept.number, kept.attempt)).await?;
        Ok(stamp.filter(|now| self.compared.lock().iter().any(|then| then.is_same_version(*now))))
    }

    /// Those of these `numbers` whose images lack a mark that vouches for them.
    async fn doubted(&self, numbers: &[Checkpoint]) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let if_doubted = async |number| match self.checkpoints.get(number).await? {
            Some(Found { description: Ok(description), .. }) => {
                Ok(self.lacks_mark(&description).await?.then_some(description.checkpoint))
            }
            _ => Ok(None),
        };
        Ok(for_all(numbers.to_vec(), if_doubted).await?.into_iter().flatten().collect())
    }

    /// Reads the images of the `doubted`, so that those which are whole count again. Says how many are not.
    async fn clear_of_doubt(&self, doubted: Vec<KeptCheckpoint>) -> Result<usize, SheafError> {
        let mut spoilt = 0;
        for kept in doubted {
            if self.as_compared(&kept).await?.is_none() {
                unless_unreadable(self.check_unedited(&kept).await)?;
            }
            let image = self.image_of(kept.number, kept.attempt);
            let Some(stamp) = self.as_compared(&kept).await? else {
                spoilt += 1;
                continue;
            };
            // Otherwise each of the next saves would read it again.
            if let Some(mark) = self.mark_in_force(&image).await?.as_compared(stamp) {
                self.change_mark(&image, mark).await?;
            }
        }
        Ok(spoilt)
    }

    /// For each of so many `spoilt` images, the newest of the `surplus` stays instead. Reads those that are
    /// in doubt, while any is left that could expire for their sake.
    async fn clear_stand_ins_of_doubt(
        &self,
        mut surplus: &[Checkpoint],
        mut spoilt: usize,
    ) -> Result<(), SheafError> {
        while (1..surplus.len()).contains(&spoilt) {
            let (older, stand_ins) = surplus.split_at(surplus.len() - spoilt);
            spoilt = self.clear_of_doubt(self.doubted(stand_ins).await?).await?;
            surplus = older;
        }
        Ok(())
    }

    /// Reads all that is in doubt among the `keep` newest of these `numbers`, if there are others.
    pub(super) async fn clear_kept_of_doubt(
        &self,
        numbers: &[Checkpoint],
        keep: usize,
    ) -> Result<(), SheafError> {
        if numbers.len() <= keep {
            return Ok(());
        }
        let (surplus, staying) = numbers.split_at(numbers.len() - keep);
        let spoilt = self.clear_of_doubt(self.doubted(staying).await?).await?;
        self.clear_stand_ins_of_doubt(surplus, spoilt).await
    }
}

impl Save {
    /// Reads what is in doubt among the checkpoints that should stay beside the `next`, if that is worth it.
    pub(super) async fn clear_staying_of_doubt(
        &self,
        next: &Description,
    ) -> Result<(), SheafError> {
        let change = &self.change;
        let wanted = next.policy.keep.get() as usize - usize::from(next.checkpoint.pin.is_none());
        if next.policy.format != Format::Flat || wanted == 0 || self.base.is_none() {
            return Ok(());
        }
        let numbers = without_pinned(change.checkpoints.numbers().await?, &next.pinned_before);
        let (surplus, staying) = numbers.split_at(numbers.len().saturating_sub(wanted));
        // A file may keep thousands, and any that is in doubt will be among the oldest one day.
        let oldest = &staying[..staying.len().min(READS_FOR_AN_EXPIRY)];
        if surplus.is_empty() || change.doubted(oldest).await?.is_empty() {
            return Ok(());
        }
        let doubted = change.doubted(staying).await?;
        let newest = doubted.into_iter().rev().take(READS_FOR_AN_EXPIRY * surplus.len());
        let spoilt = change.clear_of_doubt(newest.collect()).await?;
        change.clear_stand_ins_of_doubt(surplus, spoilt).await
    }
}
