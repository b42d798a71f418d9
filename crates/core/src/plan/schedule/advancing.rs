//! Grants that do only an [instalment](crate::plan::Instalment) of their task.

use super::{Grant, Schedule};
use crate::Epoch;

impl Schedule {
    /// A grant has done so many `bytes` of its task, whose rest is granted before any other. Gives its
    /// rivals, which the caller must withdraw and fence; or `None` if it had been revoked.
    pub fn advanced(&mut self, epoch: Epoch, bytes: u64) -> Option<Vec<Grant>> {
        let grant = self.revoke(epoch)?;
        let cost = &mut self.tasks[grant.task].cost;
        *cost = cost.saturating_sub(bytes).max(bytes).max(1);
        let rivals = self.succeeded(grant);
        // What it has written is kept, so there is nothing to fence.
        self.fenced(grant);
        Some(rivals)
    }

    /// The running grants of the same task that were made before `grant`.
    pub fn elders_of(&self, grant: Grant) -> impl Iterator<Item = Grant> {
        let older = self.grants_of(grant.task).into_iter().filter(move |it| *it < grant.epoch);
        older.map(|epoch| self.running[&epoch])
    }
}
