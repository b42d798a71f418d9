//! Letting a slow caller's change in among those of fast ones.
//!
//! Every logged change swaps the head, and loses if another has done so since it read. A caller that
//! is far from the catalog could lose for ever. So one that keeps losing posts a *claim*, and the
//! others hold their changes back while they see it. The next logged change removes it.
//!
//! No outcome rests on a claim. Nobody waits long for one, since its caller may have died.

use std::time::Duration;

use sheaf_core::timeouts;

/// A caller claims only once it has lost this often, so that one slow swap is no reason.
const LOSSES: u32 = 4;
/// It claims only after losing the race for a change whose index is a multiple of this. In a crowd of
/// jobs nearly all keep losing, and a claim for each change would have them all wait for the slowest.
const CLAIM_EVERY: u64 = 13;

/// One caller's efforts to make one change.
#[derive(Default)]
pub(super) struct Contender {
    losses: u32,
    first_lost: Option<Duration>,
    /// The last claim of another that it has seen, and when it first did.
    awaited: Option<(u64, Duration)>,
    /// The nonce of the last claim that it posted.
    pub own_claim: Option<u64>,
}

impl Contender {
    /// Whether to read again instead of swapping, now that the catalog has this `claim`.
    pub fn must_yield(&mut self, claim: Option<u64>, now: Duration) -> bool {
        let Some(claim) = claim.filter(|claim| Some(*claim) != self.own_claim) else {
            return false;
        };
        self.awaited.take_if(|(awaited, _)| *awaited != claim);
        let (_, since) = *self.awaited.get_or_insert((claim, now));
        now < since + timeouts::CLAIM_WAIT
    }

    /// Notes that the swap for the change with this `index` has lost, and says whether to claim.
    pub fn note_loss(&mut self, index: u64, now: Duration) -> bool {
        self.losses += 1;
        let since = *self.first_lost.get_or_insert(now);
        let is_starving = self.losses >= LOSSES && now >= since + timeouts::CLAIM_WAIT;
        is_starving && index.is_multiple_of(CLAIM_EVERY)
    }
}

#[cfg(test)]
mod tests {
    use sheaf_core::timeouts::CLAIM_WAIT;

    use super::*;

    #[test]
    fn a_caller_yields_only_to_others_and_to_each_only_for_a_while() {
        let mut contender = Contender { own_claim: Some(1), ..Contender::default() };
        assert!(!contender.must_yield(None, Duration::ZERO));
        assert!(!contender.must_yield(Some(1), Duration::ZERO));
        assert!(contender.must_yield(Some(2), Duration::ZERO));
        assert!(!contender.must_yield(Some(2), CLAIM_WAIT));
        assert!(contender.must_yield(Some(3), CLAIM_WAIT));
    }

    #[test]
    fn a_caller_claims_only_after_losing_often_and_for_long() {
        let mut contender = Contender::default();
        assert!((0..10).all(|_| !contender.note_loss(0, Duration::ZERO)));
        assert!(contender.note_loss(0, CLAIM_WAIT));
        let mut contender = Contender::default();
        assert!((0..3).all(|count| !contender.note_loss(0, CLAIM_WAIT * count)));
    }

    #[test]
    fn few_changes_are_followed_by_a_claim_however_many_callers_starve() {
        let mut contender = Contender { losses: LOSSES, ..Contender::default() };
        contender.note_loss(0, Duration::ZERO);
        let claims = (0..1000).filter(|index| contender.note_loss(*index, CLAIM_WAIT));
        assert!((50..100).contains(&claims.count()));
    }
}
