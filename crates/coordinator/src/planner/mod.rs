//! Turning a call into tasks for the aggregators. This file has what saves and reads share.

mod load;
mod rounds;
mod save;
mod scattering;

use sheaf_core::fingerprint::FingerprintKey;
use sheaf_core::image::Manifest;
use sheaf_core::message::job::TakeCensus;
use sheaf_core::plan::gather::Holdings;
use sheaf_core::plan::{self, CellStats, Census, Domains, Sketch};
use sheaf_core::{ByteRange, Cluster};

pub use self::load::{LoadPlan, Moves};
pub use self::rounds::Rounds;
pub use self::save::SavePlan;
use crate::task::PlannedTask;
use crate::tree::JobTree;

/// Plans the calls of one run.
pub struct Planner<'a> {
    pub cluster: &'a Cluster,
    pub tree: &'a dyn JobTree,
    pub domains: Domains,
    /// The run's own key for fingerprints.
    pub key: FingerprintKey,
}

impl Planner<'_> {
    /// Joining cells, or choosing ranges to compact, may have made an image too large for a message.
    fn divided(&self, tasks: impl Iterator<Item = PlannedTask>) -> Vec<PlannedTask> {
        tasks.flat_map(|task| task.divided(self.cluster)).collect()
    }

    /// The key under which pieces can be compared with those that `image` was gathered from.
    fn key_for(&self, image: &Manifest) -> FingerprintKey {
        image.fingerprint_key().unwrap_or(self.key)
    }

    /// Cuts the file into cells, and finds out what the ranks hold of each, and each node in all.
    async fn cut_and_count(
        &self,
        sketch: Sketch,
        old: &Manifest,
        size: u64,
    ) -> (Vec<(ByteRange, CellStats)>, Holdings) {
        self.count(plan::cut(self.cluster, sketch, old, size), self.key_for(old)).await
    }

    async fn count(
        &self,
        cells: Vec<ByteRange>,
        key: FingerprintKey,
    ) -> (Vec<(ByteRange, CellStats)>, Holdings) {
        let stretches = match self.domains {
            Domains::Contiguous => cells.clone(),
            _ => plan::stretches(self.cluster, &cells),
        };
        let mut census: Census =
            self.tree.census(TakeCensus { cells: stretches.clone(), key }).await;
        let holdings = std::mem::take(&mut census.holdings);
        (plan::merge_stretches(self.cluster, &cells, &stretches, census), holdings)
    }
}

#[cfg(test)]
mod history;
#[cfg(test)]
mod tests;
