//! The fetches of one read. They are all kept, so that a rebuild repeats none of them.

use bytes::Bytes;

use super::{ReadAction, StoreError};
use crate::image::Group;
use crate::{ByteRange, SheafError, invariant};

/// Names a fetch within its read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct FetchId(usize);

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum FetchState {
    Unsent,
    Sent,
    Arrived(Bytes),
    Failed(StoreError),
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Fetch {
    stripe: usize,
    range: ByteRange,
    state: FetchState,
}

/// A range of a stripe that has arrived.
pub struct Arrival<'a> {
    stripe: usize,
    range: ByteRange,
    bytes: &'a Bytes,
}

impl Arrival<'_> {
    /// The stripe's index, and those of the bytes that are within `range`.
    pub fn cut_to(&self, range: ByteRange) -> (usize, Bytes) {
        let within = self.range.intersect(range).map(|it| it.relative_to(self.range.start));
        (self.stripe, self.bytes.slice(within.unwrap_or_default().indices()))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Fetches(Vec<Fetch>);

impl Fetches {
    pub fn with_capacity(count: usize) -> Self {
        Self(Vec::with_capacity(count))
    }

    /// A fetch that has all that is stored of `range` of `stripe`. The last data stripe may be too
    /// short to have any of it, and then no server needs to be asked.
    pub fn find_or_add(&mut self, group: &Group, stripe: usize, range: ByteRange) -> FetchId {
        let stored = range.intersect(ByteRange::at(0, group.stored_length(stripe)));
        let has_all = |fetch: &Fetch| {
            fetch.stripe == stripe && stored.is_some_and(|it| fetch.range.intersect(it) == stored)
        };
        FetchId(self.0.iter().position(has_all).unwrap_or_else(|| {
            let state = stored.map_or(FetchState::Arrived(Bytes::new()), |_| FetchState::Unsent);
            self.0.push(Fetch { stripe, range: stored.unwrap_or_default(), state });
            self.0.len() - 1
        }))
    }

    pub fn state(&self, id: FetchId) -> &FetchState {
        &self.0[id.0].state
    }

    /// The action that sends a fetch, unless it has been sent.
    pub fn send(&mut self, id: FetchId) -> Option<ReadAction> {
        let fetch = &mut self.0[id.0];
        (fetch.state == FetchState::Unsent).then(|| {
            fetch.state = FetchState::Sent;
            ReadAction::Fetch(id, fetch.stripe, fetch.range)
        })
    }

    pub fn finish(
        &mut self,
        id: FetchId,
        result: Result<Bytes, StoreError>,
    ) -> Result<(), SheafError> {
        let is_sent = self.0.get(id.0).is_some_and(|fetch| fetch.state == FetchState::Sent);
        invariant!(is_sent, "a fetch ends once, after it was sent");
        let fetch = &mut self.0[id.0];
        let is_whole = result.iter().all(|bytes| bytes.len() as u64 == fetch.range.len());
        invariant!(is_whole, "a fetch has the bytes that were asked for");
        fetch.state = result.map_or_else(FetchState::Failed, FetchState::Arrived);
        Ok(())
    }

    /// Those of the fetches `ids` that have succeeded.
    pub fn arrived<'a>(&'a self, ids: &'a [FetchId]) -> impl Iterator<Item = Arrival<'a>> {
        ids.iter().filter_map(|id| match self.0[id.0] {
            Fetch { stripe, range, state: FetchState::Arrived(ref bytes) } => {
                Some(Arrival { stripe, range, bytes })
            }
            _ => None,
        })
    }

    /// The errors of those of the fetches `ids` that have failed.
    pub fn errors<'a>(&'a self, ids: &'a [FetchId]) -> impl Iterator<Item = &'a StoreError> {
        ids.iter().filter_map(|id| match self.state(*id) {
            FetchState::Failed(error) => Some(error),
            _ => None,
        })
    }
}
