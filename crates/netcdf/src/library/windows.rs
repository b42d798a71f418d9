//! A variable is read in *windows*: boxes of cells that lie together in C's order, and that fit its chunks.
//!
//! HDF5 unpacks a whole chunk for any of its cells. A checkpoint takes cells in order, and so comes back to a chunk
//! of whole columns once for each level. A window has as many levels as memory allows, and unpacks the chunk once.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::Result;

/// What all windows may take, with the chunk that HDF5 keeps.
const MEMORY: usize = 256 << 20;
/// The bytes of a window whose chunks ask for no more.
const USUAL: usize = 4 << 20;
/// Threads read so far apart, in usual windows.
const FEWEST_KEPT: usize = 8;
/// HDF5 takes some kilobytes for each chunk that one read touches.
const CHUNKS_AT_ONCE: usize = 1024;

/// A box of cells, as a range along each axis.
pub type Slab = Vec<Range<usize>>;

pub fn cells_in(slab: &Slab) -> usize {
    slab.iter().map(Range::len).product()
}

/// How a variable is cut into windows.
pub struct Grid {
    shape: Vec<usize>,
    /// The lengths of a window. They are 1 up to some axis, and the variable's after it.
    window: Vec<usize>,
    /// The lengths of the whole chunks that one read may touch.
    tile: Vec<usize>,
}

impl Grid {
    /// For a variable of this `shape`, whose cells have `cell` bytes, and which may be stored in chunks.
    pub fn new(shape: &[usize], cell: usize, chunk: Option<&[usize]>) -> Self {
        let shape = Vec::from_iter(shape.iter().map(|length| (*length).max(1)));
        let mut room = chunk.map_or(USUAL, |chunk| window_bytes(&shape, cell, chunk)) / cell;
        let mut chunks_left = CHUNKS_AT_ONCE;
        let (mut window, mut tile) = (shape.clone(), shape.clone());
        for (axis, &length) in shape.iter().enumerate().rev() {
            let step = chunk.map_or(1, |chunk| chunk[axis]);
            window[axis] = match room {
                _ if room >= length => length,
                _ if room >= step => room / step * step,
                _ => room.max(1),
            };
            room /= length;
            if chunk.is_some() {
                let chunks = length.div_ceil(step).min(chunks_left);
                tile[axis] = chunks * step;
                chunks_left /= chunks;
            }
        }
        Self { shape, window, tile }
    }

    /// The window that has the cell of this number, and the number of its first cell.
    pub fn window_at(&self, cell: usize) -> (Slab, usize) {
        let mut slab = vec![0..0; self.shape.len()];
        let (mut stride, mut first) = (1, 0);
        for (axis, (&length, &width)) in self.shape.iter().zip(&self.window).enumerate().rev() {
            let start = cell / stride % length / width * width;
            slab[axis] = start..length.min(start + width);
            first += start * stride;
            stride *= length;
        }
        (slab, first)
    }

    /// The reads that make up `slab`. No two touch one chunk.
    pub fn reads(&self, slab: &Slab) -> impl Iterator<Item = Slab> {
        let tiles_along = |(range, tile): (&Range<usize>, &usize)| match range.is_empty() {
            true => 0..0,
            false => range.start / tile..range.end.div_ceil(*tile),
        };
        let tiles = Slab::from_iter(slab.iter().zip(&self.tile).map(tiles_along));
        (0..cells_in(&tiles)).map(move |mut number| {
            let mut read = slab.clone();
            for (axis, along) in tiles.iter().enumerate().rev() {
                let start = (along.start + number % along.len()) * self.tile[axis];
                read[axis] =
                    start.max(slab[axis].start)..slab[axis].end.min(start + self.tile[axis]);
                number /= along.len();
            }
            read
        })
    }
}

/// A read in order comes back to all chunks that share their place along the slowest axis on which a chunk has
/// several cells. A window should have that whole band.
fn window_bytes(shape: &[usize], cell: usize, chunk: &[usize]) -> usize {
    let Some(axis) = chunk.iter().position(|length| *length > 1) else { return USUAL };
    let chunk_bytes = chunk.iter().copied().fold(cell, usize::saturating_mul);
    let band = shape[axis + 1..].iter().copied().fold(cell * chunk[axis], usize::saturating_mul);
    if band <= chunk_bytes {
        // The band is one chunk, which HDF5 keeps.
        return USUAL;
    }
    // Reads that follow each other may be made in either order, so two windows are in use.
    band.clamp(USUAL, (MEMORY.saturating_sub(chunk_bytes) / 2).max(MEMORY / 8))
}

/// The windows that were used last, each by its variable and its first cell. The newest is at the back.
#[derive(Default)]
pub struct Kept(VecDeque<((usize, usize), Vec<u8>)>);

impl Kept {
    /// The window of this `key`, which has `length` bytes. If it is not kept, `read` gives it.
    pub fn get(
        &mut self,
        key: (usize, usize),
        length: usize,
        read: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<&[u8]> {
        let place = self.0.iter().rposition(|(known, _)| *known == key);
        let window = match place.and_then(|at| self.0.remove(at)) {
            Some(window) => window,
            None => {
                self.make_room(length);
                (key, read()?)
            }
        };
        self.0.push_back(window);
        Ok(&self.0[self.0.len() - 1].1)
    }

    fn make_room(&mut self, length: usize) {
        loop {
            let lengths = self.0.iter().map(|(_, cells)| cells.len()).chain([length]);
            let lengths = lengths.map(|length| length.max(USUAL / 16));
            let allowed = (2 * lengths.clone().max().unwrap_or(0)).max(FEWEST_KEPT * USUAL);
            if lengths.sum::<usize>() <= allowed || self.0.pop_front().is_none() {
                return;
            }
        }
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
        (&[5, 40, 40], Some(&[5, 40, 40])),
        (&[4, 700], Some(&[1, 1])),
    ];
    for (shape, chunk) in cases {
        let grid = Grid::new(shape, CELL, chunk);
        let mut next = 0;
        while next < shape.iter().product() {
            let (window, first) = grid.window_at(next);
            let end = first + cells_in(&window);
            assert!(first == next && (end - first) * CELL <= MEMORY / 2, "{shape:?} {chunk:?}");
            assert!((first..end).all(|cell| grid.window_at(cell) == (window.clone(), first)));
            let mut read = Vec::from_iter(grid.reads(&window).flat_map(|it| cells_of(shape, &it)));
            read.sort_unstable();
            assert!(read.into_iter().eq(first..end), "{shape:?} {chunk:?}");
            next = end;
        }
    }
}

#[test]
fn a_window_has_whole_chunks_or_as_many_levels_as_fit() {
    let first = |chunk: &[usize]| Grid::new(&[40, 2000, 2000], 8, Some(chunk)).window_at(0).0;
    assert_eq!(first(&[3, 100, 100]), [0..3, 0..2000, 0..2000]);
    assert_eq!(first(&[40, 100, 100]), [0..4, 0..2000, 0..2000]);
    assert_eq!(first(&[1, 100, 100]), [0..1, 0..200, 0..2000]);
    let series = Grid::new(&[8, 100, 100], 8, Some(&[8, 1, 1]));
    assert_eq!(series.reads(&series.window_at(0).0).count(), 10);
}
