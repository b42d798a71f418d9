//! `MPI_File_delete`, which is one of MPI's two ways to empty a file.
//!
//! The program may die before it has saved the file anew. So the file gets a second name first, and then loses
//! its own as without Sheaf. While it is missing and that name is there, no other job opens it for reading.

use std::io;
use std::path::PathBuf;
use std::sync::LazyLock;

use sheaf_core::provisional::ONLY_LIKELY;

use crate::endings::{self, Undecided};
use crate::entry::Entry;
use crate::error::{Error, ErrorKind, Result, if_present, may_pass};
use crate::place::{Listed, Note, Place, random};
use crate::previous::quoted;
use crate::record::Locked;
use crate::{doubt, guard, kept};

/// The number under which a `job` keeps what it deletes. Zero would stand for every job that has no name.
fn owner(job: u64) -> u64 {
    static OF_PROCESS: LazyLock<u64> = LazyLock::new(random);
    Some(guard::owner(job)).filter(|owner| *owner != 0).unwrap_or(*OF_PROCESS)
}

/// Comes before the `job` deletes the file.
///
/// # Errors
/// If a fault keeps the file from getting its second name. The program's delete must then fail.
pub fn keep_before_delete(place: &Place, job: u64) -> Result<()> {
    match keep(place, owner(job)) {
        // The program may be deleting the file because the disk is full, or may be unable to delete it.
        Err(error) if !may_pass(&error) || place.lacks_dir() => Ok(()),
        kept => kept.map_err(|error| {
            Error::from(error).explained(|why| format!("cannot delete {place}: {why}"))
        }),
    }
}

fn keep(place: &Place, owner: u64) -> io::Result<()> {
    // Removing a symbolic link leaves the file that it leads to as it is.
    if place.link.is_some() {
        return Ok(());
    }
    match place.file().status()? {
        Some(found) if found.is_file() && found.version.size > 0 => {}
        Some(_) => return Ok(()),
        None => return take_over(place, owner),
    }
    // The lock makes the directories, and keeps them.
    let _locked = Locked::take_past_caches(place, owner)?;
    // A file that is being written in place may be torn.
    let copy = place.previous(owner);
    let has_copy = copy.version()?.is_some_and(|found| found.size > 0);
    match kept::keep(place, owner, Note::Deleted, &if has_copy { copy } else { place.file() }) {
        Ok(()) => endings::remember(place, owner, Undecided::Deletion),
        Err(error) => {
            if !kept::exists(place, owner, Note::Deleted)? {
                place.note(owner, Note::Deleted).remove()?;
            }
            // Another rank may have deleted the file just now.
            if_present::<()>(Err(error))?;
        }
    }
    Ok(())
}

/// A job that deletes the file again has no more use for it than the one that died.
fn take_over(place: &Place, owner: u64) -> io::Result<()> {
    let Some((number, version)) = find(place, owner, &place.list_notes()?)? else { return Ok(()) };
    if if_present(kept::keep(place, owner, Note::Deleted, &version))?.is_some() {
        endings::remember(place, owner, Undecided::Deletion);
        kept::remove(place, number, Note::Deleted)?;
    }
    Ok(())
}

/// Another job that has deleted the file, and what that has kept.
fn find(place: &Place, job: u64, notes: &[Listed]) -> io::Result<Option<(u64, Entry)>> {
    // The job may have got its name since it deleted the file.
    let is_own = |listed: &Listed| [job, owner(0)].contains(&listed.number);
    for listed in notes.iter().filter(|it| it.note == Note::Deleted && !is_own(it)) {
        if let Some(version) = kept::find(place, listed)?.filter(|_| place.is_missing()) {
            return Ok(Some((listed.number, version)));
        }
    }
    Ok(None)
}

/// Where the file is, if a job other than this one has deleted it and has not ended well.
pub fn kept_by_another(place: &Place, job: u64) -> Option<PathBuf> {
    let (_, version) = find(place, job, &place.list_notes().ok()?).ok()??;
    Some(version.path())
}

/// Fails an open for reading, if these `notes` show that another job has deleted the file.
pub fn check(place: &Place, job: u64, notes: &[Listed]) -> Result<()> {
    let Some((_, version)) = find(place, job, notes)? else { return Ok(()) };
    // What that job has deleted may have been in doubt. Once it is back, the next open offers the other versions.
    let mut doubt = String::new();
    if let Some(doubter) = doubt::doubter(place, notes)? {
        doubt += " It may mix two saves.";
        for (earlier, is_certain) in doubt::kept_versions(place, doubter) {
            let standing = if is_certain { "is certain to be a whole save" } else { ONLY_LIKELY };
            doubt += &format!(" {} {standing}.", quoted(&earlier));
        }
    }
    let (version, file) = (quoted(&version), quoted(&place.file()));
    Err(ErrorKind::Conflict.because(format!(
        "another job has deleted it and has not ended well.{doubt} Once that job has ended: to do without \
         the file, remove {version}. To bring it back, run: mv {version} {file}"
    )))
}
