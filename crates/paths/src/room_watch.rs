//! Giving up a [replaced](crate::replaced) version before anybody lacks its room.
//!
//! No file system takes a file's room back by itself, and Sheaf sees neither another program's write
//! nor the C library's own. So a version is kept only while the disk has a *margin* free: as much
//! again as the version takes, and [`SLACK`] more. The leader of its close looks then, and from a
//! thread for as long as it lives.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use sheaf_core::timeouts::{PATH_ROOM_LOOK, PATH_ROOM_LOOK_AT_MOST};
use sheaf_net::ensure_room;
use sheaf_net::os::{block_signals, stack_size, thread_builder};

use crate::entry::Entry;
use crate::place::{Place, free_bytes};
use crate::replaced;

/// It takes a writer of 10 GB/s to use this up between the two closest looks.
const SLACK: u64 = 1 << 30;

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

/// When to look again, or `None` if less than the `margin` is `free`. A roomier disk takes longer to fill.
fn next_look(free: u64, margin: u64) -> Option<Instant> {
    let margins = u32::try_from(free / margin).unwrap_or(u32::MAX);
    let pause = PATH_ROOM_LOOK.saturating_mul(margins).min(PATH_ROOM_LOOK_AT_MOST);
    (margins > 0).then(|| Instant::now() + pause)
}

/// Says whether there is room to keep `old`, which `draft` has replaced. If so, it is watched from now on.
pub fn admit(place: &Place, draft: u64, old: &Entry) -> bool {
    // A fault is no sign that the room is needed.
    let taken = old.status().ok().flatten().map_or(0, |old| old.room);
    let free = place.room().unwrap_or(u64::MAX);
    let margin = taken + SLACK;
    let Some(next_look) = next_look(free, margin) else { return false };
    watched().insert(place.path.clone(), Watched { draft, margin, next_look });
    wake_watcher();
    true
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
        match next_look(room_beside(&file).unwrap_or(u64::MAX), version.margin) {
            // A later close may have put its own version there meanwhile.
            Some(next_look) => {
                _ = watched().entry(file).or_insert(Watched { next_look, ..version })
            }
            None => _ = Place::at(&file).inspect(|it| replaced::remove_one(it, version.draft)),
        }
    }
}

/// Unlike [`Place::room`] it takes no descriptor, which the program might need at that moment.
fn room_beside(file: &Path) -> io::Result<u64> {
    Ok(free_bytes(&rustix::fs::statvfs(file.parent().unwrap_or(file))?))
}
