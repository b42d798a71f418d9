//! Counting tasks and bytes, for those who watch.
//!
//! The bytes of a task that fails or is withdrawn stay in the totals, but leave its attempt's
//! effort, since another task will move them again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::AttemptId;
use sheaf_core::message::aggregator::{RunTask, Task};
use sheaf_core::message::watch::{Activity, AttemptActivity, MAX_EFFORTS, TaskKind, Totals};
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
    /// Each effort, and the moment up to which its busy time has been counted.
    efforts: BTreeMap<Key, (AttemptActivity, Duration)>,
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
    /// The bytes so far, until the task ends.
    bytes: Arc<Mutex<Option<u64>>>,
}

impl Meter {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), counts: Arc::default() }
    }

    pub fn begin(&self, request: &RunTask) -> MeteredTask {
        let labour = match *request.task {
            Task::Save(_) | Task::Check(_) => TaskKind::Save,
            Task::Load(_) => TaskKind::Load,
            Task::Rebuild(..) => TaskKind::Rebuild,
        };
        let key = (request.attempt, labour);
        self.counts.lock().admit(key, self.host.now());
        self.update(key, |totals, effort| {
            totals.running += 1;
            effort.running += 1;
            effort.goal = request.goal;
        });
        let counter =
            ByteCounter { meter: self.clone(), key, bytes: Arc::new(Mutex::new(Some(0))) };
        MeteredTask { counter, succeeded: None }
    }

    pub fn activity(&self) -> Activity {
        let (now, counts) = (self.host.now(), self.counts.lock());
        let efforts = counts.efforts.values().map(|(effort, since)| aged(*effort, *since, now));
        Activity { totals: counts.totals, efforts: efforts.collect() }
    }

    /// An effort that there was no room for is changed and forgotten.
    fn update(&self, key: Key, change: impl FnOnce(&mut Totals, &mut AttemptActivity)) {
        let Counts { totals, efforts } = &mut *self.counts.lock();
        let now = self.host.now();
        let mut spare = (fresh(key), now);
        let (effort, since) = efforts.get_mut(&key).unwrap_or(&mut spare);
        (*effort, *since) = (aged(*effort, *since, now), now);
        change(&mut totals[key.1 as usize], effort);
    }
}

impl Counts {
    /// Makes room for an effort, at the cost of the one that has been idle for longest.
    fn admit(&mut self, key: Key, now: Duration) {
        if self.efforts.len() == MAX_EFFORTS && !self.efforts.contains_key(&key) {
            let idle = self.efforts.iter().filter(|(_, (effort, _))| effort.running == 0);
            let Some((&oldest, _)) = idle.min_by_key(|(_, (_, since))| *since) else { return };
            self.efforts.remove(&oldest);
        }
        self.efforts.entry(key).or_insert((fresh(key), now));
    }
}

fn fresh((attempt, labour): Key) -> AttemptActivity {
    AttemptActivity { attempt, labour, goal: 0, bytes: 0, running: 0, busy: Duration::ZERO }
}

fn aged(effort: AttemptActivity, since: Duration, now: Duration) -> AttemptActivity {
    let more = if effort.running > 0 { now.saturating_sub(since) } else { Duration::ZERO };
    AttemptActivity { busy: effort.busy + more, ..effort }
}

impl ByteCounter {
    pub fn count(&self, bytes: u64) {
        let Some(own) = &mut *self.bytes.lock() else { return };
        *own = own.saturating_add(bytes);
        self.meter.update(self.key, |totals, effort| {
            totals.bytes = totals.bytes.saturating_add(bytes);
            effort.bytes = effort.bytes.saturating_add(bytes);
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
        let bytes = self.counter.bytes.lock().take().unwrap_or_default();
        self.counter.meter.update(self.counter.key, |totals, effort| {
            totals.running -= 1;
            effort.running = effort.running.saturating_sub(1);
            match self.succeeded {
                Some(true) => return totals.done += 1,
                Some(false) => totals.failed += 1,
                None => totals.withdrawn += 1,
            }
            effort.bytes = effort.bytes.saturating_sub(bytes);
        });
    }
}
