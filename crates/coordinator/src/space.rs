//! What a save does when a server is full: it reclaims what nothing needs, and tries again.
//!
//! Maintenance reclaims within seconds, but a save may come sooner than that. And only the save
//! itself can free what its revoked grants wrote, since its attempt is still open.

use std::collections::BTreeSet;
use std::future::pending;

use sheaf_core::{AttemptId, Epoch};
use sheaf_net::JoinHandle;

use crate::context::Context;

/// Reclaims space for one attempt, in the background.
pub struct Cleanup {
    context: Context,
    attempt: AttemptId,
    /// The epochs whose objects no manifest will name.
    revoked: BTreeSet<Epoch>,
    running: Option<JoinHandle<()>>,
    has_run: bool,
}

impl Cleanup {
    pub fn new(context: &Context, attempt: AttemptId) -> Self {
        let (revoked, running, has_run) = Default::default();
        Self { context: context.clone(), attempt, revoked, running, has_run }
    }

    pub fn note_revoked(&mut self, epoch: Epoch) {
        self.revoked.insert(epoch);
    }

    /// Starts to free space, unless that is under way.
    pub fn start(&mut self) {
        let (context, attempt) = (self.context.clone(), self.attempt);
        let (revoked, is_first) = (self.revoked.clone(), !self.has_run);
        let free = async move {
            if let Err(why) = context.make_room(attempt, &revoked, is_first).await {
                tracing::warn!(%attempt, "cannot free space: {why}");
            }
        };
        self.running.get_or_insert_with(|| self.context.host.task(free));
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Whether space has been reclaimed once. A server that is still full then is really full.
    pub fn has_run(&self) -> bool {
        self.has_run
    }

    /// Waits until space has been freed. Nothing is lost if the future is dropped.
    pub async fn finished(&mut self) {
        let Some(running) = &mut self.running else { return pending().await };
        running.await;
        (self.running, self.has_run) = (None, true);
    }
}
