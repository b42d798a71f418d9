//! Stripes become bytes again, from parity where need be.
//!
//! Every read names the checksum that the index has for its stripe, and the server refuses if it
//! holds anything else. So a server with an old or wrong disk can fail a read, but not falsify it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{Either, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use sheaf_core::hedge::{FetchId, GroupRead, ReadAction, ReadEvent, StoreError, TimerId};
use sheaf_core::image::{Blob, Entry, Group, LostParts};
use sheaf_core::memory::NoMemory;
use sheaf_core::message::server::Read;
use sheaf_core::{ByteRange, ObjectId, ServerId, SheafError, Status, timeouts};
use sheaf_net::{Buffer, Bulk, LinkError, Permit, ensure_room};

use super::parity::Shape;
use super::{Remote, Servers};
use crate::SegmentReader;
use crate::encode::{encoded_footprint, read_encoded};

/// How often one read begins again because servers have restarted under it.
const MOST_RESTARTS: usize = 8;

/// The fewest stripes in half a read. A late one is found only by comparing it with several others.
const LEAST_IN_HALF: usize = 4;

/// A range of the stripe with some index in its group.
type StripeRange = (usize, ByteRange);

/// The fetches of one read that have not ended, each with its server and the time at which it was sent.
type Unanswered = Mutex<Vec<(FetchId, ServerId, Duration)>>;

/// Who provides the memory for any stripes that a read has to rebuild.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RebuildMemory {
    /// The read reserves it, if and when it is needed.
    OnDemand,
    /// The caller has reserved it.
    Reserved,
}

/// Says whether others need the memory that a reader's caller holds.
pub type OthersWait = Arc<dyn Fn() -> bool + Send + Sync>;

/// Reads blobs.
pub struct Reader {
    servers: Arc<Servers>,
    suspects: BTreeSet<ServerId>,
    /// Parts that are read only as a last resort, although their servers are in order.
    shunned: Mutex<LostParts>,
    others_wait: Option<OthersWait>,
    /// Whether a stripe has been late or lost.
    has_needed_parity: AtomicBool,
    traffic: AtomicU64,
}

impl Reader {
    /// A reader that asks `suspects`, like servers that are down, only as a last resort.
    pub fn new(servers: &Arc<Servers>, suspects: BTreeSet<ServerId>) -> Self {
        Self {
            servers: servers.clone(),
            suspects,
            shunned: Mutex::default(),
            others_wait: None,
            has_needed_parity: AtomicBool::new(false),
            traffic: AtomicU64::new(0),
        }
    }

    /// The same reader, but it hardly waits for a server that is down while `others_wait`.
    pub fn making_way(self, others_wait: OthersWait) -> Self {
        Self { others_wait: Some(others_wait), ..self }
    }

    /// The stored bytes of `blob` in `range`, in order, in several chunks.
    pub async fn read(&self, blob: &Blob, range: ByteRange) -> Result<Vec<Bytes>, SheafError> {
        self.despite_restarts(|| self.read_into(blob.stored(), range, None)).await
    }

    /// From now on, reads these `parts` only if parity is not enough.
    pub(super) fn shun(&self, parts: impl Iterator<Item = (ServerId, ObjectId)>) {
        self.shunned.lock().extend(parts);
    }

    /// Repeats a `read` that has failed, if a server whose connection broke under it is back. In a quick
    /// roll, one read can lose more servers than parity covers although only one is ever down.
    pub(super) async fn despite_restarts<F: Future<Output = Result<Vec<Bytes>, SheafError>>>(
        &self,
        mut read: impl FnMut() -> F,
    ) -> Result<Vec<Bytes>, SheafError> {
        for _ in 0..MOST_RESTARTS {
            let began = self.servers.host.now();
            let result = read().await;
            let lacks_servers = result.as_ref().is_err_and(|it| it.status == Status::Unavailable);
            if !lacks_servers || !self.is_any_back(began).await {
                return result;
            }
        }
        read().await
    }

    /// Whether one of the servers whose connections have broken `since` then can be reached again.
    async fn is_any_back(&self, since: Duration) -> bool {
        let broken = Vec::from_iter(self.servers.peers.values().filter(|it| it.was_away(since)));
        join_all(Vec::from_iter(broken.iter().map(|server| server.reconnect()))).await;
        broken.iter().any(|server| server.last_error().is_none())
    }

    /// As [`Self::read`]. What comes straight from a server is received into its part of `place`.
    async fn read_into(
        &self,
        blob: &Blob,
        range: ByteRange,
        mut place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        let Blob::Groups(groups) = blob else {
            return Err(Status::Corrupt.because("an index names bytes that no server can have"));
        };
        let mut chunks = Vec::new();
        for (group, range) in cut(groups.iter().map(|group| group.length.into()), range) {
            let (group, memory) = (&groups[group], RebuildMemory::OnDemand);
            let wanted = data_ranges(group, range);
            let place = place.as_mut().and_then(|rest| rest.split_to(range.len() as usize));
            chunks.extend(self.read_group(group, &wanted, place, memory).await?);
        }
        Ok(chunks)
    }

    /// Reads the `wanted` ranges by carrying out the actions of a [`GroupRead`]. `place` is for
    /// those ranges back to back.
    pub(super) async fn read_group(
        &self,
        group: &Group,
        wanted: &[StripeRange],
        place: Option<Buffer>,
        memory: RebuildMemory,
    ) -> Result<Vec<Bytes>, SheafError> {
        let Servers { host, cluster, .. } = &*self.servers;
        let unanswered = Unanswered::default();
        let (permit, mut pending) = (OnceLock::new(), FuturesUnordered::new());
        let mut read =
            GroupRead::new(group, wanted, timeouts::lone_stripe_hedge(cluster), host.now());
        let mut places = split_among(place, wanted);
        loop {
            match read.next_action(host.now(), |stripe| self.is_suspect(group, stripe))? {
                ReadAction::Fetch(id, stripe, range) => {
                    unanswered.lock().push((id, group.stripes[stripe].server, host.now()));
                    let into = places.remove(&(stripe, range));
                    let fetch = self.fetch(group, stripe, range, into);
                    pending
                        .push(Either::Left(fetch.map_ok(move |got| ReadEvent::Fetched(id, got))));
                }
                ReadAction::StartTimer(id, limit) => {
                    let timer = self.timer(id, limit, &unanswered).map(Ok);
                    pending.push(Either::Right(Either::Left(timer)));
                }
                ReadAction::ReserveMemory if memory == RebuildMemory::Reserved => {
                    read.handle(ReadEvent::MemoryReserved)?;
                }
                ReadAction::ReserveMemory => {
                    self.has_needed_parity.store(true, Relaxed);
                    let reserved = self.reserve(group, wanted, &permit).map(Ok);
                    pending.push(Either::Right(Either::Right(reserved)));
                }
                ReadAction::Rebuild { stripe, length, sources } => {
                    let (width, parity, length) = (group.width(), group.parity(), length as usize);
                    let bytes = Shape { width, parity, length }.rebuild(stripe, &sources)?;
                    read.handle(ReadEvent::Rebuilt(stripe, bytes))?;
                }
                // Everything that is ready is taken, so that an answer beats a timer that ran out
                // while this process was busy or paused.
                ReadAction::Wait => {
                    let mut ready = pending.next().await;
                    while let Some(event) = ready {
                        if let Ok(ReadEvent::Fetched(ended, _)) = &event {
                            unanswered.lock().retain(|(id, ..)| id != ended);
                        }
                        read.handle(event?)?;
                        ready = pending.next().now_or_never().flatten();
                    }
                }
                ReadAction::Done(chunks) => return Ok(chunks),
            }
        }
    }

    /// Runs out after `limit`, and for the wanted stripes only once one of the `unanswered` fetches stands out.
    /// A late source needs no such care, since one more read replaces it.
    async fn timer(&self, id: TimerId, limit: Duration, unanswered: &Unanswered) -> ReadEvent {
        let Servers { host, patience, .. } = &*self.servers;
        let mut pause = limit;
        while !pause.is_zero() {
            // Another read may find the same server out meanwhile, so no pause is longer than the first.
            host.sleep(pause.min(limit)).await;
            let now = host.now();
            let time_left = |(_, server, sent): &(_, _, Duration)| {
                patience.lock().time_left(*server, now.saturating_sub(*sent), now)
            };
            pause = match id {
                TimerId::Wanted => {
                    unanswered.lock().iter().map(time_left).min().unwrap_or_default()
                }
                TimerId::Sources(_) => Duration::ZERO,
            };
        }
        ReadEvent::TimerFired(id)
    }

    /// Puts in `permit` the memory that rebuilding may need on top of the `wanted` ranges.
    async fn reserve(
        &self,
        group: &Group,
        wanted: &[StripeRange],
        permit: &OnceLock<Permit>,
    ) -> ReadEvent {
        let direct = wanted.iter().map(|(_, range)| Buffer::footprint(range.len() as usize)).sum();
        // The last stripe may be short, and its sources are read whole if it is wanted whole.
        let is_whole = |(index, range): &StripeRange| range.len() == group.stored_length(*index);
        let whole = Buffer::footprint(group.stripe_length as usize);
        let one = if wanted.iter().any(is_whole) { whole } else { whole.min(direct) };
        // Every stripe as a source, a result for each parity stripe, and two for the arithmetic.
        let most = one * (group.stripes.len() + group.parity() + 2);
        _ = permit.set(self.servers.rebuilding.reserve(most.saturating_sub(direct)).await);
        ReadEvent::MemoryReserved
    }

    /// Checks that each server has, for its stripe of `blob`, the checksum that the index has.
    pub async fn mismatches(&self, blob: &Blob) -> Vec<(ServerId, ObjectId)> {
        let mut mismatches = Vec::new();
        for group in blob.groups() {
            let reachable =
                (0..group.stripes.len()).filter(|index| !self.is_suspect(group, *index));
            let check = |index| {
                self.fetch(group, index, ByteRange::at(0, 1), None).map(move |read| (index, read))
            };
            for (index, read) in join_all(reachable.map(check)).await {
                let stripe = group.stripes[index];
                let is_mismatch = matches!(read, Ok(Err(_)));
                mismatches.extend(is_mismatch.then_some((stripe.server, stripe.object)));
            }
        }
        mismatches
    }

    fn is_suspect(&self, group: &Group, index: usize) -> bool {
        let stripe = group.stripes[index];
        let is_shunned = self.shunned.lock().contains(&(stripe.server, stripe.object));
        is_shunned || self.suspects.contains(&stripe.server) || self.servers.is_down(stripe.server)
    }

    /// Whether others pay for a wait for `server`, if that is down.
    fn holds_up_others(&self, server: &Remote) -> bool {
        // Hopeless groups take turns at the memory for rebuilding, so their waits would add up.
        // A server that is slow, but does answer, is still waited for.
        let is_queue_stuck =
            self.servers.rebuilding.is_exhausted() && server.leaves_reads_unanswered();
        is_queue_stuck || self.others_wait.as_ref().is_some_and(|others_wait| others_wait())
    }

    /// Reads a range of one stripe from its server, which must have all of that range. Parity can
    /// make up for the inner error, and not for this process's lack of memory.
    async fn fetch(
        &self,
        group: &Group,
        index: usize,
        range: ByteRange,
        reply_into: Option<Buffer>,
    ) -> Result<Result<Bytes, StoreError>, NoMemory> {
        let stripe = group.stripes[index];
        let offset = u64::from(stripe.slot) * self.servers.cluster.stripe + range.start;
        let checksum = Some(stripe.checksum);
        let request = Read { object: stripe.object, offset, length: range.len() as u32, checksum };
        let bulk = Bulk { reply_into, ..Bulk::default() };
        let sent = self.servers.host.now();
        let reply = async {
            let server = self.servers.peer(stripe.server)?;
            server.read(&request, bulk, || self.holds_up_others(server)).await
        };
        Ok(match reply.await {
            Ok((Ok(()), bytes)) if bytes.len() as u64 == range.len() => {
                self.traffic.fetch_add(range.len(), Relaxed);
                let now = self.servers.host.now();
                self.servers.patience.lock().note_answer(
                    stripe.server,
                    now.saturating_sub(sent),
                    now,
                );
                Ok(bytes)
            }
            Ok((Ok(()), _)) => Err(StoreError::NoAnswer(stripe.server, "a short answer".into())),
            Ok((Err(error), _)) => Err(StoreError::Server(stripe.server, error)),
            Err(LinkError::NoMemory(error)) => return Err(error),
            Err(error) => Err(StoreError::NoAnswer(stripe.server, error.to_string())),
        })
    }
}

/// The part of `place` for each of the `wanted` ranges. Only the first fetch of a range gets it.
fn split_among(place: Option<Buffer>, wanted: &[StripeRange]) -> BTreeMap<StripeRange, Buffer> {
    let Some(mut rest) = place else { return BTreeMap::new() };
    let part = |fetch: &StripeRange| Some((*fetch, rest.split_to(fetch.1.len() as usize)?));
    wanted.iter().map_while(part).collect()
}

fn data_lengths(group: &Group) -> impl Iterator<Item = u64> {
    (0..group.width()).map(|index| group.stored_length(index))
}

/// The ranges of stripes that hold `range` of the group's data.
pub(super) fn data_ranges(group: &Group, range: ByteRange) -> Vec<StripeRange> {
    cut(data_lengths(group), range).collect()
}

/// Cuts `range` of a string that is made of parts with these `lengths`. Gives the index of each part
/// that it meets, and the range within that part.
fn cut(
    lengths: impl Iterator<Item = u64>,
    range: ByteRange,
) -> impl Iterator<Item = (usize, ByteRange)> {
    let spans = lengths.scan(0, |next, length| {
        Some(ByteRange::at(std::mem::replace(next, *next + length), length))
    });
    spans.enumerate().filter_map(move |(index, span)| {
        Some((index, span.intersect(range)?.relative_to(span.start)))
    })
}

#[async_trait]
impl SegmentReader for Reader {
    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        mut place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        if let Blob::Encoded(encoded) = &entry.data {
            return read_encoded(self, encoded, span, place).await;
        }
        self.despite_restarts(|| self.read_into(&entry.data, span, place.take())).await
    }

    fn halfway(&self, blob: &Blob, span: ByteRange) -> Option<u64> {
        let Blob::Groups(groups) = blob else { return None };
        let has_suspect = |group: &Group| (0..group.width()).any(|at| self.is_suspect(group, at));
        // A rebuild in one half would fetch the other half again, and need memory for it.
        if self.has_needed_parity.load(Relaxed) || groups.iter().any(has_suspect) {
            return None;
        }
        let stripes = Vec::from_iter(cut(groups.iter().flat_map(data_lengths), span));
        let first_half = &stripes[..stripes.len() / 2];
        let bytes: u64 = first_half.iter().map(|(_, range)| range.len()).sum();
        (first_half.len() >= LEAST_IN_HALF).then_some(span.start + bytes)
    }

    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError> {
        let chunks = self.read(blob, ByteRange::at(0, blob.length())).await?;
        ensure_room(blob.length() as usize)?;
        Ok(chunks.concat())
    }

    /// This leaves out what rebuilding needs, which has a budget of its own.
    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize {
        if let Blob::Encoded(encoded) = blob {
            return encoded_footprint(self, encoded, span);
        }
        let stripes = blob.groups().iter().flat_map(data_lengths);
        cut(stripes, span).map(|(_, range)| Buffer::footprint(range.len() as usize)).sum()
    }

    fn stripe(&self) -> u64 {
        self.servers.cluster.stripe
    }

    fn traffic(&self) -> u64 {
        self.traffic.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_cut_at_the_ends_of_stripes_and_of_the_data() {
        let group = Group { length: 25, stripe_length: 10, stripes: Vec::new() };
        let expected = [(0, 9, 10), (1, 0, 10), (2, 0, 5)];
        let expected = expected.map(|(stripe, start, end)| (stripe, ByteRange::new(start, end)));
        assert_eq!(data_ranges(&group, ByteRange::new(9, 99)), expected);
        assert_eq!(data_ranges(&group, ByteRange::new(10, 20)), expected[1..2]);
    }
}
