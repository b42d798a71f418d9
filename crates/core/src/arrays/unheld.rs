//! What a save of arrays does about the cells that no rank holds.
//!
//! Invariant: a cell that no save has held has its array's `_FillValue` of the newest save, or is zero if that
//! gives none. A save that cannot see to that is refused.

use super::fill::fill_cell;
use super::inventory::Held;
use super::{Contents, Inventory};
use crate::fills::{self, CellHistory, Fill};
use crate::image::Manifest;
use crate::scatter::is_dense;
use crate::{ByteRange, SheafError, Status};

/// The rules for the cells that no rank holds in one save.
#[derive(Debug, Clone, Default)]
pub struct Unheld {
    /// The arrays of the save. If there are none, all is inherited.
    arrays: Contents,
    /// Those that inherit nothing, in order.
    afresh: Vec<ByteRange>,
    /// Those of which the save has every cell, in order.
    covered: Vec<ByteRange>,
    /// Those that have a fill value other than zero, in order.
    fills: Vec<Fill>,
    /// Whether every array is one of those that inherit nothing, or is replicated.
    pub inherits_nothing: bool,
    /// The history that the image takes over, if it is a copy.
    pub copied: Option<Box<CellHistory>>,
}

impl Unheld {
    /// The rules for a save of plain pieces. If it has `arrays` it is an import, whose holes are cells that are zero.
    pub fn of_pieces(arrays: &Contents) -> Self {
        let covered = vec![ByteRange::new(0, arrays.file_size())];
        Self { arrays: arrays.clone(), covered, ..Self::default() }
    }

    /// The rules that follow from a whole job's `inventory`. An array inherits nothing if it is
    /// saved by a map, or if some rank omits it and the others leave a gap.
    pub fn of(inventory: &Inventory) -> Self {
        let contents = inventory.contents();
        let (mut afresh, mut covered) = (Vec::new(), Vec::new());
        let mut inherits_nothing = true;
        for ((array, offset), holders) in contents.iter().zip(&inventory.holders) {
            let range = ByteRange::at(offset, array.bytes());
            let Held::InBlocks { cells, is_mapped, .. } = holders.held else {
                covered.push(range);
                continue;
            };
            if !is_mapped && cells >= array.cells() {
                covered.push(range);
            }
            let is_omitted = holders.ranks < inventory.ranks;
            if array.bytes() > 0 && (is_mapped || (is_omitted && cells < array.cells())) {
                afresh.push(range);
            } else {
                inherits_nothing &= array.bytes() == 0;
            }
        }
        let fills = fills_of(contents);
        Self { arrays: contents.clone(), afresh, covered, fills, inherits_nothing, copied: None }
    }

    /// What a save that has so many `bytes` of a file of this `size` inherits of the image `old`, and the
    /// history of the image that it makes. One that `is_flat` copies all that it inherits.
    ///
    /// # Errors
    /// If `old` has an earlier fill value among its bytes, in an array that the save leaves in part.
    pub fn inherited(
        &self,
        old: Manifest,
        (bytes, size): (u64, u64),
        is_flat: bool,
    ) -> Result<(Manifest, CellHistory), SheafError> {
        let file = ByteRange::new(0, size);
        let mut image = old.cut_to(file);
        if self.arrays.file_size() == 0 {
            return Ok((image, CellHistory::default()));
        }
        if let Some(cells) = &self.copied {
            return Ok((image, (**cells).clone()));
        }
        if bytes >= size {
            return Ok((image, CellHistory { held: vec![file], painted: Vec::new() }));
        }
        if !self.afresh.is_empty() {
            image = image.without(&self.afresh);
        }
        let still_held = old.cells.held.iter().flat_map(|range| range.without(&self.afresh));
        let held = joined(still_held.chain(self.covered.iter().copied()));
        let mut painted = fills::without(&fills::without(&old.cells.painted, &self.afresh), &held);
        painted.iter().try_for_each(|fill| self.check_unchanged(fill))?;
        // Readers would paint fills that nobody could ever see.
        let is_covered = image.layers.last().is_some_and(|oldest| is_dense(oldest, file));
        image.fills = if is_covered { Vec::new() } else { fills::without(&self.fills, &held) };
        if is_flat && !is_covered {
            // Those that were painted before are among them.
            painted.clone_from(&image.fills);
        }
        Ok((image, CellHistory { held, painted }))
    }

    /// Fails unless this save gives its array the fill value that has been `painted` there.
    fn check_unchanged(&self, painted: &Fill) -> Result<(), SheafError> {
        let is_same = |fill: &Fill| fill.pattern == painted.pattern;
        if fills::meeting(&self.fills, painted.range).iter().any(is_same) {
            return Ok(());
        }
        let mut arrays = self.arrays.iter();
        let found = arrays.find(|(array, start)| painted.range.start < start + array.bytes());
        let Some((array, _)) = found else { return Ok(()) };
        Err(Status::Invalid.because(format!(
            "this save changes or omits the _FillValue of {array}. A flat file, a copy, or one that began from \
             SHEAF_FROM, has the earlier one in the cells that no save has held, and cannot tell those \
             from the others. Give the earlier _FillValue again, or save every cell of the array once"
        )))
    }
}

/// The bytes of `ranges`, in as few as can be and in order.
fn joined(ranges: impl Iterator<Item = ByteRange>) -> Vec<ByteRange> {
    let mut ranges = Vec::from_iter(ranges.filter(|range| !range.is_empty()));
    ranges.sort_unstable();
    ranges.dedup_by(|next, last| {
        let meets = next.start <= last.end;
        *last = if meets { last.cover(*next) } else { *last };
        meets
    });
    ranges
}

fn fills_of(arrays: &Contents) -> Vec<Fill> {
    let fill = |(array, offset)| {
        let cell = fill_cell(array, arrays.metadata()).ok()?;
        Some(Fill::of_cell(ByteRange::at(offset, array.bytes()), cell))
    };
    // Zeros need no fill.
    let is_visible = |fill: &Fill| fill.is_sound() && fill.pattern.iter().any(|byte| *byte != 0);
    arrays.iter().filter_map(fill).filter(is_visible).collect()
}
