//! The copy that stands beside a file while a job writes that in place.
//!
//! Invariants:
//! - The copy has its name, `NAME.JOB.previous`, only once it is whole and synced.
//! - A job has one copy of a file. After a failed close, its next open keeps that one.
//! - While the copy is there, no other job opens the file, changes it or replaces it.
//! - Only its job and its user remove it.

use std::io;

use crate::error::{ErrorKind, Result, insist, is_unusable_place, undone};
use crate::permissions::could_have_written;
use crate::place::{Note, Place};
use crate::{outdated, replaced};

/// Fails if any job but this `job` has a copy. The file may then be torn.
///
/// # Errors
/// Also if that cannot be found out.
pub fn check_no_other_copy(place: &Place, job: u64) -> Result<()> {
    let notes = match insist(|| place.notes()) {
        Err(error) if is_unusable_place(&error) => return Ok(()),
        listed => listed?,
    };
    for (other, note) in notes {
        if note != Note::InPlace || other == job {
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
    Ok(())
}

/// What the user can do with the `job`'s copy. `mv` would cost the file its links and its owner.
pub fn advice(place: &Place, job: u64) -> String {
    let quoted = |path: String| format!("'{}'", path.replace('\'', r"'\''"));
    let copy = quoted(place.previous(job).path().display().to_string());
    let file = quoted(place.to_string());
    format!(
        "to keep the file as it is, remove the copy of its previous version. \
         To move that copy back, run: cp {copy} {file} && rm {copy}"
    )
}

/// Whether the `job` has a copy.
pub fn exists(place: &Place, job: u64) -> io::Result<bool> {
    Ok(place.previous(job).status()?.is_some())
}

/// Says that the file is whole again. The `job`'s copy becomes the version that `draft` has
/// [replaced](crate::replaced).
pub fn retire(place: &Place, job: u64, draft: u64) -> io::Result<()> {
    let copy = place.previous(job);
    // Otherwise the copy could pass for a version that the draft has replaced, and a descriptor has changed.
    if outdated::forget_number_of(place, job, &copy).is_ok() {
        // If this fails, as on a full disk, the copy must go all the same.
        replaced::keep(place, draft, &copy).ok();
    }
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
