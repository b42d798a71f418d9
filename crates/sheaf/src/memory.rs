//! The application's memory, as the library reaches it.
//!
//! Every byte of a collective call passes through a [`Source`], a batch at a time, and only during its
//! [loan](crate::loan). [`Borrowed`] is the one that stands for real addresses.

#![allow(unsafe_code)]

use std::sync::Arc;

use crate::past_cache::{self, Copier};

/// Tiny, unsorted pieces each miss the processor's cache, so each is prefetched this many copies ahead.
const AHEAD: usize = 16;

/// Bytes of the library's own, and the position in a rank's memory of their counterpart.
#[derive(Debug, Clone, Copy)]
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

    #[cfg(target_arch = "x86_64")]
    fn prefetch(&self, position: u64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program, whatever its address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(self.at(position).cast()) }
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn prefetch(&self, _position: u64) {}

    /// Writes `spans` that will not be read soon. No two may share a byte of the memory.
    #[inline(always)]
    pub fn write_all<'a>(&self, spans: impl IntoIterator<Item = Span<&'a [u8]>>) {
        let mut copier = Copier::default();
        for Span { position, bytes } in spans {
            if bytes.len() < past_cache::LEAST {
                self.write(position, bytes);
            } else {
                // SAFETY: as for `write`.
                unsafe { copier.copy(bytes, self.at(position)) }
            }
        }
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
        self.write_all(batch.iter().enumerate().map(|(index, span)| {
            batch.get(index + AHEAD).inspect(|soon| self.prefetch(soon.position));
            *span
        }));
        Ok(())
    }

    fn infallible(&self) -> Option<&dyn RankMemory> {
        Some(self)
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
