//! What a save of arrays does about the cells that no rank holds.
//!
//! Invariant: a cell that no save has held has its array's `_FillValue` of the newest save, or is zero if that
//! gives none. A save that cannot see to that is refused.

use super::fill::fill_cell;
use super::inventory::Held;
use super::{Contents, Inventory};
use crate::fills::{self, CellHistory, CopiedCells, Fill};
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
    /// What the image takes over, if it is a copy.
    pub copied: Option<Box<CopiedCells>>,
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
            if cells >= array.cells() {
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

    /// What a save that has so many `bytes` of a file of this `size` inherits of the image `old`, if it has one, and
    /// the history of the image that it makes. One that `is_flat` stores its fills as bytes.
    ///
    /// # Errors
    /// If `old` has an earlier fill value among its bytes, in an array that the save leaves in part.
    pub fn inherited(
        &self,
        old: Option<Manifest>,
        (bytes, size): (u64, u64),
        is_flat: bool,
    ) -> Result<(Manifest, CellHistory), SheafError> {
        let file = ByteRange::new(0, size);
        let before = old.as_ref().map(|old| old.history(size)).unwrap_or_default();
        let mut image = old.unwrap_or_default().cut_to(file);
        let mut history = match &self.copied {
            Some(copied) => {
                image.fills.clone_from(&copied.fills);
                copied.history.clone()
            }
            None if self.arrays.file_size() == 0 => return Ok((image, CellHistory::default())),
            None if bytes >= size => return Ok((image, CellHistory::new(vec![file], Vec::new()))),
            None => {
                if !self.afresh.is_empty() {
                    image = image.without(&self.afresh);
                }
                let history = self.history_after(&before)?;
                image.fills = fills::without(&self.fills, &history.held);
                history
            }
        };
        // Readers would paint fills that nobody could ever see.
        if image.layers.last().is_some_and(|oldest| is_dense(oldest, file)) {
            image.fills.clear();
        }
        if is_flat {
            history.note_painted(&image.fills);
        }
        Ok((image, history))
    }

    /// What this save makes of the history `before` it.
    fn history_after(&self, before: &CellHistory) -> Result<CellHistory, SheafError> {
        let still_held = before.held.iter().flat_map(|range| range.without(&self.afresh));
        let held = joined(still_held.chain(self.covered.iter().copied()));
        let painted = fills::without(&fills::without(&before.painted, &self.afresh), &held);
        painted.iter().try_for_each(|fill| self.check_unchanged(fill))?;
        Ok(CellHistory::new(held, painted))
    }

    /// Fails unless this save gives its array the fill value that has been `painted` there.
    fn check_unchanged(&self, painted: &Fill) -> Result<(), SheafError> {
        let given = fills::meeting(&self.fills, painted.range).first();
        if given.map_or(&[0][..], |fill| &fill.pattern) == painted.pattern {
            return Ok(());
        }
        let mut arrays = self.arrays.iter();
        let found = arrays.find(|(array, start)| painted.range.start < start + array.bytes());
        let Some((array, _)) = found else { return Ok(()) };
        Err(Status::Invalid.because(format!(
            "this save changes, adds or omits the _FillValue of {array}. A flat file, or a copy of one or of very many \
             holes, has the earlier value in the cells that no save has held, and cannot tell those from the \
             others. Give the _FillValue as before, or save every cell of the array once"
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
