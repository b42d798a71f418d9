//! What the root of a job keeps from one call to the next.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use sheaf_core::fingerprint::Fingerprint;
use sheaf_core::message::job::Node;
use sheaf_core::plan::Domains;
use sheaf_core::summary::{Intent, SummaryResult};
use sheaf_core::{AttemptId, Call, Outcome};
use sheaf_net::Step;

use crate::attempt::Attempt;
use crate::call::RunningCall;
use crate::context::Context;
use crate::events;
use crate::pool::AggregatorPool;
use crate::tree::JobTree;

/// Coordinates the calls of one run.
pub struct Coordinator {
    context: Context,
    pool: AggregatorPool,
    silence: Duration,
    domains: Domains,
    /// The pieces of the last save that had no overlaps, so that a repeat need not be checked.
    checked: Option<Fingerprint>,
    /// The number of the last call for which an outcome has been proposed. Joining is call 0.
    proposed: AtomicU64,
}

impl Coordinator {
    /// The coordinator of a run on `nodes`, whose ranks may be silent for `silence`.
    pub fn new(context: Context, nodes: Vec<Node>, silence: Duration, domains: Domains) -> Self {
        let context = context.or_with_aggregators(|cluster| {
            cluster.with_aggregators_on(nodes.iter().map(|it| (&*it.name, &*it.address)))
        });
        let pool = AggregatorPool::new(&context, nodes);
        Self { context, pool, silence, domains, checked: None, proposed: AtomicU64::new(0) }
    }

    /// Whether an outcome has been proposed for `call`, which must be the latest call. If so, the
    /// catalog may have recorded that outcome, even if it has not answered.
    pub fn has_proposed(&self, call: Call) -> bool {
        self.proposed.load(SeqCst) >= call.0
    }

    /// Brings a call to an outcome that the catalog has recorded.
    pub async fn run_call(
        &mut self,
        id: AttemptId,
        summary: SummaryResult,
        tree: &dyn JobTree,
    ) -> Outcome {
        self.follow_cluster_file().await;
        let host = &self.context.host;
        self.pool.dial_all();
        let mut attempt = Attempt::new(&self.context, &self.pool, id, self.silence);
        attempt.proposed = Some(&self.proposed);
        let to_reclaim = summary.as_ref().ok().and_then(|summary| match &summary.intent {
            Intent::Save { file, .. } => Some(file.clone()),
            // A restart is the first chance to clear up after the run that crashed.
            Intent::Load { file, .. } => Some(file.clone()).filter(|_| id.call == Call(1)),
        });
        let every = attempt.lease().every;
        let mut call = RunningCall::new(attempt, tree, self.domains, &mut self.checked);
        let outcome = tokio::select! {
            biased;
            outcome = call.decide(summary) => outcome,
            never = self.context.renew_by_proxy(id, every, Some(tree)) => match never {},
        };
        host.step(Step::Decided).await;
        to_reclaim.into_iter().for_each(|file| self.context.reclaim_soon(file));
        outcome.inspect_err(|error| events::call_failed(id, error))
    }

    /// Rereads the cluster file. A call keeps the servers and aggregators that it began with.
    async fn follow_cluster_file(&mut self) {
        if let Some(context) = self.context.renewed().await {
            *self = Self::new(context, self.pool.nodes(), self.silence, self.domains);
        }
    }
}
