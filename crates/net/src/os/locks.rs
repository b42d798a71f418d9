//! Locks that show whether any process, on any node, may still be writing a file.

use std::fs::File;
use std::io;
use std::path::Path;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::statfs::{fstatfs, statfs};

use super::client_cache::{is_coherent, is_local};
use super::file_io::LUSTRE;
use super::sys::take_lease;

/// Whether a lock in `dir` lasts for as long as its holder can write there. A client that Lustre has
/// evicted loses its locks and writes on, and Lustre may be mounted with locks for one node only.
pub fn has_lasting_locks(dir: &Path) -> bool {
    is_coherent(dir) && statfs(dir).is_ok_and(|found| found.filesystem_type() != LUSTRE)
}

/// Locks all of `file` until it is closed. Gives false if another open of it has a lock in the way.
/// This is no `flock`, which on GPFS counts for one node only.
///
/// # Errors
/// If the file system has no such locks, or fails.
pub fn try_lock(file: &File, is_exclusive: bool) -> io::Result<bool> {
    let kind = if is_exclusive { libc::F_WRLCK } else { libc::F_RDLCK };
    let whole = libc::flock {
        l_type: kind as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: 0,
        l_len: 0,
        l_pid: 0,
    };
    match fcntl(file, FcntlArg::F_OFD_SETLK(&whole)) {
        Ok(_) => Ok(true),
        Err(Errno::EAGAIN | Errno::EACCES) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Whether it is certain that no process has another descriptor of `file`, which is open for reading.
/// If `allows_readers`, only those count that can write. Only the owner can tell, on a local disk.
pub fn is_unused(file: File, allows_readers: bool) -> bool {
    let kind = if allows_readers { libc::F_RDLCK } else { libc::F_WRLCK };
    fstatfs(&file).is_ok_and(|found| is_local(found.filesystem_type())) && take_lease(&file, kind)
}
