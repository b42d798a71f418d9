//! The node's side of the exchange. The leader holds its ranks' piece lists in compact form and
//! answers for all of them in one message. It does not hold their bytes: each rank packs those when
//! it is asked, and the leader passes them on.
//!
//! The leader also hosts an aggregator, which is idle unless the cluster file lists none.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_aggregator::{LocalNode, Size};
use sheaf_coordinator::Context;
use sheaf_core::memory::NoMemory;
use sheaf_core::message::aggregator::TaskResult;
use sheaf_core::message::job::{
    CopyResult, Deliver, DeliverWindow, Describe, Direction, List, Listed, NotMoved, PingRanks,
    Pull, RankRanges, Stale, WindowMap,
};
use sheaf_core::message::post::{ClearRank, PaintRank, Pass, Relay};
use sheaf_core::message::rank::{FillWindow, RunStrand, StrandProgress};
use sheaf_core::strands::Crew;
use sheaf_core::{AttemptId, ObjectId, Rank, timeouts};
use sheaf_net::{
    Answer, Arena, Budget, Buffer, Incoming, Link, LinkError, Permit, Router, Service, SlotGuard,
    ensure_room,
};

use super::arenas::ReleaseSlots;
use super::census::ping_all;
use super::state::{Leader, LeaderState};
use crate::permits::{PermitHolder, TransferPermits};

/// The most pieces that one listing has, however many are asked for.
const MAX_LISTED: u32 = 1 << 16;
/// How many stripes' worth of other nodes' bytes a leader may be relaying at a time.
const STRIPES_RELAYED: usize = 16;

impl Leader {
    pub(super) fn exchange_service(self: &Arc<Self>) -> Service {
        let Context { host, cluster, .. } = &self.context;
        let size = if self.settings.memory_group.is_some() { Size::Small } else { Size::Full };
        let aggregator = sheaf_aggregator::in_leader(
            host,
            cluster.clone(),
            self.node.clone(),
            self.clone(),
            size,
        );
        Router::new(self.clone())
            .on(async |leader, asked: Incoming<List>| leader.list(asked.request).await)
            .on(Self::on_pull)
            .on(async |leader, asked: Incoming<Deliver>| {
                leader.deliver(asked.request, asked.bulk).await
            })
            .on(async |leader, _: Incoming<PingRanks>| leader.ping_ranks().await)
            .on(Self::on_pull_window)
            .on(Self::on_deliver_window)
            .sharing::<DeliverWindow>(self.arenas.remote.clone())
            .including(&aggregator)
            .including(&sheaf_coordinator::deputy_service(&self.context))
            .admitting(self.budget.clone())
            .admitting_apart::<Relay>(Budget::new(STRIPES_RELAYED * cluster.stripe as usize))
            .build()
    }

    pub(super) async fn on_describe(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<Describe>,
    ) -> Result<(), NoMemory> {
        // The batch has arrived in the headroom, and may stay only if it leaves as much again.
        let room = ensure_room(request.extents.footprint());
        self.state.update(|state| {
            let Some((rank, _)) = state.ranks.iter().find(|(_, known)| **known == link) else {
                return;
            };
            if room.is_err() {
                state.lists.forget(*rank);
            } else if !state.lists.describe(*rank, request.first, request.extents) {
                link.close();
            }
        });
        room
    }

    /// The request for each of the ranks that `request` names, and the link to it.
    fn split(&self, request: &Pull) -> Result<Vec<(Link, Pull)>, Stale> {
        request.length()?;
        self.state.read(|state| {
            let for_one = |ranges: &RankRanges| {
                let link = state.ranks.get(&ranges.rank).ok_or(Stale)?;
                Ok((link.clone(), Pull { attempt: request.attempt, ranks: vec![*ranges] }))
            };
            state
                .is_in(request.attempt)
                .then(|| request.ranks.iter().map(for_one).collect())
                .ok_or(Stale)?
        })
    }

    /// Each rank's bytes, and the permit for the memory that they take.
    async fn pull_from_ranks(&self, request: &Pull) -> Result<(Vec<Bytes>, Permit), NotMoved> {
        let pulls = self.split(request)?;
        let room = request.ranks.iter().map(|rank| Buffer::footprint(rank.bytes as usize)).sum();
        let permit = self.budget.reserve(room).await;
        let pull = async |(link, pull): &(Link, Pull)| -> Result<Bytes, NotMoved> {
            let (reply, bytes) = link.exchange(pull, Vec::new()).await.map_err(not_moved)?;
            reply.map(|()| bytes)
        };
        Ok((try_join_all(pulls.iter().map(pull)).await?, permit))
    }

    async fn on_pull(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<Pull>,
    ) -> Answer<Result<(), NotMoved>> {
        match self.pull_from_ranks(&request).await {
            Ok((bulk, permit)) => {
                Answer { reply: Ok(()), bulk, checksum: None, permit: Some(permit) }
            }
            Err(refusal) => Err(refusal).into(),
        }
    }
}

/// What it means for an aggregator that a request to a rank got no reply.
fn not_moved(error: LinkError) -> NotMoved {
    match error {
        LinkError::NoMemory(error) | LinkError::PeerHasNoMemory(error) => error.into(),
        _ => Stale.into(),
    }
}

#[async_trait]
impl LocalNode for Leader {
    async fn list(&self, request: List) -> Result<Listed, Stale> {
        let lists =
            self.state.read(|state| state.is_in(request.attempt).then(|| state.lists.clone()));
        let lists = lists.ok_or(Stale)?;
        if request.known == Some(lists.version()) {
            return Ok(Listed::Unchanged);
        }
        let listing = lists.list(request.range, request.limit.min(MAX_LISTED) as usize);
        Ok(Listed::Changed(lists.version(), listing))
    }

    async fn pull(&self, request: Pull) -> Result<Bytes, NotMoved> {
        let (parts, _room) = self.pull_from_ranks(&request).await?;
        if let [only] = &parts[..] {
            return Ok(only.clone());
        }
        let mut parcel = Buffer::new(parts.iter().map(Bytes::len).sum())?;
        parts.iter().fold(0, |start, part| {
            parcel[start..][..part.len()].copy_from_slice(part);
            start + part.len()
        });
        Ok(parcel.freeze())
    }

    async fn deliver(&self, Deliver(request): Deliver, mut bytes: Bytes) -> Result<(), NotMoved> {
        if request.length()? != bytes.len() {
            return Err(Stale.into());
        }
        let deliveries = self.split(&request)?.into_iter().map(|(link, pull)| {
            let bytes = bytes.split_to(pull.ranks[0].bytes as usize);
            async move { link.exchange(&Deliver(pull), vec![bytes]).await.map_err(not_moved)?.0 }
        });
        try_join_all(deliveries).await.map(drop)
    }

    async fn paint(
        &self,
        rank: Rank,
        request: PaintRank,
        bytes: Vec<Bytes>,
    ) -> Result<(), NotMoved> {
        let link = self
            .state
            .read(|state| state.ranks.get(&rank).filter(|_| state.is_in(request.attempt)).cloned());
        link.ok_or(Stale)?.exchange(&request, bytes).await.map_err(not_moved)?.0
    }

    async fn clear(&self, attempt: AttemptId, pass: Pass) -> Result<u64, Stale> {
        let links = self.state.read(|state| state.is_in(attempt).then(|| state.rank_links()));
        let clear = |link: Link| async move {
            let mut request = ClearRank { attempt, pass, from: 0 };
            let mut cleared = 0;
            while let (bytes @ 1.., next) = link.call(&request).await.unwrap_or(Err(Stale))? {
                cleared += bytes;
                request.from = next;
            }
            Ok::<u64, Stale>(cleared)
        };
        Ok(try_join_all(links.ok_or(Stale)?.into_iter().map(clear)).await?.into_iter().sum())
    }

    fn shared_buffer(&self, length: usize) -> Option<(Buffer, SlotGuard)> {
        // In a memory group a small task runs without a permit, so it must not take a slot, which
        // is much larger than the task needs.
        let is_small = length as u64 <= self.context.cluster.stripe / 2;
        if is_small && self.settings.memory_group.is_some() {
            return None;
        }
        let take_from = |arena: &Arena| {
            let buffer = arena.try_buffer(length)?;
            arena.slot_guard(&buffer).map(|slot_guard| (buffer, slot_guard))
        };
        let are_ranks_filling = !self.fillers.lock().busy.is_empty();
        take_from(&self.arenas.own).or_else(|| {
            (are_ranks_filling && self.has_spare_fillers())
                .then(|| take_from(&self.arenas.filled))?
        })
    }

    async fn copy_shared(
        &self,
        map: WindowMap,
        direction: Direction,
        slot_guard: SlotGuard,
    ) -> Result<CopyResult, Stale> {
        self.have_ranks_copy(map, direction, Some(slot_guard)).await
    }

    fn crew(&self, attempt: AttemptId) -> Result<Crew, Stale> {
        self.state.read(|state| state.is_in(attempt).then(|| state.crew())).ok_or(Stale)
    }

    fn release_idle_memory(&self) {
        sheaf_net::release_buffers();
        self.arenas.release();
    }

    async fn run_strand(&self, rank: Rank, request: &RunStrand) -> TaskResult {
        self.ask_rank(rank, request).await?
    }

    async fn strand_progress(&self, rank: Rank, id: ObjectId) -> u64 {
        self.ask_rank(rank, &StrandProgress(id)).await.unwrap_or(0)
    }

    fn has_spare_fillers(&self) -> bool {
        const USUAL_WINDOWS: usize = 9;
        // With other nodes, the leader needs that memory for their parcels and slots.
        let is_alone = self.state.read(|state| state.ranks.len() == self.settings.size as usize);
        is_alone && self.fillers.lock().ranks.len() > USUAL_WINDOWS
    }

    fn has_idle_filler(&self) -> bool {
        self.fillers.lock().idle().is_some()
    }

    async fn fill_shared(
        &self,
        request: FillWindow,
        slot_guard: SlotGuard,
    ) -> Result<Option<u64>, Stale> {
        self.have_rank_fill(request, slot_guard).await
    }

    async fn wait_for_memory(&self) -> Box<dyn Send + Sync> {
        let Some(name) = self.settings.memory_group else { return Box::new(()) };
        let (host, timeout) =
            (self.context.host.clone(), timeouts::memory_holder_answer(&self.context.cluster));
        let permits = TransferPermits::new(host, name, timeout);
        Box::new((
            ReleaseSlots(self.arenas.clone()),
            permits.take_or_spare(PermitHolder::Alone).await,
        ))
    }

    async fn ping_ranks(&self) -> Result<(), Stale> {
        ping_all(self.state.read(LeaderState::rank_links)).await
    }
}
