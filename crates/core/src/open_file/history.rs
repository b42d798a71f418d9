//! The order in which the ranks' segments go into the draft, when all ranks publish together.
//!
//! A rank that has overwritten a [deferred](super::WriteOrder) write may publish by itself before the
//! deferring rank does. The older bytes then land on top of the newer ones. To put that right, the
//! overwriting rank's segments are added once more. That must not undo anything newer, so:
//!
//! - All that the ranks have published since then is added again too, in its original order.
//! - Nothing is added again if the draft has had a change that cannot be repeated, such as another
//!   open's write. MPI promises that such a write stays, and promises nothing about a write that
//!   overlaps another rank's with no sync between the two.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::image::Segment;

/// What one rank has done since all ranks last published together.
#[derive(Serialize, Deserialize)]
pub struct RankHistory<S = Arc<Segment>> {
    /// The number of the revision by which the rank's deferred writes were in the draft, or
    /// `u64::MAX` if they are not there yet.
    pub deferred_until: u64,
    /// Whether the rank has written over another rank's deferred write.
    pub has_overwritten: bool,
    /// Whether the rank has changed the size of the file without all the others.
    pub has_resized: bool,
    /// The numbers of the revisions that the rank has made.
    pub revisions: Vec<u64>,
    /// The late segments that the rank has added by itself, each with the number of its revision.
    pub added: Vec<(u64, S)>,
    /// Unpublished segments from before the rank became late.
    pub early: Vec<S>,
    /// Its other unpublished segments.
    pub late: Vec<S>,
}

impl<S> Default for RankHistory<S> {
    fn default() -> Self {
        Self {
            deferred_until: 0,
            has_overwritten: false,
            has_resized: false,
            revisions: Vec::new(),
            added: Vec::new(),
            early: Vec::new(),
            late: Vec::new(),
        }
    }
}

/// The segments to add to the revision with the number `newest`, the lowest first.
pub fn segments_in_order<S>(ranks: Vec<RankHistory<S>>, newest: u64) -> Vec<S> {
    let first = first_to_repeat(&ranks, newest).unwrap_or(u64::MAX);
    let mut all = Vec::new();
    for RankHistory { added, early, late, .. } in ranks {
        all.extend(early.into_iter().map(|segment| (0, segment)));
        all.extend(added.into_iter().filter(|(revision, _)| *revision >= first));
        all.extend(late.into_iter().map(|segment| (u64::MAX, segment)));
    }
    all.sort_by_key(|(order, _)| *order);
    all.into_iter().map(|(_, segment)| segment).collect()
}

/// The revision from which on late segments are added again, if any are.
fn first_to_repeat<S>(ranks: &[RankHistory<S>], newest: u64) -> Option<u64> {
    let deferred_until = ranks.iter().map(|rank| rank.deferred_until).max()?;
    let overwrites = ranks.iter().filter(|rank| rank.has_overwritten).flat_map(|rank| &rank.added);
    let first =
        overwrites.map(|(revision, _)| *revision).min().filter(|it| *it < deferred_until)?;
    let own: BTreeSet<_> = ranks.iter().flat_map(|rank| &rank.revisions).collect();
    let is_repeatable = (first + 1..=newest).all(|revision| own.contains(&revision))
        && !ranks.iter().any(|rank| rank.has_resized);
    is_repeatable.then_some(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One rank overwrites and publishes in revision 2. The other publishes its deferred write in
    /// revision 3, and a newer write in revision 4.
    fn two_ranks() -> Vec<RankHistory<&'static str>> {
        let added = vec![(2, "overwrite")];
        let first =
            RankHistory { has_overwritten: true, revisions: vec![2], added, ..<_>::default() };
        let added = vec![(4, "newer")];
        vec![
            RankHistory { deferred_until: 3, revisions: vec![3, 4], added, ..<_>::default() },
            first,
        ]
    }

    #[test]
    fn an_overwrite_is_added_again_with_all_that_came_after_it() {
        assert_eq!(segments_in_order(two_ranks(), 4), ["overwrite", "newer"]);
    }

    #[test]
    fn nothing_is_added_again_if_the_deferred_write_was_published_first() {
        let mut ranks = two_ranks();
        ranks[0].deferred_until = 1;
        assert!(segments_in_order(ranks, 4).is_empty());
    }

    #[test]
    fn nothing_is_added_again_over_another_opens_write_or_a_cut() {
        assert!(segments_in_order(two_ranks(), 5).is_empty());
        let mut ranks = two_ranks();
        ranks[0].has_resized = true;
        assert!(segments_in_order(ranks, 4).is_empty());
    }
}
