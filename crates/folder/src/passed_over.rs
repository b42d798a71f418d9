//! Setting aside the damaged checkpoints that a job has passed over, and freeing them for lack of room.
//!
//! It is going back, except for where the checkpoints end up. They are renamed into the turn as any that are
//! removed, so a holder that has lost its turn moves nothing. Whoever ends the turn moves them on.

use sheaf_core::expiry::Pin;
use sheaf_core::folder::{DESCRIPTION, Description, SET_ASIDE};
use sheaf_core::records::File;
use sheaf_core::retry::may_pass;
use sheaf_core::{Checkpoint, FileName, SheafError, Status};
use sheaf_format::folder::from_file;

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
        self.take_away(file, Some(number), seen, Fate::SetAside).await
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
        let Some(number) = label.strip_suffix(TO_SET_ASIDE) else { return Ok(()) };
        let (folder, dir) = (&self.folder, self.set_aside_dir());
        let finish = async || {
            folder.make_own_dir(&dir).await?;
            folder.rename_once(path, &format!("{dir}/{number}@{:016x}", folder.host.random())).await
        };
        match folder.with_room(&finish).await {
            // Otherwise the turn could never end, and nobody could save.
            Err(why) if !may_pass(&why) || why.status == Status::NoSpace => {
                tracing::warn!("damaged checkpoint {number} of {} is deleted: {why}", self.file);
                Ok(())
            }
            finished => finished,
        }
    }

    /// Deletes all that has been set aside, unless it was pinned by hand.
    pub(super) async fn free_set_aside(&self) -> Result<(), SheafError> {
        let (folder, dir) = (&self.folder, self.set_aside_dir());
        let Some(names) = folder.list_if_present(&dir).await? else { return Ok(()) };
        for name in names {
            let path = format!("{dir}/{name}");
            let stored = folder.read(&format!("{path}/{DESCRIPTION}")).await.ok().flatten();
            let description = stored.and_then(|bytes| from_file::<Description>(&bytes).ok());
            if description.is_none_or(|it| it.checkpoint.pin != Some(Pin::ByHand)) {
                tracing::warn!("freeing {} for lack of room", folder.files.show(&path));
                folder.remove_tree(&path).await?;
            }
        }
        folder.files.remove_dir(&dir).await.ok();
        Ok(())
    }
}

impl Change {
    /// Makes the directory in which its checkpoints will be set aside, before it takes any away.
    pub(super) async fn prepare_to_set_aside(&self) -> Result<(), SheafError> {
        self.folder.make_own_dir(&self.checkpoints.set_aside_dir()).await
    }

    /// Lets this change replace the flat file if that is the image of a checkpoint above `number`, however
    /// damaged. Its bytes are set aside with that checkpoint, so nothing is destroyed.
    pub(super) async fn vet_image_above(&self, number: Checkpoint) -> Result<(), SheafError> {
        let Some(target) = self.target_stamp().await? else { return Ok(()) };
        for later in self.checkpoints.numbers().await?.into_iter().filter(|it| *it > number) {
            for image in self.folder.images_in(&self.checkpoints.dir_of(later)).await? {
                if self.folder.stamp(&image).await?.is_some_and(|it| it.is_same_file(target)) {
                    *self.vetted.lock() = Some(target);
                }
            }
        }
        Ok(())
    }
}
