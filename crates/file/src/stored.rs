//! What a rank sees of a file apart from its write buffer: its own unpublished segments, the
//! [overlay](crate::overlay) with its [held writes](crate::held), and a revision of the draft.

use std::sync::Arc;

use sheaf::drafts::{
    Appender, DirectReader, DraftAccess, DraftChange, DraftTicket, FileName, Revision,
};
use sheaf::drafts::{ByteRange, MemorySpan, RunId, Segment, Session, Vouching, decode, encode};
use sheaf::{Rank, RankMemory, SheafError, Status};
use sheaf_core::draft::{DraftRecord, Stage, Writers};
use sheaf_core::retry::may_pass;

use crate::Result;
use crate::access::AccessRuns;
use crate::buffer::Append;
use crate::held::{ConnectHolders, HeldWrites};
use crate::memory::SourceBytes;
use crate::overlay::CountedOverlay;
use crate::pending::Pending;
use crate::readers::KeptReader;
use crate::team::Team;
use sheaf_core::comm::Comm;

/// A rank that has this many segments adds them to the draft, where maintenance repairs them.
const MAX_SEGMENTS: usize = 32;

/// How far publishing must go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PublishGoal {
    /// The ranks of the open see the writes, in the overlay or in the draft.
    Visible,
    /// The draft has the writes, including those of the overlay.
    Stored,
    /// The job's other opens see the writes too, and this open sees what they have synced.
    Synced,
}

/// What the ranks that publish together have to publish. A flag is set if it is true of any rank.
#[derive(Clone, Copy, Default)]
pub struct PublishStatus {
    pub has_buffered: bool,
    pub has_segments: bool,
    has_full_overlay: bool,
}

pub struct StoredBytes {
    pub session: &'static Session,
    name: FileName,
    id: RunId,
    /// Whether this is the open's rank zero.
    pub is_first_rank: bool,
    /// How many ranks the open has.
    pub ranks: u32,
    access: DraftAccess,
    revision: Revision,
    /// Whether this rank must ask for the newest revision before it reads.
    is_stale: bool,
    /// The revision's reader, which is opened when it is first needed. `Some(None)` means that the
    /// revision's manifest or indexes are too large for a rank to read it by itself.
    reader: Option<Option<KeptReader>>,
    overlay: CountedOverlay,
    held: HeldWrites,
    appender: Appender,
    /// One for each communicator that has saved or loaded.
    teams: Vec<Team>,
}

impl StoredBytes {
    pub fn new(
        session: &'static Session,
        comm: Comm,
        name: &FileName,
        ticket: DraftTicket,
    ) -> Self {
        let access = session.store().access(&ticket, Rank(comm.rank));
        Self {
            session,
            name: name.clone(),
            id: ticket.owner.run,
            is_first_rank: comm.rank == 0,
            ranks: comm.size,
            appender: Appender::new(session, access.clone()),
            access,
            revision: ticket.revision,
            is_stale: false,
            reader: None,
            overlay: CountedOverlay::default(),
            held: HeldWrites::default(),
            teams: Vec::new(),
        }
    }

    pub fn id(&self) -> RunId {
        self.id
    }

    /// Whether `comm` has all the ranks of the open. Otherwise it has one.
    pub fn is_whole(&self, comm: Comm) -> bool {
        comm.size == self.ranks
    }

    pub fn revision(&self) -> &Revision {
        &self.revision
    }

    pub fn overlay(&self) -> &Pending {
        self.overlay.writes()
    }

    pub fn has_unstored_overlay(&self) -> bool {
        self.overlay.unstored_generation().is_some()
    }

    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    fn adopt(&mut self, revision: Revision) {
        self.reader.take_if(|_| revision.checkpoint != self.revision.checkpoint);
        self.overlay.update(|overlay| overlay.note_stored(revision.overlay));
        if !self.has_unstored_overlay() {
            self.held.clear();
        }
        self.revision = revision;
        self.is_stale = false;
    }

    /// Gives all ranks the revision that `find` gives rank zero.
    fn adopt_from(
        &mut self,
        comm: Comm,
        find: impl FnOnce(&mut Self) -> Result<Revision>,
    ) -> Result<()> {
        let found = comm.lead_with_bytes(|| Ok(encode(&find(self)?)))?;
        self.adopt(decode(&found).expect("rank zero encoded it"));
        Ok(())
    }

    /// Fails if the open is no longer a member of its draft.
    pub fn newest(&mut self) -> Result<Revision> {
        self.session.wait(self.access.newest(self.revision.draft, false))
    }

    /// Fails if the open can no longer commit its draft to the file `name`.
    pub fn current(&self, name: &FileName) -> Result<DraftRecord> {
        self.session.wait(self.access.current(name))
    }

    pub fn note_stage(&self, stage: Stage) -> Result<()> {
        self.session.wait(self.access.note_stage(stage))
    }

    pub fn vouch(&self) -> Result<Option<Vouching>> {
        self.session.wait(self.access.vouch())
    }

    /// A checkpoint that shares rot with the draft must not push out an older one.
    fn note_rot(&self, error: &SheafError) {
        if error.status == Status::Corrupt {
            self.session.wait(self.access.note_rot(&self.name, error));
        }
    }

    /// Moves on to the newest revision, if this rank must.
    pub fn refresh(&mut self) -> Result<()> {
        if self.is_stale { self.adopt_from(Comm::ALONE, Self::newest) } else { Ok(()) }
    }

    /// Moves a read-only open on to what its job has synced since.
    pub fn follow(
        &mut self,
        comm: Comm,
        name: &FileName,
        job: u64,
        writers: Writers,
    ) -> Result<()> {
        let job = Session::job_draft(job, name, false);
        self.adopt_from(comm, |it| it.session.wait(it.access.follow(name, job, writers)))
    }

    pub fn size(&mut self) -> Result<u64> {
        self.refresh()?;
        if self.revision.checkpoint.is_unknown() {
            return Err(Status::Corrupt.because(
                "the file's newest checkpoint has lost its description, so its size is not known. \
                 Set the size to 0, or go back with `sheaf rm FILE --after N`",
            ));
        }
        Ok(self.known_size())
    }

    pub fn known_size(&self) -> u64 {
        let appended = self.appender.hull().map_or(0, |hull| hull.end);
        self.revision.checkpoint.size.max(self.overlay.least_size()).max(appended)
    }

    /// Sets the size or, if the file `only_grows`, the least size. The ranks of `comm` must have
    /// just published.
    pub fn resize(&mut self, comm: Comm, size: u64, only_grows: bool) -> Result<()> {
        if self.is_whole(comm) && (only_grows || size >= self.known_size()) {
            self.overlay.update(|overlay| overlay.grow(size));
            return Ok(());
        }
        if comm.size > 1 && !self.held.is_empty() {
            self.store_overlay(comm)?;
        }
        self.adopt_from(comm, |it| {
            let mut change = it.change_alone(false)?;
            change.least_size = size;
            change.size = (!only_grows).then_some(size);
            it.apply(change)
        })
    }
}

impl Append for StoredBytes {
    fn append(&mut self, runs: &dyn AccessRuns, memory: &dyn RankMemory) -> Result<()> {
        self.appender.append(runs, memory)?;
        if self.appender.count() > MAX_SEGMENTS { self.add_alone(false) } else { Ok(()) }
    }
}

/// Holding collective writes. All the ranks of the open must have just published.
impl StoredBytes {
    /// Collective. Whether the ranks can hold writes.
    pub fn can_hold(&mut self, comm: Comm, connect: ConnectHolders) -> bool {
        self.held.connect(comm, connect)
    }

    /// Whether some rank may hold bytes of `runs`.
    pub fn is_held(&self, runs: &dyn AccessRuns) -> bool {
        !self.held.is_empty() && self.held.meet(runs.hull())
    }

    /// Whether the overlay must be stored before this rank's `runs`, of a call with this `hull`, can be held.
    pub fn is_overlay_in_the_way(&self, hull: ByteRange, runs: &dyn AccessRuns) -> bool {
        let small = self.overlay.writes();
        let meets = |(piece, _): MemorySpan| small.meet(ByteRange::at(piece.offset, piece.length));
        self.held.meet(hull)
            || self.held.count() > MAX_SEGMENTS
            || (small.meet(hull) && runs.spans().any(meets))
    }

    /// Collective. Adds the overlay to the draft, with all that is held.
    pub fn store_overlay(&mut self, comm: Comm) -> Result<()> {
        self.add_all(comm, PublishStatus::default(), PublishGoal::Stored)
    }

    /// The same, for this rank by itself, whose own writes stay where they are. So an error loses no write.
    pub fn store_overlay_alone(&mut self) -> Result<()> {
        let stored = self.change_alone(false).and_then(|change| match change.overlay {
            Some(_) => self.adopt_from(Comm::ALONE, |it| it.apply(change)),
            None => Ok(()),
        });
        // The revision may have been made all the same.
        stored.inspect_err(|_| self.mark_stale())
    }

    /// Holds this rank's `runs` of a call with this `hull`, in a buffer of that `capacity` and then in segments.
    pub fn hold(
        &mut self,
        hull: ByteRange,
        capacity: u64,
        runs: &dyn AccessRuns,
        memory: &dyn RankMemory,
    ) -> Result<()> {
        self.overlay.update(|overlay| overlay.grow(hull.end));
        if self.held.is_empty() {
            let generation = self.overlay.unstored_generation().expect("it has just grown");
            let appender = Appender::new(self.session, self.access.for_overlay()).among(self.ranks);
            self.held.begin(self.id, generation, capacity, appender);
        }
        self.held.add(hull, runs, memory)
    }

    /// For an open that has ended.
    pub fn drop_held(&mut self) {
        self.held = HeldWrites::default();
    }
}

/// Writing.
impl StoredBytes {
    /// Whether this rank has segments to publish.
    pub fn has_segments(&self) -> bool {
        self.appender.count() > 0
    }

    /// Whether those segments may have any byte of `range`.
    pub fn has_segments_in(&self, range: ByteRange) -> bool {
        self.appender.hull().is_some_and(|own| own.intersect(range).is_some())
    }

    /// Makes a revision with the same bytes, since one that was only followed counts as committed.
    pub fn make_uncommitted(&mut self) -> Result<()> {
        let change = DraftChange { size: Some(self.size()?), ..DraftChange::default() };
        self.adopt_from(Comm::ALONE, |it| it.apply(change))
    }

    /// Adds the overlay and this rank's segments to the draft.
    pub fn add_alone(&mut self, syncs: bool) -> Result<()> {
        self.appender.end_segment();
        let mut change = self.change_alone(syncs)?;
        change.segments = self.appender.finish()?;
        if syncs || !change.is_done_on(&self.revision) {
            self.adopt_from(Comm::ALONE, |it| it.apply(change))?;
        }
        Ok(())
    }

    /// Brings all the ranks of the open to one revision, and finds what they have to publish. Fails
    /// on all ranks if `failed` is an error on any.
    pub fn status(
        &mut self,
        comm: Comm,
        failed: Result<()>,
        has_buffered: bool,
    ) -> Result<PublishStatus> {
        let number = self.revision.checkpoint.number.0;
        let [has_failed, is_stale, has_buffered, has_segments, newest, not_oldest] =
            comm.max_each([
                failed.is_err().into(),
                self.is_stale.into(),
                has_buffered.into(),
                self.has_segments().into(),
                number,
                !number,
            ]);
        if has_failed > 0 {
            comm.agree(failed)?;
        }
        if is_stale > 0 || newest != !not_oldest {
            self.adopt_from(comm, Self::newest)?;
        }
        Ok(PublishStatus {
            has_buffered: has_buffered > 0,
            has_segments: has_segments > 0,
            has_full_overlay: false,
        })
    }

    /// Whether every rank has the memory to add `length` bytes to its overlay.
    pub fn has_room_in_overlay(&mut self, comm: Comm, length: u64) -> bool {
        !comm.any(self.overlay.make_room_for(length).is_err())
    }

    /// Adds every rank's `own` small writes to the overlay.
    pub fn exchange(&mut self, comm: Comm, own: &Pending, status: &mut PublishStatus) {
        status.has_full_overlay = comm.any(self.overlay.exchange(comm, own));
    }

    /// Adds the overlay and the segments of all ranks to the draft, if `status` or `goal` needs it.
    pub fn add_all(&mut self, comm: Comm, status: PublishStatus, goal: PublishGoal) -> Result<()> {
        let stores_overlay = self.has_unstored_overlay() && goal != PublishGoal::Visible;
        if !(status.has_segments
            || status.has_full_overlay
            || stores_overlay
            || goal == PublishGoal::Synced)
        {
            return Ok(());
        }
        self.appender.end_segment();
        self.held.end_segment();
        let change = (comm.rank == 0).then(|| self.change(goal == PublishGoal::Synced));
        let appended = self.appender.finish();
        let own = self.held.own_segments().and_then(|held| Ok((held, appended?)));
        let (change, own) = comm.agree(change.transpose().and_then(|change| Ok((change, own?))))?;
        let messages = comm.gather_bytes(&encode(&own), false);
        self.adopt_from(comm, |it| {
            let decoded = |message: &Vec<u8>| -> (Vec<Arc<Segment>>, Vec<Arc<Segment>>) {
                decode(message).expect("a rank encoded it")
            };
            let (held, own): (Vec<_>, Vec<_>) = messages.iter().map(decoded).unzip();
            let change = with_held(change.unwrap_or_default(), held.concat());
            it.apply(DraftChange { segments: own.concat(), ..change })
        })
    }

    /// As [`Self::change`], with the held writes, which the other ranks are asked for.
    fn change_alone(&mut self, syncs: bool) -> Result<DraftChange> {
        if !self.held.is_empty() {
            // Another rank may have done this already.
            self.adopt_from(Comm::ALONE, Self::newest)?;
        }
        let held = self.held.recall()?;
        if held.is_none() {
            self.adopt_from(Comm::ALONE, Self::newest)?;
            if !self.held.is_empty() {
                return Err(Status::PeerLost.because("another rank no longer has its writes"));
            }
        }
        Ok(with_held(self.change(syncs)?, held.unwrap_or_default()))
    }

    /// Stores the overlay's small writes, unless the draft is known to have them, and gives the change that
    /// adds them. The caller must put the held writes [under them](with_held).
    fn change(&mut self, syncs: bool) -> Result<DraftChange> {
        self.session.wait(self.access.update());
        let mut change = DraftChange { syncs, ..DraftChange::default() };
        if let Some(generation) = self.overlay.unstored_generation() {
            let writes = self.overlay.writes();
            let mut appender = Appender::new(self.session, self.access.clone());
            appender.write(writes.spans(), writes.length(), &SourceBytes(writes.bytes()))?;
            change.overlay = Some((generation, self.overlay.least_size(), appender.finish()?));
        }
        Ok(change)
    }

    /// Makes revisions until the draft has all of `change`, and compacts its layers whenever too
    /// many have piled up.
    fn apply(&mut self, mut change: DraftChange) -> Result<Revision> {
        let mut revision = self.revision.clone();
        loop {
            let mut excess;
            let revised = self.session.wait(self.access.revise(revision, &mut change));
            (revision, excess) = revised.inspect_err(|error| self.note_rot(error))?;
            while excess > 0 {
                self.with_team(Comm::ALONE, Team::compact)?;
                revision = self.newest()?;
                let left = self.session.wait(self.access.excess(&revision))?;
                excess = if left < excess { left } else { 0 };
            }
            if change.is_done_on(&revision) {
                return Ok(revision);
            }
        }
    }

    /// Has the aggregators store `runs`. The draft must have all that the ranks wrote before.
    pub fn save(
        &mut self,
        comm: Comm,
        runs: &dyn AccessRuns,
        memory: Arc<dyn RankMemory>,
    ) -> Result<()> {
        self.is_stale = true;
        self.with_team(comm, |team| team.write(runs.spans(), memory))
    }

    fn with_team<T>(&mut self, comm: Comm, work: impl FnOnce(&mut Team) -> Result<T>) -> Result<T> {
        let index =
            self.teams.iter().position(|team| team.comm.id == comm.id).unwrap_or_else(|| {
                self.teams.push(Team::new(
                    self.session,
                    comm,
                    self.access.clone(),
                    self.revision.draft,
                ));
                self.teams.len() - 1
            });
        self.session.release_memory();
        let result = work(&mut self.teams[index]);
        self.teams[index].rest();
        result.inspect_err(|error| self.note_rot(error))
    }

    pub fn release(&mut self, comm: Comm) {
        self.teams.retain(|team| team.comm.id != comm.id);
    }
}

/// The same `change`, with the `held` writes as the lower half of its overlay.
fn with_held(mut change: DraftChange, held: Vec<Arc<Segment>>) -> DraftChange {
    if let Some((.., segments)) = &mut change.overlay {
        segments.splice(..0, held);
    }
    change
}

/// Reading from the revision. The caller puts the overlay on top.
impl StoredBytes {
    pub fn can_read_directly(&mut self) -> Result<bool> {
        self.with_reader(|reader| Ok(reader.is_some()))
    }

    /// Whether this rank can read `runs` by itself, and fetch at most so many `times` their bytes.
    pub fn can_read_thriftily(&mut self, runs: &dyn AccessRuns, times: u64) -> Result<bool> {
        self.with_reader(|reader| {
            reader.map_or(Ok(false), |it| Ok(it.fetched_for_each_byte(runs.spans())? <= times))
        })
    }

    pub fn read_directly(
        &mut self,
        runs: &dyn AccessRuns,
        memory: &dyn RankMemory,
        may_stream: bool,
    ) -> Result<u64> {
        let read = self
            .with_reader(|it| it.map(|it| it.read(runs.spans(), memory, may_stream)).transpose());
        match read? {
            Some(moved) => Ok(moved),
            None => Err(Status::Unavailable.because("the file has changed under a read")),
        }
    }

    /// Runs `work` with the revision's reader. After an error it moves on to the newest revision
    /// and tries again, since a revision that has been replaced or repaired may have been
    /// reclaimed. The error is returned only if the revision was still the newest.
    fn with_reader<T>(&mut self, work: impl Fn(Option<&DirectReader>) -> Result<T>) -> Result<T> {
        loop {
            let mut refused = None;
            let result = self.open_reader().and_then(|reader| {
                let note_refused =
                    |_: &_| refused = reader.as_ref().and_then(|it| it.take_refused());
                work(reader.as_deref()).inspect_err(note_refused)
            });
            let error = match result {
                Ok(done) => return Ok(done),
                Err(error) => error,
            };
            self.note_rot(&error);
            let newest = self.newest()?;
            if newest.checkpoint == self.revision.checkpoint {
                return Err(error);
            }
            self.adopt(newest);
            // Such an error has taken all the time that servers are waited for. With that time
            // again for each revision, repairs could keep a hopeless read going for minutes.
            if may_pass(&error) {
                self.session.wait(self.access.update());
                let access = self.access.without_retries();
                let reader = DirectReader::open(self.session, &access, &self.revision.checkpoint)?;
                // From its start, the read may take as long again to come to the bytes that it lacks.
                if let Some((reader, refused)) = reader.as_ref().zip(refused) {
                    reader.try_refused(&refused)?;
                }
                return work(reader.as_ref());
            }
        }
    }

    fn open_reader(&mut self) -> Result<Option<Arc<DirectReader>>> {
        match self.reader.as_ref().map(|reader| reader.as_ref().map(KeptReader::get)) {
            Some(None) => return Ok(None),
            Some(Some(Some(reader))) => return Ok(Some(reader)),
            // It has made way for another file's.
            Some(Some(None)) => {}
            None => self.session.wait(self.access.update()),
        }
        let reader = DirectReader::open(self.session, &self.access, &self.revision.checkpoint)?;
        let reader = reader.map(Arc::new);
        self.reader = Some(reader.as_ref().map(KeptReader::keep));
        Ok(reader)
    }

    /// Has the aggregators read `runs`.
    pub fn load(
        &mut self,
        comm: Comm,
        runs: &dyn AccessRuns,
        memory: Arc<dyn RankMemory>,
    ) -> Result<u64> {
        let size = self.revision.checkpoint.size;
        self.with_team(comm, |team| team.read(runs.spans(), size, memory))
    }
}
