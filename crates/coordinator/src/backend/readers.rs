//! The part of the seam by which a job's writers of a file find its earlier readers.
//!
//! A reader has a draft of its own under a random name, so it *enrols* under the name of the job's.
//! An enrolment is a run, which holds no bytes. It counts only for as long as that run lasts.

use async_trait::async_trait;
use sheaf_core::draft::DraftRecord;
use sheaf_core::{RunId, SheafError};

use crate::Context;
use crate::attempt::Attempt;

/// Each `draft` is the one that a job's writers of a file share. It need not exist.
#[async_trait]
pub trait Readers: Send + Sync {
    /// Starts the run of `reader`, and makes it an enrolment. Forgetting the run ends that.
    async fn enrol(&self, reader: &mut Attempt<'_>, draft: RunId) -> Result<(), SheafError>;

    /// Removes whatever the enrolment `reader` has outside its run, as far as that is possible now.
    async fn withdraw(&self, context: &Context, reader: RunId, draft: RunId);

    /// Whether any reader is enrolled.
    async fn has_readers(&self, context: &Context, draft: RunId) -> Result<bool, SheafError>;

    /// The record of a draft, for a process that is no member of it.
    async fn peek_draft(
        &self,
        context: &Context,
        draft: RunId,
    ) -> Result<Option<DraftRecord>, SheafError>;
}
