//! Fencing revoked grants: first in the catalog, and then at the servers.
//!
//! - Only one batch is on its way at a time, and what is revoked meanwhile makes up the next.
//! - A grant is handed back only once its whole batch is fenced.
//!
//! One silent node makes every aggregator fail at about the same moment. All their fences change one
//! record. Sent side by side, their swaps would conflict, and take quadratic time in all.

use std::collections::BTreeSet;
use std::future::pending;

use sheaf_core::AttemptId;
use sheaf_core::message::server::MAX_BATCH;
use sheaf_core::plan::Grant;
use sheaf_net::JoinHandle;

use crate::context::Context;

/// The revoked grants of one dispatch that are not yet fenced.
pub struct Fencer {
    context: Context,
    attempt: AttemptId,
    waiting: Vec<Grant>,
    batch: Option<JoinHandle<Vec<Grant>>>,
}

impl Fencer {
    pub fn new(context: &Context, attempt: AttemptId) -> Self {
        Self { context: context.clone(), attempt, waiting: Vec::new(), batch: None }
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
        self.batch = Some(self.context.host.task(async move {
            let epochs: BTreeSet<_> = grants.iter().map(|grant| grant.epoch).collect();
            context.backend.fence(&context, attempt, epochs).await;
            grants
        }));
    }
}
