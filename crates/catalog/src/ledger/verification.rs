//! Finding out, once for each incarnation of the catalog, whether it has lost a durable change.
//!
//! A server that does not answer, or is overruled, may have a change that the catalog has lost.
//! That change never became durable, and now never can. So the log then goes on in a new
//! generation. The server drops its change when it returns, and a recovery can tell which history
//! is the later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sheaf_core::catalog_log::{Policy, generation_after};
use sheaf_core::message::server::CopyPosition;
use sheaf_core::roster::JointQuorums;
use sheaf_core::{Cluster, ServerId};
use sheaf_net::Backoff;

use super::Ledger;
use super::transaction::Transaction;
use crate::CatalogError;
use crate::keys::Key;

impl Ledger {
    /// See [`Catalog::incarnation`](crate::Catalog::incarnation).
    pub async fn incarnation(&self) -> Result<u64, CatalogError> {
        self.catalog.incarnation().await
    }

    /// Succeeds if the catalog is verified, or if the answers from `ask_servers` verify it now.
    pub async fn verify<F: Future<Output = BTreeMap<ServerId, CopyPosition>>>(
        &self,
        cluster: &Cluster,
        ask_servers: impl FnOnce() -> F,
    ) -> Result<(), CatalogError> {
        let found = self.read_if_current(&[]).await?;
        let (head, incarnation) = (found.head()?, found.incarnation);
        head.require_cluster(&cluster.id).map_err(CatalogError::Foreign)?;
        if head.verified == Some(incarnation) {
            return Ok(());
        }
        let answers = tokio::select! {
            biased;
            answers = ask_servers() => answers,
            () = self.until_verified(incarnation) => return Ok(()),
        };
        let policy = head.policy.unwrap_or_else(|| Policy::of(cluster));
        let mut quorums = policy.quorums();
        // An empty catalog takes its list from one server's file, which may lack most servers.
        if head.copied == 0 {
            let named = answers.values().flat_map(|answer| answer.listed.servers());
            let unlisted = &named.collect::<BTreeSet<_>>() - &quorums.servers();
            quorums.0.push(policy.roster.quorums(policy.parity).with_unlisted(&unlisted));
        }
        let positions = Vec::from_iter(answers.values().map(|answer| answer.position));
        let keys = [Key::log_at(&positions), vec![Key::head().into()]].concat();
        self.try_change(&keys, |transaction| {
            verify_by(transaction, incarnation, &quorums, &answers, self.host.date())
        })
        .await
    }

    /// Another server may get its answers sooner, and then a silent one need not be waited for.
    async fn until_verified(&self, incarnation: u64) {
        let mut backoff = Backoff::up_to(Duration::from_millis(500));
        loop {
            backoff.wait(&self.host).await;
            let head = self.read_if_current(&[]).await.and_then(|found| found.head());
            if head.is_ok_and(|head| head.verified == Some(incarnation)) {
                return;
            }
        }
    }

    /// Verifies an `incarnation` for a recovery that has checked it, but has not heard all servers.
    pub async fn mark_verified(&self, incarnation: u64) -> Result<(), CatalogError> {
        self.try_change(&[Key::head().into()], |transaction| {
            mark(transaction, incarnation, Some(0), self.host.date())
        })
        .await
    }
}

/// Marks the catalog as verified, if the servers' `answers` show that.
fn verify_by(
    transaction: &mut Transaction,
    incarnation: u64,
    quorums: &JointQuorums,
    answers: &BTreeMap<ServerId, CopyPosition>,
    date: u64,
) -> Result<(), CatalogError> {
    // The answers say nothing of a later incarnation, whose own mark must not be overwritten.
    if transaction.incarnation != incarnation {
        return Err(CatalogError::Unreachable("it restarted while it was being verified".into()));
    }
    // No object is written before a catalog has been verified, so this is not the one that it knew.
    if transaction.head()?.verified.is_none()
        && let Some((server, _)) = answers.iter().find(|(_, answer)| answer.has_lost_copy)
    {
        return Err(CatalogError::Outdated(format!("it is new, and server {server} has objects")));
    }
    let (mut agreeing, mut caught_up) = (BTreeMap::new(), BTreeSet::new());
    let mut has_objection = false;
    for (&server, &CopyPosition { position, has_caught_up, .. }) in answers {
        agreeing.extend(transaction.includes(position)?.then_some((server, position)));
        caught_up.extend(has_caught_up.then_some(server));
        has_objection |= !transaction.continues(position)?;
    }
    let heard = agreeing.keys().copied().collect();
    let is_enough = quorums.all(|quorums| match has_objection {
        true => quorums.overrule(&agreeing),
        false => quorums.have_heard_enough(&heard, &caught_up),
    });
    if !is_enough {
        return Err(CatalogError::NoQuorum);
    }
    // A server that has not caught up may yet go back to another disk, which has more.
    let is_unanimous = quorums.servers().is_subset(&(&heard & &caught_up));
    // If empty servers turn out not to be a new cluster, the others must still be able to object.
    let must_outrank = !is_unanimous && !quorums.all(|quorums| quorums.is_new_cluster(&agreeing));
    let newest = answers.values().map(|answer| answer.position.generation).max();
    mark(transaction, incarnation, newest.filter(|_| must_outrank), date)
}

/// Marks the catalog as verified. If it must `outrank` a generation, the log goes on in a
/// generation that is later than both that one and its own.
fn mark(
    transaction: &mut Transaction,
    incarnation: u64,
    outrank: Option<u64>,
    date: u64,
) -> Result<(), CatalogError> {
    let mut head = transaction.head()?;
    let is_first = head.verified.replace(incarnation) != Some(incarnation);
    if let Some(other) = outrank.filter(|_| is_first) {
        head.position.generation = generation_after(head.position.generation.max(other), date);
        transaction.log();
    }
    transaction.put(&Key::head(), &head);
    Ok(())
}
