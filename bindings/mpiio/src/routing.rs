//! What the shim calls to route a path, and to protect an ordinary file. `shim/routing.h` declares it.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, CString, OsStr, c_char, c_int, c_void};
use std::io::Write;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::LazyLock;

use parking_lot::Mutex;
use sheaf_core::open_file::Edit;
use sheaf_export::c_function;
use sheaf_file::Comm;
use sheaf_paths::{Alarm, Ending, ErrorKind, MpiFile, Place, Request, Route, Span};

use crate::error::{Class, Error, Result};
use crate::ffi::guarded;
use crate::mpi::MpiComm;
use crate::routes::ROUTES;
use crate::unwind::has_panicked;

type Handle = Mutex<sheaf_paths::Handle>;

unsafe extern "C" {
    fn shim_open_native(native: *mut c_void, draft: *const c_char, is_protected: bool) -> bool;
    fn shim_expect_draft(native: *mut c_void);
    fn shim_close_native(native: *mut c_void);
}

/// The shim's record of the arguments and the result of MPI's own open.
struct NativeOpen(*mut c_void);

impl MpiFile for NativeOpen {
    fn open(&mut self, draft: Option<&OsStr>, is_protected: bool) -> bool {
        let draft = draft.map(|path| CString::new(path.as_bytes()).expect("it came from a string"));
        let path = draft.as_deref().map_or(std::ptr::null(), CStr::as_ptr);
        // SAFETY: the record lasts for the whole of `path_open`, and the path is null or terminated.
        unsafe { shim_open_native(self.0, path, is_protected) }
    }

    fn expect_draft(&mut self) {
        // SAFETY: as above.
        unsafe { shim_expect_draft(self.0) }
    }

    fn close(&mut self) {
        // SAFETY: as above.
        unsafe { shim_close_native(self.0) }
    }
}

fn translate(error: sheaf_paths::Error) -> Error {
    let class = match error.kind {
        ErrorKind::Io => Class::IO,
        ErrorKind::NoSpace => Class::NO_SPACE,
        ErrorKind::Denied => Class::ACCESS,
        ErrorKind::Conflict => Class::FILE_IN_USE,
    };
    error.message.map_or(class.quietly(), |message| class.because(message))
}

/// Prints `notice` on standard error, unless this process has done so before.
pub fn say_once(notice: String) {
    static SAID: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
    if SAID.lock().insert(xxhash_rust::xxh3::xxh3_64(notice.as_bytes())) {
        std::io::stderr().write_all(format!("sheaf: {notice}\n").as_bytes()).ok();
    }
}

fn name_leftovers(place: &Place, leftovers: Vec<PathBuf>) {
    for leftover in leftovers {
        let leftover = leftover.display();
        say_once(format!(
            "a job has not closed {place}. What it wrote, if anything, is in {leftover}"
        ));
    }
}

fn say_unprotected(place: &Place, obstacle: Option<String>) {
    if let Some(why) = obstacle {
        say_once(format!("{place} is left to MPI, and a crash may leave half of it: {why}"));
    }
}

/// # Safety
/// `path` must be a terminated string.
unsafe fn place_of(path: *const c_char) -> Result<Place> {
    // SAFETY: the caller sees to it.
    let path = unsafe { CStr::from_ptr(path) };
    Place::of(path.to_bytes())
        .ok_or_else(|| Class::BAD_FILE.because(format!("{path:?} is no file")))
}

/// Copies `text` and a terminator, or as much as fits.
pub fn copy_out(text: &[u8], into: &mut [u8]) {
    let length = text.len().min(into.len() - 1);
    into[..length].copy_from_slice(&text[..length]);
    into[length] = 0;
}

#[repr(C)]
enum RouteKind {
    LeftToMpi,
    Ordinary,
    Stored,
    Refused,
}

#[repr(C)]
struct FoundRoute {
    kind: RouteKind,
    /// A name that does not fit is too long for the store anyway.
    name: [u8; sheaf_core::FileName::MAX_LENGTH + 8],
    is_update: bool,
}

#[c_function]
extern "C" fn read_routes() {
    LazyLock::force(&ROUTES);
    sheaf_paths::name_launch_by(sheaf::drafts::name_of_launch);
    // The routes name a file by its path from the store, so both must mean the same folder.
    sheaf_file::start();
}

#[c_function(on_panic = found.kind = RouteKind::Refused)]
unsafe extern "C" fn find_route(path: *const c_char, found: &mut FoundRoute) {
    // SAFETY: the shim passes a terminated string.
    let path = unsafe { CStr::from_ptr(path) };
    found.is_update = ROUTES.is_update(path.to_bytes());
    found.kind = match ROUTES.route(path.to_bytes()) {
        Ok(Route::LeftToMpi) => RouteKind::LeftToMpi,
        Ok(Route::Ordinary) => RouteKind::Ordinary,
        Ok(Route::Stored(name)) => {
            copy_out(&name, &mut found.name);
            RouteKind::Stored
        }
        Err(error) => {
            error.message.into_iter().for_each(say_once);
            RouteKind::Refused
        }
    };
}

#[c_function]
unsafe extern "C" fn path_open(
    comm: MpiComm,
    path: *const c_char,
    request: Request,
    native: *mut c_void,
    handle: &mut Option<Box<Handle>>,
) -> c_int {
    guarded(|| {
        // SAFETY: MPI requires a terminated string.
        let place = unsafe { place_of(path) };
        let mut native = NativeOpen(native);
        let is_any_missing = Comm::from(comm).any(place.is_err());
        let (Ok(place), false) = (place, is_any_missing) else {
            // MPI has its own error for such a path.
            native.open(None, false);
            return Ok(());
        };
        let opened =
            sheaf_paths::open(comm.into(), &place, request, &mut native).map_err(translate)?;
        name_leftovers(&place, opened.leftovers);
        say_unprotected(&place, opened.obstacle);
        opened.notice.into_iter().for_each(say_once);
        *handle = opened.handle.map(|handle| Box::new(handle.into()));
        Ok(())
    })
}

#[c_function(on_panic = 0)]
extern "C" fn path_draft(handle: &Handle) -> u64 {
    handle.lock().draft()
}

#[c_function(on_panic = -1)]
extern "C" fn path_version_being_read(handle: &Handle) -> c_int {
    handle.lock().being_read.unwrap_or(-1)
}

#[c_function(on_panic = false)]
extern "C" fn path_is_left_to_mpi(handle: &Handle) -> bool {
    handle.lock().is_left_to_mpi()
}

#[c_function(on_panic = true)]
extern "C" fn path_awaits_rename(handle: &Handle) -> bool {
    handle.lock().awaits_rename()
}

#[c_function(on_panic = true)]
extern "C" fn path_has_changed(handle: &Handle) -> bool {
    handle.lock().has_changed()
}

#[c_function]
extern "C" fn path_take_over_changes(handle: &Handle) {
    handle.lock().take_over_changes();
}

#[c_function]
extern "C" fn path_identify(handle: &Handle, device: &mut u64, inode: &mut u64) {
    if let Some(found) = handle.lock().identify() {
        (*device, *inode) = found;
    }
}

#[c_function]
extern "C" fn path_before(handle: &Handle, comm: Option<&MpiComm>, edit: Option<&Edit>) -> c_int {
    guarded(|| {
        let mut handle = handle.lock();
        let ready = handle.before(comm.map(|comm| (*comm).into()), edit.copied());
        handle.notice.take().into_iter().for_each(say_once);
        ready.map_err(translate)
    })
}

#[c_function]
extern "C" fn path_after(handle: &Handle, was_refused: bool, has_failed: bool) {
    handle.lock().after(was_refused, has_failed);
}

#[c_function]
extern "C" fn path_note_lack_of_room(handle: &Handle) {
    handle.lock().note_lack_of_room();
}

#[c_function]
extern "C" fn path_after_write(
    handle: &Handle,
    comm: Option<&MpiComm>,
    span: Option<&Span>,
    was_refused: bool,
    has_failed: bool,
) {
    let comm = comm.map(|comm| (*comm).into());
    handle.lock().after_write(comm, span.copied(), was_refused, has_failed);
}

#[c_function]
extern "C" fn path_after_resize(handle: &Handle, comm: MpiComm, is_empty: bool) {
    handle.lock().after_resize(comm.into(), is_empty);
}

#[c_function(on_panic = false)]
extern "C" fn path_begin_close(handle: &Handle, comm: MpiComm, ending: Ending) -> bool {
    handle.lock().begin_close(comm.into(), ending)
}

#[c_function(on_panic = None)]
extern "C" fn path_make_alarm(handle: &Handle) -> Option<Box<Alarm>> {
    Some(Box::new(handle.lock().alarm()))
}

#[c_function]
extern "C" fn path_raise_alarm(alarm: Option<&Alarm>) {
    alarm.into_iter().for_each(Alarm::raise);
}

#[c_function]
extern "C" fn path_free_alarm(alarm: Option<Box<Alarm>>) {
    drop(alarm);
}

#[c_function]
extern "C" fn path_keep_descriptor(handle: &Handle) {
    handle.lock().keep_descriptor();
}

#[c_function(on_panic = 0)]
extern "C" fn path_reader(handle: &Handle) -> c_int {
    handle.lock().reader().map_or(0, AsRawFd::as_raw_fd)
}

#[c_function]
extern "C" fn path_sync(handle: &Handle) -> c_int {
    guarded(|| handle.lock().sync().map_err(translate))
}

#[c_function]
extern "C" fn path_after_sync(handle: &Handle, comm: MpiComm) -> c_int {
    guarded(|| handle.lock().after_sync(comm.into()).map_err(translate))
}

#[c_function]
extern "C" fn path_sync_beside(handle: &Handle, synced: &Handle) {
    let is_by_whole_job = synced.lock().is_whole_job();
    // Another thread may be in a collective call on it, which waits for a rank that waits for this one.
    if let Some(mut handle) = handle.try_lock() {
        handle.sync_beside(is_by_whole_job);
    }
}

#[c_function]
extern "C" fn path_leave_unfinished(handle: &Handle) {
    handle.lock().is_unfinished = true;
}

#[c_function]
extern "C" fn path_discount_syncs(handle: &Handle) {
    handle.lock().discount_syncs();
}

#[c_function]
extern "C" fn path_end(
    handle: Box<Handle>,
    comm: MpiComm,
    ending: Ending,
    has_committed: &mut bool,
    has_written_in_place: &mut bool,
    is_left_torn: &mut bool,
) -> c_int {
    guarded(|| {
        let mut handle = handle.into_inner();
        handle.after(false, has_panicked());
        let ended = handle.end(comm.into(), ending).map_err(translate)?;
        ended.notices.into_iter().for_each(say_once);
        *has_committed = ended.has_committed;
        *has_written_in_place = ended.has_written_in_place;
        *is_left_torn = ended.is_left_torn;
        Ok(())
    })
}

#[c_function]
extern "C" fn path_name_readers(job: u64) {
    sheaf_paths::name_readers(job);
}

#[c_function(on_panic = false)]
extern "C" fn path_free_room(writing: BorrowedFd, is_rank: bool) -> bool {
    sheaf_paths::free_room_for_write(writing, is_rank)
}

#[c_function]
extern "C" fn path_finalize(job: MpiComm) {
    sheaf_paths::finalize(job.into());
}

#[c_function]
extern "C" fn path_exit_with_success() {
    sheaf_paths::exit_with_success();
}

#[c_function]
unsafe extern "C" fn path_delete(path: *const c_char, job: u64, had_draft: &mut bool) -> c_int {
    guarded(|| {
        // SAFETY: MPI requires a terminated string.
        if let Ok(place) = unsafe { place_of(path) } {
            sheaf_paths::keep_before_delete(&place, job).map_err(translate)?;
            *had_draft = sheaf_paths::delete(&place, job).map_err(translate)?;
        }
        Ok(())
    })
}

#[c_function(on_panic = true)]
unsafe extern "C" fn path_is_open(path: *const c_char, job: extern "C" fn() -> u64) -> bool {
    // SAFETY: the shim passes a terminated string.
    unsafe { place_of(path) }.is_ok_and(|place| sheaf_paths::is_open_in(&place, || job()))
}

#[c_function(on_panic = false)]
unsafe extern "C" fn path_of_draft(path: *const c_char, job: u64, draft: &mut [u8; 4096]) -> bool {
    // SAFETY: the shim passes a terminated string.
    let Ok(place) = (unsafe { place_of(path) }) else { return false };
    let found = sheaf_paths::draft_path(&place, job);
    // PnetCDF then gives up before MPI's open, which would name them.
    if found.is_none() && place.is_missing() {
        name_leftovers(&place, sheaf_paths::leftovers(&place, job));
    }
    // So it does if a job that died in place has left the file without a format.
    if let Err(refusal) = sheaf_paths::check_no_other_copy(&place, job) {
        refusal.message.into_iter().for_each(|why| say_once(format!("{place} may be torn: {why}")));
    }
    // If it took a deleted file for missing, the model would start cold. MPI's open refuses it.
    let found = found.or_else(|| sheaf_paths::kept_by_another(&place, job));
    found.inspect(|found| copy_out(found.as_os_str().as_bytes(), draft)).is_some()
}

#[c_function(on_panic = 0)]
unsafe extern "C" fn path_identity(path: *const c_char) -> u64 {
    // SAFETY: the shim passes a terminated string.
    unsafe { place_of(path) }.map_or(0, |place| place.identity())
}

#[c_function(on_panic = 0)]
unsafe extern "C" fn path_driver_length(path: *const c_char) -> usize {
    // SAFETY: the shim passes a terminated string.
    let (driver, _) = Place::split_driver(unsafe { CStr::from_ptr(path) }.to_bytes());
    driver.len()
}
