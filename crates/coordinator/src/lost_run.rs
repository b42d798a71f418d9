//! Recording that a run has lost a rank, and learning the outcomes of its calls.

use sheaf_catalog::Recollection;
use sheaf_core::records::RunOutcomes;
use sheaf_core::summary::{Intent, SummaryResult};
use sheaf_core::{AttemptId, RunId, timeouts};

use crate::context::Context;
use crate::events;
use crate::replicas::ServerReplicas;

impl Context {
    /// Notes what the call `id` asks for, so that [`Self::give_up`] knows where to look for its commit.
    pub fn note_entry(&self, id: AttemptId, summary: Option<&SummaryResult>) {
        let Some(Ok(summary)) = summary else { return };
        if let Intent::Save { file, number, .. } | Intent::SaveArrays { file, number } =
            &summary.intent
        {
            self.backend.note_save(id, file, *number);
        }
    }

    /// Declares a run lost, and waits to learn what had become of its calls up to `id` by then.
    pub async fn give_up(&self, id: AttemptId, reason: &str, recall: &Recollection) -> RunOutcomes {
        events::lost(id.run, reason);
        self.backend.give_up(self, id, reason, recall).await
    }

    /// As [`Self::give_up`], on servers.
    pub(crate) async fn give_up_in_catalog(
        &self,
        id: AttemptId,
        reason: &str,
        recall: &Recollection,
    ) -> RunOutcomes {
        let replicas = ServerReplicas::of(&self.servers);
        let ledger =
            self.ledger.replicated_to(replicas, timeouts::replication_of_loss(&self.cluster));
        tokio::select! {
            biased;
            outcomes = ledger.retry_forever(|| ledger.learn_outcome(id, reason, recall)) => outcomes,
            outcomes = self.ended_by_coordinator(id.run) => outcomes,
        }
    }

    /// As [`Self::give_up`], for a coordinator that has proposed no outcome for `id`, or a rank or a
    /// leader that has not answered its roll call. The caller has the `known` outcomes of all calls before. No
    /// server has to confirm that, so the ranks get their outcome even if most servers are down.
    pub async fn end_run(&self, id: AttemptId, known: &RunOutcomes, reason: &str) -> RunOutcomes {
        events::lost(id.run, reason);
        self.backend.end_run(self, id, known, reason).await
    }

    /// Waits until the catalog says that `run` has been [ended](Self::end_run).
    async fn ended_by_coordinator(&self, run: RunId) -> RunOutcomes {
        loop {
            self.host.sleep(timeouts::run_ended_poll(&self.cluster)).await;
            if let Ok(Some(outcomes)) = self.ledger.outcomes_if_ended(run).await {
                return outcomes;
            }
        }
    }
}
