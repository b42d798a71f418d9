//! Keeping several requests, and several windows, on their way at once.
//!
//! After the first error, whatever is still on its way is withdrawn.

use futures::stream::{self, FuturesOrdered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use sheaf_core::message::aggregator::AggregatorError;
use sheaf_net::JoinHandle;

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

/// Windows that are on their way, each in a task of its own. The memory budget bounds them.
pub struct Pipeline<T: 'static> {
    running: FuturesOrdered<JoinHandle<Result<T, AggregatorError>>>,
    finished: Vec<T>,
}

impl<T> Pipeline<T> {
    pub fn new() -> Self {
        Self { running: FuturesOrdered::new(), finished: Vec::new() }
    }

    /// Adds a window, unless an earlier one has failed.
    pub fn push(
        &mut self,
        task: JoinHandle<Result<T, AggregatorError>>,
    ) -> Result<(), AggregatorError> {
        self.running.push_back(task);
        while let Some(Some(result)) = self.running.next().now_or_never() {
            self.finished.push(result?);
        }
        Ok(())
    }

    /// Waits for the first window, if it has not ended and `most` are on their way.
    pub async fn hold_until_first(&mut self, most: usize) -> Result<(), AggregatorError> {
        if self.finished.is_empty() && self.running.len() >= most {
            let first = self.running.try_next().await?;
            self.finished.extend(first);
        }
        Ok(())
    }

    /// Waits for all of them, and gives their results in order.
    pub async fn drain(mut self) -> Result<Vec<T>, AggregatorError> {
        while let Some(finished) = self.running.try_next().await? {
            self.finished.push(finished);
        }
        Ok(self.finished)
    }
}
