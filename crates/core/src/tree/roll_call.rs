//! Keeping one outcome for all ranks when the catalog may lose it.
//!
//! An outcome that the servers have copied cannot be lost. But a call must also end while too few
//! servers are up, and then the catalog alone has its outcome. A recovery loses that just as a
//! restart may, so here it counts as another incarnation.
//!
//! # Invariants
//!
//! 1. `PEER_LOST` may be given without copies, since a rank that finds no record arrives at it too.
//! 2. The coordinator proposes another outcome only to an incarnation of the catalog in which every
//!    rank has answered a roll call. A rank that has given up answers none. So no outcome takes
//!    the place of a `PEER_LOST` that an earlier incarnation has lost.
//! 3. Another outcome is given without copies only if that roll call was a *warning*. A rank that
//!    was warned, and finds no record in a later incarnation, cannot know the outcome. It waits
//!    until a rank that knows has recorded it again.
//! 4. By the second, a rank knows which incarnations can have been sent an outcome for its call. If
//!    only the one that it asks can, that one has lost nothing, even if no quorum has verified it.
//! 5. A coordinator that begins a call in a new incarnation gives *notice* of that, and then calls the
//!    roll afresh before it proposes anything. So a rank that has the notice can rule out the
//!    incarnations of all earlier calls. Nobody waits for a notice, which may be late or lost.

use crate::Call;
use crate::message::job::{RollCall, Stale};

/// What a rank or a leader remembers of the roll calls that it has answered.
#[derive(Debug, Default)]
pub struct Attendance {
    /// The first warning for the latest call that had one.
    warning: Option<RollCall>,
    /// The latest roll call that was no notice.
    latest: Option<RollCall>,
    /// The latest notice, unless a roll call has named another incarnation since.
    notice: Option<RollCall>,
    /// The latest call in which the incarnation of the roll calls changed.
    changed_in: Option<Call>,
    has_given_up: bool,
}

impl Attendance {
    /// Answers a roll call, unless this process may have taken an outcome from the catalog.
    pub fn answer(&mut self, roll_call: RollCall) -> Result<(), Stale> {
        if self.has_given_up {
            return Err(Stale);
        }
        if roll_call.is_notice {
            // A roll call may have overtaken it, and an outcome may have followed that.
            if self.latest.is_none_or(|latest| latest.call < roll_call.call) {
                self.notice = Some(roll_call);
            }
            return Ok(());
        }
        self.notice.take_if(|notice| notice.incarnation != roll_call.incarnation);
        // Some rank may have taken the outcome from the first incarnation, so that one counts.
        if roll_call.is_warning && self.warning.is_none_or(|first| first.call < roll_call.call) {
            self.warning = Some(roll_call);
        }
        let before = self.latest.replace(roll_call);
        if before.is_some_and(|before| before.incarnation != roll_call.incarnation) {
            self.changed_in = self.changed_in.max(Some(roll_call.call));
        }
        Ok(())
    }

    /// The incarnation that can have been sent an outcome for `call`, if there is just one.
    pub fn only_proposed_in(&self, call: Call) -> Option<u64> {
        let notice = self.notice.filter(|notice| notice.call == call);
        let unchanged = self.latest.filter(|_| self.changed_in < Some(call));
        notice.or(unchanged).map(|roll_call| roll_call.incarnation)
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
    last_notice: Option<RollCall>,
}

impl Proposals {
    /// Whether the ranks have answered all that `roll_call` would ask.
    pub fn covers(&self, roll_call: RollCall) -> bool {
        match roll_call.is_warning {
            true => self.answered == Some(roll_call),
            false => self.answered.is_some_and(|last| last.incarnation == roll_call.incarnation),
        }
    }

    /// The notice to give, if any, for a `call` that is being opened in `incarnation`.
    pub fn notice(&mut self, call: Call, incarnation: u64) -> Option<RollCall> {
        let notice = RollCall { call, incarnation, is_warning: false, is_notice: true };
        let is_known = self.covers(notice) || self.last_notice == Some(notice);
        if is_known || self.proposed_in(call).is_some() {
            return None;
        }
        // Otherwise a catalog that was replaced, and still runs, could be sent an outcome unannounced.
        self.answered = None;
        self.last_notice = Some(notice);
        Some(notice)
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
        RollCall { call: Call(call), incarnation, is_warning, is_notice: false }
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
    fn a_call_in_which_the_incarnation_changed_may_have_been_proposed_to_either() {
        let mut rank = Attendance::default();
        rank.answer(roll_call(0, 7, false)).unwrap();
        assert_eq!(rank.only_proposed_in(Call(0)), Some(7));
        rank.answer(roll_call(2, 8, false)).unwrap();
        assert_eq!(rank.only_proposed_in(Call(2)), None);
        assert_eq!(rank.only_proposed_in(Call(3)), Some(8));
    }

    #[test]
    fn a_notice_rules_out_earlier_incarnations_until_a_roll_call_names_another() {
        let notice = RollCall { is_notice: true, ..roll_call(2, 8, false) };
        let mut rank = Attendance::default();
        for asked in [roll_call(0, 7, false), notice, roll_call(2, 8, true)] {
            rank.answer(asked).unwrap();
        }
        assert_eq!(rank.only_proposed_in(Call(2)), Some(8));
        for asked in [roll_call(2, 9, false), notice] {
            rank.answer(asked).unwrap();
            assert_eq!(rank.only_proposed_in(Call(2)), None);
        }
    }

    #[test]
    fn notice_is_given_once_of_a_new_incarnation_and_never_after_a_proposal() {
        let mut coordinator = Proposals::default();
        coordinator.note_answered(roll_call(0, 7, false));
        assert_eq!(coordinator.notice(Call(1), 7), None);
        assert!(coordinator.notice(Call(2), 8).is_some());
        assert_eq!(coordinator.notice(Call(2), 8), None);
        assert!(!coordinator.covers(roll_call(2, 7, false)));
        coordinator.note_proposal(Call(2), 8);
        assert_eq!(coordinator.notice(Call(2), 9), None);
    }

    #[test]
    fn a_roll_call_lasts_for_an_incarnation_and_a_warning_for_one_call() {
        let mut coordinator = Proposals::default();
        coordinator.note_answered(roll_call(1, 7, true));
        assert!(coordinator.covers(roll_call(1, 7, true)));
        assert!(coordinator.covers(roll_call(2, 7, false)));
        assert!(!coordinator.covers(roll_call(2, 7, true)));
        assert!(!coordinator.covers(roll_call(1, 8, false)));
    }
}
