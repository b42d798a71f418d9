//! What the shim calls. `shim/core.h` declares it.
//!
//! Each function gives a [`Class`], or zero. A bad argument to a collective call is carried into
//! it, so that it fails on all ranks.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int};

use parking_lot::{Mutex, MutexGuard};
use sheaf::drafts::FileName;
use sheaf_export::c_function;
use sheaf_file::{Closing, Comm, SharedState};

use crate::agreement;
use crate::background::Completion;
use crate::datatype::TypeLayout;
use crate::error::{Class, Result};
use crate::file::{File, Mode, Transfer};
use crate::handle::{self, StartAt, Whence};
use crate::mpi::{Datatype, MpiComm, note_reason};
use crate::unwind::has_panicked;
use crate::user_buffer::BufferArguments;
use crate::view::ViewArguments;

struct Handle {
    handle: Mutex<handle::Handle>,
    /// For a barrier, which cannot wait for the handle. Another thread may be using that in a
    /// collective call, which some rank enters only after the barrier.
    state: SharedState,
}

impl Handle {
    fn lock(&self) -> MutexGuard<'_, handle::Handle> {
        self.handle.lock()
    }

    fn close(self, how: Closing) -> Result<bool> {
        if has_panicked() {
            let why = sheaf::Status::Unavailable.because("Sheaf has had an internal error");
            self.state.lock().note_loss(Err(why)).ok();
        }
        self.handle.into_inner().close(how)
    }
}

/// A read or a write, as the application asked for it.
#[repr(C)]
struct TransferArguments<'a> {
    transfer: Transfer,
    /// The explicit offset. Without one, the transfer starts at a file pointer.
    offset: Option<&'a i64>,
    is_shared: bool,
    buffer: BufferArguments,
}

impl TransferArguments<'_> {
    fn start(&self) -> StartAt {
        match self.offset {
            Some(offset) => StartAt::At(*offset),
            None if self.is_shared => StartAt::Shared,
            None => StartAt::Individual,
        }
    }
}

pub fn guarded(body: impl FnOnce() -> Result<()>) -> c_int {
    let Err(error) = body() else { return 0 };
    error.print();
    note_reason(&error);
    error.class.0.into()
}

/// # Safety
/// `path` must be a terminated string.
unsafe fn file_name(path: *const c_char) -> Result<FileName> {
    // SAFETY: the caller sees to it.
    let name = unsafe { CStr::from_ptr(path) }.to_bytes();
    let text =
        str::from_utf8(name).map_err(|_| Class::BAD_FILE.because("a file name is not UTF-8"))?;
    FileName::new(text).map_err(|error| Class::BAD_FILE.because(error.message))
}

#[c_function]
unsafe extern "C" fn core_open(
    comm: MpiComm,
    name: *const c_char,
    mode: Mode,
    common: Option<&Handle>,
    place: &mut Option<Box<Handle>>,
) -> c_int {
    guarded(|| {
        let common = common.map(|handle| &handle.state);
        // SAFETY: MPI requires a terminated string.
        let file = File::open(comm.into(), unsafe { file_name(name) }, mode, common)?;
        let state = file.open.state().clone();
        *place = Some(Box::new(Handle { handle: handle::Handle::new(file)?.into(), state }));
        Ok(())
    })
}

#[c_function]
extern "C" fn core_close(
    file: Box<Handle>,
    leaves_commit_to_another: bool,
    has_committed: &mut bool,
) -> c_int {
    let how = if leaves_commit_to_another { Closing::HandOver } else { Closing::Commit };
    *has_committed = false;
    guarded(|| file.close(how).map(|found| *has_committed = found))
}

#[c_function]
extern "C" fn core_close_unfinished(file: Box<Handle>, passes_for_saved: bool) -> c_int {
    if !passes_for_saved {
        file.state.lock().note_abort();
    }
    guarded(|| file.close(Closing::Unfinished).map(drop))
}

#[c_function]
extern "C" fn core_abandon(file: &Handle) {
    guarded(|| {
        let why = sheaf::Status::Unavailable.because("the program has left its save unfinished");
        file.state.lock().note_loss(Err(why)).ok();
        Ok(())
    });
}

#[c_function]
extern "C" fn core_abort(file: Box<Handle>) -> c_int {
    core_abandon(&file);
    guarded(|| {
        // A close that fails leaves nothing behind, which is what was asked for.
        file.close(Closing::Commit).ok();
        Ok(())
    })
}

#[c_function]
extern "C" fn core_announce_end(file: &Handle) {
    guarded(|| {
        let mut handle = file.lock();
        let file = handle.together();
        file.open.lock_for(file.comm).announce_end(file.comm);
        Ok(())
    });
}

#[c_function(on_panic = false)]
extern "C" fn core_must_wait_to_end(file: &Handle) -> bool {
    let mut must_wait = false;
    guarded(|| {
        let file = &file.lock().file;
        must_wait = file.open.lock().must_wait_to_end(file.comm);
        Ok(())
    });
    must_wait
}

#[c_function]
extern "C" fn core_finalize(file: Box<Handle>, has_committed: &mut bool) -> c_int {
    *has_committed = false;
    guarded(|| file.close(Closing::IfSynced).map(|found| *has_committed = found))
}

#[c_function(on_panic = 0)]
extern "C" fn core_stack_size() -> usize {
    sheaf_net::os::prepare_for(1)
}

#[c_function]
extern "C" fn core_finish() {
    sheaf_file::finish();
}

#[c_function(on_panic = 0)]
extern "C" fn core_draft(file: &Handle) -> u64 {
    file.lock().file.open.closing_order()
}

#[c_function]
unsafe extern "C" fn core_delete(name: *const c_char, job: u64) -> c_int {
    // SAFETY: MPI requires a terminated string.
    guarded(|| Ok(sheaf_file::delete(&unsafe { file_name(name) }?, job)?))
}

#[c_function]
extern "C" fn core_note_under_name(job: u64) -> c_int {
    guarded(|| Ok(sheaf_file::note_under_name(job)?))
}

#[c_function]
unsafe extern "C" fn core_transfer(
    file: &Handle,
    call: &TransferArguments,
    moved: &mut u64,
) -> c_int {
    guarded(|| file.lock().transfer(call.transfer, call.start(), call.buffer).map(|n| *moved = n))
}

#[c_function]
unsafe extern "C" fn core_fill_rest(call: &TransferArguments, moved: &mut u64) -> c_int {
    guarded(|| call.buffer.fill_from(*moved).map(|size| *moved = size))
}

#[c_function]
unsafe extern "C" fn core_start(
    file: &Handle,
    call: &TransferArguments,
    place: &mut Option<Box<Completion>>,
) -> c_int {
    guarded(|| {
        *place = Some(file.lock().start(call.transfer.writes, call.start(), call.buffer)?.into());
        Ok(())
    })
}

#[c_function]
extern "C" fn core_make_progress() {
    agreement::make_progress();
}

#[c_function(on_panic = true)]
extern "C" fn core_has_ended(completion: &Completion) -> bool {
    completion.get().is_some()
}

#[c_function]
#[allow(clippy::redundant_allocation, reason = "the shim holds the box")]
extern "C" fn core_result(completion: Box<Completion>, moved: &mut u64) -> c_int {
    guarded(|| completion.wait().clone().map(|bytes| *moved = bytes))
}

#[c_function]
extern "C" fn core_set_view(
    file: &Handle,
    wanted: &ViewArguments,
    displacement: &mut i64,
) -> c_int {
    guarded(|| file.lock().set_view(wanted).map(|found| *displacement = found))
}

#[c_function]
extern "C" fn core_type_extent(file: &Handle, datatype: Datatype, extent: &mut i64) -> c_int {
    let representation = file.lock().view.representation;
    guarded(|| TypeLayout::of(datatype, representation).map(|element| *extent = element.extent))
}

#[c_function]
extern "C" fn core_set_atomic(file: &Handle, is_atomic: bool) -> c_int {
    guarded(|| file.lock().set_atomic(is_atomic))
}

#[c_function(on_panic = false)]
extern "C" fn core_is_atomic(file: &Handle) -> bool {
    file.lock().is_atomic
}

#[c_function]
extern "C" fn core_seek(file: &Handle, offset: i64, whence: Whence) -> c_int {
    guarded(|| file.lock().seek(offset, whence))
}

#[c_function]
extern "C" fn core_seek_shared(file: &Handle, offset: i64, whence: Whence) -> c_int {
    guarded(|| file.lock().seek_shared(offset, whence))
}

#[c_function]
extern "C" fn core_shared_position(file: &Handle, position: &mut i64) -> c_int {
    guarded(|| file.lock().shared_position().map(|found| *position = found))
}

#[c_function(on_panic = -1)]
extern "C" fn core_position(file: &Handle) -> i64 {
    file.lock().position
}

#[c_function]
extern "C" fn core_byte_offset(file: &Handle, offset: i64, byte: &mut i64) -> c_int {
    guarded(|| file.lock().view.byte_offset(offset).map(|found| *byte = found as i64))
}

#[c_function]
extern "C" fn core_size(file: &Handle, size: &mut i64) -> c_int {
    guarded(|| file.lock().size().map(|found| *size = found as i64))
}

#[c_function(on_panic = false)]
extern "C" fn core_has_lost_size(file: &Handle) -> bool {
    let size = file.lock().file.open.lock().size();
    size.is_err_and(|error| error.status == sheaf_core::Status::Corrupt)
}

#[c_function]
extern "C" fn core_resize(file: &Handle, size: i64, only_grows: bool) -> c_int {
    guarded(|| file.lock().together().resize(size, only_grows))
}

#[c_function]
extern "C" fn core_sync(file: &Handle) -> c_int {
    guarded(|| file.lock().together().sync())
}

#[c_function]
extern "C" fn core_discount_syncs(file: &Handle) {
    file.state.lock().discount_syncs();
}

/// Publishes pending writes at an `MPI_Barrier`. An error is kept for the next call on the file.
#[c_function]
extern "C" fn core_publish(file: &Handle, together: bool) -> c_int {
    guarded(|| {
        match together {
            true => _ = file.lock().file.publish(true),
            false => _ = file.state.lock().publish(Comm::ALONE),
        }
        Ok(())
    })
}

#[c_function]
extern "C" fn core_tell_absent_ranks(file: &Handle) {
    guarded(|| {
        file.state.lock().tell_absent_ranks();
        Ok(())
    });
}

#[c_function]
extern "C" fn core_meet_outsiders(file: &Handle, ranks: u32) {
    guarded(|| {
        file.state.lock().meet_outsiders(ranks);
        Ok(())
    });
}

#[c_function(on_panic = 0)]
extern "C" fn core_capacity(file: &Handle, wanted: Option<&u64>) -> u64 {
    file.lock().file.open.lock().capacity(wanted.copied())
}
