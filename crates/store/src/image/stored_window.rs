//! Reading one entry as it is stored, for a reader that goes by segments and not by ranges of the file.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::image::{Blob, Entry};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::{Buffer, Permit};

use super::gaps::{joined, read_with_gaps, shortest_gap};
use super::indexes;
use crate::SegmentReader;

/// Unwanted bytes between two reads are read too, if they are less than this part of a stripe.
const GAPS_IN_STRIPE: u64 = 4;

/// Some or all of the bytes of one entry, which have been checked.
pub struct StoredWindow {
    /// What has been read, in order, and where each chunk starts in the entry's data.
    chunks: Vec<(u64, Bytes)>,
}

/// A chunk that keeps the room of its window for as long as any part of it lives.
struct Counted(Bytes, #[allow(dead_code, reason = "it is only held")] Arc<Permit>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl StoredWindow {
    /// The most memory that reading `entry` takes.
    pub fn footprint(reader: &dyn SegmentReader, entry: &Entry) -> usize {
        let whole = ByteRange::at(0, entry.extents.bytes());
        let in_one_buffer = Buffer::footprint(whole.len() as usize);
        reader.footprint(&entry.data, whole).max(in_one_buffer) + indexes::footprint(entry)
    }

    /// Reads the `needed` spans of the data of `entry`, within the `room` of its [footprint](Self::footprint).
    /// They may overlap, and be in any order. `place` may give one buffer for all of them.
    pub async fn read(
        reader: &dyn SegmentReader,
        entry: &Entry,
        needed: impl Iterator<Item = ByteRange>,
        room: Permit,
        place: impl FnOnce(usize) -> Option<Buffer>,
    ) -> Result<Self, SheafError> {
        let gap = reader.stripe() / GAPS_IN_STRIPE;
        let whole = ByteRange::at(0, entry.extents.bytes());
        // A file is read in whole blocks, and only those can be read into their places.
        let block = if let Blob::File(file) = &entry.data { file.block.into() } else { 1 };
        let blocks = |span: &ByteRange| {
            ByteRange::new(
                span.start / block * block,
                span.end.next_multiple_of(block).min(whole.end),
            )
        };
        let needed = joined(needed, shortest_gap(reader));
        let mut spans = Vec::from_iter(joined(needed.iter().copied(), gap).iter().map(blocks));
        spans.sort_unstable();
        spans = joined(spans, gap);
        let footprint = |span: &ByteRange| reader.footprint(&entry.data, *span);
        if spans.iter().map(footprint).sum::<usize>() > footprint(&whole) {
            spans = joined(spans, whole.len());
        }
        let mut place = place(spans.iter().map(|span| span.len() as usize).sum());
        let read = |span: &ByteRange| {
            let place = place.as_mut().and_then(|rest| rest.split_to(span.len() as usize));
            read_with_gaps(reader, entry, *span, place, || needed.clone())
        };
        let reads = Vec::from_iter(spans.iter().map(read));
        let chunks_of_spans = try_join_all(reads).await?;
        let room = Arc::new(room);
        let mut window = Self { chunks: Vec::new() };
        for (span, chunks) in spans.iter().zip(chunks_of_spans) {
            let mut start = span.start;
            for chunk in chunks.into_iter().filter(|chunk| !chunk.is_empty()) {
                let length = chunk.len() as u64;
                window.chunks.push((start, Bytes::from_owner(Counted(chunk, room.clone()))));
                start += length;
            }
            if start != span.end {
                return Err(Status::Corrupt.because("an entry has fewer bytes than its index says"));
            }
        }
        Ok(window)
    }

    /// What has been read, in order.
    pub fn chunks(&self) -> impl Iterator<Item = &Bytes> {
        self.chunks.iter().map(|(_, chunk)| chunk)
    }

    /// The parts of `span`, which must have been needed: each with the number of its chunk, that chunk, and its
    /// range there.
    pub fn parts_of(&self, span: ByteRange) -> impl Iterator<Item = (usize, &Bytes, ByteRange)> {
        let first =
            self.chunks.partition_point(|(start, _)| *start <= span.start).saturating_sub(1);
        self.chunks[first..].iter().zip(first..).map_while(move |((start, chunk), number)| {
            let part = ByteRange::at(*start, chunk.len() as u64).intersect(span)?;
            Some((number, chunk, part.relative_to(*start)))
        })
    }
}
