//! Other jobs that write the same file, alive or dead.
//!
//! Invariants:
//! - The file's name changes only by a rename from a `.next` name.
//! - A job first makes its own `.next`, then removes all others, then checks the file, and then renames.
//!   Of two jobs, one therefore sees the other. Either it removes the other's `.next` in time, and that
//!   rename fails however long its job was paused, or its own check finds the other's file.
//! - A commit also removes other jobs' `.copy` names before it renames. Those may be of this very inode,
//!   from before it was changed, and the check of the inode would let them take its place.
//! - A close that has written in place does the same, except that it has nothing to rename.
//! - A draft of another job is removed only by whoever has removed its `.unsynced` or `.spent` note, and only after
//!   a commit that the draft would conflict with. One in which no job has written also goes if room is short.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use sheaf_core::timeouts;

use crate::entry::{Entry, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::place::{Listed, Note, Place};
use crate::record::{Draft, Record, Wait};

pub fn conflict() -> Error {
    ErrorKind::Conflict
        .because("another job or program has replaced or changed it since it was opened")
}

/// Tells rivals that the inode `copy`, which is about to take the file's name, has the bytes of `original`.
pub fn note_stand_in(place: &Place, draft: u64, copy: u64, original: u64) {
    let text = format!("{copy} {original}");
    let note = place.note(draft, Note::StandIn);
    // Without it, a rival only loses although nobody has closed the file.
    note.remove().and_then(|()| note.create_symlink(text.as_ref())).ok();
}

/// Tells rivals that may have begun on a `stand_in` that its `original` is coming back unchanged.
/// The note is made in each rival's name, so that it goes with that rival's draft.
pub fn note_return(place: &Place, own: &[u64], original: u64, stand_in: u64) {
    let text = format!("{original} {stand_in}");
    for (rival, note) in place.notes().unwrap_or_default() {
        if matches!(note, Note::Blank | Note::Unsynced | Note::Synced) && !own.contains(&rival) {
            // This fails if the rival has a stand-in of its own, which is then all that it expects.
            place.note(rival, Note::StandIn).create_symlink(text.as_ref()).ok();
        }
    }
}

/// The inodes of the copy that the `draft`'s job has put in the file's place, and of its original.
pub fn stand_in_of(place: &Place, draft: u64) -> Option<(u64, u64)> {
    let text = place.note(draft, Note::StandIn).read_link().ok()?;
    let (copy, original) = text.to_str()?.split_once(' ')?;
    copy.parse().ok().zip(original.parse().ok())
}

/// Whether `found` is the `base`, or a copy that another job has put in its place. The size and the
/// time alone do not show that, since a file system's clock may count in seconds.
pub fn is_base(place: &Place, found: Version, base: Option<Version>) -> bool {
    let Some(base) = base.filter(|base| base.looks_like(found)) else { return false };
    if found == base {
        return true;
    }
    let read = |(number, note)| (note == Note::StandIn).then(|| stand_in_of(place, number))?;
    let notes = place.notes().unwrap_or_default();
    let mut originals: BTreeMap<_, _> = notes.into_iter().filter_map(read).collect();
    // Each job that has died in turn has left a copy of the copy.
    let mut inode = found.inode;
    while let Some(original) = originals.remove(&inode) {
        if original == base.inode {
            return true;
        }
        inode = original;
    }
    false
}

/// The names in the hidden directory, as they were just before a replacement.
pub struct Overtaken(Vec<Listed>);

/// Gives the file's name to the `inode` at `source`, if what has that name `is_expected`. The caller
/// then syncs the directory.
pub fn replace(
    place: &Place,
    draft: u64,
    source: &Entry,
    inode: u64,
    is_expected: impl Fn(Option<Version>) -> bool,
) -> Result<Overtaken> {
    let stop = |notes: &[_]| stop_rivals(place, &[draft], notes, false);
    rename_over(place, draft, source, inode, stop, is_expected)
}

/// As [`replace`], with the `draft` itself. `own` has the numbers of the job and of its drafts.
pub fn replace_with_draft(
    place: &Place,
    draft: &Draft,
    own: &[u64],
    is_expected: impl Fn(Option<Version>) -> bool,
) -> Result<Overtaken> {
    let stop = |notes: &[_]| stop_rivals(place, own, notes, true);
    rename_over(place, draft.id, &place.draft(draft.id), draft.inode, stop, is_expected)
}

fn rename_over(
    place: &Place,
    draft: u64,
    source: &Entry,
    inode: u64,
    stop_rivals: impl Fn(&[Listed]) -> Result<()>,
    is_expected: impl Fn(Option<Version>) -> bool,
) -> Result<Overtaken> {
    let next = place.note(draft, Note::Next);
    let try_once = || -> Result<Overtaken> {
        next.remove()?;
        if_present(source.link_to(&next))?.ok_or_else(conflict)?;
        if next.version()?.is_some_and(|linked| linked.inode != inode) {
            return Err(conflict());
        }
        let notes = place.list_notes()?;
        let check = || if is_expected(place.version()?) { Ok(()) } else { Err(conflict()) };
        // A job that has lost already must not stop others.
        check()?;
        stop_rivals(&notes)?;
        check()?;
        match next.rename_to(&place.file()) {
            // A request that was sent twice reports a failure although it has renamed.
            Err(error) if !place.holds(inode)? => Err(error.into()),
            _ => Ok(Overtaken(notes)),
        }
    };
    let mut wait = Wait::beside(place);
    let mut outcome = try_once();
    // Two jobs may have removed each other's `.next`, and then neither has won yet.
    for _ in 1..timeouts::PATH_REPLACE_TRIES {
        if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Io) {
            break;
        }
        wait.pause()?;
        outcome = try_once();
    }
    outcome.inspect_err(|_| _ = next.remove())
}

/// Makes sure that the `inode`, which has been changed in place, has the file's name, and that no
/// version from before that change can take its place.
pub fn confirm(place: &Place, inode: u64, own: &[u64]) -> Result<Overtaken> {
    let check = || match place.version()? {
        Some(found) if found.inode != inode => Err(conflict()),
        _ => Ok(()),
    };
    let notes = insist(|| place.list_notes())?;
    // A job that has lost already must not stop others.
    check()?;
    stop_rivals(place, own, &notes, true)?;
    check()?;
    Ok(Overtaken(notes))
}

/// Makes the renames that others are about to make fail. If this job `has_changed` the file, their
/// copies of it are out of date too. Its `own` older drafts are no rivals, and may still need theirs.
fn stop_rivals(place: &Place, own: &[u64], notes: &[Listed], has_changed: bool) -> Result<()> {
    for &Listed { number: rival, note, .. } in notes.iter().filter(|it| !own.contains(&it.number)) {
        if note == Note::Next || (note == Note::Copy && has_changed) {
            // In this order, since the rival makes its `.next` as a link to its `.copy`.
            if has_changed {
                place.note(rival, Note::Copy).remove()?;
            }
            place.note(rival, Note::Next).remove()?;
        }
    }
    Ok(())
}

impl Overtaken {
    /// Removes what a commit has made useless, except for drafts that were synced. `own` has
    /// the numbers of the committing job and of its open drafts.
    pub fn clear(self, place: &Place, own: &[u64]) {
        let others = self.0.into_iter().filter(|listed| !own.contains(&listed.number));
        for Listed { number, note, entry } in others {
            match note {
                // Its job may be in MPI's open, which can hang if only some ranks find the draft.
                Note::Blank => _ = place.change_note(number, Note::Blank, Note::Spent),
                // If the draft's job is alive and syncs just now, only one of us gets the note.
                Note::Unsynced | Note::Spent => {
                    if entry.unlink().is_ok() {
                        place.draft(number).remove().ok();
                    }
                }
                Note::Synced if !matches!(place.draft(number).version(), Ok(None)) => {}
                // These were removed before the rename. One that is there again is a later try's.
                Note::Next => {}
                _ => _ = entry.remove(),
            }
        }
    }
}

/// Removes other jobs' copies of the file, which take room although nothing names them to the user.
/// They hold nothing that a job wrote. If such a job is alive, it loses as it would to a commit.
pub fn free_room(place: &Place, job: u64) -> io::Result<()> {
    let own = Record::read(place, job)?.ids();
    for (number, note) in place.notes()?.into_iter().filter(|(number, _)| !own.contains(number)) {
        match note {
            Note::Copy | Note::Next | Note::Previous => place.note(number, note).remove()?,
            Note::Blank | Note::Spent => {
                let draft = place.draft(number);
                let takes_room = draft.status()?.is_some_and(|it| it.room > 0 && it.links == 1);
                // If the draft's job is alive and about to write, only one of us gets the note.
                if takes_room && place.change_note(number, Note::Blank, Note::Spent)? {
                    draft.remove()?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Makes sure that only the user removes `draft`, and that it outlasts a loss of power.
pub fn keep_for_user(place: &Place, draft: u64) -> Result<()> {
    if !place.change_note(draft, Note::Unsynced, Note::Synced)? {
        return Err(conflict());
    }
    // Without this, a loss of power could bring the note `.unsynced` back.
    place.hidden_dir().sync_dir()?;
    place.incomplete_dir().sync_dir()?;
    Ok(place.dir.sync_dir()?)
}

/// The drafts of the file that the `job` does not have open.
pub fn leftovers(place: &Place, job: u64) -> Vec<PathBuf> {
    let mut notes = place.notes().unwrap_or_default();
    notes.retain(|(_, note)| matches!(note, Note::Unsynced | Note::Synced));
    if notes.is_empty() {
        return Vec::new();
    }
    let own = Record::read(place, job).unwrap_or_default().ids();
    let others = notes.into_iter().filter(|(draft, _)| !own.contains(draft));
    let drafts = others.map(|(draft, _)| place.draft(draft));
    drafts.filter(Entry::is_file).map(|draft| draft.path()).collect()
}
