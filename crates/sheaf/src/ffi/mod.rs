//! The C interface. `include/sheaf.h` documents it, and states what the caller must see to.
//!
//! A bad argument on one rank must fail the call on all, so the rank still enters the collective
//! call, and reports the error there. No panic leaves this module.

#![allow(unsafe_code)]

mod arrays;
mod convert;
mod fortran;
mod maps;
mod metadata;
mod restart;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::hint::black_box;

use sheaf_core::memory::try_vec;
use sheaf_core::{Checkpoint, Outcome, Piece, Rank, SheafError, Status};
use sheaf_export::c_function;

use self::convert::{exclusive, guarded, list, text, the_job};
use crate::log::{log_error, log_to_stderr};
use crate::{CallArguments, Job, Settings};

/// Enough to read the settings and the keys, and then to say that there is no room for a thread.
const MEMORY_TO_REFUSE_A_JOIN: usize = 100 << 10;

const DESCRIPTIONS: [&CStr; 11] = [
    c"success",
    c"invalid argument or setting",
    c"no such checkpoint was committed",
    c"the checkpoint has been reclaimed",
    c"a rank died or did not arrive in time",
    c"too few servers or aggregators, or no catalog",
    c"no space left, or the quota is used up",
    c"damaged beyond what redundancy can rebuild",
    c"the number is not above the newest, or another job committed first",
    c"wrong or missing key, or no permission for the folder",
    c"no memory for a list of pieces or a buffer",
];

/// Makes a collective call with arguments from C. `arguments` is given the file's name.
unsafe fn collective<'a>(
    job: *mut Job,
    file: *const c_char,
    (pieces, count): (*const Piece, usize),
    buffer: *mut c_void,
    arguments: impl FnOnce(&'a str) -> Result<CallArguments<'a>, &'static str>,
) -> Outcome {
    // SAFETY: the header's requirements are passed on.
    let (job, file, pieces) =
        unsafe { (the_job(job)?, text(file, "file name"), list(pieces, count, "pieces")) };
    let convert = || Ok::<_, String>((arguments(file?)?, pieces?));
    let length = if buffer.is_null() { 0 } else { usize::MAX };
    let outcome = match convert() {
        // SAFETY: the header requires a buffer as long as the pieces, until the call returns.
        Ok((arguments, pieces)) => unsafe { job.call(arguments, pieces, buffer.cast(), length) },
        Err(why) => job.refuse(why),
    };
    log_error(job.rank(), &outcome);
    outcome
}

/// Joins with what `settings` gives, and stores the job at `job`.
unsafe fn join(
    job: *mut *mut Job,
    settings: impl FnOnce() -> Result<Settings, SheafError>,
) -> c_int {
    // A program that has only just fitted under its limit has no memory even for the logger, or
    // for a message.
    if black_box(try_vec::<u8>(MEMORY_TO_REFUSE_A_JOIN)).is_err() {
        // SAFETY: the header requires a place for the job, if anything.
        if let Some(place) = unsafe { job.as_mut() } {
            *place = std::ptr::null_mut();
        }
        return Status::NoMemory as c_int;
    }
    guarded(|| {
        log_to_stderr();
        // SAFETY: the header requires a place for the job, if anything.
        let place = unsafe { job.as_mut() }
            .ok_or_else(|| Status::Invalid.because("no place for the job"))?;
        *place = std::ptr::null_mut();
        let job = settings().and_then(|settings| Job::join_with(&settings));
        let job = job.inspect_err(|error| tracing::error!("cannot join: {error}"))?;
        *place = Box::into_raw(Box::new(job));
        Ok(())
    })
}

#[c_function]
unsafe extern "C" fn sheaf_join(job: *mut *mut Job) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { join(job, Settings::from_env) }
}

#[c_function]
unsafe extern "C" fn sheaf_join_as(
    name: *const c_char,
    rank: c_int,
    size: c_int,
    job: *mut *mut Job,
) -> c_int {
    let settings = || {
        let invalid = |why| Status::Invalid.because(format!("rank {rank} of {size}: {why}"));
        // SAFETY: the header requires a terminated string, if anything.
        let name = unsafe { text(name, "name") }.map_err(invalid)?;
        match (rank.try_into(), size.try_into()) {
            (Ok(rank), Ok(size)) => Settings::for_part(name, Rank(rank), size),
            _ => Err(invalid("neither may be negative".into())),
        }
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { join(job, settings) }
}

#[c_function]
unsafe extern "C" fn sheaf_write_all(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    file_size: u64,
    pieces: *const Piece,
    count: usize,
    buffer: *const c_void,
) -> c_int {
    let arguments = |file| {
        Ok(CallArguments::Save {
            file,
            number: Checkpoint(checkpoint),
            size: file_size,
            inherit: true,
        })
    };
    let call = || {
        // SAFETY: the header's requirements are passed on, and a save never writes to the buffer.
        unsafe { collective(job, file, (pieces, count), buffer.cast_mut(), arguments) }.map(drop)
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

#[c_function]
unsafe extern "C" fn sheaf_read_all(
    job: *mut Job,
    file: *const c_char,
    checkpoint: *mut u64,
    pieces: *const Piece,
    count: usize,
    buffer: *mut c_void,
) -> c_int {
    let call = || {
        // SAFETY: the header requires a number there, if anything.
        let checkpoint = unsafe { checkpoint.as_mut() };
        let wanted = checkpoint.as_deref().copied().ok_or("its checkpoint pointer is null");
        let arguments = |file| {
            wanted.map(|number| CallArguments::Load {
                file,
                number: (number > 0).then_some(Checkpoint(number)),
            })
        };
        // SAFETY: the header's requirements are passed on.
        let report = unsafe { collective(job, file, (pieces, count), buffer, arguments) }?;
        checkpoint.into_iter().for_each(|number| *number = report.checkpoint.0);
        Ok(())
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

#[c_function]
unsafe extern "C" fn sheaf_should_stop(job: *mut Job, flag: c_int, stop: *mut c_int) -> c_int {
    let call = || {
        // SAFETY: the header requires a place for the answer, if anything.
        let mut stop = unsafe { stop.as_mut() };
        // A program that ignores an error must not run on unsaved.
        stop.iter_mut().for_each(|stop| **stop = 1);
        // SAFETY: the header's requirements are passed on.
        let job = unsafe { the_job(job) }?;
        match stop {
            Some(stop) => job.should_stop(flag != 0).map(|answer| *stop = answer.into()),
            None => job.refuse_should_stop("its pointer for the answer is null").map(drop),
        }
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

#[c_function]
unsafe extern "C" fn sheaf_leave(job: *mut Job) -> c_int {
    let call = || {
        if !job.is_null() {
            // SAFETY: the header requires a job from `sheaf_join` that is not used again.
            unsafe { Box::from_raw(job) }.leave()?;
        }
        Ok(())
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

#[c_function(on_panic = -1)]
unsafe extern "C" fn sheaf_rank(job: *const Job) -> c_int {
    // SAFETY: the header requires a job from `sheaf_join`, if anything.
    unsafe { job.as_ref() }.map_or(-1, |job| job.rank().0 as c_int)
}

#[c_function(on_panic = -1)]
unsafe extern "C" fn sheaf_size(job: *const Job) -> c_int {
    // SAFETY: the header requires a job from `sheaf_join`, if anything.
    unsafe { job.as_ref() }.map_or(-1, |job| job.size() as c_int)
}

#[c_function(on_panic = c"unknown status".as_ptr())]
extern "C" fn sheaf_strerror(status: c_int) -> *const c_char {
    let known = usize::try_from(status).ok().and_then(|status| DESCRIPTIONS.get(status));
    known.unwrap_or(&c"unknown status").as_ptr()
}

#[c_function(on_panic = c"unknown".as_ptr())]
extern "C" fn sheaf_version() -> *const c_char {
    sheaf_version::TERMINATED.as_ptr().cast()
}
