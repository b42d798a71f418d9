//! *Claims*: which rank of an open has the newest bytes of a range, and has yet to publish them.
//!
//! A rank claims a range before it writes there, and asks about one before it reads. If other ranks
//! hold some of it, the request is *contested*: the rank waits for its turn at that range, asks again,
//! and *recalls* the range from each holder. So a write that has returned is visible to all the ranks.
//!
//! Invariants:
//!
//! - Every unpublished byte lies in a claim of the rank that has it, except while another's turn takes
//!   that claim over. So no two ranks have unpublished copies of a byte, and may publish in any order.
//! - No *read lease* overlaps another rank's claim, with the same exception. Within its lease a rank
//!   reads without asking.
//! - A byte that nobody claims is in the overlay, or in the revision that each [`Ruling`] names.
//! - When all ranks publish together a new *round* begins, without claims or leases.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::pattern::EvenRuns;
use crate::ByteRange;

/// How many of its own claims a rank's read lease may pass over on each side. It bounds the search.
const MOST_SKIPPED: usize = 64;

/// A rank's request to read or write a range.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ClaimRequest {
    /// Who asks.
    pub rank: u32,
    /// How other ranks reach it.
    pub address: Vec<u8>,
    /// It rises with each of the rank's requests, so one that is repeated takes effect once.
    pub serial: u64,
    /// From the first byte of the access to the last.
    pub range: ByteRange,
    /// Whether the rank is to claim it.
    pub writes: bool,
    /// Whether the rank has its turn at the range, and will recall it from any holders.
    pub has_turn: bool,
    /// Where the rank would like to go on without asking again. For a write that lies beyond the range,
    /// and for a read it is one run around it.
    pub wanted: EvenRuns,
}

/// What a rank no longer holds. Another rank may report it, and late.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Release {
    /// Who held it.
    pub rank: u32,
    /// The rank's last request whose access is over. What it has asked for since then stays.
    pub serial: u64,
    /// What it had claimed ahead, and has not written.
    pub unused: EvenRuns,
    /// Whether it has given up its read lease.
    pub ends_reading: bool,
    /// The number of a revision that has all its writes, if one has.
    pub stored_in: Option<u64>,
}

impl Release {
    /// Whether it releases nothing.
    pub fn is_empty(&self) -> bool {
        self.unused.count == 0 && !self.ends_reading && self.stored_in.is_none()
    }
}

/// A rank from which a range must be recalled.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// See [`ClaimRequest::address`].
    pub address: Vec<u8>,
    /// From the first byte that it claims in the range to the last. Empty if it only has a read lease.
    pub claimed: ByteRange,
}

/// The answer to a [`ClaimRequest`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruling {
    /// Whether nothing was granted, and the rank must wait for its turn.
    pub is_contested: bool,
    /// Only a rank that has its turn is given any.
    pub holders: Vec<Holder>,
    /// Where the rank may go on to make the same kind of access, until that is recalled.
    pub lease: EvenRuns,
    /// The number of the oldest revision that the rank may use.
    pub revision: u64,
}

#[derive(Clone, Copy)]
struct Claim {
    end: u64,
    rank: u32,
    serial: u64,
}

#[derive(Default)]
struct Claimant {
    address: Vec<u8>,
    serial: u64,
    last_ruling: Ruling,
}

/// The claims and read leases of all the ranks of one open.
#[derive(Default)]
pub struct Claims {
    round: u64,
    revision: u64,
    /// By their starts. They are disjoint.
    claims: BTreeMap<u64, Claim>,
    /// Each reader's lease, with the serial number of the request that got it.
    readers: BTreeMap<u32, (ByteRange, u64)>,
    ranks: BTreeMap<u32, Claimant>,
}

impl Claims {
    /// Takes note of `releases`, and then rules on the `request`, if there is one.
    pub fn answer(
        &mut self,
        round: u64,
        releases: &[Release],
        request: Option<ClaimRequest>,
    ) -> Ruling {
        if round > self.round {
            *self = Self { round, ..Self::default() };
        }
        if round < self.round {
            return contested();
        }
        releases.iter().for_each(|release| self.release(release));
        let Some(request) = request else { return Ruling::default() };

        let claimant = self.ranks.entry(request.rank).or_default();
        if request.serial <= claimant.serial {
            // The first copy has replaced the holders' claims, so they could not be found again.
            return claimant.last_ruling.clone();
        }
        let ruling = self.rule(&request);
        let ClaimRequest { rank, address, serial, .. } = request;
        self.ranks.insert(rank, Claimant { address, serial, last_ruling: ruling.clone() });
        ruling
    }

    fn release(&mut self, release: &Release) {
        let is_released =
            |claim: &Claim| claim.rank == release.rank && claim.serial <= release.serial;
        if let Some(revision) = release.stored_in {
            self.revision = self.revision.max(revision);
            self.claims.retain(|_, claim| !is_released(claim));
        }
        release.unused.iter().for_each(|run| self.remove(run, is_released));
        let lease = self.readers.get(&release.rank);
        if release.ends_reading && lease.is_some_and(|(_, serial)| *serial <= release.serial) {
            self.readers.remove(&release.rank);
        }
    }

    fn rule(&mut self, request: &ClaimRequest) -> Ruling {
        let holders = self.holders(request);
        if !holders.is_empty() && !request.has_turn {
            return contested();
        }
        let wanted = if request.has_turn { EvenRuns::default() } else { request.wanted };
        let lease = match request.writes {
            true => self.claim(request, wanted),
            false if wanted.count > 0 => {
                EvenRuns::only(self.lease_for_reading(request, wanted.first))
            }
            false => EvenRuns::default(),
        };
        Ruling { is_contested: false, holders, lease, revision: self.revision }
    }

    fn holders(&self, request: &ClaimRequest) -> Vec<Holder> {
        let mut held = BTreeMap::<u32, ByteRange>::new();
        for (part, claim) in self.within(request.range) {
            held.entry(claim.rank).and_modify(|hull| *hull = hull.cover(part)).or_insert(part);
        }
        if request.writes {
            // A lease stays until its end is reported. Otherwise a second writer would not wait for that.
            self.readers_of(request.range).for_each(|rank| _ = held.entry(rank).or_default());
        }
        held.remove(&request.rank);
        let holder =
            |(rank, claimed)| Holder { address: self.ranks[&rank].address.clone(), claimed };
        held.into_iter().map(holder).collect()
    }

    /// Gives the rank its range, and returns as much of the start of `wanted` as was free for it too.
    fn claim(&mut self, request: &ClaimRequest, mut wanted: EvenRuns) -> EvenRuns {
        self.remove(request.range, |_| true);
        self.add(request, request.range);
        if wanted.count == 1
            && let Some((taken, _)) = self.within(wanted.first).last()
        {
            wanted = EvenRuns::only(ByteRange::new(wanted.first.start, taken.start));
        }
        let is_free = |run: &ByteRange| {
            self.within(*run).next().is_none()
                && self.readers_of(*run).all(|rank| rank == request.rank)
        };
        let granted =
            EvenRuns { count: wanted.iter().take_while(is_free).count() as u64, ..wanted };
        granted.iter().for_each(|run| self.add(request, run));
        granted
    }

    /// Claims a `run` that is free.
    fn add(&mut self, &ClaimRequest { rank, serial, .. }: &ClaimRequest, run: ByteRange) {
        let before = self.claims.range(..run.start).next_back();
        let continued = before.filter(|(_, claim)| claim.end == run.start && claim.rank == rank);
        let start = continued.map_or(run.start, |(start, _)| *start);
        self.claims.insert(start, Claim { end: run.end, rank, serial });
    }

    /// Leases `wanted` on each side of the range, as far as no other rank claims any of it.
    fn lease_for_reading(
        &mut self,
        &ClaimRequest { rank, serial, range, .. }: &ClaimRequest,
        wanted: ByteRange,
    ) -> ByteRange {
        let stops = |(skipped, (_, claim)): &(usize, (&u64, &Claim))| {
            claim.rank != rank || *skipped == MOST_SKIPPED
        };
        let before = self.claims.range(..range.start).rev().enumerate().find(stops);
        let after = self.claims.range(range.end..).enumerate().find(stops);
        let start = before.map_or(0, |(_, (_, claim))| claim.end);
        let end = after.map_or(ByteRange::ALL.end, |(_, (start, _))| *start);
        let lease = ByteRange::new(start.max(wanted.start), end.min(wanted.end));
        self.readers.insert(rank, (lease, serial));
        lease
    }

    fn readers_of(&self, range: ByteRange) -> impl Iterator<Item = u32> {
        let overlapping =
            self.readers.iter().filter(move |(_, (lease, _))| lease.intersect(range).is_some());
        overlapping.map(|(rank, _)| *rank)
    }

    /// The claims that overlap `range`, the last first, each with its part in that range.
    fn within(&self, range: ByteRange) -> impl Iterator<Item = (ByteRange, Claim)> {
        let part = move |(start, claim): (&u64, &Claim)| {
            Some((ByteRange::new(*start, claim.end).intersect(range)?, *claim))
        };
        self.claims.range(..range.end).rev().map_while(part)
    }

    /// Takes `range` out of the claims that are `chosen`.
    fn remove(&mut self, range: ByteRange, chosen: impl Fn(&Claim) -> bool) {
        for (part, claim) in Vec::from_iter(self.within(range).filter(|(_, claim)| chosen(claim))) {
            if self.claims.remove(&part.start).is_none()
                && let Some((_, head)) = self.claims.range_mut(..part.start).next_back()
            {
                head.end = part.start;
            }
            if part.end < claim.end {
                self.claims.insert(part.end, claim);
            }
        }
    }
}

fn contested() -> Ruling {
    Ruling { is_contested: true, ..Ruling::default() }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn read(rank: u32, serial: u64, start: u64, end: u64) -> ClaimRequest {
        let range = ByteRange::new(start, end);
        ClaimRequest { rank, address: vec![rank as u8], serial, range, ..ClaimRequest::default() }
    }

    fn write(rank: u32, serial: u64, start: u64, end: u64) -> ClaimRequest {
        ClaimRequest { writes: true, ..read(rank, serial, start, end) }
    }

    fn wanting(start: u64, end: u64, request: ClaimRequest) -> ClaimRequest {
        ClaimRequest { wanted: EvenRuns::only(ByteRange::new(start, end)), ..request }
    }

    fn in_turn(request: ClaimRequest) -> ClaimRequest {
        ClaimRequest { has_turn: true, ..request }
    }

    fn ask(claims: &mut Claims, request: ClaimRequest) -> Ruling {
        claims.answer(0, &[], Some(request))
    }

    #[test]
    fn a_repeated_request_names_the_same_holders() {
        let mut claims = Claims::default();
        ask(&mut claims, write(0, 1, 0, 10));
        assert!(ask(&mut claims, write(1, 1, 5, 20)).is_contested);
        let ruling = ask(&mut claims, in_turn(write(1, 2, 5, 20)));
        assert_eq!(ruling.holders, [Holder { address: vec![0], claimed: ByteRange::new(5, 10) }]);
        assert_eq!(ask(&mut claims, in_turn(write(1, 2, 5, 20))), ruling);
    }

    #[test]
    fn a_late_release_leaves_what_was_claimed_since() {
        let mut claims = Claims::default();
        ask(&mut claims, write(0, 1, 0, 10));
        ask(&mut claims, write(0, 2, 20, 30));
        claims.answer(0, &[Release { serial: 1, stored_in: Some(7), ..Release::default() }], None);
        assert_eq!(
            ask(&mut claims, read(1, 1, 0, 20)),
            Ruling { revision: 7, ..Ruling::default() }
        );
        assert!(ask(&mut claims, read(1, 2, 20, 21)).is_contested);
    }

    #[test]
    fn leases_end_where_other_ranks_hold_something() {
        let mut claims = Claims::default();
        let lease =
            |ruling: Ruling| Vec::from_iter(ruling.lease.iter().map(|run| (run.start, run.end)));
        ask(&mut claims, write(0, 1, 50, 60));
        assert_eq!(lease(ask(&mut claims, wanting(30, 99, write(1, 1, 20, 30)))), [(30, 50)]);
        assert_eq!(lease(ask(&mut claims, wanting(0, 99, read(2, 1, 5, 6)))), [(0, 20)]);
        ask(&mut claims, wanting(89, 92, read(3, 1, 90, 91)));
        assert_eq!(lease(ask(&mut claims, wanting(62, 99, write(0, 2, 60, 62)))), []);

        let wanted = EvenRuns { first: ByteRange::new(70, 72), stride: 10, count: 5 };
        let strided = ClaimRequest { wanted, ..write(0, 3, 60, 62) };
        assert_eq!(lease(ask(&mut claims, strided)), [(70, 72), (80, 82)]);
        assert!(!ask(&mut claims, write(1, 2, 72, 80)).is_contested);
        assert!(ask(&mut claims, write(1, 3, 81, 82)).is_contested);
    }

    #[test]
    fn every_writer_waits_until_the_end_of_a_read_lease_is_reported() {
        let mut claims = Claims::default();
        ask(&mut claims, wanting(0, 99, read(0, 1, 0, 1)));
        assert_eq!(ask(&mut claims, in_turn(write(1, 1, 10, 20))).holders.len(), 1);
        assert!(ask(&mut claims, write(2, 1, 30, 40)).is_contested);
        claims.answer(0, &[Release { serial: 1, ends_reading: true, ..Release::default() }], None);
        assert!(!ask(&mut claims, write(2, 2, 30, 40)).is_contested);
    }

    #[test]
    fn a_new_round_has_no_claims_and_takes_none_from_the_old() {
        let mut claims = Claims::default();
        ask(&mut claims, write(0, 1, 0, 10));
        claims.answer(1, &[], None);
        ask(&mut claims, write(0, 2, 10, 20));
        assert!(!claims.answer(1, &[], Some(read(1, 1, 0, 20))).is_contested);
    }

    proptest! {
        #[test]
        fn each_byte_is_held_by_its_last_writer(writes in vec((0..3u32, 0..40u64, 1..12u64), 0..30)) {
            let mut claims = Claims::default();
            let mut writers = BTreeMap::new();
            for (serial, (rank, start, length)) in (1..).zip(writes) {
                ask(&mut claims, in_turn(write(rank, serial, start, start + length)));
                writers.extend((start..start + length).map(|at| (at, rank as u8)));
            }
            for at in 0..52 {
                let holders = ask(&mut claims, in_turn(read(3, at + 1, at, at + 1))).holders;
                prop_assert_eq!(holders.first().map(|it| it.address[0]), writers.get(&at).copied());
            }
        }
    }
}
