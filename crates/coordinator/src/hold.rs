//! Using a checkpoint that repair may change meanwhile.
//!
//! A hold keeps a checkpoint's parts from being reclaimed, but a repair changes only the file's
//! record, and not the held copy of it. So a held checkpoint may seem to have lost more than parity
//! covers, although each loss was repaired before the next. The holder then takes the new record.

use futures::future::BoxFuture;
use sheaf_catalog::Ledger;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, FileName, SheafError, Status};

use crate::attempt::Attempt;

/// The one checkpoint that an attempt still needs.
pub struct Hold<'a> {
    ledger: &'a Ledger,
    holder: AttemptId,
    file: FileName,
    kept: KeptCheckpoint,
}

impl<'a> Hold<'a> {
    /// The catalog must already have `attempt` holding `kept`.
    pub fn new(attempt: &Attempt<'a>, file: &FileName, kept: KeptCheckpoint) -> Self {
        Self { ledger: &attempt.context.ledger, holder: attempt.id, file: file.clone(), kept }
    }

    /// Runs `step` on `user` and the checkpoint. If parts are lacking and the checkpoint has been
    /// repaired meanwhile, runs it again on the repaired one.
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
            let latest = self.ledger.refresh_hold(self.holder, &self.file, &self.kept).await;
            if latest.is_none() && self.ledger.read_only_reason().is_some() {
                return Err(reclaimed_under_reader(&self.file, &self.kept));
            }
            self.kept = latest.filter(|latest| latest.root != self.kept.root).ok_or(error)?;
        }
    }
}

/// A reader that may not write to the catalog cannot record its hold, so its checkpoint can be
/// reclaimed while it reads.
pub fn reclaimed_under_reader(file: &FileName, kept: &KeptCheckpoint) -> SheafError {
    let number = kept.number;
    Status::Expired
        .because(format!("checkpoint {number} of {file} was reclaimed while it was read"))
}
