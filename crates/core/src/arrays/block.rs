//! The part of an array that one rank holds, and the pieces that it comes to.

use std::ops::Range;
use std::sync::Arc;

use super::map::Runs;
use super::{Array, Cells, Element, Map, Order, Rows, Step};
use crate::table::MAX_BUFFER;

/// A box of cells of one array, or the cells of a map. In memory it is dense, in the array's order, inside its halo.
///
/// Every list has one entry for each axis, in the order in which the array is indexed.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Block {
    array: Array,
    start: Vec<u64>,
    count: Vec<u64>,
    halo_before: Vec<u64>,
    halo_after: Vec<u64>,
    is_replicated: bool,
    pub(super) may_be_longer: bool,
    /// If it is held by a map: the map, and the axes through which its ids count.
    mapping: Option<(Map, Range<usize>)>,
}

impl Block {
    /// A whole array, which all ranks that list it hold alike. The lowest of them saves it.
    pub fn whole(name: &str, element: Element, order: Order, shape: &[u64]) -> Self {
        // With fewer than two axes the orders are the same, and must compare so.
        let order = if shape.len() < 2 { Order::C } else { order };
        let zeros = vec![0; shape.len()];
        Self {
            array: Array { name: name.to_owned(), element, order, shape: shape.to_vec() },
            start: zeros.clone(),
            count: shape.to_vec(),
            halo_before: zeros.clone(),
            halo_after: zeros,
            is_replicated: true,
            may_be_longer: false,
            mapping: None,
        }
    }

    /// Only `count` cells along each axis, after the first `start`. They are this rank's own.
    pub fn part(self, start: &[u64], count: &[u64]) -> Self {
        // An empty block lies nowhere. The last of equal shards may start past the end.
        let start = if count.contains(&0) { vec![0; start.len()] } else { start.to_vec() };
        Self { start, count: count.to_vec(), is_replicated: false, ..self }
    }

    /// With so many cells around it in memory, which are neither saved nor loaded.
    pub fn halo(self, before: &[u64], after: &[u64]) -> Self {
        Self { halo_before: before.to_vec(), halo_after: after.to_vec(), ..self }
    }

    /// Only the cells of `map`, whose ids count through the adjacent `axes` in the array's order.
    /// In memory one axis, as long as the map, takes the place of those. Every other axis is whole.
    pub fn by_map(self, map: &Map, axes: Range<usize>) -> Self {
        Self { mapping: Some((map.clone(), axes)), is_replicated: false, ..self }
    }

    /// Says that the program may hold more cells than this has. A save must then cover its whole array.
    #[doc(hidden)]
    pub fn maybe_longer(self, may_be_longer: bool) -> Self {
        Self { may_be_longer, ..self }
    }

    /// The bytes inside its halo, if it has one. The caller has seen [`Self::memory_bytes`] succeed.
    pub fn bytes_inside_halo(&self) -> Option<u64> {
        let has_halo = self.halo_before.iter().chain(&self.halo_after).any(|cells| *cells > 0);
        has_halo.then(|| {
            self.count.iter().copied().fold(self.array.element.size(), u64::saturating_mul)
        })
    }

    /// Makes it the block whose memory has just its [rows](Self::rows), back to back.
    pub fn drop_halo(&mut self) {
        self.halo_before.fill(0);
        self.halo_after.fill(0);
    }

    /// Whether it is held by a map.
    pub(super) fn is_mapped(&self) -> bool {
        self.mapping.is_some()
    }

    /// Its cells. The caller has seen [`Self::memory_bytes`] succeed.
    pub(super) fn cells(&self) -> Cells {
        let end = self.start.iter().zip(&self.count).map(|(start, count)| start + count);
        Cells { start: self.start.clone(), end: end.collect() }
    }

    /// The array that it is a part of.
    pub fn array(&self) -> &Array {
        &self.array
    }

    /// Whether every rank that lists the array holds these same cells.
    pub fn is_replicated(&self) -> bool {
        self.is_replicated
    }

    /// The bytes of memory that it takes with its halo, or why it cannot be.
    pub fn memory_bytes(&self) -> Result<u64, String> {
        let Self { array, start, count, halo_before, halo_after, .. } = self;
        let axes = array.shape.len();
        if [start, count, halo_before, halo_after].iter().any(|list| list.len() != axes) {
            return Err(format!("its block of {array} does not have {axes} axes"));
        }
        if self.axes().any(|axis| axis.start > axis.cells || axis.count > axis.cells - axis.start) {
            return Err(format!("its block of {count:?} cells after {start:?} is outside {array}"));
        }
        self.check_mapping()?;
        let bytes =
            self.axes().map(|axis| axis.held).fold(array.element.size(), u64::saturating_mul);
        match bytes <= MAX_BUFFER {
            true => Ok(bytes),
            false => Err(format!("its block of {array} is larger than any memory")),
        }
    }

    fn check_mapping(&self) -> Result<(), String> {
        let Some((map, axes)) = &self.mapping else { return Ok(()) };
        let array = &self.array;
        if array.shape.get(axes.clone()).is_none_or(<[u64]>::is_empty) {
            return Err(format!("its map is for the axes {axes:?}, which {array} does not have"));
        }
        if self.halo_before.iter().chain(&self.halo_after).any(|cells| *cells > 0) {
            return Err(format!(
                "its block of {array} has a map and a halo; list ghosts in the map"
            ));
        }
        if self.count != array.shape {
            return Err(format!("its block of {array} has a map, and so cannot be a part too"));
        }
        map.check(self.cells_along(axes)).map_err(|why| format!("its map of {array} {why}"))
    }

    /// How many cells a save takes from it. It must be sound.
    pub(super) fn saved_cells(&self) -> u64 {
        let saved =
            |axis: Axis<'_>| axis.map.map_or(axis.count, |map| map.saved.listed.extents.bytes());
        self.axes().map(saved).fold(1, u64::saturating_mul)
    }

    fn cells_along(&self, axes: &Range<usize>) -> u64 {
        self.array.shape[axes.clone()].iter().copied().fold(1, u64::saturating_mul)
    }

    /// The axes, starting with the one whose index varies fastest. Those of a map count as one.
    fn axes(&self) -> impl Iterator<Item = Axis<'_>> {
        self.array.fastest_first().filter_map(move |axis| match &self.mapping {
            Some((map, axes)) if axes.contains(&axis) && axes.end <= self.count.len() => {
                let cells = self.cells_along(axes);
                let held = map.length;
                let all = Axis { cells, start: 0, count: cells, halo: 0, held, map: Some(map) };
                (axis == axes.start).then_some(all)
            }
            _ => {
                let (count, halo) = (self.count[axis], self.halo_before[axis]);
                let held = count.saturating_add(halo).saturating_add(self.halo_after[axis]);
                let cells = self.array.shape[axis];
                Some(Axis { cells, start: self.start[axis], count, halo, held, map: None })
            }
        })
    }

    /// The pieces that a save takes, if the array is at `offset` in a file and the halo begins at `position` in
    /// memory. The caller has seen [`Self::memory_bytes`] succeed, and the array fits in a file.
    pub fn rows(&self, offset: u64, position: u64) -> Rows {
        self.rows_with(|map| &map.saved, offset, position)
    }

    /// As [`Self::rows`], for a load, which fills a map's ghosts too.
    pub fn rows_to_load(&self, offset: u64, position: u64) -> Rows {
        self.rows_with(|map| &map.loaded, offset, position)
    }

    fn rows_with(&self, runs_of: fn(&Map) -> &Arc<Runs>, offset: u64, position: u64) -> Rows {
        let length = self.array.element.size();
        let mut rows = Rows { offset, position, length, map: None, steps: Vec::new() };
        if self.count.contains(&0) {
            return Rows { length: 0, ..rows };
        }
        let (mut in_file, mut in_memory) = (length, length);
        for Axis { cells, start, count, halo, held, map } in self.axes() {
            rows.offset += start * in_file;
            rows.position += halo * in_memory;
            let is_contiguous = rows.length == in_file && rows.length == in_memory;
            match map.map(runs_of).cloned() {
                // A mapped block has no halo, so all that varies faster is one cell of the map.
                Some(runs) => rows.map = Some(runs),
                None if is_contiguous && rows.steps.is_empty() && rows.map.is_none() => {
                    rows.length *= count;
                }
                None if count == 1 => {}
                None => rows.steps.push(Step { count, in_file, in_memory }),
            }
            (in_file, in_memory) = (in_file * cells, in_memory * held);
        }
        rows
    }
}

struct Axis<'a> {
    /// The cells of the whole array along this axis.
    cells: u64,
    start: u64,
    count: u64,
    /// The cells in memory before the block.
    halo: u64,
    /// All the cells in memory.
    held: u64,
    map: Option<&'a Map>,
}
