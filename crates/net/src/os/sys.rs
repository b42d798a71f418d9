//! The few system calls that no safe library of ours wraps.

#![allow(unsafe_code)]

use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, ptr};

use libc::c_int;
use socket2::Socket;
use tokio::io::unix::AsyncFd;

/// Has the current runtime watch `socket`.
pub fn register(socket: Socket) -> io::Result<AsyncFd<Socket>> {
    // SAFETY: A socket owns its descriptor, and nothing in this crate replaces a registered one.
    Ok(unsafe { AsyncFd::register(socket) }?)
}

/// The processor time that this process has used.
pub fn processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: The call only writes `time`, and cannot fail for a clock that exists.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Leaves signals to the application's threads, except those that this thread would itself cause.
pub fn block_signals() {
    let mut signals = MaybeUninit::<libc::sigset_t>::uninit();
    // SAFETY: The first call initialises the set that the others use.
    unsafe {
        libc::sigfillset(signals.as_mut_ptr());
        for fault in [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSYS] {
            libc::sigdelset(signals.as_mut_ptr(), fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), ptr::null_mut());
    }
}

/// Standard error, for a guest in a program that may die of `SIGPIPE`.
pub struct GuestStderr;

impl io::Write for GuestStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut sigpipe = MaybeUninit::<libc::sigset_t>::uninit();
        let mut before = MaybeUninit::<libc::sigset_t>::uninit();
        // SAFETY: Each set is initialised by the first call that is given it.
        unsafe {
            libc::sigemptyset(sigpipe.as_mut_ptr());
            libc::sigaddset(sigpipe.as_mut_ptr(), libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, sigpipe.as_ptr(), before.as_mut_ptr());
        }
        let written = io::stderr().write(bytes);
        // SAFETY: The calls only read the sets, and the time.
        unsafe {
            if written.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
                // The signal is pending, and would strike as soon as it is unblocked.
                let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
                libc::sigtimedwait(sigpipe.as_ptr(), ptr::null_mut(), &at_once);
            }
            libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut());
        }
        written
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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

/// Sends `signal` to the calling thread, which therefore goes no further until it has had effect.
#[cfg(debug_assertions)]
pub fn raise(signal: c_int) {
    // SAFETY: The call takes no pointer.
    unsafe { libc::raise(signal) };
}
