//! Bytes in a slot of an [`Arena`](crate::Arena), which nothing else in this process refers to.
//!
//! The arena makes one [`SlotBytes`] for each use of a slot. That can be split and not cloned, so no
//! two ever have the same byte. An owner that asks a rank to fill some bytes leaves those alone
//! until the rank has answered.

#![allow(unsafe_code)]

use std::ops::Range;
use std::sync::Arc;

use crate::{SharedMemory, SlotGuard};

pub(crate) struct SlotBytes {
    memory: SharedMemory,
    range: Range<usize>,
    whole: Arc<Whole>,
}

/// What all the parts of one use of a slot share.
struct Whole {
    length: usize,
    _slot_guard: SlotGuard,
}

impl SlotBytes {
    /// The first `length` bytes of `memory`.
    ///
    /// # Safety
    /// `slot_guard` must be that of a new use of `memory`, for which this is called only once.
    pub unsafe fn new(memory: SharedMemory, slot_guard: SlotGuard, length: usize) -> Self {
        let whole = Arc::new(Whole { length, _slot_guard: slot_guard });
        Self { memory, range: 0..length, whole }
    }

    pub fn len(&self) -> usize {
        self.range.len()
    }

    /// Takes its first `length` bytes away.
    pub fn split_to(&mut self, length: usize) -> Self {
        let range = self.in_memory(0..length);
        self.range.start = range.end;
        Self { memory: self.memory.clone(), range, whole: self.whole.clone() }
    }

    /// Takes back all that was split off, unless some of that is still alive. Says whether it did.
    pub fn rejoin(&mut self) -> bool {
        let Some(whole) = Arc::get_mut(&mut self.whole) else { return false };
        self.range = 0..whole.length;
        true
    }

    pub fn get(&self) -> &[u8] {
        // SAFETY: the range is ours alone.
        unsafe { self.memory.bytes(self.range.clone()) }
    }

    pub fn get_mut(&mut self, range: Range<usize>) -> &mut [u8] {
        let range = self.in_memory(range);
        // SAFETY: the range is ours alone, and `self` is borrowed uniquely.
        unsafe { self.memory.bytes_mut(range) }
    }

    fn in_memory(&self, range: Range<usize>) -> Range<usize> {
        assert!(range.start <= range.end && range.end <= self.len());
        self.range.start + range.start..self.range.start + range.end
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::message::job::SharedName;
    use tokio::sync::Semaphore;

    use super::*;
    use crate::Buffer;
    use crate::slot_guard::SlotUse;

    #[test]
    fn no_two_buffers_have_the_same_byte() {
        let name = SharedName { pid: 0, descriptor: 0, token: 0, length: 8 };
        let permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        let slot_guard = SlotGuard(Arc::new(SlotUse { name, _permit: permit }));
        // SAFETY: the memory is new.
        let bytes = unsafe { SlotBytes::new(SharedMemory::simulated(name), slot_guard, 5) };
        let mut rest = Buffer::shared(bytes);
        let mut first = rest.split_to(2).unwrap();
        first.fill(1);
        rest.fill(2);
        assert!(rest.split_to(4).is_none());
        assert!(!rest.rejoin() && *rest == [2, 2, 2]);
        drop(first);
        assert!(rest.rejoin() && *rest == [1, 1, 2, 2, 2]);
    }
}
