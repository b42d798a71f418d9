//! The rights of a flat image. Nobody may write it, and once it has lost the file's name it is *closed*.
//!
//! A closed image has the sticky bit, which means nothing else on a file. So an
//! [heir](super::heir) can tell Sheaf's own `chmod` from a user's, and does not pass it on.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use rustix::fs::{OFlags, XattrFlags, fsetxattr};

use super::access_list::of_two_readers;
use super::privacy::{ACCESS_LIST, is_refusal};
use super::unmapped::is_own;
use crate::names::beneath::Dir;

const OWNER_READS: u32 = 0o400;
/// A mode shows the mask of a list in the group's place.
const LIST_READS: u32 = 0o040;
const OTHERS: u32 = 0o007;

/// Takes the right to write from everybody. A colleague's file stays as it is.
pub fn make_read_only(file: &File) -> io::Result<()> {
    let mut rights = file.metadata()?.permissions();
    if rights.readonly() {
        return Ok(());
    }
    rights.set_readonly(true);
    file.set_permissions(rights).or_else(|error| is_refusal(&error).then_some(()).ok_or(error))
}

pub fn is_closed(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.mode() & (libc::S_ISVTX | OTHERS) == libc::S_ISVTX)
}

/// See [`Rights::close_image`](super::Rights::close_image).
pub fn close(root: &Dir, path: &str, saver: Option<u32>) -> io::Result<bool> {
    let (file, found) = match root.open_file(path, OFlags::RDONLY) {
        // Its owner has kept this user out, who could not even copy it.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(true),
        opened => opened?,
    };
    let name = |saver| fsetxattr(&file, ACCESS_LIST, &of_two_readers(saver), XattrFlags::empty());
    let has_list = saver.is_some_and(|saver| name(saver).is_ok());
    let mode = if has_list { OWNER_READS | LIST_READS } else { OWNER_READS };
    let set = |mode| file.set_permissions(Permissions::from_mode(mode));
    // Some servers allow the sticky bit only on directories.
    match set(mode | libc::S_ISVTX).or_else(|_| set(mode)) {
        // If it is this user's, all files have one mode, and a copy would be no better.
        Err(error) if is_refusal(&error) => is_own(root, path, found.uid()),
        closed => closed.map(|()| true),
    }
}
