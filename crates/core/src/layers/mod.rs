//! What a save inherits, and how the layers that pile up are kept few and thin.
//!
//! A save adds one layer, holding only what it declared. It may also *compact* the top layers of a
//! range: their bytes that still show are copied into the new segment, and the layers leave the image.
//! Bytes that the save overwrites are never read, so compacting what is wholly replaced is free.
//!
//! Every save compacts a little, in proportion to what it declares. Stale bytes are then removed as
//! fast as they are made, and no single save is slow because of them. The ranges to compact follow
//! the segments that the image has, so it does not matter where the save's cells were cut.
//!
//! The exception is a segment that spans many ranges, as a strand does. Nothing of it is freed until all of
//! those are compacted. So one save does the rest, before the image outgrows the room that it is allowed.

mod append;
mod live_bytes;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;

pub use self::append::{MAX_DEPTH, layers_of};
use self::live_bytes::LiveBytes;
use crate::band::{Band, Member, bands_within, layer_of};
use crate::codec::scramble;
use crate::image::Manifest;
use crate::plan::CellStats;
use crate::range::scale;
use crate::{ByteRange, Cluster, ObjectId};

/// A save reads this many old bytes for each that it declares. A range is then compacted when
/// it has one stale byte for every `READ_FACTOR - 1` that show.
const READ_FACTOR: u64 = 3;
/// A range with this percentage of stale bytes is compacted, if the save's budget allows.
const WORTHWHILE: u64 = 10;
/// With this percentage the stalest range is compacted even if the budget does not allow it.
const URGENT: u64 = 45;
/// An image may store this percentage of its live bytes. docs/deploy.md allows 150, and all sizes are estimates.
const MOST_STORED: u64 = 140;
/// With a smaller percentage of dead bytes in gathered segments, rewriting all of those gains too little.
const LEAST_DEAD: u64 = 10;
/// Each range has its own limit on depth among these, so that ranges which grew
/// together are not all due together.
const DEPTHS: std::ops::Range<usize> = 12..17;
/// The most cells that are written as one.
const MAX_JOINED: usize = 12;

/// A range that a save writes, and what it does with the old layers there.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Compaction {
    /// The range.
    pub range: ByteRange,
    /// Every node that has pieces in it, and about how much they hold.
    pub stats: CellStats,
    /// The layers that the new segment takes in, cut to the range.
    pub absorbed: Manifest,
    /// Which layers of the old image leave the range.
    dropped: Vec<usize>,
}

/// The old layers of one range.
struct RangeLayers {
    range: ByteRange,
    /// The newest is first.
    layers: Vec<CutLayer>,
    /// How many layers to compact.
    depth: usize,
}

/// What one old layer has in a range.
struct CutLayer {
    /// The layer's number in the old image.
    number: usize,
    bands: Vec<Band>,
    /// About how many bytes the bands hold.
    bytes: u64,
}

impl RangeLayers {
    fn new(old: &Manifest, range: ByteRange) -> Self {
        let cut = |(number, layer): (usize, &Vec<Band>)| {
            let bands: Vec<_> = bands_within(layer, range).collect();
            let bytes = bands.iter().map(Band::estimated_bytes).sum();
            (!bands.is_empty()).then_some(CutLayer { number, bands, bytes })
        };
        let layers = old.layers.iter().enumerate().filter_map(cut).collect();
        Self { range, layers, depth: 0 }
    }

    /// For each layer, about how many bytes it and those above it hold.
    fn sums(&self) -> impl Iterator<Item = u64> {
        self.layers.iter().scan(0, |sum, layer| {
            *sum += layer.bytes;
            Some(*sum)
        })
    }

    fn bytes(&self) -> u64 {
        self.sums().last().unwrap_or(0)
    }

    /// Compacts the top layers that together hold no more than `bytes`.
    fn compact_up_to(mut self, bytes: u64) -> Self {
        self.depth = self.sums().take_while(|sum| *sum <= bytes).count();
        self
    }

    /// If there are too many layers, compacts those above the first that outweighs them.
    fn compact_if_deep(&mut self) {
        let limit = DEPTHS.start + scramble(self.range.start) as usize % DEPTHS.len();
        if let Some(excess) = self.layers.len().checked_sub(limit) {
            let sums: Vec<_> = self.sums().skip(excess + 1).collect();
            let lighter = sums.windows(2).take_while(|pair| pair[1] - pair[0] <= pair[0]).count();
            self.depth = self.depth.max(excess + 2 + lighter);
        }
    }

    fn into_compaction(mut self, cells: &[(ByteRange, CellStats)]) -> Compaction {
        self.layers.truncate(self.depth);
        let dropped = self.layers.iter().map(|layer| layer.number).collect();
        let mut layers: Vec<_> = self.layers.into_iter().map(|layer| layer.bands).collect();
        let is_whole = |(cell, stats): &(ByteRange, CellStats)| {
            *cell == self.range && stats.bytes == self.range.len()
        };
        if meeting(cells, self.range).iter().any(is_whole) {
            layers.clear();
        }
        let stats = stats_of(cells, self.range);
        Compaction { range: self.range, stats, absorbed: Manifest::unfilled(layers), dropped }
    }
}

/// Decides what a save writes, given its `cells` and what the ranks hold of each. The compactions are in
/// file order, are disjoint, and cover every cell that has pieces.
pub fn plan_compactions(
    cluster: &Cluster,
    old: &Manifest,
    cells: &[(ByteRange, CellStats)],
) -> Vec<Compaction> {
    let compactions = plan_with(cluster, old, cells, &[]);
    match &bands_to_finish(old, &compactions)[..] {
        [] => compactions,
        bands => plan_with(cluster, old, cells, bands),
    }
}

/// What is left of the gathered bands that `compactions` leave partly dead, if the image is then too large.
fn bands_to_finish(old: &Manifest, compactions: &[Compaction]) -> Vec<Band> {
    if !old.bands().any(Band::is_gathered) {
        return Vec::new();
    }
    let kept = stack(old, compactions, std::iter::empty());
    let dead_in = |band: &Band| {
        let stored: u64 = band.members().map(|member| member.segment.bytes).sum();
        stored.saturating_sub(band.estimated_bytes())
    };
    let bands = kept.bands().filter(|band| band.is_gathered() && dead_in(band) > 0);
    let bands = Vec::from_iter(bands.cloned());
    let dead: u64 = bands.iter().map(dead_in).sum();

    let written_by = |Compaction { range, stats, absorbed, .. }: &Compaction| {
        (absorbed.estimated_bytes() + stats.bytes).min(range.len())
    };
    let written: u64 = compactions.iter().map(written_by).sum();
    let inherited: u64 = kept.segments().values().map(|segment| segment.bytes).sum();
    let live = LiveBytes::of(old).bytes_within(ByteRange::ALL);
    let is_too_large = inherited + written > live / 100 * MOST_STORED;
    if is_too_large && dead >= live / 100 * LEAST_DEAD { bands } else { Vec::new() }
}

/// As [`plan_compactions`], where nothing of the bands `to_finish` may be left.
fn plan_with(
    cluster: &Cluster,
    old: &Manifest,
    cells: &[(ByteRange, CellStats)],
    to_finish: &[Band],
) -> Vec<Compaction> {
    let touched = cells.iter().filter(|(_, stats)| stats.bytes > 0);
    let (heavy, light): (Vec<_>, Vec<_>) = touched
        .map(|(range, stats)| (RangeLayers::new(old, *range), stats))
        .partition(|(stack, stats)| stack.bytes() <= stats.bytes.saturating_mul(READ_FACTOR));

    // A cell that is written heavily has all its layers compacted. The other cells share a budget,
    // which is spent on the stalest ranges of the image.
    let mut stacks: Vec<_> =
        heavy.into_iter().map(|(all, _)| all.compact_up_to(u64::MAX)).collect();
    let budget = READ_FACTOR.saturating_mul(light.iter().map(|(_, stats)| stats.bytes).sum());
    stacks.extend(due_ranges(cluster, old, &ranges_of(&stacks), to_finish, budget));

    // What is left of the lightly written cells absorbs top layers that are tiny, or about as large
    // as what is written there.
    let taken = ranges_of(&stacks);
    let light: Vec<_> = light.iter().map(|(cell, stats)| (cell.range, stats.cost())).collect();
    for range in join(cluster, &light).into_iter().flat_map(|run| run.without(&taken)) {
        let cheap = stats_of(cells, range).bytes * 3 / 2 + cluster.stripe / 8;
        stacks.push(RangeLayers::new(old, range).compact_up_to(cheap));
    }
    stacks.sort_by_key(|stack| stack.range);
    stacks.into_iter().map(|stack| stack.into_compaction(cells)).collect()
}

/// Joins neighbouring cells, given with their costs, because every part of every segment costs a
/// sync. Leaves enough of them to keep the aggregators busy.
fn join(cluster: &Cluster, cells: &[(ByteRange, u64)]) -> Vec<ByteRange> {
    let total: u64 = cells.iter().map(|(_, cost)| cost).sum();
    let fair = total / cluster.aggregators.len().max(1) as u64;
    let enough = fair.clamp(cluster.stripe, cluster.group_bytes());
    let (mut runs, mut cost, mut count) = (Vec::<ByteRange>::new(), 0, 0);
    for &(cell, more) in cells {
        match runs.last_mut() {
            Some(run) if run.end == cell.start && cost + more <= enough && count < MAX_JOINED => {
                (run.end, cost, count) = (cell.end, cost + more, count + 1);
            }
            _ => {
                runs.push(cell);
                (cost, count) = (more, 1);
            }
        }
    }
    runs
}

/// The ranges outside `taken` that are too deep or have a band `to_finish`, and the stalest that `budget` bytes
/// of reading allow.
fn due_ranges(
    cluster: &Cluster,
    old: &Manifest,
    taken: &[ByteRange],
    to_finish: &[Band],
    mut budget: u64,
) -> Vec<RangeLayers> {
    let (live_bytes, coverage) = (LiveBytes::of(old), Coverage::of(old));
    let with_staleness = |range| {
        let stack = RangeLayers::new(old, range);
        let live = live_bytes.bytes_within(range);
        // `LiveBytes` spreads a band evenly, but its nodes' bytes may lie in different parts of it.
        let live = stack.layers.iter().map(|layer| layer.bytes).fold(live, u64::max);
        let bands = stack.layers.iter().flat_map(|layer| &layer.bands);
        let stale = bands.map(|band| coverage.pinned_by(band)).sum::<u64>().saturating_sub(live);
        (stale.saturating_mul(100) / live.max(1), stack)
    };
    let ranges = live_bytes.ranges(cluster).into_iter().flat_map(|range| range.without(taken));
    let mut stacks: Vec<_> = ranges.map(with_staleness).collect();
    stacks.sort_by_key(|(staleness, _)| Reverse(*staleness));
    for (place, (staleness, stack)) in stacks.iter_mut().enumerate() {
        let is_affordable = *staleness >= WORTHWHILE && stack.bytes() / 2 < budget;
        let must_finish =
            to_finish.iter().any(|band| band.ranges_within(stack.range).next().is_some());
        if is_affordable || must_finish || (place == 0 && *staleness >= URGENT) {
            stack.depth = stack.layers.len();
            budget = budget.saturating_sub(stack.bytes());
        }
        stack.compact_if_deep();
    }
    stacks.into_iter().map(|(_, stack)| stack).filter(|stack| stack.depth > 0).collect()
}

/// How much of each segment's hull an image uses.
struct Coverage(BTreeMap<ObjectId, u64>);

impl Coverage {
    fn of(image: &Manifest) -> Self {
        let mut used = BTreeMap::new();
        for band in image.bands() {
            for Member { segment, .. } in band.members() {
                *used.entry(segment.id).or_default() += band.length_within(segment);
            }
        }
        Self(used)
    }

    /// A segment is freed only as a whole, so all its bytes are charged to the ranges that are left.
    fn pinned_by(&self, band: &Band) -> u64 {
        let pinned = |Member { segment, .. }: &Member| {
            scale(segment.bytes, band.length_within(segment), self.0[&segment.id])
        };
        band.members().map(pinned).sum()
    }
}

/// The nodes of all the `cells` that meet `range`, and its share of their bytes.
fn stats_of(cells: &[(ByteRange, CellStats)], range: ByteRange) -> CellStats {
    let mut sum = CellStats::default();
    for (cell, stats) in meeting(cells, range) {
        sum.merge(stats.share(*cell, range));
    }
    sum
}

fn meeting(cells: &[(ByteRange, CellStats)], range: ByteRange) -> &[(ByteRange, CellStats)] {
    let first = cells.partition_point(|(cell, _)| cell.end <= range.start);
    &cells[first..cells.partition_point(|(cell, _)| cell.start < range.end)]
}

fn ranges_of(stacks: &[RangeLayers]) -> Vec<ByteRange> {
    let mut ranges: Vec<_> = stacks.iter().map(|stack| stack.range).collect();
    ranges.sort_unstable();
    ranges
}

/// The image after a save. `compactions` and `written` are both in file order.
pub fn stack(
    old: &Manifest,
    compactions: &[Compaction],
    written: impl Iterator<Item = Band>,
) -> Manifest {
    let mut removed = vec![Vec::new(); old.layers.len()];
    for compaction in compactions {
        compaction.dropped.iter().for_each(|layer| removed[*layer].push(compaction.range));
    }
    let inherited = old.layers.iter().zip(removed).map(|(layer, removed)| without(layer, &removed));
    let layers = [layer_of(written)].into_iter().chain(inherited);
    Manifest { fills: old.fills.clone(), ..Manifest::of(layers) }
}

/// What is left of a `layer` outside the sorted `holes`.
fn without(layer: &[Band], holes: &[ByteRange]) -> Vec<Band> {
    layer.iter().filter_map(|band| band.without(holes)).collect()
}
