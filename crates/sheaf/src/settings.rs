//! Who a rank is, as its environment or its launcher says.
//!
//! Sheaf's own variables come first, and an empty variable counts as not set.

use std::time::Duration;

use sheaf_core::plan::Domains;
use sheaf_core::{Failure, Rank, Status};
use sheaf_net::Interface;
use sheaf_net::os::{Location, environment, parse_variable as parse};

/// The most ranks that a job may have.
const MAX_SIZE: u32 = 1 << 24;

/// What a rank needs to know in order to join.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Settings {
    /// `SHEAF_STORE` or `SHEAF_CLUSTER`: where checkpoints are kept.
    pub location: Location,
    /// `SHEAF_JOB`: a name that the ranks of one run share.
    pub job: String,
    /// `SHEAF_RANK`.
    pub rank: Rank,
    /// `SHEAF_SIZE`: how many ranks there are.
    pub size: u32,
    /// `SHEAF_NODE`: this node's name.
    pub node: String,
    /// `SHEAF_SILENCE`, in seconds: a rank that is silent for this long counts as dead.
    pub silence: Duration,
    /// `SHEAF_LATENESS`, in seconds: how long the others wait for a rank that is alive.
    pub lateness: Duration,
    /// `SHEAF_DOMAINS`: how a call is split among aggregators. Rank zero's node decides.
    pub domains: Domains,
    /// Jobs with the same number here share their node's limit on memory, as MPI-IO's do. If they
    /// run their own aggregators, those are small, and only a few do large tasks at once.
    pub memory_group: Option<u128>,
    /// `SHEAF_SHARED_WINDOWS`, `true` or `false`: whether ranks copy straight to and from shared
    /// memory where they can, instead of using local sockets. Each node's leader decides.
    pub shared_windows: bool,
    /// `SHEAF_INTERFACE`: the network on which a node's leader listens. By default it chooses.
    pub interface: Option<Interface>,
}

/// The variables that give a rank and a size, and those that together name the run. An MPI
/// launcher comes before Slurm, because it may be running inside an allocation.
const LAUNCHERS: [(&str, &str, &[&str]); 3] = [
    (
        "OMPI_COMM_WORLD_RANK",
        "OMPI_COMM_WORLD_SIZE",
        &["PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid", "OMPI_MCA_orte_precondition_transports"],
    ),
    ("PMI_RANK", "PMI_SIZE", &["PMI_JOBID", "SLURM_JOB_ID", "SLURM_STEP_ID"]),
    ("SLURM_PROCID", "SLURM_NTASKS", &["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_RESTART_COUNT"]),
];

fn invalid(message: String) -> Failure {
    Status::Invalid.because(message)
}

impl Settings {
    /// How long a link within the job may hear nothing. A rank that is cut off for just under
    /// [`Self::silence`] is not heard for longer than that: its last ping may be half a second old
    /// when the cut begins, and TCP may take a second to retransmit when the cut ends.
    pub(crate) fn link_silence(&self) -> Duration {
        self.silence.saturating_add(Duration::from_secs(2))
    }

    /// How long a link between leaders may hear nothing, or a dial may take, before another is tried.
    pub(crate) fn redial_after(&self) -> Duration {
        (self.link_silence() / 4).min(Duration::from_secs(3))
    }

    /// The settings of one rank on this machine, with the default times.
    pub fn new(location: impl Into<Location>, job: &str, rank: Rank, size: u32) -> Self {
        let host_name = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        Self {
            location: location.into(),
            job: job.to_owned(),
            rank,
            size,
            node: host_name.trim().to_owned(),
            silence: Duration::from_secs(20),
            lateness: Duration::from_secs(600),
            domains: Domains::default(),
            memory_group: None,
            shared_windows: true,
            interface: None,
        }
    }

    /// The settings that this process's environment gives.
    pub fn from_env() -> Result<Self, Failure> {
        Self::from_variables(&environment)
    }

    /// As [`Self::from_env`], for a job of this process alone, whatever launched it.
    pub(crate) fn alone() -> Result<Self, Failure> {
        Self::from_variables(&|name| match name {
            "SHEAF_JOB" => Some("alone".into()),
            "SHEAF_RANK" => Some("0".into()),
            "SHEAF_SIZE" => Some("1".into()),
            // MPI-IO would have to make its slots anew in every call.
            "SHEAF_SHARED_WINDOWS" => environment(name).or(Some("false".into())),
            _ => environment(name),
        })
    }

    fn from_variables(variable: &dyn Fn(&str) -> Option<String>) -> Result<Self, Failure> {
        let launcher = LAUNCHERS.into_iter().find(|(rank, ..)| variable(rank).is_some());
        let (rank, size, naming) = launcher.unwrap_or(("SHEAF_RANK", "SHEAF_SIZE", &[]));
        let missing = |name| {
            invalid(format!("{name} is not set; start ranks with sheaf run, srun or mpiexec"))
        };
        let number = |ours, theirs| {
            let name = if variable(ours).is_some() { ours } else { theirs };
            parse(variable, name)?.ok_or_else(|| missing(ours))
        };
        let (rank, size) = (Rank(number("SHEAF_RANK", rank)?), number("SHEAF_SIZE", size)?);
        let launched_as = || {
            let proxy = variable("PMI_RANK").and_then(|_| hydra_control_port());
            let names: Vec<_> =
                proxy.into_iter().chain(naming.iter().filter_map(|name| variable(name))).collect();
            (!names.is_empty()).then(|| names.join("."))
        };
        let job = variable("SHEAF_JOB").or_else(launched_as).ok_or_else(|| missing("SHEAF_JOB"))?;
        let defaults = Self::new(Location::from_variables(variable)?, &job, rank, size);
        Ok(Self {
            node: variable("SHEAF_NODE").unwrap_or(defaults.node),
            silence: seconds(variable, "SHEAF_SILENCE")?.unwrap_or(defaults.silence),
            lateness: seconds(variable, "SHEAF_LATENESS")?.unwrap_or(defaults.lateness),
            domains: parse(variable, "SHEAF_DOMAINS")?.unwrap_or(defaults.domains),
            shared_windows: parse(variable, "SHEAF_SHARED_WINDOWS")?.unwrap_or(true),
            interface: parse(variable, "SHEAF_INTERFACE")?,
            ..defaults
        })
    }

    pub(crate) fn check(&self) -> Result<(), Failure> {
        let Self { job, rank, size, node, .. } = self;
        let is_time = |time: Duration| (1..1 << 40).contains(&time.as_millis());
        if rank.0 >= *size || *size > MAX_SIZE {
            return Err(invalid(format!("there can be no rank {rank} in a job of {size}")));
        }
        if !(1..=1024).contains(&job.len()) || !(1..=255).contains(&node.len()) {
            return Err(invalid("a job's name has 1 to 1024 bytes, and a node's 1 to 255".into()));
        }
        if !is_time(self.silence) || !is_time(self.lateness) {
            return Err(invalid("the silence and the lateness must be positive and finite".into()));
        }
        Ok(())
    }
}

fn seconds(
    variable: &dyn Fn(&str) -> Option<String>,
    name: &str,
) -> Result<Option<Duration>, Failure> {
    let convert = |seconds| {
        Duration::try_from_secs_f64(seconds).map_err(|error| invalid(format!("{name}: {error}")))
    };
    parse(variable, name)?.map(convert).transpose()
}

/// MPICH's launcher gives its ranks no name for the run. But on every node their ancestor is a
/// proxy, whose command line has the launcher's own address.
fn hydra_control_port() -> Option<String> {
    let parent = |pid: &u32| {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    };
    std::iter::successors(parent(&std::process::id()), parent).find_map(|pid| {
        let command = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        command.split('\0').skip_while(|word| *word != "--control-port").nth(1).map(str::to_owned)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(variables: &str) -> Result<Settings, Failure> {
        let pairs: Vec<_> = variables.split(' ').filter_map(|pair| pair.split_once('=')).collect();
        let variable =
            |name: &str| pairs.iter().find(|pair| pair.0 == name).map(|pair| pair.1.to_owned());
        Settings::from_variables(&variable).and_then(|settings| settings.check().map(|()| settings))
    }

    #[test]
    fn our_variables_come_first_then_mpi_then_slurm() {
        let slurm = "SHEAF_CLUSTER=c SLURM_PROCID=1 SLURM_NTASKS=2 SLURM_JOB_ID=77 SLURM_STEP_ID=0";
        let mpi = format!("{slurm} OMPI_COMM_WORLD_RANK=5 OMPI_COMM_WORLD_SIZE=8 PMIX_NAMESPACE=9");
        let ours = format!("{mpi} SHEAF_RANK=3 SHEAF_SIZE=4 SHEAF_JOB=j");
        let who = |variables| settings(variables).map(|s| (s.job, s.rank.0, s.size)).unwrap();
        assert_eq!(who(slurm), ("77.0".into(), 1, 2));
        assert_eq!(who(&mpi), ("9".into(), 5, 8));
        assert_eq!(who(&ours), ("j".into(), 3, 4));
    }

    #[test]
    fn bad_settings_are_invalid() {
        for bad in ["", "SHEAF_RANK=2", "SHEAF_RANK=-1", "SHEAF_RANK=0 SHEAF_SILENCE=0"] {
            let failure = settings(&format!("SHEAF_CLUSTER=c SHEAF_JOB=j SHEAF_SIZE=2 {bad}"));
            assert_eq!(failure.unwrap_err().status, Status::Invalid, "{bad}");
        }
    }
}
