//! Memory straight from the kernel, in huge pages where it can be.
//!
//! Each [`Pages`] owns its bytes alone. Unlike a mapping of `memmap2`, one can be cut into parts.

#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::{ptr, slice};

use parking_lot::Mutex;
use sheaf_core::memory::NoMemory;

use crate::headroom::leaves_headroom;

/// The size of a huge page, on most machines.
pub const HUGE_PAGE: usize = 2 << 20;

/// Whole pages that nothing else refers to. They start out as zeros.
pub struct Pages {
    start: *mut u8,
    length: usize,
}

// SAFETY: it owns its bytes, as a `Vec<u8>` does.
unsafe impl Send for Pages {}
// SAFETY: likewise.
unsafe impl Sync for Pages {}

impl Pages {
    /// `length` bytes, rounded up to whole pages, if they leave the process its headroom.
    pub fn new(length: usize) -> Result<Self, NoMemory> {
        // Two threads must not both be given the last of the room.
        static MAPPING: Mutex<()> = Mutex::new(());
        let _alone = MAPPING.lock();
        leaves_headroom(length)?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        let kind = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
        // SAFETY: a new anonymous mapping overlaps nothing.
        let start = unsafe { libc::mmap(ptr::null_mut(), length, access, kind, -1, 0) };
        if start == libc::MAP_FAILED {
            return Err(NoMemory { bytes: length });
        }
        // SAFETY: only a hint. Without huge pages the memory is slower, and as good.
        unsafe { libc::madvise(start, length, libc::MADV_HUGEPAGE) };
        Ok(Self { start: start.cast(), length })
    }

    /// One huge page in parts of `length` bytes, which is a power of two and at least a page. Each
    /// is unmapped by itself.
    pub fn parts_of_huge_page(length: usize) -> Result<Vec<Self>, NoMemory> {
        assert!(HUGE_PAGE.is_multiple_of(length));
        let whole = std::mem::ManuallyDrop::new(Self::new(HUGE_PAGE)?);
        let part = |offset| Self { start: whole.start.wrapping_add(offset), length };
        Ok((0..HUGE_PAGE).step_by(length).map(part).collect())
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the bytes are mapped, and ours alone, until we are dropped.
        unsafe { slice::from_raw_parts(self.start, self.length) }
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as for reading, and `self` is borrowed uniquely.
        unsafe { slice::from_raw_parts_mut(self.start, self.length) }
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        // SAFETY: the pages are ours alone, and no borrow of them is left.
        unsafe { libc::munmap(self.start.cast(), self.length) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_half_outlives_the_other() {
        let mut parts = Pages::parts_of_huge_page(HUGE_PAGE / 2).unwrap();
        let (mut first, mut second) = (parts.remove(0), parts.remove(0));
        second.fill(2);
        first.fill(1);
        drop(first);
        assert!(second.len() == HUGE_PAGE / 2 && second.iter().all(|byte| *byte == 2));
    }
}
