//! Calls from exit handlers and destructors, when the caller's thread-local state may be gone.
//!
//! `exit` destroys the thread's thread-local variables before it runs the handlers, and tokio and
//! the logger panic without theirs. Such a call is therefore moved to a fresh thread. So is one from
//! a thread that has little stack.
//!
//! Variables are destroyed in the reverse order of their first use. So a marker that is first used
//! just after the variables of tokio, or of the logger, is destroyed just before them, and its
//! destructor records that the thread is exiting.

use std::cell::Cell;
use std::panic::resume_unwind;
use std::thread;

use parking_lot::Mutex;
use sheaf_net::os::{Runtime, block_signals, thread_builder};
use sheaf_net::{MaskedTraps, stack_left};
use tokio::runtime::Handle;

/// Several times what a join takes, which is more than any other call.
const STACK_FOR_A_CALL: usize = 256 << 10;

thread_local! {
    // It has no destructor, so it can always be read.
    static IS_EXITING: Cell<bool> = const { Cell::new(false) };
    static AFTER_RUNTIME: Marker = const { Marker };
    static AFTER_LOGGER: Marker = const { Marker };
}

struct Marker;

impl Drop for Marker {
    fn drop(&mut self) {
        IS_EXITING.set(true);
    }
}

/// Runs `future` on an application's thread. The library does so only through this function.
pub fn block_on<T>(runtime: &Runtime, future: impl Future<Output = T>) -> T {
    let output = runtime.block_on(future);
    AFTER_RUNTIME.try_with(|_| ()).ok();
    output
}

/// Notes that the logger has used its thread-local variables on this thread.
pub fn note_logging() {
    AFTER_LOGGER.try_with(|_| ()).ok();
}

fn is_exiting() -> bool {
    // Starting a runtime, or waking a task, uses tokio's context and leaves no marker.
    IS_EXITING.get() || Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed())
}

/// Runs `work` on this thread or, if that is exiting or short of stack, waits for another to run it.
pub fn on_a_live_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let _masked = MaskedTraps::begin();
    if !is_exiting() && stack_left().is_none_or(|left| left >= STACK_FOR_A_CALL) {
        return work();
    }
    let work = Mutex::new(Some(work));
    let run = || work.lock().take().expect("only one thread runs the work")();
    thread::scope(|scope| {
        let spawned = thread_builder().name("sheaf-exit".into()).spawn_scoped(scope, || {
            block_signals();
            run()
        });
        match spawned {
            Ok(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            // The work may panic here, which the caller turns into an error.
            Err(_) => run(),
        }
    })
}
