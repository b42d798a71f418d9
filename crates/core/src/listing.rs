//! The piece lists of one node's ranks, as its leader holds them and gives them out.
//!
//! Each rank's list is sorted and disjoint. Every change raises the version. A copy is cheap, and
//! does not see later changes, so it can be read without a lock.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::extents::Extents;
use crate::fingerprint::FingerprintKey;
use crate::message::job::{ListVersion, Listing};
use crate::message::share::RankRanges;
use crate::plan::Census;
use crate::{ByteRange, NodeId, Rank};

/// One rank's ranges, in the batches in which they arrived.
#[derive(Debug, Clone, Default)]
pub(crate) struct RankList(Vec<Extents>);

impl RankList {
    /// Appends a batch that has ranges. Returns whether it lies past those before it.
    fn push(&mut self, batch: Extents) -> bool {
        let end = self.0.last().map_or(0, |last| last.hull().end);
        let in_order = end <= batch.hull().start;
        self.0.extend(in_order.then_some(batch));
        in_order
    }

    fn within(&self, range: ByteRange) -> impl Iterator<Item = ByteRange> + '_ {
        let first = self.0.partition_point(|batch| batch.hull().end <= range.start);
        let batches =
            self.0[first..].iter().take_while(move |batch| batch.hull().start < range.end);
        batches.flat_map(move |batch| batch.within(range))
    }

    /// How many of its bytes lie before `offset`.
    pub fn bytes_before(&self, offset: u64) -> u64 {
        let rest = ByteRange::new(offset, u64::MAX);
        let (passed, later) = self.0.split_at(self.0.partition_point(|it| it.hull().end <= offset));
        let next = later.first().and_then(|batch| batch.packed_within(rest).next());
        passed.iter().map(Extents::bytes).sum::<u64>() + next.map_or(0, |(_, position)| position)
    }

    pub fn bytes_within(&self, range: ByteRange) -> u64 {
        self.bytes_before(range.end).saturating_sub(self.bytes_before(range.start))
    }

    /// The offset of the byte that has `position` of its bytes before it.
    pub fn offset_of(&self, mut position: u64) -> u64 {
        for batch in &self.0 {
            if position < batch.bytes() {
                return batch.unpack(ByteRange::at(position, 1)).start;
            }
            position -= batch.bytes();
        }
        ByteRange::ALL.end
    }

    pub fn mean_piece(&self) -> u64 {
        let pieces: usize = self.0.iter().map(Extents::count).sum();
        self.bytes_within(ByteRange::ALL) / pieces.max(1) as u64
    }
}

/// The lists of all the ranks of a node.
#[derive(Debug, Clone, Default)]
pub struct NodeLists {
    ranks: BTreeMap<Rank, Arc<RankList>>,
    version: ListVersion,
}

impl NodeLists {
    /// Takes a batch of a rank's list, which may be the `first` of a new one. Returns whether it
    /// lies past those before it, as it must.
    #[must_use]
    pub fn describe(&mut self, rank: Rank, first: bool, batch: Extents) -> bool {
        self.version.0 += 1;
        let list = self.ranks.entry(rank).or_default();
        if first {
            *list = Arc::default();
        }
        batch.count() == 0 || Arc::make_mut(list).push(batch)
    }

    /// Drops a rank's list, as if it had described an empty one.
    pub fn forget(&mut self, rank: Rank) {
        self.version.0 += 1;
        self.ranks.remove(&rank);
    }

    /// Drops every list.
    pub fn clear(&mut self) {
        self.version.0 += 1;
        self.ranks.clear();
    }

    /// Whatever was worked out from the lists holds for as long as this stays the same.
    pub fn version(&self) -> ListVersion {
        self.version
    }

    pub(crate) fn of(&self, rank: Rank) -> Option<&RankList> {
        self.ranks.get(&rank).map(Arc::as_ref)
    }

    /// The range of the file in which a rank holds `part` of its `ranges`, if those lay back to back.
    pub(crate) fn part_of(&self, ranges: RankRanges, part: ByteRange) -> ByteRange {
        let Some(list) = self.of(ranges.rank) else { return ByteRange::default() };
        let before = list.bytes_before(ranges.range.start);
        ByteRange::new(list.offset_of(before + part.start), list.offset_of(before + part.end))
    }

    /// The lists of the ranks that `is_wanted` picks.
    pub fn select(&self, is_wanted: impl Fn(Rank) -> bool) -> Self {
        let mut selected = self.clone();
        selected.ranks.retain(|rank, _| is_wanted(*rank));
        selected
    }

    /// The bytes in `range`, counted once for each rank that has them.
    pub fn bytes_within(&self, range: ByteRange) -> u64 {
        self.ranks.values().map(|list| list.bytes_within(range)).fold(0, u64::saturating_add)
    }

    /// How much of each cell this node holds.
    pub fn census(
        &self,
        node: NodeId,
        cells: &[ByteRange],
        stripe: u64,
        key: FingerprintKey,
    ) -> Census {
        Census::of(
            node,
            self.ranks.values().map(|list| list.0.iter().flat_map(Extents::iter)),
            cells,
            stripe,
            key,
        )
    }

    /// Every piece from the start of `range` up to where there are about `limit` of them.
    pub fn list(&self, range: ByteRange, limit: usize) -> Listing {
        let (mut until, mut count) = (range.start, 0);
        let mut ranks = BTreeMap::<Rank, Extents>::new();
        while until < range.end && count <= limit / 2 {
            let rest = ByteRange::new(until, range.end);
            let mut holders: Vec<_> = (self.ranks.iter())
                .filter_map(|(rank, list)| Some((list.within(rest).next()?.start, *rank, list)))
                .collect();
            // Those that start first set the bound, which often spares the others any reading.
            holders.sort_unstable_by_key(|(start, rank, _)| (*start, *rank));
            let quota = ((limit - count) / holders.len().max(1)).max(1);
            until = holders.iter().fold(rest.end, |until, (.., list)| {
                let surplus = list.within(ByteRange::new(rest.start, until)).nth(quota);
                surplus.map_or(until, |piece| piece.start)
            });
            for (_, rank, list) in holders.iter().take_while(|(start, ..)| *start < until) {
                let listed = ranks.entry(*rank).or_default();
                count -= listed.count();
                list.within(ByteRange::new(rest.start, until)).for_each(|piece| listed.push(piece));
                count += listed.count();
            }
        }
        Listing { until, ranks: ranks.into_iter().collect() }
    }
}
