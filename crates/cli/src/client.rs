//! The command's own connection to a cluster.

use anyhow::Result;
use sheaf::{Job, Settings};
use sheaf_catalog::Ledger;
use sheaf_coordinator::Keeper;
use sheaf_core::records::File;
use sheaf_core::{FileName, Rank};
use sheaf_local::fresh_job_name;
use sheaf_net::os::{Runtime, Site};

use crate::options::ClusterOption;

const THREADS: usize = 4;

pub struct Client {
    pub site: Site,
    pub keeper: Keeper,
    pub runtime: Runtime,
}

impl Client {
    /// Nothing is dialled until it is needed.
    pub fn new(cluster: &ClusterOption) -> Result<Self> {
        Self::at(cluster.load()?)
    }

    pub fn at(site: Site) -> Result<Self> {
        let runtime = Runtime::new(&site, THREADS)?;
        let host = runtime.host();
        let ledger = Ledger::new(&host, sheaf_catalog::connect(&host, &site));
        Ok(Self { keeper: Keeper::new(&host, site.cluster.clone(), ledger), site, runtime })
    }

    /// A file's record, which is empty if there is no such file.
    pub fn file(&self, name: &FileName) -> Result<File> {
        Ok(self.runtime.block_on(self.keeper.files())?.remove(name).unwrap_or_default())
    }

    /// A job in which this process is the only rank.
    pub fn join_alone(&self) -> Result<Job> {
        Ok(Job::join_with(&Settings::new(&self.site.path, &fresh_job_name(), Rank(0), 1))?)
    }
}

/// What to say when a cluster will not talk to this process.
pub fn key_refused(site: &Site) -> String {
    let secret = site.secret_dir();
    format!("the cluster refuses the key in {}: copy that folder from a server", secret.display())
}
