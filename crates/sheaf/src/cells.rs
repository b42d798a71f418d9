//! Cells that lie anywhere in an application's memory, with a stride along each axis.

#![allow(unsafe_code)]

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::slice;

/// As many as Fortran allows.
pub const MOST_AXES: usize = 15;

/// The Fortran module's `cells`, which must be changed with this.
#[repr(C)]
#[derive(Debug, Clone, Copy, Default)]
pub struct Cells {
    /// The address of the first.
    pub first: usize,
    /// The bytes of each.
    pub width: usize,
    /// If not 0, each cell is a wide truth value, which has these bits when true, and packs to one byte.
    pub truth: i64,
    /// How many of the extents and strides count.
    pub axes: usize,
    /// The first axis varies fastest.
    pub extents: [usize; MOST_AXES],
    /// In bytes.
    pub strides: [isize; MOST_AXES],
}

/// The longest stretches of some cells that have no gaps, in the cells' order.
struct Rows<'a> {
    cells: &'a Cells,
    /// The first axis along which one row does not reach.
    outer_axis: usize,
    length: usize,
    indices: [usize; MOST_AXES],
    next: Option<usize>,
}

impl Iterator for Rows<'_> {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let row = self.next.take()?;
        let mut address = row;
        for axis in self.outer_axis..self.cells.axes {
            let stride = self.cells.strides[axis];
            if self.indices[axis] + 1 < self.cells.extents[axis] {
                self.indices[axis] += 1;
                self.next = Some(address.wrapping_add_signed(stride));
                break;
            }
            address = address.wrapping_add_signed(-stride * self.indices[axis] as isize);
            self.indices[axis] = 0;
        }
        Some(row)
    }
}

impl Cells {
    /// Cells of `width` bytes, from their `first` along `axes`, each of which is an extent and a stride.
    /// Axes beyond the most that there can be are left out.
    pub fn new(first: usize, width: usize, axes: &[(usize, isize)]) -> Self {
        let mut cells = Self { first, width, axes: axes.len().min(MOST_AXES), ..Self::default() };
        for (axis, (extent, stride)) in axes.iter().take(MOST_AXES).enumerate() {
            cells.extents[axis] = *extent;
            cells.strides[axis] = *stride;
        }
        cells
    }

    /// The same cells, such that their rows come by rising addresses. If they have no such order, some may overlap.
    pub fn in_order_of_addresses(&self) -> Option<Self> {
        if self.is_empty() {
            return Some(Self::default());
        }
        let axes = self.extents.into_iter().zip(self.strides).take(self.axes);
        let mut axes = Vec::from_iter(axes.filter(|(extent, _)| *extent > 1));
        axes.sort_unstable_by_key(|(_, stride)| stride.abs());
        let (mut first, mut reach) = (self.first, self.width);
        for (extent, stride) in &mut axes {
            if stride.unsigned_abs() < reach {
                return None;
            }
            let span = (*extent - 1) * stride.unsigned_abs();
            first -= if *stride < 0 { span } else { 0 };
            (*stride, reach) = (stride.abs(), reach + span);
        }
        Some(Self::new(first, self.width, &axes))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.width == 0 || self.extents[..self.axes].contains(&0)
    }

    fn rows(&self) -> Rows<'_> {
        let mut length = self.width;
        let mut axis = 0;
        while axis < self.axes && (self.extents[axis] == 1 || self.strides[axis] == length as isize)
        {
            length *= self.extents[axis];
            axis += 1;
        }
        let next = (!self.is_empty()).then_some(self.first);
        Rows { cells: self, outer_axis: axis, length, indices: [0; MOST_AXES], next }
    }

    /// Whether they lie back to back, in their order.
    pub fn are_contiguous(&self) -> bool {
        self.is_empty() || self.rows().outer_axis == self.axes
    }

    /// The address after the last cell. No stride may be negative, and there must be a cell.
    fn end(&self) -> usize {
        let reach =
            (0..self.axes).map(|axis| (self.extents[axis] - 1) * self.strides[axis] as usize);
        self.first + reach.sum::<usize>() + self.width
    }

    /// The address and the length of each longest stretch without gaps.
    pub fn stretches(&self) -> impl Iterator<Item = (usize, usize)> {
        let rows = self.rows();
        let length = rows.length;
        rows.map(move |start| (start, length))
    }

    /// Pairs each row with its part of `packed`, until either ends.
    unsafe fn for_each_row(&self, packed: &mut [u8], mut visit: impl FnMut(*mut u8, &mut [u8])) {
        let rows = self.rows();
        let packed_length = if self.truth == 0 { rows.length } else { rows.length / self.width };
        for (part, row) in packed.chunks_mut(packed_length.max(1)).zip(rows) {
            visit(std::ptr::with_exposed_provenance_mut(row), part);
        }
    }

    /// Copies as many of the cells as fit into `packed`.
    ///
    /// # Safety
    /// The cells must be valid for reading.
    pub unsafe fn pack(&self, packed: &mut [u8]) {
        // SAFETY: no more is read of a row than its part stands for.
        unsafe {
            self.for_each_row(packed, |row, part| match self.truth {
                0 => part.copy_from_slice(slice::from_raw_parts(row, part.len())),
                _ => {
                    let cells = slice::from_raw_parts(row, part.len() * self.width);
                    for (byte, cell) in part.iter_mut().zip(cells.chunks(self.width)) {
                        *byte = is_true(cell).into();
                    }
                }
            });
        }
    }

    /// Gives the cells the values in `packed`, and says whether that has changed any.
    ///
    /// # Safety
    /// The cells must be valid for writing, and lie outside `packed`.
    pub unsafe fn unpack(&self, packed: &mut [u8]) -> bool {
        let mut has_changed = false;
        // SAFETY: no more is touched of a row than its part stands for.
        unsafe {
            self.for_each_row(packed, |row, part| {
                has_changed |= match self.truth {
                    0 => assign(slice::from_raw_parts_mut(row, part.len()), part),
                    _ => self.widen(slice::from_raw_parts_mut(row, part.len() * self.width), part),
                };
            });
        }
        has_changed
    }

    fn widen(&self, cells: &mut [u8], truths: &[u8]) -> bool {
        let mut has_changed = false;
        for (cell, byte) in cells.chunks_mut(self.width).zip(truths) {
            has_changed |= is_true(cell) != (*byte != 0);
            let bits = if *byte == 0 { 0 } else { self.truth };
            cell.copy_from_slice(&bits.to_le_bytes()[..self.width]);
            if cfg!(target_endian = "big") {
                cell.reverse();
            }
        }
        has_changed
    }
}

fn is_true(cell: &[u8]) -> bool {
    cell.iter().any(|byte| *byte != 0)
}

fn assign(to: &mut [u8], from: &[u8]) -> bool {
    let differs = to != from;
    if differs {
        to.copy_from_slice(from);
    }
    differs
}

/// Whether the rows of `all` recur with one period, within which each has a place of its own. So it is with the
/// components of a record or the columns of a table, whose rows are single cells, and too many to sweep.
fn take_turns(all: &[Cells]) -> bool {
    let gcd = |mut a: usize, mut b: usize| {
        while b != 0 {
            (a, b) = (b, a % b);
        }
        a
    };
    let strides = all.iter().flat_map(|cells| &cells.strides[cells.rows().outer_axis..cells.axes]);
    let period = strides.map(|stride| stride.unsigned_abs()).fold(0, gcd);
    if period == 0 {
        return false;
    }
    let mut places = Vec::from_iter(all.iter().map(|it| (it.first % period, it.rows().length)));
    places.sort_unstable();
    let next_starts = places.iter().skip(1).map(|it| it.0).chain([places[0].0 + period]);
    places.iter().zip(next_starts).all(|((start, length), next)| start + length <= next)
}

/// Two of `all` that share a byte, of which one at least `needs_own_memory`. No stride may be negative.
pub fn find_sharing(all: &[Cells], needs_own_memory: impl Fn(usize) -> bool) -> Option<[usize; 2]> {
    let mut order = Vec::from_iter((0..all.len()).filter(|at| !all[*at].is_empty()));
    order.sort_unstable_by_key(|at| all[*at].first);
    let mut reach = 0;
    let lie_among_each_other = |at: &usize, next: &usize| {
        reach = all[*at].end().max(reach);
        all[*next].first < reach
    };
    order.chunk_by(lie_among_each_other).filter(|group| group.len() > 1).find_map(|group| {
        let cells = Vec::from_iter(group.iter().map(|at| all[*at]));
        if take_turns(&cells) {
            return None;
        }
        let [a, b] = sweep(&cells, |at| needs_own_memory(group[at]))?.map(|at| group[at]);
        Some([a.min(b), a.max(b)])
    })
}

/// As [`find_sharing`], by sweeping the rows in the order of their addresses.
fn sweep(all: &[Cells], needs_own_memory: impl Fn(usize) -> bool) -> Option<[usize; 2]> {
    let mut rows: Vec<_> = all.iter().map(Cells::rows).collect();
    let firsts =
        rows.iter_mut().enumerate().filter_map(|(at, rows)| Some(Reverse((rows.next()?, at))));
    let mut queue: BinaryHeap<_> = firsts.collect();
    // The end of the row that reaches furthest, and its owner: of all rows, and of those that need their own.
    let mut furthest = (0, 0);
    let mut furthest_own = (0, 0);
    while let Some(Reverse((start, at))) = queue.pop() {
        let (end, other) = if needs_own_memory(at) { furthest } else { furthest_own };
        if start < end {
            return Some([other, at]);
        }
        let reach = (start + rows[at].length, at);
        furthest = furthest.max(reach);
        if needs_own_memory(at) {
            furthest_own = furthest_own.max(reach);
        }
        let lies_among_others = queue.peek().is_some_and(|next| next.0.0 < all[at].end());
        if lies_among_others {
            queue.extend(rows[at].next().map(|start| Reverse((start, at))));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_section_is_packed_in_its_own_order_and_its_gaps_are_left_alone() {
        let mut memory: [u8; 12] = std::array::from_fn(|at| at as u8);
        let section =
            Cells::new(memory.as_mut_ptr().expose_provenance() + 2, 1, &[(2, -2), (2, 8)]);
        let mut packed = [0; 4];
        // SAFETY: the section lies within `memory`.
        unsafe {
            section.pack(&mut packed);
            assert_eq!(packed, [2, 0, 10, 8]);
            assert!(!section.unpack(&mut packed));
            assert!(section.unpack(&mut [20, 21, 22]));
        }
        assert_eq!(memory, [21, 1, 20, 3, 4, 5, 6, 7, 8, 9, 22, 11]);
        assert!(!section.are_contiguous());
    }

    #[test]
    fn wide_truths_pack_to_bytes_and_come_back_with_the_compilers_bits() {
        let mut memory = [0_i32, -1, 0];
        let first = memory.as_mut_ptr().expose_provenance();
        let truths = Cells { truth: -1, ..Cells::new(first, 4, &[(3, 4)]) };
        let mut packed = [9; 3];
        // SAFETY: the cells are `memory`.
        unsafe {
            truths.pack(&mut packed);
            assert!(truths.unpack(&mut [1, 0, 0]));
        }
        assert_eq!((packed, memory), ([0, 1, 0], [-1, 0, 0]));
    }

    #[test]
    fn sharing_is_found_exactly_when_a_byte_is_in_two() {
        let mut shapes = Vec::new();
        for first in [100, 101, 103, 108] {
            for (length, rows, stride) in [(1, 4, 2), (2, 3, 4), (1, 3, 5), (9, 1, 9), (0, 2, 3)] {
                shapes.push(Cells::new(first, 1, &[(length, 1), (rows, stride)]));
            }
        }
        let bytes = |cells: &Cells| -> BTreeSet<usize> {
            let length = cells.rows().length;
            cells.rows().flat_map(|row| row..row + length).collect()
        };
        let count = shapes.len();
        for choice in 0..count.pow(3) {
            let all = [1, count, count * count].map(|place| shapes[choice / place % count]);
            // The last two may share.
            let share = |a: usize, b: usize| !bytes(&all[a]).is_disjoint(&bytes(&all[b]));
            let found = find_sharing(&all, |at| at == 0);
            assert_eq!(found.is_some(), share(0, 1) || share(0, 2), "{all:?}");
            assert!(found.is_none_or(|[a, b]| a == 0 && share(a, b)));
        }
    }
}
