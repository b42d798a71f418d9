//! The piece lists of one node's ranks, as its leader holds them and gives them out.
//!
//! Each rank's list is sorted and disjoint. Every change raises the version. A copy is cheap, and
//! does not see later changes, so it can be read without a lock.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::extents::{Extents, Packed, Pattern};
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::message::job::{ListVersion, Listing};
use crate::message::share::RankRanges;
use crate::plan::{Census, Counts};
use crate::{ByteRange, NodeId, Rank};

/// One rank's ranges.
#[derive(Debug, Clone, Default)]
pub(crate) struct RankList {
    /// As they arrived, each with the bytes of those before it. None is empty.
    batches: Vec<(Extents, u64)>,
    /// All that the batches share, by their numbers.
    patterns: Vec<Pattern>,
    /// The first that was asked for. It takes time for each piece, and a run seldom has a second key.
    fingerprint: OnceLock<Fingerprint>,
}

impl RankList {
    /// Appends a batch. Returns whether it is sound, and lies past those before it.
    fn push(&mut self, batch: Packed) -> bool {
        let Ok(batch) = batch.unpack(&mut self.patterns) else { return false };
        let end = self.batches.last().map_or(0, |(last, _)| last.hull().end);
        let has_bytes = batch.bytes() > 0;
        if has_bytes && batch.hull().start < end {
            return false;
        }
        self.fingerprint.take();
        let before = self.bytes();
        self.batches.extend(has_bytes.then_some((batch, before)));
        true
    }

    fn bytes(&self) -> u64 {
        self.batches.last().map_or(0, |(last, before)| before + last.bytes())
    }

    /// The batches that end after `offset`.
    fn batches_from(&self, offset: u64) -> &[(Extents, u64)] {
        &self.batches[self.batches.partition_point(|(batch, _)| batch.hull().end <= offset)..]
    }

    pub fn batches_meeting(&self, range: ByteRange) -> impl Iterator<Item = &Extents> {
        let batches = self.batches_from(range.start).iter().map(|(batch, _)| batch);
        batches.take_while(move |batch| batch.hull().start < range.end)
    }

    pub fn within(&self, range: ByteRange) -> impl Iterator<Item = ByteRange> + '_ {
        self.batches_meeting(range).flat_map(move |batch| batch.within(range))
    }

    /// How many of its bytes lie before `offset`.
    pub fn bytes_before(&self, offset: u64) -> u64 {
        let next = self.batches_from(offset).first();
        next.map_or(self.bytes(), |(batch, before)| before + batch.position_of(offset))
    }

    pub fn bytes_within(&self, range: ByteRange) -> u64 {
        self.bytes_before(range.end).saturating_sub(self.bytes_before(range.start))
    }

    /// The offset of the byte that has `position` of its bytes before it.
    pub fn offset_of(&self, position: u64) -> u64 {
        let passed =
            &self.batches[..self.batches.partition_point(|(_, before)| *before <= position)];
        let offset = passed.last().and_then(|(batch, before)| batch.offset_of(position - before));
        offset.unwrap_or(ByteRange::ALL.end)
    }

    /// How many ranges it has.
    pub fn count(&self) -> u64 {
        self.batches.iter().map(|(batch, _)| batch.count() as u64).sum()
    }

    /// How many of those end in `range`.
    pub fn count_within(&self, range: ByteRange) -> u64 {
        self.batches_meeting(range).map(|batch| batch.count_within(range) as u64).sum()
    }

    fn fingerprint(&self, key: FingerprintKey) -> Fingerprint {
        let take = || key.fingerprint(self.batches.iter().flat_map(|(batch, _)| batch.iter()));
        Some(*self.fingerprint.get_or_init(take)).filter(|it| it.key == key).unwrap_or_else(take)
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
    pub fn describe(&mut self, rank: Rank, first: bool, batch: impl Into<Packed>) -> bool {
        self.version.0 += 1;
        let list = self.ranks.entry(rank).or_default();
        if first {
            *list = Arc::default();
        }
        Arc::make_mut(list).push(batch.into())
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

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Rank, &RankList)> {
        self.ranks.iter().map(|(rank, list)| (*rank, &**list))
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
        let mut counts = Counts::new(cells);
        let batches = self.ranks.values().flat_map(|list| &list.batches);
        batches.for_each(|(batch, _)| counts.add_extents(batch));
        let of_ranks = self.ranks.values().map(|list| list.fingerprint(key));
        counts.into_census(node, stripe, || Fingerprint::of_all(of_ranks))
    }

    /// The ranks with long lists that have no fingerprint yet. A census would take theirs one after another.
    pub fn unfingerprinted(&self) -> Vec<Rank> {
        /// A list with fewer ranges takes less time than asking its rank.
        const LONG: u64 = 1 << 12;
        let lacks = |list: &RankList| list.fingerprint.get().is_none() && list.count() >= LONG;
        self.iter().filter(|(_, list)| lacks(list)).map(|(rank, _)| rank).collect()
    }

    /// Keeps the `fingerprint` that `rank` has taken of its list. All copies of that list get it.
    pub fn note_fingerprint(&self, rank: Rank, fingerprint: Fingerprint) {
        self.of(rank).inspect(|list| _ = list.fingerprint.set(fingerprint));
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
