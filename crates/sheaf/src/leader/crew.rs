//! Giving work to the ranks that are waiting in a call, each of which may have a core to itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_aggregator::Filled;
use sheaf_core::message::Request;
use sheaf_core::message::job::Stale;
use sheaf_core::message::rank::{FillWindow, OfferCores, StoredAt};
use sheaf_core::strands::{Crew, fillers};
use sheaf_core::{AttemptId, Rank};
use sheaf_net::{Buffer, Incoming};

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
    busy: BTreeSet<Rank>,
}

impl Fillers {
    pub fn idle(&self) -> Option<Rank> {
        self.ranks.iter().copied().find(|rank| !self.busy.contains(rank))
    }
}

/// Keeps a rank from other windows until this is dropped.
struct Engaged {
    rank: Rank,
    fillers: Arc<Mutex<Fillers>>,
}

impl Drop for Engaged {
    fn drop(&mut self) {
        self.fillers.lock().busy.remove(&self.rank);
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
        let link = self.state.read(|state| state.ranks.get(&rank).cloned()).ok_or(Stale)?;
        link.call(request).await.map_err(|_| Stale)
    }

    fn engage(&self) -> Option<Engaged> {
        let mut fillers = self.fillers.lock();
        let rank = fillers.idle()?;
        fillers.busy.insert(rank);
        Some(Engaged { rank, fillers: self.fillers.clone() })
    }

    /// Has an idle rank read a window into `buffer`, if that lies in a slot.
    pub(super) async fn have_rank_fill(
        &self,
        attempt: AttemptId,
        stored: StoredAt,
        buffer: Buffer,
    ) -> Result<Filled, Stale> {
        let (Some(slot), Some(engaged)) = (self.memory.arena.name_of(&buffer), self.engage())
        else {
            return Ok(Filled { buffer, fetched: None });
        };
        let request = (self.link_to(engaged.rank, attempt)?, FillWindow { attempt, slot, stored });
        let ((buffer, _engaged), mut replies) = self.lend((buffer, engaged), vec![request]).await?;
        // The leader reads for itself what the rank could not, and so finds out whose fault that was.
        Ok(Filled { buffer, fetched: replies.pop().and_then(Result::ok) })
    }
}
