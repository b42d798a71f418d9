//! The application's memory, as the library reaches it.
//!
//! Every byte that is saved or loaded passes through a [`RankMemory`], and only during its
//! [loan](crate::loan). [`Borrowed`] is the one that stands for real addresses.

#![allow(unsafe_code)]

/// Where a rank's bytes are. Positions are those of its [table](sheaf_core::table::Table).
pub trait RankMemory: Send + Sync {
    /// A hint that the bytes at `position` are about to be copied.
    fn anticipate(&self, _position: u64) {}
    /// Copies bytes out.
    fn read(&self, position: u64, into: &mut [u8]);
    /// Copies bytes in. Never called in a save.
    fn write(&self, position: u64, from: &[u8]);
    /// As [`Self::write`], in a call that has more bytes than any cache would keep.
    fn write_past_cache(&self, position: u64, from: &[u8]) {
        self.write(position, from);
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

impl RankMemory for Borrowed {
    #[cfg(target_arch = "x86_64")]
    fn anticipate(&self, position: u64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch has no effect on the program, whatever its address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(self.at(position).cast()) }
    }

    fn read(&self, position: u64, into: &mut [u8]) {
        // SAFETY: the creator ensures that the position is valid, and `into` is the library's own
        // memory.
        unsafe { self.at(position).copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    fn write(&self, position: u64, from: &[u8]) {
        // SAFETY: the creator ensures that the position is valid, and `from` is the library's own
        // memory.
        unsafe { self.at(position).copy_from_nonoverlapping(from.as_ptr(), from.len()) }
    }

    /// An ordinary store first fetches the line of memory that it is about to overwrite.
    #[cfg(target_arch = "x86_64")]
    fn write_past_cache(&self, position: u64, from: &[u8]) {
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
