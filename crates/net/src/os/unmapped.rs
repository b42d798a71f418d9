//! Users and groups that a user namespace does not map, as in a rootless container.
//!
//! They all show as one number there, root and strangers alike. That number proves nothing about a
//! file's owner. Nor may a file be given to it, since it may also be that of a subordinate user.

use std::fs::read_to_string;

use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::{geteuid, getpid};
use parking_lot::Mutex;
use socket2::{SockAddr, Socket};

use super::sys;

const OVERFLOW_ID: u32 = 65534;

static OWN_NAMES: Mutex<Vec<SockAddr>> = Mutex::new(Vec::new());

/// A local name at which this process listens, until this is dropped.
pub struct OwnName(SockAddr);

impl OwnName {
    pub fn note(name: SockAddr) -> Self {
        OWN_NAMES.lock().push(name.clone());
        Self(name)
    }

    fn is_an_end_of(socket: &Socket) -> bool {
        let mut ends = [socket.local_addr(), socket.peer_addr()].into_iter().flatten();
        ends.any(|end| OWN_NAMES.lock().contains(&end))
    }
}

impl Drop for OwnName {
    fn drop(&mut self) {
        OWN_NAMES.lock().retain(|name| *name != self.0);
    }
}

/// The user as whom this process makes files.
pub fn user() -> u32 {
    nix::unistd::geteuid().as_raw()
}

/// Whether the user or the group `id` of a file may stand for anybody.
pub fn is_unmapped(id: u32) -> bool {
    let all = u32::MAX.to_string();
    id == OVERFLOW_ID && !read_to_string("/proc/self/uid_map").is_ok_and(|map| map.contains(&all))
}

/// Whether the other end of the local `socket` is a process of this process's user.
pub fn is_own_peer(socket: &Socket) -> nix::Result<bool> {
    use nix::errno::Errno::{EINVAL, ENOPROTOOPT, ESRCH};
    let peer = getsockopt(socket, sockopt::PeerCredentials)?;
    let has_own_number = peer.uid() == geteuid().as_raw();
    if !has_own_number || !is_unmapped(peer.uid()) {
        return Ok(has_own_number);
    }
    // This user shows as everybody else does. But only a process's own user may signal it.
    match getsockopt(socket, sockopt::PeerPidfd) {
        // Unlike its number, this cannot have passed to another process.
        Ok(process) => Ok(sys::may_signal(&process)),
        // The kernel is older than 6.5, and gives only the number that the peer once had. A stranger
        // may have had any, but not this process's own since that began to listen.
        Err(ENOPROTOOPT) => Ok(peer.pid() == getpid().as_raw() && OwnName::is_an_end_of(socket)),
        // The process has ended. A stranger can arrange that, and keep the socket.
        Err(ESRCH | EINVAL) => Ok(false),
        Err(errno) => Err(errno),
    }
}
