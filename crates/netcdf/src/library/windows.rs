//! A variable is read in *windows*: boxes of cells that lie together in C's order, and that fit its chunks.
//!
//! HDF5 unpacks a whole chunk for any of its cells. A checkpoint takes cells in order, and so comes back to a chunk
//! of whole columns once for each level. So a window has a whole *band*: all chunks that share their place along the
//! slowest axis on which a chunk has several cells.

use std::ops::Range;

/// The bytes of a window whose chunks ask for no more.
const USUAL: usize = 4 << 20;
/// The bytes that one read has at most.
const LARGEST_READ: usize = 32 << 20;
/// HDF5 takes some kilobytes for each chunk that one read touches.
const CHUNKS_AT_ONCE: usize = 1024;

/// A box of cells, as a range along each axis.
pub type Slab = Vec<Range<usize>>;

pub fn cells_in(slab: &Slab) -> usize {
    slab.iter().map(Range::len).product()
}

/// The boxes of these `lengths` that cover `slab`, cut to it. They lie on a grid that starts at cell 0.
fn tiles(slab: Slab, lengths: Vec<usize>) -> impl Iterator<Item = Slab> {
    let numbers_along = |(range, length): (&Range<usize>, &usize)| match range.is_empty() {
        true => 0..0,
        false => range.start / length..range.end.div_ceil(*length),
    };
    let numbers = Slab::from_iter(slab.iter().zip(&lengths).map(numbers_along));
    (0..cells_in(&numbers)).map(move |mut number| {
        let mut tile = slab.clone();
        for (axis, along) in numbers.iter().enumerate().rev() {
            let start = (along.start + number % along.len()) * lengths[axis];
            tile[axis] = start.max(slab[axis].start)..slab[axis].end.min(start + lengths[axis]);
            number /= along.len();
        }
        tile
    })
}

/// The lengths of the largest box in `shape` that has at most so many `cells`, which lie together in C's order.
/// Where it can, it ends after a whole number of `steps`.
fn leading_box(shape: &[usize], mut cells: usize, steps: &[usize]) -> Vec<usize> {
    let mut lengths = shape.to_vec();
    for (length, &step) in lengths.iter_mut().zip(steps).rev() {
        let whole = *length;
        *length = match cells {
            _ if cells >= whole => whole,
            _ if cells >= step => cells / step * step,
            _ => cells.max(1),
        };
        cells /= whole;
    }
    lengths
}

/// The stretches of `part` that lie together in `window`, in order, by the numbers of their cells there.
pub fn stretches(window: &Slab, part: &Slab) -> impl Iterator<Item = Range<usize>> {
    let last_cut = (0..part.len()).rfind(|&axis| part[axis] != window[axis]).unwrap_or(0);
    let length: usize = part[last_cut..].iter().map(Range::len).product();
    (0..cells_in(part) / length.max(1)).map(move |mut number| {
        let (mut first, mut stride) = (0, 1);
        for (axis, (own, all)) in part.iter().zip(window).enumerate().rev() {
            let count = if axis < last_cut { own.len() } else { 1 };
            first += (own.start - all.start + number % count) * stride;
            (number, stride) = (number / count, stride * all.len());
        }
        first..first + length
    })
}

/// How a variable is cut into windows.
pub struct Grid {
    shape: Vec<usize>,
    /// The lengths of a window. They are 1 up to some axis, and the variable's after it.
    window: Vec<usize>,
    /// The lengths of the whole chunks that are read together.
    group: Vec<usize>,
    /// The lengths of one read, which are less than a group's if that is one large chunk.
    read: Vec<usize>,
}

impl Grid {
    /// For a variable of this `shape`, whose cells have `cell` bytes, and of which HDF5 may read each `chunk` whole.
    pub fn new(shape: &[usize], cell: usize, chunk: Option<&[usize]>) -> Self {
        let shape = Vec::from_iter(shape.iter().map(|length| (*length).max(1)));
        let ones = vec![1; shape.len()];
        let Some(chunk) = chunk else {
            let window = leading_box(&shape, USUAL / cell, &ones);
            return Self { group: shape.clone(), read: shape.clone(), shape, window };
        };
        let cells = |lengths: &[usize]| lengths.iter().copied().fold(1, usize::saturating_mul);
        let band = chunk.iter().position(|length| *length > 1).map_or(1, |axis| {
            cells(&shape[axis + 1..]).saturating_mul(chunk[axis].min(shape[axis]))
        });
        let window = leading_box(&shape, band.max(USUAL / cell), chunk);

        let chunks = Vec::from_iter(shape.iter().zip(chunk).map(|(all, one)| all.div_ceil(*one)));
        let fitting = (LARGEST_READ / cell / cells(chunk)).min(CHUNKS_AT_ONCE);
        let together = leading_box(&chunks, fitting, &ones);
        let group = Vec::from_iter(together.iter().zip(chunk).map(|(count, one)| count * one));
        let read = leading_box(&group, LARGEST_READ / cell, &ones);
        Self { shape, window, group, read }
    }

    /// The window that has the cell of this number, and the number of its first cell. It leaves out layers
    /// that have none of the `wanted` cells, among which that cell is.
    pub fn window_at(&self, cell: usize, wanted: &Range<usize>) -> (Slab, usize) {
        let mut slab = vec![0..0; self.shape.len()];
        let (mut stride, mut first, mut slowest) = (1, 0, None);
        for (axis, (&length, &width)) in self.shape.iter().zip(&self.window).enumerate().rev() {
            let start = cell / stride % length / width * width;
            slab[axis] = start..length.min(start + width);
            first += start * stride;
            slowest = if width > 1 { Some((axis, stride)) } else { slowest };
            stride *= length;
        }
        if let Some((axis, layer)) = slowest {
            let skipped = wanted.start.saturating_sub(first) / layer;
            let kept = (wanted.end - first).div_ceil(layer).min(slab[axis].len());
            slab[axis] = slab[axis].start + skipped..slab[axis].start + kept;
            first += skipped * layer;
        }
        (slab, first)
    }

    /// The reads that make up `window`. Those that touch one chunk follow each other.
    pub fn reads(&self, window: &Slab) -> impl Iterator<Item = Slab> {
        tiles(window.clone(), self.group.clone()).flat_map(|group| tiles(group, self.read.clone()))
    }
}

#[test]
fn windows_follow_each_other_and_their_reads_have_each_cell_once() {
    // Such large cells give small shapes several windows.
    const CELL: usize = 1 << 18;
    let cells_of = |shape: &[usize], slab: &Slab| {
        slab.iter().zip(shape).fold(vec![0], |cells, (range, length)| {
            let along = |cell: usize| range.clone().map(move |index| cell * length + index);
            Vec::from_iter(cells.into_iter().flat_map(along))
        })
    };
    let cases: [(&[usize], Option<&[usize]>); 8] = [
        (&[], None),
        (&[3, 1, 7, 5], None),
        (&[100], Some(&[7])),
        (&[9, 11, 13], Some(&[9, 2, 3])),
        (&[9, 11, 13], Some(&[1, 4, 20])),
        (&[3, 50, 60], Some(&[2, 1, 1])),
        (&[5, 40, 40], Some(&[8, 30, 30])),
        (&[4, 700], Some(&[1, 1])),
    ];
    for (shape, chunk) in cases {
        let (grid, all) = (Grid::new(shape, CELL, chunk), shape.iter().product::<usize>());
        for wanted in [0..all, all / 3..all.div_ceil(2)] {
            let mut next = wanted.start;
            while next < wanted.end {
                let (window, first) = grid.window_at(next, &wanted);
                let own = first..first + cells_in(&window);
                assert!(own.contains(&next) && (first == next || next == wanted.start));
                let is_same = |cell| grid.window_at(cell, &wanted) == (window.clone(), first);
                assert!(own.clone().filter(|cell| wanted.contains(cell)).all(is_same));
                let mut read = Vec::new();
                for part in grid.reads(&window) {
                    let placed = stretches(&window, &part).flatten().map(|cell| first + cell);
                    assert!(placed.eq(cells_of(shape, &part)), "{window:?} {part:?}");
                    assert!(cells_in(&part) * CELL <= LARGEST_READ);
                    read.extend(cells_of(shape, &part));
                }
                read.sort_unstable();
                assert!(read.into_iter().eq(own.clone()), "{shape:?} {chunk:?}");
                next = own.end;
            }
        }
    }
}

#[test]
fn a_window_has_whole_bands_of_chunks() {
    let first = |chunk: &[usize], wanted| {
        Grid::new(&[40, 2000, 2000], 8, Some(chunk)).window_at(0, &(0..wanted)).0
    };
    assert_eq!(first(&[3, 100, 100], 160_000_000), [0..3, 0..2000, 0..2000]);
    assert_eq!(first(&[40, 100, 100], 160_000_000), [0..40, 0..2000, 0..2000]);
    assert_eq!(first(&[40, 100, 100], 4_000_001), [0..2, 0..2000, 0..2000]);
    assert_eq!(first(&[1, 100, 100], 160_000_000), [0..1, 0..200, 0..2000]);
}
