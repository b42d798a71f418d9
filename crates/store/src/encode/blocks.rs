//! Turning a window into blocks in its own memory, and blocks back into any span of it.

use std::collections::VecDeque;

use bytes::Bytes;
use sheaf_core::codec::checksum;
use sheaf_core::encoded::{Codec, Encoded, EncodedBlock, PlacedBlock};
use sheaf_core::extents::Extents;
use sheaf_core::image::Entry;
use sheaf_core::memory::NoMemory;
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::Buffer;

use super::planes::{Aim, CONTEXT_BYTES, Compressor, Decompressor, zeros};
use crate::SegmentReader;

/// Blocks in a stripe. A small read decodes one, and each takes 11 bytes of index.
const BLOCKS_PER_STRIPE: u64 = 16;
/// Only a simulation's stripes are so small that this matters.
const LEAST_BLOCK: u64 = 128;
/// Pages in a stripe. Stored bytes end with a whole one, so that they can be written directly.
const PAGES_PER_STRIPE: u64 = 256;
/// Decoding has so many buffers of a block's length: two for the codec, and one for each of its sides.
const DECODING_BUFFERS: usize = 4;

/// The plain bytes in each block but the last, where stripes have this length.
pub fn block_length(stripe: u64) -> usize {
    (stripe / BLOCKS_PER_STRIPE).max(LEAST_BLOCK) as usize
}

/// A window that has shrunk.
pub struct Shrunk {
    pub blocks: Vec<EncodedBlock>,
    /// How many bytes at the window's start are to be stored.
    pub length: usize,
}

/// Replaces the start of `window` by its blocks. If none of them shrinks, the window is left as it was.
pub fn encode_in_place(
    window: &mut [u8],
    stripe: u64,
    aim: Aim,
) -> Result<Option<Shrunk>, NoMemory> {
    let block_length = block_length(stripe);
    let mut compressor = Compressor::new(block_length.min(window.len()), aim)?;
    let mut blocks = Vec::with_capacity(window.len().div_ceil(block_length));
    let mut end = 0;
    for start in (0..window.len()).step_by(block_length) {
        let plain = start..window.len().min(start + block_length);
        let checksum = checksum(&window[plain.clone()]);
        // No block grows, so none is overwritten before its turn.
        let (codec, stored_length) = match compressor.compress(&window[plain.clone()]) {
            Some(encoded) => {
                window[end..][..encoded.len()].copy_from_slice(encoded);
                (Codec::Planes, encoded.len())
            }
            None if end == start => (Codec::Plain, plain.len()),
            None => {
                window.copy_within(plain.clone(), end);
                (Codec::Plain, plain.len())
            }
        };
        end += stored_length;
        let [plain_length, stored_length] = [plain.len(), stored_length].map(|it| it as u32);
        blocks.push(EncodedBlock { codec, plain_length, stored_length, checksum });
    }
    if end == window.len() {
        return Ok(None);
    }
    let padded = end.next_multiple_of((stripe / PAGES_PER_STRIPE).max(1) as usize);
    let length = if padded < window.len() { padded } else { end };
    window[end..length].fill(0);
    Ok(Some(Shrunk { blocks, length }))
}

/// The stored bytes of `encoded`, made again from its `plain` ones. Gives `None` if they come out otherwise.
pub fn encode_again(encoded: &Encoded, plain: &[u8], stripe: u64) -> Option<Bytes> {
    // An entry does not say what its writer aimed for.
    [Aim::Size, Aim::Speed].into_iter().find_map(|aim| {
        let mut window = Buffer::new(plain.len()).ok()?;
        window.copy_from_slice(plain);
        let Shrunk { blocks, length } = encode_in_place(&mut window, stripe, aim).ok()??;
        let is_same = blocks == encoded.blocks && length as u64 == encoded.stored.length();
        is_same.then(|| window.freeze().slice(..length))
    })
}

/// As [`SegmentReader::read_entry`], for an entry that is `encoded`. `reader` is asked only for stored bytes.
pub async fn read_encoded(
    reader: &dyn SegmentReader,
    encoded: &Encoded,
    span: ByteRange,
    place: Option<Buffer>,
) -> Result<Vec<Bytes>, SheafError> {
    let Some(span) = span.intersect(ByteRange::at(0, encoded.plain_length())) else {
        return Ok(Vec::new());
    };
    let extents = Extents::from_iter([ByteRange::at(0, encoded.stored.length())]);
    let stored = Entry { extents, data: encoded.stored.clone() };
    let chunks = reader.read_entry(&stored, encoded.stored_span(span), None).await?;
    let place = place.filter(|place| place.len() as u64 == span.len());
    let mut plain = place.map_or_else(|| Buffer::new(span.len() as usize), Ok)?;
    decode(encoded, span, chunks, &mut plain)?;
    Ok(vec![plain.freeze()])
}

/// The most memory that [`read_encoded`] takes.
pub fn encoded_footprint(reader: &dyn SegmentReader, encoded: &Encoded, span: ByteRange) -> usize {
    let stored = reader.footprint(&encoded.stored, encoded.stored_span(span));
    let plain = Buffer::footprint(span.len().min(encoded.plain_length()) as usize);
    // A simulation's budgets are scaled by its stripes, and have no room for a real context.
    let context = CONTEXT_BYTES.min(reader.stripe() as usize / 4);
    stored + plain + DECODING_BUFFERS * longest_block(encoded, span) + context
}

fn longest_block(encoded: &Encoded, span: ByteRange) -> usize {
    encoded.blocks_meeting(span).map(|placed| placed.plain.len()).max().unwrap_or(0) as usize
}

/// Fills `plain` with `span` of the entry, from the `chunks` of the blocks that it meets.
fn decode(
    encoded: &Encoded,
    span: ByteRange,
    chunks: Vec<Bytes>,
    plain: &mut [u8],
) -> Result<(), SheafError> {
    let mut decompressor = Decompressor::new(longest_block(encoded, span))?;
    let mut chunks = VecDeque::from(chunks);
    for PlacedBlock { block, plain: place, .. } in encoded.blocks_meeting(span) {
        let stored = take(&mut chunks, block.stored_length as usize)?;
        let mut fill = |whole: &mut [u8]| {
            let stored = stored.as_deref()?;
            match block.codec {
                Codec::Plain => {
                    (stored.len() == whole.len()).then(|| whole.copy_from_slice(stored))?
                }
                Codec::Planes => decompressor.decompress(stored, whole)?,
            }
            (checksum(whole) == block.checksum).then_some(())
        };
        let wanted = place.intersect(span).unwrap_or_default();
        let target = &mut plain[wanted.relative_to(span.start).indices()];
        if wanted == place {
            fill(target).ok_or_else(|| damaged(encoded))?;
        } else {
            let mut whole = zeros(place.len() as usize)?;
            fill(&mut whole).ok_or_else(|| damaged(encoded))?;
            target.copy_from_slice(&whole[wanted.relative_to(place.start).indices()]);
        }
    }
    Ok(())
}

/// Takes the first `length` bytes off the `chunks`, if they have so many.
fn take(chunks: &mut VecDeque<Bytes>, length: usize) -> Result<Option<Bytes>, NoMemory> {
    if let Some(first) = chunks.front_mut().filter(|first| first.len() >= length) {
        return Ok(Some(first.split_to(length)));
    }
    let mut joined = sheaf_core::memory::try_vec(length)?;
    while joined.len() < length {
        let Some(first) = chunks.front_mut() else { return Ok(None) };
        joined.extend_from_slice(&first.split_to(first.len().min(length - joined.len())));
        if first.is_empty() {
            chunks.pop_front();
        }
    }
    Ok(Some(joined.into()))
}

/// The object is named as in any other damage, by which a folder finds the checkpoints that share it.
fn damaged(encoded: &Encoded) -> SheafError {
    let object = encoded.stored.places().next().map(|(_, object)| object.to_string());
    let object = object.unwrap_or_default();
    Status::Corrupt.because(format!("a compressed block of {object} does not give what was saved"))
}
