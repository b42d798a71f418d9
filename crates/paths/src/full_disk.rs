//! Giving old versions up to a write of the job's that lacks room. [`crate::room_watch`] is for other writers.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use sheaf_core::timeouts;
use sheaf_fs::is_on_local_disk;

use crate::entry::Status;
use crate::place::{Place, free_bytes};
use crate::replaced::{self, Pointer};
use crate::{earlier, endings, offspring, writers};

/// What this process has found when a write last lacked room.
struct LastTry {
    /// When it last removed a version.
    freed_at: Option<Instant>,
    /// Whether the disk has shown that room at once.
    has_room_come: bool,
    /// How many bytes were free when the write failed.
    free: u64,
}

/// Removes the old versions that this process can find on the disk of the file that it is `writing`, and
/// says whether the write is worth another try. A process that `is_rank` also takes other jobs' versions.
pub fn free_room_for_write(writing: BorrowedFd, is_rank: bool) -> bool {
    static LAST_TRY: Mutex<LastTry> =
        Mutex::new(LastTry { freed_at: None, has_room_come: false, free: 0 });
    let mut last = LAST_TRY.lock().unwrap_or_else(PoisonError::into_inner);
    let free = || rustix::fs::fstatvfs(writing).map_or(0, |space| free_bytes(&space));
    let free_before = free();
    let mut has_freed = false;
    for (path, _) in replaced::remembered() {
        let Some(place) = Place::at(&path).filter(|it| shares_disk(it, writing)) else { continue };
        replaced::forget(&place);
        replaced::remove_all(&place);
        place.remove_empty_dirs();
        // Even if another rank has been quicker.
        has_freed = true;
    }
    for Pointer { place, draft } in offspring::inherited() {
        has_freed |= shares_disk(&place, writing) && replaced::remove_one(&place, draft) > 0;
    }
    let mut places = writers::one_in_each_dir();
    places.extend(endings::deleted());
    if is_rank {
        // The versions may be those of closes in which this rank had no part.
        let written = std::fs::read_link(format!("/proc/self/fd/{}", writing.as_raw_fd()));
        places.extend(written.ok().and_then(|path| Place::at(&path)));
        places.extend(Place::at(Path::new("any")));
    }
    places.retain(|place| shares_disk(place, writing));
    for place in &places {
        has_freed |= replaced::free_room(place) > 0;
    }
    // Another rank's removal may still be under way, and Lustre frees the room only afterwards.
    let is_room_coming = last.freed_at.is_some_and(|at| at.elapsed() < timeouts::PATH_ROOM_RETURN);
    if !has_freed && !is_room_coming {
        has_freed = give_up_earlier_version(writing);
    }
    // A deleted file may be the only save, so it stays if another rank may have freed enough since the write failed.
    let has_grown = std::mem::replace(&mut last.free, free_before) < free_before;
    let has_grown = has_grown && !has_freed && replaced::has_last_room(&places);
    let is_local = |place: &Place| is_on_local_disk(&place.dir.path()).unwrap_or(false);
    let has_waited =
        last.freed_at.is_some_and(|at| at.elapsed() > timeouts::PATH_LOCAL_ROOM_RETURN);
    let is_room_back =
        last.has_room_come || !is_room_coming || (has_waited && places.iter().all(is_local));
    if !has_freed && !has_grown && is_room_back {
        has_freed = replaced::free_last_room(&places) > 0;
    }
    if has_freed {
        last.freed_at = Some(Instant::now());
        last.has_room_come = free() > free_before;
    }
    has_freed || is_room_coming || has_grown
}

/// These are the [`earlier`] versions of the files that this process has open. The copy of a
/// file's previous version is never given up, since a crash would then leave no whole one.
fn give_up_earlier_version(writing: BorrowedFd) -> bool {
    let mut open = writers::all().into_iter().filter(|(place, _)| shares_disk(place, writing));
    open.any(|(place, job)| earlier::give_up(&place, job))
}

fn shares_disk(place: &Place, file: BorrowedFd) -> bool {
    let device = place.dir.identity().map(|(device, _)| device);
    // The subvolumes of Btrfs have devices of their own. Two disks are hardly both full and of one size.
    let space = |found: rustix::fs::StatVfs| (found.f_blocks, found.f_bavail);
    Status::of(file).is_ok_and(|found| Some(found.device) == device)
        || rustix::fs::fstatvfs(file)
            .is_ok_and(|it| Some(space(it)) == place.dir.space().ok().map(space))
}
