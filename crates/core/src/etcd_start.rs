//! Which two of three etcd members may start from their disks, when there is no quorum to join.
//!
//! Raft trusts every disk, and a member cannot tell that its own is old. So each start from disks
//! begins a new *incarnation*, with a random number, and the members of different incarnations
//! cannot talk to each other. The third member can then only join as a blank one. The invariants:
//!
//! - An incarnation starts from exactly two disks, once. So it never loses what it has committed,
//!   and the servers need to [verify](crate::catalog_log) it only once.
//! - The two disks are states of one earlier incarnation, at any two moments. So their logs agree
//!   as Raft requires, and the longer wins. Disks of different incarnations may have applied
//!   different changes at one place in the log, and would then give different answers for ever.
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

    fn may_start_with(&self, other: &Self) -> bool {
        let is_shared = |incarnation| other.incarnations.contains(incarnation);
        self.position.min(other.position) > RaftPosition::Blank
            && self.incarnations.iter().any(is_shared)
    }
}

/// Two members that may start from their disks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pair {
    /// The one with the longer log. It draws the incarnation, and invites the other.
    pub ahead: u16,
    /// The other.
    pub behind: u16,
}

/// The pair that should start, of the members that are waiting with these `disks`.
pub fn best_pair(disks: &[&MemberDisk]) -> Option<Pair> {
    let pairs = disks.iter().flat_map(|ahead| disks.iter().map(move |behind| (ahead, behind)));
    pairs
        .filter(|(ahead, behind)| ahead.rank() > behind.rank() && ahead.may_start_with(behind))
        .max_by_key(|(ahead, behind)| {
            let is_sound = !ahead.is_faulty && !behind.is_faulty;
            (is_sound, ahead.rank(), behind.rank())
        })
        .map(|(ahead, behind)| Pair { ahead: ahead.member, behind: behind.member })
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
        assert_eq!(best_pair(&disks), Some(Pair { ahead: 0, behind: 2 }));
    }

    #[test]
    fn a_faulty_member_starts_only_if_no_other_pair_can() {
        let faulty = MemberDisk { is_faulty: true, ..disk(0, 30, &[7]) };
        let disks = [&faulty, &disk(1, 10, &[7]), &disk(2, 20, &[7])];
        assert_eq!(best_pair(&disks), Some(Pair { ahead: 2, behind: 1 }));
        assert_eq!(best_pair(&disks[..2]), Some(Pair { ahead: 0, behind: 1 }));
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
        assert_eq!(best_pair(&[&left_behind, &went_on[0]]), None);
        let all = [&left_behind, &went_on[0], &went_on[1]];
        assert_eq!(best_pair(&all), Some(Pair { ahead: 2, behind: 1 }));
    }

    #[test]
    fn a_start_that_came_to_nothing_keeps_no_disks_apart() {
        assert!(best_pair(&[&disk(0, 30, &[7, 8]), &disk(1, 20, &[7, 9])]).is_some());
    }
}
