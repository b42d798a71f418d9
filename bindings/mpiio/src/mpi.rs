//! The little that this crate asks of MPI, by way of `shim/support.c`.
//!
//! Handles are Fortran's, which are integers in every MPI. Nothing here fails: the communicators
//! are the shim's own duplicates, on which an error ends the job.

#![allow(unsafe_code)]

mod collectives;

use std::ffi::c_int;

pub use self::collectives::{CommCopy, MpiComm, StartedMax};
use crate::error::Error;

unsafe extern "C" {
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
    /// There was no memory for its arguments.
    TooLarge,
}

/// The message for [`Constructor::TooLarge`].
pub const TOO_LARGE: &str = "there is no memory for the blocks of a datatype";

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
    /// Whether it is `MPI_LB`, and whether it is `MPI_UB`.
    pub marks_bounds: [bool; 2],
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
