//! Questions about paths that are the user's own, in which symbolic links are therefore followed.
//! Nothing that a link leads to is opened.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{self, AtFlags, FileType};
use rustix::io::Errno;

use super::beneath::Dir;

/// Turns the errors for a path that leads nowhere into `None`.
fn unless_dangling<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(error) if Errno::from_io_error(&error) == Some(Errno::LOOP) => Ok(None),
        other => other.map(Some),
    }
}

/// The path from `folder` to `whole`, if that is under it.
pub fn path_within(folder: &Path, whole: &Path) -> io::Result<Option<String>> {
    let from = |start| Some(whole.strip_prefix(start).ok()?.to_str()?.to_owned());
    if let Some(rest) = from(folder) {
        return Ok(Some(rest));
    }
    // A model gets its directory from `getcwd`, and a site's /scratch is often a link.
    let identify = |dir: &Path| dir.metadata().map(|found| (found.dev(), found.ino()));
    let Some(wanted) = unless_dangling(identify(folder))? else { return Ok(None) };
    for dir in whole.ancestors().skip(1) {
        if unless_dangling(identify(dir))? == Some(wanted) {
            return Ok(from(dir));
        }
    }
    Ok(None)
}

fn stat_behind(root: &Dir, path: &str) -> io::Result<Option<fs::Stat>> {
    let look = || {
        let (parent, name) = root.parent_of(path)?;
        Ok(fs::statat(parent, name, AtFlags::empty())?)
    };
    unless_dangling(look())
}

/// The device and the inode of what `path` leads to.
pub fn identity_behind(root: &Dir, path: &str) -> io::Result<Option<(u64, u64)>> {
    Ok(stat_behind(root, path)?.map(|found| (found.st_dev, found.st_ino)))
}

/// Whether `path` is a regular file that is not executable, or a link to one.
pub fn is_data_file(root: &Dir, path: &str) -> io::Result<bool> {
    let is_data = |mode| FileType::from_raw_mode(mode).is_file() && mode & 0o111 == 0;
    Ok(stat_behind(root, path)?.is_some_and(|found| is_data(found.st_mode)))
}
