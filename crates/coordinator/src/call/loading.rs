//! A call that reads: hold a checkpoint, plan, and transfer.

use futures::FutureExt;
use sheaf_core::arrays::Contents;
use sheaf_core::records::{KeptCheckpoint, Purpose};
use sheaf_core::summary::CallSummary;
use sheaf_core::{AttemptId, Checkpoint, FileName, Outcome, Report, SheafError, Status};

use super::RunningCall;
use crate::events;
use crate::hold::Hold;
use crate::planner::LoadPlan;

impl<'a> RunningCall<'a> {
    /// Gives the outcome that the catalog has recorded, or else an error that has yet to be recorded.
    pub(super) async fn load_and_decide(
        &mut self,
        summary: CallSummary,
        file: &FileName,
        number: Option<Checkpoint>,
        saved_by: Option<AttemptId>,
    ) -> Result<Outcome, SheafError> {
        let file = self.attempt.stored_name(file).await?;
        let lease = self.attempt.lease();
        let mut hold = self.hold(&file, number, saved_by).await?;
        let load =
            hold.with_checkpoint(self, |call, kept| call.load(summary.clone(), kept).boxed());
        let arrays = lease.during(load).await?;
        let outcome = self.attempt.decide(Ok(self.attempt.report.clone())).await;
        let outcome = outcome.inspect(|report| events::loaded(self.attempt.id, &file, report));
        if let Some(report) = outcome.as_ref().ok().filter(|_| summary.bytes > 0) {
            self.known_files.note_read(&file, hold.kept(), number.is_none());
            let context = self.attempt.context;
            context.backend.foresee_save(context, self.attempt.id.run, &file, report.file_size);
        }
        // Only the tree carries these two.
        let has_copies = self.attempt.only_finds && summary.has_copies;
        Ok(outcome.map(|recorded| Report { arrays, has_copies, ..recorded }))
    }

    /// Opens a read. If the ranks know which attempt the checkpoint was `saved_by`, then it was once
    /// committed. So if it is missing now, or another checkpoint has its number, it has expired.
    async fn hold(
        &mut self,
        file: &FileName,
        number: Option<Checkpoint>,
        saved_by: Option<AttemptId>,
    ) -> Result<Hold<'a>, SheafError> {
        let found = self.attempt.open(file, Purpose::Load(number)).await;
        let found = found.map(|mut holds| holds.remove(0));
        let is_gone = |saved_by| match &found {
            Ok(kept) => kept.attempt != saved_by,
            Err(error) => error.status == Status::NotCommitted,
        };
        if saved_by.is_some_and(is_gone) {
            return Err(Status::Expired.because(format!("{file} was removed while it was read")));
        }
        let found = self.attempt.context.unless_unimported(file, found).await;
        // The model starts from nothing then, and there is nothing that it could read to say so.
        if number.is_none() && found.as_ref().is_err_and(|it| it.status == Status::NotCommitted) {
            self.known_files.forget(file);
        }
        let found = found?;
        // Opening has judged the newest.
        if number.is_some() {
            self.attempt.retrying(|| self.attempt.context.judge(file, &found)).await?;
        }
        Ok(Hold::new(&self.attempt, file, found))
    }

    /// Gives the checkpoint's arrays, if the call is one that asks for those.
    async fn load(
        &mut self,
        summary: CallSummary,
        kept: &KeptCheckpoint,
    ) -> Result<Contents, SheafError> {
        (self.attempt.report.checkpoint, self.attempt.report.file_size) = (kept.number, kept.size);
        self.attempt.report.saved_by = Some(kept.attempt);
        summary.check_size(kept.size)?;
        if summary.bytes == 0 {
            if !self.attempt.only_finds {
                return Ok(Contents::default());
            }
            self.attempt.report.has_list = kept.has_list();
            return self.attempt.arrays(kept).await;
        }
        let image = self.attempt.manifest(&kept.root).await?;
        // The read may be running again after a repair. Each earlier pass has used up an epoch.
        let first_pass = self.attempt.last_epoch.0 + 1;
        let plan = self.planner().load(summary.sketch, kept.size, image, first_pass).await;
        let LoadPlan { tasks, rounds } = plan;
        if rounds.is_some() {
            // Nodes that get no task may still have to relay, or to keep a page.
            self.attempt.pool.introduce_all().await;
        }
        self.transfer(&tasks, rounds).await?;
        Ok(Contents::default())
    }
}
