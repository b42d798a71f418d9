//! Cirrus-9: the variables of a climate model, each a 3D array that is shared out in uneven blocks.
//!
//! The variables lie one after another, x fastest, then y, then the level. Every rank has the same
//! block of each, and a piece is one row of that block. Ranks are numbered x fastest too.

use sheaf_core::ByteRange;

use super::cuts::Cuts;

/// Bytes at each grid point: mostly single precision, some double, a vector and ten tracers.
const VARIABLES: [u64; 32] = [
    4, 4, 8, 4, 4, 4, 4, 8, 4, 4, 16, 4, 4, 8, 4, 40, 4, 4, 8, 4, 4, 4, 4, 8, 4, 4, 4, 4, 4, 4, 4,
    8,
];
/// Blocks are 1,024 to 1,580 points wide, so pieces have 4,096 to 63,200 bytes, and 8,138 on average.
const WIDTHS: Cuts = Cuts { mean: 1302, spread: 278, seed: 0 };
/// Their extents in y differ by up to a tenth.
const DEPTHS: Cuts = Cuts { mean: 1000, spread: 100, seed: 0 };
/// The most levels that a block has. A model is far wider than it is high.
const LEVELS: u64 = 8;

/// The pieces of block number `block` of `blocks`, in file order. The file may end within a row.
pub fn pieces(file_size: u64, block: u64, blocks: u64, seed: u64) -> Vec<ByteRange> {
    let [across, deep, high] = grid(blocks);
    let (x, y, z) = (block % across, block / across % deep, block / across / deep);
    let columns = Cuts { seed, ..WIDTHS }.cell_of(x, across);
    let points = across * WIDTHS.mean;
    let rows = file_size.div_ceil(points * VARIABLES.iter().sum::<u64>());
    let own_rows = rows_of_block(rows, (y, deep), (z, high), seed);

    let (mut pieces, mut base) = (Vec::new(), 0);
    for bytes in VARIABLES {
        let of_row = |row: &u64| {
            let start = base + (row * points + columns.start) * bytes;
            ByteRange::at(start, columns.len() * bytes).intersect(ByteRange::new(0, file_size))
        };
        pieces.extend(own_rows.iter().filter_map(of_row));
        base += rows * points * bytes;
    }
    pieces
}

/// Which of a variable's `rows` belong to the blocks at `y` of `deep` and `z` of `high`.
/// So that any number of rows will do, levels may differ by one.
fn rows_of_block(rows: u64, (y, deep): (u64, u64), (z, high): (u64, u64), seed: u64) -> Vec<u64> {
    let levels = (rows / deep / high).isqrt().clamp(1, LEVELS);
    let band = Cuts { seed: !seed, ..DEPTHS }.cell_of(y, deep);
    let of_level = |level: u64| {
        let [first, end] = [level, level + 1].map(|level| level * rows / (levels * high));
        let row_at = |depth| first + (end - first) * depth / (deep * DEPTHS.mean);
        row_at(band.start)..row_at(band.end)
    };
    (z * levels..(z + 1) * levels).flat_map(of_level).collect()
}

/// Three factors of `blocks`, as nearly equal as can be, the largest first.
fn grid(blocks: u64) -> [u64; 3] {
    let factor = |product: u64, power: u32| {
        let candidates = (1..).take_while(|factor: &u64| factor.pow(power) <= product);
        candidates.filter(|factor| product.is_multiple_of(*factor)).last().unwrap_or(1)
    };
    let high = factor(blocks, 3);
    let deep = factor(blocks / high, 2);
    [blocks / high / deep, deep, high]
}
