//! One rank's claims and leases: when it asks for more, and how it gives them up.
//! [`Claims`](sheaf_core::open_file::Claims) has the rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sheaf::drafts::{ByteRange, encode};
use sheaf_core::comm::Comm;
use sheaf_core::open_file::{ClaimRequest, EvenRuns, Release, Ruling, WritePattern};

use crate::draft::OpenDraft;
use crate::messages::parse;
use crate::{Result, budget};

/// The most claims of all ranks together. Rank zero keeps them, in about 16 MB.
const MOST_CLAIMS: u64 = 1 << 18;
/// A rank has at most one claim for so many bytes of its budget, so that many opens of a few ranks
/// each cannot fill a node either.
const BUDGET_A_CLAIM: u64 = 128;
/// After so many reads by others with no write between, a holder stores its bytes. That costs about as
/// much as those reads have, and lets the readers go on without it.
const MOST_LOANS: u32 = 64;
/// A rank asks for a read lease after so many reads in a row for each rank of the open, since each of
/// those may have to recall it.
const READS_FOR_A_LEASE: u64 = 4;

/// How a rank reaches the others of its open while they compute.
pub trait Peers: Send {
    /// What the others need in order to [recall](Self::recall) from this rank.
    fn address(&self) -> Vec<u8>;

    /// Has rank zero [answer](crate::answer_claims) a `message`. It waits for no other rank's call.
    fn ask(&mut self, message: &[u8]) -> Result<Vec<u8>>;

    /// Has the rank at `address` [answer](crate::answer_recall) a `message`.
    fn recall(&mut self, address: &[u8], message: &[u8]) -> Result<Vec<u8>>;

    /// Waits until no other rank has a turn to write in `range` or, if this one `writes`, to read there.
    fn begin_turn(&mut self, range: ByteRange, writes: bool) -> Result<()>;

    /// Fails if the turn has not lasted until now.
    fn end_turn(&mut self) -> Result<()>;
}

/// What an access needs of the ranks that hold some of its range.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// It writes every byte, so they may drop theirs.
    Overwrite,
    /// It leaves gaps, so they must store theirs first.
    WriteAmong,
    /// It reads, and they may send their bytes.
    Borrow,
    /// It reads, and they must store their bytes first.
    ReadStored,
    /// It asks only how long the file is.
    Size,
    /// The job has another open. Writers must show it all their writes, and readers must follow it.
    Show,
    /// It reads a snapshot, and asks rank zero whether the open is still enrolled.
    Enrolment,
}

impl Need {
    pub fn writes(self) -> bool {
        matches!(self, Self::Overwrite | Self::WriteAmong)
    }
}

/// What a rank knows of its own claims and leases.
pub struct Holdings {
    /// Its lock keeps the process to one access at a time. It is taken before the file's.
    pub peers: Arc<Mutex<Box<dyn Peers>>>,
    rank: u32,
    ranks: u64,
    /// The serial numbers of the last request, and of the last whose access is over.
    serial: u64,
    done: u64,
    pattern: WritePattern,
    /// How many reads there have been since a write, or the recall of a read lease.
    reads: u64,
    held: Held,
}

/// The part of that which ends with a round.
#[derive(Default)]
struct Held {
    round: u64,
    /// At most so many claims are the rank's.
    claims: u64,
    /// What it has claimed ahead, and has yet to write.
    unused: EvenRuns,
    read_lease: ByteRange,
    /// How often it has lent bytes since it last wrote.
    loans: u32,
    /// The serial number of each other rank's last recall.
    recalls: BTreeMap<u32, u64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Recall {
    pub round: u64,
    pub rank: u32,
    pub serial: u64,
    pub need: Need,
    pub range: ByteRange,
    /// The part of `range` in which the holder has claims.
    pub claimed: ByteRange,
}

impl Recall {
    /// It concerns no claim, and so belongs to no round.
    pub fn of_open(need: Need) -> Self {
        let claimed = ByteRange::default();
        Self { round: 0, rank: 0, serial: 0, need, range: ByteRange::ALL, claimed }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Recalled {
    pub lent: Vec<(u64, Bytes)>,
    /// The holder's revision, which has all that it has stored.
    pub revision: u64,
    pub size: u64,
    pub release: Release,
}

impl Holdings {
    pub fn new(comm: Comm, peers: Box<dyn Peers>) -> Self {
        Self {
            peers: Arc::new(Mutex::new(peers)),
            rank: comm.rank,
            ranks: comm.size.into(),
            serial: 0,
            done: 0,
            pattern: WritePattern::default(),
            reads: 0,
            held: Held::default(),
        }
    }

    pub fn enter_round(&mut self, round: u64) {
        if self.held.round != round {
            self.held = Held { round, ..Held::default() };
        }
    }

    /// The recall for the last request, less what differs between its holders.
    pub fn recall(&self, range: ByteRange, need: Need) -> Recall {
        let Self { rank, serial, .. } = *self;
        Recall { round: self.held.round, rank, serial, need, range, claimed: ByteRange::default() }
    }

    /// Begins each access, and says whether a lease covers it.
    pub fn use_lease(&mut self, range: ByteRange, need: Need) -> bool {
        if !need.writes() {
            return self.held.read_lease.contains(range);
        }
        self.pattern.note(range);
        self.held.loans = 0;
        self.reads = 0;
        self.held.unused.take(range)
    }

    /// Gives up the write lease if it `ends`, and all claims if nothing is left to publish.
    fn release(&mut self, draft: &mut OpenDraft, ends: bool) -> Result<Release> {
        let mut release = Release { rank: self.rank, serial: self.done, ..Release::default() };
        if self.held.claims > 0 && !draft.has_unpublished() {
            release.stored_in = Some(draft.revision_number()?);
            self.held.claims = 0;
        }
        if ends || release.stored_in.is_some() {
            release.unused = std::mem::take(&mut self.held.unused);
            // The first of those runs may have been written in part.
            self.held.claims =
                self.held.claims.saturating_sub(release.unused.count.saturating_sub(1));
        }
        Ok(release)
    }

    pub fn ask(
        &mut self,
        draft: &mut OpenDraft,
        peers: &mut dyn Peers,
        range: ByteRange,
        need: Need,
        has_turn: bool,
    ) -> Result<Ruling> {
        let writes = need.writes();
        let wanted = match need {
            Need::Overwrite => {
                self.pattern.expected(self.most_claims().saturating_sub(self.held.claims))
            }
            Need::Borrow if self.reads >= READS_FOR_A_LEASE * self.ranks => {
                EvenRuns::only(ByteRange::ALL)
            }
            _ => EvenRuns::default(),
        };
        let release = self.release(draft, writes)?;
        self.serial += 1;
        let Self { rank, serial, .. } = *self;
        let request = ClaimRequest {
            rank,
            address: peers.address(),
            serial,
            range,
            writes,
            has_turn,
            wanted,
        };
        let ruling: Ruling =
            parse(&peers.ask(&encode(&(self.held.round, vec![release], Some(request))))?)?;
        draft.catch_up_with(ruling.revision, 0);
        Ok(ruling)
    }

    /// Notes an access that has been granted with this `lease`. It must be made before the lock is given up.
    pub fn note_access(&mut self, range: ByteRange, need: Need, lease: EvenRuns) {
        self.done = self.serial;
        if need.writes() {
            let is_joined = lease.count == 1 && lease.first.start == range.end;
            self.held.claims += if is_joined { 1 } else { 1 + lease.count };
            self.held.unused = lease;
            return;
        }
        self.reads += 1;
        if lease.count > 0 {
            self.held.read_lease = lease.first;
        }
    }

    fn most_claims(&self) -> u64 {
        (MOST_CLAIMS / self.ranks).min(budget::equal_part() / BUDGET_A_CLAIM)
    }

    pub fn has_too_many_claims(&self) -> bool {
        self.held.claims > self.most_claims()
    }

    /// Drops, lends or stores the rank's unpublished bytes in the range. Gives those that it lends.
    pub fn hand_over(
        &mut self,
        draft: &mut OpenDraft,
        recall: &Recall,
    ) -> Result<Vec<(u64, Bytes)>> {
        let Recall { claimed, need, .. } = *recall;
        let last = self.held.recalls.entry(recall.rank).or_default();
        let is_repeated = recall.serial <= *last;
        *last = recall.serial.max(*last);
        let is_unused = self.held.unused.iter().any(|run| run.contains(claimed));
        // A copy of a recall may come late, when this rank has written the range anew.
        let is_done = is_repeated && need.writes();
        if is_done || claimed.is_empty() || is_unused || need == Need::Size {
            return Ok(Vec::new());
        }
        let is_buffered = !draft.has_segments_in(claimed);
        match need {
            Need::Overwrite if is_buffered => draft.buffer.remove(claimed),
            Need::Borrow if is_buffered && self.held.loans < MOST_LOANS => {
                self.held.loans += 1;
                let mut lent = Vec::new();
                let copy =
                    |offset, bytes: &[u8]| lent.push((offset, Bytes::copy_from_slice(bytes)));
                draft.buffer.pending().visit(claimed, copy);
                return Ok(lent);
            }
            _ => draft.store_own()?,
        }
        Ok(Vec::new())
    }

    /// Follows [`Self::hand_over`], and ends the leases that are in the way.
    pub fn conclude(&mut self, draft: &mut OpenDraft, recall: &Recall) -> Result<Recalled> {
        let revision = draft.revision_number()?;
        let is_in_the_way = |lease: ByteRange| lease.intersect(recall.range).is_some();
        let mut release = self.release(draft, self.held.unused.iter().any(is_in_the_way))?;
        if recall.need.writes()
            && (recall.claimed.is_empty() || is_in_the_way(self.held.read_lease))
        {
            self.held.read_lease = ByteRange::default();
            self.reads = 0;
            release.ends_reading = true;
        }
        Ok(Recalled { lent: Vec::new(), revision, size: draft.known_size(), release })
    }
}
