//! What every attempt of a process shares.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_catalog::Ledger;
use sheaf_core::image::Root;
use sheaf_core::{Cluster, ServerId, Status, timeouts};
use sheaf_folder::open_storage;
use sheaf_net::Host;
use sheaf_net::os::Site;
use sheaf_store::{Reader, SegmentReader, Servers, Storage};

use crate::backend::{self, Backend};
use crate::branches::OwnTips;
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
    pub(crate) storage: Arc<dyn Storage>,
    pub(crate) backend: Arc<dyn Backend>,
    /// The servers of the latest renewal, whose links all other renewals of this context share.
    pub(crate) renewed_servers: Arc<Mutex<Option<Arc<Servers>>>>,
    pub(crate) own_tips: Arc<OwnTips>,
    /// For how long [`Self::retry_catalog`] asks.
    pub(crate) catalog_patience: Duration,
    /// If this is set, a write that lacks room searches the store for files that MPI-IO has deleted.
    /// Their signposts are at this site.
    pub frees_deleted_files: Option<Arc<Site>>,
}

impl Context {
    /// The cluster, as seen from `host`.
    pub fn new(host: &Host, cluster: Arc<Cluster>, ledger: Ledger) -> Self {
        let servers = servers_of(host, &cluster);
        Self::with_servers(host, cluster, ledger, servers)
    }

    fn with_servers(
        host: &Host,
        cluster: Arc<Cluster>,
        ledger: Ledger,
        servers: Arc<Servers>,
    ) -> Self {
        let replicas = ServerReplicas::of(&servers);
        let ledger = ledger.replicated_to(replicas, timeouts::replication(&cluster));
        let storage = open_storage(host, &servers);
        let backend = backend::open(host, cluster.stripe);
        let renewed_servers = Arc::default();
        let catalog_patience = timeouts::maintenance_catalog_retry(&cluster);
        let host = host.clone();
        Self {
            host,
            cluster,
            ledger,
            servers,
            storage,
            backend,
            renewed_servers,
            own_tips: Arc::default(),
            catalog_patience,
            frees_deleted_files: None,
        }
    }

    /// The same context, with its tasks on another `host` of this machine.
    pub fn on(&self, host: Host) -> Self {
        Self { host, ..self.clone() }
    }

    /// The same context, with another `ledger` of the same catalog.
    pub fn with_ledger(&self, ledger: Ledger) -> Self {
        Self { ledger, ..self.clone() }
    }

    /// The same context, for a step of a job. That must outlast any outage that may only delay a job.
    pub(crate) fn for_job(&self) -> Self {
        let silence = timeouts::silence_without_job(&self.cluster);
        let catalog_patience = timeouts::refuse_after(&self.cluster, silence, Status::Unavailable);
        Self { catalog_patience, ..self.clone() }
    }

    /// This context with the cluster file as it is now, if that has changed.
    pub(crate) async fn renewed(&self) -> Option<Self> {
        let is_new = |latest: &Arc<Cluster>| **latest != *self.servers.cluster();
        let latest = self.host.latest_cluster().await.filter(is_new)?;
        let servers = {
            let mut shared = self.renewed_servers.lock();
            shared.take_if(|servers| *servers.cluster() != *latest);
            shared.get_or_insert_with(|| servers_of(&self.host, &latest)).clone()
        };
        let renewed = Self::with_servers(&self.host, latest, self.ledger.clone(), servers);
        Some(Self {
            renewed_servers: self.renewed_servers.clone(),
            own_tips: self.own_tips.clone(),
            frees_deleted_files: self.frees_deleted_files.clone(),
            ..renewed
        })
    }

    /// This context with the aggregators that `add` finds, if the cluster file lists none.
    pub(crate) fn or_with_aggregators(self, add: impl FnOnce(&Cluster) -> Cluster) -> Self {
        match self.servers.cluster() {
            file if file.aggregators.is_empty() => Self { cluster: Arc::new(add(file)), ..self },
            _ => self,
        }
    }

    pub(crate) fn is_retired(&self, server: ServerId) -> bool {
        self.cluster.server(server).is_some_and(|server| server.retired)
    }

    /// A reader of the checkpoint that has this `root`.
    pub(crate) fn reader(&self, root: &Root) -> Arc<dyn SegmentReader> {
        self.storage.reader(&root.dir)
    }

    pub(crate) fn server_reader(&self) -> Reader {
        Reader::new(&self.servers, Default::default())
    }
}

fn servers_of(host: &Host, cluster: &Arc<Cluster>) -> Arc<Servers> {
    let count = cluster.servers.len().max(1);
    Servers::new(host, cluster, host.random() as usize % count, count)
}
