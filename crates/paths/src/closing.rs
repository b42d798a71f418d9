//! Ending a handle, and committing its draft.
//!
//! Invariants:
//! - A close that succeeds has seen the handle's changes synced, and at the file's name.
//! - A close that fails leaves the previous file at that name, or says that it could not.
//! - A draft that lacks a write is never committed. It stays in sight, like a dead job's.

use std::cell::Cell;
use std::{fs, io, thread};

use rustix::fs::OFlags;
use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::copy::{Copy, copy_share};
use crate::departures::{Departure, Unsaved};
use crate::entry::{Status, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist, may_pass};
use crate::place::{Note, Place};
use crate::record::{Access, Draft, Locked, Member, Record, Stage, Wait};
use crate::rivals::{self, Overtaken, conflict, is_base};
use crate::{original, rights, stranded};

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
    /// Another handle is closed next, as by `ncmpi_close`, and answers for its changes. So this close
    /// fails only if they are flawed.
    HandOver,
    /// It has emptied the draft and written nothing, and the file is to stay as it was. No other handle
    /// can then commit that draft.
    Abort,
}

impl Ending {
    fn leaves_changes_to_others(self) -> bool {
        matches!(self, Self::WithOthers | Self::HandOver)
    }
}

/// Why a file is no longer protected once it has been committed.
pub const IN_PLACE: &str =
    "the job has closed one of its handles on it, and another now writes in place";

/// What the end of a handle has done. Only the leader knows.
#[derive(Debug, Default)]
pub struct Ended {
    /// Whether it has replaced the file.
    pub has_committed: bool,
    /// Whether the handle has changed a file that was not protected.
    pub has_written_in_place: bool,
    /// Why it was not, unless the user has been told.
    pub obstacle: Option<String>,
    /// What else the user must be told.
    pub notice: Option<String>,
}

/// What all the ranks of a handle have done to the draft.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Changes {
    None,
    Synced,
    /// They must not be committed, for this reason.
    Flawed(ErrorKind, &'static str),
}

/// Takes a handle out of the `job`'s draft `id`.
pub fn leave(
    place: &Place,
    job: u64,
    id: u64,
    member: Member,
    ending: Ending,
    changes: Changes,
) -> Result<Ended> {
    let mut ended = Ended::default();
    let mut leave = || {
        let mut locked = Locked::take(place, job).inspect_err(|_| {
            let spoils = changes != Changes::None;
            leave_unrecorded(place, id, Departure { member, spoils, unsaved: None });
            try_to_record(place, job);
        })?;
        let is_flawed = matches!(changes, Changes::Flawed(..));
        let own = [locked.record.ids(), vec![job]].concat();
        let Some(draft) = locked.record.draft(id) else {
            // Another job's commit has removed the record, and has spared a draft with no bytes.
            if place.find_note(id, Note::Spent)?.is_some() {
                place.remove_draft(id);
            }
            place.remove_flaws(id)?;
            return if changes == Changes::None { Ok(false) } else { Err(conflict()) };
        };
        let before = draft.clone();
        draft.remove(member);
        if draft.has_stand_in {
            discard_if_unlinked(place, draft).ok();
            place.note(id, Note::Copy).remove().ok();
        }
        // If the original cannot have its name back now, it stays in sight, as after a crash.
        let is_displaced = draft.stage == Stage::Linked
            && draft.handles == 0
            && undo_separation(place, draft, &own)
                .is_err_and(|error| error.kind != ErrorKind::Conflict);
        if draft.stage == Stage::InPlace && changes != Changes::None {
            // The handle may have made all its changes before another committed them.
            let has_changed = || place.version().is_ok_and(|found| found != draft.base);
            if !draft.is_unprotected && has_changed() {
                draft.is_unprotected = true;
                ended.obstacle = Some(IN_PLACE.into());
            }
            ended.has_written_in_place = draft.is_unprotected;
        }
        let outcome = settle(place, draft, ending, changes, &own);
        // A close that has failed must not be made good, in part, by another handle's.
        draft.is_spoiled |= outcome.is_err();
        let outcome = if draft.stage == Stage::InPlace {
            let has_committed = matches!(outcome, Ok(true));
            let has_written = changes != Changes::None && !ending.leaves_changes_to_others();
            let updated = original::update(place, draft, has_committed, has_written);
            outcome.and(updated.map(|notice| ended.notice = notice)).map(|()| has_committed)
        } else {
            outcome
        };
        if ended.notice.is_none() {
            ended.notice = rights::notice_of_lost_group(place, &before, draft);
        }
        if draft.handles == 0 && draft.original.is_some() {
            place.note(id, Note::Copy).remove().ok();
        }
        let is_failed_save = draft.is_spoiled && ending != Ending::Abort;
        let is_worth_keeping = is_displaced || (draft.stage == Stage::Apart && is_failed_save);
        if draft.handles == 0 && draft.has_stand_in && is_worth_keeping {
            stranded::note_failure(place, draft);
        }
        if draft.handles == 0 && !is_worth_keeping {
            place.note(id, Note::StandIn).remove().ok();
            place.remove_draft(id);
        }
        let awaits_commit = draft.stage == Stage::Apart && !draft.is_resting;
        let is_left_to_others = awaits_commit && changes != Changes::None;
        let outcome = match (&place.link, ending) {
            (Some(link), Ending::Delete) => {
                insist(|| if_present(fs::remove_file(link))).map_err(Error::from).and(outcome)
            }
            _ => outcome,
        };
        let after = draft.clone();
        let Err(error) = locked.save() else {
            // The record says it now.
            if is_flawed {
                place.remove_flaws(id).ok();
            }
            return outcome;
        };
        // A commit stands. A record that lacks it only makes the calls of other processes fail.
        let outcome = if is_left_to_others { outcome.and(Err(error.into())) } else { outcome };
        let spoils = after.is_spoiled || is_left_to_others;
        let unsaved = Some(Box::new(Unsaved { before, after }));
        leave_unrecorded(place, id, Departure { member, spoils, unsaved });
        drop(locked);
        try_to_record(place, job);
        outcome
    };
    leave().map(|has_committed| Ended { has_committed, ..ended }).map_err(|error| {
        let draft = place.draft(id);
        let advice =
            draft.is_file().then(|| format!(". What was written is in {}", draft.path().display()));
        error.explained(|why| format!("cannot commit {place}: {why}{}", advice.unwrap_or_default()))
    })
}

/// Follows a close that could not change the record of the draft `id`.
fn leave_unrecorded(place: &Place, id: u64, departure: Departure) {
    if departure.spoils {
        // The job's other processes have only this note to keep them from a commit.
        place.make_note(id, Note::Flawed).ok();
    }
    departure.remember();
}

/// Taking the lock stores the departures. The fault may have passed, but a close must not wait for that.
fn try_to_record(place: &Place, job: u64) {
    Locked::try_take(place, job, &mut Wait::beside(place)).ok();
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
        (Stage::Removed, _) if draft.has_lost_original && changes != Changes::None => {
            Err(ErrorKind::Conflict
                .because("it has been replaced, and its other names lack the changes"))
        }
        (Stage::Removed, _) => Ok(false),
        _ if ending == Ending::Delete && place.link.is_none() => {
            remove_file(place, draft)?;
            Ok(false)
        }
        (Stage::Apart, _) if ending == Ending::Abort => {
            draft.is_spoiled = true;
            Ok(false)
        }
        // The bytes are where they would be without Sheaf, and MPI has reported any failure.
        (Stage::InPlace, _) if ending == Ending::WithOthers => Ok(false),
        (_, Changes::Flawed(kind, why)) => Err(kind.because(why)),
        (Stage::InPlace, _) if ending == Ending::HandOver => Ok(false),
        // Whatever has the name now is another file. The copy back decides this close.
        (Stage::InPlace, _) if draft.is_nameless && draft.original.is_some() => Ok(false),
        (Stage::InPlace, Changes::Synced) => {
            // A commit that has failed may have left the name unsynced, or have taken it back.
            if draft.is_spoiled {
                if !place.holds(draft.inode)? {
                    return Err(conflict());
                }
                place.dir.sync_dir()?;
            }
            rivals::confirm(place, draft.inode, own)?.clear(place, own);
            Ok(false)
        }
        (Stage::Apart, _) if ending.leaves_changes_to_others() && draft.handles > 0 => {
            draft.has_orphaned_changes = has_changes;
            Ok(false)
        }
        (Stage::Apart, _) if has_changes => commit(place, draft, own).map(|()| true),
        (Stage::Apart, _) if draft.has_stand_in && draft.handles == 0 && !draft.is_spoiled => {
            give_back(place, draft, own)
        }
        _ => Ok(false),
    }
}

/// Ends a draft that is the file's own inode, and that MPI has not changed. Descriptors and hard
/// links need it to have the name again. Says whether that was a commit.
fn give_back(place: &Place, draft: &mut Draft, own: &[u64]) -> Result<bool> {
    let entry = place.draft(draft.id);
    let versions = entry.version()?.zip(draft.base);
    if versions.is_some_and(|(found, stand_in)| !found.looks_like(stand_in)) {
        // A descriptor has written.
        return commit(place, draft, own).map(|()| true);
    }
    if let Ok(Some(opened)) = entry.open_inode(draft.inode, OFlags::RDONLY) {
        rights::before_rename(place, draft, &opened)?;
    }
    // A rival's commit over the original must not part its links, or change its owner.
    if let (Ok(Some(original)), Ok(Some(found))) = (entry.status(), place.file().status())
        && (original.links, original.owner) == (1, found.owner)
        && Some(found.version) == draft.base
    {
        rivals::note_return(place, own, draft.inode, found.version.inode);
    }
    match rivals::replace_with_draft(place, draft, own, |found| found == draft.base) {
        Ok(_) => place.dir.sync_dir()?,
        // Whatever has happened to the file meanwhile, this job has nothing to add to it.
        Err(error) if error.kind == ErrorKind::Conflict => {}
        Err(error) => return Err(error),
    }
    Ok(false)
}

/// A copy may have taken the file's name just before a fault, of which the record knows nothing. The
/// draft is about to go, and is the only name here of the inode that has the file's links and owner.
fn undo_separation(place: &Place, draft: &Draft, own: &[u64]) -> Result<()> {
    let Some((copy, _)) = rivals::stand_in_of(place, draft.id) else { return Ok(()) };
    let original = place.draft(draft.id).version()?.ok_or_else(conflict)?;
    let is_copy = |found: Option<Version>| {
        found.is_some_and(|it| it.inode == copy && it.looks_like(original))
    };
    rivals::replace_with_draft(place, draft, own, is_copy)?;
    Ok(place.dir.sync_dir()?)
}

/// Gives the draft the file's name. `own` has the numbers of the job and of its drafts.
fn commit(place: &Place, draft: &mut Draft, own: &[u64]) -> Result<()> {
    if draft.is_spoiled || !place.flaws(draft.id)?.is_empty() {
        return Err(ErrorKind::Io.because("another of this job's handles on it has failed"));
    }
    let entry = place.draft(draft.id);
    let gone = || conflict().explained(|why| format!("its draft is gone, or {why}"));
    // While this is open, no other file can get the number of its inode.
    let open = |access| entry.open_inode(draft.inode, access);
    let opened = open(OFlags::RDONLY).or_else(|_| open(OFlags::WRONLY))?.ok_or_else(gone)?;
    // A handle that has changed nothing has not synced, and may be committing for others.
    opened.sync_all()?;
    let committed = Status::of(&opened)?;
    if draft.has_stand_in && committed.links > 1 {
        original::check_own_inode(&opened)?;
    }
    if let Some(Version { inode, .. }) = draft.original
        && let Ok(Some(file)) = place.file().open_inode(inode, OFlags::RDONLY | OFlags::NONBLOCK)
    {
        original::check_no_copy_back(&file)?;
    }
    rights::before_rename(place, draft, &opened)?;
    original::hold(place, draft, &committed)?;
    let previous = place.note(draft.id, Note::Previous);
    let kept =
        insist(|| previous.remove().and_then(|()| if_present(place.file().link_to(&previous))));
    let published = match kept {
        // The file system is failing, and a rename could not be taken back.
        Err(error) if may_pass(&error) => Err(error.into()),
        kept => publish(place, draft, own, kept.map(|kept| kept.is_some())),
    };
    // ceph-fuse loses sight of the other names of a file that is renamed over.
    place.hidden_dir().find_lost_names();
    rights::after_rename(place, draft, &previous, &opened);
    previous.remove().ok();
    published?.clear(place, own);
    draft.base = Some(committed.version);
    if draft.handles > 0 {
        place.note_in_place(draft.id);
    }
    Ok(())
}

/// Gives the draft the file's name durably, or else takes it back. `has_previous` says whether there
/// was a file, unless that could not be given its second name.
fn publish(
    place: &Place,
    draft: &mut Draft,
    own: &[u64],
    has_previous: io::Result<bool>,
) -> Result<Overtaken> {
    let replaced = Cell::new(None);
    let is_expected = |found: Option<Version>| {
        replaced.set(found);
        found.is_none_or(|found| is_base(place, found, draft.base))
    };
    let overtaken = rivals::replace_with_draft(place, draft, own, is_expected)?;
    // A rival that has put a copy in the original's place may write to the original at any time.
    if draft.original.is_some() && replaced.get() != draft.original {
        draft.has_lost_original = true;
    }
    // Until the new name is durable, the draft's may be the only one that a loss of power leaves.
    let Err(error) = place.dir.sync_dir().map_err(Error::from) else {
        draft.stage = Stage::InPlace;
        return Ok(overtaken);
    };
    // The fault may pass. Either way out is better than an error that leaves the new file in place.
    for pause in timeouts::PATH_FAULT_PAUSES {
        if has_previous.as_ref().is_ok_and(|&has_one| take_back(place, draft, has_one).is_ok()) {
            place.dir.sync_dir().ok();
            return Err(error);
        }
        thread::sleep(pause);
        // The way back may have been taken, although that has reported an error.
        if place.holds(draft.inode).unwrap_or(false) && place.dir.sync_dir().is_ok() {
            draft.stage = Stage::InPlace;
            return Ok(overtaken);
        }
    }
    if !place.holds(draft.inode).unwrap_or(true) {
        return Err(error);
    }
    draft.stage = Stage::InPlace;
    let advice = "The previous file could not be put back, and a loss of power may leave either";
    Err(error.explained(|why| format!("{why}. {advice}")))
}

fn take_back(place: &Place, draft: &Draft, has_previous: bool) -> Result<()> {
    let previous = place.note(draft.id, Note::Previous);
    let is_draft = |found: Option<Version>| found.is_some_and(|it| it.inode == draft.inode);
    if has_previous {
        place.hidden_dir().find_lost_names();
        let inode = previous.version()?.ok_or_else(conflict)?.inode;
        rivals::replace(place, draft.id, &previous, inode, is_draft)?;
        place.incomplete_dir().find_lost_names();
        return Ok(());
    }
    if !is_draft(place.version()?) {
        return Err(conflict());
    }
    // A rival may commit just now. Unlike a removal, a rename can then be undone.
    insist(|| if_present(place.file().rename_to(&previous)))?;
    if !is_draft(previous.version()?) {
        insist(|| previous.link_to(&place.file()))?;
        return Err(conflict());
    }
    Ok(())
}

/// The handles of a hollow `draft` can still read, and soon there is no file to copy.
fn fill_for_handles(place: &Place, draft: &mut Draft) -> Result<()> {
    if draft.stage == Stage::Hollow && draft.handles > 0 {
        let copy = Copy::begin(place, draft, Access::Read)?;
        copy_share(Comm::ALONE, place, draft.id, Stage::Hollow, copy.work)?;
        copy.finish(place, draft)?;
        draft.stage = Stage::Apart;
    }
    Ok(())
}

/// Removes the file, and its `draft` too unless the file has other names. Those must still get what its
/// handles write. The draft changes last, so that it can still be committed if the file has to stay.
fn remove_file(place: &Place, draft: &mut Draft) -> Result<()> {
    fill_for_handles(place, draft)?;
    let is_linked = draft.stage != Stage::Hollow && original::is_linked(place, draft)?;
    if draft.is_spoiled || !is_linked {
        place.file().remove()?;
        unname(place, draft, is_linked);
        return Ok(());
    }
    if draft.stage == Stage::Apart {
        let status = place.draft(draft.id).status()?.ok_or_else(conflict)?;
        original::hold(place, draft, &status)?;
    }
    place.file().remove()?;
    if draft.stage == Stage::Apart {
        draft.stage = Stage::InPlace;
        place.note_in_place(draft.id);
    }
    draft.is_nameless = true;
    Ok(())
}

/// Takes its name away from a `draft`, whose file is about to be removed. The caller has the lock.
pub fn discard(place: &Place, draft: &mut Draft) -> Result<()> {
    fill_for_handles(place, draft)?;
    let is_linked = draft.handles > 0 && original::is_linked(place, draft)?;
    unname(place, draft, is_linked);
    Ok(())
}

fn unname(place: &Place, draft: &mut Draft, is_linked: bool) {
    draft.has_lost_original = is_linked && draft.handles > 0;
    draft.stage = Stage::Removed;
    place.note(draft.id, Note::StandIn).remove().ok();
    place.remove_draft(draft.id);
}

/// Discards a `draft` that is the file's own inode, if the copy that stands in for it has been unlinked
/// before any change. If that has only been renamed, the draft is still to be committed.
pub fn discard_if_unlinked(place: &Place, draft: &mut Draft) -> Result<()> {
    if !(draft.stage == Stage::Apart && draft.has_stand_in && place.is_missing()) {
        return Ok(());
    }
    let copy = place.note(draft.id, Note::Copy);
    if copy.status()?.is_some_and(|copy| copy.links == 1) {
        discard(place, draft)?;
    }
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
        remove_file(place, draft)?;
        // If the record lacks this, a close brings the file back, and its other names get no write.
        original::outlast_faults(|| Ok(locked.save()?))?;
        Ok(true)
    };
    delete().map_err(|error| error.explained(|why| format!("cannot delete {place}: {why}")))
}

/// Removes the program's path at the close of a reader that has no draft. The job may have begun one since.
pub fn delete_after_reading(place: &Place, job: u64) -> Result<()> {
    if !delete(place, job)? {
        let removed = match &place.link {
            Some(link) => if_present(fs::remove_file(link)).map(drop),
            None => place.file().remove(),
        };
        // MPI uses the program's own path, and does not report a failure either.
        removed.or_else(|_| fs::remove_file(&place.given)).ok();
    }
    Ok(())
}
