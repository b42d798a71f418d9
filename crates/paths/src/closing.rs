//! Ending a handle, and committing its draft.
//!
//! Invariants:
//! - A close that succeeds has seen the handle's changes synced, and at the file's name.
//! - A draft that lacks a write is never committed. It stays in sight, like a dead job's.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use sheaf_core::comm::Comm;

use crate::copy::{Copy, copy_share};
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::place::{Note, Place, Version, remove, sync_dir};
use crate::record::{Access, Draft, Locked, Record, Stage};
use crate::rivals::{self, conflict};

/// How a handle ends.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// It is closed, and commits what it has changed.
    Commit,
    /// It leaves its changes to the draft's next commit, which it makes itself if it is the last
    /// handle. So it is when several handles are closed in one call, as by `MPI_Finalize`.
    WithOthers,
    /// It is closed, and removes the file.
    Delete,
}

/// What all the ranks of a handle have done to the draft.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Changes {
    None,
    Synced,
    /// They must not be committed, for this reason.
    Flawed(ErrorKind, &'static str),
}

/// Takes a handle out of the `job`'s draft `id`. Says whether that has replaced the file.
pub fn leave(place: &Place, job: u64, id: u64, ending: Ending, changes: Changes) -> Result<bool> {
    let leave = || {
        let mut locked = Locked::take(place, job)?;
        let is_flawed = matches!(changes, Changes::Flawed(..));
        let own = [locked.record.ids(), vec![job]].concat();
        let Some(draft) = locked.record.draft(id) else {
            // Another job's commit has removed the record, and has spared a draft with no bytes.
            if Version::at(&place.note(id, Note::Spent))?.is_some() {
                place.remove_draft(id);
            }
            remove(&place.note(id, Note::Flawed))?;
            return if changes == Changes::None { Ok(false) } else { Err(conflict()) };
        };
        draft.handles -= 1;
        let outcome = settle(place, draft, ending, changes, &own);
        // A close that has failed must not be made good, in part, by another handle's.
        draft.is_spoiled |= outcome.is_err();
        let is_worth_keeping = draft.stage == Stage::Apart && draft.is_spoiled;
        if draft.handles == 0 && !is_worth_keeping {
            place.remove_draft(id);
        }
        let is_left_to_others = draft.stage == Stage::Apart && changes != Changes::None;
        let outcome = match (&place.link, ending) {
            (Some(link), Ending::Delete) => remove(link).map_err(Error::from).and(outcome),
            _ => outcome,
        };
        let saved = locked.save();
        // The record says it now.
        if is_flawed && saved.is_ok() {
            remove(&place.note(id, Note::Flawed)).ok();
        }
        match saved {
            Err(error) if is_left_to_others => outcome.and(Err(error.into())),
            // The commit stands. A record that lacks it only makes the job's later calls fail.
            _ => outcome,
        }
    };
    leave().map_err(|error| {
        let draft = place.draft(id);
        let advice =
            draft.is_file().then(|| format!(". What was written is in {}", draft.display()));
        error.explained(|why| format!("cannot commit {place}: {why}{}", advice.unwrap_or_default()))
    })
}

fn settle(
    place: &Place,
    draft: &mut Draft,
    ending: Ending,
    changes: Changes,
    own: &[u64],
) -> Result<bool> {
    let has_changes = changes == Changes::Synced || draft.has_orphaned_changes;
    match (draft.stage, changes) {
        (Stage::Removed, _) => Ok(false),
        _ if ending == Ending::Delete && place.link.is_none() => {
            discard(place, draft)?;
            remove(&place.file)?;
            Ok(false)
        }
        // The bytes are where they would be without Sheaf, and MPI has reported any failure.
        (Stage::InPlace, _) if ending == Ending::WithOthers => Ok(false),
        (_, Changes::Flawed(kind, why)) => Err(kind.because(why)),
        (Stage::InPlace, Changes::Synced) => match place.version()? {
            Some(found) if found.inode != draft.inode => Err(conflict()),
            _ => Ok(false),
        },
        (Stage::Apart, _) if ending == Ending::WithOthers && draft.handles > 0 => {
            draft.has_orphaned_changes = has_changes;
            Ok(false)
        }
        (Stage::Apart, _) if has_changes => commit(place, draft, own).map(|()| true),
        _ => Ok(false),
    }
}

/// Gives the draft the file's name. `own` has the numbers of the job and of its drafts.
fn commit(place: &Place, draft: &mut Draft, own: &[u64]) -> Result<()> {
    if draft.is_spoiled || Version::at(&place.note(draft.id, Note::Flawed))?.is_some() {
        return Err(ErrorKind::Io.because("another of this job's handles on it has failed"));
    }
    let path = place.draft(draft.id);
    let gone = || conflict().explained(|why| format!("its draft is gone, or {why}"));
    // While this is open, no other file can get the number of its inode.
    let opened = insist(|| if_present(open_to_sync(&path)))?.ok_or_else(gone)?;
    if opened.metadata()?.ino() != draft.inode {
        return Err(gone());
    }
    // A handle that has changed nothing has not synced, and may be committing for others.
    opened.sync_all()?;
    let is_expected = |found: Option<Version>| found.is_none() || found == draft.base;
    rivals::replace(place, draft.id, &path, is_expected)?.clear(place, own);
    draft.stage = Stage::InPlace;
    // Until the new name is durable, the draft's may be the only one that a loss of power leaves.
    sync_dir(place.dir())?;
    if draft.handles > 0 {
        place.note_in_place(draft.id);
    }
    Ok(())
}

fn open_to_sync(path: &Path) -> io::Result<File> {
    File::open(path).or_else(|_| File::options().write(true).open(path))
}

/// Takes its name away from a `draft`, whose file is about to be removed. The caller has the lock.
pub fn discard(place: &Place, draft: &mut Draft) -> Result<()> {
    // Its handles can still read, and soon there is no file to copy.
    if draft.stage == Stage::Hollow && draft.handles > 0 {
        let copy = Copy::begin(place, draft, Access::Read)?;
        copy_share(Comm::ALONE, place, draft.id, Stage::Hollow, copy.left)?;
        copy.finish(place, draft)?;
    }
    draft.stage = Stage::Removed;
    place.remove_draft(draft.id);
    Ok(())
}

/// Removes the `job`'s draft of the file, if it has one, and the file with it. Says whether it had.
/// Otherwise removing the file is up to MPI.
///
/// # Errors
/// If either could not be removed.
pub fn delete(place: &Place, job: u64) -> Result<bool> {
    let delete = || -> Result<bool> {
        // Removing a symbolic link leaves the file that it leads to as it is.
        if place.link.is_some() || !Record::may_exist(place, job) {
            return Ok(false);
        }
        let mut locked = Locked::take(place, job)?;
        let Some(draft) = locked.record.current(place)? else { return Ok(false) };
        discard(place, draft)?;
        locked.save()?;
        remove(&place.file)?;
        Ok(true)
    };
    delete().map_err(|error| error.explained(|why| format!("cannot delete {place}: {why}")))
}
