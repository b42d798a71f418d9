//! Carrying out each [`Poll`](sheaf_core::tree::Poll), beside whatever call is in progress.

use std::convert::Infallible;
use std::sync::Arc;

use sheaf_coordinator::Context;
use sheaf_core::message::job::{Ballot, Vote};
use sheaf_core::timeouts;
use sheaf_core::tree::{ChildId, LeaderEvent, describe_late};
use sheaf_net::{Incoming, Link};

use super::neighbour::NeighbourLost;
use super::state::Leader;

impl Leader {
    pub(super) async fn on_vote(self: Arc<Self>, incoming: Incoming<Vote>) -> Ballot {
        let Incoming { request: vote, link, .. } = incoming;
        let number = vote.poll;
        let Some(child) = self.state.read(|state| state.child_at(&link)) else {
            return Ballot::Failed(format!("node {} has given this one up", self.node.name));
        };
        self.poll.update(|poll| poll.count(child, vote));
        self.poll_results.wait_for(|results| results.of(number)).await
    }

    pub(super) async fn follow_polls(&self) -> Infallible {
        loop {
            let number = self.poll.wait_for(|poll| poll.begun()).await;
            let result = tokio::select! {
                biased;
                result = self.find_result(number) => result,
                why = self.wait_until_late() => Ballot::Failed(why),
            };
            if self.state.read(|state| state.is_in_slow_poll) {
                self.state.update(|state| state.is_in_slow_poll = false);
            }
            self.poll.update(|poll| poll.close());
            self.poll_results.update(|results| results.record(number, result.clone()));
            if let Ballot::Failed(why) = &result {
                // Ranks may now be out of step, so no call may follow either.
                self.report(LeaderEvent::CannotContinue(why.clone()));
                self.vote_at_parent(number, result).await;
                return std::future::pending().await;
            }
        }
    }

    async fn find_result(&self, number: u64) -> Ballot {
        let children = self.state.read(|state| state.protocol.child_names().len());
        let tally = tokio::select! {
            biased;
            tally = self.poll.wait_for(|poll| poll.tally(children)) => tally,
            why = self.state.wait_for(|state| state.protocol.why_doomed()) => Ballot::Failed(why),
        };
        match tally {
            // The parent may be out of reach, and the children need not wait for it.
            Ballot::Failed(_) => tally,
            _ => self.vote_at_parent(number, tally).await,
        }
    }

    /// Gives the result. At the root, that is the `ballot`.
    async fn vote_at_parent(&self, poll: u64, ballot: Ballot) -> Ballot {
        let Some(parent) = self.state.read(|state| state.parent.clone()) else { return ballot };
        parent.call(&Vote { poll, ballot }).await.unwrap_or_else(|NeighbourLost(why)| {
            Ballot::Failed(format!("node {} lost the leader above it: {why}", self.node.name))
        })
    }

    /// Gives the reason, if the poll takes too long. Meanwhile silent ranks and neighbours are noticed.
    async fn wait_until_late(&self) -> String {
        let Context { host, cluster, .. } = &self.context;
        let lateness = self.settings.lateness;
        host.sleep(timeouts::QUICK_POLL).await;
        self.state.update(|state| state.is_in_slow_poll = true);
        let _pinging: Vec<_> =
            self.state.read(|state| state.ranks.values().map(Link::keep_alive).collect());
        host.sleep(lateness).await;
        if !self.yet_to_vote().iter().any(|name| name.starts_with("rank")) {
            // The late rank's own leader can name it.
            host.sleep(timeouts::late_leader_delay(cluster)).await;
        }
        let late = describe_late(&self.yet_to_vote(), lateness);
        let late =
            late.unwrap_or_else(|| format!("another node did not arrive within {lateness:?}"));
        format!("{late}, in should_stop")
    }

    fn yet_to_vote(&self) -> Vec<String> {
        let names: Vec<_> =
            self.state.read(|state| state.protocol.child_names().map(str::to_owned).collect());
        let is_late = |index: usize| !self.poll.read(|poll| poll.has_voted(ChildId(index)));
        names.into_iter().enumerate().filter(|(index, _)| is_late(*index)).map(|it| it.1).collect()
    }
}
