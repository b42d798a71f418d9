//! Planning a read: node by node, scattered, or by ranges of the file.

use sheaf_core::ByteRange;
use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::message::job::TakeCensus;
use sheaf_core::message::post::Pass;
use sheaf_core::plan::{CellStats, Domains, Sketch, gather};
use sheaf_core::scatter;

use super::Planner;
use super::scattering::Surveyed;
use crate::task::PlannedTask;

/// Tasks of a read, which must all be done before those of the next pass begin.
pub struct LoadPass {
    pub tasks: Vec<PlannedTask>,
    /// What makes its tasks instead, if those depend on surveys.
    pub surveyed: Option<Surveyed>,
    pub moves: Moves,
}

/// How many bytes some tasks must take from the ranks, or give to them.
#[derive(Clone, Copy)]
pub enum Moves {
    /// All that the ranks have declared.
    All,
    Exactly(u64),
    /// Those that one layer happens to hold.
    Some,
}

impl Planner<'_> {
    /// Plans a read of `image`, which has `size` bytes. No pass of the call may have had a number from
    /// `first_pass` on.
    pub async fn load(
        &self,
        sketch: Sketch,
        size: u64,
        image: Manifest,
        first_pass: Pass,
    ) -> Vec<LoadPass> {
        let image = image.without_parts();
        let in_one_pass = |tasks| vec![LoadPass { tasks, surveyed: None, moves: Moves::All }];
        if let Some(tasks) = self.load_node_by_node(size, &image).await {
            return in_one_pass(tasks);
        }
        let (cells, _) = self.cut_and_count(sketch, &image, size).await;
        if matches!(self.domains, Domains::Local | Domains::Gather)
            && self.tree.has_memory_to_scatter()
            && scatter::suits(self.cluster, &image, &cells)
            && let Some(passes) = self.scatter(&image, &cells, first_pass).await
        {
            return passes;
        }
        in_one_pass(self.load_by_ranges(&image, cells))
    }

    /// The tasks that read `cells` by ranges. None spans a cell that has no bytes.
    pub(super) fn load_by_ranges(
        &self,
        image: &Manifest,
        mut cells: Vec<(ByteRange, CellStats)>,
    ) -> Vec<PlannedTask> {
        if image.is_interleaved() {
            cells = gather::coarsen(self.cluster, &cells);
        }
        let load =
            |(range, stats)| PlannedTask::for_range(Task::Load, range, stats, image.cut_to(range));
        cells.retain(|(_, stats)| stats.bytes > 0);
        self.divided(cells.into_iter().map(load))
    }

    /// Plans a read in which each node asks for what one node saved, if this is such a read.
    async fn load_node_by_node(&self, size: u64, image: &Manifest) -> Option<Vec<PlannedTask>> {
        if !matches!(self.domains, Domains::Local | Domains::Gather) {
            return None;
        }
        let bands = gather::bands_of(image, size)?;
        let request = TakeCensus { cells: bands.clone(), key: self.key_for(image) };
        let cells = gather::mirror(image, &bands, self.tree.census(request).await)?;
        let kind = |cell| Task::Load(Cell { in_strands: true, ..cell });
        let load = |(cell, image)| PlannedTask::for_node(kind, cell, image);
        Some(self.divided(cells.into_iter().map(load)))
    }
}
