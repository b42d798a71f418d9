//! The layer's allocator: the system's, with a reserve for small blocks.
//!
//! A small allocation that fails ends the process, and a collective call needs several even in order
//! to tell the other ranks that it has failed. Large ones are checked, and get nothing from here.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::UnsafeCell;
use std::ptr;
use std::sync::{Mutex, PoisonError};

/// The reserve takes no memory until it is touched.
const SIZE: usize = 1 << 20;
/// Blocks of this size and more are asked for in ways that can fail.
const LARGE: usize = 32 << 10;

struct Reserve {
    bytes: UnsafeCell<[u8; SIZE]>,
    usage: Mutex<Usage>,
}

/// Blocks are handed out in order, and the reserve starts over when all are back.
struct Usage {
    taken: usize,
    blocks: usize,
}

// SAFETY: `usage` gives each part of `bytes` to one owner at a time.
unsafe impl Sync for Reserve {}

#[global_allocator]
static RESERVE: Reserve =
    Reserve { bytes: UnsafeCell::new([0; SIZE]), usage: Mutex::new(Usage { taken: 0, blocks: 0 }) };

impl Reserve {
    fn start(&self) -> *mut u8 {
        self.bytes.get().cast()
    }

    fn holds(&self, block: *mut u8) -> bool {
        block.addr().wrapping_sub(self.start().addr()) < SIZE
    }

    /// Null if the block is large, or the reserve is spent.
    fn take(&self, layout: Layout) -> *mut u8 {
        let mut usage = self.usage.lock().unwrap_or_else(PoisonError::into_inner);
        let base = self.start().addr();
        let offset = (base + usage.taken).next_multiple_of(layout.align()) - base;
        if layout.size() >= LARGE || offset + layout.size() > SIZE {
            return ptr::null_mut();
        }
        usage.taken = offset + layout.size();
        usage.blocks += 1;
        self.start().wrapping_add(offset)
    }

    fn give_back(&self) {
        let mut usage = self.usage.lock().unwrap_or_else(PoisonError::into_inner);
        usage.blocks -= 1;
        if usage.blocks == 0 {
            usage.taken = 0;
        }
    }
}

// SAFETY: each block is the system's, or a part of the reserve that nobody else has.
unsafe impl GlobalAlloc for Reserve {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's duties are the same.
        let block = unsafe { System.alloc(layout) };
        if block.is_null() { self.take(layout) } else { block }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        let block = unsafe { System.alloc_zeroed(layout) };
        if !block.is_null() {
            return block;
        }
        let block = self.take(layout);
        if !block.is_null() {
            // SAFETY: the block has that size.
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if self.holds(block) {
            return self.give_back();
        }
        // SAFETY: it is the system's.
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if !self.holds(block) {
            // SAFETY: it is the system's.
            let moved = unsafe { System.realloc(block, layout, size) };
            if !moved.is_null() {
                return moved;
            }
        }
        // SAFETY: the caller sees to it that this is a layout, and the two blocks are apart.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// The alignment that C expects.
fn layout_for_c(size: usize) -> Layout {
    Layout::from_size_align(size.max(1), 16).expect("the shim asks only for small records")
}

/// Zeros for a record of the shim's, or null.
#[unsafe(no_mangle)]
extern "C" fn core_allocate(size: usize) -> *mut u8 {
    // SAFETY: the size is not zero.
    unsafe { RESERVE.alloc_zeroed(layout_for_c(size)) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn core_release(record: *mut u8, size: usize) {
    // SAFETY: the shim gives back what `core_allocate` has given it, with the same size.
    unsafe { RESERVE.dealloc(record, layout_for_c(size)) }
}
