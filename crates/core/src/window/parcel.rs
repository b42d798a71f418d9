//! Cutting a window into messages.
//!
//! A byte has three addresses: among its rank's bytes of the window, in the window, and in the
//! file. Each is the next with the holes taken out, so [`Extents::unpack`] leads from one to the
//! next.

use std::ops::Range;
use std::sync::Arc;

use super::{Holder, Window};
use crate::ByteRange;
use crate::extents::Extents;
use crate::listing::NodeLists;
use crate::message::share::{RankPlaces, RankRanges, Share};

/// One message's worth of a window: some of what one node holds, rank by rank.
#[derive(Debug, Default)]
pub struct Parcel {
    /// The node.
    pub source: usize,
    /// What to ask of it, or give to it.
    pub ranks: Vec<RankRanges>,
    /// How many bytes that is.
    pub bytes: usize,
    /// For each of the `ranks`: the rank's places in the window, and the range of the window that
    /// it covers.
    places: Vec<(Arc<Extents>, ByteRange)>,
}

impl Window {
    /// Everything that the ranks hold, in parcels of at most `limit` bytes, except that of the source
    /// `at_home`. `turn` says which node comes first, so that aggregators that walk in step do not all ask
    /// the same one.
    pub fn parcels(
        &self,
        at_home: Option<usize>,
        limit: usize,
        turn: u64,
    ) -> impl Iterator<Item = Parcel> + Send + '_ {
        let nodes = self.holdings.chunk_by(|a, b| a.0.source == b.0.source);
        let mut nodes: Vec<_> = nodes.filter(|ranks| Some(ranks[0].0.source) != at_home).collect();
        let first = (turn % nodes.len().max(1) as u64) as usize;
        nodes.rotate_left(first);
        let parcels =
            nodes.into_iter().map(move |ranks| Parcels { window: self, ranks, done: 0, limit });
        parcels.flatten()
    }
}

struct Parcels<'a> {
    window: &'a Window,
    /// The ranks of one node that still have something to move.
    ranks: &'a [(Holder, Arc<Extents>)],
    /// How many bytes of the first one are done.
    done: u64,
    limit: usize,
}

impl Iterator for Parcels<'_> {
    type Item = Parcel;

    fn next(&mut self) -> Option<Parcel> {
        let mut parcel = Parcel { source: self.ranks.first()?.0.source, ..Parcel::default() };
        while parcel.bytes < self.limit
            && let Some((Holder { rank, .. }, places)) = self.ranks.first()
        {
            let bytes = (places.bytes() - self.done).min((self.limit - parcel.bytes) as u64);
            let covered = places.unpack(ByteRange::at(self.done, bytes));
            let range = self.window.extents.unpack(covered);
            parcel.ranks.push(RankRanges { rank: *rank, range, bytes: bytes as u32 });
            parcel.places.push((places.clone(), covered));
            parcel.bytes += bytes as usize;
            self.done += bytes;
            if self.done == places.bytes() {
                (self.ranks, self.done) = (&self.ranks[1..], 0);
            }
        }
        Some(parcel)
    }
}

impl Parcel {
    /// All of `share` in *packets*: parcels of one rank each, and of at most `limit` bytes. The ranks take
    /// turns, so that all are busy. `lists` has their pieces.
    pub fn packets_of(share: &Share, lists: &NodeLists, limit: usize) -> Vec<Self> {
        let packet = |turn: u64, RankPlaces { ranges, places }: &RankPlaces| {
            let all = ByteRange::at(0, places.bytes());
            let part = ByteRange::at(turn * limit as u64, limit as u64).intersect(all)?;
            let range = if part == all { ranges.range } else { lists.part_of(*ranges, part) };
            Some(Self {
                source: 0,
                ranks: vec![RankRanges { range, bytes: part.len() as u32, ..*ranges }],
                bytes: part.len() as usize,
                places: vec![(places.clone(), places.unpack(part))],
            })
        };
        let of_turn = |turn| Vec::from_iter(share.ranks.iter().filter_map(|it| packet(turn, it)));
        (0..).map(of_turn).take_while(|packets| !packets.is_empty()).flatten().collect()
    }

    /// Gives `copy` each piece's range of the parcel, and its range of the window.
    fn for_each_piece(&self, mut copy: impl FnMut(Range<usize>, Range<usize>)) {
        let mut packed = ByteRange::default();
        for (places, covered) in &self.places {
            places.within(*covered).for_each(|placed| {
                packed = ByteRange::at(packed.end, placed.len());
                copy(packed.indices(), placed.indices());
            });
        }
    }

    /// The range of the window that each of its pieces has, if they have so many bytes at `least` on average.
    pub fn long_pieces(&self, least: usize) -> Option<Vec<Range<usize>>> {
        let count_of = |(places, covered): &(Arc<Extents>, _)| places.count_within(*covered);
        let count: usize = self.places.iter().map(count_of).sum();
        if count * least > self.bytes {
            return None;
        }
        let mut pieces = Vec::with_capacity(count);
        self.for_each_piece(|_, placed| pieces.push(placed));
        Some(pieces)
    }

    /// Copies the parcel's bytes to their places in the window.
    pub fn place(&self, parcel: &[u8], window: &mut [u8]) {
        self.for_each_piece(|packed, placed| window[placed].copy_from_slice(&parcel[packed]));
    }

    /// Copies the parcel's bytes from their places in the window.
    pub fn gather(&self, window: &[u8], parcel: &mut [u8]) {
        self.for_each_piece(|packed, placed| parcel[packed].copy_from_slice(&window[placed]));
    }
}
