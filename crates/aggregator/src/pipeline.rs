//! Keeping several requests, and several windows, on their way at once.
//!
//! After the first error, whatever is still on its way is withdrawn.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::BoxFuture;
use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_core::{Status, timeouts};
use sheaf_net::{Host, JoinHandle};

/// Requests that one window, or one round of listing, has out at a time.
const AT_ONCE: usize = 8;

/// Runs `requests`, never more than [`AT_ONCE`], and hands over each answer as it comes.
pub async fn few_at_a_time<T, F: Future<Output = Result<T, AggregatorError>>>(
    requests: impl Iterator<Item = F>,
    mut take: impl FnMut(T),
) -> Result<(), AggregatorError> {
    let mut answers = stream::iter(requests).buffer_unordered(AT_ONCE);
    while let Some(answer) = answers.try_next().await? {
        take(answer);
    }
    Ok(())
}

/// How windows follow each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overlap {
    /// Up to so many are on their way at once, each in a task of its own. Servers and disks need that.
    AtMost(usize),
    /// One thread does every stage of one window after another, so that the bytes stay in its core's cache.
    /// That suits the page cache, to which the caller's own core copies. A window must hold no memory
    /// before it is polled.
    InTurn,
}

impl Overlap {
    /// For windows that wait for a budget before they begin.
    pub const BY_BUDGET: Self = Self::AtMost(usize::MAX);
}

type Stages<T> = BoxFuture<'static, Result<T, AggregatorError>>;

/// Windows that are on their way through their stages.
pub struct Pipeline<T: 'static> {
    host: Host,
    overlap: Overlap,
    /// The most that are on their way until the first has ended.
    on_trust: usize,
    running: FuturesOrdered<JoinHandle<Result<T, AggregatorError>>>,
    queued: Vec<Stages<T>>,
    finished: Vec<T>,
}

impl<T: Send> Pipeline<T> {
    /// A pipeline with no window yet.
    pub fn new(host: &Host, overlap: Overlap) -> Self {
        Self {
            host: host.clone(),
            overlap,
            on_trust: usize::MAX,
            running: FuturesOrdered::new(),
            queued: Vec::new(),
            finished: Vec::new(),
        }
    }

    /// The same pipeline, with at most so many `windows` on their way until the first has ended.
    pub fn trusting(self, windows: usize) -> Self {
        Self { on_trust: windows, ..self }
    }

    /// Adds all the `stages` of a window, and waits until another may be added. Fails if an earlier one has.
    pub async fn push(
        &mut self,
        stages: impl Future<Output = Result<T, AggregatorError>> + Send + 'static,
    ) -> Result<(), AggregatorError> {
        let Overlap::AtMost(most) = self.overlap else {
            self.queued.push(stages.boxed());
            return Ok(());
        };
        self.running.push_back(self.host.task(stages));
        while let Some(Some(result)) = self.running.next().now_or_never() {
            self.finished.push(result?);
        }
        let most = if self.finished.is_empty() { most.min(self.on_trust) } else { most };
        if self.running.len() >= most {
            let first = self.running.try_next().await?;
            self.finished.extend(first);
        }
        Ok(())
    }

    /// Waits for all of them, and gives their results in order.
    pub async fn drain(mut self) -> Result<Vec<T>, AggregatorError> {
        if !self.queued.is_empty() {
            let ended = Arc::new(AtomicU64::new(0));
            return tokio::select! {
                biased;
                results = self.host.thread(in_turn(self.queued, ended.clone())) => results,
                error = stalled(&self.host, &ended) => Err(error),
            };
        }
        while let Some(finished) = self.running.try_next().await? {
            self.finished.push(finished);
        }
        Ok(self.finished)
    }
}

async fn in_turn<T>(
    windows: Vec<Stages<T>>,
    ended: Arc<AtomicU64>,
) -> Result<Vec<T>, AggregatorError> {
    let mut results = Vec::new();
    for window in windows {
        results.push(window.await?);
        ended.fetch_add(1, Relaxed);
        // Nothing else here waits, and a task that is withdrawn stops only at a wait.
        tokio::task::yield_now().await;
    }
    Ok(results)
}

/// Ends once no window has `ended` for a long time. A thread that is stuck in a call cannot say so itself.
async fn stalled(host: &Host, ended: &AtomicU64) -> AggregatorError {
    // Counted in ticks, so that a pause of this process is not blamed on the file system.
    const TICKS: u32 = 10;
    let mut quiet = 0;
    while quiet < TICKS {
        let before = ended.load(Relaxed);
        host.sleep(timeouts::STRAND_STALL / TICKS).await;
        quiet = if ended.load(Relaxed) == before { quiet + 1 } else { 0 };
    }
    let seconds = timeouts::STRAND_STALL.as_secs();
    let why = format!("waiting for the file system, which has not answered for {seconds} s");
    tracing::warn!("{why}");
    Status::Unavailable.because(why).into()
}
