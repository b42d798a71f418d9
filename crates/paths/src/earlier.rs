//! The version from before a save that may not be over.
//!
//! Ranks that have closed their part write the file again, while another rank's handle has yet to write.
//! That is a new save if the handle was leaked, and the same one if its rank is only slow. The job's
//! [copy](crate::previous) moves on, for the first case. For the second, the old one stays as `NAME.JOB.earlier`
//! until those *idle* handles have closed. If one of them does write, that version is the one to go back to.

use std::io;

use crate::entry::Entry;
use crate::error::{if_present, insist};
use crate::place::{Note, Place};

/// Gives the `job`'s copy its second name, unless a still earlier one has that.
pub fn set_aside(place: &Place, job: u64) -> io::Result<()> {
    if place.earlier(job).status()?.is_some() {
        return Ok(());
    }
    place.make_note(job, Note::Earlier)?;
    place.hidden_dir().sync_dir()?;
    let link = || if_present(place.previous(job).link_to(&place.earlier(job)));
    insist(|| place.earlier(job).remove().and_then(|()| link())).map(drop)
}

/// Says that an idle handle is about to write after all.
pub fn prefer(place: &Place, job: u64) -> io::Result<()> {
    place.make_note(job, Note::Late)?;
    place.hidden_dir().sync_dir()
}

/// The `job`'s earlier version, if that is the one to go back to.
pub fn preferred(place: &Place, job: u64) -> io::Result<Option<Entry>> {
    let earlier = place.earlier(job);
    let is_preferred =
        place.note(job, Note::Late).status()?.is_some() && earlier.status()?.is_some();
    Ok(is_preferred.then_some(earlier))
}

pub fn remove(place: &Place, job: u64) -> io::Result<()> {
    place.earlier(job).remove()?;
    place.note(job, Note::Late).remove()?;
    place.note(job, Note::Earlier).remove()
}

/// Removes it for a write that lacks room, unless it is preferred. Says whether there was one.
pub fn give_up(place: &Place, job: u64) -> bool {
    let may_go = place.earlier(job).is_file() && matches!(preferred(place, job), Ok(None));
    may_go && place.earlier(job).remove().is_ok()
}

/// What an open by this `job` says if another has left such a version.
pub fn notice(place: &Place, job: u64) -> Option<String> {
    let notes = place.notes().ok()?.into_iter();
    let others = notes.filter(|(other, note)| *note == Note::Earlier && *other != job);
    let earlier = others.map(|(other, _)| place.earlier(other)).find(Entry::is_file)?;
    Some(format!(
        "a job has saved {place} while one rank's handle had yet to write. If it lacks that rank's part, \
         any version from before is in {}",
        earlier.path().display()
    ))
}
