//! CUDA's driver, if the application has loaded it. Sheaf never loads it, and never initialises it.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A `CUcontext` or a `CUstream`.
pub type Handle = usize;

pub const OUT_OF_MEMORY: c_int = 2;
const NOT_INITIALIZED: c_int = 3;
const HOST_MEMORY: c_uint = 1;
const DEVICE_MEMORY: c_uint = 2;
const RELAXED_CAPTURE: c_int = 2;

/// One side of a `CUDA_MEMCPY2D`.
#[repr(C)]
#[derive(Default, Clone, Copy)]
pub struct Side {
    x: usize,
    y: usize,
    kind: c_uint,
    host: usize,
    device: u64,
    array: usize,
    pitch: usize,
}

impl Side {
    pub fn host(host: usize, pitch: usize) -> Self {
        Self { kind: HOST_MEMORY, host, pitch, ..Self::default() }
    }

    pub fn device(address: usize, pitch: usize) -> Self {
        Self { kind: DEVICE_MEMORY, device: address as u64, pitch, ..Self::default() }
    }

    pub fn address(self) -> u64 {
        self.device | self.host as u64
    }
}

/// `CUDA_MEMCPY2D`.
#[repr(C)]
pub struct Rectangle {
    pub from: Side,
    pub to: Side,
    pub width: usize,
    pub height: usize,
}

macro_rules! driver {
    ($($field:ident = $symbol:literal ($($argument:ty),*);)*) => {
        /// All that Sheaf calls. CUDA has had these since 10.1.
        pub struct Driver {
            $(pub $field: unsafe extern "C" fn($($argument),*) -> c_int,)*
        }

        impl Driver {
            unsafe fn of(library: *mut c_void) -> Option<Self> {
                // SAFETY: each function has the type that `cuda.h` gives it, and may be null.
                unsafe {
                    Some(Self {$(
                        $field: std::mem::transmute::<
                            *mut c_void,
                            Option<unsafe extern "C" fn($($argument),*) -> c_int>,
                        >(libc::dlsym(library, $symbol.as_ptr()))?,
                    )*})
                }
            }
        }
    };
}

driver! {
    error_name = c"cuGetErrorName"(c_int, *mut *const c_char);
    attributes = c"cuPointerGetAttributes"(c_uint, *const c_int, *mut *mut c_void, u64);
    device_at = c"cuDeviceGet"(*mut c_int, c_int);
    primary_context = c"cuDevicePrimaryCtxRetain"(*mut Handle, c_int);
    current_context = c"cuCtxGetCurrent"(*mut Handle);
    current_device = c"cuCtxGetDevice"(*mut c_int);
    push_context = c"cuCtxPushCurrent_v2"(Handle);
    pop_context = c"cuCtxPopCurrent_v2"(*mut Handle);
    wait_for_context = c"cuCtxSynchronize"();
    swap_capture_mode = c"cuThreadExchangeStreamCaptureMode"(*mut c_int);
    new_stream = c"cuStreamCreate"(*mut Handle, c_uint);
    wait_for_stream = c"cuStreamSynchronize"(Handle);
    allocate_pinned = c"cuMemHostAlloc"(*mut usize, usize, c_uint);
    allocate = c"cuMemAlloc_v2"(*mut u64, usize);
    free = c"cuMemFree_v2"(u64);
    free_and_total = c"cuMemGetInfo_v2"(*mut usize, *mut usize);
    copy = c"cuMemcpyAsync"(u64, u64, usize, Handle);
    copy_rectangle = c"cuMemcpy2DAsync_v2"(*const Rectangle, Handle);
}

/// The driver, if the process has loaded it by now.
pub fn loaded() -> Option<&'static Driver> {
    static DRIVER: OnceLock<Driver> = OnceLock::new();
    /// How many libraries had ever been loaded at the last look that was in vain.
    static SEARCHED: AtomicU64 = AtomicU64::new(0);
    if let Some(driver) = DRIVER.get() {
        return Some(driver);
    }
    // `dlopen` looks through every directory of the search path for what is not loaded.
    let loads = count_of_loads();
    if SEARCHED.load(Relaxed) == loads {
        return None;
    }
    let found = has_loaded(b"libcuda.so").then(|| {
        // SAFETY: this runs no code of the library, which then stays loaded.
        unsafe {
            let flags = libc::RTLD_LAZY | libc::RTLD_NOLOAD;
            Driver::of(libc::dlopen(c"libcuda.so.1".as_ptr(), flags).as_mut()?)
        }
    });
    let Some(driver) = found.flatten() else {
        SEARCHED.store(loads, Relaxed);
        return None;
    };
    Some(DRIVER.get_or_init(|| driver))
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

/// What the driver knows of an address.
#[derive(Default)]
pub struct Attributes {
    kind: c_uint,
    is_managed: c_uint,
    ordinal: c_int,
    context: Handle,
    /// No other allocation of this process has had it, or ever will.
    pub id: u64,
}

impl Attributes {
    /// Managed memory counts, wherever its pages are just now.
    pub fn is_on_device(&self) -> bool {
        self.kind == DEVICE_MEMORY || self.is_managed()
    }

    /// Whether the host can reach it too.
    pub fn is_managed(&self) -> bool {
        self.is_managed != 0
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

impl Driver {
    /// Turns the `code` that came of doing `what` into a message.
    pub fn check(&self, what: &str, code: c_int) -> Result<(), String> {
        if code == 0 {
            return Ok(());
        }
        let mut name = std::ptr::null();
        // SAFETY: the driver gives a static string, or null.
        let name = unsafe {
            (self.error_name)(code, &mut name);
            if name.is_null() { c"an error" } else { CStr::from_ptr(name) }
        };
        Err(format!("CUDA gave {} ({code}) for {what}", name.to_string_lossy()))
    }

    pub fn attributes_of(&self, address: usize) -> Result<Attributes, String> {
        /// The `CUpointer_attribute` of each field.
        const ASKED: [c_int; 5] = [2, 8, 9, 1, 7];
        let mut found = Attributes::default();
        let mut into: [*mut c_void; 5] = [
            (&raw mut found.kind).cast(),
            (&raw mut found.is_managed).cast(),
            (&raw mut found.ordinal).cast(),
            (&raw mut found.context).cast(),
            (&raw mut found.id).cast(),
        ];
        // SAFETY: each field has its attribute's type. The address is only looked up.
        match unsafe { (self.attributes)(5, ASKED.as_ptr(), into.as_mut_ptr(), address as u64) } {
            0 => Ok(found),
            // A program whose GPU has failed, or that is exiting, can still save what is on the host.
            code if code == NOT_INITIALIZED || host_can_read(address) => Ok(Attributes::default()),
            code => self.check("a look at an address", code).map(|()| found),
        }
    }

    /// The calling thread's context, if it has one.
    pub fn context_of_thread(&self) -> Option<Handle> {
        let mut context = 0;
        // SAFETY: it writes only `context`.
        let code = unsafe { (self.current_context)(&mut context) };
        (code == 0 && context != 0).then_some(context)
    }

    /// The context in which to reach `memory`. What comes from a pool or a mapping belongs to none.
    pub fn context_for(&self, memory: &Attributes) -> Result<Handle, String> {
        if memory.context != 0 {
            return Ok(memory.context);
        }
        let (mut device, mut current, mut primary) = (0, -1, 0);
        // SAFETY: each writes only its first argument.
        unsafe {
            self.check("finding a device", (self.device_at)(&mut device, memory.ordinal))?;
            (self.current_device)(&mut current);
            if let Some(context) = self.context_of_thread().filter(|_| current == device) {
                return Ok(context);
            }
            self.check("finding a context", (self.primary_context)(&mut primary, device))?;
        }
        Ok(primary)
    }

    /// Does `work` in `context`, and leaves the thread as it was.
    ///
    /// Unless its mode of capture is relaxed, that would spoil a graph that another thread is capturing.
    pub fn within<T>(
        &self,
        context: Handle,
        work: impl FnOnce() -> Result<T, String>,
    ) -> Result<T, String> {
        let (mut mode, mut popped) = (RELAXED_CAPTURE, 0);
        // SAFETY: the context is one that the driver has named, and the rest write only their arguments.
        unsafe {
            self.check("entering a context", (self.push_context)(context))?;
            let is_swapped = (self.swap_capture_mode)(&mut mode) == 0;
            let result = work();
            if is_swapped {
                (self.swap_capture_mode)(&mut mode);
            }
            (self.pop_context)(&mut popped);
            result
        }
    }

    /// Waits for all that the application has asked of `context` so far, on any stream.
    pub fn wait_for_kernels(&self, context: Handle) -> Result<(), String> {
        // SAFETY: it has no arguments.
        let wait = || unsafe { (self.wait_for_context)() };
        self.within(context, || self.check("the program's own kernels", wait()))
    }
}
