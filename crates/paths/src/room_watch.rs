//! Giving up a [replaced](crate::replaced) version to a writer that Sheaf does not see.
//!
//! No file system takes a file's room back by itself, and a program outside the job cannot ask for it.
//! So the leader of a close watches the disk from a thread, for as long as it lives. Little room shows no
//! need. Only writes do that have used up all but a *margin* of what was free at the close.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use sheaf_core::timeouts::{PATH_ROOM_LOOK, PATH_ROOM_LOOK_AT_MOST};
use sheaf_net::ensure_room;
use sheaf_net::os::{block_signals, stack_size, thread_builder};

use crate::error::insist;
use crate::place::{Place, free_bytes};
use crate::replaced;

/// It takes a writer of 10 GB/s to use this up between the two closest looks.
const LARGEST_MARGIN: u64 = 1 << 30;
/// On a tighter disk, the margin is one of so many parts of what was free.
const PARTS: u64 = 8;

#[derive(Clone, Copy)]
struct Watched {
    draft: u64,
    margin: u64,
    next_look: Instant,
}

/// By the file's path.
fn watched() -> MutexGuard<'static, BTreeMap<PathBuf, Watched>> {
    static WATCHED: Mutex<BTreeMap<PathBuf, Watched>> = Mutex::new(BTreeMap::new());
    WATCHED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A roomier disk takes longer to fill.
fn next_look(free: u64) -> Instant {
    let margins = u32::try_from(free / LARGEST_MARGIN).unwrap_or(u32::MAX).max(1);
    Instant::now() + PATH_ROOM_LOOK.saturating_mul(margins).min(PATH_ROOM_LOOK_AT_MOST)
}

/// Watches the room beside the version that `draft` has replaced.
pub fn begin(place: &Place, draft: u64) {
    // A fault is no sign that the room is needed.
    let Ok(free) = insist(|| place.room()) else { return };
    let margin = (free / PARTS).min(LARGEST_MARGIN);
    watched().insert(place.path.clone(), Watched { draft, margin, next_look: next_look(free) });
    wake_watcher();
}

/// If no thread can be had, the next close tries again.
fn wake_watcher() {
    static WATCHER: Mutex<Option<JoinHandle<()>>> = Mutex::new(None);
    let mut watcher = WATCHER.lock().unwrap_or_else(PoisonError::into_inner);
    match &*watcher {
        Some(watcher) => watcher.thread().unpark(),
        None if ensure_room(stack_size()).is_ok() => {
            *watcher = thread_builder().name("sheaf-room".into()).spawn(watch).ok();
        }
        None => {}
    }
}

fn watch() {
    block_signals();
    loop {
        let first = watched().values().map(|it| it.next_look).min();
        match first.map(|first| first.saturating_duration_since(Instant::now())) {
            None => thread::park(),
            Some(pause) if !pause.is_zero() => thread::park_timeout(pause),
            Some(_) => look_at_those_due(),
        }
    }
}

fn look_at_those_due() {
    let now = Instant::now();
    // The lock is not held during a look, which may wait for the file system.
    let mut due = Vec::new();
    watched().retain(|file, version| {
        due.extend((version.next_look <= now).then(|| (file.clone(), *version)));
        version.next_look > now
    });
    for (file, version) in due {
        let free = room_beside(&file).unwrap_or(u64::MAX);
        if free < version.margin {
            Place::at(&file).inspect(|it| _ = replaced::remove_one(it, version.draft));
        } else {
            // A later close may have put its own version there meanwhile.
            watched().entry(file).or_insert(Watched { next_look: next_look(free), ..version });
        }
    }
}

/// Unlike [`Place::room`] it takes no descriptor, which the program might need at that moment.
fn room_beside(file: &Path) -> io::Result<u64> {
    Ok(free_bytes(&rustix::fs::statvfs(file.parent().unwrap_or(file))?))
}
