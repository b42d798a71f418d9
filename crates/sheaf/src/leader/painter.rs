//! Handing the bytes of a [scattered](sheaf_core::scatter) restart to a node's ranks.
//!
//! A message to a rank costs as much as copying tens of kilobytes, and what arrives at a node has little for
//! each of many ranks. So it is handed over in *batches*: all that has come while the last batch was on its
//! way goes in the next, with one request for each rank. Nothing waits for a timer.
//!
//! Ranks copy out of slots, by the rules of [`shares`](super::shares): a batch is never withdrawn, and owns
//! its bytes until every rank has answered. Bytes that are in no slot cross the ranks' sockets.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use parking_lot::Mutex;
use sheaf_aggregator::Coat;
use sheaf_core::memory::most_in_packet;
use sheaf_core::message::job::Stale;
use sheaf_core::message::post::{MAX_LETTERS, PaintRank, Stroke};
use sheaf_core::message::share::{CopyResult, NotMoved};
use sheaf_core::scatter::Marks;
use sheaf_core::{AttemptId, ByteRange, Cluster, Rank};
use sheaf_net::{Arena, Budget, Host, Link, LinkError};

/// A batch takes no more once it has so many pieces, which bounds its requests.
const BATCH_PIECES: usize = 1 << 16;
/// The most batches that are on their way at once.
const MOST_BATCHES: usize = 4;
/// A batch waits for no other if it has this part of a stripe for each rank.
const SHARES_IN_STRIPE: u64 = 4;

type Links = BTreeMap<Rank, Link>;

struct Waiting {
    attempt: AttemptId,
    coats: Vec<Coat>,
    /// How many the ranks take of them.
    bytes: u64,
    done: oneshot::Sender<Result<(), NotMoved>>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    bytes: u64,
    batches: usize,
    /// The links to the ranks, in the latest call.
    links: Option<(AttemptId, Arc<Links>)>,
}

/// The bytes that wait for the ranks of one node. Those who bring them have made room for them.
pub struct Painter {
    host: Host,
    arena: Arena,
    packets: Budget,
    stripe: u64,
    most_in_packet: u64,
    queue: Mutex<Queue>,
}

/// What it means for an aggregator that a request to a rank got no reply.
pub fn not_moved(error: LinkError) -> NotMoved {
    match error {
        LinkError::NoMemory(error) | LinkError::PeerHasNoMemory(error) => error.into(),
        _ => Stale.into(),
    }
}

fn marks_of(coats: &[Coat]) -> impl Iterator<Item = &Marks<u32>> {
    coats.iter().flat_map(|coat| coat.ranks.values())
}

impl Painter {
    pub fn new(host: &Host, cluster: &Cluster, arena: Arena, packets: Budget) -> Arc<Self> {
        let (stripe, most_in_packet) = (cluster.stripe, most_in_packet(cluster) as u64);
        let queue = Mutex::default();
        Arc::new(Self { host: host.clone(), arena, packets, stripe, most_in_packet, queue })
    }

    /// Has the ranks take their bytes of the `coats`. They have `links` while they are in the call.
    pub async fn paint(
        self: &Arc<Self>,
        attempt: AttemptId,
        coats: Vec<Coat>,
        links: impl FnOnce() -> Option<Links>,
    ) -> Result<(), NotMoved> {
        let known = self.queue.lock().links.clone().filter(|(of, _)| *of == attempt);
        let links = known.or_else(|| Some((attempt, Arc::new(links()?)))).ok_or(Stale)?;
        let bytes = marks_of(&coats).map(Marks::bytes).fold(0, u64::saturating_add);
        let (done, outcome) = oneshot::channel();
        let starts_batch = {
            let mut queue = self.queue.lock();
            let enough = links.1.len() as u64 * self.stripe / SHARES_IN_STRIPE;
            queue.links = Some(links);
            queue.waiting.push_back(Waiting { attempt, coats, bytes, done });
            queue.bytes = queue.bytes.saturating_add(bytes);
            let starts =
                queue.batches == 0 || queue.bytes >= enough && queue.batches < MOST_BATCHES;
            queue.batches += usize::from(starts);
            starts
        };
        if starts_batch {
            self.host.spawn(self.clone().serve().boxed());
        }
        outcome.await.unwrap_or(Err(Stale.into()))
    }

    async fn serve(self: Arc<Self>) {
        while let Some((attempt, links, batch)) = self.next_batch() {
            let coats = Vec::from_iter(batch.iter().flat_map(|waiting| &waiting.coats));
            let result = self.hand_over(attempt, &links, &coats).await;
            for Waiting { done, .. } in batch {
                done.send(result.clone()).ok();
            }
        }
    }

    /// The next batch of the latest call. If there is none, one batch fewer is on its way.
    fn next_batch(&self) -> Option<(AttemptId, Arc<Links>, Vec<Waiting>)> {
        let mut queue = self.queue.lock();
        let latest = queue.links.clone();
        let (mut batch, mut pieces) = (Vec::new(), 0);
        while pieces < BATCH_PIECES
            && let Some(waiting) = queue.waiting.pop_front()
        {
            queue.bytes = queue.bytes.saturating_sub(waiting.bytes);
            let is_current = latest.as_ref().is_some_and(|(of, _)| *of == waiting.attempt);
            if is_current && !waiting.done.is_canceled() {
                pieces += marks_of(&waiting.coats).map(Marks::count).sum::<usize>();
                batch.push(waiting);
            }
        }
        if batch.is_empty() {
            queue.batches -= 1;
            // A link stays open for as long as anybody has it.
            if queue.batches == 0 {
                queue.links = None;
            }
            return None;
        }
        latest.map(|(attempt, links)| (attempt, links, batch))
    }

    async fn hand_over(
        &self,
        attempt: AttemptId,
        links: &Links,
        coats: &[&Coat],
    ) -> Result<(), NotMoved> {
        let mut ranks = BTreeMap::<Rank, (Vec<_>, Vec<_>)>::new();
        for coat in coats {
            let slot = self.arena.name_of(&coat.bytes);
            for (rank, marks) in &coat.ranks {
                let (shared, unshared) = ranks.entry(*rank).or_default();
                match slot {
                    Some(_) => {
                        shared.push((Stroke { pass: coat.pass, slot, marks: marks.clone() }, *coat))
                    }
                    None => unshared.push((marks, *coat)),
                }
            }
        }
        let mut giving = Vec::new();
        for (rank, (shared, mut unshared)) in ranks {
            giving.push(async move {
                let link = links.get(&rank).ok_or(Stale)?;
                let (strokes, in_slots): (Vec<_>, Vec<&Coat>) = shared.into_iter().unzip();
                if self.lend(link, attempt, strokes).await? == CopyResult::Unavailable {
                    self.arena.close();
                    unshared.extend(in_slots.into_iter().map(|coat| (&coat.ranks[&rank], coat)));
                }
                self.send(link, attempt, &unshared).await
            });
        }
        // Not given up at the first error, since other ranks may still be reading their slots.
        join_all(giving).await.into_iter().collect()
    }

    /// Has one rank copy some `strokes` out of their slots.
    async fn lend(
        &self,
        link: &Link,
        attempt: AttemptId,
        mut strokes: Vec<Stroke>,
    ) -> Result<CopyResult, NotMoved> {
        while !strokes.is_empty() {
            let last = strokes.split_off(strokes.len().saturating_sub(MAX_LETTERS));
            let reply = link.call(&PaintRank { attempt, strokes: last }).await;
            if reply.inspect_err(|_| self.arena.close()).map_err(not_moved)?? != CopyResult::Copied
            {
                return Ok(CopyResult::Unavailable);
            }
        }
        Ok(CopyResult::Copied)
    }

    /// Sends one rank what it takes of some coats, in packets.
    async fn send(
        &self,
        link: &Link,
        attempt: AttemptId,
        coats: &[(&Marks<u32>, &Coat)],
    ) -> Result<(), NotMoved> {
        let mut packet = Packet::default();
        for (marks, coat) in coats {
            for (mut range, mut position) in marks.iter() {
                while !range.is_empty() {
                    let part = ByteRange::at(
                        range.start,
                        range.len().min(self.most_in_packet - packet.length),
                    );
                    packet.add(coat, part, position);
                    (range.start, position) = (part.end, position + part.len() as u32);
                    if packet.length == self.most_in_packet || packet.strokes.len() == MAX_LETTERS {
                        self.send_packet(link, attempt, std::mem::take(&mut packet)).await?;
                    }
                }
            }
        }
        if packet.length == 0 { Ok(()) } else { self.send_packet(link, attempt, packet).await }
    }

    async fn send_packet(
        &self,
        link: &Link,
        attempt: AttemptId,
        Packet { strokes, parts, length }: Packet<'_>,
    ) -> Result<(), NotMoved> {
        let mut packed = self.packets.buffer(length as usize).await?;
        let mut start = 0;
        for part in parts {
            packed[start..][..part.len()].copy_from_slice(part);
            start += part.len();
        }
        let bulk: Vec<Bytes> = vec![packed.freeze()];
        link.exchange(&PaintRank { attempt, strokes }, bulk).await.map_err(not_moved)?.0.map(drop)
    }
}

/// Bytes that are to cross one rank's socket together.
#[derive(Default)]
struct Packet<'a> {
    strokes: Vec<Stroke>,
    parts: Vec<&'a [u8]>,
    length: u64,
}

impl<'a> Packet<'a> {
    /// Adds `range` of the file, which has this `position` in `coat`.
    fn add(&mut self, coat: &'a Coat, range: ByteRange, position: u32) {
        if self.strokes.last().is_none_or(|stroke| stroke.pass != coat.pass) {
            self.strokes.push(Stroke { pass: coat.pass, slot: None, marks: Marks::default() });
        }
        let last = self.strokes.len() - 1;
        self.strokes[last].marks.push(range, self.length as u32);
        self.parts.push(&coat.bytes[position as usize..][..range.len() as usize]);
        self.length += range.len();
    }
}
