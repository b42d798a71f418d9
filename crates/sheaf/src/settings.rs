//! Who a rank is, as its environment or its launcher says.
//!
//! Sheaf's own variables come first, and an empty variable counts as not set.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use sheaf_core::encoded::Compression;
use sheaf_core::plan::Domains;
use sheaf_core::{Rank, SheafError, Status, timeouts};
use sheaf_net::os::Location;
use sheaf_net::os::variables::{self, Lookup, environment, is_time};
use sheaf_net::{Interface, MaskedTraps};

use crate::launcher::JobLauncher;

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
    /// `SHEAF_DEADLINE`, or else `SLURM_JOB_END_TIME`: when the job will be ended.
    pub deadline: Option<SystemTime>,
    /// `SHEAF_DOMAINS`: how a call is split among aggregators. Rank zero decides.
    pub domains: Domains,
    /// `SHEAF_COMPRESS`: whether saves are compressed. Rank zero decides.
    pub compression: Compression,
    /// Jobs with the same number here share their node's limit on memory, as MPI-IO's do. If they
    /// run their own aggregators, those are small, and only a few do large tasks at once.
    pub memory_group: Option<u128>,
    /// `SHEAF_SHARED_WINDOWS`, `true` or `false`: whether a node's ranks may map shared memory. It is
    /// for batch systems that count such memory once for each rank. Each node's leader decides.
    /// It is on because windows then pass through no socket: see journal/shared-windows.md.
    pub shared_windows: bool,
    /// `SHEAF_INTERFACE`: the network on which a node's leader listens. By default it chooses.
    pub interface: Option<Interface>,
    /// The step of Slurm's that it is in, if all ranks of the job must be in one.
    pub slurm_step: Option<String>,
    /// What was wrong with a variable, whose default stands here. The join then fails on all ranks.
    pub mistake: Option<SheafError>,
}

fn invalid(message: String) -> SheafError {
    Status::Invalid.because(message)
}

pub(crate) fn host_name() -> String {
    std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default().trim().to_owned()
}

/// A name for a job of one rank, so that two such programs never meet.
fn random_name(prefix: &str) -> String {
    format!("{prefix}-{:016x}", RandomState::new().hash_one(std::process::id()))
}

/// Passes `settings` on. Rank zero warns for its job, and so does a process that cannot join.
fn warn_of_ignored(settings: Result<Settings, SheafError>) -> Result<Settings, SheafError> {
    if !settings.as_ref().is_ok_and(|settings| settings.rank > Rank(0)) {
        variables::warn_of_ignored();
    }
    settings
}

impl Settings {
    /// How long a link within the job may hear nothing.
    pub(crate) fn link_silence(&self) -> Duration {
        timeouts::job_link_silence(self.silence)
    }

    /// The settings of one rank on this machine, with the default times.
    pub fn new(location: impl Into<Location>, job: &str, rank: Rank, size: u32) -> Self {
        Self {
            location: location.into(),
            job: job.to_owned(),
            rank,
            size,
            node: host_name(),
            silence: timeouts::DEFAULT_SILENCE,
            lateness: timeouts::DEFAULT_LATENESS,
            deadline: None,
            domains: Domains::default(),
            compression: Compression::default(),
            memory_group: None,
            shared_windows: true,
            interface: None,
            slurm_step: None,
            mistake: None,
        }
    }

    /// The settings that this process's environment gives.
    pub fn from_env() -> Result<Self, SheafError> {
        warn_of_ignored(Self::from_variables(&environment))
    }

    /// As [`Self::from_env`], for a job of this process alone, whatever launched it.
    pub(crate) fn alone() -> Result<Self, SheafError> {
        Self::from_variables(&|name| match name {
            "SHEAF_JOB" => Some("alone".into()),
            "SHEAF_RANK" => Some("0".into()),
            "SHEAF_SIZE" => Some("1".into()),
            _ => environment(name),
        })
    }

    /// The settings of one of the `size` ranks that join as a job of their own, such as one
    /// component of a coupled model. All else comes from the environment.
    ///
    /// `name` need only differ from the other parts of the same launch, because the name of the
    /// launcher's run is put before it. A name that starts with a slash is used as it is.
    pub fn for_part(name: &str, rank: Rank, size: u32) -> Result<Self, SheafError> {
        warn_of_ignored(Self::part_from_variables(&environment, name, rank, size))
    }

    fn part_from_variables(
        variable: Lookup,
        name: &str,
        rank: Rank,
        size: u32,
    ) -> Result<Self, SheafError> {
        if name.is_empty() {
            return Err(invalid("a part of a job needs a name".into()));
        }
        let launcher = (!name.starts_with('/')).then(|| JobLauncher::detect(variable));
        launcher.iter().try_for_each(JobLauncher::require_one_numbering)?;
        launcher.iter().try_for_each(|launcher| launcher.require_named_launch(size))?;
        let slurm_step = launcher.as_ref().and_then(JobLauncher::common_step);
        let run = launcher.and_then(|launcher| launcher.run());
        let job = run.map_or_else(|| name.to_owned(), |run| format!("{run}/{name}"));
        Ok(Self { slurm_step, ..Self::with_variables(variable, &job, rank, size)? })
    }

    pub(crate) fn from_variables(variable: Lookup) -> Result<Self, SheafError> {
        let launcher = JobLauncher::detect(variable);
        if launcher.is_absent() {
            return Self::with_variables(variable, &random_name("alone"), Rank(0), 1);
        }
        let rank = launcher.rank()?;
        let size = launcher.size()?;
        launcher.require_named_launch(size)?;
        let job = launcher.job(size);
        // The launcher gives one name to all the serial programs that a batch script starts.
        let is_serial = size == 1 && variable("SHEAF_JOB").is_none();
        let job = match job {
            job if is_serial => random_name(job.as_deref().unwrap_or("alone")),
            job => job.ok_or_else(|| launcher.missing("SHEAF_JOB"))?,
        };
        let slurm_step = launcher.common_step();
        Ok(Self { slurm_step, ..Self::with_variables(variable, &job, rank, size)? })
    }

    fn with_variables(
        variable: Lookup,
        job: &str,
        rank: Rank,
        size: u32,
    ) -> Result<Self, SheafError> {
        // A rank with a mistake still joins. The others would otherwise wait, and then call it lost.
        let mut mistake = None;
        let location = Location::from_variables(variable).or_else(|error| {
            mistake = Some(error);
            let is_store = |name: &str| matches!(name, "SHEAF_STORE" | "SHEAF_CLUSTER");
            Location::from_variables(&|name| variable(name).filter(|_| is_store(name)))
        })?;
        Self { mistake, ..Self::new(location, job, rank, size) }.tuned_by(variable)
    }

    /// A job of this process alone, at `location`. All but its network comes from the environment.
    pub fn alone_at(location: Location, job: &str) -> Result<Self, SheafError> {
        // A profile often names the network of the compute nodes, which a login node lacks.
        let variable = |name: &str| environment(name).filter(|_| name != "SHEAF_INTERFACE");
        Self::new(location, job, Rank(0), 1).tuned_by(&variable)
    }

    /// As [`Self::from_env`], for a job at `location`, whichever store the environment names. There are
    /// none unless this very process is one of a launcher's several tasks. A script or a model may start
    /// one in only some of them.
    #[doc(hidden)]
    pub fn launched_at(location: Location) -> Option<Self> {
        let variable = |name: &str| match name {
            "SHEAF_STORE" => Some(".".into()),
            "SHEAF_CLUSTER" | "SHEAF_FROM" => None,
            _ => environment(name),
        };
        let settings = Self::from_variables(&variable).ok().filter(|it| it.size > 1)?;
        let is_a_task = !JobLauncher::detect(&variable).is_child_of_a_task();
        is_a_task.then_some(Self { location, ..settings })
    }

    /// With the variables that say neither where checkpoints are, nor who the rank is.
    fn tuned_by(self, variable: Lookup) -> Result<Self, SheafError> {
        // Times are read as real numbers.
        let _masked = MaskedTraps::begin();
        let (mut mistake, size) = (self.mistake.clone(), self.size);
        let silence = variables::time(variable, "SHEAF_SILENCE");
        let lateness = variables::time(variable, "SHEAF_LATENESS");
        let domains = variables::word(variable, "SHEAF_DOMAINS");
        let compression = variables::word(variable, "SHEAF_COMPRESS");
        let shared_windows = variables::switch(variable, "SHEAF_SHARED_WINDOWS");
        let interface = variables::parsed(variable, "SHEAF_INTERFACE");
        let settings = Self {
            node: variables::text(variable, "SHEAF_NODE").unwrap_or(self.node),
            silence: unless_wrong(silence, &mut mistake).unwrap_or(self.silence),
            lateness: unless_wrong(lateness, &mut mistake).unwrap_or(self.lateness),
            deadline: unless_wrong(deadline(variable), &mut mistake),
            domains: unless_wrong(domains, &mut mistake).unwrap_or(self.domains),
            compression: unless_wrong(compression, &mut mistake).unwrap_or_default(),
            shared_windows: unless_wrong(shared_windows, &mut mistake).unwrap_or(true),
            interface: unless_wrong(interface, &mut mistake),
            ..self
        };
        match mistake {
            Some(mistake) if size <= 1 => Err(mistake),
            mistake => Ok(Self { mistake, ..settings }),
        }
    }

    /// The settings by which files are found and stored, as they would be typed.
    pub(crate) fn for_files(&self) -> String {
        let (keep, keep_every, of_folder) = match &self.location {
            Location::Cluster(_, keep, keep_every) => (*keep, *keep_every, String::new()),
            Location::Folder(_, options, from) => {
                let from = from.iter().flat_map(std::path::absolute).next().unwrap_or_default();
                let from = PathBuf::from_iter(from.components());
                (
                    options.keep,
                    options.keep_every,
                    format!(" SHEAF_FORMAT={} SHEAF_FROM={}", options.format, from.display()),
                )
            }
        };
        let keep = keep.map(|keep| keep.to_string()).unwrap_or_default();
        let keep_every =
            keep_every.map(|every| format!(" SHEAF_KEEP_EVERY={every}")).unwrap_or_default();
        format!("SHEAF_KEEP={keep}{keep_every}{of_folder}")
    }

    /// Any rank may come first and lead its node. So if they differ, chance would decide whether the
    /// model finds its restart.
    pub(crate) fn differ_from_leaders(&self, leaders: &str) -> Option<SheafError> {
        let own = self.for_files();
        // The jobs of MPI-IO only move a draft's bytes, and its first rank decides the rest.
        (own != leaders && self.memory_group.is_none()).then(|| {
            invalid(format!(
                "rank {} has `{own}`, but another rank of its node has `{leaders}`. Give all the same",
                self.rank
            ))
        })
    }

    pub(crate) fn check(&self) -> Result<(), SheafError> {
        let Self { job, rank, size, node, .. } = self;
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

fn deadline(variable: Lookup) -> Result<Option<SystemTime>, SheafError> {
    /// Slurm has zero for none. A larger number is in milliseconds.
    const UNIX_SECONDS: std::ops::Range<f64> = 1.0..1e11;
    let moment = |text: &str| {
        let seconds = text.parse().ok().filter(|seconds| UNIX_SECONDS.contains(seconds))?;
        Some(SystemTime::UNIX_EPOCH + Duration::from_secs_f64(seconds))
    };
    let Some(typed) = variables::text(variable, "SHEAF_DEADLINE") else {
        return Ok(variables::text(variable, "SLURM_JOB_END_TIME").as_deref().and_then(moment));
    };
    let expected = "expected Unix seconds, such as $(date -d '+2 hours' +%s)";
    moment(&typed).map(Some).ok_or_else(|| invalid(format!("SHEAF_DEADLINE={typed}: {expected}")))
}

/// The value of a variable that is set, and right. Keeps the first `mistake`.
fn unless_wrong<T>(
    parsed: Result<Option<T>, SheafError>,
    mistake: &mut Option<SheafError>,
) -> Option<T> {
    parsed.map_err(|error| _ = mistake.get_or_insert(error)).ok().flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(variables: &str) -> Result<Settings, SheafError> {
        let pairs: Vec<_> = variables.split(' ').filter_map(|pair| pair.split_once('=')).collect();
        let variable =
            |name: &str| pairs.iter().find(|pair| pair.0 == name).map(|pair| pair.1.to_owned());
        let settings = Settings::from_variables(&variable)?;
        settings.check()?;
        settings.mistake.clone().map_or(Ok(settings), Err)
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
    fn the_innermost_launcher_is_believed() {
        let torque = "SHEAF_STORE=d PBS_JOBID=5.pbs PBS_VNODENUM=1 PBS_NODENUM=0 PBS_NP=2";
        let slurm = "SHEAF_STORE=d SLURM_PROCID=0 SLURM_NTASKS=9 SLURM_JOB_ID=77 SLURM_STEP_ID=1";
        for (outer, inner, job, rank, size) in [
            (torque, "SHEAF_LAUNCH=x", "5.pbs.x", 1, 2),
            ("SHEAF_STORE=d PBS_JOBID=5", "PBS_NODENUM=2 SHEAF_SIZE=3 SHEAF_LAUNCH=x", "5.x", 2, 3),
            (torque, "PALS_APID=ab PALS_RANKID=3 PMI_RANK=3 PMI_SIZE=4", "ab", 3, 4),
            (torque, "PALS_APID=ab PALS_RANKID=3 SHEAF_SIZE=4", "ab", 3, 4),
            (torque, "ALPS_APP_ID=81 ALPS_APP_PE=5 SHEAF_SIZE=6", "81", 5, 6),
            (torque, "ALPS_APP_ID=81 ALPS_APP_PE=4 PMI_FORK_RANK=5 SHEAF_SIZE=6", "81", 5, 6),
            (slurm, "ALPS_APP_ID=81 ALPS_APP_PE=5", "81", 5, 9),
        ] {
            let found = settings(&format!("{outer} {inner}")).unwrap();
            assert_eq!((&*found.job, found.rank.0, found.size), (job, rank, size), "{inner}");
        }
        // The size of the allocation is not that of the launch.
        let error = settings(&format!("{torque} ALPS_APP_ID=81 ALPS_APP_PE=0")).unwrap_err();
        assert!(error.message.contains("SHEAF_SIZE") && error.message.contains("aprun"));
    }

    fn place(variables: &str) -> Result<(u32, u32), Status> {
        let found = settings(&format!("SHEAF_STORE=d {variables}"));
        found.map(|found| (found.rank.0, found.size)).map_err(|error| error.status)
    }

    const SCRIPT: &str = "SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_JOB_NODELIST=n[1-4]";
    const ONE_TASK: &str = "SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_STEP_ID=0 SLURM_NTASKS=1";

    #[test]
    fn each_launcher_gives_the_size_of_its_launch() {
        for launcher in [
            "FLUX_JOB_ID=f1 FLUX_TASK_RANK=1 FLUX_JOB_SIZE=2",
            "FLUX_JOB_ID=f1 FLUX_TASK_RANK=1 FLUX_JOB_SIZE=2 PMI_RANK=1 PMI_SIZE=2 PMI_FD=5",
            "LSB_JOBID=4 PMIX_NAMESPACE=1 PMIX_RANK=1 JSM_NAMESPACE_RANK=1 JSM_NAMESPACE_SIZE=2",
            "MPIRUN_ID=9 MV2_COMM_WORLD_RANK=1 MV2_COMM_WORLD_SIZE=2 PMI_PORT=h:1",
            "PMIX_NAMESPACE=p PMIX_RANK=1 SHEAF_SIZE=2",
            "RANK=1 WORLD_SIZE=2 SHEAF_JOB=j",
            "SLURM_PROCID=1 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2 RANK=1 WORLD_SIZE=2",
        ] {
            assert_eq!(
                place(&format!("{launcher} {SCRIPT} SLURM_NTASKS=4")),
                Ok((1, 2)),
                "{launcher}"
            );
        }
    }

    #[test]
    fn numbered_processes_within_one_task_are_not_each_alone() {
        for inner in ["WORLD_SIZE=2", "PMIX_RANK=0", "PMIX_RANK=1", "PMI_PORT=h:1 PMI_ID=0"] {
            assert_eq!(place(&format!("{ONE_TASK} {inner}")), Err(Status::Invalid), "{inner}");
            assert_eq!(place(&format!("{SCRIPT} {inner}")), Err(Status::Invalid), "{inner}");
        }
        let inner = "SLURM_JOB_ID=7 SLURM_STEP_ID=1 SLURM_PROCID=0 SLURM_NTASKS=2";
        assert_eq!(place(&format!("PMI_RANK=0 PMI_SIZE=1 {inner}")), Err(Status::Invalid));
    }

    #[test]
    fn a_program_that_is_started_once_is_alone() {
        for alone in [
            SCRIPT,
            &format!("{SCRIPT} SLURM_NTASKS=8"),
            &format!("{SCRIPT} SLURM_NTASKS=8 SHEAF_SIZE=1"),
            &format!("{SCRIPT} SLURM_NTASKS=8 SLURM_STEP_ID=4294967290 SHEAF_JOB=j"),
            &format!("{SCRIPT} SLURM_NTASKS=8 PMI_RANK=0 PMI_SIZE=1 PMI_FD=5"),
            &format!("{ONE_TASK} PMIX_RANK=0 PMIX_NAMESPACE=slurm.pmix.7.0"),
            "PBS_JOBID=5 PBS_NODENUM=0 PBS_TASKNUM=1",
            "PBS_JOBID=5 PBS_NODENUM=0 PBS_TASKNUM=1 PBS_VNODENUM=0 PBS_NP=8",
            "RANK=3",
        ] {
            assert_eq!(place(alone), Ok((0, 1)), "{alone}");
        }
        assert_eq!(place("SLURM_JOB_ID=7 SLURM_PROCID=0 SLURM_NTASKS=8"), Ok((0, 8)));
        assert_eq!(place(&format!("{SCRIPT} SLURM_NTASKS=8 SHEAF_RANK=0")), Ok((0, 8)));
    }

    #[test]
    fn only_the_shares_of_a_job_keep_one_name_across_launches() {
        let launch = "SLURM_JOB_ID=7 SLURM_STEP_ID=3 SLURM_PROCID=1 SLURM_NTASKS=2";
        let job = |more: &str| {
            settings(&format!("SHEAF_STORE=d SHEAF_JOB=j {launch} {more}")).unwrap().job
        };
        assert_eq!([job(""), job("SHEAF_SIZE=2")], ["j@7.3", "j@7.3"]);
        assert_eq!([job("SHEAF_SIZE=4"), job("SHEAF_SIZE=4 SHEAF_RANK=3")], ["j", "j"]);
        let sheaf_run = crate::launcher::tests::note_of(launch) + " SHEAF_LAUNCH=x";
        assert_eq!(job(&format!("{sheaf_run} SHEAF_SIZE=4 SHEAF_RANK=3")), "j@x");
    }

    #[test]
    fn a_part_is_named_within_its_run() {
        let job = |run: Option<&'static str>, name| {
            let variable = |name: &str| match name {
                "SHEAF_STORE" | "SLURM_PROCID" => Some("0".to_owned()),
                "SLURM_JOB_ID" => run.map(str::to_owned),
                _ => None,
            };
            Settings::part_from_variables(&variable, name, Rank(1), 2).map(|it| it.job).ok()
        };
        assert_eq!(job(Some("77"), "ocean").unwrap(), "77/ocean");
        assert_eq!(job(None, "ocean").unwrap(), "ocean");
        assert_eq!(job(Some("77"), "/unique").unwrap(), "/unique");
        assert_eq!(job(Some("77"), ""), None);
    }

    const ONE_RANK: &str = "SHEAF_CLUSTER=c SHEAF_JOB=j SHEAF_RANK=0 SHEAF_SIZE=1";

    #[test]
    fn times_are_in_seconds_and_have_the_documented_defaults() {
        let millis = |variables: &str| {
            let found = settings(&format!("{ONE_RANK} {variables}")).unwrap();
            (found.silence.as_millis(), found.lateness.as_millis())
        };
        assert_eq!(millis(""), (20_000, 600_000));
        assert_eq!(millis("SHEAF_SILENCE=0.5 SHEAF_LATENESS=7"), (500, 7000));
    }

    #[test]
    fn the_deadline_is_slurms_unless_one_is_given() {
        let deadline = |more: &str| settings(&format!("{ONE_RANK} {more}")).unwrap().deadline;
        let at = |seconds| Some(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
        assert_eq!([deadline(""), deadline("SLURM_JOB_END_TIME=0")], [None, None]);
        assert_eq!(deadline("SLURM_JOB_END_TIME=1800000000"), at(1_800_000_000));
        let both = "SLURM_JOB_END_TIME=1800000000 SHEAF_DEADLINE=1900000000.0";
        assert_eq!(deadline(both), at(1_900_000_000));
    }

    #[test]
    fn a_value_that_makes_no_sense_is_named() {
        for bad in [
            "SHEAF_SILENCE=-1",
            "SHEAF_LATENESS=inf",
            "SHEAF_DEADLINE=1800000000000",
            "SHEAF_DEADLINE=12:00",
            "SHEAF_DOMAINS=any",
            "SHEAF_COMPRESS=zstd",
            "SHEAF_SHARED_WINDOWS=2",
            "SHEAF_STORE=as-well",
        ] {
            let error = settings(&format!("{ONE_RANK} {bad}")).unwrap_err();
            let (name, _) = bad.split_once('=').unwrap();
            assert!(error.status == Status::Invalid && error.message.contains(name), "{error}");
        }
    }

    #[test]
    fn bad_settings_are_invalid() {
        for bad in ["", "SHEAF_RANK=2", "SHEAF_RANK=-1", "SHEAF_RANK=0 SHEAF_SILENCE=0"] {
            let error = settings(&format!("SHEAF_CLUSTER=c SHEAF_JOB=j SHEAF_SIZE=2 {bad}"));
            assert_eq!(error.unwrap_err().status, Status::Invalid, "{bad}");
        }
    }
}
