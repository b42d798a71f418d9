//! The stacks of the library's threads.
//!
//! glibc takes the whole program's thread-local data out of each stack. A model can have megabytes of
//! that, as OpenMP's `threadprivate` arrays, and a stack of a fixed size would then overflow at once.

use std::sync::LazyLock;
use std::thread;

use super::sys;
use crate::headroom::{has_ample_room, thread_size};

/// What a thread needs for its calls. It is Rust's default for the whole stack.
const FOR_CALLS: usize = 2 << 20;

/// The size to ask for.
pub fn stack_size() -> usize {
    // A library from `dlopen` keeps its data elsewhere. Only glibc knows which those are, so the sum
    // over all libraries may be far too much.
    static SIZE: LazyLock<usize> =
        LazyLock::new(|| FOR_CALLS + sys::least_stack().unwrap_or_else(sys::thread_local_bytes));
    *SIZE
}

/// To be called before so many `threads` start. Gives the size of their stacks.
///
/// Near a limit they get no heaps of their own. glibc would map 64 MiB for one whenever that just fits, and
/// again at each allocation until it is aligned. Meanwhile other threads' allocations abort the process.
pub fn prepare_for(threads: usize) -> usize {
    if !has_ample_room(threads * thread_size()) {
        sys::make_no_more_heaps();
    }
    stack_size()
}

/// Every thread that the library starts in an application comes from here, or after [`prepare_for`].
pub fn thread_builder() -> thread::Builder {
    thread::Builder::new().stack_size(prepare_for(1))
}
