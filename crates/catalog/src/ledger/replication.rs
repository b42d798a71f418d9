//! Having the servers copy a state of the catalog before anyone acts on it.
//!
//! This is the only check for a catalog that was lost or rolled back. It comes after the read or
//! the swap that it confirms, so a pause in between cannot make it stale.
//!
//! A caller that cannot reach a quorum may go by what others have recorded in the catalog's head:
//! that this incarnation has been verified, and how far the log is durable.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sheaf_core::AttemptId;
use sheaf_core::catalog_log::{Head, KEPT_CHANGES, LogEntry, LogPosition};
use sheaf_core::message::server::Replicate;
use sheaf_core::quorum::Copies;
use sheaf_net::InjectedBug;

use super::Ledger;
use super::outcomes::copies_for;
use crate::CatalogError;
use crate::keys::Key;

/// How often a caller that reaches too few servers asks whether the catalog knows of more copies.
const POLLS: u32 = 8;

/// The servers that keep copies of the catalog.
#[async_trait]
pub trait Replicas: Send + Sync {
    /// The id of their cluster.
    fn cluster(&self) -> &str;

    /// Sends `request` to all of them, and waits until it is durable or all that can have answered.
    /// Once `limit` has passed, the `needed` copies will do. Also says where the copies are that
    /// have gone further and, if there is no quorum, those whose servers answer but did not
    /// confirm.
    async fn replicate(
        &self,
        request: Replicate,
        parity: Option<u8>,
        needed: Copies,
        limit: Duration,
    ) -> (Copies, Vec<LogPosition>);
}

impl Ledger {
    /// The same ledger, checked against `replicas`. It waits `limit` for those that are slow.
    pub fn replicated_to(&self, replicas: Arc<dyn Replicas>, limit: Duration) -> Self {
        let replicas = (!self.catalog.is_in_folder()).then_some((replicas, limit));
        Self { replicas, ..self.clone() }
    }

    /// Has the servers copy the state that ends in `head`, in which `keys` changed last. Fails if
    /// they come to fewer copies than `needed`, or if that state turns out to be outdated.
    pub(super) async fn replicate(
        &self,
        head: &Head,
        keys: Vec<String>,
        needed: Copies,
    ) -> Result<Copies, CatalogError> {
        let replicas =
            self.replicas.as_ref().filter(|_| !self.host.has_bug(InjectedBug::NoReplication));
        let Some((replicas, limit)) = replicas else { return Ok(Copies::Durable) };
        head.require_cluster(replicas.cluster()).map_err(CatalogError::Foreign)?;
        let (position, parity) = (head.position, head.policy.as_ref().map(|policy| policy.parity));
        let (is_own_change, request) = (!keys.is_empty(), Replicate { position, keys });
        // A verified catalog is as good as a quorum, so only durability is worth a long wait.
        let awaited = if needed == Copies::Durable { needed } else { Copies::Few };
        let (copies, others) = replicas.replicate(request, parity, awaited, *limit).await;
        if copies >= needed.max(Copies::Quorum) {
            // If a copy has taken this catalog's place, the servers have changes that it lacks.
            if !is_own_change && !others.is_empty() {
                self.check_against(position, &others).await?;
            }
            return Ok(copies);
        }
        // This process may be cut off from servers that have their copies all the same.
        for _ in 0..POLLS {
            let now = self.check_against(position, &others).await?;
            let is_enough = match needed {
                Copies::Few => true,
                _ if now.verified != Some(self.incarnation().await?) => false,
                Copies::Quorum => true,
                Copies::Durable => now.copied >= position.index,
            };
            if is_enough {
                return Ok(copies);
            }
            self.host.sleep(*limit / POLLS).await;
        }
        Err(CatalogError::NoQuorum)
    }

    /// Checks that the catalog still includes `ours`, and all that the `others` have. So a server
    /// that cannot reach the catalog still exposes a rollback, through this process. A server that
    /// this process cannot reach does so by marking the catalog itself.
    async fn check_against(
        &self,
        ours: LogPosition,
        others: &[LogPosition],
    ) -> Result<Head, CatalogError> {
        let found = self.read_if_current(&Key::log_at(&[&[ours], others].concat())).await?;
        if found.head()?.position.generation != ours.generation || !found.continues(ours)? {
            return Err(CatalogError::Unreachable("it was restored or recovered just now".into()));
        }
        for &other in others {
            if !found.continues(other)? {
                let why = format!("it lacks change {}, which a server has", other.index);
                return Err(CatalogError::Outdated(why));
            }
        }
        found.head()
    }

    /// Whether attempt `id` has committed, in the part of the log that is known to be durable.
    pub(super) async fn has_durable_commit(&self, id: AttemptId) -> Result<bool, CatalogError> {
        if self.replicas.is_none() || self.catalog.is_in_folder() {
            return Ok(false);
        }
        let mut found = self.read_if_current(&[Key::run(id.run).into()]).await?;
        let (head, outcome) = (found.head()?, found.run(id.run)?.outcomes.outcome(id.call));
        // The entries that a recovery writes name no attempts, and it knows of no copies.
        if copies_for(id, outcome.as_ref()) < Copies::Durable
            || head.copied == 0
            || head.position.index - head.copied > KEPT_CHANGES as u64
        {
            return Ok(false);
        }
        let later: Vec<_> = (head.copied + 1..=head.position.index).map(Key::log).collect();
        let found = self
            .read_if_current(&later.iter().cloned().map(Into::into).collect::<Vec<_>>())
            .await?;
        let is_other = |key| {
            Ok::<_, CatalogError>(
                found.get(key)?.is_some_and(|entry: LogEntry| entry.ended != Some(id)),
            )
        };
        later.iter().try_fold(true, |so_far, key| Ok::<_, CatalogError>(so_far && is_other(key)?))
    }

    /// Fails unless the catalog shows that these `commits`, which it had at `ours`, are durable. A
    /// verified catalog has lost nothing, but it can still lose a commit that too few servers have.
    /// That attempt then fails, so nobody may have read its checkpoint.
    pub(super) async fn require_durable_commits(
        &self,
        ours: LogPosition,
        commits: &[AttemptId],
    ) -> Result<(), CatalogError> {
        if commits.is_empty() {
            return Ok(());
        }
        let runs = commits.iter().map(|id| Key::run(id.run).into());
        let found = self.read_if_current(&Vec::from_iter(runs.chain([Key::all_log()]))).await?;
        if !found.includes(ours)? {
            return Err(CatalogError::Unreachable("it was restored or recovered just now".into()));
        }
        let head = found.head()?;
        for index in head.copied.max(head.trimmed) + 1..=ours.index {
            let ended = found.get(&Key::log(index))?.and_then(|entry| entry.ended);
            let Some(id) = ended.filter(|id| commits.contains(id)) else { continue };
            // A run goes on to another call, or leaves, only once it has seen its commit durable.
            let decided = found.get(&Key::run(id.run))?.and_then(|run| run.outcomes.decided);
            if decided.is_some_and(|(call, _)| call == id.call) {
                return Err(CatalogError::NoQuorum);
            }
        }
        Ok(())
    }

    /// Succeeds if all that the catalog has now is durable.
    pub async fn require_durable(&self) -> Result<(), CatalogError> {
        self.replicate(&self.read_if_current(&[]).await?.head()?, Vec::new(), Copies::Durable)
            .await
            .map(drop)
    }

    /// Logs a change that changes nothing, and gives a position that includes it. Only a server
    /// that follows this very catalog can reach that position.
    pub async fn fresh_position(&self) -> Result<LogPosition, CatalogError> {
        self.try_change(&[], |transaction| {
            (transaction.entry, transaction.needs) =
                (Some(LogEntry::default()), Some(Copies::Durable));
            Ok(())
        })
        .await?;
        Ok(self.read_if_current(&[]).await?.head()?.position)
    }

    /// Stops all use of the catalog of `cluster`, unless a copy at `position` can follow it after
    /// all. Says whether it did.
    pub async fn mark_outdated(
        &self,
        cluster: &str,
        position: LogPosition,
        why: &str,
    ) -> Result<bool, CatalogError> {
        let keys = [Key::head().into(), Key::log(position.index).into()];
        self.try_change(&keys, |transaction| {
            let head = transaction.head()?;
            let is_outdated =
                head.require_cluster(cluster).is_ok() && !transaction.continues(position)?;
            if is_outdated {
                transaction.put(&Key::head(), &Head { outdated: Some(why.to_owned()), ..head });
            }
            Ok(is_outdated)
        })
        .await
    }

    /// Records how far the log is durable, for callers that cannot reach the servers. Also removes
    /// old entries, if there are many.
    ///
    /// A server whose position has been trimmed away accepts the catalog unchecked. So trimming
    /// needs a quorum: a catalog that was rolled back must never get that far.
    pub async fn maintain_log(&self) -> Result<(), CatalogError> {
        /// The most entries that are removed at a time.
        const BATCH: u64 = 4096;
        let (seen, checkpoint) = (self.read_if_current(&[]).await?.head()?, KEPT_CHANGES as u64);
        let (position, mut trim_to) = (seen.position, 0);
        if seen.copied == position.index {
            return Ok(());
        }
        self.replicate(&seen, Vec::new(), Copies::Durable).await?;
        if position.index >= seen.trimmed + 2 * checkpoint {
            trim_to = (position.index - checkpoint).min(seen.trimmed + BATCH);
        }
        let keys = [Key::head().into(), Key::log(position.index).into()];
        self.try_change(&keys, |transaction| {
            let (head, entry) = (transaction.head()?, transaction.get(&Key::log(position.index))?);
            if entry.is_some_and(|entry| entry.nonce == position.nonce) {
                (head.trimmed + 1..=trim_to).for_each(|old| transaction.erase(&Key::log(old)));
                let (trimmed, copied) =
                    (head.trimmed.max(trim_to), head.copied.max(position.index));
                transaction.put(&Key::head(), &Head { trimmed, copied, ..head });
            }
            Ok(())
        })
        .await
    }
}
