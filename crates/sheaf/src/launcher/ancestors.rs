//! What only the processes above this one can tell, unless a container hides them.

use std::fs;

/// The name of a launch of MPICH's `mpiexec`, which is in no variable. On every node the ranks descend
/// from a proxy, whose command line has the launcher's own address.
pub fn hydra_control_port() -> Option<String> {
    let port_of = |pid: String| {
        let mut words = words_in(&pid, "cmdline")?.into_iter();
        words.find(|word| word == "--control-port").and_then(|_| words.next())
    };
    ancestors().find_map(port_of)
}

/// Whether `setting`, such as `A=1`, was there before a launcher set its variable `later`.
pub fn predates(setting: &str, later: &str) -> bool {
    let prefix = format!("{later}=");
    let mut environments = ancestors().map_while(|pid| words_in(&pid, "environ"));
    let before = environments.find(|all| !all.iter().any(|item| item.starts_with(&prefix)));
    before.is_some_and(|all| all.iter().any(|item| item == setting))
}

/// Whether the parent of this process has this `setting` too.
pub fn is_inherited(setting: &str) -> bool {
    let parents = parent_of("self").and_then(|pid| words_in(&pid, "environ"));
    parents.is_some_and(|all| all.iter().any(|it| it == setting))
}

fn ancestors() -> impl Iterator<Item = String> {
    std::iter::successors(parent_of("self"), |pid| parent_of(pid))
}

fn parent_of(pid: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().to_owned())
}

fn words_in(pid: &str, file: &str) -> Option<Vec<String>> {
    let bytes = fs::read(format!("/proc/{pid}/{file}")).ok()?;
    Some(String::from_utf8_lossy(&bytes).split('\0').map(str::to_owned).collect())
}
