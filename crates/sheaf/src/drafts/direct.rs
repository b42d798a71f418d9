//! A rank's reads from one revision of a draft, which go straight to the servers or the folder.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use sheaf_coordinator::DraftAccess;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Index, Manifest};
use sheaf_core::records::KeptCheckpoint;
use sheaf_core::{ByteRange, MAX_FILE_SIZE};
use sheaf_store::Image;

use super::MemorySpan;
use super::cache::CachingReader;
use super::fetch::{WINDOW, fetch};
use super::ranges::JoinedRanges;
use super::session::Session;
use super::stream::{ReadPattern, ReadStream};
use crate::{RankMemory, SheafError};

/// The largest manifest that every rank may hold, and the most that the indexes of one read take.
const MANIFEST_BYTES: u64 = 256 << 10;
pub(super) const INDEX_BYTES: u64 = 1 << 20;
const PIECES_A_WINDOW: usize = 1 << 12;
/// The window while a server is down. Rebuilding a range reads as much from every other stripe of
/// its group.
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
    pattern: Mutex<ReadPattern>,
    /// The blocks kept for tiny reads, each with its offset, the newest first.
    blocks: Mutex<VecDeque<(u64, Vec<u8>)>>,
    /// The bytes at which a read has last been given up.
    refused: Mutex<Option<Extents>>,
    size: u64,
    footprint: u64,
}

/// Ranges to read at once, in file order, each with its position in memory.
struct ReadWindow(Vec<(ByteRange, u64)>);

impl ReadWindow {
    fn extents(&self) -> Extents {
        let mut ranges = JoinedRanges::default();
        self.0.iter().for_each(|(range, _)| ranges.push(*range));
        ranges.finish()
    }

    /// Copies `chunks`, which are its bytes, to their places.
    fn fill(&self, memory: &dyn RankMemory, chunks: &[Bytes]) {
        let mut chunks = chunks.iter();
        let mut chunk = &[][..];
        for &(range, mut position) in &self.0 {
            let mut length = range.len() as usize;
            while length > 0 {
                if chunk.is_empty() {
                    chunk = chunks.next().expect("all that was wanted has been read");
                }
                let (now, later) = chunk.split_at(length.min(chunk.len()));
                memory.write(position, now);
                chunk = later;
                position += now.len() as u64;
                length -= now.len();
            }
        }
    }
}

/// The most bytes of indexes that a read at any one offset needs.
fn index_bytes(manifest: &Manifest) -> u64 {
    manifest.most_at_one_offset(|segment| match &segment.index {
        Index::Inline(_) => 0,
        Index::Stored(blob) => blob.length(),
    })
}

impl DirectReader {
    /// Gives `None` if the image's manifest or indexes are too large for a rank to hold. It must
    /// then be read by a collective load.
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
        let index_bytes = index_bytes(&manifest);
        // Each of the two images has its own manifest and indexes.
        let footprint = 2 * (kept.root.blob.length() + index_bytes) + BLOCKS as u64 * BLOCK;
        Ok((index_bytes <= INDEX_BYTES).then(|| {
            let reader = CachingReader { inner: access.reader(), cache: session.cache.clone() };
            let uncached = Arc::new(Image::new(access.reader(), manifest.clone()));
            Self {
                session,
                access: access.clone(),
                image: Image::new(Arc::new(reader), manifest),
                uncached,
                pattern: Mutex::default(),
                blocks: Mutex::default(),
                refused: Mutex::default(),
                size: kept.size,
                footprint,
            }
        }))
    }

    /// About how many bytes of memory it keeps between reads.
    pub fn footprint(&self) -> u64 {
        self.footprint
    }

    /// Reads `spans` up to the end of the file, and says how many bytes that was. If it `may_stream`, it reads
    /// ahead of reads that are evenly spaced.
    pub fn read(
        &self,
        spans: impl Iterator<Item = MemorySpan> + Send,
        memory: &dyn RankMemory,
        may_stream: bool,
    ) -> Result<u64, SheafError> {
        let mut moved = 0;
        let mut ranges = self.within_file(spans).inspect(|(range, _)| moved += range.len());
        let first = ranges.next();
        let second = ranges.next();
        let only = first.filter(|_| second.is_none());
        if let Some((range, position)) = only
            && range.len() <= TINY
            && range.end <= (range.start + 1).next_multiple_of(BLOCK)
        {
            return self.read_from_block(range, position, memory).map(|()| range.len());
        }
        let is_degraded = self.access.is_degraded();
        if let Some((range, position)) = only
            && may_stream
            && !is_degraded
            && self.read_from_stream(range, position, memory)
        {
            return Ok(range.len());
        }
        let hull = if is_degraded { DEGRADED_WINDOW } else { MAX_FILE_SIZE };
        let windows =
            stream::iter(windows(first.into_iter().chain(second).chain(ranges), hull).map(Ok));
        let at_once = self.session.allowance.bytes / WINDOW as usize;
        let read = |window| self.read_window(window, memory);
        self.session.wait(windows.try_for_each_concurrent(at_once, read))?;
        Ok(moved)
    }

    fn within_file<I: Iterator<Item = MemorySpan>>(
        &self,
        spans: I,
    ) -> impl Iterator<Item = (ByteRange, u64)> + use<I> {
        let file = ByteRange::new(0, self.size);
        let cut = move |(piece, position): MemorySpan| {
            Some((ByteRange::at(piece.offset, piece.length).intersect(file)?, position))
        };
        spans.map_while(cut).fuse()
    }

    /// About how many stored bytes a read of `spans` fetches for each that it wants, to judge by its start.
    pub fn fetched_for_each_byte(
        &self,
        spans: impl Iterator<Item = MemorySpan>,
    ) -> Result<u64, SheafError> {
        let Some(first) = windows(self.within_file(spans), MAX_FILE_SIZE).next() else {
            return Ok(0);
        };
        let wanted = first.extents();
        Ok(self.session.wait(self.bytes_to_fetch(&wanted))?.div_ceil(wanted.bytes()))
    }

    async fn bytes_to_fetch(&self, wanted: &Extents) -> Result<u64, SheafError> {
        self.access.retrying(|| self.image.bytes_to_fetch(wanted)).await
    }

    /// The bytes at which the last read that failed was given up, unless they have been taken.
    pub fn take_refused(&self) -> Option<Extents> {
        self.refused.lock().take()
    }

    /// Fails unless the bytes that another reader has `refused` can be read here.
    pub fn try_refused(&self, refused: &Extents) -> Result<(), SheafError> {
        let in_file: Extents = refused.within(ByteRange::new(0, self.size)).collect();
        if in_file.count() == 0 {
            return Ok(());
        }
        self.session.make_way_for(in_file.bytes() as usize);
        self.session.wait(self.fetch_patiently(&in_file)).map(drop)
    }

    async fn fetch_patiently(&self, wanted: &Extents) -> Result<Vec<Bytes>, SheafError> {
        let fetched = self.access.retrying(|| fetch(&self.image, wanted)).await;
        fetched.inspect_err(|_| *self.refused.lock() = Some(wanted.clone()))
    }

    fn read_from_block(
        &self,
        range: ByteRange,
        position: u64,
        memory: &dyn RankMemory,
    ) -> Result<(), SheafError> {
        let start = range.start / BLOCK * BLOCK;
        let mut blocks = self.blocks.lock();
        let kept = blocks.iter().position(|(offset, _)| *offset == start);
        if kept.is_none() {
            let wanted = Extents::from_iter([ByteRange::new(start, self.size.min(start + BLOCK))]);
            let chunks = self.session.wait(self.fetch_patiently(&wanted))?;
            blocks.truncate(BLOCKS - 1);
            blocks.push_front((start, chunks.concat()));
        }
        memory.write(position, &blocks[kept.unwrap_or(0)].1[range.relative_to(start).indices()]);
        Ok(())
    }

    /// Returns whether the stream expected this read and has served it. If not, the caller makes an
    /// ordinary read.
    fn read_from_stream(&self, range: ByteRange, position: u64, memory: &dyn RankMemory) -> bool {
        let session = self.session;
        let mut pattern = self.pattern.lock();
        if !pattern.note(range) {
            return false;
        }
        let kept =
            session.stream.lock().take().filter(|it| it.continues_with(&self.uncached, range));
        let mut stream = kept.unwrap_or_else(|| {
            session.cache.clear();
            ReadStream::new(self.uncached.clone(), self.size, range, *pattern)
        });
        let depth = session.allowance.bytes / WINDOW as usize;
        let is_read =
            session.wait(stream.read(&session.context.host, depth, memory, position)).is_ok();
        *session.stream.lock() = is_read.then_some(stream);
        is_read
    }

    /// Reads a `window` at once if its bytes are stored close together, as those of one writer are.
    /// Otherwise it is halved until no part fetches too much.
    async fn read_window(
        &self,
        window: ReadWindow,
        memory: &dyn RankMemory,
    ) -> Result<(), SheafError> {
        let mut parts = VecDeque::from([window]);
        while let Some(part) = parts.pop_front() {
            let wanted = part.extents();
            let hull = wanted.hull().len();
            if hull > WINDOW && self.bytes_to_fetch(&wanted).await? > WINDOW {
                parts.extend(windows(part.0.into_iter(), hull.div_ceil(2).max(WINDOW)));
                continue;
            }
            self.session.make_way_for(wanted.bytes() as usize);
            part.fill(memory, &self.fetch_patiently(&wanted).await?);
        }
        Ok(())
    }
}

/// Cuts ranges, each with its position in memory, into windows that span `hull` bytes at most, and have no
/// more than a [`WINDOW`].
fn windows(
    ranges: impl Iterator<Item = (ByteRange, u64)>,
    hull: u64,
) -> impl Iterator<Item = ReadWindow> {
    let mut ranges = ranges.peekable();
    std::iter::from_fn(move || {
        let end = ranges.peek()?.0.start + hull;
        let mut window = Vec::new();
        let (mut done, mut room) = (0, WINDOW);
        while window.len() < PIECES_A_WINDOW
            && room > 0
            && let Some((range, position)) = ranges.peek_mut()
            && (done..end).contains(&range.start)
        {
            let taken = ByteRange::new(range.start, range.end.min(end).min(range.start + room));
            window.push((taken, *position));
            (done, room) = (taken.end, room - taken.len());
            range.start = taken.end;
            *position += taken.len();
            ranges.next_if(|(rest, _)| rest.is_empty());
        }
        Some(ReadWindow(window))
    })
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn a_window_ends_at_its_limit_or_where_the_reads_go_backwards() {
        let ranges = [(0, 10, 500), (10, 5, 0), (90, 30, 100), (50, 1, 7)];
        let ranges =
            ranges.map(|(start, length, position)| (ByteRange::at(start, length), position));
        let describe = |window: ReadWindow| {
            let targets = Vec::from_iter(window.0.iter().map(|(range, at)| (*at, range.len())));
            (Vec::from_iter(window.extents().iter().map(|range| (range.start, range.end))), targets)
        };
        let expected = [
            (vec![(0, 15), (90, 100)], vec![(500, 10), (0, 5), (100, 10)]),
            (vec![(100, 120)], vec![(110, 20)]),
            (vec![(50, 51)], vec![(7, 1)]),
        ];
        assert_eq!(Vec::from_iter(windows(ranges.into_iter(), 100).map(describe)), expected);
    }
}
