//! Giving work to the ranks that are waiting in a call, each of which may have a core to itself.

use std::sync::Arc;

use sheaf_core::Rank;
use sheaf_core::message::Request;
use sheaf_core::message::job::Stale;
use sheaf_core::message::rank::OfferCores;
use sheaf_core::strands::Crew;
use sheaf_net::Incoming;

use super::state::{Leader, LeaderState};

impl LeaderState {
    pub fn crew(&self) -> Crew {
        Crew { lists: self.lists.clone(), offers: self.offers.clone() }
    }
}

impl Leader {
    pub(super) async fn on_offer_cores(self: Arc<Self>, offer: Incoming<OfferCores>) {
        let own_cores = self.own_cores;
        self.state.update(|state| {
            let Some((&rank, _)) = state.ranks.iter().find(|(_, link)| **link == offer.link) else {
                return;
            };
            match offer.request.0 {
                Some(cores) => state.offers.insert(rank, cores),
                None => state.offers.remove(&rank),
            };
            self.context.host.borrow_cores(own_cores, state.offers.values().copied().collect());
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
}
