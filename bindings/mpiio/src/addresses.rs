//! Copying to and from the application's memory.

#![allow(unsafe_code)]

use sheaf::RankMemory;

/// The application's memory, in which positions are addresses. Only a
/// [`UserBuffer`](crate::user_buffer::UserBuffer) makes one. It is used only until the call that
/// was given that buffer has ended, at the addresses that the call's arguments describe.
pub struct Addresses;

impl RankMemory for Addresses {
    fn read(&self, address: u64, into: &mut [u8]) {
        let from = std::ptr::with_exposed_provenance::<u8>(address as usize);
        // SAFETY: MPI requires those addresses to be readable; and `into` is the library's own.
        unsafe { from.copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    fn write(&self, address: u64, from: &[u8]) {
        let into = std::ptr::with_exposed_provenance_mut::<u8>(address as usize);
        // SAFETY: MPI requires those of a read to be writable; and `from` is the library's own.
        unsafe { into.copy_from_nonoverlapping(from.as_ptr(), from.len()) }
    }
}
