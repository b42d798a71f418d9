//! The indexes of an image's segments, in bounded memory.
//!
//! A band may have a thousand segments, each with an index of megabytes. So an excerpt of an index is
//! read, and cut down to a *stretch* of the file. Another is read when its reader has passed that stretch.
//! An index that fits its share of the memory, as nearly all do, is one stretch.
//!
//! Every stretch is charged to one of two budgets for as long as it lives. Only `loading` is waited
//! for, and nobody may wait for a stretch while holding another, so readers cannot deadlock.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use sheaf_core::band::Band;
use sheaf_core::extents::Packer;
use sheaf_core::image::{Blob, Entry, FileSpan, Manifest, Segment};
use sheaf_core::{ByteRange, MAX_FILE_SIZE, ObjectId, SheafError};
use sheaf_net::{Budget, Permit};

use crate::excerpt::TooLong;
use crate::recently_used::RecentlyUsed;
use crate::{Excerpt, SegmentReader};

/// While it is decoded, an index is in memory this many times.
const COPIES_WHILE_LOADING: usize = 3;
/// A long index grows by about this part when it is decoded.
const GROWTH: u64 = 3;
/// More indexes than are ever being read at once.
const MAX_TURNS: usize = 256;

/// One entry of an index, within a range of the file.
#[derive(Clone)]
pub struct EntryRange {
    /// Its extents may be [abridged](sheaf_core::extents::Extents::abridged) outside the range.
    pub entry: Arc<Entry>,
    pub range: ByteRange,
}

impl EntryRange {
    fn whole(entry: Entry) -> Self {
        Self { range: entry.extents.hull(), entry: Arc::new(entry) }
    }
}

/// All that one segment has in a range of the file.
pub struct Stretch {
    pub range: ByteRange,
    /// In file order.
    entries: Vec<EntryRange>,
    _room: Permit,
}

impl Stretch {
    /// Its entries that meet `within`, cut to it.
    pub fn entries_within(&self, within: ByteRange) -> impl Iterator<Item = EntryRange> + '_ {
        let first = self.entries.partition_point(|it| it.range.end <= within.start);
        self.entries[first..].iter().map_while(move |it| {
            Some(EntryRange { range: it.range.intersect(within)?, entry: it.entry.clone() })
        })
    }
}

pub struct Indexes {
    /// From the image's first byte to its last. Entries outside this are never wanted.
    hull: ByteRange,
    /// The bytes of one stretch, unless a reader needs more at once. There is room for two
    /// stretches of every segment that meets one offset, since windows are read side by side.
    /// One is enough if all indexes fit whole.
    share: usize,
    /// The most stretches to keep, however small. Those that readers have passed are of no use.
    capacity: usize,
    /// For indexes that are being read, and for stretches that could not be kept.
    loading: Budget,
    /// For stretches that are kept, or were until lately and are still in use.
    keeping: Budget,
    kept: Mutex<Kept>,
    /// Readers of one index take turns, so that the later ones find the stretch of the first.
    turns: RecentlyUsed<Arc<Turns>>,
    _borrowed: Option<Permit>,
}

/// The readers of one index.
#[derive(Default)]
struct Turns {
    /// Held by the one that is reading. It has the error of the last read that failed.
    last_error: tokio::sync::Mutex<Option<SheafError>>,
    failures: AtomicU64,
}

impl Indexes {
    /// For the segments of `manifest`, in at most `memory` bytes.
    pub fn new(manifest: &Manifest, memory: usize) -> Self {
        let hull = manifest.bands().map(|band| band.hull()).reduce(ByteRange::cover);
        let capacity = 2 * manifest.most_at_one_offset(|_| 1) as usize + 1;
        let loading = memory / 3;
        let keeping = memory - loading;
        let lengths =
            || manifest.bands().flat_map(Band::members).map(|it| it.segment.index.length());
        let for_each = keeping / lengths().count().max(1);
        let all_fit = lengths().max().is_some_and(|it| it + it / GROWTH <= for_each as u64);
        Self {
            hull: hull.unwrap_or_default(),
            share: (keeping / capacity).max(if all_fit { for_each } else { 0 }),
            capacity,
            loading: Budget::new(loading),
            keeping: Budget::new(keeping),
            kept: Mutex::default(),
            turns: RecentlyUsed::new(MAX_TURNS),
            _borrowed: None,
        }
    }

    /// Begins anew with most of `spare` as well, if that is free and some index is long.
    pub fn borrow(&mut self, manifest: &Manifest, spare: &Budget) {
        let more = spare.total() - spare.total() / 8;
        if !manifest.bands().flat_map(Band::members).all(|it| self.is_short(&it.segment))
            && let Some(permit) = spare.try_reserve(more)
        {
            let memory = self.loading.total() + self.keeping.total() + more;
            *self = Self { _borrowed: Some(permit), ..Self::new(manifest, memory) };
        }
    }

    /// Whether all the index of `segment` is likely to be kept, once it has been read.
    pub fn is_short(&self, segment: &Segment) -> bool {
        segment.index.length() <= self.share as u64
    }

    /// A stretch of `segment` that has all of `needed`, which must lie within the image.
    pub async fn stretch(
        &self,
        reader: &dyn SegmentReader,
        segment: &Segment,
        needed: ByteRange,
    ) -> Result<Arc<Stretch>, SheafError> {
        if let Some(stretch) = self.kept.lock().find(segment.id, needed) {
            return Ok(stretch);
        }
        let new_turn = async || Ok::<_, Infallible>(Arc::default());
        let Ok(turns) = self.turns.get_or_open(segment.id, new_turn).await;
        let earlier_failures = turns.failures.load(SeqCst);
        let mut last_error = turns.last_error.lock().await;
        if let Some(stretch) = self.kept.lock().find(segment.id, needed) {
            return Ok(stretch);
        }
        // Those that have waited for a read share its failure. Otherwise each in turn would wait for
        // the same silent servers.
        if turns.failures.load(SeqCst) > earlier_failures
            && let Some(error) = &*last_error
        {
            return Err(error.clone());
        }

        let (excerpt, loading) = self.load(reader, segment, needed).await.inspect_err(|error| {
            *last_error = Some(error.clone());
            turns.failures.fetch_add(1, SeqCst);
        })?;
        let mut range = self.hull.intersect(excerpt.range).unwrap_or_default();
        let mut entries = cut(excerpt.entries.into_iter().map(EntryRange::whole), range);
        if footprint_of(&entries) > self.share {
            range =
                needed.cover(self.fitting_in(ByteRange::new(needed.start, range.end), &entries));
            entries = cut(entries, range);
        }
        let Some(room) = self.make_room(footprint_of(&entries)) else {
            return Ok(Arc::new(Stretch { range, entries, _room: loading }));
        };
        let stretch = Arc::new(Stretch { range, entries, _room: room });
        self.kept.lock().insert(segment.id, stretch.clone());
        Ok(stretch)
    }

    /// An excerpt, and the room that it was read in. To reserve for all of a long index would keep the readers of
    /// others waiting, so that is done only if a guess has been too small.
    async fn load(
        &self,
        reader: &dyn SegmentReader,
        segment: &Segment,
        needed: ByteRange,
    ) -> Result<(Excerpt, Permit), SheafError> {
        let (room, length) = (self.share as u64, segment.index.length());
        let mut most = Excerpt::likely_length(reader, segment, needed, room);
        loop {
            let loading = self.loading.reserve(COPIES_WHILE_LOADING * most as usize).await;
            match Excerpt::read_at_most(reader, segment, needed, room, most).await? {
                Ok(excerpt) => return Ok((excerpt, loading)),
                Err(TooLong) => most = length,
            }
        }
    }

    /// The first part of `rest` in which `entries` take about one share.
    fn fitting_in(&self, rest: ByteRange, entries: &[EntryRange]) -> ByteRange {
        let (mut bytes, mut patterns) = (0, Packer::default());
        for EntryRange { entry, .. } in entries.iter().skip_while(|it| it.range.end <= rest.start) {
            let (extents, packed) = (&entry.extents, entry.extents.packed(rest));
            if packed.is_empty() {
                continue;
            }
            let each = patterns.footprint(extents) as f64 / extents.count() as f64;
            bytes += footprint_beside_extents(entry);
            let fitting = (self.share.saturating_sub(bytes) as f64 / each) as usize;
            let end = extents.end_of_ranges(packed.start, fitting.max(1)).min(packed.end);
            let ranges = extents.number_at(end - 1) + 1 - extents.number_at(packed.start);
            bytes += (each * ranges as f64) as usize;
            if end < packed.end || bytes >= self.share {
                return ByteRange::new(rest.start, extents.unpack(ByteRange::at(end - 1, 1)).end);
            }
        }
        rest
    }

    /// Gives up the stretches that were used longest ago, until there is room for one of `bytes`.
    fn make_room(&self, bytes: usize) -> Option<Permit> {
        let mut kept = self.kept.lock();
        if kept.stretches.len() >= self.capacity {
            kept.remove_oldest();
        }
        loop {
            match self.keeping.try_reserve(bytes) {
                Some(room) => return Some(room),
                None => drop(kept.remove_oldest()?),
            }
        }
    }
}

/// What `entries` have `within` a range.
fn cut(entries: impl IntoIterator<Item = EntryRange>, within: ByteRange) -> Vec<EntryRange> {
    let cut = |EntryRange { mut entry, range: before }| {
        let range = before.intersect(within)?;
        if range != before && !is_flat(&entry.data) {
            Arc::make_mut(&mut entry).extents = entry.extents.abridged(range);
        }
        (entry.extents.count() > 0).then_some(EntryRange { entry, range })
    };
    let mut entries: Vec<_> = entries.into_iter().filter_map(cut).collect();
    // Collecting may have kept the room of the whole index.
    entries.shrink_to_fit();
    entries
}

/// In a flat image the extents also say where the rest of a checksum's block is, so they cannot be abridged.
pub fn is_flat(data: &Blob) -> bool {
    matches!(data, Blob::File(FileSpan { offset: None, .. }))
}

/// The memory that `entries` take together, which counts each pattern once.
fn footprint_of(entries: &[EntryRange]) -> usize {
    let mut patterns = Packer::default();
    let of_one = |it: &EntryRange| {
        footprint_beside_extents(&it.entry) + patterns.footprint(&it.entry.extents)
    };
    entries.iter().map(of_one).sum()
}

/// The memory that `entry` takes in a stretch.
pub fn footprint(entry: &Entry) -> usize {
    footprint_beside_extents(entry) + entry.extents.footprint()
}

fn footprint_beside_extents(entry: &Entry) -> usize {
    size_of::<EntryRange>() + size_of::<Blob>() + entry.data.footprint()
}

#[derive(Default)]
struct Kept {
    /// By segment and range, each with the time at which it was last used.
    stretches: BTreeMap<(ObjectId, ByteRange), (Arc<Stretch>, u64)>,
    /// Counts uses.
    time: u64,
}

impl Kept {
    /// Of the stretches of `segment` that have all of `needed`, the one that starts last.
    fn find(&mut self, segment: ObjectId, needed: ByteRange) -> Option<Arc<Stretch>> {
        let first = (segment, ByteRange::default());
        let last = (segment, ByteRange::new(needed.start, MAX_FILE_SIZE));
        let candidates = self.stretches.range_mut(first..=last).map(|(_, kept)| kept);
        let (stretch, used) = candidates.rev().find(|(it, _)| it.range.contains(needed))?;
        self.time += 1;
        *used = self.time;
        Some(stretch.clone())
    }

    fn insert(&mut self, segment: ObjectId, stretch: Arc<Stretch>) {
        self.time += 1;
        self.stretches.insert((segment, stretch.range), (stretch, self.time));
    }

    fn remove_oldest(&mut self) -> Option<Arc<Stretch>> {
        let (&oldest, _) = self.stretches.iter().min_by_key(|(_, (_, used))| *used)?;
        self.stretches.remove(&oldest).map(|(stretch, _)| stretch)
    }
}
