//! The application's buffer, on loan for the length of one call.
//!
//! Only the rank's own process ever touches the buffer, and only under a lock that the call takes
//! before it returns. So no pause, here or anywhere else, can make a copy land late.

mod batches;
#[cfg(test)]
mod failures;
mod painting;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use sheaf_core::message::job::{PingRanks, RollCall, SharedName, Stale};
use sheaf_core::message::share::{
    CopyResult, CopyShared, CopySheet, Direction, GivePacket, NotMoved, RankPlaces, RankRanges,
    TakePacket,
};
use sheaf_core::scatter::TakenPasses;
use sheaf_core::table::Table;
use sheaf_core::tree::Attendance;
use sheaf_core::{AttemptId, ByteRange};
use sheaf_net::{Answer, Budget, Host, Incoming, Router, Service, SharedMemory, Step};

use self::batches::in_batches;
use crate::memory::{RankMemory, Source};

/// Pieces that are shorter than this on average are gathered from a sheet first, so many bytes at a time. A second
/// copy within the core's cache costs less than pairing each with its place in memory.
const LEAST_DIRECT: u64 = 64;
const GATHERED: usize = 16 << 10;

struct Loan {
    attempt: AttemptId,
    table: Arc<Table>,
    source: Arc<dyn Source>,
    /// What may be done to the buffer: a save only takes from it, and a load only gives to it.
    direction: Direction,
}

/// Answers the node leader's requests for this rank's bytes.
pub struct Lender {
    host: Host,
    /// Held for reading during each copy, so that a rank with many cores can make several at once.
    loan: RwLock<Option<Loan>>,
    budget: Budget,
    /// The leader's memory that this rank has mapped so far.
    slabs: Mutex<Vec<SharedMemory>>,
    /// The latest pass of which the rank has taken bytes, and its call.
    passes: Mutex<Option<(AttemptId, TakenPasses)>>,
    pub attendance: Mutex<Attendance>,
}

/// Ends a loan when it is dropped, once every copy that has begun has ended.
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
            slabs: Mutex::default(),
            passes: Mutex::default(),
            attendance: Mutex::default(),
        })
    }

    /// Answers the requests for this rank's bytes, and whatever `other` does.
    pub fn service(self: &Arc<Self>, other: &Service) -> Service {
        Router::new(self.clone())
            .on(Self::on_take_packet)
            .on(Self::on_give_packet)
            .on(Self::paint)
            .on(Self::clear)
            .on(Self::on_copy_shared)
            .on(Self::on_copy_sheet)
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
        source: Arc<dyn Source>,
        direction: Direction,
    ) -> LoanGuard<'_> {
        *self.loan.write() = Some(Loan { attempt, table, source, direction });
        LoanGuard(self)
    }

    /// Fills `places` with all that the rank holds of `range`, in a save.
    pub fn take<'a>(
        &self,
        attempt: AttemptId,
        range: ByteRange,
        places: impl IntoIterator<Item = &'a mut [u8]>,
    ) -> Result<(), NotMoved> {
        self.with_loan(attempt, Direction::Take, |Loan { table, source, .. }| {
            in_batches(table, [range], places, |batch| source.take(batch))
        })
    }

    /// The reverse of [`Self::take`], in a load.
    pub fn give<'a>(
        &self,
        attempt: AttemptId,
        ranges: impl IntoIterator<Item = ByteRange>,
        places: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<(), NotMoved> {
        self.with_loan(attempt, Direction::Give, |Loan { table, source, .. }| {
            in_batches(table, ranges, places, |batch| source.give(batch))
        })
    }

    fn with_loan(
        &self,
        attempt: AttemptId,
        direction: Direction,
        copy: impl FnOnce(&Loan) -> Result<(), NotMoved>,
    ) -> Result<(), NotMoved> {
        let loan = self.loan.read();
        let is_for = |loan: &&Loan| loan.attempt == attempt && loan.direction == direction;
        copy(loan.as_ref().filter(is_for).ok_or(Stale)?)
    }

    async fn on_take_packet(
        self: Arc<Self>,
        asked: Incoming<TakePacket>,
    ) -> Answer<Result<(), NotMoved>> {
        match self.pack(asked.request).await {
            Ok(bytes) => Answer::with_bulk(Ok(()), bytes),
            Err(refusal) => Err(refusal).into(),
        }
    }

    async fn pack(&self, TakePacket { attempt, ranges }: TakePacket) -> Result<Bytes, NotMoved> {
        let mut packet = self.budget.buffer(ranges.bytes as usize).await?;
        self.host.step(Step::RankCopying).await;
        self.take(attempt, ranges.range, [&mut packet[..]])?;
        Ok(packet.freeze())
    }

    async fn on_give_packet(self: Arc<Self>, asked: Incoming<GivePacket>) -> Result<(), NotMoved> {
        let GivePacket(TakePacket { attempt, ranges }) = asked.request;
        if ranges.bytes as usize != asked.bulk.len() {
            return Err(Stale.into());
        }
        self.host.step(Step::RankCopying).await;
        self.give(attempt, [ranges.range], [&asked.bulk[..]])
    }

    async fn on_copy_shared(
        self: Arc<Self>,
        asked: Incoming<CopyShared>,
    ) -> Result<CopyResult, NotMoved> {
        let CopyShared { attempt, direction, slot, rank_places } = asked.request;
        let RankPlaces { ranges, places } = rank_places;
        let Some(mut slab) = self.map(slot.memory) else { return Ok(CopyResult::Unavailable) };
        self.host.step(Step::RankCopying).await;
        let start = slot.start as usize;
        #[allow(unsafe_code)]
        // SAFETY: the leader has lent these places to this rank until it answers.
        unsafe {
            match direction {
                Direction::Take => {
                    self.take(attempt, ranges.range, slab.places_mut(start, &places))
                }
                Direction::Give => self.give(attempt, [ranges.range], slab.places(start, &places)),
            }?
        }
        Ok(CopyResult::Copied)
    }

    async fn on_copy_sheet(
        self: Arc<Self>,
        asked: Incoming<CopySheet>,
    ) -> Result<CopyResult, NotMoved> {
        let CopySheet { attempt, slot, ranges: RankRanges { range, bytes, .. } } = asked.request;
        let Some(slab) = self.map(slot.memory) else { return Ok(CopyResult::Unavailable) };
        self.host.step(Step::RankCopying).await;
        let table = self.table(attempt)?;
        let (extents, packed) = (table.extents(), table.extents().packed(range));
        if packed.len() != u64::from(bytes) {
            return Err(Stale.into());
        }
        #[allow(unsafe_code)]
        // SAFETY: the leader has lent this slot to its ranks, for reading, until they answer.
        let sheet = unsafe { slab.bytes(slot.indices()) };
        if packed.len() >= LEAST_DIRECT * extents.count_within(range) as u64 {
            let place = |piece: ByteRange| &sheet[piece.relative_to(range.start).indices()];
            self.give(attempt, [range], extents.within(range).map(place))?;
            return Ok(CopyResult::Copied);
        }
        let mut gathered = [0; GATHERED];
        for start in (packed.start..packed.end).step_by(GATHERED) {
            let gathered = &mut gathered[..GATHERED.min((packed.end - start) as usize)];
            let part = extents.unpack(ByteRange::at(start, gathered.len() as u64));
            extents.gather(part, sheet, range.start, gathered);
            self.give(attempt, [part], [&*gathered])?;
        }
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

    /// One of the leader's slabs.
    pub fn map(&self, name: SharedName) -> Option<SharedMemory> {
        let mut slabs = self.slabs.lock();
        let known = slabs.iter().find(|slab| slab.name() == name).cloned();
        known.or_else(|| self.host.map_shared(name).inspect(|slab| slabs.push(slab.clone())))
    }

    async fn ping(self: Arc<Self>, _: Incoming<PingRanks>) -> Result<(), Stale> {
        Ok(())
    }

    async fn answer_roll_call(self: Arc<Self>, asked: Incoming<RollCall>) -> Result<(), Stale> {
        self.attendance.lock().answer(asked.request)
    }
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
