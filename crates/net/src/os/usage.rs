//! What this process has used, according to the kernel.

use std::fs;
use std::time::Duration;

use nix::time::ClockId;

/// The processor time that this process has used.
pub fn processor_time() -> Duration {
    ClockId::CLOCK_PROCESS_CPUTIME_ID.now().map(Duration::from).unwrap_or_default()
}

/// One of this process's sizes in bytes, by its name in proc_pid_status(5), such as `VmHWM:`.
pub fn memory_figure(name: &str) -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_once(name)?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}
