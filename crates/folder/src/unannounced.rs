//! Finding the commit of a save whose [slot](super::runs) somebody has deleted.
//!
//! A free slot is taken to show that the call has not committed, and the run's loss then fills it. So nobody
//! who has entered a save accepts such a loss without a look at the save's file. That look first aborts the
//! save, so all who take it come to the same result.

use sheaf_core::folder::Ticket;
use sheaf_core::{AttemptId, Call, Checkpoint, FileName, SheafError, Status};

use super::Folder;
use super::change::prepared_tickets;
use super::runs::Verdict;

/// A save that this process has entered.
#[derive(Clone)]
pub(super) struct EnteredSave {
    call: Call,
    /// The file, as the program spells it.
    given: FileName,
    number: Checkpoint,
}

impl Folder {
    /// Notes that this process enters the call `id`, which saves checkpoint `number` of the file that its program
    /// spells as `given`.
    pub fn note_save(&self, id: AttemptId, given: &FileName, number: Checkpoint) {
        let entered = EnteredSave { call: id.call, given: given.clone(), number };
        self.entered_saves.lock().insert(id.run, entered);
    }

    /// The `verdict` on a call whose slot announces no save, unless it has committed all the same.
    pub(super) async fn unless_committed(
        &self,
        id: AttemptId,
        verdict: Verdict,
    ) -> Result<Verdict, SheafError> {
        let entered = self.entered_saves.lock().get(&id.run).cloned();
        let entered = entered.filter(|it| it.call == id.call && it.given.draft_owner().is_none());
        let (Verdict::Lost(_), Some(EnteredSave { given, number, .. })) = (&verdict, entered)
        else {
            return Ok(verdict);
        };
        let find = async {
            let file = self.stored_name(&given).await?;
            let Some(success) = self.find_commit(id, &file, number).await? else { return Ok(None) };
            Ok::<_, SheafError>(Some(self.with_flat_file(&file, id, success).await))
        };
        match find.await {
            // No save gets as far as its commit under a name that is bad or closed.
            Err(why)
                if matches!(why.status, Status::Invalid | Status::Denied | Status::Corrupt) =>
            {
                Ok(verdict)
            }
            success => Ok(success?.unwrap_or(verdict)),
        }
    }

    async fn find_commit(
        &self,
        id: AttemptId,
        file: &FileName,
        number: Checkpoint,
    ) -> Result<Option<Verdict>, SheafError> {
        // A commit is told by its attempt. Its ticket matters only while it has the turn.
        let unknown = self.change(file, Ticket { attempt: id, nonce: 0 })?;
        let is_own = |ticket: &Ticket| ticket.attempt == id;
        let names = self.list(unknown.work()).await?;
        for ticket in Vec::from_iter(prepared_tickets(&names).filter(is_own)) {
            self.abort_in(unknown.work(), ticket).await?;
        }
        if let Some(holder) = self.holder_in(unknown.work()).await?.filter(is_own) {
            return self.change(file, holder)?.abort_or_complete().await;
        }
        // Nearly always there is no commit. Names show that, and are on no target that may be stuck.
        let objects = unknown.checkpoints.objects(number).await?.unwrap_or_default();
        if objects.iter().all(|object| object.attempt != id) {
            return Ok(None);
        }
        if let Some(success) = unknown.abort_or_complete().await? {
            return Ok(Some(success));
        }
        // Another job has saved since, and has completed this commit first.
        let Some(found) = unknown.checkpoints.get(number).await? else { return Ok(None) };
        let kept = found.description?.checkpoint;
        Ok((kept.attempt == id).then_some(Verdict::Decided(Ok(*kept.report))))
    }
}
