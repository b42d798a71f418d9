//! What a save inherits, and how the layers that pile up are kept few and thin.
//!
//! A save adds one layer, holding only what it declared. It may also *fold* the top layers of a
//! cell: their bytes that still show are copied into the new segment, and they leave the image.
//! Bytes that the save overwrites are never read, so folding what is wholly replaced is free.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::image::{Manifest, Segment, Slice, slices_within};
use crate::{ByteRange, ObjectId};

/// The most layers that a cell has after a save.
const MAX_DEPTH: usize = 12;
/// A save spends up to this many times its own bytes on cells that could still wait.
const EFFORT: u64 = 3;
/// Percentages of extra bytes over a cell's largest layer: folding may start, and must.
const MAY_FOLD: u64 = 10;
const MUST_FOLD: u64 = 45;

/// What a save does with the old layers of one cell.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fold {
    /// The cell.
    pub range: ByteRange,
    /// The layers that the new segment takes in, cut to the cell.
    pub absorbed: Manifest,
    /// Which layers of the old image leave the cell.
    dropped: Vec<usize>,
}

/// The old layers of one cell.
struct Stack {
    range: ByteRange,
    declared: u64,
    /// The layer's number in the old image, and its slices. The newest is first.
    layers: Vec<(usize, Vec<Slice>)>,
    bytes: Vec<u64>,
    /// How many layers to fold.
    depth: usize,
}

impl Stack {
    fn new(old: &Manifest, range: ByteRange, declared: u64) -> Self {
        let layers = old.layers.iter().map(|layer| slices_within(layer, range).collect::<Vec<_>>());
        let layers: Vec<_> = layers.enumerate().filter(|(_, slices)| !slices.is_empty()).collect();
        let bytes =
            layers.iter().map(|(_, slices)| slices.iter().map(Slice::estimated_bytes).sum());
        Self { range, declared, bytes: bytes.collect(), layers, depth: 0 }
    }

    fn total(&self) -> u64 {
        self.bytes.iter().sum()
    }

    /// How much more than its largest layer a reader would fetch if nothing were folded.
    fn overhead(&self) -> u64 {
        let largest = self.bytes.iter().copied().max().unwrap_or(0).max(self.declared).max(1);
        (self.total() + self.declared).saturating_sub(largest).saturating_mul(100) / largest
    }

    /// How many layers must go, whatever it costs, or can go at little cost.
    fn least_depth(&self, sparsely_used: &BTreeSet<ObjectId>) -> usize {
        if self.declared == self.range.len() || self.overhead() >= MUST_FOLD {
            return self.layers.len();
        }
        let sums = self.bytes.iter().scan(0, |sum, bytes| {
            *sum += bytes;
            Some(*sum)
        });
        let cheap = sums.take_while(|sum| *sum <= self.declared + self.declared / 2).count();
        let too_deep =
            if self.layers.len() - cheap >= MAX_DEPTH { self.layers.len() - 1 } else { 0 };
        let pins = |slice: &Slice| sparsely_used.contains(&slice.segment.id);
        let pinning = self.layers.iter().rposition(|(_, slices)| slices.iter().any(pins));
        cheap.max(too_deep).max(pinning.map_or(0, |layer| layer + 1))
    }

    fn into_fold(mut self) -> Fold {
        self.layers.truncate(self.depth);
        let (dropped, mut layers): (_, Vec<_>) = self.layers.into_iter().unzip();
        if self.declared == self.range.len() {
            layers.clear();
        }
        Fold { range: self.range, absorbed: Manifest { layers }, dropped }
    }
}

/// Decides for each of `cells`, given with the bytes declared in it, what to fold.
pub fn plan_folds(old: &Manifest, cells: &[(ByteRange, u64)]) -> Vec<Fold> {
    let sparsely_used = sparsely_used(old);
    let mut stacks: Vec<_> =
        cells.iter().map(|&(range, bytes)| Stack::new(old, range, bytes)).collect();
    stacks.iter_mut().for_each(|stack| stack.depth = stack.least_depth(&sparsely_used));

    // The thickest cells go first, a few in each save, so that no one save pays for them all.
    let mut effort = EFFORT.saturating_mul(cells.iter().map(|(_, declared)| declared).sum());
    let mut thickest: Vec<_> = stacks.iter_mut().filter(|s| s.overhead() >= MAY_FOLD).collect();
    thickest.sort_by_key(|stack| Reverse(stack.overhead()));
    for stack in thickest {
        if effort > 0 {
            stack.depth = stack.layers.len();
            effort = effort.saturating_sub(stack.total());
        }
    }
    stacks.into_iter().map(Stack::into_fold).collect()
}

/// Segments of which the image uses less than half, and whose space it thereby keeps in use.
pub fn sparsely_used(image: &Manifest) -> BTreeSet<ObjectId> {
    let mut unused = BTreeMap::new();
    for Slice { range, segment } in image.slices() {
        *unused.entry(segment.id).or_insert(i128::from(segment.hull.len())) -=
            2 * i128::from(range.len());
    }
    unused.into_iter().filter_map(|(id, excess)| (excess > 0).then_some(id)).collect()
}

/// The image after a save. `folds` and `written` are both in file order.
pub fn stack(
    old: &Manifest,
    folds: &[Fold],
    written: impl Iterator<Item = Arc<Segment>>,
) -> Manifest {
    let mut removed = vec![Vec::new(); old.layers.len()];
    for fold in folds {
        fold.dropped.iter().for_each(|layer| removed[*layer].push(fold.range));
    }
    let inherited = old.layers.iter().zip(removed).map(|(layer, removed)| {
        let starts = [0].into_iter().chain(removed.iter().map(|range| range.end));
        let ends = removed.iter().map(|range| range.start).chain([u64::MAX]);
        let kept = starts.zip(ends).map(|(start, end)| ByteRange::new(start, end));
        kept.flat_map(|range| slices_within(layer, range)).collect()
    });
    let layers = [written.map(Slice::whole).collect::<Vec<_>>()].into_iter().chain(inherited);
    Manifest { layers: layers.filter(|layer| !layer.is_empty()).collect() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::segment;

    const CELL: u64 = 1000;

    /// Saves `declared` scattered bytes in each of 50 cells. Gives the bytes written.
    fn save(image: &mut Manifest, round: u32, declared: u64) -> u64 {
        let cells: Vec<_> =
            (0..50).map(|cell| (ByteRange::at(cell * CELL, CELL), declared)).collect();
        let folds = plan_folds(image, &cells);
        let bytes = |fold: &Fold| (fold.absorbed.estimated_bytes() + declared).min(CELL);
        let written =
            (0..).zip(&folds).map(|(cell, f)| segment(round * 50 + cell, f.range, bytes(f)));
        *image = stack(image, &folds, written);
        folds.iter().map(bytes).sum()
    }

    #[test]
    fn a_full_save_inherits_nothing() {
        let mut image = Manifest::default();
        save(&mut image, 0, 20);
        save(&mut image, 1, CELL);
        assert_eq!((image.layers.len(), image.estimated_bytes()), (1, 50 * CELL));
    }

    #[test]
    fn small_updates_stay_cheap_and_the_image_thin() {
        let mut image = Manifest::default();
        let full = save(&mut image, 0, CELL);
        for round in 1..300 {
            assert!(save(&mut image, round, 20) <= full / 5, "round {round}");
            assert!(image.estimated_bytes() <= full * 13 / 10, "round {round}");
            assert!(image.cut_to(ByteRange::at(0, CELL)).layers.len() <= MAX_DEPTH);
        }
    }

    #[test]
    fn a_sliver_does_not_pin_a_segment() {
        let mut sliver = Slice::whole(segment(0, ByteRange::at(0, CELL), CELL));
        sliver.range.end = 100;
        let folds =
            plan_folds(&Manifest { layers: vec![vec![sliver]] }, &[(ByteRange::at(0, CELL), 0)]);
        assert_eq!(folds[0].absorbed.estimated_bytes(), 100);
    }
}
