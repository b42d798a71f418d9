//! The spans that one rank brings to a save or a load.
//!
//! The call's table takes 24 of the 32 bytes that promise 6 of docs/promises.md allows a piece,
//! so there is no room for a second list. MPI-IO's file views are mostly made of evenly spaced
//! spans, and those are kept as one series.

use crate::Piece;
use crate::digest::Digest;

/// A piece, and its position in a rank's memory.
pub type MemorySpan = (Piece, u64);

/// An access with more spans than this, or more series, takes several calls.
const MAX_SPANS: usize = 1 << 22;
const MAX_SERIES: usize = 1 << 16;

/// Spans of one length. The steps are from each to the next, and may wrap around.
#[repr(C)]
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
struct SpanSeries {
    offset: u64,
    length: u64,
    position: u64,
    offset_step: u64,
    position_step: u64,
    count: u64,
}

impl SpanSeries {
    fn get(&self, index: u64) -> MemorySpan {
        let offset = self.offset.wrapping_add(index.wrapping_mul(self.offset_step));
        let position = self.position.wrapping_add(index.wrapping_mul(self.position_step));
        (Piece { offset, length: self.length }, position)
    }

    /// Adds `span` if it is the next of the series.
    fn extend(&mut self, span: MemorySpan) -> bool {
        if self.count == 1 {
            self.offset_step = span.0.offset.wrapping_sub(self.offset);
            self.position_step = span.1.wrapping_sub(self.position);
        }
        let is_next = self.get(self.count) == span;
        self.count += u64::from(is_next);
        is_next
    }
}

/// As many spans as one call takes, in compact form.
#[derive(Default)]
pub struct SpanBatch {
    series: Vec<SpanSeries>,
    /// How many spans it has.
    pub count: usize,
    /// How many bytes.
    pub length: u64,
    /// The least size of a file that has them all.
    pub end: u64,
}

impl SpanBatch {
    /// As many of `spans` as one call takes.
    pub fn take(spans: &mut impl Iterator<Item = MemorySpan>) -> Self {
        let mut batch = Self::default();
        while batch.count < MAX_SPANS
            && batch.series.len() < MAX_SERIES
            && let Some(span @ (Piece { offset, length }, position)) = spans.next()
        {
            if !batch.series.last_mut().is_some_and(|last| last.extend(span)) {
                batch.series.push(SpanSeries {
                    offset,
                    length,
                    position,
                    offset_step: 0,
                    position_step: 0,
                    count: 1,
                });
            }
            batch.count += 1;
            batch.length += length;
            batch.end = batch.end.max(offset.saturating_add(length));
        }
        batch
    }

    /// Every span, in the order in which they were taken.
    pub fn spans(&self) -> impl Iterator<Item = MemorySpan> + Clone {
        self.series.iter().flat_map(|series| (0..series.count).map(|index| series.get(index)))
    }

    /// Equal digests show that a call has the same spans as the last one.
    pub(super) fn digest(&self) -> Digest {
        Digest::of_bytes(bytemuck::cast_slice(&self.series))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_gives_back_its_spans_and_keeps_even_ones_as_a_series() {
        let span = |offset, length, position| (Piece { offset, length }, position);
        let even = (0..1000).map(|index| span(64 * index, 8, 9000 - 8 * index));
        let spans: Vec<_> =
            even.chain([span(70_000, 8, 3), span(5, 1, 0), span(9, 2, 7)]).collect();
        let batch = SpanBatch::take(&mut spans.iter().copied());
        assert!(batch.spans().eq(spans));
        assert_eq!((batch.series.len(), batch.length, batch.end), (4, 8011, 70_008));
    }
}
