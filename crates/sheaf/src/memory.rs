//! The application's memory, as the library reaches it.
//!
//! Every byte of a collective call passes through a [`Source`], a batch at a time, and only during its
//! [loan](crate::loan). [`Borrowed`] is the one that stands for real addresses.

#![allow(unsafe_code)]

use std::sync::Arc;

/// Tiny, unsorted pieces each miss the processor's cache, so each is prefetched this many copies ahead.
const AHEAD: usize = 16;

/// Bytes of the library's own, and the position in a rank's memory of their counterpart.
#[derive(Debug)]
pub struct Span<B> {
    /// One of the positions in the call's [table](sheaf_core::table::Table), or one within such a piece.
    pub position: u64,
    /// The bytes to fill, or to copy from.
    pub bytes: B,
}

/// A rank's memory, in whatever form: addresses, values that an index map permutes, or a device's.
///
/// What a position means is for the source to say. A batch has up to some thousands of spans, and 16 MiB.
/// Each call ends only when all its copies have, also if it fails: the loan waits for that, and the
/// application's memory is its own again afterwards. Several threads may call at once.
///
/// An error fails the collective call on all ranks, as invalid. Its text should read well after
/// "a rank on node n3 cannot copy its bytes:".
pub trait Source: Send + Sync {
    /// Copies bytes out. Never called in a load.
    fn take(&self, batch: &mut [Span<&mut [u8]>]) -> Result<(), String>;

    /// Copies bytes in. Never called in a save.
    fn give(&self, batch: &[Span<&[u8]>]) -> Result<(), String>;

    /// The same memory, if copies to and from it cannot fail. Only then may a rank's own pieces overlap in
    /// a load, since those bytes are copied after the call's outcome has been decided.
    fn infallible(&self) -> Option<&dyn RankMemory> {
        None
    }
}

/// Memory that is copied a piece at a time, and without fail. Positions are as for a [`Source`].
pub trait RankMemory: Send + Sync {
    /// Copies bytes out.
    fn read(&self, position: u64, into: &mut [u8]);
    /// Copies bytes in. Never called in a save.
    fn write(&self, position: u64, from: &[u8]);
}

impl Source for Arc<dyn RankMemory> {
    fn take(&self, batch: &mut [Span<&mut [u8]>]) -> Result<(), String> {
        batch.iter_mut().for_each(|span| self.read(span.position, span.bytes));
        Ok(())
    }

    fn give(&self, batch: &[Span<&[u8]>]) -> Result<(), String> {
        batch.iter().for_each(|span| self.write(span.position, span.bytes));
        Ok(())
    }

    fn infallible(&self) -> Option<&dyn RankMemory> {
        Some(&**self)
    }
}

/// Some of this process's memory, by its address, so that another thread can be told of it.
#[derive(Clone, Copy)]
pub(crate) struct Region {
    pub start: usize,
    pub length: usize,
}

impl Region {
    /// A null pointer gives an empty region.
    pub fn new(start: *const u8, length: usize) -> Self {
        Self { start: start.expose_provenance(), length: if start.is_null() { 0 } else { length } }
    }

    pub fn of<T>(items: &[T]) -> Self {
        Self::new(items.as_ptr().cast(), size_of_val(items))
    }

    pub fn pointer(self) -> *const u8 {
        std::ptr::with_exposed_provenance(self.start)
    }
}

/// The caller's memory, with position zero at the address `start`. Whoever creates one must
/// ensure that the positions in the call's table are valid. [`crate::Member::call`] uses no other
/// positions, and none after it ends.
pub(crate) struct Borrowed {
    pub start: usize,
}

impl Borrowed {
    fn at(&self, position: u64) -> *mut u8 {
        std::ptr::with_exposed_provenance_mut(self.start + position as usize)
    }
}

#[cfg(target_arch = "x86_64")]
impl Borrowed {
    fn prefetch(&self, position: u64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program, whatever its address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(self.at(position).cast()) }
    }

    /// An ordinary store first fetches the line of memory that it is about to overwrite.
    #[inline(always)]
    pub fn write_past_cache(&self, position: u64, from: &[u8]) {
        use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
        const LINE: usize = 64;
        /// A shorter piece does not pay for its fence.
        const LEAST: usize = 4 << 10;

        if from.len() < LEAST {
            return self.write(position, from);
        }
        let (head, rest) = from.split_at(self.at(position).addr().wrapping_neg() % LINE);
        let (lines, tail) = rest.split_at(rest.len() / LINE * LINE);
        self.write(position, head);
        self.write(position + (head.len() + lines.len()) as u64, tail);
        let to = self.at(position + head.len() as u64).cast::<__m128i>();
        // SAFETY: as for `write`. `to` is aligned, and the fence comes before any other access.
        unsafe {
            for (index, word) in lines.chunks_exact(size_of::<__m128i>()).enumerate() {
                _mm_stream_si128(to.add(index), _mm_loadu_si128(word.as_ptr().cast()));
            }
            _mm_sfence();
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
impl Borrowed {
    fn prefetch(&self, _position: u64) {}

    pub fn write_past_cache(&self, position: u64, from: &[u8]) {
        self.write(position, from);
    }
}

/// As [`std::ptr::copy_nonoverlapping`], whose call takes longer than moving a single cell.
#[inline(always)]
unsafe fn copy(from: *const u8, to: *mut u8, length: usize) {
    // SAFETY: each arm copies `length` bytes, which the caller keeps valid.
    unsafe {
        match length {
            8 => from.copy_to_nonoverlapping(to, 8),
            4 => from.copy_to_nonoverlapping(to, 4),
            _ => from.copy_to_nonoverlapping(to, length),
        }
    }
}

impl RankMemory for Borrowed {
    #[inline]
    fn read(&self, position: u64, into: &mut [u8]) {
        // SAFETY: the creator ensures that the position is valid, and `into` is the library's own
        // memory.
        unsafe { copy(self.at(position), into.as_mut_ptr(), into.len()) }
    }

    #[inline]
    fn write(&self, position: u64, from: &[u8]) {
        // SAFETY: the creator ensures that the position is valid, and `from` is the library's own
        // memory.
        unsafe { copy(from.as_ptr(), self.at(position), from.len()) }
    }
}

impl Source for Borrowed {
    fn take(&self, batch: &mut [Span<&mut [u8]>]) -> Result<(), String> {
        for index in 0..batch.len() {
            batch.get(index + AHEAD).inspect(|soon| self.prefetch(soon.position));
            self.read(batch[index].position, batch[index].bytes);
        }
        Ok(())
    }

    fn give(&self, batch: &[Span<&[u8]>]) -> Result<(), String> {
        for (index, span) in batch.iter().enumerate() {
            batch.get(index + AHEAD).inspect(|soon| self.prefetch(soon.position));
            self.write_past_cache(span.position, span.bytes);
        }
        Ok(())
    }

    fn infallible(&self) -> Option<&dyn RankMemory> {
        Some(self)
    }
}

#[test]
fn a_write_past_the_cache_changes_just_its_bytes_at_any_alignment() {
    for (position, length) in (0..70).zip((4090..).step_by(3)) {
        let from: Vec<_> = (0..length).map(|at| (at % 251) as u8 + 1).collect();
        let mut bytes = vec![0; 5000];
        let memory = Borrowed { start: bytes.as_mut_ptr().expose_provenance() };
        memory.write_past_cache(position as u64, &from);
        assert!(bytes == [vec![0; position], from, vec![0; 5000 - position - length]].concat());
    }
}

/// Memory for the tests, which is a vector.
#[cfg(test)]
impl RankMemory for parking_lot::Mutex<Vec<u8>> {
    fn read(&self, position: u64, into: &mut [u8]) {
        into.copy_from_slice(&self.lock()[position as usize..][..into.len()]);
    }

    fn write(&self, position: u64, from: &[u8]) {
        self.lock()[position as usize..][..from.len()].copy_from_slice(from);
    }
}
