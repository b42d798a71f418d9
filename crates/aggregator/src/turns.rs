//! Which tasks run, of more than an aggregator has memory for.
//!
//! A task holds its turn for a whole cell, which a job on a slow network may need minutes for.
//!
//! - A free turn goes to the run that has fewest, and of its tasks to the one that came first.
//! - A run that has had no turn for a while *recalls* one. That ends the newest task of the run that
//!   has most, if that run has several. A small call may also end a large call's only task.
//! - So may a large call, if that task [crawls](Pace) and none of the call's own has. Calls that all
//!   crawl therefore do not end each other's tasks over and over.
//! - The oldest task is never recalled, so some task always finishes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{AttemptId, RunId};
use sheaf_net::Host;
use tokio::sync::Notify;

use crate::meter::ByteCounter;

/// How many of the calls that have crawled are remembered.
const CRAWLERS_KEPT: usize = 1024;

/// A task that wants a turn.
#[derive(Clone)]
pub struct Applicant {
    pub attempt: AttemptId,
    pub is_small: bool,
    pub moved: ByteCounter,
    pub least_pace: Pace,
}

/// A task *crawls* if it has had its turn for this `time`, and has moved fewer `bytes` in each.
#[derive(Clone, Copy)]
pub struct Pace {
    pub bytes: u64,
    pub time: Duration,
}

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
    /// The calls of which a task was crawling when its turn ended, the latest last.
    crawlers: VecDeque<AttemptId>,
}

struct Claim {
    ticket: u64,
    task: Applicant,
    /// When it was given its turn.
    since: Duration,
    is_recalled: bool,
    signals: Arc<Signals>,
}

impl Claim {
    fn is_crawling(&self, now: Duration) -> bool {
        let Pace { bytes, time } = self.task.least_pace;
        let periods = now.saturating_sub(self.since).div_duration_f64(time);
        periods >= 1.0 && (self.task.moved.progress() as f64) < bytes as f64 * periods
    }
}

#[derive(Default)]
struct Signals {
    given: Notify,
    recalled: Notify,
}

/// A task's place in the queue, and then its turn. Dropping it gives up either.
pub struct Turn {
    turns: Turns,
    host: Host,
    ticket: u64,
    signals: Arc<Signals>,
}

impl Turns {
    pub fn new(total: usize) -> Self {
        let state = State {
            total,
            next_ticket: 0,
            running: Vec::new(),
            waiting: BTreeMap::new(),
            crawlers: VecDeque::new(),
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Waits for a turn for `task`, and tries to recall one after each `patience`.
    pub async fn take(&self, host: &Host, task: Applicant, patience: Duration) -> Turn {
        let turn = self.queue(host, task);
        loop {
            tokio::select! {
                biased;
                () = turn.signals.given.notified() => break,
                () = async { host.sleep(patience).await } => {
                    self.0.lock().recall_for(turn.ticket, host.now());
                }
            }
        }
        turn
    }

    fn queue(&self, host: &Host, task: Applicant) -> Turn {
        let mut state = self.0.lock();
        let ticket = state.next_ticket;
        state.next_ticket += 1;
        let signals = Arc::<Signals>::default();
        let claim = Claim {
            ticket,
            task,
            since: Duration::ZERO,
            is_recalled: false,
            signals: signals.clone(),
        };
        state.waiting.insert(ticket, claim);
        state.give_free_turn(false, host.now());
        Turn { turns: self.clone(), host: host.clone(), ticket, signals }
    }

    /// How many tasks can run at once.
    pub fn total(&self) -> usize {
        self.0.lock().total
    }

    /// Whether no turn is free.
    pub fn is_exhausted(&self) -> bool {
        let state = self.0.lock();
        state.running.len() >= state.total
    }
}

impl State {
    fn turns_of(&self, run: RunId) -> usize {
        self.running.iter().filter(|claim| claim.task.attempt.run == run).count()
    }

    fn has_crawled(&self, claim: &Claim) -> bool {
        self.crawlers.contains(&claim.task.attempt)
    }

    /// A turn that `was_recalled` goes to a small call if one may have it, or else to one that has not
    /// crawled. Otherwise a call's only task could have been ended for one with no right to that.
    fn give_free_turn(&mut self, was_recalled: bool, now: Duration) {
        if self.running.len() >= self.total {
            return;
        }
        let rank = |claim: &&Claim| {
            let is_passed_over = was_recalled && !claim.task.is_small;
            let turns = self.turns_of(claim.task.attempt.run);
            (turns, is_passed_over, is_passed_over && self.has_crawled(claim))
        };
        let next = self.waiting.values().min_by_key(rank).map(|claim| claim.ticket);
        if let Some(claim) = next.and_then(|ticket| self.waiting.remove(&ticket)) {
            claim.signals.given.notify_one();
            self.running.push(Claim { since: now, ..claim });
        }
    }

    fn recall_for(&mut self, ticket: u64, now: Duration) {
        let Some(waiter) = self.waiting.get(&ticket) else { return };
        // One at a time, or each waiting task of a run would end a task of its own.
        if self.turns_of(waiter.task.attempt.run) > 0
            || self.running.iter().any(|claim| claim.is_recalled)
        {
            return;
        }
        let turns_at = |place: &usize| self.turns_of(self.running[*place].task.attempt.run);
        let has_crawled = self.has_crawled(waiter);
        let may_end = |place: &usize| {
            let holder = &self.running[*place];
            let has_priority = waiter.task.is_small || !has_crawled && holder.is_crawling(now);
            turns_at(place) > 1 || has_priority && !holder.task.is_small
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
            let now = self.host.now();
            if ended.is_crawling(now) && !state.has_crawled(&ended) {
                state.crawlers.push_back(ended.task.attempt);
                if state.crawlers.len() > CRAWLERS_KEPT {
                    state.crawlers.pop_front();
                }
            }
            state.give_free_turn(ended.is_recalled, now);
        }
    }
}
