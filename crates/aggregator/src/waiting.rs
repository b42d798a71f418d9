//! Bounding the memory of tasks that cannot start yet.
//!
//! A task comes with its cell's image, which may take megabytes, and any number of jobs may send
//! tasks. One that finds no room to wait in is refused, and its coordinator grants it again later.

use sheaf_core::image::Segment;
use sheaf_core::message::aggregator::{MAX_NODES, Task};
use sheaf_net::{Budget, Permit};

/// About what answering a request takes, without its task.
const OVERHEAD: usize = 8 << 10;

/// Its clones share their room.
#[derive(Clone)]
pub struct WaitingRoom {
    /// For a run's first task, so that a few large jobs cannot keep all others out.
    first: Budget,
    further: Budget,
}

impl WaitingRoom {
    pub fn new(bytes: usize) -> Self {
        Self { first: Budget::new(bytes / 2), further: Budget::new(bytes / 2) }
    }

    /// Room for `task`, if there is any. A task that is larger than its half waits there alone.
    pub fn enter(&self, task: &Task, is_first_of_run: bool) -> Option<Permit> {
        let half = if is_first_of_run { &self.first } else { &self.further };
        half.try_reserve((OVERHEAD + footprint(task)).min(half.total()))
    }
}

fn footprint(task: &Task) -> usize {
    let cell = task.cell().map_or(0, |cell| {
        cell.image.footprint(Segment::footprint) + cell.nodes.iter().take(MAX_NODES).count() * 8
    });
    match task {
        Task::Rebuild(segment, lost, ..) => cell + segment.footprint() + lost.len() * 64,
        Task::Scatter(.., pages) | Task::Survey(.., pages) => cell + pages.iter().count() * 32,
        Task::Inherit(segments) | Task::ReadBack(segments) => {
            segments.iter().map(|segment| segment.footprint()).sum()
        }
        _ => cell,
    }
}
