//! Setting aside the damaged checkpoints that a job has passed over. [`super::deleting`] says when they are freed.
//!
//! It is going back, except for where the checkpoints end up. They are renamed into the turn as any that are
//! removed, so a holder that has lost its turn moves nothing. Whoever ends the turn moves them on, or else
//! puts them back. Their new name is `NUMBER@RANDOM-after-RESUMED`.

use sheaf_core::folder::{SET_ASIDE, Stamp, parse_checkpoint};
use sheaf_core::records::File;
use sheaf_core::{Checkpoint, FileName, SheafError, Status};
use sheaf_fs::parent_dir;

use super::change::Change;
use super::{Checkpoints, Folder};

/// What becomes of the checkpoints that a change takes away.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Deleted,
    SetAside,
}

/// In the turn, what the name of a checkpoint ends with that is to be set aside.
const TO_SET_ASIDE: &str = "-passed-over";

/// In the name of one that has been set aside, what comes before the number that its file went back to.
const AFTER: &str = "-after-";

/// The newest checkpoint that the file may have had once that of this `name` had been set aside.
pub(super) fn resumed_from(name: &str) -> Option<Checkpoint> {
    match name.split_once(AFTER) {
        Some((_, resumed)) => resumed.parse().ok().map(Checkpoint),
        // Sheaf 0.3 did not say.
        None => Some(Checkpoint(parse_checkpoint(name.split_once('@')?.0)?.0.saturating_sub(1))),
    }
}

impl Fate {
    /// Tells checkpoint `number`, and this fate, from all else that its change [removes](Change::remove).
    pub fn label(self, number: Checkpoint) -> String {
        match self {
            Self::Deleted => number.to_string(),
            Self::SetAside => format!("{number}{TO_SET_ASIDE}"),
        }
    }
}

impl Folder {
    /// Goes back to checkpoint `number` of `file`, and sets the later ones aside. They must be what a job had
    /// `seen`. This may be repeated.
    pub async fn set_aside(
        &self,
        file: &FileName,
        number: Checkpoint,
        seen: &File,
    ) -> Result<(), SheafError> {
        self.take_away(file, Some(number), seen, Fate::SetAside).await?;
        // Whoever has ended the turn may have had to put one back, and the job's save would inherit from that.
        let checkpoints = self.checkpoints(file)?;
        let Some(newest) = checkpoints.newest().await? else { return Ok(()) };
        if newest.number > number && seen.identities().any(|it| it == newest.identity()) {
            let shown = self.files.show(&checkpoints.set_aside_dir());
            let why = format!("checkpoint {} of {file} cannot be moved to {shown}", newest.number);
            return Err(Status::Unavailable.because(why));
        }
        Ok(())
    }
}

impl Checkpoints {
    /// The directory of what has been set aside.
    pub(super) fn set_aside_dir(&self) -> String {
        format!("{}/{SET_ASIDE}", self.dir)
    }

    /// Moves what a turn has at `path` under this `label` to the others, if it is to be set aside.
    pub(super) async fn finish_setting_aside(
        &self,
        path: &str,
        label: &str,
    ) -> Result<(), SheafError> {
        let number = label.strip_suffix(TO_SET_ASIDE).and_then(parse_checkpoint);
        let Some(number) = number else { return Ok(()) };
        let (folder, dir) = (&self.folder, self.set_aside_dir());
        let finish = async || {
            // Nothing is committed before the turn has ended.
            let resumed = self.numbers().await?.pop().unwrap_or_default();
            let name = format!("{number}@{:016x}{AFTER}{resumed}", folder.host.random());
            folder.make_own_dir(&dir).await?;
            folder.rename_once(path, &format!("{dir}/{name}")).await
        };
        let Err(why) = folder.with_room(&finish).await else { return Ok(()) };
        // Otherwise the turn could never end, and nobody could save or remove anything.
        tracing::warn!("checkpoint {number} of {} is put back: {why}", self.file);
        let home = self.dir_of(number);
        folder.with_room_to_remove(|| folder.rename_once(path, &home)).await?;
        folder.sync_dir(&self.dir).await
    }
}

impl Change {
    /// Makes the directory in which its checkpoints will be set aside, before it takes any away.
    pub(super) async fn prepare_to_set_aside(&self) -> Result<(), SheafError> {
        self.folder.make_own_dir(&self.checkpoints.set_aside_dir()).await
    }

    /// Lets this change replace the flat file if that is the image of a checkpoint above `number`, however
    /// damaged. Its bytes are set aside with that checkpoint, and are never freed if they were edited.
    pub(super) async fn vet_image_above(&self, number: Checkpoint) -> Result<(), SheafError> {
        self.relink_image_above(number).await?;
        if let Some((_, target)) = self.target_as_image_above(number).await? {
            *self.vetted.lock() = Some(target);
        }
        Ok(())
    }

    /// The checkpoint above `number` whose image the flat file is, in whatever state, and that file's stamp.
    pub(super) async fn target_as_image_above(
        &self,
        number: Checkpoint,
    ) -> Result<Option<(Checkpoint, Stamp)>, SheafError> {
        let Some(target) = self.target_stamp().await? else { return Ok(None) };
        for later in self.checkpoints.numbers().await?.into_iter().filter(|it| *it > number) {
            for image in self.folder.images_in(&self.checkpoints.dir_of(later)).await? {
                if self.folder.stamp(&image).await?.is_some_and(|it| it.is_same_file(target)) {
                    return Ok(Some((later, target)));
                }
            }
        }
        Ok(None)
    }

    /// If the newest checkpoint has lost only its name for the flat file, this gives that back. The file is
    /// about to be replaced, and has the only copy of those bytes.
    async fn relink_image_above(&self, number: Checkpoint) -> Result<(), SheafError> {
        let newest = self.checkpoints.newest_as_base().await?.map(|found| found.identity());
        let Some((newest, Some(attempt))) = newest.filter(|(newest, _)| *newest > number) else {
            return Ok(());
        };
        let Some(target) = self.target_stamp().await? else { return Ok(()) };
        let (folder, image) = (&self.folder, self.image_of(newest, attempt));
        if !self.mark_on(self.target()).await?.is_image_of(target, attempt)
            || folder.exists(&image).await?
        {
            return Ok(());
        }
        folder.files.link(self.target(), &image).await.map_err(folder.cannot("write", &image))?;
        folder.sync_dir(parent_dir(&image)).await
    }
}
