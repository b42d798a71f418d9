//! Waiting between tries, on the host's clock. [`sheaf_core::retry`] decides when to give up.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::retry::{RetryLimit, Tries};
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::Backoff;

use crate::context::Context;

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

#[cfg(test)]
mod tests {
    use sheaf_core::testing::cluster;

    use super::*;
    use crate::testing::context;

    /// When a step that always fails is given up, if the catalog takes `delay` to answer meanwhile.
    async fn given_up_after(delay: Duration) -> Duration {
        let context = context(cluster(0, 0));
        let policy = RetryPolicy::new(&context, Duration::from_secs(20));
        let fail = async {
            let mut retries = policy.start(1);
            while retries.wait_or_fail(Status::Unavailable.because("")).await.is_ok() {}
            context.host.now()
        };
        tokio::join!(fail, policy.watch(context.host.sleep(delay))).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_prompt_answer_from_the_catalog_adds_no_time() {
        assert!((24..27).contains(&given_up_after(Duration::from_secs(3)).await.as_secs()));
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_counts_from_the_end_of_an_overdue_answer() {
        assert!((124..127).contains(&given_up_after(Duration::from_secs(100)).await.as_secs()));
    }
}
