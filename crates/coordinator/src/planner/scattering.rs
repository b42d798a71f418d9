//! Planning a [scattered](sheaf_core::scatter) restart.

use sheaf_core::ByteRange;
use sheaf_core::image::Manifest;
use sheaf_core::message::job::TakeCensus;
use sheaf_core::plan::{CellStats, NodeSet};
use sheaf_core::scatter::{self, Limits};

use super::{LoadPlan, Planner, Rounds};

/// How often cells are cut and counted anew. A byte that very many ranks want would be cut for ever.
const RECOUNTS: usize = 4;
/// The most parts in one census, so that its answer is no larger than any other's.
const PARTS_AT_ONCE: usize = 1 << 14;

impl Planner<'_> {
    /// The plan that scatters the `cells` of `image`, if any can be scattered. The others are read by ranges
    /// meanwhile. See [`Rounds::of`] for `first_pass`.
    pub(super) async fn scatter(
        &self,
        image: &Manifest,
        cells: &[(ByteRange, CellStats)],
        first_pass: u32,
    ) -> Option<LoadPlan> {
        let nodes = match self.cluster.aggregators_in_job {
            true => self.cluster.aggregators.len(),
            false => {
                cells.iter().filter_map(|(_, it)| it.nodes.iter().last()).max()?.0 as usize + 1
            }
        };
        let limits = Limits::of(self.cluster, image);
        let mut cells = cells.to_vec();
        for _ in 0..RECOUNTS {
            for parts in scatter::parts_of_crowded(self.cluster, &mut cells).chunks(PARTS_AT_ONCE) {
                let request = TakeCensus { cells: parts.to_vec(), key: self.key };
                let mut counted = self.tree.census(request).await.cells;
                let with_stats = |(number, part): (u32, &ByteRange)| {
                    let stats = counted.remove(&number)?;
                    // A task that reads by ranges needs all the nodes.
                    let is_scattered = limits.allow(*part, &stats);
                    Some((*part, if is_scattered { sums(&stats) } else { stats }))
                };
                cells.extend((0..).zip(parts).filter_map(with_stats));
            }
            cells.sort_by_key(|(range, _)| *range);
        }
        let plan = scatter::plan(self.cluster, nodes, image, &cells)?;
        let is_left = |range: &ByteRange| plan.by_ranges.binary_search(range).is_ok();
        for (_, stats) in cells.iter_mut().filter(|(range, _)| !is_left(range)) {
            *stats = CellStats::default();
        }
        let tasks = self.load_by_ranges(image, cells);
        Some(LoadPlan { tasks, rounds: Some(Rounds::of(plan, nodes, first_pass)) })
    }
}

/// `stats` with only the first and the last of its nodes. All of them would take tens of megabytes for the
/// parts of a large file.
fn sums(stats: &CellStats) -> CellStats {
    let mut nodes = NodeSet::default();
    let ends = [stats.nodes.iter().next(), stats.nodes.iter().last()];
    ends.into_iter().flatten().for_each(|node| nodes.merge(&NodeSet::of(node)));
    CellStats { bytes: stats.bytes, pieces: stats.pieces, nodes, top: Vec::new() }
}
