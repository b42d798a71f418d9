//! Reading a window out of a file system in memory, where a read costs a core's time and no waiting.
//!
//! The reads are small and follow each other, so that one thread can do them all within its core's cache.
//! Anywhere else, each would wait its turn for a server or a disk.

use std::sync::Arc;

use sheaf_core::extents::Extents;
use sheaf_core::{ByteRange, SheafError};
use sheaf_net::{Budget, Permit};

use super::{EntryRange, Image, Output, indexes, slices_meeting};
use crate::SegmentReader;

/// The most memory that the entries of one window may take.
const MAX_FOOTPRINT: usize = 2 << 20;
/// A read takes this part of a stripe, so that its bytes are still in the core's cache when they are copied.
const READS_A_STRIPE: u64 = 2;

/// A window whose entries are known, so that reading it needs no index.
pub struct CachedWindow {
    reader: Arc<dyn SegmentReader>,
    wanted: Extents,
    /// Parts of entries with the spans of their data, the oldest layer first.
    reads: Vec<(EntryRange, ByteRange)>,
    is_one_layer: bool,
    _room: Permit,
}

impl Image {
    /// The window of the `wanted` bytes, if they are many, are in memory, and are in few enough entries.
    pub async fn cached_window(
        &self,
        wanted: &Extents,
        memory: &Budget,
    ) -> Result<Option<CachedWindow>, SheafError> {
        if wanted.bytes() < self.reader.stripe() || !self.fills_meeting(wanted.hull()).is_empty() {
            return Ok(None);
        }
        let step = self.reader.stripe() / READS_A_STRIPE;
        let mut reads = Vec::new();
        let mut footprint = wanted.footprint();
        for layer in self.manifest.layers.iter().rev() {
            for slice in slices_meeting(layer, wanted) {
                let stretch = self.stretch(slice).await?;
                let is_needed = |part: &EntryRange| wanted.within(part.range).next().is_some();
                for part in stretch.entries_within(slice.range).filter(is_needed) {
                    if reads.is_empty() && !self.reader.is_copied(&part.entry.data).await {
                        return Ok(None);
                    }
                    footprint += indexes::footprint(&part.entry);
                    reads.extend(part.reads(wanted, step));
                }
                if footprint > MAX_FOOTPRINT {
                    return Ok(None);
                }
            }
        }
        let room_for =
            |(part, span): &(EntryRange, _)| self.reader.footprint(&part.entry.data, *span);
        let Some(largest) = reads.iter().map(room_for).max() else { return Ok(None) };
        Ok(Some(CachedWindow {
            reader: self.reader.clone(),
            wanted: wanted.clone(),
            reads,
            is_one_layer: self.depth() == 1,
            _room: memory.reserve(footprint + largest).await,
        }))
    }
}

impl CachedWindow {
    /// Fills `window` as [`Image::read`] would.
    pub async fn read(&self, window: &mut [u8]) -> Result<(), SheafError> {
        let Self { reader, wanted, reads, .. } = self;
        let measures = reads.iter().filter_map(|(part, _)| part.measure(wanted));
        let stored: u64 = measures.map(|(_, bytes)| bytes).sum();
        let has_no_hole = self.is_one_layer && stored == wanted.bytes();
        // Segments interleave, so nearly all of the window would otherwise be zeroed first.
        let mut output = Output { ready: if has_no_hole { window.len() } else { 0 }, window };
        for (part, span) in reads {
            let chunks = part.read(&**reader, *span, wanted).await?;
            part.copy_out((span.start, &chunks), wanted, wanted, &mut output);
        }
        output.window[output.ready..].fill(0);
        Ok(())
    }
}

impl EntryRange {
    /// What must be fetched of it for the `wanted` bytes, cut at each multiple of `step` in its data.
    fn reads(self, wanted: &Extents, step: u64) -> Vec<(Self, ByteRange)> {
        let Some(whole) = self.span(wanted) else { return Vec::new() };
        let read = |index: u64| {
            let packed = ByteRange::at(index * step, step).intersect(whole)?;
            let part = Self { entry: self.entry.clone(), range: self.entry.extents.unpack(packed) };
            let span = part.span(wanted)?;
            Some((part, span))
        };
        (whole.start / step..whole.end.div_ceil(step)).filter_map(read).collect()
    }
}
