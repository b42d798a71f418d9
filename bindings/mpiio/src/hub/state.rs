//! What the hub keeps for the ranks of one open file. It does no I/O and reads no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sheaf_core::open_file::Claims;
use sheaf_file::{FileState, HeldPart};
use tokio::sync::oneshot::{Receiver, Sender, channel};

use super::connection::HubRequest;

/// The bytes of a reply. A *round* is a collective operation through the hub: every rank
/// contributes a value, and all share one reply, which combines the values.
pub type HubReply = Arc<[u8]>;

/// How the values of a round make its result.
#[derive(Debug, Clone, Copy)]
pub enum Combination {
    Max,
    Sum,
    /// All the values, in the order of the ranks.
    Joined,
}

/// One connection of one rank. A rank's later connections have higher numbers.
#[derive(Clone, Copy)]
pub struct Link {
    pub rank: u32,
    pub number: u64,
}

/// A rank's last request for a lock or the shared pointer, which it repeats if its connection breaks.
#[derive(Default)]
struct LastRequest {
    link: u64,
    /// The request's serial number and its result, unless it was for a lock.
    answered: Option<(u64, u64)>,
}

struct Lock {
    rank: u32,
    bytes: Range<u64>,
    is_exclusive: bool,
    /// The rank's reply channel while it waits for the lock. `None` once the lock is granted.
    waiter: Option<Sender<HubReply>>,
}

#[derive(Default)]
pub struct HubState {
    size: usize,
    /// How far the shared file pointer has moved since a seek or a new view last set it.
    moved: u64,
    /// How often the shared file pointer has been set.
    epoch: u64,
    /// The locks that are held or awaited, the oldest first.
    locks: Vec<Lock>,
    last_requests: BTreeMap<u32, LastRequest>,
    round: BTreeMap<u32, (Vec<u8>, Sender<HubReply>)>,
    /// How many rounds have ended.
    ended: u64,
    /// The result of the last of those, for a rank whose connection broke before it arrived.
    last: HubReply,
    /// The number of each rank's newest connection for rounds.
    callers: BTreeMap<u32, u64>,
    /// The ranks for which that has been reset during a call. They may never manage to come back.
    away: BTreeSet<u32>,
    /// Whether a rank has left that took part in rounds. No further round can end.
    is_broken: bool,
    claims: Claims,
    count: u64,
    /// The open whose unpublished writes other ranks recall through this hub.
    pub recalled: Weak<Mutex<FileState>>,
    /// The collective writes that other ranks ask for through this hub.
    pub held: Weak<HeldPart>,
}

impl HubState {
    pub fn new(size: u32) -> Self {
        Self { size: size as usize, ..Self::default() }
    }

    pub fn for_recalls(recalled: Weak<Mutex<FileState>>) -> Self {
        Self { recalled, ..Self::default() }
    }

    pub fn for_held_part(held: Weak<HeldPart>) -> Self {
        Self { held, ..Self::default() }
    }

    pub fn answer_claims(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        sheaf_file::answer_claims(&mut self.claims, message)
    }

    /// Answers a `request` for a lock or the shared pointer. One whose `serial` has come before takes
    /// effect only once. [`HubRequest::Unlock`] is told 1 if the rank still had its lock.
    pub fn answer(&mut self, link: Link, serial: u64, request: HubRequest) -> Receiver<HubReply> {
        let (waiter, reply) = channel();
        let last = self.last_requests.entry(link.rank).or_default();
        // The rank has repeated this on a later connection, and may have gone on since.
        if link.number < last.link {
            return reply;
        }
        let earlier = last.answered.filter(|(answered, _)| *answered == serial);
        let result = match (request, earlier) {
            (HubRequest::LockToRead { start, end } | HubRequest::LockToWrite { start, end }, _) => {
                // The rank has not been told of any lock that it has, or has given that up.
                self.unlock(link.rank);
                self.last_requests
                    .insert(link.rank, LastRequest { link: link.number, answered: None });
                let is_exclusive = matches!(request, HubRequest::LockToWrite { .. });
                return self.lock(link.rank, start..end, is_exclusive);
            }
            (_, Some((_, result))) => result,
            (HubRequest::Advance { epoch, by }, None) => {
                // Nobody moves the pointer under a lock, so any that is left has missed its unlock.
                self.unlock(link.rank);
                self.advance(epoch, by)
            }
            (_, None) => self.unlock(link.rank).into(),
        };
        let answered = Some((serial, result));
        self.last_requests.insert(link.rank, LastRequest { link: link.number, answered });
        waiter.send(result.to_le_bytes().into()).ok();
        reply
    }

    /// Ends the lock that was asked for over `link`, unless its rank has come back since.
    pub fn give_up_lock(&mut self, link: Link) {
        if self.last_requests.get(&link.rank).is_some_and(|last| last.link == link.number) {
            self.unlock(link.rank);
        }
    }

    /// Moves the shared pointer, and says how far it had moved in this `epoch` before.
    pub fn advance(&mut self, epoch: u64, by: u64) -> u64 {
        let before = if epoch == self.epoch { self.moved } else { 0 };
        self.epoch = epoch;
        self.moved = before.saturating_add(by);
        before
    }

    /// For a [`sheaf_file::Counter`]. A request that is repeated may count twice.
    pub fn count(&mut self, by: u64) -> u64 {
        let after = self.count.wrapping_add(by);
        std::mem::replace(&mut self.count, after)
    }

    /// Answers once no older request conflicts, so a writer is never starved by readers.
    fn lock(&mut self, rank: u32, bytes: Range<u64>, is_exclusive: bool) -> Receiver<HubReply> {
        let (waiter, granted) = channel();
        self.locks.push(Lock { rank, bytes, is_exclusive, waiter: Some(waiter) });
        self.grant(self.locks.len() - 1);
        granted
    }

    /// Says whether the rank had a lock, or was waiting for one.
    fn unlock(&mut self, rank: u32) -> bool {
        let before = self.locks.len();
        self.locks.retain(|lock| lock.rank != rank);
        (0..self.locks.len()).for_each(|index| self.grant(index));
        self.locks.len() < before
    }

    fn grant(&mut self, index: usize) {
        let (older, [lock, ..]) = self.locks.split_at_mut(index) else { return };
        let conflicts = |other: &Lock| {
            (lock.is_exclusive || other.is_exclusive)
                && lock.bytes.start < other.bytes.end
                && other.bytes.start < lock.bytes.end
        };
        if lock.waiter.is_some() && !older.iter().any(conflicts) {
            lock.waiter.take().map(|waiter| waiter.send(HubReply::default()));
        }
    }

    /// Answers once every rank has given a value for this `round`, and fails if that can no longer
    /// happen. A rank may give its value again.
    pub fn contribute(
        &mut self,
        rank: u32,
        round: u64,
        value: Vec<u8>,
        how: Combination,
    ) -> Receiver<HubReply> {
        let (waiter, result) = channel();
        if self.ended.checked_sub(1) == Some(round) {
            waiter.send(self.last.clone()).ok();
        } else if round == self.ended && !self.is_broken {
            self.round.insert(rank, (value, waiter));
        }
        if self.round.len() == self.size {
            self.last = how.of(self.round.values().map(|(value, _)| &value[..]));
            self.ended += 1;
            for (_, waiter) in std::mem::take(&mut self.round).into_values() {
                waiter.send(self.last.clone()).ok();
            }
        }
        result
    }

    /// Notes that a rank has given a value over `link`.
    pub fn note_caller(&mut self, link: Link) {
        if self.callers.get(&link.rank).is_none_or(|newest| *newest < link.number) {
            self.callers.insert(link.rank, link.number);
            self.away.remove(&link.rank);
        }
    }

    /// Notes that `link` was reset during a call. The hub may learn that after its rank is back.
    pub fn note_reset(&mut self, link: Link) {
        if self.callers.get(&link.rank) == Some(&link.number) {
            self.away.insert(link.rank);
        }
    }

    pub fn is_a_rank_away(&self) -> bool {
        !self.away.is_empty()
    }

    /// Fails the current round and all later ones, because a rank that has started nonblocking
    /// calls has disconnected.
    pub fn break_rounds(&mut self) {
        self.is_broken = true;
        self.round.clear();
    }
}

impl Combination {
    fn of<'a>(self, values: impl Iterator<Item = &'a [u8]>) -> HubReply {
        let combine = match self {
            Self::Joined => return values.flatten().copied().collect(),
            Self::Max => u64::max,
            Self::Sum => u64::wrapping_add,
        };
        values.map(number).fold(0, combine).to_le_bytes().into()
    }
}

/// The number that a value or a reply consists of.
pub fn number(bytes: &[u8]) -> u64 {
    bytes.try_into().map_or(0, u64::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError::{Closed, Empty};

    use super::*;

    #[test]
    fn a_lock_waits_only_for_older_ones_that_conflict() {
        let mut group = HubState::new(5);
        assert!(group.lock(0, 0..10, false).try_recv().is_ok());
        assert!(group.lock(1, 5..10, false).try_recv().is_ok());
        let mut writer = group.lock(2, 9..20, true);
        let mut later_reader = group.lock(3, 19..30, false);
        assert!(group.lock(4, 30..40, true).try_recv().is_ok());
        group.unlock(0);
        assert_eq!((writer.try_recv(), later_reader.try_recv()), (Err(Empty), Err(Empty)));
        group.unlock(1);
        assert_eq!((writer.try_recv(), later_reader.try_recv()), (Ok([].into()), Err(Empty)));
        group.unlock(2);
        assert!(later_reader.try_recv().is_ok());
    }

    const WRITE: HubRequest = HubRequest::LockToWrite { start: 0, end: 1 };

    fn ask(group: &mut HubState, link: Link, serial: u64, request: HubRequest) -> Option<u64> {
        group.answer(link, serial, request).try_recv().ok().map(|reply| number(&reply))
    }

    #[test]
    fn a_request_that_is_repeated_on_a_new_connection_takes_effect_once() {
        let mut group = HubState::new(2);
        let [first, second, third] = [1, 2, 3].map(|number| Link { rank: 1, number });
        let advance = HubRequest::Advance { epoch: 0, by: 5 };
        assert_eq!(ask(&mut group, first, 0, advance), Some(0));
        assert_eq!(ask(&mut group, second, 0, advance), Some(0));
        assert_eq!(ask(&mut group, second, 1, advance), Some(5));
        assert_eq!(ask(&mut group, first, 0, advance), None);
        assert_eq!(group.advance(0, 0), 10);

        assert!(ask(&mut group, second, 2, WRITE).is_some());
        assert!(ask(&mut group, third, 2, WRITE).is_some());
        let mut rival = group.answer(Link { rank: 0, number: 4 }, 0, WRITE);
        group.give_up_lock(second);
        assert_eq!(rival.try_recv(), Err(Empty));
        assert_eq!(ask(&mut group, third, 3, HubRequest::Unlock), Some(1));
        assert_eq!(ask(&mut group, Link { rank: 1, number: 5 }, 3, HubRequest::Unlock), Some(1));
        assert!(rival.try_recv().is_ok());
    }

    #[test]
    fn a_rank_that_comes_back_too_late_learns_that_its_lock_has_gone() {
        let mut group = HubState::new(2);
        let [first, second] = [1, 2].map(|number| Link { rank: 1, number });
        assert!(ask(&mut group, first, 0, WRITE).is_some());
        group.give_up_lock(first);
        assert_eq!(ask(&mut group, second, 1, HubRequest::Unlock), Some(0));
    }

    #[test]
    fn a_lock_whose_unlock_was_lost_ends_when_its_rank_moves_the_pointer() {
        let mut group = HubState::new(2);
        let [first, second] = [1, 2].map(|number| Link { rank: 1, number });
        assert!(ask(&mut group, first, 0, WRITE).is_some());
        let mut rival = group.answer(Link { rank: 0, number: 3 }, 0, WRITE);
        assert_eq!(ask(&mut group, second, 2, HubRequest::Advance { epoch: 0, by: 5 }), Some(0));
        group.give_up_lock(first);
        assert!(rival.try_recv().is_ok());
    }

    #[test]
    fn a_rank_is_away_only_until_it_has_connected_again() {
        let mut group = HubState::new(2);
        let [first, second, third] = [1, 2, 3].map(|number| Link { rank: 1, number });
        group.note_caller(first);
        group.note_reset(first);
        assert!(group.is_a_rank_away());
        group.note_caller(second);
        assert!(!group.is_a_rank_away());
        group.note_caller(third);
        group.note_reset(second);
        assert!(!group.is_a_rank_away());
    }

    #[test]
    fn a_rank_that_leaves_fails_the_round_and_all_later_ones() {
        let mut group = HubState::new(2);
        let mut second = group.contribute(1, 0, vec![2], Combination::Joined);
        assert_eq!(
            group.contribute(0, 0, vec![1], Combination::Joined).try_recv(),
            Ok([1, 2].into())
        );
        assert_eq!(second.try_recv(), Ok([1, 2].into()));
        let mut stranded = group.contribute(0, 1, vec![1], Combination::Joined);
        group.break_rounds();
        assert_eq!(stranded.try_recv(), Err(Closed));
        assert_eq!(group.contribute(0, 1, vec![], Combination::Joined).try_recv(), Err(Closed));
    }

    #[test]
    fn a_value_that_is_given_again_counts_once_and_gets_the_same_result() {
        let mut group = HubState::new(2);
        let mut join =
            |rank, round, byte| group.contribute(rank, round, vec![byte], Combination::Joined);
        drop(join(1, 0, 2));
        let mut repeated = join(1, 0, 2);
        assert_eq!(repeated.try_recv(), Err(Empty));
        drop(join(0, 0, 1));
        assert_eq!(repeated.try_recv(), Ok([1, 2].into()));
        let mut next = join(1, 1, 4);
        assert_eq!(join(0, 0, 1).try_recv(), Ok([1, 2].into()));
        assert_eq!(next.try_recv(), Err(Empty));
        drop(join(0, 1, 3));
        assert_eq!(next.try_recv(), Ok([3, 4].into()));
    }
}
