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
use sheaf_core::folder::Format;
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, FileName, RunId, SheafError};
use sheaf_net::{Budget, Host};

use crate::Promise;
use crate::check::examine;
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
}

struct Write {
    job: RunId,
    /// Whether a close of its job has been in progress since it began. Nothing else may commit it.
    may_be_committed: bool,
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
}

impl Record {
    pub fn begin_write(&self, job: RunId) -> Slot {
        let may_be_committed = self.is_closing(job);
        let state = &mut *self.0.lock();
        state.writes.push(Write { job, may_be_committed });
        Slot(state.writes.len() - 1)
    }

    pub fn note_synced(&self, round: u64, slots: &[Slot]) {
        self.0.lock().synced.entry(round).or_default().extend(slots);
    }

    pub fn begin_close(&self, job: RunId) {
        let state = &mut *self.0.lock();
        *state.closing.entry(job).or_default() += 1;
        let own = state.writes.iter_mut().filter(|write| write.job == job);
        own.for_each(|write| write.may_be_committed = true);
    }

    pub fn is_closing(&self, job: RunId) -> bool {
        self.0.lock().closing.get(&job).is_some_and(|count| *count > 0)
    }

    /// Notes that a close has returned, and has `committed` these slots.
    pub fn end_close(&self, job: RunId, committed: &[Slot]) {
        let state = &mut *self.0.lock();
        *state.closing.entry(job).or_default() -= 1;
        state.closed.extend(committed);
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
            let is_hole = found.iter().all(|byte| *byte == 0);
            let problem = match is_hole {
                true if due.contains(&slot) => "lacks",
                false if found != slot.bytes() => "has wrong bytes in",
                false if !write.may_be_committed && job != Some(write.job) => "has the unclosed",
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

async fn read_newest(client: StoreClient) -> Result<Vec<u8>, SheafError> {
    let open = client.open(&file_name(), None).await?;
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
    let Some(options) = world.cluster.folder else {
        let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
        record.judge(world, &read_newest(client).await?, None, &due);
        return Ok(());
    };
    let tree = world.after_power_cut();
    if options.format == Format::Flat {
        let contents = tree.find(NAME).map(|inode| &tree.nodes[inode].contents);
        let bytes = contents.and_then(|it| it.read(ByteRange::new(0, it.length)).ok());
        record.judge(world, &bytes.unwrap_or_default(), None, &due);
    }
    match look_at(world, tree, read_newest) {
        Ok(bytes) => record.judge(world, &bytes, None, &due),
        Err(error) => world.violate(Promise::CloseCommits, format!("the file gives {error:?}")),
    }
    Ok(())
}
