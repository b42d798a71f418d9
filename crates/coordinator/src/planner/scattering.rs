//! The tasks of a [scattered](sheaf_core::scatter) restart.

use std::sync::Arc;

use sheaf_core::band::Band;
use sheaf_core::image::Manifest;
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::message::post::Pass;
use sheaf_core::plan::{CellStats, NodeSet};
use sheaf_core::scatter::{Painting, ScatterPlan};
use sheaf_core::{ByteRange, NodeId};

use super::{LoadPass, Moves, Planner};
use crate::task::PlannedTask;

impl Planner<'_> {
    /// The passes of `plan`, numbered from `first` on.
    pub(super) fn scattered(&self, plan: ScatterPlan, first: Pass) -> Vec<LoadPass> {
        // Any node may want bytes of a segment, keep one of its pages, or relay for it.
        let mut nodes = NodeSet::default();
        for node in 0..self.cluster.aggregators.len() as u32 {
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
