//! Reads of the catalog and of manifests that the client, reclaiming and maintenance share.

use std::collections::BTreeSet;
use std::time::Duration;

use sheaf_catalog::{CatalogError, Snapshot};
use sheaf_core::image::{Part, Root};
use sheaf_core::{SheafError, timeouts};

use crate::Context;

/// Manifests are read side by side until there are this many, or they have this many bytes.
const MANIFESTS_AT_ONCE: usize = 64;
const MANIFEST_BYTES_AT_ONCE: u64 = 1 << 20;

/// Groups items, each given with the size of its manifests, into those to read side by side.
pub fn manifest_batches<T>(items: impl Iterator<Item = (T, u64)>) -> Vec<Vec<T>> {
    let (mut batches, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for (item, size) in items {
        match batches.last_mut() {
            Some(last) if last.len() < MANIFESTS_AT_ONCE && bytes < MANIFEST_BYTES_AT_ONCE => {
                last.push(item);
                bytes += size;
            }
            _ => {
                batches.push(vec![item]);
                bytes = size;
            }
        }
    }
    batches
}

impl Context {
    /// The catalog's records, unless it has been rolled back.
    pub(crate) async fn snapshot(&self) -> Result<Snapshot, SheafError> {
        self.persistently(|| self.ledger.snapshot()).await
    }

    /// The parts that the manifest at `root` names, unless it cannot be read.
    pub(crate) async fn parts_under(&self, root: &Root) -> Option<BTreeSet<Part>> {
        self.reader().manifest(root).await.ok().map(|manifest| manifest.parts())
    }

    /// Asks the catalog for long enough to outlast an election.
    pub(crate) async fn persistently<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.ledger.retry_for(timeouts::maintenance_catalog_retry(&self.cluster), ask).await
    }

    /// How often maintenance looks for work.
    pub(crate) fn tick(&self) -> Duration {
        timeouts::maintenance_tick(&self.cluster)
    }
}
