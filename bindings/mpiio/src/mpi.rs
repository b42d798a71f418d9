//! The little that this crate asks of MPI, by way of `shim/support.c`.
//!
//! Handles are Fortran's, which are integers in every MPI. Nothing here fails: the communicators
//! are the shim's own duplicates, on which an error ends the job.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

use bytemuck::Pod;

use crate::error::{Class, Result};

unsafe extern "C" {
    fn shim_reduce(comm: c_int, value: u64, adds: bool) -> u64;
    fn shim_broadcast(comm: c_int, bytes: *mut c_void, length: usize);
    fn shim_gather(comm: c_int, mine: *const c_void, length: usize, all: *mut c_void);
    fn shim_describe(datatype: Datatype, description: *mut Description);
    fn shim_release(description: *mut Description);
    pub safe static shim_order_c: i64;
    pub safe static shim_distribute_none: i64;
    pub safe static shim_distribute_block: i64;
}

/// A communicator. Every method is collective.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Comm {
    handle: c_int,
    pub rank: u32,
    pub size: u32,
}

impl Comm {
    /// One process, which needs no MPI in order to agree with itself.
    pub const ALONE: Self = Self { handle: 0, rank: 0, size: 1 };

    pub fn max(self, value: u64) -> u64 {
        self.reduce(value, false)
    }

    pub fn sum(self, value: u64) -> u64 {
        self.reduce(value, true)
    }

    /// Whether all ranks have the same `value`.
    pub fn all_have(self, value: u64) -> bool {
        self.max(value) == !self.max(!value)
    }

    fn reduce(self, value: u64, adds: bool) -> u64 {
        // SAFETY: a communicator of more than one rank came from the shim.
        if self.size == 1 { value } else { unsafe { shim_reduce(self.handle, value, adds) } }
    }

    /// Every rank's value, in the order of the ranks.
    pub fn gather<T: Pod>(self, mine: T) -> Vec<T> {
        let mut all = vec![mine; self.size as usize];
        if self.size > 1 {
            let (from, into) = ((&raw const mine).cast(), all.as_mut_ptr().cast());
            // SAFETY: there is room for every rank's value, and any bytes make a `T`.
            unsafe { shim_gather(self.handle, from, size_of::<T>(), into) };
        }
        all
    }

    /// Fails on all ranks if it has on any, as it did on the lowest of those.
    pub fn agree<T>(self, result: Result<T>) -> Result<T> {
        let claim = |class: Class| u64::from(self.size - self.rank) << 8 | u64::from(class.0);
        let mine = result.as_ref().err().map_or(0, |error| claim(error.class));
        match self.max(mine) {
            first if first == mine => result,
            first => Err(Class(first as u8).quietly()),
        }
    }

    /// Gives all ranks the result of `work`, which only rank zero does.
    pub fn lead<T: Pod>(self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let mut value = self.agree(if self.rank == 0 { work() } else { Ok(T::zeroed()) })?;
        if self.size > 1 {
            // SAFETY: any bytes make a `T`.
            unsafe { shim_broadcast(self.handle, (&raw mut value).cast(), size_of::<T>()) };
        }
        Ok(value)
    }
}

/// A datatype that the application has passed, or a part of one.
#[repr(transparent)]
#[derive(Debug, Clone, Copy)]
pub struct Datatype(c_int);

/// How a datatype was made. `shim/core.h` has the same list.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(dead_code, reason = "the shim makes these")]
pub enum Constructor {
    Unknown,
    Predefined,
    /// A duplicate, or one that was resized.
    Same,
    Contiguous,
    Vector,
    ByteVector,
    Indexed,
    ByteIndexed,
    IndexedBlock,
    ByteIndexedBlock,
    Struct,
    Subarray,
    DistributedArray,
}

/// What MPI says of a datatype.
#[repr(C)]
pub struct Description {
    pub constructor: Constructor,
    pub size: i64,
    pub extent: i64,
    pub true_extent: i64,
    numbers: *const i64,
    number_count: usize,
    parts: *const Datatype,
    part_count: usize,
}

impl Datatype {
    pub fn describe(self) -> Description {
        let mut description = std::mem::MaybeUninit::uninit();
        // SAFETY: the shim fills in all of it.
        unsafe {
            shim_describe(self, description.as_mut_ptr());
            description.assume_init()
        }
    }
}

impl Description {
    /// The constructor's integer arguments, in the order in which it takes them.
    pub fn numbers(&self) -> &[i64] {
        // SAFETY: the shim's array is never null, and lasts until it is released.
        unsafe { std::slice::from_raw_parts(self.numbers, self.number_count) }
    }

    /// The constructor's datatypes, which last as long as this does.
    pub fn parts(&self) -> &[Datatype] {
        // SAFETY: as for the numbers.
        unsafe { std::slice::from_raw_parts(self.parts, self.part_count) }
    }
}

impl Drop for Description {
    fn drop(&mut self) {
        // SAFETY: it came from `shim_describe`, and is released once.
        unsafe { shim_release(self) }
    }
}
