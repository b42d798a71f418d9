//! Recognising a GPU's memory, which a call refuses, since touching it would crash the program.
//!
//! CUDA's driver is asked only if the application has loaded it. Sheaf never loads it, and never initialises it.
//! journal/gpu.md says why such memory is not saved where it is.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_int, c_uint, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What follows the name of something that [is on a device](is_on_device), in an error.
pub(crate) const REFUSAL: &str = "is on a GPU; copy it to the host first";

const NOT_INITIALIZED: c_int = 3;
const DEVICE_MEMORY: c_uint = 2;
/// The `CUpointer_attribute`s for the type of memory, and for whether it is managed.
const ASKED: [c_int; 2] = [2, 8];

/// `cuPointerGetAttributes`.
type GetAttributes = unsafe extern "C" fn(c_uint, *const c_int, *mut *mut c_uint, u64) -> c_int;

/// Whether `address` is in a GPU's memory that the host cannot touch.
#[doc(hidden)]
pub fn is_on_device(address: usize) -> bool {
    let Some(get_attributes) = driver() else { return false };
    let (mut kind, mut is_managed) = (0, 0);
    let mut into = [&raw mut kind, &raw mut is_managed];
    // SAFETY: each number has room for its attribute. The address is only looked up.
    match unsafe { get_attributes(2, ASKED.as_ptr(), into.as_mut_ptr(), address as u64) } {
        NOT_INITIALIZED => false,
        0 if kind != DEVICE_MEMORY || is_managed != 0 => false,
        0 => true,
        // A program whose GPU has failed, or that is exiting, can still save what is on the host.
        _ => !host_can_read(address),
    }
}

fn host_can_read(address: usize) -> bool {
    let mut byte = 0_u8;
    let into = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
    let from = libc::iovec { iov_base: std::ptr::with_exposed_provenance_mut(address), iov_len: 1 };
    // SAFETY: the kernel checks the address, and writes only `byte`.
    let read = unsafe { libc::process_vm_readv(libc::getpid(), &into, 1, &from, 1, 0) };
    read == 1 || std::io::Error::last_os_error().raw_os_error() != Some(libc::EFAULT)
}

/// The driver's function, if the process has loaded that by now.
fn driver() -> Option<GetAttributes> {
    static FOUND: OnceLock<GetAttributes> = OnceLock::new();
    /// How many libraries had ever been loaded at the last look that was in vain.
    static SEARCHED: AtomicU64 = AtomicU64::new(0);
    if let Some(found) = FOUND.get() {
        return Some(*found);
    }
    // `dlopen` looks through every directory of the search path for what is not loaded.
    let loads = count_of_loads();
    if SEARCHED.load(Relaxed) == loads {
        return None;
    }
    // SAFETY: this runs no code of the library, which then stays loaded. The function has the type that
    // `cuda.h` gives it, and may be null.
    let found = has_loaded(b"libcuda.so").then(|| unsafe {
        let flags = libc::RTLD_LAZY | libc::RTLD_NOLOAD;
        let library = libc::dlopen(c"libcuda.so.1".as_ptr(), flags).as_mut()?;
        let function = libc::dlsym(library, c"cuPointerGetAttributes".as_ptr());
        std::mem::transmute::<*mut c_void, Option<GetAttributes>>(function)
    });
    let Some(found) = found.flatten() else {
        SEARCHED.store(loads, Relaxed);
        return None;
    };
    Some(*FOUND.get_or_init(|| found))
}

type Visit<'a> = &'a mut dyn FnMut(&libc::dl_phdr_info) -> bool;

/// Whether `visit` says yes to any loaded library.
fn any_library(mut visit: Visit<'_>) -> bool {
    unsafe extern "C" fn each(
        library: *mut libc::dl_phdr_info,
        _: usize,
        it: *mut c_void,
    ) -> c_int {
        // SAFETY: the loader describes one library, and passes on the visitor.
        unsafe { (*it.cast::<Visit<'_>>())(&*library).into() }
    }
    // SAFETY: the visitor outlives the call.
    unsafe { libc::dl_iterate_phdr(Some(each), (&raw mut visit).cast()) != 0 }
}

fn count_of_loads() -> u64 {
    let mut loads = 0;
    any_library(&mut |library| {
        loads = library.dlpi_adds;
        true
    });
    loads
}

fn has_loaded(name: &[u8]) -> bool {
    any_library(&mut |library| {
        // SAFETY: a library's path is a terminated string, if anything.
        let path = unsafe { library.dlpi_name.as_ref().map(|_| CStr::from_ptr(library.dlpi_name)) };
        let file = path.and_then(|path| path.to_bytes().rsplit(|byte| *byte == b'/').next());
        file.is_some_and(|file| file.starts_with(name))
    })
}
