//! Windows in shared memory, which the node's ranks fill or drain themselves.
//!
//! A rank may be paused at any point of a copy, and cannot be told to stop. So a request to a rank
//! is never withdrawn, and its slot is not reused until it has been answered. If the link to the
//! rank closes instead, the rank may still be alive, and no slot is ever used again.

use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use sheaf_core::Cluster;
use sheaf_core::message::job::{
    CopyResult, CopyShared, DeliverWindow, Direction, PullWindow, RankPlaces, Stale, WindowMap,
};
use sheaf_net::{Answer, Arena, Host, Incoming, InjectedBug, Link, SlotGuard};

use super::Leader;
use crate::Settings;

/// Stripes' worth of windows for the aggregator in this process, which its own budget also bounds.
const OWN_ROOM: u64 = 80;
/// The same, for an aggregator of [`sheaf_aggregator::Size::Small`].
const SMALL_OWN_ROOM: u64 = 24;
/// Windows on their way to or from other aggregators. Two are too few to keep one of them busy.
const GUEST_WINDOWS: u64 = 4;

/// Other aggregators wait for slots, and this node's own may be waiting for their nodes. So the two
/// have different slots.
pub struct Arenas {
    pub own: Arena,
    pub guests: Arena,
}

impl Arenas {
    pub fn new(host: &Host, cluster: &Cluster, settings: &Settings) -> Self {
        let size = cluster.group_bytes();
        let arena = |room| Arena::new(host, (room * cluster.stripe / size) as usize, size as usize);
        let own = if settings.memory_group.is_some() { SMALL_OWN_ROOM } else { OWN_ROOM };
        let arenas =
            Self { own: arena(own), guests: arena(GUEST_WINDOWS * cluster.width() as u64) };
        if settings.memory_group.is_some() {
            // Several leaders then share the node's 128 MB, which leaves no room for these.
            arenas.guests.close();
        }
        if !settings.shared_windows {
            arenas.close();
        }
        arenas
    }

    /// Gives the memory of idle slots back to the kernel.
    pub fn release(&self) {
        self.own.release();
        self.guests.release();
    }

    fn close(&self) {
        self.own.close();
        self.guests.close();
    }
}

/// Releases the idle slots when it is dropped.
pub struct ReleaseSlots(pub Arc<Arenas>);

impl Drop for ReleaseSlots {
    fn drop(&mut self) {
        self.0.release();
    }
}

impl Leader {
    pub(super) async fn pull_window(
        self: Arc<Self>,
        Incoming { request: PullWindow(map), .. }: Incoming<PullWindow>,
    ) -> Answer<Result<CopyResult, Stale>> {
        let Some(window) = self.arenas.guests.buffer(map.length as usize).await else {
            return Ok(CopyResult::Unavailable).into();
        };
        let slot_guard = self.arenas.guests.slot_guard(&window);
        match self.have_ranks_copy(map, Direction::ToWindow, slot_guard).await {
            Ok(CopyResult::Copied) => Answer::with_bulk(Ok(CopyResult::Copied), window.freeze()),
            other => other.into(),
        }
    }

    /// The link has received the window into a slot, if it could.
    pub(super) async fn deliver_window(
        self: Arc<Self>,
        Incoming { request: DeliverWindow(map), bulk, .. }: Incoming<DeliverWindow>,
    ) -> Result<CopyResult, Stale> {
        if map.length as usize != bulk.len() {
            return Err(Stale);
        }
        let slot_guard = self.arenas.guests.slot_guard(&bulk);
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
        let requests = self.address(map, direction, &slot_guard)?;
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
    fn address(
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
