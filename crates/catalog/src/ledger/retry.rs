//! Asking the catalog again when it does not answer.

use std::time::Duration;

use sheaf_core::{SheafError, timeouts};
use sheaf_net::Backoff;

use super::Ledger;
use crate::CatalogError;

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
            waited += (self.host.now() - began).min(timeouts::CATALOG_CALL);
        }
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
