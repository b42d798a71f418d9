//! Asking the catalog again when it does not answer.

use std::time::Duration;

use sheaf_core::{SheafError, Status, timeouts};
use sheaf_net::Backoff;

use super::Ledger;
use crate::CatalogError;

/// The error of a call whose key the catalog refuses, although it has accepted it before.
pub(super) fn key_was_changed() -> SheafError {
    let refusal = CatalogError::Denied;
    Status::Denied
        .because(format!("{refusal}. If it was changed, start the job again with the new one"))
}

impl Ledger {
    /// Asks until the catalog answers or refuses the key, or `timeout` runs out.
    ///
    /// One try counts for no longer than a call may take, so that a pause of this process does not
    /// use up the time.
    pub async fn retry_for<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        timeout: Duration,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let may_pass = |error: &CatalogError| {
            use CatalogError::{EarlierVersion, NoQuorum, Unreachable};
            matches!(error, Unreachable(_) | NoQuorum | EarlierVersion)
        };
        self.retry_while(timeout, may_pass, ask).await
    }

    /// As [`Self::retry_for`], and an outdated catalog gets the same time to be recovered.
    ///
    /// The first try does not count: it may have waited for servers while the catalog was well.
    pub async fn retry_through_recovery<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        timeout: Duration,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let may_pass = |error: &CatalogError| {
            !matches!(
                error,
                CatalogError::Denied | CatalogError::Foreign(_) | CatalogError::Refused(_)
            )
        };
        match ask().await {
            Err(error) if may_pass(&error) => self.retry_while(timeout, may_pass, ask).await,
            result => Ok(result?),
        }
    }

    async fn retry_while<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        timeout: Duration,
        may_pass: fn(&CatalogError) -> bool,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        let (mut waited, mut last_mark) = (Duration::ZERO, None);
        let mut backoff = Backoff::up_to(Duration::from_millis(500));
        loop {
            let began = self.host.now();
            let answer = ask().await;
            // Each new reason for being outdated needs a new recovery, which gets the whole time.
            if let Err(CatalogError::Outdated(mark)) = &answer
                && last_mark.replace(mark.clone()).is_none_or(|last| last != *mark)
            {
                waited = Duration::ZERO;
            }
            match answer {
                Err(error) if may_pass(&error) && waited < timeout => {
                    backoff.wait(&self.host).await
                }
                result => return Ok(result?),
            }
            waited += self.host.now().saturating_sub(began).min(timeouts::CATALOG_CALL);
        }
    }

    /// Makes a `change` that can be repeated, so that an error means that it has not been made.
    ///
    /// The catalog takes a change before the servers copy it. So an empty one goes first, and gets the
    /// `timeout`. If the quorum goes after that, this waits for its return, as a commit does.
    pub async fn change_for_certain<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        timeout: Duration,
        change: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.retry_for(timeout, || self.fresh_position()).await?;
        Ok(self.retry_forever(change).await)
    }

    /// As [`Self::retry_forever`], for a caller that has no outcome in doubt. A process reads its key only
    /// once, so it is no use to wait for a catalog that refuses that.
    pub async fn retry_unless_denied<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Result<T, SheafError> {
        self.retry_forever(|| async {
            match ask().await {
                Err(CatalogError::Denied) => Ok(Err(key_was_changed())),
                answer => answer.map(Ok),
            }
        })
        .await
    }

    /// Asks until the catalog answers, and logs now and then why it is waiting.
    pub async fn retry_forever<T, F: Future<Output = Result<T, CatalogError>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> T {
        const LOG_EVERY: Duration = Duration::from_secs(10);
        let mut backoff = Backoff::up_to(Duration::from_millis(500));
        let mut next_log = self.host.now() + LOG_EVERY / 10;
        loop {
            match ask().await {
                Ok(answer) => return answer,
                Err(error) if self.host.now() >= next_log => {
                    tracing::warn!("waiting to learn the outcome, because {error}");
                    next_log = self.host.now() + LOG_EVERY;
                }
                Err(_) => {}
            }
            backoff.wait(&self.host).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use async_trait::async_trait;
    use sheaf_core::Cluster;
    use sheaf_core::catalog_log::{Policy, Replication};
    use sheaf_core::message::server::Replicate;
    use sheaf_core::quorum::Copies;
    use sheaf_net::Host;
    use sheaf_net::testing::TestMachine;

    use super::*;
    use crate::{MemoryCatalog, Replicas};

    /// Servers that confirm so many more requests.
    struct Leaving(AtomicU32);

    #[async_trait]
    impl Replicas for Leaving {
        fn cluster(&self) -> &str {
            "cluster"
        }

        async fn replicate(
            &self,
            _: Replicate,
            _: Option<&Policy>,
            _: Copies,
            _: Duration,
        ) -> Replication {
            let are_up = self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
            let copies = if are_up { Copies::Durable } else { Copies::Few };
            Replication { copies, ..Replication::default() }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_fails_only_if_it_was_not_made_whenever_the_quorum_goes() {
        const PATIENCE: Duration = Duration::from_secs(10);
        for confirmations in 0..3 {
            let host = Host::new(TestMachine::new(1));
            let ledger = Ledger::new(&host, Arc::new(MemoryCatalog::default()));
            let cluster = Cluster { id: "cluster".into(), ..sheaf_core::testing::cluster(3, 0) };
            let keeping = |keep| Some(Policy { keep, ..Policy::of(&cluster) });
            ledger.change_policy(|_| keeping(5)).await.unwrap();

            let servers = Arc::new(Leaving(confirmations.into()));
            let ledger = ledger.replicated_to(servers.clone(), Duration::from_secs(4));
            let lower = || ledger.change_policy(|_| keeping(1));
            let come_back = async {
                host.sleep(60 * PATIENCE).await;
                servers.0.store(u32::MAX, Relaxed);
            };
            let (changed, ()) = tokio::join!(ledger.change_for_certain(PATIENCE, lower), come_back);
            let expected =
                if confirmations == 0 { (false, keeping(5)) } else { (true, keeping(1)) };
            assert_eq!((changed.is_ok(), ledger.peek_policy().await.unwrap()), expected);
        }
    }
}
