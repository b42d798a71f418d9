//! Bytes that nothing else in this process refers to, whether they are on the heap or in shared memory.
//!
//! A [`UniqueBytes`] can be split and not cloned, so no two ever have the same byte. Whoever asks another
//! process to touch such bytes gives them up until that process has answered.

#![allow(unsafe_code)]

use std::ops::Range;
use std::slice;
use std::sync::{Arc, OnceLock};

use crate::Permit;
use crate::arena::Slot;
use crate::buffer::PooledPages;

pub(crate) struct UniqueBytes {
    whole: Arc<Whole>,
    range: Range<usize>,
}

/// Where the bytes are.
pub(crate) enum Owner {
    Heap(Vec<u8>),
    Pool(PooledPages),
    Arena(Slot),
}

/// What all the parts that were split from each other share.
struct Whole {
    start: *mut u8,
    length: usize,
    /// It is dropped before the permit, or the permit's next holder would find no free memory.
    _owner: Owner,
    permit: OnceLock<Arc<Permit>>,
}

// SAFETY: `start` points into the owner's memory, and is used only through disjoint ranges.
unsafe impl Send for Whole {}
// SAFETY: likewise.
unsafe impl Sync for Whole {}

impl UniqueBytes {
    /// The first `length` bytes of `owner`.
    pub fn new(mut owner: Owner, length: usize) -> Self {
        let all: *mut [u8] = match &mut owner {
            Owner::Heap(bytes) => &mut bytes[..],
            Owner::Pool(pages) => pages.bytes_mut(),
            Owner::Arena(slot) => slot.bytes_mut(),
        };
        assert!(length <= all.len());
        let whole = Whole { start: all.cast(), length, _owner: owner, permit: OnceLock::new() };
        Self { whole: Arc::new(whole), range: 0..length }
    }

    /// Keeps `permit` until all parts are gone. Only the first permit is kept.
    pub fn hold(&self, permit: Permit) {
        self.whole.permit.set(Arc::new(permit)).ok();
    }

    pub fn share_permit_of(&self, other: &Self) {
        other.whole.permit.get().map(|permit| self.whole.permit.set(permit.clone()));
    }

    /// Its length together with that of all the other parts.
    pub fn whole_length(&self) -> usize {
        self.whole.length
    }

    /// Takes its first `length` bytes away, if it has as many.
    pub fn split_to(&mut self, length: usize) -> Option<Self> {
        let start = self.range.start;
        self.range.start = start.checked_add(length).filter(|end| *end <= self.range.end)?;
        Some(Self { whole: self.whole.clone(), range: start..self.range.start })
    }

    /// Takes back all the other parts, unless one of them is still alive. Says whether it did.
    pub fn rejoin(&mut self) -> bool {
        let Some(whole) = Arc::get_mut(&mut self.whole) else { return false };
        self.range = 0..whole.length;
        true
    }

    pub fn get(&self) -> &[u8] {
        // SAFETY: the range is within the owner's memory, and is ours alone.
        unsafe { slice::from_raw_parts(self.whole.start.add(self.range.start), self.range.len()) }
    }

    pub fn get_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for reading, and `self` is borrowed uniquely.
        unsafe {
            slice::from_raw_parts_mut(self.whole.start.add(self.range.start), self.range.len())
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Budget, Buffer};

    #[test]
    fn no_two_buffers_have_the_same_byte() {
        let mut rest = Buffer::new(5).unwrap();
        let mut first = rest.split_to(2).unwrap();
        first.fill(1);
        rest.fill(2);
        assert!(rest.split_to(4).is_none());
        assert!(!rest.rejoin() && *rest == [2, 2, 2]);
        drop(first);
        assert!(rest.rejoin() && *rest == [1, 1, 2, 2, 2]);
    }

    #[test]
    fn a_part_that_outlives_its_buffer_keeps_the_permit() {
        let budget = Budget::new(5);
        let mut buffer = Buffer::new(5).unwrap().holding(budget.try_reserve(5).unwrap());
        let part = buffer.split_to(2);
        drop(buffer);
        assert!(budget.try_reserve(1).is_none());
        drop(part);
        assert!(budget.try_reserve(5).is_some());
    }
}
