//! Finding out, once for each incarnation of the catalog, whether it has lost a durable change.
//!
//! A server that is not heard may have a change that the catalog has lost, but that never became
//! durable and now never can. So the log then goes on in a new generation. That server gives its
//! change up when it returns, and a recovery can tell which of the two histories is the later.

use std::collections::BTreeMap;

use sheaf_core::catalog_log::{Head, LogPosition};
use sheaf_core::message::server::CopyPosition;
use sheaf_core::quorum::Quorums;
use sheaf_core::{Cluster, ServerId};

use super::Ledger;
use super::transaction::{Key, Transaction};
use crate::Unknown;

impl Ledger {
    /// See [`Catalog::incarnation`](crate::Catalog::incarnation).
    pub async fn incarnation(&self) -> Result<u64, Unknown> {
        self.catalog.incarnation().await
    }

    /// Succeeds if the catalog is verified, or can now be by what `ask_servers` gives. Marks it as
    /// outdated if one of those servers has a change that it lacks.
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
        let answers = ask_servers().await;
        let parity = head.policy.map_or(cluster.parity, |policy| policy.parity);
        let named = answers.values().flat_map(|answer| answer.in_service.iter().copied());
        let unlisted = named.filter(|id| cluster.server(*id).is_none()).collect();
        let quorums = Quorums::new(cluster, parity).with_unlisted(&unlisted);
        let positions: BTreeMap<_, _> = answers.iter().map(|(id, at)| (*id, at.position)).collect();
        let keys = Key::log_at(&Vec::from_iter(positions.values().copied()));
        let keys = [keys, vec![Key::head().into()]].concat();
        self.try_change(&keys, |transaction| judge(transaction, incarnation, &quorums, &positions))
            .await?
    }

    /// Verifies an `incarnation` on the word of a recovery, which has not heard some servers.
    pub async fn mark_verified(&self, incarnation: u64) -> Result<(), Unknown> {
        self.try_change(&[Key::head().into()], |transaction| mark(transaction, incarnation, true))
            .await
    }
}

/// Marks the catalog as verified or as outdated, if the `positions` show either.
fn judge(
    transaction: &mut Transaction,
    incarnation: u64,
    quorums: &Quorums,
    positions: &BTreeMap<ServerId, LogPosition>,
) -> Result<Result<(), Unknown>, Unknown> {
    let mut witnesses = BTreeMap::new();
    for (&server, &position) in positions {
        if transaction.includes(position)? {
            witnesses.insert(server, position);
        } else if !transaction.continues(position)? {
            let why = format!("it lacks change {}, which server {server} has", position.index);
            let head = Head { outdated: Some(why.clone()), ..transaction.head()? };
            transaction.put(&Key::head(), &head);
            return Ok(Err(Unknown::Outdated(why)));
        }
    }
    let is_new = quorums.is_new_cluster(&witnesses);
    if !is_new && !quorums.have_heard_enough(&witnesses) {
        return Err(Unknown::NoQuorum);
    }
    let any_unheard = quorums.servers().any(|server| !positions.contains_key(&server));
    mark(transaction, incarnation, any_unheard && !is_new).map(Ok)
}

fn mark(transaction: &mut Transaction, incarnation: u64, any_unheard: bool) -> Result<(), Unknown> {
    let mut head = transaction.head()?;
    if head.verified.replace(incarnation) != Some(incarnation) && any_unheard {
        head.position.generation += 1;
        transaction.log();
    }
    transaction.put(&Key::head(), &head);
    Ok(())
}
