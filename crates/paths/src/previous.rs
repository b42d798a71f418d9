//! The copy that stands beside a file while a job writes that in place.
//!
//! Invariants:
//! - The copy has its name, `NAME.JOB.previous`, only once it is whole and synced.
//! - A job has one copy of a file. After a failed close, its next open keeps that one.
//! - While the copy is there, no other job opens the file, changes it or replaces it.
//! - Only its job and its user remove it.
//! - If there is nothing to copy, an empty *mark* takes its place, so that a restart is still told.
//! - If neither can be kept, the file is not changed.

use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::entry::{Entry, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist, is_unusable_place, look, undone};
use crate::permissions::could_have_written;
use crate::place::{INCOMPLETE, Listed, Note, Place};
use crate::rivals::conflict;
use crate::{deleted, doubt, earlier, guard, outdated, replaced, unfinished};

/// Fails if any job but this `job` has a copy, or has the file in doubt. It may then be torn.
///
/// # Errors
/// Also if that cannot be found out.
pub fn check_no_other_copy(place: &Place, job: u64) -> Result<()> {
    check_other_jobs(place, job, false, false)
}

/// Why the `job` could not restart from the missing file at `path`, if another job has deleted it or has left
/// its first save unfinished. A program that finds no file there would otherwise start from nothing.
pub fn why_missing(path: &Path, job: u64) -> Option<Error> {
    // This runs for every path that a program misses, so nearly all must end after one look.
    if matches!(look(|| path.with_file_name(INCOMPLETE).metadata()), Ok(None)) {
        return None;
    }
    let place = Place::of(path.as_os_str().as_bytes())?;
    let check = || {
        let notes = look(|| place.list_notes())?.unwrap_or_default();
        deleted::check(&place, job, &notes).and_then(|()| unfinished::check(&place, &notes))
    };
    // A fault that hides the notes is no sign that there are none.
    check().err().filter(|error| error.kind != ErrorKind::Denied)
}

/// As [`check_no_other_copy`]. An open that `may_restart` also fails if it would miss the last save.
///
/// One that `is_exclusive` is meant to destroy nothing, so it fails if its commit would take a deleted file's
/// bytes. h5py's mode "a" tries one after any failed open.
pub fn check_other_jobs(
    place: &Place,
    job: u64,
    may_restart: bool,
    is_exclusive: bool,
) -> Result<()> {
    let notes = match insist(|| place.list_notes()) {
        Err(error) if is_unusable_place(&error) => return Ok(()),
        listed => listed?,
    };
    if may_restart || is_exclusive {
        deleted::check(place, job, &notes)?;
    }
    if may_restart {
        unfinished::check(place, &notes)?;
        unfinished::check_own(place, guard::owner(job), &notes)?;
    }
    for &Listed { number: other, note, .. } in &notes {
        if note != Note::InPlace || other == guard::owner(job) {
            continue;
        }
        let copy = place.previous(other);
        let Some(found) = copy.status()? else { continue };
        // In a directory such as /tmp, a stranger could otherwise keep the user from the file.
        if could_have_written(found.owner, &place.file(), &place.dir)? {
            return Err(ErrorKind::Conflict.because(format!(
                "another job has not finished writing it in place. Once that job has ended: {}",
                advice(place, other)
            )));
        }
    }
    doubt::check(place, job, &notes)
}

/// Words the `error` for which no copy can be kept.
pub fn explain_refusal(error: Error) -> Error {
    let remedy = match error.kind {
        ErrorKind::NoSpace => "Free some room",
        ErrorKind::Denied => "Mend that",
        ErrorKind::Io | ErrorKind::Conflict => return error,
    };
    error.explained(|why| {
        format!(
            "no copy of its previous version can be kept, so a crash could tear it: {why}. \
             {remedy}, or take the file out of SHEAF_PATHS"
        )
    })
}

/// What the user can do with the `job`'s copy. `mv` would cost the file its links and its owner.
pub fn advice(place: &Place, job: u64) -> String {
    let (copy, earlier) = (place.previous(job), place.earlier(job));
    if !earlier.is_file() {
        return way_back(place, &copy, &quoted(&copy));
    }
    if !matches!(earlier::preferred(place, job), Ok(None)) {
        let both = format!("{} {}", quoted(&copy), quoted(&earlier));
        return format!(
            "{} is from before that save, and {} from before one rank's late part of it. So {}",
            quoted(&earlier),
            quoted(&copy),
            way_back(place, &earlier, &both)
        );
    }
    format!(
        "if a rank that had it open had yet to write its part, only {} is whole. Otherwise, {}",
        quoted(&earlier),
        way_back(place, &copy, &quoted(&copy))
    )
}

pub fn quoted(entry: &Entry) -> String {
    format!("'{}'", entry.path().display().to_string().replace('\'', r"'\''"))
}

/// How to go back to the version at `source`, and to remove the `copy`.
fn way_back(place: &Place, source: &Entry, copy: &str) -> String {
    let file = quoted(&place.file());
    let found = source.version().ok().flatten();
    if found.is_some_and(|found| found.size == 0) {
        return format!(
            "there is no copy of an earlier version. To keep the file as it is, remove {copy}. \
             To do without the file, run: rm -f {file} {copy}"
        );
    }
    // The job has died just before its rename, and `cp` would refuse two names of one file.
    if found.is_some_and(|found| place.holds(found.inode).unwrap_or(false)) {
        return format!("the file is still its previous version, so run: rm {copy}");
    }
    format!(
        "to keep the file as it is, remove the copy of its previous version. \
         To move that copy back, run: cp {} {file} && rm {copy}",
        quoted(source)
    )
}

/// Whether the `job` has a copy.
pub fn exists(place: &Place, job: u64) -> io::Result<bool> {
    Ok(place.previous(job).status()?.is_some())
}

/// Makes what stands in for a copy, at `entry`.
pub fn make_mark(entry: &Entry) -> io::Result<()> {
    insist(|| entry.remove().and_then(|()| entry.create(0o600))).map(drop)
}

/// Makes the synced file at `source` the `job`'s copy, unless `confirm` fails once rivals can see that.
pub fn give_name(
    place: &Place,
    job: u64,
    source: &Entry,
    confirm: impl FnOnce() -> Result<()>,
) -> Result<()> {
    // If another job is changing the file, this copy is torn, and must never be offered to the user.
    check_no_other_copy(place, job)?;
    let inode = source.version()?.ok_or_else(conflict)?.inode;
    let named = place.previous(job);
    let publish = || -> Result<()> {
        // A loss of power must leave no changed file without its copy, or no copy without its note.
        place.make_note(job, Note::InPlace)?;
        place.hidden_dir().sync_dir()?;
        insist(|| if_present(source.rename_to(&named)))?;
        if !named.leads_to(inode)? {
            return Err(conflict());
        }
        confirm()?;
        place.incomplete_dir().sync_dir()?;
        place.dir.sync_dir()?;
        if named.leads_to(inode)? { Ok(()) } else { Err(undone().into()) }
    };
    publish().inspect_err(|_| _ = remove(place, job))
}

/// Says that the file is whole again. The `job`'s copy becomes the version that `draft` has
/// [replaced](crate::replaced). If it is the `original` file, that was at this version when it lost its name.
pub fn retire(place: &Place, job: u64, draft: u64, original: Option<Version>) -> io::Result<()> {
    if place.note(job, Note::Earlier).status()?.is_none() {
        return move_on(place, job, draft, original);
    }
    let preferred = earlier::preferred(place, job)?;
    if let Some(earlier) = &preferred {
        insist(|| if_present(earlier.rename_to(&place.previous(job))))?;
    }
    earlier::remove(place, job)?;
    move_on(place, job, draft, original.filter(|_| preferred.is_none()))
}

/// As [`retire`], but an [`earlier`] version stays.
pub fn move_on(place: &Place, job: u64, draft: u64, original: Option<Version>) -> io::Result<()> {
    let copy = place.previous(job);
    let keep = || {
        let Some(version) = original.or(copy.version()?.filter(|found| found.size > 0)) else {
            return Ok(());
        };
        // Otherwise the copy could pass for a version that the draft has replaced, and a descriptor has changed.
        if original.is_none() {
            outdated::forget_number_of(place, job, &copy)?;
        }
        replaced::keep(place, draft, &copy, version)
    };
    // If this fails, as on a full disk, the copy must go all the same.
    keep().ok();
    remove(place, job)
}

/// Removes the `job`'s copy.
pub fn remove(place: &Place, job: u64) -> io::Result<()> {
    place.previous(job).remove()?;
    // A copy that a loss of power brought back would have the user undo a good save.
    place.incomplete_dir().sync_dir()?;
    if exists(place, job)? {
        return Err(undone());
    }
    // Without its copy, the note means nothing.
    place.note(job, Note::InPlace).remove().ok();
    Ok(())
}
