//! Making Sheaf's own directories in a folder that belongs to another user.
//!
//! Even a job that only restarts makes directories in `.sheaf`. If they stayed a guest's, the owner
//! could neither save nor delete them. So they take the folder's owner, group and mode, as far as the
//! guest may give those. That allows nobody more than the folder does: whoever may write it can
//! replace all that is in it. A sticky folder does not allow that, so its mode is not passed on.
//!
//! For the same reason no directory of a third user's is used in a sticky folder. He could put his own
//! files in the place of those of a save, at any moment.
//!
//! All this holds for `FILE.sheaf/.work` too, with `FILE.sheaf` in the folder's place.

use std::io::{self, ErrorKind};

use nix::unistd::geteuid;
use rustix::fs::{self, Gid, Mode, Statx, StatxFlags, Uid};
use sheaf_core::folder::{OWN_DIR, work_dir_around};
use sheaf_net::os::is_unmapped;

use super::unmapped;
use crate::names::beneath::Dir;
use crate::parent_dir;

/// The mode of a new directory, before the umask.
const DIR_MODE: Mode = Mode::from_raw_mode(0o777);
/// As deep as `.sheaf/drafts/DRAFT`. A deeper directory is one job's.
const SHARED_DEPTH: usize = 3;
const DEFAULT_LIST: &str = "system.posix_acl_default";

/// Makes the directory `path` in the folder `root`.
pub fn make_dir(root: &Dir, path: &str) -> io::Result<()> {
    if let Some(work) = work_dir_around(path) {
        let checkpoints = parent_dir(work);
        check_no_stranger_keeps(root, parent_dir(checkpoints), checkpoints)?;
        // Anybody who may change the file may have to end this change, and to delete what it has made.
        return make_within(root, checkpoints, path, true);
    }
    if path.split('/').next() == Some(OWN_DIR) {
        return make_within(root, "", path, path.split('/').count() <= SHARED_DEPTH);
    }
    let (parent, name) = root.parent_of(path)?;
    Ok(fs::mkdirat(&parent, name, DIR_MODE)?)
}

/// Makes `path`, below the directory `home` whose owner must keep the use of it. It `is_shared` if
/// other jobs change it too.
fn make_within(root: &Dir, home: &str, path: &str, is_shared: bool) -> io::Result<()> {
    check_no_stranger_keeps(root, home, path)?;
    let (parent, name) = root.parent_of(path)?;
    if is_shared || geteuid().is_root() {
        let folder = root.stat(home, StatxFlags::UID | StatxFlags::GID | StatxFlags::MODE)?;
        if !unmapped::is_own(root, home, folder.stx_uid)? {
            check_group_is_kept(root, home, &folder)?;
            fs::mkdirat(&parent, name, DIR_MODE | Mode::SVTX)?;
            // The guest's own job can use the directory even if this fails.
            hand_over(&parent, name, &folder, is_shared).ok();
            return Ok(());
        }
    }
    Ok(fs::mkdirat(&parent, name, DIR_MODE)?)
}

/// Fails if the `folder` is shared through a group that this guest's directories cannot have. They would
/// lock out the folder's owner, and all the group.
fn check_group_is_kept(root: &Dir, home: &str, folder: &Statx) -> io::Result<()> {
    let mode = Mode::from_raw_mode(folder.stx_mode.into());
    let needs_group =
        mode.contains(Mode::WGRP) && !mode.intersects(Mode::WOTH | Mode::SGID | Mode::SVTX);
    if !(needs_group && is_unmapped(folder.stx_gid)) {
        return Ok(());
    }
    // Such a list says by itself who may use a new directory.
    if fs::fgetxattr(root.open_dir(home)?, DEFAULT_LIST, &mut [0u8; 0][..]).is_ok() {
        return Ok(());
    }
    let why = "the folder's group is not mapped in this user namespace, so its owner could not use \
               what this job makes. Have the folder pass on its group, with `chmod g+s`";
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

/// Fails if `home` is sticky, and `path` or a directory between the two belongs to a third user.
fn check_no_stranger_keeps(root: &Dir, home: &str, path: &str) -> io::Result<()> {
    let folder = root.stat(home, StatxFlags::UID | StatxFlags::MODE)?;
    if !Mode::from_raw_mode(folder.stx_mode.into()).contains(Mode::SVTX) {
        return Ok(());
    }
    let ends = path.match_indices('/').map(|(end, _)| end).chain([path.len()]);
    // From the top down, since a stranger could swap whatever lies below a directory of his.
    for dir in ends.filter(|end| *end > home.len()).map(|end| &path[..end]) {
        let owner = match root.stat(dir, StatxFlags::UID) {
            Err(error) if dir == path && error.kind() == ErrorKind::NotFound => break,
            found => found?.stx_uid,
        };
        let rules_folder = [0, folder.stx_uid].contains(&owner) && !is_unmapped(owner);
        if !rules_folder && !unmapped::is_own(root, dir, owner)? {
            let why = format!(
                "the folder is sticky, and {dir} belongs to user {owner}, who could swap what is \
                 saved through it. Use a folder of your own"
            );
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
    }
    Ok(())
}

fn hand_over(parent: &Dir, name: &str, folder: &Statx, is_shared: bool) -> io::Result<()> {
    let dir = parent.open_dir(name)?;
    let found = fs::fstat(&dir)?;
    let mut mode = Mode::from_raw_mode(found.st_mode);
    // The sticky bit marks the new directory. The folder's owner could have renamed a private one of
    // the guest's into its place, in order to be given that.
    if !mode.contains(Mode::SVTX) {
        return Ok(());
    }
    mode.remove(Mode::SVTX);

    let mut allowed = Mode::from_raw_mode(folder.stx_mode.into());
    let has_group = match is_unmapped(folder.stx_gid) {
        // That group cannot be given, but the folder may have passed it on.
        true => (allowed & mode).contains(Mode::SGID) && found.st_gid == folder.stx_gid,
        false => fs::fchown(&dir, None, Some(Gid::from_raw(folder.stx_gid))).is_ok(),
    };
    if !has_group {
        // What the folder allows its group is not meant for the guest's.
        allowed.set(Mode::RWXG, allowed.contains(Mode::RWXO));
    }
    if is_shared && !allowed.contains(Mode::SVTX) {
        mode |= allowed & DIR_MODE;
    }
    fs::fchmod(&dir, mode)?;
    if is_unmapped(folder.stx_uid) {
        return Ok(());
    }
    // Only root may do this.
    Ok(fs::fchown(&dir, Some(Uid::from_raw(folder.stx_uid)), None)?)
}
