//! The application's buffer, on loan for the length of one call.
//!
//! Only the rank's own process ever touches the buffer, and only under a lock that the call takes
//! before it returns. So no pause, here or anywhere else, can make a copy land late.

use std::sync::Arc;

use parking_lot::Mutex;
use sheaf_core::AttemptId;
use sheaf_core::message::job::{Deliver, PingRanks, Pull, Share, Stale};
use sheaf_core::table::Table;
use sheaf_net::{Answer, Budget, Host, Incoming, Router, Service, Step};

use crate::Memory;

/// Tiny, unsorted pieces each miss the processor's cache, so each is fetched this many pieces
/// early.
const AHEAD: usize = 16;

/// What may be done to the buffer: a save reads it, and a load writes to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
}

struct Loan {
    attempt: AttemptId,
    table: Arc<Table>,
    memory: Arc<dyn Memory>,
    access: Access,
}

/// Answers the node leader's requests for this rank's bytes.
pub struct Lender {
    host: Host,
    loan: Mutex<Option<Loan>>,
    budget: Budget,
}

/// Ends a loan when it is dropped.
pub struct LoanGuard<'a>(&'a Lender);

impl Drop for LoanGuard<'_> {
    fn drop(&mut self) {
        *self.0.loan.lock() = None;
    }
}

impl Lender {
    /// A lender that has at most `room` bytes on their way at a time.
    pub fn new(host: &Host, room: usize) -> Arc<Self> {
        sheaf_net::retain_buffers(room);
        Arc::new(Self { host: host.clone(), loan: Mutex::default(), budget: Budget::new(room) })
    }

    pub fn service(self: &Arc<Self>) -> Service {
        Router::new(self.clone())
            .on(Self::pull)
            .on(Self::deliver)
            .on(Self::ping)
            .admitting(self.budget.clone())
            .build()
    }

    pub fn lend(
        &self,
        attempt: AttemptId,
        table: Arc<Table>,
        memory: Arc<dyn Memory>,
        access: Access,
    ) -> LoanGuard<'_> {
        *self.loan.lock() = Some(Loan { attempt, table, memory, access });
        LoanGuard(self)
    }

    async fn pull(
        self: Arc<Self>,
        Incoming { request, .. }: Incoming<Pull>,
    ) -> Answer<Result<(), Stale>> {
        let Ok(length) = request.length() else { return Err(Stale).into() };
        let mut bytes = self.budget.buffer(length).await;
        self.host.step(Step::RankCopying).await;
        let copied = self.copy(&request, Access::Read, |memory, position, range| {
            memory.read(position, &mut bytes[range]);
        });
        match copied {
            Ok(()) => Answer::with_bulk(Ok(()), bytes.freeze()),
            Err(stale) => Err(stale).into(),
        }
    }

    async fn deliver(
        self: Arc<Self>,
        Incoming { request, bulk, .. }: Incoming<Deliver>,
    ) -> Result<(), Stale> {
        if request.0.length()? != bulk.len() {
            return Err(Stale);
        }
        self.host.step(Step::RankCopying).await;
        self.copy(&request.0, Access::Write, |memory, position, range| {
            memory.write(position, &bulk[range])
        })
    }

    async fn ping(self: Arc<Self>, _: Incoming<PingRanks>) -> Result<(), Stale> {
        Ok(())
    }

    /// Gives `copy` each position in memory, and the range of the message that goes with it.
    fn copy(
        &self,
        request: &Pull,
        access: Access,
        mut copy: impl FnMut(&dyn Memory, u64, std::ops::Range<usize>),
    ) -> Result<(), Stale> {
        let loan = self.loan.lock();
        let is_for = |loan: &&Loan| loan.attempt == request.attempt && loan.access == access;
        let Loan { table, memory, .. } = loan.as_ref().filter(is_for).ok_or(Stale)?;
        let mut next = 0;
        for Share { range, bytes, .. } in &request.shares {
            let end = next + *bytes as usize;
            let mut ahead = table.within(*range).skip(AHEAD);
            for placed in table.within(*range) {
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

/// Completes a read in which the rank asked for some bytes more than once.
pub fn echo(table: &Table, memory: &dyn Memory) {
    const STEP: usize = 16 << 10;
    let mut scratch = [0; STEP];
    for (from, to, length) in table.echoes() {
        for done in (0..length).step_by(STEP) {
            let scratch = &mut scratch[..(length - done).min(STEP as u64) as usize];
            memory.read(from + done, scratch);
            memory.write(to + done, scratch);
        }
    }
}
