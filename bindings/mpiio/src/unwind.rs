//! What a panic in the layer leads to. `c_function` calls this.
//!
//! Some functions have no way to give an error, and many programs ignore the errors of the others.
//! A write or its failure may have gone unrecorded, so this process then commits no file any more.

use std::ffi::c_int;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::error::Class;
use crate::mpi::note_reason;

static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

pub fn has_panicked() -> bool {
    HAS_PANICKED.load(Relaxed)
}

/// Runs the `body` of the C function `name`. After a panic it gives a [`Class`].
pub fn catch_in<T>(name: &str, body: impl FnOnce() -> T) -> Result<T, c_int> {
    sheaf::run_c_function(name, body).map_err(|cause| {
        HAS_PANICKED.store(true, Relaxed);
        let error = Class::INTERNAL.because(cause.message);
        error.print();
        note_reason(&error);
        error.class.0.into()
    })
}
