//! A *team*: the ranks that save or load together, through the aggregators. It is a file's
//! communicator, or one process alone.
//!
//! Every method is collective, and has the same outcome on all the team's ranks.

use std::cmp::Ordering;
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::drafts::{DraftAccess, MemorySpan, PermitHolder, RunId};
use sheaf::drafts::{Session, SpanBatch, TransferPermit};
use sheaf::{Member, Piece, Rank, RankMemory, SheafError, Status};
use sheaf_core::digest::Digest;

use crate::Result;
use crate::comm::Comm;
use crate::pending::TakenWrites;
use crate::session::session;

/// The most bytes that a rank saves or loads without a [`TransferPermit`]. Permits limit how many
/// large transfers use a node's memory at once. A transfer this small fits in the 4 MB that promise
/// 6 of `docs/guarantees.md` allows the rank itself.
const MOST_WITHOUT_PERMIT: u64 = 1 << 18;

/// Jobs of this process alone that no call is using. Each has a leader and its connections, so all
/// files share them.
static IDLE: Mutex<Vec<Member>> = Mutex::new(Vec::new());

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
    /// The numbers of the revisions that its saves have made, until the caller takes them.
    pub revisions: Vec<u64>,
}

impl Team {
    pub fn new(session: &'static Session, comm: Comm, access: DraftAccess, draft: RunId) -> Self {
        Self {
            session,
            comm,
            access,
            draft,
            member: None,
            is_first_on_node: None,
            revisions: Vec::new(),
        }
    }

    /// Lets other files use the job of a team that is this process alone.
    pub fn return_member(&mut self) {
        IDLE.lock().extend(self.member.take());
    }

    /// Makes a save of no bytes. Like any save, that compacts the draft's layers where there are
    /// too many.
    pub fn compact(&mut self) -> Result<()> {
        self.save(&SpanBatch::default(), &(Arc::new(TakenWrites::default()) as _), 0)
    }

    /// Saves `spans`. Where those of several ranks overlap, each byte is that of one of them.
    pub fn write(
        &mut self,
        mut spans: impl Iterator<Item = MemorySpan>,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        while let Some(batch) = self.next_batch(&mut spans) {
            let _permit = self.permit_for(&batch)?;
            match self.extend(&batch, &memory) {
                Err(overlap) if overlap.status == Status::Invalid && self.comm.size > 1 => {
                    let batch = if self.repeats_a_lower_rank(&batch) {
                        SpanBatch::default()
                    } else {
                        batch
                    };
                    self.write_in_turns(&batch, &memory, 0, 1)?
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Loads as much of `spans` as lies within `size`, and says how many bytes that was.
    pub fn read(
        &mut self,
        spans: impl Iterator<Item = MemorySpan>,
        size: u64,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let draft = self.draft;
        let mut moved = 0;
        let cut = |(Piece { offset, length }, position)| {
            (offset < size).then(|| (Piece { offset, length: length.min(size - offset) }, position))
        };
        let mut spans = spans.map_while(cut).fuse();
        while let Some(batch) = self.next_batch(&mut spans) {
            let _permit = self.permit_for(&batch)?;
            let outcome = self.session.read(self.member()?, draft, &batch, memory.clone());
            self.report_once(outcome)?;
            moved += batch.length;
        }
        Ok(moved)
    }

    /// This rank's next spans, for as long as any rank has some.
    fn next_batch(&self, spans: &mut impl Iterator<Item = MemorySpan>) -> Option<SpanBatch> {
        let batch = SpanBatch::take(spans);
        (self.comm.max(batch.count as u64) > 0).then_some(batch)
    }

    /// If any rank's batch is large, waits until the team has a permit on each of its nodes. The
    /// lowest rank on each node holds the permit, and the other ranks get `None`.
    ///
    /// A team waits for one node at a time, and meanwhile holds permits only on nodes with higher
    /// numbers. So no two teams wait for each other.
    fn permit_for(&mut self, batch: &SpanBatch) -> Result<Option<TransferPermit>> {
        let Self { session, comm, .. } = *self;
        if comm.max(batch.length) <= MOST_WITHOUT_PERMIT {
            return Ok(None);
        }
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
                _ if awaited == 0 => return Ok(permit),
                Ordering::Less => permit = None,
                Ordering::Equal if is_holder => permit = Some(session.take_permit(holder)),
                _ => {}
            }
            // The other nodes try again only once that wait is over.
            comm.barrier();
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
                result => return result.map(|_| self.revisions.push(number)),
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
                self.comm.agree(self.session.join(job, Rank(rank), size))?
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
        leave(self.member.take());
    }
}
