//! What a job leaves undecided in a file until it has ended well: see [`sheaf_core::provisional`].

use sheaf_core::draft::JobDraft;
use sheaf_core::expiry::Pin;
use sheaf_core::provisional::{BeforeDeletion, Mark};
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::{Checkpoint, FileName, RunId, SheafError, Status};

use super::StoreClient;
use crate::Context;

fn no_such_file(file: &FileName) -> SheafError {
    Status::NotCommitted.because(format!("there is no file {file}"))
}

/// Pins outlive a delete that a save follows. So they must not go before the job has shown that none will.
fn has_pins(record: &File) -> bool {
    // A description that cannot be read may have one.
    record.checkpoints.iter().any(|kept| kept.pin.is_some()) || !record.damaged.is_empty()
}

/// The checkpoint that a user goes back to, and the mark that this gives it.
pub struct Choice {
    kept: KeptCheckpoint,
    mark: Mark,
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
                Some(kept) => self.mark(file, &kept, kept.mark_of_deletion(job.id)).await,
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

    /// Follows the good end of the `job`. Its save of `file` stands, and so does its deletion.
    pub async fn settle(&self, job: RunId, file: &FileName) -> Result<(), SheafError> {
        match self.marked_newest(file).await? {
            Some(kept) if kept.deleter() == Some(job) => {
                let seen = self.context.backend.file(&self.context, file).await?;
                self.context.remove_deleted(file, &kept, &seen).await
            }
            Some(kept) if kept.awaited_job() == Some(job) => self.take_as_it_is(file, &kept).await,
            _ => Ok(()),
        }
    }

    /// Follows an error exit of the `job`, whose last close of `file` may then have been an exception's.
    pub async fn note_failure(&self, job: RunId, file: &FileName) -> Result<(), SheafError> {
        let Some(kept) = self.marked_newest(file).await? else { return Ok(()) };
        let is_own = kept.lineage.is_some_and(|lineage| lineage.job == job);
        if !is_own || !kept.is_provisional() || kept.is_in_doubt() {
            return Ok(());
        }
        match kept.mark.as_deref().copied() {
            None => self.mark(file, &kept, Mark::Failed).await,
            // The exception's handler may have deleted the half.
            Some(Mark::DeletedBy(deleter, before)) if deleter == job => {
                let before = BeforeDeletion { is_settled: false, ..before };
                self.mark(file, &kept, Mark::DeletedBy(job, before)).await
            }
            Some(_) => Ok(()),
        }
    }

    /// Comes before [`Self::go_back`], since only the newest checkpoint knows which versions its refusal names.
    pub async fn choice_of(&self, file: &FileName, number: Checkpoint) -> Option<Choice> {
        self.context.for_job().choice_of(file, number).await
    }

    /// Follows [`Self::go_back`], so that jobs may open the checkpoint that it has reached.
    pub async fn settle_chosen(&self, file: &FileName, choice: Option<Choice>) {
        self.context.for_job().settle_chosen(file, choice).await
    }

    /// Lets every job open `file` as it is, although the last to change or delete it has not ended well.
    pub async fn accept(&self, file: &FileName) -> Result<(), SheafError> {
        let kept = self.marked_newest(file).await?.ok_or_else(|| no_such_file(file))?;
        let is_undecided = kept.awaited_job().is_some() || kept.deleter().is_some();
        if is_undecided { self.take_as_it_is(file, &kept).await } else { Ok(()) }
    }

    /// Settles the newest checkpoint of `file`. What was kept for its doubt stays until the next commit.
    async fn take_as_it_is(
        &self,
        file: &FileName,
        kept: &KeptCheckpoint,
    ) -> Result<(), SheafError> {
        let context = self.context.for_job();
        // The pin comes first, since nothing would make up for it once the file is settled.
        if kept.pin.is_none() && kept.save.as_ref().is_some_and(|save| save.is_pin_due) {
            context.backend.set_pin(&context, file, kept.number, Some(Pin::KeepEvery)).await?;
        }
        let was_chosen = kept.is_of_marked_file() && !kept.is_in_doubt();
        self.mark(file, kept, if was_chosen { Mark::Chosen } else { Mark::Settled }).await
    }
}

impl Context {
    /// What going back to checkpoint `number` of `file` settles. One that no refusal names stays in doubt if it is.
    pub(crate) async fn choice_of(&self, file: &FileName, number: Checkpoint) -> Option<Choice> {
        let newest = self.backend.marked_newest(self, file).await.ok()??;
        if newest.save.is_none() && newest.mark.is_none() {
            return None;
        }
        let record = self.backend.file(self, file).await.ok()?;
        let kept = record.checkpoints.into_iter().find(|kept| kept.number == number)?;
        let is_whole = !kept.is_provisional() || newest.caution_for(number).is_some();
        let mark = if newest.is_of_marked_file() { Mark::Chosen } else { Mark::Settled };
        is_whole.then_some(Choice { kept, mark })
    }

    pub(crate) async fn settle_chosen(&self, file: &FileName, choice: Option<Choice>) {
        if let Some(Choice { kept, mark }) = choice {
            // If this fails, the next open says what to do.
            self.backend.mark(self, file, &kept, mark).await.ok();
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

    /// For a write that lacks room. Removes what no refusal names: the older checkpoints of deleted files, and
    /// what was kept for a doubt that is settled or has not arisen. Only if there is none of that, and this `is_last_resort`, the
    /// older half of the deleted files go. Those with pins stay. Says whether there was anything that may go.
    pub(crate) async fn free_kept_versions(&self, is_last_resort: bool) -> bool {
        if self.frees_deleted_files.is_none() {
            return false;
        }
        let (mut deleted, mut has_freed) = (Vec::new(), false);
        for (file, record) in self.backend.files(self).await.unwrap_or_default() {
            // A file that is damaged or closed to this user must not keep the others.
            let Ok(Some(newest)) = self.backend.marked_newest(self, &file).await else { continue };
            let may_have_spare = newest.mark.is_some() || newest.kept_for_error_exit().is_some();
            if !may_have_spare || (newest.deleter().is_some() && has_pins(&record)) {
                continue;
            }
            let spare = record.spare_under(&newest, self.cluster.keep);
            for seen in record.identities().filter(|(number, _)| spare.contains(number)) {
                has_freed |= self.backend.free_one(self, &file, seen).await.is_ok();
            }
            deleted.extend(newest.deleter().map(|_| (file, newest)));
        }
        if is_last_resort && !has_freed {
            deleted.sort_by_key(|(_, newest)| newest.time);
            for (file, newest) in &deleted[..deleted.len().div_ceil(2)] {
                if let Ok(seen) = self.backend.file(self, file).await
                    && !has_pins(&seen)
                {
                    self.remove_deleted(file, newest, &seen).await.ok();
                    self.take_signpost_down_if_removed(file).await;
                }
            }
        }
        has_freed || !deleted.is_empty()
    }
}
