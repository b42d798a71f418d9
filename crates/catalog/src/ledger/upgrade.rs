//! Taking over a catalog that an earlier build has written.
//!
//! Clients talk to etcd directly, so no protocol version keeps them from the catalog of a cluster
//! that still runs that build, and one write of the head would stop that cluster. So nobody uses
//! a catalog whose head has an earlier version, until enough servers show that the cluster has been upgraded.
//!
//! One of them then gives checksums to the records that have none, and last rewrites the head, which
//! shuts earlier builds out. That changes no value and is not logged. Any server can go on from
//! where another has stopped.

use std::collections::BTreeSet;

use sheaf_core::ServerId;
use sheaf_core::catalog_log::Head;
use sheaf_core::quorum::Copies;
use sheaf_format::{Stored, checked};

use super::Ledger;
use super::transaction::Transaction;
use crate::keys::Key;
use crate::{CatalogError, Item, Swap};

/// A swap is sent before it would have more records or more bytes than this.
const BATCH_RECORDS: usize = 4096;
const BATCH_BYTES: usize = 1 << 20;

impl Ledger {
    /// Takes over the catalog of `cluster` from an earlier build, unless that has been done. The
    /// servers that are `upgraded` have just answered in this build's protocol.
    ///
    /// # Errors
    /// If the catalog is not taken over yet. It is always safe to try again.
    pub async fn take_over(
        &self,
        cluster: &str,
        upgraded: &BTreeSet<ServerId>,
    ) -> Result<(), CatalogError> {
        // Every server asks again and again during an upgrade, so only the head is read at first.
        let mut found = self.read(&[]).await?;
        let head = found.head()?;
        head.require_cluster(cluster).map_err(CatalogError::Foreign)?;
        if head
            .policy
            .as_ref()
            .is_some_and(|policy| policy.quorums().copies(upgraded) < Copies::Quorum)
        {
            return Err(CatalogError::NoQuorum);
        }
        if !found.is_of_earlier_build() {
            return Ok(());
        }
        if found.lacks_checksums() {
            self.rewrite_all().await?;
        } else {
            // Each member judges the swap by its own version of the head.
            self.require_one_head(found.incarnation).await?;
            found.put(&Key::head(), &head);
            self.swap_or_yield(found.into_swap(&[Key::head().into()])).await?;
        }
        tracing::info!("took over the catalog of an earlier version");
        Ok(())
    }

    /// Gives every record its checksum, and the head last.
    async fn rewrite_all(&self) -> Result<(), CatalogError> {
        let mut items = self.read_agreed().await?;
        let head_key = Key::head().0;
        let is_bare_head = |item: &Item| item.key == head_key && checked::is_bare(&item.value);
        let Some(head_version) = items.iter().find(|it| is_bare_head(it)).map(|it| it.version)
        else {
            return Ok(());
        };
        self.add_checksums(items.iter_mut().filter(|item| item.key != head_key)).await?;

        // Any change to a file or a run since the read has given the head another version.
        let found = Transaction::new(items, 0);
        let tally = Some(found.tally_of_files());
        let head = Head { tally, run_bytes: Some(found.run_bytes()), ..found.head()? };
        let stored = checked::wrap(&head_key, &head.encode());
        let expect = vec![(head_key.clone(), head_version)];
        self.swap_or_yield(Swap { expect, write: vec![(head_key, Some(stored))] }).await
    }

    /// The lasting records, as two members give them alike. One member's word would not do: a checksum
    /// over a value that has rotted would vouch for it for ever.
    async fn read_agreed(&self) -> Result<Vec<Item>, CatalogError> {
        let lasting = [Key::head().into(), Key::all_files(), Key::all_runs(), Key::all_log()];
        let mut answers = self.catalog.read_from_each(&lasting).await?;
        if answers.len() < 2 {
            return self.catalog.read(&lasting).await;
        }
        while let Some(answer) = answers.pop() {
            if answers.contains(&answer) {
                return Ok(answer);
            }
        }
        Err(CatalogError::Unreachable("no two of its members have the same records".into()))
    }

    /// Rewrites the `items` that are bare, which also mends a member that has another value.
    async fn add_checksums(
        &self,
        items: impl Iterator<Item = &mut Item>,
    ) -> Result<(), CatalogError> {
        let mut batch = Swap::default();
        let mut bytes = 0;
        for item in items.filter(|item| checked::is_bare(&item.value)) {
            item.value = checked::wrap(&item.key, &item.value);
            let size = 2 * item.key.len() + item.value.len();
            if batch.write.len() == BATCH_RECORDS || bytes + size > BATCH_BYTES {
                self.swap_or_yield(std::mem::take(&mut batch)).await?;
                bytes = 0;
            }
            batch.expect.push((item.key.clone(), item.version));
            batch.write.push((item.key.clone(), Some(item.value.clone())));
            bytes += size;
        }
        self.swap_or_yield(batch).await
    }

    /// Fails if another has got in between, who is most likely a server at the same work.
    async fn swap_or_yield(&self, swap: Swap) -> Result<(), CatalogError> {
        match swap.write.is_empty() || self.catalog.swap(&swap).await? {
            true => Ok(()),
            false => Err(CatalogError::EarlierVersion),
        }
    }
}
