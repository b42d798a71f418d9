//! The little that this crate asks of MPI, by way of `shim/support.c`.
//!
//! Handles are Fortran's, which are integers in every MPI. Nothing here fails: the communicators
//! are the shim's own duplicates, on which an error ends the job.

#![allow(unsafe_code)]

mod messages;

use std::ffi::{c_int, c_void};

use bytemuck::Pod;

use crate::background::exchange;
use crate::error::{Class, Error, Result};
use crate::hub::{HubRequest, number};

unsafe extern "C" {
    fn shim_reduce(comm: c_int, value: u64, adds: bool) -> u64;
    fn shim_broadcast(comm: c_int, bytes: *mut c_void, length: usize);
    fn shim_gather(comm: c_int, mine: *const c_void, length: usize, all: *mut c_void);
    fn shim_max_each(comm: c_int, values: *mut u64, count: usize);
    fn shim_gather_bytes(
        comm: c_int,
        mine: *const u8,
        lengths: *const u32,
        all: *mut u8,
        to_all: bool,
    );
    fn shim_describe(datatype: Datatype, description: *mut Description);
    fn shim_release(description: *mut Description);
    fn shim_note_reason(outcome: c_int, text: *const u8, length: usize);
    pub safe static shim_order_c: i64;
    pub safe static shim_distribute_none: i64;
    pub safe static shim_distribute_block: i64;
}

/// Keeps an error's message for `MPI_Error_string`.
pub fn note_reason(error: &Error) {
    let text = error.message.as_deref().unwrap_or_default();
    // SAFETY: the shim copies no more than that length.
    unsafe { shim_note_reason(error.class.0.into(), text.as_ptr(), text.len()) }
}

/// A communicator. Every method is collective.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Comm {
    handle: c_int,
    pub rank: u32,
    pub size: u32,
    /// Whether it is used by a thread that may not call MPI, and must agree through the hub.
    is_without_mpi: bool,
}

impl Comm {
    /// One process, which needs no MPI in order to agree with itself.
    pub const ALONE: Self = Self { handle: 0, rank: 0, size: 1, is_without_mpi: false };

    /// The same ranks, as their [background](crate::background) threads.
    pub fn without_mpi(self) -> Self {
        Self { is_without_mpi: true, ..self }
    }

    pub fn max(self, value: u64) -> u64 {
        self.reduce(value, false)
    }

    pub fn sum(self, value: u64) -> u64 {
        self.reduce(value, true)
    }

    /// Whether all ranks have the same `value`. `!max(!value)` is the minimum.
    pub fn all_have(self, value: u64) -> bool {
        self.max(value) == !self.max(!value)
    }

    fn reduce(self, value: u64, adds: bool) -> u64 {
        if self.is_without_mpi {
            let request = if adds { HubRequest::Sum } else { HubRequest::Max };
            return number(&exchange(request, &value.to_le_bytes()));
        }
        // SAFETY: a communicator of more than one rank came from the shim.
        if self.size == 1 { value } else { unsafe { shim_reduce(self.handle, value, adds) } }
    }

    /// Every rank's value, in the order of the ranks.
    pub fn gather<T: Pod>(self, mine: T) -> Vec<T> {
        let mut all = vec![mine; self.size as usize];
        if self.is_without_mpi {
            let joined = exchange(HubRequest::Join, bytemuck::bytes_of(&mine));
            bytemuck::cast_slice_mut(&mut all).copy_from_slice(&joined);
        } else if self.size > 1 {
            let (from, into) = ((&raw const mine).cast(), all.as_mut_ptr().cast());
            // SAFETY: there is room for every rank's value, and any bytes make a `T`.
            unsafe { shim_gather(self.handle, from, size_of::<T>(), into) };
        }
        all
    }

    /// The largest of all ranks' values, for each of several.
    pub fn max_each<const N: usize>(self, mut values: [u64; N]) -> [u64; N] {
        if self.is_without_mpi {
            return values.map(|value| self.max(value));
        }
        if self.size > 1 {
            // SAFETY: there are that many values.
            unsafe { shim_max_each(self.handle, values.as_mut_ptr(), N) };
        }
        values
    }

    /// Every rank's bytes, in the order of the ranks. Unless they go `to_all`, only rank zero gets
    /// any.
    pub fn gather_bytes(self, mine: &[u8], to_all: bool) -> Vec<Vec<u8>> {
        if self.size == 1 {
            return vec![mine.to_vec()];
        }
        let lengths = self.gather(mine.len() as u32);
        let received = if to_all || self.rank == 0 { &lengths[..] } else { &[] };
        let mut all = vec![0; received.iter().map(|length| *length as usize).sum()];
        if self.is_without_mpi {
            all = exchange(HubRequest::Join, mine);
        } else {
            let (from, into) = (mine.as_ptr(), all.as_mut_ptr());
            // SAFETY: there is a length for each rank, and room for all the bytes where they go.
            unsafe { shim_gather_bytes(self.handle, from, lengths.as_ptr(), into, to_all) };
        }
        let mut rest = &all[..];
        received
            .iter()
            .filter_map(|length| Some(rest.split_off(..*length as usize)?.to_vec()))
            .collect()
    }

    /// As [`Self::lead`], for any number of bytes.
    pub fn lead_with_bytes(self, work: impl FnOnce() -> Result<Vec<u8>>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let length = self.lead(|| work().map(|made| bytes = made).map(|()| bytes.len()))?;
        if self.is_without_mpi {
            return Ok(exchange(HubRequest::Join, &bytes));
        }
        bytes.resize(length, 0);
        if self.size > 1 {
            // SAFETY: every rank has room for that many.
            unsafe { shim_broadcast(self.handle, bytes.as_mut_ptr().cast(), length) };
        }
        Ok(bytes)
    }

    /// Makes all ranks fail if `result` is an error on any. All get the error class of the lowest
    /// rank that failed, and only that rank keeps the message, so that it is printed once.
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
        let value = self.agree(if self.rank == 0 { work() } else { Ok(T::zeroed()) })?;
        Ok(self.broadcast(value))
    }

    /// Gives all ranks the value of rank zero.
    pub fn broadcast<T: Pod>(self, mut value: T) -> T {
        if self.is_without_mpi {
            let mine = if self.rank == 0 { bytemuck::bytes_of(&value) } else { &[] };
            value = bytemuck::pod_read_unaligned(&exchange(HubRequest::Join, mine));
        } else if self.size > 1 {
            // SAFETY: any bytes make a `T`.
            unsafe { shim_broadcast(self.handle, (&raw mut value).cast(), size_of::<T>()) };
        }
        value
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
    Duplicate,
    Resized,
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

/// How a number in memory differs from one in `external32`, besides the order of its bytes.
#[repr(u8)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(dead_code, reason = "the shim makes these")]
pub enum Encoding {
    Plain,
    /// An integer whose sign must be extended.
    Signed,
    X87,
    Unknown,
}

/// A number, and how many bytes it has in memory and in `external32`.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Number {
    pub encoding: Encoding,
    pub native: u8,
    pub external: u8,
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
    /// The numbers that a predefined type consists of. The second is empty, unless the type is
    /// complex or a pair.
    pub fields: [Number; 2],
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
