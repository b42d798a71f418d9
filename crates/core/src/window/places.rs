//! Describing all that one node holds of a window, so that its bytes can go straight to their places.

use std::sync::Arc;

use super::{Holder, Window};
use crate::AttemptId;
use crate::extents::Extents;
use crate::message::share::{RankPlaces, RankRanges, Share};

impl Window {
    /// Where the bytes of `source`'s ranks lie in the window.
    pub fn share_of(&self, source: usize, attempt: AttemptId) -> Share {
        let held = self.holdings.iter().filter(|(holder, _)| holder.source == source);
        let ranks = held.map(|(holder, places)| self.rank_places(holder, places)).collect();
        Share { attempt, length: self.extents.bytes() as u32, ranks }
    }

    fn rank_places(&self, holder: &Holder, places: &Arc<Extents>) -> RankPlaces {
        let range = self.extents.unpack(places.hull());
        let ranges = RankRanges { rank: holder.rank, range, bytes: places.bytes() as u32 };
        RankPlaces { ranges, places: places.clone() }
    }

    /// The source whose ranks hold every byte of the window, if there is one.
    pub fn sole_source(&self) -> Option<usize> {
        let (first, last) = (self.holdings.first()?.0.source, self.holdings.last()?.0.source);
        (first == last && self.gaps.count() == 0).then_some(first)
    }
}
