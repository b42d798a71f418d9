//! Showing a write to the ranks of its open that take no part in the writer's next barrier.
//!
//! Such a writer publishes, and adds one to a count that rank zero keeps. A reader looks at that count, and
//! trusts it for a short *lease*. The writer waits out a lease before it enters the barrier. So a reader asks
//! once in a lease at most, and no rank but the first has to listen.

use std::time::{Duration, Instant};

use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::Result;
use crate::draft::OpenDraft;

/// Adds to an open's count, and gives what that was before.
pub type Counter = Box<dyn FnMut(u64) -> Result<u64> + Send>;

pub struct News {
    /// `None` if rank zero cannot be reached. The reader then asks the store.
    counter: Option<Counter>,
    has_counter_failed: bool,
    lease: Duration,
    seen: u64,
    trusted_until: Instant,
    /// The [round](OpenDraft::round) of this rank's last write, unless the others have been told.
    pub untold: Option<u64>,
}

impl News {
    /// Either all the ranks of `comm` have a `counter`, or none.
    pub fn new(comm: Comm, counter: Option<Counter>) -> Self {
        let lease = timeouts::news_lease(comm.size);
        Self {
            counter,
            has_counter_failed: false,
            lease,
            seen: 0,
            trusted_until: Instant::now(),
            untold: None,
        }
    }

    /// Follows this rank's publishing, and comes before its barrier.
    pub fn tell(&mut self, draft: &OpenDraft) -> Result<()> {
        if self.untold.take() != Some(draft.round) {
            return Ok(());
        }
        if let Some(add) = &mut self.counter {
            add(1)?;
        }
        // Another node's clock may be a little slower.
        std::thread::sleep(self.lease + self.lease / 8);
        Ok(())
    }

    /// Comes before this rank reads by itself.
    pub fn hear(&mut self, draft: &mut OpenDraft) {
        let now = Instant::now();
        if now < self.trusted_until {
            return;
        }
        let counter = self.counter.as_mut().filter(|_| !self.has_counter_failed);
        let count = counter.and_then(|add| add(0).ok());
        self.has_counter_failed = count.is_none();
        if count.is_none_or(|count| std::mem::replace(&mut self.seen, count) != count) {
            draft.mark_stale();
        }
        self.trusted_until = now + self.lease;
    }
}
