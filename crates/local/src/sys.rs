//! What a child does between `fork` and `exec`, where it may not allocate or take a lock.

#![allow(unsafe_code)]

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{SigSet, Signal};
use nix::unistd::setsid;

use crate::Instance;

/// Has the child write `pid_file`, and keep nothing of its parent's: no terminal, no blocked
/// signal, and no pipe on whose end someone may be waiting.
pub fn detach(command: &mut Command, pid_file: &Path) -> io::Result<()> {
    let mut record = Instance::recorder(pid_file)?;
    let prepare = move || {
        setsid()?;
        SigSet::empty().thread_set_mask()?;
        // SAFETY: The call takes no pointer, and closes nothing before the `exec`. Kernels before
        // 5.11 refuse it, which leaves the descriptors as the parent's own parent marked them.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
        record()
    };
    // SAFETY: `prepare` makes system calls and nothing else.
    unsafe { command.pre_exec(prepare) };
    Ok(())
}

/// Has the child killed if the thread that starts it ends first.
pub fn tether(command: &mut Command) {
    // SAFETY: The function makes one system call and nothing else.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
}
