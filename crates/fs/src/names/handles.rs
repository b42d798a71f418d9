//! A directory's file handle, which tells it from a later one that has its inode number.

use std::io;

use nix::sys::statfs::{EXT4_SUPER_MAGIC, NFS_SUPER_MAGIC, XFS_SUPER_MAGIC};

use super::beneath::Dir;
use super::client_cache::ClientCache;
use crate::sys;

/// See [`Names::dir_handle`](super::Names::dir_handle).
pub fn dir_handle(cache: &ClientCache, root: &Dir, dir: &str) -> io::Result<Option<Vec<u8>>> {
    // Those of FUSE, for example, differ from one mount to the next.
    if ![NFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC].contains(&cache.type_of(root)?) {
        return Ok(None);
    }
    match sys::handle_of(&root.open_dir(dir)?) {
        // A container may forbid the call.
        Err(nix::Error::ENOSYS | nix::Error::EPERM | nix::Error::EOPNOTSUPP) => Ok(None),
        handle => Ok(Some(handle?)),
    }
}
