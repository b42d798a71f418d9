//! Boxes of an array's cells, and what is left of one when others are taken out.

use serde::{Deserialize, Serialize};

use super::{Array, MAX_AXES, Order};
use crate::Rank;
use crate::codec::at_most;

/// The cells from `start` up to `end` along each axis, in the order in which the array is indexed.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cells {
    #[serde(deserialize_with = "at_most::<MAX_AXES, _, _>")]
    pub(super) start: Vec<u64>,
    #[serde(deserialize_with = "at_most::<MAX_AXES, _, _>")]
    pub(super) end: Vec<u64>,
}

impl Cells {
    /// The part of `array` that falls to `rank`, when it is dealt out to `ranks` ranks.
    pub(super) fn share_of(array: &Array, rank: Rank, ranks: u32) -> Self {
        let mut share = Self { start: vec![0; array.shape.len()], end: array.shape.clone() };
        let mut sharers = 0..ranks;
        while sharers.len() > 1 {
            let middle = sharers.start + sharers.len() as u32 / 2;
            // Cutting the slowest axis first keeps the rows long.
            let mut long_axes = share.axes().filter(|&axis| share.length(axis) > 1);
            let slowest = match array.order {
                Order::C => long_axes.next(),
                Order::Fortran => long_axes.next_back(),
            };
            let axis = slowest.unwrap_or(0);
            let cut = share.start[axis] + share.length(axis) / 2;
            if rank.0 < middle {
                share.end[axis] = cut;
                sharers.end = middle;
            } else {
                share.start[axis] = cut;
                sharers.start = middle;
            }
        }
        share
    }

    fn axes(&self) -> std::ops::Range<usize> {
        0..self.start.len()
    }

    fn length(&self, axis: usize) -> u64 {
        self.end[axis] - self.start[axis]
    }

    /// How many cells it has along each axis.
    #[cfg(test)]
    pub(super) fn lengths(&self) -> Vec<u64> {
        self.axes().map(|axis| self.length(axis)).collect()
    }

    /// How many cells it has, or `u64::MAX` if that is less.
    pub(super) fn count(&self) -> u64 {
        self.axes().map(|axis| self.length(axis)).fold(1, u64::saturating_mul)
    }

    /// Whether it is a box within `array`.
    pub(super) fn fits(&self, array: &Array) -> bool {
        let axes = array.shape.len();
        let is_inside =
            |axis: usize| (self.start[axis]..=array.shape[axis]).contains(&self.end[axis]);
        self.start.len() == axes && self.end.len() == axes && self.axes().all(is_inside)
    }

    /// Whether the two have a cell in common.
    pub(super) fn meets(&self, other: &Self) -> bool {
        self.axes().all(|axis| {
            self.start[axis].max(other.start[axis]) < self.end[axis].min(other.end[axis])
        })
    }

    /// Its cells outside `hole`, which it meets, as boxes that do not overlap.
    pub(super) fn without(mut self, hole: &Self) -> Vec<Self> {
        let mut rest = Vec::new();
        for axis in self.axes() {
            if self.start[axis] < hole.start[axis] {
                let mut before = self.clone();
                before.end[axis] = hole.start[axis];
                rest.push(before);
                self.start[axis] = hole.start[axis];
            }
            if hole.end[axis] < self.end[axis] {
                let mut after = self.clone();
                after.start[axis] = hole.end[axis];
                rest.push(after);
                self.end[axis] = hole.end[axis];
            }
        }
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::arrays::{Block, Element};

    #[test]
    fn a_share_has_whole_rows() {
        let share = |order| {
            let block = Block::whole("a", Element::Int8, order, &[8, 6]);
            Cells::share_of(block.array(), Rank(0), 2).lengths()
        };
        assert_eq!([share(Order::C), share(Order::Fortran)], [[4, 6], [8, 3]]);
    }
}
