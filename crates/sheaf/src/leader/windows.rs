//! Windows in shared memory, which the node's ranks fill or drain themselves.
//!
//! A rank may be paused at any point of a copy, and cannot be told to stop. So a request to a rank
//! is never withdrawn, and its slot is not reused until it has been answered. If the link to the
//! rank closes instead, the rank may still be alive, and no slot is ever used again.

use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use sheaf_core::message::job::{
    CopyResult, CopyShared, DeliverWindow, Direction, PullWindow, RankPlaces, Stale, WindowMap,
};
use sheaf_net::{Answer, Incoming, InjectedBug, Link, SlotGuard};

use super::arenas::Arenas;
use super::state::Leader;

impl Leader {
    pub(super) async fn on_pull_window(
        self: Arc<Self>,
        Incoming { request: PullWindow(map), .. }: Incoming<PullWindow>,
    ) -> Answer<Result<CopyResult, Stale>> {
        let Some(window) = self.arenas.remote.buffer(map.length as usize).await else {
            return Ok(CopyResult::Unavailable).into();
        };
        let slot_guard = self.arenas.remote.slot_guard(&window);
        match self.have_ranks_copy(map, Direction::ToWindow, slot_guard).await {
            Ok(CopyResult::Copied) => Answer::with_bulk(Ok(CopyResult::Copied), window.freeze()),
            other => other.into(),
        }
    }

    /// The link has already received the window into a slot, if one was available.
    pub(super) async fn on_deliver_window(
        self: Arc<Self>,
        Incoming { request: DeliverWindow(map), bulk, .. }: Incoming<DeliverWindow>,
    ) -> Result<CopyResult, Stale> {
        if map.length as usize != bulk.len() {
            return Err(Stale);
        }
        let slot_guard = self.arenas.remote.slot_guard(&bulk);
        self.have_ranks_copy(map, Direction::FromWindow, slot_guard).await
    }

    /// Has each rank in `map` copy its bytes to or from the window in the slot of `slot_guard`.
    pub(super) async fn have_ranks_copy(
        &self,
        map: WindowMap,
        direction: Direction,
        slot_guard: Option<SlotGuard>,
    ) -> Result<CopyResult, Stale> {
        let Some(slot_guard) = slot_guard else { return Ok(CopyResult::Unavailable) };
        let requests = self.requests_for_ranks(map, direction, &slot_guard)?;
        let (host, arenas) = (&self.context.host, self.arenas.clone());
        let slot_guard = (!host.has_bug(InjectedBug::EarlySlotReuse)).then_some(slot_guard);
        let (sender, outcome) = oneshot::channel();
        let copy = async move {
            let outcome = ask_ranks(&requests, &arenas).await;
            drop(slot_guard);
            sender.send(outcome).ok();
        };
        host.spawn(copy.boxed());
        outcome.await.unwrap_or(Err(Stale))
    }

    /// The request for each of the ranks in `map`, and the link to it.
    fn requests_for_ranks(
        &self,
        WindowMap { attempt, ranks, .. }: WindowMap,
        direction: Direction,
        slot_guard: &SlotGuard,
    ) -> Result<Vec<(Link, CopyShared)>, Stale> {
        self.state.read(|state| {
            let for_one = |rank_places: RankPlaces| {
                let link = state.ranks.get(&rank_places.ranges.rank).ok_or(Stale)?.clone();
                Ok((
                    link,
                    CopyShared { attempt, direction, memory: slot_guard.name(), rank_places },
                ))
            };
            state.is_in(attempt).then(|| ranks.into_iter().map(for_one).collect()).ok_or(Stale)?
        })
    }
}

/// Returns only when every rank has answered, or has lost its link.
async fn ask_ranks(requests: &[(Link, CopyShared)], arenas: &Arenas) -> Result<CopyResult, Stale> {
    let answers = join_all(requests.iter().map(|(link, request)| link.call(request))).await;
    let mut outcome = Ok(CopyResult::Copied);
    for answer in answers {
        if matches!(answer, Err(_) | Ok(Ok(CopyResult::Unavailable))) {
            arenas.close();
        }
        if outcome.is_ok() && answer != Ok(Ok(CopyResult::Copied)) {
            outcome = answer.unwrap_or(Err(Stale));
        }
    }
    outcome
}
