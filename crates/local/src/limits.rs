//! The promised limits on memory, in bytes, to which the benchmark and the fault runs hold Sheaf.

use sheaf_core::cluster::AggregatorConfig;
use sheaf_core::{AggregatorId, Cluster};

use crate::{Process, Role};

const SERVER: u64 = 512_000_000;

/// What the library may take on a node, given how many pieces each of its ranks has. An
/// aggregator inside the job adds its own limit.
pub fn of_node(pieces: impl Iterator<Item = u64>, has_aggregator: bool) -> u64 {
    let aggregator = if has_aggregator { AggregatorConfig::default_memory_mb() } else { 0 };
    (128 + aggregator) * 1_000_000 + pieces.map(|pieces| 4_000_000 + 32 * pieces).sum::<u64>()
}

/// The peak resident size that a process may have. The catalog has no limit.
pub fn of_process(process: Process, cluster: &Cluster) -> Option<u64> {
    match process.role {
        Role::Catalog => None,
        Role::Server => Some(SERVER),
        Role::Aggregator => {
            Some(cluster.aggregator(AggregatorId(process.id))?.memory_mb * 1_000_000)
        }
    }
}
