//! Giving what Sheaf makes the rights of what it stands in for, and no more.

use std::ffi::CStr;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use rustix::fs::{OFlags, XattrFlags, fcntl_setfl, fgetxattr, flistxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid, getgroups};
use sheaf_net::os::is_unmapped;

use crate::entry::{Entry, Status};
use crate::error::may_pass;

/// The most that Linux allows for the value of an extended attribute, or for a list of their names.
pub const LARGEST_ATTRIBUTE: usize = 64 << 10;
pub const ACCESS_LIST: &CStr = c"system.posix_acl_access";
const DEFAULT_LIST: &CStr = c"system.posix_acl_default";
const WHOLE_MODE: u32 = 0o7777;
const STICKY: u32 = 0o1000;
const SET_GROUP: u32 = 0o2000;
const WRITABLE_BY_OTHERS: u32 = 0o022;

/// Makes `dir`, unless it exists, so that just those may change it who may replace a file in `model`.
pub fn make_dir_like(dir: &Entry, model: &Entry) -> io::Result<()> {
    let wanted = model.status()?.ok_or(ErrorKind::NotFound)?;
    let is_sticky = wanted.mode & STICKY != 0;
    let is_shared = wanted.mode & WRITABLE_BY_OTHERS != 0 || wanted.owner != geteuid().as_raw();
    // A chmod by an outsider would clear the bit by which new files get the directory's group.
    let keeps_group = wanted.mode & SET_GROUP == 0 || is_member(wanted.group);
    let is_to_be_shared = is_shared && !is_sticky && keeps_group;

    let mode = (wanted.mode & 0o777 | 0o700) & !WRITABLE_BY_OTHERS;
    if let Err(error) = dir.create_dir(if is_to_be_shared { mode | STICKY } else { mode }) {
        // An error does not show that the directory is missing: the request may have been sent twice.
        let found = match dir.status() {
            Ok(Some(found)) => found,
            _ => return Err(error),
        };
        // If nobody else may replace the file, nobody else may own this one.
        let rules_model = [0, wanted.owner].contains(&found.owner) && !is_unmapped(found.owner);
        let is_trusted = rights_of_others(&wanted) != 0 || rules_model;
        if !(found.is_dir() && (is_trusted || is_own(dir, &found)?)) {
            let why = format!("{} is another user's, or is no directory", dir.path().display());
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        if is_more_open(&found, &wanted) {
            return close_to_others(dir, &wanted);
        }
        if !awaits_its_rights(&found) {
            return Ok(());
        }
    }
    if is_to_be_shared {
        // Where this fails, the directory stays this user's alone. Others then leave their files to MPI.
        share(dir, model).ok();
    }
    Ok(())
}

/// Whether `entry`, where this has been `found`, is this user's.
fn is_own(entry: &Entry, found: &Status) -> io::Result<bool> {
    let has_own_number = found.owner == geteuid().as_raw();
    if !has_own_number || !is_unmapped(found.owner) {
        return Ok(has_own_number);
    }
    // A directory that has been tidied away meanwhile must not be taken for a stranger's.
    Ok(!only_seems_own(&entry.open_as(OFlags::RDONLY | OFlags::NONBLOCK)?, found))
}

/// Whether `file` is another's, although this user and its owner show as one number, as all do who
/// are not mapped. Only a file's owner may use `O_NOATIME`.
pub fn only_seems_own(file: &File, found: &Status) -> bool {
    found.owner == geteuid().as_raw()
        && is_unmapped(found.owner)
        && fcntl_setfl(file, OFlags::NOATIME) == Err(Errno::PERM)
}

/// The bits of a directory's mode that let others replace its owner's files.
fn rights_of_others(dir: &Status) -> u32 {
    if dir.mode & STICKY == 0 { dir.mode & WRITABLE_BY_OTHERS } else { 0 }
}

/// Whether some may change `dir` who may not replace a file in `model`. So it is if `dir` is older
/// than a `chmod` or a `chgrp` of `model`. They could plant a link for MPI's open to follow.
fn is_more_open(dir: &Status, model: &Status) -> bool {
    let allowed = match rights_of_others(model) {
        WRITABLE_BY_OTHERS => WRITABLE_BY_OTHERS,
        rights if dir.group == model.group => rights,
        _ => 0,
    };
    dir.mode & WRITABLE_BY_OTHERS & !allowed != 0
}

/// Only takes rights away, since somebody may have given this name to a private directory.
fn close_to_others(dir: &Entry, model: &Status) -> io::Result<()> {
    let opened = dir.open_dir()?;
    let found = Status::of(&opened)?;
    if !is_more_open(&found, model) {
        return Ok(());
    }
    let mode = found.mode & !(WRITABLE_BY_OTHERS | STICKY);
    opened.set_permissions(Permissions::from_mode(mode)).map_err(|error| {
        let why = format!("others may change {}, which cannot be undone", dir.path().display());
        io::Error::new(error.kind(), format!("{why}: {error}"))
    })
}

/// The sticky bit means nothing on a directory that only its owner may change. So it can mark one
/// that has just been made here.
fn awaits_its_rights(dir: &Status) -> bool {
    dir.mode & (STICKY | WRITABLE_BY_OTHERS) == STICKY
}

fn share(dir: &Entry, model: &Entry) -> io::Result<()> {
    let opened = dir.open_dir()?;
    // Somebody may have given this name to a private directory meanwhile.
    if awaits_its_rights(&Status::of(&opened)?) {
        copy_rights(&model.open_dir()?, &opened, WHOLE_MODE)?;
    }
    Ok(())
}

/// What a directory passes on to the files that are made in it.
#[derive(PartialEq, Eq)]
pub struct Heritage {
    group: Option<u32>,
    access_list: Vec<u8>,
}

impl Heritage {
    pub fn of(dir: &Entry) -> io::Result<Self> {
        let opened = dir.open_dir()?;
        let found = Status::of(&opened)?;
        let mut access_list = vec![0; LARGEST_ATTRIBUTE];
        let length = match fgetxattr(&opened, DEFAULT_LIST, &mut access_list[..]) {
            Err(Errno::NODATA | Errno::NOTSUP) => 0,
            length => length?,
        };
        access_list.truncate(length);
        Ok(Self { group: (found.mode & SET_GROUP != 0).then_some(found.group), access_list })
    }
}

/// The mode that MPI asks for. It applies the umask itself, even where a directory's list overrides that.
pub fn mode_of_new_file() -> u32 {
    // The system call can only read the umask by changing it, under the program's other threads.
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let text = status.lines().find_map(|line| line.strip_prefix("Umask:"));
    let umask = text.and_then(|text| u32::from_str_radix(text.trim(), 8).ok());
    0o666 & !umask.unwrap_or(0)
}

fn is_member(group: u32) -> bool {
    let groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    is_root_over(group) || groups.map(|own| own.as_raw()).any(|own| own == group)
}

/// Root of a user namespace has no power over a user or a group that is not mapped there.
fn is_root_over(id: u32) -> bool {
    geteuid().is_root() && !is_unmapped(id)
}

/// Gives `to` the group, access control list and mode of `from`, and the owner if this user may.
///
/// The order matters. A mode's group bits are the list's mask if there is a list, so with another
/// group, or without the list, they would let in people whom `from` keeps out.
fn copy_rights(from: &File, to: &File, mode_mask: u32) -> io::Result<()> {
    let wanted = from.metadata()?;
    let found = to.metadata()?;
    if found.gid() != wanted.gid() {
        if is_unmapped(wanted.gid()) {
            let why = "its group is not mapped in this user namespace";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        fchown(to, None, Some(wanted.gid()))?;
    }
    if found.uid() != wanted.uid() && is_root_over(wanted.uid()) {
        fchown(to, Some(wanted.uid()), None)?;
    }
    let mut list = vec![0; LARGEST_ATTRIBUTE];
    match fgetxattr(from, ACCESS_LIST, &mut list[..]) {
        Ok(length) => fsetxattr(to, ACCESS_LIST, &list[..length], XattrFlags::empty())?,
        // `to` may have inherited a list from its directory.
        Err(Errno::NODATA) => remove_list(to)?,
        Err(Errno::NOTSUP) => {}
        Err(error) => return Err(error.into()),
    }
    to.set_permissions(Permissions::from_mode(wanted.mode() & mode_mask))
}

fn remove_list(file: &File) -> io::Result<()> {
    match fremovexattr(file, ACCESS_LIST) {
        Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Makes a file at `entry` that is one hole, with the size, rights and attributes of `model`.
pub fn make_file_like(entry: &Entry, model: &File) -> io::Result<File> {
    let made = entry.create(0o600)?;
    copy_attributes(model, &made)?;
    copy_rights(model, &made, WHOLE_MODE)?;
    made.set_len(model.metadata()?.len())?;
    Ok(made)
}

/// Makes an empty file at `entry`, for a copy of `model`. Whoever may read that can read the copy, if
/// this user can see to it. Otherwise only this user can.
pub fn make_file_for_copy(entry: &Entry, model: &File) -> io::Result<File> {
    let made = entry.create(0o600)?;
    // Without the bits that would have a colleague's program run as this user.
    match copy_rights(model, &made, 0o777) {
        Err(error) if may_pass(&error) => Err(error),
        _ => Ok(made),
    }
}

/// The user's own attributes, and the access control lists of NFS 4 and GPFS.
fn is_copied(name: &[u8]) -> bool {
    (name.starts_with(b"user.") && name != crate::trail::ATTRIBUTE) || name == b"system.nfs4_acl"
}

fn copy_attributes(from: &File, to: &File) -> io::Result<()> {
    // A list that `to` has inherited would take the room that the attributes need.
    remove_list(to)?;
    for (name, mut value) in kept_attributes(from)? {
        if name == ACCESS_LIST.to_bytes() {
            // This only keeps the list's place in the order, until `to` has the right group.
            close_list(&mut value);
        }
        fsetxattr(to, &name[..], &value, XattrFlags::empty())?;
    }
    Ok(())
}

/// Makes an access control list say what mode 0600 does, with the same length.
fn close_list(list: &mut [u8]) {
    const HEAD: usize = 4;
    const OWNER: [u8; 2] = 1u16.to_le_bytes();
    // An entry has two bytes for its kind, two for its rights, and four for a user or a group.
    for entry in list.get_mut(HEAD..).unwrap_or_default().chunks_exact_mut(8) {
        entry[2] = if entry[..2] == OWNER { 6 } else { 0 };
    }
}

/// Whether a close keeps the attribute of this name.
pub fn is_kept(name: &[u8]) -> bool {
    is_copied(name) || name == ACCESS_LIST.to_bytes()
}

/// Names and values, as listed. In another order they may not fit into an inode of ext4.
fn kept_attributes(file: &File) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut names = vec![0; LARGEST_ATTRIBUTE];
    let listed = match flistxattr(file, &mut names[..]) {
        Err(Errno::NOTSUP) => 0,
        listed => listed?,
    };
    let mut found = Vec::new();
    let mut value = vec![0; LARGEST_ATTRIBUTE];
    for name in names[..listed].split(|byte| *byte == 0).filter(|name| is_kept(name)) {
        let length = fgetxattr(file, name, &mut value[..])?;
        found.push((name.to_vec(), value[..length].to_vec()));
    }
    Ok(found)
}

/// Whether a file that this process makes can have the owner of `file`, where this has been `found`.
pub fn can_give_owner(file: &Entry, found: &Status) -> io::Result<bool> {
    Ok(is_root_over(found.owner) || is_own(file, found)?)
}

/// False if `user` is known to be unable to change or replace `file`, which is in `dir`.
pub fn could_have_written(user: u32, file: &Entry, dir: &Entry) -> io::Result<bool> {
    let is_guarded = dir.status()?.is_some_and(|dir| dir.mode & STICKY != 0 && dir.owner != user);
    if !is_guarded || user == 0 || user == geteuid().as_raw() {
        return Ok(true);
    }
    Ok(file.status()?.is_some_and(|file| file.owner == user || file.mode & WRITABLE_BY_OTHERS != 0))
}
