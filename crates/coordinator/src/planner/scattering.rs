//! The tasks of a [scattered](sheaf_core::scatter) restart.

use std::sync::Arc;

use sheaf_core::band::Band;
use sheaf_core::fills::Fill;
use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, Done, Task};
use sheaf_core::message::job::TakeCensus;
use sheaf_core::message::post::{Clearing, MAX_CLEARING_FILLS, Pass};
use sheaf_core::plan::{CellStats, NodeSet};
use sheaf_core::scatter::{self, Limits, Painting, Placed, Portion, ScatterPlan};
use sheaf_core::{ByteRange, NodeId};

use super::{LoadPass, Moves, Planner};
use crate::task::PlannedTask;

/// How often cells are cut and counted anew. A byte that very many ranks want would be cut for ever.
const RECOUNTS: usize = 4;
/// The most parts in one census, so that its answer is no larger than any other's.
const PARTS_AT_ONCE: usize = 1 << 14;

/// An aggregator, and its node if that is one of the job's.
type Reader = (usize, Option<NodeId>);

/// A pass whose tasks depend on what its surveys find.
pub struct Surveyed {
    painting: Painting,
    pass: Pass,
    nodes: NodeSet,
    /// Tasks that read other cells by ranges meanwhile.
    beside: Vec<PlannedTask>,
}

impl Surveyed {
    /// The surveys to make next, given what the earlier ones have `found`. Aggregators that are on no node of
    /// the job have no use for any.
    pub fn surveys(&self, found: Option<&[Done]>, readers: &[Reader]) -> Vec<PlannedTask> {
        let bands = match found {
            _ if readers.iter().all(|(_, home)| home.is_none()) => Vec::new(),
            None => self.painting.probes(),
            Some(found) => self.painting.surveys(portions_of(found)),
        };
        let survey = |band: Band| {
            let cell = cell_of(Manifest::of([vec![band]]), &self.nodes);
            let pages = self.painting.pages.meeting(cell.range);
            planned(Task::Survey(cell, self.painting.grain(), pages), 0)
        };
        bands.into_iter().map(survey).collect()
    }

    /// Its own tasks, given what all surveys have `found`.
    pub fn tasks(&self, found: &[Done], readers: &[Reader]) -> Vec<PlannedTask> {
        let homes = Vec::from_iter(readers.iter().map(|(_, home)| *home));
        let scatter = |Placed { reader, image, bytes }| {
            let cell = cell_of(image, &self.nodes);
            let pages = self.painting.pages.meeting(cell.range);
            let first_in_line = Some(readers[reader].0);
            PlannedTask { first_in_line, ..planned(Task::Scatter(cell, self.pass, pages), bytes) }
        };
        let placed = self.painting.place(portions_of(found), &homes);
        self.beside.iter().cloned().chain(placed.into_iter().map(scatter)).collect()
    }
}

impl LoadPass {
    /// Adds `tasks` that read so many `bytes` by ranges, in cells that no pass touches.
    fn add_loads(&mut self, tasks: Vec<PlannedTask>, bytes: u64) {
        match &mut self.surveyed {
            Some(surveyed) => surveyed.beside = tasks,
            None => self.tasks.extend(tasks),
        }
        if let Moves::Exactly(all) = &mut self.moves {
            *all += bytes;
        }
    }
}

fn portions_of(found: &[Done]) -> impl Iterator<Item = &Portion> {
    found.iter().flat_map(|done| &done.portions)
}

fn cell_of(image: Manifest, nodes: &NodeSet) -> Cell {
    let range = image.bands().map(Band::hull).reduce(ByteRange::cover).unwrap_or(ByteRange::ALL);
    Cell { range, nodes: nodes.clone(), image, in_strands: false }
}

fn planned(task: Task, bytes: u64) -> PlannedTask {
    let stats = CellStats { bytes, ..CellStats::default() };
    PlannedTask { task: Arc::new(task), stats, owner: None, first_in_line: None }
}

impl Planner<'_> {
    /// The passes that scatter the `cells` of `image`, numbered from `first` on, if any can be scattered.
    /// The others are read by ranges, during the first pass.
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
        let bytes = cells.iter().map(|(_, stats)| stats.bytes).sum();
        let tasks = self.load_by_ranges(image, cells);
        let mut passes = Self::passes_of(plan, nodes, first);
        passes.first_mut()?.add_loads(tasks, bytes);
        Some(passes)
    }

    fn passes_of(plan: ScatterPlan, node_count: usize, first: Pass) -> Vec<LoadPass> {
        // Any node may want bytes of a segment, keep one of its pages, or relay for it.
        let mut nodes = NodeSet::default();
        for node in 0..node_count as u32 {
            nodes.merge(&NodeSet::of(NodeId(node)));
        }
        let mut passes = Vec::new();
        if !plan.clearing.is_empty() {
            let clear = |fills: &[Fill]| {
                let clearing = Arc::new(Clearing { pass: first, fills: fills.to_vec() });
                planned(Task::Clear(cell_of(Manifest::default(), &nodes), clearing), 0)
            };
            let tasks = plan.clearing.chunks(MAX_CLEARING_FILLS).map(clear).collect();
            passes.push(LoadPass { tasks, surveyed: None, moves: Moves::Exactly(plan.bytes) });
        }
        for painting in plan.paintings {
            let moves = painting.bytes.map_or(Moves::Some, Moves::Exactly);
            let pass = Pass(first.0 + passes.len() as u32);
            let surveyed =
                Some(Surveyed { painting, pass, nodes: nodes.clone(), beside: Vec::new() });
            passes.push(LoadPass { tasks: Vec::new(), surveyed, moves });
        }
        passes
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
