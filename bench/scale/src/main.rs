//! One save by a job of any size, simulated: no process is started, and no payload exists.
//!
//! Every piece is made, and goes through the planning code that ships. Messages are encoded as on
//! the wire, and heaps are counted by the allocator. Only time is a model.
//!
//! - [`job`]: the ranks' pieces, and what the tree of leaders makes of them.
//! - [`root`]: the coordinator's plan and manifest.
//! - [`walk`]: an aggregator's way through a sample of the cells.
//! - [`flow`]: the schedule, over nodes and servers of limited speed.
//! - [`even`]: a save and a restart with the worst interleaving, for which no piece is made.

mod even;
mod flow;
mod job;
mod root;
mod walk;

use bytesize::ByteSize;
use clap::Parser;
use sheaf_core::plan::{self, NodeSet};
use sheaf_core::{Cluster, image::Manifest};

use crate::even::{Even, Projection};
use crate::flow::{Flow, Speeds};
use crate::job::Job;
use crate::root::Plan;
use crate::walk::Walked;

/// How many cells are walked.
const SAMPLES: usize = 16;

/// Simulate one save, and print what it asks of the busiest processes. The default is Cirrus-9
#[derive(Parser)]
struct Args {
    #[command(flatten)]
    job: Job,
    #[command(flatten)]
    speeds: Speeds,
    /// Make no pieces. Project a save and a restart on another grid, if all nodes take pieces of this size in turn
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    piece_bytes: Option<u64>,
}

/// All that was found out.
struct Findings {
    job: Job,
    plan: Plan,
    walked: Walked,
    /// Encoded, the largest that any leader sends to the root.
    sketch_size: usize,
    census_size: usize,
    /// The most nodes that one aggregator pulls from, and the reverse.
    nodes_of_one: usize,
    aggregators_of_one: usize,
    seconds: f64,
    seconds_with_pause: f64,
}

fn simulate(job: Job, speeds: Speeds) -> Findings {
    let cluster = &job.cluster();
    let demands = job.demands(cluster);
    let cells = plan::cut(cluster, root::merge(&demands).sketch, &Manifest::default(), job.size());
    let (censuses, samples) =
        job.survey(&job.stretches(cluster, &cells), &cells, SAMPLES, cluster.stripe);
    let neighbourhoods = root::neighbourhoods(cluster);
    let plan = Plan::make(&job, cluster, &demands, &censuses, &neighbourhoods);
    let flow = Flow { job: &job, cluster, plan: &plan, neighbourhoods: &neighbourhoods, speeds };
    let seconds = flow.run(None);
    let (nodes_of_one, aggregators_of_one) = count_links(&job, &plan);
    Findings {
        seconds_with_pause: flow.run(Some(seconds / 2.0)),
        walked: Walked::through(cluster, &samples),
        sketch_size: demands.iter().map(Vec::len).max().unwrap_or(0),
        census_size: censuses.iter().map(Vec::len).max().unwrap_or(0),
        job,
        plan,
        nodes_of_one,
        aggregators_of_one,
        seconds,
    }
}

/// If every aggregator keeps to the cells that it was dealt.
fn count_links(job: &Job, plan: &Plan) -> (usize, usize) {
    let (mut most_nodes, mut callers) = (0, vec![0; job.nodes as usize]);
    for domain in &plan.domains {
        let mut nodes = NodeSet::default();
        domain.iter().for_each(|cell| nodes.merge(&plan.cell_stats[*cell].nodes));
        nodes.iter().for_each(|node| callers[node.0 as usize] += 1);
        most_nodes = most_nodes.max(nodes.iter().count());
    }
    (most_nodes, callers.into_iter().max().unwrap_or(0))
}

impl Findings {
    fn print(&self) {
        let Self { job, plan, walked, .. } = self;
        let size = |bytes: usize| ByteSize(bytes as u64).display().si().to_string();
        let (aggregators, servers) = (usize::from(job.aggregators), usize::from(job.servers));
        let children = job.children(0).count();
        let over_all = |count: u64| (count as f64 * job.size() as f64 / walked.bytes as f64) as u64;
        let to_nodes = over_all(walked.lists + walked.pulls);
        let to_servers = over_all(walked.windows) * (Cluster::NARROW_WIDTH as u64 + 1);
        // An introduction; a task for each cell; a seal, a confirmation and two replications.
        let of_root = aggregators + plan.cell_stats.len() + 4 * servers + 2 * children;
        let at_root = aggregators + servers + children + self.aggregators_of_one;
        let rows = [
            ("pieces", plan.pieces.to_string()),
            ("cells", plan.cell_stats.len().to_string()),
            ("seconds", format!("{:.1}", self.seconds)),
            ("seconds, an aggregator paused", format!("{:.1}", self.seconds_with_pause)),
            ("largest sketch", size(self.sketch_size)),
            ("largest census", size(self.census_size)),
            ("introduction", size(plan.introduction_size)),
            ("largest task", size(plan.task_size)),
            ("largest listing", size(walked.listing_size)),
            ("manifest", size(plan.manifest_size)),
            ("the limit on a message", size(sheaf_net::MAX_HEAD)),
            ("root: heap", size(plan.heap)),
            ("root: requests", of_root.to_string()),
            ("root: connections", at_root.to_string()),
            ("leader: requests served", (to_nodes / u64::from(job.nodes)).to_string()),
            ("leader: aggregators served", self.aggregators_of_one.to_string()),
            ("aggregator: requests", ((to_nodes + to_servers) / aggregators as u64).to_string()),
            ("aggregator: nodes pulled from", self.nodes_of_one.to_string()),
            ("aggregator: heap of one walk", size(walked.heap)),
            ("aggregator: mean parcel", size((walked.bytes / walked.pulls.max(1)) as usize)),
        ];
        rows.iter().for_each(|(name, value)| println!("{name:32}{value}"));
    }
}

fn print_projection(projection: &Projection) {
    let save = if projection.is_gathered { "gathered" } else { "exchanged" };
    let restart = if projection.scattered.is_some() { "scattered" } else { "by ranges" };
    println!("{:32}{save}, {:.1} s", "save", projection.save_seconds);
    println!("{:32}{restart}, {:.1} s", "restart on another grid", projection.restart_seconds);
    let Some(scattered) = &projection.scattered else { return };
    let rows = [
        ("rounds", scattered.rounds.to_string()),
        ("pages", scattered.pages.to_string()),
        ("largest page", ByteSize(scattered.largest_page as u64).display().si().to_string()),
        ("tasks", scattered.tasks.to_string()),
        ("reads of each index", format!("{:.1}", scattered.opens)),
        ("a node's row and group", scattered.peers.to_string()),
    ];
    rows.iter().for_each(|(name, value)| println!("{name:32}{value}"));
}

fn main() {
    let Args { job, speeds, piece_bytes } = Args::parse();
    println!("SIMULATED: {}", std::env::args().skip(1).collect::<Vec<_>>().join(" "));
    match piece_bytes {
        Some(piece) => print_projection(&Even { job: &job, speeds, piece }.project()),
        None => simulate(job, speeds).print(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn findings(options: &str) -> Findings {
        let Args { job, speeds, .. } = Args::parse_from(options.split(' '));
        simulate(job, speeds)
    }

    #[test]
    fn sixteen_terabytes_in_pieces_of_a_kilobyte_are_scattered_in_pages_that_fit() {
        let options = "scale --ranks 16384 --nodes 2048 --aggregators 2048 --bytes 16TB";
        let Args { job, speeds, .. } = Args::parse_from(options.split(' '));
        let scattered = Even { job: &job, speeds, piece: 1000 }.project().scattered.unwrap();
        assert!(scattered.largest_page <= 8 << 20);
        assert!(scattered.pages * scattered.largest_page >= 16_000_000_000 * 16);
        assert!(scattered.peers <= 2 * 46);
    }

    #[test]
    fn the_scarcest_thing_sets_the_time() {
        let small = "scale --ranks 640 --nodes 40 --aggregators 20 --servers 10 --bytes 20GB";
        let slow_servers = findings(&format!("{small} --server 1 --serve 1e9 --aggregate 1e9"));
        let planned: u64 = slow_servers.plan.cell_stats.iter().map(|stats| stats.bytes).sum();
        assert_eq!(planned, 20_000_000_000);
        assert!((2250.0..2400.0).contains(&slow_servers.seconds), "{}", slow_servers.seconds);

        let slow_nodes = findings(&format!("{small} --server 1e9 --serve 1e9 --aggregate 10"));
        assert!((100.0..115.0).contains(&slow_nodes.seconds), "{}", slow_nodes.seconds);
        assert!(slow_nodes.seconds_with_pause > slow_nodes.seconds);
    }
}
