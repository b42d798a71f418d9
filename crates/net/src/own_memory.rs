//! The application's memory: its stack, and what is static.

#![allow(unsafe_code)]

use std::cell::OnceCell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr;

use libc::{c_int, c_void};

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

/// Whether `address` is in a variable that lasts as long as the program, or as this thread.
pub fn is_static(address: usize) -> bool {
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
