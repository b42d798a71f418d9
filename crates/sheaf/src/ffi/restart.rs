//! Resuming, listing, inquiring, going back and pinning, for C.

use std::ffi::{CString, c_char, c_int, c_void};

use sheaf_core::summary::Request;
use sheaf_core::{Checkpoint, Piece, Report, SheafError};
use sheaf_export::c_function;

use super::arrays::{ArrayArguments, CArray};
use super::convert::{exclusive, guarded, list, text, the_job};
use super::metadata::copy_out;
use crate::blocks::invalid;
use crate::log::log_error;
use crate::{CallArguments, Job};

/// Makes the collective `call` with the `arguments` that this rank has converted, or else refuses it.
///
/// # Safety
/// As for [`exclusive`].
unsafe fn together<A>(
    job: *mut Job,
    arguments: impl FnOnce() -> Result<A, SheafError>,
    call: impl FnOnce(&mut Job, A) -> Result<(), SheafError>,
) -> c_int {
    let body = || {
        // SAFETY: the header's requirements are passed on.
        let job = unsafe { the_job(job) }?;
        let outcome = match arguments() {
            Ok(arguments) => call(job, arguments).map(|()| Report::default()),
            Err(error) => job.refuse_with(error),
        };
        log_error(job.rank(), &outcome);
        outcome.map(drop)
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, body) }
}

/// # Safety
/// `file` must be a terminated string, if anything.
unsafe fn file_name<'a>(file: *const c_char) -> Result<&'a str, SheafError> {
    // SAFETY: the requirement is passed on.
    unsafe { text(file, "file name") }.map_err(invalid)
}

/// # Safety
/// `pointer` must be valid for reading and writing, if it is not null.
unsafe fn place<'a, T>(pointer: *mut T, what: &str) -> Result<&'a mut T, SheafError> {
    // SAFETY: the requirement is passed on.
    unsafe { pointer.as_mut() }.ok_or_else(|| invalid(format!("its {what} pointer is null")))
}

#[c_function]
unsafe extern "C" fn sheaf_resume(
    job: *mut Job,
    file: *const c_char,
    checkpoint: *mut u64,
    arrays: *const CArray,
    count: usize,
) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe {
        let arguments =
            || Ok((ArrayArguments::new(file, arrays, count)?, place(checkpoint, "checkpoint")?));
        together(job, arguments, |job, (arguments, number)| {
            *number = job.resume(arguments.file, &mut arguments.views_to_fill())?.0;
            Ok(())
        })
    }
}

#[c_function]
unsafe extern "C" fn sheaf_resume_pieces(
    job: *mut Job,
    file: *const c_char,
    checkpoint: *mut u64,
    pieces: *const Piece,
    count: usize,
    buffer: *mut c_void,
) -> c_int {
    let length = if buffer.is_null() { 0 } else { usize::MAX };
    // SAFETY: the header's requirements are passed on, and it requires a buffer as long as the pieces.
    unsafe {
        let arguments = || {
            let pieces = list(pieces, count, "pieces").map_err(invalid)?;
            Ok((file_name(file)?, pieces, place(checkpoint, "checkpoint")?))
        };
        together(job, arguments, |job, (file, pieces, number)| {
            let resumed = job.resume_with(file, |job, found| {
                job.call(CallArguments::LoadPinned(found), pieces, buffer.cast(), length)
            });
            *number = resumed?.0;
            Ok(())
        })
    }
}

#[c_function]
unsafe extern "C" fn sheaf_checkpoints(
    job: *mut Job,
    file: *const c_char,
    numbers: *mut u64,
    count: *mut usize,
) -> c_int {
    // SAFETY: the header's requirements are passed on, and it requires room for `count` numbers.
    unsafe {
        let arguments = || Ok((file_name(file)?, place(count, "count")?));
        together(job, arguments, |job, (file, count)| {
            let store = |kept: &[Checkpoint]| {
                let kept = Vec::from_iter(kept.iter().map(|number| number.0));
                copy_out(&kept, numbers.cast(), count)
            };
            job.list(file, Request::List, store).map(drop)
        })
    }
}

/// # Safety
/// The header's requirements hold.
unsafe fn manage(job: *mut Job, file: *const c_char, request: Request) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { together(job, || file_name(file), |job, file| job.manage(file, request).map(drop)) }
}

#[c_function]
unsafe extern "C" fn sheaf_go_back(job: *mut Job, file: *const c_char, checkpoint: u64) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { manage(job, file, Request::GoBack(Checkpoint(checkpoint))) }
}

#[c_function]
unsafe extern "C" fn sheaf_pin(job: *mut Job, file: *const c_char, checkpoint: u64) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { manage(job, file, Request::Pin(Checkpoint(checkpoint))) }
}

#[c_function]
unsafe extern "C" fn sheaf_unpin(job: *mut Job, file: *const c_char, checkpoint: u64) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { manage(job, file, Request::Unpin(Checkpoint(checkpoint))) }
}

#[c_function]
unsafe extern "C" fn sheaf_find(
    job: *mut Job,
    file: *const c_char,
    checkpoint: *mut u64,
    arrays: *mut usize,
) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe {
        let arguments = || Ok((file_name(file)?, place(checkpoint, "checkpoint")?));
        together(job, arguments, |job, (file, number)| {
            job.found = None;
            let found = job.pin(file, (*number > 0).then_some(Checkpoint(*number)))?;
            // No array's name has a control character.
            let named = found.arrays.iter().map(|(array, _)| {
                (CString::new(array.name.as_str()).unwrap_or_default(), array.clone())
            });
            let count = job.found.insert(named.collect()).len();
            *number = found.number.0;
            arrays.as_mut().into_iter().for_each(|arrays| *arrays = count);
            Ok(())
        })
    }
}

#[c_function]
unsafe extern "C" fn sheaf_inquire(job: *mut Job, index: usize, array: *mut CArray) -> c_int {
    // SAFETY: the header's requirements are passed on, and it requires room for an array.
    guarded(|| unsafe {
        let found = the_job(job)?.found.as_ref();
        let found =
            found.ok_or_else(|| invalid("no sheaf_find has succeeded, or the last one failed"))?;
        let absent = || {
            invalid(format!("the checkpoint has {} arrays, so none has index {index}", found.len()))
        };
        let (name, stored) = found.get(index).ok_or_else(absent)?;
        if array.is_null() {
            return Err(invalid("the array is null"));
        }
        array.write(CArray::whole(name, stored));
        Ok(())
    })
}
