//! Keeping what replaces a private file as private.

use std::ffi::CStr;
use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use nix::unistd::geteuid;
use rustix::fs::{
    Mode, OFlags, StatxFlags, XattrFlags, fgetxattr, fremovexattr, fsetxattr, getxattr, lgetxattr,
};
use rustix::io::Errno;
use sheaf_net::os::is_unmapped;

use super::access_list::{Access, READ, differ_only_in_mode, names_unmapped, naming, withholds};
use super::unmapped::has_usual_group;
use crate::attribute;
use crate::if_present;
use crate::names::beneath::{Dir, FILE_MODE};

pub const ACCESS_LIST: &CStr = c"system.posix_acl_access";
const OWNER: u32 = 0o700;
const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;
const SET_GROUP: u32 = 0o2000;
const READ_AND_WRITE: u32 = 0o600;
const ALL_MAY_READ: u32 = 0o044;

/// Gives `to` the group, access control list and mode of `from`, and the owner if this is root.
/// Where that cannot be done in full, `to` lets in fewer people, and never others.
pub fn pass_on_rights(from: &File, to: &File) -> io::Result<()> {
    let mode = pass_on_to_neighbour(from, to)?;
    set_mode(to, mode)?;
    pass_on_owner(from, to)
}

fn has_group_of(file: &File, model: &Metadata) -> io::Result<bool> {
    let has_number = file.metadata()?.gid() == model.gid();
    Ok(has_number && (!is_unmapped(model.gid()) || has_usual_group(model.mode(), file)))
}

/// As [`pass_on_group`], for a file that was made beside `from`, and so under the same default list.
fn pass_on_to_neighbour(from: &File, to: &File) -> io::Result<u32> {
    // A list that names users whom a container hides cannot be set, but `to` may have inherited it.
    if let Some(list) = list_of(from)?.filter(|list| names_unmapped(list))
        && list_of(to)?.is_some_and(|inherited| differ_only_in_mode(&list, &inherited))
        && has_group_of(to, &from.metadata()?)?
    {
        return Ok(from.metadata()?.mode() & (OWNER | GROUP | OTHERS));
    }
    pass_on_group(from, to)
}

/// Passes on the group and the list, and gives the mode that `to` may then have.
fn pass_on_group(from: &File, to: &File) -> io::Result<u32> {
    let wanted = from.metadata()?;
    let mode = wanted.mode() & (OWNER | GROUP | OTHERS);
    let may_name_group = !is_unmapped(wanted.gid());
    let has_group = has_group_of(to, &wanted)?
        || may_name_group && fchown(to, None, Some(wanted.gid())).is_ok();
    // A colleague must not lock out the owner, whose user and group he cannot give to a file.
    let has_owner = geteuid().is_root() || to.metadata()?.uid() == wanted.uid();
    if let Some(list) = list_of(from)?.filter(|_| !(has_owner && has_group))
        && (has_group || may_name_group)
        && (has_owner || !is_unmapped(wanted.uid()))
    {
        let owner = (!has_owner).then(|| wanted.uid());
        let group = (!has_group).then(|| wanted.gid());
        let (list, mask) = naming(&list, owner, group);
        if fsetxattr(to, ACCESS_LIST, &list, XattrFlags::empty()).is_ok() {
            return Ok(mode & !GROUP | u32::from(mask) << 3);
        }
    }
    if has_group && pass_on_list(from, to).is_ok() {
        return Ok(mode);
    }
    // Without the list, whoever it kept out would count among the others.
    if list_keeps_out_a_reader(from)? {
        return Ok(mode & OWNER);
    }
    // The group's bits would be meant for other people. So they allow only what everybody may do.
    let everybody = mode >> 3 & mode & OTHERS;
    Ok(mode & OWNER | everybody << 3 | everybody)
}

fn pass_on_list(from: &File, to: &File) -> Result<(), Errno> {
    if let Some(list) = attribute::read(|list| fgetxattr(from, ACCESS_LIST, list))? {
        return fsetxattr(to, ACCESS_LIST, &list, XattrFlags::empty());
    }
    // `to` may have inherited a list from its directory.
    match fremovexattr(to, ACCESS_LIST) {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        passed => passed,
    }
}

fn pass_on_owner(from: &File, to: &File) -> io::Result<()> {
    let owner = from.metadata()?.uid();
    if geteuid().is_root() && !is_unmapped(owner) {
        // A file system that does not trust root refuses, and `to` then stays root's.
        fchown(to, Some(owner), None).ok();
    }
    Ok(())
}

fn set_mode(file: &File, mode: u32) -> io::Result<()> {
    match file.set_permissions(Permissions::from_mode(mode)) {
        Err(error) if !is_refusal(&error) => Err(error),
        // Some file systems have one mode for all files, and refuse to change it.
        Err(_) if file.metadata()?.mode() & (GROUP | OTHERS) & !mode == 0 => Ok(()),
        set => set,
    }
}

/// Whether another try at a change of mode would fail in the same way.
pub fn is_refusal(error: &io::Error) -> bool {
    use libc::{EACCES, EINVAL, ENOSYS, ENOTSUP, EPERM, EROFS};
    matches!(error.raw_os_error(), Some(EPERM | EACCES | ENOTSUP | ENOSYS | EINVAL | EROFS))
}

/// Who may read a file.
enum Readers {
    /// Everybody, or there is no such file.
    All,
    /// Those whom the rights of this file let in.
    Like(File),
    /// Not even this user, so what replaces it stays this user's alone.
    Unknown,
}

fn readers_of(root: &Dir, path: &str) -> io::Result<Readers> {
    match root.open_file(path, OFlags::RDONLY) {
        Ok((file, found)) if found.mode() & ALL_MAY_READ != ALL_MAY_READ => Ok(Readers::Like(file)),
        Ok((file, _)) if list_keeps_out_a_reader(&file)? => Ok(Readers::Like(file)),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(Readers::Unknown),
        Err(error) if !is_no_model(&error) => Err(error),
        _ => Ok(Readers::All),
    }
}

/// All that a file which replaces `path` would take from it, unless that is nothing.
pub fn private_rights(root: &Dir, path: &str) -> io::Result<Option<Vec<u8>>> {
    let file = match readers_of(root, path)? {
        Readers::All => return Ok(None),
        Readers::Unknown => return Ok(Some(Vec::new())),
        Readers::Like(file) => file,
    };
    rights_of(&file).map(Some)
}

/// The owner, group, mode and list of `file`, as bytes to compare.
pub fn rights_of(file: &File) -> io::Result<Vec<u8>> {
    let found = file.metadata()?;
    let numbers = [found.uid(), found.gid(), found.mode()].map(u32::to_le_bytes);
    Ok([numbers.concat(), list_of(file)?.unwrap_or_default()].concat())
}

/// A list that cannot be read is not taken for none, which would let in those whom it keeps out.
fn list_of(file: &File) -> io::Result<Option<Vec<u8>>> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    match attribute::read(|list| fgetxattr(file, ACCESS_LIST, list)) {
        // A file that this user may not open is held by `O_PATH`, which serves no such call.
        Err(Errno::BADF) => Ok(attribute::read(|list| getxattr(path, ACCESS_LIST, list))?),
        read => Ok(read?),
    }
}

fn list_keeps_out_a_reader(file: &File) -> io::Result<bool> {
    Ok(list_of(file)?.is_some_and(|list| withholds(&list, READ)))
}

/// The access control list of whatever is at `path`, which this user may be unable to `open`.
fn list_at(
    root: &Dir,
    path: &str,
    open: impl FnOnce() -> io::Result<File>,
) -> io::Result<Option<Vec<u8>>> {
    let name = format!("/proc/self/fd/{}/{path}", root.as_fd().as_raw_fd());
    match attribute::read(|list| lgetxattr(name, ACCESS_LIST, list)) {
        // A container may have no `/proc`.
        Err(Errno::NOENT) => Ok(if_present(open().and_then(|opened| list_of(&opened)))?.flatten()),
        read => Ok(read?),
    }
}

/// The owner of the regular file at `path`, and everybody's rights to it.
pub fn access_to(root: &Dir, path: &str) -> io::Result<(u32, Access)> {
    let found = root.stat(path, StatxFlags::MODE | StatxFlags::UID | StatxFlags::GID)?;
    let mode = u32::from(found.stx_mode);
    if mode & libc::S_IFMT != libc::S_IFREG {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let list = list_at(root, path, || Ok(root.open_file(path, OFlags::RDONLY)?.0))?;
    Ok((found.stx_uid, Access::of(found.stx_uid, found.stx_gid, mode, list.as_deref())))
}

/// Lets the readers of `model` into the new, private `file`, which its owner may go on writing.
fn open_like(model: &File, file: &File) -> io::Result<()> {
    set_mode(file, pass_on_to_neighbour(model, file)? | READ_AND_WRITE)?;
    pass_on_owner(model, file)
}

/// Has `create` make `path` for many writers. It gets the rights of the file `model`, if that keeps
/// anybody from reading it.
pub fn create_shared_like(
    root: &Dir,
    path: &str,
    model: &str,
    create: impl FnOnce(Mode) -> io::Result<()>,
) -> io::Result<()> {
    let readers = readers_of(root, model)?;
    if matches!(readers, Readers::All) {
        return create(FILE_MODE);
    }
    // Whoever opened it before a change of mode could read all that is written later.
    create(Mode::from_raw_mode(READ_AND_WRITE))?;
    if let Readers::Like(model) = readers {
        let (file, found) = root.open_file(path, OFlags::WRONLY)?;
        // Whoever may write the folder could have put another file in its place.
        if found.len() > 0 || found.nlink() > 1 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it has been replaced"));
        }
        open_like(&model, &file)?;
    }
    Ok(())
}

/// Creates `path` for this process to write, as private as the file `model`.
pub fn create_like(root: &Dir, path: &str, model: &str) -> io::Result<File> {
    let readers = readers_of(root, model)?;
    if matches!(readers, Readers::All) {
        return root.create(path, OFlags::empty(), FILE_MODE);
    }
    let file = create_closed(root, path)?;
    if let Readers::Like(model) = readers {
        open_like(&model, &file)?;
    }
    Ok(file)
}

/// Makes the file at `path` as private as the file `model`.
pub fn restrict_like(root: &Dir, path: &str, model: &str) -> io::Result<()> {
    let readers = readers_of(root, model)?;
    if matches!(readers, Readers::All) {
        return Ok(());
    }
    let (file, _) = root.open_file(path, OFlags::RDONLY)?;
    let restricted = match readers {
        Readers::Like(model) => pass_on_rights(&model, &file),
        _ => set_mode(&file, READ_AND_WRITE),
    };
    // Only its owner can change it. A colleague's file that is not open to everybody will do.
    restricted.or_else(|error| match readers_of(root, path)? {
        Readers::All => Err(error),
        _ => Ok(()),
    })
}

/// Whether there is nothing at a path, or something of another kind.
pub fn is_no_model(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidFilename, NotADirectory, NotFound};
    matches!(error.kind(), NotFound | NotADirectory | InvalidData | InvalidFilename)
}

/// Closes the directory `dir` to all but its owner. That also stops one who has opened it already.
pub fn close_dir(root: &Dir, dir: &str) -> io::Result<()> {
    let dir = root.open_dir(dir)?;
    match set_mode(&dir, dir.metadata()?.mode() & (OWNER | SET_GROUP)) {
        // Some file systems have one mode for all directories, so no other is closed either.
        Err(error) if is_refusal(&error) => Ok(()),
        closed => closed,
    }
}

/// Creates `path` for this process to write, and for no other user to read.
pub fn create_closed(root: &Dir, path: &str) -> io::Result<File> {
    root.create(path, OFlags::empty(), Mode::from_raw_mode(READ_AND_WRITE))
}
