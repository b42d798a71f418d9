//! Finding out, once for each incarnation of the catalog, whether it has lost a durable change.
//!
//! A server that is not heard, or is overruled, may have a change that the catalog has lost, but that never became
//! durable and now never can. So the log then goes on in a new generation. That server gives its
//! change up when it returns, and a recovery can tell which of the two histories is the later.

use std::collections::BTreeMap;
use std::time::Duration;

use sheaf_core::catalog_log::LogPosition;
use sheaf_core::message::server::CopyPosition;
use sheaf_core::quorum::{Copies, Quorums};
use sheaf_core::{Cluster, ServerId};
use sheaf_net::Backoff;

use super::Ledger;
use super::transaction::{Key, Transaction};
use crate::Unknown;

impl Ledger {
    /// See [`Catalog::incarnation`](crate::Catalog::incarnation).
    pub async fn incarnation(&self) -> Result<u64, Unknown> {
        self.catalog.incarnation().await
    }

    /// Succeeds if the catalog is verified, or can now be by what `ask_servers` gives.
    pub async fn verify<F: Future<Output = BTreeMap<ServerId, CopyPosition>>>(
        &self,
        cluster: &Cluster,
        ask_servers: impl FnOnce() -> F,
    ) -> Result<(), Unknown> {
        let head = self.look(&[]).await?.head()?;
        head.require_cluster(&cluster.id).map_err(Unknown::Foreign)?;
        let incarnation = self.incarnation().await?;
        if head.verified == Some(incarnation) {
            return Ok(());
        }
        let answers = tokio::select! {
            biased;
            answers = ask_servers() => answers,
            () = self.until_verified(incarnation) => return Ok(()),
        };
        let parity = head.policy.map_or(cluster.parity, |policy| policy.parity);
        let named = answers.values().flat_map(|answer| answer.in_service.iter().copied());
        let unlisted = named.filter(|id| cluster.server(*id).is_none()).collect();
        let quorums = Quorums::new(cluster, parity).with_unlisted(&unlisted);
        let positions: BTreeMap<_, _> = answers.iter().map(|(id, at)| (*id, at.position)).collect();
        let keys = Key::log_at(&Vec::from_iter(positions.values().copied()));
        let mut keys = [keys, vec![Key::head().into()]].concat();
        // A backup can be without files too, so this must end as soon as anything has been durable.
        let is_young = head.copied == 0 && head.position.generation == 0;
        keys.extend(is_young.then(Key::all_files));
        self.try_change(&keys, |transaction| {
            let is_unused = is_young && transaction.files()?.is_empty();
            judge(transaction, incarnation, &quorums, &positions, is_unused)
        })
        .await
    }

    /// Another server may get its answers sooner, and then a silent one need not be waited for.
    async fn until_verified(&self, incarnation: u64) {
        let mut backoff = Backoff::up_to(Duration::from_millis(500));
        loop {
            backoff.wait(&self.host).await;
            let head = self.look(&[]).await.and_then(|found| found.head());
            if head.is_ok_and(|head| head.verified == Some(incarnation)) {
                return;
            }
        }
    }

    /// Verifies an `incarnation` on the word of a recovery, which has not heard some servers.
    pub async fn mark_verified(&self, incarnation: u64) -> Result<(), Unknown> {
        self.try_change(&[Key::head().into()], |transaction| {
            mark(transaction, incarnation, Some(0))
        })
        .await
    }
}

/// Marks the catalog as verified, if the `positions` show that. If it `is_unused`, which means
/// young and without files, an empty copy is taken for a new server's and not for a lost disk.
fn judge(
    transaction: &mut Transaction,
    incarnation: u64,
    quorums: &Quorums,
    positions: &BTreeMap<ServerId, LogPosition>,
    is_unused: bool,
) -> Result<(), Unknown> {
    let (mut witnesses, mut has_objection) = (BTreeMap::new(), false);
    for (&server, &position) in positions {
        witnesses.extend(transaction.includes(position)?.then_some((server, position)));
        has_objection |= !transaction.continues(position)?;
    }
    let has_heard_enough = quorums.have_heard_enough(&witnesses);
    let is_quorum = quorums.copies(&witnesses.keys().copied().collect()) == Copies::Durable;
    let is_new =
        quorums.is_new_cluster(&witnesses) || (is_unused && is_quorum && !has_heard_enough);
    let is_enough = match has_objection {
        true => quorums.overrule(&witnesses),
        false => is_new || has_heard_enough,
    };
    if !is_enough {
        return Err(Unknown::NoQuorum);
    }
    let is_unanimous = quorums.servers().all(|server| witnesses.contains_key(&server));
    let newest = positions.values().map(|at| at.generation).max();
    mark(transaction, incarnation, newest.filter(|_| !is_unanimous && !is_new))
}

/// If it must `outrank` a generation, the log goes on in a later one than that and its own.
fn mark(
    transaction: &mut Transaction,
    incarnation: u64,
    outrank: Option<u64>,
) -> Result<(), Unknown> {
    let mut head = transaction.head()?;
    let is_first = head.verified.replace(incarnation) != Some(incarnation);
    if let Some(other) = outrank.filter(|_| is_first) {
        head.position.generation = head.position.generation.max(other).saturating_add(1);
        transaction.log();
    }
    transaction.put(&Key::head(), &head);
    Ok(())
}
