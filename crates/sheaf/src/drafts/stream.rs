//! Reading ahead of a rank whose reads have one length and are evenly spaced.
//!
//! The reads that are expected make one stream of bytes, and tasks fetch the next windows of that.
//! A process has one such stream, for the file that it has last read in this way.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_net::{Budget, JoinHandle};
use sheaf_store::Image;

use super::Session;
use super::append::Joined;
use super::direct::{WINDOW, fetch};
use crate::{RankMemory, SheafError};

/// Shorter reads are left to the cache.
const LEAST_LENGTH: u64 = 8 << 10;
/// Windows start at this size and double, so that a short stream fetches little in vain.
const FIRST_WINDOW: u64 = 128 << 10;

/// Reads of one `length`, a `stride` apart, of which the next is at `offset`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Pattern {
    offset: u64,
    length: u64,
    stride: u64,
}

impl Pattern {
    /// Takes note of a read. Says whether it was the one expected, and worth reading ahead of.
    pub fn note(&mut self, read: ByteRange) -> bool {
        let was_expected = read == ByteRange::at(self.offset, self.length);
        let stride = read.start.saturating_sub(self.offset - self.stride);
        *self = Self { offset: read.start + stride, length: read.len(), stride };
        was_expected && (LEAST_LENGTH..=stride).contains(&read.len())
    }
}

pub struct Stream {
    image: Arc<Image>,
    size: u64,
    /// What has yet to be asked for: the rest of one read, and then those of the pattern.
    rest: ByteRange,
    unfetched: Pattern,
    window: u64,
    fetching: VecDeque<JoinHandle<Result<Vec<Bytes>, SheafError>>>,
    arrived: VecDeque<Bytes>,
    /// The read that the next bytes belong to.
    next: ByteRange,
}

impl Stream {
    /// The stream of `read`, and of those that the `pattern` expects after it.
    pub fn new(image: Arc<Image>, size: u64, read: ByteRange, pattern: Pattern) -> Self {
        let (fetching, arrived) = Default::default();
        let window = read.len().clamp(FIRST_WINDOW, WINDOW);
        Self { image, size, rest: read, unfetched: pattern, window, fetching, arrived, next: read }
    }

    pub fn continues_with(&self, image: &Arc<Image>, read: ByteRange) -> bool {
        Arc::ptr_eq(&self.image, image) && self.next == read
    }

    /// Copies the next read, which lies within the file, to `position` in `memory`.
    pub async fn read(
        &mut self,
        session: &Session,
        memory: &dyn RankMemory,
        mut position: u64,
    ) -> Result<(), SheafError> {
        let end = position + self.next.len();
        while position < end {
            let Some(chunk) = self.arrived.front_mut() else {
                self.fetch_ahead(session);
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

    fn fetch_ahead(&mut self, session: &Session) {
        let depth =
            if self.window < WINDOW { 1 } else { session.allowance.bytes / WINDOW as usize };
        while self.fetching.len() < depth
            && let Some(wanted) = self.next_window()
        {
            let image = self.image.clone();
            self.fetching
                .push_back(session.spawn(async move { fetch_apart(&image, wanted).await }));
        }
        self.window = (self.window * 2).min(WINDOW);
    }

    fn next_window(&mut self) -> Option<Extents> {
        let (mut ranges, mut room) = (Joined::default(), self.window);
        while room > 0
            && let Some(taken) = self.rest.intersect(ByteRange::at(self.rest.start, room))
            && let Some(taken) = taken.intersect(ByteRange::new(0, self.size))
        {
            ranges.push(taken);
            (room, self.rest.start) = (room - taken.len(), taken.end);
            if self.rest.is_empty() {
                self.rest = ByteRange::at(self.unfetched.offset, self.unfetched.length);
                self.unfetched.offset += self.unfetched.stride;
            }
        }
        (room < self.window).then(|| ranges.finish())
    }
}

/// Fetches `wanted` at once if it is stored back to back. Otherwise each range is fetched by itself,
/// since what lies between them would be fetched too.
async fn fetch_apart(image: &Image, wanted: Extents) -> Result<Vec<Bytes>, SheafError> {
    if let Some((chunks, _)) = image.read_runs(&wanted, None, &Budget::new(WINDOW as usize)).await?
    {
        return Ok(chunks);
    }
    let fetch_one = async |range| fetch(image, &Extents::from_iter([range])).await;
    Ok(try_join_all(wanted.iter().map(fetch_one).collect::<Vec<_>>()).await?.concat())
}
