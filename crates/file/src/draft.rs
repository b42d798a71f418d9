//! One open of a file: which route each call takes, when ranks publish, and how the open commits.
//!
//! [`sheaf_core::open_file`] has the layers that a rank sees. The top one is its [`WriteBuffer`],
//! and the others are in [`StoredBytes`]. Publishing moves bytes to the overlay if they are few,
//! and otherwise to the draft. A collective write is published before it returns, which for most means
//! only that it is [held](crate::held).

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sheaf::drafts::{ByteRange, Copiers, Departure, JobDraft, Session, Vouching, decode, encode};
use sheaf::drafts::{Draft, DraftTicket, FIRST_REVISION, FileName, MAX_DEPTH, OpenFlags, RunId};
use sheaf::{Piece, RankMemory, SheafError, Status};
use sheaf_core::draft::{Closed, Stage, Writers};
use sheaf_core::open_file::Edit;
use sheaf_core::provisional::{Edits, Verdict};

use crate::access::{Access, AccessRuns};
use crate::buffer::WriteBuffer;
use crate::exchange::{self, Exchange, ExchangeFile, ExchangeKind};
use crate::going_back::{self, GoneBack};
use crate::held::ConnectHolders;
use crate::last_read::{self, Source};
use crate::memory::{DestinationBytes, SourceBytes};
use crate::pending::{self, Pending, TakenWrites};
use crate::read_ahead::{self, ReadAhead};
use crate::session::session;
use crate::stored::{PublishGoal, StoredBytes};
use crate::{Result, deleting, endings, looks, overlay};
use sheaf_core::comm::Comm;

/// A collective call in which some rank moves this much is a save or a load, by the aggregators,
/// unless the ranks do better by themselves.
const BULK: u64 = 16 << 20;
/// Any call with more runs than this also goes through the aggregators, unless the runs have
/// [`SHORT_RUN`] bytes or more on average.
const MANY_RUNS: u64 = 1 << 14;
const SHORT_RUN: u64 = 256;
/// A collective read also goes through the aggregators if the gaps between some rank's runs add up
/// to this much, since reading directly might fetch the gaps too.
const WASTED_BYTES: u64 = 4 << 20;
/// In a folder, ranks make even those reads by themselves if they fetch no more than this for each byte.
const MOST_FETCHED_FOR_EACH_BYTE: u64 = 3;

/// How a file is opened.
#[derive(Debug, Clone, Copy)]
pub struct OpenOptions {
    /// Whether the file may be changed. Otherwise the open is a snapshot.
    pub writes: bool,
    /// Whether the program means to write at the file's end.
    pub appends: bool,
    /// What is to happen if the file exists, or does not.
    pub flags: OpenFlags,
    /// A random name that the processes of this job have agreed on.
    pub job: u64,
    /// Whether all those processes take part.
    pub is_whole_job: bool,
    /// Whether each close stands by itself, so that none leaves the file in doubt.
    pub is_update: bool,
    /// Whether HDF5 or PnetCDF opens it.
    pub is_by_library: bool,
    /// How the ranks reach each other once they hold collective writes.
    pub connect_holders: ConnectHolders,
}

pub struct OpenDraft {
    pub name: FileName,
    pub options: OpenOptions,
    /// The open's hold on the draft, with which it commits. Only rank zero has it.
    owned: Option<Draft>,
    /// What stands in for that hold on another rank, once that has had a handle of its own.
    vouching: Option<Vouching>,
    stored: StoredBytes,
    pub buffer: WriteBuffer,
    /// How often all the ranks have published together.
    pub round: u64,
    /// How long other ranks have said in this round that the file is.
    heard_size: u64,
    /// Other ranks' unpublished bytes, for the next read.
    borrowed: Pending,
    ahead: ReadAhead,
    /// The checkpoint in `SHEAF_FROM` that the open has begun from, if it has.
    source: Option<Source>,
    /// Set if the draft lacks what the job last saved or found.
    gone_back: Option<GoneBack>,
    /// Calls through handles that have outlasted the open fail.
    has_ended: bool,
    pub is_aborted: bool,
}

/// Whether `runs` are too many and too short for a rank to store or fetch by itself.
fn is_fine_grained(runs: &dyn AccessRuns) -> bool {
    let most = MANY_RUNS.max(runs.length() / SHORT_RUN);
    runs.length() > most && runs.spans().nth(most as usize).is_some()
}

impl OpenDraft {
    /// A draft that is joined keeps its bytes: the caller must truncate it.
    pub fn open(comm: Comm, name: &FileName, options: OpenOptions) -> Result<Self> {
        let session = comm.agree(session())?;
        // Otherwise this open could join the draft of one that has failed, and commit its half.
        comm.agree(session.finish_departures(name))?;
        let read = options.writes.then(|| last_read::of_any(comm, name)).flatten();
        let mut owned = None;
        let ticket = comm.lead_with_bytes(|| {
            let job = deleting::draft_of(options.job, name, options.writes);
            let flags = looks::check_path(session, name, job.id, options)?;
            let store = session.store();
            let (draft, ticket) =
                session.wait(store.draft_after_reading(read, Some(job), name, flags))?;
            // Not before, or another open of the job could find the path taken, and begin with the old bytes.
            if flags.by_path {
                looks::follow_open(session, name);
            }
            owned = Some(draft);
            Ok(encode(&ticket))
        })?;
        let ticket: DraftTicket = decode(&ticket).expect("rank zero encoded it");
        let source = ticket.begun_from;
        let stored = StoredBytes::new(session, comm, name, ticket);
        let mut open = Self { source, ..Self::new(name.clone(), options, owned, stored) };
        open.check_same_store(comm).inspect_err(|_| open.end(comm, false))?;
        open.gone_back = GoneBack::find(comm, session, name, open.stored.revision(), options.flags);
        Ok(open)
    }

    /// Collective. Fails unless every rank's store has the draft that rank zero has begun.
    fn check_same_store(&mut self, comm: Comm) -> Result<()> {
        /// The nodes of the rank zeros whose store this process is known to share.
        static CHECKED: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
        // A node's number also depends on its store, so one look by each is enough.
        let nodes = comm.gather(self.stored.session.node());
        let is_first_on_node = !nodes[..comm.rank as usize].contains(&nodes[comm.rank as usize]);
        let must_look = comm.rank > 0 && is_first_on_node && !CHECKED.lock().contains(&nodes[0]);
        let explain = |error: SheafError| match error.status {
            Status::PeerLost => Status::Invalid.because(format!(
                "rank {} does not find {}, which rank 0 has just opened. All ranks need the same \
                 SHEAF_CLUSTER, or a SHEAF_STORE that all their nodes share",
                comm.rank, self.name
            )),
            _ => error,
        };
        comm.agree(if must_look {
            self.stored.newest().map(drop).map_err(explain)
        } else {
            Ok(())
        })?;
        CHECKED.lock().insert(nodes[0]);
        Ok(())
    }

    fn new(
        name: FileName,
        options: OpenOptions,
        owned: Option<Draft>,
        stored: StoredBytes,
    ) -> Self {
        Self {
            name,
            options,
            owned,
            vouching: None,
            buffer: WriteBuffer::new(stored.id()),
            stored,
            round: 0,
            heard_size: 0,
            borrowed: Pending::default(),
            ahead: ReadAhead::default(),
            source: None,
            gone_back: None,
            has_ended: false,
            is_aborted: false,
        }
    }

    /// Whether the ranks of `comm` are few enough for each to add a layer of its own.
    fn may_interleave(comm: Comm) -> bool {
        comm.size as usize <= MAX_DEPTH
    }

    /// Collective. Each rank of an exchange stores its own windows, which may interleave.
    fn suits_exchange(comm: Comm, runs: &dyn Access) -> bool {
        Self::may_interleave(comm) && exchange::is_suitable(comm, runs)
    }

    fn unless_ended(&self) -> Result<()> {
        let why = || {
            format!(
                "{} could not be kept open when another handle on it was opened or closed",
                self.name
            )
        };
        if self.has_ended { Err(Status::Unavailable.because(why())) } else { Ok(()) }
    }

    /// Buffers or stores a write, which only this rank need see for now.
    fn write_alone(&mut self, runs: &dyn AccessRuns, memory: Arc<dyn RankMemory>) -> Result<()> {
        if is_fine_grained(runs) {
            self.buffer.flush(&mut self.stored)?;
            self.stored.add_alone(false)?;
            return self.stored.save(Comm::ALONE, runs, memory);
        }
        self.buffer.write(&mut self.stored, runs, &*memory)
    }

    fn write_collective(
        &mut self,
        comm: Comm,
        runs: &dyn Access,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        let is_fine_grained = is_fine_grained(runs);
        let is_large = runs.length() >= BULK || is_fine_grained;
        // One sum tells both whether any rank's part is large and whether all parts fit the
        // overlay. A large part counts as `BULK << 20`, which small parts cannot add up to.
        let total = comm.sum(if is_large { BULK << 20 } else { overlay::cost_of(runs) });
        let fits_overlay = total <= overlay::MOST_AT_ONCE;
        // An exchange stores its windows as independent writes, which are never compressed.
        let must_compress = || comm.any(self.stored.session.always_compresses());
        if total >= BULK << 20 && Self::suits_exchange(comm, runs) && !must_compress() {
            self.publish_all(comm, PublishGoal::Visible)?;
            comm.agree(Exchange::run(comm, self, runs, &*memory, ExchangeKind::Write))?;
            return self.publish_all(comm, PublishGoal::Visible);
        }
        let needs_save = match total >= BULK << 20 {
            true => comm.any(is_fine_grained || !self.may_hold_bulk(comm)),
            false => !(fits_overlay || Self::may_interleave(comm)),
        };
        if !needs_save {
            self.publish_all(comm, PublishGoal::Visible)?;
            if self.try_to_hold(comm, total, runs, &*memory)? {
                return Ok(());
            }
        }
        if needs_save || total >= BULK << 20 {
            self.publish_all(comm, PublishGoal::Stored)?;
            return self.stored.save(comm, runs, memory);
        }
        comm.agree(self.write_alone(runs, memory))?;
        // Left with its rank, this write could be published after a later one, and undo that.
        self.publish_all(comm, PublishGoal::Visible)
    }

    /// Whether ranks store large parts better than the aggregators, which have only their leader's core. On
    /// servers a rank's stripes are too short. And a layer for each rank must fit over those of the last save.
    fn may_hold_bulk(&self, comm: Comm) -> bool {
        let session = self.stored.session;
        let is_shallow = comm.size as usize <= MAX_DEPTH / 2;
        session.folder().is_some() && is_shallow && !session.always_compresses()
    }

    /// Collective, for ranks that have just published. Holds a write that would `cost` so much in the overlay,
    /// unless it had better be copied there, or cannot be held. Says whether it has.
    fn try_to_hold(
        &mut self,
        comm: Comm,
        cost: u64,
        runs: &dyn Access,
        memory: &dyn RankMemory,
    ) -> Result<bool> {
        // Until then, a program that reads back its small writes needs no revision for that.
        let is_much = cost > 0 && self.stored.overlay().footprint() + cost > overlay::MOST_AT_ONCE;
        if !(is_much && Self::may_interleave(comm)) {
            return Ok(false);
        }
        let hull = runs.hull_of_all(comm);
        let is_blocked = comm.any(self.stored.is_overlay_in_the_way(hull, runs));
        // The overlay joins the ranks' runs. Stored apart, the tiniest would cost every reader more than their bytes.
        let has_tiniest_runs = || 2 * comm.sum(runs.length()) <= cost;
        if (cost <= overlay::MOST_AT_ONCE && (is_blocked || has_tiniest_runs()))
            || !self.stored.can_hold(comm, self.options.connect_holders)
        {
            return Ok(false);
        }
        if is_blocked {
            self.stored.store_overlay(comm)?;
        }
        comm.agree(self.stored.hold(hull, self.buffer.capacity, runs, memory))?;
        // What it has overwritten takes room until then, and beside so many bytes a revision costs little.
        if cost >= BULK << 20 && hull.start < self.stored.revision().checkpoint.size {
            self.stored.store_overlay(comm)?;
        }
        Ok(true)
    }

    /// Publishes what all the ranks of the open have written.
    fn publish_all(&mut self, comm: Comm, goal: PublishGoal) -> Result<()> {
        self.round += 1;
        self.heard_size = 0;
        // Buffered writes are newer than the rank's own segments, but the overlay lies below those
        // segments. So if the rank has any, its buffer must be appended to them instead.
        let flushed = match self.stored.has_segments() {
            true => self.buffer.flush(&mut self.stored),
            false => Ok(()),
        };
        let mut status = self.stored.status(comm, flushed, !self.buffer.is_empty())?;
        if status.has_buffered {
            let total = comm.sum(self.buffer.pending().cost());
            if total <= overlay::MOST_AT_ONCE && self.stored.has_room_in_overlay(comm, total) {
                self.stored.exchange(comm, &self.buffer.take(), &mut status);
            } else if Self::may_interleave(comm) {
                comm.agree(self.buffer.flush(&mut self.stored))?;
                status.has_segments = true;
            } else {
                self.stored.add_all(comm, status, PublishGoal::Stored)?;
                let taken = Arc::new(TakenWrites(self.buffer.take()));
                self.stored.save(comm, &taken.0, taken.clone())?;
                return self.publish_all(comm, goal);
            }
        }
        self.stored.add_all(comm, status, goal)
    }

    /// Publishes for all the ranks of the open, or for this one alone.
    fn publish_to(&mut self, comm: Comm, goal: PublishGoal) -> Result<()> {
        if self.has_ended {
            return Ok(());
        }
        if self.stored.is_whole(comm) {
            return self.publish_all(comm, goal);
        }
        let published = self.publish_alone(goal);
        self.stored.mark_stale();
        published
    }

    fn publish_alone(&mut self, goal: PublishGoal) -> Result<()> {
        self.buffer.flush(&mut self.stored)?;
        if goal != PublishGoal::Visible || self.stored.has_segments() {
            self.stored.add_alone(goal == PublishGoal::Synced)?;
        }
        Ok(())
    }

    /// Whether a read by `comm` might put the buffer or the overlay over what the draft has.
    fn may_read_layers(&self, comm: Comm) -> bool {
        // A collective read first copies the other ranks' buffers to the overlay.
        comm.size > 1 || !self.buffer.is_empty() || self.stored.overlay().end() > 0
    }

    /// Whether a read is better made in an exchange, or by the aggregators.
    fn needs_load(&mut self, comm: Comm, runs: &dyn AccessRuns) -> Result<bool> {
        let is_scattered = || runs.hull().len() >= runs.length() + WASTED_BYTES;
        let is_shared_work = || match Self::may_interleave(comm) {
            true => runs.length() >= BULK || is_scattered(),
            false => runs.length() > read_ahead::BLOCK || is_scattered(),
        };
        if !self.stored.can_read_directly()? || is_fine_grained(runs) {
            return Ok(true);
        }
        if comm.size == 1 || !is_shared_work() {
            return Ok(false);
        }
        // In a folder, the aggregators have only their leader's core.
        let may_go_alone = Self::may_interleave(comm) && self.stored.session.folder().is_some();
        Ok(!(may_go_alone && self.stored.can_read_thriftily(runs, MOST_FETCHED_FOR_EACH_BYTE)?))
    }

    /// Collective. The exchange that would make a read better than the aggregators, if any.
    fn exchange_for_read(&self, comm: Comm, runs: &dyn Access) -> Option<ExchangeKind> {
        if Self::suits_exchange(comm, runs) {
            return Some(ExchangeKind::Read);
        }
        // In a folder, the aggregators of a job on one node have one core between them.
        let session = self.stored.session;
        let is_one_core = session.folder().is_some() && {
            let [highest, not_lowest] = comm.max_each([session.node(), !session.node()]);
            highest == !not_lowest
        };
        let is_dense = || exchange::covers(comm, runs, MOST_FETCHED_FOR_EACH_BYTE);
        (is_one_core && Self::may_interleave(comm) && is_dense()).then_some(ExchangeKind::LeanRead)
    }

    fn read_stored(
        &mut self,
        comm: Comm,
        runs: &dyn Access,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let ready = self.stored.refresh().and_then(|()| self.needs_load(comm, runs));
        if !comm.any(comm.agree(ready)?) {
            return comm.agree(self.stored.read_directly(runs, &*memory, true));
        }
        if let Some(kind) = self.exchange_for_read(comm, runs)
            && self.can_all_read_directly(comm, runs)?
        {
            return comm
                .agree(Exchange::run(comm, self, runs, &*memory, kind))
                .map(|()| runs.length());
        }
        let whole = runs.spans().next().filter(|(piece, _)| piece.length == runs.length());
        match whole.filter(|_| comm.size == 1 && !self.options.writes) {
            Some(span) => self.ahead.read(&mut self.stored, span, memory),
            None => self.stored.load(comm, runs, memory),
        }
    }

    /// Every read does this, since any process of the job may have read another checkpoint meanwhile.
    fn note_read_in_store(&self, source: Source) -> Result<()> {
        // A job without a name notes its reads when it gets one, which is before it can write.
        if self.options.job == 0 {
            return Ok(());
        }
        let session = self.stored.session;
        session.wait(session.store().note_read(self.job_draft(), source))
    }

    /// Collective. Whether every rank's `runs` are within a revision that it can read by itself.
    fn can_all_read_directly(&mut self, comm: Comm, runs: &dyn Access) -> Result<bool> {
        let is_direct = comm.agree(self.stored.can_read_directly())?;
        let is_within = runs.range().end <= self.stored.revision().checkpoint.size;
        Ok(!comm.any(!(is_direct && is_within)))
    }
}

/// The calls of [`FileState`](crate::FileState), which says what each does.
impl OpenDraft {
    /// A number above zero that is the same on all ranks of this open, and that no other open has.
    pub fn id(&self) -> RunId {
        self.stored.id()
    }

    /// The draft that the job's writers of the file share.
    pub fn job_draft(&self) -> JobDraft {
        Session::job_draft(self.options.job, &self.name, true)
    }

    /// Whether the draft is the empty one that an open has made, of which the file knows nothing.
    pub fn is_new(&self) -> bool {
        let revision = self.stored.revision();
        revision.checkpoint.number == FIRST_REVISION && !revision.is_committed
    }

    /// Whether `comm` has all the ranks of the open.
    pub fn is_whole(&self, comm: Comm) -> bool {
        self.stored.is_whole(comm)
    }

    /// How many ranks the open has.
    pub fn ranks(&self) -> u32 {
        self.stored.ranks
    }

    /// Whether this is rank zero of the open. A later handle may number its ranks differently.
    pub fn is_first_rank(&self) -> bool {
        self.stored.is_first_rank
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Makes this rank ask for the draft's newest revision before it next uses one.
    pub fn mark_stale(&mut self) {
        self.stored.mark_stale();
    }

    pub fn size(&mut self) -> Result<u64> {
        Ok(self.stored.size()?.max(self.known_size()))
    }

    /// Publishes, and says whether this `edit` of the size changes the file.
    pub fn is_changed_by(&mut self, comm: Comm, edit: Edit) -> Result<bool> {
        self.unless_ended()?;
        self.publish_to(comm, PublishGoal::Visible)?;
        if comm.any(edit.is_change(Some(self.known_size()))) {
            return Ok(true);
        }
        // Another open may have changed the size since this one last looked.
        self.mark_stale();
        self.publish_to(comm, PublishGoal::Visible)?;
        Ok(comm.any(edit.is_change(self.size().ok())))
    }

    /// [`Self::is_changed_by`] must come first.
    pub fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        self.heard_size = 0;
        self.stored.resize(comm, size, only_grows)
    }

    pub fn write(
        &mut self,
        comm: Comm,
        runs: &dyn Access,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        self.unless_ended()?;
        match comm.size {
            1 => self.write_alone(runs, memory),
            _ => self.write_collective(comm, runs, memory),
        }
    }

    /// Puts the held writes in the draft, if this rank is about to read some by itself. Its errors lose none.
    pub fn recall_for_read(&mut self, runs: &dyn Access) -> Result<()> {
        if self.stored.is_held(runs) { self.stored.store_overlay_alone() } else { Ok(()) }
    }

    /// Publishes the writes that a read of `runs` must see, and would not find where they are.
    pub fn publish_for_read(&mut self, comm: Comm, runs: &dyn Access) -> Result<()> {
        if self.has_ended {
            return Ok(());
        }
        let is_mixed = runs.is_converted() && self.may_read_layers(comm);
        if self.options.writes && comm.any(is_mixed || self.stored.is_held(runs)) {
            return self.publish_to(comm, PublishGoal::Stored);
        }
        if comm.size > 1 {
            return self.publish(comm);
        }
        let is_in_segments = self.stored.has_segments() && self.has_segments_in(runs.hull());
        if is_in_segments { self.stored.add_alone(false) } else { Ok(()) }
    }

    /// It moves no write, so its errors lose none. [`Self::publish_for_read`] must come first.
    pub fn read(
        &mut self,
        comm: Comm,
        runs: &dyn Access,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        self.unless_ended()?;
        let borrowed = std::mem::take(&mut self.borrowed);
        let stored = self.read_stored(comm, runs, memory.clone())?;
        if let Some(source) = self.source {
            comm.lead(|| self.note_read_in_store(source))?;
            last_read::note(&self.name, source);
        }
        self.gone_back.iter_mut().for_each(|gone_back| gone_back.note_read(runs));
        let above = [self.stored.overlay(), self.buffer.pending(), &borrowed];
        Ok(pending::read_over(above, self.known_size(), runs, stored, &*memory))
    }

    pub fn publish(&mut self, comm: Comm) -> Result<()> {
        if self.options.writes { self.publish_to(comm, PublishGoal::Visible) } else { Ok(()) }
    }

    pub fn sync(&mut self, comm: Comm) -> Result<()> {
        if self.options.writes {
            return self.publish_to(comm, PublishGoal::Synced);
        }
        self.follow(comm, Writers::AnyJob)
    }

    /// Moves a read-only open on to what these `writers` have synced or committed since.
    pub fn follow(&mut self, comm: Comm, writers: Writers) -> Result<()> {
        self.ahead = ReadAhead::default();
        self.finish_departures(comm)?;
        self.stored.follow(comm, &self.name, self.options.job, writers)
    }

    pub fn release(&mut self, comm: Comm) {
        self.stored.release(comm);
    }

    pub fn capacity(&mut self, wanted: Option<u64>) -> u64 {
        self.buffer.capacity = wanted.unwrap_or(self.buffer.capacity);
        self.buffer.capacity
    }

    /// Gives back what it has of the process's budget.
    pub fn shrink(&mut self) -> Result<()> {
        self.ahead = ReadAhead::default();
        self.buffer.flush(&mut self.stored)
    }
}

/// What claims need.
impl OpenDraft {
    pub fn has_unpublished(&self) -> bool {
        !self.buffer.is_empty() || self.stored.has_segments()
    }

    pub fn has_segments_in(&self, range: ByteRange) -> bool {
        self.stored.has_segments_in(range)
    }

    /// Puts this rank's unpublished writes in the draft.
    pub fn store_own(&mut self) -> Result<()> {
        self.publish_alone(PublishGoal::Visible)
    }

    /// The number of a revision with all that this rank has published, or has been told of.
    pub fn revision_number(&mut self) -> Result<u64> {
        self.stored.refresh()?;
        Ok(self.stored.revision().checkpoint.number.0)
    }

    pub fn known_size(&self) -> u64 {
        self.stored.known_size().max(self.buffer.pending().end()).max(self.heard_size)
    }

    /// Notes that another rank has seen the `revision` of this number, and a file of that `size`.
    pub fn catch_up_with(&mut self, revision: u64, size: u64) {
        self.heard_size = self.heard_size.max(size);
        if revision > self.stored.revision().checkpoint.number.0 {
            self.stored.mark_stale();
        }
    }

    /// Has the next read put these `writes` over all others.
    pub fn borrow<'a>(&mut self, writes: impl Iterator<Item = &'a (u64, Bytes)>) -> Result<()> {
        let mut borrowed = Pending::default();
        for (offset, bytes) in writes {
            let length = bytes.len() as u64;
            borrowed.make_room_for(length)?;
            borrowed.add(Piece { offset: *offset, length }).copy_from_slice(bytes);
        }
        self.borrowed = borrowed;
        Ok(())
    }
}

/// Committing and ending.
impl OpenDraft {
    /// Whether this rank has writes, its own or in the overlay, that the draft may lack.
    pub fn has_unstored(&self) -> bool {
        !self.has_ended && (self.has_unpublished() || self.stored.has_unstored_overlay())
    }

    /// Puts all that the ranks of `comm` have written in the draft.
    pub fn store_all(&mut self, comm: Comm) -> Result<()> {
        self.unless_ended()?;
        self.publish_to(comm, PublishGoal::Stored)
    }

    /// Collective. Ends the drafts of this file that failed opens of these ranks could not end.
    pub fn finish_departures(&self, comm: Comm) -> Result<()> {
        comm.agree(self.stored.session.finish_departures(&self.name))
    }

    /// Collective. Fails if the draft has ended, or its file has been changed by anything else.
    pub fn check_current(&self, comm: Comm) -> Result<()> {
        comm.lead(|| self.stored.current(&self.name).map(drop))
    }

    /// Whether the open has a place in a draft that other opens may share.
    pub fn is_member(&self) -> bool {
        self.options.writes && !self.has_ended
    }

    /// Collective. Tells the draft's other members that the open has reached a `stage`.
    pub fn note_stage(&self, comm: Comm, stage: Stage) -> Result<()> {
        comm.lead(|| self.stored.note_stage(stage))
    }

    /// The open's stage when this rank last took a revision.
    pub fn stage(&self) -> Stage {
        self.stored.revision().stage
    }

    /// Collective. Whether an open of HDF5's has left the draft unfinished.
    pub fn is_abandoned(&mut self, comm: Comm) -> Result<bool> {
        self.unless_ended()?;
        let found = comm.lead(|| self.stored.newest().map(|newest| u64::from(newest.is_abandoned)));
        Ok(found? != 0)
    }

    /// Whether the program of some member of the draft is not ending. Fails as [`Self::check_current`] does.
    pub fn has_member_in_use(&self) -> Result<bool> {
        Ok(self.stored.current(&self.name)?.members.iter().any(|it| !it.stage.is_ending()))
    }

    /// Whether any member of the draft is at that `stage`. Fails as [`Self::check_current`] does.
    pub fn has_member_at(&self, stage: Stage) -> Result<bool> {
        Ok(self.stored.current(&self.name)?.has_member_at(stage))
    }

    /// Commits the draft, and ends the open. All its ranks have just [stored](Self::store_all) their
    /// writes, which had `declared` bytes.
    pub fn commit_and_end(&mut self, comm: Comm, declared: u64, edits: &Edits) -> Result<()> {
        let edits = edits.of_all(comm);
        let owned = self.take_owned();
        let committed = self.stored.session.with_copiers(comm, |copiers| {
            let commit = |draft| self.commit_close(draft, declared, &edits, copiers);
            owned.map_or(Ok(Closed::default()), commit)
        });
        self.conclude_close(comm, committed)
    }

    /// Collective. Gives all ranks the outcome of a close, which the one that has `committed` it knows.
    fn conclude_close(&self, comm: Comm, committed: Result<Closed>) -> Result<()> {
        let closed = comm.agree(committed).inspect_err(|_| self.share_failure(comm))?;
        going_back::note_commit(comm, &self.name, closed.checkpoint, self.stored.revision());
        let may_be_cut_short = closed.verdict == Verdict::MayBeCutShort;
        // Any one of them may be the first to exit with an error, and its launcher then kills the others.
        endings::note_close(&self.name, self.job_draft().id, comm.any(may_be_cut_short));
        Ok(())
    }

    /// As [`Self::commit_and_end`], for the ranks of `comm`, but the open goes on. A member leaves
    /// the draft when it commits, so a second member is made for that.
    pub fn commit_and_stay(&mut self, comm: Comm, declared: u64, edits: &Edits) -> Result<()> {
        let edits = edits.of_all(comm);
        let committed = self.stored.session.with_copiers(comm, |copiers| {
            if comm.rank > 0 {
                return Ok(Closed::default());
            }
            let (second, _) = self.join_again(false)?;
            self.commit_close(second, declared, &edits, copiers)
        });
        self.conclude_close(comm, committed)
    }

    /// Commits the draft, which must have been synced, as the next checkpoint of the `other` file. That
    /// inherits the bytes as a reader would, so it needs no more room than a close. It is not
    /// committed unless `check`, which comes after that, finds that they were the right ones.
    pub fn commit_as(&self, other: &FileName, check: impl Fn() -> Result<()>) -> Result<()> {
        let session = self.stored.session;
        let flags = OpenFlags { create: true, truncate: true, ..OpenFlags::default() };
        let (draft, ticket) = session.wait(session.store().draft_in(None, other, flags))?;
        let mut heir = StoredBytes::new(session, Comm::ALONE, other, ticket);
        let inherited = heir
            .follow(Comm::ALONE, &self.name, self.options.job, Writers::AnyJob)
            .and_then(|()| check())
            .and_then(|()| heir.make_uncommitted());
        match inherited {
            Ok(()) => self.commit(draft, heir.known_size(), None, Copiers::NONE).map(drop),
            Err(error) => {
                self.leave(draft, true);
                Err(error)
            }
        }
    }

    /// Another open of the same draft, by this process alone.
    pub fn reopen_alone(&mut self) -> Result<Self> {
        let (draft, ticket) = self.join_again(self.options.flags.is_hdf5)?;
        let stored = StoredBytes::new(self.stored.session, Comm::ALONE, &self.name, ticket);
        let mut reopened = Self::new(self.name.clone(), self.options, Some(draft), stored);
        reopened.buffer.capacity = self.buffer.capacity;
        reopened.gone_back = self.gone_back.clone();
        Ok(reopened)
    }

    /// A new member of this open's draft.
    fn join_again(&mut self, is_hdf5: bool) -> Result<(Draft, DraftTicket)> {
        let session = self.stored.session;
        let mut job = self.job_draft();
        job.id = self.stored.revision().draft;
        let by_path = self.options.flags.by_path;
        let flags = OpenFlags { create: true, by_path, is_hdf5, ..OpenFlags::default() };
        let (draft, ticket) =
            session.wait(session.store().draft_in(Some(job), &self.name, flags))?;
        // If this open's draft has ended or is outdated, another has just been begun. Committing
        // that would succeed, and would commit none of this open's writes.
        let is_same =
            self.stored.newest().and_then(|own| match own.draft == ticket.revision.draft {
                true => Ok(()),
                false => Err(Status::Conflict.because(format!(
                    "another job has committed {} since it was opened",
                    self.name
                ))),
            });
        match is_same {
            Ok(()) => Ok((draft, ticket)),
            Err(error) => {
                self.leave(draft, false);
                Err(error)
            }
        }
    }

    /// Ends the open without a commit. If it `spoils` the draft, no other open can commit that.
    pub fn end(&mut self, comm: Comm, spoils: bool) {
        let session = self.stored.session;
        match self.take_owned() {
            Some(draft) if self.options.writes => self.leave(draft, spoils),
            // No other open shares a snapshot's draft, so nothing need wait for its end.
            Some(draft) => session.after_close(draft.discard()),
            None => {}
        }
        if let Some(gone_back) = self.gone_back.take_if(|_| !self.options.writes) {
            gone_back.end_if_all_read(comm, &self.name);
        }
        // Otherwise another rank's next open might find the draft still in use, and outdated.
        comm.barrier();
        if spoils && self.options.writes {
            self.share_failure(comm);
        }
    }

    /// Must come before a handle of this rank alone is used. If its close fails, no other can then commit.
    pub fn vouch_alone(&mut self) -> Result<()> {
        if self.owned.is_none() && self.vouching.is_none() {
            self.vouching = self.stored.vouch()?;
        }
        Ok(())
    }

    /// Takes that back, at a close in which rank zero takes part.
    pub fn retire_voucher(&mut self) {
        if let Some(vouching) = self.vouching.take() {
            self.stored.session.wait(vouching.retire());
        }
    }

    /// Collective. Ends the draft for all its members, although this open has handles left.
    pub fn spoil(&mut self, comm: Comm) {
        self.vouching = None;
        self.owned.iter_mut().for_each(Draft::stop_vouching);
        let session = self.stored.session;
        if comm.rank == 0 {
            let departure = self.spoiling_departure();
            // Even a store that has just missed a departure is asked. On servers nothing but this
            // wait keeps another process from committing the draft after the close has failed.
            if session.wait(session.store().depart(departure)).is_err() {
                session.remember_departure(&self.name, departure);
                session.keep_departing(departure);
            }
        }
        self.share_failure(comm);
    }

    /// Has the draft ended before this process next opens or commits the file.
    pub fn spoil_before_next_use(&self) {
        self.stored.session.remember_departure(&self.name, self.spoiling_departure());
    }

    fn spoiling_departure(&self) -> Departure {
        Departure { owner: self.id(), draft: self.stored.revision().draft, discards: true }
    }

    /// Collective, for an open that has failed. If the store may not know of that, every rank
    /// remembers it, since any of them may be the next to open the file.
    fn share_failure(&self, comm: Comm) {
        if comm.any(self.stored.session.has_departures(&self.name)) {
            self.spoil_before_next_use();
        }
    }

    fn take_owned(&mut self) -> Option<Draft> {
        self.has_ended = true;
        self.vouching = None;
        self.stored.drop_held();
        self.stored.session.release_memory();
        self.owned.take()
    }

    fn commit_close(
        &self,
        draft: Draft,
        declared: u64,
        edits: &Edits,
        copiers: Copiers,
    ) -> Result<Closed> {
        if let Some(gone_back) = &self.gone_back
            && let Err(refusal) = gone_back.check_close(&self.name, edits)
        {
            self.leave(draft, true);
            return Err(refusal);
        }
        let edits = Edits { is_by_library: self.options.is_by_library, ..edits.clone() };
        let edits = Some(&edits).filter(|_| !self.options.is_update);
        let closed = self.commit(draft, declared, edits, copiers)?;
        endings::note_commit(&self.name, self.job_draft().id, closed.verdict);
        Ok(closed)
    }

    fn commit(
        &self,
        mut draft: Draft,
        declared: u64,
        edits: Option<&Edits>,
        copiers: Copiers,
    ) -> Result<Closed> {
        let session = self.stored.session;
        let close = || session.close(&mut draft, declared, edits, copiers);
        let outcome =
            looks::around_commit(session, &self.name, self.job_draft().id, self.options, close);
        self.after_leaving(draft);
        outcome
    }

    fn leave(&self, mut draft: Draft, spoils: bool) {
        self.stored.session.wait(draft.leave(spoils));
        self.after_leaving(draft);
    }

    fn after_leaving(&self, draft: Draft) {
        let session = self.stored.session;
        if let Some(departure) = draft.unconfirmed_departure() {
            session.remember_departure(&self.name, departure);
            session.keep_departing(departure);
        }
        session.after_close(draft.clear_up());
    }
}

impl ExchangeFile for OpenDraft {
    fn read(&mut self, offset: u64, into: &mut [u8], may_stream: bool) -> Result<usize> {
        let span = (Piece { offset, length: into.len() as u64 }, 0);
        Ok(self.stored.read_directly(&span, &DestinationBytes(Mutex::new(into)), may_stream)?
            as usize)
    }

    /// The bytes are left unpublished.
    fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let span = (Piece { offset, length: bytes.len() as u64 }, 0);
        self.buffer.write(&mut self.stored, &span, &SourceBytes(bytes))
    }
}
