//! Writes that are stored with parity and can be read back, but are not yet a checkpoint.
//!
//! A *draft* is an ordinary file under a reserved name, which starts as a reference to the real
//! file's newest checkpoint. Jobs save to it and load from it, ranks add segments to it through a
//! [`DraftAccess`], and maintenance repairs it.
//!
//! Each open of the file is one long attempt on the real file. That attempt keeps a lease, and
//! ends like any save: it makes the draft's manifest durable, and commits it if the draft's base
//! is still the newest. If the lease lapses instead, the real file has never been touched.

use futures::FutureExt;
use sheaf_catalog::{DraftStart, OpenFlags};
use sheaf_core::catalog_log::Policy;
use sheaf_core::draft::{FIRST_REVISION, JobDraft, Revision};
use sheaf_core::folder::FilePolicy;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::records::{File, KeptCheckpoint, Purpose, next_number};
use sheaf_core::{AttemptId, Checkpoint, Epoch, FileName, Report, RunId, SheafError};
use sheaf_format::Stored;
use sheaf_net::JoinHandle;

#[cfg(doc)]
use super::DraftAccess;
use super::{DraftTicket, StoreClient};
use crate::attempt::Attempt;
use crate::events;
use crate::hold::Hold;

/// One open's membership of a draft. If it is dropped, it ends when its lease lapses, as after a
/// crash.
pub struct Draft {
    client: StoreClient,
    id: AttemptId,
    draft: RunId,
    policy: Policy,
    file_policy: Option<FilePolicy>,
    file: FileName,
    base: Option<KeptCheckpoint>,
    last_epoch: Epoch,
    _lease: JoinHandle<Result<(), SheafError>>,
}

impl StoreClient {
    /// Begins a draft of the next checkpoint of `file`, which no other open shares.
    pub async fn draft(&self, file: &FileName, flags: OpenFlags) -> Result<Draft, SheafError> {
        Ok(self.draft_in(None, file, flags).await?.0)
    }

    /// Joins the draft that the other opens of a `job` have of `file`, or begins one. A draft that
    /// is joined is not truncated: the caller must do that.
    pub async fn draft_in(
        &self,
        job: Option<JobDraft>,
        file: &FileName,
        flags: OpenFlags,
    ) -> Result<(Draft, DraftTicket), SheafError> {
        let (Attempt { id, policy, file_policy, .. }, mut holds) =
            self.begin_attempt(file, Purpose::Draft).await?;
        let client = self.clone();
        let keep_lease = async move { client.keep_lease(id).await };
        let mut draft = Draft {
            client: self.clone(),
            id,
            draft: id.run,
            policy,
            file_policy,
            file: file.clone(),
            base: holds.pop(),
            last_epoch: Epoch::default(),
            _lease: self.context.host.task(keep_lease),
        };
        match draft.start(job, flags).await {
            Ok(revision) => {
                draft.draft = revision.draft;
                let ticket = DraftTicket { owner: id, parity: draft.policy.parity, revision };
                Ok((draft, ticket))
            }
            Err(error) => self.end_attempt(id, Err(error)).await,
        }
    }
}

impl Draft {
    /// The run that stands for this open. A draft that no other open shares is named after it.
    pub fn owner(&self) -> RunId {
        self.id.run
    }

    fn attempt(&self) -> Attempt<'_> {
        let (policy, last_epoch) = (self.policy.clone(), self.last_epoch);
        Attempt {
            policy,
            file_policy: self.file_policy,
            last_epoch,
            ..self.client.resume_attempt(self.id)
        }
    }

    async fn start(
        &mut self,
        job: Option<JobDraft>,
        flags: OpenFlags,
    ) -> Result<Revision, SheafError> {
        let blank = match flags.truncate || (flags.create && self.base.is_none()) {
            true => Some(self.blank().await?),
            false => None,
        };
        // Opens of a flat file share no draft, because each commit publishes an image of its own.
        let job = job.filter(|_| self.attempt().flat_folder().is_none());
        let (real, held, blank) = (&self.file, self.base.as_ref(), blank.as_ref());
        let start = DraftStart { real, flags, held, blank, job };
        self.client.context.ledger.start_draft(self.id, &start).await
    }

    async fn blank(&mut self) -> Result<KeptCheckpoint, SheafError> {
        let mut attempt = self.attempt();
        let lease = attempt.lease();
        let root = lease.throughout(attempt.make_durable(Manifest::default(), &[])).await?;
        self.last_epoch = attempt.last_epoch;
        let (number, (size, declared, time, report, arrays)) = (FIRST_REVISION, <_>::default());
        Ok(KeptCheckpoint { number, attempt: self.id, size, declared, time, report, root, arrays })
    }

    /// Commits the draft as the file's next checkpoint, unless the file has its bytes already. The
    /// caller must have put all its writes in the draft. They `declared` so many bytes.
    pub async fn commit(mut self, declared: u64) -> Result<(), SheafError> {
        let outcome = self.commit_and_leave(declared).await;
        self.clear_up().await;
        outcome
    }

    /// As [`Self::commit`], and leaves it to the caller to [clear up](Self::clear_up).
    pub async fn commit_and_leave(&mut self, declared: u64) -> Result<(), SheafError> {
        // The saves may have used servers that were added after the draft began.
        self.client = self.client.up_to_date().await;
        let outcome = self.make_durable_and_commit(self.attempt(), declared).await;
        self.leave(outcome.is_err()).await;
        outcome
    }

    async fn make_durable_and_commit(
        &self,
        mut attempt: Attempt<'_>,
        declared: u64,
    ) -> Result<(), SheafError> {
        let (file, context) = (&self.file, &self.client.context);
        let revision = context.ledger.hold_draft(self.id, self.draft).await?;
        if revision.is_committed {
            return Ok(());
        }
        let (lease, KeptCheckpoint { size, arrays, .. }) = (attempt.lease(), &revision.checkpoint);
        (attempt.report.file_size, attempt.report.bytes) = (*size, declared);
        lease.during(attempt.create_image(file, *size, self.base.as_ref(), arrays)).await?;
        let mut hold =
            Hold::new(&attempt, &FileName::of_draft(self.draft), revision.checkpoint.clone());
        let durable = hold.with_checkpoint(&mut attempt, |attempt, newest| {
            make_durable_copy(attempt, newest).boxed()
        });
        let root = lease.throughout(durable).await?;
        let (time, report) = (context.host.date(), attempt.report.clone());
        let new = KeptCheckpoint {
            attempt: self.id,
            declared,
            time,
            report,
            root,
            ..revision.checkpoint.clone()
        };
        let add = |record: &mut File, base, keep| self.add(record, base, new.clone(), keep);
        let report = context.ledger.commit_draft(self.id, (file, &revision), add).await?;
        if let Some(folder) = attempt.flat_folder() {
            context.publish(folder, self.id, file).await;
        }
        if report.checkpoint > Checkpoint(0) {
            events::committed(self.id, file, &report);
        }
        Ok(())
    }

    /// Makes `new` the next checkpoint in the file's `record`.
    fn add(
        &self,
        record: &mut File,
        base: Option<AttemptId>,
        new: KeptCheckpoint,
        keep: u32,
    ) -> Result<Report, SheafError> {
        let file = &self.file;
        let number = next_number(record.checkpoints.last(), file)?;
        let report = Report { checkpoint: number, ..new.report.clone() };
        let keep = self.file_policy.map_or(keep, |policy| policy.keep.get());
        record.policy = self.file_policy;
        let new = KeptCheckpoint { number, report: report.clone(), ..new };
        record.commit(file, base, new, keep, File::stored_size).map(|()| report)
    }

    /// Ends the draft, also for its other members.
    pub async fn discard(self) {
        self.leave(true).await;
        self.clear_up().await
    }

    /// Stops being a member of the draft. A member that may have left only some of its writes there
    /// `discards` the draft for the other members too.
    pub async fn leave(&self, discards: bool) {
        let leave = || self.client.context.ledger.leave_draft(self.id.run, self.draft, discards);
        self.client.context.retry_catalog(leave).await.ok();
    }

    /// Ends the attempt of an open that has left, and frees what it no longer needs. If the catalog
    /// does not answer now, maintenance does this later.
    pub async fn clear_up(self) {
        let Self { client, id, .. } = &self;
        client.end_attempt(*id, Ok(())).await.ok();
        client.context.reclaim_folder([self.file.clone()]).await.ok();
    }
}

/// Stores a durable manifest of the same bytes as `checkpoint`, in the attempt's format.
async fn make_durable_copy(
    attempt: &mut Attempt<'_>,
    checkpoint: &KeptCheckpoint,
) -> Result<Root, SheafError> {
    let mut manifest = attempt.manifest(&checkpoint.root).await?;
    if let Some(folder) = attempt.flat_folder().cloned() {
        manifest = attempt.flatten(&folder, manifest, checkpoint.size).await?;
    }
    // No rank has a draft's bytes any more, so a segment that cannot be rebuilt cannot be redone.
    attempt.make_durable(manifest, &[]).await
}
