//! The steps of a [`Save`], each retried for as long as its errors may pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::future::{join, ready, try_join};
use sheaf_core::folder::{Description, Format, Found, flat_image};
use sheaf_core::image::{Manifest, Root, Segment};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, ObjectId, Outcome, SheafError, Status};
use sheaf_folder::{Save, Shortage};
use sheaf_fs::within_from;
use sheaf_net::Step;
use sheaf_store::{Storage, WriteOptions};

use super::inheriting::{FEW_INHERITED, is_worth_sharing, share_among_nodes};
use super::read_back::as_spoilt_write;
use super::revising::revised_by_another;
use super::{InFolder, OpenSave};
use crate::attempt::Attempt;
use crate::backend::SaveIntent;

pub(super) fn objects_of(manifest: &Manifest) -> BTreeSet<ObjectId> {
    manifest.parts().iter().map(|part| part.object).collect()
}

fn out_of_turn() -> SheafError {
    SheafError::broken_invariant(
        "a save is opened, and then begun, before it writes",
        file!(),
        line!(),
    )
}

/// Runs a `step` in the directory of `save`. A rival's commit takes that directory away, and then no
/// retry can help.
pub(super) async fn unless_overtaken<T>(
    save: Option<&Save>,
    step: impl Future<Output = Result<T, SheafError>>,
) -> Result<T, SheafError> {
    let result = step.await;
    if let Some(save) = save.filter(|_| result.is_err())
        && let Err(conflict) = save.check_base().await
        && conflict.status == Status::Conflict
    {
        return Err(conflict);
    }
    result
}

impl OpenSave {
    /// The segments of `manifest` that neither the attempt `id` nor the draft that it commits has written.
    fn inherited_of(&self, id: AttemptId, manifest: &Manifest) -> Vec<Arc<Segment>> {
        let is_inherited = |object: ObjectId| match &self.base {
            Some(Found { description: Ok(base), .. }) => base.objects.contains_key(&object),
            Some(_) => object.attempt != id,
            None => false,
        };
        let mut segments = Vec::from_iter(manifest.segments().into_values());
        segments.retain(|segment| segment.parts.iter().any(|part| is_inherited(part.object)));
        segments
    }
}

impl InFolder {
    pub(super) fn opened(&self, id: AttemptId) -> Result<OpenSave, SheafError> {
        self.state.lock().saves.get(&id).cloned().ok_or_else(out_of_turn)
    }

    pub(super) fn begun(&self, id: AttemptId) -> Result<(OpenSave, Arc<Save>), SheafError> {
        let open = self.state.lock().saves.get(&id).cloned();
        let save = open.as_ref().and_then(|open| open.save.clone());
        open.zip(save).ok_or_else(|| Status::PeerLost.because(format!("attempt {id} was given up")))
    }

    pub(super) fn update(&self, id: AttemptId, change: impl FnOnce(&mut OpenSave)) {
        self.state.lock().saves.get_mut(&id).map(change);
    }

    pub(super) async fn make_directory(
        &self,
        attempt: &mut Attempt<'_>,
        intent: SaveIntent<'_>,
    ) -> Result<(), SheafError> {
        let OpenSave { base, damaged_parent, source, .. } = self.opened(attempt.id)?;
        if let Some(number) = damaged_parent.filter(|_| intent.inherits) {
            let checkpoints = match base {
                Some(_) => self.folder.checkpoints(intent.file)?,
                None => self.folder.checkpoints_to_start_from(intent.file).await?,
            };
            // This fails, and says which checkpoint to go back to.
            let opened = attempt.retrying(|| checkpoints.open(Some(number))).await;
            let is_there = |error: &SheafError| {
                !matches!(error.status, Status::NotCommitted | Status::Expired)
            };
            let changed =
                || Status::Conflict.because(format!("{} has just been changed", intent.file));
            return Err(opened.err().filter(is_there).unwrap_or_else(changed));
        }
        let is_flat = attempt.format() == Format::Flat;
        Box::pin(self.make_room_ahead(attempt, &intent, base.as_ref())).await;
        let options = attempt.context.cluster.folder.unwrap_or_default();
        let begin = async || {
            let save =
                self.folder.begin_save(attempt.id, intent.file, base.as_ref(), options).await?;
            if is_flat {
                save.create_image(intent.size, intent.arrays).await?;
            }
            Ok(Arc::new(save))
        };
        let save = attempt.retrying(&begin).await?;
        self.update(attempt.id, |open| {
            open.save = Some(save.clone());
            open.size = intent.size;
        });
        attempt.target = save.dir();
        // A link into another's folder would change it, and would not stand alone.
        attempt.copies_inherited = match is_flat {
            true => Some(save.image_stripe().await),
            false => within_from(&source).map(|_| attempt.context.cluster.stripe),
        };
        Ok(())
    }

    /// Frees what a dead job has left before a job's first save is written, if that may need the room. After a
    /// write that has found none, its task begins again, and one process would have to copy a whole flat image.
    async fn make_room_ahead(
        &self,
        attempt: &Attempt<'_>,
        intent: &SaveIntent<'_>,
        base: Option<&Found>,
    ) {
        let Some(Found { description: Ok(base), .. }) = base else { return };
        let bytes = match attempt.format() {
            // The file may be mostly holes, so the last save says more than the size.
            Format::Flat => base.checkpoint.declared.min(intent.size),
            // It is likely to shrink as the last one did, and must not wait in vain.
            _ => attempt.report.bytes.saturating_sub(base.checkpoint.report.shrinkage),
        };
        let is_first = base.checkpoint.attempt.run != attempt.id.run;
        if is_first && self.folder.is_cramped_by_leftovers(intent.file, bytes).await {
            // If this fails, a write that finds no room leads to another try.
            self.free_leftovers(attempt.context, attempt.id, true, Shortage::Foreseen).await.ok();
        }
    }

    /// A save that a rival has aborted meets all sorts of errors. This gives their cause instead.
    pub(super) async fn blame_abort(
        &self,
        id: AttemptId,
        outcome: Outcome,
    ) -> Result<Outcome, SheafError> {
        if !outcome.as_ref().is_err_and(|error| error.status == Status::Unavailable) {
            return Ok(outcome);
        }
        if let Some(draft) = self.draft_saved_by(id) {
            let has_ended = draft.read_again().await?.is_none();
            return Ok(if has_ended { Err(revised_by_another()) } else { outcome });
        }
        let Ok((_, save)) = self.begun(id) else { return Ok(outcome) };
        Ok(save.why_aborted().await?.map_or(outcome, Err))
    }

    /// Whatever fails here is done again by [`Self::complete_directory`].
    pub(super) async fn prepare_ahead(&self, id: AttemptId, inherited: &Manifest) {
        let Ok((open, save)) = self.begun(id) else { return };
        let dir = save.dir();
        let mut objects = objects_of(inherited);
        // The nodes link those.
        if objects.len() > FEW_INHERITED {
            objects.clear();
        }
        let link = self.folder.link_objects(&open.source, &dir, objects.into_iter());
        _ = join(save.announce(), link).await;
    }

    pub(super) async fn complete_directory(
        &self,
        attempt: &mut Attempt<'_>,
        manifest: &Manifest,
    ) -> Result<Root, SheafError> {
        let (open, save) = self.begun(attempt.id)?;
        let root = self.store_manifest(attempt, manifest, Some(&save)).await?;
        let parts = manifest.parts().into_iter().chain(root.parts.iter().copied());
        let mut objects = BTreeMap::from_iter(parts.map(|part| (part.object, part.bytes)));
        if attempt.format() == Format::Flat {
            // An image that is all holes is needed, although no manifest names it.
            objects.insert(flat_image(attempt.id), open.size);
            let may_be_written = attempt.report.revoked > 0;
            let seal = || unless_overtaken(Some(&save), save.seal_image(manifest, may_be_written));
            attempt.lease().during(attempt.retrying(seal)).await?;
        }
        attempt.context.host.step(Step::Sealed).await;
        let inherited = open.inherited_of(attempt.id, manifest);
        if is_worth_sharing(attempt, &inherited) {
            let unsynced = share_among_nodes(attempt, &inherited).await;
            let unsynced = unless_overtaken(Some(&save), ready(unsynced)).await?;
            save.note_taken_over(&inherited, &unsynced);
        }
        let gather = async || {
            save.gather(&objects, &open.source).await?;
            save.check_inherited(&inherited).await
        };
        attempt.retrying(|| unless_overtaken(Some(&save), gather())).await?;
        if open.leaves_only_one(attempt) {
            let mut written = manifest.segments();
            inherited.iter().for_each(|segment| _ = written.remove(&segment.id));
            let written = Vec::from_iter(written.into_values());
            let is_read = self.read_back(attempt, &save, &root, &written).await?;
            self.update(attempt.id, |open| open.is_unread = !is_read);
        }
        self.update(attempt.id, |open| open.objects = objects);
        Ok(root)
    }

    /// Writes `manifest` where the attempt's tasks write, and meanwhile announces its `save`.
    pub(super) async fn store_manifest(
        &self,
        attempt: &mut Attempt<'_>,
        manifest: &Manifest,
        save: Option<&Save>,
    ) -> Result<Root, SheafError> {
        // Each try writes a file of its own, since a sync that has failed cannot be tried again.
        let first = attempt.new_object();
        let tries = AtomicU32::new(0);
        let store = async || {
            let object = ObjectId { serial: tries.fetch_add(1, Relaxed), ..first };
            let dir = attempt.target.clone();
            let options = WriteOptions { dir, may_abandon: true, ..WriteOptions::default() };
            let writer = Storage::writer(&self.folder, object, options);
            unless_overtaken(save, writer.root_with(manifest, attempt.list(0))).await
        };
        let store_in_time = || self.folder.first_to_end(|_| store());
        let announce = async {
            let Some(save) = save else { return Ok(()) };
            attempt.retrying(|| save.announce()).await
        };
        let (root, ()) = try_join(attempt.retrying(&store_in_time), announce).await?;
        Ok(root)
    }

    /// Gives the outcome, or an error after which the outcome has yet to be found out.
    pub(super) async fn rename_directory(
        &self,
        attempt: &Attempt<'_>,
        checkpoint: KeptCheckpoint,
    ) -> Result<Outcome, SheafError> {
        let (open, mut save) = self.begun(attempt.id)?;
        let reads_back = open.leaves_only_one(attempt);
        let OpenSave { base, objects, origin, replaces, progress, is_unread, pinned, .. } = open;
        let policy = attempt.file_policy.ok_or_else(out_of_turn)?;
        let pin = attempt.pin_at_save(checkpoint.number);
        let mut checkpoint = KeptCheckpoint { replaces, pin, save: progress, ..checkpoint };
        checkpoint.prepare_commit(policy.keep.get(), attempt.keep_every());
        // A version that it names yields its room at once. None may do so until this one has been read back.
        if let Some(save) = checkpoint.save.as_mut().filter(|save| is_unread && !save.is_in_doubt) {
            save.earlier = Default::default();
        }
        let earlier = base.as_ref().map(Found::numbers_so_far).unwrap_or_default();
        let says_keep = attempt.context.cluster.folder.is_some_and(|it| it.keep.is_some());
        let keep_lost_with = base.filter(|_| !says_keep).and_then(|base| base.keep_lost_with());
        let place = Some(attempt.retrying(|| unless_overtaken(Some(&save), save.place())).await?);
        let description = Description {
            checkpoint,
            policy,
            earlier,
            objects,
            origin,
            keep_lost_with,
            place,
            pinned_before: pinned,
        };
        // Each further round needs another process to have waited for the turn, and not to have committed.
        loop {
            let describe = || unless_overtaken(Some(&save), save.describe(&description));
            attempt.lease().during(attempt.retrying(describe)).await?;
            let read = || save.read_back_description(&description);
            let read_back =
                || Box::pin(async { attempt.lease().during(attempt.retrying(read)).await });
            if reads_back && (is_unread || !read_back().await.map_err(as_spoilt_write)?) {
                save.put_off_expiry();
            }
            save = match attempt.retrying(|| save.rename(&description)).await {
                Err(ended) if ended.status == Status::Conflict => {
                    Box::pin(self.resume(attempt, &save, &description)).await?.ok_or(ended)?
                }
                renamed => break renamed?,
            };
        }
        let outcome = save.finish(&description).await;
        self.state.lock().saves.remove(&attempt.id);
        Ok(outcome)
    }

    /// The save as which `save` goes on, if it has only been put aside.
    async fn resume(
        &self,
        attempt: &Attempt<'_>,
        save: &Save,
        description: &Description,
    ) -> Result<Option<Arc<Save>>, SheafError> {
        let next = Arc::new(save.successor());
        let is_resumed = attempt.retrying(|| save.resume_as(&next)).await;
        if is_resumed != Ok(true) {
            next.abort_unused().await;
            return is_resumed.map(|_| None);
        }
        self.update(attempt.id, |open| open.save = Some(next.clone()));
        let prepare = || unless_overtaken(Some(&next), next.prepare_again(description));
        attempt.lease().during(attempt.retrying(prepare)).await?;
        Ok(Some(next))
    }
}
