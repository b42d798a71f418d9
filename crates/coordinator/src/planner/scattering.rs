//! The tasks of a [scattered](sheaf_core::scatter) restart.

use std::sync::Arc;

use sheaf_core::band::Band;
use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::message::job::TakeCensus;
use sheaf_core::message::post::Pass;
use sheaf_core::plan::{CellStats, NodeSet};
use sheaf_core::scatter::{self, Painting, ScatterPlan};
use sheaf_core::{ByteRange, NodeId};

use super::{LoadPass, Moves, Planner};
use crate::task::PlannedTask;

/// How often cells are cut and counted anew. A byte that very many ranks want would be cut for ever.
const RECOUNTS: usize = 4;
/// The most parts in one census, so that its answer is no larger than any other's.
const PARTS_AT_ONCE: usize = 1 << 14;

impl Planner<'_> {
    /// The passes that scatter the `cells` of `image`, numbered from `first` on, if the pieces fit in pages.
    pub(super) async fn scatter(
        &self,
        image: &Manifest,
        cells: &[(ByteRange, CellStats)],
        first: Pass,
    ) -> Option<Vec<LoadPass>> {
        let nodes = match self.cluster.aggregators_in_job {
            true => self.cluster.aggregators.len(),
            false => {
                cells.iter().filter_map(|(_, it)| it.nodes.iter().last()).max()?.0 as usize + 1
            }
        };
        let mut cells: Vec<_> = cells.iter().map(|(range, stats)| (*range, sums(stats))).collect();
        for _ in 0..RECOUNTS {
            for parts in scatter::parts_of_crowded(self.cluster, &mut cells).chunks(PARTS_AT_ONCE) {
                let request = TakeCensus { cells: parts.to_vec(), key: self.key };
                let counted = self.tree.census(request).await.cells;
                let with_stats =
                    |(number, part): (u32, &ByteRange)| Some((*part, sums(counted.get(&number)?)));
                cells.extend((0..).zip(parts).filter_map(with_stats));
            }
            cells.sort_by_key(|(range, _)| *range);
        }
        let plan = scatter::plan(self.cluster, nodes, image, &cells)?;
        Some(Self::passes_of(plan, nodes, first))
    }

    fn passes_of(plan: ScatterPlan, node_count: usize, first: Pass) -> Vec<LoadPass> {
        // Any node may want bytes of a segment, keep one of its pages, or relay for it.
        let mut nodes = NodeSet::default();
        for node in 0..node_count as u32 {
            nodes.merge(&NodeSet::of(NodeId(node)));
        }
        let cell = |range, image| Cell { range, nodes: nodes.clone(), image, in_strands: false };
        let planned = |task, bytes| {
            let stats = CellStats { bytes, ..CellStats::default() };
            PlannedTask { task: Arc::new(task), stats, owner: None }
        };

        let mut passes = Vec::new();
        if plan.needs_clearing {
            let clear = Task::Clear(cell(ByteRange::ALL, Manifest::default()), first);
            passes.push(LoadPass { tasks: vec![planned(clear, 0)], moves: Moves::All });
        }
        for Painting { pages, tasks, bytes } in plan.paintings {
            let pass = Pass(first.0 + passes.len() as u32);
            let scatter = |band: Band| {
                let range = band.hull();
                let bytes = band.estimated_bytes();
                let cell = cell(range, Manifest::of([vec![band]]));
                planned(Task::Scatter(cell, pass, pages.meeting(range)), bytes)
            };
            let moves = bytes.map_or(Moves::Some, Moves::Exactly);
            passes.push(LoadPass { tasks: tasks.into_iter().map(scatter).collect(), moves });
        }
        passes
    }
}

/// `stats` without its nodes, which for all the parts of a large file would take tens of megabytes.
fn sums(stats: &CellStats) -> CellStats {
    CellStats { bytes: stats.bytes, pieces: stats.pieces, ..CellStats::default() }
}
