//! Keeping a change to the catalog's directory from holding up other clients of CephFS.
//!
//! Its server answers a change before that is in its journal, and may keep the directory locked until
//! it is, which can take 5 s. Syncing the directory ends the wait. But opening the directory is a
//! lookup, and waits for that same lock, so it has to be opened before the change.

use std::fs::File;
use std::io;
use std::path::Path;

use nix::sys::statfs::{FUSE_SUPER_MAGIC, fstatfs};
use sheaf_core::folder::CATALOG_DIR;

/// Makes a `change` to the name `path`. No promise rests on the sync that may follow.
pub fn flushing(path: &Path, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let dir = path.parent().filter(|dir| dir.ends_with(CATALOG_DIR));
    let is_fuse =
        |dir: &File| fstatfs(dir).is_ok_and(|it| it.filesystem_type() == FUSE_SUPER_MAGIC);
    let dir = dir.and_then(|dir| File::open(dir).ok()).filter(is_fuse);
    change().inspect(|()| _ = dir.map(|dir| dir.sync_all()))
}
