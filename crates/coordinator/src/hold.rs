//! Using a checkpoint that repair may change meanwhile.
//!
//! A hold keeps a checkpoint's parts from being reclaimed, but only the catalog's copy of it is
//! repaired. So one that seems to have lost too much may have been made whole between one loss and
//! the next.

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
    /// The caller vouches that the catalog has `attempt` holding `kept`.
    pub fn new(attempt: &Attempt<'a>, file: &FileName, kept: KeptCheckpoint) -> Self {
        Self { ledger: &attempt.context.ledger, holder: attempt.id, file: file.clone(), kept }
    }

    /// Has `user` do `work` on the checkpoint, and again whenever that fails for want of parts and
    /// there has been a repair.
    pub async fn with_checkpoint<U, T>(
        &mut self,
        user: &mut U,
        work: impl for<'u> Fn(&'u mut U, &'u KeptCheckpoint) -> BoxFuture<'u, Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        loop {
            let failure = match work(user, &self.kept).await {
                Err(why) if matches!(why.status, Status::Corrupt | Status::Unavailable) => why,
                result => return result,
            };
            let now = self.ledger.refresh_hold(self.holder, &self.file, &self.kept).await;
            if now.is_none() && self.ledger.read_only_reason().is_some() {
                return Err(reclaimed_under_reader(&self.file, &self.kept));
            }
            self.kept = now.filter(|now| now.root != self.kept.root).ok_or(failure)?;
        }
    }
}

/// A reader that cannot write to the catalog has only a hold that nobody else knows of.
pub fn reclaimed_under_reader(file: &FileName, kept: &KeptCheckpoint) -> SheafError {
    let number = kept.number;
    Status::Expired
        .because(format!("checkpoint {number} of {file} was reclaimed while it was read"))
}
