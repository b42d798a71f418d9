//! The few system calls that no safe library of ours wraps.

#![allow(unsafe_code)]

use std::mem::{self, MaybeUninit};
use std::os::fd::{AsRawFd, OwnedFd};
use std::{io, ptr};

use libc::{c_int, c_void};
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

/// Has `socket` count as readable only once it holds so many `bytes`, is short of room, or has ended.
pub fn set_low_water_mark(socket: &impl AsRawFd, bytes: usize) -> io::Result<()> {
    let bytes = c_int::try_from(bytes).unwrap_or(c_int::MAX);
    let (value, length) = (ptr::from_ref(&bytes).cast(), size_of::<c_int>() as u32);
    // SAFETY: The call only reads `length` bytes at `value`.
    let status = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, length)
    };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Discards one of `signals` that is pending for this thread, if there is one.
pub fn discard_pending(signals: &SigSet) {
    let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: The call only reads the set and the time.
    unsafe { libc::sigtimedwait(signals.as_ref(), ptr::null_mut(), &at_once) };
}

/// Whether the kernel would let this process signal the one whose pidfd is `process`.
pub fn may_signal(process: &OwnedFd) -> bool {
    let no_details = ptr::null::<libc::siginfo_t>();
    // SAFETY: The only pointer may be null, and signal 0 is checked but never sent.
    unsafe {
        libc::syscall(libc::SYS_pidfd_send_signal, process.as_raw_fd(), 0, no_details, 0) == 0
    }
}

/// Has the threads that start from now on use the allocator's present heaps, and map none of their own.
/// glibc ignores this once it has made more than eight.
pub fn make_no_more_heaps() {
    // SAFETY: The call takes no pointer, and holds the allocator's lock while it stores one number.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// The least stack that glibc accepts, which includes all the thread-local data that it keeps there.
/// Other C libraries do not say.
pub fn least_stack() -> Option<usize> {
    type Query = unsafe extern "C" fn(*const libc::pthread_attr_t) -> usize;
    let mut attributes = MaybeUninit::uninit();
    // SAFETY: The function is private, but has had this type since glibc 2.15, and Rust's standard
    // library calls it too. The attributes are initialized for as long as they are in use.
    unsafe {
        let symbol = libc::dlsym(libc::RTLD_DEFAULT, c"__pthread_get_minstack".as_ptr());
        let query = mem::transmute::<*mut c_void, Option<Query>>(symbol)?;
        if libc::pthread_attr_init(attributes.as_mut_ptr()) != 0 {
            return None;
        }
        let size = query(attributes.as_ptr());
        libc::pthread_attr_destroy(attributes.as_mut_ptr());
        Some(size)
    }
}

/// How much thread-local data the program and its libraries have for each thread, with room to align it.
pub fn thread_local_bytes() -> usize {
    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, sum: *mut c_void) -> c_int {
        // SAFETY: The loader describes one object during this call, and `sum` is the one given below.
        let (object, sum) = unsafe { (&*object, &mut *sum.cast::<usize>()) };
        for index in 0..usize::from(object.dlpi_phnum) {
            // SAFETY: The object has that many segments.
            let segment = unsafe { &*object.dlpi_phdr.add(index) };
            if segment.p_type == libc::PT_TLS {
                *sum += (segment.p_memsz + segment.p_align) as usize;
            }
        }
        0
    }
    let mut sum = 0_usize;
    // SAFETY: Only `add` uses the pointer, and only until the call returns.
    unsafe { libc::dl_iterate_phdr(Some(add), ptr::from_mut(&mut sum).cast()) };
    sum
}
