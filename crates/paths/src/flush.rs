//! Keeping CephFS from stalling the ranks that wait for a lock, and its holder with them.
//!
//! Its server answers a change to a directory before that is in its journal. If another node then asks
//! about the directory, all wait until it is, which can take 5 s. A sync of the directory ends the wait,
//! through a descriptor from before the change. No promise rests on this.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;

use sheaf_core::timeouts;
use sheaf_net::os::block_signals;

use crate::entry::Entry;

/// Has a thread sync a directory now and then until it is dropped, and once more after that.
pub struct Flusher {
    _stop: Sender<()>,
}

impl Flusher {
    /// `None` where none is needed.
    pub fn start(dir: &Entry) -> Option<Self> {
        let dir = dir.is_on_fuse().then(|| dir.open_dir().ok())??;
        let (stop, stopped) = mpsc::channel();
        let flush = move || {
            block_signals();
            while stopped.recv_timeout(timeouts::PATH_FLUSH) == Err(RecvTimeoutError::Timeout) {
                dir.sync_all().ok();
            }
            dir.sync_all().ok();
        };
        thread::Builder::new().spawn(flush).ok().map(|_| Self { _stop: stop })
    }
}
