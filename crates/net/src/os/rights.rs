//! Keeping what replaces a private file, or is on its way into a private directory, as private.

use std::ffi::CStr;
use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use nix::unistd::geteuid;
use rustix::fs::{Mode, OFlags, StatxFlags, XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;

use super::beneath::Dir;
use super::file_io::create_shared_in;

pub const ACCESS_LIST: &CStr = c"system.posix_acl_access";
/// The most that Linux allows for the value of an extended attribute.
const LARGEST_LIST: usize = 64 << 10;
const OWNER: u32 = 0o700;
const GROUP: u32 = 0o070;
const OTHERS: u32 = 0o007;
const SET_GROUP: u32 = 0o2000;
const READ_AND_WRITE: u32 = 0o600;
const ALL_MAY_READ: u32 = 0o044;
const ALL_MAY_ENTER: u32 = 0o011;

/// Gives `to` the group, access control list and mode of `from`, and the owner if this is root.
/// Where that cannot be done in full, `to` lets in fewer people, and never others.
pub fn pass_on_rights(from: &File, to: &File) -> io::Result<()> {
    let mode = pass_on_group(from, to)?;
    set_mode(to, mode)?;
    pass_on_owner(from, to)
}

/// Passes on the group and the list, and gives the mode that `to` may then have.
fn pass_on_group(from: &File, to: &File) -> io::Result<u32> {
    let wanted = from.metadata()?;
    let mode = wanted.mode() & (OWNER | GROUP | OTHERS);
    let has_group = to.metadata()?.gid() == wanted.gid();
    let has_group = has_group || fchown(to, None, Some(wanted.gid())).is_ok();
    if has_group && pass_on_list(from, to).is_ok() {
        return Ok(mode);
    }
    // The group's bits would be meant for other people. So they allow only what everybody may do.
    let everybody = mode >> 3 & mode & OTHERS;
    Ok(mode & OWNER | everybody << 3 | everybody)
}

fn pass_on_list(from: &File, to: &File) -> Result<(), Errno> {
    let mut list = vec![0; LARGEST_LIST];
    let passed = match fgetxattr(from, ACCESS_LIST, &mut list[..]) {
        Ok(length) => return fsetxattr(to, ACCESS_LIST, &list[..length], XattrFlags::empty()),
        // `to` may have inherited a list from its directory.
        Err(Errno::NODATA) => fremovexattr(to, ACCESS_LIST),
        Err(errno) => Err(errno),
    };
    match passed {
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(()),
        passed => passed,
    }
}

fn pass_on_owner(from: &File, to: &File) -> io::Result<()> {
    if geteuid().is_root() {
        // A file system that does not trust root refuses, and `to` then stays root's.
        fchown(to, Some(from.metadata()?.uid()), None).ok();
    }
    Ok(())
}

fn set_mode(file: &File, mode: u32) -> io::Result<()> {
    match file.set_permissions(Permissions::from_mode(mode)) {
        // Some file systems have one mode for all files, and refuse to change it.
        Err(_) if file.metadata()?.mode() & (GROUP | OTHERS) & !mode == 0 => Ok(()),
        set => set,
    }
}

/// Creates `path` with the rights of the file `model`, if that keeps anybody from reading it.
/// Says whether it has.
pub fn create_if_private(root: &Dir, path: &str, model: &str) -> io::Result<bool> {
    let is_private = |found: &Metadata| found.mode() & ALL_MAY_READ != ALL_MAY_READ;
    let model = match root.open_file(model, OFlags::RDONLY) {
        Ok((model, found)) if is_private(&found) => Some(model),
        // It is private even from this user, so the new file stays this user's alone.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => None,
        Err(error) if !is_no_model(&error) => return Err(error),
        _ => return Ok(false),
    };
    // Whoever opened it before a change of mode could read all that is written later.
    create_shared_in(root, path, Mode::from_raw_mode(READ_AND_WRITE))?;
    if let Some(model) = model {
        let (file, found) = root.open_file(path, OFlags::WRONLY)?;
        // Whoever may write the folder could have put another file in its place.
        if found.len() > 0 || found.nlink() > 1 {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it has been replaced"));
        }
        // Its writers have yet to open it.
        set_mode(&file, pass_on_group(&model, &file)? | READ_AND_WRITE)?;
        pass_on_owner(&model, &file)?;
    }
    Ok(true)
}

/// Whether there is nothing at a path, or something of another kind.
fn is_no_model(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, InvalidFilename, NotADirectory, NotFound};
    matches!(error.kind(), NotFound | NotADirectory | InvalidData | InvalidFilename)
}

/// Closes the new directory `dir` to whoever cannot enter the directory `goal`, or those of its
/// ancestors that exist. That also stops one who has opened `dir` already.
pub fn close_like(root: &Dir, dir: &str, goal: &str) -> io::Result<()> {
    let ends = goal.match_indices('/').map(|(end, _)| end).chain([goal.len()]);
    let mut closed = Vec::new();
    for path in ends.map(|end| &goal[..end]) {
        let found = match root.stat(path, StatxFlags::MODE | StatxFlags::GID) {
            // Whatever stands in the way is reported by the step that needs to pass it.
            Err(error) if is_no_model(&error) => break,
            found => found?,
        };
        let mode = u32::from(found.stx_mode);
        if mode & libc::S_IFMT != libc::S_IFDIR {
            break;
        }
        if mode & ALL_MAY_ENTER != ALL_MAY_ENTER {
            closed.push((path, mode, found.stx_gid));
        }
    }
    let Some(&(innermost, _, group)) = closed.last() else { return Ok(()) };

    let dir = root.open_dir(dir)?;
    let mut allowed = dir.metadata()?.mode();
    let kept = allowed & (OWNER | SET_GROUP);
    for (_, mode, gid) in closed {
        // A directory has one group, so it cannot ask for membership of two.
        allowed &= if gid == group { mode } else { OWNER };
    }
    let model = root.open_dir(innermost)?;
    set_mode(&dir, pass_on_group(&model, &dir)? & allowed | kept)?;
    pass_on_owner(&model, &dir)
}
