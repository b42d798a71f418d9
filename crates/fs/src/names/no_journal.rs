//! Keeping a name that has been removed from coming back, on ext4 without a journal.
//!
//! There a removal reaches the disk only with its directory, and its inode may be used again before
//! that. After a power cut the old name then leads to the new owner of the inode. If that is the
//! directory of a checkpoint, `e2fsck` may keep the old name and clear the checkpoint's.

use nix::sys::statfs::EXT4_SUPER_MAGIC;
use rustix::fs::{self, AtFlags, StatxFlags};

use super::beneath::Dir;
use super::client_cache::ClientCache;
use crate::parent_dir;

/// Makes the removal of the name `path` durable, if the file system needs that.
pub fn sync_removal(cache: &ClientCache, root: &Dir, path: &str) {
    let dir = parent_dir(path);
    // Trash may have thousands of files. Its own removal is synced, which takes all their names.
    let is_trash = dir.contains("/trash-");
    let may_be_ext4 = || cache.type_of(root).ok().is_none_or(|found| found == EXT4_SUPER_MAGIC);
    if !is_trash && may_be_ext4() && !has_journal(root) {
        // The name has gone, so the call must succeed. A disk that fails here fails the commit too.
        root.open_dir(dir).and_then(|dir| dir.sync_all()).ok();
    }
}

/// Whether the kernel says that this ext4 has a journal.
fn has_journal(root: &Dir) -> bool {
    let task = || {
        let found = fs::statx(root, "", AtFlags::EMPTY_PATH, StatxFlags::empty()).ok()?;
        let number = format!("/sys/dev/block/{}:{}", found.stx_dev_major, found.stx_dev_minor);
        let device = std::fs::read_link(number).ok()?;
        let name = device.file_name()?.to_str()?;
        std::fs::read_to_string(format!("/sys/fs/ext4/{name}/journal_task")).ok()
    };
    task().is_some_and(|task| task.trim() != "<none>")
}
