//! A program's looks for a path that matches `SHEAF_FILES` or `SHEAF_PATHS`, and is missing, and its opens
//! without MPI-IO of one that may mix two saves. `shim/looks.c` calls this.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use parking_lot::Mutex;
use sheaf_core::FileName;
use sheaf_export::c_function;
use sheaf_paths::{Place, Route, Routes};

use crate::error::Class;
use crate::ffi::guarded;
use crate::routes::ROUTES;
use crate::routing::copy_out;

/// The paths that the process has missed before `MPI_Init`.
static MISSED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// Those that it has opened for reading by then, and beside which Sheaf keeps something.
static READ: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

fn note(early: &Mutex<BTreeSet<PathBuf>>, path: &Path) {
    /// A shell that has loaded the layer never calls `MPI_Init`, and may look for ever.
    const MOST: usize = 1 << 16;
    let mut early = early.lock();
    if early.len() < MOST {
        early.extend(std::path::absolute(path));
    }
}

/// # Safety
/// `path` must be a terminated string, which outlives the result.
unsafe fn as_path<'a>(path: *const c_char) -> &'a Path {
    // SAFETY: the caller sees to it.
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()))
}

fn matches(routes: &Routes, path: &Path) -> bool {
    path.file_name().is_some_and(|name| routes.is_stored_by_name(&name.to_string_lossy()))
}

/// The name in the store of a `path` that matches `SHEAF_FILES`.
fn stored_name(path: &Path) -> Option<FileName> {
    if !matches(&ROUTES, path) {
        return None;
    }
    let Ok(Route::Stored(name)) = ROUTES.route(path.as_os_str().as_bytes()) else { return None };
    FileName::new(str::from_utf8(&name).ok()?).ok()
}

fn stand_in_for(path: &Path) -> Option<PathBuf> {
    sheaf_file::second_look(&stored_name(path)?)
}

/// Why the missing `path` is no sign that the `job` is to start from nothing, if it is a protected one.
fn why_path_is_missing(path: &Path, job: u64) -> Option<String> {
    let refusal = sheaf_paths::why_missing(path, job)?;
    let is_protected = matches!(ROUTES.route(path.as_os_str().as_bytes()), Ok(Route::Ordinary));
    is_protected.then(|| refusal.message.unwrap_or_default())
}

/// Leaves `found` as it is, unless the missing `path` is that of a stored file, or of one whose open will
/// tell the `job` what has become of it.
#[c_function]
unsafe extern "C" fn core_second_look(
    path: *const c_char,
    job: u64,
    found: &mut [u8; 4096],
) -> c_int {
    guarded(|| {
        // SAFETY: the system has just taken it for a terminated string.
        let path = unsafe { as_path(path) };
        let for_path = || why_path_is_missing(path, job).map(|_| sheaf_file::Signpost::stand_in());
        if let Some(other) = stand_in_for(path).or_else(for_path) {
            copy_out(other.as_os_str().as_bytes(), found);
        }
        Ok(())
    })
}

#[c_function]
unsafe extern "C" fn core_note_early_look(path: *const c_char) -> c_int {
    // The program may yet change its directory, so this must not fix where `ROUTES` start.
    static EARLY_ROUTES: LazyLock<Routes> = LazyLock::new(Routes::from_env);
    guarded(|| {
        // SAFETY: as above.
        let path = unsafe { as_path(path) };
        if matches(&EARLY_ROUTES, path) || sheaf_paths::why_missing(path, 0).is_some() {
            note(&MISSED, path);
        }
        Ok(())
    })
}

/// Fails if the program has missed a stored file before `MPI_Init`, and so may start from nothing.
#[c_function]
extern "C" fn core_check_early_looks() -> c_int {
    guarded(|| {
        let mut missed = std::mem::take(&mut *MISSED.lock());
        for path in &missed {
            if let Some(why) = why_path_is_missing(path, 0) {
                let path = path.display();
                return Err(Class::IO.because(format!(
                    "the program has looked for {path} before MPI_Init, and has missed it: {why}"
                )));
            }
        }
        // All of them get their signposts, so that one more start is enough.
        missed.retain(|path| stand_in_for(path).is_some());
        let Some(path) = missed.first() else { return Ok(()) };
        Err(Class::IO.because(format!(
            "the program has looked for {} before MPI_Init, and has missed its checkpoint. Start \
             the job again. If that path is still missing, first `sheaf export` the file and \
             `sheaf import` the result, or `sheaf rm` it",
            path.display()
        )))
    })
}

/// Why the `job` must not read the file at `path`, if another job may have left two saves mixed in it.
fn why_mixed(path: &Path, job: u64) -> Option<String> {
    let given = path.as_os_str().as_bytes();
    if !path.exists() {
        return sheaf_file::check_stand_in(&stored_name(path)?, job).err().map(|it| it.message);
    }
    // A flat file may lie under `SHEAF_PATHS` too.
    let flat = sheaf_file::check_flat_file(path, job).err().map(|refusal| refusal.message);
    if flat.is_some() || !matches!(ROUTES.route(given), Ok(Route::Ordinary)) {
        return flat;
    }
    let refusal = sheaf_paths::check_no_other_copy(&Place::of(given)?, job).err()?;
    Some(format!("cannot read {}: {}", path.display(), refusal.message.unwrap_or_default()))
}

#[c_function(on_panic = true)]
unsafe extern "C" fn may_be_mixed(path: *const c_char, job: u64, says_why: bool) -> bool {
    // SAFETY: the shim passes a terminated string.
    let why = why_mixed(unsafe { as_path(path) }, job);
    why.iter().filter(|_| says_why).for_each(|why| Class::FILE_IN_USE.because(why).print());
    why.is_some()
}

#[c_function]
unsafe extern "C" fn note_early_read(path: *const c_char) {
    // SAFETY: as above.
    note(&READ, unsafe { as_path(path) });
}

#[c_function(on_panic = false)]
extern "C" fn take_early_read(path: &mut [u8; 4096]) -> bool {
    READ.lock().pop_first().map(|read| copy_out(read.as_os_str().as_bytes(), path)).is_some()
}

#[c_function(on_panic = true)]
unsafe extern "C" fn is_signpost(path: *const c_char) -> bool {
    // SAFETY: the shim passes a terminated string.
    sheaf_file::Signpost::is_any_at(unsafe { as_path(path) })
}
