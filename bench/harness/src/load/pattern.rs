//! The built-in patterns.
//!
//! A pattern *tiles* a file: it gives every byte to exactly one rank, whatever the size, the seed
//! and the number of ranks. Holes are taken out afterwards, by file offset alone. That is why any
//! other tiling can check what one has written.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use sheaf_core::ByteRange;

use super::cirrus;
use super::cuts::{Cuts, draw, shuffle};

/// How a file is shared among ranks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Pattern {
    /// Cirrus-9: uneven 3D blocks of 32 variables, in pieces of 4 to 64 KB with a mean of 8.1 KB
    Cirrus,
    /// Records of --record-bytes, dealt to the ranks in turn
    Records,
    /// Pieces of 4 to 16 bytes, unsorted
    Tiny,
    /// Pieces of 8 bytes, dealt to the ranks in turn
    Tiny8,
    /// Pieces of 4 to 12 KB, four fifths of them on a sixteenth of the ranks
    Skewed,
    /// Pieces of 4 to 12 KB, with 40% of the file left out
    Holes,
    /// Skewed, with holes, unsorted, and with a sixty-fourth of the bytes in pieces of 4 to 16
    Mixed,
}

/// What the patterns with holes leave out, in percent.
pub const HOLES: u64 = 40;
/// The cells that holes and updates are made of.
pub const CELLS: Cuts = Cuts { mean: 8138, spread: 4042, seed: 0 };
const TINY: Cuts = Cuts { mean: 10, spread: 6, seed: 0 };
/// In the mixed pattern, one cell in this many is cut into tiny pieces.
const TINY_CELL_EVERY: u64 = 64;

/// One rank's place in one tiling.
#[derive(Debug, Clone, Copy)]
pub struct Tile {
    /// The size of the file.
    pub file_size: u64,
    /// Which of the places it is.
    pub place: u64,
    /// How many there are.
    pub places: u64,
    /// Chooses the tiling.
    pub seed: u64,
    /// The bytes in a piece of [`Pattern::Records`].
    pub record: u64,
}

impl Tile {
    /// The record of the IO500 benchmark's hard case.
    pub const USUAL_RECORD: u64 = 47_008;
}

impl Pattern {
    pub(crate) fn has_holes(self) -> bool {
        matches!(self, Self::Holes | Self::Mixed)
    }

    /// The pieces of one tile, in buffer order.
    pub fn pieces(self, tile: Tile) -> Vec<ByteRange> {
        let even = |mean| Cuts { mean, spread: 0, seed: 0 };
        let mut pieces = match self {
            Self::Cirrus => cirrus::pieces(tile.file_size, tile.place, tile.places, tile.seed),
            Self::Records => tile.deal(even(tile.record), RoundShare::even(tile), false).collect(),
            Self::Tiny8 => tile.deal(even(8), RoundShare::even(tile), false).collect(),
            Self::Tiny => tile.deal(TINY, RoundShare::even(tile), true).collect(),
            Self::Holes => tile.deal(CELLS, RoundShare::even(tile), true).collect(),
            Self::Skewed => tile.deal(CELLS, RoundShare::skewed(tile), true).collect(),
            Self::Mixed => tile.mixed(),
        };
        match self {
            Self::Tiny | Self::Mixed => shuffle(tile.seed ^ tile.place, &mut pieces),
            _ => pieces.sort_unstable(),
        }
        pieces
    }
}

/// Cells are dealt out in rounds. This says which cells of each round one rank gets.
struct RoundShare {
    cards: std::ops::Range<u64>,
    round: u64,
}

impl RoundShare {
    fn even(tile: Tile) -> Self {
        Self { cards: tile.place..tile.place + 1, round: tile.places }
    }

    fn skewed(tile: Tile) -> Self {
        let heavy = tile.places.div_ceil(16);
        let weight = (4 * (tile.places - heavy) / heavy).max(1);
        let before = |place: u64| place.min(heavy) * weight + place.saturating_sub(heavy);
        Self { cards: before(tile.place)..before(tile.place + 1), round: before(tile.places) }
    }

    /// A step that visits every cell of a round once, and keeps a rank's successive cells far
    /// apart.
    fn stride(&self) -> u64 {
        fn coprime(a: u64, b: u64) -> bool {
            if b == 0 { a == 1 } else { coprime(b, a % b) }
        }
        (self.round * 3 / 8..).find(|stride| coprime(*stride, self.round)).unwrap_or(1)
    }
}

impl Tile {
    /// One rank's cells: at the same places in every round, or else `scattered`.
    fn deal(
        self,
        cuts: Cuts,
        share: RoundShare,
        scattered: bool,
    ) -> impl Iterator<Item = ByteRange> {
        let (cuts, file) = (Cuts { seed: self.seed, ..cuts }, ByteRange::new(0, self.file_size));
        let stride = if scattered { share.stride() } else { 1 };
        (0..self.file_size.div_ceil(cuts.mean * share.round)).flat_map(move |round| {
            let measurement = if scattered { draw(!self.seed, round, share.round) } else { 0 };
            let index =
                move |card| round * share.round + (card * stride + measurement) % share.round;
            share.cards.clone().filter_map(move |card| cuts.cell(index(card)).intersect(file))
        })
    }

    /// As the skewed pattern, but some cells are cut into tiny pieces that are dealt evenly to all
    /// ranks.
    fn mixed(self) -> Vec<ByteRange> {
        let (cells, crumbs) = (Cuts { seed: self.seed, ..CELLS }, Cuts { seed: self.seed, ..TINY });
        let is_whole =
            |cell: &ByteRange| !(cell.start / cells.mean).is_multiple_of(TINY_CELL_EVERY);
        let mut pieces: Vec<_> =
            self.deal(CELLS, RoundShare::skewed(self), true).filter(is_whole).collect();
        for index in (0..self.file_size.div_ceil(cells.mean)).step_by(TINY_CELL_EVERY as usize) {
            let ByteRange { start, end } = cells.cell(index);
            let cell = ByteRange::new(start, end.min(self.file_size));
            let first = (start / crumbs.mean).saturating_sub(1) / self.places * self.places;
            let own = (first + self.place..end.div_ceil(crumbs.mean)).step_by(self.places as usize);
            pieces.extend(own.filter_map(|crumb| crumbs.cell(crumb).intersect(cell)));
        }
        pieces
    }
}
