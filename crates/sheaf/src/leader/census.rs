//! Counting, over the whole tree, how much of each cell the nodes hold.
//!
//! The cells go down the tree and the counts come up, merged at each leader. So no process handles
//! more than its children's counts, and a node whose lists and cells are unchanged counts nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use sheaf_coordinator::{JobTree, Proxy};
use sheaf_core::message::Renew;
use sheaf_core::message::job::{ListVersion, PingRanks, Stale, TakeCensus};
use sheaf_core::plan::Census;
use sheaf_core::{AttemptId, ByteRange, NodeId};
use sheaf_net::{Incoming, JoinHandle};

use super::neighbour::Neighbour;
use super::{Leader, State, ping_all, unless_breached};

/// This node's part of a census, and all that it depends on.
pub(super) struct Counted {
    version: ListVersion,
    survey: Arc<TakeCensus>,
    census: Census,
}

impl JobTree for Leader {
    fn census(&self, cells: Vec<ByteRange>) -> BoxFuture<'_, Census> {
        self.count(TakeCensus(cells)).then(unless_breached).boxed()
    }

    fn ping(&self) -> BoxFuture<'_, ()> {
        self.ping_children().then(unless_breached).boxed()
    }

    fn renewers(&self, id: AttemptId) -> Vec<Proxy<'_>> {
        let ask = |leader: Neighbour| async move { leader.call(&Renew(id)).await.unwrap_or(false) };
        self.state.read(State::leaders_below).into_iter().map(|one| ask(one).boxed()).collect()
    }
}

impl Leader {
    pub(super) async fn renew(self: Arc<Self>, asked: Incoming<Renew>) -> bool {
        self.context.ledger.try_renew(asked.request.0, &BTreeSet::new()).await.is_ok()
    }

    pub(super) async fn ping_subtree(self: Arc<Self>, _: Incoming<PingRanks>) -> Result<(), Stale> {
        self.ping_children().await
    }

    async fn ping_children(&self) -> Result<(), Stale> {
        let (ranks, leaders) = self
            .state
            .read(|state| (state.ranks.values().cloned().collect(), state.leaders_below()));
        let ping = async |leader: &Neighbour| leader.call(&PingRanks).await.unwrap_or(Err(Stale));
        tokio::try_join!(biased; ping_all(ranks), try_join_all(leaders.iter().map(ping))).map(drop)
    }

    pub(super) async fn survey(
        self: Arc<Self>,
        incoming: Incoming<TakeCensus>,
    ) -> Result<Census, Stale> {
        self.count(incoming.request).await
    }

    /// The census of this node and of all below it.
    async fn count(&self, survey: TakeCensus) -> Result<Census, Stale> {
        let (seat, below) = self.state.read(|state| (state.seat.clone(), state.leaders_below()));
        let (_, node) = seat.and_then(Result::ok).ok_or(Stale)?;
        let (survey, total) = (Arc::new(survey), Mutex::new(Census::default()));
        let ask = async |leader: &Neighbour| {
            let census = leader.call(&*survey).await.unwrap_or(Err(Stale))?;
            total.lock().merge(census);
            Ok(())
        };
        let own = self.count_own(node, survey.clone());
        try_join_all(below.iter().map(ask)).await?;
        let (own, mut total) = (own.await, total.into_inner());
        total.merge(own.census.clone());
        self.state.update(|state| state.counted = Some(own));
        Ok(total)
    }

    /// Starts to count this node's pieces, unless they and the cells are the same as last time.
    fn count_own(&self, node: NodeId, survey: Arc<TakeCensus>) -> JoinHandle<Arc<Counted>> {
        let (lists, last) = self.state.read(|state| (state.lists.clone(), state.counted.clone()));
        let stripe = self.context.cluster.stripe;
        self.context.host.task(async move {
            let version = lists.version();
            match last {
                Some(last) if last.version == version && last.survey.0 == survey.0 => last,
                _ => Arc::new(Counted {
                    version,
                    census: lists.census(node, &survey.0, stripe),
                    survey,
                }),
            }
        })
    }
}
