//! Keeping a panic inside the library, which must never abort the program that it runs in.

use std::ffi::c_int;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use sheaf_core::{SheafError, Status};

use crate::last_error;

/// The status is one that is final for the job, because this rank may no longer be in step with
/// the others.
fn internal_error(place: &str) -> SheafError {
    Status::PeerLost.because(format!(
        "an internal error in {place}, which standard error describes. Restart the job, and please \
         report this"
    ))
}

/// Runs `work`, and turns a panic into an error.
pub fn catch_panic<T>(work: impl FnOnce() -> Result<T, SheafError>) -> Result<T, SheafError> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(internal_error("Sheaf")))
}

/// Runs the `body` of the C function `name`.
///
/// # Errors
/// If it panics. In a debug build, so does the function that `SHEAF_TEST_PANIC_IN` names.
pub fn run_c_function<T>(name: &str, body: impl FnOnce() -> T) -> Result<T, SheafError> {
    static DOOMED: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("SHEAF_TEST_PANIC_IN").ok());
    let run = || {
        debug_assert_ne!(DOOMED.as_deref(), Some(name), "a test has asked for this panic");
        body()
    };
    catch_unwind(AssertUnwindSafe(run)).map_err(|_| internal_error(name))
}

/// What `c_function` calls in this crate.
pub fn catch_in<T>(name: &str, body: impl FnOnce() -> T) -> Result<T, c_int> {
    run_c_function(name, body).map_err(|error| last_error::keep(Err(error)))
}
