//! Syncing every file of a real folder.
//!
//! One `syncfs` costs as much as all programs have left unwritten on the file system. A sync of each file costs
//! a flush of the disk's cache, even if the file is clean. So a few files are synced one by one, and many at once.
//! See `journal/syncing-a-found-folder.md`.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use super::DISK_DEPTH;

/// A hard disk takes about 2 s for so many flushes, if it shares none.
const MOST_SYNCED_SINGLY: usize = 256;

/// Makes the bytes and length of every file in `dir` durable.
pub fn sync_files_in(dir: &Path) -> io::Result<()> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type().is_ok_and(|kind| !kind.is_file()) {
            continue;
        }
        if files.len() == MOST_SYNCED_SINGLY {
            return sync_file_system(dir);
        }
        files.push(entry.path());
    }
    if sync_each(&files) { Ok(()) } else { sync_file_system(dir) }
}

/// Says whether it could sync them all. One bad inode must not keep a server from starting.
fn sync_each(files: &[PathBuf]) -> bool {
    let sync_share = |share: &[PathBuf]| {
        share.iter().all(|path| File::open(path).and_then(|file| file.sync_data()).is_ok())
    };
    thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(DISK_DEPTH).max(1));
        let spawn = |share| thread::Builder::new().spawn_scoped(scope, move || sync_share(share));
        let mut has_synced_all = true;
        for thread in Vec::from_iter(shares.map(spawn)) {
            let outcome = thread.ok().and_then(|thread| thread.join().ok());
            has_synced_all &= outcome.unwrap_or(false);
        }
        has_synced_all
    })
}

fn sync_file_system(dir: &Path) -> io::Result<()> {
    Ok(nix::unistd::syncfs(File::open(dir)?)?)
}
