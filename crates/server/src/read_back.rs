//! Reading a save's stripes back from the disk, while later ones are still being written.
//!
//! - A stripe is read only after a sync of its file that began once it was written.
//! - What has been read counts for one attempt only, and outlives a broken link and an orderly restart.
//! - Nothing more is read for an attempt that is over.
//! - A round judges nothing. A stripe that fails stays unread, and so fails again when it is asked for.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{Either, OptionFuture, select};
use futures::stream::FuturesUnordered;
use sheaf_core::message::server::{PartErrors, ReadBack, ServerError};
use sheaf_core::{AttemptId, ObjectId, timeouts};
use sheaf_net::{DiskAccess, InjectedBug};
use tokio::sync::OwnedMutexGuard;

use crate::disk::DISK_DEPTH;
use crate::disk_queue::User;
use crate::format::Kind;
use crate::progress::{Progress, Reading};
use crate::read::Wanted;
use crate::server::Server;

/// Each costs a sync in every round, and so many can share one commit of the file system's journal.
const OBJECTS_AT_ONCE: usize = DISK_DEPTH / 2;

/// The reading of one object for one attempt. Nobody else does that meanwhile.
pub struct Turn {
    attempt: AttemptId,
    id: ObjectId,
    pub progress: Option<Arc<Progress>>,
    _held: Option<OwnedMutexGuard<()>>,
}

impl Turn {
    pub async fn take(server: &Server, attempt: AttemptId, id: ObjectId) -> Self {
        let progress = server.progress_for(attempt);
        let turn = progress.as_ref().and_then(|it| Some(it.state.lock().reading(id)?.turn.clone()));
        let _held = OptionFuture::from(turn.map(|turn| turn.lock_owned())).await;
        Self { attempt, id, progress, _held }
    }

    fn is_done(&self) -> bool {
        let is_done = |it: &Arc<Progress>| Some(it.state.lock().objects.get(&self.id)?.is_done);
        self.progress.as_ref().and_then(is_done) == Some(true)
    }
}

impl Server {
    pub(crate) async fn read_back(self: Arc<Self>, request: ReadBack) -> PartErrors {
        self.on_disk(Self::mend_stamp).await.ok();
        let objects = request.objects.into_iter().map(|id| (request.attempt, id)).collect();
        let verdicts = self.each(objects, |server, (attempt, id)| async move {
            server.read_rest(attempt, id).await.err().map(|why| (id, why))
        });
        PartErrors(verdicts.await.into_iter().flatten().collect())
    }

    /// Reads the trailer of a sealed object, and all its stripes that have not yet been read for `attempt`.
    async fn read_rest(
        self: &Arc<Self>,
        attempt: AttemptId,
        id: ObjectId,
    ) -> Result<(), ServerError> {
        let turn = Turn::take(self, attempt, id).await;
        if turn.is_done() {
            return Ok(());
        }
        let slots = self.with_object(id, |server, object| match object.is_open() {
            true => Err(ServerError::Missing),
            false => server.slots(object),
        });
        self.read_slots(&turn, slots.await?).await?;
        turn.progress.inspect(|progress| progress.state.lock().note_all_read(id));
        Ok(())
    }

    async fn read_slots(self: &Arc<Self>, turn: &Turn, slots: Vec<u32>) -> Result<(), ServerError> {
        let Turn { attempt, id, progress, .. } = turn;
        for slot in slots {
            if progress.as_ref().is_some_and(|it| it.state.lock().has_read(*id, slot)) {
                continue;
            }
            let wanted = Wanted { slot, range: None, checksum: None };
            self.fetch(*id, wanted, User::Reader(*attempt), &self.scratch).await?;
            progress.as_ref().inspect(|progress| progress.state.lock().note_read(*id, slot));
        }
        Ok(())
    }

    /// Reads `slots`, which have been written, after a sync that covers them.
    pub(crate) async fn sync_and_read(
        self: &Arc<Self>,
        turn: &Turn,
        slots: Vec<u32>,
    ) -> Result<(), ServerError> {
        self.sync_if_open(turn.id, true).await?;
        self.read_slots(turn, slots).await
    }

    /// An object whose sync fails is dropped before anybody can seal it, since a second sync would prove nothing.
    pub(crate) async fn sync_if_open(
        self: &Arc<Self>,
        id: ObjectId,
        is_asked: bool,
    ) -> Result<(), ServerError> {
        let object = self.find(id).await?.shared().await;
        if !object.is_open() || self.host.has_bug(InjectedBug::NoDataSync) {
            return Ok(());
        }
        let sync = move |server: &Self| {
            let synced = server.disk.sync(&Kind::Open.name(id));
            synced.map_err(|error| server.handle_disk_error(&object, &error))
        };
        match is_asked {
            true => self.on_disk_to(DiskAccess::Sync, sync).await,
            false => self.sync_beside_writes(sync).await,
        }
    }

    /// Runs a `sync` that no request waits for, and takes no turn from those. On a slow disk each of its steps
    /// queues behind the stripes, so it counts as a stall only once a seal has come.
    pub(crate) async fn sync_beside_writes<T: Send + 'static>(
        self: &Arc<Self>,
        sync: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let server = self.clone();
        let mut synced = pin!(self.host.disk_work(DiskAccess::Sync, move || sync(&server)));
        let seals = self.seals_asked.read(|seals| *seals);
        tokio::select! {
            biased;
            output = &mut synced => return output,
            () = self.seals_asked.wait_until(|now| *now > seals) => {}
        }
        let _counted = (self.stall_timer.begin(DiskAccess::Sync), self.disk_queue.count_work());
        synced.await
    }

    /// Reads what calls have written. A round does not wait for the last one's objects, or the disk would be idle
    /// during its syncs. A call that ends within a round is left to its own request.
    pub(crate) async fn read_behind_writes(self: &Arc<Self>) -> Infallible {
        let mut reading = FuturesUnordered::new();
        loop {
            if reading.is_empty() {
                self.attempts.wait_until(|attempts| !attempts.is_empty()).await;
            }
            let mut round = pin!(self.host.sleep(timeouts::read_back_round(&self.cluster)));
            while let Either::Right((ended, _)) = select(&mut round, reading.next()).await {
                if ended.is_none() {
                    round.await;
                    break;
                }
            }
            let most_due = self.most_due().take(OBJECTS_AT_ONCE - reading.len());
            reading.extend(most_due.map(|id| self.clone().read_due(id)));
        }
    }

    /// The objects that nobody is reading, first those for which a sync makes most stripes ready to be read.
    fn most_due(&self) -> impl Iterator<Item = ObjectId> + use<> {
        let round = timeouts::read_back_round(&self.cluster);
        let is_due = |it: &Reading| !it.due.is_empty() && it.turn.try_lock().is_ok();
        let mut due = Vec::new();
        for progress in self.all_progress() {
            let state = progress.state.lock();
            let wait = match state.keeps_restarting {
                true => timeouts::reading_after_restarts(&self.cluster),
                false => round,
            };
            if progress.began + wait <= self.host.now() && !state.is_irregular {
                let objects = state.objects.iter().filter(|(_, it)| is_due(it));
                due.extend(objects.map(|(id, it)| (Reverse(it.due.len()), *id)));
            }
        }
        due.sort_unstable();
        due.into_iter().map(|(_, id)| id)
    }

    async fn read_due(self: Arc<Self>, id: ObjectId) {
        let Some(progress) = self.progress_of(id.attempt) else { return };
        let turn = Turn::take(&self, id.attempt, id).await;
        let due = progress.state.lock().reading(id).map(|it| std::mem::take(&mut it.due));
        let due: BTreeSet<_> = due.unwrap_or_default();
        let is_wanted = self.fences.verdict(id) != Some(Err(ServerError::Fenced));
        if is_wanted && !due.is_empty() && self.require_working_disk().is_ok() {
            // The sync still lets a draft's stripes outlive a loss of power.
            let slots = due.into_iter().filter(|_| !self.fences.only_revises(id.attempt));
            let slots = slots.collect();
            if self.sync_if_open(id, false).await.is_ok() {
                // A slow disk may still have seconds of this when the save has ended without it.
                tokio::select! {
                    biased;
                    _ = self.read_slots(&turn, slots) => {}
                    () = self.attempts.wait_until(|all| !all.contains_key(&id.attempt)) => {}
                }
            }
        }
    }
}
