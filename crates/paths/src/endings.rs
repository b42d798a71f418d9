//! What this process has left undecided beside ordinary files, until its job has ended well.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::entry::Version;
use crate::error::{Error, outlast_faults};
use crate::kept;
use crate::place::{Note, Place};
use crate::unfinished;

/// What the job's good end is to do beside one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Undecided {
    /// Let its provisional save stand.
    Save,
    /// Remove what it has deleted.
    Deletion,
    /// Note that this draft is newer than the file, if that still has the version of this [digest](Version::digest).
    Unfinished(u64, Option<u64>),
    /// Remove what it has kept in case it went on with a save. No other job depends on this.
    Tidying,
}

/// With each file's path, and the job's name.
type List = BTreeMap<(PathBuf, u64, Undecided), Place>;

fn list() -> MutexGuard<'static, List> {
    static LIST: Mutex<List> = Mutex::new(BTreeMap::new());
    LIST.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn remember(place: &Place, job: u64, undecided: Undecided) {
    list().entry((place.path.clone(), job, undecided)).or_insert_with(|| place.clone());
}

pub fn forget(place: &Place, job: u64, undecided: Undecided) {
    list().remove(&(place.path.clone(), job, undecided));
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
        Undecided::Deletion => return kept::remove(place, job, Note::Deleted).map(drop),
        Undecided::Save => _ = kept::remove(place, job, Note::Whole)?,
        // The process that has made the provisional close decides on that.
        Undecided::Tidying if kept::exists(place, job, Note::Whole)? => return Ok(()),
        Undecided::Tidying => {}
    }
    kept::remove(place, job, Note::Older)?;
    place.note(job, Note::Save).remove()
}
