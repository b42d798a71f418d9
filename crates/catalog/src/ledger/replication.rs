//! Having the servers copy a state of the catalog before anyone acts on it.
//!
//! This is the only check for a catalog that was lost or rolled back. It comes after the read or
//! the swap that it confirms, so a pause in between cannot make it stale.
//!
//! A caller that cannot reach a quorum may go by what others have recorded in the catalog's head:
//! that this incarnation has been verified, and how far the log is durable.
//!
//! A verified catalog has lost nothing, but may still. So every answer passes [`Ledger::confirm`],
//! which lets none rest on a change to a file unless that change is durable.
//!
//! It may also have been replaced by another while it ran on. Only servers can tell, so nothing is
//! said about a file unless one answers, and no checkpoint is denied, or named as the newest,
//! unless a quorum answers or still follows the catalog.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sheaf_core::catalog_log::{Head, KEPT_CHANGES, LogEntry, LogPosition, Policy, Replication};
use sheaf_core::message::server::Replicate;
use sheaf_core::quorum::Copies;
use sheaf_core::{ServerId, timeouts};
use sheaf_net::InjectedBug;

use super::Ledger;
use super::change::Unconfirmed;
use super::transaction::{Denial, Transaction};
use crate::keys::{FILES, Key, file_of};
use crate::{CatalogError, Selector};

/// How often a caller that reaches too few servers asks whether the catalog knows of more copies.
const POLLS: u32 = 8;

/// The error for a catalog whose log, which ends at `now`, has not come through the state that was `read`.
///
/// It names no cause. A restore leads to this, but so does a mere restart while some server is silent.
fn moved_on(read: LogPosition, now: LogPosition) -> CatalogError {
    CatalogError::Unreachable(format!(
        "its log was at {read} when this call read it, and is at {now}, which does not follow from \
         that. Try again"
    ))
}

/// Whether these `witnesses` would have exposed a catalog whose `denial` is wrong.
fn are_enough(policy: &Policy, witnesses: &BTreeSet<ServerId>, denial: Denial) -> bool {
    let is_quorum = || policy.quorums().copies(witnesses) > Copies::Few;
    match denial {
        Denial::Nothing => true,
        // An operator who has given up a quorum has done so in order to read what the others have.
        Denial::OfLater => is_quorum() || policy.has_given_up_all_but(witnesses),
        Denial::OfWanted => is_quorum(),
    }
}

/// The servers that keep copies of the catalog.
#[async_trait]
pub trait Replicas: Send + Sync {
    /// The id of their cluster.
    fn cluster(&self) -> &str;

    /// Sends `request` to all of them, and waits until it is durable or all that can have answered.
    /// Once `limit` has passed, the `needed` copies will do. Quorums are those of the catalog's
    /// `policy`, if it has one yet.
    async fn replicate(
        &self,
        request: Replicate,
        policy: Option<&Policy>,
        needed: Copies,
        limit: Duration,
    ) -> Replication;
}

impl Ledger {
    /// The same ledger, checked against `replicas`. It waits `limit` for those that are slow.
    pub fn replicated_to(&self, replicas: Arc<dyn Replicas>, limit: Duration) -> Self {
        let replicas = Some((replicas, limit));
        Self { replicas, ..self.clone() }
    }

    /// The same ledger, for a caller that has just waited for the slow servers in vain.
    pub(super) fn hurried(&self) -> Self {
        let Some((replicas, limit)) = &self.replicas else { return self.clone() };
        self.replicated_to(replicas.clone(), timeouts::repeated_replication(*limit))
    }

    /// Succeeds if an answer may be given that rests on the records which were `read` in this `state`.
    pub(super) async fn confirm(
        &self,
        state: Unconfirmed,
        read: &[Selector],
    ) -> Result<(), CatalogError> {
        let Unconfirmed { head, written, needs, denial } = state;
        let has_changed_file = written.iter().any(|key| file_of(key).is_some());
        let replication = self.replicate(&head, written, needs).await?;
        let is_tiny = head.policy.as_ref().is_some_and(Policy::reads_with_fewer_than_it_commits);
        match (needs, replication.copies) {
            // One lost server would leave a reader unable to tell that this was reported.
            (_, Copies::Durable) if has_changed_file && is_tiny && self.replicas.is_some() => {
                self.record_durable(head.position, 0).await
            }
            (Copies::Quorum, Copies::Few | Copies::Quorum) => {
                let witnesses = replication.witnesses();
                self.require_durable_files(head.position, read, !witnesses.is_empty()).await?;
                match head.policy.is_none_or(|policy| are_enough(&policy, &witnesses, denial)) {
                    true => Ok(()),
                    false => self.require_followers().await,
                }
            }
            _ => Ok(()),
        }
    }

    /// Succeeds if a quorum follows this catalog now, even one that this process cannot reach. A new
    /// change shows that, once maintenance has recorded it as durable.
    async fn require_followers(&self) -> Result<(), CatalogError> {
        let log = |transaction: &mut Transaction| {
            transaction.log();
            Ok(())
        };
        self.swap_by(&[], log).await?;
        self.require_durable().await
    }

    /// Has the servers copy the state that ends in `head`, in which `keys` changed last. Fails if
    /// they come to fewer copies than `needed`, or if that state turns out to be outdated.
    pub(super) async fn replicate(
        &self,
        head: &Head,
        keys: Vec<String>,
        needed: Copies,
    ) -> Result<Replication, CatalogError> {
        let replicas =
            self.replicas.as_ref().filter(|_| !self.host.has_bug(InjectedBug::NoReplication));
        let Some((replicas, limit)) = replicas else {
            return Ok(Replication { copies: Copies::Durable, ..Replication::default() });
        };
        head.require_cluster(replicas.cluster()).map_err(CatalogError::Foreign)?;
        let position = head.position;
        let is_own_change = !keys.is_empty();
        let request = Replicate { position, keys };
        // A verified catalog is as good as a quorum, so only durability is worth a long wait.
        let awaited = if needed == Copies::Durable { needed } else { Copies::Few };
        let replication = replicas.replicate(request, head.policy.as_ref(), awaited, *limit).await;
        if replication.copies == Copies::Durable {
            *self.seen_durable.lock() = position;
        }
        if replication.copies >= needed.max(Copies::Quorum) {
            // If a copy has taken this catalog's place, the servers have changes that it lacks.
            if !is_own_change && !replication.others.is_empty() {
                self.check_against(position, &replication).await?;
            }
            return Ok(replication);
        }
        // This process may be cut off from servers that have their copies all the same.
        for _ in 0..POLLS {
            let now = self.check_against(position, &replication).await?;
            let is_enough = match needed {
                Copies::Few => true,
                _ if now.verified != Some(self.incarnation().await?) => false,
                Copies::Quorum => true,
                Copies::Durable => now.copied >= position.index,
            };
            if is_enough {
                return Ok(replication);
            }
            self.host.sleep(*limit / POLLS).await;
        }
        Err(CatalogError::NoQuorum)
    }

    /// Checks that the catalog still includes `ours`, and all that the servers have. So a server
    /// that cannot reach the catalog still exposes a rollback, through this process. A server that
    /// this process cannot reach does so by marking the catalog itself.
    async fn check_against(
        &self,
        ours: LogPosition,
        replication: &Replication,
    ) -> Result<Head, CatalogError> {
        let positions = Vec::from_iter(replication.others.values().copied().chain([ours]));
        let found = self.read_if_current(&Key::log_at(&positions)).await?;
        if found.head()?.position.generation != ours.generation || !found.continues(ours)? {
            return Err(moved_on(ours, found.head()?.position));
        }
        let (head, mut objectors) = (found.head()?, BTreeSet::new());
        for (server, position) in &replication.others {
            objectors.extend((!found.continues(*position)?).then_some(*server));
        }
        let Some(theirs) = objectors.first().map(|it| replication.others[it]) else {
            return Ok(head);
        };
        // One member that has rotted lacks changes too, until it is replaced.
        self.compare_heads().await?;
        let why = format!("it lacks change {}, which a server has", theirs.index);
        // Its own servers never mark it if they follow another now, and callers that ask none must learn of
        // it too. A few, or those in a wrong cluster file, could stop the right catalog.
        let own = &objectors - &replication.elsewhere;
        if let Some(policy) = head.policy.filter(|it| it.quorums().copies(&own) == Copies::Durable)
        {
            self.mark_outdated(&policy.cluster, theirs, &why).await?;
        }
        Err(CatalogError::Outdated(why))
    }

    /// Fails unless the catalog shows that the files which were `read` at `ours` have not changed
    /// since the last position that is known to be durable. The state at that position would not do
    /// for an answer: a later change may be durable too, and may have been reported.
    async fn require_durable_files(
        &self,
        ours: LogPosition,
        read: &[Selector],
        has_witnesses: bool,
    ) -> Result<(), CatalogError> {
        let is_listing = read.contains(&Key::all_files());
        let was_read = |key: &String| {
            let Some(file) = file_of(key) else { return false };
            read.contains(&Selector::Key(key.clone())) || is_listing && file.draft_owner().is_none()
        };
        let is_file = |one: &Selector| matches!(one, Selector::Key(key) if was_read(key));
        if !is_listing && !read.iter().any(is_file) {
            return Ok(());
        }
        if !has_witnesses {
            return Err(CatalogError::NoQuorum);
        }
        let found = self.read_if_current(&[Key::all_log()]).await?;
        if !found.has_passed(ours)? {
            return Err(moved_on(ours, found.head()?.position));
        }
        let is_at_stake = |key: &String| key == FILES || was_read(key);
        for index in found.head()?.copied + 1..=ours.index {
            let entry = found.get(&Key::log(index))?;
            if entry.is_none_or(|entry| entry.keys.iter().any(is_at_stake)) {
                return Err(CatalogError::NoQuorum);
            }
        }
        Ok(())
    }

    /// Whether this very catalog, in its present generation, has been at `position`.
    pub async fn has_passed(&self, position: LogPosition) -> Result<bool, CatalogError> {
        self.read_if_current(&Key::log_at(&[position])).await?.has_passed(position)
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
        let rule = |transaction: &mut Transaction| {
            let head = transaction.head()?;
            let is_outdated =
                head.require_cluster(cluster).is_ok() && !transaction.continues(position)?;
            if is_outdated {
                transaction.put(&Key::head(), &Head { outdated: Some(why.to_owned()), ..head });
            }
            Ok(is_outdated)
        };
        Ok(self.swap_by(&keys, rule).await?.0)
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
        if seen.tally.is_none() || seen.run_bytes.is_none() {
            // The log must be kept short even if the files cannot be read.
            self.add_tally().await.ok();
        }
        let (position, mut trim_to) = (seen.position, 0);
        if seen.copied == position.index {
            return Ok(());
        }
        self.replicate(&seen, Vec::new(), Copies::Durable).await?;
        if position.index >= seen.trimmed + 2 * checkpoint {
            trim_to = (position.index - checkpoint).min(seen.trimmed + BATCH);
        }
        self.record_durable(position, trim_to).await
    }

    /// Records that the log is durable up to `position`, and removes its entries up to `trim_to`.
    pub(super) async fn record_durable(
        &self,
        position: LogPosition,
        trim_to: u64,
    ) -> Result<(), CatalogError> {
        let keys = [Key::head().into(), Key::log(position.index).into()];
        let rule = |transaction: &mut Transaction| {
            let (head, entry) = (transaction.head()?, transaction.get(&Key::log(position.index))?);
            if entry.is_some_and(|entry| entry.nonce == position.nonce) {
                (head.trimmed + 1..=trim_to).for_each(|old| transaction.erase(&Key::log(old)));
                let (trimmed, copied) =
                    (head.trimmed.max(trim_to), head.copied.max(position.index));
                transaction.put(&Key::head(), &Head { trimmed, copied, ..head });
            }
            Ok(())
        };
        self.swap_by(&keys, rule).await.map(drop)
    }
}
