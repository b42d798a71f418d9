//! Leaving SIGHUP ignored under `nohup`.

use signal_hook::consts::SIGHUP;

/// The `signals`, without SIGHUP if that is ignored. A handler would undo that, for children too.
pub fn unless_nohup(signals: &[i32]) -> Vec<i32> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let ignored = mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0);
    let is_nohup = ignored & 1 << (SIGHUP - 1) != 0;
    signals.iter().copied().filter(|signal| *signal != SIGHUP || !is_nohup).collect()
}
