//! The command line.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use sheaf::Location;
use sheaf_core::Rank;
use sheaf_core::cluster::{CatalogKind, Model};
use sheaf_local::options::LocationOption;
use sheaf_local::{ClusterShape, NodeRanks, fresh_job_name, options};

use crate::fault::Fault;
use crate::load::{Content, Load, Pattern, Placement, Source, Tile, Workload};
use crate::orders::Method;

const EXAMPLES: &str = "\
Examples:
  SHEAF_FORMAT=flat sheaf bench --store /scratch/me/bench --method two-phase,plain
  sheaf bench --ranks 256 --nodes 16 --bytes 8GB
  sheaf bench --model pfs --bytes 64MB --method two-phase,independent,unaligned,plain
  sheaf bench --fault kill-aggregator,pause-server
  sheaf bench --update 2 --saves 101
  sheaf bench --job big --size 1024 --first-rank 48 --ranks 16 --node n3 --bytes 500GB";
const AGGREGATORS: u16 = 8;
const WHAT: &str = "What is saved";
const HOW: &str = "How";
const TEMPORARY: &str = "The temporary cluster, if no folder and no other cluster is given";
const SHARE: &str = "One machine's share of a larger job";

/// Time a series of saves and a restart, with real rank processes, and check every byte
#[derive(Debug, Clone, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    location: LocationOption,
    /// The folder as each of this machine's nodes sees it, if each has a mount of its own
    #[arg(long, value_name = "DIRS", value_delimiter = ',', conflicts_with = "cluster")]
    mounts: Vec<PathBuf>,
    // Gives figures that a program can parse. It is off because people read tables more easily.
    // Turn it on in scripts. Nothing was measured, and it has no journal entry.
    /// Print a line of JSON for each method
    #[arg(long)]
    pub(crate) json: bool,
    #[arg(long, hide = true)]
    pub(crate) as_rank: bool,
    #[arg(long, hide = true)]
    pub(crate) as_lister: bool,

    /// A built-in pattern
    #[arg(long, default_value = "cirrus", help_heading = WHAT)]
    pattern: Pattern,
    /// Bytes in each piece of the pattern `records`
    #[arg(long, default_value_t = Tile::USUAL_RECORD, value_parser = value_parser!(u64).range(1..1 << 32))]
    #[arg(value_name = "N", help_heading = WHAT)]
    record_bytes: u64,
    /// Replay a workload folder instead
    #[arg(long, value_name = "DIR", conflicts_with_all = ["pattern", "bytes"], help_heading = WHAT)]
    workload: Option<PathBuf>,
    /// Bytes in a checkpoint, over all machines
    #[arg(long, default_value = "1GB", help_heading = WHAT)]
    bytes: ByteSize,
    /// Ranks on this machine [default: 32, or the workload's]
    #[arg(long, short = 'n', value_parser = value_parser!(u32).range(1..), help_heading = WHAT)]
    ranks: Option<u32>,
    /// Nodes that this machine plays [default: 8, or one for each mount]
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = WHAT)]
    nodes: Option<u32>,
    /// Which rank takes which part of the pattern
    #[arg(long, default_value = "ordered", help_heading = WHAT)]
    placement: Placement,
    /// The bytes: `noise`, which does not compress; `fields`, like a model's; or a folder of real files
    #[arg(long, default_value = "noise", help_heading = WHAT)]
    content: PathBuf,
    /// Chooses the pieces
    #[arg(long, default_value_t = 1, help_heading = WHAT)]
    seed: u64,
    /// After one full save, rewrite only this much, a different scattered part each time
    #[arg(long, value_name = "PERCENT", conflicts_with = "remove_between", help_heading = WHAT)]
    update: Option<f64>,
    /// Keep each update within one stretch that is this much of the file, a different one each time
    #[arg(long, default_value_t = 100.0, value_name = "PERCENT", requires = "update")]
    #[arg(help_heading = WHAT)]
    within: f64,
    /// Write the pattern as a workload folder, and do nothing else
    #[arg(long, value_name = "DIR", help_heading = WHAT)]
    pub(crate) emit: Option<PathBuf>,

    /// One or several, in turn
    #[arg(long, default_value = "two-phase", value_delimiter = ',', help_heading = HOW)]
    pub(crate) method: Vec<Method>,
    /// Checkpoints in the series
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u64).range(1..), help_heading = HOW)]
    pub(crate) saves: u64,
    /// The file to save. It is REMOVED first, and left behind afterwards
    #[arg(long, default_value = "sheaf-bench", help_heading = HOW)]
    pub(crate) file: String,
    // Needs room for only one checkpoint. It is off because a real job keeps two. Turn it on for a
    // small disk, or one that slows as it fills. Its gain alone was not measured. See
    // journal/speed.md.
    /// Remove the file between saves, for small disks
    #[arg(long, help_heading = HOW)]
    pub(crate) remove_between: bool,
    // Checks every save's bytes. It is off because it keeps the library from reusing a layout, as a
    // real job would. Turn it on to look for wrong bytes. Nothing was measured, and it has no
    // journal entry.
    /// Restart from every checkpoint, not only from the last
    #[arg(long, help_heading = HOW)]
    pub(crate) check_each: bool,
    // Times the restart that needs no exchange: 0.91 to 1.14 times `plain`. It is off because a
    // restart on another grid is the harder case. Turn it on if your jobs keep their grid. See
    // journal/plain-write.md.
    /// Have each rank read back the pieces that it saved, and not another tiling of the file
    #[arg(long, help_heading = HOW)]
    same_grid: bool,
    // Times a later job of another size. It is off because it needs an earlier run's file. Turn it
    // on after such a run. It gains no speed, and has no journal entry.
    /// Only restart, with any number of ranks, from what a run with the same pattern left behind
    #[arg(long, conflicts_with_all = ["method", "fault"], help_heading = HOW)]
    pub(crate) read_only: bool,
    // Spares a large run the time of a restart. It is off because no byte is then checked. Turn it on
    // if `--read-only` follows. It gains no speed. See journal/where-the-time-goes.md.
    /// Only save, and leave the restart and the check to a later run with --read-only
    #[arg(long, conflicts_with_all = ["read_only", "check_each", "fault"], help_heading = HOW)]
    pub(crate) save_only: bool,
    /// A shell command that each machine runs before each restart, such as one that empties caches
    #[arg(long, value_name = "COMMAND", help_heading = HOW)]
    pub(crate) before_restart: Option<String>,
    /// After the series, one more save and restart for each of these. For local clusters
    #[arg(long, value_delimiter = ',', conflicts_with = "size", help_heading = HOW)]
    pub(crate) fault: Vec<Fault>,
    /// When to inject the fault, as a fraction of the last healthy save's time
    #[arg(long, default_value_t = 0.5, value_name = "FRACTION", help_heading = HOW)]
    pub(crate) fault_after: f64,
    /// Map the ranks' buffers from files in this folder, for small memories
    #[arg(long, value_name = "DIR", help_heading = HOW)]
    pub(crate) buffers: Option<PathBuf>,

    /// Storage servers
    #[arg(long, default_value_t = 10, help_heading = TEMPORARY)]
    servers: u16,
    /// Aggregators, on nodes n0, n1 and so on. With 0, the job runs its own
    #[arg(long, default_value_t = AGGREGATORS, help_heading = TEMPORARY)]
    aggregators: u16,
    /// The servers' cost model
    #[arg(long, default_value = "none", value_parser = options::model(), help_heading = TEMPORARY)]
    model: Model,
    /// One process, or three etcd members
    #[arg(long, default_value = "embedded", value_parser = options::catalog_kind())]
    #[arg(help_heading = TEMPORARY)]
    catalog: CatalogKind,
    /// A folder on the disk to measure [default: the temporary folder]
    #[arg(long, help_heading = TEMPORARY)]
    pub(crate) dir: Option<PathBuf>,

    /// Ranks on all machines together. Every machine runs equally many
    #[arg(long, requires_all = ["job", "ranks"], help_heading = SHARE)]
    size: Option<u32>,
    /// This machine's first rank. The machine that has rank 0 prints the results
    #[arg(long, default_value_t = 0, requires = "size", help_heading = SHARE)]
    first_rank: u32,
    /// Play one node, of this name
    #[arg(long, value_name = "NAME", conflicts_with = "nodes", help_heading = SHARE)]
    node: Option<String>,
    /// A name that all the machines use
    #[arg(long, value_name = "NAME", help_heading = SHARE)]
    job: Option<String>,
}

impl Args {
    pub(crate) fn load(&self) -> Result<Load> {
        let (source, usual_ranks) = match &self.workload {
            Some(dir) => {
                let workload = Workload::open(dir)?;
                let ranks = workload.description.ranks;
                (Source::Folder(workload), ranks)
            }
            None => (Source::Pattern(self.pattern, self.bytes.as_u64()), 32),
        };
        let ranks = self.size.or(self.ranks).unwrap_or(usual_ranks);
        let fits = self.workload.is_none() || self.read_only || ranks == usual_ranks;
        ensure!(fits, "the workload has {usual_ranks} ranks, and cannot be saved by {ranks}");
        let is_percentage = [0.0, self.update.unwrap_or(0.0), self.within, 100.0].is_sorted();
        ensure!(is_percentage, "--update must be between 0 and --within, which is at most 100");
        ensure!((0.0..=1.0).contains(&self.fault_after), "--fault-after must be between 0 and 1");
        let Self { placement, seed, record_bytes: record, update, within, same_grid, .. } = *self;
        let content = Content::named(&self.content)?;
        Ok(Load { source, content, ranks, placement, seed, record, update, within, same_grid })
    }

    /// The folder or the cluster that was named. Without one, a temporary cluster is started.
    pub(crate) fn location(&self) -> Result<Option<Location>> {
        let location = self.location.location()?;
        let is_folder = matches!(location, Some(Location::Folder(..)));
        let advice = "needs --store or --cluster";
        ensure!(location.is_some() || !self.read_only, "--read-only {advice}");
        ensure!(location.is_some() || self.size.is_none(), "--size {advice}");
        let usual = ClusterShape { aggregators: AGGREGATORS, ..ClusterShape::default() };
        ensure!(
            location.is_none() || (self.shape() == usual && self.dir.is_none()),
            "the options of a temporary cluster cannot be used with a folder or another cluster"
        );
        ensure!(is_folder || self.mounts.is_empty(), "--mounts needs --store");
        for mount in &self.mounts {
            ensure!(mount.is_dir(), "--mounts names {}, which is no folder", mount.display());
        }
        ensure!(!is_folder || self.fault.is_empty(), "--fault needs a cluster");
        let needs_servers = |method| matches!(method, &Method::Independent | &Method::Unaligned);
        ensure!(
            !is_folder || !self.method.iter().any(needs_servers),
            "in a folder the methods are two-phase and plain"
        );
        Ok(location)
    }

    /// Where `rank` of `share` saves to.
    pub(crate) fn location_of(&self, share: &NodeRanks, rank: Rank) -> Location {
        let node = share.nodes.iter().position(|node| node == share.node(rank)).unwrap_or(0);
        match (share.settings(rank).location, self.mounts.iter().cycle().nth(node)) {
            (Location::Folder(_, options, from), Some(mount)) => {
                Location::Folder(mount.clone(), options, from)
            }
            (location, _) => location,
        }
    }

    pub(crate) fn shape(&self) -> ClusterShape {
        let Self { servers, aggregators, model, catalog, .. } = *self;
        ClusterShape { servers, aggregators, model, catalog, ..ClusterShape::default() }
    }

    /// This machine's part of a job of `size` ranks.
    pub(crate) fn share(&self, location: Location, size: u32) -> Result<NodeRanks> {
        let (first, ranks) = (self.first_rank, self.ranks.unwrap_or(size));
        ensure!(
            first < size && size.is_multiple_of(ranks) && first.is_multiple_of(ranks),
            "--size and --first-rank must be multiples of --ranks, and the first rank below the size"
        );
        let usual_nodes = if self.mounts.is_empty() { 8 } else { self.mounts.len() as u32 };
        let (machine, nodes) = (first / ranks, self.nodes.unwrap_or(usual_nodes).min(ranks));
        let numbered = || NodeRanks::numbered_nodes(machine * nodes..(machine + 1) * nodes);
        Ok(NodeRanks {
            location: Some(location),
            job: self.job.clone().unwrap_or_else(fresh_job_name),
            size,
            ranks: first..first + ranks,
            nodes: self.node.clone().map_or_else(numbered, |name| vec![name]),
        })
    }
}
