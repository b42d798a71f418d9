//! What a two-phase exchange asks of MPI, by way of `shim/messages.c`.
//!
//! A [`background`] thread may not call MPI. It has only `swap`, and builds the rest from that.

use std::ffi::{c_int, c_void};

use bytemuck::{cast_slice, cast_slice_mut};

use super::Comm;
use crate::background;

unsafe extern "C" {
    fn shim_least(comm: c_int, values: *mut i64, count: usize);
    fn shim_transpose(comm: c_int, mine: *const u64, theirs: *mut u64);
    fn shim_swap(comm: c_int, to: u32, sent: RawBytes, from: u32, received: RawBytes);
}

#[repr(C)]
struct RawBytes(*mut c_void, usize);

impl Comm {
    /// Whether the other methods here may be used.
    pub fn can_exchange(self) -> bool {
        self.size > 1 && (!self.is_without_mpi || background::has_peers())
    }

    /// Replaces each of the `values` with the least that any rank has at the same index.
    pub fn least(self, values: &mut [i64]) {
        if self.is_without_mpi {
            return self.least_by_swaps(values);
        }
        // SAFETY: the shim uses only those values.
        unsafe { shim_least(self.handle, values.as_mut_ptr(), values.len()) }
    }

    /// Sends `mine[r]` to each rank `r`, as `MPI_Alltoall` does. Returns what each rank sent to
    /// this one.
    pub fn transpose(self, mine: &[u64]) -> Vec<u64> {
        assert_eq!(mine.len(), self.size as usize);
        if self.is_without_mpi {
            return self.transpose_by_swaps(mine);
        }
        let mut theirs = vec![0; mine.len()];
        // SAFETY: both have a value for each rank.
        unsafe { shim_transpose(self.handle, mine.as_ptr(), theirs.as_mut_ptr()) };
        theirs
    }

    /// Sends and receives at once. Only the ranks named take part, and nothing empty is sent.
    pub fn swap(self, to: u32, sent: &[u8], from: u32, received: &mut [u8]) {
        if self.is_without_mpi {
            return background::swap((to, sent), (from, received));
        }
        let sent = RawBytes(sent.as_ptr().cast_mut().cast(), sent.len());
        let received = RawBytes(received.as_mut_ptr().cast(), received.len());
        // SAFETY: the shim reads the first, and writes within the second.
        unsafe { shim_swap(self.handle, to, sent, from, received) }
    }

    /// The powers of two below the number of ranks.
    fn distances(self) -> impl Iterator<Item = u32> {
        (0..u32::BITS).map(|power| 1 << power).take_while(move |distance| *distance < self.size)
    }

    /// Sends to the rank that is `distance` higher, and returns what the rank that is `distance`
    /// lower sent. Ranks wrap around.
    fn pass_on<T: bytemuck::Pod>(self, distance: u32, sent: &[T]) -> Vec<T> {
        let (Self { rank, size, .. }, mut received) = (self, sent.to_vec());
        let (to, from) = ((rank + distance) % size, (rank + size - distance) % size);
        self.swap(to, cast_slice(sent), from, cast_slice_mut(&mut received));
        received
    }

    fn least_by_swaps(self, values: &mut [i64]) {
        for distance in self.distances() {
            let received = self.pass_on(distance, values);
            values.iter_mut().zip(received).for_each(|(mine, theirs)| *mine = theirs.min(*mine));
        }
    }

    /// Bruck's algorithm: a value that has `n` ranks to go moves once for each bit of `n`.
    fn transpose_by_swaps(self, mine: &[u64]) -> Vec<u64> {
        let (rank, size, mut moving) = (self.rank as usize, mine.len(), mine.to_vec());
        moving.rotate_left(rank);
        for distance in self.distances() {
            let places = || (0..size).filter(|place| place & distance as usize != 0);
            let sent: Vec<_> = places().map(|place| moving[place]).collect();
            places().zip(self.pass_on(distance, &sent)).for_each(|(at, value)| moving[at] = value);
        }
        (0..size).map(|from| moving[(rank + size - from) % size]).collect()
    }
}
