//! Freeing what nothing needs.
//!
//! An attempt becomes a *candidate* when it ends, when a manifest that names its objects stops
//! being kept or held, or when a server is found to have objects of it. Each of these shows that it
//! was opened before the catalog is next read. If that read shows it to be over, and no kept or
//! held manifest names one of its objects, then nothing ever can again: every later manifest is
//! made from one of those. So it does not matter how long after that the deletion comes.
//!
//! An attempt that was only found on a server may have been opened in another catalog: a copy of
//! ours that has taken its place. Its deletion therefore names a position that is newer than the find.

mod dead_jobs;
mod folder;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use sheaf_catalog::{Snapshot, Update};
use sheaf_core::catalog_log::LogPosition;
use sheaf_core::image::Root;
use sheaf_core::message::server::{Delete, Inventory, MAX_BATCH};
use sheaf_core::records::File;
use sheaf_core::{AttemptId, Boot, Epoch, FileName, ObjectId, ServerId, SheafError};
use sheaf_net::Step;

pub use self::folder::ReclaimBacklog;
use crate::Context;
use crate::queries::manifest_batches;

/// Candidates that are judged together, which bounds the memory for their objects.
const ATTEMPTS_AT_ONCE: usize = 1024;

/// What reclaiming remembers from round to round, so that a round costs only what has changed.
#[derive(Default)]
pub(crate) struct Reclaimer {
    pub snapshot: Snapshot,
    candidates: BTreeSet<AttemptId>,
    /// Candidates that could not be judged, because a manifest that names them cannot be read.
    deferred: BTreeSet<AttemptId>,
    /// The servers whose every object has been a candidate, each with its boot at the time.
    swept: BTreeMap<ServerId, Boot>,
    /// Whether some candidates come from a sweep, and not from the catalog.
    has_finds: bool,
}

/// The attempts that wrote a manifest, or anything that it names.
pub(crate) fn attempts_of(root: &Root) -> impl Iterator<Item = AttemptId> {
    root.attempts.iter().copied().chain(root.parts.iter().map(|part| part.object.attempt))
}

impl Reclaimer {
    /// Has the next round list every server again.
    pub fn forget_sweeps(&mut self) {
        self.swept.clear();
    }

    /// Has the next round try again what earlier ones could not judge.
    pub fn retry(&mut self) {
        self.candidates.append(&mut self.deferred);
    }

    /// Makes candidates of the attempts that `update` has ended or released.
    fn note(&mut self, update: Update) {
        let Snapshot { files, open, .. } = &self.snapshot;
        if update.is_whole {
            self.swept.clear();
        }
        let was_kept = update.files.iter().map(|(name, file)| (name, &file.checkpoints));
        let was_held = update.open.iter().map(|open| (&open.file, &open.holds));
        for (name, before) in was_kept.chain(was_held) {
            let kept = files.get(name).into_iter().flat_map(|file| &file.checkpoints);
            let held = open.iter().filter(|open| open.file == *name).flat_map(|open| &open.holds);
            let needed: BTreeSet<_> = kept.chain(held).map(|kept| &kept.root.parts).collect();
            let released = before.iter().filter(|kept| !needed.contains(&kept.root.parts));
            self.candidates.extend(released.flat_map(|kept| attempts_of(&kept.root)));
        }
        self.candidates.extend(update.ended);
    }
}

impl Context {
    /// Deletes every object that is of no more use.
    pub(crate) async fn reclaim(&self) -> Result<(), SheafError> {
        if let Some(folder) = &self.folder {
            let files = self.snapshot().await?.files.into_keys().collect();
            return self.reclaim_folder(folder, &files).await.map(drop);
        }
        self.reclaim_over(&mut Reclaimer::default(), Duration::ZERO).await.map(drop)
    }

    /// As [`Self::reclaim`], and deletes what an open `attempt` wrote under its `revoked` epochs.
    /// In a folder, it `may_wait` to find out whether other jobs are dead.
    pub(crate) async fn make_room(
        &self,
        attempt: AttemptId,
        revoked: &BTreeSet<Epoch>,
        may_wait: bool,
    ) -> Result<(), SheafError> {
        if let Some(folder) = &self.folder {
            return self.make_room_in(folder, attempt, revoked, may_wait).await;
        }
        let mut reclaimer = Reclaimer::default();
        self.reclaim_over(&mut reclaimer, Duration::ZERO).await?;
        let mut garbage = self.objects_of(&[attempt], &mut reclaimer.swept).await;
        garbage.retain(|(_, object)| revoked.contains(&object.epoch));
        self.delete(garbage, reclaimer.snapshot.head.position, Duration::ZERO).await;
        Ok(())
    }

    /// Deletes what nothing needs of the objects that a removed `file` named.
    pub(crate) async fn reclaim_under(&self, file: &File) -> Result<(), SheafError> {
        let candidates = file.checkpoints.iter().flat_map(|kept| attempts_of(&kept.root)).collect();
        let mut reclaimer = Reclaimer { candidates, ..Reclaimer::default() };
        self.catch_up(&mut reclaimer).await?;
        self.judge_all(&mut reclaimer, Duration::ZERO).await.map(drop)
    }

    /// One round. Says whether it could judge every candidate.
    ///
    /// The servers take turns through `period`. Freeing space holds a disk up, and a call that
    /// meets all of them at it takes several times as long.
    pub(crate) async fn reclaim_over(
        &self,
        reclaimer: &mut Reclaimer,
        period: Duration,
    ) -> Result<bool, SheafError> {
        self.catch_up(reclaimer).await?;
        if self.sweep(reclaimer).await {
            self.catch_up(reclaimer).await?;
        }
        self.remove_abandoned_drafts(&reclaimer.snapshot).await?;
        self.judge_all(reclaimer, period).await
    }

    async fn catch_up(&self, reclaimer: &mut Reclaimer) -> Result<(), SheafError> {
        let update = self.ledger.update(&mut reclaimer.snapshot).await?;
        reclaimer.note(update);
        Ok(())
    }

    /// Lists the servers that have restarted or have missed a round. Says whether there were any.
    async fn sweep(&self, reclaimer: &mut Reclaimer) -> bool {
        let mut healths = self.servers.health().await;
        healths.retain(|server, health| reclaimer.swept.get(server) != Some(&health.boot));
        let list = async |server| {
            let mut attempts = BTreeSet::new();
            let note = |object: ObjectId| _ = attempts.insert(object.attempt);
            self.inventory(server, &[], note).await.map(|()| (server, attempts))
        };
        let listings = join_all(healths.keys().copied().map(list)).await;
        for (server, attempts) in listings.into_iter().flatten() {
            reclaimer.has_finds |= !attempts.is_empty();
            reclaimer.candidates.extend(attempts);
            reclaimer.swept.insert(server, healths[&server].boot);
        }
        !healths.is_empty()
    }

    async fn judge_all(
        &self,
        reclaimer: &mut Reclaimer,
        period: Duration,
    ) -> Result<bool, SheafError> {
        // An attempt that is open becomes a candidate again when it ends.
        reclaimer.snapshot.open.iter().for_each(|open| _ = reclaimer.candidates.remove(&open.id));
        let candidates: Vec<_> = reclaimer.candidates.iter().copied().collect();
        for batch in candidates.chunks(ATTEMPTS_AT_ONCE) {
            let mut garbage = self.objects_of(batch, &mut reclaimer.swept).await;
            let unjudged = self.spare_needed(&reclaimer.snapshot, batch, &mut garbage).await;
            if !garbage.is_empty() {
                self.ledger.make_durable(&reclaimer.snapshot).await?;
                let position = match reclaimer.has_finds {
                    true => self.ledger.fresh_position().await?,
                    false => reclaimer.snapshot.head.position,
                };
                self.host.step(Step::Reclaiming).await;
                let failed = self.delete(garbage, position, period).await;
                reclaimer.swept.retain(|server, _| !failed.contains(server));
            }
            batch.iter().for_each(|attempt| _ = reclaimer.candidates.remove(attempt));
            reclaimer.deferred.extend(batch.iter().filter(|attempt| unjudged.contains(attempt)));
        }
        reclaimer.has_finds &= !reclaimer.deferred.is_empty();
        Ok(reclaimer.deferred.is_empty())
    }

    /// The objects of `attempts`. A server that does not say has to be swept again.
    async fn objects_of(
        &self,
        attempts: &[AttemptId],
        swept: &mut BTreeMap<ServerId, Boot>,
    ) -> BTreeSet<(ServerId, ObjectId)> {
        let found = parking_lot::Mutex::new(BTreeSet::new());
        let list = async |server| {
            let note = |object| _ = found.lock().insert((server, object));
            self.inventory(server, attempts, note).await.is_none().then_some(server)
        };
        let silent = join_all(self.cluster.servers.iter().map(|one| list(one.id))).await;
        silent.into_iter().flatten().for_each(|server| _ = swept.remove(&server));
        found.into_inner()
    }

    /// Takes out of `garbage` what the `snapshot` needs of the sorted `attempts`. Gives those that
    /// had to be spared whole, because a manifest that names them cannot be read.
    pub(crate) async fn spare_needed(
        &self,
        snapshot: &Snapshot,
        attempts: &[AttemptId],
        garbage: &mut BTreeSet<(ServerId, ObjectId)>,
    ) -> BTreeSet<AttemptId> {
        let kept = snapshot.files.values().flat_map(|file| &file.checkpoints);
        let held = snapshot.open.iter().flat_map(|open| &open.holds);
        let is_concerned = |root: &&Root| {
            !garbage.is_empty() && attempts_of(root).any(|one| attempts.binary_search(&one).is_ok())
        };
        let roots = kept.chain(held).map(|kept| &kept.root).filter(is_concerned);
        let batches = manifest_batches(roots.map(|root| (root, root.blob.length())));
        let mut unjudged = BTreeSet::new();
        for batch in batches {
            let named = join_all(batch.iter().copied().map(|root| self.parts_under(root))).await;
            for (root, parts) in batch.into_iter().zip(named) {
                for part in parts.iter().flatten().chain(&root.parts) {
                    garbage.remove(&(part.server, part.object));
                }
                unjudged.extend(root.attempts.iter().filter(|_| parts.is_none()));
            }
        }
        garbage.retain(|(_, object)| !unjudged.contains(&object.attempt));
        unjudged
    }

    /// Gives `visit` a server's objects of `attempts`, or all of them. Fails if it does not say.
    async fn inventory(
        &self,
        server: ServerId,
        attempts: &[AttemptId],
        mut visit: impl FnMut(ObjectId),
    ) -> Option<()> {
        let mut after = None;
        loop {
            let request = Inventory { attempts: attempts.to_vec(), after };
            let batch = self.servers.ask(server, request).await?.ok()?;
            batch.iter().copied().for_each(&mut visit);
            if batch.len() < MAX_BATCH {
                return Some(());
            }
            after = batch.last().copied();
        }
    }

    /// Deletes what nothing needs at `position`, and gives the servers that may not have.
    async fn delete(
        &self,
        garbage: BTreeSet<(ServerId, ObjectId)>,
        position: LogPosition,
        period: Duration,
    ) -> BTreeSet<ServerId> {
        let Context { host, cluster, servers, .. } = self;
        let (garbage, turn) = (Vec::from_iter(garbage), period / cluster.servers.len() as u32);
        let delete_in_turn = async |(place, on_one): (u32, &[(ServerId, ObjectId)])| {
            host.sleep(turn * place).await;
            for batch in on_one.chunks(MAX_BATCH) {
                let (server, objects) = (batch[0].0, batch.iter().map(|one| one.1).collect());
                if servers.ask(server, Delete { objects, position }).await != Some(Ok(())) {
                    return Some(server);
                }
            }
            None
        };
        let deletions: Vec<_> =
            (0..).zip(garbage.chunk_by(|a, b| a.0 == b.0)).map(delete_in_turn).collect();
        let failed: BTreeSet<_> = join_all(deletions).await.into_iter().flatten().collect();
        let objects = garbage.iter().filter(|(server, _)| !failed.contains(server)).count();
        tracing::info!(event = "reclaim", objects, "freed what nothing needs");
        failed
    }

    /// Removes the drafts that have no open member in `snapshot`, and says whether there were any.
    /// A later round frees their objects.
    async fn remove_abandoned_drafts(&self, snapshot: &Snapshot) -> Result<bool, SheafError> {
        let is_gone = |owner| snapshot.open.iter().all(|open| open.id.run != owner);
        let is_abandoned = |(name, file): &(&FileName, &File)| {
            name.draft_owner().is_some_and(is_gone) && file.members().all(is_gone)
        };
        let abandoned: Vec<_> = snapshot.files.iter().filter(is_abandoned).collect();
        for (name, file) in &abandoned {
            self.persistently(|| self.ledger.remove_draft(name, file)).await?;
        }
        Ok(!abandoned.is_empty())
    }
}
