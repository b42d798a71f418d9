//! The ranks' end of an aggregator's windows: taking their bytes in a save, and giving them in a load.
//!
//! The leader in this process is lent the window itself. Every other node's bytes cross a link, in
//! *parcels*. If such a node holds the whole window, that is its one parcel, and needs no copy here.
//! A leader on this machine lends its slot instead, so that a save's bytes cross no socket.

use bytes::Bytes;
use futures::future::try_join;
use sheaf_core::NodeId;
use sheaf_core::memory::{NoMemory, most_in_packet};
use sheaf_core::message::Request;
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::message::share::{
    BorrowSlot, Deliver, LentSlot, NotMoved, Pull, ReturnSlot, Share,
};
use sheaf_core::window::{Parcel, Window};
use sheaf_net::{Buffer, Bulk, Permit};

use crate::nodes::wrong_length;
use crate::pipeline::few_at_a_time;
use crate::resources::Resources;
use crate::walker::Walker;

/// The most stripes in a parcel of a load. Each parcel wakes its leader twice, and its ranks.
const STRIPES_DELIVERED: usize = 2;
/// If more of a parcel's pieces than this fit in a stripe, they cost less to copy together than to send apart.
const SHORT_PIECES_IN_STRIPE: usize = 512;

impl Walker {
    /// What the ranks of this process's node hold of `window`, if anything.
    pub fn home_share(&self, window: &Window) -> Option<Share> {
        let share = window.share_of(self.home?, self.attempt);
        (!share.ranks.is_empty()).then_some(share)
    }

    /// A buffer for `window`. The leader in this process provides it, so that its ranks may map it.
    pub fn buffer_for(&self, window: &Window, home: Option<&Share>) -> Result<Buffer, NoMemory> {
        let length = window.extents.bytes() as usize;
        match self.nodes.own_leader() {
            Some(leader) => leader.buffer(length, home),
            None => Buffer::new(length),
        }
    }

    /// Every byte of `window`: the gaps from the layers that are compacted, and the rest from the ranks.
    /// The buffer keeps its `room`, unless the caller does.
    pub async fn take(
        &self,
        window: &Window,
        room: Option<Permit>,
    ) -> Result<Buffer, AggregatorError> {
        let home_share = self.home_share(window);
        let mut buffer = self.buffer_for(window, home_share.as_ref())?;
        if let Some(room) = room {
            buffer = buffer.holding(room);
        }
        if let Some((source, share)) = self.whole_parcel(window) {
            return self.pull(source, share, buffer).await;
        }
        let transit = &self.resources.memory.transit;
        self.image.read_over(&window.gaps, &window.extents, &mut buffer, transit).await?;
        self.counter.note_progress(window.gaps.bytes());
        if let (Some(home), Some(share)) = (self.home, home_share) {
            let bytes = share.bytes();
            let node = self.holders[home];
            buffer = self.nodes.ask_local(node, |leader| leader.take(share, buffer)).await?;
            self.count(node, bytes, 0);
        }
        let pull = async |parcel: Parcel| {
            let packed = transit.buffer(parcel.bytes).await?;
            let share = Share::packed(self.attempt, &parcel.ranks);
            Ok((self.pull(parcel.source, share, packed).await?, parcel))
        };
        let place = |(packed, parcel): (Buffer, Parcel)| parcel.place(&packed, &mut buffer);
        let parcels = self.parcels(window, most_in_packet(&self.resources.cluster));
        few_at_a_time(parcels.map(pull), place).await?;
        Ok(buffer)
    }

    /// Gives the ranks their `bytes` of `window`.
    pub async fn give(
        &self,
        window: &Window,
        home_share: Option<Share>,
        bytes: Bytes,
    ) -> Result<(), AggregatorError> {
        if let Some((source, share)) = self.whole_parcel(window) {
            return self.deliver(source, share, vec![bytes]).await;
        }
        let to_home = async {
            let (Some(home), Some(share)) = (self.home, home_share) else { return Ok(()) };
            let given = share.bytes();
            let node = self.holders[home];
            self.nodes.ask_local(node, |leader| leader.give(share, bytes.clone())).await?;
            self.count(node, given, 0);
            Ok(())
        };
        let deliver = async |parcel: Parcel| {
            let parts = self.parts_of(&parcel, &bytes).await?;
            self.deliver(parcel.source, Share::packed(self.attempt, &parcel.ranks), parts).await
        };
        let parcels =
            self.parcels(window, STRIPES_DELIVERED * self.resources.cluster.stripe as usize);
        try_join(to_home, few_at_a_time(parcels.map(deliver), drop)).await.map(drop)
    }

    /// The bytes of `parcel`, in order. Long pieces are sent from where they lie in the `window`.
    async fn parts_of(&self, parcel: &Parcel, window: &Bytes) -> Result<Vec<Bytes>, NoMemory> {
        let Resources { cluster, memory, .. } = &*self.resources;
        if let Some(pieces) = parcel.long_pieces(cluster.stripe as usize / SHORT_PIECES_IN_STRIPE) {
            return Ok(pieces.into_iter().map(|piece| window.slice(piece)).collect());
        }
        let mut packed = memory.transit.buffer(parcel.bytes).await?;
        parcel.gather(window, &mut packed);
        Ok(vec![packed.freeze()])
    }

    /// The source in another process that holds all of `window`, and its share, if that can be sent.
    pub fn whole_parcel(&self, window: &Window) -> Option<(usize, Share)> {
        let source = window.sole_source().filter(|source| Some(*source) != self.home)?;
        let share = window.share_of(source, self.attempt);
        (!share.has_tiny_places(self.resources.cluster.stripe)).then_some((source, share))
    }

    /// What the other nodes hold of `window`, rank after rank, in parcels of `limit` bytes at most.
    fn parcels<'a>(
        &self,
        window: &'a Window,
        limit: usize,
    ) -> impl Iterator<Item = Parcel> + Send + use<'a> {
        window.parcels(self.home, limit, self.resources.host.random())
    }

    /// Has the node of `source` fill all of `buffer`.
    async fn pull(
        &self,
        source: usize,
        share: Share,
        mut buffer: Buffer,
    ) -> Result<Buffer, AggregatorError> {
        let node = self.holders[source];
        let mut redials = self.patience.redials();
        while let Err(error) = self.try_pull(node, &share, &mut buffer).await {
            redials.wait_or_fail(error).await?;
            if !buffer.rejoin() {
                // The broken link may still be receiving into it.
                buffer = buffer.replaced()?;
            }
        }
        self.count(node, buffer.len(), 0);
        Ok(buffer)
    }

    async fn try_pull(
        &self,
        node: NodeId,
        share: &Share,
        buffer: &mut Buffer,
    ) -> Result<(), AggregatorError> {
        // A short one costs less in the socket than a second message does.
        let is_long = buffer.len() >= most_in_packet(&self.resources.cluster) / 2;
        let may_borrow = is_long && !self.nodes.is_remote(node);
        if !(may_borrow && self.borrow(node, share, buffer).await?) {
            let ((), is_filled) = self.receive(node, Pull(share.clone()), buffer).await?;
            is_filled.then_some(()).ok_or_else(|| wrong_length(node))?;
        }
        Ok(())
    }

    /// Fills `buffer` out of a slot of `node`, if that has one. Says whether it has.
    async fn borrow(
        &self,
        node: NodeId,
        share: &Share,
        buffer: &mut Buffer,
    ) -> Result<bool, AggregatorError> {
        let (lent, _) = self.nodes.ask(node, BorrowSlot(share.clone()), Vec::new()).await?;
        let Some(LentSlot { slot, ticket }) = lent else { return Ok(false) };
        // This fails if the job is another user's, or in a container.
        let is_copied =
            slot.length as usize == buffer.len() && self.resources.host.read_shared(slot, buffer);
        let request = ReturnSlot { ticket, is_copied };
        match is_copied {
            true => Ok(self.nodes.ask(node, request, Vec::new()).await?.0),
            false => Ok(self.receive(node, request, buffer).await?.1),
        }
    }

    /// The reply to `request`, and whether its bulk has filled `buffer`.
    async fn receive<T, E: Into<NotMoved>>(
        &self,
        node: NodeId,
        request: impl Request<Reply = Result<T, E>>,
        buffer: &mut Buffer,
    ) -> Result<(T, bool), AggregatorError> {
        let length = buffer.len();
        let bulk = Bulk { reply_into: buffer.split_to(length), ..Bulk::default() };
        let (reply, received) = self.nodes.ask(node, request, bulk).await?;
        let is_filled = received.len() == length;
        drop(received);
        if buffer.rejoin() { Ok((reply, is_filled)) } else { Err(wrong_length(node)) }
    }

    async fn deliver(
        &self,
        source: usize,
        share: Share,
        parts: Vec<Bytes>,
    ) -> Result<(), AggregatorError> {
        let node = self.holders[source];
        let given = share.bytes();
        let deliver = || self.nodes.ask(node, Deliver(share.clone()), parts.clone());
        self.patience.repeat(deliver).await?;
        self.count(node, given, 0);
        Ok(())
    }
}
