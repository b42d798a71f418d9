//! What the kernel says of a process of this machine.

fn status(pid: u32, field: &str) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    line.split_whitespace().next().map(str::to_owned)
}

/// Its peak resident size in bytes, or zero if it has ended.
pub fn peak_memory(pid: u32) -> u64 {
    status(pid, "VmHWM:").and_then(|kibibytes| kibibytes.parse().ok()).unwrap_or(0) * 1024
}

/// Whether it is neither stopped nor dead.
pub fn is_running(pid: u32) -> bool {
    status(pid, "State:").is_some_and(|state| !matches!(&*state, "T" | "Z" | "X"))
}
