//! Reading one group: each stripe from its server, or rebuilt from the others.
//!
//! A stripe is rebuilt if its server is suspect, fails or lags. A read is corrupt only if more
//! servers than there is parity *say* that they lack their stripes. Silence makes it unavailable.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sheaf_core::codec::checksum;
use sheaf_core::image::Group;
use sheaf_core::{ByteRange, SheafError, Status, timeouts};
use sheaf_net::{Buffer, Permit, Watched};
use tokio::sync::OnceCell;

use crate::parity::Shape;
use crate::{Reader, Servers};

/// Why a stripe could not be had.
#[derive(Debug, Clone)]
pub struct Miss {
    /// Whether its server answered that it is not there, or not intact.
    pub gone: bool,
    pub story: String,
}

pub fn data_lengths(group: &Group) -> impl Iterator<Item = u64> {
    (0..group.width()).map(|index| group.stored_length(index))
}

/// Cuts `range` of a string that is made of `lengths`. Gives each one's number, and a range in it.
pub fn cut(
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
pub struct GroupRead<'a> {
    reader: &'a Reader,
    group: &'a Group,
    fetches: Mutex<Vec<(usize, ByteRange, Fetch<'a>)>>,
    /// How many wanted stripes have arrived or been rebuilt.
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

    /// Has it reserve the memory for any rebuilding itself.
    pub fn making_room(self) -> Self {
        Self { room: Some(OnceCell::new()), ..self }
    }

    /// The group's data in `range`, a chunk for each stripe.
    pub async fn data(&self, range: ByteRange) -> Result<Vec<Bytes>, SheafError> {
        self.stripes(cut(data_lengths(self.group), range).collect()).await
    }

    /// Has the stripes of `range` received into the start of `place`, and leaves the rest of that.
    pub fn direct_into(&self, range: ByteRange, place: &mut Option<Buffer>) {
        for (index, band) in cut(data_lengths(self.group), range) {
            let Some(whole) = place.take() else { return };
            let length = band.len() as usize;
            let fetch = self.reader.fetch(self.group, index, band, whole.part(0..length));
            self.fetches.lock().push((index, band, fetch.boxed().shared()));
            *place = whole.part(length..whole.len());
        }
    }

    /// Bands of stripes, data or parity.
    pub async fn stripes(&self, wanted: Vec<(usize, ByteRange)>) -> Result<Vec<Bytes>, SheafError> {
        let mut reads = Vec::new();
        for &(index, band) in &wanted {
            let read = self.stripe(index, band, self.fetch(index, band), &wanted);
            reads.push(read.inspect(|_| self.arrived.update(|arrived| *arrived += 1)));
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
        let fetch = self.reader.fetch(self.group, index, band, None).boxed().shared();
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
    ) -> Result<Bytes, SheafError> {
        let direct = direct.shared();
        let suspect = self.reader.is_suspect(self.group, index);
        if !suspect {
            tokio::select! {
                biased;
                fetched = direct.clone() => if let Ok(bytes) = fetched {
                    return Ok(bytes);
                },
                () = self.overdue(&self.arrived, wanted.len(), self.started) => {}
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

    /// Completes when the rest of `wanted` stripes lag behind the half that has `arrived`. If
    /// more than half are stuck, their requests end when their servers are found to be down.
    async fn overdue(&self, arrived: &Watched<usize>, wanted: usize, started: Duration) {
        let Servers { host, cluster, .. } = &*self.reader.servers;
        if wanted == 1 {
            return host.sleep(timeouts::lone_stripe_hedge(cluster)).await;
        }
        arrived.wait_until(|arrived| *arrived >= wanted.div_ceil(2)).await;
        host.sleep(timeouts::straggler_hedge(host.now() - started)).await;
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
        let (found, misses) = self.fetch_others(target, band).await;
        if found.len() < width {
            return Err(misses);
        }
        let shape =
            Shape { width, parity: group.stripes.len() - width, length: band.len() as usize };
        let rebuilt = shape.rebuild(target, &found);
        if band.len() == group.stored_length(target)
            && checksum(&rebuilt) != group.stripes[target].checksum
        {
            return Err(vec![Miss { gone: true, story: "the parity does not add up".into() }]);
        }
        Ok(rebuilt)
    }

    /// Fetches `band` of as many other stripes as it takes to rebuild `target`, if it can. Spare
    /// parity is fetched only in place of a stripe that fails or lags.
    async fn fetch_others(
        &self,
        target: usize,
        band: ByteRange,
    ) -> (Vec<(usize, Bytes)>, Vec<Miss>) {
        let (group, width) = (self.group, self.group.width());
        let mut others: Vec<_> =
            (0..group.stripes.len()).filter(|index| *index != target).collect();
        others.sort_by_key(|index| self.reader.is_suspect(group, *index));

        let mut fetches =
            others.into_iter().map(|at| self.fetch(at, band).map(move |bytes| (at, bytes)));
        let mut fetching: FuturesUnordered<_> = fetches.by_ref().take(width).collect();
        let (mut found, mut misses, arrived) = (Vec::new(), Vec::new(), Watched::new(0));
        let mut overdue = pin!(self.overdue(&arrived, width, self.reader.servers.host.now()));
        while found.len() < width {
            tokio::select! {
                biased;
                fetched = fetching.next() => match fetched {
                    Some((index, Ok(bytes))) => {
                        found.push((index, bytes));
                        arrived.update(|arrived| *arrived += 1);
                    }
                    Some((_, Err(miss))) => {
                        misses.push(miss);
                        fetching.extend(fetches.next());
                    }
                    None => break,
                },
                () = &mut overdue, if fetches.len() > 0 => fetching.extend(fetches.by_ref()),
            }
        }
        (found, misses)
    }

    fn failure(&self, index: usize, misses: &[Miss]) -> SheafError {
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
