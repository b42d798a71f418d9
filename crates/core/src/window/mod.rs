//! An aggregator's way through a cell: piece lists go in, a little at a time, and windows come out.
//!
//! 1. A [`Walk`] merges the lists into file order, some tens of thousands of pieces at a time.
//! 2. A builder lays those pieces back to back until a [`Window`] is full.
//! 3. The window is moved in [`Parcel`]s, or its ranks are told their places in it.
//!
//! Only the pieces that are being merged take more than a few bytes each. So memory is bounded by
//! the [`Limits`], whatever the cell holds.

mod builder;
mod parcel;
mod places;
#[cfg(test)]
mod tests;
mod walk;

use std::sync::Arc;

pub use parcel::Parcel;
pub use walk::{Next, Walk};

use crate::extents::{Extents, Packer};
use crate::{ByteRange, Cluster, Rank};

/// The bounds of a walk.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// Bytes in a window.
    pub bytes: u64,
    /// Extents in a window.
    pub extents: usize,
    /// Pieces in a window. It may also take the rest of those that were merged with the last.
    pub pieces: usize,
    /// Pieces to ask for at a time, from all sources together.
    pub lookahead: usize,
}

impl Limits {
    /// The limits that keep an aggregator of `cluster` within its memory.
    pub fn of(cluster: &Cluster) -> Self {
        let extents = (cluster.stripe as usize / 16).max(8);
        Self { bytes: cluster.group_bytes(), extents, pieces: 4 * extents, lookahead: extents / 2 }
    }
}

/// What is left of the size that a segment's index may reach, which its writer holds until the segment ends.
#[derive(Debug)]
pub struct IndexRoom {
    entries: usize,
    /// For their extents, in bytes of memory.
    lists: usize,
    patterns: Packer,
}

impl IndexRoom {
    /// About what an entry takes, without its extents.
    const ENTRY_SIZE: usize = 256;
    /// Extents may take this many stripes. A reader need not hold them all, since the index has a directory.
    const LIST_STRIPES: usize = 4;

    /// The room in an empty index.
    pub fn of(cluster: &Cluster) -> Self {
        let stripe = cluster.stripe as usize;
        let entries = (stripe / 8).div_ceil(Self::ENTRY_SIZE);
        let entries = entries.max(cluster.traits.least_windows_a_segment);
        let lists = Self::LIST_STRIPES * stripe + entries * size_of::<Extents>();
        Self { entries, lists, patterns: Packer::default() }
    }

    /// Whether the segment must end.
    pub fn is_used_up(&self) -> bool {
        self.entries == 0 || self.lists == 0
    }

    /// Counts an entry with these `extents`. A pattern counts once. Ranges that are spelt out count
    /// twice, since only the writer holds them, and it copies them to encode the index.
    pub fn take(&mut self, extents: &Extents) {
        self.entries = self.entries.saturating_sub(1);
        self.lists =
            self.lists.saturating_sub(self.patterns.footprint(extents) + extents.encoded().len());
    }
}

/// At most a group's worth of a cell, and where each of its bytes comes from or goes to.
#[derive(Debug)]
pub struct Window {
    /// The bytes of the file that it has. In memory they lie back to back.
    pub extents: Extents,
    /// Those of them that no rank holds, and that must be inherited.
    pub gaps: Extents,
    /// Each rank that has bytes in the window, in order, with the positions of those bytes.
    holdings: Vec<(Holder, Arc<Extents>)>,
}

impl Window {
    /// The memory that its description takes.
    pub fn footprint(&self) -> usize {
        let places = self.holdings.iter().map(|(_, places)| 32 + places.footprint());
        places.sum::<usize>() + self.extents.footprint() + self.gaps.footprint()
    }
}

/// A rank that holds pieces, and the source that lists them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Holder {
    source: usize,
    rank: Rank,
}

/// A piece, or a part of one.
#[derive(Debug, Clone, Copy, Default)]
struct Fragment {
    range: ByteRange,
    /// The number that the walk has given to its holder, or `None` if the bytes are inherited.
    holder: Option<u32>,
}
