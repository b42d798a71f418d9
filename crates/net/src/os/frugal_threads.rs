//! Threads for blocking work, in a storage server, or in a process that has a limit on its memory.
//!
//! tokio starts a thread whenever none is idle, and cannot be told not to. Near the limit the stacks
//! would use up the [headroom](crate::headroom), and a thread that then gets no heap aborts the
//! process. Here a further thread starts only if there is ample room, and work otherwise waits its
//! turn. The threads stay, since there may be no room to start them again.
//!
//! All of them may be stuck in a folder for good. So if work has waited long and none has ended, another
//! starts, which needs only a stack.

use std::collections::VecDeque;
use std::hint::black_box;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use sheaf_core::timeouts::{FOLDER_FIRST_LATE_CALL, FOLDER_LATE_CALL, FOLDER_LATE_CALL_CHECK};

use super::{block_signals, stack_size, sys, thread_builder};
use crate::headroom::{has_ample_room, has_room_for_thread, leaves_headroom, thread_size};

pub type Work = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub struct FrugalThreads {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    /// As long as tokio's would be: its callers' budgets bound it.
    queue: VecDeque<Work>,
    threads: Vec<JoinHandle<()>>,
    busy: usize,
    /// For how long the watcher has seen no thread take work.
    standstill: Duration,
    is_watched: bool,
    is_stopped: bool,
}

impl FrugalThreads {
    /// Has one of at `most` so many threads do `work`. If there is no room even for one, the caller
    /// does it. Gives it back if the system will start none.
    pub fn run(self: &Arc<Self>, work: Work, most: usize) -> Result<(), Work> {
        let mut state = self.state.lock();
        if state.is_stopped {
            return Ok(());
        }
        let count = state.threads.len();
        if count == 0 && !has_room_for_thread() {
            // This holds up the caller's other tasks, which is better than ending the process.
            drop(state);
            work();
            return Ok(());
        }
        let is_wanted = state.busy + state.queue.len() >= count && count < most;
        // Each asks for more room than the last, so that threads never take most of it.
        if is_wanted && (count == 0 || has_ample_room(count * thread_size())) {
            state.threads.extend(self.start_thread());
        }
        if state.threads.is_empty() {
            return Err(work);
        }
        state.queue.push_back(work);
        self.has_work.notify_one();
        Ok(())
    }

    /// Whether work has to wait its turn, and the caller must now [watch](Self::watch) it.
    pub fn takes_a_watcher(&self) -> bool {
        let mut state = self.state.lock();
        let has_to_wait = state.busy + state.queue.len() > state.threads.len();
        has_to_wait && !std::mem::replace(&mut state.is_watched, true)
    }

    /// Until no work waits, starts a thread whenever all seem stuck, up to `most` in all.
    pub async fn watch(self: Arc<Self>, most: usize) {
        loop {
            tokio::time::sleep(FOLDER_LATE_CALL_CHECK).await;
            let mut state = self.state.lock();
            if state.queue.is_empty() {
                state.is_watched = false;
                return;
            }
            state.standstill += FOLDER_LATE_CALL_CHECK;
            let has_room = match state.standstill {
                // Near the limit, a call that is only slow must not cost the room of a buffer.
                long if long >= FOLDER_FIRST_LATE_CALL => leaves_headroom(stack_size()).is_ok(),
                // What waits here must not itself pass for late.
                short => short >= FOLDER_LATE_CALL / 2 && has_ample_room(stack_size()),
            };
            if has_room && state.busy == state.threads.len() && state.busy < most {
                if !has_ample_room(state.busy * thread_size()) {
                    sys::make_no_more_heaps();
                }
                state.threads.extend(self.start_thread());
            }
        }
    }

    /// Returns once the thread has its heap, so that the next is judged by the room that is left.
    fn start_thread(self: &Arc<Self>) -> Option<JoinHandle<()>> {
        let (started, has_started) = mpsc::sync_channel(1);
        let this = self.clone();
        let spawned = thread_builder().name("sheaf".into()).spawn(move || {
            block_signals();
            drop(black_box(Box::new(0)));
            started.send(()).ok();
            this.serve();
        });
        spawned.ok().filter(|_| has_started.recv().is_ok())
    }

    fn serve(&self) {
        let mut state = self.state.lock();
        while !state.is_stopped {
            let Some(work) = state.queue.pop_front() else {
                self.has_work.wait(&mut state);
                continue;
            };
            state.busy += 1;
            state.standstill = Duration::ZERO;
            drop(state);
            catch_unwind(AssertUnwindSafe(work)).ok();
            state = self.state.lock();
            state.busy -= 1;
            if state.is_stopped {
                self.has_work.notify_all();
            }
        }
    }

    /// Waits for the work that has begun, for no longer than any `patience`, and drops the rest.
    pub fn stop(&self, patience: Option<Duration>) {
        let stopped = {
            let mut state = self.state.lock();
            let stopped = State { is_stopped: true, busy: state.busy, ..State::default() };
            std::mem::replace(&mut *state, stopped)
        };
        self.has_work.notify_all();
        if let Some(patience) = patience {
            let mut state = self.state.lock();
            self.has_work.wait_while_for(&mut state, |state| state.busy > 0, patience);
            if state.busy > 0 {
                return;
            }
        }
        for thread in stopped.threads {
            thread.join().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::thread;

    use nix::sys::resource::{Resource, getrlimit, setrlimit};

    use super::*;
    use crate::os::{memory_figure, stack_size};

    const IS_CHILD: &str = "SHEAF_TEST_IS_CHILD";

    /// Leaves room for a stack and so many `pages`, and has some work done.
    fn work_with_room_for(pages: u64) {
        let (soft, hard) = getrlimit(Resource::RLIMIT_AS).unwrap();
        let threads = Arc::new(FrugalThreads::default());
        let (done, is_done) = mpsc::sync_channel(1);
        let work = Box::new(move || done.send(()).unwrap());
        let limit = memory_figure("VmSize:").unwrap()
            + stack_size().next_multiple_of(4096) as u64
            + pages * 4096;
        setrlimit(Resource::RLIMIT_AS, limit, hard).unwrap();
        let is_taken = threads.run(work, 1).is_ok();
        setrlimit(Resource::RLIMIT_AS, soft, hard).unwrap();
        assert!(is_taken);
        is_done.recv().unwrap();
    }

    #[test]
    fn work_is_done_although_a_first_thread_would_get_only_its_stack() {
        if std::env::var_os(IS_CHILD).is_some() {
            return (1..8).for_each(work_with_room_for);
        }
        // A limit binds the whole process, so this test runs again in one of its own.
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]).env(IS_CHILD, "");
        let output = child.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
}
