//! Letting tasks outlive the links on which they came.
//!
//! One task may be minutes of a node's work, which a reset or a short pause must not throw away.
//!
//! - A grant begins at most once, however often it is sent. Two runs would write under one epoch.
//! - A task stops at once if its request is withdrawn.
//! - If its link breaks instead, it stops when its [patience](RunTask::patience) or its call has ended, unless
//!   the request has come again by then.
//! - Outside a leader nothing tells when a call has ended. There a task waits only briefly for a coordinator that
//!   has hung up, which dials again at once unless its job has ended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use sheaf_core::message::aggregator::{AggregatorError, Done, RunTask};
use sheaf_core::{AttemptId, Epoch, timeouts};
use sheaf_net::{Host, Incoming, JoinHandle, Link};

use crate::local::LocalNode;

/// So many answers are kept in case they were lost on their way. No more tasks run at once.
const KEPT_ANSWERS: usize = 8;
/// The grants of so many calls are remembered. Nothing can be written for a call that ended before those.
const KEPT_ATTEMPTS: usize = 4;

type Key = (AttemptId, Epoch);
type Answer = Result<Done, AggregatorError>;

pub struct Grants {
    host: Host,
    /// The leader in this process, if there is one.
    leader: Option<Arc<dyn LocalNode>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    begun: BTreeMap<AttemptId, BTreeSet<Epoch>>,
    running: BTreeMap<Key, Running>,
    answered: VecDeque<(Key, Answer)>,
}

struct Running {
    task: Shared<JoinHandle<Answer>>,
    /// How many requests wait for it, and how many have in all.
    waiting: u32,
    requests: u32,
}

/// A request that waits for a task. Dropping it decides whether the task goes on.
struct Waiter {
    grants: Arc<Grants>,
    key: Key,
    link: Link,
    patience: Duration,
}

impl Grants {
    pub fn new(host: &Host, leader: Option<Arc<dyn LocalNode>>) -> Arc<Self> {
        Arc::new(Self { host: host.clone(), leader, state: Mutex::default() })
    }

    /// The answer of the task that was `asked` for, which `run` does unless it has begun before.
    pub async fn answer<F: Future<Output = Answer> + Send + 'static>(
        self: Arc<Self>,
        asked: Incoming<RunTask>,
        run: impl FnOnce(Incoming<RunTask>) -> F,
    ) -> Answer {
        let RunTask { attempt, epoch, patience, must_have_begun, .. } = asked.request;
        if patience.is_zero() {
            return run(asked).await;
        }
        let key = (attempt, epoch);
        let link = asked.link.clone();
        let task = {
            let mut state = self.state.lock();
            if state.begin(key) && !must_have_begun {
                let task = self.host.task(run(asked)).shared();
                state.running.insert(key, Running { task, waiting: 0, requests: 0 });
            }
            let Some(running) = state.running.get_mut(&key) else { return state.old_answer(key) };
            running.waiting += 1;
            running.requests += 1;
            running.task.clone()
        };
        let _waiter = Waiter { grants: self.clone(), key, link, patience };
        let answer = task.await;
        self.state.lock().end(key, &answer);
        answer
    }

    /// Stops a task in the end, unless it has had more than so many `requests` by then.
    async fn stop_unless_resumed(self: Arc<Self>, key: Key, requests: u32, patience: Duration) {
        let is_left =
            |state: &State| state.running.get(&key).is_some_and(|it| it.requests == requests);
        // Counted in ticks, so that a pause of this process does not use the time up.
        let mut waited = Duration::ZERO;
        let is_in_call = || self.leader.as_ref().is_none_or(|leader| leader.crew(key.0).is_ok());
        while waited < patience && is_in_call() && is_left(&self.state.lock()) {
            self.host.sleep(timeouts::NEIGHBOUR_TICK).await;
            waited += timeouts::NEIGHBOUR_TICK;
        }
        let mut state = self.state.lock();
        if is_left(&state) {
            state.running.remove(&key);
        }
    }
}

impl State {
    /// Says whether this grant is new.
    fn begin(&mut self, (attempt, epoch): Key) -> bool {
        if !self.begun.contains_key(&attempt) && self.begun.len() == KEPT_ATTEMPTS {
            self.begun.pop_first();
        }
        self.begun.entry(attempt).or_default().insert(epoch)
    }

    fn end(&mut self, key: Key, answer: &Answer) {
        if self.running.remove(&key).is_some() {
            self.answered.push_front((key, answer.clone()));
            self.answered.truncate(KEPT_ANSWERS);
        }
    }

    fn old_answer(&self, key: Key) -> Answer {
        match self.answered.iter().find(|(other, _)| *other == key) {
            Some((_, answer)) => answer.clone(),
            None => {
                Err(AggregatorError::Node("a task was stopped while its link was broken".into()))
            }
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut state = self.grants.state.lock();
        let Some(running) = state.running.get_mut(&self.key) else { return };
        running.waiting -= 1;
        let Running { waiting, requests, .. } = *running;
        if !self.link.is_closed() {
            state.running.remove(&self.key);
        } else if waiting == 0 {
            drop(state);
            let may_have_ended = self.grants.leader.is_none() && self.link.was_hung_up();
            let patience = if may_have_ended { timeouts::HUNG_UP_GRANT } else { self.patience };
            let wait = self.grants.clone().stop_unless_resumed(self.key, requests, patience);
            self.grants.host.spawn(wait.boxed());
        }
    }
}
