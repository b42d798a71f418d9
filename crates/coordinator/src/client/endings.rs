//! What a job leaves undecided in a file until it has ended well: see [`sheaf_core::provisional`].

use sheaf_core::draft::JobDraft;
use sheaf_core::provisional::Mark;
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{FileName, RunId, SheafError, Status};

use super::StoreClient;
use crate::Context;

fn no_such_file(file: &FileName) -> SheafError {
    Status::NotCommitted.because(format!("there is no file {file}"))
}

/// Pins outlive a delete that a save follows. So they must not go before the job has shown that none will.
fn has_pins(record: &File) -> bool {
    record.checkpoints.iter().any(|kept| kept.pin.is_some())
}

impl StoreClient {
    /// The newest checkpoint that `file` has in this very store, with its mark.
    pub async fn marked_newest(
        &self,
        file: &FileName,
    ) -> Result<Option<KeptCheckpoint>, SheafError> {
        self.context.backend.marked_newest(&self.context.for_job(), file).await
    }

    /// Gives a checkpoint of `file` a `mark`, durably.
    pub async fn mark(
        &self,
        file: &FileName,
        kept: &KeptCheckpoint,
        mark: Mark,
    ) -> Result<(), SheafError> {
        self.context.backend.mark(&self.context.for_job(), file, kept, mark).await
    }

    /// Hides `file` from the `job`, which has deleted it, and keeps its checkpoints.
    pub async fn hide(&self, job: JobDraft, file: &FileName) -> Result<(), SheafError> {
        self.note_deletion(job, file).await?;
        let context = self.context.for_job();
        // The draft comes first. Otherwise it could be committed between the two, and stay in sight.
        let had_draft = context.backend.doom_draft(&context, job.id, File::outdate).await?;
        let hide = async {
            match self.marked_newest(file).await?.filter(|kept| kept.deleter() != Some(job.id)) {
                Some(kept) => self.mark(file, &kept, Mark::DeletedBy(job.id)).await,
                None if had_draft => Ok(()),
                None => Err(no_such_file(file)),
            }
        };
        match hide.await {
            // No restart could read a damaged file, and in a full store the mark itself needs the room.
            Err(error) if matches!(error.status, Status::Corrupt | Status::NoSpace) => {
                match context.backend.file(&context, file).await {
                    Ok(record) if has_pins(&record) => Err(error.status.because(format!(
                        "{file} is not deleted, since it has pinned checkpoints: {}",
                        error.message
                    ))),
                    Err(unread) if unread.status != Status::Corrupt => Err(unread),
                    _ => context.backend.remove(&context, file, None, None).await,
                }
            }
            hidden => hidden,
        }
    }

    /// Follows the good end of the `job`. Its provisional save of `file` stands, and so does its deletion.
    pub async fn settle(&self, job: RunId, file: &FileName) -> Result<(), SheafError> {
        match self.marked_newest(file).await? {
            Some(kept) if kept.deleter() == Some(job) => {
                let seen = self.context.backend.file(&self.context, file).await?;
                self.context.remove_deleted(file, &kept, &seen).await
            }
            Some(kept) if kept.awaited_job() == Some(job) => {
                self.mark(file, &kept, Mark::Settled).await
            }
            _ => Ok(()),
        }
    }

    /// Follows [`Self::go_back`], so that jobs may open the checkpoint that it has reached, unless that is a mix.
    pub async fn settle_chosen(&self, file: &FileName) {
        self.context.for_job().settle_chosen(file).await
    }

    /// Lets every job open `file` as it is, although the last to change or delete it has not ended well.
    pub async fn accept(&self, file: &FileName) -> Result<(), SheafError> {
        let kept = self.marked_newest(file).await?.ok_or_else(|| no_such_file(file))?;
        let is_undecided = kept.awaited_job().is_some() || kept.deleter().is_some();
        if is_undecided { self.mark(file, &kept, Mark::Settled).await } else { Ok(()) }
    }
}

impl Context {
    /// Follows going back to a checkpoint of `file`. If its close was provisional, the user has now chosen it.
    /// But a number does not show that it is a mix, as one that `SHEAF_KEEP_EVERY` has pinned may be.
    pub(crate) async fn settle_chosen(&self, file: &FileName) {
        // If this fails, the next open says what to do.
        let Ok(Some(kept)) = self.backend.marked_newest(self, file).await else { return };
        let is_undecided = kept.awaited_job().is_some() || kept.deleter().is_some();
        if is_undecided && !kept.may_be_mixed() {
            self.backend.mark(self, file, &kept, Mark::Settled).await.ok();
        }
    }

    /// Removes a `file` whose `deleted` checkpoint is still the newest in the record that was `seen`.
    async fn remove_deleted(
        &self,
        file: &FileName,
        deleted: &KeptCheckpoint,
        seen: &File,
    ) -> Result<(), SheafError> {
        if seen.checkpoints.last().is_some_and(|it| it.attempt == deleted.attempt) {
            self.backend.remove(self, file, None, Some(seen)).await
        } else {
            Ok(())
        }
    }

    /// Removes the files that any job has deleted, for a write that needs their room. Those with pins stay.
    pub(crate) async fn remove_all_deleted(&self) -> Result<(), SheafError> {
        for file in self.backend.files(self).await?.into_keys() {
            // A file that is damaged or closed to this user must not keep the others.
            let Ok(Some(newest)) = self.backend.marked_newest(self, &file).await else { continue };
            if newest.deleter().is_some()
                && let Ok(seen) = self.backend.file(self, &file).await
                && !has_pins(&seen)
            {
                self.remove_deleted(&file, &newest, &seen).await.ok();
                self.take_signpost_down_if_removed(&file).await;
            }
        }
        Ok(())
    }
}
