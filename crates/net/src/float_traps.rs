//! Sheaf's arithmetic never trips the floating-point traps that a model has set for its own.
//!
//! They are masked for good on the library's threads, and for the length of a call on the caller's.

#![allow(unsafe_code)]

use std::marker::PhantomData;

use libc::c_int;

/// Room for the `fenv_t` of any processor.
#[derive(Default)]
#[repr(C, align(16))]
struct Environment([u64; 8]);

#[link(name = "m")]
unsafe extern "C" {
    fn feholdexcept(before: &mut Environment) -> c_int;
    fn fesetenv(wanted: &Environment) -> c_int;
}

/// Masks this thread's traps. Dropping it puts back both the traps and the flags of exceptions.
#[must_use]
pub struct MaskedTraps {
    before: Environment,
    _of_this_thread: PhantomData<*const ()>,
}

impl MaskedTraps {
    /// Masks them from now on.
    pub fn begin() -> Self {
        let mut before = Environment::default();
        // SAFETY: There is room for what it stores.
        unsafe { feholdexcept(&mut before) };
        Self { before, _of_this_thread: PhantomData }
    }
}

impl Drop for MaskedTraps {
    fn drop(&mut self) {
        // SAFETY: This is what `feholdexcept` has stored, on this thread.
        unsafe { fesetenv(&self.before) };
    }
}
