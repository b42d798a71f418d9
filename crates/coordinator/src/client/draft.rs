//! Writes that are stored and can be read back, but are not yet a checkpoint.
//!
//! A *draft* is an ordinary file under a reserved name, which starts as a reference to the real
//! file's newest checkpoint. Jobs save to it and load from it, ranks add segments to it through a
//! [`DraftAccess`], and maintenance repairs it.
//!
//! Each open of the file is one long attempt on the real file. That attempt keeps a lease, and
//! ends like any save: it makes the draft's manifest durable, and commits it if the draft's base
//! is still the newest. If the lease lapses instead, the real file has never been touched.

use std::collections::BTreeSet;

use sheaf_core::catalog_log::Policy;
use sheaf_core::draft::{Closed, DraftStart, JobDraft, OpenFlags};
use sheaf_core::provisional::Edits;
use sheaf_core::records::{File, Purpose};
use sheaf_core::{AttemptId, Checkpoint, Epoch, FileName, RunId, SheafError, Status};
use sheaf_fs::Signpost;
use sheaf_net::{InjectedBug, JoinHandle};

#[cfg(doc)]
use super::DraftAccess;
use super::{DraftTicket, StoreClient, Vouching};
use crate::{Context, Copiers};

/// One open's membership of a draft. If it is dropped, it ends when its lease lapses, as after a
/// crash.
pub struct Draft {
    client: StoreClient,
    id: AttemptId,
    draft: RunId,
    policy: Policy,
    file: FileName,
    by_path: bool,
    last_epoch: Epoch,
    /// The attempts whose objects the draft had when this open began.
    inherits_from: BTreeSet<AttemptId>,
    unconfirmed: Option<Departure>,
    vouching: Option<Vouching>,
    copiers: Option<Copiers>,
    _lease: JoinHandle<Result<(), SheafError>>,
}

/// That a member leaves its draft. Until the store knows, the job's other opens take the member for
/// one that is in use: they join its draft, commit what it has left there, and wait for it to end.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Departure {
    /// The run that stands for the member.
    pub owner: RunId,
    /// Its draft.
    pub draft: RunId,
    /// Whether the other members lose the draft too.
    pub discards: bool,
}

impl StoreClient {
    /// Tells the store of a `departure`. Any process may do this, and may repeat it.
    pub async fn depart(&self, departure: Departure) -> Result<(), SheafError> {
        let Departure { owner, draft, discards } = departure;
        self.context.backend.leave_draft(&self.context, owner, draft, discards).await
    }

    /// As [`Self::remove`], for a `job` to which the file may exist only as its draft.
    pub async fn remove_in(&self, job: JobDraft, file: &FileName) -> Result<(), SheafError> {
        self.note_deletion(job, file).await?;
        let context = self.context.for_job();
        // The draft comes first. Otherwise it could be committed between the two, and stay.
        let had_draft = context.backend.doom_draft(&context, job.id, File::end_if_new).await?;
        match context.backend.remove(&context, file, None, None).await {
            Err(missing) if missing.status == Status::NotCommitted && had_draft => Ok(()),
            removed => removed,
        }
    }

    /// See [`sheaf_folder::Folder::check_path`].
    pub async fn check_path(&self, file: &FileName) -> Result<bool, SheafError> {
        self.context.backend.check_path(&self.context.for_job(), file).await
    }

    /// Frees the drafts that dead jobs have left of a removed `file`. If there are any, this watches
    /// them for some seconds first.
    pub async fn free_dead_drafts(&self, file: &FileName) -> Result<(), SheafError> {
        self.context.backend.free_dead_drafts(&self.context, file).await
    }

    /// Tells all the processes of a `job` that one has `read` a checkpoint in `SHEAF_FROM`.
    pub async fn note_read(
        &self,
        job: JobDraft,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        self.context.backend.note_read(&self.context, job, read).await
    }

    /// As [`Self::note_read`], for a read from before the job had a name. Of those the highest counts.
    pub async fn note_early_read(
        &self,
        job: JobDraft,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        self.context.backend.note_early_read(&self.context, job, read).await
    }

    /// Tells all the processes of a `job` that one has deleted `file`, which `SHEAF_FROM` may still have.
    pub async fn note_deletion(&self, job: JobDraft, file: &FileName) -> Result<(), SheafError> {
        self.context.backend.note_deletion(&self.context, job, file).await
    }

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
        self.draft_after_reading(None, job, file, flags).await
    }

    /// As [`Self::draft_in`], for a job that may have `last_read` a checkpoint in `SHEAF_FROM`. If
    /// the file has none in the store, a new draft begins from that.
    pub async fn draft_after_reading(
        &self,
        last_read: Option<(Checkpoint, AttemptId)>,
        job: Option<JobDraft>,
        file: &FileName,
        flags: OpenFlags,
    ) -> Result<(Draft, DraftTicket), SheafError> {
        let mut attempt = self.new_attempt();
        attempt.by_path = flags.by_path;
        let (mut attempt, holds) = self.open_attempt(attempt, file, Purpose::Draft).await?;
        attempt.last_read = last_read;
        let id = attempt.id;
        let client = self.clone();
        let lease = self.context.host.task(async move { client.keep_lease(id).await });
        let is_reused = self.context.host.has_bug(InjectedBug::ReusedJobName);
        let job = job.map(|job| if is_reused { JobDraft { id: RunId(1), ..job } } else { job });
        let start =
            DraftStart { real: file, flags, held: holds.last(), damage: None, blank: None, job };
        let started = self.context.backend.start_draft(&mut attempt, start).await;
        let revision = match self.context.unless_unimported(file, started).await {
            Ok(revision) => revision,
            Err(error) => return self.end_attempt(id, Err(error)).await,
        };
        let may_be_shared = revision.draft != id.run;
        let voucher = self.context.backend.voucher(&revision.checkpoint.root.dir, id.run);
        let voucher = voucher.filter(|_| may_be_shared);
        let draft = Draft {
            client: self.clone(),
            id,
            draft: revision.draft,
            policy: attempt.policy,
            file: file.clone(),
            by_path: flags.by_path,
            last_epoch: attempt.last_epoch,
            unconfirmed: None,
            inherits_from: revision.checkpoint.root.attempts.clone(),
            vouching: voucher.map(|voucher| Vouching::start(&self.context.host, voucher)),
            copiers: None,
            _lease: lease,
        };
        let begun_from =
            attempt.begun_from.filter(|(_, saver)| *saver == revision.checkpoint.attempt);
        let shared_domains = draft.policy.roster.shared_domains();
        let parity = draft.policy.parity;
        let ticket = DraftTicket { owner: id, parity, shared_domains, revision, begun_from };
        Ok((draft, ticket))
    }
}

impl Context {
    /// Follows the freeing of a deleted `file`. A signpost without checkpoints would fail every open of that name.
    pub(crate) async fn take_signpost_down_if_removed(&self, file: &FileName) {
        let signpost = self.frees_deleted_files.as_ref().and_then(|site| Signpost::of(site, file));
        if let Some(signpost) = signpost
            && self.backend.marked_newest(self, file).await == Ok(None)
        {
            signpost.take_down().ok();
        }
    }
}

impl Draft {
    /// The run that stands for this open. A draft that no other open shares is named after it.
    pub fn owner(&self) -> RunId {
        self.id.run
    }

    /// Has the next close give its copy to `copiers`, if the file is flat and large enough.
    pub fn share_copies_with(&mut self, copiers: Copiers) {
        self.copiers = Some(copiers);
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
        self.close(declared, None).await.map(drop)
    }

    /// As [`Self::commit_and_leave`], for a close that may leave its file [in doubt](sheaf_core::provisional) by its
    /// `edits`.
    pub async fn close(
        &mut self,
        declared: u64,
        edits: Option<&Edits>,
    ) -> Result<Closed, SheafError> {
        // The saves may have used servers that were added after the draft began.
        self.client = self.client.up_to_date().await;
        let mut attempt = self.client.resume_attempt(self.id);
        attempt.policy = self.policy.clone();
        attempt.by_path = self.by_path;
        attempt.last_epoch = self.last_epoch;
        attempt.report.bytes = declared;
        attempt.inherits_from = self.inherits_from.clone();
        attempt.copiers = self.copiers.take();
        let backend = &self.client.context.backend;
        let outcome = backend.commit_draft(attempt, &self.file, self.draft, edits).await;
        self.leave(outcome.is_err()).await;
        outcome
    }

    /// Ends the draft, also for its other members.
    pub async fn discard(mut self) {
        self.leave(true).await;
        self.clear_up().await
    }

    /// Stops being a member of the draft. A member that may have left only some of its writes there
    /// `discards` the draft for the other members too.
    pub async fn leave(&mut self, discards: bool) {
        self.stop_vouching();
        let departure = Departure { owner: self.id.run, draft: self.draft, discards };
        self.client = self.client.up_to_date().await;
        self.unconfirmed = self.client.depart(departure).await.err().map(|_| departure);
    }

    /// Keeps the draft's other members from committing it, even if the store cannot be told.
    pub fn stop_vouching(&mut self) {
        self.vouching = None;
    }

    /// The open's departure, if it has left and the store may not know. The caller must then
    /// [repeat](StoreClient::depart) that before its job uses the file again.
    pub fn unconfirmed_departure(&self) -> Option<Departure> {
        self.unconfirmed
    }

    /// Ends the attempt of an open that has left, and frees what it no longer needs. If the store
    /// does not answer now, maintenance or a later job does this.
    pub async fn clear_up(self) {
        let Self { client, id, .. } = &self;
        client.end_attempt(*id, Ok(())).await.ok();
    }
}
