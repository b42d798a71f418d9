//! Finding out whether the application has freed some memory.
//!
//! No allocator answers that question, and freed bytes may look as they did. But whatever `malloc`
//! hands out was free. So this claims the heap's free blocks for a moment, and looks where they lie.
//! Memory that is in use is never taken for freed, whatever the allocator.

#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::headroom::leaves_headroom;

/// The largest first, so that few blocks cover much. glibc maps none of these apart from its heap.
const BLOCK_SIZES: [usize; 4] = [64 << 10, 4 << 10, 256, SMALLEST_BLOCK];
const SMALLEST_BLOCK: usize = 24;

/// glibc keeps a few small blocks of each size for a thread, and hands them out for that size only.
const LARGEST_CACHED: usize = 1032;
const CACHED_SIZE_STEP: usize = 16;
const CACHED_PER_SIZE: usize = 7;
/// That of tcmalloc.
const LARGEST_CACHED_ELSEWHERE: usize = 256 << 10;

/// More than the 128 KiB that glibc adds whenever it grows its heap.
const LEAST_BATCH: usize = 192 << 10;
/// How much memory the blocks of one size may bring in. A heap may have any amount that is free and untouched.
const MOST_TOUCHED: usize = 4 << 20;
/// How many addresses they may take.
const MOST_CLAIMED: usize = 16 << 20;
/// Only the start of a block is written.
const PAGE: usize = 4 << 10;
/// A heap grows once no free block fits. One growth alone may have been another thread's.
const GROWTHS: usize = 3;
/// glibc visits every free block for its figures. With more than these, that takes longer than the claims.
const MOST_VISITED: i32 = 4096;

/// The index of one of the `regions` that this thread has allocated and then freed, if any.
pub fn find_freed(regions: &[Range<usize>]) -> Option<usize> {
    let lengths = regions.iter().map(Range::len).filter(|length| *length > 0);
    let shortest = lengths.clone().min()?;
    let mut claims = Claims::default();

    let cached_sizes = (SMALLEST_BLOCK..=LARGEST_CACHED).step_by(CACHED_SIZE_STEP);
    for size in cached_sizes.filter(|size| *size >= shortest) {
        claims.add(size, CACHED_PER_SIZE);
    }
    // Other allocators cache larger blocks too, and first hand out the one that was freed last.
    let larger_sizes =
        std::iter::successors(Some(LARGEST_CACHED_ELSEWHERE), |it| Some(it - it / 16));
    for size in larger_sizes.take_while(|size| *size > LARGEST_CACHED.max(shortest / 2)) {
        claims.add(size, 1);
    }
    for size in BLOCK_SIZES {
        if !claims.add_all_free(size.max(shortest).min(BLOCK_SIZES[0])) {
            // The best that is left is to ask for just what may have been freed.
            lengths.for_each(|length| _ = claims.add(length, 1));
            break;
        }
        if size <= shortest {
            break;
        }
    }

    claims.blocks().find_map(|block| {
        regions.iter().position(|it| it.start.max(block.start) < it.end.min(block.end))
    })
}

/// A figure that rises as the heap grows, and how much is in use. Both wrap around, and count all threads.
///
/// Once the heap has had many free blocks, there is only the end of the main thread's. Another thread
/// then sees no growth, and claims all that it may.
fn heap_figures() -> (i32, Option<i32>) {
    static IS_FRAGMENTED: AtomicBool = AtomicBool::new(false);
    if !IS_FRAGMENTED.load(Relaxed) {
        // SAFETY: It only reads the allocator's state, under its locks.
        let figures = unsafe { libc::mallinfo() };
        if figures.ordblks.saturating_add(figures.smblks) <= MOST_VISITED {
            return (figures.arena, Some(figures.uordblks));
        }
        IS_FRAGMENTED.store(true, Relaxed);
    }
    // SAFETY: With 0 it changes nothing.
    (unsafe { libc::sbrk(0) }.addr() as i32, None)
}

/// The start of a claimed block. A list kept elsewhere could itself take the memory that is sought.
struct Claim {
    next: Option<NonNull<Claim>>,
    size: usize,
}

/// Blocks from `malloc`, the oldest first.
#[derive(Default)]
struct Claims {
    first: Option<NonNull<Claim>>,
    last: Option<NonNull<Claim>>,
}

impl Claims {
    /// Claims `count` blocks, and says whether there was room.
    fn add(&mut self, size: usize, count: usize) -> bool {
        let size = size.max(SMALLEST_BLOCK);
        if leaves_headroom(size * count).is_err() {
            return false;
        }
        for _ in 0..count {
            // SAFETY: A block has the room and the alignment for a `Claim`, and the list owns it.
            unsafe {
                let Some(block) = NonNull::new(libc::malloc(size).cast::<Claim>()) else {
                    return false;
                };
                block.write(Claim { next: None, size });
                match self.last.replace(block) {
                    Some(mut last) => last.as_mut().next = Some(block),
                    None => self.first = Some(block),
                }
            }
        }
        true
    }

    /// Claims blocks until no free one has this `size`, or it has as many as it may. Says whether it got so far.
    fn add_all_free(&mut self, size: usize) -> bool {
        let (mut heap, mut in_use) = heap_figures();
        let mut since_growth = 0_usize;
        let mut growths = 0;
        let mut allowed = (MOST_TOUCHED / size.min(PAGE)).min(MOST_CLAIMED / size);
        while growths < GROWTHS && allowed > 0 {
            // The figures may take a walk over all free blocks, so a large heap gets large batches.
            let batch = (since_growth / 2).max(LEAST_BATCH);
            let count = batch.div_ceil(size).min(allowed);
            allowed -= count;
            if !self.add(size, count) {
                return false;
            }
            let (heap_now, in_use_now) = heap_figures();
            if in_use.is_some() && in_use_now == in_use {
                // These are not the figures of the allocator that has served.
                return false;
            }
            since_growth += batch;
            if in_use_now.is_some() == in_use.is_some() && heap_now.wrapping_sub(heap) > 0 {
                growths += 1;
                since_growth = 0;
            }
            (heap, in_use) = (heap_now, in_use_now);
        }
        true
    }

    fn blocks(&self) -> impl Iterator<Item = Range<usize>> {
        // SAFETY: The list owns its blocks, and each begins with a `Claim`.
        let claim = |block: NonNull<Claim>| unsafe { block.as_ref() };
        let claims = std::iter::successors(self.first.map(claim), move |it| it.next.map(claim));
        claims.map(|it| ptr::from_ref(it).addr()..ptr::from_ref(it).addr() + it.size)
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        // SAFETY: The list owns its blocks, and each is read before it is freed.
        unsafe {
            // The oldest refill the thread's cache. The newest would keep the heap from shrinking.
            while let Some(block) = self.first {
                self.first = block.as_ref().next;
                libc::free(block.as_ptr().cast());
            }
            // glibc merges its small free blocks, and shrinks, only when a large one is freed.
            libc::free(std::hint::black_box(libc::malloc(BLOCK_SIZES[0])));
        }
    }
}
