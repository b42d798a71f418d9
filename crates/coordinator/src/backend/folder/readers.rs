//! In a folder an enrolment is a run, and a note among the drafts that names it.

use async_trait::async_trait;
use sheaf_core::draft::DraftRecord;
use sheaf_core::{RunId, SheafError};

use super::{InFolder, retrying};
use crate::Context;
use crate::attempt::Attempt;
use crate::backend::{Backend, Readers};

#[async_trait]
impl Readers for InFolder {
    async fn enrol(&self, reader: &mut Attempt<'_>, draft: RunId) -> Result<(), SheafError> {
        let (context, run) = (reader.context, reader.id.run);
        // The run comes first, since a note without one is swept away.
        retrying(context, || self.start_run(context, "", run, true)).await?;
        self.record_run(reader).await?;
        retrying(context, || self.folder.note_reader(draft, run)).await
    }

    async fn withdraw(&self, context: &Context, reader: RunId, draft: RunId) {
        retrying(context, || self.folder.forget_reader(draft, reader)).await.ok();
    }

    async fn has_readers(&self, context: &Context, draft: RunId) -> Result<bool, SheafError> {
        retrying(context, || self.folder.has_readers(draft)).await
    }

    async fn peek_draft(
        &self,
        context: &Context,
        draft: RunId,
    ) -> Result<Option<DraftRecord>, SheafError> {
        let found = retrying(context, || self.folder.draft(draft)).await?;
        Ok(found.and_then(|found| found.record.draft))
    }
}
