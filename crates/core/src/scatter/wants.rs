//! Who wants which bytes of one page.
//!
//! Ranks may ask for the same bytes, and one may ask for all. So the pieces are kept apart by the power of
//! two of their length. Within such a class, those that meet a range start near it or in it.
//!
//! Answers depend only on the set of pieces, so an offer can be resumed at another keeper.

use std::collections::BTreeMap;

use crate::message::job::Listing;
use crate::message::post::{MAX_REPLY_PIECES, Offer, Want, Wanted};
use crate::{ByteRange, NodeId};

/// The pieces that all ranks have in one page.
#[derive(Debug, Default)]
pub struct PageWants {
    /// By a length that none of them exceeds.
    classes: BTreeMap<u64, Vec<Want>>,
}

impl PageWants {
    /// The most memory that merging `listings` takes.
    pub fn footprint(listings: &[(NodeId, Listing)]) -> usize {
        let lists = listings.iter().flat_map(|(_, listing)| &listing.ranks);
        2 * size_of::<Want>() * lists.map(|(_, extents)| extents.count()).sum::<usize>()
    }

    /// Merges what the nodes have listed.
    pub fn of(listings: &[(NodeId, Listing)]) -> Self {
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        for (node, listing) in listings {
            for (rank, extents) in &listing.ranks {
                for range in extents.iter() {
                    let class = classes.entry(range.len().next_power_of_two()).or_default();
                    class.push(Want { range, node: *node, rank: *rank });
                }
            }
        }
        for class in classes.values_mut() {
            class.sort_unstable();
            class.shrink_to_fit();
        }
        Self { classes }
    }

    /// Who wants the bytes of `offer`.
    pub fn answer(&self, offer: &Offer) -> Wanted {
        let limit = offer.limit.clamp(1, MAX_REPLY_PIECES) as usize;
        let mut wants = Vec::new();
        let mut skip = offer.skip;
        for extent in offer.extents.iter() {
            for want in self.within(extent).skip(skip as usize) {
                if wants.len() == limit {
                    return Wanted { wants, resume: Some((extent.start, skip)) };
                }
                wants.push(want);
                skip += 1;
            }
            skip = 0;
        }
        Wanted { wants, resume: None }
    }

    /// The pieces that meet `range`, cut to it.
    fn within(&self, range: ByteRange) -> impl Iterator<Item = Want> + '_ {
        self.classes.iter().flat_map(move |(longest, class)| {
            let first = class.partition_point(|want| want.range.start + longest <= range.start);
            let near = class[first..].iter().take_while(move |want| want.range.start < range.end);
            near.filter_map(move |want| Some(Want { range: want.range.intersect(range)?, ..*want }))
        })
    }
}

impl Offer {
    /// What is left to ask after an answer that ended with this `resume`.
    pub fn resumed(&self, (start, skip): (u64, u32)) -> Self {
        let extents = self.extents.within(ByteRange::new(start, self.page.end)).collect();
        Self { extents, skip, ..*self }
    }
}
