//! Reads of the catalog and of manifests that the client, reclaiming and maintenance share.

use std::collections::BTreeSet;

use sheaf_catalog::{CatalogError, Snapshot};
use sheaf_core::SheafError;
use sheaf_core::image::{Part, Root};

use crate::Context;

impl Context {
    /// The catalog's records, unless it has been rolled back.
    pub(crate) async fn snapshot(&self) -> Result<Snapshot, SheafError> {
        self.retry_catalog(|| self.ledger.snapshot()).await
    }

    /// The parts that the manifest at `root` names, unless it cannot be read.
    pub(crate) async fn manifest_parts(&self, root: &Root) -> Option<BTreeSet<Part>> {
        self.reader(root).manifest(root).await.ok().map(|manifest| manifest.parts())
    }

    /// Asks the catalog for long enough to outlast an election, or longer [for a job](Self::for_job).
    pub(crate) async fn retry_catalog<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.ledger.retry_for(self.catalog_patience, ask).await
    }
}
