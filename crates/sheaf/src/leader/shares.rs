//! Moving a node's [`Share`] of a buffer to or from its ranks, for any aggregator.
//!
//! If the buffer lies in a slot, each rank copies straight to or from its places. Otherwise the leader does
//! that, and the bytes cross the ranks' sockets in packets. This is the only place that chooses.
//!
//! A rank may be paused at any point of a copy, and cannot be told to stop. So a request that names a slot
//! is never withdrawn, and owns the buffer until it has been answered. If the link to the rank closes
//! instead, the rank may still be alive, and no slot is ever used again.

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, TryStreamExt};
use sheaf_core::listing::NodeLists;
use sheaf_core::memory::most_in_packet;
use sheaf_core::message::Request;
use sheaf_core::message::job::Stale;
use sheaf_core::message::share::{
    CopyResult, CopyShared, CopySheet, Direction, GivePacket, NotMoved, RankPlaces, RankRanges,
    Share, TakePacket,
};
use sheaf_core::window::Parcel;
use sheaf_core::{AttemptId, ByteRange, Rank, sheets};
use sheaf_net::{Buffer, InjectedBug, Link};

use super::painter::not_moved;
use super::state::Leader;

impl Leader {
    /// Has the ranks' bytes of `share` copied to their places in `buffer`.
    pub(super) async fn take_share(
        &self,
        share: &Share,
        buffer: Buffer,
    ) -> Result<Buffer, NotMoved> {
        let (mut buffer, result) = self.copy_in_slot(share, Direction::Take, buffer).await?;
        if result == CopyResult::Copied {
            return Ok(buffer);
        }
        let take = async |packet: Parcel| -> Result<_, NotMoved> {
            let room = self.memory.packets.reserve(Buffer::footprint(packet.bytes)).await;
            let request = TakePacket { attempt: share.attempt, ranges: packet.ranks[0] };
            let link = self.link_to(request.ranges.rank, share.attempt)?;
            let (reply, bytes) = link.exchange(&request, Vec::new()).await.map_err(not_moved)?;
            reply?;
            if bytes.len() == packet.bytes { Ok((packet, bytes, room)) } else { Err(Stale.into()) }
        };
        let mut taken: FuturesUnordered<_> = self.packets(share).into_iter().map(take).collect();
        while let Some((packet, bytes, _room)) = taken.try_next().await? {
            packet.place(&bytes, &mut buffer);
        }
        Ok(buffer)
    }

    /// The reverse of [`Self::take_share`].
    pub(super) async fn give_share(&self, share: &Share, bytes: Bytes) -> Result<(), NotMoved> {
        let (bytes, result) = self.copy_in_slot(share, Direction::Give, bytes).await?;
        if result == CopyResult::Copied {
            return Ok(());
        }
        let give = async |packet: Parcel| {
            self.give_packet(share.attempt, packet.ranks[0], |to| packet.gather(&bytes, to)).await
        };
        try_join_all(self.packets(share).into_iter().map(give)).await.map(drop)
    }

    /// Gives the ranks that have these `lists` their bytes of a `sheet`, which begins at the offset `start`.
    pub(super) async fn deal_sheet(
        &self,
        attempt: AttemptId,
        lists: &NodeLists,
        start: u64,
        sheet: Bytes,
    ) -> Result<(), NotMoved> {
        let takers = sheets::takers(lists, ByteRange::at(start, sheet.len() as u64));
        if let Some(slot) = self.memory.arena.name_of(&sheet) {
            let request = |&ranges: &RankRanges| (ranges.rank, CopySheet { attempt, slot, ranges });
            let requests = takers.iter().map(request).collect();
            if let (_, CopyResult::Copied) = self.copy(attempt, sheet.clone(), requests).await? {
                return Ok(());
            }
        }
        let most = most_in_packet(&self.context.cluster);
        let sheet = &sheet[..];
        let give = |part| {
            self.give_packet(attempt, part, move |to| sheets::pack(lists, part, sheet, start, to))
        };
        let parts = takers.into_iter().flat_map(|all| sheets::packets(lists, all, most));
        try_join_all(Vec::from_iter(parts.map(give))).await.map(drop)
    }

    /// Sends a rank its `ranges`, which `pack` lays back to back once there is room for them.
    async fn give_packet(
        &self,
        attempt: AttemptId,
        ranges: RankRanges,
        pack: impl FnOnce(&mut [u8]),
    ) -> Result<(), NotMoved> {
        let mut packed = self.memory.packets.buffer(ranges.bytes as usize).await?;
        pack(&mut packed);
        let link = self.link_to(ranges.rank, attempt)?;
        let request = GivePacket(TakePacket { attempt, ranges });
        link.exchange(&request, vec![packed.freeze()]).await.map_err(not_moved)?.0
    }

    fn packets(&self, share: &Share) -> Vec<Parcel> {
        let lists = self.state.read(|state| state.lists.clone());
        Parcel::packets_of(share, &lists, most_in_packet(&self.context.cluster))
    }

    /// Has each rank copy its own bytes of `share`, if `buffer` lies in a slot and that pays.
    async fn copy_in_slot<B: AsRef<[u8]> + Send + 'static>(
        &self,
        share: &Share,
        direction: Direction,
        buffer: B,
    ) -> Result<(B, CopyResult), NotMoved> {
        if buffer.as_ref().len() != share.length as usize {
            return Err(Stale.into());
        }
        let slot = self.memory.arena.name_of(buffer.as_ref());
        let Some(slot) = slot.filter(|_| !share.has_tiny_places(self.context.cluster.stripe))
        else {
            return Ok((buffer, CopyResult::Unavailable));
        };
        let attempt = share.attempt;
        let request_for = |rank_places: &RankPlaces| {
            let copy = CopyShared { attempt, direction, slot, rank_places: rank_places.clone() };
            (rank_places.ranges.rank, copy)
        };
        self.copy(attempt, buffer, share.ranks.iter().map(request_for).collect()).await
    }

    /// Has ranks carry out `requests` that name the slot of `buffer`.
    async fn copy<B: Send + 'static, R: Request<Reply = Result<CopyResult, NotMoved>>>(
        &self,
        attempt: AttemptId,
        buffer: B,
        requests: Vec<(Rank, R)>,
    ) -> Result<(B, CopyResult), NotMoved> {
        let with_link = |(rank, request)| Ok((self.link_to(rank, attempt)?, request));
        let requests = requests.into_iter().map(with_link).collect::<Result<_, Stale>>()?;
        let (buffer, replies) = self.lend(buffer, requests).await?;
        let results = replies.into_iter().collect::<Result<Vec<_>, _>>()?;
        if results.contains(&CopyResult::Unavailable) {
            self.memory.arena.close();
            return Ok((buffer, CopyResult::Unavailable));
        }
        Ok((buffer, CopyResult::Copied))
    }

    /// Sends `requests` that name the slot of `lent`, and gives that back once all have been answered.
    pub(super) async fn lend<T: Send + 'static, R: Request>(
        &self,
        lent: T,
        requests: Vec<(Link, R)>,
    ) -> Result<(T, Vec<R::Reply>), Stale> {
        let host = &self.context.host;
        let arena = self.memory.arena.clone();
        let is_let_go = host.has_bug(InjectedBug::EarlySlotReuse);
        let (kept, let_go) = if is_let_go { (None, Some(lent)) } else { (Some(lent), None) };
        let (sender, outcome) = oneshot::channel();
        let ask = async move {
            let replies = join_all(requests.iter().map(|(link, request)| link.call(request))).await;
            match replies.into_iter().collect::<Result<Vec<_>, _>>() {
                Ok(replies) => drop(sender.send((kept, replies))),
                Err(_) => arena.close(),
            }
        };
        host.spawn(ask.boxed());
        let (kept, replies) = outcome.await.map_err(|_| Stale)?;
        Ok((kept.or(let_go).ok_or(Stale)?, replies))
    }

    /// The link to one of the node's ranks, if that is in the call of `attempt`.
    pub(super) fn link_to(&self, rank: Rank, attempt: AttemptId) -> Result<Link, Stale> {
        self.state.read(|state| {
            state.ranks.get(&rank).filter(|_| state.is_in(attempt)).cloned().ok_or(Stale)
        })
    }
}
