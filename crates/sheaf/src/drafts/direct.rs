//! A rank's reads from one revision of a draft, which go straight to the servers or the folder.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use sheaf_coordinator::DraftAccess;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Index, Manifest, Slice, bands};
use sheaf_core::records::KeptCheckpoint;
use sheaf_net::{Budget, Buffer};
use sheaf_store::Image;

use super::append::Joined;
use super::cache::CachingReader;
use super::stream::{Pattern, Stream};
use super::{MemorySpan, Session};
use crate::{RankMemory, SheafError};

/// The largest manifest that every rank may hold, and the most that the indexes of one read take.
const MANIFEST_BYTES: u64 = 256 << 10;
const INDEX_BYTES: u64 = 1 << 20;
/// A window spans no more of the file than this, which bounds what is fetched for it.
pub(super) const WINDOW: u64 = 1 << 20;
const PIECES_A_WINDOW: usize = 1 << 12;
/// To rebuild a range takes as much of every other stripe of its group.
const DEGRADED_WINDOW: u64 = WINDOW / 8;
/// Finding bytes among the layers takes longer than copying this many. So a tiny read fetches a
/// block of the file, and the last few blocks are kept.
const TINY: u64 = 256;
const BLOCK: u64 = 2 << 10;
const BLOCKS: usize = 16;

/// One revision, open for reading.
pub struct DirectReader {
    session: &'static Session,
    access: DraftAccess,
    /// For small reads, through the cache.
    image: Image,
    uncached: Arc<Image>,
    pattern: Mutex<Pattern>,
    /// By their offsets, the newest first.
    blocks: Mutex<VecDeque<(u64, Vec<u8>)>>,
    size: u64,
}

/// Bytes to read at once, and the position in memory and the length of each piece of them.
#[derive(Default)]
struct Window {
    ranges: Joined,
    targets: Vec<(u64, usize)>,
}

/// The most index that a read of one place needs.
fn index_bytes(manifest: &Manifest) -> u64 {
    let of_slice = |slice: &Slice| match &slice.segment.index {
        Index::Inline(_) => 0,
        Index::Stored(blob) => blob.length(),
    };
    let of_layer = |layer: &Vec<Slice>| bands(layer).map(|it| it.iter().map(of_slice).sum()).max();
    manifest.layers.iter().filter_map(of_layer).fold(0, u64::saturating_add)
}

impl DirectReader {
    /// Gives nothing if the image is too large for a rank to find its way in, and needs a load.
    pub fn open(
        session: &'static Session,
        access: &DraftAccess,
        kept: &KeptCheckpoint,
    ) -> Result<Option<Self>, SheafError> {
        let manifest = match kept.root.blob.length() {
            _ if kept.size == 0 => Manifest::default(),
            ..=MANIFEST_BYTES => session.wait(access.manifest(&kept.root))?.without_parts(),
            _ => return Ok(None),
        };
        Ok((index_bytes(&manifest) <= INDEX_BYTES).then(|| {
            let reader = CachingReader { inner: access.reader(), cache: session.cache.clone() };
            let uncached = Arc::new(Image::new(access.reader(), manifest.clone()));
            let (image, pattern) = (Image::new(Arc::new(reader), manifest), Mutex::default());
            Self {
                session,
                access: access.clone(),
                image,
                uncached,
                pattern,
                blocks: Mutex::default(),
                size: kept.size,
            }
        }))
    }

    /// Reads `spans` up to the end of the file, and says how many bytes that was.
    pub fn read(
        &self,
        spans: impl Iterator<Item = MemorySpan> + Send,
        memory: &dyn RankMemory,
    ) -> Result<u64, SheafError> {
        let (size, mut moved) = (self.size, 0);
        let cut = |(piece, position): MemorySpan| {
            let range =
                ByteRange::at(piece.offset, piece.length).intersect(ByteRange::new(0, size))?;
            moved += range.len();
            Some((range, position))
        };
        let mut ranges = spans.map_while(cut).fuse();
        let (first, second) = (ranges.next(), ranges.next());
        if let (Some((range, position)), None) = (first, second)
            && range.len() <= TINY
            && range.end <= (range.start + 1).next_multiple_of(BLOCK)
        {
            return self.read_from_block(range, position, memory).map(|()| range.len());
        }
        let is_degraded = self.access.is_degraded();
        if let (Some((range, position)), None, false) = (first, second, is_degraded)
            && self.read_from_stream(range, position, memory)
        {
            return Ok(range.len());
        }
        let hull = if is_degraded { DEGRADED_WINDOW } else { WINDOW };
        let windows =
            stream::iter(windows(first.into_iter().chain(second).chain(ranges), hull).map(Ok));
        let at_once = self.session.allowance.bytes / WINDOW as usize;
        let read = |window| self.read_window(window, memory);
        self.session.wait(windows.try_for_each_concurrent(at_once, read))?;
        Ok(moved)
    }

    fn read_from_block(
        &self,
        range: ByteRange,
        position: u64,
        memory: &dyn RankMemory,
    ) -> Result<(), SheafError> {
        let (start, mut blocks) = (range.start / BLOCK * BLOCK, self.blocks.lock());
        let kept = blocks.iter().position(|(offset, _)| *offset == start);
        if kept.is_none() {
            let wanted = Extents::from_iter([ByteRange::new(start, self.size.min(start + BLOCK))]);
            let chunks = self.session.wait(self.access.retrying(|| fetch(&self.image, &wanted)))?;
            blocks.truncate(BLOCKS - 1);
            blocks.push_front((start, chunks.concat()));
        }
        memory.write(position, &blocks[kept.unwrap_or(0)].1[range.relative_to(start).indices()]);
        Ok(())
    }

    /// Says whether the read was expected, and has been made. If it fails, it is made again as any other.
    fn read_from_stream(&self, range: ByteRange, position: u64, memory: &dyn RankMemory) -> bool {
        let (session, mut pattern) = (self.session, self.pattern.lock());
        if !pattern.note(range) {
            return false;
        }
        let kept =
            session.stream.lock().take().filter(|it| it.continues_with(&self.uncached, range));
        let mut stream = kept.unwrap_or_else(|| {
            session.cache.clear();
            Stream::new(self.uncached.clone(), self.size, range, *pattern)
        });
        let is_read = session.wait(stream.read(session, memory, position)).is_ok();
        *session.stream.lock() = is_read.then_some(stream);
        is_read
    }

    async fn read_window(&self, window: Window, memory: &dyn RankMemory) -> Result<(), SheafError> {
        let wanted = window.ranges.finish();
        self.session.make_way_for(wanted.bytes() as usize);
        let chunks = self.access.retrying(|| fetch(&self.image, &wanted)).await?;
        let (mut chunks, mut chunk) = (chunks.iter(), &[][..]);
        for (mut position, mut length) in window.targets {
            while length > 0 {
                if chunk.is_empty() {
                    chunk = chunks.next().expect("all that was wanted has been read");
                }
                let (now, later) = chunk.split_at(length.min(chunk.len()));
                memory.write(position, now);
                (chunk, position, length) =
                    (later, position + now.len() as u64, length - now.len());
            }
        }
        Ok(())
    }
}

/// The `wanted` bytes, in order.
pub(super) async fn fetch(image: &Image, wanted: &Extents) -> Result<Vec<Bytes>, SheafError> {
    let budget = Budget::new(WINDOW as usize);
    if let Some((chunks, _)) = image.read_runs(wanted, None, &budget).await? {
        return Ok(chunks);
    }
    let mut painted = Buffer::new(wanted.bytes() as usize);
    image.read(wanted, &mut painted, &budget).await?;
    Ok(vec![painted.freeze()])
}

/// Cuts ranges, each with its position in memory, into windows that span `hull` bytes at most.
fn windows(
    ranges: impl Iterator<Item = (ByteRange, u64)>,
    hull: u64,
) -> impl Iterator<Item = Window> {
    let mut ranges = ranges.peekable();
    std::iter::from_fn(move || {
        let (mut window, end) = (Window::default(), ranges.peek()?.0.start + hull);
        while window.targets.len() < PIECES_A_WINDOW
            && let Some((range, position)) = ranges.peek_mut()
            && (window.ranges.last.end..end).contains(&range.start)
        {
            let taken = ByteRange::new(range.start, range.end.min(end));
            window.ranges.push(taken);
            window.targets.push((*position, taken.len() as usize));
            (range.start, *position) = (taken.end, *position + taken.len());
            ranges.next_if(|(rest, _)| rest.is_empty());
        }
        Some(window)
    })
}
