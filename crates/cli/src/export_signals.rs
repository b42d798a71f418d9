//! Removing an export's unfinished files when a signal ends it.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io, mem, thread};

use parking_lot::Mutex;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use tempfile::NamedTempFile;

use crate::sys::is_ignored;

/// A file system that hangs must not keep a signal from ending the process.
const PATIENCE: Duration = Duration::from_secs(5);

/// The names are random, so one that has been published or removed stands for no other file.
static DRAFTS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// From now on, a signal that ends the process first removes what [`make_draft`] has made.
pub fn watch() -> io::Result<()> {
    let mut signals =
        Signals::new([SIGHUP, SIGINT, SIGTERM].into_iter().filter(|signal| !is_ignored(*signal)))?;
    let end_on_signal = move || {
        let Some(signal) = signals.forever().next() else { return };
        let (done, ended) = mpsc::channel();
        let remove = move || {
            remove_drafts();
            done.send(()).ok();
        };
        if thread::Builder::new().spawn(remove).is_ok() {
            ended.recv_timeout(PATIENCE).ok();
        }
        emulate_default_handler(signal).ok();
    };
    thread::Builder::new().spawn(end_on_signal).map(drop)
}

/// Has `make` make a file that a signal is to remove.
pub fn make_draft(make: impl FnOnce() -> io::Result<NamedTempFile>) -> io::Result<NamedTempFile> {
    let mut drafts = DRAFTS.lock();
    make().inspect(|draft| drafts.push(draft.path().to_owned()))
}

fn remove_drafts() {
    let drafts = DRAFTS.lock();
    for draft in drafts.iter() {
        fs::remove_file(draft).ok();
    }
    // No further one may be made.
    mem::forget(drafts);
}
