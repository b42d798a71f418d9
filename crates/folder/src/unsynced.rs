//! Keeping a reader from a checkpoint that a power cut could still take back.
//!
//! Whoever has committed it may not have synced its name yet, so a reader does. On Lustre that takes the
//! right to create a file, and room for it. A reader who lacks those goes by the [turn](super::change)
//! instead: a commit is synced before its result is recorded, and before its turn ends.

use futures::future::join;
use sheaf_core::folder::{FROM_DIR, WORK};
use sheaf_core::{Checkpoint, SheafError, Status, timeouts};
use sheaf_fs::{path_in, within_from};

use super::Checkpoints;
use super::checkpoints::is_damage;
use super::runs::result_path;

impl Checkpoints {
    /// Fails unless the newest checkpoint is durable, or can be made so.
    pub async fn make_durable(&self) -> Result<(), SheafError> {
        self.make_durable_for(None).await
    }

    /// As [`Self::make_durable`], for the checkpoint that has this `number`, or else the newest.
    pub(super) async fn make_durable_for(
        &self,
        number: Option<Checkpoint>,
    ) -> Result<(), SheafError> {
        let Self { folder, file, dir } = self;
        let (new_names, old_names) =
            join(folder.files.sync_dir_to_read(dir), self.sync_old_names()).await;
        let new_names = new_names.map_err(folder.cannot("sync", dir));
        let is_synced = match old_names.and(new_names) {
            // Such a user must still be able to restart from what its saver has synced.
            Err(error) if matches!(error.status, Status::Denied | Status::NoSpace) => false,
            is_synced => is_synced?,
        };
        if is_synced {
            return Ok(());
        }
        let Some(&newest) = self.numbers().await?.last() else { return Ok(()) };
        let number = number.unwrap_or(newest);
        if self.may_be_unsynced(number).await? && self.is_recent(number).await? {
            return Err(Status::Unavailable.because(format!(
                "the save of checkpoint {number} of {file} has not ended, so a power cut could take \
                 it back, and this process cannot sync {}. Try again in {} minutes, or once its \
                 owner has restarted from it",
                folder.files.show(dir),
                timeouts::FOLDER_SERVER_COMMIT.as_secs() / 60
            )));
        }
        Ok(())
    }

    async fn may_be_unsynced(&self, number: Checkpoint) -> Result<bool, SheafError> {
        let Self { folder, dir, .. } = self;
        let look = async {
            let Some(holder) = folder.holder_in(&path_in(dir, WORK)).await? else {
                return Ok(false);
            };
            let objects = self.objects(number).await?.unwrap_or_default();
            let store = within_from(dir).map_or("", |_| FROM_DIR);
            Ok::<_, SheafError>(
                objects.iter().any(|object| object.attempt == holder.attempt)
                    && !folder.exists(&path_in(store, &result_path(holder))).await?,
            )
        };
        match look.await {
            Err(why) if why.status == Status::Denied => Ok(true),
            // No save has a turn where something else is in the place of that.
            Err(why) if is_damage(&why) => Ok(false),
            may_be => may_be,
        }
    }

    /// A dead job keeps its turn for ever, also in an archive that nobody may write.
    async fn is_recent(&self, number: Checkpoint) -> Result<bool, SheafError> {
        const NANOSECONDS: i128 = 1_000_000_000;
        let Some(stamp) = self.folder.stamp(&self.dir_of(number)).await? else { return Ok(false) };
        let age = i128::from(self.folder.host.date()) - stamp.changed / NANOSECONDS;
        Ok(age < i128::from(timeouts::FOLDER_SERVER_COMMIT.as_secs()))
    }
}
