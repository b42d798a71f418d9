//! The mark that `sheaf recover` leaves in the catalog whenever it changes anything.
//!
//! - A server whose copy has another mark sets all that it has aside.
//! - A server gives up a durable change only for a catalog with a later mark, since the operator has
//!   then chosen that history. Old disks have an earlier mark, and the real ones must not yield to those.

use crate::catalog_log::generation_after;

/// Which recovery a catalog, or a copy of one, has last been through. The default is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AsideMark {
    /// A random number, which tells this recovery from any other.
    pub nonce: u64,
    /// Is higher for a later recovery. It is zero if there has been none.
    pub order: u64,
}

impl AsideMark {
    /// The order of every recovery by a version that stored only the nonce. Of two such, neither is known
    /// to be the later, so a server yields to neither, and the operator must recover once more.
    pub const UNORDERED: u64 = 1;

    /// The mark of a recovery at `date`, if `latest` is the highest order that it has found. The date
    /// outranks what only a silent server has, and a wrong one costs no more than another recovery.
    pub fn after(latest: u64, date: u64, nonce: u64) -> Self {
        Self { nonce, order: generation_after(latest.max(Self::UNORDERED), date) }
    }

    /// The mark that was stored as these two numbers.
    pub fn from_stored(nonce: u64, order: u64) -> Self {
        let is_unordered = nonce != 0 && order == 0;
        Self { nonce, order: if is_unordered { Self::UNORDERED } else { order } }
    }

    /// The order as [`Self::from_stored`] takes it.
    pub fn stored_order(self) -> u64 {
        if self.order == Self::UNORDERED { 0 } else { self.order }
    }

    /// Whether this recovery is known to have come after the `other`.
    pub fn is_later_than(self, other: Self) -> bool {
        self.order > other.order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_of_an_earlier_version_comes_after_none_and_before_any_new_one() {
        let earlier = AsideMark::from_stored(u64::MAX, 0);
        assert!(earlier.is_later_than(AsideMark::from_stored(0, 0)));
        // Whatever the clock says, and although no server that answers has the earlier mark.
        assert!(AsideMark::after(0, 0, 7).is_later_than(earlier));
    }

    #[test]
    fn of_two_marks_of_an_earlier_version_neither_is_the_later() {
        let [low, high] = [1, u64::MAX].map(|nonce| AsideMark::from_stored(nonce, 0));
        assert!(!low.is_later_than(high) && !high.is_later_than(low));
    }

    #[test]
    fn a_recovery_outranks_the_last_although_the_clock_has_gone_back() {
        let first = AsideMark::after(0, 2000, 9);
        assert!(AsideMark::after(first.order, 1000, 3).is_later_than(first));
    }
}
