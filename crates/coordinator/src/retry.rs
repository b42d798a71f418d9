//! Waiting between tries, on the host's clock. [`sheaf_core::retry`] decides when to give up.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::retry::{RetryLimit, Tries};
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::Backoff;

use crate::Context;

/// For how long one attempt retries. Its clones share what they learn about overdue answers.
#[derive(Clone)]
pub struct RetryPolicy<'a> {
    context: &'a Context,
    limit: Arc<Mutex<RetryLimit>>,
}

/// Counts an answer as overdue until it is dropped.
struct Overdue<'p, 'a>(&'p RetryPolicy<'a>);

impl Drop for Overdue<'_, '_> {
    fn drop(&mut self) {
        self.0.limit.lock().end_overdue(self.0.context.host.now());
    }
}

/// The retries of one step.
pub struct Retries<'a> {
    policy: RetryPolicy<'a>,
    tries: Tries,
    backoff: Backoff,
}

impl<'a> RetryPolicy<'a> {
    /// The policy of a run whose ranks may be silent for `silence`.
    pub fn new(context: &'a Context, silence: Duration) -> Self {
        Self { context, limit: Arc::new(RetryLimit::new(&context.cluster, silence).into()) }
    }

    /// How long everything may fail before the attempt is refused with `status`.
    pub fn timeout(&self, status: Status) -> Duration {
        self.limit.lock().timeout(status)
    }

    /// Whether to refuse with `status`, when everything has been `failing_for` so long.
    pub fn is_exhausted(&self, failing_for: Duration, status: Status) -> bool {
        self.limit.lock().is_reached(failing_for, status, self.context.host.now())
    }

    /// Waits for an `answer` from the catalog or the job's nodes, and takes note if it is overdue.
    pub async fn watch<T>(&self, answer: impl Future<Output = T>) -> T {
        let (Context { host, cluster, .. }, mut answer) = (self.context, pin!(answer));
        if let Some(prompt) = host.timeout(timeouts::overdue_answer(cluster), &mut answer).await {
            return prompt;
        }
        self.limit.lock().begin_overdue();
        let _overdue = Overdue(self);
        answer.await
    }

    /// Begins a step that is tried at `least` so many times.
    pub fn start(&self, least: u32) -> Retries<'a> {
        let backoff = Backoff::up_to(timeouts::retry_pause(&self.context.cluster));
        Retries { policy: self.clone(), tries: Tries::at_least(least), backoff }
    }
}

impl Retries<'_> {
    /// Waits until the next try is due, or gives `error` back if there is to be none.
    pub async fn wait_or_fail(&mut self, error: SheafError) -> Result<(), SheafError> {
        let host = &self.policy.context.host;
        if !self.tries.failed(&error, &self.policy.limit.lock(), host.now()) {
            return Err(error);
        }
        self.backoff.wait(host).await;
        Ok(())
    }
}
