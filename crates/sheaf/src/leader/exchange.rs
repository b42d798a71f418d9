//! The node's side of the exchange. The leader holds its ranks' piece lists in compact form and
//! answers for all of them in one message. Bytes it only passes on, as each rank packs them.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::AttemptId;
use sheaf_core::message::job::{Deliver, Describe, List, Listed, PingRanks, Pull, Share, Stale};
use sheaf_net::{Answer, Buffer, Incoming, Link, Router, Service};

use super::{Leader, State, ping_all};

/// The most pieces that one listing has, however many are asked for.
const MAX_LISTED: u32 = 1 << 16;

impl State {
    fn is_in(&self, attempt: AttemptId) -> bool {
        matches!(self.seat, Some(Ok((run, _))) if run == attempt.run) && self.call == attempt.call
    }
}

impl Leader {
    pub(super) fn exchange_service(self: &Arc<Self>) -> Service {
        let router = Router::new(self.clone()).on(Self::list).on(Self::pull).on(Self::deliver);
        router.on(Self::ping_ranks).admitting(self.budget.clone()).build()
    }

    pub(super) async fn describe(
        self: Arc<Self>,
        Incoming { request, link, .. }: Incoming<Describe>,
    ) {
        self.state.update(|state| {
            let Some((rank, _)) = state.ranks.iter().find(|(_, known)| **known == link) else {
                return;
            };
            if !state.lists.describe(*rank, request.first, request.extents) {
                link.close();
            }
        });
    }

    async fn list(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<List>,
    ) -> Result<Listed, Stale> {
        let lists =
            self.state.read(|state| state.is_in(request.attempt).then(|| state.lists.clone()));
        let lists = lists.ok_or(Stale)?;
        if request.known == Some(lists.edition()) {
            return Ok(Listed::Unchanged);
        }
        let listing = lists.list(request.range, request.limit.min(MAX_LISTED) as usize);
        Ok(Listed::Anew(lists.edition(), listing))
    }

    async fn ping_ranks(self: Arc<Self>, _: Incoming<PingRanks>) -> Result<(), Stale> {
        ping_all(self.state.read(|state| state.ranks.values().cloned().collect())).await
    }

    /// The request for each of the ranks that `request` names, and the link to it.
    fn split(&self, request: &Pull) -> Result<Vec<(Link, Pull)>, Stale> {
        request.length()?;
        self.state.read(|state| {
            let for_one = |share: &Share| {
                let link = state.ranks.get(&share.rank).ok_or(Stale)?;
                Ok((link.clone(), Pull { attempt: request.attempt, shares: vec![*share] }))
            };
            state
                .is_in(request.attempt)
                .then(|| request.shares.iter().map(for_one).collect())
                .ok_or(Stale)?
        })
    }

    async fn pull(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<Pull>,
    ) -> Answer<Result<(), Stale>> {
        let pulled = async {
            let pulls = self.split(&request)?;
            let room =
                request.shares.iter().map(|share| Buffer::footprint(share.bytes as usize)).sum();
            let permit = self.budget.reserve(room).await;
            let pull = async |(link, pull): &(Link, Pull)| -> Result<Bytes, Stale> {
                let (reply, bytes) = link.exchange(pull, Vec::new()).await.map_err(|_| Stale)?;
                reply.map(|()| bytes)
            };
            Ok((try_join_all(pulls.iter().map(pull)).await?, permit))
        };
        match pulled.await {
            Ok((bulk, permit)) => Answer { reply: Ok(()), bulk, permit: Some(permit) },
            Err(stale) => Err(stale).into(),
        }
    }

    async fn deliver(
        self: Arc<Self>,
        Incoming { request, mut bulk, .. }: Incoming<Deliver>,
    ) -> Result<(), Stale> {
        if request.0.length()? != bulk.len() {
            return Err(Stale);
        }
        let deliveries = self.split(&request.0)?.into_iter().map(|(link, pull)| {
            let bytes = bulk.split_to(pull.shares[0].bytes as usize);
            async move { link.exchange(&Deliver(pull), vec![bytes]).await.map_err(|_| Stale)?.0 }
        });
        try_join_all(deliveries).await.map(drop)
    }
}
