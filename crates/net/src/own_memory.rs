//! The application's memory: its stacks, and what lies at an address that it may since have freed.

#![allow(unsafe_code)]

use std::cell::OnceCell;
use std::io::{self, Read};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::ptr;

use libc::{c_int, c_void};

use crate::occupy_standard_descriptors;

const SAMPLES: usize = 16;
const SAMPLE_BYTES: usize = 64;

/// Whether `address` is in static memory, or among this thread's variables or live stack frames.
pub fn is_static_or_on_stack(address: usize) -> bool {
    is_in_a_live_frame(address) || is_static(address)
}

/// Whether `address` is in one of this thread's live frames. Its own static variables may lie beside those.
pub fn is_on_stack(address: usize) -> bool {
    is_in_a_live_frame(address) && !is_static(address)
}

fn is_in_a_live_frame(address: usize) -> bool {
    let Some(stack) = own_stack() else { return false };
    // Without a limit, the stack's bounds include room into which the heap grows.
    let here = ptr::from_ref(&stack).addr();
    stack.contains(&here) && (here..stack.end).contains(&address)
}

/// The bytes left of this thread's stack, if they are known. One of a coroutine counts as having none.
pub fn stack_left() -> Option<usize> {
    let stack = own_stack()?;
    let here = ptr::from_ref(&stack).addr();
    Some(if stack.contains(&here) { here - stack.start } else { 0 })
}

fn own_stack() -> Option<Range<usize>> {
    thread_local! {
        // glibc reads a file to find the main thread's.
        static STACK: OnceCell<Option<Range<usize>>> = const { OnceCell::new() };
    }
    STACK.with(|stack| stack.get_or_init(stack_bounds).clone())
}

fn stack_bounds() -> Option<Range<usize>> {
    let (mut attributes, mut bottom, mut size) = (MaybeUninit::uninit(), ptr::null_mut(), 0);
    // SAFETY: The attributes are initialized for as long as they are in use.
    unsafe {
        if libc::pthread_getattr_np(libc::pthread_self(), attributes.as_mut_ptr()) != 0 {
            return None;
        }
        libc::pthread_attr_getstack(attributes.as_ptr(), &mut bottom, &mut size);
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
    }
    Some(bottom.addr()..bottom.addr() + size)
}

fn is_static(address: usize) -> bool {
    unsafe extern "C" fn holds(
        object: *mut libc::dl_phdr_info,
        _: usize,
        it: *mut c_void,
    ) -> c_int {
        // SAFETY: The loader describes one object during this call.
        let object = unsafe { &*object };
        let is_inside = (0..usize::from(object.dlpi_phnum)).any(|index| {
            // SAFETY: The object has that many segments.
            let segment = unsafe { &*object.dlpi_phdr.add(index) };
            let start = match segment.p_type {
                libc::PT_LOAD => object.dlpi_addr.wrapping_add(segment.p_vaddr) as usize,
                libc::PT_TLS if !object.dlpi_tls_data.is_null() => object.dlpi_tls_data.addr(),
                _ => return false,
            };
            it.addr().wrapping_sub(start) < segment.p_memsz as usize
        });
        is_inside.into()
    }
    // SAFETY: The pointer is only compared.
    unsafe { libc::dl_iterate_phdr(Some(holds), ptr::without_provenance_mut(address)) != 0 }
}

/// Whether the `length` bytes at `start` are known to be still mapped, and open to reading.
pub fn is_readable(start: *const u8, length: usize) -> bool {
    // SAFETY: With this flag, Linux only checks that all the pages are mapped.
    let is_mapped = unsafe {
        let into_page = start.addr() % libc::sysconf(libc::_SC_PAGESIZE) as usize;
        let page = start.wrapping_sub(into_page).cast_mut();
        libc::msync(page.cast(), length + into_page, libc::MS_ASYNC) == 0
    };
    let all_samples = SAMPLES * length.min(SAMPLE_BYTES);
    is_mapped && sample_memory(start, length).is_ok_and(|samples| samples.len() == all_samples)
}

/// Some of the `length` bytes at `start`, from both ends and in between. Fails if they are not mapped.
fn sample_memory(start: *const u8, length: usize) -> io::Result<Vec<u8>> {
    let iov_len = length.min(SAMPLE_BYTES);
    let last = length - iov_len;
    let places: [_; SAMPLES] = std::array::from_fn(|index| {
        let offset = last.div_ceil(SAMPLES - 1).saturating_mul(index).min(last);
        libc::iovec { iov_base: start.wrapping_add(offset).cast_mut().cast(), iov_len }
    });
    // Through a pipe, which has room for a page at least. A plain read could end the process, and
    // some containers forbid `process_vm_readv`.
    occupy_standard_descriptors();
    let (mut reader, writer) = io::pipe()?;
    // SAFETY: The list has that many entries, and the kernel checks what they point at.
    let written = unsafe { libc::writev(writer.as_raw_fd(), places.as_ptr(), SAMPLES as c_int) };
    let mut samples = vec![0; written.try_into().map_err(|_| io::Error::last_os_error())?];
    reader.read_exact(&mut samples)?;
    Ok(samples)
}
