//! Carrying on with the calls that the last boot was serving, from its [receipts](crate::progress).
//!
//! - An open object is resumed with the first of its writes, as far as its receipts follow each other. Its writer
//!   is told how many bytes those are, and so knows if any is lacking: see [`sheaf_core::durable::BootsOfPart`].
//! - A receipt does not show that a write has reached the disk. So such an object is sealed only once every
//!   stripe has been read after a sync. One that fails becomes a [leftover](crate::leftovers).
//! - The receipts are written anew before anything is served, so none speaks of a file that has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use sheaf_core::durable::MIXED_BOOTS;
use sheaf_core::image::Part;
use sheaf_core::{AttemptId, Boot, ObjectId};
use sheaf_net::DiskAccess;

use crate::disk::{Disk, if_present};
use crate::folder::find_sealed;
use crate::format::{Geometry, Kind, Receipt, Trailer};
use crate::objects::{self, Objects};
use crate::progress::{Attempts, LONGEST_FILE, Progress, State};
use crate::read_back::Turn;
use crate::server::Server;

/// What the receipts of one attempt add up to.
#[derive(Default)]
struct Account {
    open: BTreeMap<ObjectId, Trailer>,
    sealed: BTreeSet<ObjectId>,
    proven: BTreeMap<ObjectId, BTreeSet<u32>>,
    has_wound_down: bool,
    /// The reads that were listed after that.
    read: BTreeMap<ObjectId, BTreeSet<u32>>,
    all_read: BTreeSet<ObjectId>,
    /// Those that have taken its writes.
    boots: BTreeSet<Boot>,
}

impl Account {
    fn add(&mut self, receipt: Receipt, geometry: Geometry) {
        match receipt {
            Receipt::Wrote { after, mut added } => {
                let id = added.object;
                self.boots.insert(added.boot);
                let earlier = self.open.remove(&id).filter(|_| after.is_some());
                let follows = earlier.as_ref().map(|it| (it.boot, it.taken)) == after;
                let mut stripes = earlier.map(|it| it.stripes).unwrap_or_default();
                let is_new = added.stripes.keys().all(|slot| !stripes.contains_key(slot));
                if !(follows && is_new && added.fits(geometry)) {
                    self.proven.remove(&id);
                    self.read.remove(&id);
                    return;
                }
                stripes.extend(std::mem::take(&mut added.stripes));
                self.open.insert(id, Trailer { stripes, ..added });
            }
            Receipt::Sealed(id) => {
                self.open.remove(&id);
                self.sealed.insert(id);
            }
            Receipt::Read(id, slots) => {
                if self.has_wound_down {
                    self.read.entry(id).or_default().extend(&slots);
                }
                self.proven.entry(id).or_default().extend(slots);
            }
            Receipt::ReadAll(id) => self.all_read.extend(self.has_wound_down.then_some(id)),
            Receipt::WindsDown => self.has_wound_down = true,
        }
    }

    /// Opens in `objects` those whose files are still there, and gives all that still holds.
    fn resume(self, disk: &dyn Disk, geometry: Geometry, objects: &mut Objects) -> State {
        let Self { open, sealed, proven, mut read, all_read, boots, .. } = self;
        let is_sealed = |id: &ObjectId| matches!(find_sealed(disk, *id), Ok(Some(_)));
        let mut state = State::default();
        state.keeps_restarting = boots.len() > 1;
        for (id, trailer) in open {
            let length = disk.stat(&Kind::Open.name(id)).map(|stat| stat.length);
            let is_there = length.is_ok_and(|length| length >= trailer.offset(geometry));
            if is_there && !is_sealed(&id) && objects.resume(trailer.clone()) {
                state.resumed.push(id);
                state.reading(id).into_iter().for_each(|it| it.due.extend(trailer.stripes.keys()));
                state.add(&Receipt::Wrote { after: None, added: trailer });
            }
        }
        for id in sealed.into_iter().filter(is_sealed) {
            state.sealed.insert(id);
            state.add(&Receipt::Sealed(id));
        }
        for (id, slots) in proven {
            if !all_read.contains(&id)
                && (objects.knows(id) || is_sealed(&id))
                && let Some(reading) = state.reading(id)
            {
                reading.due = &reading.due - &slots;
                reading.read = read.remove(&id).unwrap_or_default();
                reading.proven.clone_from(&slots);
                state.add(&Receipt::Read(id, slots.into_iter().collect()));
            }
        }
        all_read.into_iter().filter(is_sealed).for_each(|id| state.note_all_read(id));
        state
    }
}

/// Resumes in `objects` what can be. The caller must then sync the folder. This blocks.
pub fn resume(
    disk: &dyn Disk,
    geometry: Geometry,
    objects: &mut Objects,
    now: Duration,
) -> io::Result<Attempts> {
    let mut found = Vec::<AttemptId>::new();
    disk.list(&mut |name| found.extend(Receipt::attempt_of(name)))?;
    let mut attempts = Attempts::new();
    for attempt in found {
        let name = Receipt::file_of(attempt);
        let file = disk.read_appended(&name, LONGEST_FILE).unwrap_or_default();
        let mut account = Account::default();
        Receipt::all_in(&file).for_each(|receipt| account.add(receipt, geometry));
        let progress = Progress::new(attempt, now, account.resume(disk, geometry, objects));
        if_present(disk.remove(&name))?;
        progress.store(disk);
        attempts.insert(attempt, progress);
    }
    Ok(attempts)
}

impl Server {
    /// Makes the object of `part` fit for its seal, if it was resumed. It becomes a leftover if it is not whole.
    pub(crate) async fn prove_resumed(self: Arc<Self>, part: Part) {
        let Ok(object) = self.objects.lock().get(part.object) else { return };
        let found = object.if_open(|open| {
            let Trailer { boot, taken, stripes, .. } = &mut open.trailer;
            // All that this boot has added was then given up by the writer, which never had an answer.
            if open
                .follows
                .is_some_and(|(earlier, bytes)| earlier == part.boot && bytes >= part.bytes)
            {
                *boot = part.boot;
            }
            let is_complete = *boot == part.boot && *taken >= part.bytes;
            (open.is_unproven || part.boot == MIXED_BOOTS)
                .then(|| (is_complete, BTreeSet::from_iter(stripes.keys().copied())))
        });
        let Ok(Some((is_complete, slots))) = found else { return };
        let turn = Turn::take(&self, part.object.attempt, part.object).await;
        let proven =
            |it: &Arc<Progress>| Some(it.state.lock().reading(part.object)?.proven.clone());
        let proven = turn.progress.as_ref().and_then(proven).unwrap_or_default();
        let slots = slots.difference(&proven).copied().collect();
        if is_complete && self.sync_and_read(&turn, slots).await.is_ok() {
            object.if_open(|open| open.is_unproven = false).ok();
        } else {
            self.leave_over(part.object).await;
        }
    }

    /// Syncs all that the server has taken, so that its next boot can carry on even if the power is cut
    /// meanwhile. It must have stopped serving.
    pub async fn wind_down(self: &Arc<Self>) {
        let open = self.objects.lock().names(objects::Object::is_open);
        self.each(open, |server, id| async move { server.sync_if_open(id, true).await }).await;
        if self.on_disk_to(DiskAccess::Sync, Self::diagnose_disk).await.is_ok() {
            self.all_progress().iter().for_each(|progress| progress.state.lock().add_reads());
        }
        self.each(self.all_progress(), |server, it| async move { server.sync_receipts(it).await })
            .await;
        let sync_names = |server: &Self| server.folder_syncs.after(&*server.disk, || ()).1;
        self.on_disk_to(DiskAccess::Sync, sync_names).await.ok();
    }
}
