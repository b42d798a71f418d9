//! Drafts on servers. A draft is a file in the catalog, so a commit and the note of it are one step.

use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use sheaf_core::descent::{Descendant, Tip};
use sheaf_core::draft::{
    Closed, DraftBase, DraftRecord, DraftStart, JobDraft, Revision, Stage, Writers,
};
use sheaf_core::image::{Manifest, Part, Root};
use sheaf_core::numbers::is_out_of_service;
use sheaf_core::provisional::{DraftSave, Edits, Mark};
use sheaf_core::records::{File, KeptCheckpoint, next_number};
use sheaf_core::{AttemptId, Boot, Checkpoint, FileName, Report, RunId, SheafError, timeouts};
use sheaf_folder::Voucher;
use sheaf_format::Stored;
use sheaf_net::Step;

use super::OnServers;
use crate::attempt::Attempt;
use crate::backend::Drafts;
use crate::backend::drafts::replaced_by_close;
use crate::hold::Hold;
use crate::{Context, events};

/// Stores a durable manifest of the same bytes as `checkpoint`.
async fn make_durable_copy(
    attempt: &mut Attempt<'_>,
    checkpoint: &KeptCheckpoint,
) -> Result<Root, SheafError> {
    let manifest = attempt.manifest(&checkpoint.root).await?;
    attempt.carry_list(&checkpoint.root).await?;
    // The draft's own writes are read too. A file may be open for hours, and they can rot meanwhile.
    attempt.inherits_from = checkpoint.root.attempts.clone();
    // No rank has a draft's bytes any more, so a segment that cannot be rebuilt cannot be redone.
    attempt.make_durable(manifest, &[]).await
}

/// Commits `revision` to `file`, by its durable copy at `root`.
async fn commit_revision(
    owner: &Attempt<'_>,
    file: &FileName,
    revision: &Revision,
    save: &DraftSave,
    root: Root,
) -> Result<(Report, DraftBase), SheafError> {
    let context = owner.context;
    let last = context.own_tips.take(file);
    let new = KeptCheckpoint {
        attempt: owner.id,
        declared: owner.report.bytes,
        time: context.host.date(),
        root,
        lineage: revision.lineage,
        ..revision.checkpoint.clone()
    };
    let add = |record: &mut File, base: DraftBase, latest: Option<&DraftSave>, keep| {
        let save = latest.unwrap_or(save);
        let keep = record.settle_keep(context.cluster.asked_keep, keep);
        let number = next_number(base.number, file)?;
        let report = Report { checkpoint: number, ..owner.report.clone() };
        let replaces = replaced_by_close(context, base, save);
        let saved = Descendant::of(record.checkpoints.last(), (number, owner.id), last);
        let mut new = KeptCheckpoint {
            descent: Some(Box::new(saved.descent)),
            number,
            replaces,
            save: save.to_commit(),
            pin: owner.pin_at_save(number),
            report: Box::new(report.clone()),
            ..new.clone()
        };
        new.prepare_commit(keep, owner.keep_every());
        record.commit(file, base.attempt, new, keep, File::stored_size).map(|()| report)
    };
    let ledger = context.ledger.counting_on(&owner.confirmers);
    ledger.commit_draft(owner.id, (file, revision), add).await
}

/// Whether a draft may have to start as an empty image. An open that will find no file must not
/// store one, since it would then need servers to learn that.
async fn may_start_blank(context: &Context, start: &DraftStart<'_>) -> Result<bool, SheafError> {
    let may_empty = start.flags.truncate || start.flags.cleared.is_some();
    if may_empty || start.held.is_some_and(|held| held.deleter().is_none()) {
        return Ok(may_empty);
    }
    match start.job {
        Some(job) if !job.writes && !start.flags.create => {
            let name = FileName::of_draft(job.id);
            Ok(context.retry_catalog(|| context.ledger.file(&name)).await?.is_unsynced_creation())
        }
        _ => Ok(start.flags.create),
    }
}

#[async_trait]
impl Drafts for OnServers {
    async fn start_draft(
        &self,
        owner: &mut Attempt<'_>,
        start: DraftStart<'_>,
    ) -> Result<Revision, SheafError> {
        let mut blank = None;
        if may_start_blank(&owner.context.for_job(), &start).await? {
            let lease = owner.lease();
            let root = lease.throughout(owner.make_durable(Manifest::default(), &[])).await?;
            blank = Some(KeptCheckpoint::blank(owner.id, root));
        }
        let start = DraftStart { blank: blank.as_ref(), ..start };
        owner.context.ledger.start_draft(owner.id, &start).await
    }

    async fn newest_revision(
        &self,
        owner: &Attempt<'_>,
        draft: RunId,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        owner.context.ledger.draft(owner.id, draft, syncs).await
    }

    async fn revise_draft(
        &self,
        owner: &Attempt<'_>,
        old: &Revision,
        new: &Revision,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        owner.context.ledger.revise_draft(owner.id, old, new, syncs).await
    }

    async fn follow_draft(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        job: JobDraft,
        writers: Writers,
    ) -> Result<Revision, SheafError> {
        owner.context.ledger.follow_draft(owner.id, file, job, writers).await
    }

    /// Only a folder starts from another.
    async fn note_read(
        &self,
        _: &Context,
        _: JobDraft,
        _: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        Ok(())
    }

    async fn note_early_read(
        &self,
        _: &Context,
        _: JobDraft,
        _: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        Ok(())
    }

    async fn note_deletion(
        &self,
        _: &Context,
        _: JobDraft,
        _: &FileName,
    ) -> Result<(), SheafError> {
        Ok(())
    }

    async fn note_stage(
        &self,
        owner: &Attempt<'_>,
        draft: RunId,
        stage: Stage,
    ) -> Result<(), SheafError> {
        owner.context.ledger.note_stage(owner.id, draft, stage).await
    }

    async fn current_draft(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        draft: RunId,
    ) -> Result<DraftRecord, SheafError> {
        owner.context.ledger.current_draft(owner.id, file, draft).await
    }

    async fn commit_draft(
        &self,
        mut owner: Attempt<'_>,
        file: &FileName,
        draft: RunId,
        edits: Option<&Edits>,
    ) -> Result<Closed, SheafError> {
        let context = owner.context;
        let (revision, save) = context.ledger.hold_draft(owner.id, file, draft, edits).await?;
        if revision.is_committed {
            return Ok(Closed { verdict: save.verdict(), checkpoint: revision.base });
        }
        let lease = owner.lease();
        owner.report.file_size = revision.checkpoint.size;
        owner.note_shrinkage(&revision.checkpoint.root).await;
        let mut hold = Hold::new(&owner, &FileName::of_draft(draft), revision.checkpoint.clone());
        let durable = hold
            .with_checkpoint(&mut owner, |owner, newest| make_durable_copy(owner, newest).boxed());
        let mut root = lease.throughout(durable).await?;
        context.host.step(Step::Confirmed).await;
        let (report, checkpoint) = loop {
            match commit_revision(&owner, file, &revision, &save, root.clone()).await {
                Err(refusal) if is_out_of_service(&refusal) => {
                    root = lease.throughout(owner.confirm_anew(&root, refusal)).await?;
                }
                outcome => break outcome?,
            }
        };
        // Otherwise another member has committed these writes meanwhile.
        if report.checkpoint > Checkpoint(0) {
            events::committed(owner.id, file, &report);
            let DraftBase { branch, number, .. } = checkpoint;
            context.own_tips.note(file, Tip { branch, number });
        }
        Ok(Closed { verdict: save.verdict(), checkpoint })
    }

    async fn marked_newest(
        &self,
        context: &Context,
        file: &FileName,
    ) -> Result<Option<KeptCheckpoint>, SheafError> {
        Ok(context.retry_catalog(|| context.ledger.file(file)).await?.checkpoints.pop())
    }

    async fn mark(
        &self,
        context: &Context,
        file: &FileName,
        kept: &KeptCheckpoint,
        mark: Mark,
    ) -> Result<(), SheafError> {
        context.retry_catalog(|| context.ledger.mark(file, kept.attempt, mark)).await
    }

    async fn leave_draft(
        &self,
        context: &Context,
        owner: RunId,
        draft: RunId,
        discards: bool,
    ) -> Result<(), SheafError> {
        let leave = || context.ledger.leave_draft(owner, draft, discards);
        let may_be_shared = owner != draft;
        if discards && may_be_shared {
            // Until the catalog knows, another open may commit these writes. So they have yet to fail.
            // That holds for a refused key too: no lease lapses while the catalog refuses the servers' as well.
            context.ledger.retry_forever(leave).await;
            return Ok(());
        }
        context.retry_catalog(leave).await
    }

    /// A server notes its own rot, and maintenance repairs that.
    async fn note_rot(&self, _: &FileName, _: &str, _: &SheafError) {}

    /// A close that fails waits until the catalog has ended its draft.
    fn voucher(&self, _: &str, _: RunId) -> Option<Voucher> {
        None
    }

    async fn doom_draft(
        &self,
        context: &Context,
        draft: RunId,
        rule: for<'a> fn(&'a mut File),
    ) -> Result<bool, SheafError> {
        context.retry_catalog(|| context.ledger.doom_draft(draft, rule)).await
    }

    /// Maintenance does that as soon as their leases lapse.
    async fn free_dead_drafts(&self, _: &Context, _: &FileName) -> Result<(), SheafError> {
        Ok(())
    }

    /// Servers take an open's writes whatever has become of its draft.
    async fn has_lost_draft(&self, _: RunId, _: RunId) -> bool {
        false
    }

    async fn is_draft_busy(&self, context: &Context, draft: RunId) -> bool {
        context.ledger.is_draft_busy(draft).await
    }

    /// A part whose server has not sealed it gets a boot that no server has, so the close rebuilds it.
    async fn seal(&self, context: &Context, parts: &mut [Part]) {
        let lacking = context.servers.seal(parts.iter().copied()).await;
        let unsealed = |part: &&mut Part| lacking.contains_key(&(part.server, part.object));
        parts.iter_mut().filter(unsealed).for_each(|part| part.boot = Boot(0));
    }

    fn unsealed_limit(&self, context: &Context) -> Option<Duration> {
        Some(timeouts::unsealed_object(&context.cluster))
    }
}
