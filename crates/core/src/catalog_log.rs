//! The catalog's log of changes, and the rules for the copy of the catalog that each server keeps.
//!
//! The catalog puts changes in order, but it can be lost, or put back from a backup. So:
//!
//! - Every change that must outlive the catalog is appended to a log, under a random nonce. Two
//!   catalogs with the same nonce at one index agree on everything up to that index.
//! - Servers follow the log, and only along their own history. A server that finds the catalog on
//!   another history marks it as outdated, which stops all use of it.
//! - A change is reported only once a [quorum](crate::quorum) of servers has it.
//! - A catalog can go back only by starting anew. So each of its incarnations is *verified* once:
//!   compared with the copies of a quorum. Until then no server follows it, and nobody believes it.
//! - A server's disk can go back too, by starting anew. So a server confirms nothing until it has
//!   caught up with a verified catalog, and until then its copy counts for less in a verification.
//! - Recovery copies one server's records back into the catalog, in a new generation. A server
//!   gives up its own history only for a later generation that is verified, and not if a quorum
//!   shares that history: replaced hosts can verify an old catalog among themselves. So can old disks,
//!   so only a later recovery makes it give up a change that it knows to have been durable.
//! - A server that has objects and no copy is never new. No empty catalog is verified against it.
//!   If more servers are like it than parity covers, nothing shows that a catalog is the newest, so
//!   they set their objects aside before they follow one.
//! - So does every server after a recovery, and one whose disk may be a backup.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ancestry::Ancestry;
use crate::aside_mark::AsideMark;
use crate::codec::{at_most, checked};
use crate::quorum::Copies;
use crate::roster::Roster;
use crate::tally::Tally;
use crate::{AttemptId, Boot, Cluster, ServerId};

/// How many of the newest changes the log, and every [`History`], keeps at least.
pub const KEPT_CHANGES: usize = 256;

/// One state of the catalog. The default is that of an empty catalog.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// Rises when the catalog is recovered, or verified without hearing every server. See
    /// [`generation_after`].
    pub generation: u64,
    /// How many changes it has had, in all generations.
    pub index: u64,
    /// The nonce of the last change.
    pub nonce: u64,
}

impl fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, index, nonce } = self;
        write!(formatter, "change {index} ({nonce:016x}) of generation {generation}")
    }
}

/// The generation to begin at `date`, if `newest` is the latest that a quorum knows of.
///
/// Safety needs only that it is above `newest`. But a silent server may be alone in a generation that
/// the catalog has lost, and it stops all work when it returns unless this one is later. The date sees
/// to that, and a wrong one costs no more than another recovery.
pub fn generation_after(newest: u64, date: u64) -> u64 {
    newest.saturating_add(1).max(date)
}

/// The settings that decide how safe stored data is. The first server of a new cluster records
/// them from its cluster file, and from then on no single copy of that file can change them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Policy {
    /// The cluster's id.
    pub cluster: String,
    /// How many checkpoints of each file are kept.
    pub keep: u32,
    /// Parity stripes in a group.
    pub parity: u8,
    /// The servers in which quorums are counted.
    pub roster: Roster,
    /// The list that it is taking the place of, which counts too until the change is durable.
    pub former_roster: Option<Roster>,
    /// Where the one process listens that has each [number](crate::numbers).
    pub addresses: BTreeMap<ServerId, String>,
    /// Which process that is, unless the number is [vacant](Self::is_vacant).
    pub boots: BTreeMap<ServerId, Boot>,
    /// The first of the processes that have passed each number on by restarting, up to its holder.
    pub tenures: BTreeMap<ServerId, Boot>,
    /// The tenures of hosts that the operator has given up, by [recovering](Self::restore_number) on others.
    pub abandoned: BTreeSet<Boot>,
    /// How often a server's objects have been lost with it: it came back without its folder, or left
    /// the list without answering. An [open attempt](crate::records::OpenAttempt::losses_before) goes by this.
    pub losses: u64,
}

checked! {
    /// Its numbers are ones that a cluster file may have.
    policy: Policy => policy.keep >= 1 && matches!(policy.parity, 1 | 2)
}

impl Policy {
    /// The stored groups and the catalog's quorums both rest on the parity, so it is fixed.
    pub const HOW_TO_CHANGE_PARITY: &str = "To change the parity, make a new cluster with `--parity`, \
         and move each file to it with `sheaf export` and `sheaf import`";

    /// The policy that a cluster file asks for.
    pub fn of(cluster: &Cluster) -> Self {
        Self {
            cluster: cluster.id.clone(),
            keep: cluster.keep,
            parity: cluster.parity,
            roster: Roster::of(cluster),
            former_roster: None,
            addresses: cluster.servers.iter().map(|one| (one.id, one.address.clone())).collect(),
            boots: BTreeMap::new(),
            tenures: BTreeMap::new(),
            abandoned: BTreeSet::new(),
            losses: 0,
        }
    }

    /// What to tell an operator about each setting of a cluster `file` that has no effect.
    pub fn ignored_settings(&self, file: &Cluster) -> Vec<String> {
        let notices = [self.ignored_parity(file), self.ignored_keep(file), file.ignored_encrypt()];
        notices.into_iter().flatten().collect()
    }

    /// What to tell an operator whose cluster `file` has another parity.
    pub fn ignored_parity(&self, file: &Cluster) -> Option<String> {
        let (asked, actual) = (file.parity, self.parity);
        (asked != actual).then(|| {
            format!(
                "`parity = {asked}` in the cluster file is ignored: this cluster has \
                 `parity = {actual}`. Put that back in the file. {}",
                Self::HOW_TO_CHANGE_PARITY
            )
        })
    }

    fn ignored_keep(&self, file: &Cluster) -> Option<String> {
        let (asked, actual) = (file.keep, self.keep);
        (asked != actual).then(|| {
            format!(
                "`keep = {asked}` in the cluster file is ignored: this cluster keeps {actual}. \
                 Run `sheaf keep {asked}`, or put `keep = {actual}` in the file"
            )
        })
    }
}

/// The record that every transaction on the catalog reads.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Head {
    /// The end of the log.
    pub position: LogPosition,
    /// The generations before the present one.
    pub ancestry: Ancestry,
    /// Entries up to this index have been removed. A quorum of servers had them by then.
    pub trimmed: u64,
    /// Changes up to this index are known to be durable on the servers.
    pub copied: u64,
    /// The last incarnation of the catalog that was found to have every durable change.
    pub verified: Option<u64>,
    /// A random number that each recovery draws, or zero before the first.
    pub recovery: u64,
    /// What `sheaf recover` has left when it last changed anything, even if it rebuilt nothing.
    pub aside_mark: AsideMark,
    /// That of all the records of files. A catalog from an earlier build lacks it at first.
    pub tally: Option<Tally>,
    /// The size of all the records of runs, as a [`Tally`] counts it. It too may be lacking at first.
    pub run_bytes: Option<u64>,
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
        position.generation < self.position.generation || self.includes(position, entry)
    }

    /// Whether the catalog has all that a copy at `position` has, as far as its log can tell.
    pub fn includes(&self, position: LogPosition, entry: Option<&LogEntry>) -> bool {
        let was_trimmed = || {
            position.index <= self.trimmed
                && !self.ancestry.rules_out(self.position.generation, position)
        };
        position.generation <= self.position.generation
            && position.index <= self.position.index
            && entry.map_or_else(was_trimmed, |entry| entry.nonce == position.nonce)
    }
}

/// One change in the log. It names the records that changed, and does not repeat them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct LogEntry {
    /// A random number, which tells this change from any other at the same index.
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
    /// The generations before that of the newest.
    pub ancestry: Ancestry,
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

    /// The state after each change, the oldest first.
    pub fn changes(&self) -> impl Iterator<Item = LogPosition> + '_ {
        let generation = |index| self.ancestry.generation_with(index).unwrap_or(self.generation);
        (self.index + 1 - self.nonces.len() as u64..)
            .zip(self.nonces.iter().copied())
            .map(move |(index, nonce)| LogPosition { generation: generation(index), index, nonce })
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

    /// Whether the copy has this `change`, or has gone too far to tell.
    pub fn may_include(&self, change: LogPosition) -> bool {
        match self.nonce_at(change.index) {
            Some(own) => own == change.nonce,
            None => change.index <= self.index && !self.ancestry.rules_out(self.generation, change),
        }
    }

    /// Whether the copy has had a change since it was at `position`, as far as it can tell.
    pub fn has_passed(&self, position: LogPosition) -> bool {
        position.generation <= self.generation
            && position.index < self.index
            && self.may_include(position)
    }

    /// Adds the changes that come straight after it.
    pub fn extend(&mut self, later: &Self) {
        (self.generation, self.index) = (later.generation, later.index);
        self.ancestry.clone_from(&later.ancestry);
        self.nonces.extend(&later.nonces);
        self.nonces.drain(..self.nonces.len().saturating_sub(KEPT_CHANGES));
    }
}

/// What the servers have said when they were asked to copy a state of the catalog.
#[derive(Debug, Clone, Default)]
pub struct Replication {
    /// How safe that state is.
    pub copies: Copies,
    /// The servers that have it.
    pub holders: BTreeSet<ServerId>,
    /// The copies that have gone further and, without a quorum, those whose servers did not confirm.
    pub others: BTreeMap<ServerId, LogPosition>,
    /// The servers that were asked at another address than the catalog has for them.
    pub elsewhere: BTreeSet<ServerId>,
}

impl Replication {
    /// The servers that have answered, and so would have exposed a catalog that lacks their changes.
    pub fn witnesses(&self) -> BTreeSet<ServerId> {
        self.holders.iter().chain(self.others.keys()).copied().collect()
    }
}

/// The changes that take a copy of the catalog from one state to a later one.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Changes {
    /// The state that they apply to. With none, they are the whole catalog.
    pub since: Option<LogPosition>,
    /// The changes, which end in the new state.
    pub history: History,
    /// The policy in the new state.
    pub policy: Option<Policy>,
    /// The [`Head::aside_mark`] in the new state.
    pub aside_mark: AsideMark,
    /// The [`Head::copied`] in the new state.
    pub copied: u64,
    /// Each record that changed, as the catalog stores it, or `None` if it was removed.
    pub records: BTreeMap<String, Option<Vec<u8>>>,
}

impl Changes {
    /// Whether a copy at `position` may have changes that it loses by taking these. A later
    /// generation that is too far ahead to tell counts as having gone on without them.
    pub fn may_overrule(&self, position: LogPosition) -> bool {
        position.generation < self.history.generation
            && position.index > 0
            && self.history.nonce_at(position.index) != Some(position.nonce)
    }

    /// Adds `later` changes, which must apply to the state that these end in.
    pub fn extend(&mut self, later: Self) {
        self.history.extend(&later.history);
        self.policy = later.policy;
        self.aside_mark = later.aside_mark;
        self.copied = later.copied;
        for (key, value) in later.records {
            match (value, self.since) {
                (None, None) => self.records.remove(&key),
                (value, _) => self.records.insert(key, value),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_has_passed_only_earlier_states_of_its_own_history() {
        let at = |generation, index, nonce| LogPosition { generation, index, nonce };
        let history =
            History { generation: 2, index: 9, nonces: [70, 80, 90].into(), ..History::default() };
        assert!(history.has_passed(at(2, 8, 80)));
        assert!(history.has_passed(at(1, 3, 30)));
        // A server that started here may have done so after the copy was backed up.
        assert!(!history.has_passed(at(2, 9, 90)));
        assert!(!history.has_passed(at(2, 8, 81)));
        assert!(!history.has_passed(at(3, 3, 30)));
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
}
