//! Other jobs that write the same file, alive or dead.
//!
//! Invariants:
//! - The file's name changes only by a rename from a `.next` name.
//! - A job first makes its own `.next`, then removes all others, then checks the file, and then renames.
//!   Of two jobs, one therefore sees the other. Either it removes the other's `.next` in time, and that
//!   rename fails however long its job was paused, or its own check finds the other's file.
//! - A job that writes in place first names its copy, and then does the same, except that it has nothing
//!   to rename. Every check fails for another job's copy. So again one of two jobs sees the other.
//! - Other jobs' unfinished copies go along with their `.next`, since they may be of an older version.
//! - A draft of another job is removed only by whoever has removed its `.unsynced` or `.spent` note, and only after
//!   a commit that the draft would conflict with. One that was never synced also goes if [room](crate::room) is short.

use std::path::PathBuf;

use sheaf_core::timeouts;

use crate::entry::{Entry, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::place::{Listed, Note, Place};
use crate::previous::check_no_other_copy;
use crate::record::{Record, Wait};
use crate::{doubt, earlier, kept, trail};

pub fn conflict() -> Error {
    ErrorKind::Conflict
        .because("another job or program has replaced or changed it since it was opened")
}

/// A job, with the drafts that it has open. Its older drafts are no rivals.
pub struct Own {
    pub job: u64,
    pub drafts: Vec<u64>,
}

impl Own {
    fn has(&self, listed: &Listed) -> bool {
        listed.number == self.job || self.drafts.contains(&listed.number)
    }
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
    own: &Own,
    is_expected: impl Fn(Option<Version>) -> bool,
) -> Result<Overtaken> {
    let next = place.note(draft, Note::Next);
    let try_once = || -> Result<Overtaken> {
        next.remove()?;
        if_present(source.link_to(&next))?.ok_or_else(conflict)?;
        if next.version()?.is_some_and(|linked| linked.inode != inode) {
            return Err(conflict());
        }
        let overtaken = overtake(place, own, &is_expected)?;
        match next.rename_to(&place.file()) {
            // A request that was sent twice reports a failure although it has renamed.
            Err(error) if !place.holds(inode)? => Err(error.into()),
            _ => Ok(overtaken),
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

/// Makes sure that no other file has taken the name from `inode`, which is written in place, and that
/// no version from before this moment can.
pub fn confirm(place: &Place, inode: u64, own: &Own) -> Result<Overtaken> {
    overtake(place, own, |found| found.is_none_or(|found| found.inode == inode))
}

/// Makes the renames that others are about to make fail, if what has the file's name `is_expected`.
fn overtake(
    place: &Place,
    own: &Own,
    is_expected: impl Fn(Option<Version>) -> bool,
) -> Result<Overtaken> {
    let notes = insist(|| place.list_notes())?;
    let check = || if is_expected(place.version()?) { Ok(()) } else { Err(conflict()) };
    let rivals = || notes.iter().filter(|listed| !own.has(listed));
    // A job that has lost already must not stop others.
    if rivals().any(|rival| matches!(rival.note, Note::InPlace | Note::Whole)) {
        check_no_other_copy(place, own.job)?;
    }
    check()?;
    for rival in rivals().filter(|rival| matches!(rival.note, Note::Next | Note::Copy)) {
        rival.entry.remove()?;
    }
    for rival in rivals().filter(|rival| rival.note == Note::Whole) {
        doubt::hand_over(place, rival.number, &notes)?;
    }
    check()?;
    Ok(Overtaken(notes))
}

impl Overtaken {
    /// Removes what the save of `inode` has made useless, except for drafts that were synced.
    pub fn clear(self, place: &Place, inode: u64, own: &Own) {
        let is_gone = |entry: Entry| matches!(entry.version(), Ok(None));
        for listed in self.0.iter().filter(|listed| !own.has(listed)) {
            let number = listed.number;
            match listed.note {
                // Its job may be in MPI's open, which can hang if only some ranks find the draft.
                Note::Blank => _ = place.change_note(number, Note::Blank, Note::Spent),
                Note::Unsynced | Note::Spent => place.remove_rivals_draft(listed),
                Note::Synced if !is_gone(place.draft(number)) => {}
                Note::InPlace if !is_gone(place.previous(number)) => {}
                Note::Reader if listed.is_reader_of(inode) => {}
                // These were removed before the rename. One that is there again is a later try's.
                Note::Next => {}
                // Its version may be anywhere.
                Note::Moved => {}
                Note::Earlier => _ = earlier::remove(place, number),
                Note::Trail => _ = trail::remove(place, listed),
                // The close that ends this save still needs these, and then removes them.
                Note::Marked | Note::Replaced => {}
                Note::Whole | Note::Likely | Note::Older | Note::Deleted => {
                    _ = kept::remove(place, number, listed.note)
                }
                _ => _ = listed.entry.remove(),
            }
        }
    }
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
