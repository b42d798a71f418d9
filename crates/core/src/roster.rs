//! The cluster's own list of servers, in which every quorum is counted.
//!
//! The list is part of the catalog's [`Policy`], so no copy of the cluster file can shrink a
//! quorum. It follows the files of the servers in two steps, as Raft's joint consensus does:
//!
//! 1. A new list is recorded beside the old one, once the servers whose files have it are a quorum
//!    in both. So a few old or wrong files change nothing. From then on a quorum is one in both.
//! 2. The old list is dropped once that change is durable. A catalog that goes back to the old
//!    list then meets a server that has the change, and one that has the new list has lost nothing
//!    that was durable in the old.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::catalog_log::Policy;
use crate::cluster::ServerConfig;
use crate::image::{Blob, LostParts, Part};
use crate::quorum::{Copies, Quorums};
use crate::{Cluster, ServerId};

/// The servers in service, by failure domain. What the domains are called does not matter.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster(pub BTreeSet<BTreeSet<ServerId>>);

impl Roster {
    /// The list in a cluster file.
    pub fn of(cluster: &Cluster) -> Self {
        let mut domains = BTreeMap::<_, BTreeSet<_>>::new();
        for server in cluster.in_service() {
            domains.entry(server.domain()).or_default().insert(server.id);
        }
        Self(domains.into_values().collect())
    }

    /// Every server in it.
    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.0.iter().flatten().copied()
    }

    /// Only the failure domains that have several servers, which is all that a writer must know.
    pub fn shared_domains(&self) -> Self {
        Self(self.0.iter().filter(|domain| domain.len() > 1).cloned().collect())
    }

    /// The first server in the failure domain of `server`, which stands for that domain.
    pub fn domain_of(&self, server: ServerId) -> ServerId {
        let domain = self.0.iter().find(|domain| domain.contains(&server));
        domain.and_then(BTreeSet::first).copied().unwrap_or(server)
    }

    /// Whether two of these parts are on different servers of one failure domain.
    pub fn has_neighbours(&self, parts: &[Part]) -> bool {
        let servers = BTreeSet::from_iter(parts.iter().map(|part| part.server));
        self.0.iter().any(|domain| domain.intersection(&servers).nth(1).is_some())
    }

    /// The parts with a stripe of `blob` that shares a failure domain with an earlier one of its group.
    pub fn crowded_parts(&self, blob: &Blob) -> LostParts {
        let mut crowded = LostParts::new();
        for group in blob.groups() {
            let mut taken = BTreeSet::new();
            let surplus =
                group.stripes.iter().filter(|one| !taken.insert(self.domain_of(one.server)));
            crowded.extend(surplus.map(|stripe| (stripe.server, stripe.object)));
        }
        crowded
    }

    /// Its quorums.
    pub fn quorums(&self, parity: u8) -> Quorums {
        let mut servers = Vec::new();
        for (number, domain) in self.0.iter().enumerate() {
            servers.extend(domain.iter().map(|&id| ServerConfig {
                id,
                address: String::new(),
                dir: Default::default(),
                failure_domain: Some(number.to_string()),
                retired: false,
            }));
        }
        Quorums::new(&Cluster { servers, ..Cluster::default() }, parity)
    }

    /// Two servers that can fail together, and that `file` takes to be apart. A process with that
    /// file could put two stripes of a group on them.
    pub fn split_by(&self, file: &Cluster) -> Option<(ServerId, ServerId)> {
        self.0.iter().filter(|domain| domain.len() > 1).find_map(|domain| {
            let mut members = file.in_service().filter(|server| domain.contains(&server.id));
            let first = members.next()?;
            let apart = members.find(|other| other.domain() != first.domain())?;
            Some((first.id, apart.id))
        })
    }
}

impl Policy {
    /// The quorums of each list that counts: one or, during a change, the old and then the new.
    pub fn quorums(&self) -> JointQuorums {
        let rosters = self.former_roster.iter().chain([&self.roster]);
        JointQuorums(rosters.map(|roster| roster.quorums(self.parity)).collect())
    }

    /// Whether `server` is in any list that counts.
    pub fn lists(&self, server: ServerId) -> bool {
        let rosters = self.former_roster.iter().chain([&self.roster]);
        rosters.flat_map(Roster::servers).any(|listed| listed == server)
    }

    /// Whether a quorum may be too few to make a change durable, as one server of two is.
    pub fn reads_with_fewer_than_it_commits(&self) -> bool {
        self.roster.0.len() <= 2 * usize::from(self.parity)
    }

    /// The first step to the list `wanted`, if the servers that are `in_favour` may take it.
    pub fn changed_to(&self, wanted: &Roster, in_favour: &BTreeSet<ServerId>) -> Option<Self> {
        if *wanted == self.roster || self.former_roster.is_some() {
            return None;
        }
        let former_roster = Some(self.roster.clone());
        let joint = Self { roster: wanted.clone(), former_roster, ..self.clone() };
        (joint.quorums().copies(in_favour) == Copies::Durable).then_some(joint)
    }
}

/// The quorums of one or more lists. A set of servers is enough only if it is so in each.
pub struct JointQuorums(pub Vec<Quorums>);

impl JointQuorums {
    /// See [`Quorums::copies`].
    pub fn copies(&self, holders: &BTreeSet<ServerId>) -> Copies {
        self.0.iter().map(|quorums| quorums.copies(holders)).min().unwrap_or(Copies::Few)
    }

    /// See [`Quorums::may_be_left_of_durable`]. One list will do, since the change may be older
    /// than the other.
    pub fn may_be_left_of_durable(&self, holders: &BTreeSet<ServerId>) -> bool {
        self.0.iter().any(|quorums| quorums.may_be_left_of_durable(holders))
    }

    /// The servers that are in any of the lists.
    pub fn servers(&self) -> BTreeSet<ServerId> {
        self.0.iter().flat_map(Quorums::servers).collect()
    }

    /// Whether `is_enough` holds in every list.
    pub fn all(&self, is_enough: impl Fn(&Quorums) -> bool) -> bool {
        self.0.iter().all(is_enough)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster;

    fn ids(numbers: std::ops::Range<u16>) -> BTreeSet<ServerId> {
        numbers.map(ServerId).collect()
    }

    fn roster(numbers: std::ops::Range<u16>) -> Roster {
        Roster(numbers.map(|id| ids(id..id + 1)).collect())
    }

    #[test]
    fn a_few_servers_with_a_short_file_do_not_change_the_list() {
        let policy = Policy::of(&cluster(10, 0));
        assert_eq!(policy.changed_to(&roster(0..3), &ids(0..5)), None);
        assert_eq!(policy.changed_to(&roster(0..3), &ids(2..10)), None);
        assert!(policy.changed_to(&roster(0..3), &ids(0..6)).is_some());
    }

    #[test]
    fn during_a_change_a_quorum_is_one_in_both_lists() {
        let old = Policy::of(&cluster(4, 0));
        let joint = old.changed_to(&roster(4..8), &ids(0..8)).unwrap();
        assert_eq!(joint.quorums().copies(&ids(0..6)), Copies::Few);
        assert_eq!(joint.quorums().copies(&ids(2..8)), Copies::Few);
        assert_eq!(joint.quorums().copies(&ids(1..7)), Copies::Durable);
        assert_eq!(joint.changed_to(&roster(0..8), &ids(0..8)), None);
    }

    /// Racks of these `sizes`. A server keeps its number when a rack grows or shrinks.
    fn racks(sizes: &[u16]) -> Roster {
        let rack = |(number, size): (u16, &u16)| ids(4 * number..4 * number + size);
        Roster((0..).zip(sizes).map(rack).filter(|rack| !rack.is_empty()).collect())
    }

    /// Whatever is durable in one step of the change must be found by any quorum of the next, and
    /// the other way round. Also says whether the two lists would do without the joint step.
    fn check_change(old: Roster, new: Roster, parity: u8) -> bool {
        let servers = Vec::from_iter(old.servers().chain(new.servers()).collect::<BTreeSet<_>>());
        let subset = |bits: usize| {
            let members = servers.iter().enumerate().filter(|(bit, _)| bits >> bit & 1 == 1);
            members.map(|(_, id)| *id).collect()
        };
        let everyone = (1 << servers.len()) - 1;
        let copies_in = |lists: &[&Roster]| {
            let quorums = JointQuorums(lists.iter().map(|list| list.quorums(parity)).collect());
            Vec::from_iter((0..=everyone).map(|bits| quorums.copies(&subset(bits))))
        };
        // A set that shares no server with the holders lies within the rest, so the rest will do.
        let meets = |writers: &[Copies], readers: &[Copies]| {
            let is_missed = |set: usize| readers[everyone - set] >= Copies::Quorum;
            !(0..=everyone).any(|set| writers[set] == Copies::Durable && is_missed(set))
        };
        let before = copies_in(&[&old]);
        let joint = copies_in(&[&old, &new]);
        let after = copies_in(&[&new]);
        for single in [&before, &after] {
            assert!(meets(single, &joint) && meets(&joint, single), "{old:?} to {new:?}");
        }
        meets(&before, &after)
    }

    #[test]
    fn quorums_intersect_at_each_step_although_a_change_shifts_the_votes_within_racks() {
        let layouts = Vec::from_iter((0..48).map(|n| [n % 4 + 1, n / 4 % 4, n / 16]));
        let mut needs_joint_step = false;
        for parity in [1, 2] {
            for old in &layouts {
                for new in &layouts {
                    needs_joint_step |= !check_change(racks(old), racks(new), parity);
                }
            }
            check_change(racks(&[3, 3, 3]), racks(&[4, 3, 3]), parity);
            check_change(racks(&[3, 3, 3]), racks(&[3, 3, 3, 2]), parity);
        }
        assert!(needs_joint_step);
    }

    #[test]
    fn a_file_may_join_failure_domains_but_not_split_them() {
        let apart = cluster(4, 0);
        let mut racked = apart.clone();
        racked.servers[2..].iter_mut().for_each(|one| one.failure_domain = Some("rack".into()));
        assert_eq!(Roster::of(&racked).split_by(&apart), Some((ServerId(2), ServerId(3))));
        assert_eq!(Roster::of(&racked).split_by(&racked), None);
        assert_eq!(Roster::of(&apart).split_by(&racked), None);
    }
}
