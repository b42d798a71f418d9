//! Launchers within launchers.
//!
//! A process inherits the variables of them all. The fewer of its ancestors have a launcher's, the
//! further in that launcher is.

use sheaf_core::{SheafError, Status};

use super::JobLauncher;
use super::ancestors::Start;
use super::known::{Kind, LAUNCHERS, Launcher, SHEAF_RUN};

const ADVICE: &str =
    "Give each process its own SHEAF_RANK, with SHEAF_SIZE and SHEAF_JOB, or use sheaf_join_comm";

impl JobLauncher<'_> {
    pub(super) fn innermost(&self) -> Option<&'static Launcher> {
        let in_use = LAUNCHERS.iter().filter(|it| it.is_in_use(self.variable));
        // Any other launcher was started by the batch script.
        let usual = in_use.min_by_key(|it| it.is_batch_script(self.variable))?;
        let launched = self.within(usual).filter(|it| self.has_launched(it));
        let found = launched.min_by_key(|it| self.generations(it)).unwrap_or(usual);
        Some(self.srun_within(found).unwrap_or(found))
    }

    /// The tasks of `srun` are children of a daemon, so no ancestor is from before it. A launcher
    /// that would be an ancestor, and whose rank the task had from its start, is outside.
    fn srun_within(&self, outer: &Launcher) -> Option<&'static Launcher> {
        let slurm = LAUNCHERS.iter().find(|it| it.kind == Kind::Slurm)?;
        (self.is_parent_of_its_ranks(outer) && self.has_numbered(slurm)).then_some(())?;
        let below_daemon = self.lineage.all().position(|start| start.is_slurms_daemon())?;
        (self.generations(outer) >= below_daemon).then_some(slurm)
    }

    /// Slurm, if no ancestor shows that its step is outside `believed`, and the step does not look so.
    fn srun_beside(&self, believed: &Launcher) -> Option<&'static Launcher> {
        let slurm = LAUNCHERS.iter().find(|it| it.kind == Kind::Slurm)?;
        (self.is_parent_of_its_ranks(believed) && self.has_numbered(slurm)).then_some(())?;
        let place = slurm.place(self.variable);
        let tasks = place.1.filter(|tasks| *tasks > 1)?;
        // `srun` always sets this. Without it, a script has handed on only some numbers.
        let nodes: u32 = (self.variable)("SLURM_STEP_NUM_NODES")?.parse().ok()?;
        // MPI's launchers start their daemons in such a step.
        let has_one_task_a_node = believed.kind != Kind::SheafRun && nodes == tasks;
        // A script may repeat the numbers of `srun` in the variables of Open MPI.
        let is_repeated = believed.kind == Kind::OpenMpi
            && believed.place(self.variable) == place
            && (self.variable)("PMIX_NAMESPACE").is_some_and(|name| name.starts_with("slurm."));
        let is_outer = self.generations(slurm) > self.generations(believed)
            || self.lineage.has_launcher_below_slurm();
        (!(is_outer || has_one_task_a_node || is_repeated)).then_some(slurm)
    }

    fn has_numbered(&self, launcher: &Launcher) -> bool {
        launcher.is_in_use(self.variable)
            && !launcher.is_batch_script(self.variable)
            && !(launcher.kind == Kind::Pmix && self.has_singletons_variables())
    }

    /// Open MPI sets those of PMIx in a program that it has not launched, whose children inherit them.
    fn has_singletons_variables(&self) -> bool {
        let values = ["OMPI_MCA_ess", "PMIX_NAMESPACE"].map(self.variable);
        values.iter().flatten().any(|value| value.starts_with("singleton"))
    }

    /// Whether it starts its ranks as its descendants. None of these sets another's variables.
    fn is_parent_of_its_ranks(&self, launcher: &Launcher) -> bool {
        match launcher.kind {
            Kind::SheafRun | Kind::OpenMpi | Kind::Torch => self.has_launched(launcher),
            // Only MPICH's own launcher sets this. `srun` speaks PMI too.
            Kind::Pmi => self.is_set("MPI_LOCALNRANKS"),
            _ => false,
        }
    }

    fn is_numbered_by_hand(&self) -> bool {
        self.is_set("SHEAF_RANK") && !SHEAF_RUN.is_in_use(self.variable)
    }

    /// Fails if another launcher has run too, and no ancestor shows that it is the outer.
    pub fn require_known_order(&self) -> Result<(), SheafError> {
        let Some(believed) = self.known.filter(|_| !self.is_numbered_by_hand()) else {
            return Ok(());
        };
        let may_be_inner = |other: &&Launcher| {
            other.kind != believed.kind
                && self.has_numbered(other)
                && self.is_parent_of_its_ranks(other)
                // A batch system's launcher may imitate those of MPI.
                && (self.is_parent_of_its_ranks(believed) || other.kind == Kind::Torch)
                && self.generations(other) <= self.generations(believed)
        };
        let other = LAUNCHERS.iter().find(may_be_inner).or_else(|| self.srun_beside(believed));
        let Some(other) = other else { return Ok(()) };
        Err(Status::Invalid.because(format!(
            "both {} and {} have numbered this process, and its ancestors do not show which was \
             last. {ADVICE}",
            believed.name, other.name
        )))
    }

    /// Fails if the process has inherited its rank through something that numbered it anew. Others
    /// then have the same rank, and the first to come would join those of another launch.
    pub(super) fn require_no_later_numbering(&self) -> Result<(), SheafError> {
        let is_by_hand = self.is_numbered_by_hand();
        let Some(believed) = is_by_hand.then_some(&SHEAF_RUN).or(self.known) else { return Ok(()) };
        let (rank, size) = believed.place(self.variable);
        let contradicts = |later: &&Launcher| match later.place(self.variable) {
            (None, _) => false,
            // A job may consist of launches of one process each.
            (_, Some(1)) | (Some(0), None) if is_by_hand => false,
            _ if self.has_launched(later) => true,
            (its_rank, its_size) => {
                its_rank != rank || its_size.zip(size).is_some_and(|(its, own)| its != own)
            }
        };
        let Some(later) = self.within(believed).find(contradicts) else { return Ok(()) };
        Err(Status::Invalid.because(format!(
            "this process has inherited {}, and has since been numbered by {}. {ADVICE}",
            believed.rank.join(" or "),
            later.rank.join(" or "),
        )))
    }

    /// The launchers whose variables were set after those of `outer`, and not by this process itself.
    fn within(&self, outer: &Launcher) -> impl Iterator<Item = &'static Launcher> {
        LAUNCHERS.iter().filter(move |it| {
            it.rank != outer.rank
                && self.has_numbered(it)
                && (1..self.generations(outer)).contains(&self.generations(it))
        })
    }

    /// How many processes, from this one up, were started with its present rank in its present launch.
    fn generations(&self, launcher: &Launcher) -> usize {
        // PMI borrows the names that other launchers give to their launches.
        let launch = if launcher.speaks_pmi() { launcher.size } else { launcher.run };
        let is_in_launch = |(index, start): &(usize, Start)| {
            let is_proxy = *index > 0 && start.hydra_control_port().is_some();
            let mut names = launcher.rank.iter().chain(launch);
            names.all(|name| start.variable(name) == (self.variable)(name))
                && !(is_proxy && launcher.speaks_pmi())
        };
        self.lineage.readable().enumerate().take_while(is_in_launch).count()
    }

    /// Whether it has run. A script that only exports its numbers, for a library, names no launch.
    fn has_launched(&self, launcher: &Launcher) -> bool {
        let signs: &[&str] = match launcher.kind {
            Kind::Torch => &["TORCHELASTIC_RUN_ID"],
            _ if launcher.speaks_pmi() => &["PMI_FD", "PMI_PORT", "PMI_JOBID"],
            _ => launcher.run,
        };
        signs.iter().any(|name| (self.variable)(name).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::super::Lineage;
    use super::*;

    const SHEAF: &str = "SHEAF_LAUNCH=x SHEAF_JOB=j SHEAF_RANK=0 SHEAF_SIZE=2";
    const OPEN_MPI: &str = "OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_SIZE=3 PMIX_NAMESPACE=9";
    const SRUN: &str = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=2 SLURM_NTASKS=4";
    const PMI: &str = "PMI_FD=5 PMI_JOBID=p PMI_RANK=3 PMI_SIZE=5";
    const TORCHRUN: &str = "TORCHELASTIC_RUN_ID=t MASTER_ADDR=h MASTER_PORT=1 RANK=4 WORLD_SIZE=6";

    /// The rank, size and job of a process. Each of `steps` starts a child with more variables.
    fn launched(steps: &[&str]) -> Result<(u32, u32, String), Status> {
        let start = |count: usize| {
            let pairs = steps[..count].iter().rev().flat_map(|step| step.split(' '));
            Start { environment: pairs.map(str::to_owned).collect(), arguments: Vec::new() }
        };
        let variable = |name: &str| start(steps.len()).variable(name);
        let ancestor = |generation| steps.len().checked_sub(generation).map(start);
        let launcher = JobLauncher::with_lineage(&variable, Lineage(&ancestor));
        let rank = launcher.rank().map_err(|error| error.status)?;
        let size = launcher.size().map_err(|error| error.status)?;
        Ok((rank.0, size, launcher.job(size).unwrap()))
    }

    #[test]
    fn the_inner_of_any_two_launchers_numbers_and_names() {
        let all = [(SHEAF, "x"), (OPEN_MPI, "9"), (SRUN, "7.0"), (PMI, "p"), (TORCHRUN, "t.h.1")];
        for (outer, _) in all {
            for (index, (inner, name)) in (0..).zip(all) {
                let (rank, size, job) = launched(&["A=1", outer, "B=1", inner, "C=1"]).unwrap();
                assert_eq!((rank, size), (index, index + 2), "{inner} within {outer}");
                assert!(job.contains(name), "{job}: {inner} within {outer}");
            }
        }
    }

    #[test]
    fn two_launchers_in_an_unknown_order_are_refused() {
        for pair in [[SHEAF, OPEN_MPI], [OPEN_MPI, TORCHRUN], [SRUN, TORCHRUN]] {
            assert_eq!(launched(&[&pair.join(" ")]), Err(Status::Invalid), "{pair:?}");
        }
        assert_eq!(launched(&[&[SRUN, OPEN_MPI].join(" ")]), launched(&[OPEN_MPI]));
    }

    #[test]
    fn a_step_in_an_unknown_order_passes_only_for_that_of_mpis_daemons() {
        let with_step = |launcher, step| launched(&[&[SRUN, step, launcher].join(" ")]);
        for launcher in [SHEAF, OPEN_MPI, &format!("{PMI} MPI_LOCALNRANKS=2")] {
            for step in ["SLURM_STEP_NUM_NODES=1", "SLURM_STEP_NUM_NODES=2"] {
                assert_eq!(launched(&[&[SRUN, step, launcher].join(" ")]), Err(Status::Invalid));
            }
        }
        assert_eq!(with_step(SHEAF, "SLURM_STEP_NUM_NODES=4"), Err(Status::Invalid));
        assert_eq!(with_step(OPEN_MPI, "SLURM_STEP_NUM_NODES=4"), launched(&[OPEN_MPI]));
        assert_eq!(
            with_step(OPEN_MPI, "SLURM_STEP_NUM_TASKS=1 SLURM_STEP_NUM_NODES=1"),
            launched(&[OPEN_MPI])
        );
        let repeated =
            "OMPI_COMM_WORLD_RANK=2 OMPI_COMM_WORLD_SIZE=4 PMIX_NAMESPACE=slurm.pmix.7.0";
        assert_eq!(with_step(repeated, "SLURM_STEP_NUM_NODES=1"), launched(&[repeated]));
    }

    #[test]
    fn a_script_may_repeat_its_launchers_numbers_but_not_change_them() {
        assert_eq!(launched(&[SRUN, "RANK=2 WORLD_SIZE=4 MASTER_PORT=1"]), launched(&[SRUN]));
        assert_eq!(launched(&[OPEN_MPI, "PMI_RANK=1"]), launched(&[OPEN_MPI]));
        for other in ["RANK=0 WORLD_SIZE=4", "RANK=2 WORLD_SIZE=8", "RANK=0 WORLD_SIZE=1"] {
            assert_eq!(launched(&[SRUN, other]), Err(Status::Invalid), "{other}");
        }
    }

    #[test]
    fn a_rank_that_is_given_by_hand_is_for_one_process() {
        let by_hand = "SHEAF_JOB=j SHEAF_RANK=1 SHEAF_SIZE=3";
        let one_task = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=0 SLURM_NTASKS=1";
        assert_eq!(launched(&[OPEN_MPI, by_hand]), Ok((1, 3, "j".into())));
        assert_eq!(launched(&[by_hand, one_task]), Ok((1, 3, "j".into())));
        assert_eq!(launched(&[by_hand, OPEN_MPI]), Err(Status::Invalid));
    }

    #[test]
    fn whatever_tells_launches_of_torchrun_apart_is_in_the_name() {
        let job = |more| launched(&["SHEAF_JOB=j", TORCHRUN, "MASTER_ADDR=127.0.0.1", more]);
        for other in ["TORCHELASTIC_RUN_ID=u", "MASTER_ADDR=i", "MASTER_PORT=2", "SLURM_JOB_ID=8"] {
            assert_ne!(job(other).unwrap(), job("").unwrap(), "{other}");
        }
        assert!(job("").unwrap().2.contains(&crate::settings::host_name()));
        assert_eq!(launched(&["SLURM_JOB_ID=8", TORCHRUN]), launched(&[TORCHRUN]));
    }
}
