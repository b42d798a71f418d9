//! Maintenance in a folder. No server runs there, so jobs and commands do it themselves.
//!
//! An attempt's directory is made only after the catalog has opened the attempt. So the directories
//! are listed first, and the catalog is read afterwards. If it does not have a listed attempt as
//! open, that attempt is over, and what no kept or held checkpoint names is never needed again.

use std::collections::BTreeSet;
use std::sync::Arc;

use sheaf_catalog::Snapshot;
use sheaf_core::folder::flat_image;
use sheaf_core::image::Part;
use sheaf_core::{AttemptId, Epoch, FileName, SheafError};
use sheaf_net::{Step, Watched};
use sheaf_store::Folder;

use super::attempts_of;
use crate::Context;

/// The reclaiming that a job does in the background, after its calls. Clones share it.
#[derive(Clone, Default)]
pub struct ReclaimBacklog(Arc<Watched<BacklogState>>);

#[derive(Default)]
struct BacklogState {
    /// The files that have been used since the last round began.
    files: BTreeSet<FileName>,
    is_reclaiming: bool,
}

impl Context {
    /// Frees, in the background, what `file` no longer needs and what dead jobs have left.
    pub(crate) fn reclaim_soon(&self, file: FileName) {
        let (Some(folder), None) = (self.folder.clone(), self.ledger.read_only_reason()) else {
            return;
        };
        let was_reclaiming = self.backlog.0.update(|state| {
            state.files.insert(file);
            std::mem::replace(&mut state.is_reclaiming, true)
        });
        if !was_reclaiming {
            let context = self.clone();
            self.host.task(async move { context.work_off_backlog(&folder).await }).detach();
        }
    }

    /// Waits until the reclaiming that this job has begun in a folder has ended.
    pub async fn finish_reclaiming(&self) {
        self.backlog.0.wait_until(|state| !state.is_reclaiming).await;
    }

    async fn work_off_backlog(&self, folder: &Folder) {
        let next = |state: &mut BacklogState| {
            state.is_reclaiming = !state.files.is_empty();
            state.is_reclaiming.then(|| std::mem::take(&mut state.files))
        };
        while let Some(files) = self.backlog.0.update(next) {
            if let Err(why) = self.reclaim_folder(folder, &files).await {
                tracing::warn!("cannot free space: {why}");
            }
        }
    }

    /// Frees all that can be freed, and what the open `attempt` wrote under its `revoked` epochs.
    /// If it `may_wait`, that includes finding out whether the other open attempts are dead.
    pub(crate) async fn make_room_in(
        &self,
        folder: &Folder,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        may_wait: bool,
    ) -> Result<(), SheafError> {
        for object in folder.objects(attempt).await? {
            if revoked.contains(&object.epoch) {
                folder.delete(object).await?;
            }
        }
        let snapshot = self.reclaim_folder(folder, &BTreeSet::new()).await?;
        if may_wait && snapshot.open.iter().any(|open| open.id.run != attempt.run) {
            self.evict_silent_attempts(attempt.run).await?;
            self.reclaim_folder(folder, &BTreeSet::new()).await?;
        }
        Ok(())
    }

    /// Deletes the attempts that nothing names. Of those that `files` name, it also deletes single
    /// objects, which takes reading manifests. Gives the catalog as it was found.
    pub(crate) async fn reclaim_folder(
        &self,
        folder: &Folder,
        files: &BTreeSet<FileName>,
    ) -> Result<Snapshot, SheafError> {
        let mut ended = folder.attempts().await?;
        let snapshot = self.snapshot_without_dead_ends().await?;
        snapshot.open.iter().for_each(|open| _ = ended.remove(&open.id));

        let kept = snapshot.files.values().flat_map(|file| &file.checkpoints);
        let held = snapshot.open.iter().flat_map(|open| &open.holds);
        let named: BTreeSet<_> = kept.chain(held).flat_map(|it| attempts_of(&it.root)).collect();
        let in_scope = files.iter().filter_map(|name| snapshot.files.get(name));
        let in_scope: BTreeSet<_> = in_scope
            .flat_map(|file| &file.checkpoints)
            .flat_map(|it| attempts_of(&it.root))
            .collect();
        let partly_needed: Vec<_> = in_scope.intersection(&ended).copied().collect();

        let mut garbage = BTreeSet::new();
        for &attempt in &partly_needed {
            let objects = folder.objects(attempt).await?.into_iter();
            // An image that is all holes is named by no manifest.
            let objects = objects.filter(|object| *object != flat_image(attempt));
            garbage.extend(objects.map(|object| (Part::IN_FOLDER, object)));
        }
        self.spare_needed(&snapshot, &partly_needed, &mut garbage).await;
        self.host.step(Step::Reclaiming).await;
        let mut result = Ok(());
        for &attempt in ended.difference(&named) {
            result = result.and(folder.delete_attempt(attempt).await);
        }
        for (_, object) in garbage {
            result = result.and(folder.delete(object).await);
        }
        result.map(|()| snapshot)
    }

    /// The catalog, after ending dead attempts and removing the drafts that have no owners.
    async fn snapshot_without_dead_ends(&self) -> Result<Snapshot, SheafError> {
        let mut snapshot = self.snapshot().await?;
        if self.end_dead_attempts(&snapshot).await? {
            snapshot = self.snapshot().await?;
        }
        match self.remove_abandoned_drafts(&snapshot).await? {
            true => self.snapshot().await,
            false => Ok(snapshot),
        }
    }
}
