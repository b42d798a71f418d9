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

/// One caller's efforts to make one change.
#[derive(Default)]
pub(super) struct Contender {
    losses: u32,
    first_lost: Option<Duration>,
    first_yielded: Option<Duration>,
    /// The nonce of the last claim that it posted.
    pub own_claim: Option<u64>,
}

impl Contender {
    /// Whether to read again instead of swapping, now that the catalog has this `claim`.
    pub fn must_yield(&mut self, claim: Option<u64>, now: Duration) -> bool {
        claim.is_some()
            && claim != self.own_claim
            && now < *self.first_yielded.get_or_insert(now) + timeouts::CLAIM_WAIT
    }

    /// Notes a lost swap, and says whether it is time to claim.
    pub fn note_loss(&mut self, now: Duration) -> bool {
        self.losses += 1;
        let since = *self.first_lost.get_or_insert(now);
        self.losses >= LOSSES && now >= since + timeouts::CLAIM_WAIT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_yields_only_to_others_and_only_for_a_while() {
        let mut contender = Contender { own_claim: Some(1), ..Contender::default() };
        assert!(!contender.must_yield(None, Duration::ZERO));
        assert!(!contender.must_yield(Some(1), Duration::ZERO));
        assert!(contender.must_yield(Some(2), Duration::ZERO));
        assert!(!contender.must_yield(Some(3), timeouts::CLAIM_WAIT));
    }

    #[test]
    fn a_caller_claims_only_after_losing_often_and_for_long() {
        let mut contender = Contender::default();
        assert!((0..10).all(|_| !contender.note_loss(Duration::ZERO)));
        assert!(contender.note_loss(timeouts::CLAIM_WAIT));
        let mut contender = Contender::default();
        assert!((0..3).all(|count| !contender.note_loss(timeouts::CLAIM_WAIT * count)));
    }
}
