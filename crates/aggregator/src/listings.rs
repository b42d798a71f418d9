//! What one node has listed, kept so that a layout that is repeated is not sent again.
//!
//! Everything that is kept belongs to one version of the node's lists. A call uses none of it until
//! the node has said, in that call, that the version is still current. Forgetting costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;

use sheaf_core::message::job::{ListVersion, Listing};
use sheaf_core::{AttemptId, ByteRange};
use sheaf_net::{Budget, Permit};

/// For how many calls an unused listing stays. Its cell may have gone to another aggregator just
/// this once. Nothing is evicted sooner: with a layout too large for the room, each listing
/// would then evict another just before that one was needed.
const MAX_UNUSED_CALLS: u64 = 4;
/// About what keeping a listing takes, without its lists.
const OVERHEAD: usize = 192;

#[derive(Default)]
pub struct Listings {
    /// The latest call in which the node has named its version, and that version.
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
pub struct KnownListing {
    pub listing: Arc<Listing>,
    pub version: ListVersion,
    /// Whether it may be used without asking the node.
    pub is_current: bool,
}

impl Listings {
    /// What the node has answered for `range` in the run of `attempt`.
    pub fn recall(&mut self, attempt: AttemptId, range: ByteRange) -> Option<KnownListing> {
        let (confirmed, version) = self.confirmed.filter(|(last, _)| last.run == attempt.run)?;
        let kept = self.kept.get_mut(&range)?;
        kept.last_used = attempt;
        Some(KnownListing {
            listing: kept.listing.clone(),
            version,
            is_current: confirmed == attempt,
        })
    }

    /// Notes that the node's lists are of `version` in `attempt`.
    pub fn confirm(&mut self, attempt: AttemptId, version: ListVersion) {
        match self.confirmed.replace((attempt, version)) {
            Some(last) if last == (attempt, version) => {}
            Some((last, known)) if (last.run, known) == (attempt.run, version) => {
                let age = |kept: &Cached| attempt.call.0.saturating_sub(kept.last_used.call.0);
                self.kept.retain(|_, kept| age(kept) <= MAX_UNUSED_CALLS);
            }
            _ => self.kept.clear(),
        }
    }

    /// Keeps the node's answer for `range`, if there is `room`.
    pub fn keep(
        &mut self,
        attempt: AttemptId,
        version: ListVersion,
        range: ByteRange,
        listing: &Arc<Listing>,
        room: &Budget,
    ) {
        self.confirm(attempt, version);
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

    fn keep(listings: &mut Listings, number: u64, version: u64, range: ByteRange, room: &Budget) {
        let listing = Arc::new(Listing { until: range.end, ranks: Vec::new() });
        listings.keep(call(number), ListVersion(version), range, &listing, room);
    }

    fn is_current(listings: &mut Listings, attempt: AttemptId, range: ByteRange) -> Option<bool> {
        listings.recall(attempt, range).map(|known| known.is_current)
    }

    #[test]
    fn a_listing_counts_only_once_the_node_has_confirmed_its_version() {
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
        assert_eq!((known.version, known.is_current), (ListVersion(7), false));
    }

    #[test]
    fn only_a_listing_that_is_long_unused_is_evicted() {
        let (mut listings, room) = (Listings::default(), Budget::new(OVERHEAD));
        keep(&mut listings, 1, 7, FIRST, &room);
        keep(&mut listings, 1 + MAX_UNUSED_CALLS, 7, SECOND, &room);
        assert_eq!(is_current(&mut listings, call(1 + MAX_UNUSED_CALLS), SECOND), None);
        keep(&mut listings, 2 + MAX_UNUSED_CALLS, 7, SECOND, &room);
        assert_eq!(is_current(&mut listings, call(2 + MAX_UNUSED_CALLS), SECOND), Some(true));
    }
}
