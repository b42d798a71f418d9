//! In a folder a job's change is announced in its call's slot, so that any rank can finish it.

use async_trait::async_trait;
use sheaf_core::records::File;
use sheaf_core::{Checkpoint, FileName, Outcome, Report, SheafError};

use super::InFolder;
use crate::attempt::Attempt;
use crate::backend::{Backend, Changes, JobChange};
use crate::managing::own_part;

#[async_trait]
impl Changes for InFolder {
    async fn file_for_call(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
    ) -> Result<File, SheafError> {
        self.file(attempt.context, name).await
    }

    async fn change(
        &self,
        attempt: &mut Attempt<'_>,
        name: &FileName,
        number: Checkpoint,
        change: JobChange,
    ) -> Result<Outcome, SheafError> {
        let context = attempt.context;
        let in_call = match self.why_unrecorded(attempt.id.run) {
            Some(_) => Self::new(self.folder.clone()),
            None => Self::new(self.folder.on_behalf_of(attempt.id)),
        };
        let result = match change {
            JobChange::Pin(pin) => in_call.set_pin(context, name, number, pin).await,
            JobChange::GoBack => {
                let seen = own_part(self.file(context, name).await?);
                seen.check_pins_known_after(name, number)?;
                in_call.remove(context, name, Some(number), Some(&seen)).await
            }
        };
        // After an error this finishes the change, if that has begun.
        Ok(attempt.decide(result.map(|()| Report::default())).await)
    }
}
