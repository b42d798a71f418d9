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
use crate::{Catalog, Item, Memory, Selector, Swap, Unknown};

/// The folder's catalog, until it is told why that cannot be written.
pub(super) struct Fallback {
    folder: Arc<dyn Catalog>,
    refusal: Mutex<Option<SheafError>>,
    memory: Memory,
}

impl Fallback {
    fn refusal(&self) -> Option<SheafError> {
        self.refusal.lock().clone()
    }
}

#[async_trait]
impl Catalog for Fallback {
    async fn read(&self, selectors: &[Selector]) -> Result<Vec<Item>, Unknown> {
        if self.refusal().is_none() {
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

    async fn swap(&self, swap: &Swap) -> Result<bool, Unknown> {
        let Some(refusal) = self.refusal() else { return self.folder.swap(swap).await };
        if swap.write.iter().any(|(key, _)| key.starts_with(FILES)) {
            return Err(Unknown::Refused(refusal));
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

    async fn check_room(&self) -> Result<(), Unknown> {
        self.folder.check_room().await
    }

    async fn sync(&self) -> Result<(), Unknown> {
        // A read-only mount may refuse this too.
        self.folder.sync().await.or_else(|why| self.refusal().map(drop).ok_or(why))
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
        let (refusal, memory) = Default::default();
        let fallback = Arc::new(Fallback { folder: self.catalog.clone(), refusal, memory });
        Self { catalog: fallback.clone(), fallback: Some(fallback), ..self.clone() }
    }

    fn set_refusal(&self, refusal: Option<SheafError>) {
        if let Some(fallback) = &self.fallback {
            *fallback.refusal.lock() = refusal;
        }
    }

    /// Records a new run in a folder, unless there would be no room for its outcomes. A run would
    /// have to wait for that room, where one that is refused here can still read.
    pub async fn start_run_in_folder(&self, job: &str, run: RunId) -> Result<(), Unknown> {
        self.catalog.check_room().await?;
        self.start_run(job, run, None).await?;
        // A folder's first entry is what makes the reserve.
        self.catalog.check_room().await
    }

    /// Starts a run that the folder has refused to record. The ledger must have a fallback.
    pub async fn run_in_memory(&self, job: &str, run: RunId, refusal: SheafError) {
        self.set_refusal(Some(refusal));
        self.insist(|| self.start_run(job, run, None)).await;
    }

    /// Fails if `run` is in memory, unless that was for lack of space and it can be recorded now.
    /// Such a run must have only one rank, and that rank must ask the folder if it loses its leader.
    pub(super) async fn leave_memory(&self, run: RunId) -> Result<(), SheafError> {
        let (Some(fallback), Some(refusal)) = (&self.fallback, self.refusal()) else {
            return Ok(());
        };
        let record = self.look(&[Key::run(run).into()]).await?.run(run)?;
        if refusal.status != Status::NoSpace || record.fate.lost.is_some() {
            return Err(refusal);
        }
        let folder = Self::new(&self.host, fallback.folder.clone());
        folder.start_run_in_folder(&record.job, run).await?;
        self.set_refusal(None);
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
            Err(Unknown::Refused(refusal)) if allows_reading(&refusal) => self.read_only(refusal),
            _ => self.clone(),
        }
    }

    /// A ledger of the same folder that only reads, and answers any change with `refusal`.
    fn read_only(&self, refusal: SheafError) -> Self {
        let ledger = self.with_fallback();
        ledger.set_refusal(Some(refusal));
        ledger
    }

    /// Why this ledger only reads, if it does.
    pub fn refusal(&self) -> Option<SheafError> {
        self.fallback.as_ref()?.refusal()
    }
}
