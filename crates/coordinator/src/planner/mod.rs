//! Turning a call into tasks for the aggregators: by gathering on each node, or by the exchange.

mod scattering;

use sheaf_core::fingerprint::{Fingerprint, FingerprintKey};
use sheaf_core::image::Manifest;
use sheaf_core::layers::{Compaction, plan_compactions};
use sheaf_core::message::aggregator::{Cell, Task};
use sheaf_core::message::job::TakeCensus;
use sheaf_core::message::post::Pass;
use sheaf_core::plan::gather::{self, Holdings};
use sheaf_core::plan::{self, CellStats, Census, Domains, Sketch};
use sheaf_core::{ByteRange, Cluster, scatter};

use crate::task::PlannedTask;
use crate::tree::JobTree;

/// Plans the calls of one run.
pub struct Planner<'a> {
    pub cluster: &'a Cluster,
    pub tree: &'a dyn JobTree,
    pub domains: Domains,
    /// The run's own key for fingerprints.
    pub key: FingerprintKey,
}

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

/// Tasks of a read, which must all be done before those of the next pass begin.
pub struct LoadPass {
    pub tasks: Vec<PlannedTask>,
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
            let has_bytes = stats.bytes > 0 || !inherited.layers.is_empty();
            stats.bytes = stats.bytes.max(inherited.estimated_bytes());
            has_bytes.then(|| PlannedTask::for_range(Task::Save, range, stats, inherited))
        };
        let (tasks, (old, compactions)) =
            (cells.into_iter().filter_map(save).collect(), <_>::default());
        SavePlan { tasks, old, compactions, fingerprint: None }
    }

    /// Plans a read of `image`, which has `size` bytes. No pass of the call may have had a number from
    /// `first_pass` on. `has_thick_slivers` reads from storage, and is awaited only if the plan depends on it.
    pub async fn load(
        &self,
        sketch: Sketch,
        size: u64,
        image: Manifest,
        first_pass: Pass,
        has_thick_slivers: impl Future<Output = bool>,
    ) -> Vec<LoadPass> {
        let image = image.without_parts();
        let in_one_pass = |tasks| vec![LoadPass { tasks, moves: Moves::All }];
        if let Some(tasks) = self.load_node_by_node(size, &image).await {
            return in_one_pass(tasks);
        }
        let (mut cells, _) = self.cut_and_count(sketch, &image, size).await;
        if matches!(self.domains, Domains::Local | Domains::Gather)
            && self.tree.has_memory_to_scatter()
            && scatter::suits(self.cluster, &image, &cells)
            && !has_thick_slivers.await
            && let Some(passes) = self.scatter(&image, &cells, first_pass).await
        {
            return passes;
        }
        if image.is_interleaved() {
            cells = gather::coarsen(self.cluster, &cells);
        }
        let load =
            |(range, stats)| PlannedTask::for_range(Task::Load, range, stats, image.cut_to(range));
        cells.retain(|(_, stats)| stats.bytes > 0);
        in_one_pass(self.divided(cells.into_iter().map(load)))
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

    /// Joining cells, or choosing ranges to compact, may have made an image too large for a message.
    fn divided(&self, tasks: impl Iterator<Item = PlannedTask>) -> Vec<PlannedTask> {
        tasks.flat_map(|task| task.divided(self.cluster)).collect()
    }

    /// The key under which pieces can be compared with those that `image` was gathered from.
    fn key_for(&self, image: &Manifest) -> FingerprintKey {
        image.fingerprint_key().unwrap_or(self.key)
    }

    /// Cuts the file into cells, and finds out what the ranks hold of each, and each node in all.
    async fn cut_and_count(
        &self,
        sketch: Sketch,
        old: &Manifest,
        size: u64,
    ) -> (Vec<(ByteRange, CellStats)>, Holdings) {
        self.count(plan::cut(self.cluster, sketch, old, size), self.key_for(old)).await
    }

    async fn count(
        &self,
        cells: Vec<ByteRange>,
        key: FingerprintKey,
    ) -> (Vec<(ByteRange, CellStats)>, Holdings) {
        let stretches = match self.domains {
            Domains::Contiguous => cells.clone(),
            _ => plan::stretches(self.cluster, &cells),
        };
        let mut census: Census =
            self.tree.census(TakeCensus { cells: stretches.clone(), key }).await;
        let holdings = std::mem::take(&mut census.holdings);
        (plan::merge_stretches(self.cluster, &cells, &stretches, census), holdings)
    }
}

#[cfg(test)]
mod history;
#[cfg(test)]
mod tests;
