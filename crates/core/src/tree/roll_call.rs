//! Keeping one outcome for all ranks when the catalog may lose it.
//!
//! An outcome that the servers have copied cannot be lost. But a call must also end while too few
//! servers are up, and then the catalog alone has its outcome. A recovery loses that just as a
//! restart may, so here it counts as another incarnation.
//!
//! # Invariants
//!
//! 1. `PEER_LOST` may be given without copies, since a rank that finds no record arrives at it too.
//! 2. The coordinator proposes another outcome only after every rank has answered a roll call for
//!    that call and that incarnation of the catalog. A rank that has given up answers none. So no
//!    outcome takes the place of a `PEER_LOST` that an earlier incarnation has lost.
//! 3. Another outcome is given without copies only if every rank has also answered a *warning*. A
//!    rank that was warned, and finds no record in a later incarnation, cannot know the outcome. It
//!    waits until a rank that knows has recorded it again.
//! 4. By the second, a rank knows which incarnations can have been sent an outcome for its call. If
//!    none can, the call has failed. If only the one that it asks can, that one has lost nothing,
//!    even if no quorum has verified it.
//! 5. Nobody is warned unless everybody has answered a plain roll call just before. Otherwise one rank
//!    that is away would leave all the others warned for as long as that lasts.
//! 6. A coordinator that has sent the catalog no outcome knows that the call has none, also if it was warned.

use crate::Call;
use crate::message::job::{RollCall, Stale};

/// What a rank or a leader remembers of the roll calls that it has answered.
#[derive(Debug, Default)]
pub struct Attendance {
    /// The first warning for the latest call that had one.
    warning: Option<RollCall>,
    /// The first roll call for the latest call that had one.
    first: Option<RollCall>,
    /// Whether another roll call for that call has named another incarnation.
    has_changed: bool,
    has_given_up: bool,
}

impl Attendance {
    /// Answers a roll call, unless this process may have taken an outcome from the catalog.
    pub fn answer(&mut self, roll_call: RollCall) -> Result<(), Stale> {
        if self.has_given_up {
            return Err(Stale);
        }
        // Some rank may have taken the outcome from the first incarnation, so that one counts.
        if roll_call.is_warning && self.warning.is_none_or(|first| first.call < roll_call.call) {
            self.warning = Some(roll_call);
        }
        match self.first {
            // It was sent again after a reconnection, and has been overtaken.
            Some(first) if first.call > roll_call.call => {}
            Some(first) if first.call == roll_call.call => {
                self.has_changed |= first.incarnation != roll_call.incarnation;
            }
            _ => {
                self.first = Some(roll_call);
                self.has_changed = false;
            }
        }
        Ok(())
    }

    /// Whether `call` can have no outcome but `PEER_LOST`, because this process has given up without
    /// answering its roll call. A join may fail without waiting for a rank.
    pub fn has_blocked(&self, call: Call) -> bool {
        self.has_given_up && call > Call(0) && self.first.is_none_or(|first| first.call < call)
    }

    /// The incarnation that can have been sent an outcome for `call`, if there is just one.
    pub fn only_proposed_in(&self, call: Call) -> Option<u64> {
        let first = self.first.filter(|first| first.call == call && !self.has_changed);
        first.map(|first| first.incarnation)
    }

    /// Answers no more roll calls. Gives what [`Self::warned_in`] does.
    pub fn give_up(&mut self, call: Call) -> Option<u64> {
        self.has_given_up = true;
        self.warned_in(call)
    }

    /// The incarnation that alone may have the outcome of `call`, if there was a warning.
    pub fn warned_in(&self, call: Call) -> Option<u64> {
        self.warning.filter(|warning| warning.call == call).map(|warning| warning.incarnation)
    }
}

/// What a coordinator remembers of its roll calls and proposals.
#[derive(Debug, Default)]
pub struct Proposals {
    /// The last roll call that every rank answered.
    answered: Option<RollCall>,
    /// The latest call with a proposal, and the incarnation that got its first.
    first: Option<(Call, u64)>,
}

impl Proposals {
    /// What to ask, one right after the other, until the ranks have answered all that `wanted` would ask.
    pub fn roll_calls_for(&self, wanted: RollCall) -> Vec<RollCall> {
        let plain = RollCall { is_warning: false, ..wanted };
        let warning = RollCall { is_warning: true, ..wanted };
        match wanted.is_warning {
            _ if self.answered == Some(wanted) || self.answered == Some(warning) => Vec::new(),
            false => vec![plain],
            true => vec![plain, warning],
        }
    }

    /// Notes that every rank has answered.
    pub fn note_answered(&mut self, roll_call: RollCall) {
        self.answered = Some(roll_call);
    }

    /// Notes that `incarnation` is about to be sent an outcome for `call`.
    pub fn note_proposal(&mut self, call: Call, incarnation: u64) {
        if self.proposed_in(call).is_none() {
            self.first = Some((call, incarnation));
        }
    }

    /// The first incarnation that was sent an outcome for `call`, which must be the latest call.
    pub fn proposed_in(&self, call: Call) -> Option<u64> {
        self.first.filter(|(latest, _)| *latest >= call).map(|(_, incarnation)| incarnation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roll_call(call: u64, incarnation: u64, is_warning: bool) -> RollCall {
        RollCall { call: Call(call), incarnation, is_warning }
    }

    #[test]
    fn a_rank_keeps_the_first_warning_of_a_call_and_answers_nothing_once_it_has_given_up() {
        let mut rank = Attendance::default();
        for asked in [roll_call(1, 7, true), roll_call(2, 7, false)] {
            rank.answer(asked).unwrap();
        }
        assert_eq!(rank.warned_in(Call(2)), None);
        for incarnation in [8, 9] {
            rank.answer(roll_call(2, incarnation, true)).unwrap();
        }
        assert_eq!(rank.give_up(Call(2)), Some(8));
        assert_eq!(rank.answer(roll_call(2, 9, false)), Err(Stale));
    }

    #[test]
    fn a_call_whose_roll_was_called_in_two_incarnations_may_have_been_proposed_to_either() {
        let mut rank = Attendance::default();
        for asked in [roll_call(0, 7, false), roll_call(1, 8, false), roll_call(0, 7, false)] {
            rank.answer(asked).unwrap();
        }
        assert_eq!(rank.only_proposed_in(Call(1)), Some(8));
        for incarnation in [9, 8] {
            rank.answer(roll_call(1, incarnation, false)).unwrap();
            assert_eq!(rank.only_proposed_in(Call(1)), None);
        }
    }

    #[test]
    fn a_rank_that_gives_up_before_the_roll_call_knows_that_the_call_has_failed() {
        let mut rank = Attendance::default();
        rank.answer(roll_call(1, 7, false)).unwrap();
        assert!(!rank.has_blocked(Call(2)));
        rank.give_up(Call(2));
        assert!(rank.has_blocked(Call(2)));
        assert!(!rank.has_blocked(Call(1)));
    }

    #[test]
    fn the_roll_is_called_for_each_call_and_incarnation_and_before_any_warning() {
        let mut coordinator = Proposals::default();
        let (plain, warning) = (roll_call(1, 7, false), roll_call(1, 7, true));
        for answered in [plain, warning] {
            assert_eq!(coordinator.roll_calls_for(warning), [plain, warning]);
            coordinator.note_answered(answered);
            assert_eq!(coordinator.roll_calls_for(plain), []);
        }
        assert_eq!(coordinator.roll_calls_for(warning), []);
        for other in [roll_call(2, 7, false), roll_call(1, 8, false)] {
            assert_eq!(coordinator.roll_calls_for(other), [other]);
        }
    }
}
