//! The leader's side of the two ways that are on trial. Each gives `None` if it cannot be used.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use sheaf_core::Rank;
use sheaf_core::message::job::{Expose, Offer, Pull, Stale};
use sheaf_net::{Incoming, Link};

use super::Leader;
use crate::trial::{reach::Reach, tray::Tray};

impl Leader {
    fn rank_at(&self, link: &Link) -> Option<Rank> {
        self.state.read(|state| Some(*state.ranks.iter().find(|(_, known)| *known == link)?.0))
    }

    pub(super) async fn offer(self: Arc<Self>, Incoming { request, link, .. }: Incoming<Offer>) {
        let tray = self.rank_at(&link).zip(Tray::open(request).map(Arc::new));
        self.state.update(|state| state.trays.extend(tray));
    }

    pub(super) async fn expose(self: Arc<Self>, Incoming { request, link, .. }: Incoming<Expose>) {
        let Some(rank) = self.rank_at(&link) else { return };
        let reach = Reach::new(request, self.state.update(|state| state.reaches.remove(&rank)));
        self.state.update(|state| state.reaches.extend(reach.map(|reach| (rank, Arc::new(reach)))));
    }

    fn each<'a, T>(
        map: &BTreeMap<Rank, Arc<T>>,
        pulls: impl Iterator<Item = &'a Pull>,
    ) -> Option<Vec<Arc<T>>> {
        pulls.flat_map(|pull| &pull.shares).map(|share| map.get(&share.rank).cloned()).collect()
    }

    pub(super) async fn through_trays(
        &self,
        pulls: &[(Link, Pull)],
        mut deliver: Option<Bytes>,
    ) -> Option<Result<Vec<Bytes>, Stale>> {
        let trays = self
            .state
            .read(|state| Self::each(&state.trays, pulls.iter().map(|(_, pull)| pull)))?;
        let mut stagings = Vec::new();
        for (tray, (link, pull)) in trays.iter().zip(pulls) {
            let length = pull.shares[0].bytes as usize;
            let bytes = deliver.as_mut().map(|bulk| bulk.split_to(length));
            let staging = tray.place(length).await.stage(link.clone(), pull.clone(), bytes);
            let (sender, staged) = tokio::sync::oneshot::channel();
            self.context.host.spawn(Box::pin(async move { drop(sender.send(staging.await)) }));
            stagings.push(async { staged.await.map_err(|_| Stale)? });
        }
        Some(try_join_all(stagings).await)
    }

    pub(super) async fn by_reading(&self, pull: &Pull) -> Option<Result<Bytes, Stale>> {
        let reaches = self.state.read(|state| Self::each(&state.reaches, [pull].into_iter()))?;
        reaches.iter().all(|reach| reach.exposed.attempt == pull.attempt).then_some(())?;
        let mut parcel = self.budget.buffer(pull.length().ok()?).await;
        let mut rest = &mut parcel[..];
        let read = reaches.iter().zip(&pull.shares).try_for_each(|(reach, share)| {
            reach.read(share, rest.split_off_mut(..share.bytes as usize).ok_or(Stale)?)
        });
        Some(read.map(|()| parcel.freeze()))
    }
}
