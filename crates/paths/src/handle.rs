//! One open of a draft, on one rank.
//!
//! Invariants:
//! - MPI changes a draft only once that is apart from the file, or has been committed.
//! - A close that succeeds has seen the handle's changes synced, and at the file's name.
//! - A draft that lacks a write is never committed. It stays in sight, like a dead job's.

use std::fs::{File, FileTimes};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use sheaf_net::os::find_lost_names;

use crate::copy::{copy_range, share_blocks, share_of};
use crate::error::{Error, ErrorKind, Result, if_present, insist};
use crate::permissions::make_file_like;
use crate::place::{Note, Place, Version, remove, sync_dir};
use crate::ranks::{Alone, Ranks};
use crate::record::{Draft, Locked, Record, Stage, Wait};
use crate::rivals::{self, conflict};

/// What MPI is about to do.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Read.
    Read,
    /// Write, or allocate space.
    Write,
    /// Set the size. This is collective.
    Resize(u64),
}

/// How a handle ends.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// It is closed, and commits what it has changed.
    Commit,
    /// It leaves its changes to the draft's next commit, which it makes itself if it is the last
    /// handle. So it is when several handles are closed in one call, as by `MPI_Finalize`.
    WithOthers,
    /// It is closed, and removes the file.
    Delete,
}

/// One rank's part in an open. The methods that take `ranks` are collective over those of the open.
#[derive(Debug)]
pub struct Handle {
    place: Place,
    job: u64,
    draft: u64,
    writes: bool,
    /// The draft has reached this stage, at least.
    stage: Stage,
    /// The same, as all the ranks know it. It decides whether they communicate, so they must agree.
    agreed_stage: Stage,
    has_changed: bool,
    is_unsynced: bool,
    has_lost_write: bool,
    /// Whether the draft has been left without the file's tail, for a resize that is yet to be made.
    has_cut_early: bool,
    is_kept_for_user: bool,
    /// Why the file has had to be left unprotected, until the caller takes it.
    pub obstacle: Option<String>,
}

impl Stage {
    fn allows(self, access: Access) -> bool {
        match self {
            Self::Hollow => false,
            Self::Linked => access == Access::Read,
            Self::Apart | Self::InPlace | Self::Removed => true,
        }
    }
}

impl Handle {
    pub(crate) fn new(place: &Place, job: u64, draft: u64, writes: bool, stage: Stage) -> Self {
        Self {
            place: place.clone(),
            job,
            draft,
            writes,
            stage,
            agreed_stage: stage,
            has_changed: false,
            is_unsynced: false,
            has_lost_write: false,
            has_cut_early: false,
            is_kept_for_user: false,
            obstacle: None,
        }
    }

    pub(crate) fn note_change(&mut self) {
        self.has_changed = true;
        self.is_unsynced = true;
    }

    /// The file.
    pub fn place(&self) -> &Place {
        &self.place
    }

    /// A number that all the job's handles on this draft have, and no others.
    pub fn draft(&self) -> u64 {
        self.draft
    }

    /// Makes the draft ready for an access, by all the `ranks` or else by this one alone.
    ///
    /// # Errors
    /// If the file could not be copied. MPI must then not make the access.
    pub fn before(&mut self, ranks: Option<&dyn Ranks>, access: Access) -> Result<()> {
        // MPI refuses a change through a handle that only reads.
        let mut access = if self.writes { access } else { Access::Read };
        if let (Access::Resize(size), Some(ranks)) = (access, ranks) {
            let has_size = || {
                let found = Version::at(&self.place.draft(self.draft));
                found.is_ok_and(|found| found.is_some_and(|found| found.size == size))
            };
            let differs = ranks.is_leader() && !has_size();
            match ranks.max([differs.into(), size, !size]) {
                // Some libraries set the size that the file has, at every close.
                [0, ..] => return Ok(()),
                [_, largest, not_least] if largest != !not_least => access = Access::Write,
                _ => {}
            }
        }
        let changes = access != Access::Read;
        if changes {
            self.note_change();
        }
        let ready = match ranks {
            Some(ranks) if !self.agreed_stage.allows(access) => {
                self.separate(ranks, access).map(|()| self.agreed_stage = self.stage)
            }
            None if !self.stage.allows(access) => self.separate(&Alone, access),
            _ => Ok(()),
        };
        self.has_lost_write |= changes && ready.is_err();
        ready.map_err(|error| error.explained(|why| format!("cannot use {}: {why}", self.place)))
    }

    /// Notes how MPI's change or sync has ended. One that was `refused`, as for a bad argument, has
    /// changed nothing. One that `has_failed` in the file system may have been made in part.
    pub fn after(&mut self, was_refused: bool, has_failed: bool) {
        let has_cut_early = std::mem::take(&mut self.has_cut_early);
        self.has_lost_write |= self.writes && (has_failed || (was_refused && has_cut_early));
    }

    /// Copies the file, so that the draft and the file are apart, unless another process has done so.
    fn separate(&mut self, ranks: &dyn Ranks, access: Access) -> Result<()> {
        // A rank that is still in an independent call may need the lock before it can come here.
        ranks.any([false]);
        let place = &self.place.clone();
        let mut locked = None;
        let mut copy = Err(conflict());
        let [stage, length] = ranks.lead(|| {
            let mut held = match self.lock_unless_ready(access)? {
                Ok(held) => held,
                Err(stage) => return Ok([stage as u64, 0]),
            };
            let draft = held.record.draft(self.draft).ok_or_else(conflict)?;
            let stage = draft.stage;
            if stage.allows(access) {
                return Ok([stage as u64, 0]);
            }
            copy = Copy::begin(place, draft, access);
            locked = Some(held);
            Ok([stage as u64, copy.as_ref().map_or(0, |copy| copy.left)])
        })?;
        self.stage = Stage::ALL[stage as usize];
        if self.stage.allows(access) {
            return Ok(());
        }

        let copied = ranks.agree(copy_share(ranks, place, self.draft, self.stage, length));
        self.has_cut_early = self.stage == Stage::Hollow && matches!(access, Access::Resize(_));
        let [stage] = ranks.lead(|| {
            let mut locked = locked.take().expect("the leader has the lock");
            let draft = locked.record.draft(self.draft).expect("it was there under this lock");
            let finished = copy.and_then(|copy| copied.and_then(|()| copy.finish(place, draft)));
            if draft.stage == Stage::Linked {
                remove(&place.note(draft.id, Note::Copy)).ok();
            }
            draft.stage = match finished {
                Ok(()) => Stage::Apart,
                Err(error) if draft.stage == Stage::Hollow => return Err(error),
                // The draft is the file's own inode, so the program can go on as without Sheaf.
                Err(error) if place.holds(draft.inode)? => {
                    self.obstacle = error.message.or_else(|| Some("a rank cannot copy it".into()));
                    Stage::InPlace
                }
                Err(_) if place.version()?.is_none() => Stage::Removed,
                Err(error) => return Err(error),
            };
            let stage = draft.stage;
            locked.save()?;
            if stage != Stage::Apart {
                place.remove_draft(self.draft);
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
            match Locked::try_take(&self.place, self.job)? {
                Some(locked) => return Ok(Ok(locked)),
                None => wait.pause()?,
            }
        }
    }

    /// Whether MPI must sync before the close, because some rank has changed the draft since the
    /// last sync.
    pub fn needs_sync(&self, ranks: &dyn Ranks) -> bool {
        ranks.any([self.is_unsynced]) == [true]
    }

    /// Notes that MPI has synced this rank's changes, as a part of the close.
    pub fn note_synced(&mut self) {
        self.is_unsynced = false;
    }

    /// Follows the program's own sync. From then on only the user removes the draft, if the job dies.
    ///
    /// # Errors
    /// If that cannot be promised.
    pub fn after_sync(&mut self, ranks: &dyn Ranks) -> Result<()> {
        self.note_synced();
        if self.is_kept_for_user || ranks.any([self.has_changed]) == [false] {
            return Ok(());
        }
        let keep = || {
            let Err(error) = rivals::keep_for_user(&self.place, self.draft) else { return Ok([]) };
            // Another handle may just have committed the draft, under this lock.
            let mut locked = Locked::take(&self.place, self.job)?;
            match locked.record.draft(self.draft).map(|draft| draft.stage) {
                Some(Stage::InPlace | Stage::Removed) => Ok([]),
                _ => Err(error.explained(|why| format!("cannot sync {}: {why}", self.place))),
            }
        };
        ranks.lead(keep)?;
        self.is_kept_for_user = true;
        Ok(())
    }

    /// Ends the open, once MPI has synced it for the last time. Says whether that has replaced the file.
    ///
    /// # Errors
    /// If a change through this handle is not at the file's name, or may not outlast a loss of power.
    pub fn end(self, ranks: &dyn Ranks, ending: Ending) -> Result<bool> {
        let [has_changed, has_lost_write, is_unsynced] =
            ranks.any([self.has_changed, self.has_lost_write, self.is_unsynced]);
        let flaw = match () {
            () if ending == Ending::Delete => None,
            () if has_lost_write => Some("a write or a sync has failed"),
            () if is_unsynced => Some("it was still open at MPI_Finalize, and was not synced"),
            () => None,
        };
        let outcome = ranks.lead(|| {
            let left = self.leave(ending, has_changed, flaw);
            left.map(|has_replaced| [has_replaced.into()]).map_err(|error| self.explain(error))
        });
        outcome.map(|[has_replaced]| has_replaced > 0)
    }

    fn leave(&self, ending: Ending, has_changed: bool, flaw: Option<&str>) -> Result<bool> {
        let place = &self.place;
        let mut locked = Locked::take(place, self.job)?;
        let own: Vec<_> = locked.record.drafts.iter().map(|draft| draft.id).collect();
        let Some(draft) = locked.record.draft(self.draft) else {
            return if has_changed { Err(conflict()) } else { Ok(false) };
        };
        draft.handles -= 1;
        let is_last = draft.handles == 0;
        let has_changes = has_changed || draft.has_orphaned_changes;
        let outcome = match (draft.stage, flaw) {
            (Stage::Removed, _) => Ok(false),
            _ if ending == Ending::Delete => {
                discard(place, draft).and_then(|()| Ok(remove(&place.file)?)).map(|()| false)
            }
            // The bytes are where they would be without Sheaf, and MPI has reported any failure.
            (Stage::InPlace, _) if ending == Ending::WithOthers => Ok(false),
            (_, Some(flaw)) => Err(ErrorKind::Io.because(flaw)),
            (Stage::Apart, None) if ending == Ending::WithOthers && !is_last => {
                draft.has_orphaned_changes = has_changes;
                Ok(false)
            }
            (Stage::Apart, None) if has_changes => {
                commit(place, draft, |number| number == self.job || own.contains(&number))
            }
            _ => Ok(false),
        };
        // A close that has failed must not be made good, in part, by another handle's.
        draft.is_spoiled |= outcome.is_err();
        let is_worth_keeping = draft.stage == Stage::Apart && draft.is_spoiled;
        if is_last && !is_worth_keeping && draft.stage != Stage::InPlace {
            place.remove_draft(draft.id);
        }
        let is_left_to_others = draft.stage == Stage::Apart && has_changed;
        match locked.save() {
            Err(error) if is_left_to_others => outcome.and(Err(error.into())),
            // The commit stands. A record that lacks it only makes later opens write in place.
            _ => outcome,
        }
    }

    fn explain(&self, error: Error) -> Error {
        let draft = self.place.draft(self.draft);
        let rest = match draft.is_file() {
            true => format!(". What was written is in {}", draft.display()),
            false => String::new(),
        };
        error.explained(|why| format!("cannot commit {}: {why}{rest}", self.place))
    }
}

/// Gives the draft the file's name.
fn commit(place: &Place, draft: &mut Draft, is_own: impl Fn(u64) -> bool) -> Result<bool> {
    if draft.is_spoiled {
        return Err(ErrorKind::Io.because("another of this job's handles on it has failed"));
    }
    let path = place.draft(draft.id);
    let gone = || conflict().explained(|why| format!("its draft is gone, or {why}"));
    // While this is open, no other file can get the number of its inode.
    let opened = insist(|| if_present(open_to_sync(&path)))?.ok_or_else(gone)?;
    if opened.metadata()?.ino() != draft.inode {
        return Err(gone());
    }
    // MPI syncs only on the ranks that have written, so perhaps not the size and the rights.
    opened.sync_all()?;
    let is_expected = |found: Option<Version>| match (found, draft.base) {
        (None, _) => true,
        (Some(found), Some(base)) if !draft.inherits => found.inode == base.inode,
        (found, base) => found == base,
    };
    rivals::replace(place, draft.id, &path, is_expected)?.clear(place, is_own);
    draft.stage = Stage::InPlace;
    // Until the new name is durable, the draft's may be the only one that a loss of power leaves.
    sync_dir(place.dir())?;
    place.remove_draft(draft.id);
    Ok(true)
}

fn open_to_sync(path: &Path) -> io::Result<File> {
    File::open(path).or_else(|_| File::options().write(true).open(path))
}

/// The leader's part in copying the file: into a hollow draft, or beside a linked one.
struct Copy {
    source: File,
    target: File,
    /// How many bytes of the file the draft keeps.
    kept: u64,
    /// How many bytes the ranks have to copy.
    left: u64,
}

impl Copy {
    fn begin(place: &Place, draft: &Draft, access: Access) -> Result<Self> {
        let source = insist(|| if_present(File::open(&place.file)))?.ok_or_else(conflict)?;
        let found = Version::of(&source.metadata()?);
        let kept = match access {
            Access::Resize(size) => size.min(found.size),
            _ => found.size,
        };
        let (target, length) = if draft.stage == Stage::Hollow {
            // The draft has the size of the base, so it can stand for no other version.
            if kept > 0 && Some(found) != draft.base {
                return Err(conflict());
            }
            (insist(|| File::options().write(true).open(place.draft(draft.id)))?, kept)
        } else {
            if found.inode != draft.inode {
                return Err(conflict());
            }
            (make_file_like(&place.note(draft.id, Note::Copy), &source)?, found.size)
        };
        let left = if length > 0 && share_blocks(&source, &target) { 0 } else { length };
        Ok(Self { source, target, kept, left })
    }

    fn finish(self, place: &Place, draft: &mut Draft) -> Result<()> {
        draft.inherits = self.kept > 0;
        if draft.stage == Stage::Hollow {
            // The ranks opened the file by its name, which may have changed hands meanwhile.
            let is_whole = self.kept == 0 || place.version()? == draft.base;
            return if is_whole { Ok(()) } else { Err(conflict()) };
        }
        self.target
            .set_times(FileTimes::new().set_modified(self.source.metadata()?.modified()?))?;
        self.target.sync_all()?;
        let copy = place.note(draft.id, Note::Copy);
        let is_expected = |found: Option<Version>| found.is_some_and(|it| it.inode == draft.inode);
        draft.base = Version::at(&copy)?;
        rivals::replace(place, draft.id, &copy, is_expected)?;
        find_lost_names(&place.incomplete_dir());
        // Otherwise a loss of power could give the name back to the inode that is about to change.
        Ok(sync_dir(place.dir())?)
    }
}

/// Copies this rank's share of the first `length` bytes of the file.
fn copy_share(ranks: &dyn Ranks, place: &Place, id: u64, stage: Stage, length: u64) -> Result<()> {
    let share = share_of(length, ranks);
    if share.is_empty() {
        return Ok(());
    }
    let target = if stage == Stage::Hollow { place.draft(id) } else { place.note(id, Note::Copy) };
    let target = insist(|| File::options().write(true).open(&target))?;
    Ok(copy_range(&insist(|| File::open(&place.file))?, &target, share)?)
}

/// Takes its name away from a `draft`, whose file is about to be removed. The caller has the lock.
pub(crate) fn discard(place: &Place, draft: &mut Draft) -> Result<()> {
    // Its handles can still read, and soon there is no file to copy.
    if draft.stage == Stage::Hollow && draft.handles > 0 {
        let copy = Copy::begin(place, draft, Access::Read)?;
        copy_share(&Alone, place, draft.id, Stage::Hollow, copy.left)?;
        copy.finish(place, draft)?;
    }
    draft.stage = Stage::Removed;
    place.remove_draft(draft.id);
    Ok(())
}
