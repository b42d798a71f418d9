//! What a save of arrays does about the cells that no rank holds.

use super::fill::fill_cell;
use super::inventory::Held;
use super::{Contents, Inventory};
use crate::ByteRange;
use crate::fills::{self, Fill, MAX_FILLS};
use crate::image::Manifest;
use crate::scatter::is_dense;

/// The rules for the cells that no rank holds in one save. By default, as for plain pieces, all is inherited.
#[derive(Debug, Clone, Default)]
pub struct Unheld {
    /// The arrays that inherit nothing, in order.
    afresh: Vec<ByteRange>,
    /// The arrays that have a fill value, in order.
    fills: Vec<Fill>,
    /// Whether every array is one of those that inherit nothing, or is replicated.
    pub inherits_nothing: bool,
}

impl Unheld {
    /// The rules that follow from a whole job's `inventory`. An array inherits nothing if it is
    /// saved by a map, or if some rank omits it and the others leave a gap.
    pub fn of(inventory: &Inventory) -> Self {
        let contents = inventory.contents();
        let mut afresh = Vec::new();
        let mut inherits_nothing = true;
        for ((array, offset), holders) in contents.iter().zip(&inventory.holders) {
            let Held::InBlocks { cells, is_mapped, .. } = holders.held else { continue };
            let is_omitted = holders.ranks < inventory.ranks;
            if array.bytes() > 0 && (is_mapped || (is_omitted && cells < array.cells())) {
                afresh.push(ByteRange::at(offset, array.bytes()));
            } else {
                inherits_nothing &= array.bytes() == 0;
            }
        }
        Self { afresh, fills: fills_of(contents), inherits_nothing }
    }

    /// What the save is to inherit of the image `old`, in a file of `size` bytes that it does not cover.
    pub fn inherited(&self, old: Manifest, size: u64) -> Manifest {
        let mut image = if self.afresh.is_empty() { old } else { old.without(&self.afresh) };
        // Readers would paint fills that nobody could ever see.
        let is_covered = |oldest: &Vec<_>| is_dense(oldest, ByteRange::new(0, size));
        if self.fills.is_empty() || image.layers.last().is_some_and(is_covered) {
            return image;
        }
        let replaced = Vec::from_iter(self.fills.iter().map(|fill| fill.range));
        image.fills = fills::without(&image.fills, &replaced);
        // Zeros need no fill.
        let is_visible = |fill: &&Fill| fill.pattern.iter().any(|byte| *byte != 0);
        image.fills.extend(self.fills.iter().filter(is_visible).cloned());
        image.fills.sort_by_key(|fill| fill.range);
        debug_assert!(image.fills.len() <= MAX_FILLS, "an image keeps its arrays, or all is new");
        image
    }
}

fn fills_of(arrays: &Contents) -> Vec<Fill> {
    let fill = |(array, offset)| {
        let cell = fill_cell(array, arrays.metadata()).ok()?;
        Some(Fill::of_cell(ByteRange::at(offset, array.bytes()), cell))
    };
    arrays.iter().filter_map(fill).filter(Fill::is_sound).collect()
}
