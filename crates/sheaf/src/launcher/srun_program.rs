//! The name of an MPI program that `srun` has started, where MPI has no name service to trust.
//!
//! All ranks must find the same name without a word between them, and no other program may have it.
//! The step would do, but its tasks may run several programs in turn. So each task counts those, in
//! *marks*: empty files on its node. A rank leaves its mark before `MPI_Init`, which no rank gets
//! through until all have entered it. So all tasks have counted any program that has written a file.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use sheaf_net::os::variables::{Lookup, environment};
use xxhash_rust::xxh3::xxh3_64;

use super::JobLauncher;
use super::known::SLURM;

/// Together they name one step, among all those of the clusters that share a file system.
const STEP: [&str; 4] =
    ["SLURM_CLUSTER_NAME", "SLURM_JOB_ID", "SLURM_STEP_ID", "SLURM_RESTART_COUNT"];
const TASK: [&str; 3] = ["SLURM_PROCID", "SLURM_TASK_PID", "SLURM_SRUN_COMM_PORT"];

/// See the module's description.
pub struct SrunProgram {
    tasks: Option<u32>,
    /// It has none if its task's programs cannot be counted.
    name: Option<u64>,
    mark: Option<PathBuf>,
}

impl SrunProgram {
    /// Counts this program, if `srun` has started it. Call this once, before `MPI_Init`.
    pub fn count() -> Option<Self> {
        // MPI heeds neither Sheaf's numbers nor torchrun's.
        let is_heeded = |name: &str| !name.starts_with("SHEAF_") && name != "WORLD_SIZE";
        Self::count_with(&|name| environment(name).filter(|_| is_heeded(name)))
    }

    fn count_with(variable: Lookup) -> Option<Self> {
        let launcher = JobLauncher::detect(variable);
        launcher.step().filter(|_| launcher.is_task_of_srun())?;
        // Slurm removes that folder with the step. Elsewhere a task's last program tidies up, if it is
        // known to be the last.
        let steps_folder = variable("PMIX_SERVER_TMPDIR").filter(|_| launcher.has_slurms_pmix());
        let is_last = variable("SLURM_TASK_PID") == Some(std::process::id().to_string());
        let must_tidy = is_last && steps_folder.is_none();
        let task = hash(&(STEP.map(variable), TASK.map(variable)));
        let folder = steps_folder.unwrap_or_else(|| "/tmp".into());
        let mark = |number| Path::new(&folder).join(format!("sheaf-task-{task:016x}-{number}"));

        let number = leave_mark(mark).inspect_err(|error| {
            crate::log_to_stderr();
            tracing::warn!("the job has no name, since no file can be made in {folder}: {error}");
        });
        let number = number.ok();
        if let Some(number) = number.filter(|_| must_tidy) {
            (0..=number).for_each(|each| _ = fs::remove_file(mark(each)));
        }
        Some(Self {
            tasks: SLURM.place(variable).1,
            // Never zero, and positive for MPI's signed maximum.
            name: number.map(|number| hash(&(STEP.map(variable), number)) >> 1 | 1),
            mark: number.map(mark),
        })
    }

    /// Its name, now that MPI has told its number of `ranks`. A program that is not the whole step has
    /// none, and does not count, since other tasks may not have run it.
    pub fn name(self, ranks: u32) -> Option<u64> {
        if self.tasks == Some(ranks) {
            return self.name;
        }
        self.mark.map(fs::remove_file);
        None
    }
}

fn hash(values: &impl serde::Serialize) -> u64 {
    xxh3_64(&sheaf_core::codec::encode(values))
}

/// Makes the first mark that is missing, and gives its number.
fn leave_mark(mark: impl Fn(u32) -> PathBuf) -> io::Result<u32> {
    let mut number = 0;
    let own = loop {
        match File::create_new(mark(number)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => number += 1,
            made => break made?.metadata()?,
        }
    };
    for earlier in 0..number {
        if fs::symlink_metadata(mark(earlier))?.uid() != own.uid() {
            return Err(io::Error::other("another user has taken its name"));
        }
    }
    Ok(number)
}

#[cfg(test)]
mod tests {
    use super::super::tests::with;
    use super::*;

    #[test]
    fn all_tasks_give_each_program_one_name_which_no_other_has() {
        let folder = tempfile::tempdir().unwrap();
        let name = |task: u32, ranks, more: &str| {
            let variables = format!(
                "{more} SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID={task} SLURM_STEP_NUM_TASKS=2 \
                 PMIX_NAMESPACE=slurm.pmix.7.0 PMIX_SERVER_TMPDIR={}",
                folder.path().display()
            );
            with(&variables, |it| SrunProgram::count_with(it.variable)).unwrap().name(ranks)
        };
        let mut names = std::collections::BTreeSet::new();
        for more in ["", "", "SLURM_STEP_ID=1", "SLURM_RESTART_COUNT=1", "SLURM_CLUSTER_NAME=b"] {
            assert_eq!(name(0, 1, more), None, "a serial program that only one task runs");
            let first = name(0, 2, more);
            assert_eq!(first, name(1, 2, more));
            assert!(names.insert(first.unwrap()), "{more}");
        }
        assert_eq!(name(0, 2, "PMIX_SERVER_TMPDIR=/missing"), None);
    }
}
