//! A program's own connection to a cluster, for what is not a job's call.

use anyhow::Result;
use sheaf::{Job, Settings};
use sheaf_catalog::Ledger;
use sheaf_coordinator::StoreClient;
use sheaf_core::records::File;
use sheaf_core::{FileName, Rank};
use sheaf_net::os::{Runtime, Site};

use crate::fresh_job_name;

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

    /// The same client if the folder can be written, and otherwise one that can still read it.
    pub fn or_read_only(self) -> Self {
        let ledger = self.runtime.block_on(self.ledger.or_read_only());
        let store =
            StoreClient::new(&self.runtime.host(), self.site.cluster.clone(), ledger.clone());
        Self { ledger, store, ..self }
    }

    /// A file's record, which is empty if there is no such file.
    pub fn file(&self, name: &FileName) -> Result<File> {
        Ok(self.runtime.block_on(self.store.file(name))?)
    }

    /// A job in which this process is the only rank.
    pub fn join_alone(&self) -> Result<Job> {
        Ok(Job::join_with(&Settings::new(self.site.location(), &fresh_job_name(), Rank(0), 1))?)
    }
}
