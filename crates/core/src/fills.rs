//! What the bytes of an image are where no layer has them, if they are not zero.
//!
//! An array's `_FillValue` is stored once, with the array's range, and every reader paints it under the layers.
//! So a land mask costs a save nothing, however finely it is cut.

use serde::{Deserialize, Serialize};

use crate::ByteRange;
use crate::codec::at_most;

/// The longest pattern, which is that of the largest number.
pub const MAX_PATTERN: usize = 16;
/// The most fills of one image: one for each array.
pub const MAX_FILLS: usize = crate::arrays::MAX_ARRAYS;

/// A range of a file, and the bytes that repeat in it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fill {
    /// Where it counts.
    pub range: ByteRange,
    /// The byte at an offset of the file is the one at that offset modulo the pattern's length.
    /// So cutting the range leaves the pattern as it is.
    #[serde(deserialize_with = "at_most::<MAX_PATTERN, _, _>")]
    pub pattern: Vec<u8>,
}

impl Fill {
    /// Repeats `cell` from the start of `range`.
    pub fn of_cell(range: ByteRange, mut cell: Vec<u8>) -> Self {
        let phase = range.start.checked_rem(cell.len() as u64).unwrap_or(0);
        cell.rotate_right(phase as usize);
        Self { range, pattern: cell }
    }

    /// Whether it has a range and a pattern, within the limits.
    pub fn is_sound(&self) -> bool {
        !self.range.is_empty() && (1..=MAX_PATTERN).contains(&self.pattern.len())
    }

    /// The fill of a `range` that has no other.
    pub fn of_zeros(range: ByteRange) -> Self {
        Self { range, pattern: vec![0] }
    }

    /// The part of it that is `within`, if any is.
    pub fn cut_to(&self, within: ByteRange) -> Option<Self> {
        Some(Self { range: self.range.intersect(within)?, pattern: self.pattern.clone() })
    }

    /// Gives `bytes` the values that it has from the file's `offset` on.
    pub fn paint(&self, offset: u64, bytes: &mut [u8]) {
        let phase = (offset % self.pattern.len() as u64) as usize;
        let mut painted = bytes.len().min(self.pattern.len());
        let values = self.pattern.iter().cycle().skip(phase);
        bytes[..painted].iter_mut().zip(values).for_each(|(byte, value)| *byte = *value);
        while painted < bytes.len() {
            let more = painted.min(bytes.len() - painted);
            bytes.copy_within(..more, painted);
            painted += more;
        }
    }
}

/// What the saves of an image's arrays have done about their cells. Only the next save of those arrays needs it.
///
/// Layers alone cannot show that: an import stores no holes, and a flat save stores its fills as bytes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CellHistory {
    /// Whether it says so, if no range is `held`. Builds before 0.3 stored no history.
    pub holds_nothing: bool,
    /// The ranges in which some save is known to have held every cell. They are sorted and disjoint.
    #[serde(deserialize_with = "at_most::<MAX_FILLS, _, _>")]
    pub held: Vec<ByteRange>,
    /// The fills that a flat save or a copy may have put into the layers, each for a whole array, in order.
    #[serde(deserialize_with = "at_most::<MAX_FILLS, _, _>")]
    pub painted: Vec<Fill>,
}

impl CellHistory {
    /// The history with these lists.
    pub fn new(held: Vec<ByteRange>, painted: Vec<Fill>) -> Self {
        Self { holds_nothing: held.is_empty(), held, painted }
    }

    /// Notes that these sorted `fills` have been stored as bytes, wherever a cell may be unheld.
    pub fn note_painted(&mut self, fills: &[Fill]) {
        let painted = Vec::from_iter(self.painted.iter().map(|fill| fill.range));
        self.painted.extend(without(&without(fills, &self.held), &painted));
        self.painted.sort_unstable_by_key(|fill| fill.range);
    }

    /// Whether its lists are in order, and its fills are sound.
    pub fn is_sound(&self) -> bool {
        self.held.is_sorted_by(|a, b| a.end <= b.start) && are_sound(&self.painted)
    }
}

/// What a copy of an image takes over, besides the bytes of its layers.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopiedCells {
    /// The image's fills.
    #[serde(deserialize_with = "at_most::<MAX_FILLS, _, _>")]
    pub fills: Vec<Fill>,
    /// Its history.
    pub history: CellHistory,
}

impl CopiedCells {
    /// Notes that the copy has stored some holes of each of these sorted `arrays`, as they read.
    pub fn note_stored_holes(&mut self, arrays: impl Iterator<Item = ByteRange>) {
        let as_read = |range| {
            let fill = meeting(&self.fills, range).first();
            Fill { range, pattern: fill.map_or(vec![0], |fill| fill.pattern.clone()) }
        };
        let painted = Vec::from_iter(arrays.map(as_read));
        self.history.note_painted(&painted);
    }

    /// Whether its lists are in order, and its fills are sound.
    pub fn is_sound(&self) -> bool {
        are_sound(&self.fills) && self.history.is_sound()
    }
}

/// Whether each of `fills` is sound, and they are sorted and disjoint.
pub fn are_sound(fills: &[Fill]) -> bool {
    fills.iter().all(Fill::is_sound) && fills.is_sorted_by(|a, b| a.range.end <= b.range.start)
}

/// Those of the sorted `fills` that meet `range`.
pub fn meeting(fills: &[Fill], range: ByteRange) -> &[Fill] {
    let rest = &fills[fills.partition_point(|fill| fill.range.end <= range.start)..];
    &rest[..rest.partition_point(|fill| fill.range.start < range.end)]
}

/// What is left of the sorted `fills` outside the sorted `holes`.
pub fn without(fills: &[Fill], holes: &[ByteRange]) -> Vec<Fill> {
    let mut left = Vec::new();
    for fill in fills {
        left.extend(fill.range.without(holes).filter_map(|part| fill.cut_to(part)));
    }
    left
}

/// The sorted `fills` within `range`, and zeros between them, so that every byte has one.
pub fn covering(fills: &[Fill], range: ByteRange) -> Vec<Fill> {
    let mut all = Vec::from_iter(meeting(fills, range).iter().filter_map(|it| it.cut_to(range)));
    let filled = Vec::from_iter(all.iter().map(|fill| fill.range));
    all.extend(range.without(&filled).map(Fill::of_zeros));
    all.sort_unstable_by_key(|fill| fill.range);
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_of_a_fill_has_the_cells_of_the_whole_wherever_that_begins() {
        for start in 0..9 {
            let fill = Fill::of_cell(ByteRange::at(start, 40), vec![1, 2, 3, 4]);
            let whole = [1, 2, 3, 4].repeat(10);
            for (skipped, length) in [(0, 40), (1, 2), (3, 30), (7, 0), (39, 1)] {
                let mut bytes = vec![0; length];
                let part = fill.cut_to(ByteRange::new(start + skipped as u64, 99)).unwrap();
                part.paint(part.range.start, &mut bytes);
                assert_eq!(bytes, whole[skipped..][..length]);
            }
        }
    }
}
