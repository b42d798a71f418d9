//! A file's stamp, and its mark, which is an extended attribute.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use nix::unistd::geteuid;
use rustix::fs::{
    self, AtFlags, FileType, Mode, OFlags, Statx, StatxFlags, StatxTimestamp, XattrFlags,
};
use rustix::io::Errno;
use sheaf_core::folder::Stamp;
use sheaf_net::os::is_unmapped;

use super::beneath::{Dir, file_type};
use crate::rights::unmapped::is_own;

pub const ATTRIBUTE: &str = "user.sheaf";
/// On a directory, a copy of the mark of the image in it.
pub const SPARE: &str = "user.sheaf.image";
/// A longer value is not one of Sheaf's.
const LONGEST: usize = 1024;

const STAMPED: StatxFlags = StatxFlags::BASIC_STATS.union(StatxFlags::BTIME);

/// The ways in which a file system says that it keeps no such attribute, or not for this file.
const REFUSALS: [Errno; 8] = [
    Errno::OPNOTSUPP,
    Errno::NOSYS,
    Errno::INVAL,
    Errno::PERM,
    Errno::ACCESS,
    Errno::RANGE,
    Errno::NOSPC,
    Errno::DQUOT,
];

fn nanoseconds(time: StatxTimestamp) -> i128 {
    i128::from(time.tv_sec) * 1_000_000_000 + i128::from(time.tv_nsec)
}

pub fn stamp(root: &Dir, path: &str) -> io::Result<Stamp> {
    let found = root.stat(path, STAMPED)?;
    let mut stamp = stamp_from(found);
    // Only a directory is trusted for its owner's sake, and opening an image would count as reading it.
    let is_dir = file_type(&found) == FileType::Directory;
    if is_dir && is_unmapped(stamp.owner) && !is_own(root, path, stamp.owner)? {
        stamp.owner = Stamp::UNKNOWN_OWNER;
    }
    Ok(stamp)
}

/// The stamp of whatever has the name `path`, which may be a symbolic link.
pub fn stamp_of(path: &Path) -> io::Result<Stamp> {
    Ok(stamp_from(fs::statx(fs::CWD, path, AtFlags::SYMLINK_NOFOLLOW, STAMPED)?))
}

/// The mark on the file that `path` leads to, which is empty if it has none.
pub fn mark_of(path: &Path) -> io::Result<Vec<u8>> {
    let mut mark = [0; LONGEST];
    match fs::getxattr(path, ATTRIBUTE, &mut mark[..]) {
        Err(error) if error == Errno::NODATA || REFUSALS.contains(&error) => Ok(Vec::new()),
        length => Ok(mark[..length?].to_vec()),
    }
}

fn stamp_from(found: Statx) -> Stamp {
    let has_birth = found.stx_mask & StatxFlags::BTIME.bits() != 0;
    let is_unknown = is_unmapped(found.stx_uid) && found.stx_uid != geteuid().as_raw();
    Stamp {
        inode: found.stx_ino,
        born: if has_birth { nanoseconds(found.stx_btime) } else { 0 },
        length: found.stx_size,
        modified: nanoseconds(found.stx_mtime),
        changed: nanoseconds(found.stx_ctime),
        accessed: nanoseconds(found.stx_atime),
        owner: if is_unknown { Stamp::UNKNOWN_OWNER } else { found.stx_uid },
        is_sticky: Mode::from_raw_mode(found.stx_mode.into()).contains(Mode::SVTX),
    }
}

pub fn attach(file: &File, mark: &[u8]) -> Result<(), Errno> {
    fs::fsetxattr(file, ATTRIBUTE, mark, XattrFlags::empty())
}

pub fn set(root: &Dir, path: &str, mark: &[u8]) -> io::Result<()> {
    let (file, found) = root.open_file(path, OFlags::RDONLY)?;
    let mode = Mode::from_raw_mode(found.mode());
    let mut attached = attach(&file, mark);
    // Not even its owner can mark a read-only file.
    let is_read_only = attached == Err(Errno::ACCESS) && !mode.contains(Mode::WUSR);
    if is_read_only && fs::fchmod(&file, mode | Mode::WUSR).is_ok() {
        attached = attach(&file, mark);
        fs::fchmod(&file, mode)?;
    }
    unless_refused(attached)
}

/// Unlike [`set`], this reports a lack of room.
pub fn set_on_dir(root: &Dir, dir: &str, attribute: &str, mark: &[u8]) -> io::Result<()> {
    match fs::fsetxattr(root.open_dir(dir)?, attribute, mark, XattrFlags::empty()) {
        Err(errno @ (Errno::NOSPC | Errno::DQUOT)) => Err(errno.into()),
        set => unless_refused(set),
    }
}

fn unless_refused(set: Result<(), Errno>) -> io::Result<()> {
    match set {
        Err(errno) if REFUSALS.contains(&errno) => Ok(()),
        set => Ok(set?),
    }
}

pub fn get(root: &Dir, path: &str) -> io::Result<Vec<u8>> {
    get_from(&root.open_file(path, OFlags::RDONLY)?.0)
}

pub fn get_from(file: &File) -> io::Result<Vec<u8>> {
    get_named(file, ATTRIBUTE)
}

pub fn get_named(file: &File, attribute: &str) -> io::Result<Vec<u8>> {
    let mut mark = [0; LONGEST];
    match fs::fgetxattr(file, attribute, &mut mark[..]) {
        Err(errno) if errno == Errno::NODATA || REFUSALS.contains(&errno) => Ok(Vec::new()),
        length => Ok(mark[..length?].to_vec()),
    }
}
