//! What a store knows of a draft beyond its bytes, and the rules by which that changes.
//!
//! All the opens with which one job writes one file are *members* of one draft. Each close commits
//! the draft's newest revision, and the draft lasts until its last member has left. A later close
//! [replaces](KeptCheckpoint::replaces) the checkpoint of an earlier one, so they count once for `keep`.
//!
//! A job's name is random, so a draft that has it is never a dead job's. The job uses the name again
//! for its next draft of the file. An open that finds a draft which can no longer be committed
//! replaces it, so no failure keeps the job's later opens from sharing.
//!
//! Each rule is a function of the records as they were read, which a backend applies by
//! compare-and-swap. Each is safe to repeat.

use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::descent::Branch;
use crate::image::{Blob, FileSpan, Root};
use crate::provisional::{DraftSave, Edits, Save, Verdict};
use crate::records::{File, KeptCheckpoint};
use crate::{AttemptId, Call, Checkpoint, Epoch, FileName, MAX_FILE_SIZE, ObjectId};
use crate::{RunId, SheafError, Status};

/// The number of a draft's first revision.
pub const FIRST_REVISION: Checkpoint = Checkpoint(1);
/// The most opens that share a draft.
pub const MAX_MEMBERS: usize = 1 << 17;

/// The part of a draft's record that an ordinary file does not have.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftRecord {
    /// The checkpoint that must still be the real file's newest when the draft is committed.
    pub base: DraftBase,
    /// The newest revision whose bytes the real file has, or zero.
    pub committed: Checkpoint,
    /// Whether a member has synced, which lets the job's read-only opens see the draft.
    pub is_synced: bool,
    /// Whether an open of HDF5's has ended unfinished. The other members go on writing, so that nothing
    /// is lost, but must not commit. It outlasts that member.
    pub is_abandoned: bool,
    /// That of its revisions and commits. Absent if it is no job's.
    pub lineage: Option<Lineage>,
    /// How far its job has got with the save.
    pub save: DraftSave,
    /// The opens that use it.
    #[serde(deserialize_with = "at_most::<MAX_MEMBERS, _, _>")]
    pub members: Vec<DraftMember>,
}

/// What all the versions of a file have in common that one job has made in a row. It outlasts the job's
/// draft, so a reader can tell its job's writes from those of another, and from writes on top of those.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The [name](JobDraft::id) of the job's drafts of the file.
    pub job: RunId,
    /// The attempt that saved the checkpoint before the first of them, if there was one.
    pub after: Option<AttemptId>,
}

impl Lineage {
    /// That of what a `job` writes on top of `base`.
    fn on_top_of(base: Option<&KeptCheckpoint>, job: JobDraft) -> Self {
        let own = base.and_then(|base| base.lineage).filter(|lineage| lineage.job == job.id);
        own.unwrap_or(Self { job: job.id, after: base.map(|base| base.attempt) })
    }
}

/// Whose writes a read-only open may move on to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Writers {
    /// Its program has asked for the newest version, and knows that the file may change.
    AnyJob,
    /// Its program has not, and would mix another job's file with what it has read so far.
    OwnJob,
}

/// The checkpoint that a draft's next commit follows. The default is that of a new file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftBase {
    /// Its number.
    pub number: Checkpoint,
    /// The attempt that saved it, unless its description was damaged when the draft began.
    pub attempt: Option<AttemptId>,
    /// How many checkpoints the draft has committed, this one included. Its next commit
    /// [replaces](KeptCheckpoint::replaces) them.
    pub closes: u64,
    /// Whether the file has been deleted. The draft needs nothing of it then, and its commit replaces every
    /// checkpoint.
    pub is_deleted: bool,
    /// Its branch, if its attempt is known.
    pub branch: Branch,
}

impl DraftBase {
    /// The base of a draft that has just committed `own`.
    pub fn after(own: &KeptCheckpoint) -> Self {
        let closes = own.replaces.saturating_add(1);
        let (number, attempt) = (own.number, Some(own.attempt));
        Self { number, attempt, closes, is_deleted: false, branch: own.branch() }
    }

    /// What it stands for in the `real` file. A deleted one may have been removed since, for its room.
    pub fn within(self, real: &File) -> Self {
        let is_gone = self.is_deleted && real.highest_number() == Checkpoint(0);
        if is_gone { Self::default() } else { self }
    }

    /// Whether it is the newest checkpoint of the `real` file, or may be, if that has only its number
    /// left. A draft has its own links to what it inherits, so it does not need the description.
    pub fn is_newest_of(&self, real: &File) -> bool {
        let base = self.within(real);
        let may_be_same = match real.newest() {
            Ok(newest) => newest.map(|newest| newest.attempt) == base.attempt,
            Err(_) => true,
        };
        may_be_same && real.highest_number() == base.number
    }
}

impl DraftRecord {
    /// Whether a close has to commit the draft's `revision` of this number.
    pub fn must_commit(&self, revision: Checkpoint) -> bool {
        self.committed < revision || (self.committed == revision && self.save.is_uncommitted)
    }

    /// Whether any member is at that `stage`.
    pub fn has_member_at(&self, stage: Stage) -> bool {
        self.members.iter().any(|member| member.stage == stage)
    }

    /// Judges a close that finds nothing left to commit to the `real` file, whose name is `name`.
    ///
    /// # Errors
    /// If an earlier close has committed the writes, and its checkpoint is no longer the newest. It
    /// may have been removed, and once it has expired nothing tells that from a later commit.
    pub fn check_still_committed(&self, name: &FileName, real: &File) -> Result<(), SheafError> {
        let is_standing = self.base.closes == 0 || self.base.is_newest_of(real);
        if is_standing { Ok(()) } else { Err(outdated(name)) }
    }
}

/// One open of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DraftMember {
    /// The run of the attempt that stands for the open.
    pub owner: RunId,
    /// The newest generation of the open's overlay that the draft has. The *overlay* is small
    /// writes of which every rank has a copy, so several ranks may try to add it.
    pub overlay: u64,
    /// Whether its program still uses it.
    pub stage: Stage,
}

/// How far an open has got. A program that ends commits a file that it has left open only if all
/// the file's opens are finished, so each says how it has ended and then waits for the others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It may yet write, sync or be closed.
    #[default]
    InUse,
    /// It is in use by HDF5, and may have writes that have returned and are not in the draft.
    Withholding,
    /// It is in use by HDF5, and each write is in the draft when it returns. A read-only open has this
    /// if HDF5 was writing the file when it began.
    Showing,
    /// Its program is ending, and has synced all its changes.
    Finished,
    /// Its program is ending, and has not.
    Unfinished,
}

impl Stage {
    /// Whether it is in use by HDF5.
    pub fn is_hdf5s(self) -> bool {
        matches!(self, Self::Withholding | Self::Showing)
    }

    /// Whether its program is ending.
    pub fn is_ending(self) -> bool {
        matches!(self, Self::Finished | Self::Unfinished)
    }
}

/// Which revision of which draft a checkpoint in a folder was made from. There a commit and the
/// [note](File::note_commit) of it are two steps, and anybody can do the second from this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DraftOrigin {
    /// A random number that tells the draft from all others, also of the same name.
    pub nonce: u64,
    /// The number of the revision.
    pub revision: Checkpoint,
}

/// A draft as one member sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// The draft.
    pub draft: RunId,
    /// The draft's bytes. The checkpoint's number rises by one with every change.
    pub checkpoint: KeptCheckpoint,
    /// See [`DraftMember::overlay`].
    pub overlay: u64,
    /// See [`DraftMember::stage`].
    pub stage: Stage,
    /// Whether the real file has these bytes.
    pub is_committed: bool,
    /// See [`DraftRecord::is_abandoned`].
    pub is_abandoned: bool,
    /// See [`DraftRecord::lineage`].
    pub lineage: Option<Lineage>,
    /// See [`DraftRecord::base`].
    pub base: DraftBase,
}

/// What a close has done.
#[derive(Debug, Clone, Copy, Default)]
pub struct Closed {
    /// What it leaves to the end of its job.
    pub verdict: Verdict,
    /// The checkpoint that has its writes.
    pub checkpoint: DraftBase,
}

/// How an open finds the other opens of its job.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct JobDraft {
    /// The draft that the job's opens of this file write to.
    pub id: RunId,
    /// Whether this open writes. One that only reads has a draft of its own.
    pub writes: bool,
}

/// How the application opens a file.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OpenFlags {
    /// The file need not exist. Otherwise a missing one is [`Status::NotCommitted`].
    pub create: bool,
    /// The file must not exist. One that does is a [`Status::Conflict`].
    pub exclusive: bool,
    /// The draft starts empty, whatever the file holds.
    pub truncate: bool,
    /// The application has named the file by its path, so no other file may be there.
    pub by_path: bool,
    /// HDF5 writes it. Its writes must then be visible at once, and it is saved as `NAME.incomplete`
    /// if the program ends without syncing it.
    pub is_hdf5: bool,
    /// Although the open may create the file, it may be a restart's, which would take a new one for a cold start.
    pub may_restart: bool,
    /// The checkpoint that has been taken from the file's path. A draft that would begin with it begins empty.
    pub cleared: Option<AttemptId>,
}

/// What an attempt knows when it starts a draft.
pub struct DraftStart<'a> {
    /// The real file.
    pub real: &'a FileName,
    /// What the application asked for.
    pub flags: OpenFlags,
    /// The real file's newest checkpoint when the attempt was opened.
    pub held: Option<&'a KeptCheckpoint>,
    /// Why the newest checkpoint cannot be inherited from, if its description is damaged.
    pub damage: Option<&'a SheafError>,
    /// An empty image, if the draft may have to start as one.
    pub blank: Option<&'a KeptCheckpoint>,
    /// Absent if the draft is shared with no other open.
    pub job: Option<JobDraft>,
}

/// The error for an open that is no member of its draft any more.
pub fn given_up(owner: AttemptId) -> SheafError {
    Status::PeerLost.because(format!(
        "the writes of open {owner} are gone: it was silent for too long, another open of the \
         file in this job has failed, or the file was replaced and this job has opened it anew"
    ))
}

/// The error for a draft whose base is no longer the newest checkpoint of `file`.
pub fn outdated(file: &FileName) -> SheafError {
    Status::Conflict.because(format!(
        "another job committed to {file}, or it was removed, while this one had it open"
    ))
}

impl DraftStart<'_> {
    /// The draft that `owner` is to be a member of, and its record. `shared` is the record under
    /// the name of the job's draft, which is empty if there is none. A writer must first have
    /// [ended](File::end_unless_all_open) it if one of its members is gone, and so must a reader if
    /// it is an [unsynced creation](File::is_unsynced_creation).
    ///
    /// # Errors
    /// If the flags do not allow the open, it would inherit damage, or the draft has too many members.
    pub fn choose(
        &self,
        owner: RunId,
        real: &File,
        mut shared: File,
    ) -> Result<(RunId, File), SheafError> {
        let current = self.job.filter(|_| shared.is_current_draft(real));
        let stage = self.first_stage(current.and(shared.draft.as_ref()));
        let member = DraftMember { owner, overlay: 0, stage };
        if let Some((job, record)) = current.filter(|job| job.writes).zip(shared.draft.as_mut()) {
            self.check(true)?;
            if record.members.len() == MAX_MEMBERS {
                return Err(Status::NoSpace.because("a job has one file open too many times"));
            }
            record.members.push(member);
            return Ok((job.id, shared));
        }
        // Another open of the job may have committed since the attempt was opened.
        let is_base = |checkpoint: &&KeptCheckpoint| {
            self.job.is_some() || self.held.is_some_and(|held| held.attempt == checkpoint.attempt)
        };
        let base = real.checkpoints.iter().rfind(is_base).or(self.held);
        // A job that has a draft of the file has been admitted already.
        if let Some(base) = base.filter(|_| current.is_none()) {
            self.check_no_other_job(base)?;
        }
        if current.is_none() && base.is_some_and(|base| Some(base.attempt) == self.flags.cleared) {
            let flags = OpenFlags { truncate: true, exclusive: false, cleared: None, ..self.flags };
            return Self { flags, ..*self }.choose(owner, real, shared);
        }
        let is_deleted = self.job.is_some() && base.is_some_and(|base| base.deleter().is_some());
        let is_synced = current.and(shared.draft.as_ref()).is_some_and(|it| it.is_synced);
        let visible = base.filter(|_| !is_deleted);
        let inherited = shared.checkpoints.last().filter(|_| is_synced).or(visible);
        // A file that the job has only created is empty to its readers. They inherit that, so they
        // have nothing to commit if the creation fails.
        let is_created = current.is_some() && shared.is_unsynced_creation();
        let inherited = inherited.or(self.blank.filter(|_| is_created && self.damage.is_none()));
        self.check(inherited.is_some() || self.damage.is_some())?;
        let damage = self.damage.filter(|_| inherited.is_none() && !self.flags.truncate);
        if let Some(damage) = damage.filter(|_| !self.may_start_afresh()) {
            return Err(damage.clone());
        }
        let unknown = damage.and(self.blank).map(KeptCheckpoint::as_unknown);
        let inherited = inherited.or(unknown.as_ref()).filter(|_| !self.flags.truncate);
        let first = inherited.or(self.blank).expect("a file that may be new has a blank image");
        let damaged = real.damaged.last().map(|(number, _)| *number);
        let number = base.map(|base| base.number).or(damaged).unwrap_or_default();
        let of_job = current.and(shared.draft.as_ref()).and_then(|record| record.lineage);
        let attempt = base.map(|base| base.attempt);
        let branch = base.map(KeptCheckpoint::branch).unwrap_or_default();
        let writer = self.job.filter(|job| job.writes);
        let before = visible.or(unknown.as_ref()).or(base);
        let begin_save = |job: JobDraft| DraftSave::begin(before, inherited.is_none(), job.id);
        let record = DraftRecord {
            base: DraftBase { number, attempt, closes: 0, is_deleted, branch },
            save: writer.map(begin_save).unwrap_or_default(),
            committed: inherited.map_or(Checkpoint(0), |_| FIRST_REVISION),
            is_synced: false,
            is_abandoned: false,
            lineage: of_job.or(self.job.map(|job| Lineage::on_top_of(base, job))),
            members: vec![member],
        };
        let id = writer.map_or(owner, |job| job.id);
        let checkpoints = vec![first.as_revision(FIRST_REVISION)];
        Ok((id, File { checkpoints, draft: Some(record), ..File::default() }))
    }

    /// Fails if another job, which has not ended well, has left its save half done in `base` or has deleted it.
    pub fn check_no_other_job(&self, base: &KeptCheckpoint) -> Result<(), SheafError> {
        let Some(own) = self.job else { return Ok(()) };
        let is_another = |job: Option<RunId>| job.is_some_and(|job| job != own.id);
        // An exclusive creation is meant to destroy nothing. h5py's mode "a" tries one after any failed open.
        let only_saves = self.flags.create && !self.flags.may_restart && !self.flags.exclusive;
        if is_another(base.deleter()) && !only_saves {
            return Err(base.refusal_as_deleted(self.real));
        }
        if is_another(base.awaited_job()) {
            return Err(base.refusal_as_in_doubt(self.real));
        }
        Ok(())
    }

    /// Only HDF5's first open of the job's `current` draft may withhold its writes.
    fn first_stage(&self, current: Option<&DraftRecord>) -> Stage {
        let has = |stage| current.is_some_and(|record| record.has_member_at(stage));
        let must_see = self.flags.is_hdf5 || self.job.is_some_and(|job| !job.writes);
        let is_abandoned = current.is_some_and(|record| record.is_abandoned);
        match must_see && (has(Stage::Withholding) || has(Stage::Showing) || is_abandoned) {
            true => Stage::Showing,
            false if self.flags.is_hdf5 => Stage::Withholding,
            false => Stage::InUse,
        }
    }

    /// Whether the application may be about to empty the file, which MPI cannot ask for in the open.
    pub fn may_start_afresh(&self) -> bool {
        self.flags.create && self.job.is_some_and(|job| job.writes)
    }

    fn check(&self, exists: bool) -> Result<(), SheafError> {
        let file = self.real;
        match self.flags {
            OpenFlags { create: false, .. } if !exists => {
                Err(Status::NotCommitted.because(format!("there is no file {file}")))
            }
            OpenFlags { exclusive: true, .. } if exists => {
                Err(Status::Conflict.because(format!("there is already a file {file}")))
            }
            _ => Ok(()),
        }
    }
}

impl KeptCheckpoint {
    /// The first revision of a draft that `owner` starts empty. `root` is that of an empty manifest.
    pub fn blank(owner: AttemptId, root: Root) -> Self {
        Self {
            number: FIRST_REVISION,
            attempt: owner,
            size: 0,
            declared: 0,
            time: 0,
            report: Box::default(),
            root,
            arrays: Default::default(),
            replaces: 0,
            lineage: None,
            save: None,
            mark: None,
            pin: None,
            descent: None,
        }
    }

    /// What stands for a checkpoint that has lost its description. Its manifest is in an object that
    /// nobody writes, and it has no end, so whatever needs any of its bytes finds damage.
    fn as_unknown(&self) -> Self {
        let object = ObjectId { attempt: self.attempt, epoch: Epoch(0), serial: u32::MAX };
        let span = FileSpan { object, offset: Some(0), length: 1, block: 1, checksums: vec![0] };
        let root = Root { blob: Blob::File(span), ..Root::default() };
        Self { size: MAX_FILE_SIZE, root, ..self.clone() }
    }

    /// Whether this revision stands for a checkpoint of which not even the size is known.
    pub fn is_unknown(&self) -> bool {
        self.size == MAX_FILE_SIZE && self.root.parts.is_empty()
    }

    fn as_revision(&self, number: Checkpoint) -> Self {
        Self {
            number,
            replaces: 0,
            lineage: None,
            save: None,
            mark: None,
            descent: None,
            ..self.clone()
        }
    }
}

impl File {
    /// This record of the `draft`, as the member `owner` sees it.
    pub fn revision(&self, draft: RunId, owner: RunId) -> Option<Revision> {
        let (record, checkpoint) = (self.draft.as_ref()?, self.checkpoints.last()?.clone());
        let member = record.members.iter().find(|member| member.owner == owner)?;
        Some(Revision {
            draft,
            overlay: member.overlay,
            stage: member.stage,
            is_committed: !record.must_commit(checkpoint.number),
            is_abandoned: record.is_abandoned,
            lineage: record.lineage,
            base: record.base,
            checkpoint,
        })
    }

    /// The runs of a draft's members.
    pub fn members(&self) -> impl Iterator<Item = RunId> {
        self.draft.iter().flat_map(|record| &record.members).map(|member| member.owner)
    }

    /// Whether this is a draft whose base is still the `real` file's newest checkpoint.
    pub fn is_current_draft(&self, real: &Self) -> bool {
        self.draft.as_ref().is_some_and(|record| record.base.is_newest_of(real))
    }

    /// The record of this draft, if `owner` can still commit it to the `real` file, named `name`.
    ///
    /// # Errors
    /// [`given_up`] or [`outdated`].
    pub fn current_record(
        &self,
        owner: AttemptId,
        name: &FileName,
        real: &Self,
    ) -> Result<DraftRecord, SheafError> {
        let is_member = self.members().any(|member| member == owner.run);
        let record = self.draft.as_ref().filter(|_| is_member).ok_or_else(|| given_up(owner))?;
        if self.is_current_draft(real) { Ok(record.clone()) } else { Err(outdated(name)) }
    }

    /// Lets the job's readers see this draft, if a member `syncs`.
    pub fn note_sync(&mut self, syncs: bool) {
        self.draft.iter_mut().for_each(|record| record.is_synced |= syncs);
    }

    /// Notes that the member `owner` has reached a `stage`.
    pub fn note_stage(&mut self, owner: RunId, stage: Stage) {
        let Some(record) = &mut self.draft else { return };
        for member in record.members.iter_mut().filter(|member| member.owner == owner) {
            record.is_abandoned |= member.stage.is_hdf5s() && stage == Stage::Unfinished;
            member.stage = stage;
        }
    }

    /// Replaces the revision `old` with the one that `owner` has made, unless another has replaced it.
    pub fn revise(&mut self, owner: RunId, old: &Revision, new: &Revision, syncs: bool) {
        if let Some(record) = &mut self.draft
            && self.checkpoints.last() == Some(&old.checkpoint)
        {
            self.checkpoints = vec![new.checkpoint.clone()];
            record.is_synced |= syncs;
            let members = record.members.iter_mut();
            members.filter(|it| it.owner == owner).for_each(|it| it.overlay = new.overlay);
        }
    }

    /// Whether the job's readers are to see this draft, and not the `real` file's newest checkpoint.
    pub fn is_synced_over(&self, real: &Self) -> bool {
        self.draft.as_ref().is_some_and(|record| record.is_synced) && self.is_current_draft(real)
    }

    /// Moves the draft of a read-only open on to what its job has synced in the `shared` draft, or
    /// else to the newest checkpoint of the `real` file, named `name`.
    ///
    /// # Errors
    /// [`outdated`], if that has the bytes of other `writers`. The draft then stays as it is.
    pub fn follow(
        &mut self,
        (job, shared): (JobDraft, &Self),
        (name, real): (&FileName, &Self),
        writers: Writers,
    ) -> Result<(), SheafError> {
        let source = if shared.is_synced_over(real) { shared } else { real };
        if let (Some(new), [old], Some(record)) =
            (source.checkpoints.last(), &mut self.checkpoints[..], &mut self.draft)
            && !new.root.is_same_manifest(&old.root)
        {
            let lineage = match &source.draft {
                Some(shared) => shared.lineage,
                None => Some(Lineage::on_top_of(Some(new), job)),
            };
            if writers == Writers::OwnJob && lineage != record.lineage {
                return Err(outdated(name));
            }
            record.lineage = lineage;
            record.committed = Checkpoint(old.number.0 + 1);
            *old = new.as_revision(record.committed);
        }
        Ok(())
    }

    /// Ends a draft that has a member which is not open, since it may have only half of that
    /// member's writes.
    pub fn end_unless_all_open(&mut self, is_open: impl Fn(RunId) -> bool) {
        if !self.members().all(is_open) {
            *self = Self::default();
        }
    }

    /// Counts the close of the member `owner`, whose `edits` are all in the draft. Without any, that close
    /// stands by itself.
    pub fn note_close(&mut self, owner: RunId, edits: Option<&Edits>) {
        let size = self.checkpoints.last().map_or(0, |newest| newest.size);
        let is_member = self.members().any(|member| member == owner);
        if let Some(record) = self.draft.as_mut().filter(|_| is_member) {
            record.save.count(owner, edits, size, record.base);
        }
    }

    /// Notes that a `revision` of this draft has been committed as `base`, with this `save`, unless as much
    /// is known.
    pub fn note_commit(&mut self, base: DraftBase, revision: Checkpoint, save: Option<&Save>) {
        let is_news = |record: &&mut DraftRecord| {
            (record.committed, record.base.number) < (revision, base.number)
        };
        if let Some(record) = self.draft.as_mut().filter(is_news) {
            record.base = base;
            record.committed = revision;
            record.save.note_commit(save);
        }
    }

    /// Whether this is a draft of a file that has no checkpoint. Removing a file outdates any other
    /// draft, but such a one must be ended, or the job's next open would join it.
    pub fn is_draft_of_new_file(&self) -> bool {
        self.draft
            .as_ref()
            .is_some_and(|record| record.base == DraftBase::default() || record.base.is_deleted)
    }

    /// Follows the job's removal of the file, which outdates any other draft by itself.
    pub fn end_if_new(&mut self) {
        if self.is_draft_of_new_file() {
            *self = Self::default();
        }
    }

    /// Follows the job's deletion of the file, whose checkpoints stay for now. No open can commit this draft then.
    pub fn outdate(&mut self) {
        self.end_if_new();
        // Calls count from 1, so no checkpoint has this attempt.
        let nobodys = AttemptId { run: RunId(0), call: Call(0) };
        self.draft.iter_mut().for_each(|record| record.base.attempt = Some(nobodys));
    }

    /// Whether this is a draft of a new file that began empty, and has not been synced.
    pub fn is_unsynced_creation(&self) -> bool {
        let is_unseen =
            |record: &DraftRecord| record.committed == Checkpoint(0) && !record.is_synced;
        self.is_draft_of_new_file() && self.draft.as_ref().is_some_and(is_unseen)
    }

    /// Takes `owner` out of a draft's members. The draft ends if it has none left, or if a member
    /// `discards` it.
    pub fn leave(&mut self, owner: RunId, discards: bool) {
        let was_member = self.members().any(|member| member == owner);
        self.draft.iter_mut().for_each(|it| it.members.retain(|member| member.owner != owner));
        self.draft.iter_mut().for_each(|it| it.save.counted.retain(|member| *member != owner));
        if (was_member && discards) || self.members().next().is_none() {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{attempt, checkpoint, file_name};

    const JOB: JobDraft = JobDraft { id: RunId(100), writes: true };

    fn real(newest: u64) -> File {
        File { checkpoints: vec![checkpoint(newest, &[])], ..File::default() }
    }

    fn open(owner: u64, job: JobDraft, real: &File, shared: &File) -> (RunId, File) {
        let name = file_name();
        let flags = OpenFlags::default();
        let start = DraftStart {
            real: &name,
            flags,
            held: None,
            damage: None,
            blank: None,
            job: Some(job),
        };
        start.choose(RunId(owner), real, shared.clone()).unwrap()
    }

    /// The draft that opens 1 and 2 share, of checkpoint 5.
    fn shared() -> File {
        let (_, first) = open(1, JOB, &real(5), &File::default());
        open(2, JOB, &real(5), &first).1
    }

    /// What open 1 makes of `old`. Its manifest is that of checkpoint `content`.
    fn next(old: &Revision, content: u64) -> Revision {
        let number = Checkpoint(old.checkpoint.number.0 + 1);
        Revision {
            checkpoint: KeptCheckpoint { number, ..checkpoint(content, &[]) },
            ..old.clone()
        }
    }

    #[test]
    fn an_open_joins_its_jobs_draft_only_while_that_can_be_committed() {
        let mut draft = shared();
        assert_eq!(open(3, JOB, &real(5), &draft).1.members().count(), 3);
        draft.note_commit(DraftBase::after(&checkpoint(6, &[])), Checkpoint(2), None);
        assert_eq!(open(3, JOB, &real(6), &draft).1.members().count(), 3);
    }

    #[test]
    fn a_draft_that_another_job_has_outdated_is_replaced_by_one_that_is_shared() {
        let (id, anew) = open(3, JOB, &real(6), &shared());
        assert_eq!(id, JOB.id);
        assert!(open(4, JOB, &real(6), &anew).1.members().eq([RunId(3), RunId(4)]));
    }

    #[test]
    fn a_commit_that_came_after_a_lone_open_began_is_not_its_base() {
        let name = file_name();
        let flags = OpenFlags { create: true, ..OpenFlags::default() };
        let blank = Some(&checkpoint(1, &[]));
        let start = DraftStart { real: &name, flags, held: None, damage: None, blank, job: None };
        let (_, draft) = start.choose(RunId(1), &real(5), File::default()).unwrap();
        assert_eq!(draft.draft.unwrap().base, DraftBase::default());
    }

    #[test]
    fn only_an_open_that_may_start_afresh_begins_over_a_lost_description() {
        let name = file_name();
        let damage = Status::Corrupt.because("its description is missing");
        let blank = KeptCheckpoint::blank(attempt(1), Root::default());
        let open = |create, job| {
            let start = DraftStart {
                real: &name,
                flags: OpenFlags { create, ..OpenFlags::default() },
                held: None,
                damage: Some(&damage),
                blank: Some(&blank),
                job: Some(job),
            };
            start.choose(RunId(1), &File::default(), File::default())
        };
        assert_eq!(open(false, JOB), Err(damage.clone()));
        assert_eq!(open(true, JobDraft { writes: false, ..JOB }), Err(damage.clone()));
        let revision = open(true, JOB).unwrap().1.revision(JOB.id, RunId(1)).unwrap();
        assert!(revision.checkpoint.is_unknown() && revision.is_committed);
        assert!(!blank.is_unknown());
    }

    #[test]
    fn a_file_that_its_job_has_only_created_is_empty_to_a_reader() {
        let name = file_name();
        let blank = KeptCheckpoint::blank(attempt(1), Root::default());
        let open = |owner, writes, damage, shared: &File| {
            let start = DraftStart {
                real: &name,
                flags: OpenFlags { create: writes, ..OpenFlags::default() },
                held: None,
                damage,
                blank: Some(&blank),
                job: Some(JobDraft { writes, ..JOB }),
            };
            start.choose(owner, &File::default(), shared.clone()).map(|(_, draft)| draft)
        };
        let mut draft = open(RunId(1), true, None, &File::default()).unwrap();
        let old = draft.revision(JOB.id, RunId(1)).unwrap();
        draft.revise(RunId(1), &old, &next(&old, 8), false);
        let reader = RunId(2);
        let seen = open(reader, false, None, &draft).unwrap().revision(reader, reader).unwrap();
        assert_eq!(seen.checkpoint, blank);
        assert!(seen.is_committed, "its close would create the file");

        let damage = Status::Corrupt.because("its description is missing");
        assert_eq!(open(reader, false, Some(&damage), &draft), Err(damage.clone()));
        draft.leave(RunId(1), true);
        assert_eq!(open(reader, false, None, &draft).unwrap_err().status, Status::NotCommitted);
    }

    #[test]
    fn a_late_note_of_a_commit_does_not_undo_a_newer_one() {
        let mut draft = shared();
        draft.note_commit(DraftBase::after(&checkpoint(7, &[])), Checkpoint(3), None);
        draft.note_commit(DraftBase::after(&checkpoint(6, &[])), Checkpoint(2), None);
        assert!(draft.is_current_draft(&real(7)));
    }

    #[test]
    fn a_close_with_nothing_left_to_commit_fails_if_the_earlier_commit_is_gone() {
        let check = |draft: &File, real: File| {
            draft.draft.as_ref().unwrap().check_still_committed(&file_name(), &real)
        };
        let mut draft = shared();
        assert_eq!(check(&draft, File::default()), Ok(()), "nothing was written");
        draft.note_commit(DraftBase::after(&checkpoint(6, &[])), Checkpoint(2), None);
        assert_eq!(check(&draft, real(6)), Ok(()));
        let mut saved_again = real(6);
        saved_again.checkpoints[0].attempt = attempt(9);
        for changed in [File::default(), real(5), saved_again, real(7)] {
            assert_eq!(check(&draft, changed), Err(outdated(&file_name())));
        }
    }

    #[test]
    fn of_two_revisions_of_one_only_the_first_counts() {
        let mut draft = shared();
        let old = draft.revision(JOB.id, RunId(1)).unwrap();
        draft.revise(RunId(1), &old, &next(&old, 8), false);
        draft.revise(RunId(1), &old, &next(&old, 9), false);
        assert_eq!(draft.checkpoints, [next(&old, 8).checkpoint]);
    }

    #[test]
    fn a_reader_follows_only_what_has_been_synced() {
        let reader = JobDraft { writes: false, ..JOB };
        let mut draft = shared();
        let old = draft.revision(JOB.id, RunId(1)).unwrap();
        draft.revise(RunId(1), &old, &next(&old, 8), false);
        let (_, mut own) = open(3, reader, &real(5), &draft);
        own.follow((reader, &draft), (&file_name(), &real(5)), Writers::OwnJob).unwrap();
        assert_eq!(own.checkpoints[0].attempt, attempt(5));
        draft.note_sync(true);
        own.follow((reader, &draft), (&file_name(), &real(5)), Writers::OwnJob).unwrap();
        assert_eq!(own.checkpoints[0].attempt, attempt(8));
    }

    #[test]
    fn a_reader_follows_its_jobs_commits_until_another_job_has_come_between() {
        let (reader, no_draft) = (JobDraft { writes: false, ..JOB }, File::default());
        let closed_on = |base: &File, number| {
            let lineage = open(1, JOB, base, &no_draft).1.draft.unwrap().lineage;
            let checkpoints = vec![KeptCheckpoint { lineage, ..checkpoint(number, &[]) }];
            File { checkpoints, ..File::default() }
        };
        let (_, mut own) = open(3, reader, &real(5), &no_draft);
        let mut follow = |real: &File, writers| {
            let followed = own.follow((reader, &no_draft), (&file_name(), real), writers);
            (followed.is_ok(), own.checkpoints[0].attempt)
        };
        let second = closed_on(&closed_on(&real(5), 6), 7);
        assert_eq!(follow(&second, Writers::OwnJob), (true, attempt(7)));
        assert_eq!(follow(&real(8), Writers::OwnJob), (false, attempt(7)));
        assert_eq!(follow(&closed_on(&real(8), 9), Writers::OwnJob), (false, attempt(7)));
        assert_eq!(follow(&real(8), Writers::AnyJob), (true, attempt(8)));
        assert_eq!(follow(&closed_on(&real(8), 9), Writers::OwnJob), (true, attempt(9)));
    }

    #[test]
    fn a_draft_is_in_use_until_each_member_has_ended_or_left() {
        let has = |draft: &File, stage| draft.draft.as_ref().unwrap().has_member_at(stage);
        let mut draft = shared();
        draft.note_stage(RunId(1), Stage::Unfinished);
        assert!(has(&draft, Stage::InUse));
        draft.leave(RunId(2), false);
        assert!(!has(&draft, Stage::InUse) && has(&draft, Stage::Unfinished));
    }

    #[test]
    fn a_draft_stays_abandoned_after_hdf5s_unfinished_open_has_left() {
        let is_abandoned_from = |stage| {
            let mut draft = shared();
            draft.note_stage(RunId(1), stage);
            draft.note_stage(RunId(1), Stage::Unfinished);
            draft.leave(RunId(1), false);
            let (_, joined) = open(3, JOB, &real(5), &draft);
            joined.revision(JOB.id, RunId(3)).unwrap().is_abandoned
        };
        assert!(is_abandoned_from(Stage::Showing) && is_abandoned_from(Stage::Withholding));
        assert!(!is_abandoned_from(Stage::InUse));
    }

    #[test]
    fn only_a_member_can_discard_a_draft() {
        let mut draft = shared();
        draft.leave(RunId(1), false);
        draft.leave(RunId(1), true);
        assert!(draft.members().eq([RunId(2)]));
        let mut draft = shared();
        draft.leave(RunId(1), true);
        assert_eq!(draft, File::default());
    }
}
