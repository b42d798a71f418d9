//! What tells one build of Sheaf from another.
//!
//! It changes with every commit. So only the crates at the very top depend on this one: the command,
//! the C library and the bindings.

#![allow(unsafe_code)]

use std::ffi::c_char;

use sheaf_export::c_function;

/// The release, the commit if that is known, and a digest of the sources: `0.3.0+5ba9d2ef.3fa1c2d4`.
pub const VERSION: &str = env!("VERSION_OF_BUILD");

mod unwind {
    pub use sheaf::run_c_function as catch_in;
}

#[c_function(on_panic = c"unknown".as_ptr())]
extern "C" fn sheaf_version() -> *const c_char {
    concat!(env!("VERSION_OF_BUILD"), "\0").as_ptr().cast()
}
