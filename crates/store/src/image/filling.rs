//! Filling a window in two steps, so that one process can hold the indexes and others move the bytes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::extents::Extents;
use sheaf_core::image::Entry;
use sheaf_core::message::rank::StoredAt;
use sheaf_core::{ByteRange, SheafError};

use super::{EntryRange, Image, Output, indexes, slices_meeting};
use crate::SegmentReader;

/// The most memory that the entries of one window may take, if they are to be sent to a rank.
const MAX_FOOTPRINT: usize = 128 << 10;
/// A read takes this part of a stripe, so that its bytes are still in the core's cache when they are copied.
const READS_A_STRIPE: u64 = 2;
const READS_AT_ONCE: usize = 4;

impl Image {
    /// Where the `wanted` bytes of the checkpoint in `dir` are, unless that is in too many entries.
    pub async fn entries_with(
        &self,
        wanted: &Extents,
        dir: &str,
    ) -> Result<Option<StoredAt>, SheafError> {
        let mut entries = Vec::new();
        let mut footprint = wanted.footprint();
        for layer in self.manifest.layers.iter().rev() {
            for slice in slices_meeting(layer, wanted) {
                let stretch = self.stretch(slice).await?;
                let is_needed = |part: &EntryRange| wanted.within(part.range).next().is_some();
                for part in stretch.entries_within(slice.range).filter(is_needed) {
                    let entry = part.abridged();
                    footprint += indexes::footprint(&entry);
                    entries.extend((entry.extents.count() > 0).then_some((entry, part.range)));
                }
                if footprint > MAX_FOOTPRINT {
                    return Ok(None);
                }
            }
        }
        let is_one_layer = self.depth() == 1;
        Ok(Some(StoredAt { dir: dir.into(), wanted: wanted.clone(), entries, is_one_layer }))
    }
}

/// The most memory that [`fill_window`] takes for its reads.
pub fn filling_footprint(stripe: u64) -> usize {
    (stripe / READS_A_STRIPE) as usize * READS_AT_ONCE
}

/// Fills `window` as [`Image::read`] would.
pub async fn fill_window(
    reader: &dyn SegmentReader,
    StoredAt { wanted, entries, is_one_layer, .. }: StoredAt,
    window: &mut [u8],
) -> Result<(), SheafError> {
    let step = reader.stripe() / READS_A_STRIPE;
    let parts =
        entries.into_iter().map(|(entry, range)| EntryRange { entry: Arc::new(entry), range });
    let reads: Vec<_> = parts.flat_map(|part| part.reads(&wanted, step)).collect();
    let copies = reads.iter().flat_map(|(part, _)| part.copies(&wanted, &wanted));
    let stored: u64 = copies.map(|(length, ..)| length).sum();
    let has_no_hole = is_one_layer && stored == wanted.bytes();
    // Segments interleave, so nearly all of the window would otherwise be zeroed first.
    let mut output = Output { ready: if has_no_hole { window.len() } else { 0 }, window };
    let fetch = async |(part, span): (EntryRange, ByteRange)| {
        let chunks = reader.read_entry(&part.entry, span, None).await?;
        let bytes = <[_; 1]>::try_from(chunks).map_or_else(|all| all.concat().into(), |[one]| one);
        Ok::<_, SheafError>((part, span, bytes))
    };
    let mut fetches =
        stream::iter(Vec::from_iter(reads.into_iter().map(fetch))).buffered(READS_AT_ONCE);
    while let Some((part, span, bytes)) = fetches.try_next().await? {
        for (length, from, to) in part.copies(&wanted, &wanted) {
            let from = ByteRange::at(from - span.start, length);
            output.claim(ByteRange::at(to, length)).copy_from_slice(&bytes[from.indices()]);
        }
    }
    output.window[output.ready..].fill(0);
    Ok(())
}

impl EntryRange {
    /// Its entry, with as few extents outside its range as a reader needs.
    fn abridged(&self) -> Entry {
        let Entry { extents, data } = &*self.entry;
        let is_flat = indexes::is_flat(data);
        let extents = if is_flat { extents.clone() } else { extents.abridged(self.range) };
        Entry { extents, data: data.clone() }
    }

    /// What must be fetched of it for the `wanted` bytes, cut at each multiple of `step` in its data.
    fn reads(self, wanted: &Extents, step: u64) -> Vec<(Self, ByteRange)> {
        let Some(whole) = self.span(wanted, wanted) else { return Vec::new() };
        let read = |index: u64| {
            let packed = ByteRange::at(index * step, step).intersect(whole)?;
            let part = Self { entry: self.entry.clone(), range: self.entry.extents.unpack(packed) };
            let span = part.span(wanted, wanted)?;
            Some((part, span))
        };
        (whole.start / step..whole.end.div_ceil(step)).filter_map(read).collect()
    }
}
