//! The loop of reading, changing and swapping that every rule goes through.

use std::time::Duration;

use sheaf_core::catalog_log::{Head, LogEntry};
use sheaf_core::quorum::Copies;
use sheaf_net::{Backoff, InjectedBug};

use super::Ledger;
use super::transaction::Transaction;
use crate::keys::Key;
use crate::{CatalogError, Selector};

impl Ledger {
    /// Reads the head and the selected records, even from a catalog that is outdated.
    pub(super) async fn read(&self, selectors: &[Selector]) -> Result<Transaction, CatalogError> {
        let selectors = [&[Key::head().into()], selectors].concat();
        let (items, incarnation) = self.catalog.read_with_incarnation(&selectors).await?;
        Ok(Transaction::new(items, incarnation))
    }

    /// Reads the head and the selected records, unless the catalog is known to be outdated.
    pub(super) async fn read_if_current(
        &self,
        selectors: &[Selector],
    ) -> Result<Transaction, CatalogError> {
        let found = self.read(selectors).await?;
        found.head()?.outdated.map_or(Ok(found), |why| Err(CatalogError::Outdated(why)))
    }

    /// Applies `rule` to `keys` atomically, trying again for as long as others get in between.
    /// Then waits for the copies on the servers that the rule has said it needs.
    pub(super) async fn try_change<T>(
        &self,
        keys: &[Selector],
        mut rule: impl FnMut(&mut Transaction) -> Result<T, CatalogError>,
    ) -> Result<T, CatalogError> {
        let mut backoff = Backoff::up_to(Duration::from_millis(100));
        loop {
            let mut transaction = self.read_if_current(keys).await?;
            let result = rule(&mut transaction)?;
            let needs = transaction.needs.max(transaction.misses_run.then_some(Copies::Quorum));
            if self.catalog.is_in_folder() {
                if self.swap_in_folder(transaction, keys, needs.is_some()).await? {
                    return Ok(result);
                }
                continue;
            }
            let mut head = transaction.head()?;
            let (mut guarded, mut written) = (keys.to_vec(), Vec::new());
            if let Some(entry) = transaction.entry.take() {
                written.clone_from(&entry.keys);
                self.append(&mut transaction, &mut head, entry);
                guarded.push(Key::head().into());
            }
            let shown = std::mem::take(&mut transaction.shown_commits);
            let swap = transaction.into_swap(&guarded);
            if swap.write.is_empty() || self.catalog.swap(&swap).await? {
                if let Some(needs) = needs
                    && self.replicate(&head, written, needs).await? < Copies::Quorum
                {
                    self.require_durable_commits(head.position, &shown).await?;
                }
                return Ok(result);
            }
            backoff.wait(&self.host).await;
        }
    }

    /// A folder has no servers to copy a change. Instead, a result that `is_reported` to anyone
    /// must rest on a swap, even if there is nothing to write: a read alone may be stale.
    async fn swap_in_folder(
        &self,
        mut transaction: Transaction,
        keys: &[Selector],
        is_reported: bool,
    ) -> Result<bool, CatalogError> {
        transaction.date_runs(self.host.date());
        let is_final = transaction.is_final || self.host.has_bug(InjectedBug::StaleOutcome);
        match (transaction.changed.is_empty(), is_reported, is_final) {
            (true, false, _) => Ok(true),
            // Thousands of ranks may ask for the same final outcome at once.
            (true, true, true) => self.catalog.sync().await.map(|()| true),
            _ => self.catalog.swap(&transaction.into_swap(keys)).await,
        }
    }

    /// Adds `entry` to the log, and moves `head` on to it.
    pub(super) fn append(&self, transaction: &mut Transaction, head: &mut Head, entry: LogEntry) {
        let nonce = self.host.random();
        (head.position.index, head.position.nonce) = (head.position.index.saturating_add(1), nonce);
        transaction.put(&Key::log(head.position.index), &LogEntry { nonce, ..entry });
        transaction.put(&Key::head(), head);
    }

    /// As [`Self::try_change`], waiting for as long as it takes.
    pub(super) async fn change<T>(
        &self,
        keys: &[Selector],
        rule: impl Fn(&mut Transaction) -> Result<T, CatalogError>,
    ) -> T {
        self.retry_forever(|| self.try_change(keys, &rule)).await
    }
}
