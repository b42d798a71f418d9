//! Planning a read: node by node, scattered, or by ranges of the file.

use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::message::job::TakeCensus;
use sheaf_core::plan::{CellStats, Domains, Sketch, gather};
use sheaf_core::scatter;
use sheaf_core::{ByteRange, SheafError, Status};

use super::{Planner, Rounds};
use crate::task::PlannedTask;

/// The tasks of a read.
pub struct LoadPlan {
    pub tasks: Vec<PlannedTask>,
    /// Those that scatter the bytes which no other task reads.
    pub rounds: Option<Rounds>,
}

/// How many bytes some tasks must take from the ranks, or give to them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Moves {
    /// All that the ranks have declared.
    All,
    Exactly(u64),
    /// Those that one layer happens to hold.
    Some,
}

impl Moves {
    /// Fails unless it allows that so many bytes have been `moved`, of `all` that the ranks have declared.
    pub fn check(self, moved: u64, all: u64) -> Result<(), SheafError> {
        let declared = match self {
            Self::All => all,
            Self::Exactly(bytes) => bytes,
            Self::Some => moved.min(all),
        };
        if moved != declared {
            return Err(Status::Corrupt
                .because(format!("{declared} bytes were declared, but {moved} were moved")));
        }
        Ok(())
    }
}

impl Planner<'_> {
    /// Plans a read of `image`, which has `size` bytes. No pass of the call may have had a number from
    /// `first_pass` on.
    pub async fn load(
        &self,
        sketch: Sketch,
        size: u64,
        image: Manifest,
        first_pass: u32,
    ) -> LoadPlan {
        let image = image.without_parts();
        let in_one_pass = |tasks| LoadPlan { tasks, rounds: None };
        if let Some(tasks) = self.load_node_by_node(size, &image).await {
            return in_one_pass(tasks);
        }
        let (cells, _) = self.cut_and_count(sketch, &image, size).await;
        if matches!(self.domains, Domains::Local | Domains::Gather)
            && self.tree.has_memory_to_scatter()
            && scatter::suits(self.cluster, &image, &cells)
            && let Some(plan) = self.scatter(&image, &cells, first_pass).await
        {
            return plan;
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
