//! Writing one group: each stripe to a server, and to another if the first fails or is late.
//!
//! The group names whichever copy of a stripe was answered first.
//!
//! # Invariants
//!
//! 1. No server is sent one stripe twice, or two stripes that the group may come to name. The caller
//!    chooses servers, and extends this rule to failure domains.
//! 2. The write never waits for nothing: each stripe that is not stored has a request outstanding, or
//!    waits for the loser of a race for another stripe.
//! 3. Every request is answered at most once.

use std::time::Duration;

use crate::image::Stripe;
use crate::{ServerId, SheafError, invariant, timeouts};

/// What the caller of [`GroupWrite::next_action`] must do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WriteAction {
    /// Write the stripes with these indexes to these servers, and report each to
    /// [`GroupWrite::finished`]. Every write must have a deadline.
    Send(Vec<(usize, ServerId)>),
    /// Wait for a write to end. If none has by this time, call [`GroupWrite::hedge`].
    Wait(Option<Duration>),
    /// Every stripe is stored, at these places.
    Done(Vec<Stripe>),
    /// Some stripe has no server left to take it.
    TooFewServers,
}

/// One write of one group, or of those stripes of it that are being replaced.
#[derive(Debug, Clone)]
pub struct GroupWrite {
    began: Duration,
    hedge_at: Option<Duration>,
    /// What that becomes, if the hedge that is due finds a server.
    next_hedge: Option<Duration>,
    stored: Vec<Option<Stripe>>,
    /// For each stripe, how many writes of it are outstanding.
    outstanding: Vec<u32>,
    to_send: Vec<usize>,
    /// The servers that have a stripe of the group, or have been sent one that is not stored yet.
    used: Vec<ServerId>,
    /// For each stripe that is not stored yet, the servers that it has been sent to.
    sent_to: Vec<Vec<ServerId>>,
    /// The stripes for which no server was left. They are sent as soon as one is free.
    unplaced: Vec<usize>,
}

impl GroupWrite {
    /// A write of `count` stripes, of a group whose other stripes are on the `used` servers. A single
    /// stripe is late after `lone_limit`.
    pub fn new(count: usize, used: Vec<ServerId>, lone_limit: Duration, now: Duration) -> Self {
        Self {
            began: now,
            hedge_at: (count == 1).then_some(now + lone_limit),
            next_hedge: None,
            stored: vec![None; count],
            outstanding: vec![0; count],
            to_send: (0..count).collect(),
            used,
            sent_to: vec![Vec::new(); count],
            unplaced: Vec::new(),
        }
    }

    /// What to do next. `choose` gives up to so many servers, apart from those that are used.
    ///
    /// # Errors
    ///
    /// If an invariant does not hold.
    pub fn next_action(
        &mut self,
        choose: impl FnOnce(usize, &[ServerId]) -> Vec<ServerId>,
    ) -> Result<WriteAction, SheafError> {
        if !self.stored.contains(&None) {
            return Ok(WriteAction::Done(self.stored.iter().flatten().copied().collect()));
        }
        if !self.to_send.is_empty() {
            let servers = choose(self.to_send.len(), &self.used);
            self.unplaced.extend(self.to_send.iter().skip(servers.len()));
            let writes: Vec<_> = self.to_send.drain(..).zip(servers).collect();
            self.hedge_at = self.next_hedge.take().filter(|_| !writes.is_empty()).or(self.hedge_at);
            for (stripe, server) in &writes {
                invariant!(!self.used.contains(server), "a server has one stripe of a group");
                self.used.push(*server);
                self.sent_to[*stripe].push(*server);
                self.outstanding[*stripe] += 1;
            }
            if !self.is_stranded() {
                return Ok(WriteAction::Send(writes));
            }
        }
        Ok(if self.is_stranded() {
            WriteAction::TooFewServers
        } else {
            WriteAction::Wait(self.hedge_at)
        })
    }

    /// A write of the stripe at `index` has ended. It is `stored` there, unless the write failed.
    ///
    /// # Errors
    ///
    /// If an invariant does not hold.
    pub fn finished(
        &mut self,
        index: usize,
        stored: Option<Stripe>,
        now: Duration,
    ) -> Result<(), SheafError> {
        let is_outstanding = self.outstanding.get(index).is_some_and(|count| *count > 0);
        invariant!(is_outstanding, "a write ends once, after it was sent");
        self.outstanding[index] -= 1;
        self.stored[index] = self.stored[index].or(stored);
        match self.stored[index] {
            Some(stripe) => self.free_losers(index, stripe.server),
            None => self.to_send.push(index),
        }
        if self.stored.iter().flatten().count() == self.stored.len().div_ceil(2) {
            self.hedge_at = Some(now + timeouts::straggler_hedge(now.saturating_sub(self.began)));
        }
        Ok(())
    }

    /// Lets the servers that lost the race for the stripe at `index` take another. Otherwise one hedge of
    /// many stripes would use up all spare servers, and leave the one stripe that needs it without any.
    fn free_losers(&mut self, index: usize, winner: ServerId) {
        let mut losers = std::mem::take(&mut self.sent_to[index]);
        losers.retain(|server| *server != winner);
        self.unplaced.retain(|other| *other != index);
        if !losers.is_empty() {
            self.used.retain(|server| !losers.contains(server));
            self.to_send.append(&mut self.unplaced);
            self.to_send.sort_unstable();
            self.to_send.dedup();
        }
    }

    /// The time has come at which the stripes that are not yet stored are late. The next server
    /// may be late too, so they are sent once more after as long again, while there are servers.
    pub fn hedge(&mut self, now: Duration) {
        self.to_send = self.unstored().collect();
        self.unplaced.clear();
        self.hedge_at = None;
        self.next_hedge = Some(now + timeouts::straggler_hedge(now.saturating_sub(self.began) / 2));
    }

    /// The servers beside which a hedge would have to go.
    pub fn used(&self) -> &[ServerId] {
        &self.used
    }

    /// Whether the stripe at `index` has yet to be stored.
    pub fn awaits(&self, index: usize) -> bool {
        self.stored[index].is_none()
    }

    /// Whether several writes of the stripe at `index` are outstanding.
    pub fn is_raced(&self, index: usize) -> bool {
        self.outstanding[index] > 1
    }

    fn unstored(&self) -> impl Iterator<Item = usize> {
        (0..self.stored.len()).filter(|index| self.awaits(*index))
    }

    /// Whether some stripe is neither stored nor on its way, and no race is about to free a server for it. A group
    /// that is given up is written again, and the stripes of its first try keep their room.
    fn is_stranded(&self) -> bool {
        self.unstored().any(|index| self.outstanding[index] == 0)
            && self.unstored().all(|index| self.outstanding[index] <= 1)
    }
}

#[cfg(test)]
mod tests {
    use super::WriteAction::{Done, Send, TooFewServers, Wait};
    use super::*;
    use crate::ByteRange;
    use crate::testing::segment;

    const SECOND: Duration = Duration::from_secs(1);

    fn write(stripes: usize) -> GroupWrite {
        GroupWrite::new(stripes, Vec::new(), SECOND, Duration::ZERO)
    }

    /// The next action in a cluster of so many `servers`.
    fn next(write: &mut GroupWrite, servers: u16) -> WriteAction {
        let choose = |count, used: &[_]| {
            (0..servers).map(ServerId).filter(|it| !used.contains(it)).take(count).collect()
        };
        write.next_action(choose).unwrap()
    }

    fn on(server: u16) -> Stripe {
        let object = segment(0, ByteRange::at(0, 1), 1).id;
        Stripe { server: ServerId(server), object, slot: 0, checksum: 0 }
    }

    #[test]
    fn a_single_stripe_does_not_wait_for_itself() {
        let mut write = write(1);
        assert_eq!(next(&mut write, 2), Send(vec![(0, ServerId(0))]));
        assert_eq!(next(&mut write, 2), Wait(Some(SECOND)));
        write.hedge(SECOND);
        assert_eq!(next(&mut write, 2), Send(vec![(0, ServerId(1))]));
        write.finished(0, Some(on(1)), SECOND).unwrap();
        assert_eq!(next(&mut write, 2), Done(vec![on(1)]));
    }

    #[test]
    fn a_hedge_that_is_late_too_is_hedged_after_as_long_again() {
        let mut write = write(1);
        next(&mut write, 3);
        write.hedge(SECOND);
        assert_eq!(next(&mut write, 3), Send(vec![(0, ServerId(1))]));
        assert_eq!(next(&mut write, 3), Wait(Some(2 * SECOND)));
        write.hedge(2 * SECOND);
        assert_eq!(next(&mut write, 3), Send(vec![(0, ServerId(2))]));
        write.hedge(4 * SECOND);
        assert_eq!([next(&mut write, 3), next(&mut write, 3)], [Send(vec![]), Wait(None)]);
    }

    #[test]
    fn a_server_that_has_lost_a_race_takes_the_stripe_for_which_none_was_left() {
        let mut write = write(4);
        next(&mut write, 5);
        write.finished(0, Some(on(0)), SECOND).unwrap();
        write.finished(1, Some(on(1)), SECOND).unwrap();
        write.hedge(3 * SECOND);
        assert_eq!(next(&mut write, 5), Send(vec![(2, ServerId(4))]));
        write.finished(2, Some(on(2)), 4 * SECOND).unwrap();
        assert_eq!(next(&mut write, 5), Send(vec![(3, ServerId(4))]));
        // Its copy of the other stripe does not count, or it would have two.
        write.finished(2, Some(on(4)), 4 * SECOND).unwrap();
        write.finished(3, Some(on(4)), 4 * SECOND).unwrap();
        assert_eq!(next(&mut write, 5), Done([0, 1, 2, 4].map(on).into()));
    }

    #[test]
    fn a_failed_stripe_waits_for_the_spare_server_that_a_hedge_has_taken() {
        let mut write = write(2);
        next(&mut write, 3);
        write.hedge(SECOND);
        assert_eq!(next(&mut write, 3), Send(vec![(0, ServerId(2))]));
        write.finished(1, None, SECOND).unwrap();
        assert_eq!(
            [next(&mut write, 3), next(&mut write, 3)],
            [Send(vec![]), Wait(Some(2 * SECOND))]
        );
        write.finished(0, Some(on(0)), SECOND).unwrap();
        assert_eq!(next(&mut write, 3), Send(vec![(1, ServerId(2))]));
    }

    #[test]
    fn late_stripes_are_sent_again_and_the_first_answer_counts() {
        let mut write = write(4);
        next(&mut write, 6);
        write.finished(0, Some(on(0)), SECOND).unwrap();
        assert_eq!(next(&mut write, 6), Wait(None));
        write.finished(1, Some(on(1)), SECOND).unwrap();
        assert_eq!(next(&mut write, 6), Wait(Some(3 * SECOND)));
        write.hedge(3 * SECOND);
        assert_eq!(next(&mut write, 6), Send(vec![(2, ServerId(4)), (3, ServerId(5))]));
        for (stripe, server) in [(2, 4), (2, 2), (3, 3)] {
            write.finished(stripe, Some(on(server)), 4 * SECOND).unwrap();
        }
        assert_eq!(next(&mut write, 6), Done([0, 1, 4, 3].map(on).into()));
    }

    #[test]
    fn without_a_spare_server_a_late_stripe_is_waited_for_and_a_failed_one_ends_the_write() {
        let mut write = write(2);
        next(&mut write, 2);
        write.finished(0, Some(on(0)), SECOND).unwrap();
        write.hedge(3 * SECOND);
        assert_eq!([next(&mut write, 2), next(&mut write, 2)], [Send(vec![]), Wait(None)]);
        write.finished(1, None, SECOND).unwrap();
        assert_eq!(next(&mut write, 2), TooFewServers);
    }

    #[test]
    fn a_server_that_is_chosen_twice_fails_the_write() {
        let error = write(2).next_action(|_, _| vec![ServerId(7); 2]).unwrap_err();
        assert!(error.is_broken_invariant());
    }
}
