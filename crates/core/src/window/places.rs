//! Describing all that one node holds of a window, so that its ranks can copy to their own places.

use std::sync::Arc;

use super::{Holder, Window};
use crate::extents::Extents;
use crate::message::job::{RankPlaces, RankRanges};
use crate::{ByteRange, Cluster};

/// A list of places is sent to its rank, which pays only if the mean piece is at least this part of
/// a stripe. That also bounds the list.
const PIECES_IN_STRIPE: u64 = 4096;

impl Window {
    /// Where the bytes of `source`'s ranks lie in the window, if they are worth a slot of shared
    /// memory: a quarter of a full window or more, in pieces that are not tiny.
    pub fn places_of(&self, source: usize, cluster: &Cluster) -> Option<Vec<RankPlaces>> {
        let held = self.holdings.iter().filter(|(holder, _)| holder.source == source);
        let bytes: u64 = held.clone().map(|(_, places)| places.bytes()).sum();
        let pieces: u64 = held.clone().map(|(_, places)| places.count() as u64).sum();
        let is_worth = bytes >= cluster.group_bytes().div_ceil(4)
            && bytes >= pieces * (cluster.stripe / PIECES_IN_STRIPE);
        is_worth.then(|| held.map(|(holder, places)| self.rank_places(holder, places)).collect())
    }

    fn rank_places(&self, holder: &Holder, places: &Arc<Extents>) -> RankPlaces {
        let range = self.extents.unpack(places.unpack(ByteRange::at(0, places.bytes())));
        let ranges = RankRanges { rank: holder.rank, range, bytes: places.bytes() as u32 };
        RankPlaces { ranges, places: places.clone() }
    }

    /// The source whose ranks hold every byte of the window, if there is one.
    pub fn sole_source(&self) -> Option<usize> {
        let (first, last) = (self.holdings.first()?.0.source, self.holdings.last()?.0.source);
        (first == last && self.gaps.count() == 0).then_some(first)
    }
}
