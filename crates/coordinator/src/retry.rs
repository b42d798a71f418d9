//! Waiting between tries, on the host's clock. [`sheaf_core::retry`] decides when to give up.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sheaf_core::message::aggregator::{AggregatorError, Task};
use sheaf_core::plan::Grant;
use sheaf_core::retry::{Failure, RetryLimit, TaskTries, Tries};
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::Backoff;

use crate::context::Context;

/// For how long one attempt retries. Its clones share one clock.
#[derive(Clone)]
pub struct RetryPolicy<'a> {
    context: &'a Context,
    limit: Arc<Mutex<RetryLimit>>,
    /// The last task that failed, in a dispatch that was given up.
    hopeless_task: Arc<Mutex<Option<Arc<Task>>>>,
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
        let limit = RetryLimit::new(&context.cluster, silence, context.host.now());
        Self { context, limit: Arc::new(limit.into()), hopeless_task: Arc::default() }
    }

    /// How long everything may fail before the attempt is refused with `status`.
    pub fn timeout(&self, status: Status) -> Duration {
        self.limit.lock().timeout(status)
    }

    /// See [`TaskTries::failed`].
    pub fn task_failed(
        &self,
        tries: &mut TaskTries,
        grant: Grant,
        error: &AggregatorError,
        running: impl Iterator<Item = Grant>,
    ) -> bool {
        tries.failed(grant, error, running, self.failure(), &mut self.limit.lock())
    }

    /// See [`TaskTries::succeeded`].
    pub fn task_succeeded(&self, tries: &mut TaskTries, grant: Grant) {
        tries.succeeded(grant, &mut self.limit.lock(), self.context.host.now());
    }

    /// Gives the attempt up, for want of `task`. See [`RetryLimit::refuse`].
    pub fn refuse(&self, task: Option<Arc<Task>>) {
        self.limit.lock().refuse();
        *self.hopeless_task.lock() = task;
    }

    /// See [`RetryLimit::start_clock`].
    pub fn start_clock(&self) {
        self.limit.lock().start_clock(self.context.host.now());
    }

    /// See [`RetryLimit::need_all_servers`].
    pub fn need_all_servers(&self) {
        self.limit.lock().need_all_servers();
    }

    /// The task for want of which the attempt was given up, if it was.
    pub fn take_hopeless_task(&self) -> Option<Arc<Task>> {
        self.hopeless_task.lock().take()
    }

    /// See [`RetryLimit::has_lacked_servers`].
    pub fn has_lacked_servers(&self, since: Duration) -> bool {
        self.limit.lock().has_lacked_servers(since, self.context.host.now())
    }

    /// See [`RetryLimit::start_again`].
    pub fn start_again(&self) -> bool {
        self.limit.lock().start_again()
    }

    fn failure(&self) -> Failure {
        let Context { host, servers, .. } = self.context;
        let has_absent_server = !servers.down().is_empty();
        Failure { at: host.now(), hung_for: servers.hung_for(), has_absent_server }
    }

    /// Watches the servers while the attempt is stuck, and ends only if it is hopeless. Without this,
    /// only aggregators would know that tasks have been waiting for hung disks.
    pub async fn until_hopeless(&self, parity: u8) -> SheafError {
        let Context { host, cluster, servers, .. } = self.context;
        let tick = timeouts::stuck_attempt_tick(cluster);
        let mut short_for = Duration::ZERO;
        loop {
            host.sleep(tick).await;
            if !self.limit.lock().is_stuck(host.now()) {
                short_for = Duration::ZERO;
                continue;
            }
            tokio::join!(biased; host.timeout(tick, servers.health()), host.sleep(tick));
            // Counted in ticks, so that a pause of this process is not blamed on the servers.
            short_for =
                if servers.are_short(parity) { short_for + 2 * tick } else { Duration::ZERO };
            if self.limit.lock().is_hopeless(short_for, host.now()) {
                return Status::Unavailable.because(
                    "nothing has been read or written for a long time, and more storage servers are \
                     out than parity covers: see `sheaf status`",
                );
            }
        }
    }

    /// Waits for an `answer` from the catalog or the job's nodes, and takes note if it is overdue.
    pub async fn watch<T>(&self, answer: impl Future<Output = T>) -> T {
        let (Context { host, cluster, .. }, mut answer) = (self.context, pin!(answer));
        let asked = host.now();
        if let Some(prompt) = host.timeout(timeouts::overdue_answer(cluster), &mut answer).await {
            return prompt;
        }
        self.limit.lock().begin_overdue(asked);
        let _overdue = Overdue(self);
        answer.await
    }

    /// Begins a step that is tried at `least` so many times.
    pub fn start(&self, least: u32) -> Retries<'a> {
        let backoff = Backoff::up_to(timeouts::retry_pause(&self.context.cluster));
        let tries = Tries::at_least(least, self.context.host.now());
        Retries { policy: self.clone(), tries, backoff }
    }
}

impl Retries<'_> {
    /// Waits until the next try is due, or gives `error` back if there is to be none.
    pub async fn wait_or_fail(&mut self, error: SheafError) -> Result<(), SheafError> {
        self.note_or_fail(error)?;
        self.backoff.wait(&self.policy.context.host).await;
        Ok(())
    }

    /// As [`Self::wait_or_fail`], for a caller that goes on with something else at once.
    pub fn note_or_fail(&mut self, error: SheafError) -> Result<(), SheafError> {
        tracing::debug!("a try has failed: {error}");
        let failure = self.policy.failure();
        match self.tries.failed(&error, failure, &mut self.policy.limit.lock()) {
            true => Ok(()),
            false => Err(error),
        }
    }
}

impl Drop for Retries<'_> {
    fn drop(&mut self) {
        self.tries.end(&mut self.policy.limit.lock(), self.policy.context.host.now());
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
