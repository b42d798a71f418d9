//! What tells two launches of `torchrun` apart.
//!
//! Its id is often the same for all. But two that are alive cannot listen at one address and port.

use std::net::IpAddr;

use sheaf_net::os::variables::Lookup;

use super::known::Launcher;
use crate::settings::host_name;

const BATCH_JOBS: [&str; 4] = ["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "LSB_JOBINDEX"];

/// The parts of the launch's name.
pub fn launch(variable: Lookup, torchrun: &Launcher) -> Vec<String> {
    let mut parts = Vec::from_iter(torchrun.run.iter().filter_map(|name| variable(name)));
    // A batch job may make several launches, so it is no name by itself.
    if parts.is_empty() && variable("SHEAF_JOB").is_none() {
        return parts;
    }
    match variable("MASTER_ADDR") {
        Some(address) if is_loopback(&address) => parts.push(host_name()),
        // Such a launch may span several batch jobs.
        Some(_) => return parts,
        None => {}
    }
    parts.extend(BATCH_JOBS.into_iter().filter_map(variable));
    parts
}

fn is_loopback(address: &str) -> bool {
    let is_own = |ip: IpAddr| ip.is_loopback() || ip.is_unspecified();
    address == "localhost" || address.parse().is_ok_and(is_own)
}
