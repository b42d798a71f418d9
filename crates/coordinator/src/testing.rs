//! Fixtures for this crate's tests.

use std::sync::Arc;

use sheaf_catalog::{Ledger, MemoryCatalog};
use sheaf_core::{Cluster, timeouts};
use sheaf_net::Host;
use sheaf_net::testing::TestMachine;
use sheaf_store::Servers;

use crate::context::Context;

/// A process on tokio's paused clock. Its catalog is in memory, and no server has to copy it.
pub fn context(cluster: Cluster) -> Context {
    let (host, cluster) = (Host::new(TestMachine::new(1)), Arc::new(cluster));
    let servers = Servers::new(&host, &cluster, 0, 1);
    Context {
        renewed_servers: Default::default(),
        own_tips: Default::default(),
        catalog_patience: timeouts::maintenance_catalog_retry(&cluster),
        frees_deleted_files: None,
        ledger: Ledger::new(&host, Arc::new(MemoryCatalog::default())),
        storage: sheaf_folder::open_storage(&host, &servers),
        backend: crate::backend::open(&host, cluster.stripe),
        servers,
        host,
        cluster,
    }
}
