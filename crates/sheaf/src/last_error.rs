//! The message of a thread's last call from C.

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};
use std::mem::ManuallyDrop;

use sheaf_core::SheafError;

thread_local! {
    /// It has no destructor, so that exit handlers can use it. A thread whose last call failed
    /// therefore leaks that one message.
    static LAST_ERROR: RefCell<ManuallyDrop<Option<CString>>> =
        const { RefCell::new(ManuallyDrop::new(None)) };
}

/// Keeps the message of `result`, and gives its status.
pub fn keep(result: Result<(), SheafError>) -> c_int {
    let message = result.as_ref().err().map(|error| error.message.replace('\0', ""));
    LAST_ERROR.with_borrow_mut(|last| **last = message.and_then(|text| CString::new(text).ok()));
    result.map_or_else(|error| error.status as c_int, |()| 0)
}

/// It lasts until this thread's next [`keep`].
pub fn message() -> *const c_char {
    LAST_ERROR.with_borrow(|last| Option::as_deref(last).unwrap_or(c"").as_ptr())
}
