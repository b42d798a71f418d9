//! Keeping the inode of a file that has a second hard link, or another owner.
//!
//! Such a file's draft is a new inode like any other, and is committed like any other. Only then are
//! its bytes copied into the *original*, which gets the name back when the last writer ends.
//!
//! Invariants:
//! - The original gets no byte before a commit, or the job's own removal of the name. So a crash before
//!   those, or a commit that fails, changes nothing under any name.
//! - It is changed only while it does not have the file's name, and only if nobody else has changed it.
//! - It waits under the name `.copy`, which a rival's commit removes. So it never undoes that commit.
//! - It is locked during the copy, since a job that uses another of its names sees none of these notes.
//!   Where it cannot be locked, it is [marked](crate::change_mark).

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;

use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_NOW, futimens};
use sheaf_core::timeouts;
use sheaf_net::os::ChangeLock;

use crate::change_mark;
use crate::copy::make_equal;
use crate::entry::{Status, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::place::{Note, Place};
use crate::record::{Draft, Record, Stage};
use crate::rights;
use crate::rivals::{self, conflict};

/// By an original's device and inode, the path under which this job last began a draft of it.
type Drafted = BTreeMap<(u64, u64), PathBuf>;

fn drafted() -> MutexGuard<'static, Drafted> {
    static DRAFTED: Mutex<Drafted> = Mutex::new(BTreeMap::new());
    DRAFTED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Lets this process find the job's new draft by the file's other names. Every process of the job does
/// so, and none forgets at its own close, since others may still have handles.
pub fn remember(place: &Place) {
    if let Ok(Some(file)) = place.file().status()
        && file.links > 1
    {
        drafted().insert((file.device, file.version.inode), place.path.clone());
    }
}

/// If the job has a draft of this very inode under another name, the place of that draft. `job` gives
/// the job's name, and is asked only if that is likely.
pub fn follow_hard_link(place: &Place, job: impl FnOnce() -> u64) -> Option<Place> {
    if drafted().is_empty() {
        return None;
    }
    let file = place.file().status().ok()??;
    let path = drafted().get(&(file.device, file.version.inode))?.clone();
    let first = Place::of(path.as_os_str().as_bytes())?.reached_by(place);
    let job = job();
    if Record::may_exist(place, job) {
        return None;
    }
    let mut record = Record::read(&first, job).ok()?;
    let draft = record.current(&first).ok()??;
    let original = draft.original?;
    // Without the first name, no commit is left that would notice a change by somebody else.
    if draft.has_no_name(&first) && original != file.version {
        return None;
    }
    // The inode may have gone since it was remembered, and another file may have its number.
    (original.inode == file.version.inode).then_some(first)
}

/// Whether the `draft` has an original with names other than the file's.
pub fn is_linked(place: &Place, draft: &Draft) -> Result<bool> {
    let Some(original) = draft.original else { return Ok(false) };
    if draft.stage == Stage::InPlace {
        let waiting = place.note(draft.id, Note::Copy).status()?;
        return Ok(waiting.is_some_and(|waiting| waiting.links > 1));
    }
    let file = place.file().status()?;
    Ok(file.is_some_and(|file| file.version == original && !place.is_only_name_of(&file)))
}

/// Fails if another job is copying its committed version into `file`. That job was the first to close.
pub fn check_no_copy_back(file: &File) -> Result<()> {
    if ChangeLock::is_held_on(file) {
        let why = "another job is saving it by another of its hard links";
        return Err(ErrorKind::Conflict.because(why));
    }
    Ok(())
}

/// As [`check_no_copy_back`], for a `draft` that is the file's own inode. Only such a draft is refused
/// for a mark, which may be a dead job's. Any other is committed, and stays apart from the original.
pub fn check_own_inode(draft: &File) -> Result<()> {
    check_no_copy_back(draft)?;
    change_mark::check(draft, None)
}

/// Comes before the first change to a `draft` that is the file's own inode. A copy back into that inode
/// would write over the change, so either this fails, or that copy does not begin.
pub fn announce_change(draft: &File) -> Result<()> {
    if Status::of(draft).is_ok_and(|found| found.links == 1) {
        return Ok(());
    }
    // A new time would stop a copy back that has met a fault, and leave the inode torn.
    check_own_inode(draft)?;
    // A copy back takes the lock and then looks at the time, so one of the two sees the other.
    let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
    futimens(draft, &Timestamps { last_access: now, last_modification: now }).ok();
    check_own_inode(draft)
}

/// Comes before the commit, which can still fail without harm. Gives the original its waiting name.
pub fn hold(place: &Place, draft: &Draft, committed: &Status) -> Result<()> {
    let Some(original) = draft.original else { return Ok(()) };
    let Some(file) = place.file().status()?.filter(|file| file.version == original) else {
        return Ok(());
    };
    let growth = committed.room.saturating_sub(file.room);
    if growth > 0 && !place.is_only_name_of(&file) && place.room()? < growth {
        return Err(ErrorKind::NoSpace.because("there is no room for it under its other names"));
    }
    let waiting = place.note(draft.id, Note::Copy);
    insist(|| waiting.remove().and_then(|()| if_present(place.file().link_to(&waiting))))?;
    Ok(())
}

/// Follows a close of a committed `draft`, which `has_committed` it or not, through a handle that
/// `has_written` or not. Gives a notice for the user if the file has had to become another inode.
///
/// # Errors
/// If one of the file's other names is left with neither the previous version nor this one. Or if the
/// handle's changes have not reached such a name, and it was opened by that, or they have no other.
pub fn update(
    place: &Place,
    draft: &mut Draft,
    has_committed: bool,
    has_written: bool,
) -> Result<Option<String>> {
    let has_changed = has_committed || has_written;
    let Some(expected) = draft.original.filter(|_| !draft.is_resting) else { return Ok(None) };
    let waiting = place.note(draft.id, Note::Copy);
    let has_other_names = is_linked(place, draft).unwrap_or(true);
    let is_last = draft.writers == 0;
    if !(is_last || (has_changed && (has_other_names || place.is_by_hard_link))) {
        return Ok(None);
    }
    // A rival that replaces what this close has committed may have built on that, so it is no loss.
    let is_removed = match has_committed {
        true => place.is_missing(),
        false => !place.holds(draft.inode).unwrap_or(false),
    };
    let mut is_torn = false;
    let is_due = is_last && !draft.is_nameless;
    let updated = copy_back(place, draft, expected, &mut is_torn).and_then(|committed| {
        if !is_due {
            return Ok(());
        }
        rights::before_return(place, draft, &waiting);
        give_name_back(place, draft.id, committed, expected.inode)
    });
    let Err(error) = updated else {
        if is_last && draft.handles > 0 {
            rest(place, draft);
        }
        return Ok(None);
    };
    draft.original = None;
    waiting.remove().ok();
    if has_changed && is_removed {
        let state =
            "It has been replaced or removed, and its other hard links may lack the changes";
        return Err(error.explained(|why| format!("{why}. {state}")));
    }
    if (is_torn && has_other_names) || (has_changed && place.is_by_hard_link) {
        let state = "It has the new version, but its other hard links may have only a part of that";
        return Err(error.explained(|why| format!("{why}. {state}")));
    }
    let why = error.message.unwrap_or_default();
    Ok(Some(format!("{place} is saved, but may have lost its owner or its hard links: {why}")))
}

/// Makes a draft whose original has the name again into one that can be committed once more. The job's
/// readers still have it open, and must see what the job's next writer writes.
fn rest(place: &Place, draft: &mut Draft) {
    draft.is_resting = true;
    // A commit would bring the name back. The original keeps waiting, for a writer by another name.
    if draft.has_no_name(place) {
        return;
    }
    place.note(draft.id, Note::Copy).remove().ok();
    draft.stage = Stage::Apart;
    draft.base = draft.original;
    draft.has_orphaned_changes = false;
    draft.is_unprotected = false;
}

/// Gives the version that it has copied.
fn copy_back(
    place: &Place,
    draft: &mut Draft,
    expected: Version,
    is_torn: &mut bool,
) -> Result<Version> {
    let waiting = place.note(draft.id, Note::Copy);
    let (source, target) = outlast_faults(|| -> Result<(File, File)> {
        let source = place.draft(draft.id).open_inode(draft.inode, OFlags::RDONLY)?;
        let target = waiting.open_inode(expected.inode, OFlags::RDWR)?.ok_or_else(conflict)?;
        // Otherwise a save by one of its other names would be undone.
        if draft.has_lost_original || Status::of(&target)?.version != expected {
            return Err(conflict());
        }
        Ok((source.ok_or_else(conflict)?, target))
    })?;
    let lock = ChangeLock::take(&target);
    if lock.is_none() {
        check_no_copy_back(&target)?;
    }
    let id = draft.id;
    let committed = Status::of(&source)?.version;
    let version = || insist(|| Status::of(&target)).map(|found| found.version);
    let mut left = Some(expected);
    let mut try_once = || {
        change_mark::check(&target, Some(id))?;
        if *is_torn {
            // A client of NFS asks its server for the version only at an open.
            waiting.open_inode(expected.inode, OFlags::RDONLY).ok();
        }
        // A save by one of its other names may have come just before the lock, or in a pause without one.
        let found = version()?;
        if left.is_some_and(|left| left != found) {
            return Err(conflict());
        }
        let is_repeated = std::mem::replace(is_torn, true);
        let copied = make_equal(place, &source, &target, is_repeated);
        // An outage can hide this try's own change. To give up then would tear the other names.
        left = version().ok();
        Ok(copied?)
    };
    outlast_faults(|| {
        if lock.is_some() {
            return try_once();
        }
        // Only for one try, so that a job that dies in a pause leaves no mark.
        change_mark::set(&target, id);
        try_once().inspect_err(|_| _ = change_mark::remove(&target, id))
    })?;
    *is_torn = false;
    // Once the mark has gone, the version may be another job's.
    let copied = version();
    if lock.is_none() {
        // A mark that stayed would part the links at the next save.
        outlast_faults(|| change_mark::remove(&target, id)).ok();
    }
    draft.original = Some(copied?);
    Ok(committed)
}

fn give_name_back(place: &Place, id: u64, committed: Version, original: u64) -> Result<()> {
    let waiting = place.note(id, Note::Copy);
    outlast_faults(|| {
        // A name that the program has removed stays away.
        if place.version()?.is_some_and(|found| found.inode != original) {
            rivals::replace(place, id, &waiting, original, |found| found == Some(committed))?;
            place.incomplete_dir().find_lost_names();
        }
        Ok(place.dir.sync_dir()?)
    })
}

/// Makes a call that is safe to repeat until it succeeds, or a fault has lasted for 20 s.
pub fn outlast_faults<T>(mut call: impl FnMut() -> Result<T>) -> Result<T> {
    for pause in timeouts::PATH_COPY_BACK_PAUSES {
        match call() {
            Err(Error { kind: ErrorKind::Io | ErrorKind::NoSpace, .. }) => thread::sleep(pause),
            outcome => return outcome,
        }
    }
    call()
}
