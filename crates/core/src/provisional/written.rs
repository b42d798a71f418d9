//! A set of a file's bytes, in bounded memory however many pieces it has.
//!
//! A few ranges are listed. The rest are only [tallied](Tally), which still shows whether the pieces of all
//! ranks and opens fit together. A byte that is tallied twice spoils that, and the set then covers less
//! than it might. It never covers more.

use serde::{Deserialize, Serialize};

use crate::ByteRange;
use crate::codec::{at_most, decode, encode, scramble};
use crate::comm::Comm;

/// The most ranges that a rank lists for one open file.
const MOST_RANGES: usize = 1024;
/// The most that are stored with a checkpoint.
pub const MOST_STORED_RANGES: usize = 128;
/// The most that rank zero gathers at a close.
const MOST_GATHERED_RANGES: u64 = 1 << 16;

/// A sum over ranges, which does not depend on their order or on where they are cut.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Of each range, a hash of its end less one of its start. Where two ranges meet, those cancel.
    pub sum: u64,
    /// How many bytes they have.
    pub bytes: u64,
    /// Where the last ends.
    pub end: u64,
}

impl Tally {
    fn of(range: ByteRange) -> Self {
        let sum = scramble(range.end).wrapping_sub(scramble(range.start));
        Self { sum, bytes: range.len(), end: range.end }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            sum: self.sum.wrapping_add(other.sum),
            bytes: self.bytes.saturating_add(other.bytes),
            end: self.end.max(other.end),
        }
    }

    fn of_all(self, comm: Comm) -> Self {
        Self { sum: comm.sum(self.sum), bytes: comm.sum(self.bytes), end: comm.max(self.end) }
    }

    /// The range from the file's start, if the ranges have each of its bytes once.
    fn as_range(self) -> Option<ByteRange> {
        Some(ByteRange::new(0, self.end)).filter(|all| Self::of(*all) == self)
    }
}

/// Some bytes of a file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// In file order. None is empty, and no two meet.
    #[serde(deserialize_with = "at_most::<MOST_RANGES, _, _>")]
    ranges: Vec<ByteRange>,
    unlisted: Tally,
}

impl From<ByteRange> for Written {
    fn from(range: ByteRange) -> Self {
        Self::new([range], Tally::default())
    }
}

impl Written {
    /// The bytes of these `ranges`, and the `unlisted` ones.
    pub fn new(ranges: impl IntoIterator<Item = ByteRange>, unlisted: Tally) -> Self {
        let mut written = Self { ranges: Vec::new(), unlisted };
        ranges.into_iter().for_each(|range| written.add(range));
        written
    }

    /// What [`Self::new`] needs to make it again.
    pub fn parts(&self) -> (&[ByteRange], Tally) {
        (&self.ranges, self.unlisted)
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.is_listed()
    }

    fn is_listed(&self) -> bool {
        self.unlisted.bytes == 0
    }

    /// Adds the bytes of `range`.
    pub fn add(&mut self, range: ByteRange) {
        if range.is_empty() {
            return;
        }
        // Most writes ascend, and an access may have millions of runs.
        let is_last = self.ranges.last().is_none_or(|last| last.end < range.start);
        let count = self.ranges.len();
        let first =
            if is_last { count } else { self.ranges.partition_point(|it| it.end < range.start) };
        let met = self.ranges[first..].iter().take_while(|it| it.start <= range.end);
        let (joined, met) = met.fold((range, 0), |(all, met), it| (all.cover(*it), met + 1));
        if met == 0 && count == MOST_RANGES {
            self.unlisted = self.unlisted.plus(Tally::of(range));
        } else {
            self.ranges.splice(first..first + met, [joined]);
        }
    }

    /// Adds the bytes of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.ranges.iter().for_each(|range| self.add(*range));
        self.unlisted = self.unlisted.plus(other.unlisted);
        if let Some(all) = self.tally().as_range() {
            *self = all.into();
        }
    }

    fn tally(&self) -> Tally {
        self.ranges.iter().copied().map(Tally::of).fold(self.unlisted, Tally::plus)
    }

    /// The same for all sets of the same bytes.
    pub(super) fn digest(&self) -> u64 {
        self.tally().sum
    }

    /// How many bytes it has. One that is tallied twice counts twice.
    pub fn bytes(&self) -> u64 {
        self.tally().bytes
    }

    /// Collective. Gives rank zero the bytes of all the ranks.
    pub(super) fn of_all(&self, comm: Comm) -> Self {
        // An ordinary save ends here, however many ranks and pieces it has.
        let tally = self.tally().of_all(comm);
        if let Some(all) = tally.as_range() {
            return all.into();
        }
        if comm.sum(self.ranges.len() as u64) > MOST_GATHERED_RANGES {
            return Self::new([], tally);
        }
        let mut ranges = Vec::new();
        let mut unlisted = Tally::default();
        for message in comm.gather_bytes(&encode(self), false) {
            let theirs: Self = decode(&message).unwrap_or_default();
            ranges.extend(theirs.ranges);
            unlisted = unlisted.plus(theirs.unlisted);
        }
        // In this order each joins the one before it, so the list does not fill up on the way.
        ranges.sort_unstable();
        Self::new(ranges, unlisted)
    }

    /// Lists no more ranges than are stored.
    pub fn shorten(&mut self) {
        let surplus = self.ranges.split_off(self.ranges.len().min(MOST_STORED_RANGES));
        self.unlisted = surplus.into_iter().map(Tally::of).fold(self.unlisted, Tally::plus);
    }

    /// Drops the listed bytes from `size` on. A tally cannot be cut, so it goes only with everything else.
    pub(super) fn cut(&mut self, size: u64) {
        let kept = ByteRange::new(0, size);
        self.ranges = self.ranges.iter().filter_map(|range| range.intersect(kept)).collect();
        if size == 0 {
            self.unlisted = Tally::default();
        }
    }

    /// Whether it is known to have every byte of `other`.
    pub(super) fn covers(&self, other: &Self) -> bool {
        let (own, theirs) = (self.tally(), other.tally());
        let has = |range: &ByteRange| {
            own.as_range().iter().chain(&self.ranges).any(|it| it.contains(*range))
        };
        match other.is_listed() {
            _ if own == theirs => true,
            true => other.ranges.iter().all(has),
            false => has(&ByteRange::new(0, theirs.end)),
        }
    }

    /// False if it is known to share no byte with `other`.
    pub fn may_overlap(&self, other: &Self) -> bool {
        let meets = |own: &ByteRange| other.ranges.iter().any(|it| it.intersect(*own).is_some());
        !(self.is_listed() && other.is_listed()) || self.ranges.iter().any(meets)
    }
}
