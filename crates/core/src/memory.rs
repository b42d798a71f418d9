//! Allocating without aborting the process.
//!
//! Rust aborts when an ordinary allocation fails, and Sheaf runs inside other people's programs.
//! So what grows with a call's input is allocated through [`try_vec`], and the call fails instead.

mod plan;

use std::io;

use serde::{Deserialize, Serialize};

pub use self::plan::{MOST_SHARERS, MemoryPlan, most_in_packet};
use crate::{SheafError, Status};

/// A process could not get memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("cannot get {bytes} more bytes of memory; make smaller calls, or see `ulimit -v` and `-d`")]
pub struct NoMemory {
    /// How much it asked for.
    pub bytes: usize,
}

impl NoMemory {
    /// The error of a call, which says what the memory was for.
    pub fn needed_for(self, what: &str) -> SheafError {
        Status::NoMemory.because(format!("{what}: {self}"))
    }
}

impl From<NoMemory> for SheafError {
    fn from(error: NoMemory) -> Self {
        Status::NoMemory.because(error.to_string())
    }
}

impl From<NoMemory> for io::Error {
    fn from(error: NoMemory) -> Self {
        Self::new(io::ErrorKind::OutOfMemory, error)
    }
}

/// An empty vector that takes `count` items without growing.
pub fn try_vec<T>(count: usize) -> Result<Vec<T>, NoMemory> {
    let mut items = Vec::new();
    match items.try_reserve_exact(count) {
        Ok(()) => Ok(items),
        Err(_) => Err(NoMemory { bytes: count.saturating_mul(size_of::<T>()) }),
    }
}
