//! Whose a file is, where a user namespace shows many users and groups as one: see [`is_unmapped`].

use std::fs::{File, read_link, read_to_string};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::unistd::geteuid;
use rustix::fs::{CWD, Mode, OFlags, openat};
use rustix::io::Errno;
use sheaf_net::os::is_unmapped;

use crate::names::beneath::Dir;

/// Whether what is at `path`, whose `owner` has been looked up, belongs to this process's user.
pub fn is_own(root: &Dir, path: &str, owner: u32) -> io::Result<bool> {
    let has_own_number = owner == geteuid().as_raw();
    if !has_own_number || !is_unmapped(owner) {
        return Ok(has_own_number);
    }
    let (dir, name) = root.parent_of(path)?;
    opens_as_owner(dir, Path::new(name))
}

/// As [`is_own`], for whatever has the name `path`.
pub fn is_own_path(path: &Path, owner: u32) -> io::Result<bool> {
    let has_own_number = owner == geteuid().as_raw();
    if !has_own_number || !is_unmapped(owner) {
        return Ok(has_own_number);
    }
    opens_as_owner(CWD, path)
}

/// For a user who shows as everybody else does. Only a file's owner may use `O_NOATIME`.
fn opens_as_owner(dir: impl AsFd, name: &Path) -> io::Result<bool> {
    let flags = OFlags::NOATIME | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    match openat(dir, name, flags, Mode::empty()) {
        Ok(_) => Ok(true),
        Err(Errno::PERM | Errno::ACCESS | Errno::LOOP | Errno::NXIO) => Ok(false),
        Err(errno) => Err(errno.into()),
    }
}

/// Whether a file of this `mode` is taken to have the same unmapped group as new files get.
///
/// No call tells two unmapped groups apart, and a wrong "no" locks a team out of a file that it shares.
/// So it is "yes" if the group may write the file, or if its rights are just the umask's doing.
/// A read-only file counts as writable for those of its readers who may write beside the `new` one.
pub fn has_usual_group(mode: u32, new: &File) -> bool {
    const GROUP_MAY_WRITE: u32 = 0o020;
    const ANY_MAY_WRITE: u32 = 0o222;
    let writers = || mode_of_directory(new).unwrap_or(0) & ANY_MAY_WRITE & mode >> 1;
    let mode = if mode & ANY_MAY_WRITE == 0 { mode | writers() } else { mode };
    mode & GROUP_MAY_WRITE != 0 || follows_umask(mode)
}

fn mode_of_directory(file: &File) -> Option<u32> {
    let path = read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).ok()?;
    Some(path.parent()?.metadata().ok()?.mode())
}

/// Whether a file of this `mode` gives its group and others just what this process's new files do.
fn follows_umask(mode: u32) -> bool {
    const READ_AND_WRITE: u32 = 0o066;
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    let umask = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    let umask = umask.and_then(|digits| u32::from_str_radix(digits.trim(), 8).ok());
    umask.is_some_and(|umask| mode & READ_AND_WRITE == !umask & READ_AND_WRITE)
}
