//! Recording that a run has lost a rank, and learning the outcomes of its calls.

use std::sync::Arc;

use sheaf_core::records::RunOutcomes;
use sheaf_core::{AttemptId, RunId, timeouts};

use crate::context::Context;
use crate::events;
use crate::replicas::ServerReplicas;

impl Context {
    /// Declares a run lost, and waits to learn what had become of its calls up to `id` by then.
    pub async fn give_up(&self, id: AttemptId, reason: &str) -> RunOutcomes {
        events::lost(id.run, reason);
        let replicas = Arc::new(ServerReplicas(self.servers.clone()));
        let ledger =
            self.ledger.replicated_to(replicas, timeouts::replication_of_loss(&self.cluster));
        let outcomes = tokio::select! {
            biased;
            outcomes = ledger.retry_forever(|| ledger.give_up(id, reason)) => outcomes,
            outcomes = self.ended_by_coordinator(id.run), if self.folder.is_none() => outcomes,
        };
        self.publish_if_saved(id, outcomes.outcome(id.call)).await;
        outcomes
    }

    /// As [`Self::give_up`], for a run's coordinator that has proposed no outcome for `id`, and has
    /// the `known` outcomes of all calls before it. No server has to confirm that, so the ranks get
    /// their outcome even if most servers are down.
    pub async fn end_run(&self, id: AttemptId, known: &RunOutcomes, reason: &str) -> RunOutcomes {
        if self.folder.is_some() {
            return self.give_up(id, reason).await;
        }
        events::lost(id.run, reason);
        self.ledger.retry_forever(|| self.ledger.end_run(id.run, known, reason)).await
    }

    /// Waits until the catalog says that the coordinator has ended `run`.
    async fn ended_by_coordinator(&self, run: RunId) -> RunOutcomes {
        loop {
            self.host.sleep(timeouts::run_ended_poll(&self.cluster)).await;
            if let Ok(Some(outcomes)) = self.ledger.outcomes_if_ended(run).await {
                return outcomes;
            }
        }
    }
}
