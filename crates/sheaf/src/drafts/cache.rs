//! Stored bytes that a rank has fetched lately, for all its files. They never change, so they are
//! never stale.
//!
//! It reads ahead in the order of storage, not of the file. So a rank that reads back what one rank
//! wrote fetches nothing of the others', however they are interleaved.

use std::collections::VecDeque;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::image::{Blob, Entry};
use sheaf_core::{ByteRange, ObjectId, ServerId};
use sheaf_net::Buffer;
use sheaf_store::SegmentReader;

use crate::SheafError;

/// The least that is fetched, which is what one checksum covers, and the most that is read ahead.
const BLOCK: u64 = 64 << 10;
const MOST_AHEAD: u64 = 1 << 20;
/// A window of this many bytes is not cached, and the cache is emptied to make room for it.
pub const LARGE: u64 = 512 << 10;
const MOST_SPANS: usize = 128;

/// Where an entry's data begins. In a flat image that is the entry's first offset.
type EntryKey = (ServerId, ObjectId, u64);

fn key_of(entry: &Entry) -> Option<EntryKey> {
    let (server, object) = entry.data.places().next()?;
    let start = match entry.data.stored() {
        Blob::File(file) => file.offset.unwrap_or(entry.extents.hull().start),
        on_servers => on_servers.stripes().next()?.slot.into(),
    };
    Some((server, object, start))
}

/// Consecutive bytes of one entry.
struct Fetched {
    key: EntryKey,
    span: ByteRange,
    ends_entry: bool,
    chunks: Vec<Bytes>,
    footprint: usize,
}

impl Fetched {
    fn slice(&self, wanted: ByteRange) -> Vec<Bytes> {
        let mut end = self.span.start;
        let part = |chunk: &Bytes| {
            let held = ByteRange::at(end, chunk.len() as u64);
            end = held.end;
            Some(chunk.slice(held.intersect(wanted)?.relative_to(held.start).indices()))
        };
        self.chunks.iter().filter_map(part).collect()
    }
}

pub struct Cache {
    capacity: usize,
    /// The most recently used first.
    recent: Mutex<VecDeque<Fetched>>,
}

impl Cache {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, recent: Mutex::default() }
    }

    pub fn clear(&self) {
        self.recent.lock().clear();
    }

    /// The cached bytes from the start of `wanted` on, and the position at which they end.
    fn get(&self, key: EntryKey, wanted: ByteRange) -> Option<(Vec<Bytes>, u64)> {
        let mut recent = self.recent.lock();
        let has =
            |it: &Fetched| it.key == key && (it.span.start..it.span.end).contains(&wanted.start);
        let found = recent.iter().position(has).and_then(|index| recent.remove(index))?;
        let answer = (found.slice(wanted), found.span.end.min(wanted.end));
        recent.push_front(found);
        Some(answer)
    }

    /// How much to fetch from `start`: more each time that a read goes on where a fetch has ended.
    fn ahead(&self, key: EntryKey, start: u64) -> u64 {
        let is_before = |it: &&Fetched| match start {
            0 => it.ends_entry,
            _ => it.key == key && it.span.end == start,
        };
        let recent = self.recent.lock();
        let before = recent.front().filter(is_before).map_or(0, |it| it.span.len());
        (before * 4).next_multiple_of(BLOCK).clamp(BLOCK, MOST_AHEAD)
    }

    fn make_room(&self, footprint: usize) {
        let mut recent = self.recent.lock();
        let mut total = footprint;
        let fits = |it: &&Fetched| {
            total += it.footprint;
            total <= self.capacity
        };
        let kept = recent.iter().take(MOST_SPANS).take_while(fits).count();
        recent.truncate(kept);
    }
}

/// A reader that keeps what it fetches for small reads.
pub struct CachingReader {
    pub inner: Arc<dyn SegmentReader>,
    pub cache: Arc<Cache>,
}

#[async_trait]
impl SegmentReader for CachingReader {
    async fn read_entry(
        &self,
        entry: &Entry,
        mut wanted: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        let Some(key) = key_of(entry).filter(|_| wanted.len() < LARGE) else {
            return self.inner.read_entry(entry, wanted, place).await;
        };
        let length = entry.extents.bytes();
        let mut found = Vec::new();
        while let Some((chunks, end)) = self.cache.get(key, wanted) {
            found.extend(chunks);
            wanted.start = end;
            if wanted.is_empty() {
                return Ok(found);
            }
        }
        let start = wanted.start / BLOCK * BLOCK;
        let end = wanted.end.next_multiple_of(BLOCK).max(start + self.cache.ahead(key, start));
        let span = ByteRange::new(start, end.min(length));
        let footprint = self.inner.footprint(&entry.data, span);
        self.cache.make_room(footprint);
        let chunks = self.inner.read_entry(entry, span, None).await?;
        let fetched = Fetched { key, span, ends_entry: span.end == length, chunks, footprint };
        found.extend(fetched.slice(wanted));
        self.cache.make_room(footprint);
        self.cache.recent.lock().push_front(fetched);
        Ok(found)
    }

    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError> {
        self.inner.read_whole(blob).await
    }

    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize {
        self.inner.footprint(blob, span)
    }

    fn stripe(&self) -> u64 {
        self.inner.stripe()
    }

    fn traffic(&self) -> u64 {
        self.inner.traffic()
    }
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::drafts::testing::{RecordingReader, SIZE, content, entry};

    fn reader(capacity: u64) -> (CachingReader, Arc<RecordingReader>) {
        let store = Arc::<RecordingReader>::default();
        (
            CachingReader { inner: store.clone(), cache: Arc::new(Cache::new(capacity as usize)) },
            store,
        )
    }

    async fn read(reader: &CachingReader, entry_number: u64, start: u64, length: u64) {
        let wanted = ByteRange::at(start, length);
        let chunks = reader.read_entry(&entry(entry_number), wanted, None).await.unwrap();
        assert!(chunks.concat() == content(wanted), "wrong bytes for {wanted}");
    }

    #[tokio::test]
    async fn small_reads_share_a_block_and_fetch_only_what_is_not_cached() {
        let (reader, store) = reader(SIZE);
        read(&reader, 0, BLOCK + 10, 100).await;
        read(&reader, 0, BLOCK + 5, BLOCK - 5).await;
        assert_eq!(store.fetched(), [ByteRange::at(BLOCK, BLOCK)]);
        read(&reader, 0, 2 * BLOCK - 1, 2).await;
        assert_eq!(store.fetched()[0].start, 2 * BLOCK);
        read(&reader, 1, BLOCK + 10, 100).await;
        assert_eq!(store.fetched().len(), 1, "another entry has other bytes");
    }

    #[tokio::test]
    async fn reading_in_order_fetches_further_ahead_each_time_up_to_the_entrys_end() {
        let (reader, store) = reader(SIZE);
        for start in (0..SIZE).step_by(4096) {
            read(&reader, 0, start, 4096).await;
        }
        let blocks: Vec<_> = store.fetched().iter().map(|span| span.len() / BLOCK).collect();
        assert_eq!(blocks, [1, 4, 16, 16, 16, 11]);
        read(&reader, 1, 0, 4096).await;
        assert_eq!(
            store.fetched(),
            [ByteRange::at(0, MOST_AHEAD)],
            "it goes on into the next entry"
        );
    }

    #[tokio::test]
    async fn a_full_cache_drops_the_least_recently_used_block() {
        let (reader, store) = reader(2 * BLOCK);
        for block in [10, 20, 10, 30, 10, 20] {
            read(&reader, 0, block * BLOCK, 1).await;
        }
        let blocks: Vec<_> = store.fetched().iter().map(|span| span.start / BLOCK).collect();
        assert_eq!(blocks, [10, 20, 30, 20]);
    }

    #[tokio::test]
    async fn a_large_read_passes_the_cache_by() {
        let (reader, store) = reader(SIZE);
        read(&reader, 0, 7, LARGE).await;
        read(&reader, 0, 7, 1).await;
        assert_eq!(store.fetched(), [ByteRange::at(7, LARGE), ByteRange::at(0, BLOCK)]);
    }
}
