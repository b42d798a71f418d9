//! Where the bytes of a block are, in the file and in memory.

use std::sync::Arc;

use super::map::Runs;
use crate::{ByteRange, Piece};

/// The stretches of a block that are contiguous both in the file and in memory. They come in *laps*, at even
/// steps along the slower axes. A lap is one row of a box, or all the runs of a map.
#[derive(Debug, Clone, Hash)]
pub struct Rows {
    /// Where the first lap counts from, in the file and in memory.
    pub(crate) offset: u64,
    pub(crate) position: u64,
    /// The bytes in a row, or for each id of the map. It is zero if the block is empty.
    pub(crate) length: u64,
    pub(crate) map: Option<Arc<Runs>>,
    /// One for each axis along which one lap does not reach, the fastest first.
    pub(crate) steps: Vec<Step>,
}

/// The laps along one axis, and the bytes from one to the next.
#[derive(Debug, Clone, Copy, Hash)]
pub(crate) struct Step {
    pub count: u64,
    pub in_file: u64,
    pub in_memory: u64,
}

impl Rows {
    fn laps(&self) -> u64 {
        if self.length == 0 { 0 } else { self.steps.iter().map(|step| step.count).product() }
    }

    /// No fewer than [`Self::pieces`] gives.
    pub(crate) fn count(&self) -> u64 {
        self.laps().saturating_mul(self.map.as_ref().map_or(1, |runs| runs.listed.piece_count()))
    }

    /// The bytes that the first lap has for these `ids` of a map. A box has one id.
    pub(crate) fn range_of(&self, ids: ByteRange) -> ByteRange {
        ByteRange::at(self.offset + ids.start * self.length, ids.len() * self.length)
    }

    /// From the first id to the last.
    fn ids(&self) -> ByteRange {
        self.map.as_ref().map_or(ByteRange::at(0, 1), |runs| runs.listed.extents.hull())
    }

    /// The last row of a box, or the last cell of a map. There must be one.
    pub(crate) fn last_row(&self) -> ByteRange {
        let first = self.range_of(ByteRange::at(self.ids().end - 1, 1));
        let further: u64 = self.steps.iter().map(|step| (step.count - 1) * step.in_file).sum();
        ByteRange::at(first.start + further, first.len())
    }

    /// From its first byte to its last, if it has any.
    pub(crate) fn hull(&self) -> Option<ByteRange> {
        let first = self.range_of(self.ids());
        (!first.is_empty()).then(|| first.cover(self.last_row()))
    }

    /// The memory of the first lap, in order, and for each step its count and its bytes there.
    pub fn into_memory(self) -> (impl Iterator<Item = ByteRange>, Vec<(u64, u64)>) {
        let Self { position, length, map, steps, .. } = self;
        let count = map.as_ref().map_or(usize::from(length > 0), |runs| runs.filled.len());
        let stretches = (0..count).map(move |at| {
            let places = map.as_ref().map_or(ByteRange::at(0, 1), |runs| runs.filled[at]);
            ByteRange::at(position + places.start * length, places.len() * length)
        });
        (stretches, steps.iter().map(|step| (step.count, step.in_memory)).collect())
    }

    /// Each stretch, with its position in memory. Those of a box are in file order.
    pub fn pieces(&self) -> impl Iterator<Item = (Piece, u64)> + Clone + '_ {
        let lap: Arc<[_]> = match &self.map {
            Some(runs) => runs.listed.pieces().into(),
            None => [(ByteRange::at(0, 1), 0)].into(),
        };
        (0..self.laps() * lap.len() as u64).map(move |index| {
            let (ids, place) = lap[(index % lap.len() as u64) as usize];
            let (range, mut rest) = (self.range_of(ids), index / lap.len() as u64);
            let (mut offset, mut position) = (range.start, self.position + place * self.length);
            for Step { count, in_file, in_memory } in &self.steps {
                offset += rest % count * in_file;
                position += rest % count * in_memory;
                rest /= count;
            }
            (Piece { offset, length: range.len() }, position)
        })
    }
}
