//! A cluster's servers and catalog as a [`Backend`]. Each longer step has a file of its own in this crate.

mod changes;
mod drafts;
mod readers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_trait::async_trait;
use sheaf_catalog::{CatalogError, Recollection};
use sheaf_core::expiry::Pin;
use sheaf_core::image::{Manifest, Root};
use sheaf_core::records::{File, Identity, KeptCheckpoint, Purpose, RunOutcomes};
use sheaf_core::tree::PollEnd;
use sheaf_core::{AttemptId, Checkpoint, Epoch, FileName, Outcome, RunId, SheafError, Status};
use sheaf_format::Stored;

use super::{Backend, Progress, SaveIntent};
use crate::attempt::Attempt;
use crate::client::JOB_NAME;
use crate::reclaim::Freed;
use crate::slow_disk::DiskSurvey;
use crate::task::PlannedTask;
use crate::{Context, StoreClient, VerifyReport};

/// All its state is in the [`Context`].
pub struct OnServers;

/// Changes the record of the file `name` by a `rule` that is safe to repeat.
async fn edit(
    context: &Context,
    name: &FileName,
    rule: impl Fn(&mut File) -> Result<(), SheafError> + Sync,
) -> Result<(), SheafError> {
    let in_doubt = |SheafError { status, message }| {
        status.because(format!("{message}. {name} may have changed all the same: see `sheaf ls`"))
    };
    context.retry_catalog(|| context.ledger.edit_file(name, &rule)).await.map_err(in_doubt)?
}

/// As in opening, a call waits for the catalog without limit, but not for the servers.
async fn ask_in_call<T, F: Future<Output = Result<Result<T, SheafError>, CatalogError>>>(
    attempt: &Attempt<'_>,
    ask: impl Fn() -> F,
) -> Result<T, SheafError> {
    let ask = || async {
        match ask().await {
            Err(CatalogError::NoQuorum) => Ok(Err(CatalogError::NoQuorum.into())),
            answer => answer,
        }
    };
    let ledger = &attempt.context.ledger;
    attempt
        .retrying(|| async { attempt.retry.watch_change(ledger.retry_unless_denied(ask)).await? })
        .await
}

/// Fails unless all the checkpoints of this `file`, or all `after` one, may be removed.
async fn check_removal(
    context: &Context,
    name: &FileName,
    after: Option<Checkpoint>,
    file: &File,
) -> Result<(), SheafError> {
    if file.checkpoints.is_empty() {
        // An earlier removal may have found no quorum, and a rollback would then undo it.
        context.retry_catalog(|| context.ledger.require_durable()).await?;
        return Err(Status::NotCommitted.because(format!("there is no file {name}")));
    }
    // The newer checkpoints may be the only whole ones.
    if let Some(number) = after
        && file.checkpoints.iter().any(|kept| kept.number > number)
    {
        file.check_no_pin_after(name, number)?;
        StoreClient::within(context.clone()).require_readable(name, number).await?;
    }
    Ok(())
}

#[async_trait]
impl Backend for OnServers {
    async fn start_run(
        &self,
        context: &Context,
        job: &str,
        run: RunId,
        _is_alone: bool,
    ) -> Result<(), SheafError> {
        Ok(context.ledger.start_run(job, run, None).await.map(drop)?)
    }

    async fn forget_run(&self, context: &Context, job: &str, run: RunId) {
        // If this fails, the run's lease will lapse instead.
        context.ledger.forget_run(job, run).await.ok();
    }

    async fn stored_name(
        &self,
        attempt: &Attempt<'_>,
        given: &FileName,
        patience: Option<Duration>,
    ) -> Result<FileName, SheafError> {
        let ledger = &attempt.context.ledger;
        if let Some(patience) = patience {
            return ledger.retry_for(patience, || ledger.stored_name(given)).await?;
        }
        ask_in_call(attempt, || ledger.stored_name(given)).await
    }

    /// Nobody can put anything on servers but through Sheaf.
    async fn refuse_unimported(&self, _: &Context, _: &FileName) -> Result<(), SheafError> {
        Ok(())
    }

    async fn open(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        attempt.open_in_catalog(file, purpose).await
    }

    async fn open_alone(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let ledger = &attempt.context.ledger;
        // This takes the place of a job's joining, so it waits as long for the catalog.
        let timeout = attempt.patience();
        ledger.retry_for(timeout, || ledger.start_run(JOB_NAME, attempt.id.run, None)).await?;
        attempt.open(file, purpose).await
    }

    async fn try_renew(&self, context: &Context, id: AttemptId) -> Result<bool, SheafError> {
        Ok(context.ledger.try_renew(id, &BTreeSet::new()).await?)
    }

    async fn renew(&self, context: &Context, id: AttemptId) -> Result<bool, SheafError> {
        let (ledger, no_fences) = (&context.ledger, BTreeSet::new());
        ledger.retry_unless_denied(|| ledger.try_renew(id, &no_fences)).await
    }

    /// The catalog has the fence first, so that a server which restarts still learns of it.
    async fn fence(&self, context: &Context, id: AttemptId, epochs: BTreeSet<Epoch>) {
        if context.ledger.renew(id, &epochs).await {
            context.servers.fence(id, epochs).await;
        }
    }

    /// A server takes the writes of any open attempt.
    async fn begin_save(&self, _: &mut Attempt<'_>, _: SaveIntent<'_>) -> Result<(), SheafError> {
        Ok(())
    }

    /// What is inherited must be confirmed after the last sync, and not before.
    async fn while_writing(&self, _: AttemptId, _: &Manifest) {}

    async fn make_durable(
        &self,
        attempt: &mut Attempt<'_>,
        manifest: Manifest,
        saves: &[PlannedTask],
    ) -> Result<Root, SheafError> {
        let mut survey = DiskSurvey::begin(attempt);
        let root = attempt.make_durable_on_servers(manifest, saves).await?;
        if let Some((server, waited)) = survey.slow_disk() {
            attempt.report.note_late_server(server, waited);
        }
        Ok(root)
    }

    async fn commit(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
        base: Option<AttemptId>,
        new: KeptCheckpoint,
    ) -> Outcome {
        let new = KeptCheckpoint { pin: attempt.pin_at_save(new.number), ..new };
        let add = |record: &mut File, keep| {
            let keep = record.settle_keep(attempt.context.cluster.asked_keep, keep);
            record.commit(file, base, new.clone(), keep, File::stored_size)
        };
        attempt.commit(file, add).await
    }

    async fn decide(
        &self,
        context: &Context,
        id: AttemptId,
        is_open: bool,
        outcome: Outcome,
    ) -> Outcome {
        match is_open {
            true => context.ledger.close(id, outcome).await,
            false => context.ledger.decide(id, outcome).await,
        }
    }

    async fn give_up(
        &self,
        context: &Context,
        id: AttemptId,
        reason: &str,
        recall: &Recollection,
    ) -> RunOutcomes {
        context.give_up_in_catalog(id, reason, recall).await
    }

    /// No server has to confirm this, so the ranks get their outcome even if most servers are down.
    async fn end_run(
        &self,
        context: &Context,
        id: AttemptId,
        known: &RunOutcomes,
        reason: &str,
    ) -> RunOutcomes {
        let end = || context.ledger.end_run(id.run, known, reason);
        // Any catalog would give the same status, so one that refuses the key need not record it.
        context.ledger.retry_unless_denied(end).await.unwrap_or_else(|refusal| {
            let mut outcomes = known.clone();
            outcomes.give_up(&format!("{reason}, and {}", refusal.message));
            outcomes
        })
    }

    async fn end_poll(
        &self,
        context: &Context,
        run: RunId,
        poll: u64,
        proposed: PollEnd,
    ) -> PollEnd {
        context.ledger.retry_forever(|| context.ledger.end_poll(run, poll, proposed)).await
    }

    async fn peek_loss(&self, context: &Context, run: RunId) -> Result<Option<String>, SheafError> {
        Ok(context.ledger.peek_loss(run).await?)
    }

    async fn explain(
        &self,
        context: &Context,
        _: AttemptId,
        _: &FileName,
        _: &KeptCheckpoint,
        error: SheafError,
    ) -> SheafError {
        context.servers.explain(error)
    }

    /// A hold keeps a checkpoint's parts from being reclaimed, but a repair changes only the file's
    /// record, and not the held copy of it. So a held checkpoint may seem to have lost more than
    /// parity covers, although each loss was repaired before the next.
    async fn after_failed_read(
        &self,
        context: &Context,
        holder: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> Result<KeptCheckpoint, SheafError> {
        let latest = context.ledger.refresh_hold(holder, file, held).await;
        latest.filter(|latest| latest.root != held.root).ok_or(error)
    }

    fn has_repair(&self) -> bool {
        true
    }

    /// Maintenance finds out who is dead, and this can only wait for that.
    async fn make_room(
        &self,
        context: &Context,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        is_first_try: bool,
    ) -> Result<Freed, SheafError> {
        context.reclaim_for(attempt, revoked, is_first_try).await
    }

    /// Maintenance reclaims, and no job does.
    async fn finish_reclaiming(&self) {}

    async fn reclaim(&self, context: &Context) -> Result<(), SheafError> {
        context.reclaim_all().await
    }

    async fn files(&self, context: &Context) -> Result<BTreeMap<FileName, File>, SheafError> {
        let mut files = context.retry_catalog(|| context.ledger.files()).await?;
        files.retain(|name, _| name.draft_owner().is_none());
        Ok(files)
    }

    async fn may_hide_files(&self, _: &FileName) -> bool {
        false
    }

    async fn file(&self, context: &Context, name: &FileName) -> Result<File, SheafError> {
        context.retry_catalog(|| context.ledger.file(name)).await
    }

    async fn file_with(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
    ) -> Result<File, SheafError> {
        context.retry_catalog(|| context.ledger.file_with(name, Some(number))).await
    }

    async fn remove(
        &self,
        context: &Context,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: Option<&File>,
    ) -> Result<(), SheafError> {
        let file = match seen {
            Some(seen) => seen.clone(),
            None => self.file(context, name).await?,
        };
        check_removal(context, name, after, &file).await?;
        let change = || context.ledger.remove(name, after, &file);
        let in_doubt = |SheafError { status, message }| {
            let what = if after.is_some() { "gone back" } else { "been removed" };
            status.because(format!(
                "{message}. {name} may have {what} all the same, and then its space is freed \
                 later: see `sheaf ls`"
            ))
        };
        context.retry_catalog(change).await.map_err(in_doubt)??;
        // This spares whatever the checkpoints that are still kept name.
        context.reclaim_removed(&file).await
    }

    async fn set_aside(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
        number: Checkpoint,
        seen: &File,
    ) -> Result<String, SheafError> {
        let context = attempt.context;
        let aside = name.set_aside_by(attempt.id)?;
        context.retry_catalog(|| context.ledger.set_aside(name, number, seen, &aside)).await??;
        Ok(format!("the file {aside}"))
    }

    async fn set_pin(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
        pin: Option<Pin>,
    ) -> Result<(), SheafError> {
        let seen = self.file(context, name).await?.identity_of(name, number)?;
        edit(context, name, |file| file.set_pin(name, seen, pin)).await
    }

    async fn remove_one(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        let before = self.file(context, name).await?;
        let seen = before.identity_of(name, number)?;
        edit(context, name, |file| file.remove_one(name, seen)).await?;
        context.reclaim_removed(&before).await
    }

    async fn free_one(
        &self,
        context: &Context,
        name: &FileName,
        seen: Identity,
    ) -> Result<(), SheafError> {
        let before = self.file(context, name).await?;
        edit(context, name, |file| file.free_one(name, seen)).await?;
        context.reclaim_removed(&before).await
    }

    async fn verify(
        &self,
        client: &StoreClient,
        file: &FileName,
        progress: Progress<'_>,
    ) -> Result<Vec<VerifyReport>, SheafError> {
        client.verify_on_servers(file, None, progress).await
    }
}
