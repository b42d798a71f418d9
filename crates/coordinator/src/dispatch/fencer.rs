//! Fencing revoked grants: first in the catalog, and then at the servers.
//!
//! - Only one batch is on its way at a time, and what is revoked meanwhile makes up the next.
//! - A grant is handed back only once its whole batch is fenced.
//! - What it wrote is then removed. Nothing waits for that, since a dead server would hold the task up.
//!
//! One silent node makes every aggregator fail at about the same moment. All their fences change one
//! record. Sent side by side, their swaps would conflict, and take quadratic time in all.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::message::server::MAX_BATCH;
use sheaf_core::plan::Grant;
use sheaf_core::{AttemptId, Epoch};
use sheaf_net::JoinHandle;
use sheaf_store::GivenUp;

use crate::context::Context;

/// The revoked grants of one dispatch that are not yet fenced.
pub struct Fencer {
    context: Context,
    attempt: AttemptId,
    removal: Arc<Removal>,
    waiting: Vec<Grant>,
    batch: Option<JoinHandle<Vec<Grant>>>,
}

/// Removes what fenced grants have written.
struct Removal {
    /// In a folder, the directory in which they wrote.
    dir: String,
    due: Mutex<BTreeSet<Epoch>>,
    /// Each removal lists all the attempt's objects, and a crowded aggregator turns many grants away.
    alone: tokio::sync::Mutex<()>,
}

impl Removal {
    async fn run(self: Arc<Self>, context: Context, attempt: AttemptId) {
        let _alone = self.alone.lock().await;
        let epochs = std::mem::take(&mut *self.due.lock());
        if !epochs.is_empty() {
            context.storage.discard(&self.dir, &GivenUp::grants(attempt, epochs)).await;
        }
    }
}

impl Fencer {
    pub fn new(context: &Context, attempt: AttemptId, dir: String) -> Self {
        let removal = Arc::new(Removal { dir, due: Mutex::default(), alone: Default::default() });
        Self { context: context.clone(), attempt, removal, waiting: Vec::new(), batch: None }
    }

    /// Has `grants` fenced, soon or after the batch that is on its way.
    pub fn add(&mut self, grants: Vec<Grant>) {
        self.waiting.extend(grants);
        self.start_batch();
    }

    /// Waits for some grants to be fenced. Nothing is lost if the future is dropped.
    pub async fn fenced(&mut self) -> Vec<Grant> {
        let Some(batch) = &mut self.batch else { return pending().await };
        let grants = batch.await;
        self.batch = None;
        self.start_batch();
        grants
    }

    /// Fences the rest in the background.
    pub fn detach(mut self) {
        while let Some(batch) = self.batch.take() {
            batch.detach();
            self.start_batch();
        }
    }

    fn start_batch(&mut self) {
        if self.batch.is_some() || self.waiting.is_empty() {
            return;
        }
        let grants: Vec<_> = self.waiting.drain(..self.waiting.len().min(MAX_BATCH)).collect();
        let (context, attempt) = (self.context.clone(), self.attempt);
        let removal = self.removal.clone();
        self.batch = Some(self.context.host.task(async move {
            let epochs: BTreeSet<_> = grants.iter().map(|grant| grant.epoch).collect();
            context.backend.fence(&context, attempt, epochs.clone()).await;
            removal.due.lock().extend(epochs);
            context.host.task(removal.run(context.clone(), attempt)).detach();
            grants
        }));
    }
}
