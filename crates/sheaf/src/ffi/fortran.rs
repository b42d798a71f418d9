//! What the Fortran module cannot do in Fortran. `include/sheaf.h` does not declare these, and
//! `bindings/fortran/sheaf.f90` is their only caller.
//!
//! Only `sheaf_fortran_fail` and `sheaf_fortran_refuse` change what `sheaf_last_error` gives.

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Release};

use parking_lot::Mutex;
use sheaf_core::arrays::{Contents, Element, Order};
use sheaf_core::comm::Failure;
use sheaf_core::{SheafError, Status};
use sheaf_export::c_function;
use sheaf_net::{ensure_room, is_static};

use super::arrays::CArray;
use super::convert::{exclusive, guarded, text, the_job};
use crate::Job;
use crate::cells::{Cells, MOST_AXES, find_sharing};
use crate::copies::{Deliver, Delivery};
use crate::destinations::filled_cells;
use crate::device::is_on_device;
use crate::unwind::catch_panic;

/// The start of a `CFI_cdesc_t`. The standard leaves the rest of it to each compiler.
#[repr(C)]
struct Descriptor {
    base_address: *mut c_void,
    element_length: usize,
}

/// `CFI_address`, from the library of the compiler that has made the descriptor.
type AddressOf = unsafe extern "C" fn(*const Descriptor, subscripts: *const isize) -> *mut c_void;

/// Runs `work`, unless there is no job or it is within another call. The call that follows reports that.
unsafe fn with_job<T>(job: *mut Job, work: impl FnOnce(&mut Job) -> T) -> Option<T> {
    // SAFETY: the module gives a job from `sheaf_join`, if anything. This field never changes.
    let is_in_call = (!job.is_null()).then(|| unsafe { (*job).is_in_call.clone() })?;
    if is_in_call.swap(true, Acquire) {
        return None;
    }
    // SAFETY: no other call has the job.
    let result = catch_panic(|| Ok(work(unsafe { &mut *job }))).ok();
    is_in_call.store(false, Release);
    result
}

/// The error that has this status in the header.
unsafe fn error(status: c_int, why: *const c_char) -> SheafError {
    let status = SheafError::from_code(status as u8).status;
    // SAFETY: the module gives a terminated string.
    status.because(unsafe { text(why, "error") }.unwrap_or_default())
}

/// Completes `cells`, which has the axes and the extents of `data`. Gives 1 if they are contiguous.
///
/// Each stride is the distance between two cells, as the compiler's own library finds them.
#[c_function(on_panic = 0)]
unsafe extern "C" fn sheaf_fortran_locate(
    descriptor: *const Descriptor,
    address_of: AddressOf,
    cells: &mut Cells,
) -> c_int {
    // SAFETY: the compiler passes a descriptor.
    let data = unsafe { &*descriptor };
    cells.first = data.base_address.expose_provenance();
    cells.width = data.element_length;
    if cells.extents[..cells.axes].contains(&0) {
        return 1;
    }
    let mut subscripts = [0; MOST_AXES];
    for axis in (0..cells.axes).filter(|axis| cells.extents[*axis] > 1) {
        // SAFETY: the dummy argument is no pointer, so its subscripts count from 0.
        let [first, second] = [0, 1].map(|subscript| unsafe {
            subscripts[axis] = subscript;
            address_of(descriptor, subscripts.as_ptr()).addr()
        });
        subscripts[axis] = 0;
        cells.strides[axis] = second.wrapping_sub(first).cast_signed();
    }
    cells.are_contiguous().into()
}

#[c_function(on_panic = 0)]
extern "C" fn sheaf_fortran_is_static(address: usize) -> c_int {
    is_static(address).into()
}

/// Gives 1 if `cells` can be packed and unpacked, which those on a device cannot.
#[c_function(on_panic = 0)]
extern "C" fn sheaf_fortran_reach(cells: &Cells) -> c_int {
    (cells.is_empty() || !is_on_device(cells.first)).into()
}

/// Takes part in a collective call, and makes it fail on all ranks.
#[c_function]
unsafe extern "C" fn sheaf_fortran_refuse(job: *mut Job, why: *const c_char) -> c_int {
    // SAFETY: the module gives a job from `sheaf_join`, if anything, and a terminated string.
    unsafe {
        exclusive(job, || the_job(job)?.refuse(text(why, "error").unwrap_or_default()).map(drop))
    }
}

/// Copies the first `bytes` of `cells` to `packed`.
#[c_function]
unsafe extern "C" fn sheaf_fortran_pack(cells: &Cells, packed: *mut u8, bytes: usize) {
    if bytes > 0 {
        // SAFETY: the module names a variable that is alive, and has room for `bytes`.
        unsafe { cells.pack(std::slice::from_raw_parts_mut(packed, bytes)) };
    }
}

/// Copies `bytes` from `packed` to `cells`. Gives 1 if that has changed any.
#[c_function(on_panic = 1)]
unsafe extern "C" fn sheaf_fortran_unpack(cells: &Cells, packed: *mut u8, bytes: usize) -> c_int {
    // SAFETY: as for packing.
    let unpack = || unsafe { cells.unpack(std::slice::from_raw_parts_mut(packed, bytes)) };
    (bytes > 0 && unpack()).into()
}

/// As `sheaf_fortran_unpack`, from the `copy` of a block with a map, whose padding is left alone.
#[c_function(on_panic = 1)]
unsafe extern "C" fn sheaf_fortran_unpack_mapped(
    cells: &Cells,
    block: &CArray,
    copy: *mut u8,
) -> c_int {
    // SAFETY: the block is one that the call in progress has loaded.
    let Ok(block) = (unsafe { block.block() }) else { return 1 };
    let packed_width = if cells.truth == 0 { cells.width } else { 1 };
    let mut has_changed = false;
    for filled in filled_cells(&block, copy.expose_provenance()) {
        for (start, length) in filled.stretches() {
            let offset = start - copy.addr();
            let mut part =
                Cells { first: cells.first + offset / packed_width * cells.width, ..*cells };
            part.extents[0] = length / packed_width;
            // SAFETY: the variable is alive, and has its cells in a row, as the copy has.
            has_changed |=
                unsafe { part.unpack(std::slice::from_raw_parts_mut(copy.add(offset), length)) };
        }
    }
    has_changed.into()
}

/// A lasting copy of the name of a dimension. A model has few such names, and may lend thousands of variables on
/// its stack, which would have to leave room for eight of the longest.
#[c_function(on_panic = ptr::null())]
unsafe extern "C" fn sheaf_fortran_keep_name(name: *const c_char) -> *const c_char {
    static NAMES: Mutex<BTreeSet<CString>> = Mutex::new(BTreeSet::new());
    // SAFETY: the module gives a terminated string.
    let name = unsafe { CStr::from_ptr(name) };
    let mut names = NAMES.lock();
    if !names.contains(name) {
        names.insert(name.to_owned());
    }
    names.get(name).map_or(ptr::null(), |kept| kept.as_ptr())
}

/// Which axis of the loaded `array` this `axis` is, if the length of its texts is not counted. It may be -1, for none.
#[c_function(on_panic = -1)]
unsafe extern "C" fn sheaf_fortran_stored_axis(
    job: *mut Job,
    array: *const c_char,
    axis: c_int,
) -> c_int {
    // SAFETY: the module gives a job from `sheaf_join`, if anything, and a terminated string.
    let (Ok(job), Ok(name)) = (unsafe { (the_job(job), text(array, "array name")) }) else {
        return axis;
    };
    let mut arrays = job.loaded.iter().flat_map(Contents::iter).map(|(array, _)| array);
    match arrays.find(|array| array.name == name).filter(|array| array.element == Element::Char) {
        None => axis,
        Some(texts) if axis < 0 || axis as usize + 1 >= texts.shape.len() => -1,
        Some(texts) => axis + c_int::from(texts.order == Order::Fortran),
    }
}

/// Stores in `pair` the places, from 1, of two of `all` that share memory although one `needs_own`, or
/// zeros. Gives a status.
#[c_function]
unsafe extern "C" fn sheaf_fortran_find_sharing(
    all: *const Cells,
    needs_own: *const c_int,
    count: usize,
    pair: &mut [usize; 2],
) -> c_int {
    if ensure_room(count.saturating_mul(2 * size_of::<Cells>())).is_err() {
        return Status::NoMemory as c_int;
    }
    // SAFETY: the module gives two lists of `count`, which is not 0.
    let (all, needs_own) = unsafe {
        (std::slice::from_raw_parts(all, count), std::slice::from_raw_parts(needs_own, count))
    };
    let found = find_sharing(all, |at| needs_own[at] != 0);
    *pair = found.map_or([0; 2], |found| found.map(|at| at + 1));
    0
}

/// Begins a save or a load that may make copies. Waits for the save that is reading the last ones.
#[c_function]
unsafe extern "C" fn sheaf_fortran_begin_call(job: *mut Job) {
    // SAFETY: the module's promise is passed on.
    unsafe { with_job(job, |job| job.background.begin_copying()) };
}

/// Room for a copy, which lasts until the call has ended. Null if there is no memory or no job.
#[c_function(on_panic = ptr::null_mut())]
unsafe extern "C" fn sheaf_fortran_reserve(job: *mut Job, bytes: usize) -> *mut u8 {
    // SAFETY: the module's promise is passed on.
    let room = unsafe { with_job(job, |job| job.background.copies.reserve(bytes).ok()) };
    room.flatten().unwrap_or(ptr::null_mut())
}

/// Has this call's load run `deliver` once all its blocks are filled.
#[c_function]
unsafe extern "C" fn sheaf_fortran_deliver_by(
    job: *mut Job,
    deliver: Deliver,
    context: *mut c_void,
) {
    // SAFETY: the module's promise is passed on, and it keeps `context` until the call has ended.
    unsafe { with_job(job, |job| job.delivery = Some(Delivery::new(deliver, context))) };
}

/// Ends what `sheaf_fortran_begin_call` began. The copies are freed, unless a save `has_begun` on them.
#[c_function]
unsafe extern "C" fn sheaf_fortran_end_call(job: *mut Job, has_begun: c_int) {
    let end = |job: &mut Job| {
        job.delivery = None;
        job.background.end_copying(has_begun != 0);
    };
    // SAFETY: the module's promise is passed on.
    unsafe { with_job(job, end) };
}

/// Gives back the failure that a begin has returned, for a caller that did not ask for its status.
/// The next begin or the leave then returns it.
#[c_function]
unsafe extern "C" fn sheaf_fortran_keep_failure(job: *mut Job, status: c_int, why: *const c_char) {
    // SAFETY: the module's promises are passed on.
    unsafe { with_job(job, |job| job.background.unheard.push_front(error(status, why))) };
}

/// Returns `status`, and has `sheaf_last_error` give `why`.
#[c_function]
unsafe extern "C" fn sheaf_fortran_fail(status: c_int, why: *const c_char) -> c_int {
    // SAFETY: the module's promise is passed on.
    guarded(|| Err(unsafe { error(status, why) }))
}
