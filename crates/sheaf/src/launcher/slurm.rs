//! Slurm's steps. Each run of `srun` is one.

use std::fs::File;

use sheaf_core::{SheafError, Status};

use super::JobLauncher;
use super::known::{Kind, Launcher, SLURM};

impl JobLauncher<'_> {
    /// Whether it is Slurm, or its variables were set by one of Slurm's plugins for MPI.
    pub(super) fn is_slurms_own(&self, launcher: &Launcher) -> bool {
        match launcher.kind {
            Kind::Slurm => true,
            Kind::OpenMpi | Kind::Pmix if self.has_slurms_pmix() => true,
            _ if self.starts_own_ranks(launcher) => false,
            _ => self.has_numbered(&SLURM) && self.agree(&SLURM, launcher),
        }
    }

    pub(super) fn has_slurms_pmix(&self) -> bool {
        (self.variable)("PMIX_NAMESPACE").is_some_and(|name| name.starts_with("slurm."))
    }

    /// Whether `srun` has started this process, with no other launcher between.
    pub(super) fn is_task_of_srun(&self) -> bool {
        // Flux speaks PMI, and may by chance give this process the numbers of its task.
        let is_believed = self.known.is_some_and(|it| self.is_slurms_own(it));
        self.has_numbered(&SLURM) && is_believed && !self.is_set("FLUX_TASK_RANK")
    }

    /// The job and the step that this process is in, as Slurm writes them.
    pub(super) fn step(&self) -> Option<String> {
        self.has_numbered(&SLURM).then_some(())?;
        let (job, step) = ((self.variable)("SLURM_JOB_ID")?, (self.variable)("SLURM_STEP_ID")?);
        Some(format!("{job}.{step}"))
    }

    /// The step in which all of the job's ranks must be that are in any. Open MPI starts those of its own
    /// node in none. Ranks in two steps have each run `srun`, and only inherited their numbers.
    pub fn common_step(&self) -> Option<String> {
        let known = self.known?;
        let may_span_steps = self.is_set("SHEAF_RANK")
            || self.is_set("SHEAF_SIZE")
            || known.kind == Kind::Torch
            || self.ignores_step(known)
            // There Open MPI's own node is in the shell's step.
            || self.is_set("SLURM_PTY_PORT");
        self.step().filter(|_| !may_span_steps)
    }

    /// Hydra may start its proxies in several steps, and SHEAF_JOB must still bring their ranks together.
    pub(super) fn ignores_step(&self, known: &Launcher) -> bool {
        self.is_set("SHEAF_JOB") && known.kind == Kind::Pmi && self.starts_own_ranks(known)
    }

    /// Whether it is in the first task of `srun --pty`, or of a step that was started from there.
    pub(super) fn may_be_in_shell_of_step(&self) -> bool {
        self.is_set("SLURM_PTY_PORT") && SLURM.place(self.variable).0 == Some(0)
    }

    /// Fails for a program that is typed into `srun -n 4 --pty bash`. The other three shells have no
    /// input, and have ended. It is no job of one, since a script in place of the shell starts all four.
    pub(super) fn require_no_shell_of_step(&self, size: u32) -> Result<(), SheafError> {
        let is_task_itself =
            (self.variable)("SLURM_TASK_PID") == Some(std::process::id().to_string());
        let is_typed = size > 1
            && self.may_be_in_shell_of_step()
            && self.is_task_of_srun()
            && !is_task_itself
            // The tasks of a step that was started from that shell have no terminal.
            && File::open("/dev/tty").is_ok();
        if !is_typed {
            return Ok(());
        }
        Err(Status::Invalid.because(format!(
            "this program runs in the shell of `srun --pty`, which has {size} tasks. Set \
             SHEAF_SIZE=1 for a job of one, or start its ranks with `srun --overlap`. If every task \
             does run it, set SHEAF_SIZE={size}"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::with;

    const STEP: &str = "SLURM_JOB_ID=7 SLURM_STEP_ID=3 SLURM_PROCID=1 SLURM_STEP_NUM_TASKS=2";
    const OPEN_MPI: &str = "OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_SIZE=2 PMIX_NAMESPACE=9";

    #[test]
    fn a_rank_of_another_launcher_is_no_task_of_srun_even_with_the_same_numbers() {
        let is_task = |more| with(&format!("{STEP} {more}"), |it| it.is_task_of_srun());
        let pmi = "PMI_FD=4 PMI_RANK=1 PMI_SIZE=2";
        for plugin in ["", pmi, "PMIX_NAMESPACE=slurm.pmix.7.3 PMIX_RANK=1", "PALS_RANKID=1"] {
            assert!(is_task(plugin), "{plugin}");
        }
        let (hydra, flux) = (format!("{pmi} MPI_LOCALNRANKS=1"), format!("{pmi} FLUX_TASK_RANK=1"));
        for launcher in [OPEN_MPI, &hydra, &flux] {
            assert!(!is_task(launcher), "{launcher}");
        }
    }

    #[test]
    fn only_ranks_that_may_span_steps_have_none_in_common() {
        let step = |more| with(&format!("{STEP} {OPEN_MPI} {more}"), |it| it.common_step());
        assert_eq!([step(""), step("SHEAF_JOB=j")], [Some("7.3".into()), Some("7.3".into())]);
        assert_eq!([step("SHEAF_RANK=1"), step("SLURM_PTY_PORT=9")], [None, None]);
    }
}
