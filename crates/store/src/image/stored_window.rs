//! Reading one entry as it is stored, for a reader that goes by segments and not by ranges of the file.

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::image::Entry;
use sheaf_core::{ByteRange, SheafError};

use super::indexes;
use crate::SegmentReader;

/// Unwanted bytes between two reads are read too, if they are less than this part of a stripe.
const GAPS_IN_STRIPE: u64 = 4;

/// Some or all of the bytes of one entry, which have been checked.
pub struct StoredWindow {
    /// Each extent, and where it starts in the entry's data.
    extents: Vec<(ByteRange, u64)>,
    /// What has been read, in order, and where each chunk starts in the entry's data.
    chunks: Vec<(u64, Bytes)>,
}

impl StoredWindow {
    /// The most memory that reading `entry` takes.
    pub fn footprint(reader: &dyn SegmentReader, entry: &Entry) -> usize {
        let data = reader.footprint(&entry.data, ByteRange::at(0, entry.extents.bytes()));
        data + indexes::footprint(entry) + entry.extents.count() * size_of::<(ByteRange, u64)>()
    }

    /// Reads the `needed` ranges of the file, each of which lies in one extent of `entry`. They may overlap,
    /// and be in any order.
    pub async fn read(
        reader: &dyn SegmentReader,
        entry: &Entry,
        needed: Vec<ByteRange>,
    ) -> Result<Self, SheafError> {
        let extents = entry.extents.packed_within(ByteRange::ALL).collect();
        let mut window = Self { extents, chunks: Vec::new() };
        let mut spans: Vec<_> = needed.into_iter().filter_map(|it| window.span_of(it)).collect();
        spans.sort_unstable();
        join(&mut spans, reader.stripe() / GAPS_IN_STRIPE);
        let footprint = |span: &ByteRange| reader.footprint(&entry.data, *span);
        let whole = ByteRange::at(0, entry.extents.bytes());
        if spans.iter().map(footprint).sum::<usize>() > footprint(&whole) {
            join(&mut spans, whole.len());
        }
        let reads = Vec::from_iter(spans.iter().map(|span| reader.read_entry(entry, *span, None)));
        let chunks_of_spans = try_join_all(reads).await?;
        for (span, chunks) in spans.iter().zip(chunks_of_spans) {
            let mut start = span.start;
            for chunk in chunks {
                let length = chunk.len() as u64;
                window.chunks.push((start, chunk));
                start += length;
            }
        }
        Ok(window)
    }

    /// Copies `range` of the file `into` a slice of its length. Fails unless it has been read.
    #[must_use]
    pub fn copy(&self, range: ByteRange, mut into: &mut [u8]) -> Option<()> {
        let mut position = self.span_of(range)?.start;
        let first = self.chunks.partition_point(|(start, _)| *start <= position).checked_sub(1)?;
        let mut chunks = self.chunks[first..].iter();
        while !into.is_empty() {
            let (start, chunk) = chunks.next()?;
            let bytes = chunk.get(position.checked_sub(*start)? as usize..)?;
            let (now, later) = into.split_at_mut(bytes.len().min(into.len()));
            now.copy_from_slice(&bytes[..now.len()]);
            position += now.len() as u64;
            into = later;
        }
        Some(())
    }

    /// Where `range` is in the entry's data, if one extent has all of it.
    fn span_of(&self, range: ByteRange) -> Option<ByteRange> {
        let index = self.extents.partition_point(|(extent, _)| extent.end <= range.start);
        let (extent, position) = self.extents.get(index).filter(|(it, _)| it.contains(range))?;
        Some(ByteRange::at(position + (range.start - extent.start), range.len()))
    }
}

/// Joins those of the sorted `spans` that are no more than `gap` apart.
fn join(spans: &mut Vec<ByteRange>, gap: u64) {
    spans.dedup_by(|next, last| {
        let is_near = next.start <= last.end + gap;
        if is_near {
            last.end = last.end.max(next.end);
        }
        is_near
    });
}
