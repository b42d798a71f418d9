//! The few system calls that no safe library of ours wraps.

#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::{io, ptr};

use libc::c_int;
use nix::sys::signal::SigSet;
use socket2::Socket;
use tokio::io::unix::AsyncFd;

/// Has the current runtime watch `socket`.
pub fn register(socket: Socket) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: A socket owns its descriptor, and nothing in this crate replaces a registered one.
    Ok(unsafe { AsyncFd::register(socket) }?)
}

/// Has TCP retransmit at least once a second, so that it notices at once when a network heals.
/// Kernels before 6.15 refuse, and back off for as long as two minutes.
pub fn retransmit_every_second(socket: &impl AsRawFd) {
    const TCP_RTO_MAX_MS: c_int = 44;
    let milliseconds: c_int = 1000;
    let (value, length) = (ptr::from_ref(&milliseconds).cast(), size_of::<c_int>() as u32);
    // SAFETY: The call only reads `length` bytes at `value`.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_TCP, TCP_RTO_MAX_MS, value, length) };
}

/// Discards one of `signals` that is pending for this thread, if there is one.
pub fn discard_pending(signals: &SigSet) {
    let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: The call only reads the set and the time.
    unsafe { libc::sigtimedwait(signals.as_ref(), ptr::null_mut(), &at_once) };
}
