//! Beginning the job's draft of a file, joining it, or leaving the file to MPI.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::{Access, AtFlags, CWD, StatxAttributes, StatxFlags, accessat, statvfs, statx};
use sheaf_net::os::is_coherent;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::{Error, Result, if_present, insist};
use crate::handle::{Handle, discard};
use crate::permissions::{can_take_owner, make_file_like};
use crate::place::{Note, Place, Version, random, remove};
use crate::ranks::Ranks;
use crate::record::{Draft, Locked, Record, Stage};
use crate::rivals;

/// How often an open for reading starts again because the job changed the file's inode meanwhile.
const MOST_REOPENS: u32 = 3;

/// What a library was about to do to the file before this open, and has been kept from doing.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Clobber {
    /// It did nothing.
    Nothing,
    /// It would have cut the file to nothing. The caller does that to the draft after the open.
    Truncate,
    /// It would have removed the file.
    Remove,
}

/// What a program asks of an open.
#[repr(C)]
#[derive(Debug, Clone, Copy)]
pub struct Request {
    /// The job's random name, or zero if it has none.
    pub job: u64,
    /// Whether every process of the job takes part.
    pub is_whole_job: bool,
    /// Whether the file is opened for writing.
    pub writes: bool,
    /// Whether the file need not exist.
    pub creates: bool,
    /// Whether the file must not exist.
    pub is_exclusive: bool,
    /// Only the leader's counts.
    pub clobber: Clobber,
}

/// MPI's own open and close of the file. Both are collective.
pub trait MpiFile {
    /// Opens the `draft`, or else the path that the program gave. Says whether that succeeded on this
    /// rank. If the file `is_protected`, its [`Handle`] sees to any deletion at the close.
    fn open(&mut self, draft: Option<&OsStr>, is_protected: bool) -> bool;

    /// Closes what was opened.
    fn close(&mut self);
}

/// The result of an open.
#[derive(Default)]
pub struct Opened {
    /// Whether MPI has opened the file or its draft on all ranks. If not, it has said why.
    pub is_open: bool,
    /// `None` if the file is left to MPI, or could not be opened.
    pub handle: Option<Handle>,
    /// On the leader, why the file could not be protected.
    pub obstacle: Option<String>,
    /// On the leader, the drafts of the file that other jobs have left.
    pub leftovers: Vec<PathBuf>,
}

/// What the ranks know together before the leader decides, if they are the whole job.
#[derive(Clone, Copy)]
struct Survey {
    /// Whether any rank has a descriptor of the file already, such as a `FILE*` or a reader's handle.
    has_descriptor: bool,
    /// Whether all ranks reach the file through one mount on one machine.
    has_one_client: bool,
}

/// The leader's decision to use a draft. The lock is held until MPI has opened that, since another
/// open of the job could otherwise commit it, and take its name away, in between.
struct Plan {
    locked: Locked,
    id: u64,
    stage: Stage,
    is_new: bool,
}

/// Opens the file at `place` on all `ranks`.
///
/// # Errors
/// If the job may have a draft of the file, and this open can neither join it nor rule that out.
pub fn open(
    ranks: &dyn Ranks,
    place: &Place,
    request: Request,
    mpi: &mut dyn MpiFile,
) -> Result<Opened> {
    let explain = |error: Error| error.explained(|why| format!("cannot open {place}: {why}"));
    // While a reader opens, other ranks of the job may give the file's name to a copy. The reader
    // would then never see their writes, as it does without Sheaf.
    let may_race = !request.writes && !request.is_whole_job;
    let mut reopens = 0;
    loop {
        let before = (may_race && ranks.is_leader()).then(|| inode_and_date(place));
        let opened = open_once(ranks, place, request, mpi).map_err(explain)?;
        if !may_race || !opened.is_open || opened.handle.is_some() || reopens == MOST_REOPENS {
            return Ok(opened);
        }
        let has_raced = |before| has_record(place, request.job) || before != inode_and_date(place);
        if ranks.any([before.is_some_and(has_raced)]) == [false] {
            return Ok(opened);
        }
        mpi.close();
        reopens += 1;
    }
}

fn open_once(
    ranks: &dyn Ranks,
    place: &Place,
    request: Request,
    mpi: &mut dyn MpiFile,
) -> Result<Opened> {
    let survey = Survey::take(ranks, place, request);
    let mut opened = Opened::default();
    let mut plan = None;
    let [id, stage, is_new, has_created] = ranks.lead(|| {
        plan = decide(place, request, survey, &mut opened)?;
        let Some(plan) = &mut plan else { return Ok([0; 4]) };
        let has_created = plan.is_new && plan.locked.record.draft(plan.id).is_some_and(is_unborn);
        Ok([plan.id, plan.stage as u64, plan.is_new.into(), has_created.into()])
    })?;

    if id != 0 {
        let stage = Stage::ALL[stage as usize];
        let path = (stage != Stage::InPlace).then(|| place.draft_for_mpi(id));
        let is_open = ranks.any([!mpi.open(path.as_deref(), true)]) == [false];
        let entered = ranks.lead(|| {
            let plan = plan.take().expect("the leader has a plan");
            plan.conclude(place, is_open).map(|()| [])
        });
        match entered {
            Ok([]) if is_open => {
                let mut handle = Handle::new(place, request.job, id, request.writes, stage);
                if has_created > 0 {
                    handle.note_change();
                }
                return Ok(Opened { is_open, handle: Some(handle), ..opened });
            }
            Err(_) if is_open => mpi.close(),
            _ => {}
        }
        // The file itself must not be opened in place of a draft that other handles are writing.
        if is_new == 0 {
            return entered.map(|[]| opened);
        }
        let why = entered.err().and_then(|error| error.message);
        opened.obstacle = Some(why.unwrap_or_else(|| "MPI cannot open a draft of it".into()));
        ranks.lead(|| carry_out(request.clobber, place).map(|()| []))?;
    }
    opened.is_open = ranks.any([!mpi.open(None, false)]) == [false];
    // If MPI cannot open the file either, its own error says more.
    opened.obstacle.take_if(|_| !opened.is_open || !ranks.is_leader());
    Ok(opened)
}

/// Whether MPI's open has yet to create the draft. It does so for a new file, because hints such as
/// `striping_factor` count only then.
fn is_unborn(draft: &mut Draft) -> bool {
    draft.inode == 0
}

impl Survey {
    fn take(ranks: &dyn Ranks, place: &Place, request: Request) -> Self {
        if !(request.writes && request.is_whole_job) {
            return Self { has_descriptor: false, has_one_client: false };
        }
        let machine = fs::read("/proc/sys/kernel/random/boot_id").ok();
        let mount = fs::metadata(place.dir()).map(|dir| dir.dev()).ok();
        let client =
            machine.zip(mount).map_or_else(random, |(id, dev)| xxh3_64_with_seed(&id, dev));
        let [has_descriptor, highest, not_lowest] =
            ranks.max([has_descriptor(place).into(), client, !client]);
        Self { has_descriptor: has_descriptor > 0, has_one_client: highest == !not_lowest }
    }
}

/// Whether this process has the file open, or cannot tell.
fn has_descriptor(place: &Place) -> bool {
    let Ok(mut descriptors) = fs::read_dir("/proc/self/fd") else { return true };
    let identity = |path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
    descriptors.any(|entry| {
        let Ok(link) = entry.map(|entry| entry.path()) else { return true };
        // The name comes first, since asking about a file on some other mount could hang.
        fs::read_link(&link).is_ok_and(|target| target.file_name() == Some(place.name()))
            && identity(link) == identity(place.file.clone())
    })
}

fn inode_and_date(place: &Place) -> Option<(u64, i64, i64)> {
    let found = fs::symlink_metadata(&place.file).ok()?;
    Some((found.ino(), found.ctime(), found.ctime_nsec()))
}

fn has_record(place: &Place, job: u64) -> bool {
    !Record::read(place, job).is_ok_and(|record| record.drafts.is_empty())
}

/// Does what the library was kept from doing, since the file is not protected after all.
fn carry_out(clobber: Clobber, place: &Place) -> Result<()> {
    if clobber == Clobber::Remove {
        remove(&place.file)?;
    }
    Ok(())
}

/// Gives `None` to leave the file to MPI.
fn decide(
    place: &Place,
    request: Request,
    survey: Survey,
    opened: &mut Opened,
) -> Result<Option<Plan>> {
    let record = Record::read(place, request.job)?;
    let own: Vec<_> = record.drafts.iter().map(|draft| draft.id).collect();
    let mut obstacle = request.writes.then(|| find_obstacle(place, request, survey)).flatten();
    let may_begin = request.writes && obstacle.is_none();
    let mut locked = None;
    if may_begin || !own.is_empty() {
        match Locked::take(place, request.job) {
            Ok(taken) => locked = Some(taken),
            Err(error) if has_record(place, request.job) => return Err(error.into()),
            Err(error) => {
                place.remove_empty_dirs();
                obstacle = Some(error.to_string());
            }
        }
    }
    let mut plan = None;
    match locked {
        None => opened.leftovers = rivals::leftovers(place, &own),
        Some(mut locked) => {
            let own: Vec<_> = locked.record.drafts.iter().map(|draft| draft.id).collect();
            opened.leftovers = rivals::leftovers(place, &own);
            if request.clobber == Clobber::Remove {
                detach(place, &mut locked)?;
            }
            if let Some(&mut Draft { id, stage, .. }) = locked.record.current(place)? {
                return Ok(Some(Plan { locked, id, stage, is_new: false }));
            }
            match may_begin.then(|| begin(place, request, survey)) {
                Some(Ok(Some(draft))) => {
                    let Draft { id, stage, .. } = draft;
                    locked.record.drafts.push(draft);
                    plan = Some(Plan { locked, id, stage, is_new: true });
                }
                Some(Err(error)) => obstacle = Some(error.to_string()),
                Some(Ok(None)) | None => {}
            }
        }
    }
    if plan.is_none() {
        opened.obstacle = obstacle.filter(|_| request.writes);
        carry_out(request.clobber, place)?;
    }
    Ok(plan)
}

/// Why this open must not begin a draft.
fn find_obstacle(place: &Place, request: Request, survey: Survey) -> Option<String> {
    if fs::metadata(&place.file).is_ok_and(|found| !found.is_file()) {
        return Some("it is not a regular file".into());
    }
    let found = statx(CWD, &place.file, AtFlags::empty(), StatxFlags::empty());
    if found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        return Some("it is a mount point, which cannot be replaced".into());
    }
    if request.job == 0 {
        let why = "only some ranks open it, and this MPI has no name service through which they \
                   could find the others. If all ranks load Sheaf, set SHEAF_EVERY_RANK=1";
        return Some(why.into());
    }
    let why = "its file system may go on showing other nodes the old file after a rename";
    (!survey.has_one_client && !is_coherent(place.dir())).then(|| why.into())
}

/// Makes a draft with no handles yet. Gives `None` if MPI is going to refuse the open.
fn begin(place: &Place, request: Request, survey: Survey) -> io::Result<Option<Draft>> {
    let old = insist(|| if_present(fs::symlink_metadata(&place.file)))?;
    let kept = old.as_ref().filter(|_| request.clobber != Clobber::Remove);
    let is_writable = || accessat(CWD, &place.file, Access::WRITE_OK, AtFlags::EACCESS);
    match kept {
        Some(_) if request.is_exclusive => return Ok(None),
        Some(_) => insist(|| Ok(is_writable()?))?,
        None if !request.creates => return Ok(None),
        None => {}
    }
    if let Some(old) = &old {
        let space = statvfs(place.dir())?;
        if space.f_bavail.saturating_mul(space.f_frsize) < old.blocks() * 512 {
            return Err(io::Error::other("there is no room for it twice"));
        }
    }

    let mut draft = Draft {
        id: random().max(1),
        inode: 0,
        stage: Stage::Apart,
        base: old.as_ref().map(Version::of),
        inherits: false,
        handles: 0,
        has_orphaned_changes: false,
        is_spoiled: false,
    };
    let path = place.draft(draft.id);
    let mut make = || {
        // The note comes first. A draft without one would never be named or removed.
        insist(|| File::create(place.note(draft.id, Note::Unsynced)))?;
        if !is_coherent(place.dir()) {
            // A commit needs a hard link across directories, which some file systems refuse.
            fs::hard_link(place.note(draft.id, Note::Unsynced), &path)?;
            remove(&path)?;
        }
        let Some(old) = kept else { return Ok(()) };
        // A new inode is cheaper if the file is emptied, and leaves other programs the version that
        // they have open. But it must not be possible for the job to tell.
        let needs_inode = match request.is_whole_job {
            true => survey.has_descriptor,
            // Ranks outside this open may have descriptors. Newer PnetCDFs clobber by removing the
            // file, so no program can count on those then.
            false => request.clobber == Clobber::Nothing,
        };
        let may_be_new = !needs_inode && old.nlink() == 1 && can_take_owner(old);
        if may_be_new && File::open(&place.file).and_then(|old| make_file_like(&path, &old)).is_ok()
        {
            draft.stage = Stage::Hollow;
        } else {
            insist(|| remove(&path).and_then(|()| fs::hard_link(&place.file, &path)))?;
            draft.stage = Stage::Linked;
        }
        draft.inode = insist(|| fs::symlink_metadata(&path))?.ino();
        Ok(())
    };
    match make() {
        Ok(()) => Ok(Some(draft)),
        Err(error) => {
            place.remove_draft(draft.id);
            Err(error)
        }
    }
}

impl Plan {
    /// Counts the open among the draft's handles if MPI has opened it, and releases the lock.
    fn conclude(mut self, place: &Place, is_open: bool) -> Result<()> {
        let mut enter = || {
            let draft =
                self.locked.record.draft(self.id).expect("the plan is for one of its drafts");
            if is_unborn(draft) {
                draft.inode = insist(|| fs::symlink_metadata(place.draft(self.id)))?.ino();
            }
            draft.handles += 1;
            self.locked.save()
        };
        let entered = if is_open { enter() } else { Ok(()) };
        if self.is_new && !(is_open && entered.is_ok()) {
            place.remove_draft(self.id);
            self.locked.record.drafts.pop();
        }
        Ok(entered?)
    }
}

/// Takes the name away from the job's draft, whose handles then write to a file that is gone.
/// Says whether there was one.
fn detach(place: &Place, locked: &mut Locked) -> Result<bool> {
    let Some(draft) = locked.record.current(place)? else { return Ok(false) };
    discard(place, draft)?;
    locked.save()?;
    Ok(true)
}

/// Removes the `job`'s draft of the file, if it has one, and the file with it. Says whether it had.
/// Otherwise removing the file is up to MPI.
///
/// # Errors
/// If either could not be removed.
pub fn delete(place: &Place, job: u64) -> Result<bool> {
    let delete = || -> Result<bool> {
        if !has_record(place, job) {
            return Ok(false);
        }
        let mut locked = Locked::take(place, job)?;
        let had_draft = detach(place, &mut locked)?;
        if had_draft {
            remove(&place.file)?;
        }
        Ok(had_draft)
    };
    delete().map_err(|error| error.explained(|why| format!("cannot delete {place}: {why}")))
}

/// Where the file's bytes are for the `job`, if they are not at its path.
pub fn draft_path(place: &Place, job: u64) -> Option<OsString> {
    let mut record = Record::read(place, job).ok()?;
    let draft = record.current(place).ok()?.filter(|draft| draft.stage == Stage::Apart)?;
    Some(place.draft(draft.id).into())
}
