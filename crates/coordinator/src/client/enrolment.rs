//! Letting a job's writers of a file find its earlier readers, and those readers find the writers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sheaf_core::draft::{DraftRecord, JobDraft};
use sheaf_core::{AttemptId, SheafError};
use sheaf_net::JoinHandle;

use super::StoreClient;

/// A reader's word to its job's writers that it does not look for their writes. If it is dropped, it
/// ends when its lease lapses, as after a crash.
pub struct Enrolment {
    client: StoreClient,
    id: AttemptId,
    job: JobDraft,
    has_lapsed: Arc<AtomicBool>,
    _lease: JoinHandle<()>,
}

impl StoreClient {
    /// Enrols a reader of the file that the `job` would write through that draft.
    pub async fn enrol(&self, job: JobDraft) -> Result<Enrolment, SheafError> {
        let mut attempt = self.new_attempt();
        let id = attempt.id;
        if let Err(error) = self.context.backend.enrol(&mut attempt, job.id).await {
            return self.end_attempt(id, Err(error)).await;
        }
        let has_lapsed = Arc::new(AtomicBool::new(false));
        let renew = {
            let client = self.clone();
            let has_lapsed = has_lapsed.clone();
            async move {
                client.keep_lease(id).await.ok();
                has_lapsed.store(true, Relaxed);
            }
        };
        let lease = self.context.host.task(renew);
        Ok(Enrolment { client: self.clone(), id, job, has_lapsed, _lease: lease })
    }

    /// Whether any reader of that `job` and file is enrolled.
    pub async fn has_readers(&self, job: JobDraft) -> Result<bool, SheafError> {
        self.context.backend.has_readers(&self.context, job.id).await
    }

    /// The record of the draft that the writers of a `job` share, if they have one.
    pub async fn peek_draft(&self, job: JobDraft) -> Result<Option<DraftRecord>, SheafError> {
        self.context.backend.peek_draft(&self.context, job.id).await
    }
}

impl Enrolment {
    /// Whether the store has given it up, so that writers no longer find it.
    pub fn has_lapsed(&self) -> bool {
        self.has_lapsed.load(Relaxed)
    }

    /// Ends it. If the store does not answer now, its lease lapses instead.
    pub async fn withdraw(self) {
        let client = self.client.up_to_date().await;
        client.context.backend.withdraw(&client.context, self.id.run, self.job.id).await;
        client.end_attempt(self.id, Ok(())).await.ok();
    }
}
