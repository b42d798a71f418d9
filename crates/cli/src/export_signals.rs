//! Removing an export's unfinished files when a signal ends it.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io, mem};

use parking_lot::Mutex;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::NamedTempFile;

use crate::ending::before_ending;

/// A file system that hangs must not keep a signal from ending the process.
const PATIENCE: Duration = Duration::from_secs(5);

/// The names are random, so one that has been published or removed stands for no other file.
static DRAFTS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// From now on, a signal that ends the process first removes what [`make_draft`] has made.
pub fn watch() -> io::Result<()> {
    before_ending(&[SIGHUP, SIGINT, SIGTERM], PATIENCE, remove_drafts)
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
