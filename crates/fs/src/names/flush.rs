//! Keeping a change to a directory that all jobs share from holding up other clients of CephFS.
//!
//! Its server answers a change before that is in its journal, and may keep the directory locked until
//! it is, which can take 5 s. Syncing the directory ends the wait. But opening the directory is a
//! lookup, and waits for that same lock, so it has to be opened before the change.

use std::io;

use nix::sys::statfs::{FUSE_SUPER_MAGIC, fstatfs};
use sheaf_core::folder::{CHANGING_DIR, JOBS_DIR, OWN_DIR, RUNS_DIR, work_dir_around};

use super::beneath::Dir;
use crate::parent_dir;

/// Makes a `change` to the name `path`. No promise rests on the sync that may follow.
pub fn flushing(root: &Dir, path: &str, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let is_fuse = || fstatfs(root).is_ok_and(|it| it.filesystem_type() == FUSE_SUPER_MAGIC);
    let is_shared = matches!(parent_dir(path), OWN_DIR | JOBS_DIR | RUNS_DIR | CHANGING_DIR)
        || work_dir_around(path) == Some(path);
    let needs_flush = is_shared && is_fuse();
    let dir = needs_flush.then(|| root.open_dir(parent_dir(path)).ok()).flatten();
    change().inspect(|()| _ = dir.map(|dir| dir.sync_all()))
}
