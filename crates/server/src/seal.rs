//! Making objects durable, and vouching that they still are.
//!
//! - A file gets its sealed name only after its bytes are synced, and its object is sealed only
//!   after that name is. Its gate is shut throughout, so nobody sees a state between.
//! - No step is tried twice. A seal that has begun runs to its end even if it is withdrawn, and
//!   an object that fails a step is dropped.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::ObjectId;
use sheaf_core::image::Part;
use sheaf_core::message::server::{Refusal, Refused};
use sheaf_net::{Flaw, Step};
use tokio::sync::oneshot;

use crate::disk::Stat;
use crate::format::{Kind, record};
use crate::model::Load;
use crate::objects::{Exclusive, Object, Seen, State};
use crate::read::damage;
use crate::server::Server;

impl Server {
    pub(crate) async fn seal(self: Arc<Self>, parts: Vec<Part>) -> Refused {
        self.host.step(Step::ServerSealing).await;
        let ours = parts.iter().filter(|part| part.boot == self.boot);
        let batch = self.shut_gates(ours.map(|part| part.object).collect()).await;
        if !batch.is_empty() {
            let (server, (done, finished)) = (self.clone(), oneshot::channel());
            let sealing = async move {
                server.seal_batch(batch).await;
                done.send(())
            };
            self.host.task(sealing).detach();
            finished.await.ok();
        }
        self.confirm(parts).await
    }

    /// Those of the objects that are open, once the writes in progress have left them.
    async fn shut_gates(&self, ids: BTreeSet<ObjectId>) -> Vec<Exclusive> {
        let mut batch = Vec::new();
        for id in ids {
            let Ok(object) = self.objects.lock().get(id) else { continue };
            if object.is_open() {
                batch.push(object.exclusive().await);
            }
        }
        batch.retain(|object| object.is_open());
        batch
    }

    /// All trailers are written before any file is synced, so that the file system can commit the
    /// growth of all the files at once.
    async fn seal_batch(self: Arc<Self>, batch: Vec<Exclusive>) {
        let batch = self.advance(batch, Self::write_trailer).await;
        let batch = self.advance(batch, Self::sync_file).await;
        self.on_disk(move |server| server.publish(batch)).await;
    }

    /// Takes every object through `step`, side by side, and drops those that fail it.
    async fn advance(
        self: &Arc<Self>,
        batch: Vec<Exclusive>,
        step: fn(&Self, &Object) -> io::Result<()>,
    ) -> Vec<Exclusive> {
        let steps = batch.into_iter().map(|object| (object, step)).collect();
        let survivors = self.each(steps, |server, (object, step)| async move {
            let attempt = move |server: &Self| {
                step(server, &object).map_err(|error| server.blame(&object, &error)).ok()?;
                Some(object)
            };
            server.on_disk(attempt).await
        });
        survivors.await.into_iter().flatten().collect()
    }

    fn write_trailer(&self, object: &Object) -> io::Result<()> {
        let encoded = object.if_open(|open| {
            let trailer = &open.trailer;
            (trailer.offset(self.geometry), record::encode(trailer, self.geometry.alignment))
        });
        let (offset, trailer) = encoded.map_err(io::Error::other)?;
        let name = Kind::Open.name(object.id);
        if self.disk.stat(&name)?.length != offset {
            return Err(damage("its file is not as long as its writes made it"));
        }
        self.disk.write(&name, offset, &trailer)
    }

    fn sync_file(&self, object: &Object) -> io::Result<()> {
        if self.host.flawed(Flaw::NoDataSync) {
            return Ok(());
        }
        self.disk.sync(&Kind::Open.name(object.id))
    }

    /// Renames the files, syncs the folder once, and only then calls the objects sealed.
    fn publish(&self, batch: Vec<Exclusive>) {
        let rename_all = || batch.iter().map(|object| self.rename(object.id)).collect::<Vec<_>>();
        let (renamed, synced) = if self.host.flawed(Flaw::NoFolderSync) {
            (rename_all(), Ok(()))
        } else {
            self.folder_syncs.after(&*self.disk, rename_all)
        };
        for (object, renamed) in batch.iter().zip(&renamed) {
            match synced.as_ref().and(renamed.as_ref()) {
                Ok(stat) => self.become_sealed(object, *stat),
                Err(error) => _ = self.blame(object, error),
            }
        }
    }

    fn rename(&self, id: ObjectId) -> io::Result<Stat> {
        let sealed = Kind::Sealed.name(id);
        self.disk.rename(&Kind::Open.name(id), &sealed)?;
        self.disk.stat(&sealed)
    }

    fn become_sealed(&self, object: &Object, stat: Stat) {
        if let Ok(trailer) = object.if_open(|open| open.trailer.clone()) {
            let seen = Some(Seen::new(stat, &trailer));
            self.cache(trailer);
            *object.state.lock() = State::Sealed { damaged: false, seen };
            self.counters.lock().syncs += 1;
        }
    }

    pub(crate) async fn confirm(self: Arc<Self>, parts: Vec<Part>) -> Refused {
        self.costs.pay(Load::default()).await;
        let verdicts = self.each(parts, |server, part| async move {
            server.confirm_part(part).await.err().map(|why| (part.object, why))
        });
        Refused(verdicts.await.into_iter().flatten().collect())
    }

    async fn confirm_part(self: &Arc<Self>, part: Part) -> Result<(), Refusal> {
        let (seen, stat) = self.with_object(part.object, Self::look).await?;
        if stat != seen.stat {
            // Someone else has touched the file. It counts again once it is checked and synced.
            self.verify(part.object, Duration::ZERO).await?;
            self.with_object(part.object, move |server, object| server.adopt(object, stat)).await?;
        }
        // A name that was written in two lives of the server holds only what came in one of them.
        let complete = seen.boot == part.boot && seen.taken >= part.bytes;
        if complete { Ok(()) } else { Err(Refusal::Missing) }
    }

    /// A sealed and undamaged object as it was last seen, and its file as it is now.
    fn look(&self, object: &Object) -> Result<(Seen, Stat), Refusal> {
        let seen = match &*object.state.lock() {
            State::Sealed { damaged: false, seen } => *seen,
            State::Sealed { .. } => return Err(Refusal::Damaged),
            State::Open(_) => return Err(Refusal::Missing),
            State::Dropped(why) => return Err(why.clone()),
        };
        let seen = seen.map_or_else(|| self.load_trailer(object).map(|(_, seen)| seen), Ok)?;
        let stat = self.disk.stat(&Kind::Sealed.name(object.id));
        Ok((seen, stat.map_err(|error| self.blame(object, &error))?))
    }

    fn adopt(&self, object: &Object, stat: Stat) -> Result<(), Refusal> {
        let sync = || self.disk.sync(&Kind::Sealed.name(object.id));
        let (file, folder) = self.folder_syncs.after(&*self.disk, sync);
        file.and(folder).map_err(|error| self.blame(object, &damage(&error.to_string())))?;
        if let State::Sealed { seen: Some(seen), .. } = &mut *object.state.lock() {
            seen.stat = stat;
        }
        Ok(())
    }
}
