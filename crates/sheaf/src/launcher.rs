//! What the program that started this process says of its rank, the job's size, and the run.
//!
//! Sheaf's own variables come first. Three rules keep a restart from going wrong in silence:
//!
//! - Of launchers within each other, a [fixed order](precedence) says which counts, or the join is refused.
//! - Processes that a launcher has numbered never each become a job of one.
//! - Two launches never have one name, whatever `SHEAF_JOB` is. One that nothing names is refused.

mod ancestors;
mod known;
mod precedence;
mod slurm;
mod srun_program;
mod torch;
mod unnamed;

use std::fs::File;
use std::io::Read;

use sheaf_core::{Rank, SheafError, Status};
use sheaf_net::os::variables::{self, Lookup};

use self::known::{Kind, Launcher};
pub use self::precedence::note_of_outer_launchers;
pub use self::srun_program::SrunProgram;

/// The launcher of this process, which may be none.
pub struct JobLauncher<'a> {
    variable: Lookup<'a>,
    known: Option<&'static Launcher>,
}

impl<'a> JobLauncher<'a> {
    pub fn detect(variable: Lookup<'a>) -> Self {
        let undecided = Self { variable, known: None };
        Self { known: undecided.choose(), ..undecided }
    }

    /// Whether this process was started by itself.
    pub fn is_absent(&self) -> bool {
        self.known.is_none()
            && !["SHEAF_JOB", "SHEAF_RANK", "SHEAF_SIZE"].iter().any(|name| self.is_set(name))
    }

    /// Whether the launcher's task is a script or a program that has started this process.
    pub fn is_child_of_a_task(&self) -> bool {
        let mut names = self.known.iter().flat_map(|it| it.rank).chain(&["SHEAF_RANK"]);
        let setting = names.find_map(|name| Some(format!("{name}={}", (self.variable)(name)?)));
        setting.is_some_and(|setting| ancestors::is_inherited(&setting))
    }

    pub fn rank(&self) -> Result<Rank, SheafError> {
        let theirs = self.known.map_or(&[][..], |it| it.rank);
        let rank = first_number(self.variable, &[&["SHEAF_RANK"], theirs].concat())?;
        self.require_one_numbering()?;
        self.require_own_rank()?;
        rank.map(Rank).ok_or_else(|| self.missing("SHEAF_RANK"))
    }

    /// Fails if all the processes of a launch have inherited one `SHEAF_RANK`, which may say that each is alone.
    fn require_own_rank(&self) -> Result<(), SheafError> {
        let Some(launcher) = self.known.filter(|_| self.is_numbered_by_hand()) else {
            return Ok(());
        };
        let setting = format!("SHEAF_RANK={}", (self.variable)("SHEAF_RANK").unwrap_or_default());
        let has_several = launcher.place(self.variable).1.is_some_and(|size| size > 1);
        let is_later = |name: &&str| self.is_set(name) && ancestors::predates(&setting, name);
        if has_several && self.has_numbered(launcher) && launcher.rank.iter().any(is_later) {
            return Err(Status::Invalid.because(format!(
                "this process has inherited SHEAF_RANK, and has since been numbered by {}. Unset \
                 SHEAF_RANK and SHEAF_SIZE, or give each process its own",
                launcher.name
            )));
        }
        Ok(())
    }

    pub fn size(&self) -> Result<u32, SheafError> {
        let ours = variables::parsed(self.variable, "SHEAF_SIZE")?;
        let size = match self.known.filter(|it| ours.is_none() || it.kind == Kind::SheafRun) {
            None => ours,
            // A script is told the size of its allocation, and has not been started that often.
            Some(it) if it.is_batch_script(self.variable) && !self.is_set("SHEAF_RANK") => Some(1),
            Some(it) => {
                let size = it.size(self.variable)?;
                if size == Some(1) {
                    self.require_alone(it)?;
                }
                if !self.is_set("SHEAF_RANK") {
                    self.require_no_shell_of_step(size.unwrap_or(1))?;
                }
                size
            }
        };
        size.ok_or_else(|| self.missing("SHEAF_SIZE"))
    }

    /// The name that all the `size` ranks of the job share.
    pub fn job(&self, size: u32) -> Option<String> {
        let is_whole_job = |it: &Launcher| {
            let gives_rank = it.kind == Kind::SheafRun || !self.is_set("SHEAF_RANK");
            gives_rank && it.size(self.variable).ok().flatten().is_none_or(|own| own == size)
        };
        // The shares of a job come from several launches, and have only SHEAF_JOB in common.
        let of_shares = self.given_name().filter(|_| !self.known.is_some_and(is_whole_job));
        of_shares.or_else(|| self.run())
    }

    /// A name that the processes of this launch share, and those of no other.
    pub fn run(&self) -> Option<String> {
        joined(self.given_name().into_iter().chain(self.launch()), "@")
    }

    fn given_name(&self) -> Option<String> {
        variables::text(self.variable, "SHEAF_JOB")
    }

    /// The launcher's own name for the launch.
    fn launch(&self) -> Option<String> {
        let known = self.known?;
        if known.kind == Kind::Torch {
            return joined(torch::launch(self.variable, known).into_iter(), ".");
        }
        let proxy = known.speaks_pmi().then(ancestors::hydra_control_port).flatten();
        let ignores_step = self.ignores_step(known);
        let names = known.run.iter().filter(|name| !(ignores_step && **name == "SLURM_STEP_ID"));
        let values = names.filter_map(|name| (self.variable)(name));
        joined(proxy.into_iter().chain(values).chain(self.given_launch()), ".")
    }

    /// The error for a value that neither Sheaf's variable `ours` nor the launcher gives.
    pub fn missing(&self, ours: &str) -> SheafError {
        Status::Invalid.because(match self.known {
            Some(Launcher { name, .. }) => {
                format!("{ours} is not set, and {name} does not say; set it for all ranks")
            }
            None => format!("{ours} is not set; start ranks with sheaf run, srun or mpiexec"),
        })
    }

    fn is_set(&self, name: &str) -> bool {
        (self.variable)(name).is_some()
    }
}

fn joined(names: impl Iterator<Item = String>, separator: &str) -> Option<String> {
    Some(Vec::from_iter(names).join(separator)).filter(|joined| !joined.is_empty())
}

/// The number in the first of the variables that is set.
fn first_number(variable: Lookup, names: &[&str]) -> Result<Option<u32>, SheafError> {
    names.iter().find_map(|name| variables::parsed(variable, name).transpose()).transpose()
}

impl Launcher {
    fn is_in_use(&self, variable: Lookup) -> bool {
        let has_any = |names: &[&str]| names.iter().any(|name| variable(name).is_some());
        match self.kind {
            Kind::SheafRun => has_any(self.rank) && has_any(self.run),
            // Many scripts have a RANK of their own.
            Kind::Torch => has_any(self.size),
            Kind::PmiWithoutNumbers => has_any(&["PMI_FD", "PMI_PORT"]),
            _ => has_any(self.rank),
        }
    }

    fn speaks_pmi(&self) -> bool {
        matches!(self.kind, Kind::Pmi | Kind::PmiWithoutNumbers)
    }

    fn size(&self, variable: Lookup) -> Result<Option<u32>, SheafError> {
        let from_file = || pals_size(&variable("PALS_APINFO").filter(|_| self.kind == Kind::Pals)?);
        Ok(first_number(variable, self.size)?.or_else(from_file))
    }

    /// The rank and the size that it gives, as far as they make sense.
    fn place(&self, variable: Lookup) -> (Option<u32>, Option<u32>) {
        (first_number(variable, self.rank).ok().flatten(), self.size(variable).ok().flatten())
    }

    /// Whether it has started only a job's script or shell, which it also calls task zero.
    fn is_batch_script(&self, variable: Lookup) -> bool {
        /// Slurm gives numbers from here on to the script, and to the shell of `salloc`.
        const SPECIAL_STEPS: u32 = 0xffff_fff0;
        let number = |names| first_number(variable, names).ok().flatten();
        let (Some(0), size) = self.place(variable) else { return false };
        match self.kind {
            Kind::Slurm => match number(&["SLURM_STEP_ID", "SLURM_STEPID"]) {
                Some(step) => step >= SPECIAL_STEPS,
                // A container may be handed only the rank and the size of a step.
                None => {
                    size.is_none_or(|size| size == 1) || variable("SLURM_JOB_NODELIST").is_some()
                }
            },
            Kind::Pbs => number(&["PBS_TASKNUM"]) == Some(1),
            _ => false,
        }
    }

    /// Whether it may have started several processes, although `believed` has started one.
    fn may_have_several(&self, believed: &Self, variable: Lookup) -> bool {
        if !self.is_in_use(variable) || self.is_batch_script(variable) {
            return false;
        }
        let is_batch_system = |it: &Self| matches!(it.kind, Kind::Slurm | Kind::Pbs);
        let is_slurms_own = self.kind == Kind::Pmix
            && variable("PMIX_NAMESPACE").is_some_and(|name| name.starts_with("slurm."));
        match self.place(variable) {
            (Some(1..), _) | (_, Some(2..)) => true,
            // Rank zero cannot tell. But MPI's launchers speak PMIx themselves, and give its size.
            (_, None) => is_batch_system(believed) && !is_batch_system(self) && !is_slurms_own,
            _ => false,
        }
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

#[cfg(test)]
pub mod tests {

    use super::*;

    pub fn with<T>(variables: &str, ask: impl FnOnce(JobLauncher<'_>) -> T) -> T {
        let pairs: Vec<_> = variables.split(' ').filter_map(|pair| pair.split_once('=')).collect();
        let variable = |name: &str| pairs.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
        ask(JobLauncher::detect(&variable))
    }

    /// What `sheaf run` sets, if it has these variables.
    pub fn note_of(variables: &str) -> String {
        let (name, value) = with(variables, |it| note_of_outer_launchers(it.variable));
        format!("{name}={value}")
    }

    #[test]
    fn a_requeued_job_is_another_launch_whatever_the_user_calls_it() {
        let first = "SHEAF_JOB=mine SLURM_PROCID=0 SLURM_JOB_ID=77 SLURM_STEP_ID=0";
        let names =
            |variables: &str| with(variables, |it| [it.run(), it.launch()].map(Option::unwrap));
        assert_eq!(names(first), ["mine@77.0", "77.0"]);
        assert_eq!(names(&format!("{first} SLURM_RESTART_COUNT=1")), ["mine@77.0.1", "77.0.1"]);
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
            std::fs::write(&file, header).unwrap();
            with(&format!("{launcher}=0 PALS_APINFO={}", file.path().display()), |it| {
                it.size().ok()
            })
        };
        assert_eq!(size(5, "PALS_RANKID"), Some(96));
        assert_eq!(size(6, "PALS_RANKID"), None);
        assert_eq!(size(5, "PMI_RANK"), None, "the file may be that of an outer launch");
    }
}
