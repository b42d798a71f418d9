//! Moving a run between a folder's catalog and [memory](crate::read_only).
//!
//! A run must never move to memory once the folder has a record of it that others act on. A rank
//! would take an outcome from memory while the root commits another to the folder.

use std::sync::Arc;

use sheaf_core::{RunId, SheafError, Status};

use super::Ledger;
use crate::keys::Key;
use crate::read_only::ReadOnlyFallback;
use crate::{CatalogError, Swap};

/// Whether a folder whose catalog refuses a write with `error` may well be fit to read.
pub fn allows_reading(error: &SheafError) -> bool {
    matches!(error.status, Status::Denied | Status::NoSpace | Status::Invalid)
}

impl Ledger {
    /// The same records, for one run that may have to be [kept in memory](Self::run_in_memory).
    /// Other ledgers of this process are not affected by that, but clones of this one are.
    pub fn with_fallback(&self) -> Self {
        if !self.catalog.is_in_folder() {
            return self.clone();
        }
        let fallback = Arc::new(ReadOnlyFallback::new(self.catalog.clone()));
        Self { catalog: fallback.clone(), fallback: Some(fallback), ..self.clone() }
    }

    fn set_read_only_reason(&self, reason: Option<SheafError>) {
        if let Some(fallback) = &self.fallback {
            fallback.set_read_only_reason(reason);
        }
    }

    /// Records a new run in a folder, unless there would be no room for its outcomes. A run would
    /// have to wait for that room, where one that is refused here can still read.
    pub async fn start_run_in_folder(&self, job: &str, run: RunId) -> Result<(), CatalogError> {
        self.catalog.check_room().await?;
        self.start_run(job, run, None).await?;
        // The reserve is made with a folder's first entry, so the first check may have found none.
        self.catalog.check_room().await
    }

    /// Starts a run that the folder has refused to record. The ledger must have a fallback.
    pub async fn run_in_memory(&self, job: &str, run: RunId, reason: SheafError) {
        self.set_read_only_reason(Some(reason));
        self.retry_forever(|| self.start_run(job, run, None)).await;
    }

    /// Fails if `run` is in memory, unless that was for lack of space and it can be recorded now.
    /// Such a run must have only one rank, and that rank must ask the folder if it loses its
    /// leader.
    pub(super) async fn leave_memory(&self, run: RunId) -> Result<(), SheafError> {
        let (Some(fallback), Some(reason)) = (&self.fallback, self.read_only_reason()) else {
            return Ok(());
        };
        let record = self.read_if_current(&[Key::run(run).into()]).await?.run(run)?;
        if reason.status != Status::NoSpace || record.outcomes.lost.is_some() {
            return Err(reason);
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
            Err(CatalogError::Refused(reason)) if allows_reading(&reason) => self.read_only(reason),
            _ => self.clone(),
        }
    }

    /// A ledger of the same folder that only reads, and answers any change with `reason`.
    fn read_only(&self, reason: SheafError) -> Self {
        let ledger = self.with_fallback();
        ledger.set_read_only_reason(Some(reason));
        ledger
    }

    /// Why this ledger only reads, if it does.
    pub fn read_only_reason(&self) -> Option<SheafError> {
        self.fallback.as_ref()?.read_only_reason()
    }
}
