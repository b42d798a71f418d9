//! Collective saves to a draft, and loads from it. Their tasks work in the draft's own directory.
//!
//! A save says in its slot which draft it revises, and only then does so. Ranks that lose their
//! coordinator stop the save, and learn from the draft's records whether it has succeeded.

use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{AttemptId, FileName, Outcome, RunId, SheafError, Status};
use sheaf_folder::StoredDraft;
use sheaf_format::Stored;

use super::{InFolder, retrying};
use crate::Context;
use crate::attempt::Attempt;

pub(super) fn revised_by_another() -> SheafError {
    Status::Conflict.because("the draft was revised or ended during this save")
}

impl InFolder {
    /// Gives the revision that the attempt works from.
    pub(super) async fn open_on_draft(
        &self,
        attempt: &mut Attempt<'_>,
        id: RunId,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        if let Purpose::Save(_) = purpose {
            self.record_run(attempt).await?;
        }
        let name = FileName::of_draft(id);
        let draft = attempt.retrying(|| self.folder.draft(id)).await?;
        let record = draft.as_ref().map(|draft| draft.record.clone()).unwrap_or_default();
        let held = record.begin(&name, purpose)?;
        if let Purpose::Load(Some(_)) = purpose {
            self.state.lock().pinned_loads.insert(attempt.id);
        }
        if let (Some(draft), Purpose::Save(_)) = (draft, purpose) {
            let options = attempt.context.cluster.folder.unwrap_or_default();
            attempt.file_policy = Some(options.policy_for(&name, None));
            self.state.lock().draft_saves.insert(attempt.id, draft.clone());
            draft.note_save(attempt.id).await;
        }
        Ok(held)
    }

    pub(super) fn draft_saved_by(&self, attempt: AttemptId) -> Option<StoredDraft> {
        self.state.lock().draft_saves.get(&attempt).cloned()
    }

    /// Makes `new` the draft's revision if `base` still is. Gives the outcome to propose.
    pub(super) async fn commit_to_draft(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
        base: Option<AttemptId>,
        new: KeptCheckpoint,
    ) -> Outcome {
        let id = attempt.id;
        let given_up = || Status::PeerLost.because(format!("attempt {id} was given up"));
        let (Some(draft), Some(owner)) = (self.draft_saved_by(id), name.draft_owner()) else {
            return Err(given_up());
        };
        attempt.retrying(|| self.folder.announce_revision(id, owner, &draft)).await?;
        // From here on the loss of the run must not free what the record may come to name.
        let draft = self.state.lock().draft_saves.remove(&id).ok_or_else(given_up)?;
        let rule = |record: &mut File| {
            record.commit(name, base, new.clone(), attempt.keep(), File::stored_size)
        };
        let revised = attempt.retrying(|| draft.update_for(Some(id), rule)).await;
        draft.end_save(id).await;
        match revised {
            Ok(Some(revised)) => {
                self.folder.note_may_commit(id);
                revised.free_replaced_soon(draft.record.checkpoints[0].root.clone());
                Ok(*new.report)
            }
            Ok(None) => Err(revised_by_another()),
            Err(error) => {
                draft.abandon_save(id);
                Err(error)
            }
        }
    }

    /// A revision that has been replaced loses its objects. A load then reads the newest instead,
    /// unless it has asked for that one.
    pub(super) async fn after_failed_draft_read(
        &self,
        context: &Context,
        holder: AttemptId,
        id: RunId,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> Result<KeptCheckpoint, SheafError> {
        let draft = retrying(context, || self.folder.draft(id)).await?;
        let record = draft.map(|draft| draft.record).unwrap_or_default();
        let wanted = self.state.lock().pinned_loads.contains(&holder).then_some(held.number);
        let newest = record.begin(&FileName::of_draft(id), Purpose::Load(wanted))?.remove(0);
        if newest == *held {
            return Err(error);
        }
        // The attempt's tasks look only in the directory that it was opened on.
        if self.draft_saved_by(holder).is_some() || newest.root.dir != held.root.dir {
            return Err(revised_by_another());
        }
        Ok(newest)
    }
}
