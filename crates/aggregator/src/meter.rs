//! Counting tasks and bytes, for `sheaf top`, the metrics, and a coordinator that asks whether a task moves.
//!
//! The bytes of a task that fails or is withdrawn stay in the totals, but leave its attempt's
//! entry, since another task will move them again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::message::aggregator::{GrantStatus, RunTask, Task};
use sheaf_core::message::watch::{Activity, AttemptActivity, MAX_ATTEMPTS, TaskKind, Totals};
use sheaf_core::{AttemptId, Epoch};
use sheaf_net::Host;

type Key = (AttemptId, TaskKind);

/// An aggregator's counts.
#[derive(Clone)]
pub struct Meter {
    host: Host,
    counts: Arc<Mutex<Counts>>,
}

#[derive(Default)]
struct Counts {
    totals: [Totals; 3],
    /// Each attempt's entry, and the moment up to which its busy time has been counted.
    attempts: BTreeMap<Key, (AttemptActivity, Duration)>,
    moves: BTreeMap<(AttemptId, Epoch), Moves>,
}

/// How a running grant is getting on.
#[derive(Default)]
struct Moves {
    /// When it last moved any bytes, if it has.
    last: Option<Duration>,
    /// See [`ByteCounter::progress`].
    progress: Arc<AtomicU64>,
}

/// One task's counts. Its windows may outlive it by a moment, so they only hold a [`ByteCounter`].
pub struct MeteredTask {
    counter: ByteCounter,
    succeeded: Option<bool>,
}

/// Counts the bytes of one task.
#[derive(Clone)]
pub struct ByteCounter {
    meter: Meter,
    key: Key,
    grant: (AttemptId, Epoch),
    /// The bytes so far, until the task ends.
    bytes: Arc<Mutex<Option<u64>>>,
    progress: Arc<AtomicU64>,
}

impl Meter {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), counts: Arc::default() }
    }

    pub fn begin(&self, request: &RunTask) -> MeteredTask {
        let kind = match *request.task {
            Task::Save(_) | Task::Check(_) | Task::Inherit(_) | Task::ReadBack(_) => TaskKind::Save,
            Task::Load(_) | Task::Scatter(..) | Task::Survey(..) | Task::Clear(..) => {
                TaskKind::Load
            }
            Task::Rebuild(..) => TaskKind::Rebuild,
        };
        let key = (request.attempt, kind);
        self.counts.lock().admit(key, self.host.now());
        self.update(key, |totals, entry| {
            totals.running += 1;
            entry.running += 1;
            entry.goal = request.goal;
        });
        let grant = (request.attempt, request.epoch);
        let moves = Moves::default();
        let progress = moves.progress.clone();
        self.counts.lock().moves.insert(grant, moves);
        let counter = ByteCounter {
            grant,
            meter: self.clone(),
            key,
            bytes: Arc::new(Mutex::new(Some(0))),
            progress,
        };
        MeteredTask { counter, succeeded: None }
    }

    /// How this grant is getting on, if it is running. The meter knows of no files.
    pub fn status(&self, attempt: AttemptId, epoch: Epoch) -> Option<GrantStatus> {
        let counts = self.counts.lock();
        let Moves { last, progress } = counts.moves.get(&(attempt, epoch))?;
        Some(GrantStatus {
            last_move: last.map(|at| self.host.now().saturating_sub(at)),
            bytes: progress.load(Ordering::Relaxed),
            late_file: None,
        })
    }

    pub fn activity(&self) -> Activity {
        let (now, counts) = (self.host.now(), self.counts.lock());
        let attempts =
            counts.attempts.values().map(|(entry, since)| with_busy_time(*entry, *since, now));
        Activity { totals: counts.totals, attempts: attempts.collect() }
    }

    /// An entry that there was no room for is changed and forgotten.
    fn update(&self, key: Key, change: impl FnOnce(&mut Totals, &mut AttemptActivity)) {
        let Counts { totals, attempts, .. } = &mut *self.counts.lock();
        let now = self.host.now();
        let mut spare = (new_entry(key), now);
        let (entry, since) = attempts.get_mut(&key).unwrap_or(&mut spare);
        (*entry, *since) = (with_busy_time(*entry, *since, now), now);
        change(&mut totals[key.1 as usize], entry);
    }
}

impl Counts {
    /// Makes room for an entry, at the cost of the one that has been idle for longest.
    fn admit(&mut self, key: Key, now: Duration) {
        if self.attempts.len() == MAX_ATTEMPTS && !self.attempts.contains_key(&key) {
            let idle = self.attempts.iter().filter(|(_, (entry, _))| entry.running == 0);
            let Some((&oldest, _)) = idle.min_by_key(|(_, (_, since))| *since) else { return };
            self.attempts.remove(&oldest);
        }
        self.attempts.entry(key).or_insert((new_entry(key), now));
    }
}

fn new_entry((attempt, kind): Key) -> AttemptActivity {
    AttemptActivity { attempt, kind, goal: 0, bytes: 0, running: 0, busy: Duration::ZERO }
}

fn with_busy_time(entry: AttemptActivity, since: Duration, now: Duration) -> AttemptActivity {
    let more = if entry.running > 0 { now.saturating_sub(since) } else { Duration::ZERO };
    AttemptActivity { busy: entry.busy + more, ..entry }
}

impl ByteCounter {
    /// The bytes that the task has dealt with so far, counted or only noted.
    pub fn progress(&self) -> u64 {
        self.progress.load(Ordering::Relaxed)
    }

    /// Notes `bytes` that were rebuilt, inherited or checked. They are in no total.
    pub fn note_progress(&self, bytes: u64) {
        self.progress.fetch_add(bytes, Ordering::Relaxed);
        if bytes > 0 {
            self.note_move();
        }
    }

    /// Notes that some of the task's bytes have got further.
    pub fn note_move(&self) {
        let now = self.meter.host.now();
        self.meter.counts.lock().moves.entry(self.grant).and_modify(|it| it.last = Some(now));
    }

    /// Whether any of the task's bytes have got anywhere.
    pub fn has_moved(&self) -> bool {
        self.meter.counts.lock().moves.get(&self.grant).is_some_and(|it| it.last.is_some())
    }

    pub fn count(&self, bytes: u64) {
        self.note_progress(bytes);
        let Some(own) = &mut *self.bytes.lock() else { return };
        *own = own.saturating_add(bytes);
        self.meter.update(self.key, |totals, entry| {
            totals.bytes = totals.bytes.saturating_add(bytes);
            entry.bytes = entry.bytes.saturating_add(bytes);
        });
    }
}

impl MeteredTask {
    pub fn counter(&self) -> ByteCounter {
        self.counter.clone()
    }

    /// A task that is dropped without this was withdrawn.
    pub fn end(mut self, succeeded: bool) {
        self.succeeded = Some(succeeded);
    }
}

impl Drop for MeteredTask {
    fn drop(&mut self) {
        self.counter.meter.counts.lock().moves.remove(&self.counter.grant);
        let bytes = self.counter.bytes.lock().take().unwrap_or_default();
        self.counter.meter.update(self.counter.key, |totals, entry| {
            totals.running -= 1;
            entry.running = entry.running.saturating_sub(1);
            match self.succeeded {
                Some(true) => return totals.done += 1,
                Some(false) => totals.failed += 1,
                None => totals.withdrawn += 1,
            }
            entry.bytes = entry.bytes.saturating_sub(bytes);
        });
    }
}
