//! Finding the bytes of a file among the layers of a manifest.
//!
//! To fill a window, each layer in turn, the oldest first, copies its bytes over what is there.
//! So nothing is built that grows with the number of pieces.

mod cached;
mod fills;
mod gaps;
mod in_place;
mod indexes;
mod runs;
mod stored_window;

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use sheaf_core::band::{self, Band};
use sheaf_core::extents::Extents;
use sheaf_core::image::{Manifest, Segment};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::{Budget, Permit};

pub use self::cached::CachedWindow;
use self::indexes::{EntryRange, Indexes, Stretch};
pub use self::stored_window::StoredWindow;
use crate::SegmentReader;

/// The stripes' worth of memory for the indexes of an image, unless its user has less to spare.
pub const INDEX_STRIPES: u64 = 64;
/// An entry of an index is no smaller where stripes are tiny, so its memory is not scaled below this.
const LEAST_STRIPE: u64 = 2 << 10;
/// How many indexes are read side by side, which would otherwise take a round trip each.
const AT_ONCE: usize = 32;

/// A checkpoint, or some layers of some range of one, open for reading.
pub struct Image {
    /// What it reads with.
    pub reader: Arc<dyn SegmentReader>,
    manifest: Manifest,
    indexes: Indexes,
}

/// A segment of a band, and a range in which it counts.
#[derive(Clone, Copy)]
struct Slice<'a> {
    band: &'a Band,
    segment: &'a Segment,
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
    #[inline]
    fn claim(&mut self, range: ByteRange) -> &mut [u8] {
        let range = range.indices();
        if self.ready < range.start {
            self.window[self.ready..range.start].fill(0);
        }
        self.ready = self.ready.max(range.end);
        &mut self.window[range]
    }

    /// The bytes in `range`, for the caller to overwrite some of.
    fn made_ready(&mut self, range: ByteRange) -> &mut [u8] {
        self.claim(ByteRange::at(range.end, 0));
        &mut self.window[range.indices()]
    }
}

impl Image {
    /// The image that `manifest` describes.
    pub fn new(reader: Arc<dyn SegmentReader>, manifest: Manifest) -> Self {
        Self::with_index_memory(reader, manifest, INDEX_STRIPES)
    }

    /// As [`Self::new`], with only so many `stripes`' worth of memory for its indexes.
    pub fn with_index_memory(
        reader: Arc<dyn SegmentReader>,
        manifest: Manifest,
        stripes: u64,
    ) -> Self {
        let memory = stripes * reader.stripe().max(LEAST_STRIPE);
        let indexes = Indexes::new(&manifest, memory as usize);
        Self { reader, manifest, indexes }
    }

    /// What it reads.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Takes most of `spare` for its indexes, if they are long and that is free. It must not have read yet.
    pub fn borrow_for_indexes(&mut self, spare: &Budget) {
        self.indexes.borrow(&self.manifest, spare);
    }

    /// How many layers it has. If it has fills, those count as the last.
    pub fn depth(&self) -> usize {
        self.manifest.layers.len() + usize::from(!self.manifest.fills.is_empty())
    }

    /// The index of `slice`. It must be dropped before another is asked for.
    async fn stretch(&self, slice: Slice<'_>) -> Result<Arc<Stretch>, SheafError> {
        self.indexes.stretch(&*self.reader, slice.segment, slice.range).await
    }

    /// About the first `limit` extents that a layer has in `range`, and the offset up to which that
    /// list is complete.
    pub async fn list(
        &self,
        layer: usize,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Extents), SheafError> {
        let Some(bands) = self.manifest.layers.get(layer) else {
            return Ok(self.list_fills(range, limit));
        };
        let mut listed = Extents::default();
        for band in band::meeting(bands, range) {
            for range in band.ranges_within(range) {
                if listed.count() >= limit {
                    return Ok((range.start, listed));
                }
                let until =
                    self.list_band(band, range, limit - listed.count(), &mut listed).await?;
                if until < range.end {
                    return Ok((until, listed));
                }
            }
        }
        Ok((range.end, listed))
    }

    /// As [`Self::list`], for all the layers together. Ranges that touch or overlap are joined.
    pub async fn list_all(
        &self,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Vec<ByteRange>), SheafError> {
        self.list_down_to(self.depth(), range, limit).await
    }

    /// As [`Self::list_all`], without the fills.
    pub async fn list_stored(
        &self,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Vec<ByteRange>), SheafError> {
        self.list_down_to(self.manifest.layers.len(), range, limit).await
    }

    async fn list_down_to(
        &self,
        depth: usize,
        mut range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Vec<ByteRange>), SheafError> {
        // Ranks whose writes interleave have a layer each, which would otherwise take a round trip each.
        let firsts = self.manifest.layers.iter().filter_map(|layer| first_slice(layer, range));
        self.open_indexes(&Vec::from_iter(firsts.map(Slice::first_byte).take(AT_ONCE))).await?;
        let mut held = Vec::new();
        for layer in 0..depth {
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

    /// Takes up to `limit` bytes that the image holds from the start of `rest`. Also gives what is left.
    pub async fn next_window(
        &self,
        mut rest: ByteRange,
        limit: u64,
    ) -> Result<Option<(Extents, ByteRange)>, SheafError> {
        /// Extents that are read of each layer at a time.
        const BATCH: usize = 4096;
        let mut window = Extents::default();
        // Listing all of `rest` for each window would read every later index again and again.
        let mut reach = limit;
        while window.count() == 0 && !rest.is_empty() {
            let near = ByteRange::at(rest.start, reach.min(rest.len()));
            reach = reach.saturating_mul(2);
            let (until, held) = self.list_all(near, BATCH).await?;
            let has_room = held.iter().map(|range| range.len()).sum::<u64>() < limit;
            if has_room && until == near.end && near != rest {
                rest.start = held.first().map_or(until, |first| first.start);
                continue;
            }
            rest.start = until;
            for range in held {
                let taken = ByteRange::at(range.start, range.len().min(limit - window.bytes()));
                window.push(taken);
                if window.bytes() == limit {
                    rest.start = taken.end;
                    break;
                }
            }
        }
        Ok((window.count() > 0).then_some((window, rest)))
    }

    /// Adds about the first `limit` extents that `band` has in `range` to `listed`, and says where
    /// they end.
    async fn list_band(
        &self,
        band: &Band,
        range: ByteRange,
        limit: usize,
        listed: &mut Extents,
    ) -> Result<u64, SheafError> {
        // Only the first byte of each is asked for, and its stretch says how far that goes.
        let mut firsts: Vec<_> = slices_of(band, range).map(Slice::first_byte).collect();
        firsts.sort_by_key(|first| first.range);
        let quota = limit.div_ceil(firsts.len().max(1));
        let mut known = range;
        let mut extents = Vec::new();
        for batch in firsts.chunks(AT_ONCE) {
            // The indexes of segments that start after the list has ended are not read.
            let batch = &batch[..batch.partition_point(|first| first.range.start < known.end)];
            self.open_indexes(batch).await?;
            for &first in batch {
                let stretch = self.stretch(first).await?;
                known.end = known.end.min(stretch.range.end);
                let mut room = quota;
                for EntryRange { entry, range } in stretch.entries_within(known) {
                    let mut own = entry.extents.within(range);
                    extents.extend(own.by_ref().take(room).inspect(|_| room -= 1));
                    if let Some(surplus) = own.next() {
                        known.end = surplus.start;
                        break;
                    }
                }
            }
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

    /// Fills `window` with the `wanted` bytes, back to back. What no layer or fill has is zero.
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

    /// How many stored bytes a read of the `wanted` ones would fetch, with those that lie between them.
    pub async fn bytes_to_fetch(&self, wanted: &Extents) -> Result<u64, SheafError> {
        let layers = self.manifest.layers.iter();
        let slices = Vec::from_iter(layers.flat_map(|layer| slices_meeting(layer, wanted)));
        let mut bytes = 0;
        for batch in slices.chunks(AT_ONCE) {
            self.open_indexes(batch).await?;
            for &slice in batch {
                let stretch = self.stretch(slice).await?;
                let spans = stretch.entries_within(slice.range).filter_map(|it| it.span(wanted));
                bytes += spans.map(ByteRange::len).sum::<u64>();
            }
        }
        Ok(bytes)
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
        self.paint_fills(target, wanted, layout);
        let mut fetching = FuturesOrdered::new();
        let mut apply = |(part, fetched): (EntryRange, Chunks)| {
            part.copy_out((fetched.start, &fetched.chunks), wanted, layout, target);
        };
        let layers = self.manifest.layers.iter().rev();
        let mut slices: Slices<'_> = Box::new(layers.flat_map(|it| slices_meeting(it, wanted)));
        while let batch @ [_, ..] = &Vec::from_iter(slices.by_ref().take(AT_ONCE))[..] {
            // Fetches hold memory, so they are kept moving through every wait.
            let mut short = batch.to_vec();
            short.retain(|slice| self.indexes.is_short(slice.segment));
            meanwhile(self.open_indexes(&short), &mut fetching, &mut apply).await??;
            // A long index may not be kept, so each is used as it comes. Order matters only between bands.
            for of_band in batch.chunk_by(|one, next| std::ptr::eq(one.band, next.band)) {
                let open = |&slice| self.stretch(slice).map_ok(move |it| (it, slice.range));
                let mut stretches = FuturesUnordered::from_iter(of_band.iter().map(open));
                while let Some((stretch, range)) =
                    meanwhile(stretches.try_next(), &mut fetching, &mut apply).await??
                {
                    for part in stretch.entries_within(range) {
                        let Some(span) = part.span(wanted) else { continue };
                        let room = memory.reserve(self.room_for(&part, span));
                        let permit = meanwhile(room, &mut fetching, &mut apply).await?;
                        fetching.push_back(self.fetch(part, span, wanted, permit));
                    }
                }
            }
        }
        while let Some(fetched) = fetching.next().await {
            apply(fetched?);
        }
        Ok(())
    }

    /// Gets the indexes of a few `slices` side by side.
    async fn open_indexes(&self, slices: &[Slice<'_>]) -> Result<(), SheafError> {
        let open = |&slice| self.stretch(slice).map_ok(drop);
        slices.iter().map(open).collect::<FuturesUnordered<_>>().try_collect().await
    }

    /// The memory that fetching `span` takes. The fetch keeps its entry, perhaps longer than the index does.
    fn room_for(&self, part: &EntryRange, span: ByteRange) -> usize {
        let room = self.reader.footprint(&part.entry.data, span) + indexes::footprint(&part.entry);
        room.max(self.reader.stripe() as usize / 4)
    }

    async fn fetch(
        &self,
        part: EntryRange,
        span: ByteRange,
        wanted: &Extents,
        permit: Permit,
    ) -> Result<(EntryRange, Chunks), SheafError> {
        let chunks = part.read(&*self.reader, span, wanted).await?;
        Ok((part, Chunks { chunks, start: span.start, _permit: permit }))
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

type Slices<'a> = Box<dyn Iterator<Item = Slice<'a>> + Send + 'a>;

/// The slices of `layer` in whose range some of the `wanted` bytes are, within the hull of those.
fn slices_meeting<'a>(layer: &'a [Band], wanted: &'a Extents) -> Slices<'a> {
    let hull = wanted.hull();
    let has_any = |range| wanted.within(range).next().is_some();
    let of_band = move |band: &'a Band| {
        let ranges = band.ranges_within(hull).filter(move |range| has_any(*range));
        ranges.flat_map(|range| slices_of(band, range))
    };
    let slices = band::meeting(layer, hull).iter().flat_map(of_band);
    Box::new(slices.filter(move |slice| has_any(slice.range)))
}

/// The slice with which a list of `layer` in `range` begins.
fn first_slice(layer: &[Band], range: ByteRange) -> Option<Slice<'_>> {
    let band = band::meeting(layer, range).first()?;
    slices_of(band, band.ranges_within(range).next()?).min_by_key(|slice| slice.range)
}

/// The slices of `band` in `range`, which is a part of one of its ranges.
fn slices_of(band: &Band, range: ByteRange) -> impl Iterator<Item = Slice<'_>> {
    band.members().filter_map(move |member| {
        Some(Slice { band, segment: &member.segment, range: member.segment.hull.intersect(range)? })
    })
}

impl Slice<'_> {
    fn first_byte(self) -> Self {
        Self { range: ByteRange::at(self.range.start, 1), ..self }
    }
}

impl EntryRange {
    /// Reads the `span` of the entry's data that has the `wanted` bytes. Only those are sure to be right.
    async fn read(
        &self,
        reader: &dyn SegmentReader,
        span: ByteRange,
        wanted: &Extents,
    ) -> Result<Vec<Bytes>, SheafError> {
        let needed = || {
            let copies = self.copies(wanted, wanted);
            let spans = copies.map(|(length, from, _)| ByteRange::at(from, length));
            gaps::joined(spans, gaps::shortest_gap(reader))
        };
        gaps::read_with_gaps(reader, &self.entry, span, None, needed).await
    }

    /// How many bytes to copy, from where in the entry's data, to where in the window. In order.
    fn copies<'a>(
        &'a self,
        wanted: &'a Extents,
        layout: &'a Extents,
    ) -> impl Iterator<Item = (u64, u64, u64)> + 'a {
        let placed = overlay(wanted.packed_within(self.range), layout.packed_within(self.range));
        let stored = self.entry.extents.packed_within(self.range);
        overlay(stored, placed.map(|(range, _, to)| (range, to)))
            .map(|(range, from, to)| (range.len(), from, to))
    }

    /// Copies the `wanted` bytes to `target`, out of `chunks` that have the entry's data from `start` on.
    fn copy_out(
        &self,
        (mut start, chunks): (u64, &[Bytes]),
        wanted: &Extents,
        layout: &Extents,
        target: &mut Output<'_>,
    ) {
        let extents = &self.entry.extents;
        for chunk in chunks {
            let span = ByteRange::at(start, chunk.len() as u64);
            start = span.end;
            let Some(span) = span.intersect(ByteRange::at(0, extents.bytes())) else { continue };
            let Some(range) = extents.unpack(span).intersect(self.range) else { continue };
            let part = Self { entry: self.entry.clone(), range };
            let from = |position: u64| &chunk[(position - span.start) as usize..];
            if !part.is_finer_than(wanted) {
                for (length, position, to) in part.copies(wanted, layout) {
                    let bytes = &from(position)[..length as usize];
                    target.claim(ByteRange::at(to, length)).copy_from_slice(bytes);
                }
                continue;
            }
            for (within, _, to) in overlay(wanted.packed_within(range), layout.packed_within(range))
            {
                let place = target.made_ready(ByteRange::at(to, within.len()));
                extents.spread(within, from(extents.position_of(within.start)), place);
            }
        }
    }

    /// Whether it has so many more extents than are `wanted` that it had better be sought in than read.
    fn is_finer_than(&self, wanted: &Extents) -> bool {
        /// Seeking takes about as long as reading this many extents.
        const EXTENTS_A_SEEK: usize = 64;
        let count = |extents: &Extents| 1 + extents.count_within(self.range);
        self.entry.extents.count() > EXTENTS_A_SEEK
            && count(&self.entry.extents) > EXTENTS_A_SEEK * count(wanted)
    }

    /// What must be fetched of the entry's data, if anything, and how many of those bytes are `wanted`.
    fn measure(&self, wanted: &Extents) -> Option<(ByteRange, u64)> {
        let join =
            |(first, before): (ByteRange, u64), (last, bytes)| (first.cover(last), before + bytes);
        if self.is_finer_than(wanted) {
            let spans = wanted.within(self.range).map(|within| self.entry.extents.packed(within));
            return spans
                .filter(|span| !span.is_empty())
                .map(|span| (span, span.len()))
                .reduce(join);
        }
        let shared =
            overlay(self.entry.extents.packed_within(self.range), wanted.packed_within(self.range));
        shared.map(|(range, from, _)| (ByteRange::at(from, range.len()), range.len())).reduce(join)
    }

    /// What must be fetched of the entry's data, if anything.
    fn span(&self, wanted: &Extents) -> Option<ByteRange> {
        self.measure(wanted).map(|(span, _)| span)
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

/// Consecutive bytes of a blob.
struct Chunks {
    chunks: Vec<Bytes>,
    /// Where in the blob the first chunk starts.
    start: u64,
    _permit: Permit,
}
