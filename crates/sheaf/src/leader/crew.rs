//! Giving work to the ranks that are waiting in a call, each of which may have a core to itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use sheaf_core::Rank;
use sheaf_core::message::Request;
use sheaf_core::message::job::Stale;
use sheaf_core::message::rank::{FillWindow, OfferCores};
use sheaf_core::strands::{Crew, fillers};
use sheaf_net::{Incoming, Link, SlotGuard};

use super::state::{Leader, LeaderState};

impl LeaderState {
    pub fn crew(&self) -> Crew {
        Crew { lists: self.lists.clone(), offers: self.offers.clone() }
    }
}

/// The ranks that read windows into shared memory.
#[derive(Default)]
pub struct Fillers {
    pub ranks: Vec<Rank>,
    pub busy: BTreeSet<Rank>,
}

impl Fillers {
    pub fn idle(&self) -> Option<Rank> {
        self.ranks.iter().copied().find(|rank| !self.busy.contains(rank))
    }

    fn engage(&mut self) -> Option<Rank> {
        self.idle().filter(|rank| self.busy.insert(*rank))
    }
}

impl Leader {
    pub(super) async fn on_offer_cores(self: Arc<Self>, offer: Incoming<OfferCores>) {
        let own_cores = self.context.host.cores();
        // On servers, each filler would need links to them all, and memory in which to rebuild stripes.
        let may_fill = !self.context.cluster.traits.has_machines && self.settings.shared_windows;
        self.state.update(|state| {
            let Some((&rank, _)) = state.ranks.iter().find(|(_, link)| **link == offer.link) else {
                return;
            };
            match offer.request.0 {
                Some(cores) => state.offers.insert(rank, cores),
                None => state.offers.remove(&rank),
            };
            if own_cores.count == 1 {
                let others = state.offers.values().filter(|cores| **cores != own_cores);
                self.context.host.borrow_cores(others.map(|cores| cores.first).collect());
            }
            if may_fill {
                self.fillers.lock().ranks = fillers(&state.offers, own_cores);
            }
        });
    }

    pub(super) async fn ask_rank<R: Request>(
        &self,
        rank: Rank,
        request: &R,
    ) -> Result<R::Reply, Stale> {
        self.link_to(rank)?.call(request).await.map_err(|_| Stale)
    }

    fn link_to(&self, rank: Rank) -> Result<Link, Stale> {
        self.state.read(|state| state.ranks.get(&rank).cloned()).ok_or(Stale)
    }

    /// Has an idle rank fill a slot. As with a [copy](super::windows), the request is never withdrawn.
    pub(super) async fn have_rank_fill(
        &self,
        request: FillWindow,
        slot_guard: SlotGuard,
    ) -> Result<Option<u64>, Stale> {
        let Some(rank) = self.fillers.lock().engage() else { return Ok(None) };
        let link = self.link_to(rank)?;
        let fillers = self.fillers.clone();
        let arenas = self.arenas.clone();
        let (sender, outcome) = oneshot::channel();
        let fill = async move {
            let answer = link.call(&request).await;
            if answer.is_err() {
                arenas.close();
            }
            drop(slot_guard);
            fillers.lock().busy.remove(&rank);
            // The leader reads for itself what the rank could not, and so finds out whose fault that was.
            sender.send(answer.map(Result::ok).map_err(|_| Stale)).ok();
        };
        self.context.host.spawn(fill.boxed());
        outcome.await.unwrap_or(Err(Stale))
    }
}
