//! A communicator's collective operations, by way of `shim/support.c` and `shim/messages.c`.

use std::ffi::{c_int, c_void};

use sheaf_file::{Collectives, Comm};

unsafe extern "C" {
    fn shim_sum(comm: c_int, value: u64) -> u64;
    fn shim_max_each(comm: c_int, values: *mut u64, count: usize);
    fn shim_broadcast(comm: c_int, bytes: *mut u8, length: usize);
    fn shim_gather(comm: c_int, mine: *const u8, length: usize, all: *mut u8);
    fn shim_gather_bytes(
        comm: c_int,
        mine: *const u8,
        lengths: *const u32,
        all: *mut u8,
        to_all: bool,
    );
    fn shim_transpose(comm: c_int, mine: *const u64, theirs: *mut u64);
    fn shim_swap(comm: c_int, to: u32, sent: RawBytes, from: u32, received: RawBytes);
    fn shim_copy_comm(comm: c_int) -> c_int;
    fn shim_free_comm(comm: c_int);
    fn shim_start_max(comm: c_int, value: u64) -> *mut c_void;
    fn shim_test_max(started: *mut c_void, largest: &mut u64) -> bool;
}

#[repr(C)]
struct RawBytes(*mut c_void, usize);

/// A communicator, as the shim passes it.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct MpiComm {
    handle: c_int,
    rank: u32,
    size: u32,
}

impl From<MpiComm> for Comm {
    fn from(MpiComm { handle, rank, size }: MpiComm) -> Self {
        Self::new(&ThroughMpi, handle.cast_unsigned().into(), rank, size)
    }
}

/// Another communicator of the same ranks.
pub struct CommCopy(c_int);

impl CommCopy {
    /// Collective. `comm` must have come from the shim, and have several ranks.
    pub fn of(comm: Comm) -> Self {
        // SAFETY: its id is then MPI's handle.
        Self(unsafe { shim_copy_comm(comm.id as c_int) })
    }

    /// Begins to find the largest of all ranks' values, which are below 2^63.
    pub fn start_max(&self, value: u64) -> StartedMax {
        // SAFETY: the handle came from the shim.
        StartedMax::Running(unsafe { shim_start_max(self.0, value) })
    }
}

impl Drop for CommCopy {
    fn drop(&mut self) {
        // SAFETY: the handle came from the shim, and is freed once.
        unsafe { shim_free_comm(self.0) }
    }
}

/// A nonblocking reduction.
pub enum StartedMax {
    Running(*mut c_void),
    Ended(u64),
}

// SAFETY: the pointer is to memory that only this value uses.
unsafe impl Send for StartedMax {}

impl StartedMax {
    /// The largest value, once it is known.
    pub fn result(&mut self) -> Option<u64> {
        let mut largest = 0;
        match *self {
            Self::Ended(largest) => Some(largest),
            // SAFETY: the shim frees the memory when it gives true, and this then forgets it.
            Self::Running(started) if unsafe { shim_test_max(started, &mut largest) } => {
                *self = Self::Ended(largest);
                Some(largest)
            }
            Self::Running(_) => None,
        }
    }
}

/// Only a communicator that came from the shim has these. Its id is MPI's handle.
struct ThroughMpi;

impl Collectives for ThroughMpi {
    fn max_each(&self, comm: Comm, values: &mut [u64]) {
        // SAFETY: there are that many values.
        unsafe { shim_max_each(comm.id as c_int, values.as_mut_ptr(), values.len()) }
    }

    fn sum(&self, comm: Comm, value: u64) -> u64 {
        // SAFETY: the handle came from the shim.
        unsafe { shim_sum(comm.id as c_int, value) }
    }

    fn broadcast(&self, comm: Comm, bytes: &mut [u8]) {
        // SAFETY: there are that many bytes.
        unsafe { shim_broadcast(comm.id as c_int, bytes.as_mut_ptr(), bytes.len()) }
    }

    fn gather(&self, comm: Comm, mine: &[u8], all: &mut [u8]) {
        assert_eq!(all.len(), mine.len() * comm.size as usize);
        // SAFETY: there is room for every rank's bytes.
        unsafe { shim_gather(comm.id as c_int, mine.as_ptr(), mine.len(), all.as_mut_ptr()) }
    }

    fn gather_uneven(
        &self,
        comm: Comm,
        mine: &[u8],
        lengths: &[u32],
        all: &mut [u8],
        to_all: bool,
    ) {
        let into = all.as_mut_ptr();
        // SAFETY: `Comm` gives a length for each rank, and room for all the bytes where they go.
        unsafe {
            shim_gather_bytes(comm.id as c_int, mine.as_ptr(), lengths.as_ptr(), into, to_all)
        }
    }

    fn can_swap(&self) -> bool {
        true
    }

    fn transpose(&self, comm: Comm, mine: &[u64], theirs: &mut [u64]) {
        assert_eq!([mine.len(), theirs.len()], [comm.size as usize; 2]);
        // SAFETY: both have a value for each rank.
        unsafe { shim_transpose(comm.id as c_int, mine.as_ptr(), theirs.as_mut_ptr()) }
    }

    fn swap(&self, comm: Comm, to: u32, sent: &[u8], from: u32, received: &mut [u8]) {
        let sent = RawBytes(sent.as_ptr().cast_mut().cast(), sent.len());
        let received = RawBytes(received.as_mut_ptr().cast(), received.len());
        // SAFETY: the shim reads the first, and writes within the second.
        unsafe { shim_swap(comm.id as c_int, to, sent, from, received) }
    }
}
