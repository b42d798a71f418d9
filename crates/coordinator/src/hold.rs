//! Using a checkpoint that may be repaired or removed meanwhile.

use futures::future::BoxFuture;
use sheaf_core::message::aggregator::Task;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, FileName, SheafError, Status};

use crate::attempt::Attempt;
use crate::context::Context;
use crate::retry::RetryPolicy;

/// The one checkpoint that an attempt still needs.
pub struct Hold<'a> {
    context: &'a Context,
    holder: AttemptId,
    file: FileName,
    kept: KeptCheckpoint,
    retry: RetryPolicy<'a>,
}

impl<'a> Hold<'a> {
    /// The catalog must already have `attempt` holding `kept`.
    pub fn new(attempt: &Attempt<'a>, file: &FileName, kept: KeptCheckpoint) -> Self {
        Self {
            context: attempt.context,
            holder: attempt.id,
            file: file.clone(),
            kept,
            retry: attempt.retry.clone(),
        }
    }

    pub fn kept(&self) -> &KeptCheckpoint {
        &self.kept
    }

    /// Runs `step` on `user` and the checkpoint. If parts are lacking and the checkpoint has been
    /// repaired meanwhile, runs it again on the repaired one, in the time that the attempt has left.
    pub async fn with_checkpoint<U, T>(
        &mut self,
        user: &mut U,
        step: impl for<'u> Fn(&'u mut U, &'u KeptCheckpoint) -> BoxFuture<'u, Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        loop {
            let error = match step(user, &self.kept).await {
                Err(why) if matches!(why.status, Status::Corrupt | Status::Unavailable) => why,
                result => return result,
            };
            let Self { context, holder, file, kept, .. } = self;
            let repaired = context
                .backend
                .after_failed_read(context, *holder, file, kept, error.clone())
                .await?;
            if !(self.may_help(&repaired).await && self.retry.start_again()) {
                return Err(error);
            }
            self.kept = repaired;
        }
    }

    /// A repair that has mended only other segments than the failed task needs is of no use.
    async fn may_help(&self, repaired: &KeptCheckpoint) -> bool {
        let Some(task) = self.retry.take_hopeless_task() else { return true };
        let Ok(manifest) = self.context.reader(&repaired.root).manifest(&repaired.root).await
        else {
            return false;
        };
        let segments = manifest.segments();
        match &*task {
            Task::Rebuild(segment, ..) => !segments.contains_key(&segment.id),
            task => task.cell().is_some_and(|cell| {
                cell.image.segments().keys().any(|id| !segments.contains_key(id))
            }),
        }
    }
}
