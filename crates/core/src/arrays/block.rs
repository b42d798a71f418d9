//! The part of an array that one rank holds, and the pieces that it comes to.

use super::{Array, Cells, Element, Order};
use crate::Piece;
use crate::table::MAX_BUFFER;

/// A box of cells of one array. In memory it is dense, in the array's order, inside its halo.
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

    /// These `cells` of `array`, with no halo.
    pub(super) fn of_cells(array: &Array, cells: &Cells) -> Self {
        let whole = Self::whole(&array.name, array.element, array.order, &array.shape);
        whole.part(&cells.start, &cells.lengths())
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
        let bytes =
            self.axes().map(|axis| axis.held).fold(array.element.size(), u64::saturating_mul);
        match bytes <= MAX_BUFFER {
            true => Ok(bytes),
            false => Err(format!("its block of {array} is larger than any memory")),
        }
    }

    /// The axes, starting with the one whose index varies fastest.
    fn axes(&self) -> impl Iterator<Item = Axis> {
        let axes = self.array.shape.len();
        (0..axes).map(move |speed| {
            let axis = if self.array.order == Order::C { axes - 1 - speed } else { speed };
            let (count, halo) = (self.count[axis], self.halo_before[axis]);
            let held = count.saturating_add(halo).saturating_add(self.halo_after[axis]);
            Axis { cells: self.array.shape[axis], start: self.start[axis], count, halo, held }
        })
    }

    /// Its pieces, if the array is at `offset` in a file and the halo begins at `position` in
    /// memory. The caller has seen [`Self::memory_bytes`] succeed, and the array fits in a file.
    pub fn rows(&self, offset: u64, position: u64) -> Rows {
        let length = self.array.element.size();
        let mut rows = Rows { offset, position, length, strides: Vec::new(), indices: 0..0 };
        if self.count.contains(&0) {
            return rows;
        }
        let (mut in_file, mut in_memory) = (length, length);
        for Axis { cells, start, count, halo, held } in self.axes() {
            rows.offset += start * in_file;
            rows.position += halo * in_memory;
            match rows.length == in_file && rows.length == in_memory {
                true => rows.length *= count,
                false => rows.strides.push(Stride { count, in_file, in_memory }),
            }
            (in_file, in_memory) = (in_file * cells, in_memory * held);
        }
        rows.indices.end = rows.strides.iter().map(|stride| stride.count).product();
        rows
    }
}

struct Axis {
    /// The cells of the whole array along this axis.
    cells: u64,
    start: u64,
    count: u64,
    /// The cells in memory before the block.
    halo: u64,
    /// All the cells in memory.
    held: u64,
}

/// The longest stretches of a block that are contiguous both in the file and in memory, in file
/// order, each with its position in memory.
#[derive(Debug, Clone, Hash)]
pub struct Rows {
    offset: u64,
    position: u64,
    length: u64,
    strides: Vec<Stride>,
    indices: std::ops::Range<u64>,
}

/// An axis along which one row does not reach, and the bytes from one row to the next along it.
#[derive(Debug, Clone, Hash)]
struct Stride {
    count: u64,
    in_file: u64,
    in_memory: u64,
}

impl Rows {
    /// How many are left.
    pub fn remaining(&self) -> u64 {
        self.indices.end - self.indices.start
    }

    /// The same bytes of the file, all taken from the `room` bytes of memory at `position`.
    pub fn repeating(mut self, position: u64, room: u64) -> [Self; 2] {
        self.position = position;
        self.strides.iter_mut().for_each(|stride| stride.in_memory = 0);
        let repeats = self.length / room;
        let mut full =
            Self { length: room, indices: 0..self.indices.end * repeats, ..self.clone() };
        full.strides.insert(0, Stride { count: repeats, in_file: room, in_memory: 0 });
        let rest =
            Self { offset: self.offset + repeats * room, length: self.length % room, ..self };
        [full, rest]
    }
}

impl Iterator for Rows {
    type Item = (Piece, u64);

    fn next(&mut self) -> Option<Self::Item> {
        let (mut rest, mut offset, mut position) =
            (self.indices.next()?, self.offset, self.position);
        for Stride { count, in_file, in_memory } in &self.strides {
            offset += rest % count * in_file;
            position += rest % count * in_memory;
            rest /= count;
        }
        Some((Piece { offset, length: self.length }, position))
    }
}
