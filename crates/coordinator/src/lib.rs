//! Driving an attempt to its outcome, and looking after what was committed.
//!
//! A [`Coordinator`] runs in the root of a job's tree, and a [`Maintenance`] in each server. A
//! [`StoreClient`] serves any other process. All work through attempts: open one in the catalog, have
//! the aggregators do the work, make what they wrote durable, and commit. None holds anything that
//! others need in order to learn the outcome.

mod attempt;
mod call;
mod client;
mod dispatch;
mod durable;
mod events;
mod folder;
mod hold;
mod late_seal;
mod lease;
mod maintenance;
mod planner;
mod pool;
mod proxies;
mod queries;
mod reclaim;
mod replicas;
mod retry;
mod space;
mod task;
mod tree;

use std::sync::Arc;

pub use call::Coordinator;
pub use client::{
    CheckedImage, Draft, DraftAccess, DraftChange, DraftTicket, FlatAttempt, OpenCheckpoint,
    RecoveryReport, StoreClient, VerifyReport,
};
pub use maintenance::Maintenance;
pub use reclaim::ReclaimBacklog;
use sheaf_catalog::Ledger;
pub use sheaf_catalog::OpenFlags;
use sheaf_core::records::RunOutcomes;
use sheaf_core::{AttemptId, Cluster, RunId, ServerId, timeouts};
use sheaf_net::Host;
use sheaf_store::{Folder, Reader, SegmentReader, Servers};
pub use tree::{JobTree, Proxy};

use crate::replicas::ServerReplicas;

/// One process's ways to reach the cluster. Nothing is dialled until it is needed.
#[derive(Clone)]
pub struct Context {
    /// The machine.
    pub host: Host,
    /// The cluster file, perhaps with aggregators that it does not list.
    pub cluster: Arc<Cluster>,
    /// The catalog, whose answers are checked against the servers.
    pub ledger: Ledger,
    /// The storage servers. There are none if there is a folder.
    pub servers: Arc<Servers>,
    /// The shared folder, if checkpoints are kept in one.
    pub folder: Option<Folder>,
    /// What this process has yet to reclaim in that folder.
    pub backlog: ReclaimBacklog,
}

impl Context {
    /// The cluster, as seen from `host`.
    pub fn new(host: &Host, cluster: Arc<Cluster>, ledger: Ledger) -> Self {
        let count = cluster.servers.len().max(1);
        let servers = Servers::new(host, &cluster, host.random() as usize % count, count);
        let replicas = Arc::new(ServerReplicas(servers.clone()));
        let ledger = ledger.replicated_to(replicas, timeouts::replication(&cluster));
        let (folder, backlog) = (Folder::of(host, cluster.stripe), ReclaimBacklog::default());
        Self { host: host.clone(), cluster, ledger, servers, folder, backlog }
    }

    /// Declares a run lost, and waits to learn what had become of its calls up to `id` by then.
    pub async fn give_up(&self, id: AttemptId, reason: &str) -> RunOutcomes {
        events::lost(id.run, reason);
        let replicas = Arc::new(ServerReplicas(self.servers.clone()));
        let hasty =
            self.ledger.replicated_to(replicas, timeouts::replication_of_loss(&self.cluster));
        let fate = tokio::select! {
            biased;
            fate = hasty.retry_forever(|| hasty.give_up(id, reason)) => fate,
            fate = self.ended_by_coordinator(id.run), if self.folder.is_none() => fate,
        };
        self.publish_if_saved(id, fate.outcome(id.call)).await;
        fate
    }

    /// As [`Self::give_up`], for a run's coordinator that `knows` the outcome of every call before
    /// `id`, and has proposed none for `id`. It needs no server, and lets the other ranks do without.
    pub async fn end_run(&self, id: AttemptId, knows: &RunOutcomes, reason: &str) -> RunOutcomes {
        if self.folder.is_some() {
            return self.give_up(id, reason).await;
        }
        events::lost(id.run, reason);
        self.ledger.retry_forever(|| self.ledger.end_run(id.run, knows, reason)).await
    }

    /// Waits until the catalog says that the coordinator has ended `run`.
    async fn ended_by_coordinator(&self, run: RunId) -> RunOutcomes {
        loop {
            self.host.sleep(timeouts::run_ended_poll(&self.cluster)).await;
            if let Ok(Some(fate)) = self.ledger.outcomes_if_ended(run).await {
                return fate;
            }
        }
    }

    /// The same with the cluster file as it is now, if that has changed.
    async fn renewed(&self) -> Option<Self> {
        let is_new = |latest: &Arc<Cluster>| **latest != *self.servers.cluster();
        let latest = self.host.latest_cluster().await.filter(is_new)?;
        Some(Self::new(&self.host, latest, self.ledger.clone()))
    }

    /// The same with the aggregators that `add` finds, if the cluster file lists none.
    fn or_with_aggregators(self, add: impl FnOnce(&Cluster) -> Cluster) -> Self {
        match self.servers.cluster() {
            file if file.aggregators.is_empty() => Self { cluster: Arc::new(add(file)), ..self },
            _ => self,
        }
    }

    fn is_retired(&self, server: ServerId) -> bool {
        self.cluster.server(server).is_some_and(|server| server.retired)
    }

    fn reader(&self) -> Arc<dyn SegmentReader> {
        match &self.folder {
            Some(folder) => folder.reader(),
            None => Arc::new(self.server_reader()),
        }
    }

    fn server_reader(&self) -> Reader {
        Reader::new(&self.servers, Default::default())
    }
}
