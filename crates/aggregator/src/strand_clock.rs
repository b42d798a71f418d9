//! How the coordinator finds a task whose strands are all stuck.
//!
//! A strand is on its task's clock until it ends itself, however another has failed. Once one has succeeded
//! the clock shows nothing, since a late strand is then told by [`Finished`](sheaf_core::strands::Finished).

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::ObjectId;
use sheaf_core::message::aggregator::CheckGrant;

/// The clock of one task.
#[derive(Default)]
pub struct StrandClock(Mutex<Moves>);

#[derive(Default)]
struct Moves {
    /// When each running strand began or last moved.
    running: BTreeMap<ObjectId, Duration>,
    has_any_succeeded: bool,
}

impl StrandClock {
    fn last_move(&self) -> Option<(ObjectId, Duration)> {
        let moves = self.0.lock();
        let (strand, at) = moves.running.iter().max_by_key(|(_, at)| **at)?;
        (!moves.has_any_succeeded).then_some((*strand, *at))
    }
}

/// Keeps a strand on a clock until it is dropped.
pub struct OnClock<'a> {
    clock: &'a StrandClock,
    strand: ObjectId,
}

impl<'a> OnClock<'a> {
    pub fn start(clock: &'a StrandClock, strand: ObjectId, now: Duration) -> Self {
        clock.0.lock().running.insert(strand, now);
        Self { clock, strand }
    }

    pub fn note_move(&self, now: Duration) {
        self.clock.0.lock().running.insert(self.strand, now);
    }

    pub fn note_success(self) {
        self.clock.0.lock().has_any_succeeded = true;
    }
}

impl Drop for OnClock<'_> {
    fn drop(&mut self) {
        self.clock.0.lock().running.remove(&self.strand);
    }
}

/// The clocks of an aggregator's tasks.
#[derive(Clone, Default)]
pub struct StrandClocks(Arc<Mutex<Vec<Weak<StrandClock>>>>);

impl StrandClocks {
    pub fn start(&self) -> Arc<StrandClock> {
        let clock = Arc::default();
        let mut all = self.0.lock();
        all.retain(|other| other.strong_count() > 0);
        all.push(Arc::downgrade(&clock));
        clock
    }

    /// The running strand of `grant` that last began or moved, and when.
    pub fn last_move(&self, grant: &CheckGrant) -> Option<(ObjectId, Duration)> {
        let all = self.0.lock();
        let mut shown = all.iter().filter_map(|clock| clock.upgrade()?.last_move());
        shown.find(|(id, _)| (id.attempt, id.epoch) == (grant.attempt, grant.epoch))
    }
}
