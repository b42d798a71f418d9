//! Reading from a folder whose catalog cannot be written, because it is read-only or out of space.
//!
//! Even a read makes records: its run, the checkpoint that it holds, and its outcome. Those are
//! then kept in memory, and only the records of files come from the folder. No other process knows
//! of such a reader, so its checkpoint may be reclaimed under it, which it reports as expired.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use sheaf_core::SheafError;

use crate::keys::FILES;
use crate::{Catalog, CatalogError, Item, MemoryCatalog, Selector, Swap};

/// The folder's catalog, until it is given a reason why that cannot be written. From then on it
/// keeps all records but those of files in memory.
pub struct ReadOnlyFallback {
    pub folder: Arc<dyn Catalog>,
    read_only_reason: Mutex<Option<SheafError>>,
    memory: MemoryCatalog,
}

impl ReadOnlyFallback {
    pub fn new(folder: Arc<dyn Catalog>) -> Self {
        Self { folder, read_only_reason: Mutex::default(), memory: MemoryCatalog::default() }
    }

    pub fn set_read_only_reason(&self, reason: Option<SheafError>) {
        *self.read_only_reason.lock() = reason;
    }

    pub fn read_only_reason(&self) -> Option<SheafError> {
        self.read_only_reason.lock().clone()
    }
}

#[async_trait]
impl Catalog for ReadOnlyFallback {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, CatalogError> {
        if self.read_only_reason().is_none() {
            return self.folder.read(selectors).await;
        }
        let (of_files, own): (Vec<_>, Vec<_>) =
            selectors.iter().cloned().partition(|selector| selector.first().starts_with(FILES));
        let mut items = self.memory.read(&own).await?;
        if !of_files.is_empty() {
            // Opening the directory makes NFS drop what it has cached of it.
            self.sync().await?;
            items.extend(self.folder.read(&of_files).await?);
        }
        Ok(items)
    }

    async fn swap(&self, swap: &Swap) -> Result<bool, CatalogError> {
        let Some(reason) = self.read_only_reason() else {
            return self.folder.swap(swap).await;
        };
        if swap.write.iter().any(|(key, _)| key.starts_with(FILES)) {
            return Err(CatalogError::Refused(reason));
        }
        let mut own = swap.clone();
        own.expect.retain(|(key, _)| !key.starts_with(FILES));
        if own.expect.len() < swap.expect.len() {
            self.sync().await?;
        }
        self.memory.swap(&own).await
    }

    fn is_in_folder(&self) -> bool {
        true
    }

    async fn check_room(&self) -> Result<(), CatalogError> {
        self.folder.check_room().await
    }

    async fn sync(&self) -> Result<(), CatalogError> {
        // A read-only mount may refuse this too.
        self.folder.sync().await.or_else(|why| self.read_only_reason().map(drop).ok_or(why))
    }
}
