//! A rank's part in each collective call.
//!
//! A rank asks its node's leader for the outcome. If it loses the leader, it declares the run lost
//! in the catalog and learns the outcome there.
//!
//! # Invariants
//!
//! 1. A rank returns only an outcome that it was given. It never assumes that a call has failed,
//!    because the leader may have died just after the commit.
//! 2. An answer comes only from whom the rank has asked, and the catalog's answer settles the call.
//! 3. Once the run is lost, every later call fails without asking anyone.

use crate::records::RunOutcomes;
use crate::{Call, Outcome, SheafError, Status};

/// The state of one rank.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct RankProtocol {
    next_call: Call,
    /// The request whose answer the rank is waiting for.
    asked: Option<Asked>,
    /// What the rank knows of the catalog's record.
    outcomes: RunOutcomes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Asked {
    Leader(Call),
    Catalog(Call),
}

/// The result of a [`RankAction`].
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum RankEvent {
    /// The leader has answered.
    LeaderAnswered(Outcome),
    /// The link to the leader has closed, for this reason.
    LeaderLost(String),
    /// The catalog has this record of the run.
    CatalogAnswered(RunOutcomes),
}

/// What a rank must do next.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum RankAction {
    /// Enter this call at the leader.
    AskLeader(Call),
    /// Declare the run lost in the catalog for this reason, however long that takes.
    GiveUp(Call, String),
    /// Return this to the application.
    Return(Outcome),
}

impl RankProtocol {
    /// The call that [`Self::enter`] will begin.
    pub fn next_call(&self) -> Call {
        self.next_call
    }

    /// All that the rank knows of the catalog's record of the run.
    pub fn outcomes(&self) -> &RunOutcomes {
        &self.outcomes
    }

    /// Begins the next call.
    pub fn enter(&mut self) -> RankAction {
        let call = self.next_call;
        self.next_call.0 += 1;
        self.outcomes.outcome(call).map(RankAction::Return).unwrap_or_else(|| {
            self.asked = Some(Asked::Leader(call));
            RankAction::AskLeader(call)
        })
    }

    /// Takes the result of the last action.
    ///
    /// # Errors
    /// If the event breaks an invariant.
    pub fn handle(&mut self, event: RankEvent) -> Result<RankAction, SheafError> {
        let outcome = match (self.asked.take(), event) {
            (Some(Asked::Leader(call)), RankEvent::LeaderAnswered(outcome)) => {
                match &outcome {
                    Err(SheafError { status: Status::PeerLost, message }) => {
                        self.outcomes.give_up(message);
                    }
                    _ => self.outcomes.decided = Some((call, outcome.clone())),
                }
                Some(outcome)
            }
            (Some(Asked::Leader(call)), RankEvent::LeaderLost(reason)) => {
                self.asked = Some(Asked::Catalog(call));
                return Ok(RankAction::GiveUp(call, reason));
            }
            (Some(Asked::Catalog(call)), RankEvent::CatalogAnswered(outcomes)) => {
                self.outcomes = outcomes;
                self.outcomes.outcome(call)
            }
            _ => None,
        };
        let rule = "whoever a rank has asked gives it the call's outcome";
        outcome
            .map(RankAction::Return)
            .ok_or_else(|| SheafError::broken_invariant(rule, file!(), line!()))
    }
}

#[cfg(test)]
mod tests {
    use super::RankAction::*;
    use super::RankEvent::*;
    use super::*;
    use crate::Report;

    fn peer_lost() -> Outcome {
        Err(Status::PeerLost.because("rank 9 died"))
    }

    #[test]
    fn a_rank_returns_what_its_leader_says_and_goes_on_after_a_failure() {
        let mut rank = RankProtocol::default();
        let full = Err(Status::NoSpace.because("full"));
        assert_eq!(rank.enter(), AskLeader(Call(0)));
        assert_eq!(rank.handle(LeaderAnswered(full.clone())), Ok(Return(full)));
        assert_eq!(rank.enter(), AskLeader(Call(1)));
    }

    #[test]
    fn a_lost_peer_is_final() {
        let mut rank = RankProtocol::default();
        rank.enter();
        assert_eq!(rank.handle(LeaderAnswered(peer_lost())), Ok(Return(peer_lost())));
        assert_eq!(rank.enter(), Return(peer_lost()));
    }

    #[test]
    fn a_rank_whose_leader_died_after_the_commit_learns_of_the_success_from_the_catalog() {
        let mut rank = RankProtocol::default();
        rank.enter();
        assert_eq!(rank.handle(LeaderLost("gone".into())), Ok(GiveUp(Call(0), "gone".into())));
        let decided = Some((Call(0), Ok(Report::default())));
        let record = RunOutcomes { decided, lost: Some("rank 9 died".into()) };
        assert_eq!(rank.handle(CatalogAnswered(record)), Ok(Return(Ok(Report::default()))));
        assert_eq!(rank.enter(), Return(peer_lost()));
    }

    #[test]
    fn an_answer_that_was_not_asked_for_or_settles_nothing_is_an_error() {
        let mut rank = RankProtocol::default();
        assert!(rank.handle(LeaderAnswered(peer_lost())).unwrap_err().is_broken_invariant());
        rank.enter();
        rank.handle(LeaderLost("gone".into())).unwrap();
        let empty = CatalogAnswered(RunOutcomes::default());
        assert!(rank.handle(empty).unwrap_err().is_broken_invariant());
    }
}
