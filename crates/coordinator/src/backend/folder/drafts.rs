//! Drafts in a folder: joining or beginning one, and following another. [`StoredDraft`] keeps them.
//!
//! A draft's record and its file's newest checkpoint cannot be read at one stroke. The record is read
//! first, and then catches up with any commit of the draft that it has yet to note.

use std::time::Duration;

use async_trait::async_trait;
use sheaf_core::draft::{Closed, DraftBase, DraftOrigin, DraftRecord, DraftStart, Writers};
use sheaf_core::draft::{JobDraft, Revision, Stage, given_up};
use sheaf_core::folder::{Format, Found, record_of};
use sheaf_core::image::{Part, Root};
use sheaf_core::provisional::{Edits, Mark};
use sheaf_core::records::{File, KeptCheckpoint};
use sheaf_core::retry::may_pass;
use sheaf_core::{AttemptId, Checkpoint, FileName, RunId, SheafError, Status, timeouts};
use sheaf_folder::{DraftUse, Folder, StoredDraft, Voucher, warn_of_unnoted_rot};
use sheaf_fs::within_from;
use sheaf_net::{Backoff, InjectedBug};

use super::{InFolder, retrying};
use crate::Context;
use crate::attempt::Attempt;
use crate::backend::Drafts;

/// A file's newest checkpoint in the store. One in `SHEAF_FROM` is no draft's base: the draft has a
/// copy of it, so it does not matter what becomes of that folder.
pub(super) struct Newest {
    /// The file's record, with only that checkpoint, which may be damaged.
    pub record: File,
    origin: Option<DraftOrigin>,
}

impl Newest {
    pub fn of(found: Option<Found>) -> Self {
        let origin = found.as_ref().and_then(|found| found.description.as_ref().ok()?.origin);
        Self { record: record_of(Vec::from_iter(found)), origin }
    }

    pub fn exists(&self) -> bool {
        self.record != File::default()
    }

    /// The record of a `draft` that was read before this, with a note of this if it is the draft's.
    pub fn caught_up(&self, draft: Option<&StoredDraft>) -> File {
        let Some(draft) = draft else { return File::default() };
        let mut record = draft.record.clone();
        if let Some((checkpoint, origin)) = self.record.checkpoints.last().zip(self.origin)
            && origin == draft.origin(origin.revision)
        {
            let save = checkpoint.save.as_deref();
            record.note_commit(DraftBase::after(checkpoint), origin.revision, save);
        }
        record
    }
}

/// How a try to change a draft has ended, if its error is not final.
enum Try {
    Done(Box<StoredDraft>),
    /// Another open has changed the record first.
    Overtaken,
    /// What the draft was to inherit could not be linked. It may have been replaced meanwhile.
    Unlinked(SheafError),
}

fn revision_of(
    owner: &Attempt<'_>,
    id: RunId,
    draft: Option<&StoredDraft>,
) -> Result<Revision, SheafError> {
    let revision = draft.and_then(|draft| draft.record.revision(id, owner.id.run));
    revision.ok_or_else(|| given_up(owner.id))
}

async fn swap(owner: &Attempt<'_>, draft: &StoredDraft, new: &File) -> Result<Try, SheafError> {
    let swapped = owner.retrying(|| draft.swap(new)).await?;
    Ok(swapped.map_or(Try::Overtaken, |draft| Try::Done(draft.into())))
}

impl InFolder {
    /// The draft `id`, if `owner` is a member of it.
    pub(super) async fn draft_of(
        &self,
        owner: &Attempt<'_>,
        id: RunId,
    ) -> Result<StoredDraft, SheafError> {
        let found = owner.retrying(|| self.folder.draft(id)).await?;
        let is_member = |draft: &StoredDraft| draft.record.members().any(|it| it == owner.id.run);
        found.filter(is_member).ok_or_else(|| given_up(owner.id))
    }

    /// Whether a member of `draft` has ended without leaving it, or has left since it was read.
    pub(super) async fn has_lost_a_member(
        &self,
        owner: &Attempt<'_>,
        draft: &StoredDraft,
    ) -> Result<bool, SheafError> {
        if draft.record.draft.is_none() {
            return Ok(false);
        }
        // These are listed after the record was read, since a member has its run before it joins.
        let runs = owner.retrying(|| self.folder.runs()).await?;
        let mut record = draft.record.clone();
        record.end_unless_all_open(|member| runs.contains(&member));
        Ok(record != draft.record)
    }

    /// Fails if `file` is flat, and a commit could not replace what is at its path.
    pub(super) async fn check_flat_target(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
    ) -> Result<(), SheafError> {
        if owner.format() != Format::Flat {
            return Ok(());
        }
        let options = owner.context.cluster.folder.unwrap_or_default();
        owner.retrying(|| self.folder.check_flat_target(file, options)).await
    }

    async fn newest(&self, owner: &Attempt<'_>, file: &FileName) -> Result<Newest, SheafError> {
        let own = self.folder.checkpoints(file)?;
        Ok(Newest::of(owner.retrying(|| own.newest()).await?))
    }

    /// Fills in the marks of a `record`, if the open is a job's. No other heeds them.
    async fn read_marks(
        &self,
        owner: &Attempt<'_>,
        start: &DraftStart<'_>,
        record: &mut File,
    ) -> Result<(), SheafError> {
        for kept in record.checkpoints.iter_mut().filter(|_| start.job.is_some()) {
            kept.mark = owner.retrying(|| self.folder.mark_of(kept)).await?.map(Box::new);
        }
        Ok(())
    }

    /// Joins or begins a draft. Gives its name, and how that went.
    async fn try_start(
        &self,
        owner: &mut Attempt<'_>,
        start: &DraftStart<'_>,
    ) -> Result<(RunId, Try), SheafError> {
        let run = owner.id.run;
        let usage = match start.job.is_none_or(|job| job.writes) {
            true if start.flags.create || start.held.is_some() => DraftUse::Creates,
            true => DraftUse::Writes,
            false => DraftUse::Reads,
        };
        // A writer has the directory before it looks at the file. Otherwise a whole draft of its job
        // could begin, commit and end in between, and the next would begin from an outdated base.
        let shared = match start.job {
            Some(job) if job.writes => Some(
                owner
                    .retrying(|| self.folder.make_draft(job.id, owner.id, start.real, usage))
                    .await?,
            ),
            Some(job) => owner.retrying(|| self.folder.draft(job.id)).await?,
            None => None,
        };
        let may_join = start.job.is_some_and(|job| job.writes);
        if let Some(shared) = shared.as_ref()
            && (may_join || shared.record.is_unsynced_creation())
            && self.has_lost_a_member(owner, shared).await?
        {
            owner.retrying(|| shared.end()).await?;
            return Ok((run, Try::Overtaken));
        }
        let mut newest = self.newest(owner, start.real).await?;
        self.read_marks(owner, start, &mut newest.record).await?;
        // An open that joins a draft, or empties the file, inherits nothing from `SHEAF_FROM`.
        let joins = shared.as_ref().is_some_and(|shared| shared.record.draft.is_some());
        let inherits = !joins && !start.flags.truncate && !newest.exists();
        let mut read = owner.last_read.filter(|_| inherits);
        let mut flags = start.flags;
        if let Some(job) = start.job.filter(|job| job.writes && inherits) {
            if flags.create && owner.retrying(|| self.folder.has_deleted(job.id)).await? {
                // The other run's file cannot be deleted, but the job expects an empty one.
                flags.truncate = true;
                flags.exclusive = false;
                read = None;
            } else {
                // None of the open's ranks need have taken part in the job's last read.
                read = owner.retrying(|| self.folder.last_read(job.id)).await?.or(read);
            }
        }
        let parent = match newest.exists() {
            true => newest.record.clone(),
            false => {
                let found = self.read_or_newest_elsewhere(owner, start.real, read).await?;
                let mut record = Newest::of(found).record;
                self.read_marks(owner, start, &mut record).await?;
                record
            }
        };
        let elsewhere = parent.checkpoints.last().filter(|_| !newest.exists());
        owner.begun_from = elsewhere.map(|kept| (kept.number, kept.attempt));
        let damage = parent.newest().err();
        let start = DraftStart {
            held: parent.checkpoints.last(),
            damage: damage.as_ref(),
            flags,
            ..*start
        };
        let (id, mut record) =
            start.choose(run, &newest.record, newest.caught_up(shared.as_ref()))?;
        if !newest.exists() {
            record.draft.iter_mut().for_each(|record| record.base = DraftBase::default());
        }
        let has_joined = record.members().any(|member| member != run);
        let tried = match shared {
            Some(shared) if has_joined => swap(owner, &shared, &record).await?,
            // Another job has committed since it began, so it can never be committed.
            Some(shared) if id != run && shared.record.draft.is_some() => {
                owner.retrying(|| shared.end()).await?;
                Try::Overtaken
            }
            Some(shared) if id != run => self.begin_in(owner, &shared, &start, record).await?,
            _ => {
                let own = owner
                    .retrying(|| self.folder.make_draft(run, owner.id, start.real, usage))
                    .await?;
                self.begin_in(owner, &own, &start, record).await?
            }
        };
        Ok((id, tried))
    }

    /// Gives `draft` the objects of its first revision, and then its first `record`.
    async fn begin_in(
        &self,
        owner: &mut Attempt<'_>,
        draft: &StoredDraft,
        start: &DraftStart<'_>,
        mut record: File,
    ) -> Result<Try, SheafError> {
        owner.retrying(|| draft.close_if_apart()).await?;
        // No `chmod` of a flat file can reach its draft.
        let is_flat = owner.format() == Format::Flat;
        if is_flat && !owner.context.host.has_bug(InjectedBug::OpenFlatDraft) {
            owner.retrying(|| draft.close()).await?;
        }
        let first = &mut record.checkpoints[0];
        if first.is_unknown() {
            // It has no objects.
        } else if within_from(&first.root.dir).is_some() {
            // A link into another's folder would change it, and would not stand alone.
            owner.target = draft.dir().into();
            let source = owner.manifest(&first.root).await?;
            let copy = owner.flatten(&first.root, source, first.size, Format::Segments).await?;
            owner.carry_list(&first.root).await?;
            let stored = self.store_manifest(owner, &copy, None).await;
            // A later revision has other bytes, which the list does not describe.
            owner.lists.clear();
            first.root = stored?;
        } else if let Err(why) = self.inherit(start.real, start.held, &first.root, draft).await {
            let writes = start.job.is_none_or(|job| job.writes);
            let is_base = |held: &&KeptCheckpoint| held.root == first.root;
            let damaged = start.held.filter(is_base).filter(|_| why.status == Status::Corrupt);
            let Some(damaged) = damaged.filter(|_| writes) else { return Ok(Try::Unlinked(why)) };
            if let Err(why) = self.inherit_what_is_left(start, damaged, draft, why).await {
                return Ok(Try::Unlinked(why));
            }
        }
        swap(owner, draft, &record).await
    }

    /// Gives `draft` what the `damaged` checkpoint still has, since a writer may be about to empty the
    /// file. What is lost then looks cut short, so only a read or a close that needs it fails.
    async fn inherit_what_is_left(
        &self,
        start: &DraftStart<'_>,
        damaged: &KeptCheckpoint,
        draft: &StoredDraft,
        damage: SheafError,
    ) -> Result<(), SheafError> {
        let root = &damaged.root;
        let objects = match self.folder.objects_of(root).await {
            Err(error) if error.status == Status::Corrupt && start.may_start_afresh() => {
                root.parts.iter().map(|part| part.object).collect()
            }
            Err(error) if error.status == Status::Corrupt => return Err(damage),
            objects => objects?,
        };
        self.folder.link_what_is_left(&root.dir, draft.dir(), objects.into_iter()).await?;
        self.folder.checkpoints(start.real)?.make_durable().await
    }

    /// Links the objects at `root` into `draft`. They are those of the `newest` checkpoint of `file`,
    /// or of another draft. Only damage to that checkpoint is an error that cannot pass.
    async fn inherit(
        &self,
        file: &FileName,
        newest: Option<&KeptCheckpoint>,
        root: &Root,
        draft: &StoredDraft,
    ) -> Result<(), SheafError> {
        let link = async {
            let objects = self.folder.objects_of(root).await;
            if let Err(error) = &objects {
                self.note_rot(file, &root.dir, error).await;
            }
            self.folder.link_objects(&root.dir, draft.dir(), objects?.into_iter()).await
        };
        let linked = link.await;
        let checkpoints = self.folder.checkpoints(file)?;
        let error = match (linked, newest.filter(|newest| newest.root == *root)) {
            (Ok(()), None) => return Ok(()),
            (Ok(()), Some(_)) => return checkpoints.make_durable().await,
            (Err(error), None) => error,
            (Err(error), Some(kept)) => {
                match checkpoints.explain((kept.number, Some(kept.attempt)), &error).await? {
                    error if error.status == Status::Expired => error,
                    error => return Err(error),
                }
            }
        };
        let is_gone = matches!(error.status, Status::Corrupt | Status::Expired);
        Err(if is_gone { Status::Unavailable.because(error.message) } else { error })
    }

    /// Ends the drafts that `owner`, whose open has failed, may have left without a first record.
    async fn end_unbegun(&self, owner: RunId, job: Option<JobDraft>) {
        let shared = job.filter(|job| job.writes).map(|job| job.id);
        for id in shared.into_iter().chain([owner]) {
            if let Ok(Some(draft)) = self.folder.draft(id).await
                && draft.record.draft.is_none()
            {
                draft.end().await.ok();
            }
        }
    }

    async fn try_follow(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        job: JobDraft,
        writers: Writers,
    ) -> Result<Try, SheafError> {
        let own = self.draft_of(owner, owner.id.run).await?;
        let shared = owner.retrying(|| self.folder.draft(job.id)).await?;
        let newest = self.newest(owner, file).await?;
        let shared = newest.caught_up(shared.as_ref());
        // A job that has emptied the file and synced needs nothing of a damaged checkpoint.
        let is_rewritten = shared.is_synced_over(&newest.record)
            && !shared.checkpoints.iter().any(KeptCheckpoint::is_unknown);
        let whole = match newest.record.newest() {
            Err(_) if is_rewritten => None,
            whole => whole?,
        };
        let mut record = own.record.clone();
        record.follow((job, &shared), (file, &newest.record), writers)?;
        if record == own.record {
            return Ok(Try::Done(own.into()));
        }
        let new = &record.checkpoints[0].root;
        if let Err(why) = self.inherit(file, whole, new, &own).await {
            return Ok(Try::Unlinked(why));
        }
        let tried = swap(owner, &own, &record).await?;
        if let Try::Done(followed) = &tried {
            // Not in the background, since the next to be followed may have some of these again.
            followed.free_replaced(&own.record.checkpoints[0].root).await.ok();
        }
        Ok(tried)
    }
}

#[async_trait]
impl Drafts for InFolder {
    async fn start_draft(
        &self,
        owner: &mut Attempt<'_>,
        start: DraftStart<'_>,
    ) -> Result<Revision, SheafError> {
        if let Some(held) = start.held.filter(|_| !start.flags.truncate) {
            owner.retrying(|| self.folder.refuse_stale(start.real, held)).await?;
        }
        let own = start.held.filter(|held| within_from(&held.root.dir).is_none());
        let flat = own.filter(|_| owner.format() == Format::Flat);
        if flat.is_some() && start.flags.by_path {
            self.check_path(owner.context, start.real).await?;
        }
        if let Some(newest) = flat {
            self.folder.warn_if_changed(start.real, newest).await.ok();
        }
        if start.job.is_none_or(|job| job.writes) {
            // Otherwise the application would learn of it only when it has written everything.
            self.check_flat_target(owner, start.real).await?;
        } else if flat.is_some() && start.flags.by_path {
            // Otherwise it would read other bytes than those at the path that it has given.
            owner.retrying(|| self.folder.check_is_own(start.real)).await?;
        }
        let blank = KeptCheckpoint::blank(owner.id, Root::default());
        let start = DraftStart { blank: Some(&blank), ..start };
        let mut retries = owner.retry.start("link");
        let mut backoff = Backoff::up_to(timeouts::FOLDER_SWAP_PAUSE);
        let join = async {
            loop {
                match self.try_start(owner, &start).await? {
                    (id, Try::Done(draft)) => return revision_of(owner, id, Some(&draft)),
                    (_, Try::Overtaken) => backoff.wait(&owner.context.host).await,
                    (_, Try::Unlinked(why)) => retries.wait_or_fail(why).await?,
                }
            }
        };
        let joined = join.await;
        if joined.is_err() {
            self.end_unbegun(owner.id.run, start.job).await;
        }
        // Not sooner, since the job's other opens go by an empty path until the draft has begun. And not in
        // the background, which nothing waits for when an MPI program ends.
        if let Some(newest) = flat.filter(|_| joined.is_ok() || start.flags.cleared.is_none()) {
            self.folder.catch_up(start.real, newest).await;
        }
        joined
    }

    async fn newest_revision(
        &self,
        owner: &Attempt<'_>,
        id: RunId,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        let draft = self.draft_of(owner, id).await?;
        let rule = |record: &mut File| {
            record.note_sync(syncs);
            Ok(())
        };
        revision_of(owner, id, owner.retrying(|| draft.update(rule)).await?.as_ref())
    }

    async fn revise_draft(
        &self,
        owner: &Attempt<'_>,
        old: &Revision,
        new: &Revision,
        syncs: bool,
    ) -> Result<Revision, SheafError> {
        let draft = self.draft_of(owner, old.draft).await?;
        let rule = |record: &mut File| {
            record.revise(owner.id.run, old, new, syncs);
            Ok(())
        };
        let revised = owner.retrying(|| draft.update(rule)).await?;
        let revision = revision_of(owner, old.draft, revised.as_ref())?;
        if revision.checkpoint.root.is_same_manifest(&new.checkpoint.root) {
            revised.inspect(|draft| draft.free_replaced_soon(old.checkpoint.root.clone()));
        }
        Ok(revision)
    }

    async fn follow_draft(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        job: JobDraft,
        writers: Writers,
    ) -> Result<Revision, SheafError> {
        let mut retries = owner.retry.start("link");
        loop {
            match self.try_follow(owner, file, job, writers).await? {
                Try::Done(draft) => return revision_of(owner, owner.id.run, Some(&draft)),
                Try::Overtaken => {}
                Try::Unlinked(why) => retries.wait_or_fail(why).await?,
            }
        }
    }

    async fn note_read(
        &self,
        context: &Context,
        job: JobDraft,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        retrying(context, || self.folder.note_read(job.id, read)).await
    }

    async fn note_early_read(
        &self,
        context: &Context,
        job: JobDraft,
        read: (Checkpoint, AttemptId),
    ) -> Result<(), SheafError> {
        retrying(context, || self.folder.note_early_read(job.id, read)).await
    }

    async fn note_deletion(
        &self,
        context: &Context,
        job: JobDraft,
        file: &FileName,
    ) -> Result<(), SheafError> {
        let find = async || self.folder.checkpoints_to_start_from(file).await?.newest().await;
        // A folder that cannot be read gives nothing to inherit either.
        match retrying(context, &find).await {
            Ok(Some(_)) => self.note_read(context, job, Folder::DELETED).await,
            Err(error) if may_pass(&error) => Err(error),
            _ => Ok(()),
        }
    }

    async fn note_stage(
        &self,
        owner: &Attempt<'_>,
        draft: RunId,
        stage: Stage,
    ) -> Result<(), SheafError> {
        let stored = self.draft_of(owner, draft).await?;
        let rule = |record: &mut File| {
            record.note_stage(owner.id.run, stage);
            Ok(())
        };
        revision_of(owner, draft, owner.retrying(|| stored.update(rule)).await?.as_ref()).map(drop)
    }

    async fn note_rot(&self, file: &FileName, dir: &str, error: &SheafError) {
        let note = async { self.folder.checkpoints(file)?.note_rot_in_draft(dir, error).await };
        if error.status == Status::Corrupt
            && let Err(why) = note.await
        {
            warn_of_unnoted_rot(file, &why);
        }
    }

    async fn current_draft(
        &self,
        owner: &Attempt<'_>,
        file: &FileName,
        draft: RunId,
    ) -> Result<DraftRecord, SheafError> {
        let stored = self.draft_to_commit(owner, draft).await?;
        let newest = self.newest(owner, file).await?;
        newest.caught_up(Some(&stored)).current_record(owner.id, file, &newest.record)
    }

    async fn commit_draft(
        &self,
        owner: Attempt<'_>,
        file: &FileName,
        draft: RunId,
        edits: Option<&Edits>,
    ) -> Result<Closed, SheafError> {
        self.close(owner, file, draft, edits).await
    }

    async fn check_path(&self, context: &Context, file: &FileName) -> Result<bool, SheafError> {
        retrying(context, || self.folder.check_path(file)).await
    }

    async fn marked_newest(
        &self,
        context: &Context,
        file: &FileName,
    ) -> Result<Option<KeptCheckpoint>, SheafError> {
        let checkpoints = self.folder.checkpoints(file)?;
        let Some(found) = retrying(context, || checkpoints.newest()).await? else {
            return Ok(None);
        };
        let kept = found.description?.checkpoint;
        let mark = retrying(context, || self.folder.mark_of(&kept)).await?;
        Ok(Some(KeptCheckpoint { mark: mark.map(Box::new), ..kept }))
    }

    async fn mark(
        &self,
        context: &Context,
        _: &FileName,
        kept: &KeptCheckpoint,
        mark: Mark,
    ) -> Result<(), SheafError> {
        retrying(context, || self.folder.write_mark(kept, mark)).await
    }

    async fn leave_draft(
        &self,
        context: &Context,
        owner: RunId,
        id: RunId,
        discards: bool,
    ) -> Result<(), SheafError> {
        let rule = |record: &mut File| {
            record.leave(owner, discards);
            Ok(())
        };
        let leave = async || match self.folder.draft(id).await? {
            Some(draft) => draft.update(rule).await.map(drop),
            None => Ok(()),
        };
        retrying(context, &leave).await
    }

    fn voucher(&self, dir: &str, id: RunId) -> Option<Voucher> {
        Some(self.folder.voucher(dir, id))
    }

    async fn doom_draft(
        &self,
        context: &Context,
        draft: RunId,
        rule: for<'a> fn(&'a mut File),
    ) -> Result<bool, SheafError> {
        let Some(found) = retrying(context, || self.folder.draft(draft)).await? else {
            return Ok(false);
        };
        let apply = |record: &mut File| {
            rule(record);
            Ok(())
        };
        let changed = retrying(context, || found.update(apply)).await?;
        Ok(changed.map(|it| it.record).unwrap_or_default() != found.record)
    }

    async fn free_dead_drafts(&self, context: &Context, file: &FileName) -> Result<(), SheafError> {
        let lease = timeouts::lease(timeouts::silence_without_job(&context.cluster));
        self.folder.evict_drafts_of(file, lease).await
    }

    /// The directory in which its ranks write has gone with it.
    async fn has_lost_draft(&self, owner: RunId, id: RunId) -> bool {
        let has_owner = |draft: StoredDraft| draft.record.members().any(|member| member == owner);
        self.folder.draft(id).await.is_ok_and(|found| !found.is_some_and(has_owner))
    }

    async fn is_draft_busy(&self, context: &Context, id: RunId) -> bool {
        let Ok(Some(draft)) = self.folder.draft(id).await else { return false };
        // A saver that has died must not keep the others waiting for longer than it would on servers.
        let patience = timeouts::lease(timeouts::silence_without_job(&context.cluster));
        draft.is_busy(patience).await.unwrap_or(false)
    }

    /// Closing their writer has synced them.
    async fn seal(&self, _: &Context, _: &mut [Part]) {}

    fn unsealed_limit(&self, _: &Context) -> Option<Duration> {
        None
    }
}
