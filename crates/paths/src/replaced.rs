//! The version that a close has replaced.
//!
//! A language may close a file whose save is unfinished, as Python does after an exception. So the old
//! version stays, as `NAME.DRAFT.replaced`. It goes when the file is next opened for writing, when its
//! [room](crate::room_watch) is needed, or when the job has finalized and [exited](crate::exits) with 0.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::entry::Entry;
use crate::error::{if_present, insist};
use crate::place::{Note, Place};
use crate::{room_watch, writers};

/// This process's part in the close that has replaced a version.
#[derive(Clone, Copy)]
pub struct Close {
    pub draft: u64,
    pub rank: u32,
    pub ranks: u32,
}

/// By the file's path. A [`Place`] would keep a descriptor of each directory until the job ends.
fn closes() -> MutexGuard<'static, BTreeMap<PathBuf, Close>> {
    static CLOSES: Mutex<BTreeMap<PathBuf, Close>> = Mutex::new(BTreeMap::new());
    CLOSES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The closes that this process remembers.
pub fn remembered() -> BTreeMap<PathBuf, Close> {
    closes().clone()
}

/// Gives the closes that this process remembers, and forgets them.
pub fn take_closes() -> impl Iterator<Item = (Place, Close)> {
    let taken = std::mem::take(&mut *closes());
    taken.into_iter().filter_map(|(path, it)| Some((Place::at(&path)?, it)))
}

/// Keeps the file at `old` as the version that `draft` has replaced, if there is room.
/// Otherwise the caller removes it.
pub fn keep(place: &Place, draft: u64, old: &Entry) -> io::Result<()> {
    if !room_watch::admit(place, draft, old) {
        return Ok(());
    }
    // The note comes first. Without one, the next open would not find the file.
    place.make_note(draft, Note::Replaced)?;
    insist(|| if_present(old.rename_to(&place.replaced(draft)))).map(drop)
}

/// Follows a close by the ranks of `comm` that has kept a version, on each of them.
pub fn remember(comm: Comm, place: &Place, draft: u64) {
    closes().insert(place.path.clone(), Close { draft, rank: comm.rank, ranks: comm.size });
}

/// Comes before an open for writing, on each of its ranks.
pub fn forget(place: &Place) {
    closes().remove(&place.path);
}

/// Removes the file's replaced versions, whichever job has left them. Gives the room that they took.
pub fn remove_all(place: &Place) -> u64 {
    remove(place, |_| true).unwrap_or(0)
}

/// Removes the version that `draft` has replaced.
pub fn remove_one(place: &Place, draft: u64) {
    remove(place, |number| number == draft).ok();
    place.remove_empty_dirs();
}

fn remove(place: &Place, is_wanted: impl Fn(u64) -> bool) -> io::Result<u64> {
    let mut freed = 0;
    for listed in place.list_notes()? {
        if listed.note == Note::Replaced && is_wanted(listed.number) {
            let old = place.replaced(listed.number);
            freed += old.status()?.filter(|old| old.links == 1).map_or(0, |old| old.room);
            old.remove()?;
            listed.entry.remove()?;
        }
    }
    Ok(freed)
}

/// Removes the replaced versions of all the files in the directory of `place`, and those that this
/// process knows of on the same file system. Gives the room that they took.
pub fn free_room(place: &Place) -> u64 {
    let mut places = place.neighbours_with_replaced_versions().unwrap_or_default();
    let device = |place: &Place| place.dir.identity().map(|(device, _)| device);
    for (other, close) in take_closes() {
        if device(&other) == device(place) {
            places.push(other);
        } else {
            closes().entry(other.path).or_insert(close);
        }
    }
    remove_each(places)
}

fn remove_each(places: Vec<Place>) -> u64 {
    let mut freed = 0;
    for place in places {
        freed += remove_all(&place);
        place.remove_empty_dirs();
    }
    freed
}

/// Follows a write that has found no room. Removes every replaced version that this process can find,
/// and says whether the write is worth another try.
pub fn free_room_for_write() -> bool {
    static FREED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let mut freed_at = FREED_AT.lock().unwrap_or_else(PoisonError::into_inner);
    let known: Vec<_> = take_closes().map(|(place, _)| place).collect();
    // Even if another rank has been quicker.
    let mut has_freed = !known.is_empty();
    remove_each(known);
    for place in writers::one_in_each_dir() {
        has_freed |= free_room(&place) > 0;
    }
    if has_freed {
        *freed_at = Some(Instant::now());
    }
    // Another rank's removal may still be under way, and Lustre frees the room only afterwards.
    freed_at.is_some_and(|at| at.elapsed() < timeouts::PATH_ROOM_RETURN)
}
