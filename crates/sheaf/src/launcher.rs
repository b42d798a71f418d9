//! What the program that started this process says of its rank, the job's size, and the run.
//!
//! Sheaf's own variables come first. A launcher's variables are inherited by whatever is launched
//! inside it, so MPI's launchers come before Cray's, and those before the batch systems.

use std::fs::{self, File};
use std::io::Read;

use sheaf_core::{Rank, SheafError, Status};
use sheaf_net::os::{environment, parse_variable};

/// One launcher's variables.
struct Variables {
    launcher: &'static str,
    /// The first that is set gives the rank, and shows that this launcher is in use.
    rank: &'static [&'static str],
    /// The first that is set gives the size.
    size: &'static [&'static str],
    /// Those that are set name the run together.
    run: &'static [&'static str],
}

const LAUNCHERS: [Variables; 7] = [
    Variables {
        launcher: "Open MPI",
        rank: &["OMPI_COMM_WORLD_RANK"],
        size: &["OMPI_COMM_WORLD_SIZE"],
        run: &[
            "PMIX_NAMESPACE",
            "OMPI_MCA_ess_base_jobid",
            "OMPI_MCA_orte_precondition_transports",
        ],
    },
    Variables {
        launcher: "PMI",
        rank: &["PMI_RANK"],
        size: &["PMI_SIZE"],
        run: &["PMI_JOBID", "SLURM_JOB_ID", "SLURM_STEP_ID", "PALS_APID", "ALPS_APP_ID"],
    },
    Variables { launcher: PALS, rank: &["PALS_RANKID"], size: &["PMI_SIZE"], run: &["PALS_APID"] },
    // Cray's PMI may fork a node's ranks from one process. Slurm on a Cray XC imitates aprun.
    Variables {
        launcher: "aprun",
        rank: &["PMI_FORK_RANK", "ALPS_APP_PE"],
        size: &["PMI_SIZE", "SLURM_NTASKS"],
        run: &["ALPS_APP_ID"],
    },
    Variables {
        launcher: "Slurm",
        rank: &["SLURM_PROCID"],
        size: &["SLURM_NTASKS"],
        run: &["SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_RESTART_COUNT"],
    },
    // Torque numbers its tasks, and PBS Professional only its nodes.
    Variables {
        launcher: "Torque",
        rank: &["PBS_VNODENUM"],
        size: &["PBS_NP"],
        run: &["PBS_JOBID"],
    },
    Variables { launcher: "PBS", rank: &["PBS_NODENUM"], size: &[], run: &["PBS_JOBID"] },
];
const PALS: &str = "PALS";

/// The launcher of this process, which may be none.
pub struct Launcher<'a> {
    variable: &'a dyn Fn(&str) -> Option<String>,
    known: Option<&'static Variables>,
}

impl<'a> Launcher<'a> {
    pub fn detect(variable: &'a dyn Fn(&str) -> Option<String>) -> Self {
        let is_in_use = |it: &&Variables| it.rank.iter().any(|name| variable(name).is_some());
        Self { variable, known: LAUNCHERS.iter().find(is_in_use) }
    }

    pub fn rank(&self) -> Result<Rank, SheafError> {
        let rank = self.number("SHEAF_RANK", self.known.map_or(&[], |it| it.rank))?;
        rank.map(Rank).ok_or_else(|| self.missing("SHEAF_RANK"))
    }

    pub fn size(&self) -> Result<u32, SheafError> {
        let size = self.number("SHEAF_SIZE", self.known.map_or(&[], |it| it.size))?;
        let is_pals = self.known.is_some_and(|it| it.launcher == PALS);
        let from_file = || pals_size(&(self.variable)("PALS_APINFO").filter(|_| is_pals)?);
        size.or_else(from_file).ok_or_else(|| self.missing("SHEAF_SIZE"))
    }

    /// A name that the ranks of this launch share.
    pub fn run(&self) -> Option<String> {
        (self.variable)("SHEAF_JOB").or_else(|| self.launch())
    }

    /// The launcher's own name for it, which unlike `SHEAF_JOB` differs from launch to launch.
    pub fn launch(&self) -> Option<String> {
        let variable = self.variable;
        let proxy = variable("PMI_RANK").and_then(|_| hydra_control_port());
        let names = self.known?.run.iter().filter_map(|name| variable(name));
        let names: Vec<_> = proxy.into_iter().chain(names).collect();
        (!names.is_empty()).then(|| names.join("."))
    }

    /// The failure for when neither the variable `ours` nor the launcher says.
    pub fn missing(&self, ours: &str) -> SheafError {
        Status::Invalid.because(match self.known {
            Some(Variables { launcher, .. }) => {
                format!("{ours} is not set, and {launcher} does not say; set it for all ranks")
            }
            None => format!("{ours} is not set; start ranks with sheaf run, srun or mpiexec"),
        })
    }

    fn number(&self, ours: &str, theirs: &[&str]) -> Result<Option<u32>, SheafError> {
        let mut names = [ours].into_iter().chain(theirs.iter().copied());
        names.find_map(|name| parse_variable(self.variable, name).transpose()).transpose()
    }
}

/// A name that the processes of this launch share, if they have one. Two launches that have the
/// same `SHEAF_JOB` still differ in it, if their launcher names them.
pub fn launch_name() -> Option<String> {
    let launchers = |name: &str| environment(name).filter(|_| name != "SHEAF_JOB");
    let names = [Launcher::detect(&launchers).run(), environment("SHEAF_JOB")];
    names.into_iter().flatten().reduce(|theirs, ours| format!("{theirs}/{ours}"))
}

/// This process's rank in its launch, if the environment says.
pub fn launch_rank() -> Option<Rank> {
    Launcher::detect(&environment).rank().ok()
}

/// PALS may put the size in no variable. It is in the header of a file that it leaves on each node,
/// a C structure that starts alike in versions 1 to 5.
fn pals_size(apinfo: &str) -> Option<u32> {
    const SIZE_AT: usize = 80;
    let mut header = [0; SIZE_AT + 4];
    File::open(apinfo).ok()?.read_exact(&mut header).ok()?;
    let number = |at: usize| Some(u32::from_ne_bytes(*header[at..].first_chunk()?));
    number(SIZE_AT).filter(|_| matches!(number(0), Some(1..=5)))
}

/// MPICH's launcher gives its ranks no name for the run. But on every node their ancestor is a
/// proxy, whose command line has the launcher's own address.
fn hydra_control_port() -> Option<String> {
    let parent = |pid: &u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    };
    std::iter::successors(parent(&std::process::id()), parent).find_map(|pid| {
        let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
        command.split('\0').skip_while(|word| *word != "--control-port").nth(1).map(str::to_owned)
    })
}
