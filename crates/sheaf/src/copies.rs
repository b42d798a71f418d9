//! Copies of variables that a binding can reach only for a moment, as Fortran can within `add_fields`.
//!
//! A save reads the copies, and one in the background takes them for its snapshot. A load fills them, and
//! then has the binding hand them over.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_void};

use memmap2::MmapMut;
use sheaf_core::SheafError;
use sheaf_core::memory::NoMemory;

use crate::blocks::invalid;
use crate::fresh_pages::fresh_pages;
use crate::memory::Region;

/// It suits every type.
const ALIGNMENT: usize = 16;
/// Small copies share a chunk of this size. A larger copy has one of its own.
const LEAST_CHUNK: usize = 64 << 10;

/// The memory of one call's copies. The next call can use it again, without faulting its pages in.
#[derive(Default)]
pub(crate) struct Copies {
    /// Those that are in use come first.
    chunks: Vec<MmapMut>,
    chunks_in_use: usize,
    /// What is left of the last of those.
    bytes_left: usize,
}

impl Copies {
    /// Room for a copy of `bytes`, which are not 0. It stays where it is until [`Self::forget`].
    pub fn reserve(&mut self, bytes: usize) -> Result<*mut u8, NoMemory> {
        let bytes = bytes.checked_next_multiple_of(ALIGNMENT).ok_or(NoMemory { bytes })?;
        if bytes > self.bytes_left {
            self.begin_chunk(bytes.max(LEAST_CHUNK))?;
        }
        let chunk = &mut self.chunks[self.chunks_in_use - 1];
        let offset = chunk.len() - self.bytes_left;
        self.bytes_left -= bytes;
        Ok(chunk.as_mut_ptr().wrapping_add(offset))
    }

    fn begin_chunk(&mut self, bytes: usize) -> Result<(), NoMemory> {
        if self.chunks.get(self.chunks_in_use).is_none_or(|chunk| chunk.len() != bytes) {
            // The variables are not those of the last call, so its other chunks would only take room.
            self.free_unused();
            self.chunks.push(fresh_pages(bytes)?);
        }
        self.chunks_in_use += 1;
        self.bytes_left = bytes;
        Ok(())
    }

    /// Whether `region` is one of the copies.
    pub fn contain(&self, region: Region) -> bool {
        self.chunks.iter().any(|chunk| chunk.as_ptr_range().contains(&region.pointer()))
    }

    /// Makes all the memory ready for other copies. No call may be using it.
    pub fn forget(&mut self) {
        self.chunks_in_use = 0;
        self.bytes_left = 0;
    }

    /// Gives back the memory that holds no copy.
    pub fn free_unused(&mut self) {
        self.chunks.truncate(self.chunks_in_use);
    }
}

/// A binding's function that hands loaded copies over. It gives null, or why the load must fail.
pub(crate) type Deliver = unsafe extern "C" fn(context: *mut c_void) -> *const c_char;

/// How the copies of one load reach the application.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    deliver: Deliver,
    context: usize,
    thread: usize,
}

/// It differs between any two threads that are alive.
fn this_thread() -> usize {
    thread_local!(static PLACE: u8 = const { 0 });
    PLACE.with(|place| std::ptr::from_ref(place).addr())
}

impl Delivery {
    /// # Safety
    /// For as long as this is kept, this thread may call `deliver` with `context`.
    pub unsafe fn new(deliver: Deliver, context: *mut c_void) -> Self {
        Self { deliver, context: context.expose_provenance(), thread: this_thread() }
    }

    pub fn run(self) -> Result<(), SheafError> {
        // The call has been moved to another thread, which has threadprivate variables of its own.
        if self.thread != this_thread() {
            return Err(invalid(
                "a load cannot run add_fields on a thread that is exiting, or has under 256 KiB of \
                 stack left. Give the thread more stack, or use sheaf_lend",
            ));
        }
        // SAFETY: `new` requires it.
        let why = unsafe { (self.deliver)(std::ptr::with_exposed_provenance_mut(self.context)) };
        if why.is_null() {
            return Ok(());
        }
        // SAFETY: a binding gives a terminated string.
        Err(invalid(unsafe { CStr::from_ptr(why) }.to_string_lossy()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZES: [usize; 4] = [3, 8, 3 * LEAST_CHUNK, 5];

    fn reserve_all(copies: &mut Copies) -> [Region; 4] {
        SIZES.map(|bytes| Region::new(copies.reserve(bytes).unwrap(), bytes))
    }

    #[test]
    fn copies_are_aligned_and_apart_and_the_next_call_has_the_same_memory() {
        let mut copies = Copies::default();
        let mut first = reserve_all(&mut copies);
        copies.forget();
        assert_eq!(reserve_all(&mut copies).map(|it| it.start), first.map(|it| it.start));

        assert!(first.iter().all(|it| it.start % ALIGNMENT == 0 && copies.contain(*it)));
        assert!(!copies.contain(Region::of(&SIZES)));
        first.sort_by_key(|region| region.start);
        assert!(first.windows(2).all(|pair| pair[0].start + pair[0].length <= pair[1].start));
    }

    #[test]
    fn memory_that_a_call_does_not_use_is_given_back() {
        let mut copies = Copies::default();
        reserve_all(&mut copies);
        copies.forget();
        copies.reserve(1).unwrap();
        copies.free_unused();
        assert_eq!(copies.chunks.len(), 1);
    }

    #[test]
    fn a_copy_that_is_too_large_is_an_error() {
        assert!(Copies::default().reserve(usize::MAX / 2).is_err());
    }
}
