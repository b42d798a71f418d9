//! Which two of three etcd members may start from their disks, when there is no quorum to join.
//!
//! Raft trusts every disk, and a member cannot tell that its own is old. So each start from disks
//! begins a new *incarnation*, with a random number, and the members of different incarnations
//! cannot talk to each other. The third member can then only join as a blank one. The invariants:
//!
//! - An incarnation is started by exactly two members, once. So it never loses what it has committed,
//!   and the servers need to [verify](crate::catalog_log) it only once.
//! - If both keep their disks, those are states of one earlier incarnation, at any two moments. So
//!   their logs agree as Raft requires, and the longer wins.
//! - Disks of different incarnations may have applied different changes at one place in the log, and
//!   would then give different answers for ever. So the member that is behind discards its disk. An
//!   incarnation elects in a later term than any that a member left behind has logged.
//! - If all three disks are of one incarnation, the two longest logs start. While at most one disk
//!   is old or blank, the longest has all that was committed. With two members present it may not,
//!   if one of their disks is old. The servers then find the catalog outdated.
//! - A member whose disk keeps etcd from running comes last, as if it were absent. Otherwise it would
//!   be chosen again each time that it is restarted, and the other two would never start.

use serde::{Deserialize, Serialize};

/// How far a member's log goes. The order is Raft's: the later term, and then the longer log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RaftPosition {
    /// It has no log, and may have lost one.
    Blank,
    /// It was formatted and has never run.
    Founder,
    /// The last entry in its log.
    Logged {
        /// The entry's term.
        term: u64,
        /// The entry's index.
        index: u64,
    },
}

/// One member's disk, while its etcd is not running.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberDisk {
    /// The member's number.
    pub member: u16,
    /// How far its log goes.
    pub position: RaftPosition,
    /// The incarnation in which its log last changed, and each that it has started in since. The
    /// disk is a state of them all, so a start that came to nothing keeps no two disks apart.
    pub incarnations: Vec<u64>,
    /// Whether etcd failed when it last ran on it, or it takes no writes.
    pub is_faulty: bool,
}

impl MemberDisk {
    /// The member's number breaks ties.
    fn rank(&self) -> (RaftPosition, u16) {
        (self.position, self.member)
    }

    fn shares_incarnation_with(&self, other: &Self) -> bool {
        self.incarnations.iter().any(|incarnation| other.incarnations.contains(incarnation))
    }

    fn may_lead(&self, behind: &Self) -> bool {
        // A member without a log has nothing to hand on.
        let has_log = self.position > RaftPosition::Founder;
        self.rank() > behind.rank()
            && behind.position > RaftPosition::Blank
            && (has_log || self.shares_incarnation_with(behind))
    }
}

/// Two members that may start an incarnation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pair {
    /// The one with the longer log. It draws the incarnation, and invites the other.
    pub ahead: u16,
    /// The other.
    pub behind: u16,
    /// Whether the other keeps its disk too.
    pub keeps_both: bool,
}

/// The pair that should start, of the members that are waiting with these `disks`.
pub fn best_pair(disks: &[&MemberDisk]) -> Option<Pair> {
    let pairs = disks.iter().flat_map(|ahead| disks.iter().map(move |behind| (ahead, behind)));
    pairs
        .filter(|(ahead, behind)| ahead.may_lead(behind))
        .max_by_key(|(ahead, behind)| {
            let is_sound = !ahead.is_faulty && !behind.is_faulty;
            (is_sound, ahead.shares_incarnation_with(behind), ahead.rank(), behind.rank())
        })
        .map(|(ahead, behind)| Pair {
            ahead: ahead.member,
            behind: behind.member,
            keeps_both: ahead.shares_incarnation_with(behind),
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(member: u16, index: u64, incarnations: &[u64]) -> MemberDisk {
        let position = RaftPosition::Logged { term: 2, index };
        MemberDisk { member, position, incarnations: incarnations.to_vec(), is_faulty: false }
    }

    #[test]
    fn the_member_that_is_furthest_behind_stays_out() {
        let disks = [&disk(0, 30, &[7]), &disk(1, 10, &[7]), &disk(2, 20, &[7])];
        assert_eq!(best_pair(&disks), Some(Pair { ahead: 0, behind: 2, keeps_both: true }));
    }

    #[test]
    fn a_faulty_member_starts_only_if_no_other_pair_can() {
        let faulty = MemberDisk { is_faulty: true, ..disk(0, 30, &[7]) };
        let disks = [&faulty, &disk(1, 10, &[7]), &disk(2, 20, &[7])];
        assert_eq!(best_pair(&disks), Some(Pair { ahead: 2, behind: 1, keeps_both: true }));
        assert_eq!(best_pair(&disks[..2]), Some(Pair { ahead: 0, behind: 1, keeps_both: true }));
    }

    #[test]
    fn a_blank_disk_starts_nothing() {
        let blank = MemberDisk { position: RaftPosition::Blank, ..disk(1, 0, &[7]) };
        assert_eq!(best_pair(&[&disk(0, 30, &[7]), &blank]), None);
    }

    #[test]
    fn a_member_that_was_left_behind_stays_out_although_its_log_is_the_longest() {
        let left_behind = disk(0, 30, &[7]);
        let went_on = [disk(1, 20, &[8]), disk(2, 21, &[8])];
        let all = [&left_behind, &went_on[0], &went_on[1]];
        assert_eq!(best_pair(&all), Some(Pair { ahead: 2, behind: 1, keeps_both: true }));
    }

    #[test]
    fn a_start_that_came_to_nothing_keeps_no_disks_apart() {
        assert!(best_pair(&[&disk(0, 30, &[7, 8]), &disk(1, 20, &[7, 9])]).unwrap().keeps_both);
    }

    #[test]
    fn of_two_disks_from_different_incarnations_only_the_later_is_kept() {
        let position = RaftPosition::Logged { term: 3, index: 20 };
        let disks = [&disk(0, 30, &[7]), &MemberDisk { position, ..disk(1, 0, &[8]) }];
        assert_eq!(best_pair(&disks), Some(Pair { ahead: 1, behind: 0, keeps_both: false }));
    }
}
