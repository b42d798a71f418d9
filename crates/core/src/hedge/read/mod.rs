//! Reading one group: each wanted stripe from its server, or rebuilt from the other stripes.
//!
//! A stripe is rebuilt if its server is suspect, fails or is late. A rebuild reads as few *sources*
//! as it can, and turns to a spare one when a source fails or is late.
//!
//! # Invariants
//!
//! 1. The read never waits for nothing: each unfinished stripe has a request outstanding.
//! 2. It never waits only for late fetches while another stripe could be fetched in their place.
//! 3. A timer runs whenever a fetch can be judged late: it is alone, or half of its kind are done.
//!    Without this a single stripe on a hung disk would wait for itself to arrive.
//! 4. Nothing is fetched for a rebuild until memory has been reserved for it.
//! 5. Every request is answered at most once, and a fetch has exactly the bytes that were asked for.
//!
//! A suspect server is asked for a wanted stripe only once rebuilding it has failed, or needs
//! another suspect. No fetch is held back to see whether a suspect answers.
//!
//! A read is corrupt only if more servers than there is parity *say* that they lack their stripes.
//! Silence makes it unavailable. If more than half of the fetches are stuck, none counts as late,
//! and they end when their servers are found to be down.

mod error;
mod fetches;
mod lateness;
#[cfg(test)]
mod tests;

use std::time::Duration;

use bytes::Bytes;

pub use self::error::StoreError;
pub use self::fetches::FetchId;
use self::fetches::{FetchState, Fetches};
use self::lateness::Lateness;
use crate::codec::checksum;
use crate::image::Group;
use crate::{ByteRange, SheafError, invariant};

/// What the caller of [`GroupRead::next_action`] must do.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum ReadAction {
    /// Read a range of the stripe with this index, and report [`ReadEvent::Fetched`]. The fetch
    /// must have a deadline.
    Fetch(FetchId, usize, ByteRange),
    /// Report [`ReadEvent::TimerFired`] after this long.
    StartTimer(TimerId, Duration),
    /// Reserve the memory that rebuilding needs, and report [`ReadEvent::MemoryReserved`].
    ReserveMemory,
    /// Compute bytes from parity, and report [`ReadEvent::Rebuilt`].
    Rebuild {
        /// The index of the stripe to rebuild.
        stripe: usize,
        /// How many bytes to rebuild.
        length: u64,
        /// The same range of as many other stripes as the group is wide, with their indexes.
        sources: Vec<(usize, Bytes)>,
    },
    /// Wait for an event.
    Wait,
    /// The read is over. These are the wanted ranges, in order.
    Done(Vec<Bytes>),
}

/// The result of a [`ReadAction`].
#[derive(Debug, Clone)]
pub enum ReadEvent {
    /// A fetch has ended.
    Fetched(FetchId, Result<Bytes, StoreError>),
    /// A timer has run out.
    TimerFired(TimerId),
    /// There is memory for rebuilding.
    MemoryReserved,
    /// The stripe with this index has been computed.
    Rebuilt(usize, Bytes),
}

/// Which fetches a timer judges.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum TimerId {
    /// Those of the wanted stripes.
    Wanted,
    /// Those of the sources for rebuilding the stripe with this index.
    Sources(usize),
}

/// One read of one group.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct GroupRead<'a> {
    group: &'a Group,
    /// How long a fetch may take if it has no others to be compared with.
    lone_limit: Duration,
    wanted: Vec<Wanted>,
    fetches: Fetches,
    lateness: Lateness,
    memory: Reservation,
}

/// A range of one stripe that the caller wants.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Wanted {
    stripe: usize,
    range: ByteRange,
    /// The fetch from the stripe's own server. If it succeeds at any stage, the stripe is done.
    direct: FetchId,
    stage: Stage,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Stage {
    New,
    Fetching,
    AwaitingMemory,
    Gathering(Sources),
    Computing,
    /// Rebuilding has failed for these reasons, so only the stripe's own server can help.
    LastResort(Vec<StoreError>),
    Done(Bytes),
}

/// The other stripes from which one is being rebuilt.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Sources {
    asked: Vec<FetchId>,
    /// The stripes that have not been asked for. The last is the best.
    spares: Vec<usize>,
    lateness: Lateness,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Reservation {
    NotAsked,
    Asked,
    Granted,
}

impl<'a> GroupRead<'a> {
    /// A read of one range in each of some stripes, data or parity, that are given by their indexes.
    pub fn new(
        group: &'a Group,
        wanted: &[(usize, ByteRange)],
        lone_limit: Duration,
        now: Duration,
    ) -> Self {
        let mut fetches = Fetches::with_capacity(wanted.len());
        let wanted = wanted.iter().map(|&(stripe, range)| {
            let direct = fetches.find_or_add(group, stripe, range);
            Wanted { stripe, range, direct, stage: Stage::New }
        });
        let (wanted, lateness) = (wanted.collect(), Lateness::since(now));
        Self { group, lone_limit, wanted, fetches, lateness, memory: Reservation::NotAsked }
    }

    /// What to do next. After each event, call this until it says to wait. `is_suspect` says
    /// whether the server of the stripe with some index is to be avoided.
    ///
    /// # Errors
    ///
    /// If a wanted stripe can be neither read nor rebuilt, or an invariant does not hold.
    pub fn next_action(
        &mut self,
        now: Duration,
        is_suspect: impl Fn(usize) -> bool,
    ) -> Result<ReadAction, SheafError> {
        for index in 0..self.wanted.len() {
            if let Some(action) = self.advance(index, now, &is_suspect)? {
                return Ok(action);
            }
        }
        let (done, all) = (self.done().count(), self.wanted.len());
        if done == all {
            return Ok(ReadAction::Done(self.done().cloned().collect()));
        }
        if self.wanted.iter().any(|wanted| wanted.stage == Stage::Fetching)
            && let Some(limit) = self.lateness.start_timer(done, all, self.lone_limit, now)
        {
            return Ok(ReadAction::StartTimer(TimerId::Wanted, limit));
        }
        self.wanted.iter().try_for_each(|wanted| self.check_waiting(wanted, done))?;
        Ok(ReadAction::Wait)
    }

    /// Takes the result of an action.
    ///
    /// # Errors
    ///
    /// If an invariant does not hold.
    pub fn handle(&mut self, event: ReadEvent) -> Result<(), SheafError> {
        match event {
            ReadEvent::Fetched(id, result) => self.fetches.finish(id, result)?,
            ReadEvent::TimerFired(TimerId::Wanted) => self.lateness.expire(),
            ReadEvent::TimerFired(TimerId::Sources(stripe)) => {
                if let Some(Wanted { stage: Stage::Gathering(sources), .. }) = self.find(stripe) {
                    sources.lateness.expire();
                }
            }
            ReadEvent::MemoryReserved => self.memory = Reservation::Granted,
            ReadEvent::Rebuilt(stripe, bytes) => self.accept_rebuilt(stripe, bytes),
        }
        Ok(())
    }

    /// The stripes that have arrived or have been rebuilt. Both count towards the half that makes
    /// the rest late. Otherwise a dead server would hide a hung one.
    fn done(&self) -> impl Iterator<Item = &Bytes> {
        self.wanted.iter().filter_map(|wanted| match &wanted.stage {
            Stage::Done(bytes) => Some(bytes),
            _ => None,
        })
    }

    fn find(&mut self, stripe: usize) -> Option<&mut Wanted> {
        self.wanted.iter_mut().find(|wanted| wanted.stripe == stripe)
    }

    /// Takes one wanted stripe through its stages, until it needs an action or has to wait.
    fn advance(
        &mut self,
        index: usize,
        now: Duration,
        is_suspect: &impl Fn(usize) -> bool,
    ) -> Result<Option<ReadAction>, SheafError> {
        loop {
            let Wanted { stripe, direct, ref stage, .. } = self.wanted[index];
            self.wanted[index].stage = match (stage, self.fetches.state(direct)) {
                (Stage::Done(_), _) => return Ok(None),
                (_, FetchState::Arrived(bytes)) => Stage::Done(bytes.clone()),
                (Stage::New, _) if is_suspect(stripe) => {
                    if !self.can_avoid(is_suspect)
                        && let Some(fetch) = self.fetches.send(direct)
                    {
                        return Ok(Some(fetch));
                    }
                    Stage::AwaitingMemory
                }
                (Stage::New, _) => Stage::Fetching,
                (Stage::Fetching, FetchState::Failed(_)) => Stage::AwaitingMemory,
                (Stage::Fetching, _) if self.lateness.is_late() => Stage::AwaitingMemory,
                (Stage::LastResort(errors), FetchState::Failed(error)) => {
                    return Err(error::unreadable(self.group, stripe, errors, error));
                }
                (Stage::Fetching | Stage::LastResort(_), _) => {
                    return Ok(self.fetches.send(direct));
                }
                (Stage::AwaitingMemory, _) if self.memory == Reservation::Granted => {
                    Stage::Gathering(Sources::for_stripe(self.group, stripe, now, is_suspect))
                }
                (Stage::AwaitingMemory, _) => {
                    let before = std::mem::replace(&mut self.memory, Reservation::Asked);
                    return Ok(
                        (before == Reservation::NotAsked).then_some(ReadAction::ReserveMemory)
                    );
                }
                (Stage::Gathering(_), _) => match self.gather(index, now, is_suspect)? {
                    None if matches!(self.wanted[index].stage, Stage::LastResort(_)) => continue,
                    action => return Ok(action),
                },
                (Stage::Computing, _) => return Ok(None),
            };
        }
    }

    /// Whether a rebuild can do without the suspects. If not, the stripe's own server, which may
    /// well be able to read, is asked without waiting for memory.
    fn can_avoid(&self, is_suspect: &impl Fn(usize) -> bool) -> bool {
        let suspects = (0..self.group.stripes.len()).filter(|stripe| is_suspect(*stripe));
        suspects.count() <= self.group.parity()
    }

    /// The next step of a rebuild.
    fn gather(
        &mut self,
        index: usize,
        now: Duration,
        is_suspect: &impl Fn(usize) -> bool,
    ) -> Result<Option<ReadAction>, SheafError> {
        let (fetches, width) = (&mut self.fetches, self.group.width());
        let Wanted { stripe, range, direct, ref mut stage } = self.wanted[index];
        let Stage::Gathering(Sources { asked, spares, lateness }) = stage else { return Ok(None) };
        invariant!(self.memory == Reservation::Granted, "a rebuild has memory for its sources");
        while fetches.arrived(asked).count() < width
            && (lateness.is_late() || asked.len() - fetches.errors(asked).count() < width)
            && let Some(&spare) = spares.last()
        {
            // A suspect is late from the start. Otherwise every group would wait for it, and a
            // hopeless read would wait for one silent server after another.
            if is_suspect(spare) {
                lateness.expire();
                if let Some(fetch) = fetches.send(direct) {
                    return Ok(Some(fetch));
                }
            }
            spares.pop();
            // What a restart has left unsealed can be checked, and so read, only a whole stripe at a time.
            let is_whole = range.len() == self.group.stored_length(stripe);
            let whole = ByteRange::at(0, self.group.stripe_length.into());
            let source =
                fetches.find_or_add(self.group, spare, if is_whole { whole } else { range });
            asked.push(source);
            if let Some(action) = fetches.send(source) {
                return Ok(Some(action));
            }
        }
        let arrived = fetches.arrived(asked).count();
        if arrived >= width {
            let sources = fetches.arrived(asked).take(width).map(|it| it.cut_to(range)).collect();
            *stage = Stage::Computing;
            return Ok(Some(ReadAction::Rebuild { stripe, length: range.len(), sources }));
        }
        if spares.is_empty() {
            // Even a hopeless rebuild waits for all its sources, to tell corrupt from unavailable.
            if arrived + fetches.errors(asked).count() == asked.len() {
                *stage = Stage::LastResort(fetches.errors(asked).cloned().collect());
            }
            return Ok(None);
        }
        let limit = lateness.start_timer(arrived, width, self.lone_limit, now);
        Ok(limit.map(|limit| ReadAction::StartTimer(TimerId::Sources(stripe), limit)))
    }

    /// Only a whole stripe has a checksum to compare with. The sources were checked by their servers.
    fn accept_rebuilt(&mut self, stripe: usize, bytes: Bytes) {
        let is_wrong = bytes.len() as u64 == self.group.stored_length(stripe)
            && checksum(&bytes) != self.group.stripes[stripe].checksum;
        if let Some(Wanted { stage: stage @ Stage::Computing, .. }) = self.find(stripe) {
            *stage = match is_wrong {
                true => Stage::LastResort(vec![StoreError::WrongParity]),
                false => Stage::Done(bytes),
            };
        }
    }

    /// Checks invariants 1 to 3 for one wanted stripe, when `done` of them are done.
    fn check_waiting(&self, wanted: &Wanted, done: usize) -> Result<(), SheafError> {
        let is_sent = |id: &FetchId| *self.fetches.state(*id) == FetchState::Sent;
        let (is_outstanding, could_hedge) = match &wanted.stage {
            Stage::New => (false, None),
            Stage::Fetching => {
                (is_sent(&wanted.direct), Some((self.lateness, done, self.wanted.len())))
            }
            Stage::AwaitingMemory => (self.memory == Reservation::Asked, None),
            Stage::Gathering(Sources { asked, spares, lateness }) => {
                let progress = (*lateness, self.fetches.arrived(asked).count(), self.group.width());
                (asked.iter().any(is_sent), (!spares.is_empty()).then_some(progress))
            }
            Stage::LastResort(_) => (is_sent(&wanted.direct), None),
            Stage::Computing | Stage::Done(_) => (true, None),
        };
        invariant!(is_outstanding, "a read waits only for what it has asked for");
        if let Some((lateness, done, all)) = could_hedge {
            invariant!(!lateness.is_late(), "a late fetch is hedged if it can be");
            let is_uncomparable = all > 1 && 2 * done < all;
            invariant!(
                lateness.has_timer() || is_uncomparable,
                "a fetch that can be late is timed"
            );
        }
        Ok(())
    }
}

impl Sources {
    /// Data stripes are preferred to parity, and any stripe to one on a suspect server.
    fn for_stripe(
        group: &Group,
        stripe: usize,
        now: Duration,
        is_suspect: &impl Fn(usize) -> bool,
    ) -> Self {
        let mut spares: Vec<_> = (0..group.stripes.len()).filter(|it| *it != stripe).collect();
        spares.sort_by_cached_key(|spare| is_suspect(*spare));
        spares.reverse();
        Self { asked: Vec::new(), spares, lateness: Lateness::since(now) }
    }
}
