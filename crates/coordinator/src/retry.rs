//! Waiting between tries, and watching the servers meanwhile. [`sheaf_core::retry`] decides when to give up.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use sheaf_core::message::aggregator::Task;
use sheaf_core::plan::Grant;
use sheaf_core::retry::{Lack, RefusalClock, Sign, TaskTries, Work, may_pass};
use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::{Backoff, JoinHandle};

use crate::context::Context;

/// For how long one attempt retries. Its clones share one clock.
#[derive(Clone)]
pub struct RetryPolicy<'a> {
    context: &'a Context,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    clock: RefusalClock,
    advanced_at: Duration,
    ticker: Weak<Mutex<JoinHandle<()>>>,
    sends_no_probes: bool,
    /// Whether all that is left for the attempt to do is to read.
    only_reads: bool,
    /// The latest errors of tries, for a refusal that comes between two: one for lack of room, and one not.
    last_no_space: Option<SheafError>,
    last_other_error: Option<SheafError>,
    failures: u64,
    /// When the attempt was last seen to read back what it has written.
    read_back_at: Duration,
    /// How many answers from the catalog or the job's nodes are overdue now.
    overdue: u32,
    /// When the attempt was first seen to lack anything.
    lacking_since: Option<Duration>,
    /// Whether the attempt has been given up, so that no outer step tries again.
    is_refused: bool,
    has_started_again_after_refusal: bool,
    /// The last task that failed, in a dispatch that was given up.
    hopeless_task: Option<Arc<Task>>,
}

impl State {
    fn note_error(&mut self, error: &SheafError) {
        self.failures += 1;
        match error.status {
            Status::NoSpace => self.last_no_space = Some(error.clone()),
            _ => self.last_other_error = Some(error.clone()),
        }
    }

    /// Why the attempt is to be refused now, without waiting for a try to fail, if it is.
    fn reason_to_refuse(&self) -> Option<SheafError> {
        let sign =
            if self.clock.lacks_servers() { Sign::Shortage } else { self.clock.overdue()? };
        match sign {
            Sign::NoRoom => self.last_no_space.clone(),
            Sign::Failure => self.last_other_error.clone(),
            Sign::Shortage => Some(Status::Unavailable.because(
                "more storage servers than this call can do without have been down, stalled or \
                 very slow for a long time: see `sheaf status`",
            )),
        }
    }
}

/// Keeps the clock going until it is dropped.
pub struct Ticker {
    _task: Arc<Mutex<JoinHandle<()>>>,
}

/// Counts an answer as overdue until it is dropped.
struct Overdue<'p, 'a>(&'p RetryPolicy<'a>);

impl Drop for Overdue<'_, '_> {
    fn drop(&mut self) {
        self.0.state().overdue -= 1;
    }
}

/// The retries of one step. Dropping them says that the step is done, unless it was given up.
pub struct Retries<'a> {
    policy: RetryPolicy<'a>,
    work: Work,
    backoff: Backoff,
    _ticker: Ticker,
}

impl<'a> RetryPolicy<'a> {
    /// The policy of a run whose ranks may be silent for `silence`.
    pub fn new(context: &'a Context, silence: Duration) -> Self {
        let clock = RefusalClock::new(&context.cluster, silence);
        let state = State { clock, advanced_at: context.host.now(), ..State::default() };
        Self { context, state: Arc::new(state.into()) }
    }

    /// For a step that every rank takes. It learns of the servers only from its own requests, since probes
    /// from all ranks to all servers would swamp them.
    pub fn without_probes(self) -> Self {
        self.state().sends_no_probes = true;
        self
    }

    /// Takes note that the attempt will write nothing to the servers.
    pub fn note_only_reads(&self) {
        self.state().only_reads = true;
    }

    /// The state, with its clock brought up to now.
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let now = self.context.host.now();
        let elapsed = now.saturating_sub(std::mem::replace(&mut state.advanced_at, now));
        let is_in_touch = state.overdue == 0;
        state.clock.advance(elapsed, is_in_touch);
        if state.clock.lacks_anything() {
            state.lacking_since.get_or_insert(now);
        }
        state
    }

    /// How long ago the attempt first lacked anything. Promise 7's minute may have begun then.
    pub fn time_since_first_lack(&self) -> Duration {
        let since = self.state().lacking_since;
        since.map_or(Duration::ZERO, |since| self.context.host.now().saturating_sub(since))
    }

    /// How many tries have failed so far, of all the attempt's steps and tasks.
    pub fn failures(&self) -> u64 {
        self.state.lock().failures
    }

    /// Takes note that the read-back was getting on so long `ago`.
    pub fn note_reading_back(&self, ago: Duration) {
        let at = self.context.host.now().saturating_sub(ago);
        let mut state = self.state.lock();
        state.read_back_at = state.read_back_at.max(at);
    }

    /// How long ago that last was.
    pub fn time_since_reading_back(&self) -> Duration {
        self.context.host.now().saturating_sub(self.state.lock().read_back_at)
    }

    /// Must be held while anything is tried, or the clock takes a slow try for a pause of this process.
    pub fn ticker(&self) -> Ticker {
        if let Some(task) = self.state().ticker.upgrade() {
            return Ticker { _task: task };
        }
        let context = self.context.clone();
        let state = self.state.clone();
        let tick = async move { RetryPolicy { context: &context, state }.keep_ticking().await };
        let task = Arc::new(Mutex::new(self.context.host.task(tick)));
        self.state().ticker = Arc::downgrade(&task);
        Ticker { _task: task }
    }

    async fn keep_ticking(&self) {
        let Context { host, cluster, servers, .. } = self.context;
        loop {
            host.sleep(timeouts::stuck_attempt_tick(cluster)).await;
            if self.state().clock.is_held_up() {
                if !self.state().sends_no_probes {
                    servers.probe_all();
                }
                let only_reads = self.state().only_reads;
                let supply =
                    if only_reads { servers.supply_for_reading() } else { servers.supply() };
                self.state().clock.observe(supply);
                tracing::debug!(?supply, "the attempt is held up");
            }
        }
    }

    /// See [`TaskTries::failed`].
    pub fn task_failed(
        &self,
        tries: &mut TaskTries,
        grant: Grant,
        error: &SheafError,
        running: impl Iterator<Item = Grant>,
    ) -> bool {
        let lack = self.lack(error.status);
        let mut state = self.state();
        state.note_error(error);
        tries.failed(grant, lack, running, &mut state.clock)
    }

    /// Ends soon after some task has failed, unless that is done by then.
    pub async fn until_a_task_fails(&self) {
        while !self.is_any_task_failing() {
            self.context.host.sleep(timeouts::stuck_attempt_tick(&self.context.cluster)).await;
        }
    }

    /// See [`RefusalClock::done`].
    pub fn task_done(&self, task: usize) {
        self.state().clock.done(Work::Task(task));
    }

    /// See [`RefusalClock::is_any_task_failing`].
    pub fn is_any_task_failing(&self) -> bool {
        self.state().clock.is_any_task_failing()
    }

    /// See [`RefusalClock::is_failing`].
    pub fn is_task_failing(&self, task: usize) -> bool {
        self.state().clock.is_failing(Work::Task(task))
    }

    /// See [`RefusalClock::is_unsettled`].
    pub fn is_unsettled(&self) -> bool {
        self.state().clock.is_unsettled()
    }

    /// See [`RefusalClock::moved`].
    pub fn task_moved(&self, ago: Duration) {
        self.state().clock.moved(ago);
    }

    /// See [`RefusalClock::note_hope`].
    pub fn note_hope(&self) {
        self.state().clock.note_hope();
    }

    /// See [`RefusalClock::tasks_given_up`].
    pub fn tasks_ended(&self) {
        self.state().clock.tasks_given_up();
    }

    /// For an attempt that has no tasks yet. Its first one counts as failing while all aggregators `are_down`.
    pub fn note_aggregators_down(&self, are_down: bool) {
        match are_down {
            true => self.state().clock.count_as_failing(Work::Task(0)),
            false => self.state().clock.tasks_ended(),
        }
    }

    /// Gives the attempt up, for want of `task`, so that no outer step tries again.
    pub fn refuse(&self, task: Option<Arc<Task>>) {
        let mut state = self.state();
        state.is_refused = true;
        state.hopeless_task = task;
    }

    /// Whether the attempt has been given up.
    pub fn is_refused(&self) -> bool {
        self.state().is_refused
    }

    /// The task for want of which the attempt was given up, if it was.
    pub fn take_hopeless_task(&self) -> Option<Arc<Task>> {
        self.state().hopeless_task.take()
    }

    /// Says whether the attempt may do its work again, on a record that has been repaired. The
    /// clock runs on. So an attempt that was refused gets one more try, and only once.
    pub fn start_again(&self) -> bool {
        let mut state = self.state();
        if state.is_refused && std::mem::replace(&mut state.has_started_again_after_refusal, true) {
            return false;
        }
        state.is_refused = false;
        true
    }

    fn lack(&self, status: Status) -> Lack {
        match status {
            Status::NoSpace if self.context.servers.down().is_empty() => Lack::Room,
            Status::NoSpace => Lack::RoomInReach,
            _ => Lack::Service,
        }
    }

    /// Runs `work`, and abandons it if [`RefusalClock::lacks_servers`] or [`RefusalClock::overdue`].
    pub async fn while_servers_last<T>(
        &self,
        work: impl Future<Output = Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        tokio::select! {
            biased;
            result = work => result,
            error = self.until_servers_lack() => Err(error),
        }
    }

    async fn until_servers_lack(&self) -> SheafError {
        let Context { host, cluster, .. } = self.context;
        loop {
            host.sleep(timeouts::stuck_attempt_tick(cluster)).await;
            let mut state = self.state();
            if let Some(error) = state.reason_to_refuse() {
                state.is_refused = true;
                return error;
            }
        }
    }

    /// Waits for an `answer` from the catalog or the job's nodes, and takes note if it is overdue.
    pub async fn watch<T>(&self, answer: impl Future<Output = T>) -> T {
        let (Context { host, cluster, .. }, mut answer) = (self.context, pin!(answer));
        if let Some(prompt) = host.timeout(timeouts::overdue_answer(cluster), &mut answer).await {
            return prompt;
        }
        let _overdue = self.overdue();
        answer.await
    }

    /// As [`Self::watch`], for a `change` to the catalog. That also waits for servers, to verify a catalog
    /// that has just started. So it is overdue only while the catalog answers no reads either.
    pub async fn watch_change<T>(&self, change: impl Future<Output = T>) -> T {
        let Context { host, cluster, ledger, .. } = self.context;
        let keep_reading = async {
            host.sleep(timeouts::overdue_answer(cluster)).await;
            let tick = timeouts::stuck_attempt_tick(cluster);
            let mut _overdue = None;
            loop {
                let read = host.timeout(tick, ledger.peek_policy()).await;
                _overdue = (!matches!(read, Some(Ok(_)))).then(|| self.overdue());
                host.sleep(tick).await;
            }
        };
        tokio::select! {
            biased;
            answer = change => answer,
            never = keep_reading => never,
        }
    }

    fn overdue(&self) -> Overdue<'_, 'a> {
        self.state().overdue += 1;
        Overdue(self)
    }

    /// Begins the step with this `name`, which no step around it may have.
    pub fn start(&self, name: &'static str) -> Retries<'a> {
        self.start_work(Work::Step(name))
    }

    /// Begins the rounds of making durable.
    pub fn start_rounds(&self) -> Retries<'a> {
        self.start_work(Work::Rounds)
    }

    fn start_work(&self, work: Work) -> Retries<'a> {
        let backoff = Backoff::up_to(timeouts::retry_pause(&self.context.cluster));
        Retries { policy: self.clone(), work, backoff, _ticker: self.ticker() }
    }
}

impl Retries<'_> {
    /// Waits until the next try is due, or gives `error` back if there is to be none.
    pub async fn wait_or_fail(&mut self, error: SheafError) -> Result<(), SheafError> {
        self.note_or_fail(error)?;
        self.wait().await;
        Ok(())
    }

    /// As [`Self::wait_or_fail`], for a caller that goes on with something else at once.
    pub fn note_or_fail(&mut self, error: SheafError) -> Result<(), SheafError> {
        tracing::debug!("a try has failed: {error}");
        if !may_pass(&error) {
            return Err(error);
        }
        let lack = self.policy.lack(error.status);
        let mut state = self.policy.state();
        state.note_error(&error);
        state.is_refused |=
            !state.clock.failed(self.work, lack) || state.reason_to_refuse().is_some();
        if state.is_refused { Err(error) } else { Ok(()) }
    }

    /// Waits until the next try is due, after a failure that has been noted.
    pub async fn wait(&mut self) {
        self.backoff.wait(&self.policy.context.host).await;
    }

    /// For a step that needs every server, and so counts as failing whenever they are short.
    pub fn need_all_servers(&self) {
        self.policy.state().clock.count_as_failing(self.work);
    }
}

impl Drop for Retries<'_> {
    fn drop(&mut self) {
        let mut state = self.policy.state();
        if !state.is_refused {
            state.clock.done(self.work);
        }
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
            let mut retries = policy.start("fail");
            while retries.wait_or_fail(Status::Unavailable.because("")).await.is_ok() {}
            context.host.now()
        };
        tokio::join!(fail, policy.watch(context.host.sleep(delay))).0
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_ends_at_once_with_an_error_that_cannot_pass() {
        let context = context(cluster(0, 0));
        let mut retries = RetryPolicy::new(&context, Duration::from_secs(20)).start_rounds();
        assert!(retries.wait_or_fail(Status::Corrupt.because("")).await.is_err());
        assert_eq!(context.host.now(), Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn a_repaired_record_gives_a_refused_attempt_one_more_try_and_only_once() {
        let context = context(cluster(0, 0));
        let policy = RetryPolicy::new(&context, Duration::from_secs(20));
        let mut retries = policy.start("fail");
        while retries.wait_or_fail(Status::Unavailable.because("")).await.is_ok() {}
        drop(retries);
        assert!(policy.start_again());
        assert!(policy.start("fail").note_or_fail(Status::Unavailable.because("")).is_err());
        assert!(!policy.start_again());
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
