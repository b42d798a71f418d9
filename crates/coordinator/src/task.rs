//! A task, with what the coordinator needs in order to choose an aggregator for it.

use std::sync::Arc;

use sheaf_core::durable::SavedCell;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::image::{LostParts, Manifest, Segment};
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::plan::gather::NodeCell;
use sheaf_core::plan::{self, CellStats};
use sheaf_core::{ByteRange, Cluster};

/// A task, and which nodes hold its bytes.
#[derive(Clone)]
pub struct PlannedTask {
    pub task: Arc<Task>,
    pub stats: CellStats,
    /// If the task is for the bytes of one node, the fingerprint of all that node's pieces.
    pub owner: Option<Fingerprint>,
    /// The aggregator in whose queue it starts, if it reads in one of a scattered restart's rounds.
    pub first_in_line: Option<usize>,
}

impl PlannedTask {
    /// A task of this `kind` for the bytes that all nodes have in `range`. It reads from `image`.
    pub fn for_range(
        kind: fn(Cell) -> Task,
        range: ByteRange,
        mut stats: CellStats,
        image: Manifest,
    ) -> Self {
        let cell =
            Cell { range, nodes: std::mem::take(&mut stats.nodes), image, in_strands: false };
        Self { task: Arc::new(kind(cell)), stats, owner: None, first_in_line: None }
    }

    /// As [`Self::for_range`], for the bytes of one node.
    pub fn for_node(kind: fn(Cell) -> Task, cell: NodeCell, image: Manifest) -> Self {
        Self { owner: Some(cell.owner), ..Self::for_range(kind, cell.range, cell.stats, image) }
    }

    /// One or more tasks that do the same, each with an image that fits in a message.
    pub fn divided(self, cluster: &Cluster) -> Vec<Self> {
        let (kind, cell): (fn(Cell) -> Task, _) = match &*self.task {
            Task::Save(cell) => (Task::Save, cell),
            Task::Load(cell) => (Task::Load, cell),
            _ => return vec![self],
        };
        let ranges = plan::divide(cluster, cell.range, &cell.image);
        if ranges.len() == 1 {
            return vec![self];
        }
        let span = self.span_of_bytes(cell);
        let part = |range| {
            let image = cell.image.cut_to(range);
            let task = Arc::new(kind(Cell { range, nodes: cell.nodes.clone(), image, ..*cell }));
            let stats = self.stats.share(span, range);
            Self { task, stats, owner: self.owner, first_in_line: None }
        };
        ranges.into_iter().map(part).collect()
    }

    /// Where in its `cell` the task's bytes are. A node that reads what it has saved may have only a corner of
    /// its band. To spread them over all of that would make some parts seem small, and so overdue.
    fn span_of_bytes(&self, cell: &Cell) -> ByteRange {
        if self.owner.is_none() || !matches!(*self.task, Task::Load(_)) {
            return cell.range;
        }
        let members = cell.image.bands().flat_map(|band| band.members());
        let saved = members.map(|member| member.segment.hull).reduce(ByteRange::cover);
        saved.and_then(|saved| saved.intersect(cell.range)).unwrap_or(cell.range)
    }

    /// A task that needs no node.
    pub fn on_servers(task: Task) -> Self {
        let bytes = if let Task::Rebuild(segment, ..) = &task { segment.bytes } else { 0 };
        let stats = CellStats { bytes, ..CellStats::default() };
        Self { task: Arc::new(task), stats, owner: None, first_in_line: None }
    }

    /// A task that takes what `segment` has `lost` from the ranks again, if this one has saved it.
    pub fn mending(&self, segment: &Arc<Segment>, lost: &LostParts) -> Option<Self> {
        let Task::Save(saved) = &*self.task else { return None };
        let range = saved.range.intersect(segment.hull)?;
        let image = saved.image.cut_to(range);
        let cell = Cell { range, nodes: saved.nodes.clone(), image, in_strands: false };
        let parts = segment.parts.iter().filter(|part| lost.contains(&(part.server, part.object)));
        let lost_bytes = parts.map(|part| part.bytes).fold(0, u64::saturating_add);
        // The same nodes hold most, so the task goes where the save went. It moves far fewer bytes.
        let all = ByteRange::at(0, self.stats.bytes.max(1));
        let stats = self.stats.share(all, ByteRange::at(0, lost_bytes));
        let task = Arc::new(Task::Rebuild(segment.clone(), lost.clone(), Some(cell)));
        Some(Self { task, stats, owner: self.owner, first_in_line: None })
    }

    /// The bytes that the task writes, if it is a save.
    pub fn cell(&self) -> Option<SavedCell> {
        match &*self.task {
            Task::Save(cell) => Some(SavedCell { range: cell.range, owner: self.owner }),
            _ => None,
        }
    }

    /// Whether the task writes objects, so that a revoked grant of it must be fenced.
    pub fn writes(&self) -> bool {
        matches!(*self.task, Task::Save(_) | Task::Rebuild(..))
    }
}
