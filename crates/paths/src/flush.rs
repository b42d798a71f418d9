//! Keeping CephFS from stalling the ranks that wait for a lock, and its holder with them.
//!
//! Its server answers a change to a directory before that is in its journal. If another node then asks
//! about the directory, all wait until it is, which can take 5 s. A sync of the directory ends the wait,
//! through a descriptor from before the change. No promise rests on this.

use std::fs::File;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};

use sheaf_core::timeouts;
use sheaf_net::os::{block_signals, thread_builder};

use crate::entry::Entry;

/// Has a thread sync a directory now and then until it is dropped, and once more after that.
pub struct Flusher {
    _stop: Sender<()>,
}

impl Flusher {
    /// `None` where none is needed.
    pub fn start(dir: &Entry) -> Option<Self> {
        let dir = open_on_fuse(dir)?;
        let (stop, stopped) = mpsc::channel();
        let flush = move || {
            block_signals();
            while stopped.recv_timeout(timeouts::PATH_FLUSH) == Err(RecvTimeoutError::Timeout) {
                dir.sync_all().ok();
            }
            dir.sync_all().ok();
        };
        thread_builder().spawn(flush).ok().map(|_| Self { _stop: stop })
    }
}

/// Makes a `change` in `dir`, and syncs that at once. A [`Flusher`] would come too late if the
/// caller's next call stalls, since the kernel then keeps the directory locked.
pub fn promptly<T>(dir: &Entry, change: impl FnOnce() -> T) -> T {
    let dir = open_on_fuse(dir);
    let outcome = change();
    if let Some(dir) = dir {
        dir.sync_all().ok();
    }
    outcome
}

/// Closes the new `file`, whose name is `from`, and renames it. The first other node to open it would
/// stall, unless the file itself is synced after the rename, through a descriptor from before.
pub fn close_and_rename(file: File, from: &Entry, to: &Entry) -> io::Result<()> {
    let kept = from.is_on_fuse().then(|| file.try_clone().ok()).flatten();
    // FUSE hands the bytes over at every close, and not only at the last.
    drop(file);
    from.rename_to(to)?;
    if let Some(kept) = kept {
        kept.sync_all().ok();
    }
    Ok(())
}

fn open_on_fuse(dir: &Entry) -> Option<File> {
    dir.is_on_fuse().then(|| dir.open_dir().ok())?
}
