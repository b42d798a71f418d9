//! Keeping an attempt open.

use std::convert::Infallible;
use std::time::Duration;

use sheaf_core::{AttemptId, SheafError, Status};

use crate::context::Context;
use crate::retry::RetryPolicy;

/// While the lease is renewed, maintenance does not abort the attempt as abandoned.
pub struct Lease<'a> {
    pub context: &'a Context,
    pub id: AttemptId,
    /// The time between two renewals.
    pub every: Duration,
    /// When the first renewal is due. It is fixed before the attempt is opened, because a pause
    /// during the opening uses the lease up too.
    pub first_due: Duration,
    pub retry: RetryPolicy<'a>,
}

impl Lease<'_> {
    /// Renews the lease while `step` runs, and abandons `step` if the attempt is found to be over.
    pub async fn during<T>(
        &self,
        step: impl Future<Output = Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        tokio::select! {
            biased;
            result = step => result,
            // If the run is lost, the catalog has that as the outcome already.
            Err(over) = self.keep_renewing() => Err(Status::Unavailable.because(over.message)),
        }
    }

    /// As [`Self::during`], and checks afterwards that the attempt is still open. Once an attempt is
    /// over, what it held is reclaimed, which `step` would report as damage. Use this for any result
    /// that the catalog does not check when it records an outcome.
    pub async fn throughout<T>(
        &self,
        step: impl Future<Output = Result<T, SheafError>>,
    ) -> Result<T, SheafError> {
        let result = self.during(step).await;
        self.renew().await.and(result)
    }

    /// Renews until the attempt is over, for a holder that may be making no call. So it outlasts a catalog
    /// that refuses the key, which may be a passing mistake.
    pub async fn until_over(&self) -> SheafError {
        loop {
            let Err(over) = self.keep_renewing().await;
            if over.status != Status::Denied {
                return Status::Unavailable.because(over.message);
            }
            self.context.host.sleep(self.every).await;
        }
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
        let id = self.id;
        match self.retry.watch_change(self.context.backend.renew(self.context, id)).await? {
            true => Ok(()),
            false => Err(Status::PeerLost.because(format!("attempt {id} was given up"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::records::Purpose;
    use sheaf_core::testing::cluster;
    use sheaf_core::{Call, Checkpoint, FileName, RunId};

    use super::*;
    use crate::testing::context;

    const ID: AttemptId = AttemptId { run: RunId(1), call: Call(1) };
    const EVERY: Duration = Duration::from_secs(4);

    async fn open(context: &Context) -> Lease<'_> {
        let (file, purpose) = (FileName::new("f").unwrap(), Purpose::Save(Checkpoint(1)));
        context.ledger.start_run("job", ID.run, None).await.unwrap();
        context.ledger.open(ID, &file, purpose, EVERY * 6).await.unwrap();
        let retry = RetryPolicy::new(context, EVERY);
        Lease { context, id: ID, every: EVERY, first_due: EVERY, retry }
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_is_abandoned_at_the_first_renewal_after_its_run_is_lost() {
        let context = context(cluster(0, 0));
        let step = async {
            context.host.sleep(EVERY * 5 / 2).await;
            context.ledger.give_up(ID, "a rank died").await.unwrap();
            std::future::pending::<Result<(), _>>().await
        };
        assert!(open(&context).await.during(step).await.is_err());
        assert_eq!(context.host.now().as_secs(), 3 * EVERY.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn damage_that_is_seen_after_the_attempt_has_ended_is_not_reported_as_damage() {
        let context = context(cluster(0, 0));
        let step = async {
            context.ledger.give_up(ID, "a long pause").await.unwrap();
            Err::<(), _>(Status::Corrupt.because("its parts were reclaimed"))
        };
        let error = open(&context).await.throughout(step).await.unwrap_err();
        assert_eq!(error.status, Status::PeerLost);
    }
}
