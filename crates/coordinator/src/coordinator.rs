//! What the root of a job keeps from one call to the next.

use std::time::Duration;

use sheaf_core::encoded::Compression;
use sheaf_core::fingerprint::FingerprintKey;
use sheaf_core::message::job::Node;
use sheaf_core::plan::Domains;
use sheaf_core::summary::SummaryResult;
use sheaf_core::{AttemptId, Outcome, Rank};
use sheaf_net::Step;

use crate::attempt::Attempt;
use crate::call::{Fingerprints, RunningCall};
use crate::context::Context;
use crate::events;
use crate::known_files::KnownFiles;
use crate::managing::PassedOver;
use crate::pool::AggregatorPool;
use crate::tree::JobTree;

/// Coordinates the calls of one run.
pub struct Coordinator {
    context: Context,
    pool: AggregatorPool,
    silence: Duration,
    domains: Domains,
    compression: Compression,
    fingerprints: Fingerprints,
    known_files: KnownFiles,
    passed_over: PassedOver,
    /// The wait for a rank in the last call, if the library is to make that call again.
    carried_wait: Option<(Rank, Duration)>,
}

impl Coordinator {
    /// The coordinator of a run on `nodes`, whose ranks may be silent for `silence`.
    pub fn new(context: Context, nodes: Vec<Node>, silence: Duration, domains: Domains) -> Self {
        let context = context.or_with_aggregators(|cluster| {
            cluster.with_aggregators_on(nodes.iter().map(|it| (&*it.name, &*it.address)))
        });
        let pool = AggregatorPool::new(&context, nodes);
        let key = FingerprintKey::draw(|| context.host.random());
        let fingerprints = Fingerprints { key, checked: None };
        Self {
            context,
            pool,
            silence,
            domains,
            compression: Compression::Off,
            fingerprints,
            known_files: KnownFiles::default(),
            passed_over: PassedOver::default(),
            carried_wait: None,
        }
    }

    /// The same coordinator, whose saves have this `compression`.
    pub fn compressing(self, compression: Compression) -> Self {
        Self { compression, ..self }
    }

    /// Brings a call to an outcome that the catalog has recorded.
    pub async fn run_call(
        &mut self,
        id: AttemptId,
        summary: SummaryResult,
        tree: &dyn JobTree,
    ) -> Outcome {
        let last_rank = self.last_rank(id, &summary);
        self.follow_cluster_file().await;
        let host = &self.context.host;
        self.pool.dial_all();
        let mut attempt = Attempt::new(&self.context, &self.pool, id, self.silence);
        attempt.report.last_rank = last_rank;
        attempt.asked_compression = self.compression;
        let every = attempt.lease().every;
        let mut call = RunningCall::new(
            attempt,
            tree,
            self.domains,
            &mut self.fingerprints,
            &mut self.known_files,
            &mut self.passed_over,
        );
        let outcome = tokio::select! {
            biased;
            outcome = call.decide(summary) => outcome,
            never = self.context.renew_by_proxy(id, every, Some(tree)) => match never {},
        };
        host.step(Step::Decided).await;
        let is_repeated = outcome.as_ref().is_ok_and(|report| report.inventory.is_some());
        self.carried_wait = last_rank.filter(|_| is_repeated);
        outcome.inspect_err(|error| events::call_failed(id, error))
    }

    /// The rank that the application's call has waited for, and how long. A job of one waits for nobody.
    fn last_rank(&mut self, id: AttemptId, summary: &SummaryResult) -> Option<(Rank, Duration)> {
        let entry = summary.as_ref().ok().map(|summary| summary.last_entry);
        let entry = entry.filter(|entry| !entry.waited.is_zero());
        entry.inspect(|entry| events::late_entry(id, entry));
        let waits = entry.map(|entry| (entry.rank, entry.waited)).into_iter();
        waits.chain(self.carried_wait.take()).max_by_key(|(_, waited)| *waited)
    }

    /// Rereads the cluster file. A call keeps the servers and aggregators that it began with.
    async fn follow_cluster_file(&mut self) {
        if let Some(context) = self.context.renewed().await {
            let renewed = Self::new(context, self.pool.nodes(), self.silence, self.domains);
            let known_files = std::mem::take(&mut self.known_files);
            let passed_over = std::mem::take(&mut self.passed_over);
            *self = Self { known_files, passed_over, ..renewed.compressing(self.compression) };
        }
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::testing::cluster;

    use super::*;
    use crate::testing::context;

    #[tokio::test]
    async fn each_run_has_a_key_of_its_own_for_fingerprints() {
        let context = context(cluster(3, 1));
        let run = || Coordinator::new(context.clone(), Vec::new(), Duration::MAX, Domains::Local);
        assert_ne!(run().fingerprints.key, run().fingerprints.key);
    }
}
