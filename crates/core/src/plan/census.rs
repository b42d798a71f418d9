//! Exactly how much each cell holds, and who holds it.
//!
//! Counts merge in any order. Bytes, pieces and nodes are exact. The largest holders are a hint,
//! which only chooses an aggregator.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::cost::cost;
use crate::codec::checked;
use crate::extents::Extents;
use crate::fingerprint::{Fingerprint, FingerprintKey};
use crate::range::scale;
use crate::strands::StrandTotals;
use crate::{ByteRange, NodeId};

/// How many of a cell's largest holders are remembered by name.
const TOP_HOLDERS: usize = 3;
/// 72 PB: more than any job has in memory, and little enough that sums of it do not overflow.
const MAX_COST: u128 = 1 << 56;
/// Pieces that are smaller than a stripe by this factor, on average, are never gathered. That is four bytes,
/// and the index of smaller ones could be larger than they are.
const STRIPE_TO_LEAST_GATHERED: u64 = 1 << 18;
/// Finding where a cell ends in a list takes about as long as reading this many of its ranges.
const RANGES_A_SEEK: usize = 128;

/// A set of nodes, at about a bit each where they are dense and ten bytes where they are not.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct NodeSet(Vec<(u16, u64)>);

checked! {
    /// Its words are in order, which merging relies on.
    set: NodeSet => set.0.is_sorted_by(|a, b| a.0 < b.0)
}

impl NodeSet {
    /// The set of one node.
    pub fn of(node: NodeId) -> Self {
        Self(vec![((node.0 / 64) as u16, 1 << (node.0 % 64))])
    }

    /// Adds all of `other`.
    pub fn merge(&mut self, other: &Self) {
        for &(word, bits) in &other.0 {
            match self.0.binary_search_by_key(&word, |(word, _)| *word) {
                Ok(index) => self.0[index].1 |= bits,
                Err(index) => self.0.insert(index, (word, bits)),
            }
        }
    }

    /// Whether it has `node`.
    pub fn contains(&self, node: NodeId) -> bool {
        let found = self.0.binary_search_by_key(&(node.0 / 64), |(word, _)| u32::from(*word));
        found.is_ok_and(|index| self.0[index].1 >> (node.0 % 64) & 1 == 1)
    }

    /// Its nodes, in order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().flat_map(|&(word, bits)| {
            let set = (0..64).filter(move |bit| bits >> bit & 1 == 1);
            set.map(move |bit| NodeId(u32::from(word) * 64 + bit))
        })
    }
}

/// What the ranks hold of one cell.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct CellStats {
    /// Bytes, counted once for each rank that has them.
    pub bytes: u64,
    /// Pieces, or parts of pieces.
    pub pieces: u64,
    /// Every node that has any.
    pub nodes: NodeSet,
    /// The nodes that have most, and their bytes.
    pub top: Vec<(NodeId, u64)>,
}

checked! {
    /// Its largest holders are few, and hold no more than there is.
    stats: CellStats => stats.top.len() <= TOP_HOLDERS
        && stats.top.iter().all(|(_, bytes)| *bytes <= stats.bytes)
}

impl CellStats {
    /// The cost of moving it.
    pub fn cost(&self) -> u64 {
        cost(self.bytes, self.pieces)
    }

    /// The node that has all its bytes, if one does.
    pub fn sole_holder(&self) -> Option<NodeId> {
        self.top.first().filter(|(_, bytes)| *bytes == self.bytes).map(|(node, _)| *node)
    }

    /// The share of `cell` that lies in `range`, if pieces were spread evenly. It has all the nodes.
    pub fn share(&self, cell: ByteRange, range: ByteRange) -> Self {
        let part = |all| scale(all, cell.intersect(range).map_or(0, ByteRange::len), cell.len());
        Self {
            bytes: part(self.bytes),
            pieces: part(self.pieces),
            nodes: self.nodes.clone(),
            top: self.top.iter().map(|&(node, bytes)| (node, part(bytes))).collect(),
        }
    }

    /// Adds other nodes' bytes, or other bytes of the same nodes.
    pub(crate) fn merge(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.pieces = self.pieces.saturating_add(other.pieces);
        self.nodes.merge(&other.nodes);
        for (node, bytes) in other.top {
            match self.top.iter_mut().find(|(known, _)| *known == node) {
                Some((_, held)) => *held = held.saturating_add(bytes),
                None => self.top.push((node, bytes)),
            }
        }
        self.top.sort_unstable_by_key(|&(node, bytes)| (Reverse(bytes), node));
        self.top.truncate(TOP_HOLDERS);
    }
}

/// All that one node holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Bytes, counted once for each rank that has them.
    pub bytes: u64,
    /// Which bytes, unless the pieces are too small to be gathered.
    pub fingerprint: Option<Fingerprint>,
    /// What its ranks could save by themselves.
    pub strands: StrandTotals,
}

/// What some nodes hold.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Census {
    /// The counts of the cells that are not empty, by the cell's number.
    pub cells: BTreeMap<u32, CellStats>,
    /// The nodes that have any pieces.
    pub holdings: BTreeMap<NodeId, Holding>,
}

checked! {
    /// Its costs can be added up.
    census: Census =>
        census.cells.values().map(|stats| u128::from(stats.cost())).sum::<u128>() <= MAX_COST
}

impl Census {
    /// Counts one node, given the sorted ranges of each of its ranks. It gets a fingerprint under
    /// `key`, unless its pieces are tiny beside a `stripe`.
    pub fn of<I: Iterator<Item = ByteRange>>(
        node: NodeId,
        ranks: impl Iterator<Item = I> + Clone,
        cells: &[ByteRange],
        stripe: u64,
        key: FingerprintKey,
    ) -> Self {
        let mut counts = Counts::new(cells);
        ranks.clone().for_each(|ranges| counts.add(ranges));
        counts.into_census(node, stripe, || Some(key.fingerprint(ranks.flatten())))
    }

    /// Adds the count of other nodes.
    pub fn merge(&mut self, other: Self) {
        for (cell, stats) in other.cells {
            self.cells.entry(cell).or_default().merge(stats);
        }
        self.holdings.extend(other.holdings);
    }
}

/// The bytes and the pieces that one node has in each of some sorted cells.
pub(crate) struct Counts<'a> {
    cells: &'a [ByteRange],
    counts: Vec<(u64, u64)>,
}

impl<'a> Counts<'a> {
    pub fn new(cells: &'a [ByteRange]) -> Self {
        Self { cells, counts: vec![(0, 0); cells.len()] }
    }

    /// Counts sorted `ranges`.
    fn add(&mut self, ranges: impl Iterator<Item = ByteRange>) {
        let (cells, mut first) = (self.cells, 0);
        for range in ranges {
            if cells.get(first).is_some_and(|cell| cell.end <= range.start) {
                first += cells[first..].partition_point(|cell| cell.end <= range.start);
            }
            let cuts = cells[first..].iter().map_while(|cell| cell.intersect(range));
            for (cut, (bytes, pieces)) in cuts.zip(&mut self.counts[first..]) {
                *bytes += cut.len();
                *pieces += 1;
            }
        }
    }

    /// Counts `extents`, a cell at a time if they are many.
    pub fn add_extents(&mut self, extents: &Extents) {
        let hull = extents.hull();
        let first = self.cells.partition_point(|cell| cell.end <= hull.start);
        let later = &self.cells[first..];
        let met = &later[..later.partition_point(|cell| cell.start < hull.end)];
        if extents.count() < RANGES_A_SEEK * met.len() {
            return self.add(extents.iter());
        }
        for (cell, (bytes, pieces)) in met.iter().zip(&mut self.counts[first..]) {
            let packed = extents.packed(*cell);
            if !packed.is_empty() {
                *bytes += packed.len();
                *pieces += (extents.number_at(packed.end - 1) + 1 - extents.number_at(packed.start))
                    as u64;
            }
        }
    }

    /// The node gets its `fingerprint`, unless its pieces are tiny beside a `stripe`.
    pub fn into_census(
        self,
        node: NodeId,
        stripe: u64,
        fingerprint: impl FnOnce() -> Option<Fingerprint>,
    ) -> Census {
        let counts = self.counts;
        let (bytes, pieces) = counts.iter().fold((0, 0), |all, one| (all.0 + one.0, all.1 + one.1));
        let can_be_gathered = bytes / pieces.max(1) >= stripe / STRIPE_TO_LEAST_GATHERED;
        let fingerprint = can_be_gathered.then(fingerprint).flatten();
        let holding = Holding { bytes, fingerprint, strands: StrandTotals::default() };
        let holdings = (bytes > 0).then_some((node, holding));
        let held = (0..).zip(counts).filter(|(_, (bytes, _))| *bytes > 0);
        let stats = |(bytes, pieces)| CellStats {
            bytes,
            pieces,
            nodes: NodeSet::of(node),
            top: vec![(node, bytes)],
        };
        let cells = held.map(|(cell, count)| (cell, stats(count))).collect();
        Census { cells, holdings: holdings.into_iter().collect() }
    }
}
