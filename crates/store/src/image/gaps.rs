//! A read fetches the gaps between the bytes that it needs, since one long read is faster than many short ones.
//! Damage in such a gap must not fail it, or a restart would pass over a checkpoint that has all it asks for.

use bytes::Bytes;
use sheaf_core::image::Entry;
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::Buffer;

use crate::SegmentReader;

/// So short a gap shares its checksums with the bytes around it, so nothing is gained by leaving it out.
pub(super) fn shortest_gap(reader: &dyn SegmentReader) -> u64 {
    reader.stripe() / 256
}

/// Joins neighbours among `spans` that are no more than `gap` apart.
pub(super) fn joined(spans: impl IntoIterator<Item = ByteRange>, gap: u64) -> Vec<ByteRange> {
    let mut joined = Vec::<ByteRange>::new();
    for next in spans {
        match joined.last_mut() {
            Some(last) if next.start <= last.end + gap && last.start <= next.end + gap => {
                *last = last.cover(next);
            }
            _ => joined.push(next),
        }
    }
    joined
}

/// As [`SegmentReader::read_entry`]. If `span` is damaged, this reads only the parts of it that are `needed`,
/// and gives zeros between them.
pub(super) async fn read_with_gaps(
    reader: &dyn SegmentReader,
    entry: &Entry,
    span: ByteRange,
    place: Option<Buffer>,
    needed: impl FnOnce() -> Vec<ByteRange>,
) -> Result<Vec<Bytes>, SheafError> {
    let damage = match reader.read_entry(entry, span, place).await {
        Err(damage) if damage.status == Status::Corrupt => damage,
        read => return read,
    };
    let parts = Vec::from_iter(needed().into_iter().filter_map(|part| part.intersect(span)));
    if parts.contains(&span) {
        return Err(damage);
    }
    let mut bytes = Buffer::new(span.len() as usize)?;
    bytes.fill(0);
    for part in parts {
        let chunks = reader.read_entry(entry, part, None).await?;
        if chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>() != part.len() {
            return Err(damage);
        }
        let mut position = (part.start - span.start) as usize;
        for chunk in chunks {
            bytes[position..][..chunk.len()].copy_from_slice(&chunk);
            position += chunk.len();
        }
    }
    Ok(vec![bytes.freeze()])
}
