//! Converting arguments from C, and errors to C.

use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::Ordering::{Acquire, Release};

use sheaf_core::arrays::Element;
use sheaf_core::{SheafError, Status};
use sheaf_export::c_function;

use crate::device::{REFUSAL, is_on_device};
use crate::exiting::on_a_live_thread;
use crate::unwind::catch_panic;
use crate::{Job, last_error};

/// The body of a call, with the caller's pointers in it.
struct Body<F>(F);

// SAFETY: the pointers are valid on any thread, and the caller waits while another runs the body.
unsafe impl<F> Send for Body<F> {}

impl<F: FnOnce() -> Result<(), SheafError>> Body<F> {
    fn run(self) -> Result<(), SheafError> {
        self.0()
    }
}

/// Runs `body`, keeps its message for `sheaf_last_error`, and gives its status.
pub fn guarded(body: impl FnOnce() -> Result<(), SheafError>) -> c_int {
    let body = Body(body);
    last_error::keep(catch_panic(|| on_a_live_thread(move || body.run())))
}

/// As [`guarded`], for a call that needs the `job` to itself.
///
/// A signal's handler may call `exit` during another call, which then never ends. An exit handler
/// must neither wait for that, nor free the job under it.
pub unsafe fn exclusive(job: *mut Job, body: impl FnOnce() -> Result<(), SheafError>) -> c_int {
    // SAFETY: the header requires a job from `sheaf_join`, if anything. This field never changes.
    let is_in_call = (!job.is_null()).then(|| unsafe { (*job).is_in_call.clone() });
    let Some(is_in_call) = is_in_call else { return guarded(body) };
    if is_in_call.swap(true, Acquire) {
        let why = "the job is in another call, which a signal may have interrupted";
        return guarded(|| Err(Status::Invalid.because(why)));
    }
    let status = guarded(body);
    is_in_call.store(false, Release);
    status
}

pub unsafe fn the_job<'a>(job: *mut Job) -> Result<&'a mut Job, SheafError> {
    // SAFETY: the header requires a job from `sheaf_join`, used by one thread at a time.
    unsafe { job.as_mut() }.ok_or_else(|| Status::Invalid.because("the job is null"))
}

pub unsafe fn text<'a>(text: *const c_char, what: &str) -> Result<&'a str, String> {
    if text.is_null() {
        return Err(format!("its {what} is null"));
    }
    // SAFETY: the header requires a terminated string.
    unsafe { CStr::from_ptr(text) }.to_str().map_err(|_| format!("its {what} is not UTF-8"))
}

pub unsafe fn list<'a, T>(items: *const T, count: usize, what: &str) -> Result<&'a [T], String> {
    match count {
        0 => Ok(&[]),
        _ if items.is_null() => Err(format!("its list of {what} is null")),
        _ if count > isize::MAX as usize / size_of::<T>() => Err(format!("it has too many {what}")),
        _ if is_on_device(items.addr()) => Err(format!("its list of {what} {REFUSAL}")),
        // SAFETY: the header requires `count` items there.
        _ => Ok(unsafe { std::slice::from_raw_parts(items, count) }),
    }
}

/// The type of cells that has this number in the header.
pub fn element(number: c_int) -> Option<Element> {
    (1..).zip(Element::ALL).find_map(|(known, element)| (known == number).then_some(element))
}

/// The reverse of [`element`].
pub fn element_number(of: Element) -> c_int {
    (1..=c_int::from(u8::MAX)).find(|number| element(*number) == Some(of)).unwrap_or_default()
}

#[c_function(on_panic = c"an internal error in Sheaf".as_ptr())]
extern "C" fn sheaf_last_error() -> *const c_char {
    last_error::message()
}
