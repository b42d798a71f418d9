//! The ranges of the file by which the ranks' lists are shared out among the nodes.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::PIECE_BYTES;
use crate::codec::Malformed;
use crate::memory::MemoryPlan;
use crate::{ByteRange, Cluster, NodeId};

/// How many nodes are tried as the keeper of one page.
pub const KEEPERS: usize = 3;
/// For how many of the largest pages a node has memory.
pub const PAGES_KEPT: usize = 6;
/// How many rounds are read at once. A node keeps a page for each, and has room for one of a keeper that has failed.
pub const LIVE_ROUNDS: usize = PAGES_KEPT - 1;
/// So many small pages may take the place of one of the largest.
pub const MOST_SMALL_PAGES: usize = 8;

/// The most pieces that a page may have.
pub fn most_pieces(cluster: &Cluster) -> u64 {
    (MemoryPlan::of_node(false, cluster).pages / PAGES_KEPT / PIECE_BYTES) as u64
}

/// One page.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Where it is in the file.
    pub range: ByteRange,
    /// All ranks together have at most so many pieces there.
    pub pieces: u32,
    /// No node before the first of these has any, and none after the second.
    pub nodes: (NodeId, NodeId),
}

/// Consecutive pages, in file order. Every cut shares one list in memory, and is sent without the rest.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(try_from = "SentPages", into = "SentPages")]
pub struct Pages {
    list: Arc<[Page]>,
    /// The number of the first page in `list`.
    first: u32,
    /// Which of the list these are.
    part: Range<usize>,
}

/// The number of the first page, and the pages.
#[derive(Serialize, Deserialize)]
struct SentPages(u32, Vec<Page>);

impl Pages {
    pub(super) fn new(list: Vec<Page>) -> Self {
        Self { first: 0, part: 0..list.len(), list: list.into() }
    }

    /// The pages cut into rounds, in each of which so many `nodes` keep no more than one of the largest.
    pub(super) fn rounds(&self, cluster: &Cluster, nodes: usize) -> impl Iterator<Item = Self> {
        // A buffer may take as much as the next power of two.
        let largest =
            self.iter().map(|(_, page)| page.pieces).max().unwrap_or(1).next_power_of_two();
        let each = (most_pieces(cluster) as usize / largest as usize).clamp(1, MOST_SMALL_PAGES);
        let (start, all) = (self.part.start, self.part.len());
        let count = all.div_ceil(nodes.max(1) * each);
        let cut = move |round| start + all * round / count;
        (0..count).map(move |round| Self { part: cut(round)..cut(round + 1), ..self.clone() })
    }

    /// Those that meet `range`.
    pub fn meeting(&self, range: ByteRange) -> Self {
        let own = &self.list[self.part.clone()];
        let start = own.partition_point(|page| page.range.end <= range.start);
        let end = own.partition_point(|page| page.range.start < range.end).max(start);
        Self { part: self.part.start + start..self.part.start + end, ..self.clone() }
    }

    /// Each page with its number.
    pub fn iter(&self) -> impl Iterator<Item = (u32, Page)> + '_ {
        self.part.clone().map(|index| (self.first.wrapping_add(index as u32), self.list[index]))
    }

    /// From the start of the first to the end of the last.
    pub fn hull(&self) -> ByteRange {
        self.iter().map(|(_, page)| page.range).reduce(ByteRange::cover).unwrap_or_default()
    }
}

impl From<Pages> for SentPages {
    fn from(Pages { list, first, part }: Pages) -> Self {
        Self(first.wrapping_add(part.start as u32), list[part].to_vec())
    }
}

impl TryFrom<SentPages> for Pages {
    type Error = Malformed;

    fn try_from(SentPages(first, list): SentPages) -> Result<Self, Malformed> {
        let is_sorted = list.is_sorted_by(|a, b| a.range.end <= b.range.start);
        is_sorted.then(|| Self { first, ..Self::new(list) }).ok_or(Malformed("list of pages"))
    }
}
