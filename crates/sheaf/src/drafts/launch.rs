//! How processes that open a file separately, as on `MPI_COMM_SELF`, know that they are one job.

use std::fs;
use std::time::SystemTime;

use sheaf_core::codec::encode;
use sheaf_core::draft::JobDraft;
use sheaf_core::{FileName, RunId};
use xxhash_rust::xxh3::xxh3_64;

use crate::launcher::JobLauncher;

/// How far behind this node's clock another's may be, in seconds. Beyond that, the opens of the two
/// nodes do not share a draft, and a close fails.
const CLOCK_SLACK: u64 = 5;
/// The unit of times in `/proc`, on every architecture that Rust supports.
const TICKS_A_SECOND: u64 = 100;

/// One launch of a job.
pub struct JobLaunch {
    name: String,
    /// A launcher may use a name again, so a draft that is older than this process is not the
    /// job's.
    since: u64,
}

impl JobLaunch {
    pub fn from_env() -> Option<Self> {
        let variable = |name: &str| std::env::var(name).ok();
        let name = JobLauncher::detect(&variable).launch()?;
        let now = SystemTime::UNIX_EPOCH.elapsed().ok()?.as_secs();
        let name = format!("{name}/{}", variable("SLURM_RESTART_COUNT").unwrap_or_default());
        Some(Self { name, since: now.saturating_sub(age_of_process()? + CLOCK_SLACK) })
    }

    pub fn draft_of(&self, file: &FileName, writes: bool) -> JobDraft {
        JobDraft { id: RunId(xxh3_64(&encode(&(&self.name, file)))), since: self.since, writes }
    }
}

/// How long this process has been running, in seconds.
fn age_of_process() -> Option<u64> {
    /// Counted from the field after the program's name.
    const START_TIME: usize = 19;
    let (stat, uptime) =
        (fs::read_to_string("/proc/self/stat"), fs::read_to_string("/proc/uptime"));
    let started =
        stat.ok()?.rsplit_once(") ")?.1.split(' ').nth(START_TIME)?.parse::<u64>().ok()?;
    let uptime = uptime.ok()?.split('.').next()?.parse::<u64>().ok()?;
    Some(uptime.saturating_sub(started / TICKS_A_SECOND))
}
