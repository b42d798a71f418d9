//! What the kernel can say about other processes' descriptors of a file.

use std::fs::File;
use std::io;

use nix::errno::Errno;
use nix::sys::statfs::fstatfs;

use crate::names::client_cache::is_local;
use crate::sys::take_read_lease;

/// Whether it is certain that some process has a descriptor that can write `file`, which is open for
/// reading. Only the owner can tell, on a local disk.
///
/// # Errors
/// If the kind of file system cannot be found out.
pub fn has_writers(file: &File) -> io::Result<bool> {
    let kind = fstatfs(file)?.filesystem_type();
    Ok(is_local(kind) && !take_read_lease(file) && Errno::last() == Errno::EAGAIN)
}
