//! The version that a close has replaced.
//!
//! A language may close a file whose save is unfinished, as Python does after an exception. So the old
//! version stays, as `NAME.DRAFT.replaced`. It goes at the file's next commit, or when its [room](crate::full_disk)
//! is needed. Unless the close may have been cut short, it also goes when the job has [exited](crate::exits) with 0.
//!
//! But a descriptor from before may have written to it since, and those bytes are nowhere else. Such a
//! version is left to the user.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use sheaf_core::comm::Comm;

use crate::entry::{Entry, Version};
use crate::error::{if_present, insist};
use crate::place::{INCOMPLETE, Listed, Note, Place};
use crate::{endings, kept, offspring, outdated, room_watch};

const VERSION: &str = "version";

/// This process's part in the close that has replaced a version.
#[derive(Clone, Copy)]
pub struct Close {
    pub draft: u64,
    pub rank: u32,
    pub ranks: u32,
    pub is_whole_job: bool,
    /// Whether the version stays after a good end, since the program may have caught an exception.
    pub outlasts_job: bool,
}

/// What leads another process to a version.
pub struct Pointer {
    pub place: Place,
    pub draft: u64,
}

impl Pointer {
    pub fn text(file: &Path, draft: u64) -> PathBuf {
        file.join(format!("{draft:016x}"))
    }

    pub fn parse(text: &Path) -> Option<Self> {
        let draft = u64::from_str_radix(text.file_name()?.to_str()?, 16).ok()?;
        Some(Self { place: Place::at(text.parent()?)?, draft })
    }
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

/// Keeps the file at `old` as the version that `draft` has replaced. It was at this `version` then.
pub fn keep(place: &Place, draft: u64, old: &Entry, version: Version) -> io::Result<()> {
    // The draft may have replaced a version before.
    give_up(place, draft)?;
    // The note comes first. Without one, the next open would not find the file.
    let note = place.note(draft, Note::Replaced);
    insist(|| note.remove().and_then(|()| note.create_note(&text_of(version))))?;
    insist(|| if_present(old.rename_to(&place.replaced(draft))))?;
    room_watch::begin(place, draft);
    Ok(())
}

/// What the note of a kept version says.
fn text_of(version: Version) -> PathBuf {
    Path::new(VERSION).join(format!("{:016x}", version.digest()))
}

/// Follows a close by the ranks of `comm` that has kept a version, on each of them.
pub fn remember(comm: Comm, place: &Place, draft: u64, is_whole_job: bool, outlasts_job: bool) {
    closes().insert(
        place.path.clone(),
        Close { draft, rank: comm.rank, ranks: comm.size, is_whole_job, outlasts_job },
    );
    offspring::tell(&place.path, draft);
}

/// Comes before the version is removed for its room.
pub fn forget(place: &Place) {
    closes().remove(&place.path);
}

/// Removes the file's replaced versions, whichever job has left them. Gives the room that they took.
pub fn remove_all(place: &Place) -> u64 {
    remove(place, |_| true).unwrap_or(0)
}

/// Removes the version that `draft` has replaced. Gives the room that it took.
pub fn remove_one(place: &Place, draft: u64) -> u64 {
    let freed = remove(place, |number| number == draft).unwrap_or(0);
    place.remove_empty_dirs();
    freed
}

/// Removes the version of which this is a note, and the note.
pub fn remove_listed(place: &Place, listed: &Listed) {
    give_up(place, listed.number).and_then(|_| listed.entry.remove()).ok();
}

fn remove(place: &Place, is_wanted: impl Fn(u64) -> bool) -> io::Result<u64> {
    let mut freed = 0;
    for listed in place.list_notes()? {
        if listed.note == Note::Replaced && is_wanted(listed.number) {
            freed += give_up(place, listed.number)?;
            listed.entry.remove()?;
        }
    }
    Ok(freed)
}

fn is_written(place: &Place, draft: u64, found: Version) -> io::Result<bool> {
    let noted = insist(|| if_present(place.note(draft, Note::Replaced).read_link()))?;
    Ok(noted.is_some_and(|it| it.starts_with(VERSION) && it != text_of(found)))
}

/// Whether the version that `draft` has replaced is there, as it was then.
pub fn is_unchanged(place: &Place, draft: u64) -> io::Result<bool> {
    let Some(found) = place.replaced(draft).version()? else { return Ok(false) };
    Ok(!is_written(place, draft, found)?)
}

/// Removes the version that `draft` has replaced, unless it has been written since. Gives the room that
/// this frees. The caller then removes its notes.
pub fn give_up(place: &Place, draft: u64) -> io::Result<u64> {
    let old = place.replaced(draft);
    let Some(found) = old.status()? else { return Ok(0) };
    if !is_written(place, draft, found.version)? || found.links > 1 {
        return old.remove().map(|()| if found.links == 1 { found.room } else { 0 });
    }
    let kept = place.written(draft);
    if insist(|| if_present(old.rename_to(&kept)))?.is_some() {
        // No call of the program's may be under way, to which this could be left.
        let notice = format!(
            "sheaf: {place} lacks what a descriptor has written since a close replaced it. That is in {}. {}\n",
            kept.path().display(),
            outdated::ADVICE
        );
        io::stderr().write_all(notice.as_bytes()).ok();
    }
    Ok(0)
}

/// The files in the directory of `place` that have old versions, and those that this process has deleted on the
/// same file system.
fn places_with_versions(place: &Place) -> Vec<Place> {
    let mut places = place.neighbours_with_spare_versions().unwrap_or_default();
    places.extend(endings::deleted().into_iter().filter(|other| device(other) == device(place)));
    places
}

fn device(place: &Place) -> Option<u64> {
    place.dir.identity().map(|(device, _)| device)
}

/// For a write that would fail otherwise. As [`kept::free_last_room`], for the files near these `places`.
pub fn free_last_room(places: &[Place]) -> u64 {
    let free_near = |dirs: &[Place]| {
        let places = Vec::from_iter(dirs.iter().flat_map(places_with_versions));
        let mut spare = places.iter().map(|place| remove_all(place) + kept::free_room(place)).sum();
        if spare == 0 {
            let missing = places.iter().filter(|place| place.is_missing());
            spare = missing.filter_map(|place| crate::room::free_dead_drafts(place).ok()).sum();
        }
        let freed = if spare > 0 { spare } else { kept::free_last_room(&places) };
        places.iter().for_each(Place::remove_empty_dirs);
        freed
    };
    match free_near(places) {
        // A model may save into a new directory each time, and its dead jobs have then left their files in the others.
        0 if has_last_room(places) => {
            free_near(&Vec::from_iter(places.iter().flat_map(in_dirs_beside)))
        }
        freed => freed,
    }
}

/// Whether [`free_last_room`] may find anything to remove.
pub fn has_last_room(places: &[Place]) -> bool {
    let dirs = places.iter().cloned().chain(places.iter().flat_map(in_dirs_beside));
    dirs.flat_map(|dir| places_with_versions(&dir)).any(|place| place.is_missing())
}

/// A place in each directory that lies beside that of `place`, and that has a `sheaf-incomplete`.
fn in_dirs_beside(place: &Place) -> Vec<Place> {
    let dirs = place.path.ancestors().nth(2).into_iter().filter_map(|dir| dir.read_dir().ok());
    let beside = dirs.flatten().flatten().filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    let with_versions = beside.map(|it| it.path()).filter(|dir| dir.join(INCOMPLETE).is_dir());
    let places = with_versions.filter_map(|dir| Place::at(&dir.join("any")));
    places.filter(|other| device(other) == device(place)).collect()
}

/// As [`free_room`], and then [`free_last_room`], until at least `wanted` bytes are freed. Gives how many.
pub fn free_needed_room(place: &Place, wanted: u64) -> u64 {
    let mut freed = free_room(place);
    while freed < wanted {
        match free_last_room(std::slice::from_ref(place)) {
            0 => break,
            more => freed += more,
        }
    }
    freed
}

/// Removes the spare versions of all the files in the directory of `place`, and those that this
/// process knows of on the same file system. Gives the room that they took.
pub fn free_room(place: &Place) -> u64 {
    let mut places = places_with_versions(place);
    for (other, close) in take_closes() {
        if device(&other) == device(place) {
            places.push(other);
        } else {
            closes().entry(other.path).or_insert(close);
        }
    }
    let mut freed = 0;
    for place in places {
        // A version may have a name of each kind, and its room is freed with the last.
        freed += remove_all(&place) + kept::free_room(&place);
        place.remove_empty_dirs();
    }
    freed
}
