//! Listing what is [set aside](crate::aside), and giving it up for `sheaf purge`.
//!
//! A later recovery may have brought back a checkpoint whose objects are aside. So no object is
//! deleted here: each gets its own name back, and reclaiming then deletes those that nothing needs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use sheaf_catalog::CopyCheckpoints;
use sheaf_core::ObjectId;
use sheaf_core::message::server::{ListAside, MAX_BATCH, ReleaseAside, ServerError, SetAside};
use sheaf_net::DiskAccess;

use crate::aside::{AsideFile, find_copies};
use crate::copy_files::read_copy;
use crate::disk::if_present;
use crate::format::Kind;
use crate::server::Server;

/// The most checkpoints that are listed. Their names must fit in one message.
const MAX_LISTED: usize = 500;

impl Server {
    pub(crate) async fn list_aside(
        self: Arc<Self>,
        request: ListAside,
    ) -> Result<SetAside, ServerError> {
        let mut kept = None;
        if request.with_checkpoints {
            // Just after a recovery it may have yet to set anything aside. If its disk is too full
            // for that, a purge is what makes room.
            self.update_copy(Vec::new()).await.ok();
            kept = Some(self.read_checkpoints().await?.unwrap_or_default());
        }
        let list = move |server: &Self| {
            let mut aside = server.measure_aside()?;
            kept.map_or(Ok(()), |kept| server.add_checkpoints(&mut aside, &kept)).map(|()| aside)
        };
        self.on_disk(|server| list(server).map_err(|error| server.handle_other_error(&error))).await
    }

    fn measure_aside(&self) -> io::Result<SetAside> {
        let mut aside = SetAside::default();
        self.disk.list(&mut |name| {
            self.stall_timer.note_progress(DiskAccess::Other);
            match AsideFile::parse(name) {
                Some(AsideFile::Copy) => aside.copies.push(name.to_owned()),
                Some(AsideFile::Object(_)) => aside.objects += 1,
                Some(AsideFile::Mark) | None => return,
            }
            aside.bytes += self.disk.stat(name).map_or(0, |stat| stat.length);
        })?;
        aside.copies.sort();
        Ok(aside)
    }

    /// Adds the checkpoints that the copies in `aside` name, and that are not `kept`.
    fn add_checkpoints(&self, aside: &mut SetAside, kept: &CopyCheckpoints) -> io::Result<()> {
        let mut lost = BTreeSet::new();
        for name in &aside.copies {
            lost.extend(CopyCheckpoints::of(&read_copy(&*self.disk, name)?).lacking_in(kept));
            self.stall_timer.note_progress(DiskAccess::Other);
        }
        aside.has_more_checkpoints = lost.len() > MAX_LISTED;
        aside.checkpoints = lost.into_iter().take(MAX_LISTED).collect();
        Ok(())
    }

    pub(crate) async fn release_aside(
        self: Arc<Self>,
        ReleaseAside { copies: listed, position }: ReleaseAside,
    ) -> Result<(), ServerError> {
        self.require_working_disk()?;
        // Not by the copy, which cannot follow the catalog while the disk is full.
        if !self.copy.ledger.has_passed(position).await.map_err(|_| ServerError::OutOfTouch)? {
            let why = "it follows another catalog than this cluster file names, or that has just restarted";
            return Err(ServerError::Failed(why.into()));
        }
        self.on_disk(move |server| {
            let _alone = server.copy.aside_files.write();
            let failed = |error| server.handle_other_error(&error);
            let copies = find_copies(&*server.disk).map_err(failed)?;
            if !copies.is_subset(&BTreeSet::from_iter(listed)) {
                return Err(ServerError::Failed("it has just set more aside".into()));
            }
            server.release_all().map_err(failed)?;
            server.copy.set_aside.lock().clear();
            tracing::warn!(event = "purge", server = server.id.0, "nothing is set aside any more");
            Ok(())
        })
        .await
    }

    fn release_all(&self) -> io::Result<()> {
        let remove = |name: &str| self.disk.remove(name);
        self.change_each(
            |file| file != AsideFile::Copy,
            |name, file| match file {
                AsideFile::Object(object) => self.bring_back(name, object),
                _ => remove(name),
            },
        )?;
        // Last, so that `sheaf status` goes on naming a server whose purge was cut short.
        self.change_each(|file| file == AsideFile::Copy, |name, _| remove(name))
    }

    fn bring_back(&self, name: &str, object: ObjectId) -> io::Result<()> {
        let own_name = Kind::Sealed.name(object);
        // The operator has copied it back, and it may be in use.
        if if_present(self.disk.stat(&own_name))?.is_some() {
            return self.disk.remove(name);
        }
        self.disk.rename(name, &own_name)?;
        self.objects.lock().add_returned(object);
        Ok(())
    }

    /// Has `take_away` remove or rename each file that `is_wanted`, and makes that durable.
    fn change_each(
        &self,
        is_wanted: impl Fn(AsideFile) -> bool,
        take_away: impl Fn(&str, AsideFile) -> io::Result<()>,
    ) -> io::Result<()> {
        loop {
            // In batches, since the names may be too many for memory.
            let mut batch = Vec::new();
            self.disk.list(&mut |name| {
                self.stall_timer.note_progress(DiskAccess::Other);
                let file =
                    AsideFile::parse(name).filter(|it| is_wanted(*it) && batch.len() < MAX_BATCH);
                batch.extend(file.map(|file| (name.to_owned(), file)));
            })?;
            if batch.is_empty() {
                return Ok(());
            }
            let (changed, synced) = self.folder_syncs.after(&*self.disk, || {
                batch.iter().try_for_each(|(name, file)| {
                    self.stall_timer.note_progress(DiskAccess::Other);
                    take_away(name, *file)
                })
            });
            changed.and(synced)?;
        }
    }
}
