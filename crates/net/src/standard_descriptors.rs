//! No descriptor of Sheaf's is 0, 1 or 2.
//!
//! A program may have closed those, and still print. The kernel hands out the lowest free number,
//! so the text would land in a checkpoint or a connection.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd};

use libc::{STDERR_FILENO, STDIN_FILENO, STDOUT_FILENO};

#[allow(unsafe_code)]
fn is_any_closed() -> bool {
    let mut standard = [STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO].map(|fd| libc::pollfd {
        fd,
        events: 0,
        revents: 0,
    });
    // SAFETY: The list has that many entries.
    let found = unsafe { libc::poll(standard.as_mut_ptr(), standard.len() as libc::nfds_t, 0) };
    found < 0 || standard.iter().any(|it| it.revents & libc::POLLNVAL != 0)
}

/// Puts `/dev/null` on each standard descriptor that is closed. To write there still fails, and a
/// child still finds it closed.
///
/// Every call begins with this, for the sake of what libraries open, and of files that are only read.
pub fn occupy_standard_descriptors() {
    while is_any_closed() {
        match File::open("/dev/null") {
            Ok(null) if null.as_raw_fd() <= STDERR_FILENO => _ = null.into_raw_fd(),
            _ => return,
        }
    }
}

/// Makes a descriptor that is none of the standard ones. Whatever Sheaf can write to in an
/// application comes from here, since that may close one while a save is in the background.
pub fn above_standard<T>(make: impl FnOnce() -> io::Result<T>) -> io::Result<T>
where
    T: From<OwnedFd> + Into<OwnedFd>,
{
    occupy_standard_descriptors();
    let made: OwnedFd = make()?.into();
    // One may have been closed just now. A copy has a number from 3 on.
    Ok(if made.as_raw_fd() <= STDERR_FILENO { made.try_clone()? } else { made }.into())
}
