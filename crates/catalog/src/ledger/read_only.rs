//! Reading from a folder whose catalog cannot be written, because it is read-only or out of space.
//!
//! Even a read makes records: its run, the checkpoint that it holds, and its outcome. Those are then
//! kept in memory, and only the records of files come from the folder. No other process knows of
//! such a reader, so its checkpoint may be reclaimed under it, which it reports as expired.
//!
//! A run must never move to memory once the folder has a record of it that others act on. A rank
//! would take an outcome from memory while the root commits another to the folder.

use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use sheaf_core::{RunId, SheafError, Status};

use super::Ledger;
use super::transaction::{FILES, Key};
use crate::{Catalog, CatalogError, Item, MemoryCatalog, Selector, Swap};

/// The folder's catalog, until it is told why that cannot be written.
pub(super) struct Fallback {
    folder: Arc<dyn Catalog>,
    read_only_reason: Mutex<Option<SheafError>>,
    memory: MemoryCatalog,
}

impl Fallback {
    fn read_only_reason(&self) -> Option<SheafError> {
        self.read_only_reason.lock().clone()
    }
}

#[async_trait]
impl Catalog for Fallback {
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
        let Some(read_only_reason) = self.read_only_reason() else {
            return self.folder.swap(swap).await;
        };
        if swap.write.iter().any(|(key, _)| key.starts_with(FILES)) {
            return Err(CatalogError::Refused(read_only_reason));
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

/// Whether a folder whose catalog refuses a write with `failure` may well be fit to read.
pub fn allows_reading(failure: &SheafError) -> bool {
    matches!(failure.status, Status::Denied | Status::NoSpace | Status::Invalid)
}

impl Ledger {
    /// The same records, for one run that may have to be [kept in memory](Self::run_in_memory).
    /// Other ledgers of this process are not affected by that, but clones of this one are.
    pub fn with_fallback(&self) -> Self {
        if !self.catalog.is_in_folder() {
            return self.clone();
        }
        let (read_only_reason, memory) = Default::default();
        let fallback =
            Arc::new(Fallback { folder: self.catalog.clone(), read_only_reason, memory });
        Self { catalog: fallback.clone(), fallback: Some(fallback), ..self.clone() }
    }

    fn set_read_only_reason(&self, read_only_reason: Option<SheafError>) {
        if let Some(fallback) = &self.fallback {
            *fallback.read_only_reason.lock() = read_only_reason;
        }
    }

    /// Records a new run in a folder, unless there would be no room for its outcomes. A run would
    /// have to wait for that room, where one that is refused here can still read.
    pub async fn start_run_in_folder(&self, job: &str, run: RunId) -> Result<(), CatalogError> {
        self.catalog.check_room().await?;
        self.start_run(job, run, None).await?;
        // A folder's first entry is what makes the reserve.
        self.catalog.check_room().await
    }

    /// Starts a run that the folder has refused to record. The ledger must have a fallback.
    pub async fn run_in_memory(&self, job: &str, run: RunId, read_only_reason: SheafError) {
        self.set_read_only_reason(Some(read_only_reason));
        self.retry_forever(|| self.start_run(job, run, None)).await;
    }

    /// Fails if `run` is in memory, unless that was for lack of space and it can be recorded now.
    /// Such a run must have only one rank, and that rank must ask the folder if it loses its leader.
    pub(super) async fn leave_memory(&self, run: RunId) -> Result<(), SheafError> {
        let (Some(fallback), Some(read_only_reason)) = (&self.fallback, self.read_only_reason())
        else {
            return Ok(());
        };
        let record = self.look(&[Key::run(run).into()]).await?.run(run)?;
        if read_only_reason.status != Status::NoSpace || record.outcomes.lost.is_some() {
            return Err(read_only_reason);
        }
        let folder = Self::new(&self.host, fallback.folder.clone());
        folder.start_run_in_folder(&record.job, run).await?;
        self.set_read_only_reason(None);
        Ok(())
    }

    /// This ledger if the folder can be written, and otherwise one that only reads.
    pub async fn or_read_only(&self) -> Self {
        if !self.catalog.is_in_folder() {
            return self.clone();
        }
        let write = async {
            self.catalog.check_room().await?;
            self.catalog.swap(&Swap::default()).await
        };
        match write.await {
            Err(CatalogError::Refused(read_only_reason)) if allows_reading(&read_only_reason) => {
                self.read_only(read_only_reason)
            }
            _ => self.clone(),
        }
    }

    /// A ledger of the same folder that only reads, and answers any change with `read_only_reason`.
    fn read_only(&self, read_only_reason: SheafError) -> Self {
        let ledger = self.with_fallback();
        ledger.set_read_only_reason(Some(read_only_reason));
        ledger
    }

    /// Why this ledger only reads, if it does.
    pub fn read_only_reason(&self) -> Option<SheafError> {
        self.fallback.as_ref()?.read_only_reason()
    }
}
