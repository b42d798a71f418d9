//! Where in the file the cost lies, in bounded space, whatever the file's size or sparseness.
//!
//! It is an estimate, and only ever used to choose where cells are cut.

use serde::{Deserialize, Serialize};

use super::cost::cost;
use crate::ByteRange;
use crate::codec::scramble;
use crate::extents::Extents;

const MAX_POINTS_OF_A_RANK: u64 = 1 << 10;
const MAX_POINTS: usize = 1 << 16;

/// Offsets that are equal amounts of [`cost`] apart. Each stands for the pieces around it.
///
/// Every sample starts at its own fraction of a step, so the errors of many cancel when merged.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch {
    /// Offset and cost. Sorted only by [`Self::points`].
    points: Vec<(u64, u64)>,
}

impl Sketch {
    /// Samples sorted `ranges`, whose costs add up to `total`. There is at most one sample for each
    /// `grain` of cost.
    pub fn of(ranges: impl Iterator<Item = ByteRange>, total: u64, grain: u64, seed: u64) -> Self {
        Self::of_weighed(ranges.map(|range| (range, cost(range.len(), 1))), total, grain, seed)
    }

    /// As [`Self::of`]. A long list is not read, but weighed in stretches that are shorter than a sample's.
    pub fn of_extents(extents: &Extents, grain: u64, seed: u64) -> Self {
        /// Finding where a stretch ends takes about as long as reading this many ranges.
        const LEAST_IN_STRETCH: usize = 128;
        let total = cost(extents.bytes(), extents.count() as u64);
        let samples = (total / grain.max(1)).clamp(1, MAX_POINTS_OF_A_RANK);
        let (count, bytes) =
            (extents.count() / (2 * samples) as usize, extents.bytes() / (2 * samples));
        if count < LEAST_IN_STRETCH {
            return Self::of(extents.iter(), total, grain, seed);
        }
        let mut start = 0;
        let stretches = std::iter::from_fn(|| {
            let offset = extents.offset_of(start)?;
            let end = extents.end_of_ranges(start, count).min(start + bytes);
            let ranges = extents.number_at(end) - extents.number_at(start);
            let length = end - std::mem::replace(&mut start, end);
            Some((ByteRange::at(offset, length), cost(length, ranges as u64)))
        });
        Self::of_weighed(stretches, total, grain, seed)
    }

    fn of_weighed(
        weighed: impl Iterator<Item = (ByteRange, u64)>,
        total: u64,
        grain: u64,
        seed: u64,
    ) -> Self {
        Self::sample(weighed, total.div_ceil(MAX_POINTS_OF_A_RANK).max(grain.min(total)), seed)
    }

    fn sample(weighed: impl Iterator<Item = (ByteRange, u64)>, step: u64, seed: u64) -> Self {
        let step = step.max(1);
        let (mut points, mut ahead) = (Vec::new(), scramble(seed) % step);
        for (range, cost) in weighed {
            while ahead < cost {
                points.push((range.start + ahead.min(range.len().saturating_sub(1)), step));
                ahead = ahead.saturating_add(step);
            }
            ahead -= cost;
        }
        Self { points }
    }

    /// Adds another's cost to this one's.
    pub fn merge(&mut self, other: Self) {
        self.points.extend(other.points);
        if self.points.len() > MAX_POINTS {
            // If the sum saturated, the steps would be too short, and the points without limit.
            let total: u128 = self.points.iter().map(|(_, cost)| u128::from(*cost)).sum();
            let step = total.div_ceil(MAX_POINTS as u128 / 2).try_into().unwrap_or(u64::MAX);
            let weighed =
                std::mem::take(self).points().map(|(at, cost)| (ByteRange::at(at, 0), cost));
            *self = Self::sample(weighed, step, total as u64);
        }
    }

    /// About how much the pieces cost in all.
    pub fn cost(&self) -> u64 {
        self.points.iter().fold(0, |sum, (_, cost)| sum.saturating_add(*cost))
    }

    /// Offset and cost, in file order.
    pub(super) fn points(mut self) -> impl Iterator<Item = (u64, u64)> {
        self.points.sort_unstable();
        self.points.into_iter()
    }
}
