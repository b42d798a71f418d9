//! Uneven cells along a line. Any one of them can be found without making the others.

use sheaf_core::ByteRange;
use sheaf_core::codec::scramble;

/// Number `index` of the random sequence named by `seed`, from zero up to but without `bound`.
pub fn draw(seed: u64, index: u64, bound: u64) -> u64 {
    scramble(scramble(seed).wrapping_add(index)) % bound
}

/// Puts `items` in the random order named by `seed`.
pub fn shuffle<T>(seed: u64, items: &mut [T]) {
    for last in 1..items.len() {
        items.swap(last, draw(seed, last as u64, last as u64 + 1) as usize);
    }
}

/// Cells that follow one another from zero, with lengths within `spread` of `mean`.
#[derive(Debug, Clone, Copy)]
pub struct Cuts {
    pub mean: u64,
    /// Less than the mean.
    pub spread: u64,
    pub seed: u64,
}

impl Cuts {
    pub fn cell(self, index: u64) -> ByteRange {
        ByteRange::new(self.start(index), self.start(index + 1))
    }

    /// One of just `count` cells, which end at exactly `count` times the mean.
    pub fn cell_of(self, index: u64, count: u64) -> ByteRange {
        let end = if index + 1 == count { count * self.mean } else { self.start(index + 1) };
        ByteRange::new(self.start(index), end)
    }

    /// The cells that `range` touches: their numbers, and what they have of it.
    pub fn across(self, range: ByteRange) -> impl Iterator<Item = (u64, ByteRange)> {
        let indices = (range.start / self.mean).saturating_sub(1)..range.end.div_ceil(self.mean);
        indices.filter_map(move |index| Some((index, self.cell(index).intersect(range)?)))
    }

    fn start(self, index: u64) -> u64 {
        if index == 0 { 0 } else { index * self.mean + draw(self.seed, index, self.spread + 1) }
    }
}
