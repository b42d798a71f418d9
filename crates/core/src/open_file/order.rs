//! Which of two ranks wrote a byte last, when collective writes are *deferred*: left unpublished.
//!
//! In a deferred call every rank learns the *hull* of every other's part: the range from its first
//! byte to its last. Two cases then matter:
//!
//! - A collective write overlaps what another rank has yet to publish. All ranks publish first.
//! - An independent write overlaps another rank's deferred one. The writer is then *late*: when all
//!   ranks next publish, what it has written since then goes above the segments of the others.
//!
//! A rank is also late once it has published by itself, since it may then have seen what a late
//! rank wrote. [`super::history`] keeps the writes of late ranks in order.

use super::history::RankHistory;
use crate::ByteRange;

/// Beyond this many ranges, the closest are joined.
const MAX_RANGES: usize = 256;

/// Sorted ranges that cover all that was added, and perhaps some gaps.
#[derive(Default)]
struct Ranges(Vec<ByteRange>);

impl Ranges {
    fn meets(&self, range: ByteRange) -> bool {
        let next = self.0.get(self.0.partition_point(|it| it.end <= range.start));
        next.is_some_and(|next| next.intersect(range).is_some())
    }

    fn add(&mut self, range: ByteRange) {
        if range.is_empty() {
            return;
        }
        let first = self.0.partition_point(|it| it.end < range.start);
        let touched = first..self.0.partition_point(|it| it.start <= range.end);
        let joined = self.0[touched.clone()].iter().copied().fold(range, ByteRange::cover);
        self.0.splice(touched, [joined]);
        if self.0.len() > MAX_RANGES {
            let mut gaps: Vec<_> = self.0.windows(2).map(|two| two[1].start - two[0].end).collect();
            let median = *gaps.select_nth_unstable(MAX_RANGES / 2).1;
            self.0.dedup_by(|next, last| {
                let is_close = next.start - last.end <= median;
                last.end = if is_close { next.end } else { last.end };
                is_close
            });
        }
    }
}

/// The start and the end of one rank's part in a collective write.
type Claim = [u64; 2];

/// What has happened since all ranks last published together.
#[derive(Default)]
pub struct WriteOrder {
    /// What this rank has written.
    own: Ranges,
    /// What other ranks have deferred.
    others: Ranges,
    has_deferred: bool,
    has_overwritten: bool,
    least_size: u64,
    /// The number of the revision by which this rank had published its deferred writes, or
    /// `u64::MAX` if it has yet to publish them.
    deferred_until: u64,
}

impl WriteOrder {
    /// What a rank tells the others of its part in a collective write.
    pub fn claim(hull: ByteRange) -> Claim {
        [hull.start, hull.end]
    }

    /// Whether any rank has deferred a write. All ranks have the same answer.
    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    /// The size that the deferred writes give the file.
    pub fn least_size(&self) -> u64 {
        self.least_size
    }

    /// Adds what is known here to this rank's `history`.
    pub fn complete<S>(&self, history: RankHistory<S>) -> RankHistory<S> {
        RankHistory {
            deferred_until: self.deferred_until,
            has_overwritten: self.has_overwritten,
            ..history
        }
    }

    /// Whether the `claims` of the ranks other than `rank` overlap this rank's unpublished writes.
    pub fn is_overwritten(&self, rank: u32, claims: &[Claim]) -> bool {
        let mut others = (0..).zip(claims).filter(|(other, _)| *other != rank);
        others.any(|(_, &[start, end])| self.own.meets(ByteRange::new(start, end)))
    }

    /// Notes a deferred write, of which each rank has made one of the `claims`.
    pub fn note_deferred(&mut self, rank: u32, claims: &[Claim]) {
        for (writer, &[start, end]) in (0..).zip(claims).filter(|(_, [start, end])| start < end) {
            let ranges = if writer == rank { &mut self.own } else { &mut self.others };
            ranges.add(ByteRange::new(start, end));
            self.has_deferred = true;
            self.least_size = self.least_size.max(end);
            if writer == rank {
                self.deferred_until = u64::MAX;
            }
        }
    }

    /// Notes an independent write. Returns whether it is this rank's first that may overlap another
    /// rank's deferred write.
    pub fn note_independent(&mut self, hull: ByteRange) -> bool {
        self.own.add(hull);
        self.others.meets(hull) && !std::mem::replace(&mut self.has_overwritten, true)
    }

    /// Notes that this rank has, by itself, put all its writes in the `revision` of that number.
    pub fn note_published(&mut self, revision: u64) {
        self.own = Ranges::default();
        self.deferred_until = self.deferred_until.min(revision);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ranges_stay_few_and_forget_nothing(
            added in prop::collection::vec((0..100_000u64, 1..30u64), 0..900),
        ) {
            let mut ranges = Ranges::default();
            added.iter().for_each(|&(start, length)| ranges.add(ByteRange::at(start, length)));
            prop_assert!(ranges.0.len() <= MAX_RANGES);
            for (start, length) in added {
                prop_assert!((start..start + length).all(|at| ranges.meets(ByteRange::at(at, 1))));
            }
        }
    }

    #[test]
    fn ranks_that_stream_through_records_or_blocks_never_have_to_publish() {
        for (rank_step, call_step) in [(100, 400), (1 << 30, 100)] {
            let mut order = WriteOrder::default();
            for call in 0..2000 {
                let starts = (0..4).map(|rank| rank * rank_step + call * call_step);
                let claims: Vec<_> = starts.map(|start| [start, start + 100]).collect();
                assert!(!order.is_overwritten(1, &claims));
                order.note_deferred(1, &claims);
            }
            assert!(order.is_overwritten(1, &[[rank_step, rank_step + 1], [0, 0]]));
        }
    }
}
