//! The aggregators in the orders in which a schedule looks for one, so that no event costs a pass over all.

use std::collections::BTreeSet;

/// Of aggregators that can take a task, the least is preferred.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Taker {
    pub recent_failures: u32,
    pub has_unreachable_nodes: bool,
    pub running: usize,
    pub aggregator: usize,
}

/// Of aggregators from whose queues others may take, the greatest is preferred.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Giver {
    pub recent_failures: u32,
    pub queued: usize,
    pub aggregator: usize,
}

/// Where one aggregator is listed.
#[derive(Debug, Clone, Copy, Default)]
pub struct Standing {
    pub taker: Option<Taker>,
    pub giver: Option<Giver>,
    pub has_queued_tasks: bool,
}

#[derive(Debug, Default)]
pub struct Candidates {
    pub takers: BTreeSet<Taker>,
    /// The takers whose own queues are not empty.
    pub with_own_tasks: BTreeSet<Taker>,
    /// The takers that run nothing.
    pub idle: BTreeSet<Taker>,
    pub givers: BTreeSet<Giver>,
}

impl Candidates {
    /// Moves one aggregator from its `old` standing to its `new` one.
    pub fn replace(&mut self, old: Standing, new: Standing) {
        if let Some(taker) = old.taker {
            self.takers.remove(&taker);
            self.with_own_tasks.remove(&taker);
            self.idle.remove(&taker);
        }
        if let Some(giver) = old.giver {
            self.givers.remove(&giver);
        }
        self.takers.extend(new.taker);
        self.with_own_tasks.extend(new.taker.filter(|_| new.has_queued_tasks));
        self.idle.extend(new.taker.filter(|taker| taker.running == 0));
        self.givers.extend(new.giver);
    }
}
