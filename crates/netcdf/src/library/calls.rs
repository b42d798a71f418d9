//! The functions of the netCDF library, which is loaded when they are first needed.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_float, c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;

/// The library's versions so far, and some to come.
const VERSIONS: std::ops::RangeInclusive<u32> = 7..=30;

macro_rules! functions {
    ($($name:ident($($argument:ty),*) -> $result:ty;)+) => {
        pub struct Calls {
            $(pub $name: unsafe extern "C" fn($($argument),*) -> $result,)+
        }

        impl Calls {
            fn of(library: *mut c_void) -> Result<Self, String> {
                Ok(Self {$(
                    // SAFETY: `netcdf.h` has declared the function so in every version.
                    $name: unsafe {
                        std::mem::transmute::<*mut c_void, unsafe extern "C" fn($($argument),*) -> $result>(
                            symbol(library, stringify!($name))?,
                        )
                    },
                )+})
            }
        }
    };
}

functions! {
    nc_open(*const c_char, c_int, *mut c_int) -> c_int;
    nc_close(c_int) -> c_int;
    nc_strerror(c_int) -> *const c_char;
    nc_inq_grps(c_int, *mut c_int, *mut c_int) -> c_int;
    nc_inq_grpname(c_int, *mut c_char) -> c_int;
    nc_inq_nvars(c_int, *mut c_int) -> c_int;
    nc_inq_unlimdims(c_int, *mut c_int, *mut c_int) -> c_int;
    nc_inq_dim(c_int, c_int, *mut c_char, *mut usize) -> c_int;
    nc_inq_var(c_int, c_int, *mut c_char, *mut c_int, *mut c_int, *mut c_int, *mut c_int) -> c_int;
    nc_inq_varnatts(c_int, c_int, *mut c_int) -> c_int;
    nc_inq_attname(c_int, c_int, c_int, *mut c_char) -> c_int;
    nc_inq_att(c_int, c_int, *const c_char, *mut c_int, *mut usize) -> c_int;
    nc_get_att(c_int, c_int, *const c_char, *mut c_void) -> c_int;
    nc_free_string(usize, *mut *mut c_char) -> c_int;
    nc_inq_var_chunking(c_int, c_int, *mut c_int, *mut usize) -> c_int;
    nc_set_var_chunk_cache(c_int, c_int, usize, usize, c_float) -> c_int;
    nc_get_vara(c_int, c_int, *const usize, *const usize, *mut c_void) -> c_int;
}

fn symbol(library: *mut c_void, name: &str) -> Result<*mut c_void, String> {
    let symbol = CString::new(name).unwrap_or_default();
    // SAFETY: The library is open, and the name ends in a null character.
    let found = unsafe { libc::dlsym(library, symbol.as_ptr()) };
    if found.is_null() { Err(format!("it has no {name}")) } else { Ok(found) }
}

fn load() -> Result<Calls, String> {
    let numbered = |stem| VERSIONS.rev().map(move |version| format!("{stem}.{version}"));
    let names = ["libnetcdf.so", "libnetcdf_mpi.so"]
        .into_iter()
        .flat_map(|stem| std::iter::once(stem.to_owned()).chain(numbered(stem)));
    let mut why = "there is no libnetcdf.so".to_owned();
    for name in names {
        let path = CString::new(&*name).unwrap_or_default();
        // SAFETY: The name ends in a null character. The library is never closed.
        let library = unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_NOW | libc::RTLD_LOCAL) };
        if !library.is_null() {
            report_crashes();
            return Calls::of(library);
        }
        // SAFETY: A call has just failed, so there is a text.
        let error = unsafe { CStr::from_ptr(libc::dlerror()) }.to_string_lossy();
        // One that is there, and lacks a library of its own, says more than one that is not.
        if !error.starts_with(&name) {
            why = error.into_owned();
        }
    }
    Err(why)
}

static IS_IN_LIBRARY: AtomicBool = AtomicBool::new(false);

/// HDF5 crashes on some damaged files. That then ends the command as any other bad input does.
fn report_crashes() {
    extern "C" fn report(signal: c_int) {
        let line =
            "sheaf: the netCDF library has crashed on the input, which is probably damaged\n";
        // SAFETY: These calls are allowed in a signal's handler, and `line` has that length.
        unsafe {
            if IS_IN_LIBRARY.load(Relaxed) {
                libc::write(libc::STDERR_FILENO, line.as_ptr().cast(), line.len());
                libc::_exit(1);
            }
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
    for signal in [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGABRT] {
        // SAFETY: The handler reads one atomic, and ends the process.
        unsafe { libc::signal(signal, report as *const () as libc::sighandler_t) };
    }
}

/// Does `work` with the library, which one thread may use at a time.
pub fn with_library<T>(work: impl FnOnce(&Calls) -> Result<T>) -> Result<T> {
    static LIBRARY: OnceLock<Result<Mutex<Calls>, String>> = OnceLock::new();
    let calls = LIBRARY.get_or_init(|| load().map(Mutex::new)).as_ref().map_err(|why| {
        anyhow!(
            "it is in the format netCDF-4, and the netCDF library cannot be loaded: {why}. Install \
             that, or put its folder in LD_LIBRARY_PATH, or convert the file with `nccopy -k cdf5`"
        )
    })?;
    let calls = calls.lock();
    IS_IN_LIBRARY.store(true, Relaxed);
    let result = work(&calls);
    IS_IN_LIBRARY.store(false, Relaxed);
    result
}

impl Calls {
    /// Fails unless a function's `status` is that of a success.
    pub fn check(&self, status: c_int) -> Result<()> {
        /// The library gives these for what HDF5 refuses, such as a file that is shorter than it says.
        const OF_HDF5: std::ops::RangeInclusive<c_int> = -108..=-101;
        if status == 0 {
            return Ok(());
        }
        // SAFETY: The library has a text for any number.
        let text = unsafe { CStr::from_ptr((self.nc_strerror)(status)) }.to_string_lossy();
        if OF_HDF5.contains(&status) {
            bail!("it is cut short or damaged, or a program is writing it ({text})");
        }
        bail!("{text}")
    }
}
