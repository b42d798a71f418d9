//! Stripes become bytes again, from parity where need be.
//!
//! Every read names the checksum that the index has for its stripe, and the server refuses if it
//! holds anything else. So a server with an old or wrong disk can fail a read, but not falsify it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sheaf_core::codec::{checksum, decode};
use sheaf_core::image::{Blob, Entry, Group, Index, Manifest, Root, Segment};
use sheaf_core::message::server::{Read, Refusal};
use sheaf_core::{ByteRange, Failure, ServerId, Status};
use sheaf_net::{Buffer, Permit, Watched};
use tokio::sync::OnceCell;

use crate::parity::{BAND, Shape};
use crate::{Servers, patience_for_stragglers};

/// Reads blobs.
pub struct Reader {
    pub(crate) servers: Arc<Servers>,
    suspects: BTreeSet<ServerId>,
    traffic: AtomicU64,
}

/// Why a stripe could not be had.
#[derive(Debug, Clone)]
pub(crate) struct Miss {
    /// Whether its server answered that it is not there, or not intact.
    gone: bool,
    story: String,
}

impl Reader {
    /// A reader that asks `suspects`, like servers that are down, only as a last resort.
    pub fn new(servers: &Arc<Servers>, suspects: BTreeSet<ServerId>) -> Self {
        Self { servers: servers.clone(), suspects, traffic: AtomicU64::new(0) }
    }

    /// How many bytes it has fetched.
    pub fn traffic(&self) -> u64 {
        self.traffic.load(Relaxed)
    }

    /// The bytes of `blob` in `range`, in order, in several chunks.
    pub async fn read(&self, blob: &Blob, range: ByteRange) -> Result<Vec<Bytes>, Failure> {
        let mut chunks = Vec::new();
        for (group, range) in cut(blob.groups.iter().map(|group| group.length.into()), range) {
            let room = Some(OnceCell::new());
            let read = GroupRead { room, ..GroupRead::new(self, &blob.groups[group]) };
            chunks.extend(read.data(range).await?);
        }
        Ok(chunks)
    }

    /// The most memory that the chunks of `range` of `blob` take. Rebuilding has room of its own.
    pub fn footprint(blob: &Blob, range: ByteRange) -> usize {
        let stripes = blob.groups.iter().flat_map(data_lengths);
        cut(stripes, range).map(|(_, band)| Buffer::footprint(band.len() as usize)).sum()
    }

    async fn whole(&self, blob: &Blob) -> Result<Vec<u8>, Failure> {
        Ok(self.read(blob, ByteRange::at(0, blob.length())).await?.concat())
    }

    /// The manifest at `root`.
    pub async fn manifest(&self, root: &Root) -> Result<Manifest, Failure> {
        decode(&self.whole(&root.blob).await?)
            .map_err(|error| Status::Corrupt.because(error.to_string()))
    }

    /// The entries of `segment`.
    pub async fn entries(&self, segment: &Segment) -> Result<Vec<Entry>, Failure> {
        let entries = match &segment.index {
            Index::Inline(encoded) => decode::<Vec<Entry>>(encoded),
            Index::Stored(blob) => decode(&self.whole(blob).await?),
        };
        let precedes = |a: &Entry, b: &Entry| a.extents.hull().end <= b.extents.hull().start;
        entries
            .ok()
            .filter(|entries| !entries.is_empty() && entries.is_sorted_by(precedes))
            .ok_or_else(|| {
                Status::Corrupt.because(format!("the index of segment {} is malformed", segment.id))
            })
    }

    /// Checks that each server has, for its stripe of `blob`, the checksum that the index has.
    pub async fn mismatches(&self, blob: &Blob) -> Vec<(ServerId, sheaf_core::ObjectId)> {
        let mut mismatches = Vec::new();
        for group in &blob.groups {
            let reachable =
                (0..group.stripes.len()).filter(|index| !self.is_suspect(group, *index));
            let check = |index| {
                self.fetch(group, index, ByteRange::at(0, 1)).map(move |read| (index, read))
            };
            for (index, read) in futures::future::join_all(reachable.map(check)).await {
                let stripe = group.stripes[index];
                mismatches.extend(read.is_err().then_some((stripe.server, stripe.object)));
            }
        }
        mismatches
    }

    fn is_suspect(&self, group: &Group, index: usize) -> bool {
        let server = group.stripes[index].server;
        self.suspects.contains(&server) || self.servers.is_down(server)
    }

    /// What one server stores of a band of one stripe. That is less where the stripe is short.
    async fn fetch(&self, group: &Group, index: usize, band: ByteRange) -> Result<Bytes, Miss> {
        let Some(band) = band.intersect(ByteRange::at(0, group.stored_length(index))) else {
            return Ok(Bytes::new());
        };
        let stripe = group.stripes[index];
        let offset = u64::from(stripe.slot) * self.servers.cluster.stripe + band.start;
        let checksum = Some(stripe.checksum);
        let request = Read { object: stripe.object, offset, length: band.len() as u32, checksum };
        let reply =
            async { self.servers.peer(stripe.server)?.exchange(&request, Vec::new()).await };
        let (gone, why) = match reply.await {
            Ok((Ok(()), bytes)) if bytes.len() as u64 == band.len() => {
                self.traffic.fetch_add(band.len(), Relaxed);
                return Ok(bytes);
            }
            Ok((Ok(()), _)) => (false, "a short answer".into()),
            Ok((Err(refusal), _)) => {
                (matches!(refusal, Refusal::Missing | Refusal::Damaged), refusal.to_string())
            }
            Err(error) => (false, error.to_string()),
        };
        Err(Miss { gone, story: format!("server {}: {why}", stripe.server) })
    }
}

fn data_lengths(group: &Group) -> impl Iterator<Item = u64> {
    (0..group.width()).map(|index| group.stored_length(index))
}

/// Cuts `range` of a string that is made of `lengths`. Gives each one's number, and a range in it.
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

type Fetch<'a> = Shared<BoxFuture<'a, Result<Bytes, Miss>>>;

/// One read of one group. It remembers its fetches, so that a rebuild repeats none of them.
pub(crate) struct GroupRead<'a> {
    reader: &'a Reader,
    group: &'a Group,
    fetches: Mutex<Vec<(usize, ByteRange, Fetch<'a>)>>,
    /// How many wanted stripes have arrived.
    arrived: Watched<usize>,
    started: Duration,
    /// Room for rebuilding, unless the caller has seen to that.
    room: Option<OnceCell<Permit>>,
}

impl<'a> GroupRead<'a> {
    pub fn new(reader: &'a Reader, group: &'a Group) -> Self {
        let started = reader.servers.host.now();
        let (fetches, arrived) = Default::default();
        Self { reader, group, fetches, arrived, started, room: None }
    }

    /// The group's data in `range`, a chunk for each stripe.
    pub async fn data(&self, range: ByteRange) -> Result<Vec<Bytes>, Failure> {
        self.stripes(cut(data_lengths(self.group), range).collect()).await
    }

    /// Bands of stripes, data or parity.
    pub async fn stripes(&self, wanted: Vec<(usize, ByteRange)>) -> Result<Vec<Bytes>, Failure> {
        let mut reads = Vec::new();
        for &(index, band) in &wanted {
            reads.push(self.stripe(index, band, self.fetch(index, band), &wanted));
        }
        try_join_all(reads).await
    }

    fn fetch(&self, index: usize, band: ByteRange) -> BoxFuture<'a, Result<Bytes, Miss>> {
        let mut fetches = self.fetches.lock();
        let stored = ByteRange::new(band.start, band.end.min(self.group.stored_length(index)));
        let covers = |(other, had, _): &&(usize, ByteRange, Fetch)| {
            *other == index && had.intersect(stored) == Some(stored)
        };
        if let Some((_, had, fetch)) = fetches.iter().find(covers) {
            let within = stored.relative_to(had.start).indices();
            return fetch.clone().map(|bytes| Ok(bytes?.slice(within))).boxed();
        }
        let fetch = self.reader.fetch(self.group, index, band).boxed().shared();
        fetches.push((index, stored, fetch.clone()));
        fetch.boxed()
    }

    /// A band of one stripe: from its server, or rebuilt if that is suspect, fails or lags.
    async fn stripe(
        &self,
        index: usize,
        band: ByteRange,
        direct: BoxFuture<'a, Result<Bytes, Miss>>,
        wanted: &[(usize, ByteRange)],
    ) -> Result<Bytes, Failure> {
        let direct = direct.shared();
        let suspect = self.reader.is_suspect(self.group, index);
        if !suspect {
            tokio::select! {
                biased;
                fetched = direct.clone() => if let Ok(bytes) = fetched {
                    self.arrived.update(|arrived| *arrived += 1);
                    return Ok(bytes);
                },
                () = self.overdue(wanted.len()) => {}
            }
        }
        let mut misses = tokio::select! {
            biased;
            Ok(bytes) = direct.clone(), if !suspect => return Ok(bytes),
            rebuilt = self.make_room(wanted).then(|()| self.rebuild(index, band)) => match rebuilt {
                Ok(bytes) => return Ok(bytes),
                Err(misses) => misses,
            },
        };
        direct.await.map_err(|miss| {
            misses.push(miss);
            self.failure(index, &misses)
        })
    }

    async fn overdue(&self, wanted: usize) {
        let host = &self.reader.servers.host;
        self.arrived.wait_until(|arrived| *arrived >= wanted.div_ceil(2)).await;
        host.sleep(patience_for_stragglers(host.now() - self.started)).await;
    }

    /// Waits, the first time, for room for what rebuilding may add to the `wanted` bands.
    async fn make_room(&self, wanted: &[(usize, ByteRange)]) {
        let Some(room) = &self.room else { return };
        let bands = wanted.iter().map(|(_, band)| Buffer::footprint(band.len() as usize));
        let direct: usize = bands.sum();
        let band = direct.min(Buffer::footprint(self.group.stripe_length as usize));
        let most = band * (2 * self.group.stripes.len() - self.group.width() + 2);
        room.get_or_init(|| self.reader.servers.rebuilding.reserve(most.saturating_sub(direct)))
            .await;
    }

    async fn rebuild(&self, target: usize, band: ByteRange) -> Result<Bytes, Vec<Miss>> {
        let (group, width) = (self.group, self.group.width());
        let end = band.end.next_multiple_of(BAND).min(group.stripe_length.into());
        let wide = ByteRange::new(band.start / BAND * BAND, end);
        let mut others: Vec<_> =
            (0..group.stripes.len()).filter(|index| *index != target).collect();
        others.sort_by_key(|index| self.reader.is_suspect(group, *index));

        let mut fetches =
            others.into_iter().map(|at| self.fetch(at, wide).map(move |bytes| (at, bytes)));
        let mut fetching: FuturesUnordered<_> = fetches.by_ref().take(width).collect();
        let (mut found, mut misses) = (Vec::new(), Vec::new());
        while let Some((index, fetched)) = fetching.next().await {
            match fetched {
                Ok(bytes) => found.push((index, bytes)),
                Err(miss) => {
                    misses.push(miss);
                    fetching.extend(fetches.next());
                }
            }
        }
        let shape =
            Shape { width, parity: group.stripes.len() - width, length: wide.len() as usize };
        let rebuilt = (found.len() == width).then(|| shape.rebuild(target, &found)).flatten();
        let rebuilt = rebuilt.ok_or(misses)?.slice(band.relative_to(wide.start).indices());
        if band.len() == group.stored_length(target)
            && checksum(&rebuilt) != group.stripes[target].checksum
        {
            return Err(vec![Miss { gone: true, story: "the parity does not add up".into() }]);
        }
        Ok(rebuilt)
    }

    fn failure(&self, index: usize, misses: &[Miss]) -> Failure {
        let parity = self.group.stripes.len() - self.group.width();
        let hopeless = misses.iter().filter(|miss| miss.gone).count() > parity;
        let stories: Vec<_> = misses.iter().map(|miss| miss.story.as_str()).collect();
        (if hopeless { Status::Corrupt } else { Status::Unavailable }).because(format!(
            "a stripe of object {} can be neither read nor rebuilt ({})",
            self.group.stripes[index].object,
            stories.join("; ")
        ))
    }
}
