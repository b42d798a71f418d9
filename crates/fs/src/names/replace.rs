//! Foreseeing whether a rename onto a name will be allowed, by the rules of rename(2).
//!
//! A flat file is given its name after the commit, when the save can no longer fail.

use std::io::{self, ErrorKind};

use nix::unistd::geteuid;
use rustix::fs::{self, Access, AtFlags, FileType, Mode, Statx, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use sheaf_core::folder::OWN_DIR;
use sheaf_net::os::is_unmapped;

use super::beneath::{Dir, device, file_type};
use crate::if_present;
use crate::rights::unmapped::is_own;

const FIELDS: StatxFlags =
    StatxFlags::MODE.union(StatxFlags::UID).union(StatxFlags::GID).union(StatxFlags::MNT_ID);

/// Fails as a rename of a file in Sheaf's own directory onto `path` would, or the sync after it.
pub fn check(root: &Dir, path: &str) -> io::Result<()> {
    let (dir, name) = root.parent_of(path)?;
    let parent = dir.stat("", FIELDS)?;
    let source = match if_present(root.stat(OWN_DIR, FIELDS))? {
        Some(own_dir) => own_dir,
        None => root.stat("", FIELDS)?,
    };
    // A rename does not cross two mounts, even of one file system.
    if device(&parent) != device(&source) || parent.stx_mnt_id != source.stx_mnt_id {
        return Err(Errno::XDEV.into());
    }
    fs::accessat(&dir, ".", Access::WRITE_OK | Access::EXEC_OK, AtFlags::EACCESS)?;
    // The rename has to be synced, and a directory must be opened for reading to be synced.
    fs::accessat(&dir, ".", Access::READ_OK, AtFlags::EACCESS).map_err(|errno| match errno {
        Errno::ACCESS => denied("its directory may not be read, and so cannot be synced"),
        _ => errno.into(),
    })?;
    let Some(old) = if_present(dir.stat(name, FIELDS))? else { return Ok(()) };
    let owns_either = || Ok(is_own(&dir, "", parent.stx_uid)? || is_own(&dir, name, old.stx_uid)?);
    check_removable(&parent, &old, owns_either)
}

fn denied(why: &str) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, why)
}

fn check_removable(
    parent: &Statx,
    old: &Statx,
    owns_either: impl FnOnce() -> io::Result<bool>,
) -> io::Result<()> {
    let fixed = StatxAttributes::IMMUTABLE | StatxAttributes::APPEND;
    let is_sticky = Mode::from_raw_mode(parent.stx_mode.into()).contains(Mode::SVTX);
    // The root of a user namespace has no say over the files of those whom that does not map.
    let is_root = geteuid().is_root() && !is_unmapped(old.stx_uid) && !is_unmapped(old.stx_gid);
    if (old.stx_attributes | parent.stx_attributes).intersects(fixed) {
        Err(denied("it or its directory is immutable or append-only; see `lsattr`"))
    } else if is_sticky && !is_root && !owns_either()? {
        Err(denied("it belongs to another user, and its directory is sticky"))
    } else if old.stx_mnt_id != parent.stx_mnt_id {
        Err(denied("a file is mounted there"))
    } else if file_type(old) == FileType::Directory {
        Err(Errno::ISDIR.into())
    } else {
        Ok(())
    }
}
