//! Planning a save: by gathering on each node, or by the exchange.

use sheaf_core::ByteRange;
use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::image::Manifest;
use sheaf_core::layers::{Compaction, plan_compactions};
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::plan::{self, CellStats, Sketch, gather};

use super::Planner;
use crate::task::PlannedTask;

/// What a save does.
pub struct SavePlan {
    /// The tasks. Those that write are in file order.
    pub tasks: Vec<PlannedTask>,
    /// The layers that the save inherits.
    pub old: Manifest,
    /// How the tasks compact those layers.
    pub compactions: Vec<Compaction>,
    /// The pieces that are known not to overlap once all tasks have succeeded.
    pub fingerprint: Option<Fingerprint>,
}

impl Planner<'_> {
    /// Plans a save of a file of `size` bytes over the image `old`. `checked` is the fingerprint of
    /// an earlier save that had no overlaps.
    pub async fn save(
        &self,
        sketch: Sketch,
        size: u64,
        mut old: Manifest,
        checked: Option<Fingerprint>,
    ) -> SavePlan {
        let (cells, holdings) = self.cut_and_count(sketch, &old, size).await;
        let whole_file = self.key_for(&old).fingerprint([ByteRange::new(0, size)]);
        let fingerprint = gather::fingerprint(&holdings);
        let was_saved = fingerprint.is_some_and(|pieces| old.drop_layer_of(pieces));
        let stranded = gather::in_strands(self.cluster, self.domains, &cells, &holdings);
        let in_strands = stranded.is_some();
        let by_node = || gather::gather(self.cluster, self.domains, &cells, &holdings);
        // Compaction merges old layers with the pieces of all nodes, which only the exchange does.
        if old.layers.is_empty()
            && let Some(gathered) = stranded.or_else(by_node)
        {
            let tiles_the_file = fingerprint == Some(whole_file);
            let checks = match tiles_the_file || was_saved || fingerprint == checked {
                true => Vec::new(),
                false => gather::checks(self.cluster, &cells, in_strands),
            };
            let kind: fn(Cell) -> Task = match in_strands {
                true => |cell| Task::Save(Cell { in_strands: true, ..cell }),
                false => Task::Save,
            };
            let save = |cell| PlannedTask::for_node(kind, cell, Manifest::default());
            let check = |(range, stats)| {
                PlannedTask::for_range(Task::Check, range, stats, Manifest::default())
            };
            let tasks = gathered.into_iter().map(save).chain(checks.into_iter().map(check));
            return SavePlan { tasks: tasks.collect(), old, compactions: Vec::new(), fingerprint };
        }
        let compactions = plan_compactions(self.cluster, &old.clone().without_parts(), &cells);
        let save = |Compaction { range, mut stats, absorbed, .. }| {
            stats.bytes = stats.bytes.max(absorbed.estimated_bytes());
            PlannedTask::for_range(Task::Save, range, stats, absorbed)
        };
        SavePlan {
            tasks: self.divided(compactions.iter().cloned().map(save)),
            old,
            compactions,
            fingerprint,
        }
    }

    /// Plans a save to a new flat file, into which all that is inherited from `old` is copied too.
    /// `stripe` is the stripe size of the file system.
    pub async fn save_flat(
        &self,
        sketch: Sketch,
        size: u64,
        old: Manifest,
        stripe: u64,
    ) -> SavePlan {
        let old = old.without_parts();
        let cells = plan::cut(self.cluster, sketch, &old, size);
        let (cells, _) = self.count(plan::whole_stripes(stripe, &cells), self.key).await;
        let save = |(range, mut stats): (ByteRange, CellStats)| {
            let is_covered = stats.bytes == range.len();
            let inherited = if is_covered { Manifest::default() } else { old.cut_to(range) };
            let filled = inherited.fills.iter().map(|fill| fill.range.len()).sum();
            let has_bytes = stats.bytes > 0 || !inherited.layers.is_empty() || filled > 0;
            stats.bytes = stats.bytes.max(inherited.estimated_bytes()).max(filled);
            has_bytes.then(|| PlannedTask::for_range(Task::Save, range, stats, inherited))
        };
        let (tasks, (old, compactions)) =
            (cells.into_iter().filter_map(save).collect(), <_>::default());
        SavePlan { tasks, old, compactions, fingerprint: None }
    }
}
