//! How far each call in progress has come on this server: what it has written, and what has been read back.
//!
//! It is all noted in [receipts](Receipt) too, from which the next boot [carries on](crate::resuming).
//!
//! - A receipt is made only after what it speaks of has succeeded, and is in its file before a write or a seal is
//!   answered. So a process that is killed loses nothing that it has answered.
//! - Nothing waits for a sync of that file. A loss of power takes its end, which only means work done again.
//! - A read's receipt shows that the stripe had reached the disk, which is enough for a seal. But a disk that fails
//!   may lose what it gave back before, and takes no note of that. So the read-back counts only the reads that a
//!   server has listed again as it wound down.
//! - A call that is small and short gets no file. It is as quickly done again.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sheaf_core::durable::FIRST_RANK_EPOCH;
use sheaf_core::message::server::ServerError;
use sheaf_core::{AttemptId, Boot, Epoch, ObjectId, timeouts};
use sheaf_net::InjectedBug;

use crate::disk::Disk;
use crate::format::{Receipt, Trailer};
use crate::server::Server;
use crate::space::room_for_stripes;

/// Beyond these, nothing more is noted, and work may be done twice.
const MOST_ATTEMPTS: usize = 1024;
const MOST_OBJECTS: usize = 1 << 15;
/// That is enough for about 200 GB on one server.
pub const LONGEST_FILE: usize = 32 << 20;
/// An attempt gets its file with this many writes, or else at the first round.
const WRITES_FOR_A_FILE: u32 = 8;
/// Syncs of receipts that hang must leave threads for requests.
const SYNCS_AT_ONCE: usize = 4;

/// The progress of each attempt.
pub type Attempts = BTreeMap<AttemptId, Arc<Progress>>;

/// The progress of one.
pub struct Progress {
    pub attempt: AttemptId,
    pub began: Duration,
    pub state: Mutex<State>,
    /// Held while receipts are added to it, so that they stay in order.
    file: Mutex<ReceiptFile>,
}

#[derive(Default)]
pub struct State {
    /// Its own objects, and those that it inherits.
    pub objects: BTreeMap<ObjectId, Reading>,
    /// The objects that are durably sealed, although another boot took their writes.
    pub sealed: BTreeSet<ObjectId>,
    /// The objects that an earlier boot had begun, and had not sealed.
    pub resumed: Vec<ObjectId>,
    /// Whether it writes parts of stripes, so that a stripe which has been read may yet change.
    pub is_irregular: bool,
    /// Whether this is at least its third boot: see [`timeouts::reading_after_restarts`].
    pub keeps_restarting: bool,
    writes: u32,
    /// Receipts that are not yet in the file.
    pending: Vec<u8>,
}

/// The reading of one object, on behalf of one attempt.
#[derive(Default)]
pub struct Reading {
    /// The slots that have been written, and that no round has taken up.
    pub due: BTreeSet<u32>,
    pub read: BTreeSet<u32>,
    /// The slots that an earlier boot has read, although that may no longer count.
    pub proven: BTreeSet<u32>,
    /// Whether the object is sealed, and all of it has been read.
    pub is_done: bool,
    /// Held by whoever reads, so that no stripe is read twice.
    pub turn: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct ReceiptFile {
    /// `None` until it has been made.
    length: Option<usize>,
    synced_length: usize,
    /// Whether it takes no more. One receipt that is left out would make all later ones useless.
    is_closed: bool,
}

impl State {
    pub fn reading(&mut self, id: ObjectId) -> Option<&mut Reading> {
        let has_room = self.objects.len() < MOST_OBJECTS || self.objects.contains_key(&id);
        has_room.then(|| self.objects.entry(id).or_default())
    }

    pub fn add(&mut self, receipt: &Receipt) {
        receipt.append_to(&mut self.pending);
    }

    pub fn note_read(&mut self, id: ObjectId, slot: u32) {
        if !self.is_irregular && self.reading(id).is_some_and(|it| it.read.insert(slot)) {
            self.add(&Receipt::Read(id, vec![slot]));
        }
    }

    pub fn note_all_read(&mut self, id: ObjectId) {
        if let Some(reading) = self.reading(id) {
            (reading.due, reading.read, reading.is_done) = (BTreeSet::new(), BTreeSet::new(), true);
        }
    }

    /// Lists again all the reads that still count, for the next boot.
    pub fn add_reads(&mut self) {
        self.add(&Receipt::WindsDown);
        for (id, reading) in &self.objects {
            if reading.is_done {
                Receipt::ReadAll(*id).append_to(&mut self.pending);
            } else if !reading.read.is_empty() {
                let slots = reading.read.iter().copied().collect();
                Receipt::Read(*id, slots).append_to(&mut self.pending);
            }
        }
    }

    pub fn has_read(&self, id: ObjectId, slot: u32) -> bool {
        self.objects.get(&id).is_some_and(|it| it.is_done || it.read.contains(&slot))
    }

    fn forget_reads(&mut self) {
        for reading in self.objects.values_mut() {
            (reading.read, reading.proven, reading.is_done) = Default::default();
        }
    }
}

impl Progress {
    pub fn new(attempt: AttemptId, began: Duration, state: State) -> Arc<Self> {
        Arc::new(Self { attempt, began, state: Mutex::new(state), file: Mutex::default() })
    }

    /// Moves the pending receipts to the file, which it makes if need be. This blocks.
    pub fn store(&self, disk: &dyn Disk) {
        let mut file = self.file.lock();
        let needed = self.state.lock().pending.len();
        file.is_closed |= file.length.unwrap_or(0) + needed > LONGEST_FILE;
        // The reserve is for what cannot be done without.
        if needed == 0 || !file.is_closed && room_for_stripes(disk) < needed as u64 {
            return;
        }
        let pending = std::mem::take(&mut self.state.lock().pending);
        if file.is_closed {
            return;
        }
        let name = Receipt::file_of(self.attempt);
        let made = if file.length.is_none() { disk.create(&name) } else { Ok(()) };
        file.is_closed = made.and_then(|()| disk.append(&name, &pending)).is_err();
        file.length = Some(file.length.unwrap_or(0) + pending.len());
    }

    /// As [`Self::store`], unless the attempt is still too small for a file.
    fn store_if_worthwhile(&self, disk: &dyn Disk) {
        let is_large = self.state.lock().writes >= WRITES_FOR_A_FILE;
        if is_large || self.file.lock().length.is_some() {
            self.store(disk);
        }
    }

    /// Stores the receipts, and syncs them if any are new. Says whether this was their first sync. This blocks.
    fn sync(&self, disk: &dyn Disk) -> bool {
        self.store(disk);
        let mut file = self.file.lock();
        let length = file.length.unwrap_or(0);
        let synced = std::mem::replace(&mut file.synced_length, length);
        drop(file);
        synced < length && disk.sync(&Receipt::file_of(self.attempt)).is_ok() && synced == 0
    }

    fn remove_file(&self, disk: &dyn Disk) -> bool {
        let mut file = self.file.lock();
        file.is_closed = true;
        file.length.is_none() || disk.remove(&Receipt::file_of(self.attempt)).is_ok()
    }
}

impl Server {
    /// The progress of `attempt`, which begins now if it has none.
    pub(crate) fn progress_for(&self, attempt: AttemptId) -> Option<Arc<Progress>> {
        self.progress_of(attempt).or_else(|| {
            self.attempts.update(|attempts| {
                let new = || Progress::new(attempt, self.host.now(), State::default());
                let has_room = attempts.len() < MOST_ATTEMPTS;
                has_room.then(|| attempts.entry(attempt).or_insert_with(new).clone())
            })
        })
    }

    pub(crate) fn progress_of(&self, attempt: AttemptId) -> Option<Arc<Progress>> {
        self.attempts.read(|attempts| attempts.get(&attempt).cloned())
    }

    pub(crate) fn all_progress(&self) -> Vec<Arc<Progress>> {
        self.attempts.read(|attempts| attempts.values().cloned().collect())
    }

    /// Notes a write, while its object's state is locked. See [`Receipt::Wrote`].
    pub(crate) fn note_written(&self, after: Option<(Boot, u64)>, added: Trailer, is_plain: bool) {
        // A rank has its part of a draft sealed within seconds, and the draft's close reads it.
        let is_for_call = added.object.epoch < FIRST_RANK_EPOCH;
        let progress = is_for_call.then(|| self.progress_for(added.object.attempt));
        let Some(progress) = progress.flatten() else { return };
        let mut state = progress.state.lock();
        if !is_plain && !std::mem::replace(&mut state.is_irregular, true) {
            state.forget_reads();
        }
        if let Some(reading) = state.reading(added.object) {
            reading.due.extend(added.stripes.keys());
        }
        state.writes = state.writes.saturating_add(1);
        state.add(&Receipt::Wrote { after, added });
    }

    /// Notes that an object is durably sealed, whose writes `boot` took.
    pub(crate) fn note_sealed(&self, id: ObjectId, boot: Boot) {
        let Some(progress) = self.progress_of(id.attempt) else { return };
        let mut state = progress.state.lock();
        state.sealed.extend((boot != self.boot).then_some(id));
        state.add(&Receipt::Sealed(id));
    }

    /// Has what was noted for `attempt` outlive this process. This blocks.
    pub(crate) fn store_receipts(&self, attempt: AttemptId) {
        self.progress_of(attempt).inspect(|progress| progress.store_if_worthwhile(&*self.disk));
    }

    /// A disk that has failed may since have lost what it gave back before.
    pub(crate) fn forget_reads(&self) {
        self.all_progress().iter().for_each(|progress| progress.state.lock().forget_reads());
    }

    /// Syncs the receipts of `progress`, so that they outlive a loss of power.
    pub(crate) async fn sync_receipts(self: &Arc<Self>, progress: Arc<Progress>) {
        let sync = move |server: &Self| {
            if progress.sync(&*server.disk) {
                server.folder_syncs.after(&*server.disk, || ()).1.ok();
            }
        };
        self.sync_beside_writes(sync).await;
    }

    /// Syncs the receipts of each attempt in every round, and forgets the attempt once it is over.
    pub(crate) async fn keep_progress(self: &Arc<Self>) -> Infallible {
        let round = timeouts::read_back_round(&self.cluster);
        loop {
            self.attempts.wait_until(|attempts| !attempts.is_empty()).await;
            self.host.sleep(round).await;
            let is_old = |progress: &Arc<Progress>| progress.began + round <= self.host.now();
            let old = stream::iter(Vec::from_iter(self.all_progress().into_iter().filter(is_old)));
            old.for_each_concurrent(SYNCS_AT_ONCE, |it| self.clone().keep_or_forget(it)).await;
        }
    }

    async fn keep_or_forget(self: Arc<Self>, progress: Arc<Progress>) {
        let attempt = progress.attempt;
        let any = ObjectId { attempt, epoch: Epoch(0), serial: 0 };
        // While the catalog is away, the other attempts' receipts must not wait for it.
        let round = timeouts::read_back_round(&self.cluster);
        if self.host.timeout(round, self.fences.admit(any)).await != Some(Err(ServerError::Fenced))
        {
            let has_news = !progress.state.lock().pending.is_empty()
                || progress.file.try_lock().is_none_or(|it| it.length > Some(it.synced_length));
            if has_news {
                self.sync_receipts(progress).await;
            }
            return;
        }
        let resumed = std::mem::take(&mut progress.state.lock().resumed);
        for id in resumed {
            self.leave_over(id).await;
            if self.host.has_bug(InjectedBug::ForgetsBesideLeftover)
                && !self.leftovers_of(id).is_empty()
            {
                self.forget(id);
            }
        }
        if self.on_disk(move |server| progress.remove_file(&*server.disk)).await {
            self.attempts.update(|attempts| attempts.remove(&attempt));
        }
    }
}
