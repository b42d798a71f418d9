//! What a campaign is to do, and where in its folder it keeps things.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use sheaf_core::cluster::CatalogKind;
use sheaf_core::folder::Format;
use sheaf_local::options;

use super::network;

pub const RECORDS: &str = "records";
pub const TRAPS: &str = "traps";
/// The default of `SHEAF_SILENCE`.
const SILENCE: Duration = Duration::from_secs(20);
/// A campaign fails if it goes on for this long without a new checkpoint.
pub const STALL: Duration = Duration::from_secs(300);

#[derive(clap::Args, Clone, Serialize, Deserialize)]
pub struct Plan {
    /// Decides the faults and the calls [default: random]
    #[arg(long, value_name = "N", default_value_t = fastrand::u32(..).into(), hide_default_value = true)]
    pub seed: u64,
    /// Go on until this many faults have hit at random
    #[arg(long, value_name = "N", default_value_t = 61)]
    pub faults: u64,
    /// Go on until this many checkpoints are committed
    #[arg(long, value_name = "N", default_value_t = 50)]
    pub checkpoints: u64,
    /// One process, or three etcd members
    #[arg(long, default_value = "embedded", value_parser = options::catalog_kind())]
    pub catalog: CatalogKind,
    /// How many separate aggregators each cluster has. With 0, jobs run their own
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = aggregator_count)]
    pub aggregators: u16,
    /// Divide the default times for suspicion, repair and a rank's silence by this
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub speed_up: u32,
    /// The size of the largest checkpoint
    #[arg(long, value_name = "MB", default_value_t = 12, value_parser = clap::value_parser!(u64).range(1..))]
    pub megabytes: u64,
    // Lets a campaign run where namespaces are not allowed, and only then should it be turned on.
    // It is off because it leaves out every cut. Nothing was measured. See journal/chaos.md.
    /// Use no namespaces, and so cut nobody off
    #[arg(long)]
    pub no_partitions: bool,
    // Spends a whole campaign on the cuts that a job must just survive. It is off because it leaves
    // out all other faults. Turn it on after a change to the silence limit. Nothing was measured.
    // See journal/chaos.md.
    /// After the drills, do nothing but cut the jobs' nodes off for just under the silence limit
    #[arg(long, conflicts_with = "no_partitions")]
    pub only_rank_cuts: bool,
    /// Save to a folder in this format, segments or flat, and not to a cluster
    #[arg(long, value_name = "FORMAT", conflicts_with_all = ["catalog", "aggregators", "only_rank_cuts"])]
    pub folder: Option<Format>,
    /// Put that folder on a file system that is mounted four times, at DIR/n0 to DIR/n3
    #[arg(long, value_name = "DIR", requires = "folder")]
    pub mounts: Option<PathBuf>,
    /// The script that has started those mounts, such as scripts/cephfs. Their clients are then hit too
    #[arg(long, value_name = "PATH", requires = "mounts", conflicts_with = "clusters")]
    pub mount_script: Option<PathBuf>,
    /// How many times a client is killed or paused
    #[arg(long, value_name = "N", default_value_t = 4, requires = "mount_script")]
    pub client_faults: u64,
}

impl Plan {
    /// How long a rank may be silent before it counts as dead.
    pub fn silence(&self) -> Duration {
        SILENCE / self.speed_up
    }
}

/// Two lanes of faults hit one aggregator each, and one must be left.
fn aggregator_count(text: &str) -> Result<u16> {
    let count = text.parse()?;
    ensure!(count == 0 || (3..=64).contains(&count), "it must be 0, or from 3 to 64");
    Ok(count)
}

/// This program, on one of the machines of the cluster in `dir`.
pub fn sheaf(plan: &Plan, dir: &Path, machine: &str) -> Command {
    // Unlike its path, this stays the same program if it is rebuilt meanwhile.
    let program = PathBuf::from(format!("/proc/{}/exe", std::process::id()));
    let mut command =
        if plan.no_partitions { Command::new(program) } else { network::on(machine, &program) };
    command.env("SHEAF_TRAPS", dir.join(TRAPS));
    command
}
