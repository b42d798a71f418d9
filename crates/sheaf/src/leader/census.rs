//! What the coordinator asks of the whole tree: mainly the census of how much of each cell the
//! nodes hold, and also pings and the renewal of its lease.
//!
//! The cells go down the tree and the counts come up, merged at each leader. So no process handles
//! more than its children's counts, and a node whose lists and cells are unchanged counts nothing.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use parking_lot::Mutex;
use sheaf_coordinator::{JobTree, Proxy};
use sheaf_core::message::Renew;
use sheaf_core::message::job::{PingRanks, Stale, TakeCensus};
use sheaf_core::message::rank::TakeFingerprint;
use sheaf_core::plan::Census;
use sheaf_core::strands::StrandTotals;
use sheaf_core::{AttemptId, ByteRange, NodeId, RunId};
use sheaf_net::{Incoming, JoinHandle, Link};

use super::neighbour::{Neighbour, or_wait_forever};
use super::state::{Leader, LeaderState, NodeCensus};

impl JobTree for Leader {
    fn census(&self, request: TakeCensus) -> BoxFuture<'_, Census> {
        self.count(request).then(or_wait_forever).boxed()
    }

    fn ping(&self) -> BoxFuture<'_, ()> {
        self.ping_children().then(or_wait_forever).boxed()
    }

    fn has_memory_to_scatter(&self) -> bool {
        !self.memory.plan.is_shared
    }

    fn renewers(&self, id: AttemptId) -> Vec<Proxy<'_>> {
        let ask = |leader: Neighbour| async move { leader.call(&Renew(id)).await.unwrap_or(false) };
        self.state
            .read(LeaderState::leaders_below)
            .into_iter()
            .map(|one| ask(one).boxed())
            .collect()
    }
}

impl Leader {
    pub(super) async fn on_renew(self: Arc<Self>, asked: Incoming<Renew>) -> bool {
        self.context.renew_for_another(asked.request.0).await
    }

    pub(super) async fn on_ping_ranks(
        self: Arc<Self>,
        _: Incoming<PingRanks>,
    ) -> Result<(), Stale> {
        self.ping_children().await
    }

    async fn ping_children(&self) -> Result<(), Stale> {
        let (ranks, leaders) = self.state.read(|state| (state.rank_links(), state.leaders_below()));
        let ping = async |leader: &Neighbour| leader.call(&PingRanks).await.unwrap_or(Err(Stale));
        tokio::try_join!(biased; ping_all(ranks), try_join_all(leaders.iter().map(ping))).map(drop)
    }

    pub(super) async fn on_take_census(
        self: Arc<Self>,
        incoming: Incoming<TakeCensus>,
    ) -> Result<Census, Stale> {
        self.count(incoming.request).await
    }

    /// The census of this node and of all below it.
    async fn count(&self, request: TakeCensus) -> Result<Census, Stale> {
        let (position, below) =
            self.state.read(|state| (state.position.clone(), state.leaders_below()));
        let (run, node) = position.and_then(Result::ok).ok_or(Stale)?;
        let (request, total) = (Arc::new(request), Mutex::new(Census::default()));
        let ask = async |leader: &Neighbour| {
            let census = leader.call(&*request).await.unwrap_or(Err(Stale))?;
            total.lock().merge(census);
            Ok(())
        };
        // Which ranks are waiting may change although their lists do not, so this is never kept.
        let crew = self.state.read(LeaderState::crew);
        self.context.host.spread_over(&crew.cores_to_lend(&self.context.cluster));
        let own = self.count_own(run, node, request.clone());
        try_join_all(below.iter().map(ask)).await?;
        let (own, mut total) = (own.await, total.into_inner());
        total.merge(own.census.clone());
        if let Some(holding) = total.holdings.get_mut(&node) {
            holding.strands =
                StrandTotals::of(&crew.to_save(&self.context.cluster, ByteRange::ALL));
        }
        self.state.update(|state| {
            state.censuses.retain(|old| old.version == own.version && old.request != own.request);
            state.censuses.truncate(1);
            state.censuses.insert(0, own);
        });
        Ok(total)
    }

    /// Starts to count this node's pieces, unless they and the cells have lately been counted.
    fn count_own(
        &self,
        run: RunId,
        node: NodeId,
        request: Arc<TakeCensus>,
    ) -> JoinHandle<Arc<NodeCensus>> {
        let (lists, known, links, attempt) = self.state.read(|state| {
            let attempt = AttemptId { run, call: state.protocol.call() };
            (state.lists.clone(), state.censuses.clone(), state.ranks.clone(), attempt)
        });
        let stripe = self.context.cluster.stripe;
        self.context.host.task(async move {
            // The census itself takes the fingerprint of a rank that gives none.
            let ask = async |rank| {
                let taken = links.get(&rank)?.call(&TakeFingerprint(attempt, request.key)).await;
                taken.ok()?.map(|fingerprint| lists.note_fingerprint(rank, fingerprint))
            };
            join_all(lists.unfingerprinted().into_iter().map(ask)).await;
            let version = lists.version();
            match known.into_iter().find(|old| old.version == version && old.request == request) {
                Some(known) => known,
                None => Arc::new(NodeCensus {
                    version,
                    census: lists.census(node, &request.cells, stripe, request.key),
                    request,
                }),
            }
        })
    }
}

/// Waits until the ranks at all these `links` have answered.
pub(super) async fn ping_all(links: Vec<Link>) -> Result<(), Stale> {
    let ping = async |link: &Link| link.call(&PingRanks).await.unwrap_or(Err(Stale));
    try_join_all(links.iter().map(ping)).await.map(drop)
}
