//! Giving what Sheaf makes the rights of what it stands in for, and no more.

use std::ffi::CStr;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{OFlags, XattrFlags, fgetxattr, flistxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid, getgroups};

/// The most that Linux allows for the value of an extended attribute, or for a list of their names.
const LARGEST_ATTRIBUTE: usize = 64 << 10;
const ACCESS_LIST: &CStr = c"system.posix_acl_access";
const STICKY: u32 = 0o1000;
const SET_GROUP: u32 = 0o2000;
const WRITABLE_BY_OTHERS: u32 = 0o022;

/// Makes `dir`, unless it exists, so that just those may change it who may replace a file in `model`.
pub fn make_dir_like(dir: &Path, model: &Path) -> io::Result<()> {
    let wanted = fs::metadata(model)?;
    let is_sticky = wanted.mode() & STICKY != 0;
    let mode = (wanted.mode() & 0o777 | 0o700) & !WRITABLE_BY_OTHERS;
    if let Err(error) = DirBuilder::new().mode(mode).create(dir) {
        // An error does not show that the directory is missing: the request may have been sent twice.
        let found = match fs::symlink_metadata(dir) {
            Err(missing) if error.kind() == ErrorKind::AlreadyExists => return Err(missing),
            found => found.map_err(|_| error)?,
        };
        // In a sticky directory nobody else may replace the file. The owner of this one could.
        let is_trusted = !is_sticky || [geteuid().as_raw(), wanted.uid()].contains(&found.uid());
        if found.is_dir() && is_trusted {
            return Ok(());
        }
        let why = format!("{} is another user's, or is no directory", dir.display());
        return Err(io::Error::new(ErrorKind::PermissionDenied, why));
    }
    // Where this fails, the directory stays this user's alone. Others then leave their files to MPI.
    let is_shared = wanted.mode() & WRITABLE_BY_OTHERS != 0 || wanted.uid() != geteuid().as_raw();
    // A chmod by an outsider would clear the bit by which new files get the directory's group.
    let keeps_group = wanted.mode() & SET_GROUP == 0 || is_member(wanted.gid());
    if is_shared && !is_sticky && keeps_group {
        let made =
            File::options().read(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(dir);
        made.and_then(|made| copy_rights(&File::open(model)?, &made)).ok();
    }
    Ok(())
}

fn is_member(group: u32) -> bool {
    let groups = getgroups().unwrap_or_default().into_iter().chain([getegid()]);
    geteuid().is_root() || groups.map(|own| own.as_raw()).any(|own| own == group)
}

/// Gives `to` the group, access control list and mode of `from`, and the owner if this user may.
///
/// The order matters. A mode's group bits are the list's mask if there is a list, so with another
/// group, or without the list, they would let in people whom `from` keeps out.
fn copy_rights(from: &File, to: &File) -> io::Result<()> {
    let wanted = from.metadata()?;
    let found = to.metadata()?;
    if found.gid() != wanted.gid() {
        fchown(to, None, Some(wanted.gid()))?;
    }
    if found.uid() != wanted.uid() && geteuid().is_root() {
        fchown(to, Some(wanted.uid()), None)?;
    }
    let mut list = vec![0; LARGEST_ATTRIBUTE];
    match fgetxattr(from, ACCESS_LIST, &mut list[..]) {
        Ok(length) => fsetxattr(to, ACCESS_LIST, &list[..length], XattrFlags::empty())?,
        // `to` may have inherited a list from its directory.
        Err(Errno::NODATA) => match fremovexattr(to, ACCESS_LIST) {
            Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) => {}
            Err(error) => return Err(error.into()),
        },
        Err(Errno::NOTSUP) => {}
        Err(error) => return Err(error.into()),
    }
    to.set_permissions(Permissions::from_mode(wanted.mode()))
}

/// Makes a file at `path` that is one hole, with the size, rights and attributes of `model`.
pub fn make_file_like(path: &Path, model: &File) -> io::Result<File> {
    let made = File::options().read(true).write(true).create_new(true).mode(0o600).open(path)?;
    copy_attributes(model, &made)?;
    copy_rights(model, &made)?;
    made.set_len(model.metadata()?.len())?;
    Ok(made)
}

/// Copies the user's own attributes, and the access control lists of NFS 4 and GPFS.
fn copy_attributes(from: &File, to: &File) -> io::Result<()> {
    let mut names = vec![0; LARGEST_ATTRIBUTE];
    let listed = match flistxattr(from, &mut names[..]) {
        Err(Errno::NOTSUP) => 0,
        listed => listed?,
    };
    let is_copied = |name: &&[u8]| name.starts_with(b"user.") || *name == b"system.nfs4_acl";
    let mut value = vec![0; LARGEST_ATTRIBUTE];
    for name in names[..listed].split(|byte| *byte == 0).filter(is_copied) {
        let length = fgetxattr(from, name, &mut value[..])?;
        fsetxattr(to, name, &value[..length], XattrFlags::empty())?;
    }
    Ok(())
}

/// Whether a file that this process makes can have the owner of `model`.
pub fn can_take_owner(model: &fs::Metadata) -> bool {
    geteuid().is_root() || geteuid().as_raw() == model.uid()
}
