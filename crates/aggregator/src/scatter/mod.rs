//! The tasks of a [scattered](sheaf_core::scatter) restart: survey some segments, or read them and send their
//! bytes to the ranks that want them.
//!
//! Each entry of an index is offered to the keepers of its pages first, so that only what is wanted is
//! read. That is done a few entries ahead, so that no window's memory waits for a keeper. An entry is
//! checked before any of it goes to a rank.

mod sending;

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::band::Band;
use sheaf_core::codec::scramble;
use sheaf_core::image::{Entry, Segment};
use sheaf_core::message::aggregator::{AggregatorError, Cell, Done};
use sheaf_core::message::post::{Clearing, Content, Letter, Offer, Pass, Reply, Wanted};
use sheaf_core::plan::{Allowance, Instalment};
use sheaf_core::scatter::{Dab, Groups, KEEPERS, Offered, Offers, Pages, Survey, joined};
use sheaf_core::{AttemptId, NodeId, Status};
use sheaf_net::{Budget, JoinHandle, Permit, Step};
use sheaf_store::{Excerpt, SegmentReader, StoredWindow};

use crate::meter::ByteCounter;
use crate::nodes::Nodes;
use crate::patience::Patience;
use crate::pipeline::{Overlap, Pipeline, few_at_a_time};
use crate::post::{Failure, Post, wrong_reply};
use crate::resources::Resources;

/// How many entries of a task are offered before they have memory.
const ENTRIES_AHEAD: usize = 2;
/// About how many times its encoding an index takes in memory.
const INDEX_EXPANSION: usize = 3;
/// The place of an entry in its task has the number of its segment above so many bits, and its own in them.
const ENTRY_BITS: u32 = 32;

/// One task, while it runs.
pub struct Scattering {
    pub resources: Arc<Resources>,
    pub post: Arc<Post>,
    pub reader: Arc<dyn SegmentReader>,
    pub attempt: AttemptId,
    pub nodes: Arc<Nodes>,
    /// For how long letters are sent again while no way leads to their node.
    pub patience: Patience,
    pub instalment: Instalment,
    pub counter: ByteCounter,
    pub done: Mutex<Done>,
}

/// An entry, the answers to its first offers, and what is left to ask.
struct Routed {
    entry: Entry,
    dabs: Vec<Dab>,
    offers: Offers,
}

impl Scattering {
    /// Has the ranks of all `nodes` clear their pieces.
    pub async fn clear(
        &self,
        nodes: &[NodeId],
        clearing: &Arc<Clearing>,
    ) -> Result<Done, AggregatorError> {
        let mail =
            |to: &NodeId| Letter { to: *to, content: Content::Clear(clearing.clone()) }.into();
        self.deliver(nodes.iter().map(mail).collect()).await?;
        Ok(self.finish())
    }

    /// Finds out who wants most of the image of `cell` within `pages`, in portions of `grain` bytes.
    pub async fn survey(
        &self,
        cell: &Cell,
        grain: u64,
        pages: &Pages,
    ) -> Result<Done, AggregatorError> {
        let Resources { cluster, memory, .. } = &*self.resources;
        let indexes = &Budget::new((memory.plan.index_stripes * cluster.stripe) as usize);
        let mut surveys = Vec::new();
        for (band, segment) in segments_of(cell) {
            surveys.push(async move {
                let room = indexes.reserve(segment.index.length() as usize * INDEX_EXPANSION).await;
                let mut survey = Survey::of(&self.entries(band, segment).await?, band, grain);
                drop(room);
                self.ask(survey.offers(pages)).await?.iter().for_each(|(_, it)| survey.take(it));
                self.counter.note_progress(segment.index.length());
                Ok(survey.finish(segment.id))
            });
        }
        let mut portions = Vec::new();
        few_at_a_time(surveys.into_iter(), |found| portions.extend(found)).await?;
        Ok(Done { portions, ..self.finish() })
    }

    /// Gives the ranks what they want of the image of `cell`, within `pages`.
    pub async fn scatter(
        self: Arc<Self>,
        cell: &Cell,
        pass: Pass,
        pages: &Pages,
    ) -> Result<Done, AggregatorError> {
        let host = &self.resources.host;
        let mut pipeline = Pipeline::new(host, Overlap::BY_BUDGET);
        let mut ahead = VecDeque::new();
        let mut allowance = Allowance::of(self.instalment);
        let segments = (0u64..).zip(segments_of(cell));
        for (number, (band, segment)) in segments.skip((self.instalment.from >> ENTRY_BITS) as _) {
            if allowance.rest.is_some() {
                break;
            }
            let mut entries = joined(&self.resources.cluster, self.entries(band, segment).await?);
            // Otherwise all nodes would ask the same keeper at the same time. Every instalment of the task
            // must find the same order.
            let name = u64::from(segment.id.epoch.0) << 32 | u64::from(segment.id.serial);
            let first = scramble(name) as usize % entries.len().max(1);
            entries.rotate_left(first);
            for (place, entry) in (number << ENTRY_BITS..).zip(entries) {
                let offers = Offers::of(&entry.extents, band, pages);
                if !offers.is_empty() && allowance.takes(place, entry.extents.bytes()) {
                    ahead.push_back(host.task(self.clone().route(entry, offers)));
                }
                if ahead.len() > ENTRIES_AHEAD {
                    self.start(ahead.pop_front(), pass, &mut pipeline).await?;
                }
            }
        }
        while !ahead.is_empty() {
            self.start(ahead.pop_front(), pass, &mut pipeline).await?;
        }
        pipeline.drain().await?;
        Ok(Done { rest: allowance.rest, ..self.finish() })
    }

    fn finish(&self) -> Done {
        let mut done = self.done.lock().clone();
        done.traffic.storage = self.reader.traffic();
        done
    }

    /// The entries of `segment` that may count in `band`.
    async fn entries(&self, band: &Band, segment: &Segment) -> Result<Vec<Entry>, AggregatorError> {
        let mut entries = Excerpt::read(&*self.reader, segment, band.hull(), 0).await?.entries;
        entries.retain(|entry| band.ranges_within(entry.extents.hull()).next().is_some());
        Ok(entries)
    }

    async fn route(
        self: Arc<Self>,
        entry: Entry,
        mut offers: Offers,
    ) -> Result<Routed, AggregatorError> {
        let dabs = self.next_dabs(&entry, &mut offers).await?;
        Ok(Routed { entry, dabs, offers })
    }

    /// Adds an entry to `pipeline`, once it has been routed and there is memory for it.
    async fn start(
        self: &Arc<Self>,
        routing: Option<JoinHandle<Result<Routed, AggregatorError>>>,
        pass: Pass,
        pipeline: &mut Pipeline<()>,
    ) -> Result<(), AggregatorError> {
        let Some(routing) = routing else { return Ok(()) };
        let routed = routing.await?;
        if routed.dabs.is_empty() && routed.offers.is_empty() {
            return Ok(());
        }
        let room = self.resources.memory.windows.reserve(self.room_for(&routed)).await;
        pipeline.push(self.clone().scatter_entry(routed, pass, room)).await
    }

    async fn scatter_entry(
        self: Arc<Self>,
        Routed { entry, dabs, mut offers }: Routed,
        pass: Pass,
        room: Permit,
    ) -> Result<(), AggregatorError> {
        // What the keepers have yet to answer for is read too, so that nothing is read twice.
        let needed = dabs.iter().map(Dab::span).chain(offers.unasked_spans(&entry.extents));
        let at_home = dabs.iter().filter(|dab| self.nodes.local(dab.node).is_some());
        let shared = at_home.map(|dab| dab.length as usize).sum();
        let shared = if offers.is_empty() { shared } else { entry.extents.bytes() as usize };
        let slot = |length| self.nodes.own_leader()?.slot(length, shared).ok();
        let window = match StoredWindow::read(&*self.reader, &entry, needed, room, slot).await {
            // The damage may be in bytes that the keepers will not ask for.
            Err(damage) if damage.status == Status::Corrupt && !offers.is_empty() => {
                return self.scatter_only_wanted(Routed { entry, dabs, offers }, pass).await;
            }
            window => window?,
        };
        self.counter.note_move();
        self.resources.host.step(Step::WindowFilled).await;
        self.paint(&window, pass, dabs).await?;
        while !offers.is_empty() {
            let dabs = self.next_dabs(&entry, &mut offers).await?;
            self.paint(&window, pass, dabs).await?;
        }
        Ok(())
    }

    /// As [`Self::scatter_entry`], but each batch is read by itself, once the keepers have answered for it.
    async fn scatter_only_wanted(
        &self,
        mut routed: Routed,
        pass: Pass,
    ) -> Result<(), AggregatorError> {
        loop {
            let room = self.resources.memory.windows.reserve(self.room_for(&routed)).await;
            let dabs = std::mem::take(&mut routed.dabs);
            let needed = dabs.iter().map(Dab::span);
            let window =
                StoredWindow::read(&*self.reader, &routed.entry, needed, room, |_| None).await?;
            self.paint(&window, pass, dabs).await?;
            if routed.offers.is_empty() {
                return Ok(());
            }
            routed.dabs = self.next_dabs(&routed.entry, &mut routed.offers).await?;
        }
    }

    /// The memory that scattering an entry takes.
    fn room_for(&self, routed: &Routed) -> usize {
        let dabs = routed.dabs.len().max(routed.offers.most_in_batch());
        // Sorting takes as much again.
        StoredWindow::footprint(&*self.reader, &routed.entry) + 2 * dabs * size_of::<Dab>()
    }

    /// Who wants the bytes of the next batch of the `offers` of `entry`.
    async fn next_dabs(
        &self,
        entry: &Entry,
        offers: &mut Offers,
    ) -> Result<Vec<Dab>, AggregatorError> {
        let batch = offers.next_batch(&entry.extents);
        let numbered = |offered: &Offered| (offered.number, offered.offer.clone());
        let answers = self.ask(batch.iter().map(numbered).collect()).await?;
        let mut dabs = Vec::new();
        for (offered, (keeper, wanted)) in batch.into_iter().zip(answers) {
            let taken = offers.take(&entry.extents, offered, &wanted, &mut dabs);
            taken.map_err(|_| wrong_reply(keeper))?;
        }
        Ok(dabs)
    }

    /// The answer to each of the `offers`, which come with the numbers of their pages, and who gave it.
    async fn ask(
        &self,
        offers: Vec<(u32, Offer)>,
    ) -> Result<Vec<(NodeId, Wanted)>, AggregatorError> {
        self.patience.repeat(|| self.ask_keepers(&offers)).await
    }

    async fn ask_keepers(
        &self,
        offers: &[(u32, Offer)],
    ) -> Result<Vec<(NodeId, Wanted)>, AggregatorError> {
        let groups = Groups::of(self.nodes.count());
        let mut answers = vec![(NodeId(0), Wanted::default()); offers.len()];
        let mut unasked = Vec::from_iter(0..offers.len());
        let mut tries = 0;
        while !unasked.is_empty() {
            tries += 1;
            let mut mail = Vec::new();
            for &place in &unasked {
                let (number, offer) = &offers[place];
                let to = self.post.keeper(self.attempt, groups, *number);
                answers[place].0 = to;
                mail.push(Letter { to, content: Content::Offer(offer.clone()) }.into());
            }
            let deliveries = self.post.send(self.attempt, mail).await?.deliveries;
            for (place, delivery) in std::mem::take(&mut unasked).into_iter().zip(deliveries) {
                let (keeper, answer) = &mut answers[place];
                let asked = (*keeper, offers[place].1.page);
                let blame = |failure| self.post.blame(self.attempt, asked, failure);
                if Failure::of(&delivery).is_some_and(blame) && tries < KEEPERS {
                    unasked.push(place);
                    continue;
                }
                match delivery {
                    Ok(Reply::Wanted(Ok(wanted))) => *answer = wanted,
                    Err(error) | Ok(Reply::Wanted(Err(error))) => return Err(error),
                    Ok(_) => return Err(wrong_reply(*keeper)),
                }
            }
        }
        Ok(answers)
    }
}

fn segments_of(cell: &Cell) -> Vec<(&Band, &Segment)> {
    let bands = cell.image.bands();
    bands.flat_map(|band| band.members().map(move |member| (band, &*member.segment))).collect()
}
