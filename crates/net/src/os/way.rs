//! Making durable the names that lead to a checkpoint, but that Sheaf has not made.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::beneath::Dir;
use crate::parent_dir;

/// Syncs each directory above `path`, in the `folder` and above its path `root`.
pub fn sync(folder: &Dir, root: &Path, path: &str) -> io::Result<()> {
    let mut dir = path;
    while !dir.is_empty() {
        dir = parent_dir(dir);
        sync_if_possible(folder.open_dir(dir))?;
    }
    let root = root.canonicalize()?;
    let device = root.metadata()?.dev();
    // Another file system has none of the names that a power cut could take from this one.
    let is_same_device = |dir: &&Path| dir.metadata().is_ok_and(|found| found.dev() == device);
    let mut above = root.ancestors().skip(1).take_while(is_same_device);
    above.try_for_each(|dir| sync_if_possible(File::open(dir)))
}

fn sync_if_possible(opened: io::Result<File>) -> io::Result<()> {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    opened.and_then(|dir| dir.sync_all()).or_else(|error| match error.kind() {
        // The commit makes it, and syncs it then.
        NotFound => Ok(()),
        // It is another user's, or on a file system that has nothing to write.
        InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported => Ok(()),
        _ => Err(error),
    })
}
