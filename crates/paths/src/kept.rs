//! The versions of a file that a job keeps, in case it does not end well.
//!
//! | the note | keeps | if a write needs its room |
//! | --- | --- | --- |
//! | [`Note::Whole`] | the last version that was not [in doubt](crate::doubt). Settling renames it to `.older` | it stays while the file is there and in doubt |
//! | [`Note::Likely`] | the likeliest whole save since | the same |
//! | [`Note::Older`] | what the job has deleted, if the save after that may be cut short | it goes |
//! | [`Note::Deleted`] | the file, which the job has [deleted](crate::deleted) | it goes last |
//!
//! Each is a second name for a file that is there already, so keeping it copies nothing.

use std::io;

use crate::doubt;
use crate::entry::Entry;
use crate::error::{if_present, insist, may_pass, undone};
use crate::permissions::could_have_written;
use crate::place::{Listed, Note, Place, random};

/// Keeps the file at `source`, durably, in place of any that the `job` has under this `note`.
pub fn keep(place: &Place, job: u64, note: Note, source: &Entry) -> io::Result<()> {
    let (kept, link) = (place.kept(job, note), place.note(random(), Note::Copy));
    // A loss of power must leave no version without the note by which it is found.
    place.make_note(job, note)?;
    place.hidden_dir().sync_dir()?;
    match insist(|| link.remove().and_then(|()| source.link_to(&link))) {
        Ok(()) => insist(|| if_present(link.rename_to(&kept))).map(drop)?,
        // Some file systems have no links, and some users may not link another's file. A copy can be moved.
        Err(error) if !may_pass(&error) && source.path() != place.file().path() => {
            source.rename_to(&kept)?
        }
        Err(error) => return Err(error),
    }
    // The rename leaves both names if they are of one file.
    link.remove()?;
    place.incomplete_dir().find_lost_names();
    place.incomplete_dir().sync_dir()?;
    place.dir.sync_dir()?;
    if exists(place, job, note)? { Ok(()) } else { Err(undone()) }
}

pub fn exists(place: &Place, job: u64, note: Note) -> io::Result<bool> {
    Ok(place.kept(job, note).status()?.is_some())
}

/// The version of which another job has left this note, unless its user has removed it.
pub fn find(place: &Place, listed: &Listed) -> io::Result<Option<Entry>> {
    let kept = place.kept(listed.number, listed.note);
    let Some(found) = kept.status()? else { return Ok(None) };
    // In a directory such as /tmp, a stranger could otherwise keep the user from the file.
    Ok(could_have_written(found.owner, &place.file(), &place.dir)?.then_some(kept))
}

/// Removes a name, and gives the room that this frees.
fn remove_name(kept: &Entry) -> io::Result<u64> {
    let Some(found) = kept.status()? else { return Ok(0) };
    kept.remove()?;
    Ok(if found.links == 1 { found.room } else { 0 })
}

/// Removes a version and its note, and gives the room that this frees.
pub fn remove(place: &Place, job: u64, note: Note) -> io::Result<u64> {
    let mut freed = remove_name(&place.kept(job, note))?;
    // These are the names to which it is moved when the file is settled.
    for later in [Note::Older, Note::Likely].into_iter().filter(|_| note == Note::Whole) {
        freed += remove_name(&place.kept(job, later))?;
    }
    place.note(job, note).remove()?;
    Ok(freed)
}

/// Removes the versions that no refusal names, whichever job has left them, and gives the room that they took.
pub fn free_room(place: &Place) -> u64 {
    let mut notes = place.list_notes().unwrap_or_default();
    notes.retain(|listed| matches!(listed.note, Note::Whole | Note::Likely | Note::Older));
    notes.retain(|listed| matches!(exists(place, listed.number, Note::Whole), Ok(false)));
    notes.iter().filter_map(|listed| remove(place, listed.number, listed.note).ok()).sum()
}

/// Removes versions of those of these files that have been deleted or removed, until that has freed some room, and
/// gives that. The oldest file's go first, and a file's last undoubted version goes last.
pub fn free_last_room(places: &[Place]) -> u64 {
    let order = [Note::Deleted, Note::Likely, Note::Whole];
    let mut versions = Vec::new();
    for place in places.iter().filter(|place| place.is_missing()) {
        let notes = place.notes().unwrap_or_default();
        let time_of = |(job, note): &(u64, Note)| {
            let kept = order.contains(note).then(|| place.kept(*job, *note))?;
            Some(kept.version().ok()??.time())
        };
        let newest = notes.iter().filter_map(time_of).max();
        for &(job, note) in &notes {
            let rank = order.iter().position(|it| *it == note);
            versions.extend(rank.map(|rank| ((newest, rank), place, job, note)));
        }
    }
    versions.sort_by_key(|(turn, ..)| *turn);
    let give_up = |place: &Place, job, note| {
        if note == Note::Whole {
            doubt::hand_over(place, job, &place.list_notes()?)?;
        }
        remove(place, job, note)
    };
    let mut freed =
        versions.into_iter().filter_map(|(_, place, job, note)| give_up(place, job, note).ok());
    freed.find(|room| *room > 0).unwrap_or(0)
}
