//! What this process has left undecided beside ordinary files, until its job has ended well.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::entry::{Entry, Version};
use crate::error::{Error, outlast_faults};
use crate::place::{INCOMPLETE, Listed, Note, Place};
use crate::{doubt, kept, replaced, trail, unfinished};

/// What the job's good end is to do beside one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Undecided {
    /// Settle its doubt.
    Save,
    /// Remove what it has deleted.
    Deletion,
    /// Note that this draft is newer than the file, if that still has the version of this [digest](Version::digest).
    Unfinished(u64, Option<u64>),
    /// Remove the note of its closes. No other job depends on this.
    Tidying,
}

/// With each file's [identity](Place::identity), and the job's name. A path may lead to several directories in turn.
type List = BTreeMap<(u64, u64, Undecided), Place>;

fn list() -> MutexGuard<'static, List> {
    static LIST: Mutex<List> = Mutex::new(BTreeMap::new());
    LIST.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn remember(place: &Place, job: u64, undecided: Undecided) {
    list().entry((place.identity(), job, undecided)).or_insert_with(|| place.clone());
}

pub fn forget(place: &Place, job: u64, undecided: Undecided) {
    list().remove(&(place.identity(), job, undecided));
}

/// Follows a rename by the program. If that has moved a directory, its saves there are over.
pub fn settle_moved() {
    let has_moved =
        |place: &Place| Place::at(&place.path).is_none_or(|it| it.identity() != place.identity());
    list().retain(|&(_, job, undecided), place| {
        // After an error the file waits for the job's end.
        !(undecided == Undecided::Save && has_moved(place) && doubt::settle(place, job).is_ok())
    });
}

/// The files that this process has deleted, whose room a write may need.
pub fn deleted() -> Vec<Place> {
    let list = list();
    let deletions = list.iter().filter(|((.., undecided), _)| *undecided == Undecided::Deletion);
    deletions.map(|(_, place)| place.clone()).collect()
}

/// Whether anything of this process's depends on how its job ends.
pub fn awaits_good_end() -> bool {
    list().keys().any(|(.., undecided)| *undecided != Undecided::Tidying)
}

/// Follows the job's good end. Gives the files that could not be told of it.
pub fn end_well() -> Vec<(Place, Error)> {
    let mut failures = Vec::new();
    let undecided = std::mem::take(&mut *list());
    for ((_, job, undecided), place) in undecided {
        let decided = outlast_faults(|| Ok(decide(&place, job, undecided)?));
        place.remove_empty_dirs();
        failures.extend(decided.err().map(|error| (place, error)));
    }
    failures
}

fn decide(place: &Place, job: u64, undecided: Undecided) -> io::Result<()> {
    match undecided {
        Undecided::Unfinished(draft, digest) => {
            let is_newer = place.version()?.map(Version::digest) == digest;
            return if is_newer { unfinished::note(place, draft) } else { Ok(()) };
        }
        Undecided::Deletion => _ = kept::remove(place, job, Note::Deleted)?,
        Undecided::Save => doubt::settle(place, job)?,
        // The process that has put the file in doubt decides on that.
        Undecided::Tidying if kept::exists(place, job, Note::Whole)? => return Ok(()),
        Undecided::Tidying => return place.note(job, Note::Save).remove(),
    }
    if place.is_missing() { remove_versions(place) } else { Ok(()) }
}

/// Removes all that any job has kept of a file whose program wants it gone, but for what another has in doubt.
fn remove_versions(place: &Place) -> io::Result<()> {
    replaced::remove_all(place);
    kept::free_room(place);
    let mut marks = place.list_notes()?;
    marks.retain(|listed| listed.note == Note::Marked);
    marks.iter().try_for_each(|listed| listed.entry.remove())
}

/// Follows a program's `rmdir` of `dir` that has failed. If only what is kept of removed files is in the way, this
/// removes that, and says so.
pub fn clear_for_removal(dir: &Path) -> bool {
    let clear = || {
        let Some(any) = Place::at(&dir.join("any")) else { return Ok(false) };
        let names_in = |dir: &Entry| {
            let names = dir.list()?.into_iter().filter(|name| name != "." && name != "..");
            io::Result::Ok(Vec::from_iter(names))
        };
        if names_in(&any.dir)? != [INCOMPLETE] {
            return Ok(false);
        }
        for name in names_in(&any.incomplete_dir())? {
            let Some(file) = name.as_bytes().strip_prefix(b".") else { continue };
            let place = any.neighbour(OsStr::from_bytes(file));
            // A trail's link is no directory.
            for listed in place.list_notes().unwrap_or_default() {
                let Listed { number, note, .. } = listed;
                match note {
                    Note::Whole | Note::Likely | Note::Older | Note::Deleted => {
                        kept::remove(&place, number, note)?;
                    }
                    Note::Trail => trail::remove_all(&place, number)?,
                    Note::Moved => trail::remove(&place, &listed)?,
                    Note::Save => listed.entry.remove()?,
                    _ => {}
                }
            }
            remove_versions(&place).ok();
            place.remove_empty_dirs();
        }
        io::Result::Ok(any.incomplete_dir().status()?.is_none())
    };
    clear().unwrap_or(false)
}
