//! A leader that passes the root's tasks on to the nodes of its [group](sheaf_core::scatter::Groups), so that
//! the root of N nodes has links to about √N.
//!
//! A deputy decides nothing, and sends each task at most once. When the root withdraws a task, so does the
//! deputy. When the root's link breaks, so does the deputy's, and the root asks the node itself for the answer.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::NodeId;
use sheaf_core::message::aggregator::{
    AggregatorError, Appoint, CheckMembersGrant, Done, GrantStatus, IntroduceMember, NotPassedOn,
    PassOn,
};
use sheaf_net::{Incoming, Router, Service};

use crate::context::Context;
use crate::pool::AggregatorPool;

/// What a leader answers if the root makes it a deputy.
pub fn deputy_service(context: &Context) -> Service {
    Router::new(Arc::new(Deputy { context: context.clone(), pool: Mutex::default() }))
        .on(Deputy::appoint)
        .on(Deputy::introduce_member)
        .on(Deputy::pass_on)
        .on(Deputy::check_grant)
        .build()
}

struct Deputy {
    context: Context,
    pool: Mutex<Option<Arc<AggregatorPool>>>,
}

impl Deputy {
    /// The members are introduced anew after this, which is when they reread the cluster file.
    async fn appoint(self: Arc<Self>, Incoming { request, .. }: Incoming<Appoint>) {
        let pool = AggregatorPool::of_deputy(&self.context, request.0);
        *self.pool.lock() = Some(Arc::new(pool));
    }

    async fn introduce_member(self: Arc<Self>, asked: Incoming<IntroduceMember>) -> bool {
        let IntroduceMember(node) = asked.request;
        let Ok(pool) = self.pool_with(node) else { return false };
        pool.introduce(node.0 as usize).await
    }

    async fn pass_on(
        self: Arc<Self>,
        Incoming { request: PassOn(node, task), link, .. }: Incoming<PassOn>,
    ) -> Result<Result<Done, AggregatorError>, NotPassedOn> {
        match self.pool_with(node)?.send_task(node.0 as usize, &task, Some(link)).await {
            Err(AggregatorError::NotSent(..)) => Err(NotPassedOn::NotSent),
            Err(AggregatorError::NotAnswered(_, why)) => Err(NotPassedOn::NotAnswered(why)),
            answer => Ok(answer),
        }
    }

    async fn check_grant(
        self: Arc<Self>,
        asked: Incoming<CheckMembersGrant>,
    ) -> Option<GrantStatus> {
        let CheckMembersGrant(node, request) = asked.request;
        self.pool_with(node).ok()?.check_grant(node.0 as usize, request).await
    }

    fn pool_with(&self, node: NodeId) -> Result<Arc<AggregatorPool>, NotPassedOn> {
        let pool = self.pool.lock().clone();
        pool.filter(|pool| (node.0 as usize) < pool.aggregators.len()).ok_or(NotPassedOn::NotSent)
    }
}
