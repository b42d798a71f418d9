//! The version that a close has replaced.
//!
//! A language may close a file whose save is unfinished, as Python does after an exception. So the old
//! version stays, as `NAME.DRAFT.replaced`. It goes when the file is next opened for writing, when its
//! room is needed, or when all the ranks of that close have finalized and exited with 0.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::entry::Entry;
use crate::error::{if_present, insist};
use crate::place::{Note, Place};
use crate::{outdated, reading, writers};

/// This process's part in the close that has replaced a version.
#[derive(Clone, Copy)]
struct Close {
    draft: u64,
    rank: u32,
    ranks: u32,
}

/// By the file's path. A [`Place`] would keep a descriptor of each directory until the job ends.
fn closes() -> MutexGuard<'static, BTreeMap<PathBuf, Close>> {
    static CLOSES: Mutex<BTreeMap<PathBuf, Close>> = Mutex::new(BTreeMap::new());
    CLOSES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Gives the closes that this process remembers, and forgets them.
fn take_closes() -> impl Iterator<Item = (Place, Close)> {
    let taken = std::mem::take(&mut *closes());
    taken.into_iter().filter_map(|(path, it)| Some((Place::of(path.as_os_str().as_bytes())?, it)))
}

/// Keeps the file at `old` as the version that `draft` has replaced.
pub fn keep(place: &Place, draft: u64, old: &Entry) -> io::Result<()> {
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

/// Says that this process has finalized MPI, and is exiting with 0.
pub fn exit_with_success() {
    outdated::forget_all();
    reading::forget_all_descriptors();
    for (place, close) in take_closes() {
        let is_gone = matches!(place.replaced(close.draft).status(), Ok(None));
        if is_gone || is_last_to_exit(&place, close) {
            remove(&place, |draft| draft == close.draft).ok();
            place.remove_empty_dirs();
        }
    }
}

/// Whether all the other ranks of the `close` have come here. One that fails never does, and MPI can
/// no longer be asked. So the ranks meet in pairs, at a name that the first of the two makes. The
/// second goes on to the next round for both.
fn is_last_to_exit(place: &Place, close: Close) -> bool {
    let mut index = close.rank;
    let mut count = close.ranks;
    while count > 1 {
        let has_partner = index ^ 1 < count;
        if has_partner {
            let tag = format!("{count}-{}", index / 2);
            let meeting = place.tagged_note(close.draft, &tag, Note::Replaced);
            let own = index.to_string();
            let made = meeting.create_symlink(Path::new(&own));
            // A request that was sent twice finds the link that it has made itself.
            let is_second = made.is_err_and(|error| error.kind() == ErrorKind::AlreadyExists)
                && meeting.read_link().is_ok_and(|maker| maker != Path::new(&own));
            if !is_second {
                return false;
            }
            meeting.remove().ok();
        }
        index /= 2;
        count = count.div_ceil(2);
    }
    true
}
