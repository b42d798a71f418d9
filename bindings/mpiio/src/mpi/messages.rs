//! What a two-phase exchange asks of MPI, by way of `shim/messages.c`.

use std::ffi::{c_int, c_void};

use super::Comm;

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
        self.size > 1 && !self.is_without_mpi
    }

    /// Replaces each of the `values` with the least that any rank has at the same index.
    pub fn least(self, values: &mut [i64]) {
        // SAFETY: the shim uses only those values.
        unsafe { shim_least(self.handle, values.as_mut_ptr(), values.len()) }
    }

    /// Sends `mine[r]` to each rank `r`, as `MPI_Alltoall` does. Returns what each rank sent to
    /// this one.
    pub fn transpose(self, mine: &[u64]) -> Vec<u64> {
        assert_eq!(mine.len(), self.size as usize);
        let mut theirs = vec![0; mine.len()];
        // SAFETY: both have a value for each rank.
        unsafe { shim_transpose(self.handle, mine.as_ptr(), theirs.as_mut_ptr()) };
        theirs
    }

    /// Sends and receives at once. Only the ranks named take part, and nothing empty is sent.
    pub fn swap(self, to: u32, sent: &[u8], from: u32, received: &mut [u8]) {
        let sent = RawBytes(sent.as_ptr().cast_mut().cast(), sent.len());
        let received = RawBytes(received.as_mut_ptr().cast(), received.len());
        // SAFETY: the shim reads the first, and writes within the second.
        unsafe { shim_swap(self.handle, to, sent, from, received) }
    }
}
