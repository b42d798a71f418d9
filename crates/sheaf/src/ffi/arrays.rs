//! Arrays and saves in the background, for C.
//!
//! [`CArray`] has the layout of the header's `sheaf_array`, and must be changed with it.

use std::ffi::{CStr, c_char, c_int, c_void};

use sheaf_core::arrays::{Array, Block, MAX_AXES, Order};
use sheaf_core::table::MAX_BUFFER;
use sheaf_core::{Checkpoint, Piece, SheafError, Status};
use sheaf_export::c_function;

use super::convert::{element, element_number, exclusive, guarded, list, text, the_job};
use super::metadata::{CMetadata, copy_metadata};
use crate::blocks::{ensure_room_for_blocks, invalid};
use crate::log::log_error;
use crate::{Buffers, Job, Saving, View, ViewMut};

/// The Fortran module adds this to the type of a block that [may be longer](Block::maybe_longer).
const MAY_BE_LONGER: c_int = 1 << 30;

/// `sheaf_array`.
#[repr(C)]
pub(super) struct CArray {
    name: *const c_char,
    data: *mut c_void,
    element: c_int,
    order: c_int,
    axes: c_int,
    replicated: c_int,
    shape: [u64; MAX_AXES],
    start: [u64; MAX_AXES],
    count: [u64; MAX_AXES],
    halo_before: [u64; MAX_AXES],
    halo_after: [u64; MAX_AXES],
    refusal: *const c_char,
}

impl CArray {
    /// The block that is all of `array`, without any memory.
    pub(super) fn whole(name: &CStr, array: &Array) -> Self {
        let mut shape = [0; MAX_AXES];
        shape.iter_mut().zip(&array.shape).for_each(|(length, stored)| *length = *stored);
        Self {
            name: name.as_ptr(),
            data: std::ptr::null_mut(),
            element: element_number(array.element),
            order: (array.order == Order::Fortran).into(),
            axes: array.shape.len() as c_int,
            replicated: 0,
            shape,
            start: [0; MAX_AXES],
            count: shape,
            halo_before: [0; MAX_AXES],
            halo_after: [0; MAX_AXES],
            refusal: std::ptr::null(),
        }
    }

    /// The status of a call that it spoils.
    fn failure(&self) -> Status {
        let lacks_memory = !self.refusal.is_null() && self.element == -(Status::NoMemory as c_int);
        if lacks_memory { Status::NoMemory } else { Status::Invalid }
    }

    pub(super) unsafe fn block(&self) -> Result<Block, String> {
        // SAFETY: the header requires a terminated string, if anything.
        let name = unsafe { text(self.name, "array name") }?;
        if !self.refusal.is_null() {
            // SAFETY: as for the name.
            let why = unsafe { text(self.refusal, "refusal") }?;
            return Err(format!("its array {name} {why}"));
        }
        let unknown = |what, value| format!("its array {name} cannot have {what} {value}");
        let element =
            element(self.element & !MAY_BE_LONGER).ok_or_else(|| unknown("type", self.element))?;
        let order = [Order::C, Order::Fortran].get(self.order as usize);
        let order = *order.ok_or_else(|| unknown("order", self.order))?;
        let shape = self.shape.get(..self.axes as usize);
        let shape = shape.ok_or_else(|| unknown("a count of axes of", self.axes))?;
        let axes = shape.len();
        let block = Block::whole(name, element, order, shape)
            .maybe_longer(self.element & MAY_BE_LONGER != 0)
            .halo(&self.halo_before[..axes], &self.halo_after[..axes]);
        if self.replicated != 0 || axes == 0 {
            return Ok(block);
        }
        let (start, count) = (&self.start[..axes], &self.count[..axes]);
        super::maps::mapped(&block, start, count).unwrap_or_else(|| Ok(block.part(start, count)))
    }
}

/// The arguments that every call on arrays has.
pub(super) struct ArrayArguments<'a> {
    pub file: &'a str,
    blocks: Vec<(Block, *mut c_void)>,
}

impl ArrayArguments<'_> {
    /// # Safety
    /// The header's requirements hold for as long as this is used.
    pub unsafe fn new(
        file: *const c_char,
        arrays: *const CArray,
        count: usize,
    ) -> Result<Self, SheafError> {
        // SAFETY: the header requires a terminated string and `count` arrays, if anything.
        unsafe {
            let arrays = list(arrays, count, "arrays").map_err(invalid)?;
            ensure_room_for_blocks(count)?;
            let blocks = arrays.iter().map(|array| {
                Ok((array.block().map_err(|why| array.failure().because(why))?, array.data))
            });
            Ok(Self {
                file: text(file, "file name").map_err(invalid)?,
                blocks: blocks.collect::<Result<_, SheafError>>()?,
            })
        }
    }

    fn views(&self) -> Vec<View<'_>> {
        let views = self.blocks.iter().map(|(block, data)| {
            // SAFETY: the header requires the block and its halo there, if anything.
            unsafe {
                View::from_raw(block, data.cast(), block.memory_bytes().unwrap_or(0) as usize)
            }
        });
        views.collect()
    }

    /// The same for a load.
    pub fn views_to_fill(&self) -> Vec<ViewMut<'_>> {
        // SAFETY: the header requires memory that can be written, and is left alone.
        self.views().into_iter().map(|view| unsafe { ViewMut::from_view(view) }).collect()
    }
}

fn buffers(mode: c_int) -> Result<Buffers, SheafError> {
    let known = [Buffers::Lent, Buffers::Snapshot].get(mode as usize).copied();
    known
        .ok_or_else(|| invalid(format!("its mode {mode} is neither SHEAF_LEND nor SHEAF_SNAPSHOT")))
}

#[c_function]
unsafe extern "C" fn sheaf_save(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    arrays: *const CArray,
    count: usize,
) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { sheaf_save_with(job, file, checkpoint, arrays, count, std::ptr::null()) }
}

#[c_function]
unsafe extern "C" fn sheaf_save_with(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    arrays: *const CArray,
    count: usize,
    metadata: *const CMetadata,
) -> c_int {
    let call = || {
        // SAFETY: the header's requirements are passed on.
        let (job, arguments, metadata) = unsafe {
            (the_job(job)?, ArrayArguments::new(file, arrays, count), copy_metadata(metadata))
        };
        let outcome = match (arguments, metadata) {
            (Ok(arguments), Ok(metadata)) => {
                job.save_with(arguments.file, Checkpoint(checkpoint), &arguments.views(), &metadata)
            }
            (Err(error), _) => job.refuse_with(error),
            (_, Err(why)) => job.refuse(why),
        };
        log_error(job.rank(), &outcome);
        outcome.map(drop)
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

#[c_function]
unsafe extern "C" fn sheaf_load(
    job: *mut Job,
    file: *const c_char,
    checkpoint: *mut u64,
    arrays: *const CArray,
    count: usize,
) -> c_int {
    let call = || {
        // SAFETY: the header's requirements are passed on, and it requires a number, if anything.
        let (job, arguments, checkpoint) = unsafe {
            (the_job(job)?, ArrayArguments::new(file, arrays, count), checkpoint.as_mut())
        };
        job.loaded = None;
        let outcome = match (arguments, checkpoint) {
            (Err(error), _) => job.refuse_with(error),
            (_, None) => job.refuse("its checkpoint pointer is null"),
            (Ok(arguments), Some(number)) => {
                let mut views = arguments.views_to_fill();
                job.load(arguments.file, (*number > 0).then_some(Checkpoint(*number)), &mut views)
                    .inspect(|report| *number = report.checkpoint.0)
            }
        };
        log_error(job.rank(), &outcome);
        outcome.map(drop)
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

/// Begins a save by calling `begin`. If that finds a bad argument, begins a call that fails on all
/// ranks instead. Either way the job keeps the outcome for `sheaf_wait`.
unsafe fn begin(
    job: *mut Job,
    begin: impl FnOnce(&mut Job) -> Result<Result<Saving, SheafError>, SheafError>,
) -> c_int {
    let call = || {
        // SAFETY: the header's requirements are passed on.
        let job = unsafe { the_job(job) }?;
        begin(job).unwrap_or_else(|error| job.begin_refusal_with(error)).map(drop)
    };
    // SAFETY: the header's requirements are passed on.
    unsafe { exclusive(job, call) }
}

#[c_function]
unsafe extern "C" fn sheaf_begin_save(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    arrays: *const CArray,
    count: usize,
    mode: c_int,
) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { sheaf_begin_save_with(job, file, checkpoint, arrays, count, std::ptr::null(), mode) }
}

#[c_function]
unsafe extern "C" fn sheaf_begin_save_with(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    arrays: *const CArray,
    count: usize,
    metadata: *const CMetadata,
    mode: c_int,
) -> c_int {
    // SAFETY: the header's requirements are passed on, and it says how long lent memory must last.
    unsafe {
        begin(job, |job| {
            let arguments = ArrayArguments::new(file, arrays, count)?;
            let file = arguments.file;
            let views = arguments.views();
            let metadata = copy_metadata(metadata).map_err(invalid)?;
            Ok(job.begin_save_from(buffers(mode)?, file, Checkpoint(checkpoint), &views, metadata))
        })
    }
}

#[c_function]
unsafe extern "C" fn sheaf_begin_write(
    job: *mut Job,
    file: *const c_char,
    checkpoint: u64,
    file_size: u64,
    pieces: *const Piece,
    count: usize,
    buffer: *const c_void,
    mode: c_int,
) -> c_int {
    // SAFETY: the header's requirements are passed on, and it says how long lent memory must last.
    unsafe {
        begin(job, |job| {
            let file = text(file, "file name").map_err(invalid)?;
            let pieces = list(pieces, count, "pieces").map_err(invalid)?;
            // A piece that the save is going to refuse may have any length. Counting it would make
            // a snapshot read past the end of the buffer.
            let fits = |piece: &Piece| {
                piece.offset.checked_add(piece.length).is_some_and(|end| end <= file_size)
            };
            let bytes = pieces.iter().filter(|piece| fits(piece)).map(|piece| piece.length);
            let bytes =
                Some(bytes.fold(0, u64::saturating_add)).filter(|bytes| *bytes <= MAX_BUFFER);
            let buffer =
                list(buffer.cast(), bytes.unwrap_or(0) as usize, "bytes").map_err(invalid)?;
            Ok(job.begin_write_from(
                buffers(mode)?,
                file,
                Checkpoint(checkpoint),
                file_size,
                pieces,
                buffer,
            ))
        })
    }
}

unsafe fn last_save<'a>(job: *mut Job) -> Result<&'a Saving, SheafError> {
    // SAFETY: the header's requirements are passed on.
    let last = unsafe { the_job(job) }?.saving();
    last.ok_or_else(|| Status::Invalid.because("no save has begun"))
}

#[c_function(on_panic = 0)]
unsafe extern "C" fn sheaf_test(job: *mut Job) -> c_int {
    // SAFETY: the header's requirements are passed on.
    unsafe { last_save(job) }.map_or(true, Saving::has_ended).into()
}

#[c_function]
unsafe extern "C" fn sheaf_wait(job: *mut Job) -> c_int {
    // SAFETY: the header's requirements are passed on.
    guarded(|| unsafe { last_save(job) }?.wait().map(drop))
}
