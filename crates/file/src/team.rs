//! A *team*: the ranks that save or load together, through the aggregators. It is a file's
//! communicator, or one process alone.
//!
//! Every method is collective, and has the same outcome on all the team's ranks.

use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use sheaf::drafts::{DraftAccess, MemorySpan, PermitHolder, RunId};
use sheaf::drafts::{Session, SpanBatch, TransferPermit};
use sheaf::{Member, Piece, Rank, RankMemory, SheafError, Status};
use sheaf_core::digest::Digest;

use crate::Result;
use crate::pending::TakenWrites;
use crate::session::session;
use sheaf_core::comm::Comm;

/// The most bytes that a rank saves or loads without a [`TransferPermit`]. Permits limit how many
/// large transfers use a node's memory at once. A transfer this small fits in the 4 MB that promise
/// 6 of `docs/promises.md` allows the rank itself.
const MOST_WITHOUT_PERMIT: u64 = 1 << 18;

/// The most jobs of several ranks in which a process stays between calls. Each keeps connections and
/// its last list of pieces. Any further team joins a job for each call, and leaves it again.
const MOST_KEPT_JOBS: usize = 8;

/// How many teams of several ranks are in a job now.
static KEPT_JOBS: AtomicUsize = AtomicUsize::new(0);

/// Jobs of this process alone that no call is using. Each has a leader and its connections, so all
/// files share them.
static IDLE: Mutex<Vec<Member>> = Mutex::new(Vec::new());

/// What a team may do next, as far as its nodes' memory goes.
enum Room {
    /// A call of any size. The lowest rank on each node holds the permit.
    Ample(Option<TransferPermit>),
    /// A call of [`MOST_WITHOUT_PERMIT`] bytes a rank.
    Scarce,
}

pub struct Team {
    session: &'static Session,
    pub comm: Comm,
    access: DraftAccess,
    draft: RunId,
    /// This rank's membership of the team's job. The job is joined at the first save or load.
    member: Option<Member>,
    /// Whether this is the team's lowest rank on its node, which takes the node's permit. It is
    /// found when a permit is first needed.
    is_first_on_node: Option<bool>,
}

impl Team {
    pub fn new(session: &'static Session, comm: Comm, access: DraftAccess, draft: RunId) -> Self {
        Self { session, comm, access, draft, member: None, is_first_on_node: None }
    }

    /// Call this after each save or load. It bounds the jobs that the process stays in.
    pub fn rest(&mut self) {
        if self.comm.size == 1 {
            IDLE.lock().extend(self.member.take());
        } else if self.comm.any(KEPT_JOBS.load(Relaxed) > MOST_KEPT_JOBS) {
            // All leave or none, since a job that one rank has left fails every call.
            self.leave_job();
        }
    }

    fn leave_job(&mut self) {
        if self.comm.size > 1 && self.member.is_some() {
            KEPT_JOBS.fetch_sub(1, Relaxed);
        }
        leave(self.member.take());
    }

    /// Makes a save of no bytes. Like any save, that compacts the draft's layers where there are
    /// too many.
    pub fn compact(&mut self) -> Result<()> {
        self.save(&SpanBatch::default(), &(Arc::new(TakenWrites::default()) as _), 0)
    }

    /// Saves `spans`. Where those of several ranks overlap, each byte is that of one of them.
    pub fn write(
        &mut self,
        spans: impl Iterator<Item = MemorySpan>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        self.in_batches(spans, |team, batch| match team.extend(batch, &memory) {
            Err(overlap) if overlap.status == Status::Invalid && team.comm.size > 1 => {
                let own =
                    if team.repeats_a_lower_rank(batch) { &SpanBatch::default() } else { batch };
                team.write_in_turns(own, &memory, 0, 1)
            }
            result => result,
        })
    }

    /// Loads as much of `spans` as lies within `size`, and says how many bytes that was.
    pub fn read(
        &mut self,
        spans: impl Iterator<Item = MemorySpan>,
        size: u64,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let mut moved = 0;
        let cut = |(Piece { offset, length }, position)| {
            (offset < size).then(|| (Piece { offset, length: length.min(size - offset) }, position))
        };
        self.in_batches(spans.map_while(cut).fuse(), |team, batch| {
            let Self { session, draft, .. } = *team;
            let outcome = session.read(team.member()?, draft, batch, memory.clone());
            moved += batch.length;
            team.report_once(outcome).map(drop)
        })?;
        Ok(moved)
    }

    /// Has `call` move all ranks' `spans`, in batches for which the nodes have room.
    fn in_batches(
        &mut self,
        mut spans: impl Iterator<Item = MemorySpan>,
        mut call: impl FnMut(&mut Self, &SpanBatch) -> Result<()>,
    ) -> Result<()> {
        while let Some(batch) = self.next_batch(&mut spans) {
            if self.comm.max(batch.length) <= MOST_WITHOUT_PERMIT {
                call(self, &batch)?;
            } else if let Room::Ample(_permit) = self.find_room(true) {
                call(self, &batch)?;
            } else {
                self.in_small_steps(&batch, &mut call)?;
            }
        }
        Ok(())
    }

    /// Moves a `batch` while paused ranks hold the permits of a node, with their buffers. Waiting
    /// for them could hang, and a permit for each paused call would leave memory without a bound.
    fn in_small_steps(
        &mut self,
        batch: &SpanBatch,
        call: &mut impl FnMut(&mut Self, &SpanBatch) -> Result<()>,
    ) -> Result<()> {
        let mut spans = batch.spans();
        let mut remainder = None;
        loop {
            let room = self.find_room(false);
            let mut allowed = if let Room::Scarce = room { MOST_WITHOUT_PERMIT } else { u64::MAX };
            let mut step = std::iter::from_fn(|| {
                let next = (allowed > 0).then(|| remainder.take().or_else(|| spans.next()));
                let (Piece { offset, length }, position) = next??;
                let taken = length.min(allowed);
                allowed -= taken;
                let rest = Piece { offset: offset + taken, length: length - taken };
                remainder = (rest.length > 0).then_some((rest, position + taken));
                Some((Piece { offset, length: taken }, position))
            });
            let Some(step) = self.next_batch(&mut step) else { return Ok(()) };
            call(self, &step)?;
        }
    }

    /// This rank's next spans, for as long as any rank has some.
    fn next_batch(&self, spans: &mut impl Iterator<Item = MemorySpan>) -> Option<SpanBatch> {
        let batch = SpanBatch::take(spans);
        self.comm.any(batch.count > 0).then_some(batch)
    }

    /// Takes a permit on each of the team's nodes. If it `waits`, it gives up only on a node whose
    /// holders are all paused.
    ///
    /// A team waits for one node at a time, and meanwhile holds permits only on nodes with higher
    /// numbers. So no two teams wait for each other.
    fn find_room(&mut self, waits: bool) -> Room {
        let Self { session, comm, .. } = *self;
        let node = session.node();
        let holder = if comm.size == 1 { PermitHolder::Alone } else { PermitHolder::Team };
        let is_first = || !comm.gather(node)[..comm.rank as usize].contains(&node);
        let is_holder = *self.is_first_on_node.get_or_insert_with(is_first);
        let mut permit = None;
        loop {
            if is_holder && permit.as_ref().is_none_or(TransferPermit::has_expired) {
                permit = session.try_take_permit(holder);
            }
            let awaited = comm.max(if is_holder && permit.is_none() { node } else { 0 });
            match node.cmp(&awaited) {
                _ if awaited == 0 => return Room::Ample(permit),
                _ if !waits => return Room::Scarce,
                Ordering::Less => permit = None,
                Ordering::Equal if is_holder => permit = session.take_permit(holder),
                _ => {}
            }
            // The other nodes try again only once that wait is over.
            if comm.any(is_holder && node == awaited && permit.is_none()) {
                return Room::Scarce;
            }
        }
    }

    /// Whether a lower rank writes exactly the same pieces as this one. That is the usual kind of
    /// overlap, and then only the lowest of those ranks needs to write.
    fn repeats_a_lower_rank(&self, batch: &SpanBatch) -> bool {
        let mine = Digest::of_items(batch.spans().map(|(piece, _)| (piece.offset, piece.length)));
        self.comm.gather(mine)[..self.comm.rank as usize].contains(&mine)
    }

    /// Saves the batches of every `stride`th rank from the `first`. A save refuses pieces that
    /// overlap, so in that case those ranks are split into two alternating halves, which save in
    /// turn.
    fn write_in_turns(
        &mut self,
        batch: &SpanBatch,
        memory: &Arc<dyn RankMemory>,
        first: u32,
        stride: u32,
    ) -> Result<()> {
        let mine = if self.comm.rank % stride == first { batch } else { &SpanBatch::default() };
        match self.extend(mine, memory) {
            Err(overlap)
                if overlap.status == Status::Invalid && first + stride < self.comm.size =>
            {
                self.write_in_turns(batch, memory, first, stride * 2)?;
                self.write_in_turns(batch, memory, first + stride, stride * 2)
            }
            result => result,
        }
    }

    /// Saves a batch, making the draft as long as that needs.
    fn extend(&mut self, batch: &SpanBatch, memory: &Arc<dyn RankMemory>) -> Result<()> {
        match self.comm.max(batch.end) {
            0 => Ok(()),
            end => self.save(batch, memory, end),
        }
    }

    /// Saves a batch as the draft's next revision, and retries after a conflict. A conflict means
    /// that another team has made that revision, so some team always makes progress.
    fn save(
        &mut self,
        batch: &SpanBatch,
        memory: &Arc<dyn RankMemory>,
        least_size: u64,
    ) -> Result<()> {
        let Self { session, comm, draft, .. } = *self;
        loop {
            let [number, size] = comm.lead(|| -> Result<_> {
                session.await_turn(draft);
                let newest = session.wait(self.access.newest(draft, false))?.checkpoint;
                Ok([newest.number.0 + 1, newest.size.max(least_size)])
            })?;
            let outcome =
                session.write(self.member()?, (draft, number, size), batch, memory.clone());
            match self.report_once(outcome) {
                Err(conflict) if conflict.status == Status::Conflict => {}
                result => return result.map(drop),
            }
        }
    }

    fn member(&mut self) -> Result<&mut Member> {
        let Comm { rank, size, .. } = self.comm;
        let idle = || (size == 1).then(|| IDLE.lock().pop()).flatten();
        let member = match self.member.take().or_else(idle) {
            Some(member) => member,
            None => {
                let job = self.comm.broadcast(self.session.fresh_job());
                let member = self.comm.agree(self.session.join(job, Rank(rank), size))?;
                KEPT_JOBS.fetch_add(usize::from(size > 1), Relaxed);
                member
            }
        };
        Ok(self.member.insert(member))
    }

    /// All ranks have the same error from a save or a load, so only rank zero keeps the message,
    /// which is then printed once.
    fn report_once<T>(&mut self, outcome: Result<T>) -> Result<T> {
        // A lost job fails every call, so it must not be passed on to another file.
        let is_lost = outcome.as_ref().is_err_and(|error| error.status == Status::PeerLost);
        leave(self.member.take_if(|_| is_lost && self.comm.size == 1));
        let tell =
            |error: SheafError| if self.comm.rank == 0 { error } else { error.status.because("") };
        outcome.map_err(tell)
    }
}

/// Leaves the jobs that this process has by itself, once it has no file open.
pub fn leave_idle_jobs() {
    let idle = std::mem::take(&mut *IDLE.lock());
    idle.into_iter().map(Some).for_each(leave);
}

fn leave(member: Option<Member>) {
    // A second panic would abort the program.
    if !std::thread::panicking()
        && let Some(member) = member
        && let Ok(session) = session()
    {
        session.wait(member.leave());
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        self.leave_job();
    }
}
