//! The name of a launch of MPICH's `mpiexec`, which is in no variable.
//!
//! On every node the ranks descend from a proxy, whose command line has the launcher's own address.

use std::fs;

/// That of the nearest proxy above this process, unless a container hides it.
pub fn control_port() -> Option<String> {
    std::iter::successors(parent_of("self"), |pid| parent_of(pid)).find_map(|pid| port_of(&pid))
}

fn parent_of(pid: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().to_owned())
}

fn port_of(pid: &str) -> Option<String> {
    let bytes = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
    let command = String::from_utf8_lossy(&bytes);
    command.split('\0').skip_while(|word| *word != "--control-port").nth(1).map(str::to_owned)
}
