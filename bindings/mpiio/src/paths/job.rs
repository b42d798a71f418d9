//! Telling this job's drafts from those of other jobs, without a collective call.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

/// A number that the processes of one launch share. An earlier launch may have had it too.
pub static JOB: LazyLock<u64> =
    LazyLock::new(|| sheaf::launch_name().map_or_else(random, |name| xxh3_64(name.as_bytes())));

/// When this process started, as [`now`] counts. No rank leaves `MPI_Init` before all have started,
/// so a draft that is older belongs to an earlier launch.
///
/// It is rounded up. With too early a time, this job could join a dead job's draft, which no close
/// would then commit. With too late a time, a close at worst fails.
pub static STARTED: LazyLock<u64> = LazyLock::new(|| {
    /// The kernel rounds the start down by up to 10 ms, and the arithmetic here by up to 2 more.
    const ROUNDING: u64 = 12;
    age().map_or(0, |age| now().saturating_sub(age.as_millis() as u64) + ROUNDING)
});

/// Milliseconds since 1970.
pub fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// A random number above zero.
pub fn random() -> u64 {
    RandomState::new().hash_one(std::process::id()).max(1)
}

fn age() -> Option<Duration> {
    /// The index of the process's start time among the fields that follow the program's name in
    /// `/proc/self/stat`. That time is in hundredths of a second since boot.
    const START_TIME: usize = 19;
    let status = std::fs::read_to_string("/proc/self/stat").ok()?;
    let start: u64 = status.rsplit_once(')')?.1.split_whitespace().nth(START_TIME)?.parse().ok()?;
    let uptime = Duration::from(clock_gettime(ClockId::CLOCK_BOOTTIME).ok()?);
    uptime.checked_sub(Duration::from_millis(start * 10))
}

/// Whether this process is one of the few that look for dead jobs' drafts: one rank in 64.
pub fn looks_for_dead_drafts() -> bool {
    sheaf::launch_rank().is_none_or(|rank| rank.0.is_multiple_of(64))
}

/// Advice to append to the error that another job has replaced a file. If the launch has no name,
/// each rank counts as a job, so the other job may have been a rank of this one.
pub fn advice() -> &'static str {
    match sheaf::launch_name() {
        Some(_) => "",
        None => "; if that was another rank of this job, give all its ranks one SHEAF_JOB",
    }
}
