//! Replacing the catalog's records with a server's copy of them.
//!
//! The catalog stays marked as outdated from the first step to the last, so nobody uses it half
//! filled, and no server's copy moves. A recovery that stops halfway can simply be run again.

use std::collections::BTreeSet;

use sheaf_core::aside_mark::AsideMark;
use sheaf_core::catalog_log::{Head, History, LogEntry, LogPosition, Policy, generation_after};
use sheaf_format::checked;

use super::transaction::Transaction;
use super::{Ledger, damage};
use crate::keys::{FILES, Key, is_replicated};
use crate::{CatalogError, Selector};

/// The most keys that are removed in one swap.
const BATCH: usize = 4096;

/// The records that a recovery replaces. No copy has the rendezvous, which live roots write again. One that
/// stayed could be older than a restored run, whose root would take it for its successor's.
fn replaced() -> Vec<Selector> {
    vec![Key::all_files(), Key::all_runs(), Key::all_open(), Key::all_log(), Key::all_jobs()]
}

/// The records that it leaves, unless they are damaged.
fn left() -> Vec<Selector> {
    vec![Key::maintenance_owner().into(), Key::claim().into()]
}

/// A recovery in progress. If another begins, every further step of this one fails.
pub struct Recovery<'a> {
    ledger: &'a Ledger,
    /// The reason that the head gives for being outdated, which no other recovery gives.
    mark: String,
}

impl Ledger {
    /// Whether the catalog of `cluster` is in use and undamaged, and lacks nothing that the copies at these
    /// `positions` have. Only a verified `incarnation` can rule out what earlier generations had.
    pub async fn is_current(
        &self,
        cluster: &str,
        incarnation: u64,
        positions: &[LogPosition],
    ) -> Result<bool, CatalogError> {
        let found = self.read_head_unless_damaged().await?;
        // A recovery is made of swaps that expect the head, so it would mend only some members.
        self.require_one_head(found.incarnation).await?;
        let head = found.head()?;
        head.require_cluster(cluster).map_err(CatalogError::Foreign)?;
        // Nobody uses an earlier build's catalog, and its records may have no checksums.
        if head.outdated.is_some()
            || found.is_of_earlier_build()
            || self.find_lost_record().await?.is_some()
        {
            return Ok(false);
        }
        let found = match self.read(&[replaced(), left()].concat()).await {
            Err(CatalogError::Outdated(_)) => return Ok(false),
            found => found?,
        };
        let head = found.head()?;
        let is_verified = head.verified == Some(incarnation);
        let agrees =
            |at| if is_verified { found.continues(at) } else { found.is_known_to_include(at) };
        positions.iter().try_fold(head.outdated.is_none(), |so_far, at| Ok(so_far && agrees(*at)?))
    }

    /// Reads the head. A damaged one counts as absent, so that a recovery can replace it.
    async fn read_head_unless_damaged(&self) -> Result<Transaction, CatalogError> {
        let head = [Key::head().into()];
        let (items, incarnation) =
            self.catalog.read_from_sound_member(&head, damage::is_sound).await?;
        let is_damaged = items.iter().any(damage::is_damaged);
        let mut found = Transaction::new(items, incarnation);
        if is_damaged {
            found.disregard(&Key::head().0);
        }
        Ok(found)
    }

    /// Whether the catalog has never been verified, and so has never been used.
    pub async fn is_new(&self) -> Result<bool, CatalogError> {
        Ok(self.read(&[]).await?.head()?.verified.is_none())
    }

    /// Why the catalog must not be used, if that is so.
    pub async fn why_outdated(&self) -> Result<Option<String>, CatalogError> {
        Ok(self.read(&[]).await?.head()?.outdated)
    }

    /// Stops all use of the catalog, in order to recover it.
    pub async fn begin_recovery(&self) -> Result<Recovery<'_>, CatalogError> {
        let mark = format!("recovery {:016x} has begun and not finished", self.host.random());
        loop {
            let mut transaction = self.read_head_unless_damaged().await?;
            let head = Head { outdated: Some(mark.clone()), ..transaction.head()? };
            transaction.put(&Key::head(), &head);
            if self.swap_with_head(transaction).await? {
                return Ok(Recovery { ledger: self, mark });
            }
        }
    }

    async fn swap_with_head(&self, transaction: Transaction) -> Result<bool, CatalogError> {
        self.catalog.swap(&transaction.into_swap(&[Key::head().into()])).await
    }
}

impl Recovery<'_> {
    /// What [`Ledger::why_outdated`] gives for this catalog, and for no other.
    pub fn mark(&self) -> &str {
        &self.mark
    }

    /// Applies `change`, provided that the catalog still has this recovery's mark.
    async fn step(&self, change: impl Fn(&mut Transaction)) -> Result<(), CatalogError> {
        loop {
            let mut transaction = self.ledger.read(&[]).await?;
            if transaction.head()?.outdated.as_ref() != Some(&self.mark) {
                return Err(CatalogError::Unreachable("it was changed during the recovery".into()));
            }
            // A swap may be applied again much later. One that clears would then remove what has
            // been restored since, unless each step makes the versions of the earlier ones stale.
            transaction.touch(&Key::head());
            change(&mut transaction);
            if self.ledger.swap_with_head(transaction).await? {
                return Ok(());
            }
        }
    }

    /// Removes every file, run, rendezvous, open attempt and log entry. The attempts are not brought
    /// back: they fail, since their fences and holds are lost.
    pub async fn clear(&self) -> Result<(), CatalogError> {
        let catalog = &self.ledger.catalog;
        let mut items = catalog.read(&replaced()).await?;
        items.extend(catalog.read(&left()).await?.into_iter().filter(damage::is_damaged));
        let mut keys = BTreeSet::from_iter(items.into_iter().map(|item| item.key));
        // A member whose disk has spoiled a key has a record that the others lack.
        let of_members = catalog.read_from_each(&replaced()).await?;
        keys.extend(of_members.into_iter().flatten().map(|item| item.key));
        for batch in Vec::from_iter(keys).chunks(BATCH) {
            let removals = || batch.iter().map(|key| (key.clone(), None));
            self.step(|transaction| transaction.changed.extend(removals())).await?;
        }
        Ok(())
    }

    /// Writes one page of a server's copy.
    pub async fn restore(&self, records: &[(String, bytes::Bytes)]) -> Result<(), CatalogError> {
        let records = records.iter().filter(|(key, _)| is_replicated(key));
        // A copy keeps a record of an earlier build as it was, until that next changes.
        let stored = |key: &str, value: &[u8]| match checked::is_bare(value) {
            true => checked::wrap(key, value),
            false => value.to_vec(),
        };
        let writes = || records.clone().map(|(key, value)| (key.clone(), Some(stored(key, value))));
        self.step(|transaction| transaction.changed.extend(writes())).await
    }

    /// Continues the copy's `history` in a generation after `newest`, and puts the catalog back in
    /// use. `incarnation` is the one in which the recovery began. `latest_mark` is the highest
    /// [order](AsideMark::order) that a server has.
    pub async fn finish(
        &self,
        history: &History,
        policy: Option<Policy>,
        newest: u64,
        latest_mark: u64,
        incarnation: u64,
    ) -> Result<(), CatalogError> {
        let generation = generation_after(newest, self.ledger.host.date());
        let position = LogPosition { generation, ..history.position() };
        let trimmed = history.index - history.nonces.len() as u64;
        let recovery = self.ledger.host.random();
        let restored = self.ledger.read(&[Key::all_files(), Key::all_runs()]).await?;
        let latest_mark = latest_mark.max(restored.head()?.aside_mark.order);
        let aside_mark = AsideMark::after(latest_mark, self.ledger.host.date(), recovery);
        self.step(|transaction| {
            for LogPosition { index, nonce, .. } in history.changes() {
                transaction.put(&Key::log(index), &LogEntry { nonce, ..LogEntry::default() });
            }
            let (policy, verified) = (policy.clone(), Some(incarnation));
            let mut head = Head { position, trimmed, verified, policy, ..Head::default() };
            head.ancestry.clone_from(&history.ancestry);
            head.ancestry.leave(history.position());
            head.recovery = recovery;
            head.aside_mark = aside_mark;
            head.tally = Some(restored.tally_of_files());
            head.run_bytes = Some(restored.run_bytes());
            // The prefix stands for every file: none may be shown before this change is durable.
            let entry = LogEntry { keys: vec![FILES.into()], ..LogEntry::default() };
            self.ledger.append(transaction, &mut head, entry);
        })
        .await
    }
}
