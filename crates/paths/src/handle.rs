//! One open of a draft, on one rank.
//!
//! Invariant: MPI changes a draft only once the previous version is safe from that, or has been replaced.

use std::fs::File;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, thread};

use rustix::fs::OFlags;
use sheaf_core::codec::{decode, encode};
use sheaf_core::comm::Comm;
use sheaf_core::open_file::Edit;
use sheaf_core::provisional::{Edits, Verdict};
use sheaf_core::timeouts;
use sheaf_fs::CheckedFile;

use crate::beginning::{Clobber, Request};
use crate::closing::{self, Changes, Ended, Ending};
use crate::copy::{Copy, Work, copy_share};
use crate::debts::{Debts, Span};
use crate::departures::Departure;
use crate::descriptors::{self, Held};
use crate::endings::{self, Undecided};
use crate::entry::{Status, Version};
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::guard::Guard;
use crate::place::{Note, Place, random};
use crate::provisional::Progress;
use crate::reading::ReaderNote;
use crate::record::{Access, Draft, Locked, Member, PreviousCopy, Record, Stage, Wait};
use crate::rivals::{self, Own, conflict};
use crate::undo::Undo;
use crate::unfinished;
use crate::writers::Writer;
use crate::{previous, provisional, replaced, survey};

/// How many handles this process has ended. Any of those may have committed or spoiled a draft that others share.
static ENDS: AtomicU64 = AtomicU64::new(0);

/// What one rank has of the file itself, from just before MPI's open.
#[derive(Debug, Default)]
pub struct Found {
    /// Whether the file is its own draft.
    keeps_inode: bool,
    /// Its device and inode, if so.
    identity: Option<(u64, u64)>,
    /// What the file is copied through, if it can no longer be opened by then.
    held: Option<Held>,
}

impl Found {
    pub fn is_identified(&self) -> bool {
        self.identity.is_some()
    }

    pub fn at(place: &Place, stage: Stage, keeps_inode: bool) -> Self {
        let file = place.file();
        let hold = || Held::new(file.open_as(OFlags::RDONLY | OFlags::NONBLOCK).ok()?);
        Self {
            keeps_inode,
            identity: keeps_inode.then(|| file.identity()).flatten(),
            held: (!stage.allows(Access::Write)).then(hold).flatten(),
        }
    }
}

/// Whether the record is known to say that a handle changes the draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Announced {
    No,
    /// This rank knows it.
    Alone,
    /// All its ranks know it.
    Together,
}

/// One rank's part in an open. The methods that take ranks of `comm` are collective over those of the open.
#[derive(Debug)]
pub struct Handle {
    place: Place,
    job: u64,
    draft: u64,
    /// False for a reader of the file itself, which is here only for its note, or to delete the file.
    has_draft: bool,
    _reader_note: Option<Arc<ReaderNote>>,
    /// Set if the file is left to MPI. The job's record then knows nothing of the handle.
    guard: Option<Guard>,
    found: Found,
    is_whole_job: bool,
    /// What the record knows this open by.
    number: u64,
    group: u64,
    writes: bool,
    listing: Option<Writer>,
    /// The draft has reached this stage, at least.
    stage: Stage,
    /// The same, as all the ranks know it. It decides whether they communicate, so they must agree.
    agreed_stage: Stage,
    announced: Announced,
    has_changed: bool,
    /// What this rank has done to the draft. The caller adds the bytes of each write.
    pub edits: Edits,
    is_update: bool,
    /// Whether the close is to fail because the program has left its save unfinished.
    pub is_unfinished: bool,
    is_unsynced: bool,
    /// Whether MPI is in a call that changes the draft.
    is_changing: bool,
    /// Whether it has had a collective write, whose bytes any of its ranks may have written.
    has_written_together: bool,
    /// This rank's own descriptor of the draft, if it keeps one.
    descriptor: Option<File>,
    /// Why a change has failed, if one has.
    loss: Option<ErrorKind>,
    /// Whether the file system has refused a change for lack of room.
    has_lacked_room: bool,
    /// Whether a failed write would go unnoticed. Emptying the draft does not mend that.
    is_unwatched: bool,
    debts: Debts,
    /// The number of the note that keeps other handles from committing while there are debts.
    debts_note: u64,
    /// Whether this handle has emptied a draft that lacked a write.
    has_excused_loss: bool,
    /// Whether the draft has been left without the file's tail, for a resize that is yet to be made.
    has_cut_early: bool,
    is_kept_for_user: bool,
    /// Whether this rank has seen that another handle's close has failed.
    is_stranded: bool,
    /// What [`ENDS`] was when this rank last looked for that.
    ends_at_last_check: Option<u64>,
    /// What [`ENDS`] was when this rank last looked whether the draft had been committed.
    ends_at_last_look: Option<u64>,
    /// On the leader, what an abort has to put back.
    undo: Option<Undo>,
    /// MPI's descriptor, if it reads the file itself.
    pub being_read: Option<RawFd>,
    /// What the user must be told, until the caller takes it.
    pub notice: Option<String>,
}

/// Keeps the job's other handles from committing a draft that lacks a write.
pub struct Alarm {
    place: Place,
    draft: u64,
}

impl Alarm {
    /// The record is not used for this, because the disk may be too full to write it.
    pub fn raise(&self) {
        self.place.make_note(self.draft, Note::Flawed).ok();
    }
}

impl Handle {
    pub(crate) fn new(
        place: &Place,
        request: Request,
        draft: u64,
        member: Member,
        stage: Stage,
        found: Found,
    ) -> Self {
        let Request { job, is_whole_job, .. } = request;
        let Member { number, group, writes, .. } = member;
        Self {
            place: place.clone(),
            job,
            draft,
            has_draft: true,
            _reader_note: None,
            guard: None,
            found,
            is_whole_job,
            number,
            group,
            writes,
            listing: writes.then(|| Writer::list(place, job, draft, false)),
            stage,
            agreed_stage: stage,
            announced: Announced::No,
            has_changed: false,
            edits: Edits {
                cut: (request.clobber != Clobber::Nothing).then_some(0),
                is_by_library: request.is_by_library,
                ..Edits::default()
            },
            is_update: request.is_update,
            is_unfinished: false,
            is_unsynced: false,
            is_changing: false,
            has_written_together: false,
            descriptor: None,
            loss: None,
            has_lacked_room: false,
            is_unwatched: false,
            debts: Debts::default(),
            debts_note: random(),
            has_excused_loss: false,
            has_cut_early: false,
            is_kept_for_user: false,
            is_stranded: false,
            ends_at_last_check: None,
            ends_at_last_look: None,
            undo: None,
            being_read: None,
            notice: None,
        }
    }

    /// `number` stands in for the draft's, and is the same on all ranks.
    pub(crate) fn without_draft(
        place: &Place,
        request: Request,
        number: u64,
        note: Option<Arc<ReaderNote>>,
    ) -> Self {
        let member = Member {
            number,
            group: 0,
            writes: false,
            is_whole_job: request.is_whole_job,
            is_update: false,
        };
        let handle = Self::new(place, request, number, member, Stage::Removed, Found::default());
        Self { has_draft: false, _reader_note: note, ..handle }
    }

    /// For a file that MPI has opened by itself, for writing.
    pub(crate) fn guarded(place: &Place, request: Request, guard: Guard, found: Found) -> Self {
        let Guard { owner, ledger, member, is_announced } = guard;
        let request = Request { job: owner, ..request };
        let unlisted = Member { writes: false, ..member };
        Self {
            guard: Some(guard),
            announced: if is_announced { Announced::Together } else { Announced::No },
            writes: true,
            listing: Some(Writer::list(place, owner, ledger, true)),
            ..Self::new(place, request, ledger, unlisted, Stage::InPlace, found)
        }
    }

    /// Whether MPI has opened the file itself, for writing.
    pub fn is_left_to_mpi(&self) -> bool {
        self.guard.is_some()
    }

    /// Whether the draft has yet to take the file's name. All ranks get the same answer.
    pub fn awaits_rename(&self) -> bool {
        self.guard.is_none() && self.agreed_stage.awaits_rename()
    }

    /// Comes before a library's emptying of a draft that is in place.
    pub(crate) fn prepare_undo(&mut self) -> Result<()> {
        self.undo = Undo::prepare(&self.place, self.job, self.draft)?;
        Ok(())
    }

    /// Follows an open that has made the file.
    pub(crate) fn note_creation(&mut self) {
        self.edits.resize(0);
        self.note_change();
    }

    fn note_change(&mut self) {
        self.has_changed = true;
        self.is_unsynced = true;
    }

    /// Whether this rank has changed the file through the handle.
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// Makes the close answer for the changes of a handle that has ended with [`Ending::HandOver`].
    pub fn take_over_changes(&mut self) {
        self.has_changed = true;
    }

    /// The file.
    pub fn place(&self) -> &Place {
        &self.place
    }

    /// The draft's device and inode, as this node sees them. A caller that cannot know those cannot
    /// watch for failed writes, so the close of a handle that writes then fails.
    pub fn identify(&mut self) -> Option<(u64, u64)> {
        let found = match self.found.keeps_inode {
            true => self.found.identity,
            false => self.place.draft(self.draft).identity(),
        };
        self.is_unwatched = found.is_none();
        self.after(false, false);
        found
    }

    /// A number that all the job's handles on this draft have, and no others.
    pub fn draft(&self) -> u64 {
        self.draft
    }

    /// Makes the draft ready for an `edit` or else a read, by all the ranks of `comm` or else by this one alone.
    ///
    /// # Errors
    /// If the file could not be copied. MPI must then not make the access.
    pub fn before(&mut self, comm: Option<Comm>, edit: Option<Edit>) -> Result<()> {
        // MPI refuses a change through a handle that only reads.
        let Some(edit) = edit.filter(|_| self.writes) else {
            return self.prepare(comm, Access::Read);
        };
        let (Edit::Resize(size) | Edit::Extend(size)) = edit else {
            if edit.is_change(None) {
                self.note_change();
            }
            // In a collective call, MPI may have a rank with no bytes write those of others.
            return self.prepare(comm, Access::Write);
        };
        let ranks = comm.unwrap_or(Comm::ALONE);
        let is_change = ranks.rank == 0 && edit.is_change(self.size());
        let [is_change, largest, not_least] = ranks.max_each([is_change.into(), size, !size]);
        if is_change > 0 {
            self.note_change();
        }
        let will_be_refused = largest != !not_least || largest > i64::MAX as u64;
        match edit {
            // Some libraries set the size that the file has, at every close.
            Edit::Resize(_) if is_change == 0 => Ok(()),
            Edit::Resize(_) if !will_be_refused => {
                self.edits.resize(size);
                self.prepare(comm, Access::Resize(size))
            }
            // To allocate space, MPI writes back what it reads.
            _ => self.prepare(comm, Access::Write),
        }
    }

    fn prepare(&mut self, comm: Option<Comm>, access: Access) -> Result<()> {
        if access == Access::Write {
            // The new version may need the room.
            self.undo = None;
        }
        let changes = access != Access::Read;
        self.is_changing |= changes;
        self.has_written_together |= changes && comm.is_some_and(|comm| comm.size > 1);
        let checked = self.check_for_failed_close(comm);
        let announced = checked.and_then(|()| if changes { self.announce(comm) } else { Ok(()) });
        let ready = announced.and_then(|()| match comm {
            Some(comm) if !self.agreed_stage.allows(access) => {
                self.separate(comm, access).map(|()| self.agreed_stage = self.stage)
            }
            None if !self.stage.allows(access) => self.separate(Comm::ALONE, access),
            _ => Ok(()),
        });
        if changes && let Err(error) = &ready {
            self.note_loss(error.kind);
        }
        if changes && ready.is_ok() && comm.is_none_or(|comm| comm.rank == 0) {
            self.look_for_commit().ok();
        }
        ready.map_err(|error| error.explained(|why| format!("cannot use {}: {why}", self.place)))
    }

    /// Comes before each change. Until the first, another handle's close may have committed the draft
    /// with no copy, so its stage is read again.
    fn announce(&mut self, comm: Option<Comm>) -> Result<()> {
        let wanted = if comm.is_some() { Announced::Together } else { Announced::Alone };
        if self.announced >= wanted {
            return Ok(());
        }
        let stage =
            comm.unwrap_or(Comm::ALONE).lead(|| self.join_changers().map(|it| it as u64))?;
        self.reach(Stage::ALL[stage as usize]);
        if comm.is_some() {
            self.agreed_stage = self.stage;
        }
        self.announced = wanted;
        Ok(())
    }

    /// Gives the draft's stage.
    fn join_changers(&self) -> Result<Stage> {
        if let Some(guard) = self.guard {
            return guard
                .announce(&self.place)
                .map(|()| self.stage)
                .map_err(previous::explain_refusal);
        }
        // A rival has taken a draft that the record lacks. The close says so.
        if Record::read(&self.place, self.job)?.draft(self.draft).is_none() {
            return Ok(self.stage);
        }
        let is_listed =
            |draft: &Draft| draft.awaits_all_writers() || draft.changers.contains(&self.number);
        let mut locked = match self.lock_unless(is_listed)? {
            Ok(locked) => locked,
            Err(stage) => return Ok(stage),
        };
        let Some(draft) = locked.record.draft(self.draft) else { return Ok(self.stage) };
        if is_listed(draft) {
            return Ok(draft.stage);
        }
        closing::add_changer(&self.place, self.job, draft, self.number, self.group)?;
        let stage = draft.stage;
        locked.save()?;
        Ok(stage)
    }

    /// The draft's size, if its name still leads to it.
    fn size(&self) -> Option<u64> {
        let found = match self.found.keeps_inode {
            true => self.place.file().status().ok()?.filter(|found| self.is_own_inode(found)),
            false => self.place.draft(self.draft).status().ok()?,
        };
        Some(found?.version.size)
    }

    fn is_own_inode(&self, found: &Status) -> bool {
        self.found.identity == Some((found.device, found.version.inode))
    }

    /// Fails once another handle's close has. The draft will then never be the file, so a read would
    /// give bytes that the file does not have, and a write would miss it.
    fn check_for_failed_close(&mut self, comm: Option<Comm>) -> Result<()> {
        if !self.agreed_stage.awaits_rename() {
            return Ok(());
        }
        let ends = Some(ENDS.load(Ordering::Relaxed));
        let has_ended_any = std::mem::replace(&mut self.ends_at_last_check, ends) != ends;
        let is_due = match comm {
            Some(comm) => comm.rank == 0,
            // A whole job's writes must not each ask the server of names. Their close fails anyway.
            None => has_ended_any || !(self.is_whole_job && self.writes),
        };
        if is_due && !self.is_stranded {
            self.is_stranded =
                matches!(self.place.note(self.draft, Note::Failed).status(), Ok(Some(_)));
        }
        let why = "the close of another of this job's handles on it has failed. Open it again";
        let verdict = if self.is_stranded { Err(ErrorKind::Io.because(why)) } else { Ok(()) };
        comm.unwrap_or(Comm::ALONE).agree(verdict)
    }

    /// Has the user told before a change in place, since the job may not live to close the file. To
    /// look before every write would cost too much, so another process's commit may show only at the close.
    fn look_for_commit(&mut self) -> Result<()> {
        let ends = Some(ENDS.load(Ordering::Relaxed));
        if std::mem::replace(&mut self.ends_at_last_look, ends) == ends {
            return Ok(());
        }
        let is_news = |draft: &&mut Draft| draft.is_committed_without_notice();
        if Record::read(&self.place, self.job)?.draft(self.draft).filter(is_news).is_none() {
            return Ok(());
        }
        let mut locked = Locked::take(&self.place, self.job)?;
        if let Some(draft) = locked.record.draft(self.draft).filter(is_news) {
            draft.is_unprotected = true;
            self.notice = Some(closing::notice_of_late_write(&self.place, self.job));
            locked.save()?;
        }
        Ok(())
    }

    /// Notes how MPI's change or sync has ended. One that was `refused`, as for a bad argument, has
    /// changed nothing. One that `has_failed` in the file system may have been made in part.
    pub fn after(&mut self, was_refused: bool, has_failed: bool) {
        self.is_changing = false;
        let has_cut_early = std::mem::take(&mut self.has_cut_early);
        if self.writes && (has_failed || self.is_unwatched || (was_refused && has_cut_early)) {
            self.note_loss(ErrorKind::Io);
        }
    }

    /// Follows a blocking write of `span`, by all the ranks of `comm` or else by this one alone. If
    /// it has failed in the file system, the program can make that good by writing the span again.
    pub fn after_write(
        &mut self,
        comm: Option<Comm>,
        span: Option<Span>,
        was_refused: bool,
        has_failed: bool,
    ) {
        // Any rank may have been writing any other's bytes.
        let comm = comm.unwrap_or(Comm::ALONE);
        let [was_refused, has_failed] = comm.any_each([was_refused, has_failed]);
        // The error may be an earlier write's, which only a descriptor from before is told again.
        let span = span.filter(|_| self.writes && self.descriptor.is_some());
        let note = self.debts_note;
        match span {
            Some(span) if has_failed => {
                self.debts.add(span);
                if !self.debts.is_empty() {
                    self.place.make_note_of(self.draft, note, Note::Flawed).ok();
                }
            }
            Some(span) if !was_refused && !self.debts.is_empty() => {
                self.debts.repay(span);
                if self.debts.is_empty() {
                    self.place.note(note, Note::Flawed).remove_note().ok();
                }
            }
            _ => {}
        }
        self.after(was_refused, has_failed && span.is_none());
    }

    /// Has a close that fails for a lost write give [`ErrorKind::NoSpace`].
    pub fn note_lack_of_room(&mut self) {
        self.has_lacked_room = true;
    }

    fn loss(&self) -> Option<ErrorKind> {
        self.loss.or((!self.debts.is_empty()).then_some(ErrorKind::Io))
    }

    /// Follows a resize. A draft that `is_empty` now lacks no write, so a save that has failed can be
    /// made again. Other handles that have lost a write still fail their own closes.
    pub fn after_resize(&mut self, comm: Comm, is_empty: bool) {
        let is_flawless = || self.place.flaws(self.draft).is_ok_and(|flaws| flaws.is_empty());
        let is_noted = is_empty && comm.rank == 0 && !is_flawless();
        let [has_bytes, has_lost] = comm.any_each([!is_empty, is_noted || self.loss().is_some()]);
        if has_bytes || !has_lost {
            return;
        }
        self.has_excused_loss = true;
        // No rank returns before this, or the note of its next failure could be removed.
        comm.lead(|| self.place.remove_flaws(self.draft).map_err(Error::from)).ok();
        self.debts = Debts::default();
        self.loss = None;
    }

    /// For a caller that learns of a failed write while this handle is busy.
    pub fn alarm(&self) -> Alarm {
        Alarm { place: self.place.clone(), draft: self.draft }
    }

    /// Tells the job's other handles at once, since one of them may be closed first.
    fn note_loss(&mut self, kind: ErrorKind) {
        // Each time, since another handle may have emptied the draft after the last.
        self.alarm().raise();
        self.loss = Some(kind);
        self.has_lacked_room |= kind == ErrorKind::NoSpace;
    }

    /// Keeps the previous version whole from now on, whoever changes the draft.
    pub(crate) fn separate_at_once(&mut self, comm: Comm) -> Result<()> {
        self.announce(Some(comm))?;
        self.separate(comm, Access::Write)?;
        self.agreed_stage = self.stage;
        Ok(())
    }

    /// Copies the file, so that its previous version is safe from changes, unless another process has done so.
    fn separate(&mut self, comm: Comm, access: Access) -> Result<()> {
        for pause in timeouts::PATH_FAULT_PAUSES {
            self.try_to_separate(comm, access, true)?;
            if self.stage.allows(access) {
                return Ok(());
            }
            thread::sleep(pause);
        }
        self.try_to_separate(comm, access, false)
    }

    /// If it `may_repeat`, a fault leaves a file that keeps its inode uncopied.
    fn try_to_separate(&mut self, comm: Comm, access: Access, may_repeat: bool) -> Result<()> {
        // A rank that is still in an independent call may need the lock before it can come here.
        comm.barrier();
        let place = &self.place.clone();
        let mut locked = None;
        let mut copy = Err(conflict());
        let [stage, length, source_inode, target_inode] = comm.lead(|| -> Result<_> {
            let mut lock = match self.lock_unless(|draft| draft.stage.allows(access))? {
                Ok(lock) => lock,
                Err(stage) => return Ok([stage as u64, 0, 0, 0]),
            };
            let draft = lock.record.draft(self.draft).ok_or_else(conflict)?;
            if draft.stage.allows(access) {
                return Ok([draft.stage as u64, 0, 0, 0]);
            }
            let needs_copy = self.needs_copy(draft)?;
            let stage = draft.stage;
            if !needs_copy {
                lock.save()?;
                return Ok([stage as u64, 0, 0, 0]);
            }
            copy = Copy::begin(place, draft, access, self.held());
            locked = Some(lock);
            let work = copy.as_ref().map(|copy| copy.work).unwrap_or_default();
            Ok([stage as u64, work.length, work.source_inode, work.target_inode])
        })?;
        self.reach(Stage::ALL[stage as usize]);
        if self.stage.allows(access) {
            return Ok(());
        }

        let work = Work { length, source_inode, target_inode };
        let copied = comm.agree(copy_share(comm, place, self.draft, self.stage, work, self.held()));
        self.has_cut_early = self.stage == Stage::Hollow && matches!(access, Access::Resize(_));
        let [stage] = comm.lead(|| -> Result<_> {
            let mut locked = locked.take().expect("the leader has the lock");
            let own = Own { job: self.job, drafts: locked.record.ids() };
            let draft = locked.record.draft(self.draft).expect("it was there under this lock");
            let copy = copy.and_then(|copy| copied.map(|()| copy));
            if draft.stage == Stage::Hollow {
                copy?.finish_draft(place, draft)?;
            } else {
                let finished = copy.and_then(|copy| copy.finish_previous(place, draft, &own));
                self.after_copy_of_previous(draft, finished, may_repeat)?;
            }
            let stage = draft.stage;
            locked.save()?;
            if stage == Stage::Removed {
                place.remove_draft(self.draft);
            }
            Ok([stage as u64])
        })?;
        self.reach(Stage::ALL[stage as usize]);
        Ok(())
    }

    fn held(&self) -> Option<&File> {
        self.found.held.as_ref().map(Held::file)
    }

    fn reach(&mut self, stage: Stage) {
        self.stage = stage;
        if stage.allows(Access::Write) {
            self.found.held = None;
        }
    }

    /// Says whether the file has to be copied for `draft`. If not, that is now ready for changes.
    fn needs_copy(&self, draft: &mut Draft) -> Result<bool> {
        if draft.stage == Stage::Hollow {
            return Ok(true);
        }
        if closing::follow_unlink(&self.place, self.job, draft)? {
            return Ok(false);
        }
        // The file has what a failed save has left, so a new copy would replace the only whole version.
        let is_inherited = previous::exists(&self.place, self.job)?;
        if is_inherited {
            draft.copy = Some(PreviousCopy::Inherited);
            draft.stage = Stage::InPlace;
        }
        Ok(!is_inherited)
    }

    fn after_copy_of_previous(
        &mut self,
        draft: &Draft,
        finished: Result<()>,
        may_repeat: bool,
    ) -> Result<()> {
        let place = &self.place;
        let Err(error) = finished else {
            let copy = place.previous(self.job).path();
            self.notice = draft.keeps_inode.map(|reason| {
                format!(
                    "{place} is written in place, since {}. \
                     Until it is closed, its previous version is in {}",
                    reason.as_str(),
                    copy.display()
                )
            });
            return Ok(());
        };
        place.note(draft.id, Note::Copy).remove().ok();
        match error.kind {
            ErrorKind::Io if may_repeat => Ok(()),
            _ => Err(previous::explain_refusal(error)),
        }
    }

    /// Gives the lock, or else the stage of a draft that `is_ready`. The ranks that wait for one rank's copy
    /// thus need not each take the lock in turn.
    fn lock_unless(
        &self,
        is_ready: impl Fn(&Draft) -> bool,
    ) -> Result<std::result::Result<Locked, Stage>> {
        let mut wait = Wait::beside(&self.place);
        loop {
            let mut record = Record::read(&self.place, self.job)?;
            if let Some(draft) = record.draft(self.draft).filter(|draft| is_ready(draft)) {
                return Ok(Err(draft.stage));
            }
            match Locked::try_take(&self.place, self.job, &mut wait)? {
                Some(locked) => return Ok(Ok(locked)),
                None => wait.pause()?,
            }
        }
    }

    /// Begins a close with this `ending`, and says whether the ranks must sync.
    pub fn begin_close(&mut self, comm: Comm, ending: Ending) -> bool {
        // MPI's descriptor, which is about to go, may be all that leads to a renamed directory.
        self.place.dir.hold_top();
        if self.found.keeps_inode && self.writes {
            // It may be all that leads to the file, too.
            self.descriptor = self.descriptor.take().or_else(|| self.open_descriptor().ok());
            // A descriptor of the program's may have written, and other names outlast a deletion.
            return true;
        }
        let is_doomed = ending == Ending::Delete && self.place.link.is_none();
        comm.any(self.is_unsynced && !is_doomed)
    }

    /// Opens the descriptor for [`Self::sync`] before any change. One that is opened later is not told
    /// of a failed write-back that another descriptor has been told of.
    pub fn keep_descriptor(&mut self) {
        if self.writes {
            self.descriptor = self.open_descriptor().ok();
        }
    }

    /// The descriptor through which the caller must read each change back, if the file system can lose one
    /// in silence. So it must if that is not known. Without a descriptor, the close then fails.
    pub fn reader(&mut self) -> Option<&File> {
        let is_needed = insist(|| match &self.descriptor {
            Some(draft) => CheckedFile::reads_back(draft),
            None => CheckedFile::reads_back(&self.place.dir.open_as(OFlags::PATH)?),
        });
        if matches!(is_needed, Ok(false)) {
            return None;
        }
        self.descriptor = self.descriptor.take().or_else(|| self.open_descriptor().ok());
        self.is_unwatched |= self.descriptor.is_none();
        self.after(false, false);
        self.descriptor.as_ref()
    }

    fn open_descriptor(&self) -> io::Result<File> {
        let keeps_inode = self.found.keeps_inode;
        let draft = if keeps_inode { self.place.file() } else { self.place.draft(self.draft) };
        // Whoever may write the folder can put a pipe in the draft's place.
        let open = |access: OFlags| draft.open_as(access | OFlags::NONBLOCK);
        let by_name = insist(|| open(OFlags::RDONLY).or_else(|_| open(OFlags::WRONLY)));
        let is_own = |file: &File| Status::of(file).is_ok_and(|found| self.is_own_inode(&found));
        if !keeps_inode || by_name.as_ref().is_ok_and(is_own) {
            return by_name;
        }
        // The program has removed the name, and MPI's descriptor still leads to the file.
        let listed = descriptors::list(|name, is_deleted| is_deleted || name == self.place.name())?;
        let of_mpi = listed.iter().find(|it| self.found.identity == Some((it.device, it.inode)));
        of_mpi.ok_or(io::ErrorKind::NotFound)?.open_again()
    }

    /// Syncs what this rank has changed. MPI's sync cannot be trusted with that: MPICH's skips a rank
    /// whose writes were all nonblocking, and OMPIO's is refused while any file has a request.
    ///
    /// # Errors
    /// If the file system fails the sync. The draft is then never committed.
    pub fn sync(&mut self) -> Result<()> {
        let synced = match &self.descriptor {
            Some(descriptor) => descriptor.sync_all().map(Some),
            None => if_present(self.open_descriptor().and_then(|opened| opened.sync_all())),
        };
        match synced {
            Ok(Some(())) => self.is_unsynced = false,
            // That is no error if the job has deleted the file, and the close finds out.
            Ok(None) => self.note_loss(ErrorKind::Conflict),
            Err(error) => {
                let error = Error::from(error);
                self.note_loss(error.kind);
                return Err(error.explained(|why| format!("cannot sync {}: {why}", self.place)));
            }
        }
        Ok(())
    }

    /// Whether every process of the job has the handle.
    pub fn is_whole_job(&self) -> bool {
        self.is_whole_job
    }

    /// Follows the program's sync of another handle on the draft, which covers this rank's changes so far.
    pub fn sync_beside(&mut self, is_by_whole_job: bool) {
        let is_covered = is_by_whole_job || !self.has_written_together;
        if self.is_unsynced && is_covered && !self.is_changing {
            // A failure is noted, and fails the close.
            self.sync().ok();
        }
    }

    /// Follows the program's own sync. From then on only the user removes the draft, if the job dies.
    ///
    /// # Errors
    /// If that cannot be promised.
    pub fn after_sync(&mut self, comm: Comm) -> Result<()> {
        if self.found.keeps_inode || self.is_kept_for_user || !comm.any(self.has_changed) {
            return Ok(());
        }
        let keep = || {
            let Err(error) = rivals::keep_for_user(&self.place, self.draft) else { return Ok(()) };
            // Another handle may just have committed the draft, under this lock.
            let mut locked = Locked::take(&self.place, self.job)?;
            match locked.record.draft(self.draft).map(|draft| draft.stage) {
                Some(Stage::InPlace | Stage::Removed) => Ok(()),
                _ => Err(error.explained(|why| format!("cannot sync {}: {why}", self.place))),
            }
        };
        comm.lead(keep)?;
        self.is_kept_for_user = true;
        Ok(())
    }

    /// Takes this rank's changes for unsynced, since the program has not asked for the syncs so far.
    pub fn discount_syncs(&mut self) {
        self.is_unsynced |= self.has_changed;
    }

    /// Whether the program has emptied the draft after a failure only to free its room. That is no save.
    fn is_given_up(&self) -> bool {
        self.has_excused_loss && self.size().is_none_or(|size| size == 0)
    }

    /// Ends the open, once it has been synced for the last time.
    ///
    /// # Errors
    /// If a change through this handle is not at the file's name, or may not outlast a loss of power.
    pub fn end(mut self, comm: Comm, ending: Ending) -> Result<Ended> {
        drop(self.listing.take());
        survey::look_again(&self.place);
        if !self.has_draft {
            if ending == Ending::Delete {
                comm.lead(|| closing::delete_after_reading(&self.place, self.job))?;
            }
            return Ok(Ended::default());
        }
        let [has_changed, is_unsynced, has_lacked_room] =
            comm.any_each([self.has_changed, self.is_unsynced, self.has_lacked_room]);
        let loss = comm.agree(self.loss().map_or(Ok(()), |kind| Err(kind.because(""))));
        let is_abort = ending == Ending::Abort;
        let undo = self.undo.take().filter(|_| is_abort);
        // Once the bytes are back, nothing is left to abort. Only the leader knows that.
        let ending = if undo.is_some() { Ending::Commit } else { ending };
        let edits = (has_changed && !is_abort).then(|| self.edits.of_all(comm));
        let undone = undo.map_or(Ok(()), |undo| undo.apply(&self.place));
        let changes = if let Err(Error { kind, .. }) = undone {
            Changes::Flawed(kind, "it was emptied in place, and its bytes could not be put back")
        } else if loss.is_err() && has_lacked_room {
            Changes::Flawed(ErrorKind::NoSpace, "a write or a sync has failed for lack of room")
        } else if let Err(Error { kind, .. }) = loss {
            Changes::Flawed(kind, "a write or a sync has failed")
        } else if comm.rank == 0 && self.is_given_up() {
            Changes::Flawed(ErrorKind::Io, "a write has failed, and it was then left empty")
        } else if is_unsynced && self.guard.is_none() {
            Changes::Flawed(ErrorKind::Io, "it was still open at MPI_Finalize, and was not synced")
        } else if has_changed {
            Changes::Synced
        } else {
            Changes::None
        };
        let member = Member {
            number: self.number,
            group: self.group,
            writes: self.writes,
            is_whole_job: self.is_whole_job,
            is_update: self.is_update,
        };
        let edits = edits.as_ref().filter(|_| changes == Changes::Synced);
        let leave = || match self.guard {
            Some(guard) => guard.end(&self.place, ending, changes, edits),
            None => {
                closing::leave(&self.place, self.job, self.draft, member, ending, changes, edits)
            }
        };
        let mut ended = Ended::default();
        let left = comm.lead(|| -> Result<[u64; 2]> {
            ended = leave()?;
            Ok([ended.has_kept_replaced.into(), ended.progress.is_some().into()])
        });
        ENDS.fetch_add(1, Ordering::Relaxed);
        let mut may_be_cut_short = false;
        if let Ok([_, 1]) = left {
            let sent = comm.lead_with_bytes(|| Ok(encode(&ended.progress))).unwrap_or_default();
            if let Ok(Some(progress)) = decode::<Option<Progress>>(&sent) {
                may_be_cut_short = progress.save.verdict() == Verdict::MayBeCutShort;
                provisional::remember(&self.place, progress);
            }
        }
        if let Ok([1, _]) = left {
            replaced::remember(comm, &self.place, self.draft, self.is_whole_job, may_be_cut_short);
        }
        if let Err(error) = left {
            if self.is_unfinished && comm.rank == 0 {
                let digest = self.place.version().unwrap_or_default().map(Version::digest);
                endings::remember(&self.place, self.job, Undecided::Unfinished(self.draft, digest));
                // Without this note, the ranks of this open still refuse the older save by themselves.
                unfinished::tell_own_job(&self.place, self.job).ok();
            }
            // The fault may have kept the leader from the record, and any rank may lead the next open.
            let spoils = changes != Changes::None;
            Departure { member, spoils, unsaved: None }.remember();
            if spoils && comm.rank != 0 && Record::still_lists(&self.place, self.job, member) {
                self.alarm().raise();
            }
            // No rank may tell others that this close is over before they can see that it has failed.
            comm.barrier();
            return Err(error);
        }
        if is_abort {
            let has_copy = || previous::exists(&self.place, self.job).unwrap_or(true);
            let is_left_torn = comm.rank == 0 && ending == Ending::Abort && has_copy();
            if is_left_torn {
                unfinished::tell_own_job(&self.place, self.job).ok();
            }
            ended.is_left_torn = comm.any(is_left_torn);
        }
        Ok(ended)
    }
}
