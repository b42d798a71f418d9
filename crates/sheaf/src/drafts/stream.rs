//! Reading ahead of a rank whose reads have one length and are evenly spaced.
//!
//! The reads that are expected make one stream of bytes, and tasks fetch the next windows of that.
//! A process has one such stream, for the file that it has last read in this way.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_net::{Host, JoinHandle};
use sheaf_store::Image;

use super::fetch::{WINDOW, fetch_apart};
use super::ranges::JoinedRanges;
use crate::{RankMemory, SheafError};

/// Shorter reads are left to the cache.
const LEAST_LENGTH: u64 = 8 << 10;
/// Windows start at this size and double, so that a short stream fetches little in vain.
const FIRST_WINDOW: u64 = 128 << 10;

/// Reads of one `length`, a `stride` apart, of which the next is at `offset`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadPattern {
    offset: u64,
    length: u64,
    stride: u64,
}

impl ReadPattern {
    /// Takes note of a read. Returns whether it was the expected one, and long enough for a stream.
    pub fn note(&mut self, read: ByteRange) -> bool {
        let was_expected = read == ByteRange::at(self.offset, self.length);
        let stride = read.start.saturating_sub(self.offset - self.stride);
        *self = Self { offset: read.start + stride, length: read.len(), stride };
        was_expected && (LEAST_LENGTH..=stride).contains(&read.len())
    }
}

pub struct ReadStream {
    image: Arc<Image>,
    size: u64,
    /// What has yet to be asked for: the rest of one read, and then those of the pattern.
    rest: ByteRange,
    unfetched: ReadPattern,
    window: u64,
    fetching: VecDeque<JoinHandle<Result<Vec<Bytes>, SheafError>>>,
    arrived: VecDeque<Bytes>,
    /// The read that the next bytes belong to.
    next: ByteRange,
}

impl ReadStream {
    /// The stream of `read`, and of those that the `pattern` expects after it.
    pub fn new(image: Arc<Image>, size: u64, read: ByteRange, pattern: ReadPattern) -> Self {
        let window = read.len().clamp(FIRST_WINDOW, WINDOW).next_power_of_two();
        Self {
            image,
            size,
            rest: read,
            unfetched: pattern,
            window,
            fetching: VecDeque::new(),
            arrived: VecDeque::new(),
            next: read,
        }
    }

    pub fn continues_with(&self, image: &Arc<Image>, read: ByteRange) -> bool {
        Arc::ptr_eq(&self.image, image) && self.next == read
    }

    /// Copies the next read, which lies within the file, to `position` in `memory`. Up to `depth`
    /// windows are fetched at a time.
    pub async fn read(
        &mut self,
        host: &Host,
        depth: usize,
        memory: &dyn RankMemory,
        mut position: u64,
    ) -> Result<(), SheafError> {
        let end = position + self.next.len();
        while position < end {
            let Some(chunk) = self.arrived.front_mut() else {
                self.fetch_ahead(host, depth).await?;
                let window = self.fetching.pop_front().expect("the read is within the file");
                self.arrived = window.await?.into();
                continue;
            };
            let part = chunk.split_to(chunk.len().min((end - position) as usize));
            memory.write(position, &part);
            position += part.len() as u64;
            if chunk.is_empty() {
                self.arrived.pop_front();
            }
        }
        self.next = ByteRange::at(self.next.start + self.unfetched.stride, self.next.len());
        Ok(())
    }

    async fn fetch_ahead(&mut self, host: &Host, depth: usize) -> Result<(), SheafError> {
        let depth = if self.window < WINDOW { 1 } else { depth };
        while self.fetching.len() < depth
            && let room = self.next_length().await?
            && let Some(wanted) = self.next_window(room)
        {
            let image = self.image.clone();
            self.fetching.push_back(host.task(async move { fetch_apart(&image, wanted).await }));
        }
        self.window = (self.window * 2).min(WINDOW);
        Ok(())
    }

    /// Windows end where the stored ones do, so that no block or stripe is fetched in two parts.
    async fn next_length(&self) -> Result<u64, SheafError> {
        let rest = self.image.rest_of_entry(self.rest.start).await?;
        let aligned = |rest: ByteRange| rest.len().min(self.window - rest.start % self.window);
        Ok(rest.filter(|rest| rest.end >= self.window / 2).map_or(self.window, aligned))
    }

    fn next_window(&mut self, length: u64) -> Option<Extents> {
        let mut ranges = JoinedRanges::default();
        let mut room = length;
        while room > 0
            && let Some(taken) = self.rest.intersect(ByteRange::at(self.rest.start, room))
            && let Some(taken) = taken.intersect(ByteRange::new(0, self.size))
        {
            ranges.push(taken);
            room -= taken.len();
            self.rest.start = taken.end;
            if self.rest.is_empty() {
                self.rest = ByteRange::at(self.unfetched.offset, self.unfetched.length);
                self.unfetched.offset += self.unfetched.stride;
            }
        }
        (room < length).then(|| ranges.finish())
    }
}

#[cfg(test)]
mod tests {

    use parking_lot::Mutex;
    use sheaf_net::testing::TestMachine;

    use super::*;
    use crate::drafts::testing::{RecordingReader, SIZE, content};

    /// Whether a stream would serve each read of `length` at these `offsets`. The unit is KiB.
    fn streamed<const N: usize>(length: u64, offsets: [u64; N]) -> [bool; N] {
        let mut pattern = ReadPattern::default();
        offsets.map(|kib| pattern.note(ByteRange::at(kib << 10, length << 10)))
    }

    #[test]
    fn a_stream_begins_at_the_third_evenly_spaced_read_and_ends_at_one_out_of_step() {
        assert_eq!(streamed(8, [5, 25, 45, 65, 90]), [false, false, true, true, false]);
    }

    #[test]
    fn reads_that_are_short_or_overlap_or_go_backwards_make_no_stream() {
        assert_eq!(streamed(4, [5, 25, 45, 65]), [false; 4]);
        assert_eq!(streamed(16, [5, 13, 21, 29]), [false; 4]);
        assert_eq!(streamed(8, [65, 45, 25, 5]), [false; 4]);
    }

    /// Reads the whole image with one stream. Gives how many bytes were read, and what was fetched.
    async fn read_all(length: u64, stride: u64) -> (u64, Vec<ByteRange>) {
        let (host, store) = (Host::new(TestMachine::new(0)), Arc::<RecordingReader>::default());
        let (image, memory) = (store.image(), Mutex::new(vec![0; length as usize]));
        let pattern = ReadPattern { offset: stride, length, stride };
        let mut stream = ReadStream::new(image.clone(), SIZE, ByteRange::at(0, length), pattern);
        let mut total = 0;
        for start in (0..=SIZE - length).step_by(stride as usize) {
            let read = ByteRange::at(start, length);
            assert!(
                stream.continues_with(&image, read) && !stream.continues_with(&store.image(), read)
            );
            stream.read(&host, 2, &memory, 0).await.unwrap();
            assert!(*memory.lock() == content(read), "wrong bytes for {read}");
            total += length;
        }
        (total, store.fetched())
    }

    #[tokio::test]
    async fn consecutive_reads_are_fetched_in_windows_that_double_and_stop_at_the_files_end() {
        let (_, fetched) = read_all(10_000, 10_000).await;
        let kib: Vec<_> = fetched.iter().map(|span| span.len() >> 10).collect();
        // Each window ends at a multiple of its size, so the second is only half of one.
        assert_eq!(kib, [128, 128, 256, 512, 1024, 1024, 1024]);
    }

    #[tokio::test]
    async fn the_bytes_between_spaced_reads_are_not_fetched() {
        let (read, fetched) = read_all(50_000, 300_000).await;
        assert_eq!(fetched.iter().map(|span| span.len()).sum::<u64>(), read);
    }
}
