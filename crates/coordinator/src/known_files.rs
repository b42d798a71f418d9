//! What a job knows of its files, so that it notices when a backup has been restored under it.
//!
//! A save that declares only some bytes counts on the rest being as the job last saved or read them. What
//! `sheaf rm` removes counts as never committed. But what a restore loses was committed, and a save that
//! inherited from an older checkpoint in its place would mix two states of the model.

use std::collections::BTreeMap;

use sheaf_core::catalog_log::LogPosition;
use sheaf_core::{Checkpoint, FileName, SheafError, Status};

use crate::attempt::Attempt;

/// Beyond this many files, the one that was used longest ago is forgotten.
const MAX_FILES: usize = 1 << 14;

/// Each file's newest number when the job last saved or read it, and a state of the catalog that was durable then.
#[derive(Default)]
pub struct KnownFiles(BTreeMap<FileName, (Checkpoint, LogPosition)>);

impl KnownFiles {
    /// Notes that `attempt` has saved or read `file`, whose `newest` checkpoint this is.
    pub fn note(&mut self, attempt: &Attempt<'_>, file: &FileName, newest: Checkpoint) {
        let durable = attempt.context.ledger.seen_durable();
        // A folder has no log, and a draft is lost with its own record.
        if durable.index == 0 || file.draft_owner().is_some() {
            return;
        }
        self.0.insert(file.clone(), (newest, durable));
        if self.0.len() > MAX_FILES
            && let Some((oldest, _)) = self.0.iter().min_by_key(|(_, (_, durable))| durable)
        {
            self.0.remove(&oldest.clone());
        }
    }

    /// Lets the job's next save of `file` inherit from whatever is newest then. Call this when the job
    /// itself has gone back, or has been told that the file has no checkpoint.
    pub fn forget(&mut self, file: &FileName) {
        self.0.remove(file);
    }

    /// Refuses to let the open `attempt` inherit from `file`, if that has lost what the job knows.
    pub async fn check(&self, attempt: &Attempt<'_>, file: &FileName) -> Result<(), SheafError> {
        match self.0.get(file) {
            Some(&(known, durable))
                if attempt.newest < known && attempt.context.ledger.has_lost(durable).await? =>
            {
                Err(Status::Conflict.because(format!(
                    "the cluster was restored to before checkpoint {known} of {file}, from which this \
                     save would inherit. Restart the job, read the file again, or save all of it"
                )))
            }
            _ => Ok(()),
        }
    }
}
