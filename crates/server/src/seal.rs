//! Making objects durable.
//!
//! - A file gets its sealed name only after its bytes are synced, and its object is sealed only
//!   after that name is. It is held exclusively throughout, so nobody sees a state between.
//! - No step is tried twice. A seal that has begun runs to its end even if it is withdrawn, and
//!   an object that fails a step is dropped.
//! - An earlier boot's seal counts only with its [receipt](crate::progress). That boot may have died just after
//!   a sync of the folder failed. The sync at this boot's start was then a retry, which proves nothing.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use sheaf_core::ObjectId;
use sheaf_core::image::Part;
use sheaf_core::message::server::{PartErrors, ServerError};
use sheaf_net::{DiskAccess, InjectedBug, Step};
use tokio::sync::oneshot;

use crate::disk::{Stat, damage};
use crate::format::{Kind, record};
use crate::objects::{ExclusiveObject, Object, Seen, State};
use crate::server::Server;

/// Who wants an object sealed.
#[derive(Clone, Copy)]
pub(crate) enum Sealer {
    /// Its writer, for which nothing is written once it has been fenced.
    Writer,
    /// Its coordinator, or this server. Neither need wait for the catalog.
    Other,
}

impl Server {
    pub(crate) async fn seal(self: Arc<Self>, parts: Vec<Part>, sealer: Sealer) -> PartErrors {
        self.host.step(Step::ServerSealing).await;
        self.seals_asked.update(|count| *count += 1);
        self.each(parts.clone(), Self::prove_resumed).await;
        let written = parts.iter().filter(|part| self.has_taken_writes_of(part));
        self.seal_open_ones(written.map(|part| part.object).collect(), sealer).await;
        let (known, unknown): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| self.knows_seal_of(part));
        let PartErrors(mut refused) = self.confirm_sealed(known).await;
        refused.extend(unknown.iter().map(|part| (part.object, ServerError::Missing)));
        PartErrors(refused)
    }

    /// Whether the object of `part` is open, and was last written by the boot that `part` names.
    fn has_taken_writes_of(&self, part: &Part) -> bool {
        let object = self.objects.lock().get(part.object);
        object.and_then(|it| it.if_open(|open| open.trailer.boot)) == Ok(part.boot)
    }

    /// Whether this boot knows how any seal of `part` has ended.
    fn knows_seal_of(&self, part: &Part) -> bool {
        let progress = || self.progress_of(part.object.attempt);
        part.boot == self.boot
            || progress().is_some_and(|it| it.state.lock().sealed.contains(&part.object))
    }

    /// Waits until there is memory to keep track of more stripes. It is freed by sealing the
    /// objects that have gone longest without a write, whose writers have almost surely moved on.
    /// A writer that has not is refused, and sends its remaining stripes to other servers.
    pub(crate) async fn seal_early(self: &Arc<Self>) {
        while self.objects.lock().is_short_of_memory() {
            let _alone = self.sealing_early.lock().await;
            let idle = self.objects.lock().to_seal_early();
            if idle.is_empty() {
                return;
            }
            self.seal_open_ones(idle, Sealer::Other).await;
        }
    }

    async fn seal_open_ones(self: &Arc<Self>, ids: BTreeSet<ObjectId>, sealer: Sealer) {
        let batch = self.hold_open_ones(ids).await;
        if !batch.is_empty() {
            let (server, (done, finished)) = (self.clone(), oneshot::channel());
            let sealing = async move {
                server.seal_batch(batch, sealer).await;
                done.send(())
            };
            self.host.task(sealing).detach();
            finished.await.ok();
        }
    }

    /// Those of the objects that are open, held exclusively, once the writes in progress have
    /// ended.
    async fn hold_open_ones(&self, ids: BTreeSet<ObjectId>) -> Vec<ExclusiveObject> {
        let mut batch = Vec::new();
        for id in ids {
            let Ok(object) = self.objects.lock().get(id) else { continue };
            if object.is_open() {
                batch.push(object.exclusive().await);
            }
        }
        batch.retain(|object| object.may_be_sealed());
        batch
    }

    /// All trailers are written before any file is synced, so that the file system can commit the
    /// growth of all the files at once.
    async fn seal_batch(self: Arc<Self>, batch: Vec<ExclusiveObject>, sealer: Sealer) {
        let batch = match sealer {
            Sealer::Other => self.advance(batch, DiskAccess::Other, Self::write_trailer).await,
            Sealer::Writer => self
                .each(batch, Self::write_trailer_unless_fenced)
                .await
                .into_iter()
                .flatten()
                .collect(),
        };
        let batch = self.advance(batch, DiskAccess::Sync, Self::sync_file).await;
        self.on_disk_to(DiskAccess::Sync, move |server| server.publish(batch)).await;
    }

    /// Gives the object back if it now has its trailer. One that may be fenced stays open.
    async fn write_trailer_unless_fenced(
        self: Arc<Self>,
        mut object: ExclusiveObject,
    ) -> Option<ExclusiveObject> {
        loop {
            self.fences.admit(object.id).await.ok()?;
            // While this queues for the disk, the epoch may be fenced, or the fence lease lapse.
            let attempt = move |server: &Self| {
                let is_permitted = server.fences.verdict(object.id) == Some(Ok(()));
                if is_permitted && let Err(error) = server.write_trailer(&object) {
                    server.handle_disk_error(&object, &error);
                    return None;
                }
                Some((object, is_permitted))
            };
            match self.on_disk(attempt).await? {
                (written, true) => return Some(written),
                (unwritten, false) => object = unwritten,
            }
        }
    }

    /// Takes every object through `step`, side by side, and drops those that fail it.
    async fn advance(
        self: &Arc<Self>,
        batch: Vec<ExclusiveObject>,
        access: DiskAccess,
        step: fn(&Self, &Object) -> io::Result<()>,
    ) -> Vec<ExclusiveObject> {
        let steps = batch.into_iter().map(|object| (object, access, step)).collect();
        let survivors = self.each(steps, |server, (object, access, step)| async move {
            let attempt = move |server: &Self| {
                step(server, &object)
                    .map_err(|error| server.handle_disk_error(&object, &error))
                    .ok()?;
                Some(object)
            };
            server.on_disk_to(access, attempt).await
        });
        survivors.await.into_iter().flatten().collect()
    }

    fn write_trailer(&self, object: &Object) -> io::Result<()> {
        let encoded = object.if_open(|open| {
            let trailer = &open.trailer;
            (
                trailer.offset(self.geometry),
                record::encode(trailer, self.geometry.alignment),
                open.follows,
            )
        });
        let (offset, trailer, follows) = encoded.map_err(io::Error::other)?;
        let name = Kind::Open.name(object.id);
        if follows.is_some() {
            // An earlier boot may have ended within a write, or within a seal.
            self.disk.shorten(&name, offset)?;
        }
        if self.disk.stat(&name)?.length != offset {
            return Err(damage("its file is not as long as its writes made it"));
        }
        self.disk.write(&name, offset, &trailer)
    }

    fn sync_file(&self, object: &Object) -> io::Result<()> {
        if self.host.has_bug(InjectedBug::NoDataSync) {
            return Ok(());
        }
        self.disk.sync(&Kind::Open.name(object.id))
    }

    /// Renames the files, syncs the folder once, and only then calls the objects sealed.
    fn publish(&self, batch: Vec<ExclusiveObject>) {
        let rename_all = || batch.iter().map(|object| self.rename(object.id)).collect::<Vec<_>>();
        let (renamed, synced) = if self.host.has_bug(InjectedBug::NoFolderSync) {
            (rename_all(), Ok(()))
        } else {
            self.folder_syncs.after(&*self.disk, rename_all)
        };
        for (object, renamed) in batch.iter().zip(&renamed) {
            match synced.as_ref().and(renamed.as_ref()) {
                Ok(stat) => self.become_sealed(object, *stat),
                Err(error) => _ = self.handle_disk_error(object, error),
            }
        }
        let attempts = BTreeSet::from_iter(batch.iter().map(|object| object.id.attempt));
        attempts.into_iter().for_each(|attempt| self.store_receipts(attempt));
    }

    fn rename(&self, id: ObjectId) -> io::Result<Stat> {
        let sealed = Kind::Sealed.name(id);
        self.disk.rename(&Kind::Open.name(id), &sealed)?;
        self.stall_timer.note_progress(DiskAccess::Sync);
        self.disk.stat(&sealed)
    }

    fn become_sealed(&self, object: &Object, stat: Stat) {
        if let Ok(trailer) = object.if_open(|open| open.trailer.clone()) {
            let seen = Some(Seen { is_unread: true, ..Seen::new(stat, &trailer, self.moment()) });
            let boot = self.cache(trailer).boot;
            let mut state = object.state.lock();
            // A failure of the disk drops open objects without waiting for their locks.
            if matches!(*state, State::Open(_)) {
                *state = State::Sealed { damaged: false, seen };
                self.note_sealed(object.id, boot);
            }
            drop(state);
            self.counters.lock().syncs += 1;
        }
    }
}
