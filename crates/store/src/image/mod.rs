//! Finding the bytes of a file among the layers of a manifest.
//!
//! To fill a window, each layer in turn, the oldest first, copies its bytes over what is there.
//! So nothing is built that grows with the number of pieces.

mod runs;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, Manifest, Segment, Slice, bands, slices_within};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::{Budget, Permit};

use crate::SegmentReader;
use crate::recently_used::RecentlyUsed;

type Entries = Arc<Vec<Entry>>;

/// A checkpoint, or some layers of some range of one, open for reading.
pub struct Image {
    /// What it reads with.
    pub reader: Arc<dyn SegmentReader>,
    manifest: Manifest,
    /// From the image's first byte to its last. Entries outside this are not kept.
    hull: ByteRange,
    /// The indexes that were last used: about two for each segment that can meet one window.
    indexes: RecentlyUsed<Entries>,
}

/// One entry of an index, within the range of the slice that names it.
struct EntryRange {
    entries: Entries,
    index: usize,
    /// The range of the file in which it counts.
    range: ByteRange,
}

/// A window that is being filled. To save time, only the gaps between copies are zeroed.
struct Output<'a> {
    window: &'a mut [u8],
    /// From here on the window still holds whatever its last user left in it.
    ready: usize,
}

impl Output<'_> {
    /// The bytes in `range`, for the caller to overwrite.
    fn claim(&mut self, range: ByteRange) -> &mut [u8] {
        let range = range.indices();
        self.window[self.ready.min(range.start)..range.start].fill(0);
        self.ready = self.ready.max(range.end);
        &mut self.window[range]
    }
}

impl Image {
    /// The image that `manifest` describes.
    pub fn new(reader: Arc<dyn SegmentReader>, manifest: Manifest) -> Self {
        let ranges = manifest.slices().map(|slice| slice.range);
        let hull = ranges.reduce(|a, b| ByteRange::new(a.start.min(b.start), a.end.max(b.end)));
        let widest = |layer: &Vec<Slice>| bands(layer).map(<[_]>::len).max().unwrap_or(0);
        let capacity = 2 * manifest.layers.iter().map(widest).sum::<usize>() + 1;
        Self {
            reader,
            manifest,
            hull: hull.unwrap_or_default(),
            indexes: RecentlyUsed::new(capacity),
        }
    }

    /// How many layers it has.
    pub fn depth(&self) -> usize {
        self.manifest.layers.len()
    }

    async fn entries(&self, segment: &Segment) -> Result<Entries, SheafError> {
        let read = async || {
            let mut entries = self.reader.entries(segment).await?;
            Ok(Arc::new(Vec::from_iter(entries.drain(meeting(&entries, self.hull)))))
        };
        self.indexes.get_or_open(segment.id, read).await
    }

    /// About the first `limit` extents that a layer has in `range`, and the offset up to which that
    /// list is complete.
    pub async fn list(
        &self,
        layer: usize,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Extents), SheafError> {
        let mut listed = Extents::default();
        for band in bands_within(&self.manifest.layers[layer], range) {
            if listed.count() >= limit {
                return Ok((band[0].range.start, listed));
            }
            let until = self.list_band(&band, limit - listed.count(), &mut listed).await?;
            if until < band[0].range.end {
                return Ok((until, listed));
            }
        }
        Ok((range.end, listed))
    }

    /// As [`Self::list`], for all the layers together. Ranges that touch or overlap are joined.
    pub async fn list_all(
        &self,
        mut range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Vec<ByteRange>), SheafError> {
        let mut held = Vec::new();
        for layer in 0..self.depth() {
            let (until, extents) = self.list(layer, range, limit).await?;
            range.end = until;
            held.extend(extents.iter());
            held = held.into_iter().filter_map(|it| it.intersect(range)).collect();
        }
        held.sort_unstable();
        held.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches { last.end.max(next.end) } else { last.end };
            touches
        });
        Ok((range.end, held))
    }

    /// Adds about the first `limit` extents of a band to `listed`, and says where they end.
    async fn list_band(
        &self,
        band: &[Slice],
        limit: usize,
        listed: &mut Extents,
    ) -> Result<u64, SheafError> {
        self.open_indexes(band.to_vec()).await?;
        let (mut known, quota, mut extents) =
            (band[0].range, limit.div_ceil(band.len()), Vec::new());
        for slice in band {
            let entries = self.entries(&slice.segment).await?;
            let (meeting, range) = (&entries[meeting(&entries, known)], known);
            let mut own = meeting.iter().flat_map(|entry| entry.extents.within(range));
            extents.extend(own.by_ref().take(quota));
            known.end = own.next().map_or(known.end, |surplus| surplus.start);
        }
        extents.sort_unstable();
        if !extents.is_sorted_by(|a, b| a.end <= b.start) {
            return Err(Status::Corrupt.because("two segments of one layer have the same byte"));
        }
        extents
            .into_iter()
            .filter_map(|extent| extent.intersect(known))
            .for_each(|it| listed.push(it));
        Ok(known.end)
    }

    /// Fills `window` with the `wanted` bytes, back to back. What no layer has is zero.
    pub async fn read(
        &self,
        wanted: &Extents,
        window: &mut [u8],
        memory: &Budget,
    ) -> Result<(), SheafError> {
        let mut target = Output { window, ready: 0 };
        self.copy_layers(&mut target, wanted, wanted, memory).await?;
        target.window[target.ready..].fill(0);
        Ok(())
    }

    /// Copies what the image has of the `wanted` bytes into `window`, in which the bytes of
    /// `layout`, a superset, lie back to back. Leaves the rest of the window as it is.
    pub async fn read_over(
        &self,
        wanted: &Extents,
        layout: &Extents,
        window: &mut [u8],
        memory: &Budget,
    ) -> Result<(), SheafError> {
        self.copy_layers(&mut Output { ready: window.len(), window }, wanted, layout, memory).await
    }

    async fn copy_layers(
        &self,
        target: &mut Output<'_>,
        wanted: &Extents,
        layout: &Extents,
        memory: &Budget,
    ) -> Result<(), SheafError> {
        let first_band = |layer| bands_within(layer, wanted.hull()).next().unwrap_or_default();
        let firsts = self.manifest.layers.iter().flat_map(|layer| first_band(layer));
        self.open_indexes(firsts.filter(|slice| has_any(slice, wanted)).collect()).await?;
        let mut fetching = FuturesOrdered::new();
        let mut apply = |(part, mut chunks): (EntryRange, Chunks)| {
            for (length, from, to) in part.copies(wanted, layout) {
                chunks.copy(from, target.claim(ByteRange::at(to, length)));
            }
        };
        for layer in self.manifest.layers.iter().rev() {
            for slice in slices_meeting(layer, wanted) {
                // Fetches hold memory, so they are kept moving through every wait.
                let entries =
                    meanwhile(self.entries(&slice.segment), &mut fetching, &mut apply).await??;
                for index in meeting(&entries, slice.range) {
                    let range =
                        entries[index].extents.hull().intersect(slice.range).unwrap_or_default();
                    let part = EntryRange { entries: entries.clone(), index, range };
                    let Some(span) = part.span(wanted, layout) else { continue };
                    let room = self.reader.footprint(&entries[index].data, span);
                    let room = memory.reserve(room.max(self.reader.stripe() as usize / 4));
                    let permit = meanwhile(room, &mut fetching, &mut apply).await?;
                    fetching.push_back(self.fetch(part, span, permit));
                }
            }
        }
        while let Some(fetched) = fetching.next().await {
            apply(fetched?);
        }
        Ok(())
    }

    /// Gets the indexes of `slices` side by side, which would otherwise take a round trip each.
    async fn open_indexes(&self, slices: Vec<Slice>) -> Result<(), SheafError> {
        const AT_ONCE: usize = 32;
        let open = |slice: Slice| async move { self.entries(&slice.segment).await.map(drop) };
        stream::iter(slices).map(open).buffer_unordered(AT_ONCE).try_collect().await
    }

    async fn fetch(
        &self,
        part: EntryRange,
        span: ByteRange,
        permit: Permit,
    ) -> Result<(EntryRange, Chunks), SheafError> {
        let chunks = self.reader.read_entry(part.entry(), span, None).await?;
        Ok((part, Chunks { chunks: chunks.into(), start: span.start, _permit: permit }))
    }
}

/// Waits for `future`, and applies whatever is fetched in the meantime.
async fn meanwhile<T, U, F: Future<Output = Result<U, SheafError>>>(
    future: impl Future<Output = T>,
    fetching: &mut FuturesOrdered<F>,
    apply: &mut impl FnMut(U),
) -> Result<T, SheafError> {
    let mut future = pin!(future);
    loop {
        tokio::select! {
            biased;
            Some(fetched) = fetching.next() => apply(fetched?),
            output = &mut future => return Ok(output),
        }
    }
}

/// The slices of `layer` in whose range some of the `wanted` bytes are.
fn slices_meeting(layer: &[Slice], wanted: &Extents) -> impl Iterator<Item = Slice> {
    slices_within(layer, wanted.hull()).filter(|slice| has_any(slice, wanted))
}

fn has_any(slice: &Slice, wanted: &Extents) -> bool {
    wanted.within(slice.hull()).next().is_some()
}

/// The slices of `layer` that meet `range`, cut to it, band by band.
fn bands_within(layer: &[Slice], range: ByteRange) -> impl Iterator<Item = Vec<Slice>> {
    let mut slices = slices_within(layer, range).peekable();
    std::iter::from_fn(move || {
        let range = slices.peek()?.range;
        Some(std::iter::from_fn(|| slices.next_if(|slice| slice.range == range)).collect())
    })
}

/// The numbers of the entries that meet `range`.
fn meeting(entries: &[Entry], range: ByteRange) -> std::ops::Range<usize> {
    let first = entries.partition_point(|entry| entry.extents.hull().end <= range.start);
    first..entries.partition_point(|entry| entry.extents.hull().start < range.end).max(first)
}

impl EntryRange {
    fn entry(&self) -> &Entry {
        &self.entries[self.index]
    }

    /// How many bytes to copy, from where in the entry's data, to where in the window. In order.
    fn copies<'a>(
        &'a self,
        wanted: &'a Extents,
        layout: &'a Extents,
    ) -> impl Iterator<Item = (u64, u64, u64)> + 'a {
        let placed = overlay(wanted.packed_within(self.range), layout.packed_within(self.range));
        let stored = self.entry().extents.packed_within(self.range);
        overlay(stored, placed.map(|(range, _, to)| (range, to)))
            .map(|(range, from, to)| (range.len(), from, to))
    }

    /// What must be fetched of the entry's data, if anything.
    fn span(&self, wanted: &Extents, layout: &Extents) -> Option<ByteRange> {
        let spans =
            self.copies(wanted, layout).map(|(length, from, _)| ByteRange::at(from, length));
        spans.reduce(|first, last| ByteRange::new(first.start, last.end))
    }
}

/// The bytes that two sorted lists share, with the position that each gives them.
fn overlay(
    left: impl Iterator<Item = (ByteRange, u64)>,
    right: impl Iterator<Item = (ByteRange, u64)>,
) -> impl Iterator<Item = (ByteRange, u64, u64)> {
    let (mut left, mut right) = (left.peekable(), right.peekable());
    std::iter::from_fn(move || {
        loop {
            let ((a, at_a), (b, at_b)) = (*left.peek()?, *right.peek()?);
            _ = if a.end <= b.end { left.next() } else { right.next() };
            if let Some(shared) = a.intersect(b) {
                return Some((
                    shared,
                    at_a + (shared.start - a.start),
                    at_b + (shared.start - b.start),
                ));
            }
        }
    })
}

/// Consecutive bytes of a blob, to be copied out front to back.
struct Chunks {
    chunks: VecDeque<Bytes>,
    /// Where in the blob the first chunk starts.
    start: u64,
    _permit: Permit,
}

impl Chunks {
    fn copy(&mut self, mut from: u64, mut into: &mut [u8]) {
        while !into.is_empty() {
            let chunk = &self.chunks[0];
            let rest = chunk.get((from - self.start) as usize..).unwrap_or_default();
            if rest.is_empty() {
                self.start += chunk.len() as u64;
                self.chunks.pop_front();
                continue;
            }
            let (now, later) = into.split_at_mut(rest.len().min(into.len()));
            now.copy_from_slice(&rest[..now.len()]);
            (from, into) = (from + now.len() as u64, later);
        }
    }
}
