//! Ending a handle, and committing its draft.
//!
//! Invariants:
//! - A close that succeeds has seen the handle's changes synced, and at the file's name.
//! - A close that fails leaves the previous file at that name or in the job's copy, or says that it could not.
//! - A draft that lacks a write is never committed. It stays in sight, like a dead job's.

use std::{fs, io, thread};

use rustix::fs::OFlags;
use sheaf_core::comm::Comm;
use sheaf_core::provisional::Edits;
use sheaf_core::timeouts;

use crate::copy::{Copy, copy_share};
use crate::departures::{Departure, Unsaved};
use crate::entry::{Status, Version};
use crate::error::{
    Error, ErrorKind, Result, if_present, insist, look, may_pass, outlast_faults, undone,
};
use crate::place::{Note, Place};
use crate::provisional::{self, Progress};
use crate::record::{Access, Draft, Locked, Member, PreviousCopy, Reason, Record, Stage, Wait};
use crate::rivals::{self, Overtaken, Own, conflict};
use crate::{earlier, outdated, previous, replaced, rights, undo};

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

/// What the user is told if a handle changes a draft that another has committed.
pub fn notice_of_late_write(place: &Place, job: u64) -> String {
    format!(
        "{place} is written in place, since the job has closed one of its handles on it. \
         Until the others are closed, any previous version is in {}",
        place.previous(job).path().display()
    )
}

/// What the end of a handle has done. Only the leader knows.
#[derive(Debug, Default)]
pub struct Ended {
    /// Whether it has replaced the file.
    pub has_committed: bool,
    /// Whether the previous version has been kept as the [replaced](crate::replaced) one.
    pub(crate) has_kept_replaced: bool,
    /// Whether the handle has changed the file itself.
    pub has_written_in_place: bool,
    /// On every rank, whether an abort could not put the previous bytes back, as beside another writer.
    pub is_left_torn: bool,
    /// What the handle's ranks are to remember of the save.
    pub(crate) progress: Option<Progress>,
    /// What the user must be told.
    pub notices: Vec<String>,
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
    edits: Option<&Edits>,
) -> Result<Ended> {
    let mut ended = Ended::default();
    let mut leave = || {
        let mut locked = Locked::take(place, job).inspect_err(|_| {
            let spoils = changes != Changes::None;
            leave_unrecorded(place, id, Departure { member, spoils, unsaved: None });
            try_to_record(place, job);
        })?;
        let is_flawed = matches!(changes, Changes::Flawed(..));
        let own = Own { job, drafts: locked.record.ids() };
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
        edits.inspect(|edits| draft.note_edits(member, edits));
        if draft.stage == Stage::InPlace && changes != Changes::None {
            // The handle may have made all its changes before another committed them.
            let has_changed = || place.version().is_ok_and(|found| found != draft.base);
            if draft.is_committed_without_notice() && has_changed() {
                draft.is_unprotected = true;
                ended.notices.push(notice_of_late_write(place, job));
            }
            ended.has_written_in_place = draft.is_unprotected || draft.keeps_inode.is_some();
        }
        if ending == Ending::Commit && before.changers.contains(&member.number) {
            finish_part(draft, member.group);
        }
        let is_last = ends_save(draft, member, ending, changes);
        let outcome = settle(place, draft, ending, changes, is_last, &own);
        // A close that has failed must not be made good, in part, by another handle's.
        draft.is_spoiled |= outcome.is_err();
        ended.notices.extend(rights::notice_of_lost_group(place, &before, draft));
        let has_committed = matches!(outcome, Ok(true));
        ended.progress = draft.progress.take();
        let has_replaced = has_committed || before.copy != draft.copy;
        ended.has_kept_replaced = has_replaced && place.replaced(id).is_file();
        follow_idle_writers(place, job, &before, draft);
        if draft.handles == 0 {
            clear_up(place, draft, ending);
        } else if outcome.is_err() && draft.stage.awaits_rename() {
            place.make_note(id, Note::Failed).ok();
        } else if draft.stage == Stage::InPlace && is_last && !draft.is_spoiled {
            leave_to_idle_handles(draft);
        }
        let is_unfinished = draft.stage == Stage::Apart || draft.copy.is_some();
        let is_left_to_others = is_unfinished && changes != Changes::None && !has_committed;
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
        let advice = if draft.is_file() && draft.identity() != place.file().identity() {
            format!(". What was written is in {}", draft.path().display())
        } else if place.previous(job).is_file() {
            format!(
                ". It was written in place. Save it again, or else: {}",
                previous::advice(place, job)
            )
        } else {
            String::new()
        };
        error.explained(|why| format!("cannot commit {place}: {why}{advice}"))
    })
}

/// Follows the end of a `draft`'s last handle. A failed save stays in sight.
fn clear_up(place: &Place, draft: &Draft, ending: Ending) {
    if draft.is_spoiled {
        place.note(draft.id, Note::Failed).remove().ok();
    }
    let is_failed_save = draft.stage == Stage::Apart && draft.is_spoiled && ending != Ending::Abort;
    if !is_failed_save {
        place.remove_draft(draft.id);
    }
}

/// Once the last idle handle has left without a write, the saves beside it are known to have been whole.
pub fn follow_idle_writers(place: &Place, job: u64, before: &Draft, draft: &Draft) {
    let was_last_idle = draft.idle_writers.is_empty() && !before.idle_writers.is_empty();
    if was_last_idle && draft.copy.is_none() && !draft.is_spoiled {
        earlier::remove(place, job).ok();
    }
}

/// The `group` has written its part, so a handle that it has left idle has none to add.
pub fn finish_part(draft: &mut Draft, group: u64) {
    draft.partial_writers.retain(|(_, other)| *other != group);
    if !draft.finished_groups.contains(&group) {
        draft.finished_groups.push(group);
    }
}

/// Comes before the first change by the handle with this `number`.
pub fn add_changer(
    place: &Place,
    job: u64,
    draft: &mut Draft,
    number: u64,
    group: u64,
) -> Result<()> {
    if draft.idle_writers.contains(&(number, group)) {
        earlier::prefer(place, job)?;
        // The save that they were opened for is still under way.
        draft.partial_writers.append(&mut draft.idle_writers);
    } else {
        end_earlier_save(place, job, draft, group)?;
    }
    draft.changers.push(number);
    Ok(())
}

/// If a `group` that begins to write has closed a part already, this is a new save.
/// The copy must then not stay from before the earlier one, for handles that have sat that out.
fn end_earlier_save(place: &Place, job: u64, draft: &mut Draft, group: u64) -> Result<()> {
    let is_at_rest = draft.stage == Stage::InPlace && draft.changers.is_empty();
    let is_new_save = is_at_rest && draft.finished_groups.contains(&group);
    if !is_new_save || draft.is_spoiled || !place.flaws(draft.id)?.is_empty() {
        return Ok(());
    }
    let is_idle = |(_, group): &mut (u64, u64)| !draft.finished_groups.contains(group);
    draft.idle_writers.extend(draft.partial_writers.extract_if(.., is_idle));
    if !draft.idle_writers.is_empty() {
        earlier::set_aside(place, job)?;
    }
    retire_copy(place, job, draft)?;
    // The next copy needs the room.
    replaced::remove_all(place);
    leave_to_idle_handles(draft);
    Ok(())
}

/// Whether the file is whole once this `member` has left its `draft`, or other handles have parts to add.
pub fn ends_save(draft: &Draft, member: Member, ending: Ending, changes: Changes) -> bool {
    if draft.awaits_all_writers() || ending == Ending::HandOver {
        return draft.writers == 0;
    }
    // Ranks that have opened the file apart each have a part to write, unless the whole job has just saved it.
    // Any other idle handle may have been leaked, and must not keep a restart from the job's saves.
    let is_whole_save = member.is_whole_job && changes == Changes::Synced;
    draft.changers.is_empty() && (draft.partial_writers.is_empty() || is_whole_save)
}

/// The save is over, and the handles that are left have changed nothing. They must see the job's next save,
/// which therefore keeps the inode, and needs a copy like any other.
pub fn leave_to_idle_handles(draft: &mut Draft) {
    draft.stage = Stage::Uncopied;
    let reason = if draft.writers > 0 { Reason::IdleWriters } else { Reason::AlreadyOpen };
    draft.keeps_inode.get_or_insert(reason);
    draft.copy = None;
    draft.has_orphaned_changes = false;
    draft.is_unprotected = false;
    draft.finished_groups.clear();
    draft.edits = Edits::default();
}

/// Follows a close that could not change the record of the draft `id`.
fn leave_unrecorded(place: &Place, id: u64, departure: Departure) {
    if departure.spoils {
        // The job's other processes have only this note to keep them from a commit.
        place.make_note(id, Note::Flawed).ok();
        place.make_note(id, Note::Failed).ok();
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
    is_last: bool,
    own: &Own,
) -> Result<bool> {
    let has_changes = changes == Changes::Synced || draft.has_orphaned_changes;
    match (draft.stage, changes) {
        // The file's other names lack the changes too.
        (Stage::Removed, Changes::Flawed(kind, why))
            if draft.keeps_inode == Some(Reason::SecondLink) =>
        {
            Err(kind.because(why))
        }
        (Stage::Removed, _) => Ok(false),
        _ if ending == Ending::Delete && place.link.is_none() => {
            remove_file(place, own.job, draft)?;
            Ok(false)
        }
        _ if draft.copy.is_some() => {
            settle_beside_copy(place, draft, ending, changes, is_last, own).map(|()| false)
        }
        (Stage::Apart, _) if ending == Ending::Abort => {
            draft.is_spoiled = true;
            Ok(false)
        }
        // The bytes are where they would be without Sheaf, and MPI has reported any failure.
        (Stage::InPlace, _) if ending == Ending::WithOthers => Ok(false),
        // The handle has at most created the file, and another has committed that.
        (Stage::Uncopied, _)
            if ending == Ending::WithOthers && draft.keeps_inode == Some(Reason::IdleWriters) =>
        {
            Ok(false)
        }
        (_, Changes::Flawed(kind, why)) => Err(kind.because(why)),
        (Stage::InPlace, _) if ending == Ending::HandOver => Ok(false),
        (Stage::InPlace, Changes::Synced) => {
            // A commit that has failed may have left the name unsynced, or have taken it back.
            if draft.is_spoiled {
                if !place.holds(draft.inode)? {
                    return Err(conflict());
                }
                place.dir.sync_dir()?;
            }
            rivals::confirm(place, draft.inode, own)?.clear(place, draft.inode, own);
            Ok(false)
        }
        (Stage::Apart, _) if ending.leaves_changes_to_others() && draft.handles > 0 => {
            draft.has_orphaned_changes = has_changes;
            Ok(false)
        }
        (Stage::Apart, _) if has_changes => commit(place, draft, is_last, own).map(|()| true),
        _ => Ok(false),
    }
}

/// Ends a handle on a file that is written in place. The last of the save retires the copy of the previous
/// version, unless the file may be torn.
fn settle_beside_copy(
    place: &Place,
    draft: &mut Draft,
    ending: Ending,
    changes: Changes,
    is_last: bool,
    own: &Own,
) -> Result<()> {
    if ending == Ending::Abort {
        let is_alone = is_last && !draft.has_orphaned_changes && !draft.is_spoiled;
        let (Some(PreviousCopy::Own { inode }), true) = (draft.copy, is_alone) else {
            draft.is_spoiled = true;
            return Ok(());
        };
        undo::restore_previous(place, own.job, draft, inode)?;
    } else if let Changes::Flawed(kind, why) = changes {
        return Err(kind.because(why));
    } else if changes == Changes::Synced {
        check_lacks_no_write(place, draft)?;
        rivals::confirm(place, draft.inode, own)?.clear(place, draft.inode, own);
        draft.has_orphaned_changes = true;
    } else if is_last && !draft.is_spoiled {
        check_lacks_no_write(place, draft)?;
    }
    let is_still_torn = draft.copy == Some(PreviousCopy::Inherited) && !draft.has_orphaned_changes;
    if is_last && !draft.is_spoiled && !is_still_torn {
        retire_copy(place, own.job, draft)?;
    }
    Ok(())
}

pub fn retire_copy(place: &Place, job: u64, draft: &mut Draft) -> Result<()> {
    let saved = place.version()?.filter(|_| draft.edits.are_any());
    let counted = saved
        .map(|new| {
            provisional::count(place, job, draft, &place.previous(job), (&place.file(), new))
        })
        .transpose()?;
    // A close that is counted sees to this. One that has only made the file longer is a commit too.
    if counted.is_none() && place.version()? != draft.base {
        replaced::remove_all(place);
    }
    let original = match draft.copy {
        Some(PreviousCopy::Original(version)) => Some(version),
        _ => None,
    };
    match draft.idle_writers.is_empty() {
        true => previous::retire(place, job, draft.id, original)?,
        false => previous::move_on(place, job, draft.id, original)?,
    }
    draft.copy = None;
    counted.map_or(Ok(()), |counted| counted.conclude(place, job, draft))
}

fn check_lacks_no_write(place: &Place, draft: &Draft) -> Result<()> {
    if draft.is_spoiled || !place.flaws(draft.id)?.is_empty() {
        return Err(ErrorKind::Io.because("another of this job's handles on it has failed"));
    }
    Ok(())
}

/// Gives the draft the file's name.
fn commit(place: &Place, draft: &mut Draft, is_last: bool, own: &Own) -> Result<()> {
    check_lacks_no_write(place, draft)?;
    let has_failed_in_place = previous::exists(place, own.job)?;
    let entry = place.draft(draft.id);
    let gone = || conflict().explained(|why| format!("its draft is gone, or {why}"));
    // While this is open, no other file can get the number of its inode.
    let open = |access| entry.open_inode(draft.inode, access);
    let opened = open(OFlags::RDONLY).or_else(|_| open(OFlags::WRONLY))?.ok_or_else(gone)?;
    // A handle that has changed nothing has not synced, and may be committing for others.
    opened.sync_all()?;
    let committed = Status::of(&opened)?;
    rights::before_rename(place, draft, &opened)?;
    if let Some(old) = draft.outdates() {
        outdated::note(place, own.job, draft.id, old)?;
    }
    // The other handles may be half way through their parts, and from the rename on they write in place.
    let copy = match is_last {
        true => None,
        false if has_failed_in_place => Some(PreviousCopy::Inherited),
        false => Some(keep_original(place, draft, own.job)?),
    };
    // A job that has lost already must not stop others.
    let counts = is_last && place.version()?.is_none_or(|found| Some(found) == draft.base);
    let old = if has_failed_in_place { place.previous(own.job) } else { place.file() };
    let counted = counts
        .then(|| provisional::count(place, own.job, draft, &old, (&entry, committed.version)))
        .transpose()?;
    let previous = place.note(draft.id, Note::Previous);
    let kept =
        insist(|| previous.remove().and_then(|()| if_present(place.file().link_to(&previous))));
    let has_previous = matches!(kept, Ok(Some(())));
    let published = match kept {
        // The file system is failing, and a rename could not be taken back.
        Err(error) if may_pass(&error) => Err(error.into()),
        kept => publish(place, draft, own, kept.map(|kept| kept.is_some())),
    };
    // ceph-fuse loses sight of the other names of a file that is renamed over.
    place.hidden_dir().find_lost_names();
    rights::after_rename(draft, &previous, &opened);
    if let Some(old) = draft.base.filter(|_| published.is_ok() && has_previous && copy.is_none()) {
        // The commit stands anyway.
        replaced::keep(place, draft.id, &previous, old).ok();
    }
    previous.remove().ok();
    if copy.is_some() && draft.stage == Stage::InPlace {
        place.incomplete_dir().find_lost_names();
        draft.copy = copy;
        draft.has_orphaned_changes = true;
    } else if copy.is_some() && !has_failed_in_place {
        previous::remove(place, own.job).ok();
    }
    if let (Some(counted), true) = (&counted, draft.stage.awaits_rename()) {
        counted.take_back(place, own.job);
    }
    published?.clear(place, draft.inode, own);
    draft.base = Some(committed.version);
    if draft.handles > 0 {
        place.note_in_place(draft.id);
    }
    if has_failed_in_place && copy.is_none() {
        outlast_faults(|| Ok(previous::retire(place, own.job, draft.id, None)?))?;
    }
    counted.map_or(Ok(()), |counted| counted.conclude(place, own.job, draft))
}

/// Makes the file that `draft` is about to replace the `job`'s copy. That takes only a link.
fn keep_original(place: &Place, draft: &Draft, job: u64) -> Result<PreviousCopy> {
    let found = place.version()?;
    // A job that has lost already must not stop others.
    if found.is_some() && found != draft.base {
        return Err(conflict());
    }
    let entry = place.note(draft.id, Note::Copy);
    let link = || entry.remove().and_then(|()| place.file().link_to(&entry));
    let copy = match look(link)?.and(found) {
        Some(version) => PreviousCopy::Original(version),
        None => previous::make_mark(&entry).map(|()| PreviousCopy::Mark)?,
    };
    // The rename that follows deals with rivals.
    let named = previous::give_name(place, job, &entry, || Ok(()));
    named.map(|()| copy).inspect_err(|_| _ = entry.remove())
}

/// Gives the draft the file's name durably, or else takes it back. `has_previous` says whether there
/// was a file, unless that could not be given its second name.
fn publish(
    place: &Place,
    draft: &mut Draft,
    own: &Own,
    has_previous: io::Result<bool>,
) -> Result<Overtaken> {
    let is_expected = |found: Option<Version>| found.is_none() || found == draft.base;
    let source = place.draft(draft.id);
    let overtaken = rivals::replace(place, draft.id, &source, draft.inode, own, is_expected)?;
    // Until the new name is durable, the draft's may be the only one that a loss of power leaves.
    let Err(error) = sync_rename(place, draft) else {
        draft.stage = Stage::InPlace;
        return Ok(overtaken);
    };
    // The fault may pass. Either way out is better than an error that leaves the new file in place.
    for pause in timeouts::PATH_FAULT_PAUSES {
        if has_previous.as_ref().is_ok_and(|&has_one| take_back(place, draft, own, has_one).is_ok())
        {
            place.dir.sync_dir().ok();
            return Err(error);
        }
        thread::sleep(pause);
        // The way back may have been taken, although that has reported an error.
        if place.holds(draft.inode).unwrap_or(false) && sync_rename(place, draft).is_ok() {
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

fn sync_rename(place: &Place, draft: &Draft) -> Result<()> {
    place.dir.sync_dir()?;
    if place.version()? == draft.base { Err(undone().into()) } else { Ok(()) }
}

fn take_back(place: &Place, draft: &Draft, own: &Own, has_previous: bool) -> Result<()> {
    let previous = place.note(draft.id, Note::Previous);
    let is_draft = |found: Option<Version>| found.is_some_and(|it| it.inode == draft.inode);
    if has_previous {
        place.hidden_dir().find_lost_names();
        let inode = previous.version()?.ok_or_else(conflict)?.inode;
        rivals::replace(place, draft.id, &previous, inode, own, is_draft)?;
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
        let copy = Copy::begin(place, draft, Access::Read, None)?;
        copy_share(Comm::ALONE, place, draft.id, Stage::Hollow, copy.work, None)?;
        copy.finish_draft(place, draft)?;
    }
    Ok(())
}

/// Removes the file, and the `job`'s `draft` of it. The draft changes last, so that it can still be
/// committed if the file has to stay.
fn remove_file(place: &Place, job: u64, draft: &mut Draft) -> Result<()> {
    fill_for_handles(place, draft)?;
    place.file().remove()?;
    remove_own_copy(place, job, draft)?;
    unname(place, draft);
    Ok(())
}

/// The copy would keep other jobs from a name that the program has freed. One that an earlier failure
/// has left stays, since the user has been told where to find it.
fn remove_own_copy(place: &Place, job: u64, draft: &Draft) -> io::Result<()> {
    match draft.copy {
        Some(PreviousCopy::Own { .. } | PreviousCopy::Original(_) | PreviousCopy::Mark) => {
            earlier::remove(place, job)?;
            previous::remove(place, job)
        }
        Some(PreviousCopy::Inherited) | None => Ok(()),
    }
}

/// Takes its name away from a `draft`, whose file is about to be removed. The caller has the lock.
pub fn discard(place: &Place, draft: &mut Draft) -> Result<()> {
    fill_for_handles(place, draft)?;
    unname(place, draft);
    Ok(())
}

fn unname(place: &Place, draft: &mut Draft) {
    draft.stage = Stage::Removed;
    draft.copy = None;
    place.remove_draft(draft.id);
}

/// Notes that a `draft` which is the file's own inode has lost its name, if it has, and says so.
pub fn follow_unlink(place: &Place, job: u64, draft: &mut Draft) -> Result<bool> {
    let is_named = draft.keeps_inode.is_some() && draft.stage != Stage::Removed;
    if !is_named || draft.is_spoiled || !place.is_missing() {
        return Ok(false);
    }
    remove_own_copy(place, job, draft)?;
    unname(place, draft);
    Ok(true)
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
        remove_file(place, job, draft)?;
        // If the record lacks this, a close brings the file back.
        outlast_faults(|| Ok(locked.save()?))?;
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
