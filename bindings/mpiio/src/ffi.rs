//! What the shim calls. `shim/core.h` declares it.
//!
//! Each function gives a [`Class`], or zero. A bad argument to a collective call is carried into
//! it, so that it fails on all ranks. No panic leaves this file.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::Memory;
use sheaf::drafts::FileName;

use crate::contents;
use crate::datatype::Element;
use crate::error::{Class, Result};
use crate::file::{File, Mode, Transfer};
use crate::mpi::{Comm, Datatype};
use crate::view::View;

type Handle = Mutex<File>;

/// What a seek counts from.
#[repr(C)]
#[allow(dead_code, reason = "the shim makes these")]
enum Whence {
    Start,
    Pointer,
    End,
}

fn guarded(body: impl FnOnce() -> Result<()>) -> c_int {
    let result = catch_unwind(AssertUnwindSafe(body)).unwrap_or(Err(Class::INTERNAL.quietly()));
    let Err(error) = result else { return 0 };
    if let Some(message) = error.message {
        std::io::stderr().write_all(format!("sheaf: {message}\n").as_bytes()).ok();
    }
    error.class.0.into()
}

/// # Safety
/// `name` must be a terminated string.
unsafe fn file_name(name: *const c_char) -> Result<FileName> {
    // SAFETY: the caller sees to it.
    let text = unsafe { CStr::from_ptr(name) }.to_str();
    let text = text.map_err(|_| Class::BAD_FILE.because("a file name is not UTF-8"))?;
    FileName::new(text).map_err(|failure| Class::BAD_FILE.because(failure.message))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn core_open(
    comm: Comm,
    name: *const c_char,
    mode: Mode,
    place: &mut Option<Box<Handle>>,
) -> c_int {
    guarded(|| {
        // SAFETY: MPI requires a terminated string.
        *place = Some(Box::new(File::open(comm, unsafe { file_name(name) }, mode)?.into()));
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn core_close(file: Box<Handle>) -> c_int {
    guarded(|| file.into_inner().close())
}

#[unsafe(no_mangle)]
extern "C" fn core_finalize(file: Box<Handle>) -> c_int {
    guarded(|| file.into_inner().finalize())
}

#[unsafe(no_mangle)]
extern "C" fn core_draft(file: &Handle) -> u64 {
    file.lock().draft().0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn core_delete(name: *const c_char) -> c_int {
    // SAFETY: MPI requires a terminated string.
    guarded(|| contents::delete(&unsafe { file_name(name) }?))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn core_transfer(
    file: &Handle,
    transfer: Transfer,
    offset: Option<&i64>,
    buffer: *const c_void,
    count: i64,
    datatype: Datatype,
    moved: &mut u64,
) -> c_int {
    guarded(|| {
        let element =
            Class::COUNT.unless(count >= 0, "a count is negative").and(Element::of(datatype));
        let buffer = element.and_then(|element| {
            let fits = element.layout.size().checked_mul(count as u64).is_some();
            Class::COUNT.unless(fits, "a buffer is larger than any memory")?;
            Ok(element.times(count).shift(buffer.expose_provenance() as i64))
        });
        *moved = file.lock().transfer(transfer, offset.copied(), buffer, Arc::new(Addresses))?;
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn core_set_view(
    file: &Handle,
    displacement: i64,
    elementary: Datatype,
    tile: Datatype,
    is_native: bool,
) -> c_int {
    let view = || {
        Class::DATA_REPRESENTATION
            .unless(is_native, "only the native representation is supported")?;
        View::new(displacement, &Element::of(elementary)?, &Element::of(tile)?)
    };
    guarded(|| {
        let mut file = file.lock();
        (file.view, file.position) = (file.comm().agree(view())?, 0);
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn core_seek(file: &Handle, offset: i64, whence: Whence) -> c_int {
    guarded(|| {
        let mut file = file.lock();
        let from = match whence {
            Whence::Start => 0,
            Whence::Pointer => file.position,
            Whence::End => file.size().map(|size| file.view.end(size))?,
        };
        let position = from.checked_add(offset).filter(|position| *position >= 0);
        file.position =
            position.ok_or_else(|| Class::ARGUMENT.because("a seek leaves the view"))?;
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn core_position(file: &Handle) -> i64 {
    file.lock().position
}

#[unsafe(no_mangle)]
extern "C" fn core_byte_offset(file: &Handle, offset: i64, byte: &mut i64) -> c_int {
    guarded(|| file.lock().view.byte_offset(offset).map(|found| *byte = found as i64))
}

#[unsafe(no_mangle)]
extern "C" fn core_size(file: &Handle, size: &mut i64) -> c_int {
    guarded(|| file.lock().size().map(|found| *size = found as i64))
}

#[unsafe(no_mangle)]
extern "C" fn core_resize(file: &Handle, size: i64, only_grows: bool) -> c_int {
    guarded(|| file.lock().resize(size, only_grows))
}

#[unsafe(no_mangle)]
extern "C" fn core_sync(file: &Handle) -> c_int {
    guarded(|| file.lock().sync())
}

/// Waits for no other thread, since that may be in a collective call that waits for the barrier.
#[unsafe(no_mangle)]
extern "C" fn core_settle(file: &Handle, together: bool) -> c_int {
    guarded(|| {
        if let Some(mut file) = file.try_lock() {
            file.settle(together);
        }
        Ok(())
    })
}

#[unsafe(no_mangle)]
extern "C" fn core_capacity(file: &Handle, wanted: Option<&u64>) -> u64 {
    file.lock().capacity(wanted.copied())
}

/// The application's memory, in which positions are addresses. Only [`core_transfer`] makes one,
/// and it is used only within that call, at the addresses that the call's arguments describe.
struct Addresses;

impl Memory for Addresses {
    fn read(&self, address: u64, into: &mut [u8]) {
        let from = std::ptr::with_exposed_provenance::<u8>(address as usize);
        // SAFETY: MPI requires those addresses to be readable; and `into` is the library's own.
        unsafe { from.copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    fn write(&self, address: u64, from: &[u8]) {
        let into = std::ptr::with_exposed_provenance_mut::<u8>(address as usize);
        // SAFETY: MPI requires those of a read to be writable; and `from` is the library's own.
        unsafe { into.copy_from_nonoverlapping(from.as_ptr(), from.len()) }
    }
}
