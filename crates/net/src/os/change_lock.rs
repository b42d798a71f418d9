//! A lock that tells other jobs that an inode is being changed, by whichever name they know it.
//!
//! It covers one byte that no file has, so it keeps clear of MPI's locks on ranges, and is told from
//! a lock on the whole file. Nobody waits for it, and it ends with its process.

use std::fs::File;

use libc::{F_UNLCK, F_WRLCK, SEEK_SET, c_int, flock};
use nix::fcntl::{FcntlArg, fcntl};

const BYTE: i64 = 0x5348_4541_4600_0000;

fn request(kind: c_int) -> flock {
    flock { l_type: kind as _, l_whence: SEEK_SET as _, l_start: BYTE, l_len: 1, l_pid: 0 }
}

/// The lock, until it is dropped.
pub struct ChangeLock<'a>(&'a File);

impl<'a> ChangeLock<'a> {
    /// `None` if another has it, a program has locked the whole file, or the file system has no locks.
    pub fn take(file: &'a File) -> Option<Self> {
        fcntl(file, FcntlArg::F_OFD_SETLK(&request(F_WRLCK))).ok().map(|_| Self(file))
    }

    /// Whether it is known to be held, other than through this very `file`.
    pub fn is_held_on(file: &File) -> bool {
        let mut found = request(F_WRLCK);
        let is_known = fcntl(file, FcntlArg::F_OFD_GETLK(&mut found)).is_ok();
        is_known && c_int::from(found.l_type) == F_WRLCK && found.l_start == BYTE
    }
}

impl Drop for ChangeLock<'_> {
    fn drop(&mut self) {
        // The close is not enough, since a child of this process may have the descriptor too.
        fcntl(self.0, FcntlArg::F_OFD_SETLK(&request(F_UNLCK))).ok();
    }
}
