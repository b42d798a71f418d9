//! The catalog's log of changes, and the rules for the copy of the catalog that each server keeps.
//!
//! The catalog puts changes in order, but it can be lost, or put back from a backup. So:
//!
//! - Every change that must outlive the catalog is appended to a log, under a random nonce. Two
//!   catalogs with the same nonce at one index agree on everything up to that index.
//! - Servers follow the log, and only along their own history. A server that finds the catalog on
//!   another history marks it as outdated, which stops all use of it.
//! - A server that has been away cannot tell by itself whether the catalog went back meanwhile. So it
//!   first compares the catalog with its peers' copies ([`may_follow`]).
//! - Nothing that the catalog says is acted on until enough servers have followed it that far.
//! - Recovery copies one server's records back into the catalog, in a new generation. That is the
//!   only thing for which a server gives up its own history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::cluster::Server;
use crate::codec::{at_most, checked};
use crate::{AttemptId, Cluster, ServerId};

/// How many of the newest changes the log, and every [`History`], keeps at least.
pub const KEPT_CHANGES: usize = 256;

/// One state of the catalog. The default is that of an empty catalog.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// How many times the catalog has been recovered.
    pub generation: u64,
    /// How many changes it has had, in all generations.
    pub index: u64,
    /// The nonce of the last change.
    pub nonce: u64,
}

/// The settings that decide how safe stored data is. The first server of a new cluster records
/// them from its cluster file, and from then on no copy of that file can change them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Policy {
    /// The cluster's id.
    pub cluster: String,
    /// How many checkpoints of each file are kept.
    pub keep: u32,
    /// Parity stripes in a group.
    pub parity: u8,
}

checked! {
    /// Its numbers are ones that a cluster file may have.
    policy: Policy => policy.keep >= 1 && matches!(policy.parity, 1 | 2)
}

impl Policy {
    /// The policy that a cluster file asks for.
    pub fn of(cluster: &Cluster) -> Self {
        Self { cluster: cluster.id.clone(), keep: cluster.keep, parity: cluster.parity }
    }
}

/// The record that every transaction on the catalog reads.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Head {
    /// The end of the log.
    pub position: LogPosition,
    /// Entries up to this index have been removed. A quorum of servers had them by then.
    pub trimmed: u64,
    /// Changes up to this index are known to have redundant copies on the servers.
    pub copied: u64,
    /// Absent until the first server has started.
    pub policy: Option<Policy>,
    /// Why the catalog must not be used until it is recovered, if that is so.
    pub outdated: Option<String>,
}

impl Head {
    /// Refuses the catalog of any other cluster than `id`.
    pub fn require_cluster(&self, id: &str) -> Result<(), String> {
        match self.policy.as_ref().filter(|policy| policy.cluster != id) {
            Some(Policy { cluster, .. }) => Err(format!(
                "the cluster file is for cluster {id}, but its catalog belongs to cluster {cluster}"
            )),
            None => Ok(()),
        }
    }

    /// Whether a copy at `position` may follow this catalog. `entry` is what the log has at that
    /// position's index.
    pub fn continues(&self, position: LogPosition, entry: Option<&LogEntry>) -> bool {
        if position.generation != self.position.generation {
            return position.generation < self.position.generation;
        }
        position.index <= self.position.index
            && entry.map_or(position.index <= self.trimmed, |entry| entry.nonce == position.nonce)
    }
}

/// One change in the log. It names the records that changed, and does not repeat them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LogEntry {
    /// Random.
    pub nonce: u64,
    /// The keys that were written or removed.
    pub keys: Vec<String>,
    /// An attempt that may have written objects, and that this change ended.
    pub ended: Option<AttemptId>,
}

/// The newest changes that a copy of the catalog has taken in.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct History {
    /// The generation of the newest.
    pub generation: u64,
    /// The index of the newest.
    pub index: u64,
    /// Their nonces, the newest last.
    #[serde(deserialize_with = "nonces")]
    pub nonces: VecDeque<u64>,
}

fn nonces<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<VecDeque<u64>, D::Error> {
    at_most::<KEPT_CHANGES, _, _>(deserializer).map(VecDeque::from)
}

checked! {
    /// See [`History::is_sound`].
    history: History => history.is_sound()
}

impl History {
    /// Whether it has no more nonces than changes, and its numbers can still rise.
    pub fn is_sound(&self) -> bool {
        self.nonces.len() as u64 <= self.index.min(KEPT_CHANGES as u64)
            && self.index.max(self.generation) < u64::MAX / 2
    }

    /// The state that it ends in.
    pub fn position(&self) -> LogPosition {
        let nonce = self.nonces.back().copied().unwrap_or_default();
        LogPosition { generation: self.generation, index: self.index, nonce }
    }

    /// Each change's index and nonce, the oldest first.
    pub fn changes(&self) -> impl Iterator<Item = (u64, u64)> + '_ {
        (self.index + 1 - self.nonces.len() as u64..).zip(self.nonces.iter().copied())
    }

    fn nonce_at(&self, index: u64) -> Option<u64> {
        let age = usize::try_from(self.index.checked_sub(index)?).ok()?;
        self.nonces.iter().rev().nth(age).copied()
    }

    /// Whether the copy is known to include everything up to `position`.
    pub fn includes(&self, position: LogPosition) -> bool {
        position.generation == self.generation
            && (position.index == 0 || self.nonce_at(position.index) == Some(position.nonce))
    }

    /// Adds the changes that come straight after it.
    pub fn extend(&mut self, later: &Self) {
        (self.generation, self.index) = (later.generation, later.index);
        self.nonces.extend(&later.nonces);
        self.nonces.drain(..self.nonces.len().saturating_sub(KEPT_CHANGES));
    }
}

/// What takes a copy of the catalog from one state to a later one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Changes {
    /// The state that they apply to. With none, they are the whole catalog.
    pub since: Option<LogPosition>,
    /// The changes, which end in the new state.
    pub history: History,
    /// The policy in the new state.
    pub policy: Option<Policy>,
    /// Each record that changed, as the catalog stores it, or `None` if it was removed.
    pub records: BTreeMap<String, Option<Vec<u8>>>,
}

impl Changes {
    /// Adds `later` changes, which must apply to the state that these end in.
    pub fn extend(&mut self, later: Self) {
        self.history.extend(&later.history);
        self.policy = later.policy;
        for (key, value) in later.records {
            match (value, self.since) {
                (None, None) => self.records.remove(&key),
                (value, _) => self.records.insert(key, value),
            };
        }
    }
}

/// How many servers have followed the catalog to some position.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Copies {
    /// So few that the losses which parity covers could take them all.
    Few,
    /// They are in more failure domains than parity covers.
    Redundant,
    /// So many that no other history can have as many, even after those losses.
    Quorum,
}

/// Counts the servers in service that have a copy.
pub struct CopyCount<'a> {
    /// The failure domain of each server that has yet to be counted.
    waiting: BTreeMap<ServerId, Result<&'a str, ServerId>>,
    domains: BTreeSet<Result<&'a str, ServerId>>,
    parity: usize,
    /// How many may still be waiting when there is a quorum.
    may_wait: usize,
}

impl<'a> CopyCount<'a> {
    /// Starts with none, in a cluster of this `parity`.
    pub fn new(cluster: &'a Cluster, parity: u8) -> Self {
        let in_service = cluster.servers.iter().filter(|server| !server.retired);
        let waiting: BTreeMap<_, _> = in_service.map(|one| (one.id, one.domain())).collect();
        let mut sizes = BTreeMap::<_, usize>::new();
        waiting.values().for_each(|domain| *sizes.entry(domain).or_default() += 1);
        let mut sizes: Vec<_> = sizes.into_values().collect();
        sizes.sort_unstable();
        let may_be_lost: usize = sizes.iter().rev().take(parity.into()).sum();
        let may_wait = waiting.len().saturating_sub((waiting.len() + may_be_lost) / 2 + 1);
        Self { waiting, domains: BTreeSet::new(), parity: parity.into(), may_wait }
    }

    /// The servers in service that have not been counted.
    pub fn waiting(&self) -> impl Iterator<Item = ServerId> {
        self.waiting.keys().copied()
    }

    /// Counts one more, and says what they come to.
    pub fn add(&mut self, server: ServerId) -> Copies {
        self.domains.extend(self.waiting.remove(&server));
        match (self.domains.len() > self.parity, self.waiting.len() <= self.may_wait) {
            (false, _) => Copies::Few,
            (true, false) => Copies::Redundant,
            (true, true) => Copies::Quorum,
        }
    }
}

/// Another server's copy, or its own, as seen by a server that has been away.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PeerCopy {
    /// How far it has come.
    pub position: LogPosition,
    /// Whether the catalog continues it.
    pub agrees: bool,
    /// Whether its server has followed the catalog since it started.
    pub has_followed: bool,
}

/// Why a server that has been away must not follow the catalog yet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// The catalog lacks what this server has.
    Objection(ServerId, LogPosition),
    /// The servers that are silent may have changes that the catalog has lost.
    TooFewAnswers,
}

/// Whether a server that has been away may follow the catalog, given the `copies` of those that
/// answer. An empty copy says nothing, since its disk may have been lost.
pub fn may_follow(
    cluster: &Cluster,
    parity: u8,
    copies: &BTreeMap<ServerId, PeerCopy>,
) -> Result<(), Doubt> {
    let is_witness =
        |id| copies.get(&id).is_some_and(|copy| copy.agrees && copy.position.index > 0);
    let in_service: Vec<_> = cluster.servers.iter().filter(|server| !server.retired).collect();
    let (witnesses, others): (Vec<&Server>, Vec<_>) =
        in_service.iter().partition(|server| is_witness(server.id));
    let mut count = CopyCount::new(cluster, parity);
    if witnesses.iter().any(|server| count.add(server.id) == Copies::Quorum) {
        return Ok(());
    }
    if let Some((server, copy)) = copies.iter().find(|(_, copy)| !copy.agrees) {
        return Err(Doubt::Objection(*server, copy.position));
    }
    let unknown_domains: BTreeSet<_> = others.iter().map(|server| server.domain()).collect();
    let empty = others.iter().filter(|server| copies.contains_key(&server.id)).count();
    let is_enough = unknown_domains.len() <= parity.into()
        || copies.values().any(|copy| copy.has_followed)
        // Most copies are empty only in a new cluster.
        || witnesses.len().max(empty) > in_service.len() / 2
        || empty == others.len();
    is_enough.then_some(()).ok_or(Doubt::TooFewAnswers)
}

/// The server whose copy a recovery should use.
///
/// Histories fork if a catalog that was put back takes a change before any server has noticed.
/// Only one side of a fork can have been acted on, and that side has most of the servers.
pub fn best_copy(histories: &BTreeMap<ServerId, History>) -> Option<ServerId> {
    let mut votes = BTreeMap::<u64, BTreeMap<u64, usize>>::new();
    for (index, nonce) in histories.values().flat_map(History::changes) {
        *votes.entry(index).or_default().entry(nonce).or_default() += 1;
    }
    let is_outvoted = |(index, nonce): (u64, u64)| {
        votes[&index].values().any(|count| *count > votes[&index][&nonce])
    };
    let rank = |history: &History| {
        (!history.changes().any(is_outvoted), history.generation, history.index)
    };
    histories.iter().max_by_key(|(_, history)| rank(history)).map(|(server, _)| *server)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    fn history(generation: u64, nonces: &[u64]) -> History {
        History { generation, index: nonces.len() as u64, nonces: nonces.iter().copied().collect() }
    }

    fn best(histories: &[History]) -> History {
        let numbered: BTreeMap<_, _> = (0..).map(ServerId).zip(histories.to_vec()).collect();
        numbered[&best_copy(&numbered).unwrap()].clone()
    }

    #[test]
    fn recovery_takes_the_longest_history_if_none_has_forked() {
        let (short, long) = (history(0, &[7]), history(0, &[7, 8, 9]));
        assert_eq!(best(&[short.clone(), History::default(), long.clone(), short]), long);
    }

    #[test]
    fn recovery_takes_the_side_of_a_fork_that_most_servers_have_even_if_it_is_shorter() {
        let (acted_on, stray) = (history(0, &[7, 8]), history(0, &[7, 1, 2]));
        assert_eq!(best(&[stray, acted_on.clone(), acted_on.clone(), history(0, &[7])]), acted_on);
    }

    #[test]
    fn a_recovery_that_reached_few_servers_does_not_outrank_what_the_rest_went_on_to() {
        let (acted_on, abandoned) = (history(0, &[7, 8]), history(1, &[7, 3]));
        assert_eq!(best(&[acted_on.clone(), abandoned, acted_on.clone()]), acted_on);
    }

    #[test]
    fn a_copy_follows_only_its_own_history_or_a_later_generation() {
        let at = |generation, index, nonce| LogPosition { generation, index, nonce };
        let head = Head { position: at(1, 20, 5), trimmed: 10, ..Head::default() };
        let entry = LogEntry { nonce: 4, ..LogEntry::default() };
        assert!(head.continues(at(1, 15, 4), Some(&entry)));
        assert!(head.continues(at(1, 10, 9), None));
        assert!(head.continues(at(0, 30, 9), None));
        assert!(!head.continues(at(1, 15, 3), Some(&entry)));
        assert!(!head.continues(at(1, 21, 9), None));
        assert!(!head.continues(at(2, 15, 4), Some(&entry)));
    }

    #[test]
    fn a_server_that_has_been_away_follows_only_once_enough_peers_agree() {
        let copy = |index, agrees| PeerCopy {
            position: LogPosition { index, ..LogPosition::default() },
            agrees,
            has_followed: false,
        };
        let (empty, old, ahead) = (copy(0, true), copy(5, true), copy(9, false));
        let verdict = |servers, copies: &[PeerCopy]| {
            may_follow(&cluster(servers, 0), 1, &(0..).map(ServerId).zip(copies.to_vec()).collect())
        };
        let objection = Err(Doubt::Objection(ServerId(2), ahead.position));
        assert_eq!(verdict(3, &[empty, old]), Err(Doubt::TooFewAnswers));
        assert_eq!(verdict(3, &[empty, old, ahead]), objection);
        assert_eq!(verdict(3, &[old, old]), Ok(()));
        assert_eq!(verdict(10, &[old; 5]), Err(Doubt::TooFewAnswers));
        assert_eq!(verdict(10, &[empty; 6]), Ok(()));
        assert_eq!(verdict(10, &[empty, PeerCopy { has_followed: true, ..old }]), Ok(()));
        assert_eq!(verdict(10, &[old, old, ahead, old, old, old]), objection);
        assert_eq!(verdict(10, &[old, old, ahead, old, old, old, old]), Ok(()));
    }

    #[test]
    fn two_quorums_share_more_servers_than_parity_covers() {
        let mut cluster = cluster(10, 0);
        let grades = |cluster: &Cluster, parity, counts: [u16; 4]| {
            let mut count = CopyCount::new(cluster, parity);
            let so_far: Vec<_> = (0..10).map(|id| count.add(ServerId(id))).collect();
            counts.map(|count| so_far[usize::from(count) - 1])
        };
        let expected = [Copies::Few, Copies::Redundant, Copies::Redundant, Copies::Quorum];
        assert_eq!(grades(&cluster, 1, [1, 2, 5, 6]), expected);
        assert_eq!(grades(&cluster, 2, [2, 3, 6, 7]), expected);
        cluster.servers[..4].iter_mut().for_each(|one| one.failure_domain = Some("rack".into()));
        assert_eq!(grades(&cluster, 1, [4, 5, 7, 8]), expected);
    }
}
