//! What the program that started this process says of its rank, the job's size, and the run.
//!
//! Sheaf's own variables come first. A launcher's variables are inherited by whatever is launched
//! inside it, so MPI's launchers come before Cray's, and those before the batch systems.

use std::fs::{self, File};
use std::io::Read;

use sheaf_core::{Rank, SheafError, Status};
use sheaf_net::os::variables;

/// One launcher's variables.
struct Variables {
    launcher: &'static str,
    /// The first that is set gives the rank, and shows that this launcher is in use.
    rank: &'static [&'static str],
    /// The first that is set gives the size.
    size: &'static [&'static str],
    /// The values of those that are set, joined, are the name of the run.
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
pub struct JobLauncher<'a> {
    variable: &'a dyn Fn(&str) -> Option<String>,
    known: Option<&'static Variables>,
}

impl<'a> JobLauncher<'a> {
    pub fn detect(variable: &'a dyn Fn(&str) -> Option<String>) -> Self {
        let is_in_use = |it: &&Variables| it.rank.iter().any(|name| variable(name).is_some());
        Self { variable, known: LAUNCHERS.iter().find(is_in_use) }
    }

    /// Whether this process was started by itself. Any sign of a launcher rules that out, even of one
    /// that is not understood: its processes must not each take themselves for the whole job.
    pub fn is_absent(&self) -> bool {
        const SIGNS: [&str; 7] = [
            "SHEAF_JOB",
            "SHEAF_RANK",
            "SHEAF_SIZE",
            "PMIX_RANK",
            "PMI_FD",
            "PMI_PORT",
            "WORLD_SIZE",
        ];
        self.known.is_none() && SIGNS.iter().all(|name| (self.variable)(name).is_none())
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

    /// The launcher's own name for the launch, which unlike `SHEAF_JOB` differs from launch to
    /// launch.
    fn launch(&self) -> Option<String> {
        let variable = self.variable;
        let proxy = variable("PMI_RANK").and_then(|_| hydra_control_port());
        let names = self.known?.run.iter().filter_map(|name| variable(name));
        let names: Vec<_> = proxy.into_iter().chain(names).collect();
        (!names.is_empty()).then(|| names.join("."))
    }

    /// The error for a value that neither Sheaf's variable `ours` nor the launcher gives.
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
        names.find_map(|name| variables::parsed(self.variable, name).transpose()).transpose()
    }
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

#[cfg(test)]
mod tests {

    use super::*;

    fn with<T>(variables: &str, ask: impl FnOnce(JobLauncher<'_>) -> T) -> T {
        let pairs: Vec<_> = variables.split(' ').filter_map(|pair| pair.split_once('=')).collect();
        let variable = |name: &str| pairs.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
        ask(JobLauncher::detect(&variable))
    }

    #[test]
    fn a_requeued_job_is_another_launch_whatever_the_user_calls_it() {
        let first = "SHEAF_JOB=mine SLURM_PROCID=0 SLURM_JOB_ID=77 SLURM_STEP_ID=0";
        let names =
            |variables: &str| with(variables, |it| [it.run(), it.launch()].map(Option::unwrap));
        assert_eq!(names(first), ["mine", "77.0"]);
        assert_eq!(names(&format!("{first} SLURM_RESTART_COUNT=1")), ["mine", "77.0.1"]);
        assert_eq!(with("SLURM_JOB_ID=77", |it| it.launch()), None, "an allocation is no launch");
    }

    #[test]
    fn an_error_names_the_variable_and_says_what_to_do() {
        let error = |variables| with(variables, |it| it.rank().and(it.size()).unwrap_err().message);
        assert!(error("").starts_with("SHEAF_RANK is not set; start ranks with"));
        assert!(error("PBS_NODENUM=1").starts_with("SHEAF_SIZE is not set, and PBS does not say"));
        assert!(error("SLURM_PROCID=one").contains("SLURM_PROCID"));
    }

    #[test]
    fn under_pals_the_size_comes_from_a_file_of_a_known_version() {
        let size = |version: u32, launcher: &str| {
            let mut header = [0; 100];
            header[..4].copy_from_slice(&version.to_ne_bytes());
            header[80..84].copy_from_slice(&96u32.to_ne_bytes());
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, header).unwrap();
            with(&format!("{launcher}=0 PALS_APINFO={}", file.path().display()), |it| {
                it.size().ok()
            })
        };
        assert_eq!(size(5, "PALS_RANKID"), Some(96));
        assert_eq!(size(6, "PALS_RANKID"), None);
        assert_eq!(size(5, "PMI_RANK"), None, "the file may be that of an outer launch");
    }
}
