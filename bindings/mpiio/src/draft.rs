//! An open file on servers or in a folder's segments.
//!
//! A rank sees four things on top of each other. From the top:
//!
//! | | what | who else sees it |
//! | --- | --- | --- |
//! | [`buffer`] | its latest small writes | nobody |
//! | its own segments | what it has stored, behind the caller | nobody |
//! | [`overlay`] | small writes that a barrier has copied to every rank | the ranks of the open |
//! | the draft | a revision in the catalog | the whole job |
//!
//! The last three are in [`stored`]. *Publishing* moves bytes down until others see them: to the
//! overlay if they are few, and otherwise to the draft. Small collective writes are not published
//! when they are made, and [`order`] makes sure that the later of two writes still wins.

mod buffer;
mod exchanged;
mod history;
mod order;
mod overlay;
mod pending;
mod read_ahead;
mod stored;
mod team;

use std::sync::Arc;

use sheaf::RankMemory;
use sheaf::drafts::{ByteRange, Draft, FIRST_REVISION, FileName, MAX_DEPTH, OpenFlags, RunId};
use sheaf::drafts::{Session, decode, encode};

use self::buffer::WriteBuffer;
use self::order::WriteOrder;
use self::read_ahead::ReadAhead;
use self::stored::{PublishGoal, StoredBytes};
pub use self::team::leave_idle_jobs;
use crate::contents::{AccessRuns, check_no_local_namesake};
use crate::error::{Class, Error, Result};
use crate::file::Mode;
use crate::mpi::Comm;
use crate::session;
use crate::view::ViewAccess;

/// A collective call in which some rank moves this much is a save or a load, by the aggregators.
const BULK: u64 = 16 << 20;
/// Any call with more runs than this also goes through the aggregators, unless the runs have
/// [`SHORT_RUN`] bytes or more on average.
const MANY_RUNS: u64 = 1 << 14;
const SHORT_RUN: u64 = 256;
/// A collective read also goes through the aggregators if the gaps between some rank's runs add up
/// to this much, since reading directly might fetch the gaps too.
const WASTED_BYTES: u64 = 4 << 20;

pub struct DraftContents {
    name: FileName,
    mode: Mode,
    /// The open's hold on the draft, with which it commits. Only rank zero has it.
    owned: Option<Draft>,
    stored: StoredBytes,
    buffer: WriteBuffer,
    order: WriteOrder,
    ahead: ReadAhead,
    /// Whether this process has made or changed the file.
    has_changed: bool,
    /// Whether the first handle has been closed. Other handles may still exist, and calls on them
    /// fail.
    has_ended: bool,
}

/// Whether `runs` are too many and too short for a rank to store or fetch by itself.
fn is_fine_grained(runs: &dyn AccessRuns) -> bool {
    let most = MANY_RUNS.max(runs.length() / SHORT_RUN);
    runs.length() > most && runs.spans().nth(most as usize).is_some()
}

/// From the first byte of `runs` to the last.
fn hull_of(runs: &dyn AccessRuns) -> ByteRange {
    let ranges = runs.spans().map(|(piece, _)| ByteRange::at(piece.offset, piece.length));
    ranges.reduce(ByteRange::cover).unwrap_or_default()
}

impl DraftContents {
    pub fn open(comm: Comm, name: &FileName, mode: Mode) -> Result<Self> {
        comm.lead(|| check_no_local_namesake(name, mode))?;
        let (session, mut owned) = (comm.agree(session())?, None);
        let ticket = comm.lead_with_bytes(|| {
            let Mode { create, exclusive, truncate, writes, .. } = mode;
            let (store, job) = (session.store(), Some(Session::job_draft(mode.job, name, writes)));
            let begun = store.draft_in(job, name, OpenFlags { create, exclusive, truncate });
            let (draft, ticket) = session.wait(begun).map_err(|error| match error.into() {
                Error { class: Class::FILE_IN_USE, .. } => Class::FILE_EXISTS.quietly(),
                error => error,
            })?;
            owned = Some(draft);
            Ok(encode(&ticket))
        })?;
        let stored =
            StoredBytes::new(session, comm, decode(&ticket).expect("rank zero encoded it"));
        let (revision, buffer) = (stored.revision(), WriteBuffer::new(stored.id()));
        let has_changed = revision.checkpoint.number == FIRST_REVISION && !revision.is_committed;
        let (name, (order, ahead)) = (name.clone(), Default::default());
        let has_ended = false;
        let mut opened =
            Self { name, mode, owned, stored, buffer, order, ahead, has_changed, has_ended };
        if mode.truncate && opened.stored.size()? > 0 {
            opened.resize(comm, 0, false)?;
        }
        Ok(opened)
    }

    /// Whether the ranks of `comm` are few enough for each to add a layer of its own.
    fn may_interleave(comm: Comm) -> bool {
        comm.size as usize <= MAX_DEPTH
    }

    fn unless_ended(&self) -> Result<()> {
        Class::IO.unless(!self.has_ended, "the first handle on the file has been closed")
    }

    /// Buffers or stores a write, which only this rank need see for now.
    fn write_alone(&mut self, runs: &dyn AccessRuns, memory: Arc<dyn RankMemory>) -> Result<()> {
        if is_fine_grained(runs) && !self.stored.is_late() {
            self.buffer.flush(&mut self.stored)?;
            self.stored.add_alone(false)?;
            return self.stored.save(Comm::ALONE, runs, memory);
        }
        self.buffer.write(&mut self.stored, runs, &*memory)
    }

    fn write_independent(
        &mut self,
        runs: &dyn AccessRuns,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        if !self.stored.has_one_rank() && self.order.note_independent(hull_of(runs)) {
            self.buffer.flush(&mut self.stored)?;
            self.stored.become_late();
        }
        self.write_alone(runs, memory)
    }

    fn write_collective(
        &mut self,
        comm: Comm,
        runs: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        let is_large = runs.length() >= BULK || is_fine_grained(runs);
        // One sum tells both whether any rank's part is large and whether all parts fit the
        // overlay. A large part counts as `BULK << 20`, which small parts cannot add up to.
        let total = comm.sum(if is_large { BULK << 20 } else { overlay::cost_of(runs) });
        let fits_overlay = total <= overlay::MOST_AT_ONCE;
        if total >= BULK << 20 && exchanged::is_suitable(comm, runs) {
            self.publish_all(comm, PublishGoal::Visible)?;
            comm.agree(self.exchange(comm, runs, &*memory, true))?;
            return self.publish_all(comm, PublishGoal::Visible);
        }
        if total >= BULK << 20 || !(fits_overlay || Self::may_interleave(comm)) {
            self.publish_all(comm, PublishGoal::Stored)?;
            return self.stored.save(comm, runs, memory);
        }
        let may_wait = !fits_overlay || self.order.has_deferred() || self.stored.has_overflowed();
        // A write is deferred only if the ranks publish together at a barrier. Otherwise they would
        // publish in any order, and a read after the barrier could see an older write on top.
        if !(may_wait && Self::may_interleave(comm) && self.mode.has_collective_barriers) {
            self.publish_all(comm, PublishGoal::Visible)?;
            comm.agree(self.write_alone(runs, memory))?;
            return self.publish_all(comm, PublishGoal::Visible);
        }
        let hulls = comm.gather(WriteOrder::claim(hull_of(runs)));
        let must_follow = self.stored.is_late() || self.order.is_overwritten(comm.rank, &hulls);
        if comm.max(must_follow.into()) > 0 {
            self.publish_all(comm, PublishGoal::Visible)?;
        }
        self.order.note_deferred(comm.rank, &hulls);
        self.stored.keep_history();
        comm.agree(self.write_alone(runs, memory))
    }

    /// Publishes what all the ranks of the open have written.
    fn publish_all(&mut self, comm: Comm, goal: PublishGoal) -> Result<()> {
        let order = std::mem::take(&mut self.order);
        // Buffered writes are newer than the rank's own segments, but the overlay lies below those
        // segments. So if the rank has any, its buffer must be appended to them instead.
        let flushed = match self.stored.has_segments() {
            true => self.buffer.flush(&mut self.stored),
            false => Ok(()),
        };
        let mut status = self.stored.status(comm, flushed, !self.buffer.is_empty())?;
        if status.has_buffered {
            let total = comm.sum(self.buffer.pending().cost());
            if total <= overlay::MOST_AT_ONCE {
                self.stored.exchange(comm, &self.buffer.take(), &mut status);
            } else if Self::may_interleave(comm) {
                comm.agree(self.buffer.flush(&mut self.stored))?;
                status.has_segments = true;
            } else {
                self.stored.add_all(comm, status, &order, PublishGoal::Stored)?;
                let pending = Arc::new(self.buffer.take());
                self.stored.save(comm, &*pending, pending.clone())?;
                return self.publish_all(comm, goal);
            }
        }
        self.stored.add_all(comm, status, &order, goal)
    }

    /// Publishes for any `comm`. Unless that has all the ranks of the open, each does so by itself.
    fn publish_to(&mut self, comm: Comm, goal: PublishGoal) -> Result<()> {
        if self.has_ended {
            return Ok(());
        }
        if self.stored.is_whole(comm) {
            return self.publish_all(comm, goal);
        }
        let mut alone = || {
            self.buffer.flush(&mut self.stored)?;
            if goal != PublishGoal::Visible || self.stored.has_segments() {
                self.stored.add_alone(goal == PublishGoal::Synced)?;
            }
            self.order.note_published(self.stored.revision().checkpoint.number.0);
            if self.order.has_deferred() {
                self.stored.become_late();
            }
            Ok(())
        };
        let published = comm.agree(alone());
        self.stored.mark_stale();
        published
    }

    /// Whether a read is better made by the aggregators.
    fn needs_load(&mut self, comm: Comm, runs: &dyn AccessRuns) -> Result<bool> {
        let is_scattered = || hull_of(runs).len() >= runs.length() + WASTED_BYTES;
        let is_shared_work = || match Self::may_interleave(comm) {
            true => runs.length() >= BULK || is_scattered(),
            false => runs.length() > read_ahead::BLOCK || is_scattered(),
        };
        let is_direct = self.stored.can_read_directly()?;
        Ok(!is_direct || is_fine_grained(runs) || (comm.size > 1 && is_shared_work()))
    }

    fn read_stored(
        &mut self,
        comm: Comm,
        runs: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let ready = self.stored.prepare_read(runs).and_then(|()| self.needs_load(comm, runs));
        if comm.max(comm.agree(ready)?.into()) == 0 {
            return comm.agree(self.stored.read_directly(runs, &*memory));
        }
        if exchanged::is_suitable(comm, runs) && self.can_all_read_directly(comm, runs)? {
            return comm.agree(self.exchange(comm, runs, &*memory, false)).map(|()| runs.length);
        }
        let whole = runs.spans().next().filter(|(piece, _)| piece.length == runs.length());
        match whole.filter(|_| comm.size == 1 && !self.mode.writes) {
            Some(span) => self.ahead.read(&mut self.stored, span, memory),
            None => self.stored.load(comm, runs, memory),
        }
    }

    /// Ends the open. If any rank has changed the file, rank zero calls `end`, which must leave the
    /// draft, with or without committing it.
    fn end(&mut self, comm: Comm, end: impl FnOnce(&mut Draft) -> Result<()>) -> Result<()> {
        let (session, has_changed) = (self.stored.session, comm.max(self.has_changed.into()) > 0);
        self.has_ended = true;
        session.release_memory();
        let Some(mut draft) = self.owned.take() else { return comm.agree(Ok(())) };
        let ended = if has_changed { end(&mut draft) } else { Ok(()) };
        // Leave at once. Otherwise the job's next open might find this draft still in use and
        // outdated.
        if self.mode.writes && !has_changed {
            session.wait(draft.leave(false));
        }
        let is_member = !self.mode.writes;
        session.after_close(async move {
            if is_member { draft.discard().await } else { draft.clear_up().await }
        });
        comm.agree(ended)
    }
}

impl DraftContents {
    pub fn id(&self) -> RunId {
        self.stored.id()
    }

    pub fn size(&mut self) -> Result<u64> {
        Ok(self.stored.size()?.max(self.buffer.pending().end()).max(self.order.least_size()))
    }

    pub fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        self.unless_ended()?;
        self.has_changed = true;
        self.publish_to(comm, PublishGoal::Visible)?;
        self.stored.resize(comm, size, only_grows)
    }

    pub fn write(
        &mut self,
        comm: Comm,
        runs: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        self.unless_ended()?;
        self.has_changed |= runs.length() > 0;
        if comm.size == 1 {
            return self.write_independent(runs, memory);
        }
        if self.stored.is_whole(comm) {
            return self.write_collective(comm, runs, memory);
        }
        self.publish_to(comm, PublishGoal::Visible)?;
        comm.agree(self.write_independent(runs, memory))?;
        self.publish_to(comm, PublishGoal::Visible)
    }

    pub fn read(
        &mut self,
        comm: Comm,
        runs: &ViewAccess,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        self.unless_ended()?;
        if comm.size > 1 && self.mode.writes {
            self.publish_to(comm, PublishGoal::Visible)?;
        }
        let stored = self.read_stored(comm, runs, memory.clone())?;
        let above = [self.stored.overlay(), self.buffer.pending()];
        let size = self.stored.known_size().max(above[1].end()).max(self.order.least_size());
        Ok(pending::read_over(above, size, runs, stored, &*memory))
    }

    pub fn publish(&mut self, comm: Comm) -> Result<()> {
        if self.mode.writes { self.publish_to(comm, PublishGoal::Visible) } else { Ok(()) }
    }

    pub fn sync(&mut self, comm: Comm) -> Result<()> {
        if self.mode.writes {
            return self.publish_to(comm, PublishGoal::Synced);
        }
        self.ahead = ReadAhead::default();
        self.stored.follow(comm, &self.name, self.mode.job)
    }

    pub fn sync_for_close(&mut self, comm: Comm) -> Result<()> {
        if self.mode.writes { self.publish_to(comm, PublishGoal::Stored) } else { Ok(()) }
    }

    pub fn commit(&mut self, comm: Comm, declared: u64) -> Result<()> {
        let session = self.stored.session;
        self.end(comm, |draft| Ok(session.wait(draft.commit_and_leave(declared))?))
    }

    pub fn abandon(&mut self, comm: Comm) {
        let (session, spoils) = (self.stored.session, !self.mode.delete_on_close);
        let leave = |draft: &mut Draft| {
            session.wait(draft.leave(spoils));
            Ok(())
        };
        self.end(comm, leave).ok();
    }

    pub fn release(&mut self, comm: Comm) {
        self.stored.release(comm);
    }

    pub fn capacity(&mut self, wanted: Option<u64>) -> u64 {
        self.buffer.capacity = wanted.unwrap_or(self.buffer.capacity);
        self.buffer.capacity
    }

    pub fn shrink(&mut self) -> Result<()> {
        self.ahead = ReadAhead::default();
        self.buffer.flush(&mut self.stored)
    }
}

pub fn delete(name: &FileName) -> Result<()> {
    let session = session()?;
    Ok(session.wait(session.store().remove(name))?)
}
