//! On servers an enrolment is an open attempt on a file that is never saved.

use async_trait::async_trait;
use sheaf_core::draft::DraftRecord;
use sheaf_core::records::Purpose;
use sheaf_core::{FileName, RunId, SheafError};

use super::OnServers;
use crate::Context;
use crate::attempt::Attempt;
use crate::backend::{Backend, Readers};

fn name_for(draft: RunId) -> Result<FileName, SheafError> {
    FileName::new(&format!("(readers of {draft})"))
}

#[async_trait]
impl Readers for OnServers {
    async fn enrol(&self, reader: &mut Attempt<'_>, draft: RunId) -> Result<(), SheafError> {
        self.open_alone(reader, &name_for(draft)?, Purpose::Draft).await.map(drop)
    }

    async fn withdraw(&self, _: &Context, _: RunId, _: RunId) {}

    async fn has_readers(&self, context: &Context, draft: RunId) -> Result<bool, SheafError> {
        let name = name_for(draft)?;
        let open = context.ledger.retry_unless_denied(|| context.ledger.open_attempts()).await?;
        Ok(open.iter().any(|open| open.file == name))
    }

    async fn peek_draft(
        &self,
        context: &Context,
        draft: RunId,
    ) -> Result<Option<DraftRecord>, SheafError> {
        context.ledger.peek_draft(draft).await
    }
}
