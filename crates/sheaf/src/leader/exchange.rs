//! The node's side of the exchange. The leader holds its ranks' piece lists in compact form and
//! answers for all of them in one message. It does not hold their bytes: each rank copies its own
//! [when it is asked](super::shares).
//!
//! The leader also hosts an aggregator, which is idle unless the cluster file lists none.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use sheaf_aggregator::{Coat, LocalNode};
use sheaf_coordinator::Context;
use sheaf_core::codec::decode;
use sheaf_core::extents::Packed;
use sheaf_core::listing::NodeLists;
use sheaf_core::memory::NoMemory;
use sheaf_core::message::aggregator::TaskResult;
use sheaf_core::message::job::{Describe, List, Listed, PingRanks, Stale};
use sheaf_core::message::post::{ClearRank, Clearing, HandOver, Relay};
use sheaf_core::message::rank::{RunStrand, StrandBytes, StrandProgress};
use sheaf_core::message::share::{
    BorrowSlot, Deliver, LentSlot, NotMoved, Pull, ReturnSlot, Share,
};
use sheaf_core::strands::Crew;
use sheaf_core::{AttemptId, ObjectId, Rank, timeouts};
use sheaf_net::{Answer, Budget, Buffer, Incoming, Link, Router, Service, ensure_room};

use super::census::ping_all;
use super::painter::not_moved;
use super::state::{Leader, LeaderState};
use crate::permits::{PermitHolder, TransferPermits};

/// The most pieces that one listing has, however many are asked for.
const MAX_LISTED: u32 = 1 << 16;
/// After a batch of so many bytes, the next ones are checked on the cores of all ranks.
const LONG_BATCH: usize = 32 << 10;

impl Leader {
    pub(super) fn exchange_service(self: &Arc<Self>) -> Service {
        let Context { host, cluster, .. } = &self.context;
        let plan = self.memory.plan;
        let aggregator = sheaf_aggregator::in_leader(
            host,
            cluster.clone(),
            self.node.clone(),
            self.clone(),
            plan,
            self.memory.parcels.clone(),
        );
        Router::new(self.clone())
            .on(async |leader, asked: Incoming<List>| leader.list(asked.request).await)
            .on(Self::on_pull)
            .on(Self::on_borrow_slot)
            .on(Self::on_return_slot)
            .on(async |leader, asked: Incoming<Deliver>| {
                leader.give_share(&asked.request.0, asked.bulk).await
            })
            .on(async |leader, _: Incoming<PingRanks>| leader.ping_ranks().await)
            .sharing::<Deliver>(self.memory.arena.clone())
            .sharing::<HandOver>(self.memory.arena.clone())
            .including(&aggregator)
            .including(&sheaf_coordinator::deputy_service(&self.context))
            .admitting(self.memory.parcels.clone())
            .admitting_apart::<Relay>(Budget::new(plan.relayed))
            .build()
    }

    pub(super) async fn on_describe(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<Describe>,
    ) -> Result<(), NoMemory> {
        if request.extents.len() >= LONG_BATCH {
            self.context.host.spread_over_borrowed();
        }
        let Ok(batch) = decode::<Packed>(&request.extents) else {
            link.close();
            return Ok(());
        };
        // The batch has arrived in the headroom, and may stay only if it leaves as much again.
        let room = ensure_room(batch.footprint());
        self.state.update(|state| {
            let Some((rank, _)) = state.ranks.iter().find(|(_, known)| **known == link) else {
                return;
            };
            if room.is_err() {
                state.lists.forget(*rank);
            } else if !state.lists.describe(*rank, request.first, batch) {
                link.close();
            }
        });
        room
    }

    async fn on_pull(self: Arc<Self>, asked: Incoming<Pull>) -> Answer<Result<(), NotMoved>> {
        let share = &asked.request.0;
        match self.parcel_for(share).and_then(|parcel| self.take_share(share, parcel)).await {
            Ok(parcel) => Answer::with_bulk(Ok(()), parcel.freeze()),
            Err(refusal) => Err(refusal).into(),
        }
    }

    async fn on_borrow_slot(
        self: Arc<Self>,
        asked: Incoming<BorrowSlot>,
    ) -> Result<Option<LentSlot>, NotMoved> {
        let share = &asked.request.0;
        let parcel = self.parcel_for(share).await?;
        let Some(slot) = self.memory.arena.name_of(&parcel) else { return Ok(None) };
        let parcel = self.take_share(share, parcel).await?;
        Ok(Some(LentSlot { slot, ticket: self.memory.lend(&self.context.host, parcel) }))
    }

    async fn on_return_slot(
        self: Arc<Self>,
        asked: Incoming<ReturnSlot>,
    ) -> Answer<Result<bool, Stale>> {
        let ReturnSlot { ticket, is_copied } = asked.request;
        match self.memory.take_back(ticket) {
            Some(parcel) if !is_copied => Answer::with_bulk(Ok(true), parcel.freeze()),
            parcel => Ok(parcel.is_some()).into(),
        }
    }

    /// A buffer that the ranks fill completely with their `share`.
    async fn parcel_for(&self, share: &Share) -> Result<Buffer, NotMoved> {
        let length = share.length as usize;
        // Any other byte of the buffer would be what its last user left there.
        if share.bytes() != length {
            return Err(Stale.into());
        }
        let room = self.memory.parcels.reserve(Buffer::footprint(length)).await;
        Ok(self.buffer(length, Some(share))?.holding(room))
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

    fn buffer(&self, length: usize, share: Option<&Share>) -> Result<Buffer, NoMemory> {
        let in_slot = share.filter(|share| !share.has_tiny_places(self.context.cluster.stripe));
        self.memory.arena.buffer(length, in_slot.map_or(0, Share::bytes))
    }

    async fn take(&self, share: Share, buffer: Buffer) -> Result<Buffer, NotMoved> {
        self.take_share(&share, buffer).await
    }

    async fn give(&self, share: Share, bytes: Bytes) -> Result<(), NotMoved> {
        self.give_share(&share, bytes).await
    }

    async fn deal(
        &self,
        attempt: AttemptId,
        lists: &NodeLists,
        start: u64,
        sheet: Bytes,
    ) -> Result<(), NotMoved> {
        self.deal_sheet(attempt, lists, start, sheet).await
    }

    fn slot(&self, length: usize, shared: usize) -> Result<Buffer, NoMemory> {
        self.memory.arena.buffer(length, shared)
    }

    async fn paint(&self, attempt: AttemptId, coats: Vec<Coat>) -> Result<(), NotMoved> {
        let links = || self.state.read(|state| state.is_in(attempt).then(|| state.ranks.clone()));
        self.memory.painter.paint(attempt, coats, links).await
    }

    async fn clear(&self, attempt: AttemptId, clearing: Arc<Clearing>) -> Result<u64, NotMoved> {
        let links = self.state.read(|state| state.is_in(attempt).then(|| state.rank_links()));
        let clearing = &clearing;
        let clear = |link: Link| async move {
            let mut request = ClearRank { attempt, clearing: clearing.clone(), from: 0 };
            let mut cleared = 0;
            while let (bytes @ 1.., next) = link.call(&request).await.map_err(not_moved)?? {
                cleared += bytes;
                request.from = next;
            }
            Ok::<u64, NotMoved>(cleared)
        };
        Ok(try_join_all(links.ok_or(Stale)?.into_iter().map(clear)).await?.into_iter().sum())
    }

    fn crew(&self, attempt: AttemptId) -> Result<Crew, Stale> {
        self.state.read(|state| state.is_in(attempt).then(|| state.crew())).ok_or(Stale)
    }

    fn release_idle_memory(&self) {
        self.memory.release();
    }

    async fn run_strand(&self, rank: Rank, request: &RunStrand) -> TaskResult {
        self.ask_rank(rank, request).await?
    }

    async fn strand_progress(&self, rank: Rank, id: ObjectId) -> StrandBytes {
        self.ask_rank(rank, &StrandProgress(id)).await.unwrap_or_default()
    }

    async fn wait_for_memory(&self) -> Box<dyn Send + Sync> {
        let Some(name) = self.settings.memory_group else { return Box::new(()) };
        let (host, timeout) =
            (self.context.host.clone(), timeouts::memory_holder_answer(&self.context.cluster));
        let permits = TransferPermits::new(host, name, timeout);
        Box::new(permits.take_or_spare(PermitHolder::Alone).await)
    }

    async fn ping_ranks(&self) -> Result<(), Stale> {
        ping_all(self.state.read(LeaderState::rank_links)).await
    }
}
