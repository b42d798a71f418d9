//! The functions of the netCDF library and of its HDF5, which are loaded when they are first needed.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_int, c_uint, c_void};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;

/// The library's versions so far, and some to come.
const VERSIONS: std::ops::RangeInclusive<u32> = 7..=30;

/// What HDF5's refusals mean, such as that of a file that is shorter than it says.
pub const DAMAGED: &str = "it is cut short or damaged, or a program is writing it";

/// HDF5's `hid_t`, since its version 1.10.
pub type Id = i64;
/// What HDF5 calls for each name of a group or of an object's attributes.
pub type Visit = unsafe extern "C" fn(Id, *const c_char, *const c_void, *mut c_void) -> c_int;

macro_rules! functions {
    ($($name:ident $(or $earlier:ident)? ($($argument:ty),*) -> $result:ty;)+) => {
        #[allow(non_snake_case)]
        pub struct Calls {
            $(pub $name: unsafe extern "C" fn($($argument),*) -> $result,)+
        }

        impl Calls {
            fn of(library: *mut c_void) -> Result<Self, String> {
                Ok(Self {$(
                    // SAFETY: Its header has declared the function so in every version.
                    $name: unsafe {
                        std::mem::transmute::<*mut c_void, unsafe extern "C" fn($($argument),*) -> $result>(
                            symbol(library, stringify!($name))
                                $(.or_else(|_| symbol(library, stringify!($earlier))))??,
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
    H5get_libversion(*mut c_uint, *mut c_uint, *mut c_uint) -> c_int;
    H5Eset_auto2(Id, *mut c_void, *mut c_void) -> c_int;
    H5Fopen(*const c_char, c_uint, Id) -> Id;
    H5Idec_ref(Id) -> c_int;
    H5Iget_type(Id) -> c_int;
    H5Literate2 or H5Literate(Id, c_int, c_int, *mut u64, Visit, *mut c_void) -> c_int;
    H5Aiterate2(Id, c_int, c_int, *mut u64, Visit, *mut c_void) -> c_int;
    H5Oopen(Id, *const c_char, Id) -> Id;
    H5DSis_scale(Id) -> c_int;
    H5DSget_scale_name(Id, *mut c_char, usize) -> isize;
    H5Dopen2(Id, *const c_char, Id) -> Id;
    H5Dget_access_plist(Id) -> Id;
    H5Dget_create_plist(Id) -> Id;
    H5Dget_space(Id) -> Id;
    H5Dget_type(Id) -> Id;
    H5Dread(Id, Id, Id, Id, Id, *mut c_void) -> c_int;
    H5Pset_chunk_cache(Id, usize, usize, f64) -> c_int;
    H5Pget_layout(Id) -> c_int;
    H5Pget_chunk(Id, c_int, *mut u64) -> c_int;
    H5Pget_nfilters(Id) -> c_int;
    H5Pget_filter2(Id, c_uint, *mut c_uint, *mut usize, *mut c_uint, usize, *mut c_char, *mut c_uint) -> c_int;
    H5Pfill_value_defined(Id, *mut c_int) -> c_int;
    H5Pget_fill_value(Id, Id, *mut c_void) -> c_int;
    H5Screate_simple(c_int, *const u64, *const u64) -> Id;
    H5Sget_simple_extent_dims(Id, *mut u64, *mut u64) -> c_int;
    H5Sselect_hyperslab(Id, c_int, *const u64, *const u64, *const u64, *const u64) -> c_int;
    H5Tget_native_type(Id, c_int) -> Id;
    H5Tget_size(Id) -> usize;
    H5Zfilter_avail(c_int) -> c_int;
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
            return Calls::of(library).and_then(with_wide_ids);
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

fn with_wide_ids(calls: Calls) -> Result<Calls, String> {
    let (mut major, mut minor, mut patch) = (0, 0, 0);
    // SAFETY: The pointers are valid.
    unsafe { (calls.H5get_libversion)(&mut major, &mut minor, &mut patch) };
    if (major, minor) < (1, 10) {
        return Err(format!("it has HDF5 {major}.{minor}, and needs 1.10 or later"));
    }
    Ok(calls)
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
    // SAFETY: The call takes no pointer. It keeps HDF5 from printing its errors, which each thread has to ask for.
    unsafe { (calls.H5Eset_auto2)(0, null_mut(), null_mut()) };
    let result = work(&calls);
    IS_IN_LIBRARY.store(false, Relaxed);
    result
}

impl Calls {
    /// Fails unless a function's `status` is that of a success.
    pub fn check(&self, status: c_int) -> Result<()> {
        /// The library gives these for what HDF5 refuses.
        const OF_HDF5: std::ops::RangeInclusive<c_int> = -108..=-101;
        if status == 0 {
            return Ok(());
        }
        // SAFETY: The library has a text for any number.
        let text = unsafe { CStr::from_ptr((self.nc_strerror)(status)) }.to_string_lossy();
        if OF_HDF5.contains(&status) {
            bail!("{DAMAGED} ({text})");
        }
        bail!("{text}")
    }
}
