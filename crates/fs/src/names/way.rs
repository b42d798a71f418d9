//! Making durable the names that lead to a checkpoint, but that Sheaf has not made.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::beneath::Dir;
use super::client_cache::ClientCache;
use super::dir_sync::sync_dir_with;
use crate::parent_dir;

/// Syncs each directory above `path`, in the `folder` and above its path `root`.
pub fn sync(cache: &ClientCache, folder: &Dir, root: &Path, path: &str) -> io::Result<()> {
    let mut dir = path;
    while !dir.is_empty() {
        dir = parent_dir(dir);
        sync_if_possible(cache, folder.open_dir(dir))?;
    }
    let root = root.canonicalize()?;
    let device = root.metadata()?.dev();
    for dir in root.ancestors().skip(1) {
        // Another file system has none of the names that a power cut could take from this one.
        if dir.metadata()?.dev() != device {
            break;
        }
        sync_if_possible(cache, File::open(dir))?;
    }
    Ok(())
}

fn sync_if_possible(cache: &ClientCache, opened: io::Result<File>) -> io::Result<()> {
    use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    opened.and_then(|dir| sync_dir_with(cache, &dir)).or_else(|error| match error.kind() {
        // The commit makes it, and syncs it then.
        NotFound => Ok(()),
        // It is another user's, or on a file system that has nothing to write.
        PermissionDenied | ReadOnlyFilesystem | Unsupported => Ok(()),
        _ => Err(error),
    })
}
