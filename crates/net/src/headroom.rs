//! Staying clear of the process's limits on memory, `ulimit -v` and `ulimit -d`.
//!
//! It is not enough that large allocations may fail. One that only just succeeds leaves nothing for
//! the small ones, in Sheaf and in its libraries, and those abort the process. So whatever is large
//! asks here first, and is refused unless it leaves [`HEADROOM`].
//!
//! The room is worked out, and not tried: a trial mapping would itself use it up for a moment. In a
//! process without a limit, a question costs two calls of `getrlimit`.

use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};
use parking_lot::Mutex;
use sheaf_core::memory::NoMemory;

use crate::os::{memory_figure, stack_size};
use crate::pages::Pages;
use crate::{Buffer, release_buffers};

/// What is left for messages, the merging of lists, and the stacks of a few threads.
const HEADROOM: usize = 32 << 20;
/// What the links and messages of a join that fails may take.
const FOR_MESSAGES: usize = 2 << 20;
/// What must be left after something that only makes Sheaf faster, and is never given back. For a
/// new thread, glibc's allocator maps 128 MiB and keeps half.
const AMPLE: usize = HEADROOM + (128 << 20);

/// The addresses that a thread takes in all, with the heap that glibc's allocator gives it.
pub(crate) fn thread_size() -> usize {
    stack_size() + (64 << 20)
}

/// Each limit, and the figure in proc_pid_status(5) that the kernel compares with it.
const LIMITS: [(Resource, &str); 2] =
    [(Resource::RLIMIT_AS, "VmSize:"), (Resource::RLIMIT_DATA, "VmData:")];

fn limit(resource: Resource) -> Option<u64> {
    getrlimit(resource).ok().map(|(soft, _)| soft).filter(|soft| *soft != RLIM_INFINITY)
}

/// Whether this process has a limit at all.
pub(crate) fn has_limit() -> bool {
    LIMITS.iter().any(|(resource, _)| limit(*resource).is_some())
}

/// How much more this process may map, if it has a limit.
fn room() -> Option<usize> {
    let left_under =
        |(resource, figure)| Some(limit(resource)?.saturating_sub(memory_figure(figure)?) as usize);
    LIMITS.into_iter().filter_map(left_under).min()
}

/// Refuses `bytes` more if they would cut into the headroom.
pub(crate) fn leaves_headroom(bytes: usize) -> Result<(), NoMemory> {
    match room() {
        Some(room) if room < bytes.saturating_add(HEADROOM) => Err(NoMemory { bytes }),
        _ => Ok(()),
    }
}

/// To be asked before allocating about `bytes`. Idle buffers are given up if they are in the way.
/// A small amount is never refused, so that a small call works on the headroom alone.
pub fn ensure_room(bytes: usize) -> Result<(), NoMemory> {
    if bytes < Buffer::LARGE || leaves_headroom(bytes).is_ok() {
        return Ok(());
    }
    release_buffers();
    leaves_headroom(bytes)
}

/// Whether there is room for `bytes` that Sheaf can do without.
pub(crate) fn has_ample_room(bytes: usize) -> bool {
    room().is_none_or(|room| room >= bytes.saturating_add(AMPLE))
}

/// Whether a thread that Sheaf cannot do without may start, even out of the headroom. One that gets
/// its stack, and nothing more, aborts the process.
pub(crate) fn has_room_for_thread() -> bool {
    room().is_none_or(|room| room >= 2 * stack_size())
}

/// Whether a rank that cannot join has the little room that it needs to tell the others.
pub(crate) fn has_room_for_messages() -> bool {
    room().is_none_or(|room| room >= FOR_MESSAGES)
}

/// The headroom, set aside between calls. An application may use up all else that its limit
/// allows, and even a call that is refused needs some memory to tell the other ranks.
#[derive(Default)]
pub struct SpareMemory(Mutex<Option<Pages>>);

impl SpareMemory {
    /// Runs `call` with the headroom free, and sets that aside afterwards if there is a limit.
    pub fn free_during<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.0.lock() = None;
        let output = call();
        // The pages are never touched, so they take addresses and no memory.
        *self.0.lock() = room().and_then(|_| Pages::new(HEADROOM).ok());
        output
    }
}
