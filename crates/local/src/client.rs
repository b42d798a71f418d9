//! A program's own connection to a cluster, for what is not a job's call.

use anyhow::Result;
use sheaf_catalog::Ledger;
use sheaf_coordinator::StoreClient;
use sheaf_core::records::File;
use sheaf_core::{FileName, timeouts};
use sheaf_net::os::{Runtime, Site};

/// A connection for listing, removing, verifying and recovering.
pub struct CommandClient {
    /// The cluster file and the key.
    pub site: Site,
    /// The catalog's records.
    pub ledger: Ledger,
    /// Lists, verifies and removes files.
    pub store: StoreClient,
    /// The runtime of the other fields. It comes last, so that it is dropped after them.
    pub runtime: Runtime,
}

impl CommandClient {
    /// Nothing is dialled until it is needed.
    pub fn new(site: Site, threads: usize) -> Result<Self> {
        let runtime = Runtime::new(&site, threads)?;
        let host = runtime.host();
        let ledger = Ledger::new(&host, sheaf_catalog::connect(&host, &site));
        let store = StoreClient::new(&host, site.cluster.clone(), ledger.clone());
        Ok(Self { site, ledger, store, runtime })
    }

    /// The one name of the file that the user has spelt as `given`.
    pub fn stored_name(&self, given: &FileName) -> Result<FileName> {
        Ok(self.runtime.block_on(self.store.stored_name(given))?)
    }

    /// A file's record, which is empty if there is no such file.
    pub fn file(&self, name: &FileName) -> Result<File> {
        Ok(self.runtime.block_on(self.store.file(name))?)
    }

    /// A warning for each setting of the cluster file that has no effect. There are none if
    /// the catalog does not answer.
    pub async fn ignored_settings(&self) -> Vec<String> {
        let cluster = &self.site.cluster;
        let limit = timeouts::maintenance_catalog_retry(cluster);
        match self.runtime.host().timeout(limit, self.ledger.peek_policy()).await {
            Some(Ok(Some(policy))) => policy.ignored_settings(cluster),
            _ => Vec::new(),
        }
    }
}
