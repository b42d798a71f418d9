//! Processes, their tasks, and a clock, all on one thread.
//!
//! - Work takes no time. The clock moves only when no task can run, and then to the next timer.
//! - Of the tasks that can run, the seed chooses one.
//! - Killing a process drops its tasks where they stand. Pausing it holds them back.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use sheaf_core::codec::scramble;

use super::Site;
use crate::rng::SharedRng;

type Queue = Mutex<Vec<Arc<Task>>>;

struct Task {
    id: u64,
    process: Arc<Process>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    is_queued: AtomicBool,
    ready: Arc<Queue>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.ready.lock().push(self.clone());
        }
    }
}

/// How a process ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Death {
    /// The process's kernel lives on, and closes its connections.
    Killed,
    /// Nobody is told.
    PowerLost,
}

/// One run of one program, from its start to its death.
pub struct Process {
    pub name: String,
    pub site: Site,
    /// Each time that it has finished syncing an attempt, and gone on to have it confirmed.
    pub sealed_at: Mutex<Vec<Duration>>,
    pub shared_writes: sheaf_fs::SharedWrites,
    state: Mutex<ProcessState>,
}

#[derive(Default)]
struct ProcessState {
    was_paused: bool,
    tasks: BTreeMap<u64, Arc<Task>>,
    pauses: u32,
    held_back: Vec<Arc<Task>>,
    death: Option<Death>,
}

impl Process {
    /// When a save that it coordinates last had everything synced.
    pub fn last_sealed_at(&self) -> Duration {
        self.sealed_at.lock().last().copied().unwrap_or_default()
    }

    /// The first such time after `moment`.
    pub fn first_sealed_after(&self, moment: Duration) -> Option<Duration> {
        self.sealed_at.lock().iter().copied().find(|sealed| *sealed > moment)
    }

    pub fn death(&self) -> Option<Death> {
        self.state.lock().death
    }

    /// A process may kill itself, and then runs on until it next waits.
    pub fn kill(&self, death: Death) {
        let death = self.death().or(Some(death));
        let state = std::mem::replace(
            &mut *self.state.lock(),
            ProcessState { death, ..ProcessState::default() },
        );
        for task in state.tasks.into_values() {
            drop(task.future.try_lock().and_then(|mut future| future.take()));
        }
    }

    pub fn pause(&self) {
        let mut state = self.state.lock();
        state.pauses += 1;
        state.was_paused = true;
    }

    pub fn was_paused(&self) -> bool {
        self.state.lock().was_paused
    }

    pub fn resume(&self) {
        let mut state = self.state.lock();
        state.pauses = state.pauses.saturating_sub(1);
        state.held_back.drain(..).for_each(|task| task.ready.lock().push(task.clone()));
    }
}

/// Virtual time.
#[derive(Default)]
pub struct Clock {
    nanoseconds: AtomicU64,
    serial: AtomicU64,
    timers: Mutex<BTreeMap<(u64, u64), Waker>>,
}

impl Clock {
    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.nanoseconds.load(Relaxed))
    }

    pub fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        let due = u64::try_from(self.now().saturating_add(duration).as_nanos()).unwrap_or(u64::MAX);
        Sleep { clock: self.clone(), key: (due, self.serial.fetch_add(1, Relaxed)), waker: None }
    }

    /// Moves on to the next timer, if there is one.
    fn advance(&self) -> bool {
        let Some(((due, _), waker)) = self.timers.lock().pop_first() else { return false };
        self.nanoseconds.fetch_max(due, Relaxed);
        waker.wake();
        true
    }
}

pub struct Sleep {
    clock: Arc<Clock>,
    key: (u64, u64),
    /// Whom its timer wakes, once that is set.
    waker: Option<Waker>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if self.clock.nanoseconds.load(Relaxed) >= self.key.0 {
            return Poll::Ready(());
        }
        // A task polls all its timers whenever anything wakes it.
        if !self.waker.as_ref().is_some_and(|waker| waker.will_wake(context.waker())) {
            self.waker = Some(context.waker().clone());
            self.clock.timers.lock().insert(self.key, context.waker().clone());
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if self.waker.is_some() {
            self.clock.timers.lock().remove(&self.key);
        }
    }
}

#[derive(Default)]
pub struct Executor {
    pub clock: Arc<Clock>,
    ready: Arc<Queue>,
    processes: Mutex<Vec<Arc<Process>>>,
    running: Mutex<Option<Arc<Process>>>,
    tasks_made: AtomicU64,
    trace: AtomicU64,
}

impl Executor {
    pub fn process(&self, name: String, site: Site) -> Arc<Process> {
        let (sealed_at, state) = Default::default();
        let shared_writes = sheaf_fs::SharedWrites::new();
        let process = Arc::new(Process { name, site, sealed_at, shared_writes, state });
        self.processes.lock().push(process.clone());
        process
    }

    /// The living processes at the sites that `pick` picks.
    pub fn living(&self, pick: impl Fn(Site) -> bool) -> Vec<Arc<Process>> {
        let mut processes = self.processes.lock();
        processes.retain(|process| process.death().is_none());
        processes.iter().filter(|process| pick(process.site)).cloned().collect()
    }

    /// The process whose turn it is.
    pub fn running(&self) -> Option<Arc<Process>> {
        self.running.lock().clone()
    }

    pub fn spawn(&self, process: &Arc<Process>, future: BoxFuture<'static, ()>) {
        if process.death().is_some() {
            return;
        }
        let task = Arc::new(Task {
            id: self.tasks_made.fetch_add(1, Relaxed),
            process: process.clone(),
            future: Mutex::new(Some(future)),
            is_queued: AtomicBool::new(false),
            ready: self.ready.clone(),
        });
        process.state.lock().tasks.insert(task.id, task.clone());
        task.wake();
    }

    /// Gives one task a turn, or moves the clock. Says whether there was anything to do.
    pub fn step(&self, rng: &SharedRng) -> bool {
        let mut ready = self.ready.lock();
        let task = match ready.len() {
            0 => None,
            1 => ready.pop(),
            count => Some(ready.swap_remove(rng.below(count))),
        };
        drop(ready);
        task.map(|task| self.give_turn(task)).is_some() || self.clock.advance()
    }

    fn give_turn(&self, task: Arc<Task>) {
        if let state @ ProcessState { pauses: 1.., .. } = &mut *task.process.state.lock() {
            return state.held_back.push(task.clone());
        }
        task.is_queued.store(false, Relaxed);
        let mut slot = task.future.lock();
        let Some(future) = slot.as_mut() else { return };
        self.trace(task.id ^ self.clock.nanoseconds.load(Relaxed) << 20);
        *self.running.lock() = Some(task.process.clone());
        let poll = future.as_mut().poll(&mut Context::from_waker(&task.clone().into()));
        if poll.is_ready() || task.process.death().is_some() {
            *slot = None;
            task.process.state.lock().tasks.remove(&task.id);
        }
    }

    /// Adds `value` to the digest of all that has happened, and gives the digest.
    pub fn trace(&self, value: u64) -> u64 {
        let digest = scramble(self.trace.load(Relaxed) ^ value);
        self.trace.store(digest, Relaxed);
        digest
    }

    /// Ends everything, so that its memory is freed.
    pub fn shut_down(&self) {
        self.living(|_| true).iter().for_each(|process| process.kill(Death::PowerLost));
        self.ready.lock().clear();
    }
}
