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
use sheaf_core::memory::most_in_packet;
use sheaf_core::message::Request;
use sheaf_core::message::job::Stale;
use sheaf_core::message::share::{
    CopyResult, CopyShared, Direction, GivePacket, NotMoved, RankPlaces, Share, TakePacket,
};
use sheaf_core::window::Parcel;
use sheaf_core::{AttemptId, Rank};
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
            let mut packed = self.memory.packets.buffer(packet.bytes).await?;
            packet.gather(&bytes, &mut packed);
            let ranges = packet.ranks[0];
            let link = self.link_to(ranges.rank, share.attempt)?;
            let request = GivePacket(TakePacket { attempt: share.attempt, ranges });
            link.exchange(&request, vec![packed.freeze()]).await.map_err(not_moved)?.0
        };
        try_join_all(self.packets(share).into_iter().map(give)).await.map(drop)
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
            let link = self.link_to(rank_places.ranges.rank, attempt)?;
            Ok((link, CopyShared { attempt, direction, slot, rank_places: rank_places.clone() }))
        };
        let requests = share.ranks.iter().map(request_for).collect::<Result<_, Stale>>()?;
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
