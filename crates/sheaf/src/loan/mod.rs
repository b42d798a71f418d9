//! The application's buffer, on loan for the length of one call.
//!
//! Only the rank's own process ever touches the buffer, and only under a lock that the call takes
//! before it returns. So no pause, here or anywhere else, can make a copy land late.

mod painting;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use sheaf_core::message::job::{
    CopyResult, CopyShared, Deliver, Direction, NotMoved, PingRanks, Pull, RankPlaces, RankRanges,
    RollCall, SharedName, Stale,
};
use sheaf_core::message::post::Pass;
use sheaf_core::table::Table;
use sheaf_core::tree::Attendance;
use sheaf_core::{AttemptId, ByteRange};
use sheaf_net::{Answer, Budget, Host, Incoming, Router, Service, SharedMemory, Step};

use crate::RankMemory;

/// Tiny, unsorted pieces each miss the processor's cache, so each is prefetched this many pieces
/// before it is copied.
const AHEAD: usize = 16;

/// What may be done to the buffer: a save reads it, and a load writes to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoanAccess {
    Read,
    Write,
}

struct Loan {
    attempt: AttemptId,
    table: Arc<Table>,
    memory: Arc<dyn RankMemory>,
    access: LoanAccess,
}

/// Answers the node leader's requests for this rank's bytes.
pub struct Lender {
    host: Host,
    /// Held for reading during each copy, so that a rank with many cores can make several at once.
    loan: RwLock<Option<Loan>>,
    budget: Budget,
    /// The leader's slots that this rank has mapped so far.
    slots: Mutex<Vec<SharedMemory>>,
    /// The latest pass of which the rank has taken bytes, and its call.
    newest_pass: Mutex<Option<(AttemptId, Pass)>>,
    pub attendance: Mutex<Attendance>,
}

/// Ends a loan when it is dropped.
pub struct LoanGuard<'a>(&'a Lender);

impl Drop for LoanGuard<'_> {
    fn drop(&mut self) {
        *self.0.loan.write() = None;
    }
}

impl Lender {
    /// A lender that has at most `room` bytes on their way at a time.
    pub fn new(host: &Host, room: usize) -> Arc<Self> {
        sheaf_net::retain_buffers(room);
        Arc::new(Self {
            host: host.clone(),
            loan: RwLock::default(),
            budget: Budget::new(room),
            slots: Mutex::default(),
            newest_pass: Mutex::default(),
            attendance: Mutex::default(),
        })
    }

    /// Answers the requests for this rank's bytes, and whatever `other` does.
    pub fn service(self: &Arc<Self>, other: &Service) -> Service {
        Router::new(self.clone())
            .on(Self::pull)
            .on(Self::deliver)
            .on(Self::paint)
            .on(Self::clear)
            .on(Self::copy_shared)
            .on(Self::ping)
            .on(Self::answer_roll_call)
            .including(other)
            .admitting(self.budget.clone())
            .build()
    }

    pub fn lend(
        &self,
        attempt: AttemptId,
        table: Arc<Table>,
        memory: Arc<dyn RankMemory>,
        access: LoanAccess,
    ) -> LoanGuard<'_> {
        *self.loan.write() = Some(Loan { attempt, table, memory, access });
        LoanGuard(self)
    }

    async fn pull(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<Pull>,
    ) -> Answer<Result<(), NotMoved>> {
        match self.pack(&request).await {
            Ok(bytes) => Answer::with_bulk(Ok(()), bytes),
            Err(refusal) => Err(refusal).into(),
        }
    }

    async fn pack(&self, request: &Pull) -> Result<Bytes, NotMoved> {
        let mut bytes = self.budget.buffer(request.length()?).await?;
        self.host.step(Step::RankCopying).await;
        self.copy(
            request.attempt,
            request.ranks.iter().map(range_and_length),
            LoanAccess::Read,
            |memory, position, range| {
                memory.read(position, &mut bytes[range]);
            },
        )?;
        Ok(bytes.freeze())
    }

    async fn deliver(
        self: Arc<Self>,
        Incoming { request, bulk, .. }: Incoming<Deliver>,
    ) -> Result<(), NotMoved> {
        if request.0.length()? != bulk.len() {
            return Err(Stale.into());
        }
        self.host.step(Step::RankCopying).await;
        self.copy(
            request.0.attempt,
            request.0.ranks.iter().map(range_and_length),
            LoanAccess::Write,
            |memory, position, range| memory.write(position, &bulk[range]),
        )?;
        Ok(())
    }

    async fn copy_shared(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<CopyShared>,
    ) -> Result<CopyResult, Stale> {
        let CopyShared { attempt, direction, memory, rank_places } = request;
        let RankPlaces { ranges, places } = rank_places;
        if places.bytes() != u64::from(ranges.bytes) || places.hull().end > memory.length.into() {
            return Err(Stale);
        }
        let Some(mut window) = self.map(memory) else { return Ok(CopyResult::Unavailable) };
        self.host.step(Step::RankCopying).await;
        let access =
            if direction == Direction::ToWindow { LoanAccess::Read } else { LoanAccess::Write };
        let (mut places, mut place) = (places.iter(), ByteRange::default());
        self.copy(attempt, [range_and_length(&ranges)], access, |memory, position, packed| {
            // A piece may span several places, and a place several pieces.
            let mut rest = ByteRange::at(position, packed.len() as u64);
            while !rest.is_empty() {
                if place.is_empty() {
                    place = places.next().expect("the places have as many bytes as the ranges");
                }
                let now = ByteRange::at(place.start, place.len().min(rest.len()));
                #[allow(unsafe_code)]
                // SAFETY: the leader has lent these places to this rank until it answers.
                unsafe {
                    match access {
                        LoanAccess::Read => {
                            memory.read(rest.start, window.bytes_mut(now.indices()))
                        }
                        LoanAccess::Write => memory.write(rest.start, window.bytes(now.indices())),
                    }
                }
                (place.start, rest.start) = (now.end, rest.start + now.len());
            }
        })?;
        Ok(CopyResult::Copied)
    }

    /// The rank's pieces, if it is in the call of `attempt`.
    pub fn table(&self, attempt: AttemptId) -> Result<Arc<Table>, Stale> {
        let loan = self.loan.read();
        loan.as_ref()
            .filter(|loan| loan.attempt == attempt)
            .map(|loan| loan.table.clone())
            .ok_or(Stale)
    }

    /// Fills `packed` with all that the rank holds of `range`, in a save.
    pub fn take(
        &self,
        attempt: AttemptId,
        range: ByteRange,
        packed: &mut [u8],
    ) -> Result<(), Stale> {
        let wanted = [(range, packed.len())];
        self.copy(attempt, wanted, LoanAccess::Read, |memory, position, range| {
            memory.read(position, &mut packed[range]);
        })
    }

    /// The reverse of [`Self::take`], in a load.
    pub fn give(&self, attempt: AttemptId, range: ByteRange, packed: &[u8]) -> Result<(), Stale> {
        self.copy(attempt, [(range, packed.len())], LoanAccess::Write, |memory, position, range| {
            memory.write_past_cache(position, &packed[range]);
        })
    }

    /// One of the leader's slots.
    pub fn map(&self, name: SharedName) -> Option<SharedMemory> {
        let mut slots = self.slots.lock();
        let known = slots.iter().find(|slot| slot.name() == name).cloned();
        known.or_else(|| self.host.map_shared(name).inspect(|slot| slots.push(slot.clone())))
    }

    async fn ping(self: Arc<Self>, _: Incoming<PingRanks>) -> Result<(), Stale> {
        Ok(())
    }

    async fn answer_roll_call(self: Arc<Self>, asked: Incoming<RollCall>) -> Result<(), Stale> {
        self.attendance.lock().answer(asked.request)
    }

    /// Gives `copy` each position in memory, and the range of the message that goes with it.
    fn copy(
        &self,
        attempt: AttemptId,
        wanted: impl IntoIterator<Item = (ByteRange, usize)>,
        access: LoanAccess,
        mut copy: impl FnMut(&dyn RankMemory, u64, Range<usize>),
    ) -> Result<(), Stale> {
        let loan = self.loan.read();
        let is_for = |loan: &&Loan| loan.attempt == attempt && loan.access == access;
        let Loan { table, memory, .. } = loan.as_ref().filter(is_for).ok_or(Stale)?;
        let mut next = 0;
        for (range, bytes) in wanted {
            let end = next + bytes;
            let mut ahead = table.within(range).skip(AHEAD);
            for placed in table.within(range) {
                ahead.next().inspect(|soon| memory.anticipate(soon.position));
                let length = placed.range.len() as usize;
                if length > end - next {
                    return Err(Stale);
                }
                copy(&**memory, placed.position, next..next + length);
                next += length;
            }
            if next != end {
                return Err(Stale);
            }
        }
        Ok(())
    }
}

fn range_and_length(ranges: &RankRanges) -> (ByteRange, usize) {
    (ranges.range, ranges.bytes as usize)
}

/// Completes a read in which pieces overlap, by copying each such byte to its other places.
pub fn copy_overlaps(table: &Table, memory: &dyn RankMemory) {
    const STEP: usize = 16 << 10;
    let mut scratch = [0; STEP];
    for (from, to, length) in table.overlap_copies() {
        for done in (0..length).step_by(STEP) {
            let scratch = &mut scratch[..(length - done).min(STEP as u64) as usize];
            memory.read(from + done, scratch);
            memory.write(to + done, scratch);
        }
    }
}

#[cfg(test)]
mod tests;
