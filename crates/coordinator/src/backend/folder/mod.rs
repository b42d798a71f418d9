//! A shared folder as a [`Backend`]. [`Folder`] has the rules. This retries its steps, and remembers
//! what one step of an attempt leaves for the next.

mod changes;
mod closing;
mod drafts;
mod inheriting;
mod opening;
mod read_back;
mod readers;
mod revising;
mod saving;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sheaf_catalog::Recollection;
use sheaf_core::draft::{DraftOrigin, Lineage};
use sheaf_core::expiry::Pin;
use sheaf_core::folder::{CHECKPOINTS_SUFFIX, Found, SET_ASIDE};
use sheaf_core::image::{Manifest, Root};
use sheaf_core::message::job::RollCall;
use sheaf_core::provisional;
use sheaf_core::records::{File, Identity, KeptCheckpoint, Numbers, Purpose, RunOutcomes};
use sheaf_core::tree::PollEnd;
use sheaf_core::{
    AttemptId, Call, Checkpoint, Epoch, FileName, ObjectId, Outcome, RunId, SheafError, Status,
    timeouts,
};
use sheaf_folder::{Folder, Refusal, Save, Shortage, StoredDraft};
use sheaf_net::InjectedBug;

use super::{Backend, Progress, SaveIntent};
use crate::attempt::Attempt;
use crate::reclaim::Freed;
use crate::retry::RetryPolicy;
use crate::task::PlannedTask;
use crate::{Context, StoreClient, VerifyReport};

/// Files whose records are read at a time.
const FILES_AT_ONCE: usize = 8;

/// One process's attempts in a folder.
pub struct InFolder {
    folder: Folder,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The runs that have no directory, each with the reason. Such a run is one process, which has
    /// nobody to agree with. It can read, and cannot save.
    unrecorded: BTreeMap<RunId, SheafError>,
    /// The runs that are no job's, and only read.
    onlookers: BTreeSet<RunId>,
    /// When each run that this process has started last showed life.
    renewed_at: BTreeMap<RunId, Duration>,
    saves: BTreeMap<AttemptId, OpenSave>,
    /// The last run for which a save was foreseen.
    foreseeing: Option<RunId>,
    /// The draft of each collective save to one, until the save tries to revise it.
    draft_saves: BTreeMap<AttemptId, StoredDraft>,
    /// The loads from a draft that have asked for one revision, and must read no other.
    pinned_loads: BTreeSet<AttemptId>,
    /// The checkpoint of each file that this job has last read in `SHEAF_FROM`.
    read_elsewhere: BTreeMap<FileName, (Checkpoint, AttemptId)>,
    /// The same of the read that is under way. It counts only if it succeeds.
    reading_elsewhere: Option<(FileName, (Checkpoint, AttemptId))>,
    /// The attempt whose wait for dead jobs an error has cut short, and until when it may wait again.
    unfinished_eviction: Option<(AttemptId, Duration)>,
}

/// A save, from its opening to its outcome.
#[derive(Clone, Default)]
struct OpenSave {
    /// The file's newest checkpoint when it was opened.
    base: Option<Found>,
    /// The checkpoint that it follows, here or in `SHEAF_FROM`, if its description is damaged.
    damaged_parent: Option<Checkpoint>,
    /// The directory that it inherits from.
    source: String,
    /// The size of its image, once it has begun.
    size: u64,
    /// Its own directory, once it has begun.
    save: Option<Arc<Save>>,
    /// What that directory holds, once it is durable.
    objects: BTreeMap<ObjectId, u64>,
    /// The draft that it commits, if it is a close.
    origin: Option<DraftOrigin>,
    /// See [`KeptCheckpoint::replaces`].
    replaces: u64,
    /// See [`KeptCheckpoint::lineage`].
    lineage: Option<Lineage>,
    /// See [`KeptCheckpoint::save`].
    progress: Option<Box<provisional::Save>>,
    /// Whether some of it could not be [read back](read_back) in time.
    is_unread: bool,
    /// The checkpoints that were found pinned when it was opened.
    pinned: Numbers,
}

impl InFolder {
    pub fn new(folder: Folder) -> Self {
        Self { folder, state: Mutex::default() }
    }

    /// Has `run` write nothing at all in the folder.
    fn only_look(&self, run: RunId) {
        self.state.lock().onlookers.insert(run);
        self.state.lock().unrecorded.insert(run, Status::Denied.because("this process only reads"));
    }

    fn why_unrecorded(&self, run: RunId) -> Option<SheafError> {
        self.state.lock().unrecorded.get(&run).cloned()
    }

    /// Frees the room of dead jobs, if `attempt` `may_wait` for that or a passing error has ended its last
    /// wait. Says whether it has waited.
    async fn evict_if_due(
        &self,
        context: &Context,
        attempt: AttemptId,
        may_wait: bool,
    ) -> Result<bool, SheafError> {
        let lease = timeouts::lease(timeouts::silence_without_job(&context.cluster));
        let now = context.host.now();
        let unfinished = self.state.lock().unfinished_eviction.take_if(|(id, _)| *id == attempt);
        let until = match unfinished {
            // An error that lasts must not put the refusal off for ever.
            _ if may_wait => now + lease,
            Some((_, until)) if now < until => until,
            _ => return Ok(false),
        };
        let evicted = self.folder.evict_silent(attempt.run, lease).await;
        if evicted.as_ref().is_err_and(|why| why.status == Status::Unavailable) {
            self.state.lock().unfinished_eviction = Some((attempt, until));
        }
        evicted.map(|()| true)
    }

    /// Frees trash, what dead jobs have left, overdue checkpoints, and whatever else this `shortage` allows.
    async fn free_leftovers(
        &self,
        context: &Context,
        attempt: AttemptId,
        may_wait: bool,
        shortage: Shortage,
    ) -> Result<(), SheafError> {
        // A step that fails must not keep the others from freeing what they can.
        let mut freed = self.folder.empty_all_trash().await;
        let evicted = self.evict_if_due(context, attempt, may_wait).await;
        // This comes second, since a dead job may have had the turn. It needs a little room itself,
        // and the attempt's own writes may have taken that in an earlier round.
        if evicted != Ok(false) || self.folder.is_expiry_unfinished() {
            self.folder.expire_overdue(context.cluster.folder.unwrap_or_default(), shortage).await;
            freed = freed.and(self.folder.empty_all_trash().await);
        }
        evicted.and(freed)
    }

    /// The identity of checkpoint `number` of `file`, in the store itself and not in `SHEAF_FROM`.
    async fn identity_of(
        &self,
        context: &Context,
        file: &FileName,
        number: Checkpoint,
    ) -> Result<Identity, SheafError> {
        retrying(context, || self.folder.check()).await?;
        let checkpoints = self.folder.checkpoints(file)?;
        match retrying(context, || checkpoints.find(Some(number))).await {
            Ok(found) => Ok(found.identity()),
            Err(error) => Err(self.unless_elsewhere(context, file, error).await),
        }
    }

    /// Frees the space of the save that `id` was, if it has not been committed.
    fn abandon(&self, id: AttemptId, why: SheafError) {
        let open = self.state.lock().saves.remove(&id);
        open.and_then(|open| open.save).inspect(|save| save.abandon(why));
        self.state.lock().pinned_loads.remove(&id);
        let draft = self.state.lock().draft_saves.remove(&id);
        draft.inspect(|draft| draft.abandon_save(id));
    }
}

/// Runs a `step` that belongs to no attempt, until it succeeds or its error has lasted too long.
pub async fn retrying<T, F: Future<Output = Result<T, SheafError>>>(
    context: &Context,
    step: impl Fn() -> F,
) -> Result<T, SheafError> {
    let silence = timeouts::silence_without_job(&context.cluster);
    let mut retries = RetryPolicy::new(context, silence).start("storage");
    loop {
        match step().await {
            Ok(done) => return Ok(done),
            Err(error) => retries.wait_or_fail(error).await?,
        }
    }
}

#[async_trait]
impl Backend for InFolder {
    async fn start_run(
        &self,
        context: &Context,
        _job: &str,
        run: RunId,
        is_alone: bool,
    ) -> Result<(), SheafError> {
        let started = self.folder.start_run(run, is_alone).await;
        let mut state = self.state.lock();
        match &started {
            Ok(()) => {
                state.unrecorded.remove(&run);
                state.renewed_at.insert(run, context.host.now());
            }
            Err(error) => _ = state.unrecorded.insert(run, error.clone()),
        }
        started
    }

    async fn forget_run(&self, _: &Context, _job: &str, run: RunId) {
        let open =
            Vec::from_iter(self.state.lock().saves.keys().copied().filter(|id| id.run == run));
        for id in open {
            self.abandon(id, Status::PeerLost.because("its run has ended"));
        }
        self.state.lock().renewed_at.remove(&run);
        self.state.lock().onlookers.remove(&run);
        if self.state.lock().unrecorded.remove(&run).is_none() {
            self.folder.finish_chores().await;
            self.folder.forget_run(run).await.ok();
        }
    }

    async fn stored_name(
        &self,
        attempt: &Attempt<'_>,
        given: &FileName,
        _patience: Option<Duration>,
    ) -> Result<FileName, SheafError> {
        attempt.retrying(|| self.folder.stored_name(given)).await
    }

    async fn refuse_unimported(
        &self,
        context: &Context,
        file: &FileName,
    ) -> Result<(), SheafError> {
        retrying(context, || self.folder.refuse_unimported(file)).await
    }

    async fn open(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        self.show_life(attempt).await?;
        // A restart is the first chance to clear up after the run that crashed, and to set the
        // reserve aside. That must not wait for a call that succeeds: a first run's read does not.
        if attempt.id.call == Call(1) && self.why_unrecorded(attempt.id.run).is_none() {
            self.folder.sweep_soon(file);
        }
        if let Some(draft) = file.draft_owner() {
            return self.open_on_draft(attempt, draft, purpose).await;
        }
        let held = match purpose {
            Purpose::Save(number) => self.open_save(attempt, file, Some(number)).await?,
            Purpose::Draft => self.open_save(attempt, file, None).await?,
            Purpose::Load(number) => Some(self.open_load(attempt, file, number).await?),
            Purpose::Repair => {
                return Err(Status::Invalid.because("a folder has no parity to repair from"));
            }
        };
        Ok(Vec::from_iter(held))
    }

    async fn open_alone(
        &self,
        attempt: &mut Attempt<'_>,
        file: &FileName,
        purpose: Purpose,
    ) -> Result<Vec<KeptCheckpoint>, SheafError> {
        let (context, run) = (attempt.context, attempt.id.run);
        if let Purpose::Load(_) = purpose {
            self.only_look(run);
        }
        retrying(context, || self.folder.check()).await?;
        if !matches!(purpose, Purpose::Load(_)) {
            retrying(context, || self.start_run(context, "", run, true)).await?;
        }
        attempt.open(file, purpose).await
    }

    async fn try_renew(&self, context: &Context, id: AttemptId) -> Result<bool, SheafError> {
        if self.why_unrecorded(id.run).is_some() {
            return Ok(true);
        }
        let began = context.host.now();
        let mut is_open = self.folder.renew(id).await?;
        if let Ok((_, save)) = self.begun(id) {
            // Otherwise its writers would go on trying, in a directory that has gone.
            is_open &= save.why_aborted().await?.is_none();
        }
        if let Some(draft) = self.draft_saved_by(id) {
            is_open &= draft.read_again().await?.is_some();
        }
        self.state.lock().renewed_at.entry(id.run).and_modify(|at| *at = began);
        Ok(is_open)
    }

    async fn renew(&self, context: &Context, id: AttemptId) -> Result<bool, SheafError> {
        // Waiting here would count as a folder that hangs, and so stop the clock that refuses the call.
        let renewed = self.try_renew(context, id).await;
        match &renewed {
            Ok(_) => self.folder.note_renewal(id.run),
            Err(error) => self.folder.note_failed_renewal(id.run, error),
        }
        Ok(renewed.unwrap_or(true))
    }

    /// A file system cannot refuse a writer. [`Folder`] says why it need not.
    async fn fence(&self, _: &Context, _: AttemptId, _: BTreeSet<Epoch>) {}

    async fn begin_save(
        &self,
        attempt: &mut Attempt<'_>,
        intent: SaveIntent<'_>,
    ) -> Result<(), SheafError> {
        match self.draft_saved_by(attempt.id) {
            Some(draft) => attempt.target = draft.dir().into(),
            None => self.make_directory(attempt, intent).await?,
        }
        Ok(())
    }

    fn foresee_save(&self, context: &Context, run: RunId, file: &FileName, bytes: u64) {
        // A job may read thousands of times.
        if self.state.lock().foreseeing.replace(run) != Some(run) {
            let lease = timeouts::lease(timeouts::silence_without_job(&context.cluster));
            let (folder, file) = (self.folder.clone(), file.clone());
            let watch = async move { folder.watch_leftovers(run, &file, bytes, lease).await };
            context.host.task(watch).detach();
        }
    }

    async fn while_writing(&self, id: AttemptId, inherited: &Manifest) {
        self.prepare_ahead(id, inherited).await;
    }

    /// Each writer has synced its own files, and there is no parity to rebuild them from.
    async fn make_durable(
        &self,
        attempt: &mut Attempt<'_>,
        manifest: Manifest,
        _saves: &[PlannedTask],
    ) -> Result<Root, SheafError> {
        match self.draft_saved_by(attempt.id) {
            Some(_) => self.store_manifest(attempt, &manifest, None).await,
            None => self.complete_directory(attempt, &manifest).await,
        }
    }

    async fn commit(
        &self,
        attempt: &Attempt<'_>,
        file: &FileName,
        base: Option<AttemptId>,
        new: KeptCheckpoint,
    ) -> Outcome {
        if file.draft_owner().is_some() {
            let outcome = self.commit_to_draft(attempt, file, base, new).await;
            return self.decide(attempt.context, attempt.id, true, outcome).await;
        }
        let lineage = self.state.lock().saves.get(&attempt.id).and_then(|open| open.lineage);
        match self.rename_directory(attempt, KeptCheckpoint { lineage, ..new }).await {
            Ok(outcome) => outcome,
            Err(error) => self.decide(attempt.context, attempt.id, true, Err(error)).await,
        }
    }

    async fn decide(
        &self,
        context: &Context,
        id: AttemptId,
        _is_open: bool,
        outcome: Outcome,
    ) -> Outcome {
        let warn = |refusal: Refusal| async move {
            let Some(ranks) = context.ledger.ranks() else { return std::future::pending().await };
            let incarnation = refusal.code();
            let warning = RollCall { call: id.call, incarnation, is_warning: true };
            if !context.host.has_bug(InjectedBug::NoRollCall) {
                ranks.call_roll(id, warning).await;
            }
        };
        let outcome = match self.why_unrecorded(id.run) {
            Some(_) => outcome,
            None => self.folder.decide(id, || self.blame_abort(id, outcome.clone()), warn).await,
        };
        self.end_read_elsewhere(outcome.is_ok());
        self.abandon(id, outcome.clone().err().unwrap_or_else(|| Status::Conflict.because("")));
        outcome
    }

    fn note_save(&self, id: AttemptId, given: &FileName, number: Checkpoint) {
        self.folder.note_save(id, given, number);
    }

    async fn give_up(
        &self,
        _: &Context,
        id: AttemptId,
        reason: &str,
        recall: &Recollection,
    ) -> RunOutcomes {
        let outcomes =
            self.folder.give_up(id, reason, recall.warned_in.map(Refusal::from_code)).await;
        self.abandon(id, Status::PeerLost.because(reason));
        // The caller passes the result on, to nodes that may still be waiting in the call before.
        RunOutcomes { decided: outcomes.decided.or_else(|| recall.decided.clone()), ..outcomes }
    }

    async fn end_run(
        &self,
        context: &Context,
        id: AttemptId,
        known: &RunOutcomes,
        reason: &str,
    ) -> RunOutcomes {
        let recall = Recollection { decided: known.decided.clone(), ..Recollection::default() };
        self.give_up(context, id, reason, &recall).await
    }

    async fn end_poll(&self, _: &Context, run: RunId, poll: u64, proposed: PollEnd) -> PollEnd {
        match self.why_unrecorded(run) {
            Some(_) => proposed,
            None => self.folder.end_poll(run, poll, proposed).await,
        }
    }

    async fn peek_loss(&self, _: &Context, run: RunId) -> Result<Option<String>, SheafError> {
        self.folder.peek_loss(run).await
    }

    async fn explain(
        &self,
        context: &Context,
        holder: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> SheafError {
        if file.draft_owner().is_some() {
            return error;
        }
        self.explain_in_folder(context, holder, file, held, error).await
    }

    fn has_repair(&self) -> bool {
        false
    }

    /// Nothing in a folder is ever repaired, but a draft may have been revised.
    async fn after_failed_read(
        &self,
        context: &Context,
        holder: AttemptId,
        file: &FileName,
        held: &KeptCheckpoint,
        error: SheafError,
    ) -> Result<KeptCheckpoint, SheafError> {
        if let Some(draft) = file.draft_owner() {
            return self.after_failed_draft_read(context, holder, draft, held, error).await;
        }
        Err(self.explain(context, holder, file, held, error).await)
    }

    async fn make_room(
        &self,
        context: &Context,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        may_wait: bool,
    ) -> Result<Freed, SheafError> {
        // A step that fails must not keep the others from freeing what they can.
        let freed = match self.begun(attempt) {
            Ok((_, save)) => save.remove_revoked(revoked).await,
            Err(_) => Ok(()),
        };
        let leftovers = self.free_leftovers(context, attempt, may_wait, Shortage::Met).await;
        leftovers.and(freed).map(|()| Freed::All)
    }

    async fn finish_expiries(&self) {
        self.folder.finish_expiries().await;
    }

    async fn finish_reclaiming(&self) {
        self.folder.finish_chores().await;
    }

    async fn reclaim(&self, context: &Context) -> Result<(), SheafError> {
        retrying(context, || self.folder.check()).await?;
        retrying(context, || self.folder.sweep()).await
    }

    async fn files(&self, context: &Context) -> Result<BTreeMap<FileName, File>, SheafError> {
        retrying(context, || self.folder.check()).await?;
        let found = retrying(context, || self.folder.file_names()).await?;
        for (name, why) in self.folder.linked_files(&found).await {
            tracing::warn!("{name} is left out: {why}");
        }
        for why in found.closed {
            tracing::warn!("any files in a closed directory are left out: {why}");
        }
        let with_record = async |name: FileName| {
            let checkpoints = self.folder.checkpoints(&name)?;
            let record = match retrying(context, || checkpoints.record()).await {
                // A file that is closed to this user must not hide the others.
                Err(why) if why.status == Status::Denied => {
                    tracing::warn!("{name} is left out: {why}");
                    File::default()
                }
                record => record?,
            };
            Ok::<_, SheafError>((name, record))
        };
        let records = Vec::from_iter(found.names.into_iter().map(with_record));
        let mut files: BTreeMap<_, _> =
            futures::stream::iter(records).buffered(FILES_AT_ONCE).try_collect().await?;
        files.retain(|_, file| *file != File::default());
        Ok(files)
    }

    async fn may_hide_files(&self, path: &FileName) -> bool {
        self.folder.checkpoints(path).is_ok() && self.folder.may_hide_files(path.as_str()).await
    }

    async fn file(&self, context: &Context, name: &FileName) -> Result<File, SheafError> {
        Ok(self.find_file(context, name).await?.1)
    }

    async fn remove(
        &self,
        context: &Context,
        name: &FileName,
        after: Option<Checkpoint>,
        seen: Option<&File>,
    ) -> Result<(), SheafError> {
        retrying(context, || self.folder.check()).await?;
        let checkpoints = self.folder.checkpoints(name)?;
        let seen = match seen {
            Some(seen) => seen.clone(),
            None => retrying(context, || checkpoints.record()).await?,
        };
        // Even a file that does not exist may have the trash of a removal that died.
        let removed = retrying(context, || self.folder.remove(name, after, &seen)).await;
        if seen == File::default() {
            let none = Status::NotCommitted.because(format!("there is no file {name}"));
            return Err(match after {
                Some(_) => self.unless_elsewhere(context, name, none).await,
                None => none,
            });
        }
        self.folder.sweep().await.ok();
        removed
    }

    async fn set_aside(
        &self,
        attempt: &Attempt<'_>,
        name: &FileName,
        number: Checkpoint,
        seen: &File,
    ) -> Result<String, SheafError> {
        self.record_run(attempt).await?;
        attempt.retrying(|| self.folder.set_aside(name, number, seen)).await?;
        Ok(format!("{name}{CHECKPOINTS_SUFFIX}/{SET_ASIDE}/"))
    }

    async fn set_pin(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
        pin: Option<Pin>,
    ) -> Result<(), SheafError> {
        let seen = self.identity_of(context, name, number).await?;
        retrying(context, || self.folder.set_pin(name, seen, pin)).await
    }

    async fn remove_one(
        &self,
        context: &Context,
        name: &FileName,
        number: Checkpoint,
    ) -> Result<(), SheafError> {
        let seen = self.identity_of(context, name, number).await?;
        retrying(context, || self.folder.remove_one(name, seen)).await
    }

    async fn free_one(
        &self,
        context: &Context,
        name: &FileName,
        seen: Identity,
    ) -> Result<(), SheafError> {
        retrying(context, || self.folder.free_one(name, seen)).await
    }

    async fn verify(
        &self,
        client: &StoreClient,
        file: &FileName,
        progress: Progress<'_>,
    ) -> Result<Vec<VerifyReport>, SheafError> {
        self.verify_all(&client.context, client.share, file, progress).await
    }
}
