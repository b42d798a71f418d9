//! On servers a job's change and its outcome are one change of the catalog, as in a commit.

use async_trait::async_trait;
use sheaf_core::records::{File, Purpose};
use sheaf_core::{Checkpoint, FileName, Outcome, SheafError};

use super::{OnServers, ask_in_call, check_removal};
use crate::attempt::Attempt;
use crate::backend::{Changes, JobChange};

#[async_trait]
impl Changes for OnServers {
    async fn file_for_call(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
    ) -> Result<File, SheafError> {
        ask_in_call(attempt, || async { attempt.context.ledger.file(name).await.map(Ok) }).await
    }

    async fn change(
        &self,
        attempt: &mut Attempt<'_>,
        name: &FileName,
        number: Checkpoint,
        change: JobChange,
    ) -> Result<Outcome, SheafError> {
        let context = attempt.context.for_job();
        // This needs a quorum, for which the commit would wait without limit.
        let seen = self.file_for_call(attempt, name).await?;
        if let JobChange::GoBack = change {
            check_removal(&context, name, Some(number), &seen).await?;
        }
        let identity = seen.identity_of(name, number)?;
        attempt.open_in_catalog(name, Purpose::Load(Some(number))).await?;
        let apply = |file: &mut File, _keep| match change {
            JobChange::Pin(pin) => file.set_pin(name, identity, pin),
            JobChange::GoBack => file.remove(name, Some(number), &seen),
        };
        let outcome = attempt.commit(name, apply).await;
        if outcome.is_ok() && matches!(change, JobChange::GoBack) {
            // If this fails, maintenance frees the room.
            attempt.context.reclaim_removed(&seen).await.ok();
        }
        Ok(outcome)
    }
}
