//! Keeping a panic inside the library, which must never abort the program that it runs in.

use std::panic::{AssertUnwindSafe, catch_unwind};

use sheaf_core::{SheafError, Status};

/// Runs `work`, and turns a panic into an error. The status is one that is final for the job,
/// because this rank may no longer be in step with the others.
pub fn catch_panic<T>(work: impl FnOnce() -> Result<T, SheafError>) -> Result<T, SheafError> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| {
        Err(Status::PeerLost.because("an internal error in Sheaf; see standard error"))
    })
}
