//! Maintenance in a folder. No server runs there, so jobs and commands do it themselves.
//!
//! An attempt's directory is made only after the catalog has opened the attempt. So the directories
//! are listed first, and the catalog is read afterwards. If it does not have a listed attempt as
//! open, that attempt is over, and what no kept or held checkpoint names is never needed again.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use sheaf_catalog::Snapshot;
use sheaf_core::folder::{Format, flat_image};
use sheaf_core::image::Part;
use sheaf_core::records::{File, OpenAttempt, Purpose};
use sheaf_core::{AttemptId, Epoch, Failure, FileName, RunId, Status};
use sheaf_net::{Step, Watched};
use sheaf_store::Folder;

use super::Keeper;
use super::reclaim::attempts_of;
use crate::Context;

/// The reclaiming that a job does in the background, after its calls. Clones share it.
#[derive(Clone, Default)]
pub struct Backlog(Arc<Watched<BacklogState>>);

#[derive(Default)]
struct BacklogState {
    /// The files that have been used since the last round began.
    files: BTreeSet<FileName>,
    is_reclaiming: bool,
    is_watching_leases: bool,
}

impl Context {
    /// Frees, in the background, what `file` no longer needs and what dead jobs have left.
    pub(crate) fn reclaim_soon(&self, run: RunId, file: FileName) {
        let Some(folder) = self.folder.clone() else { return };
        let was_reclaiming = self.backlog.0.update(|state| {
            state.files.insert(file);
            std::mem::replace(&mut state.is_reclaiming, true)
        });
        if !was_reclaiming {
            let keeper = Keeper::within(self.clone());
            self.host.task(async move { keeper.work_off_backlog(&folder, run).await }).detach();
        }
    }

    /// Waits until the reclaiming that this job has begun in a folder has ended.
    pub async fn finish_reclaiming(&self) {
        self.backlog.0.wait_until(|state| !state.is_reclaiming).await;
    }
}

/// Whether a save is bound to conflict, because another has been committed since it began.
fn is_overtaken(open: &OpenAttempt, snapshot: &Snapshot) -> bool {
    let newest = snapshot.files.get(&open.file).and_then(|file| file.kept.last());
    let base = open.holds.last().map(|base| base.attempt);
    matches!(open.purpose, Purpose::Save(_)) && newest.is_some_and(|it| Some(it.attempt) != base)
}

/// The longest lease among the open attempts of other runs than `run`, if they have any.
fn longest_foreign_lease(snapshot: &Snapshot, run: RunId) -> Option<Duration> {
    snapshot.open.iter().filter(|open| open.id.run != run).map(|open| open.lease).max()
}

impl Keeper {
    async fn work_off_backlog(&self, folder: &Folder, run: RunId) {
        let Context { host, backlog, .. } = &self.context;
        let next = |state: &mut BacklogState| {
            state.is_reclaiming = !state.files.is_empty();
            state.is_reclaiming.then(|| std::mem::take(&mut state.files))
        };
        while let Some(files) = backlog.0.update(next) {
            let round = self.reclaim_folder(folder, &files).await;
            let round = round.inspect_err(|why| tracing::warn!("cannot free space: {why}"));
            if let Some(lease) = round.ok().and_then(|it| longest_foreign_lease(&it, run))
                && !backlog.0.update(|it| std::mem::replace(&mut it.is_watching_leases, true))
            {
                let (keeper, folder) = (self.clone(), folder.clone());
                let watch = async move {
                    keeper.outwait_leases(&folder, lease, &files).await.ok();
                    keeper.context.backlog.0.update(|state| state.is_watching_leases = false);
                };
                host.task(watch).detach();
            }
        }
    }

    /// Watches the open attempts for longer than `lease`, and frees those that were not renewed.
    async fn outwait_leases(
        &self,
        folder: &Folder,
        lease: Duration,
        files: &BTreeSet<FileName>,
    ) -> Result<(), Failure> {
        let (limit, busy) = (lease + lease / 4 + self.tick() * 3, AtomicBool::new(false));
        self.context.host.timeout(limit, self.end_abandoned_attempts(&busy)).await;
        self.reclaim_folder(folder, files).await.map(drop)
    }

    /// Frees all that can be freed, and what the open `attempt` wrote under its `revoked` epochs.
    /// If it `may_wait`, that includes finding out whether the other open attempts are dead.
    pub(super) async fn make_room_in(
        &self,
        folder: &Folder,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        may_wait: bool,
    ) -> Result<(), Failure> {
        for object in folder.objects(attempt).await? {
            if revoked.contains(&object.epoch) {
                folder.delete(object).await?;
            }
        }
        let snapshot = self.reclaim_folder(folder, &BTreeSet::new()).await?;
        match longest_foreign_lease(&snapshot, attempt.run).filter(|_| may_wait) {
            Some(lease) => self.outwait_leases(folder, lease, &BTreeSet::new()).await,
            None => Ok(()),
        }
    }

    /// Deletes the attempts that nothing names. Of those that `files` name, it also deletes single
    /// objects, which takes reading manifests. Gives the catalog as it was found.
    pub(super) async fn reclaim_folder(
        &self,
        folder: &Folder,
        files: &BTreeSet<FileName>,
    ) -> Result<Snapshot, Failure> {
        let mut ended = folder.attempts().await?;
        let snapshot = self.snapshot_without_dead_ends().await?;
        snapshot.open.iter().for_each(|open| _ = ended.remove(&open.id));

        let kept = snapshot.files.values().flat_map(|file| &file.kept);
        let held = snapshot.open.iter().flat_map(|open| &open.holds);
        let named: BTreeSet<_> = kept.chain(held).flat_map(|it| attempts_of(&it.root)).collect();
        let in_scope = files.iter().filter_map(|name| snapshot.files.get(name));
        let in_scope: BTreeSet<_> =
            in_scope.flat_map(|file| &file.kept).flat_map(|it| attempts_of(&it.root)).collect();
        let partly_needed: Vec<_> = in_scope.intersection(&ended).copied().collect();

        let mut garbage = BTreeSet::new();
        for &attempt in &partly_needed {
            let objects = folder.objects(attempt).await?.into_iter();
            // An image that is all holes is named by no manifest.
            let objects = objects.filter(|object| *object != flat_image(attempt));
            garbage.extend(objects.map(|object| (Part::IN_FOLDER, object)));
        }
        self.spare_needed(&snapshot, &partly_needed, &mut garbage).await;
        self.context.host.step(Step::Reclaiming).await;
        let mut result = Ok(());
        for &attempt in ended.difference(&named) {
            result = result.and(folder.delete_attempt(attempt).await);
        }
        for (_, object) in garbage {
            result = result.and(folder.delete(object).await);
        }
        result.map(|()| snapshot)
    }

    /// The catalog, after ending the saves that cannot commit and removing drafts without owners.
    async fn snapshot_without_dead_ends(&self) -> Result<Snapshot, Failure> {
        let (snapshot, ledger) = (self.snapshot().await?, &self.context.ledger);
        let overtaken: Vec<_> =
            snapshot.open.iter().filter(|open| is_overtaken(open, &snapshot)).collect();
        for OpenAttempt { id, file, .. } in &overtaken {
            let conflict = format!("another job committed to {file} during this save");
            let conflict = Status::Conflict.because(conflict);
            self.persistently(|| ledger.abort(*id, &conflict)).await?;
        }
        match self.remove_abandoned_drafts(&snapshot).await? || !overtaken.is_empty() {
            true => self.snapshot().await,
            false => Ok(snapshot),
        }
    }

    /// The ordinary file goes first. If a save gets in between, its checkpoint is removed as well.
    pub(super) async fn remove_from(
        &self,
        folder: &Folder,
        name: &FileName,
        mut file: File,
    ) -> Result<(), Failure> {
        while let Some(newest) = file.kept.last().map(|kept| kept.attempt) {
            if file.format() == Format::Flat {
                folder.unpublish(newest, name).await?;
                self.context.host.step(Step::Unpublished).await;
            }
            file = self.persistently(|| self.context.ledger.remove_if_newest(name, newest)).await?;
        }
        self.reclaim_folder(folder, &BTreeSet::new()).await.map(drop)
    }
}
