//! Sharing among a job's nodes the links, reads and syncs of what a save inherits.

use std::sync::Arc;

use sheaf_core::SheafError;
use sheaf_core::image::Segment;
use sheaf_core::message::aggregator::Task;
use sheaf_core::plan::{CellStats, Domains};
use sheaf_folder::TASKS_A_NODE;

use crate::attempt::Attempt;
use crate::task::PlannedTask;

/// The root has so many calls in flight at once, so it is done with such a few before a task could be.
pub const FEW_INHERITED: usize = 32;
/// And it reads so many groups' worth in a few hundredths of a second.
const FEW_GROUPS: u64 = 8;
/// This keeps the message that grants a task small.
const MOST_SEGMENTS_A_TASK: usize = 256;

pub fn bytes_in(segments: &[Arc<Segment>]) -> u64 {
    segments.iter().map(|segment| segment.bytes).fold(0, u64::saturating_add)
}

pub fn is_worth_sharing(attempt: &Attempt<'_>, inherited: &[Arc<Segment>]) -> bool {
    let is_much = bytes_in(inherited) > FEW_GROUPS * attempt.context.cluster.group_bytes();
    attempt.pool.aggregators.len() > 1 && (is_much || inherited.len() > FEW_INHERITED)
}

/// Tasks of one `kind` that share the `segments` among the nodes.
pub fn tasks_for(
    attempt: &Attempt<'_>,
    segments: &[Arc<Segment>],
    kind: fn(Vec<Arc<Segment>>) -> Task,
) -> Vec<PlannedTask> {
    let task_count = TASKS_A_NODE * attempt.pool.aggregators.len();
    let each = segments.len().div_ceil(task_count).clamp(1, MOST_SEGMENTS_A_TASK);
    let task = |share: &[Arc<Segment>]| PlannedTask {
        task: Arc::new(kind(share.to_vec())),
        stats: CellStats { bytes: bytes_in(share), ..CellStats::default() },
        owner: None,
        first_in_line: None,
    };
    segments.chunks(each).map(task).collect()
}

/// Gives those of the `inherited` that the nodes have left to the root, to be copied.
pub async fn share_among_nodes(
    attempt: &mut Attempt<'_>,
    inherited: &[Arc<Segment>],
) -> Result<Vec<Arc<Segment>>, SheafError> {
    let tasks = tasks_for(attempt, inherited, Task::Inherit);
    let mut unsynced = Vec::new();
    for result in attempt.dispatch(&tasks, Domains::Local).await? {
        unsynced.extend(result?.segments);
    }
    Ok(unsynced)
}
