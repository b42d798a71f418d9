//! Finding the bytes of a file among the layers of a manifest.
//!
//! A window is *painted*: each layer in turn, the oldest first, copies what it has over what is
//! there. Nothing is built that grows with the number of pieces.

mod runs;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, Manifest, Segment, Slice, slices_within};
use sheaf_core::{ByteRange, Failure, ObjectId};
use sheaf_net::{Budget, Permit};
use tokio::sync::OnceCell;

use crate::Reader;

type Entries = Arc<Vec<Entry>>;

/// A checkpoint, or some layers of some range of one, open for reading.
pub struct Image {
    /// What it reads with.
    pub reader: Reader,
    manifest: Manifest,
    /// The indexes that were last used: about two for each layer.
    recent: Mutex<VecDeque<(ObjectId, Arc<OnceCell<Entries>>)>>,
}

/// What one entry adds to a window.
struct Stroke {
    entries: Entries,
    index: usize,
    /// The range of the file in which it counts.
    range: ByteRange,
}

/// A window that is cleared only where painting passes it by.
struct Canvas<'a> {
    window: &'a mut [u8],
    /// From here on it still holds whatever its last user left.
    ready: usize,
}

impl Canvas<'_> {
    fn claim(&mut self, range: ByteRange) -> &mut [u8] {
        let range = range.indices();
        self.window[self.ready.min(range.start)..range.start].fill(0);
        self.ready = self.ready.max(range.end);
        &mut self.window[range]
    }
}

impl Image {
    /// The image that `manifest` describes.
    pub fn new(reader: Reader, manifest: Manifest) -> Self {
        Self { reader, manifest, recent: Mutex::default() }
    }

    /// How many layers it has.
    pub fn depth(&self) -> usize {
        self.manifest.layers.len()
    }

    async fn entries(&self, segment: &Segment) -> Result<Entries, Failure> {
        let cell = {
            let mut recent = self.recent.lock();
            let position = recent.iter().position(|(id, _)| *id == segment.id);
            let used = position.and_then(|position| recent.remove(position));
            let used = used.unwrap_or_else(|| (segment.id, Arc::default()));
            recent.push_front(used.clone());
            recent.truncate(2 * self.depth() + 1);
            used.1
        };
        cell.get_or_try_init(|| async { self.reader.entries(segment).await.map(Arc::new) })
            .await
            .cloned()
    }

    /// The first `limit` extents that a layer has in `range`, and up to where that is all it has.
    pub async fn list(
        &self,
        layer: usize,
        range: ByteRange,
        limit: usize,
    ) -> Result<(u64, Extents), Failure> {
        let mut listed = Extents::default();
        for slice in slices_within(&self.manifest.layers[layer], range) {
            let entries = self.entries(&slice.segment).await?;
            let meeting = &entries[meeting(&entries, slice.range)];
            for extent in meeting.iter().flat_map(|entry| entry.extents.within(slice.range)) {
                if listed.count() == limit {
                    return Ok((extent.start, listed));
                }
                listed.push(extent);
            }
        }
        Ok((range.end, listed))
    }

    /// Fills `window` with the `wanted` bytes, back to back. What no layer has is zero.
    pub async fn read(
        &self,
        wanted: &Extents,
        window: &mut [u8],
        memory: &Budget,
    ) -> Result<(), Failure> {
        let mut canvas = Canvas { window, ready: 0 };
        self.paint_on(&mut canvas, wanted, wanted, memory).await?;
        canvas.window[canvas.ready..].fill(0);
        Ok(())
    }

    /// Copies what the image has of the `wanted` bytes into `window`, in which the bytes of
    /// `layout`, a superset, lie back to back. Leaves the rest of the window as it is.
    pub async fn paint(
        &self,
        wanted: &Extents,
        layout: &Extents,
        window: &mut [u8],
        memory: &Budget,
    ) -> Result<(), Failure> {
        self.paint_on(&mut Canvas { ready: window.len(), window }, wanted, layout, memory).await
    }

    async fn paint_on(
        &self,
        canvas: &mut Canvas<'_>,
        wanted: &Extents,
        layout: &Extents,
        memory: &Budget,
    ) -> Result<(), Failure> {
        self.open_indexes(wanted).await?;
        let mut fetching = FuturesOrdered::new();
        let mut apply = |(stroke, mut chunks): (Stroke, Chunks)| {
            for (length, from, to) in stroke.copies(wanted, layout) {
                chunks.copy(from, canvas.claim(ByteRange::at(to, length)));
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
                    let stroke = Stroke { entries: entries.clone(), index, range };
                    let Some(span) = stroke.span(wanted, layout) else { continue };
                    let room = Reader::footprint(&entries[index].data, span);
                    let room =
                        memory.reserve(room.max(self.reader.servers.cluster.stripe as usize / 4));
                    let permit = meanwhile(room, &mut fetching, &mut apply).await?;
                    fetching.push_back(self.fetch(stroke, span, permit));
                }
            }
        }
        while let Some(fetched) = fetching.next().await {
            apply(fetched?);
        }
        Ok(())
    }

    /// Gets the first index that each layer needs, all in one round trip.
    async fn open_indexes(&self, wanted: &Extents) -> Result<(), Failure> {
        let layers = self.manifest.layers.iter();
        let firsts = layers.filter_map(|layer| slices_meeting(layer, wanted).next());
        let open = |slice: Slice| async move { self.entries(&slice.segment).await.map(drop) };
        try_join_all(firsts.map(open)).await.map(drop)
    }

    async fn fetch(
        &self,
        stroke: Stroke,
        span: ByteRange,
        permit: Permit,
    ) -> Result<(Stroke, Chunks), Failure> {
        let chunks = self.reader.read(&stroke.entries[stroke.index].data, span).await?;
        Ok((stroke, Chunks { chunks: chunks.into(), start: span.start, _permit: permit }))
    }
}

/// Waits for `future`, and applies whatever is fetched in the meantime.
async fn meanwhile<T, U, F: Future<Output = Result<U, Failure>>>(
    future: impl Future<Output = T>,
    fetching: &mut FuturesOrdered<F>,
    apply: &mut impl FnMut(U),
) -> Result<T, Failure> {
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
    slices_within(layer, wanted.hull()).filter(|slice| wanted.within(slice.range).next().is_some())
}

/// The numbers of the entries that meet `range`.
fn meeting(entries: &[Entry], range: ByteRange) -> std::ops::Range<usize> {
    let first = entries.partition_point(|entry| entry.extents.hull().end <= range.start);
    first..entries.partition_point(|entry| entry.extents.hull().start < range.end)
}

impl Stroke {
    /// How many bytes to copy, from where in the entry's data, to where in the window. In order.
    fn copies<'a>(
        &'a self,
        wanted: &'a Extents,
        layout: &'a Extents,
    ) -> impl Iterator<Item = (u64, u64, u64)> + 'a {
        let placed = overlay(wanted.packed_within(self.range), layout.packed_within(self.range));
        let stored = self.entries[self.index].extents.packed_within(self.range);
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
