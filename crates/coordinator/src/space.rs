//! What a save does when a server is full: it reclaims what nothing needs, and tries again.
//!
//! Maintenance reclaims within seconds, but a save may come sooner than that. And only the save
//! itself can free what its revoked grants wrote, since its attempt is still open.
//!
//! *Waste* is a second copy of a task's bytes: a rival's, or that of a grant which a fault has ended. A grant
//! that finds no room beside waste has not shown that the store is too small.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::plan::Grant;
use sheaf_core::{AttemptId, Epoch, SheafError};
use sheaf_net::JoinHandle;
use sheaf_store::GivenUp;

use crate::context::Context;
use crate::reclaim::Freed;

/// It takes so many clean-ups to do all that can be done, which includes waiting for a dead job's room.
const THOROUGH_RUNS: u32 = 2;
/// Waste excuses a lack of room only so often. A fault that lasts makes new waste for ever.
const MOST_WASTEFUL_RUNS: u32 = 3;
/// So does a clean-up that has stopped early. Other programs may free a little room again and again.
const MOST_EARLY_ENDS: u32 = 3;

/// Reclaims space for one attempt, in the background.
pub struct Cleanup {
    context: Context,
    attempt: AttemptId,
    /// The epochs whose objects no manifest will name.
    revoked: Arc<Mutex<BTreeSet<Epoch>>>,
    running: Option<JoinHandle<Freed>>,
    runs: u32,
    /// How many of those have stopped early, because other room had come.
    early_ends: u32,
    /// How many of those have followed waste.
    wasteful_runs: u32,
    /// Whether there has been waste since the last of them.
    has_waste: bool,
    /// When the last of them ended.
    waste_freed_at: Duration,
}

impl Cleanup {
    pub fn new(context: &Context, attempt: AttemptId) -> Self {
        Self {
            context: context.clone(),
            attempt,
            revoked: Arc::default(),
            running: None,
            runs: 0,
            early_ends: 0,
            wasteful_runs: 0,
            has_waste: false,
            waste_freed_at: Duration::ZERO,
        }
    }

    pub fn note_revoked(&mut self, epoch: Epoch) {
        self.revoked.lock().insert(epoch);
    }

    pub fn note_waste(&mut self) {
        self.has_waste = self.wasteful_runs < MOST_WASTEFUL_RUNS;
    }

    /// Whether `grant`, which has found no room, might have found some after a clean-up.
    pub fn excuses(&self, grant: Grant) -> bool {
        let has_more_to_free = self.runs < THOROUGH_RUNS + self.early_ends.min(MOST_EARLY_ENDS);
        has_more_to_free || self.has_waste || grant.since < self.waste_freed_at
    }

    /// Starts to free space, unless that is under way. In a folder, the attempt writes in `dir`.
    pub fn start(&mut self, dir: String) {
        let (context, attempt) = (self.context.clone(), self.attempt);
        let revoked = self.revoked.clone();
        let is_first = !self.has_run();
        let free = async move {
            let mut freed = revoked.lock().clone();
            let made = context.make_room(attempt, &freed, is_first).await;
            let extent = made.unwrap_or_else(|why| {
                tracing::warn!(%attempt, "cannot free space: {why}");
                Freed::All
            });
            // All nodes find the store full together, so most grants are revoked after this began.
            loop {
                let rest = &*revoked.lock() - &freed;
                if rest.is_empty() {
                    return extent;
                }
                freed.extend(&rest);
                context.storage.discard(&dir, &GivenUp::grants(attempt, rest)).await;
            }
        };
        self.running.get_or_insert_with(|| self.context.host.task(free));
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Whether space has been reclaimed once. A server that is still full then is really full.
    pub fn has_run(&self) -> bool {
        self.runs > 0
    }

    /// Waits until space has been freed. Nothing is lost if the future is dropped.
    ///
    /// # Errors
    /// If the save has meanwhile lost to a rival.
    pub async fn finished(&mut self) -> Result<(), SheafError> {
        let Some(running) = &mut self.running else { return pending().await };
        let freed = running.await;
        self.running = None;
        match freed {
            Freed::All => {}
            Freed::PerhapsEnough => self.early_ends += 1,
            Freed::InVain(conflict) => return Err(conflict),
        }
        self.runs += 1;
        if std::mem::take(&mut self.has_waste) {
            self.wasteful_runs += 1;
            self.waste_freed_at = self.context.host.now();
        }
        Ok(())
    }
}
