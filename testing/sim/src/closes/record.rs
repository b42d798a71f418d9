//! What the opens have written and been told, and what a file may hold after that.
//!
//! Every write has a *slot* of its own in the file. So a slot is either a hole or that write, and
//! the file says by itself whose bytes it has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sheaf_coordinator::StoreClient;
use sheaf_core::extents::Extents;
use sheaf_core::folder::Format;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{AttemptId, ByteRange, Checkpoint, FileName, RunId, SheafError, Status};
use sheaf_net::{Budget, Host};

use crate::Promise;
use crate::check::{examine, read_after_losses};
use crate::fault_log::Assured;
use crate::rng::SharedRng;
use crate::times::FOR_EVER;
use crate::world::{Tree, World};

/// It divides no stripe.
const SLOT_BYTES: u64 = 40;
const NAME: &str = "climate";

pub fn file_name() -> FileName {
    FileName::new(NAME).expect("the name is good")
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot(usize);

impl Slot {
    pub fn range(self) -> ByteRange {
        ByteRange::at(self.0 as u64 * SLOT_BYTES, SLOT_BYTES)
    }

    pub fn bytes(self) -> Vec<u8> {
        vec![(self.0 % 255) as u8 + 1; SLOT_BYTES as usize]
    }

    fn is_hole_in(self, bytes: &[u8]) -> bool {
        bytes.get(self.range().indices()).unwrap_or_default().iter().all(|byte| *byte == 0)
    }
}

struct Write {
    job: RunId,
    /// How many closes of its job have been in progress since it began, and have not failed. Nothing else
    /// may commit it.
    closes: usize,
    /// Whether its own close has begun.
    is_closing: bool,
    /// Whether `sheaf rm` may have taken it since then.
    may_be_removed: bool,
}

#[derive(Default)]
pub struct Record(Mutex<State>);

#[derive(Default)]
struct State {
    writes: Vec<Write>,
    /// The writes whose closes have succeeded.
    closed: BTreeSet<Slot>,
    /// The writes that each round has synced.
    synced: BTreeMap<u64, BTreeSet<Slot>>,
    /// How many closes of each job have begun and not returned.
    closing: BTreeMap<RunId, usize>,
    /// Until when a close that has not returned may commit.
    doubt_until: Duration,
    /// The jobs that have left a draft behind.
    unfinished: BTreeSet<RunId>,
    has_had_mishap: bool,
    /// The writes that a running `sheaf rm` must spare.
    spared: Option<BTreeSet<Slot>>,
    /// The writes that `sheaf rm` has said were removed.
    removed: BTreeSet<Slot>,
    /// Until when a removal may have taken effect.
    last_removal: Option<Duration>,
}

impl State {
    fn note_what_may_be_removed(&mut self) {
        let Some(spared) = &self.spared else { return };
        for (index, write) in self.writes.iter_mut().enumerate() {
            write.may_be_removed |= write.is_closing && !spared.contains(&Slot(index));
        }
    }
}

impl Record {
    pub fn begin_write(&self, job: RunId) -> Slot {
        let state = &mut *self.0.lock();
        let closes = state.closing.get(&job).copied().unwrap_or_default();
        state.writes.push(Write { job, closes, is_closing: false, may_be_removed: false });
        Slot(state.writes.len() - 1)
    }

    pub fn note_synced(&self, round: u64, slots: &[Slot]) {
        self.0.lock().synced.entry(round).or_default().extend(slots);
    }

    pub fn begin_close(&self, job: RunId, slots: &[Slot]) {
        let state = &mut *self.0.lock();
        *state.closing.entry(job).or_default() += 1;
        let own = state.writes.iter_mut().filter(|write| write.job == job);
        own.for_each(|write| write.closes += 1);
        slots.iter().for_each(|slot| state.writes[slot.0].is_closing = true);
        state.note_what_may_be_removed();
    }

    pub fn is_closing(&self, job: RunId) -> bool {
        self.0.lock().closing.get(&job).is_some_and(|count| *count > 0)
    }

    /// Notes that a close has returned, and has `committed` these slots unless it has failed.
    pub fn end_close(&self, job: RunId, committed: Option<&[Slot]>) {
        let state = &mut *self.0.lock();
        *state.closing.entry(job).or_default() -= 1;
        match committed {
            Some(slots) => state.closed.extend(slots),
            None => {
                let own = state.writes.iter_mut().filter(|write| write.job == job);
                own.for_each(|write| write.closes -= 1);
            }
        }
    }

    /// Notes that `sheaf rm` begins, and is to leave the file with these `bytes`. Gives the closed writes
    /// that it must remove.
    pub fn begin_removal(&self, bytes: &[u8]) -> BTreeSet<Slot> {
        let state = &mut *self.0.lock();
        let slots = (0..state.writes.len()).map(Slot);
        let spared = BTreeSet::from_iter(slots.filter(|slot| !slot.is_hole_in(bytes)));
        let doomed = &state.closed - &spared;
        state.spared = Some(spared);
        state.note_what_may_be_removed();
        state.last_removal = Some(FOR_EVER);
        doomed
    }

    /// Notes that the command has `removed` these writes, and can do no more after `end`.
    pub fn end_removal(&self, removed: BTreeSet<Slot>, end: Duration) {
        let state = &mut *self.0.lock();
        state.spared = None;
        state.removed.extend(removed);
        state.last_removal = Some(end);
    }

    pub fn has_removal_since(&self, moment: Duration) -> bool {
        self.0.lock().last_removal.is_some_and(|last| last >= moment)
    }

    /// Notes that a process has died in a close, which may yet commit `until` then.
    pub fn note_doubt(&self, until: Duration) {
        let state = &mut *self.0.lock();
        state.doubt_until = state.doubt_until.max(until);
        state.has_had_mishap = true;
    }

    pub fn end_doubt(&self) {
        self.0.lock().doubt_until = Duration::ZERO;
    }

    pub fn has_doubt(&self, now: Duration) -> bool {
        now < self.0.lock().doubt_until
    }

    pub fn note_unfinished(&self, job: RunId) {
        self.0.lock().unfinished.insert(job);
    }

    /// Whether the next open of `job` begins a draft, over the checkpoint that is the newest `now`.
    pub fn is_certain_of(&self, job: RunId, now: Duration) -> bool {
        !self.has_doubt(now) && !self.0.lock().unfinished.contains(&job)
    }

    pub fn note_mishap(&self) {
        self.0.lock().has_had_mishap = true;
    }

    /// Whether nothing can have kept a commit from removing old checkpoints.
    pub fn is_tidy(&self) -> bool {
        !self.0.lock().has_had_mishap
    }

    pub fn closed(&self) -> BTreeSet<Slot> {
        self.0.lock().closed.clone()
    }

    pub fn synced(&self, round: u64) -> BTreeSet<Slot> {
        self.0.lock().synced.get(&round).cloned().unwrap_or_default()
    }

    /// Judges the `bytes` of a checkpoint, or those that an open of a `job` sees. They must have the
    /// slots that were `due` before they were read.
    pub fn judge(&self, world: &World, bytes: &[u8], job: Option<RunId>, due: &BTreeSet<Slot>) {
        let seen_in = if job.is_some() { "an open" } else { "the file" };
        for (index, write) in self.0.lock().writes.iter().enumerate() {
            let slot = Slot(index);
            let found = bytes.get(slot.range().indices()).unwrap_or_default();
            let problem = match slot.is_hole_in(bytes) {
                true if due.contains(&slot) && !write.may_be_removed => "lacks",
                false if found != slot.bytes() => "has wrong bytes in",
                false if write.closes == 0 && job != Some(write.job) => "has the unclosed",
                _ => continue,
            };
            let description = format!("{seen_in} {problem} {slot:?} of job {}", write.job);
            return world.violate(Promise::CloseCommits, description);
        }
    }
}

/// What `ask` learns from a folder that is `tree`, where nothing goes wrong.
fn look_at<T, F>(world: &World, tree: Tree, ask: impl FnOnce(StoreClient) -> F) -> T
where
    T: Send + 'static,
    F: Future<Output = T> + Send + 'static,
{
    let (sender, answer) = futures::channel::oneshot::channel();
    let verdict = examine(world, tree, |client| {
        ask(client).map(|found| {
            sender.send(found).ok();
            Ok(())
        })
    });
    verdict.expect("looking breaks no promise");
    answer.now_or_never().and_then(Result::ok).expect("it has answered")
}

/// The checkpoints that the file has now.
pub fn kept(world: &World, host: &Host) -> Vec<KeptCheckpoint> {
    if world.cluster.folder.is_none() {
        return world.snapshot(host).files.remove(&file_name()).unwrap_or_default().checkpoints;
    }
    let tree = world.folder.tree.lock().clone();
    let listed = look_at(world, tree, async |client| client.file(&file_name()).await);
    listed.expect("the folder can be listed").checkpoints
}

/// A file that has no checkpoint has no bytes.
async fn read_newest(client: StoreClient) -> Result<Vec<u8>, SheafError> {
    match read(&client, None).await {
        Err(error) if error.status == Status::Expired => Ok(Vec::new()),
        other => other,
    }
}

/// The bytes of the checkpoint that is `wanted`, or of the newest.
pub async fn read(
    client: &StoreClient,
    wanted: Option<(Checkpoint, AttemptId)>,
) -> Result<Vec<u8>, SheafError> {
    let open = client.open(&file_name(), wanted).await?;
    let mut bytes = vec![0; open.size() as usize];
    let read = open.read(0, &mut bytes, &Budget::new(usize::MAX)).await;
    open.close().await;
    read.map(|()| bytes)
}

/// Judges the newest checkpoint. A folder is judged as a loss of power would leave it now.
///
/// # Errors
/// If servers do not give the checkpoint, which faults may excuse.
pub async fn check_newest(
    world: &Arc<World>,
    host: &Host,
    record: &Record,
) -> Result<(), SheafError> {
    let due = record.closed();
    let removed = record.0.lock().removed.clone();
    let judge = |bytes: &[u8]| {
        record.judge(world, bytes, None, &due);
        if let Some(slot) = removed.iter().find(|slot| !slot.is_hole_in(bytes)) {
            world.violate(Promise::NoMixing, format!("the file has the removed {slot:?}"));
        }
    };
    let Some(options) = world.cluster.folder else {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        judge(&read_newest(client).await?);
        return Ok(());
    };
    let tree = world.after_power_cut();
    if options.format == Format::Flat {
        let contents = tree.find(NAME).map(|inode| &tree.nodes[inode].contents);
        let bytes = contents.and_then(|it| it.read(ByteRange::new(0, it.length)).ok());
        judge(&bytes.unwrap_or_default());
    }
    match look_at(world, tree, read_newest) {
        Ok(bytes) => judge(&bytes),
        Err(error) => world.violate(Promise::CloseCommits, format!("the file gives {error:?}")),
    }
    Ok(())
}

/// Judges the newest checkpoint on servers as a loss of power and of as many servers as parity covers would
/// leave it now.
pub fn check_durability(world: &World, host: &Host, record: &Record, assured: Assured) {
    let Some(newest) = kept(world, host).pop() else { return };
    // A generator of its own leaves the rest of the run as it is.
    let rng = SharedRng::new(world.now().as_micros() as u64);
    let all = Extents::from_iter([ByteRange::new(0, newest.size)]);
    if let Some(bytes) = read_after_losses(world, &rng, newest, all, assured) {
        world.count("closes read after losses");
        record.judge(world, &bytes, None, &record.closed());
    }
}
