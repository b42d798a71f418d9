//! How long a task waits for a node that it cannot reach.
//!
//! The call cannot end without that node, and the job gives it a whole silence. So a task that has work to lose
//! waits as long, and repeats only the request that has failed. It gives up sooner if another job needs its
//! memory. If another aggregator can reach the node, the coordinator has that one race the task.

use std::time::Duration;

use sheaf_core::message::aggregator::{AggregatorError, NodeWait, RunTask};
use sheaf_core::{Cluster, timeouts};
use sheaf_net::Host;
use sheaf_store::OthersWait;

use crate::meter::ByteCounter;

/// That of one task.
#[derive(Clone)]
pub struct Patience {
    host: Host,
    wait: NodeWait,
    limit: Duration,
    /// The limit while `others_wait`. It is enough to get over a reset.
    limit_beside_others: Duration,
    others_wait: OthersWait,
    pub counter: ByteCounter,
}

/// The tries of one request to a node.
pub struct Redials<'a> {
    patience: &'a Patience,
    first_failure: Option<Duration>,
}

impl Patience {
    /// That of the task of `request`, whose bytes `counter` counts.
    pub fn new(
        host: &Host,
        cluster: &Cluster,
        request: &RunTask,
        counter: &ByteCounter,
        others_wait: OthersWait,
    ) -> Self {
        Self {
            host: host.clone(),
            wait: request.node_wait,
            limit: request.patience,
            limit_beside_others: timeouts::job_stall(cluster).min(request.patience),
            others_wait,
            counter: counter.clone(),
        }
    }

    /// Has `ask` repeated while its node cannot be reached, for as long as the task may wait.
    pub async fn repeat<T, F: Future<Output = Result<T, AggregatorError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, AggregatorError> {
        let mut redials = self.redials();
        loop {
            match ask().await {
                Err(error) => redials.wait_or_fail(error).await?,
                answer => return answer,
            }
        }
    }

    /// The tries of one request, for a caller that cannot use [`Self::repeat`].
    pub fn redials(&self) -> Redials<'_> {
        Redials { patience: self, first_failure: None }
    }

    /// For how long after its first failure a request may be repeated, as things are now.
    fn limit(&self) -> Duration {
        match self.wait {
            NodeWait::Always => self.limit,
            NodeWait::OnceItHasMoved if self.counter.has_moved() => match (self.others_wait)() {
                true => self.limit_beside_others,
                false => self.limit,
            },
            NodeWait::OnceItHasMoved | NodeWait::Never => Duration::ZERO,
        }
    }
}

impl Redials<'_> {
    /// Waits until the next try is due, or gives `error` back if there is to be none.
    pub async fn wait_or_fail(&mut self, error: AggregatorError) -> Result<(), AggregatorError> {
        let host = &self.patience.host;
        let now = host.now();
        let waited = now.saturating_sub(*self.first_failure.get_or_insert(now));
        if !matches!(error, AggregatorError::Unreachable(..)) || waited >= self.patience.limit() {
            return Err(error);
        }
        host.sleep(timeouts::REDIAL_PAUSE).await;
        Ok(())
    }
}
