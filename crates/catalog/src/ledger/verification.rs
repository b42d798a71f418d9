//! Finding out, once for each incarnation of the catalog, whether it has lost a durable change.
//!
//! A server that does not answer, or is overruled, may have a change that the catalog has lost.
//! That change never became durable, and now never can. So the log then goes on in a new
//! generation. The server drops its change when it returns, and a recovery can tell which history
//! is the later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sheaf_core::aside_mark::AsideMark;
use sheaf_core::catalog_log::{Head, LogPosition, Policy, generation_after};
use sheaf_core::message::server::CopyPosition;
use sheaf_core::quorum::Copies;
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
        let mut answers = tokio::select! {
            biased;
            answers = ask_servers() => answers,
            () = self.until_verified(incarnation) => return Ok(()),
        };
        let policy = head.policy.unwrap_or_else(|| Policy::of(cluster));
        // Such a process knows nothing of what its successor has confirmed. A folder that has merely missed
        // a start is allowed for, like any old disk.
        answers.retain(|id, answer| !policy.has_moved_away_from(*id, &answer.identity));
        let mut quorums = policy.quorums();
        // An empty catalog takes its list from one server's file, which may lack most servers.
        if head.copied == 0 {
            let named = answers.values().flat_map(|answer| answer.listed.servers());
            let unlisted = &named.collect::<BTreeSet<_>>() - &quorums.servers();
            quorums.0.push(policy.roster.quorums(policy.parity).with_unlisted(&unlisted));
        }
        let positions = Vec::from_iter(answers.values().map(|answer| answer.position));
        let keys = [Key::log_at(&positions), vec![Key::head().into()]].concat();
        let rule = |transaction: &mut Transaction| {
            verify_by(transaction, incarnation, &quorums, &answers, self.host.date())
        };
        // Comparing the members reads every file, so it waits until the servers' answers will do.
        rule(&mut self.read_if_current(&keys).await?)?;
        if let Some(why) = self.find_lost_record().await? {
            self.try_change(&[Key::head().into()], |transaction| {
                let head = transaction.head()?;
                // A recovery may have mended it meanwhile.
                if head.verified != Some(incarnation) {
                    transaction.put(&Key::head(), &Head { outdated: Some(why.clone()), ..head });
                }
                Ok(())
            })
            .await?;
            tracing::error!(event = "catalog_outdated", "{}", CatalogError::Outdated(why.clone()));
            return Err(CatalogError::Outdated(why));
        }
        self.try_change(&keys, rule).await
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
    /// Unless it was verified already, the servers then set aside all that they have.
    /// `latest_mark` is the highest [order](AsideMark::order) that a server has.
    pub async fn mark_verified(
        &self,
        incarnation: u64,
        latest_mark: u64,
    ) -> Result<(), CatalogError> {
        self.try_change(&[Key::head().into()], |transaction| {
            if transaction.head()?.verified == Some(incarnation) {
                return Ok(());
            }
            self.verify_for_operator(transaction, incarnation, latest_mark)
        })
        .await
    }

    /// As [`Self::mark_verified`], for a recovery that gives servers up. That is a change in any case:
    /// what too few servers have may count as durable from then on.
    pub async fn mark_given_up(
        &self,
        incarnation: u64,
        latest_mark: u64,
    ) -> Result<(), CatalogError> {
        let rule = |transaction: &mut Transaction| {
            self.verify_for_operator(transaction, incarnation, latest_mark)
        };
        self.try_change(&[Key::head().into()], rule).await
    }

    fn verify_for_operator(
        &self,
        transaction: &mut Transaction,
        incarnation: u64,
        latest_mark: u64,
    ) -> Result<(), CatalogError> {
        let mut head = transaction.head()?;
        let latest_mark = latest_mark.max(head.aside_mark.order);
        // In one swap, since a server may delete as soon as it finds the catalog verified.
        head.aside_mark = AsideMark::after(latest_mark, self.host.date(), self.host.random());
        transaction.put(&Key::head(), &head);
        transaction.log();
        mark(transaction, incarnation, Some(0), self.host.date())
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
        agreeing.extend(transaction.is_known_to_include(position)?.then_some((server, position)));
        caught_up.extend(has_caught_up.then_some(server));
        has_objection |= !transaction.continues(position)?;
    }
    let answered = answers.keys().copied().collect();
    let heard = agreeing.keys().copied().collect();
    // A generation that is durable began with all that was durable in the earlier ones, and no
    // change of those can become so any more. So a server that is still in one has nothing to add.
    let is_overruled = |position: LogPosition| {
        let later = agreeing.iter().filter(|(_, at)| at.generation > position.generation);
        quorums.copies(&later.map(|(server, _)| *server).collect()) == Copies::Durable
    };
    let overruled = answers.iter().filter(|(_, answer)| is_overruled(answer.position));
    let has_no_more = &heard | &overruled.map(|(server, _)| *server).collect();
    let is_enough = quorums.all(|quorums| match has_objection {
        true => quorums.overrule(&agreeing),
        false => quorums.may_verify(&answered, &has_no_more, &caught_up),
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
        head.ancestry.leave(head.position);
        head.position.generation = generation_after(head.position.generation.max(other), date);
        transaction.log();
    }
    transaction.put(&Key::head(), &head);
    Ok(())
}

#[cfg(test)]
mod tests {
    use sheaf_core::catalog_log::LogEntry;
    use sheaf_core::roster::Roster;
    use sheaf_core::testing::cluster;

    use super::*;

    /// Where the catalog is. It began this generation after it had gone back.
    const CURRENT: LogPosition = LogPosition { generation: 2, index: 5, nonce: 50 };
    /// A server that has been away since then, with a change that the catalog lost.
    const ASTRAY: LogPosition = LogPosition { generation: 1, index: 5, nonce: 51 };

    /// Verifies a catalog that has restarted. The first of four servers answer from `positions`.
    /// Gives the generation in which it goes on.
    fn verify(positions: &[LogPosition], has_caught_up: bool) -> Result<u64, CatalogError> {
        let cluster = cluster(4, 0);
        let answer = |position: &LogPosition| CopyPosition {
            identity: Default::default(),
            position: *position,
            has_caught_up,
            has_lost_copy: false,
            listed: Roster::of(&cluster),
        };
        let answers = (0..).map(ServerId).zip(positions.iter().map(answer)).collect();
        let mut transaction = Transaction::new(Vec::new(), 7);
        transaction.put(&Key::head(), &Head { position: CURRENT, ..Head::default() });
        let entry = LogEntry { nonce: CURRENT.nonce, ..LogEntry::default() };
        transaction.put(&Key::log(CURRENT.index), &entry);
        verify_by(&mut transaction, 7, &Policy::of(&cluster).quorums(), &answers, 0)?;
        Ok(transaction.head()?.position.generation)
    }

    #[test]
    fn a_server_with_a_lost_change_of_an_earlier_generation_makes_up_a_quorum() {
        assert_eq!(verify(&[CURRENT, CURRENT, ASTRAY], true), Ok(3));
        assert_eq!(verify(&[CURRENT, CURRENT], true), Err(CatalogError::NoQuorum));
    }

    #[test]
    fn such_a_server_does_not_vouch_for_the_catalog_if_its_change_may_be_durable() {
        assert_eq!(verify(&[CURRENT, ASTRAY, ASTRAY], true), Err(CatalogError::NoQuorum));
        // The silent server may have it, and so may a disk that has since been put back.
        assert_eq!(verify(&[CURRENT, CURRENT, ASTRAY], false), Err(CatalogError::NoQuorum));
    }
}
