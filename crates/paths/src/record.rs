//! What the opens of one file within one job tell each other.
//!
//! Invariants:
//! - A record changes only under its job's lock, and at one stroke, so it can be read without the lock.
//! - Only processes of the job take that lock. If its holder dies, so does the job. So the lock is
//!   never broken, and no other job ever waits for it.
//! - A draft is in the record for as long as any handle is open on it.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use sheaf_core::codec::{decode, encode};
use sheaf_core::provisional::Edits;
use sheaf_core::timeouts;
use sheaf_fs::{CheckedFile, is_coherent};
use sheaf_net::os::{block_signals, thread_builder};

use crate::departures;
use crate::entry::{Entry, Status, Version};
use crate::error::{if_present, insist, is_unusable_place};
use crate::flush::{self, Flusher};
use crate::permissions::only_seems_own;
use crate::place::{Note, Place, random};
use crate::provisional::Progress;
use crate::rights::Rights;

/// A record says which inodes may be copied and written, so only the job's user may change it.
const RECORD_MODE: u32 = 0o644;
/// For one that has the attributes of a file, which may be private.
const PRIVATE_RECORD_MODE: u32 = 0o600;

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

/// How a draft stands to the file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The draft is a new inode, and one hole. The file must be copied into it before any access.
    Hollow,
    /// The draft is the file, which must keep its inode. That must be copied before any change, and at
    /// once if a descriptor can make one.
    Uncopied,
    /// The draft and the file are apart, and a commit will rename one onto the other.
    Apart,
    /// The draft is the file, and writes change that in place.
    InPlace,
    /// The job has removed the file, and the draft has no name.
    Removed,
}

impl Stage {
    pub const ALL: [Self; 5] =
        [Self::Hollow, Self::Uncopied, Self::Apart, Self::InPlace, Self::Removed];

    /// Whether the draft has yet to take the file's name.
    pub fn awaits_rename(self) -> bool {
        matches!(self, Self::Hollow | Self::Apart)
    }

    /// Whether MPI may make the access with no copy before it.
    pub fn allows(self, access: Access) -> bool {
        match self {
            Self::Hollow => false,
            Self::Uncopied => access == Access::Read,
            Self::Apart | Self::InPlace | Self::Removed => true,
        }
    }
}

/// Why a file must keep its inode.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    SecondLink,
    Rights,
    AlreadyOpen,
    /// The draft has been committed, and handles that have changed nothing can still write.
    IdleWriters,
}

impl Reason {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::SecondLink => "it has a second hard link",
            Self::Rights => "this user cannot give its owner, group or rights to a new file",
            Self::AlreadyOpen | Self::IdleWriters => "it was open already",
        }
    }
}

/// The job's copy of the previous version, as a draft that is written in place stands to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PreviousCopy {
    /// It was made for this draft.
    Own { inode: u64 },
    /// It is the file that the draft has replaced while other handles could write. That was then at this version.
    Original(Version),
    /// There is only a [mark](crate::previous::make_mark).
    Mark,
    /// An earlier close has failed and left it, so the file is not whole until it has been written again.
    Inherited,
}

/// One open of a draft, by however many ranks.
#[derive(Debug, Clone, Copy)]
pub struct Member {
    /// Drawn at random, and the same on all those ranks.
    pub number: u64,
    /// Stands for those ranks. Opens share it if they have the same leader and size.
    pub group: u64,
    pub writes: bool,
    pub is_whole_job: bool,
    pub is_update: bool,
}

/// One version of the file that the job is writing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    pub id: u64,
    pub inode: u64,
    pub stage: Stage,
    /// What a commit expects to replace. After the commit, what that has left.
    pub base: Option<Version>,
    /// Set if the draft is the file's own inode, which MPI then opens by the program's path.
    pub keeps_inode: Option<Reason>,
    pub copy: Option<PreviousCopy>,
    /// Whether ranks that the first open could not ask may have descriptors of the base.
    pub may_outdate: bool,
    /// Those of the file, as of when the draft last had them all.
    pub rights: Option<Rights>,
    /// How many opens have it.
    pub handles: u32,
    /// How many of those can write.
    pub writers: u32,
    /// The numbers of those opens.
    pub members: Vec<u64>,
    /// Those that have begun to change it.
    pub changers: Vec<u64>,
    /// Those that have only some of the job's ranks, and may have a part to write. Each is a number and a group.
    pub partial_writers: Vec<(u64, u64)>,
    /// Those that have been passed over, for which an [earlier](crate::earlier) version stays.
    pub idle_writers: Vec<(u64, u64)>,
    /// The groups that have closed their parts of the save that is under way.
    pub finished_groups: Vec<u64>,
    /// Whether a handle has ended, and has left its changes for another to commit.
    pub has_orphaned_changes: bool,
    /// Whether it must never be committed, because it lacks writes.
    pub is_spoiled: bool,
    /// Whether the user has been told that it is written in place.
    pub is_unprotected: bool,
    /// What the handles that have ended have done to it since the file was last whole, or was counted.
    pub edits: Edits,
    /// As the last of those was opened: whether its close stands by itself, and whether the whole job had it.
    pub is_update: bool,
    pub is_whole_job: bool,
    /// What the ranks of a close that has just been counted are to remember.
    #[serde(skip)]
    pub progress: Option<Progress>,
}

impl Draft {
    /// One of a file that is at this `base`. It has no inode and no handles yet.
    pub fn new(base: Option<Version>) -> Self {
        Self {
            id: random().max(1),
            inode: 0,
            stage: Stage::Apart,
            base,
            keeps_inode: None,
            copy: None,
            may_outdate: false,
            rights: None,
            handles: 0,
            writers: 0,
            members: Vec::new(),
            changers: Vec::new(),
            finished_groups: Vec::new(),
            partial_writers: Vec::new(),
            idle_writers: Vec::new(),
            has_orphaned_changes: false,
            is_spoiled: false,
            is_unprotected: false,
            edits: Edits::default(),
            is_update: false,
            is_whole_job: false,
            progress: None,
        }
    }

    pub fn add(&mut self, member: Member) {
        self.members.push(member.number);
        self.handles += 1;
        self.writers += u32::from(member.writes);
        if member.writes && !member.is_whole_job {
            self.partial_writers.push((member.number, member.group));
        }
    }

    /// The `member` must be one of the draft's.
    pub fn remove(&mut self, member: Member) {
        for list in [&mut self.members, &mut self.changers] {
            list.retain(|number| *number != member.number);
        }
        for list in [&mut self.partial_writers, &mut self.idle_writers] {
            list.retain(|(number, _)| *number != member.number);
        }
        self.handles -= 1;
        self.writers -= u32::from(member.writes);
    }

    /// Adds what the `member` has done, whose close has succeeded so far.
    pub fn note_edits(&mut self, member: Member, edits: &Edits) {
        self.edits.merge(edits);
        self.is_update = member.is_update;
        self.is_whole_job = member.is_whole_job;
    }

    /// Whether MPI's open has yet to create it. That makes a new file, because hints such as
    /// `striping_factor` count only then.
    pub fn is_unborn(&self) -> bool {
        self.inode == 0
    }

    /// The version whose descriptors its commit is going to leave [outdated](crate::outdated).
    pub fn outdates(&self) -> Option<Version> {
        self.base.filter(|_| self.may_outdate && self.stage.awaits_rename())
    }

    /// Whether it has replaced the file, and the user has not been told that it is written in place.
    pub fn is_committed_without_notice(&self) -> bool {
        self.stage == Stage::InPlace && self.keeps_inode.is_none() && !self.is_unprotected
    }

    /// Whether any of its writers may have changed it. Through a descriptor, one can do so unseen.
    pub fn awaits_all_writers(&self) -> bool {
        self.keeps_inode.is_some_and(|reason| reason != Reason::IdleWriters)
    }

    /// The name by which it is opened.
    pub fn entry(&self, place: &Place) -> Entry {
        if self.keeps_inode.is_some() { place.file() } else { place.draft(self.id) }
    }
}

/// A job's drafts of one file. Only the last can be joined.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub struct Record {
    pub drafts: Vec<Draft>,
    /// Whether the stored record still has a handle that this process knows to have ended.
    #[serde(skip)]
    pub is_amended: bool,
}

impl Record {
    pub fn read(place: &Place, job: u64) -> io::Result<Self> {
        let mut record = Self::read_as_stored(place, job)?;
        departures::amend(&mut record);
        Ok(record)
    }

    fn read_as_stored(place: &Place, job: u64) -> io::Result<Self> {
        // A job without a name has no record, and anybody could make one under that number.
        if job == 0 {
            return Ok(Self::default());
        }
        let bytes = match insist(|| if_present(read_own_record(place, job))) {
            // The job cannot have made a record in such a place.
            Err(error) if is_unusable_place(&error) => None,
            read => read?,
        };
        let damaged = |_| io::Error::other("the job's record of the file is damaged");
        bytes.map_or(Ok(Self::default()), |it| decode(&it).map_err(damaged))
    }

    /// Whether the job's other processes are known to take `member` for open.
    pub fn still_lists(place: &Place, job: u64, member: Member) -> bool {
        let has_member = |draft: &Draft| draft.members.contains(&member.number);
        Self::read_as_stored(place, job).is_ok_and(|record| record.drafts.iter().any(has_member))
    }

    /// False only if the job is known to have no draft of the file.
    pub fn may_exist(place: &Place, job: u64) -> bool {
        !Self::read(place, job).is_ok_and(|record| record.drafts.is_empty())
    }

    /// The numbers of the job's drafts.
    pub fn ids(&self) -> Vec<u64> {
        self.drafts.iter().map(|draft| draft.id).collect()
    }

    pub fn draft(&mut self, id: u64) -> Option<&mut Draft> {
        self.drafts.iter_mut().find(|draft| draft.id == id)
    }

    /// The draft that stands for the file's name within the job.
    pub fn current(&mut self, place: &Place) -> io::Result<Option<&mut Draft>> {
        let Some(draft) = self.drafts.last_mut() else { return Ok(None) };
        let is_current = match draft.stage {
            _ if draft.is_spoiled => false,
            // The program has taken the name away before any access, so an open means a new file.
            Stage::Hollow => place.version()?.is_some(),
            Stage::Apart => true,
            Stage::Uncopied | Stage::InPlace => place.holds(draft.inode)?,
            Stage::Removed => false,
        };
        Ok(is_current.then_some(draft))
    }
}

/// Lustre drops what an evicted client has not synced, with no error. A record that was lost so would
/// fail all the job's later opens of the file.
fn write_surely(file: &File, bytes: &[u8]) -> io::Result<()> {
    if !CheckedFile::reads_back(file)? {
        return file.write_all_at(bytes, 0);
    }
    let checked = CheckedFile::new(file)?;
    checked.write_at(0, bytes)?;
    checked.sync()
}

fn read_own_record(place: &Place, job: u64) -> io::Result<Vec<u8>> {
    let mut file = place.note(job, Note::Record).open()?;
    if !is_own(place, &file)? {
        return Err(io::Error::other("another user has replaced the job's record of the file"));
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Whether a `record` is this user's, and nobody else can have written it.
fn is_own(place: &Place, record: &File) -> io::Result<bool> {
    let look =
        |file: &File| Status::of(file).map(|it| (it.owner, it.mode, only_seems_own(file, &it)));
    let found @ (owner, mode, is_anothers) = look(record)?;
    if owner == geteuid().as_raw() && !is_anothers && mode & 0o777 & !RECORD_MODE == 0 {
        return Ok(true);
    }
    // Some file systems give all new files another owner or mode, as NFS does to root's.
    let sample = place.note(random(), Note::NewRecord);
    let made =
        sample.create(RECORD_MODE & (mode | PRIVATE_RECORD_MODE)).and_then(|file| look(&file));
    sample.remove().ok();
    made.map(|made| made == found)
}

/// A job's record, with the right to change it.
pub struct Locked {
    pub record: Record,
    place: Place,
    job: u64,
    /// What the lock, which is a symbolic link, says while this process holds it.
    token: PathBuf,
    /// For the directory of drafts, and for the hidden one.
    _flushers: [Option<Flusher>; 2],
}

impl Locked {
    pub fn take(place: &Place, job: u64) -> io::Result<Self> {
        Self::take_after(Wait::beside(place), job)
    }

    /// As [`Self::take`], also where a node may go on seeing a lock that another has released.
    pub fn take_past_caches(place: &Place, job: u64) -> io::Result<Self> {
        let may_be_stale = !is_coherent(&place.dir.path()).unwrap_or(false);
        Self::take_after(Wait { may_be_stale, ..Wait::beside(place) }, job)
            .inspect_err(|_| place.remove_empty_dirs())
    }

    fn take_after(mut wait: Wait, job: u64) -> io::Result<Self> {
        let place = wait.place;
        loop {
            match Self::try_take(place, job, &mut wait)? {
                Some(locked) => return Ok(locked),
                None => wait.pause()?,
            }
        }
    }

    /// `None` if it may work a moment later.
    pub fn try_take(place: &Place, job: u64, wait: &mut Wait) -> io::Result<Option<Self>> {
        let lock = place.note(job, Note::Lock);
        // Ranks that wait must only look: a try to change the directory holds up the lock's holder.
        if let Ok(holder) = lock.read_link() {
            wait.note_holder(holder);
            if !wait.may_be_stale {
                return Ok(None);
            }
        }
        let token = PathBuf::from(format!("{:016x}", random()));
        let mut flushers = [None, None];
        let try_once = || {
            // The directories go whenever they are empty, by another close or by the user's hand.
            let made = place.make_dirs().and_then(|()| {
                flushers = [&place.incomplete_dir(), &place.hidden_dir()].map(Flusher::start);
                lock.create_symlink(&token)
            });
            match made {
                Ok(()) => Ok(true),
                // A request that was sent twice reports a failure although it has made the link.
                Err(_) if lock.read_link().is_ok_and(|found| found == token) => Ok(true),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
                Err(error) if error.kind() == ErrorKind::NotFound && !place.lacks_dir() => {
                    Ok(false)
                }
                Err(error) => Err(error),
            }
        };
        if !insist(try_once)? {
            return Ok(None);
        }
        let record = Record::default();
        let mut locked = Self { record, place: place.clone(), job, token, _flushers: flushers };
        locked.record = Record::read(place, job)?;
        if locked.record.is_amended {
            // This is for the job's other processes. If it fails, the next lock brings another try.
            locked.save().ok();
        }
        Ok(Some(locked))
    }

    /// A rival's commit removes the lock along with a dead job's.
    pub fn is_held(&self) -> io::Result<bool> {
        let lock = self.place.note(self.job, Note::Lock);
        Ok(insist(|| if_present(lock.read_link()))?.is_some_and(|found| found == self.token))
    }

    /// Stores the record. It need not be durable, since it means nothing once the job is dead.
    pub fn save(&mut self) -> io::Result<()> {
        self.record.drafts.retain(|draft| draft.handles > 0);
        let stored = self.place.note(self.job, Note::Record);
        if self.record.drafts.is_empty() {
            return stored.remove();
        }
        let new = self.place.note(self.job, Note::NewRecord);
        let mut rights = self.record.drafts.iter().flat_map(|draft| &draft.rights);
        let is_private = rights.any(Rights::has_attributes);
        let write = || {
            let file = new.create(if is_private { PRIVATE_RECORD_MODE } else { RECORD_MODE })?;
            write_surely(&file, &encode(&self.record))?;
            flush::close_and_rename(file, &new, &stored)
        };
        insist(|| write().inspect_err(|_| _ = new.remove()))
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        let place = self.place.clone();
        let lock = place.note(self.job, Note::Lock);
        let token = std::mem::take(&mut self.token);
        // After a removal that only seemed to fail, the lock may be another process's already.
        let unlock = move || match if_present(lock.read_link())? {
            Some(found) if found == token => lock.unlink(),
            _ => Ok(()),
        };
        if insist(&unlock).is_err() {
            // Nobody else may break the lock, and this call must not wait for a fault to end.
            let keep_trying = move || {
                block_signals();
                let mut wait = Wait::beside(&place);
                while wait.pause().is_ok() && unlock().is_err() {}
            };
            thread_builder().spawn(keep_trying).ok();
        }
        if self.record.drafts.is_empty() {
            self.place.remove_empty_dirs();
        }
    }
}

/// The wait for a lock. It adds up its own pauses, so a job that was suspended does not give up.
pub struct Wait<'a> {
    place: &'a Place,
    waited: Duration,
    /// The token that the lock had at the last look.
    holder: PathBuf,
    /// The part of the wait that has been spent on that holder.
    held_for: Duration,
    /// Whether only a try to make the lock shows that it is free.
    may_be_stale: bool,
}

impl<'a> Wait<'a> {
    pub fn beside(place: &'a Place) -> Self {
        Self {
            place,
            waited: Duration::ZERO,
            holder: PathBuf::new(),
            held_for: Duration::ZERO,
            may_be_stale: false,
        }
    }

    /// The time limit is for one holder. A queue of thousands of ranks may take longer.
    fn note_holder(&mut self, token: PathBuf) {
        if token != self.holder {
            self.holder = token;
            self.held_for = Duration::ZERO;
        }
    }

    pub fn pause(&mut self) -> io::Result<()> {
        let size = || self.place.version().ok().flatten().map_or(0, |version| version.size);
        if self.held_for > timeouts::path_lock(0) && self.held_for > timeouts::path_lock(size()) {
            let why = "another process of this job has not released its lock on the file";
            return Err(io::Error::new(ErrorKind::TimedOut, why));
        }
        // At random, so that thousands of waiting ranks do not all ask at once.
        let longest = (self.waited / 4).clamp(Duration::from_micros(200), timeouts::PATH_POLL);
        let pause = longest.mul_f64(random() as f64 / u64::MAX as f64);
        thread::sleep(pause);
        self.waited += pause;
        self.held_for += pause;
        Ok(())
    }
}
