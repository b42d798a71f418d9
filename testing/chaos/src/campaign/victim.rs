//! What can be done to any one process: a rank, or a part of the cluster.
//!
//! Victims are children of this process, and are not waited for while a fault lasts, so their
//! process ids are not used again.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use sheaf_net::Step;

use crate::audit::eventually;
use crate::proc::is_running;
use crate::record::Promise;

/// The wait after a rank's fault, so that the next is not part of the same silence. TCP takes up to
/// a second to retransmit, and pings are up to a second apart.
pub const BREAK: Duration = Duration::from_secs(2);
/// How long a trap may wait for its step.
const TRAP_TIMEOUT: Duration = Duration::from_secs(3);

pub fn signal(pid: u32, signal: Signal) {
    // The process may have ended. Whoever waits for it judges that.
    kill(Pid::from_raw(pid.cast_signed()), signal).ok();
}

pub fn pause(pid: u32, length: Duration) {
    signal(pid, Signal::SIGSTOP);
    thread::sleep(length);
    signal(pid, Signal::SIGCONT);
}

/// Lets the process run for a tenth of the time.
pub fn crawl(pid: u32, length: Duration) {
    let started = Instant::now();
    while started.elapsed() < length {
        pause(pid, Duration::from_millis(180));
        thread::sleep(Duration::from_millis(20));
    }
}

/// Has processes kill or stop themselves when they reach a step.
pub struct Trap(Vec<(u32, PathBuf)>);

impl Trap {
    /// Sets a trap for processes whose `SHEAF_TRAPS` is `dir`.
    pub fn set(dir: &Path, pids: &[u32], step: Step, is_lethal: bool) -> Result<Self> {
        let file = |pid: &u32| (*pid, dir.join(format!("{pid}.{step:?}")));
        let trap = Self(pids.iter().map(file).collect());
        let action = if is_lethal { "kill" } else { "stop" };
        trap.0.iter().try_for_each(|(_, file)| fs::write(file, action))?;
        Ok(trap)
    }

    pub fn has_sprung(&self) -> bool {
        self.0.iter().any(|(_, file)| !file.exists())
    }

    /// Gives the trap a while to spring, and then does as [`Self::lift`].
    pub fn watch(self) -> Result<Vec<u32>> {
        let started = Instant::now();
        while started.elapsed() < TRAP_TIMEOUT && !self.has_sprung() {
            thread::sleep(Duration::from_millis(5));
        }
        self.lift()
    }

    /// Removes the trap, and returns the processes that it has caught, once they are dead or
    /// stopped.
    pub fn lift(self) -> Result<Vec<u32>> {
        let caught = self.0.iter().filter(|(_, file)| fs::remove_file(file).is_err());
        let caught: Vec<_> = caught.map(|(pid, _)| *pid).collect();
        eventually(Promise::Progress, "a trap had closed", || {
            !caught.iter().any(|pid| is_running(*pid))
        })?;
        Ok(caught)
    }
}
