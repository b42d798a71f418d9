//! Which tasks run, of more than an aggregator has memory for.
//!
//! A task holds its turn for a whole cell, which a job on a slow network may need minutes for.
//!
//! - A free turn goes to the run that has fewest, and of its tasks to the one that came first.
//! - A run that has had no turn for a while *recalls* one. That ends the newest task of the run that
//!   has most, if that run has several. A small call may also end a large call's only task.
//! - The oldest task is never recalled, so some task always finishes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::RunId;
use sheaf_net::Host;
use tokio::sync::Notify;

/// An aggregator's turns. Its clones share them.
#[derive(Clone)]
pub struct Turns(Arc<Mutex<State>>);

struct State {
    total: usize,
    next_ticket: u64,
    /// In the order in which they were given their turns.
    running: Vec<Claim>,
    /// By ticket.
    waiting: BTreeMap<u64, Claim>,
}

struct Claim {
    ticket: u64,
    run: RunId,
    is_small: bool,
    is_recalled: bool,
    signals: Arc<Signals>,
}

#[derive(Default)]
struct Signals {
    given: Notify,
    recalled: Notify,
}

/// A task's place in the queue, and then its turn. Dropping it gives up either.
pub struct Turn {
    turns: Turns,
    ticket: u64,
    signals: Arc<Signals>,
}

impl Turns {
    pub fn new(total: usize) -> Self {
        let state = State { total, next_ticket: 0, running: Vec::new(), waiting: BTreeMap::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for a turn for a task of `run`, and tries to recall one after each `patience`.
    pub async fn take(&self, host: &Host, run: RunId, is_small: bool, patience: Duration) -> Turn {
        let turn = self.queue(run, is_small);
        loop {
            tokio::select! {
                biased;
                () = turn.signals.given.notified() => break,
                () = async { host.sleep(patience).await } => self.0.lock().recall_for(turn.ticket),
            }
        }
        turn
    }

    fn queue(&self, run: RunId, is_small: bool) -> Turn {
        let mut state = self.0.lock();
        let ticket = state.next_ticket;
        state.next_ticket += 1;
        let signals = Arc::<Signals>::default();
        let claim = Claim { ticket, run, is_small, is_recalled: false, signals: signals.clone() };
        state.waiting.insert(ticket, claim);
        state.give_free_turn(false);
        Turn { turns: self.clone(), ticket, signals }
    }

    /// Whether no turn is free.
    pub fn is_exhausted(&self) -> bool {
        let state = self.0.lock();
        state.running.len() >= state.total
    }
}

impl State {
    fn turns_of(&self, run: RunId) -> usize {
        self.running.iter().filter(|claim| claim.run == run).count()
    }

    /// A turn that `was_recalled` goes to a small call if one may have it. Otherwise a large call's
    /// only task could have been ended for the sake of another large call.
    fn give_free_turn(&mut self, was_recalled: bool) {
        if self.running.len() >= self.total {
            return;
        }
        let rank = |claim: &&Claim| (self.turns_of(claim.run), was_recalled && !claim.is_small);
        let next = self.waiting.values().min_by_key(rank).map(|claim| claim.ticket);
        if let Some(claim) = next.and_then(|ticket| self.waiting.remove(&ticket)) {
            claim.signals.given.notify_one();
            self.running.push(claim);
        }
    }

    fn recall_for(&mut self, ticket: u64) {
        let Some(waiter) = self.waiting.get(&ticket) else { return };
        // One at a time, or each waiting task of a run would end a task of its own.
        if self.turns_of(waiter.run) > 0 || self.running.iter().any(|claim| claim.is_recalled) {
            return;
        }
        let turns_at = |place: &usize| self.turns_of(self.running[*place].run);
        let may_end = |place: &usize| {
            turns_at(place) > 1 || waiter.is_small && !self.running[*place].is_small
        };
        // Of equals, this takes the last.
        if let Some(place) = (1..self.running.len()).filter(may_end).max_by_key(turns_at) {
            self.running[place].is_recalled = true;
            self.running[place].signals.recalled.notify_one();
        }
    }
}

impl Turn {
    /// Returns when the task must end, because another run needs its turn.
    pub async fn until_recalled(&self) {
        self.signals.recalled.notified().await;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.turns.0.lock();
        state.waiting.remove(&self.ticket);
        if let Some(place) = state.running.iter().position(|claim| claim.ticket == self.ticket) {
            let ended = state.running.remove(place);
            state.give_free_turn(ended.is_recalled);
        }
    }
}
