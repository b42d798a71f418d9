//! What one node has listed, kept so that a layout that is repeated is not sent again.
//!
//! All that is kept is of one edition of the node's lists. None of it is used in a call until the
//! node has said, in that very call, that this is still its edition. Forgetting costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_core::message::job::{ListVersion, Listing};
use sheaf_core::{AttemptId, ByteRange};
use sheaf_net::{Budget, Permit};

/// For how many calls an unused listing stays. Its cell may have gone to another aggregator just
/// this once. Nothing is pushed out sooner: with a layout too large for the room, each listing
/// would then push out another just before that one was needed.
const PATIENCE: u64 = 4;
/// About what keeping a listing takes, without its lists.
const OVERHEAD: usize = 192;

#[derive(Default)]
pub struct Listings {
    /// The latest call in which the node has named its edition, and that edition.
    confirmed: Option<(AttemptId, ListVersion)>,
    /// By the range that was asked for.
    kept: BTreeMap<ByteRange, Cached>,
}

struct Cached {
    listing: Arc<Listing>,
    last_used: AttemptId,
    _room: Permit,
}

/// An earlier answer.
pub struct Known {
    pub listing: Arc<Listing>,
    pub edition: ListVersion,
    /// Whether it may be used without asking the node.
    pub is_current: bool,
}

impl Listings {
    /// What the node has answered for `range` in the run of `attempt`.
    pub fn recall(&mut self, attempt: AttemptId, range: ByteRange) -> Option<Known> {
        let (confirmed, edition) = self.confirmed.filter(|(last, _)| last.run == attempt.run)?;
        let kept = self.kept.get_mut(&range)?;
        kept.last_used = attempt;
        Some(Known { listing: kept.listing.clone(), edition, is_current: confirmed == attempt })
    }

    /// Notes that the node's lists are of `edition` in `attempt`.
    pub fn confirm(&mut self, attempt: AttemptId, edition: ListVersion) {
        match self.confirmed.replace((attempt, edition)) {
            Some(last) if last == (attempt, edition) => {}
            Some((last, known)) if (last.run, known) == (attempt.run, edition) => {
                let age = |kept: &Cached| attempt.call.0.saturating_sub(kept.last_used.call.0);
                self.kept.retain(|_, kept| age(kept) <= PATIENCE);
            }
            _ => self.kept.clear(),
        }
    }

    /// Keeps the node's answer for `range`, if there is `room`.
    pub fn keep(
        &mut self,
        attempt: AttemptId,
        edition: ListVersion,
        range: ByteRange,
        listing: &Arc<Listing>,
        room: &Budget,
    ) {
        self.confirm(attempt, edition);
        let lists: usize = listing.ranks.iter().map(|(_, extents)| extents.footprint()).sum();
        if let Some(room) = room.try_reserve(OVERHEAD + lists + lists / 4) {
            let kept = Cached { listing: listing.clone(), last_used: attempt, _room: room };
            self.kept.insert(range, kept);
        }
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::{Call, RunId};

    use super::*;

    const FIRST: ByteRange = ByteRange::new(0, 10);
    const SECOND: ByteRange = ByteRange::new(10, 20);

    fn call(call: u64) -> AttemptId {
        AttemptId { run: RunId(1), call: Call(call) }
    }

    fn keep(listings: &mut Listings, number: u64, edition: u64, range: ByteRange, room: &Budget) {
        let listing = Arc::new(Listing { until: range.end, ranks: Vec::new() });
        listings.keep(call(number), ListVersion(edition), range, &listing, room);
    }

    fn is_current(listings: &mut Listings, attempt: AttemptId, range: ByteRange) -> Option<bool> {
        listings.recall(attempt, range).map(|known| known.is_current)
    }

    #[test]
    fn a_listing_counts_only_once_the_node_has_confirmed_its_edition() {
        let (mut listings, room) = (Listings::default(), Budget::new(1000));
        keep(&mut listings, 1, 7, FIRST, &room);
        assert_eq!(is_current(&mut listings, call(2), FIRST), Some(false));
        keep(&mut listings, 2, 7, SECOND, &room);
        assert_eq!(is_current(&mut listings, call(2), FIRST), Some(true));
        assert_eq!(is_current(&mut listings, AttemptId { run: RunId(2), ..call(2) }, FIRST), None);
        keep(&mut listings, 3, 8, SECOND, &room);
        assert_eq!(is_current(&mut listings, call(3), FIRST), None);
    }

    #[test]
    fn a_late_answer_from_an_earlier_call_is_not_taken_for_this_ones() {
        let (mut listings, room) = (Listings::default(), Budget::new(1000));
        keep(&mut listings, 2, 8, FIRST, &room);
        keep(&mut listings, 1, 7, FIRST, &room);
        let known = listings.recall(call(2), FIRST).unwrap();
        assert_eq!((known.edition, known.is_current), (ListVersion(7), false));
    }

    #[test]
    fn only_a_listing_that_is_long_unused_makes_way() {
        let (mut listings, room) = (Listings::default(), Budget::new(OVERHEAD));
        keep(&mut listings, 1, 7, FIRST, &room);
        keep(&mut listings, 1 + PATIENCE, 7, SECOND, &room);
        assert_eq!(is_current(&mut listings, call(1 + PATIENCE), SECOND), None);
        keep(&mut listings, 2 + PATIENCE, 7, SECOND, &room);
        assert_eq!(is_current(&mut listings, call(2 + PATIENCE), SECOND), Some(true));
    }
}
