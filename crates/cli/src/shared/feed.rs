//! Saving more than fits in memory. A checkpoint is one call, so a rank reads its bytes as the call asks for them.
//!
//! The call takes them in several runs at once, each in order, and may take some again. So threads read a
//! few chunks ahead of each take, and a chunk is dropped when all of it has been taken.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use sheaf::{CallArguments, Piece, Report, Span};
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;

use super::Crew;
use super::progress::{Display, Progress};

const CHUNK: u64 = 4 << 20;
/// For each thread, so many chunks are kept at most.
const CHUNKS_A_THREAD: usize = 4;
/// A rank and its leader take about 60 bytes for each piece.
const MOST_PIECES: usize = 1 << 20;
const SHOW_EVERY: Duration = Duration::from_millis(250);

/// The ranges that a rank is to save. If they are too many, the smallest gaps between them are saved too.
#[derive(Default)]
pub struct PieceList {
    ranges: Vec<ByteRange>,
    least_gap: u64,
    /// From the first gap that is saved to the last.
    saved_gaps: Option<ByteRange>,
}

impl PieceList {
    /// Whether a gap that is saved may lie in `range`.
    pub fn may_save_gap_in(&self, range: ByteRange) -> bool {
        self.saved_gaps.is_some_and(|gaps| gaps.intersect(range).is_some())
    }

    /// Adds a `range` that comes after all so far.
    pub fn push(&mut self, range: ByteRange) {
        let mut join = |next: ByteRange, last: &mut ByteRange, least_gap| {
            let is_near = next.start <= last.end + least_gap;
            if is_near && next.start > last.end {
                let gap = ByteRange::new(last.end, next.start);
                self.saved_gaps = Some(self.saved_gaps.map_or(gap, |gaps| gaps.cover(gap)));
            }
            last.end = if is_near { next.end } else { last.end };
            is_near
        };
        if !range.is_empty()
            && !self.ranges.last_mut().is_some_and(|last| join(range, last, self.least_gap))
        {
            self.ranges.push(range);
        }
        if self.ranges.len() > MOST_PIECES {
            while self.ranges.len() > MOST_PIECES / 2 {
                self.least_gap = self.least_gap * 2 + 1;
                self.ranges.dedup_by(|next, last| join(*next, last, self.least_gap));
            }
        }
    }
}

/// One rank's bytes in a save.
pub struct Feed {
    pieces: Vec<Piece>,
    /// The position of each piece's first byte, and then the sum of their lengths.
    positions: Vec<u64>,
    threads: usize,
    state: Mutex<State>,
    is_wanted: Condvar,
    spare: Arc<Mutex<Vec<Vec<u8>>>>,
    progress: Progress,
}

#[derive(Default)]
struct State {
    kept: BTreeMap<u64, Kept>,
    /// The chunks that no thread has begun to read, the most urgent first.
    queue: VecDeque<(u64, Arc<Slot>)>,
    /// These have been taken, and so are not read ahead.
    taken: BTreeSet<u64>,
    takes: u64,
    failure: Option<anyhow::Error>,
    has_ended: bool,
}

struct Kept {
    slot: Arc<Slot>,
    untaken: u64,
    last_take: u64,
}

/// It has nothing if the read has failed.
type Slot = OnceLock<Option<Chunk>>;

struct Chunk {
    bytes: Vec<u8>,
    spare: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.spare.lock().push(std::mem::take(&mut self.bytes));
    }
}

impl Feed {
    /// Makes the save, in which this rank has these `pieces`. `read` fills a buffer with extents of them.
    pub fn save(
        crew: &mut Crew,
        doing: &str,
        arguments: CallArguments<'_>,
        pieces: PieceList,
        read: impl Fn(&Extents, &mut [u8]) -> Result<()> + Sync,
    ) -> Result<Report> {
        let feed = Arc::new(Self::new(pieces, crew.threads()));
        let (own, mut total) = (feed.length(), [feed.length().into()]);
        crew.add_up(&mut total)?;
        let is_first = crew.is_first();
        let job = crew.job()?;
        let outcome = thread::scope(|scope| -> Result<_> {
            let (_saving, ended) = mpsc::channel::<()>();
            let _ending = Ending(&feed);
            let (feed, read) = (&feed, &read);
            for _ in 0..feed.threads.min(own.div_ceil(CHUNK) as usize) {
                thread::Builder::new().spawn_scoped(scope, || feed.read_chunks(read))?;
            }
            // The ranks cannot talk during a call. They all move at about the pace of the first.
            thread::Builder::new().spawn_scoped(scope, move || {
                let mut display = Display::new(doing);
                while is_first
                    && ended.recv_timeout(SHOW_EVERY) == Err(mpsc::RecvTimeoutError::Timeout)
                {
                    let done = total[0] * u128::from(feed.progress.done.load(Relaxed))
                        / u128::from(own.max(1));
                    display.show(done as u64, total[0] as u64);
                }
            })?;
            Ok(job.save_from(arguments, &feed.pieces, feed.clone()))
        })?;
        // The call's own error is the same on all ranks, and only quotes the one that has the cause.
        let failure = feed.state.lock().failure.take().filter(|_| outcome.is_err());
        crew.agree(failure.map_or(Ok(()), Err))?;
        Ok(outcome?)
    }

    fn new(list: PieceList, threads: usize) -> Self {
        let pieces = Vec::from_iter(
            list.ranges.into_iter().map(|it| Piece { offset: it.start, length: it.len() }),
        );
        let ends = pieces.iter().scan(0, |end, piece| {
            *end += piece.length;
            Some(*end)
        });
        Self {
            positions: std::iter::once(0).chain(ends).collect(),
            pieces,
            threads,
            state: Mutex::default(),
            is_wanted: Condvar::new(),
            spare: Arc::default(),
            progress: Progress::default(),
        }
    }

    fn length(&self) -> u64 {
        self.positions[self.pieces.len()]
    }

    /// The positions of chunk `number`.
    fn place_of(&self, number: u64) -> ByteRange {
        ByteRange::new(number * CHUNK, self.length().min((number + 1) * CHUNK))
    }

    /// The extents of the file that have the bytes at these `positions`.
    fn extents_at(&self, positions: ByteRange) -> Extents {
        let first = self.positions.partition_point(|start| *start <= positions.start) - 1;
        let placed = self.pieces[first..].iter().zip(&self.positions[first..]);
        let part = |(piece, &start): (&Piece, &u64)| {
            let part = ByteRange::at(start, piece.length).intersect(positions)?;
            Some(ByteRange::at(piece.offset + (part.start - start), part.len()))
        };
        placed.map_while(part).collect()
    }

    /// What each thread does, until the save has ended.
    fn read_chunks(&self, read: &impl Fn(&Extents, &mut [u8]) -> Result<()>) {
        loop {
            let mut state = self.state.lock();
            self.is_wanted
                .wait_while(&mut state, |state| state.queue.is_empty() && !state.has_ended);
            let Some((number, slot)) = state.queue.pop_front() else { return };
            let is_pointless = state.has_ended || state.failure.is_some();
            drop(state);
            slot.set(if is_pointless { None } else { self.read_chunk(number, read) }).ok();
        }
    }

    fn read_chunk(
        &self,
        number: u64,
        read: &impl Fn(&Extents, &mut [u8]) -> Result<()>,
    ) -> Option<Chunk> {
        let place = self.place_of(number);
        let mut bytes = self.spare.lock().pop().unwrap_or_else(|| vec![0; CHUNK as usize]);
        if let Err(error) = read(&self.extents_at(place), &mut bytes[..place.len() as usize]) {
            self.state.lock().failure.get_or_insert(error);
            return None;
        }
        Some(Chunk { bytes, spare: self.spare.clone() })
    }

    /// The slot of chunk `number`, of which so many `bytes` are about to be taken.
    fn claim(&self, number: u64, bytes: u64) -> Arc<Slot> {
        let (state, most) = (&mut *self.state.lock(), self.threads * CHUNKS_A_THREAD);
        state.takes += 1;
        let keep = |state: &mut State, number, is_urgent| {
            let (slot, untaken) = (Arc::<Slot>::default(), self.place_of(number).len());
            let at = if is_urgent { 0 } else { state.queue.len() };
            state.queue.insert(at, (number, slot.clone()));
            state.kept.insert(number, Kept { slot, untaken, last_take: state.takes });
            self.is_wanted.notify_one();
        };
        if !state.kept.contains_key(&number) {
            if state.kept.len() >= most {
                let oldest =
                    state.kept.iter().min_by_key(|(_, kept)| kept.last_take).map(|it| *it.0);
                oldest.and_then(|oldest| state.kept.remove(&oldest));
            }
            keep(state, number, true);
        }
        for next in (number + 1..self.length().div_ceil(CHUNK)).take(self.threads) {
            // Some room is left for the runs that have yet to begin.
            if state.kept.len() < most * 3 / 4
                && !state.kept.contains_key(&next)
                && !state.taken.contains(&next)
            {
                keep(state, next, false);
            }
        }
        let kept = state.kept.get_mut(&number).expect("it has just been kept");
        (kept.untaken, kept.last_take) = (kept.untaken.saturating_sub(bytes), state.takes);
        let slot = kept.slot.clone();
        if kept.untaken == 0 {
            state.kept.remove(&number);
            state.taken.insert(number);
        }
        slot
    }
}

/// Lets the threads go when it is dropped.
struct Ending<'a>(&'a Feed);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.state.lock().has_ended = true;
        self.0.is_wanted.notify_all();
    }
}

impl sheaf::Source for Feed {
    fn take(&self, batch: &mut [Span<&mut [u8]>]) -> Result<(), String> {
        for span in batch {
            let wanted = ByteRange::at(span.position, span.bytes.len() as u64);
            for number in wanted.start / CHUNK..wanted.end.div_ceil(CHUNK) {
                let place = self.place_of(number);
                let part = place.intersect(wanted).ok_or("it has no such bytes")?;
                let slot = self.claim(number, part.len());
                // The rank must go on answering its leader, however long its input takes.
                let chunk =
                    slot.get().unwrap_or_else(|| tokio::task::block_in_place(|| slot.wait()));
                let chunk = chunk.as_ref().ok_or("its input cannot be read")?;
                span.bytes[part.relative_to(wanted.start).indices()]
                    .copy_from_slice(&chunk.bytes[part.relative_to(place.start).indices()]);
            }
            self.progress.add(wanted.len());
        }
        Ok(())
    }

    fn give(&self, _: &[Span<&[u8]>]) -> Result<(), String> {
        Err("its input is only for saving".into())
    }
}

#[test]
fn a_list_of_too_many_pieces_keeps_all_its_bytes_and_its_largest_gaps() {
    let mut list = PieceList::default();
    let start_of = |number: u64| number * 10 + (number / 1000) * 1_000_000;
    let count = 3 * MOST_PIECES as u64;
    (0..count).for_each(|number| list.push(ByteRange::at(start_of(number), 3)));
    let thousands = (0..count).step_by(1000);
    let joined =
        |first| ByteRange::new(start_of(first), start_of((first + 999).min(count - 1)) + 3);
    assert!(list.ranges.into_iter().eq(thousands.map(joined)));
}
