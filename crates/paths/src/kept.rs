//! The versions of a file that a job keeps until it has ended well.
//!
//! | the note | keeps | if a write needs its room |
//! | --- | --- | --- |
//! | [`Note::Whole`] | the last whole version, while the file is [provisional](crate::provisional) | it stays |
//! | [`Note::Older`] | what the job has emptied, once it opens the file again and may be adding to that save | it goes |
//! | [`Note::Deleted`] | the file, which the job has [deleted](crate::deleted) | it goes |
//!
//! Each is a second name for a file that is there already, so keeping it copies nothing.

use std::io;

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

/// Removes a version and its note, and gives the room that this frees.
pub fn remove(place: &Place, job: u64, note: Note) -> io::Result<u64> {
    let kept = place.kept(job, note);
    let found = kept.status()?;
    if found.is_some() {
        kept.remove()?;
    }
    place.note(job, note).remove()?;
    Ok(found.filter(|found| found.links == 1).map_or(0, |found| found.room))
}

/// Removes those that yield to a write, whichever job has left them, and gives the room that they took.
pub fn free_room(place: &Place) -> u64 {
    let mut notes = place.list_notes().unwrap_or_default();
    notes.retain(|listed| matches!(listed.note, Note::Older | Note::Deleted));
    notes.iter().filter_map(|listed| remove(place, listed.number, listed.note).ok()).sum()
}
