//! Letting a job's writers of a file find its earlier readers, and those readers find the writers.

use std::time::Duration;

use sheaf_core::draft::{DraftRecord, JobDraft};
use sheaf_core::{AttemptId, SheafError, timeouts};
use sheaf_net::JoinHandle;

use super::StoreClient;

/// A reader's word to its job's writers that it does not look for their writes. If it is dropped, it
/// ends when its lease lapses, as after a crash.
pub struct Enrolment {
    client: StoreClient,
    id: AttemptId,
    job: JobDraft,
    _lease: JoinHandle<Result<(), SheafError>>,
}

impl StoreClient {
    /// Enrols a reader of the file that the `job` would write through that draft.
    pub async fn enrol(&self, job: JobDraft) -> Result<Enrolment, SheafError> {
        let mut attempt = self.new_attempt();
        let id = attempt.id;
        if let Err(error) = self.context.backend.enrol(&mut attempt, job.id).await {
            return self.end_attempt(id, Err(error)).await;
        }
        let client = self.clone();
        let lease = self.context.host.task(async move { client.keep_lease(id).await });
        Ok(Enrolment { client: self.clone(), id, job, _lease: lease })
    }

    /// For how long an enrolment lasts at least, from the start of its last renewal.
    pub fn enrolment_lease(&self) -> Duration {
        timeouts::lease(timeouts::silence_without_job(&self.context.cluster))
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
    /// Renews it now, and says whether writers still find it.
    pub async fn renew(&self) -> bool {
        self.client.context.backend.renew(&self.client.context, self.id).await.unwrap_or(false)
    }

    /// Ends it. If the store does not answer now, its lease lapses instead.
    pub async fn withdraw(self) {
        let client = self.client.up_to_date().await;
        client.context.backend.withdraw(&client.context, self.id.run, self.job.id).await;
        client.end_attempt(self.id, Ok(())).await.ok();
    }
}
