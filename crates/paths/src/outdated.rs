//! Descriptors that the job's own save has left on an old version of the file.
//!
//! An open by only some ranks cannot ask the others for their descriptors, and its close renames a new
//! inode over the file. Such a descriptor then reads old bytes, and what it writes misses the file.
//!
//! Invariants:
//! - No open succeeds on a rank that has such a descriptor, or whose descriptor the next commit outdates.
//! - Such a commit first notes the inode that it replaces. Without a note, a descriptor is of a file
//!   that the program itself has removed, and is none of Sheaf's business.

use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{io, thread};

use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::descriptors;
use crate::entry::{Entry, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist, is_unusable_place};
use crate::place::{Note, Place};
use crate::record::Locked;

/// A job's notes of one file. Every open lists them, so more give way to one for [`ANY_INODE`].
const MOST_NOTES: usize = 16;
const ANY_INODE: u64 = 0;

pub const ADVICE: &str = "Close that descriptor before the job opens the file for writing, \
                      or have its rank take part in that open";

/// The files of which this process has made notes, each with the job.
fn noted() -> MutexGuard<'static, BTreeSet<(PathBuf, u64)>> {
    static NOTED: Mutex<BTreeSet<(PathBuf, u64)>> = Mutex::new(BTreeSet::new());
    NOTED.lock().unwrap_or_else(PoisonError::into_inner)
}

fn note_of(place: &Place, job: u64, inode: u64) -> Entry {
    place.tagged_note(job, &inode.to_string(), Note::Outdated)
}

fn notes(place: &Place, job: u64) -> io::Result<Vec<Entry>> {
    let mut listed = insist(|| place.list_notes())?;
    listed.retain(|it| it.number == job && it.note == Note::Outdated);
    Ok(listed.into_iter().map(|it| it.entry).collect())
}

/// What a note says: the `draft` that has replaced a version, and how that version was then.
fn text_of(draft: u64, old: Version) -> PathBuf {
    Path::new(&format!("{draft:016x}")).join(format!("{:016x}", old.digest()))
}

fn write_note(note: &Entry, text: &Path) -> io::Result<()> {
    insist(|| note.remove().and_then(|()| note.create_symlink(text)))
}

/// Comes before the `job`'s `draft` replaces the version `old`. The caller has the lock.
pub fn note(place: &Place, job: u64, draft: u64, old: Version) -> io::Result<()> {
    noted().insert((place.path.clone(), job));
    let text = text_of(draft, old);
    let earlier = notes(place, job)?;
    if earlier.len() >= MOST_NOTES {
        let general = note_of(place, job, ANY_INODE);
        if general.status()?.is_none() {
            write_note(&general, &text)?;
        }
        earlier.iter().filter(|note| note.name() != general.name()).try_for_each(Entry::remove)?;
    }
    write_note(&note_of(place, job, old.inode), &text)
}

/// Says that no descriptor of the `job`'s misses the file, unless it would without Sheaf too.
pub fn forget(place: &Place, job: u64) {
    for note in notes(place, job).unwrap_or_default() {
        note.remove().ok();
    }
}

/// Says that a new `file` has its inode's number, so that no descriptor of an earlier one is left.
pub fn forget_number_of(place: &Place, job: u64, file: &Entry) -> io::Result<()> {
    file.version()?.map_or(Ok(()), |found| note_of(place, job, found.inode).remove())
}

/// Says that the job opens no more files.
pub fn forget_all() {
    let files = std::mem::take(&mut *noted());
    for (path, job) in files {
        if let Some(place) = Place::of(path.as_os_str().as_bytes()) {
            forget(&place, job);
            place.remove_empty_dirs();
        }
    }
}

/// Fails, once, if a version has been written since the `job` replaced it. The descriptor may be closed by now.
pub fn check_no_missed_write(place: &Place, job: u64) -> Result<()> {
    let listed = match insist(|| place.notes()) {
        Err(error) if is_unusable_place(&error) => return Ok(()),
        listed => listed?,
    };
    if !listed.contains(&(job, Note::Outdated)) {
        return Ok(());
    }
    for (draft, _) in listed.into_iter().filter(|(_, note)| *note == Note::Replaced) {
        let replaced = place.replaced(draft);
        let Some(found) = replaced.version()? else { continue };
        let note = note_of(place, job, found.inode);
        let Some(then) = insist(|| if_present(note.read_link()))? else { continue };
        let now = text_of(draft, found);
        // Another draft's note is of an earlier file that had this inode's number.
        if then.parent() == now.parent() && then != now {
            write_note(&note, &now).ok();
            return Err(ErrorKind::Conflict.because(format!(
                "this job has replaced it, and what a descriptor from before has written since is in {}. {ADVICE}",
                replaced.path().display()
            )));
        }
    }
    Ok(())
}

/// Fails if a rank of `comm` has a descriptor of a version that the `job` has replaced, or of the inode
/// that is `about_to_go`. This must follow the open, since until then another rank can commit unseen.
pub fn check_no_descriptor(
    comm: Comm,
    place: &Place,
    job: u64,
    about_to_go: Option<u64>,
) -> Result<()> {
    let look = || insist(|| has_descriptor(place, job, about_to_go));
    for pause in timeouts::PATH_FAULT_PAUSES {
        if !comm.any(!matches!(look(), Ok(false))) {
            return Ok(());
        }
        // It may be Sheaf's own, in another thread. That has it only for a moment, or under the lock.
        if comm.rank == 0 {
            Locked::take(place, job).ok();
        }
        comm.barrier();
        thread::sleep(pause);
    }
    comm.agree(match look() {
        Ok(false) => Ok(()),
        Ok(true) => Err(ErrorKind::Conflict.because(format!(
            "a rank has a descriptor of it from before other ranks opened it, which misses their version. {ADVICE}"
        ))),
        Err(error) => Err(Error::from(error)),
    })
}

fn has_descriptor(place: &Place, job: u64, about_to_go: Option<u64>) -> io::Result<bool> {
    let namesakes = if_present(descriptors::list(|name, _| name == place.name()))?;
    let is_noted = |inode| match note_of(place, job, inode).status() {
        Err(error) if is_unusable_place(&error) => Ok(false),
        found => found.map(|note| note.is_some()),
    };
    for descriptor in namesakes.unwrap_or_default() {
        let inode = descriptor.inode;
        // A commit that has failed leaves a note of the file itself.
        let is_outdated = about_to_go == Some(inode)
            || (!descriptor.is_of(&place.given) && (is_noted(inode)? || is_noted(ANY_INODE)?));
        if is_outdated && descriptor.dir_identity() == place.dir.identity() {
            return Ok(true);
        }
    }
    Ok(false)
}
