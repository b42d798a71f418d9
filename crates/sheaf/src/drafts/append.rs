//! A rank's own segments, which are stored in the background while other ranks store theirs.
//!
//! Bytes are copied into a window, and a task stores that. A segment is a series of windows in file
//! order, so a write that goes backwards begins a new one. Nobody else can see a segment until it
//! is added to the draft.

use std::sync::{Arc, OnceLock};

use futures::future::try_join_all;
use sheaf_coordinator::{DraftAccess, DraftSegment};
use sheaf_core::ByteRange;
use sheaf_core::image::Segment;
use sheaf_net::{Buffer, JoinHandle};

use super::ranges::JoinedRanges;
use super::session::Session;
use super::{MemorySpan, direct};
use crate::{RankMemory, SheafError};

/// A segment ends at these sizes of its data and of its index. It is then synced while later writes
/// go on.
const SEGMENT_BYTES: u64 = 64 << 20;
const INDEX_BYTES: usize = 16 << 10;
/// About what an entry takes in an index, without its extents.
const ENTRY_BYTES: usize = 256;
const EXTENTS_A_WINDOW: usize = 1 << 15;
/// About the most that an extent takes in an index.
const EXTENT_BYTES: usize = 4;

type StoreTask<T> = JoinHandle<Result<T, SheafError>>;

/// The segments that one rank has written to one draft, and has yet to hand over.
pub struct Appender {
    session: &'static Session,
    access: DraftAccess,
    open: Option<OpenSegment>,
    finishing: Vec<StoreTask<Arc<Segment>>>,
    /// The first error in storing a window. Later writes fail at once, instead of each waiting as
    /// long.
    error: Arc<OnceLock<SheafError>>,
    /// The range from the first byte in those segments to the last.
    hull: Option<ByteRange>,
    /// The size of index at which a segment ends, and the most extents in a window.
    index_bytes: usize,
    extents_a_window: usize,
}

struct OpenSegment {
    segment: DraftSegment,
    end: u64,
    bytes: u64,
    index_bytes: usize,
}

struct WriteWindow {
    ranges: JoinedRanges,
    buffer: Buffer,
    filled: usize,
    most_extents: usize,
}

impl WriteWindow {
    /// Takes as much from the start of `range` as there is room for, and says how much that was.
    fn take(&mut self, range: ByteRange, memory: &dyn RankMemory, position: u64) -> u64 {
        let length = range.len().min((self.buffer.len() - self.filled) as u64);
        memory.read(position, &mut self.buffer[self.filled..][..length as usize]);
        self.ranges.push(ByteRange::at(range.start, length));
        self.filled += length as usize;
        length
    }

    /// Whether bytes at `offset` can be added: the window has room, and ends before them.
    fn can_take(&self, offset: u64) -> bool {
        self.filled < self.buffer.len()
            && self.ranges.last.end <= offset
            && self.ranges.complete() < self.most_extents
    }
}

impl Appender {
    /// An appender that has no segments yet.
    pub fn new(session: &'static Session, access: DraftAccess) -> Self {
        Self {
            session,
            access,
            open: None,
            finishing: Vec::new(),
            error: Arc::default(),
            hull: None,
            index_bytes: INDEX_BYTES,
            extents_a_window: EXTENTS_A_WINDOW,
        }
    }

    /// The same, if the segments of so many `ranks` interleave. A reader needs an index of each at once, and
    /// can read by itself only if those are small together.
    pub fn among(self, ranks: u32) -> Self {
        // An index may be one window over its size.
        let index_bytes = INDEX_BYTES.min(direct::INDEX_BYTES as usize / 2 / ranks as usize);
        Self { index_bytes, extents_a_window: index_bytes / 2 / EXTENT_BYTES, ..self }
    }

    /// From the first byte that it holds to the last, if it holds any.
    pub fn hull(&self) -> Option<ByteRange> {
        self.hull
    }

    /// Whether its segments go to servers, and not to a folder.
    pub fn is_on_servers(&self) -> bool {
        self.session.folder().is_none()
    }

    /// How many segments it holds.
    pub fn count(&self) -> usize {
        self.finishing.len() + usize::from(self.open.is_some())
    }

    /// Copies `spans`, which have `length` bytes in all. It waits only for memory.
    pub fn write(
        &mut self,
        spans: impl Iterator<Item = MemorySpan>,
        mut length: u64,
        memory: &dyn RankMemory,
    ) -> Result<(), SheafError> {
        let mut filling: Option<WriteWindow> = None;
        for (piece, mut position) in spans {
            let mut rest = ByteRange::at(piece.offset, piece.length);
            while !rest.is_empty() {
                if let Some(full) = filling.take_if(|window| !window.can_take(rest.start)) {
                    self.store(full)?;
                }
                let window = match &mut filling {
                    Some(window) => window,
                    None => filling.insert(self.window(length)?),
                };
                let taken = window.take(rest, memory, position);
                rest.start += taken;
                position += taken;
                length -= taken;
            }
        }
        filling.map_or(Ok(()), |last| self.store(last))
    }

    fn window(&self, wanted: u64) -> Result<WriteWindow, SheafError> {
        let allowance = &self.session.allowance;
        let length = wanted.min(allowance.window as u64) as usize;
        self.session.make_way_for(length);
        let buffer = self.session.wait(allowance.windows.buffer(length))?;
        let most_extents = self.extents_a_window;
        Ok(WriteWindow { ranges: JoinedRanges::default(), buffer, filled: 0, most_extents })
    }

    fn store(
        &mut self,
        WriteWindow { ranges, buffer, filled, .. }: WriteWindow,
    ) -> Result<(), SheafError> {
        let extents = ranges.finish();
        let bytes = buffer.freeze().slice(..filled);
        let hull = extents.hull();
        self.hull = Some(self.hull.map_or(hull, |all| all.cover(hull)));
        let is_over = |open: &OpenSegment| {
            hull.start < open.end
                || open.bytes >= SEGMENT_BYTES
                || open.index_bytes >= self.index_bytes
        };
        if self.open.as_ref().is_some_and(is_over) {
            self.end_segment();
        }
        let error = self.error.clone();
        let open = self.open.get_or_insert_with(|| OpenSegment {
            segment: DraftSegment::new(self.access.clone()),
            end: 0,
            bytes: 0,
            index_bytes: 0,
        });
        open.end = hull.end;
        open.bytes += extents.bytes();
        open.index_bytes += ENTRY_BYTES + extents.encoded_len();
        self.session.wait(open.segment.put(extents, bytes, move |why| _ = error.set(why.clone())));
        self.error.get().cloned().map_or(Ok(()), Err)
    }

    /// Has the next write begin a new segment, and starts to make the last one durable.
    pub fn end_segment(&mut self) {
        let Some(open) = self.open.take() else { return };
        self.finishing.push(self.session.spawn(open.segment.finish()));
    }

    /// Waits until all its segments are durable, and hands them over, the oldest first.
    pub fn finish(&mut self) -> Result<Vec<Arc<Segment>>, SheafError> {
        self.end_segment();
        self.hull = None;
        self.session.wait(try_join_all(std::mem::take(&mut self.finishing)))
    }
}
