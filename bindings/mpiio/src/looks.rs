//! What a rank finds when it looks at one of Sheaf's paths without MPI-IO, and the judge of what it has
//! opened there. `shim/looks.c` calls this.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::{self, File};
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use parking_lot::Mutex;
use sheaf_core::FileName;
use sheaf_export::c_function;
use sheaf_file::{Sight, SignpostText, UNKNOWN_SIZE, insist};
use sheaf_paths::{Place, Route, Routes};

use crate::error::Class;
use crate::ffi::guarded;
use crate::routes::ROUTES;
use crate::routing::{copy_out, say_once};

/// The paths that the process has missed before `MPI_Init`.
static MISSED: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// Those that it has opened by then, and that may be Sheaf's.
static READ: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// How often a file may be replaced while it is judged.
const MOST_OPENS: usize = 16;

/// `enum outcome` in `shim/routing.h`.
#[repr(C)]
enum Outcome {
    AsFound,
    Absent,
    Elsewhere,
    Unreadable,
}

/// `struct answer` in `shim/routing.h`.
#[repr(C)]
struct Answer {
    outcome: Outcome,
    descriptor: c_int,
    size: u64,
    path: [u8; 4096],
}

/// `struct plain_open` in `shim/routing.h`.
#[repr(C)]
struct PlainOpen {
    descriptor: c_int,
    may_restart: bool,
    writes: bool,
    job: u64,
    says_why: bool,
}

/// What a program may have of a file that it opens.
enum Verdict {
    AsFound,
    Absent,
    Instead(File),
    /// Nothing but its size. The text says why.
    Refused(String, u64),
}

fn note(early: &Mutex<BTreeSet<PathBuf>>, path: &Path) {
    /// A shell that has loaded the layer never calls `MPI_Init`, and may look for ever.
    const MOST: usize = 1 << 16;
    let mut early = early.lock();
    if early.len() < MOST {
        // The path may begin at a descriptor, which the program is about to close.
        let dir = path.parent().filter(|dir| dir.starts_with("/proc/self/fd"));
        let resolved = || Some(dir?.canonicalize().ok()?.join(path.file_name()?));
        early.extend(resolved().or_else(|| std::path::absolute(path).ok()));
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

fn is_protected(path: &Path) -> bool {
    matches!(ROUTES.route(path.as_os_str().as_bytes()), Ok(Route::Ordinary))
}

/// Why the missing `path` is no sign that the `job` is to start from nothing, if it is a protected one.
fn why_path_is_missing(path: &Path, job: u64) -> Option<String> {
    let refusal = sheaf_paths::why_missing(path, job)?;
    is_protected(path).then(|| refusal.message.unwrap_or_default())
}

fn look_for_missing(path: &Path, job: u64, is_creating: bool) -> Sight {
    match stored_name(path) {
        Some(name) => sheaf_file::look_for_missing(&name, job, is_creating),
        None if why_path_is_missing(path, job).is_some() => Sight::Stored(UNKNOWN_SIZE),
        None => Sight::AsFound,
    }
}

fn look_at_signpost(path: &Path, text: &SignpostText, job: u64) -> Sight {
    let name = path.canonicalize().ok().and_then(|real| stored_name(&real));
    sheaf_file::look_at_found(name.as_ref(), Some(text), job)
}

fn look_at_found(path: &Path, job: u64, may_be_signpost: bool) -> Sight {
    match may_be_signpost.then(|| insist(path, || SignpostText::at(path))) {
        Some(Ok(Some(text))) => look_at_signpost(path, &text, job),
        Some(Err(_)) if matches(&ROUTES, path) && sheaf_file::is_readable(path) => {
            Sight::Stored(UNKNOWN_SIZE)
        }
        _ => sheaf_file::look_at_found(stored_name(path).as_ref(), None, job),
    }
}

impl Answer {
    fn give(&mut self, sight: Sight) {
        self.outcome = match sight {
            Sight::AsFound => Outcome::AsFound,
            Sight::Absent => Outcome::Absent,
            Sight::Flat(path) => {
                copy_out(path.as_os_str().as_bytes(), &mut self.path);
                Outcome::Elsewhere
            }
            Sight::Stored(size) => {
                self.size = size;
                Outcome::Unreadable
            }
        };
    }

    fn refuse(&mut self) {
        self.give(Sight::Stored(UNKNOWN_SIZE));
    }
}

#[c_function(on_panic = answer.refuse())]
unsafe extern "C" fn core_look_for_missing(
    path: *const c_char,
    job: u64,
    is_creating: bool,
    answer: &mut Answer,
) {
    // SAFETY: the system has just taken it for a terminated string.
    answer.give(look_for_missing(unsafe { as_path(path) }, job, is_creating));
}

#[c_function(on_panic = answer.refuse())]
unsafe extern "C" fn core_look_at_found(
    path: *const c_char,
    job: u64,
    may_be_signpost: bool,
    answer: &mut Answer,
) {
    // SAFETY: as above.
    answer.give(look_at_found(unsafe { as_path(path) }, job, may_be_signpost));
}

#[c_function]
unsafe extern "C" fn core_note_removal(path: *const c_char) {
    // SAFETY: as above.
    stored_name(unsafe { as_path(path) }).inspect(sheaf_file::note_removal);
}

#[c_function]
unsafe extern "C" fn core_note_early_look(path: *const c_char) {
    // The program may yet change its directory, so this must not fix where `ROUTES` start.
    static EARLY_ROUTES: LazyLock<Routes> = LazyLock::new(Routes::from_env);
    // SAFETY: as above.
    let path = unsafe { as_path(path) };
    if matches(&EARLY_ROUTES, path) || sheaf_paths::why_missing(path, 0).is_some() {
        note(&MISSED, path);
    }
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
        // All of them are put back, so that one more start is enough.
        missed.retain(|path| {
            !matches!(look_for_missing(path, 0, false), Sight::AsFound | Sight::Absent)
        });
        let Some(path) = missed.first() else { return Ok(()) };
        Err(Class::IO.because(format!(
            "the program has looked for {} before MPI_Init, and has missed its checkpoint. Start \
             the job again. If that path is still missing, first `sheaf export` the file and \
             `sheaf import` the result, or `sheaf rm` it",
            path.display()
        )))
    })
}

/// One open without MPI-IO, or by MPI itself.
struct Open<'a> {
    path: &'a Path,
    job: u64,
    may_restart: bool,
    writes: bool,
}

impl Open<'_> {
    fn cannot_read(&self, why: &str) -> String {
        format!("cannot read {}: {why}", self.path.display())
    }

    fn insist<T>(&self, look: impl Fn() -> io::Result<T>) -> Result<T, String> {
        insist(self.path, look).map_err(|error| error.message)
    }

    fn only_through_mpi(&self, size: u64) -> Verdict {
        let path = self.path.display();
        let why = format!(
            "{path} has none of the stored file's data, so reading it there fails. Open that file by its \
             own name through MPI-IO, or `sheaf export` it. With SHEAF_FORMAT=flat a new file lies at its path"
        );
        Verdict::Refused(why, size)
    }

    /// For an open that has found nothing.
    fn judge_missing(&self) -> Result<Verdict, String> {
        let Some(name) = stored_name(self.path) else {
            let why = why_path_is_missing(self.path, self.job);
            return why.map_or(Ok(Verdict::AsFound), |why| Err(self.cannot_read(&why)));
        };
        match sheaf_file::look_for_missing(&name, self.job, false) {
            Sight::AsFound | Sight::Absent => Ok(Verdict::AsFound),
            Sight::Stored(size) => Ok(self.only_through_mpi(size)),
            Sight::Flat(_) => {
                let image = sheaf_file::judge_image(&name, self.job).map_err(|it| it.message)?;
                image.map_or(Ok(Verdict::AsFound), |image| self.instead(&image))
            }
        }
    }

    /// A checkpoint's image is never opened for writing.
    fn instead(&self, image: &Path) -> Result<Verdict, String> {
        self.insist(|| File::open(image)).map(Verdict::Instead)
    }

    /// Judges the `opened` file, and whatever has the path now.
    fn judge_name(&self, opened: BorrowedFd) -> Result<Verdict, String> {
        let real = self.insist(|| self.path.canonicalize())?;
        if sheaf_file::is_readable(&real)
            && let Some(text) = self.insist(|| SignpostText::at(&real))?
        {
            return Ok(match look_at_signpost(&real, &text, self.job) {
                Sight::Stored(size) => self.only_through_mpi(size),
                _ => Verdict::Absent,
            });
        }
        // A flat file may lie under `SHEAF_PATHS` too.
        match sheaf_file::judge_flat_path(&real, self.job, self.may_restart)
            .map_err(|it| it.message)?
        {
            Sight::Absent => return Ok(Verdict::Absent),
            Sight::Flat(image) => return self.instead(&image),
            Sight::AsFound | Sight::Stored(_) => {}
        }
        if let Some(place) = Place::of(real.as_os_str().as_bytes()) {
            let mut checked = sheaf_paths::check_inode(&place, opened, self.job);
            if checked.is_ok() && is_protected(self.path) {
                checked = sheaf_paths::check_other_jobs(&place, self.job, self.may_restart, false);
            }
            checked.map_err(|it| self.cannot_read(&it.message.unwrap_or_default()))?;
        }
        Ok(Verdict::AsFound)
    }

    /// For an open that has given this descriptor. What is known of a name holds for the descriptor only
    /// if its file has had that name from before until after. Otherwise the name is opened again.
    fn judge_opened(&self, opened: BorrowedFd) -> Result<Verdict, String> {
        // SAFETY: it stays open, and this never closes it.
        let given = ManuallyDrop::new(unsafe { File::from_raw_fd(opened.as_raw_fd()) });
        let mut other = None;
        for _ in 0..MOST_OPENS {
            let file: &File = other.as_ref().unwrap_or(&given);
            let verdict = self.judge_name(file.as_fd());
            let identity = |found: fs::Metadata| (found.dev(), found.ino());
            let named = self.insist(|| sheaf_file::if_present(self.path.metadata()))?.map(identity);
            if named == Some(identity(self.insist(|| file.metadata())?)) {
                return verdict.map(|verdict| match verdict {
                    Verdict::AsFound => other.map_or(Verdict::AsFound, Verdict::Instead),
                    verdict => verdict,
                });
            }
            let again = || File::options().read(true).write(self.writes).open(self.path);
            match self.insist(|| sheaf_file::if_present(again()))? {
                Some(again) => other = Some(again),
                None => return self.judge_missing(),
            }
        }
        Err(self.cannot_read("it has been replaced again and again"))
    }
}

/// The one judge of what a rank has opened at `path`. Any error refuses.
#[c_function(on_panic = answer.refuse())]
unsafe extern "C" fn core_judge_open(path: *const c_char, open: PlainOpen, answer: &mut Answer) {
    let PlainOpen { descriptor, may_restart, writes, job, says_why } = open;
    // SAFETY: the shim passes a terminated string, and a descriptor that stays open.
    let (path, opened) =
        unsafe { (as_path(path), (descriptor >= 0).then(|| BorrowedFd::borrow_raw(descriptor))) };
    let open = Open { path, job, may_restart, writes };
    let verdict = opened.map_or_else(|| open.judge_missing(), |it| open.judge_opened(it));
    let size = || path.metadata().map_or(UNKNOWN_SIZE, |found| found.len());
    match verdict.unwrap_or_else(|why| Verdict::Refused(why, size())) {
        Verdict::AsFound => answer.give(Sight::AsFound),
        Verdict::Absent => answer.give(Sight::Absent),
        Verdict::Instead(file) => {
            (answer.outcome, answer.descriptor) = (Outcome::Elsewhere, file.into_raw_fd());
        }
        Verdict::Refused(why, size) => {
            if says_why {
                say_once(why);
            }
            answer.give(Sight::Stored(size));
        }
    }
}

/// Says whether the `descriptor`, which can write the file at `path`, has been noted for the job's other ranks.
#[c_function(on_panic = false)]
unsafe extern "C" fn path_note_plain_writer(
    path: *const c_char,
    descriptor: c_int,
    is_first_rank: bool,
    job: extern "C" fn() -> u64,
) -> bool {
    // SAFETY: the shim passes a terminated string, and a descriptor that stays open. This never closes it.
    let (path, file) = unsafe { (as_path(path), ManuallyDrop::new(File::from_raw_fd(descriptor))) };
    let is_seen_by_kernel = sheaf_file::has_writers(&file).unwrap_or(false);
    if is_seen_by_kernel || !is_protected(path) {
        return false;
    }
    let real = path.canonicalize().unwrap_or_else(|_| path.into());
    let Some(place) = Place::of(real.as_os_str().as_bytes()) else { return false };
    sheaf_paths::note_plain_writer(&place, is_first_rank, || job()).unwrap_or_else(|why| {
        let (path, why) = (path.display(), why.message.unwrap_or_default());
        say_once(format!("other ranks' saves of {path} may miss this rank's descriptor: {why}"));
        false
    })
}

#[c_function]
extern "C" fn path_note_plain_close() {
    sheaf_paths::note_plain_close();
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
