//! One open of a draft, on one rank.
//!
//! Invariant: MPI changes a draft only once that is apart from the file, or has been committed.

use std::fs::File;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{io, thread};

use rustix::fs::OFlags;
use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::closing::{self, Changes, Ended, Ending, IN_PLACE};
use crate::copy::{Copy, Work, copy_share};
use crate::debts::{Debts, Span};
use crate::departures::Departure;
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::flush::Flusher;
use crate::original;
use crate::place::{Note, Place, random};
use crate::record::{Access, Draft, Locked, Member, Record, Stage, Wait};
use crate::rivals::{self, conflict};
use crate::undo::Undo;
use crate::writers::Writer;

/// How many handles this process has ended. Any of those may have committed a draft that others share.
static ENDS: AtomicU64 = AtomicU64::new(0);

/// One rank's part in an open. The methods that take ranks of `comm` are collective over those of the open.
#[derive(Debug)]
pub struct Handle {
    place: Place,
    job: u64,
    draft: u64,
    /// False for a reader of the file itself, which is here only to delete that at the close.
    has_draft: bool,
    /// What the record knows this open by.
    number: u64,
    writes: bool,
    listing: Option<Writer>,
    /// The draft has reached this stage, at least.
    stage: Stage,
    /// The same, as all the ranks know it. It decides whether they communicate, so they must agree.
    agreed_stage: Stage,
    has_changed: bool,
    is_unsynced: bool,
    /// This rank's own descriptor of the draft, if it keeps one.
    descriptor: Option<File>,
    /// Why a change has failed, if one has.
    loss: Option<ErrorKind>,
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
    /// Whether the draft is the file's own inode, and this rank has changed nothing yet.
    must_announce_alone: bool,
    /// The same for a collective change. It decides whether the ranks communicate, so they must agree.
    must_announce_together: bool,
    /// What [`ENDS`] was when this rank last looked whether the draft had been committed.
    ends_at_last_look: Option<u64>,
    /// On the leader, what an abort has to put back.
    undo: Option<Undo>,
    /// Why the file has had to be left unprotected, until the caller takes it.
    pub obstacle: Option<String>,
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
    pub(crate) fn new(place: &Place, job: u64, draft: u64, member: Member, stage: Stage) -> Self {
        let Member { number, writes } = member;
        Self {
            place: place.clone(),
            job,
            draft,
            has_draft: true,
            number,
            writes,
            listing: writes.then(|| Writer::list(place, job, draft)),
            stage,
            agreed_stage: stage,
            has_changed: false,
            is_unsynced: false,
            descriptor: None,
            loss: None,
            is_unwatched: false,
            debts: Debts::default(),
            debts_note: random(),
            has_excused_loss: false,
            has_cut_early: false,
            is_kept_for_user: false,
            must_announce_alone: false,
            must_announce_together: false,
            ends_at_last_look: None,
            undo: None,
            obstacle: None,
        }
    }

    /// `number` stands in for the draft's, and is the same on all ranks.
    pub(crate) fn without_draft(place: &Place, job: u64, number: u64) -> Self {
        let member = Member { number, writes: false };
        Self { has_draft: false, ..Self::new(place, job, number, member, Stage::Removed) }
    }

    /// Notes that the draft is the file's own inode.
    pub(crate) fn note_own_inode(&mut self) {
        self.must_announce_alone = true;
        self.must_announce_together = true;
    }

    /// Comes before a library's emptying of a draft that is in place.
    pub(crate) fn prepare_undo(&mut self) -> Result<()> {
        self.undo = Undo::prepare(&self.place, self.job, self.draft)?;
        Ok(())
    }

    pub(crate) fn note_change(&mut self) {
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
        let found = self.place.draft(self.draft).identity();
        self.is_unwatched = found.is_none();
        self.after(false, false);
        found
    }

    /// A number that all the job's handles on this draft have, and no others.
    pub fn draft(&self) -> u64 {
        self.draft
    }

    /// Makes the draft ready for an access, by all the ranks of `comm` or else by this one alone.
    ///
    /// # Errors
    /// If the file could not be copied. MPI must then not make the access.
    pub fn before(&mut self, comm: Option<Comm>, access: Access) -> Result<()> {
        // MPI refuses a change through a handle that only reads.
        let mut access = if self.writes { access } else { Access::Read };
        if let (Access::Resize(size), Some(comm)) = (access, comm) {
            let has_size = || {
                let found = self.place.draft(self.draft).version();
                found.is_ok_and(|found| found.is_some_and(|found| found.size == size))
            };
            let differs = comm.rank == 0 && !has_size();
            match comm.max_each([differs.into(), size, !size]) {
                // Some libraries set the size that the file has, at every close.
                [0, ..] => return Ok(()),
                // MPI is going to refuse these.
                [_, largest, not_least] if largest != !not_least || largest > i64::MAX as u64 => {
                    access = Access::Write;
                }
                _ => {}
            }
        }
        if access == Access::Write {
            // No abort can follow, and the new version may need the room.
            self.undo = None;
        }
        let changes = access != Access::Read;
        if changes {
            self.note_change();
        }
        let ready = match comm {
            Some(comm) if !self.agreed_stage.allows(access) => {
                self.separate(comm, access).map(|()| self.agreed_stage = self.stage)
            }
            None if !self.stage.allows(access) => self.separate(Comm::ALONE, access),
            _ => Ok(()),
        };
        let ready = ready.and_then(|()| if changes { self.announce_change(comm) } else { Ok(()) });
        if changes && let Err(error) = &ready {
            self.note_loss(error.kind);
        }
        if changes && ready.is_ok() && comm.is_none_or(|comm| comm.rank == 0) {
            self.look_for_commit().ok();
        }
        ready.map_err(|error| error.explained(|why| format!("cannot use {}: {why}", self.place)))
    }

    /// Comes before each change, and acts before the first to a draft that is the file's own inode.
    fn announce_change(&mut self, comm: Option<Comm>) -> Result<()> {
        let is_due =
            if comm.is_some() { self.must_announce_together } else { self.must_announce_alone };
        if is_due {
            let announce = || match &self.descriptor {
                Some(kept) => original::announce_change(kept),
                None => self.open_descriptor().map_or(Ok(()), |it| original::announce_change(&it)),
            };
            comm.unwrap_or(Comm::ALONE).lead(|| announce().map(|()| _ = self.follow_unlink()))?;
            self.must_announce_alone = false;
            self.must_announce_together &= comm.is_none();
        }
        Ok(())
    }

    /// A program may remove the name of a scratch file just after the open. It must then stay gone.
    fn follow_unlink(&self) -> Result<()> {
        let copy = self.place.note(self.draft, Note::Copy);
        if matches!(copy.status(), Ok(None)) {
            return Ok(());
        }
        if self.place.is_missing() {
            let mut locked = Locked::take(&self.place, self.job)?;
            if let Some(draft) = locked.record.draft(self.draft) {
                closing::discard_if_unlinked(&self.place, draft)?;
            }
            locked.save()?;
        }
        // From now on the draft has bytes that only the job's own deletion may drop.
        let _flusher = Flusher::start(&self.place.hidden_dir());
        Ok(copy.remove()?)
    }

    /// Has the user told before a change in place, since the job may not live to close the file. To
    /// look before every write would cost too much, so another process's commit may show only at the close.
    fn look_for_commit(&mut self) -> Result<()> {
        let ends = Some(ENDS.load(Ordering::Relaxed));
        if std::mem::replace(&mut self.ends_at_last_look, ends) == ends {
            return Ok(());
        }
        let is_news = |draft: &&mut Draft| draft.stage == Stage::InPlace && !draft.is_unprotected;
        if Record::read(&self.place, self.job)?.draft(self.draft).filter(is_news).is_none() {
            return Ok(());
        }
        let mut locked = Locked::take(&self.place, self.job)?;
        if let Some(draft) = locked.record.draft(self.draft).filter(is_news) {
            draft.is_unprotected = true;
            self.obstacle = Some(IN_PLACE.into());
            locked.save()?;
        }
        Ok(())
    }

    /// Notes how MPI's change or sync has ended. One that was `refused`, as for a bad argument, has
    /// changed nothing. One that `has_failed` in the file system may have been made in part.
    pub fn after(&mut self, was_refused: bool, has_failed: bool) {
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
    }

    /// Keeps the previous version whole from now on, whoever changes the draft.
    pub(crate) fn separate_at_once(&mut self, comm: Comm) -> Result<()> {
        self.separate(comm, Access::Write)?;
        self.agreed_stage = self.stage;
        Ok(())
    }

    /// Copies the file, so that the draft and the file are apart, unless another process has done so.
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

    /// If it `may_repeat`, a fault leaves a linked draft as it was.
    fn try_to_separate(&mut self, comm: Comm, access: Access, may_repeat: bool) -> Result<()> {
        // A rank that is still in an independent call may need the lock before it can come here.
        comm.barrier();
        let place = &self.place.clone();
        let mut locked = None;
        let mut copy = Err(conflict());
        let [stage, length, source_inode, target_inode] = comm.lead(|| -> Result<_> {
            let mut held = match self.lock_unless_ready(access)? {
                Ok(held) => held,
                Err(stage) => return Ok([stage as u64, 0, 0, 0]),
            };
            let draft = held.record.draft(self.draft).ok_or_else(conflict)?;
            let stage = draft.stage;
            if stage.allows(access) {
                return Ok([stage as u64, 0, 0, 0]);
            }
            copy = Copy::begin(place, draft, access);
            locked = Some(held);
            let work = copy.as_ref().map(|copy| copy.work).unwrap_or_default();
            Ok([stage as u64, work.length, work.source_inode, work.target_inode])
        })?;
        self.stage = Stage::ALL[stage as usize];
        if self.stage.allows(access) {
            return Ok(());
        }

        let work = Work { length, source_inode, target_inode };
        let copied = comm.agree(copy_share(comm, place, self.draft, self.stage, work));
        self.has_cut_early = self.stage == Stage::Hollow && matches!(access, Access::Resize(_));
        let [stage] = comm.lead(|| {
            let mut locked = locked.take().expect("the leader has the lock");
            let draft = locked.record.draft(self.draft).expect("it was there under this lock");
            let finished = copy.and_then(|copy| copied.and_then(|()| copy.finish(place, draft)));
            // A copy keeps this second name until the first change, to show an unlink from a rename.
            if draft.stage == Stage::Linked && finished.is_err() {
                place.note(draft.id, Note::Copy).remove().ok();
            }
            draft.stage = match finished {
                Ok(()) => Stage::Apart,
                Err(error) if draft.stage == Stage::Hollow => return Err(error),
                // The draft is the file's own inode, so the program can go on as without Sheaf.
                Err(error) if error.kind != ErrorKind::Conflict && place.holds(draft.inode)? => {
                    if may_repeat && error.kind == ErrorKind::Io {
                        return Ok([Stage::Linked as u64]);
                    }
                    self.obstacle = error.message.or_else(|| Some("a rank cannot copy it".into()));
                    draft.is_unprotected = true;
                    Stage::InPlace
                }
                Err(_) if place.version()?.is_none() => Stage::Removed,
                Err(error) => return Err(error),
            };
            let stage = draft.stage;
            locked.save()?;
            match stage {
                Stage::InPlace => place.note_in_place(self.draft),
                Stage::Removed => place.remove_draft(self.draft),
                _ => {}
            }
            Ok([stage as u64])
        })?;
        self.stage = Stage::ALL[stage as usize];
        Ok(())
    }

    /// Gives the lock, or else a stage that allows `access`. The ranks that wait for one rank's copy
    /// thus need not each take the lock in turn.
    fn lock_unless_ready(&self, access: Access) -> Result<std::result::Result<Locked, Stage>> {
        let mut wait = Wait::beside(&self.place);
        loop {
            let mut record = Record::read(&self.place, self.job)?;
            match record.draft(self.draft).map(|draft| draft.stage) {
                Some(stage) if stage.allows(access) => return Ok(Err(stage)),
                _ => {}
            }
            match Locked::try_take(&self.place, self.job, &mut wait)? {
                Some(locked) => return Ok(Ok(locked)),
                None => wait.pause()?,
            }
        }
    }

    /// Begins a close with this `ending`, and says whether the ranks must sync.
    pub fn begin_close(&self, comm: Comm, ending: Ending) -> bool {
        // MPI's descriptor, which is about to go, may be all that leads to a renamed directory.
        self.place.dir.hold_top();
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

    fn open_descriptor(&self) -> io::Result<File> {
        let draft = self.place.draft(self.draft);
        // Whoever may write the folder can put a pipe in the draft's place.
        let open = |access: OFlags| draft.open_as(access | OFlags::NONBLOCK);
        insist(|| open(OFlags::RDONLY).or_else(|_| open(OFlags::WRONLY)))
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

    /// Follows the program's own sync. From then on only the user removes the draft, if the job dies.
    ///
    /// # Errors
    /// If that cannot be promised.
    pub fn after_sync(&mut self, comm: Comm) -> Result<()> {
        if self.is_kept_for_user || !comm.any(self.has_changed) {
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

    /// Whether the program has emptied the draft after a failure only to free its room. That is no save.
    fn is_given_up(&self) -> bool {
        let found = || self.place.draft(self.draft).version().ok().flatten();
        self.has_excused_loss && found().is_none_or(|found| found.size == 0)
    }

    /// Ends the open, once it has been synced for the last time.
    ///
    /// # Errors
    /// If a change through this handle is not at the file's name, or may not outlast a loss of power.
    pub fn end(mut self, comm: Comm, ending: Ending) -> Result<Ended> {
        drop(self.listing.take());
        if !self.has_draft {
            if ending == Ending::Delete {
                comm.lead(|| closing::delete_after_reading(&self.place, self.job))?;
            }
            return Ok(Ended::default());
        }
        let [has_changed, is_unsynced] = comm.any_each([self.has_changed, self.is_unsynced]);
        let loss = comm.agree(self.loss().map_or(Ok(()), |kind| Err(kind.because(""))));
        let undo = self.undo.take().filter(|_| ending == Ending::Abort);
        let undone = undo.map_or(Ok(()), |undo| undo.apply(&self.place));
        let changes = if let Err(Error { kind, .. }) = undone {
            Changes::Flawed(kind, "it was emptied in place, and its bytes could not be put back")
        } else if let Err(Error { kind, .. }) = loss {
            Changes::Flawed(kind, "a write or a sync has failed")
        } else if comm.rank == 0 && self.is_given_up() {
            Changes::Flawed(ErrorKind::Io, "a write has failed, and it was then left empty")
        } else if is_unsynced {
            Changes::Flawed(ErrorKind::Io, "it was still open at MPI_Finalize, and was not synced")
        } else if has_changed {
            Changes::Synced
        } else {
            Changes::None
        };
        let member = Member { number: self.number, writes: self.writes };
        let leave = || closing::leave(&self.place, self.job, self.draft, member, ending, changes);
        let mut ended = Ended::default();
        if let Err(error) = comm.lead(|| leave().map(|found| ended = found)) {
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
        ENDS.fetch_add(1, Ordering::Relaxed);
        Ok(ended)
    }
}
