//! Passing a [`RollCall`] down the tree, to every leader and every rank.

use std::convert::Infallible;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use sheaf_catalog::Ranks;
use sheaf_core::message::job::{RollCall, Stale};
use sheaf_core::{AttemptId, Call, timeouts};
use sheaf_net::{Incoming, Link};

use super::neighbour::{Neighbour, or_wait_forever};
use super::state::{Leader, LeaderState};

#[async_trait]
impl Ranks for Leader {
    async fn call_roll(&self, id: AttemptId, roll_call: RollCall) {
        let answered = async { or_wait_forever(self.pass_on(roll_call).await).await };
        tokio::select! {
            biased;
            () = answered => {}
            never = self.keep_open(id) => match never {},
        }
    }

    fn warned_in(&self, call: Call) -> Option<u64> {
        self.state.read(|state| state.attendance.warned_in(call))
    }
}

impl Leader {
    pub(super) async fn on_roll_call(
        self: Arc<Self>,
        asked: Incoming<RollCall>,
    ) -> Result<(), Stale> {
        self.pass_on(asked.request).await
    }

    /// Ranks that pause one after another can hold up a roll call for longer than a lease.
    async fn keep_open(&self, id: AttemptId) -> Infallible {
        let every = timeouts::lease_renewal(&self.context.cluster, self.settings.silence);
        loop {
            // The last renewal may be almost due when the roll call begins.
            self.context.host.sleep(every / 2).await;
            self.context.renew_for_another(id).await;
        }
    }

    async fn pass_on(&self, roll_call: RollCall) -> Result<(), Stale> {
        self.state.update(|state| state.attendance.answer(roll_call))?;
        let ranks = self.state.read(LeaderState::rank_links);
        let leaders = self.state.read(LeaderState::leaders_below);
        let ask_rank = async |rank: &Link| rank.call(&roll_call).await.unwrap_or(Err(Stale));
        let ask_leader =
            async |leader: &Neighbour| leader.call(&roll_call).await.unwrap_or(Err(Stale));
        let ranks_answer = try_join_all(ranks.iter().map(ask_rank));
        let leaders_answer = try_join_all(leaders.iter().map(ask_leader));
        tokio::try_join!(biased; ranks_answer, leaders_answer).map(drop)
    }
}
