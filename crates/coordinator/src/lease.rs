//! Keeping an attempt open.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use sheaf_core::{AttemptId, SheafError, Status};

use crate::Context;
use crate::retry::RetryPolicy;

/// While it is renewed, no keeper takes the attempt for abandoned.
pub struct Lease<'a> {
    pub context: &'a Context,
    pub id: AttemptId,
    /// The time between two renewals.
    pub every: Duration,
    /// When the first is due. A pause while the attempt is being opened counts against its lease.
    pub first_due: Duration,
    pub retry: RetryPolicy<'a>,
}

impl Lease<'_> {
    /// Does `work`, unless the attempt is found to be over first.
    pub async fn during<T>(
        &self,
        work: impl Future<Output = Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        tokio::select! {
            biased;
            result = work => result,
            // If the run is lost, the catalog has that as the outcome already.
            Err(over) = self.keep_renewing() => Err(Status::Unavailable.because(over.message)),
        }
    }

    /// Likewise, but also asks afterwards. What an attempt held is reclaimed once it is over, which
    /// looks like damage. So a result that the catalog will not decide on must pass through here.
    pub async fn throughout<T>(
        &self,
        work: impl Future<Output = Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        let result = self.during(work).await;
        self.renew().await.and(result)
    }

    async fn keep_renewing(&self) -> Result<Infallible, SheafError> {
        let host = &self.context.host;
        host.sleep(self.first_due.saturating_sub(host.now())).await;
        loop {
            self.renew().await?;
            host.sleep(self.every).await;
        }
    }

    async fn renew(&self) -> Result<(), SheafError> {
        let (id, no_fences) = (self.id, BTreeSet::new());
        match self.retry.watch(self.context.ledger.renew(id, &no_fences)).await {
            true => Ok(()),
            false => Err(Status::PeerLost.because(format!("attempt {id} was given up"))),
        }
    }
}
