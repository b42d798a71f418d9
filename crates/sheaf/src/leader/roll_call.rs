//! Passing a [`RollCall`] down the tree, to every leader and every rank.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use sheaf_catalog::Ranks;
use sheaf_core::Call;
use sheaf_core::message::job::{RollCall, Stale};
use sheaf_net::{Incoming, Link};

use super::neighbour::{Neighbour, or_wait_forever};
use super::state::{Leader, LeaderState};

#[async_trait]
impl Ranks for Leader {
    async fn call_roll(&self, roll_call: RollCall) {
        or_wait_forever(self.pass_on(roll_call).await).await;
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
