//! The C interface. `include/sheaf.h` documents it, and states what the caller must see to.
//!
//! A bad argument on one rank must fail the call on all, so it is carried into the collective
//! call rather than returned at once. No panic leaves this file.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};

use sheaf_core::{Checkpoint, Failure, Outcome, Piece, Rank, Status};
use sheaf_net::os::start_lean;
use tracing::level_filters::LevelFilter;

use crate::{Job, Request};

const DESCRIPTIONS: [&CStr; 10] = [
    c"success",
    c"invalid argument or setting",
    c"no such checkpoint was committed",
    c"the checkpoint has been reclaimed",
    c"a rank died or did not arrive in time",
    c"too few servers or aggregators, or no catalog",
    c"no space left on the servers",
    c"damaged beyond what redundancy can mend",
    c"the number is not above the newest, or another job committed first",
    c"wrong or missing key",
];

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Runs `body`, keeps its message for `sheaf_last_error`, and gives its status.
fn guarded(body: impl FnOnce() -> Result<(), Failure>) -> c_int {
    let broken =
        |_| Err(Status::PeerLost.because("an internal error in Sheaf; see standard error"));
    let result = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(broken);
    let message =
        result.as_ref().err().map_or(String::new(), |failure| failure.message.replace('\0', ""));
    LAST_ERROR.try_with(|last| last.replace(CString::new(message).unwrap_or_default())).ok();
    result.map_or_else(|failure| failure.status as c_int, |()| 0)
}

/// A C program has no subscriber of its own, and must still be told why a rank is waiting.
fn log_to_stderr() {
    let level = std::env::var("SHEAF_LOG").ok().and_then(|level| level.parse().ok());
    let subscriber =
        tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false);
    subscriber.with_max_level(level.unwrap_or(LevelFilter::WARN)).try_init().ok();
}

/// Makes a collective call with arguments from C. `request` is given the file's name.
unsafe fn collective<'a>(
    job: *mut Job,
    file: *const c_char,
    (pieces, count): (*const Piece, usize),
    buffer: *mut c_void,
    request: impl FnOnce(&'a str) -> Result<Request<'a>, &'static str>,
) -> Outcome {
    // SAFETY: the header requires a job from `sheaf_join`, used by one thread at a time.
    let job = unsafe { job.as_mut() }.ok_or_else(|| Status::Invalid.because("the job is null"))?;
    let arguments = || {
        let pieces = match count {
            0 => &[],
            _ if pieces.is_null() => return Err("its list of pieces is null"),
            _ if count > isize::MAX as usize / size_of::<Piece>() => {
                return Err("it has too many pieces");
            }
            // SAFETY: the header requires `count` pieces there.
            _ => unsafe { std::slice::from_raw_parts(pieces, count) },
        };
        // SAFETY: the header requires a terminated string, if anything.
        let file = (!file.is_null())
            .then(|| unsafe { CStr::from_ptr(file) })
            .ok_or("its file name is null")?;
        Ok((request(file.to_str().or(Err("its file name is not UTF-8"))?)?, pieces))
    };
    let length = if buffer.is_null() { 0 } else { usize::MAX };
    let outcome = match arguments() {
        // SAFETY: the header requires a buffer as long as the pieces, until the call returns.
        Ok((request, pieces)) => unsafe { job.call(request, pieces, buffer.cast(), length) },
        Err(why) => job.refuse(why),
    };
    // Every rank has the same message, and finding no checkpoint is how a first run begins.
    let is_news =
        |failure: &&Failure| job.rank() == Rank(0) && failure.status != Status::NotCommitted;
    outcome.as_ref().err().filter(is_news).inspect(|failure| tracing::error!("{failure}"));
    outcome
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sheaf_join(job: *mut *mut Job) -> c_int {
    guarded(|| {
        log_to_stderr();
        // SAFETY: the header requires a place for the job, if anything.
        let place = unsafe { job.as_mut() }
            .ok_or_else(|| Status::Invalid.because("no place for the job"))?;
        *place = std::ptr::null_mut();
        let job = start_lean(Job::join)
            .inspect_err(|failure| tracing::error!("cannot join: {failure}"))?;
        *place = Box::into_raw(Box::new(job));
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sheaf_write_all(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    file_size: u64,
    pieces: *const Piece,
    count: usize,
    buffer: *const c_void,
) -> c_int {
    let request = |file| {
        Ok(Request::Save { file, number: Checkpoint(checkpoint), size: file_size, inherit: true })
    };
    guarded(|| {
        // SAFETY: the header's requirements are passed on, and a save never writes to the buffer.
        unsafe { collective(job, file, (pieces, count), buffer.cast_mut(), request) }.map(drop)
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sheaf_read_all(
    job: *mut Job,
    file: *const c_char,
    checkpoint: *mut u64,
    pieces: *const Piece,
    count: usize,
    buffer: *mut c_void,
) -> c_int {
    guarded(|| {
        // SAFETY: the header requires a number there, if anything.
        let checkpoint = unsafe { checkpoint.as_mut() };
        let wanted = checkpoint.as_deref().copied().ok_or("its checkpoint pointer is null");
        let request = |file| {
            wanted.map(|number| Request::Load {
                file,
                number: (number > 0).then_some(Checkpoint(number)),
            })
        };
        // SAFETY: the header's requirements are passed on.
        let report = unsafe { collective(job, file, (pieces, count), buffer, request) }?;
        checkpoint.into_iter().for_each(|number| *number = report.checkpoint.0);
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sheaf_leave(job: *mut Job) -> c_int {
    guarded(|| {
        if !job.is_null() {
            // SAFETY: the header requires a job from `sheaf_join` that is not used again.
            unsafe { Box::from_raw(job) }.leave();
        }
        Ok(())
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sheaf_rank(job: *const Job) -> c_int {
    // SAFETY: the header requires a job from `sheaf_join`, if anything.
    unsafe { job.as_ref() }.map_or(-1, |job| job.rank().0 as c_int)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sheaf_size(job: *const Job) -> c_int {
    // SAFETY: the header requires a job from `sheaf_join`, if anything.
    unsafe { job.as_ref() }.map_or(-1, |job| job.size() as c_int)
}

#[unsafe(no_mangle)]
extern "C" fn sheaf_strerror(status: c_int) -> *const c_char {
    let known = usize::try_from(status).ok().and_then(|status| DESCRIPTIONS.get(status));
    known.unwrap_or(&c"unknown status").as_ptr()
}

#[unsafe(no_mangle)]
extern "C" fn sheaf_last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}
