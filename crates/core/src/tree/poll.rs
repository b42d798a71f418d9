//! A leader's part in a *poll*, by which the ranks agree whether to stop.
//!
//! Votes go up the tree and the result comes down, as in a call. But polls have numbers of their own,
//! and the store has no record of them while no rank is lost. So a poll is quick, and does not wait for a call in the background.
//!
//! # Invariants
//!
//! 1. A result has the vote of every child, unless it is a failure. Only the root makes one.
//! 2. A vote that is repeated counts once, and gets the same result.
//! 3. After a failure the tree fails every later poll.
//! 4. All ranks that survive get one [`PollEnd`]. A result counts only once a second poll has shown that all ranks
//!    have it. If either fails, the store gives the end that is first proposed: the result, by a rank that has
//!    it, or else failure.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::ChildId;
use crate::message::job::{Ballot, Vote};

/// How a poll ends for every rank.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PollEnd {
    /// The job can go on.
    GoOn,
    /// It should save, and end.
    Stop,
    /// A rank has a mistake in its arguments.
    Refused,
    /// A rank is lost or late.
    Failed,
}

impl PollEnd {
    /// The end that a `result` stands for. A failure needs no second poll, and a tally gets none.
    pub fn to_confirm(result: &Ballot) -> Option<Self> {
        match result {
            Ballot::GoOn => Some(Self::GoOn),
            Ballot::Stop => Some(Self::Stop),
            Ballot::Refused(_) => Some(Self::Refused),
            Ballot::Tally(_) | Ballot::Failed(_) => None,
        }
    }
}

/// The poll that is in progress, or else the next one.
#[derive(Debug, Default)]
pub struct Poll {
    number: u64,
    voters: BTreeSet<ChildId>,
    tally: Ballot,
}

impl Poll {
    /// Counts a child's vote. A failure counts whichever poll it is from.
    pub fn count(&mut self, child: ChildId, Vote { poll, ballot }: Vote) {
        if matches!(ballot, Ballot::Failed(_)) || poll == self.number {
            let is_new = self.voters.insert(child);
            self.tally = match (std::mem::take(&mut self.tally), ballot) {
                (Ballot::Tally(all), Ballot::Tally(own)) if is_new => Ballot::Tally(all.merge(own)),
                (all, Ballot::Tally(_)) if !is_new => all,
                (all, own) => all.max(own),
            };
        }
    }

    /// Its number, once any child has voted.
    pub fn begun(&self) -> Option<u64> {
        (!self.voters.is_empty()).then_some(self.number)
    }

    /// Whether this child has voted.
    pub fn has_voted(&self, child: ChildId) -> bool {
        self.voters.contains(&child)
    }

    /// What all of so many `children` say, once that is known.
    pub fn tally(&self, children: usize) -> Option<Ballot> {
        let is_known = self.voters.len() == children || matches!(self.tally, Ballot::Failed(_));
        is_known.then(|| self.tally.clone())
    }

    /// Makes way for the next. This must come before any child has the result, and votes again.
    pub fn close(&mut self) {
        *self = Self { number: self.number + 1, ..Self::default() };
    }
}

/// The results that a child may still ask for. No child is more than one poll behind.
#[derive(Debug, Default)]
pub struct PollResults {
    last: Option<(u64, Ballot)>,
    failure: Option<Ballot>,
}

impl PollResults {
    /// Keeps the `result` of a poll.
    pub fn record(&mut self, poll: u64, result: Ballot) {
        match result {
            Ballot::Failed(_) => self.failure = Some(result),
            _ => self.last = Some((poll, result)),
        }
    }

    /// The result of `poll`, once it is known.
    pub fn of(&self, poll: u64) -> Option<Ballot> {
        match &self.last {
            Some((last, result)) if *last == poll => Some(result.clone()),
            _ => self.failure.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn vote(poll: &mut Poll, child: usize, number: u64, ballot: Ballot) -> Option<Ballot> {
        poll.count(ChildId(child), Vote { poll: number, ballot });
        poll.tally(2)
    }

    #[test]
    fn a_repeated_vote_stands_neither_for_another_child_nor_for_the_next_poll() {
        let poll = &mut Poll::default();
        assert_eq!(vote(poll, 0, 0, Ballot::Stop), None);
        assert_eq!(vote(poll, 0, 0, Ballot::Stop), None);
        assert_eq!(vote(poll, 1, 0, Ballot::GoOn), Some(Ballot::Stop));
        poll.close();
        vote(poll, 0, 0, Ballot::Stop);
        assert_eq!(poll.begun(), None);
        vote(poll, 1, 1, Ballot::GoOn);
        assert_eq!(vote(poll, 0, 1, Ballot::GoOn), Some(Ballot::GoOn));
    }

    #[test]
    fn a_repeated_tally_is_added_once() {
        let tally = |sum, least| {
            let (sums, least) = ([(0, sum)].into(), [(0, (least, Vec::new()))].into());
            Ballot::Tally(crate::tree::Tally { sums, least })
        };
        let poll = &mut Poll::default();
        vote(poll, 0, 0, tally(5, 8));
        vote(poll, 0, 0, tally(5, 8));
        assert_eq!(vote(poll, 1, 0, tally(1, 3)), Some(tally(6, 3)));
    }

    #[test]
    fn a_failure_waits_for_no_vote_and_spares_only_the_result_before_it() {
        let failure = Ballot::Failed("rank 3 was lost".into());
        assert_eq!(vote(&mut Poll::default(), 1, 7, failure.clone()), Some(failure.clone()));
        let mut results = PollResults::default();
        results.record(0, Ballot::Stop);
        assert_eq!(results.of(1), None);
        results.record(1, failure.clone());
        assert_eq!(results.of(0), Some(Ballot::Stop));
        assert_eq!([results.of(1), results.of(2)], [Some(failure.clone()), Some(failure)]);
    }
}
