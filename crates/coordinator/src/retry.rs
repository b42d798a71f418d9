//! When trouble with servers or aggregators has lasted long enough to refuse an attempt.
//!
//! A coordinator cannot tell whether servers and aggregators are gone or its own node is cut off
//! from them. A job must survive a cut that is shorter than a rank may be silent, so nothing is
//! refused as unavailable before that. Nor is anything refused if the catalog or one of the job's
//! nodes was also unreachable recently. A node is then probably cut off, and will come back or be
//! reported as lost by its neighbours in the tree.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::Backoff;

use crate::Context;

/// One attempt's patience. Its clones share what they learn.
#[derive(Clone)]
pub struct RetryPolicy<'a> {
    context: &'a Context,
    /// How long a rank may be silent.
    silence: Duration,
    delays: Arc<Mutex<Delays>>,
}

/// Answers from the catalog or from the job's nodes that were overdue.
#[derive(Default)]
struct Delays {
    still_awaited: u32,
    last_ended: Duration,
}

/// Counts an answer as overdue until it is dropped.
struct Overdue<'p, 'a>(&'p RetryPolicy<'a>);

impl Drop for Overdue<'_, '_> {
    fn drop(&mut self) {
        let mut delays = self.0.delays.lock();
        delays.still_awaited -= 1;
        delays.last_ended = self.0.context.host.now();
    }
}

/// A series of tries at one thing.
pub struct Retries<'a> {
    retry: RetryPolicy<'a>,
    backoff: Backoff,
    /// How many more there are to be, however long they take.
    owed: u32,
    first_failure: Option<Duration>,
    is_last: bool,
}

impl<'a> RetryPolicy<'a> {
    pub fn new(context: &'a Context, silence: Duration) -> Self {
        Self { context, silence, delays: Arc::default() }
    }

    /// How long nothing may work before the attempt is refused with `status`.
    pub fn timeout(&self, status: Status) -> Duration {
        timeouts::refuse_after(&self.context.cluster, self.silence, status)
    }

    /// Whether to refuse with `status`, when nothing has worked for the length of `trouble`.
    pub fn is_over(&self, trouble: Duration, status: Status) -> bool {
        let delays = self.delays.lock();
        let in_touch = self.context.host.now().saturating_sub(delays.last_ended);
        delays.still_awaited == 0 && trouble.min(in_touch) > self.timeout(status)
    }

    /// Waits for an `answer` from the catalog or the job's nodes, and takes note if it is overdue.
    pub async fn watch<T>(&self, answer: impl Future<Output = T>) -> T {
        let (Context { host, cluster, .. }, mut answer) = (self.context, pin!(answer));
        if let Some(prompt) = host.timeout(timeouts::overdue_answer(cluster), &mut answer).await {
            return prompt;
        }
        self.delays.lock().still_awaited += 1;
        let _overdue = Overdue(self);
        answer.await
    }

    /// Begins a series of at `least` so many tries.
    pub fn start(&self, least: u32) -> Retries<'a> {
        let (retry, backoff) =
            (self.clone(), Backoff::up_to(timeouts::retry_pause(&self.context.cluster)));
        Retries { retry, backoff, owed: least, first_failure: None, is_last: false }
    }
}

impl Retries<'_> {
    /// Waits until the next try is due, or gives `failure` back if there is to be none.
    ///
    /// The last is one that *began* when patience was over, so a pause cannot use them up.
    pub async fn wait_or_fail(&mut self, failure: SheafError) -> Result<(), SheafError> {
        let host = &self.retry.context.host;
        let now = host.now();
        let trouble = now - *self.first_failure.get_or_insert(now);
        let is_over = self.retry.is_over(trouble, failure.status);
        let may_pass = matches!(failure.status, Status::Unavailable | Status::NoSpace);
        self.owed = self.owed.saturating_sub(1);
        if !may_pass || (is_over && self.is_last && self.owed == 0) {
            return Err(failure);
        }
        self.is_last = is_over;
        self.backoff.wait(host).await;
        Ok(())
    }
}
