//! Letting a slow caller's change in among those of fast ones.
//!
//! Every logged change swaps the head, and loses if another has done so since it read. A caller that
//! is far from the catalog could lose for ever. So one that keeps losing posts a *claim*, and the
//! others hold their changes back while they see it, for as long as it asks.
//!
//! The next logged change marks the claim as *spent*, and a later one removes it. Only then can there
//! be another, and in a crowd a near caller is the first to post it. So a caller that has *starved*
//! posts its claim in the place of a spent one.
//!
//! No outcome rests on a claim. Nobody waits long for one, since its caller may have died.

use std::time::Duration;

use sheaf_core::timeouts::{CLAIM_WAIT, LONGEST_CLAIM_WAIT, STARVED_CHANGE};

/// A caller claims only once it has lost to this many changes, and more than once.
const LOSSES: u64 = 4;
/// A spent claim is removed by a change whose index is a multiple of this. In a crowd of jobs nearly
/// all keep losing, and a claim for each change would have them all wait for the slowest.
const CLAIM_EVERY: u64 = 13;
/// A caller has starved only once it has lost to this many changes. Time alone would not do: on a
/// slow machine all would starve, and their claims would make it slower.
const STARVED_LOSSES: u64 = 256;
/// The unit in which a claim says how long to wait for it.
const WAIT_UNIT: Duration = Duration::from_millis(100);

/// A claim, as the nonce of its record. The lowest byte is its wait, and the others are random.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Claim(pub u64);

impl Claim {
    const SPENT: Self = Self(0);

    /// The claim of a caller whose last read and swap `took` so long. It needs as long again.
    pub fn new(random: u64, took: Duration) -> Self {
        let wait = (took * 2).clamp(CLAIM_WAIT, LONGEST_CLAIM_WAIT);
        Self(random << 8 | wait.div_duration_f64(WAIT_UNIT).ceil() as u64)
    }

    fn wait(self) -> Duration {
        (WAIT_UNIT * u32::from(self.0 as u8)).min(LONGEST_CLAIM_WAIT)
    }

    /// What the logged change with this `index` leaves in its place.
    pub fn after_change(self, index: u64) -> Option<Self> {
        (self != Self::SPENT || !index.is_multiple_of(CLAIM_EVERY)).then_some(Self::SPENT)
    }
}

/// One caller's efforts to make one change.
#[derive(Default)]
pub(super) struct Contender {
    /// The index of the first change that it lost to, and when that was.
    first_loss: Option<(u64, Duration)>,
    /// The last claim of another that it has seen, and when it first did.
    awaited: Option<(Claim, Duration)>,
    /// The last claim that it posted.
    pub own_claim: Option<Claim>,
}

impl Contender {
    /// Whether to read again instead of swapping, now that the catalog has this `claim`.
    pub fn must_yield(&mut self, claim: Option<Claim>, now: Duration) -> bool {
        let Some(claim) = claim.filter(|claim| Some(*claim) != self.own_claim) else {
            return false;
        };
        self.awaited.take_if(|(awaited, _)| *awaited != claim);
        let (_, since) = *self.awaited.get_or_insert((claim, now));
        now < since + claim.wait()
    }

    /// Notes that the swap for the change with this `index` has lost, and says whether to claim.
    pub fn note_loss(&mut self, index: u64, now: Duration) -> bool {
        let (first, since) = *self.first_loss.get_or_insert((index, now));
        index.saturating_sub(first) + 1 >= LOSSES && now >= since + CLAIM_WAIT
    }

    /// Whether to replace the `claim` that the catalog had at `index`. The count then starts again,
    /// so that a caller which is too distant ever to win seldom holds the others up.
    pub fn may_replace(&mut self, claim: Option<Claim>, index: u64, now: Duration) -> bool {
        let has_starved = |&mut (first, since): &mut (u64, Duration)| {
            index.saturating_sub(first) >= STARVED_LOSSES && now >= since + STARVED_CHANGE
        };
        claim.is_none_or(|claim| claim == Claim::SPENT)
            && self.first_loss.take_if(has_starved).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(random: u64) -> Option<Claim> {
        Some(Claim::new(random, Duration::ZERO))
    }

    #[test]
    fn a_caller_yields_only_to_others_and_to_each_only_for_a_while() {
        let mut contender = Contender { own_claim: claim(1), ..Contender::default() };
        assert!(!contender.must_yield(None, Duration::ZERO));
        assert!(!contender.must_yield(Some(Claim::SPENT), Duration::ZERO));
        assert!(!contender.must_yield(claim(1), Duration::ZERO));
        assert!(contender.must_yield(claim(2), Duration::ZERO));
        assert!(!contender.must_yield(claim(2), CLAIM_WAIT));
        assert!(contender.must_yield(claim(3), CLAIM_WAIT));
    }

    #[test]
    fn a_distant_claimant_is_waited_for_longer_but_not_for_long() {
        assert_eq!(Claim::new(u64::MAX, CLAIM_WAIT).wait(), CLAIM_WAIT * 2);
        assert_eq!(Claim::new(1, CLAIM_WAIT * 1000).wait(), LONGEST_CLAIM_WAIT);
        assert_eq!(Claim(u64::MAX).wait(), LONGEST_CLAIM_WAIT);
    }

    #[test]
    fn a_caller_claims_only_after_losing_often_and_for_long() {
        let mut contender = Contender::default();
        assert!((0..10).all(|index| !contender.note_loss(index, Duration::ZERO)));
        assert!(contender.note_loss(10, CLAIM_WAIT));
        let mut contender = Contender::default();
        assert!((0..3).all(|count| !contender.note_loss(count.into(), CLAIM_WAIT * count)));
    }

    #[test]
    fn a_caller_replaces_only_a_spent_claim_and_only_once_each_time_that_it_starves() {
        let mut contender = Contender::default();
        let spent = Some(Claim::SPENT);
        contender.note_loss(0, Duration::ZERO);
        assert!(!contender.may_replace(spent, STARVED_LOSSES - 1, STARVED_CHANGE));
        assert!(!contender.may_replace(spent, STARVED_LOSSES, STARVED_CHANGE / 2));
        assert!(!contender.may_replace(claim(1), STARVED_LOSSES, STARVED_CHANGE));
        assert!(contender.may_replace(spent, STARVED_LOSSES, STARVED_CHANGE));
        contender.note_loss(STARVED_LOSSES, STARVED_CHANGE);
        assert!(!contender.may_replace(spent, STARVED_LOSSES + 1, STARVED_CHANGE * 10));
    }

    #[test]
    fn few_changes_are_followed_by_a_claim_however_many_callers_starve() {
        let (mut stored, mut claims) = (None::<Claim>, 0);
        for index in 0..1000 {
            if stored.is_none() {
                stored = claim(index);
                claims += 1;
            }
            stored = stored.and_then(|claim| claim.after_change(index));
        }
        assert!((50..100).contains(&claims));
    }
}
