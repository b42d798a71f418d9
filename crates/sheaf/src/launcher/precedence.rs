//! Which launcher is believed, if a process has inherited the variables of several.
//!
//! Variables do not show which launcher ran within which, so the order is fixed:
//!
//! - MPI's launchers and `torchrun` come before a batch system. If that is wrong, ranks of different
//!   [steps](super::slurm) are refused as they join.
//! - `sheaf run` notes the launchers that are outside it, and those do not count.
//! - Any other two that disagree are refused.

use sheaf_core::{SheafError, Status};
use sheaf_net::os::variables::Lookup;
use xxhash_rust::xxh3::xxh3_64;

use super::JobLauncher;
use super::known::{Kind, LAUNCHERS, Launcher, SHEAF_RUN};

/// Has the fingerprints of the launchers within which `sheaf run` was started.
const OUTSIDE: &str = "SHEAF_OUTER_LAUNCHERS";

/// The variable, and its value, by which `sheaf run` tells its ranks of the launchers outside it.
pub fn note_of_outer_launchers(variable: Lookup) -> (&'static str, String) {
    let in_use = LAUNCHERS.iter().filter(|it| it.is_in_use(variable));
    (OUTSIDE, Vec::from_iter(in_use.map(|it| it.fingerprint(variable))).join(","))
}

impl Launcher {
    /// It changes if this launcher runs again.
    fn fingerprint(&self, variable: Lookup) -> String {
        let names = self.rank.iter().chain(self.size).chain(self.run);
        let values = Vec::from_iter(names.map(|name| (name, variable(name))));
        format!("{:x}", xxh3_64(&sheaf_core::codec::encode(&values)))
    }
}

impl JobLauncher<'_> {
    pub(super) fn choose(&self) -> Option<&'static Launcher> {
        let in_use = || LAUNCHERS.iter().filter(|it| it.is_in_use(self.variable));
        let is_torchrun = |it: &&Launcher| it.kind == Kind::Torch && self.starts_own_ranks(it);
        let torchrun = in_use().find(is_torchrun).filter(|_| !SHEAF_RUN.is_in_use(self.variable));
        // Any other launcher was started by the batch script.
        torchrun.or_else(|| in_use().min_by_key(|it| it.is_batch_script(self.variable)))
    }

    /// Fails if another launcher has numbered this process too, and may have done so last.
    pub fn require_one_numbering(&self) -> Result<(), SheafError> {
        let Some(believed) = self.known.filter(|_| !self.is_numbered_by_hand()) else {
            return Ok(());
        };
        let mut others = self.others(believed).filter(|it| self.has_numbered(it));
        let Some(other) = others.find(|it| self.contradicts(it, believed)) else { return Ok(()) };
        Err(Status::Invalid.because(format!(
            "both {} and {} have numbered this process. Unset the outer one's variable ({} or {}), \
             or use sheaf_join_comm",
            believed.name, other.name, believed.rank[0], other.rank[0]
        )))
    }

    /// Fails if another launcher has started several processes, and `believed` only one.
    pub(super) fn require_alone(&self, believed: &Launcher) -> Result<(), SheafError> {
        let is_shell = |it: &Launcher| self.is_slurms_own(it) && self.may_be_in_shell_of_step();
        let mut others = self.others(believed).filter(|it| !is_shell(it));
        let Some(other) = others.find(|it| it.may_have_several(believed, self.variable)) else {
            return Ok(());
        };
        Err(Status::Invalid.because(format!(
            "{} says that this process is alone, but {} has numbered it too. Set SHEAF_RANK and \
             SHEAF_SIZE, or use sheaf_join_comm",
            believed.name, other.name
        )))
    }

    fn contradicts(&self, other: &Launcher, believed: &Launcher) -> bool {
        let is_sheaf_run = believed.kind == Kind::SheafRun;
        // Rank 0 of the one launch would otherwise join rank 1 of the other, since both agree by chance.
        let are_two_launches = match is_sheaf_run {
            true => self.has_launched(other),
            false => self.starts_own_ranks(believed) && self.starts_own_ranks(other),
        };
        if are_two_launches {
            return [believed, other]
                .iter()
                .any(|it| it.place(self.variable) != (Some(0), Some(1)));
        }
        !self.agree(believed, other) && (is_sheaf_run || !self.speaks_for_batch_system(other))
    }

    /// All but `believed`, and those that `sheaf run` has found to be outside it.
    fn others(&self, believed: &Launcher) -> impl Iterator<Item = &'static Launcher> {
        let outside = (self.variable)(OUTSIDE).filter(|_| believed.kind == Kind::SheafRun);
        let is_outside = move |it: &Launcher| {
            outside.as_ref().is_some_and(|list| list.contains(&it.fingerprint(self.variable)))
        };
        LAUNCHERS.iter().filter(move |it| it.rank != believed.rank && !is_outside(it))
    }

    /// Whether they give one rank and one size, as far as both give any.
    pub(super) fn agree(&self, first: &Launcher, second: &Launcher) -> bool {
        let (first, second) = (first.place(self.variable), second.place(self.variable));
        let is_same = |one: Option<u32>, other| one.zip(other).is_none_or(|(a, b)| a == b);
        is_same(first.0, second.0) && is_same(first.1, second.1)
    }

    /// Whether it is a batch system, or only repeats the numbers of one.
    fn speaks_for_batch_system(&self, launcher: &Launcher) -> bool {
        let is_batch_system =
            |it: &&Launcher| matches!(it.kind, Kind::Slurm | Kind::Pbs | Kind::Flux);
        let mut systems = LAUNCHERS.iter().filter(is_batch_system);
        self.is_slurms_own(launcher)
            || systems.any(|system| self.has_numbered(system) && self.agree(system, launcher))
    }

    pub(super) fn has_numbered(&self, launcher: &Launcher) -> bool {
        launcher.is_in_use(self.variable)
            && !launcher.is_batch_script(self.variable)
            && !(launcher.kind == Kind::Pmix && self.has_singletons_variables())
    }

    /// Open MPI sets those of PMIx in a program that it has not launched, whose children inherit them.
    fn has_singletons_variables(&self) -> bool {
        let values = ["OMPI_MCA_ess", "PMIX_NAMESPACE"].map(self.variable);
        values.iter().flatten().any(|value| value.starts_with("singleton"))
    }

    /// Whether it is a launcher that no batch system imitates, and has run.
    pub(super) fn starts_own_ranks(&self, launcher: &Launcher) -> bool {
        match launcher.kind {
            Kind::SheafRun | Kind::Torch => self.has_launched(launcher),
            Kind::OpenMpi => self.has_launched(launcher) && !self.has_slurms_pmix(),
            // Only MPICH's own launcher sets this. `srun` speaks PMI too.
            Kind::Pmi => self.is_set("MPI_LOCALNRANKS"),
            _ => false,
        }
    }

    pub(super) fn is_numbered_by_hand(&self) -> bool {
        self.is_set("SHEAF_RANK") && !SHEAF_RUN.is_in_use(self.variable)
    }

    /// Whether it has run. A script that only exports its numbers, for a library, names no launch.
    fn has_launched(&self, launcher: &Launcher) -> bool {
        let signs: &[&str] = match launcher.kind {
            Kind::Torch => &["TORCHELASTIC_RUN_ID"],
            _ if launcher.speaks_pmi() => &["PMI_FD", "PMI_PORT", "PMI_JOBID"],
            _ => launcher.run,
        };
        signs.iter().any(|name| self.is_set(name))
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{note_of, with};
    use super::*;

    const SHEAF: &str = "SHEAF_LAUNCH=x SHEAF_JOB=j SHEAF_RANK=0 SHEAF_SIZE=2";
    const OPEN_MPI: &str = "OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_SIZE=3 PMIX_NAMESPACE=9";
    const SRUN: &str = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID=2 SLURM_NTASKS=4";
    const HYDRA: &str = "MPI_LOCALNRANKS=2 PMI_FD=5 PMI_JOBID=p PMI_RANK=3 PMI_SIZE=5";
    const TORCHRUN: &str = "TORCHELASTIC_RUN_ID=t MASTER_ADDR=h MASTER_PORT=1 RANK=4 WORLD_SIZE=6";

    /// The rank, size and job of a process with these variables, of which the later count.
    fn launched(variables: &[&str]) -> Result<(u32, u32, String), Status> {
        let latest_first = Vec::from_iter(variables.iter().rev().copied());
        with(&latest_first.join(" "), |launcher| {
            let rank = launcher.rank().map_err(|error| error.status)?;
            let size = launcher.size().map_err(|error| error.status)?;
            Ok((rank.0, size, launcher.job(size).unwrap()))
        })
    }

    fn place(variables: &[&str]) -> Result<(u32, u32), Status> {
        launched(variables).map(|(rank, size, _)| (rank, size))
    }

    #[test]
    fn mpis_launchers_and_torchrun_come_before_slurm_and_all_that_it_sets() {
        let pmi = "PMI_FD=4 PMI_JOBID=7.0 PMI_RANK=2 PMI_SIZE=4";
        for plugin in ["", pmi, "PMIX_NAMESPACE=slurm.pmix.7.0 PMIX_RANK=2"] {
            assert_eq!(place(&[SRUN, plugin]), Ok((2, 4)), "{plugin}");
            for inner in [OPEN_MPI, HYDRA, TORCHRUN] {
                assert_eq!(place(&[SRUN, plugin, inner]), place(&[inner]), "{inner} {plugin}");
            }
        }
    }

    #[test]
    fn any_other_two_launchers_are_refused_even_where_they_agree() {
        let all = [SHEAF, OPEN_MPI, HYDRA, TORCHRUN];
        for (index, first) in all.iter().enumerate() {
            for second in &all[index + 1..] {
                assert_eq!(place(&[first, second]), Err(Status::Invalid), "{first} {second}");
            }
        }
        assert_eq!(place(&[SHEAF, SRUN]), Err(Status::Invalid));
        assert_eq!(place(&[OPEN_MPI, HYDRA, "PMI_RANK=1 PMI_SIZE=3"]), Err(Status::Invalid));
    }

    #[test]
    fn sheaf_run_works_within_any_launcher_until_that_runs_again() {
        for outer in [OPEN_MPI, SRUN, HYDRA, TORCHRUN] {
            let note = note_of(outer);
            assert_eq!(launched(&[outer, SHEAF, &note]), launched(&[SHEAF]), "{outer}");
            assert_eq!(place(&[outer, SHEAF, &note, "SHEAF_SIZE=1"]), Ok((0, 1)), "{outer}");
            let again = "PMIX_NAMESPACE=8 SLURM_STEP_ID=1 PMI_JOBID=q MASTER_PORT=2";
            assert_eq!(place(&[outer, SHEAF, &note, again]), Err(Status::Invalid), "{outer}");
        }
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
    fn a_rank_that_is_given_by_hand_comes_before_any_launchers() {
        let by_hand = "SHEAF_JOB=j SHEAF_RANK=1 SHEAF_SIZE=3";
        for launcher in [OPEN_MPI, SRUN] {
            assert_eq!(launched(&[launcher, by_hand]), Ok((1, 3, "j".into())));
        }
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
