//! A program's looks for a path that matches `SHEAF_FILES` or `SHEAF_PATHS`, and is missing. `shim/looks.c` calls this.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr, c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use parking_lot::Mutex;
use sheaf_core::FileName;
use sheaf_export::c_function;
use sheaf_paths::{Route, Routes};

use crate::error::Class;
use crate::ffi::guarded;
use crate::routes::ROUTES;
use crate::routing::copy_out;

/// The paths that the process has missed before `MPI_Init`.
static MISSED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// A shell that has loaded the layer never calls `MPI_Init`, and may look for ever.
const MOST_MISSED: usize = 1 << 16;

/// # Safety
/// `path` must be a terminated string, which outlives the result.
unsafe fn as_path<'a>(path: *const c_char) -> &'a Path {
    // SAFETY: the caller sees to it.
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()))
}

fn matches(routes: &Routes, path: &Path) -> bool {
    path.file_name().is_some_and(|name| routes.is_stored_by_name(&name.to_string_lossy()))
}

fn stand_in_for(path: &Path) -> Option<PathBuf> {
    // The look may come from within the reading of the routes, which must not be waited for needlessly.
    std::env::var_os("SHEAF_FILES")?;
    if !matches(&ROUTES, path) {
        return None;
    }
    let Ok(Route::Stored(name)) = ROUTES.route(path.as_os_str().as_bytes()) else { return None };
    sheaf_file::second_look(&FileName::new(str::from_utf8(&name).ok()?).ok()?)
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
            let mut missed = MISSED.lock();
            if missed.len() < MOST_MISSED {
                missed.extend(std::path::absolute(path));
            }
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

#[c_function(on_panic = true)]
unsafe extern "C" fn is_signpost(path: *const c_char) -> bool {
    // SAFETY: the shim passes a terminated string.
    sheaf_file::Signpost::is_any_at(unsafe { as_path(path) })
}
