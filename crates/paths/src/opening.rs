//! Beginning the job's draft of a file, joining it, or leaving the file to MPI.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::{io, thread};

use sheaf_core::comm::Comm;
use sheaf_core::timeouts;

use crate::beginning::{Clobber, Request, begin, find_obstacle};
use crate::closing::{Ending, discard, follow_unlink};
use crate::departures::{self, Departure};
use crate::descriptors::Descriptor;
use crate::entry::Version;
use crate::error::{Error, ErrorKind, Result, insist, may_pass};
use crate::guard::{Guard, out_of_reach};
use crate::handle::{Found, Handle};
use crate::place::{Note, Place, random};
use crate::previous::{self, check_other_jobs};
use crate::reading::{ReaderNote, Witness};
use crate::record::{Draft, Locked, Member, Record, Stage};
use crate::rivals::{self, conflict};
use crate::survey::Survey;
use crate::{earlier, outdated, replaced, writers};

const OUT_OF_REACH: &str = "some ranks do not find its draft. They should all give the same path";

/// Tells this process from the job's others.
static PROCESS: LazyLock<u64> = LazyLock::new(random);

/// MPI's own open and close of the file. Both are collective.
pub trait MpiFile {
    /// Opens the `draft`, or else the path that the program gave. Says whether that succeeded on this
    /// rank. If the file `is_protected`, its [`Handle`] sees to any deletion at the close.
    fn open(&mut self, draft: Option<&OsStr>, is_protected: bool) -> bool;

    /// Says that the draft of a new file has been made already, which must not fail an exclusive open.
    fn expect_draft(&mut self) {}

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
    /// On the leader, what else the user must be told.
    pub notice: Option<String>,
    /// On the leader, the drafts of the file that other jobs have left.
    pub leftovers: Vec<PathBuf>,
    /// On the leader, the inode whose descriptors the draft's commit is going to outdate.
    about_to_go: Option<u64>,
}

/// What the leader decides.
enum Decision {
    Use(Box<Plan>),
    /// With the reason, if a writer should be told that it is not protected.
    LeaveToMpi(Option<String>),
    /// The file system has failed in a way that may pass, which is no reason to write in place.
    TryAgain,
    /// A reader opens the file itself. The job's lock keeps its writers from replacing that meanwhile.
    ReadUnder(Box<Locked>),
}

/// What has gone wrong in an open's earlier tries. It is the same on all ranks.
#[derive(Default)]
struct Setbacks {
    has_raced: bool,
    faults: usize,
}

impl Setbacks {
    fn allows_a_fault(&self) -> bool {
        self.faults < timeouts::PATH_FAULT_PAUSES.len()
    }

    fn pause_after_fault(&mut self) {
        thread::sleep(timeouts::PATH_FAULT_PAUSES[self.faults]);
        self.faults += 1;
    }
}

/// The lock is held until MPI has opened the draft, since another open of the job could otherwise
/// commit that, and take its name away, in between.
struct Plan {
    locked: Locked,
    draft: Draft,
    is_new: bool,
}

/// Opens the file at `place` on all ranks of `comm`.
///
/// # Errors
/// If the job may have a draft of the file, and this open can neither join it nor rule that out.
/// If another job has not finished writing the file in place. Or if the file system fails, or other jobs
/// replace the file, during every try to open it. Or if a writer can get neither a draft nor a copy.
pub fn open(comm: Comm, place: &Place, request: Request, mpi: &mut dyn MpiFile) -> Result<Opened> {
    let explain = |error: Error| error.explained(|why| format!("cannot open {place}: {why}"));
    let mut setbacks = Setbacks::default();
    for _ in 0..timeouts::PATH_READ_TRIES {
        let outcome = open_once(comm, place, request, &mut setbacks, mpi);
        if let Some(opened) = outcome.map_err(explain)? {
            return refuse_if_outdated(comm, place, request, opened, mpi).map_err(explain);
        }
        setbacks.has_raced = true;
    }
    comm.agree(Err(explain(conflict())))
}

/// Takes back an open if one of its ranks has an [`outdated`] descriptor.
fn refuse_if_outdated(
    comm: Comm,
    place: &Place,
    request: Request,
    opened: Opened,
    mpi: &mut dyn MpiFile,
) -> Result<Opened> {
    if !opened.is_open {
        return Ok(opened);
    }
    let inode = comm.broadcast(opened.about_to_go.unwrap_or(0));
    let about_to_go = (inode != 0).then_some(inode);
    if let Err(error) = outdated::check_no_descriptor(comm, place, request.job, about_to_go) {
        mpi.close();
        if let Some(handle) = opened.handle {
            handle.end(comm, Ending::Commit).ok();
        }
        return Err(error);
    }
    if request.is_whole_job && request.writes && comm.rank == 0 {
        outdated::forget(place, request.job);
    }
    Ok(opened)
}

/// `None` if the file was replaced meanwhile, or there was a fault, and the ranks must try again.
fn open_once(
    comm: Comm,
    place: &Place,
    request: Request,
    setbacks: &mut Setbacks,
    mpi: &mut dyn MpiFile,
) -> Result<Option<Opened>> {
    // The leader may have had no part in a close that met a fault. In an open of this kind, the
    // survey keeps it from the lock until the others are done.
    if request.writes && request.is_whole_job && comm.rank != 0 {
        departures::store(place, request.job);
    }
    let survey = match request.writes {
        true => Survey::take(comm, place, request.job, request.is_whole_job),
        false => Survey::default(),
    };
    let mut opened = Opened::default();
    let mut plan = None;
    let mut readers_lock = None;
    let [id, stage, is_new, has_created, is_made, copies_at_once, keeps_inode, is_fault] = comm
        .lead(|| -> Result<_> {
            // An open by all of several ranks is a save of its own, whatever handle the job has leaked.
            let may_be_a_part = request.writes && !(request.is_whole_job && comm.size > 1);
            let decision = decide(place, request, may_be_a_part, survey, setbacks)?;
            opened.leftovers = rivals::leftovers(place, request.job);
            opened.notice = earlier::notice(place, request.job);
            let Plan { draft, is_new, .. } = match decision {
                Decision::Use(decided) => plan.insert(*decided),
                Decision::TryAgain => return Ok([0, 0, 0, 0, 0, 0, 0, 1]),
                Decision::ReadUnder(locked) => {
                    readers_lock = Some(*locked);
                    return Ok([0; 8]);
                }
                Decision::LeaveToMpi(obstacle) => {
                    opened.obstacle = obstacle;
                    return Ok([0; 8]);
                }
            };
            opened.leftovers.retain(|path| *path != place.draft(draft.id).path());
            let is_made = draft.is_unborn() && place.draft(draft.id).is_file();
            let may_be_written = || {
                survey.has_writing_descriptor
                    || (draft.writers == 0 && survey.has_writer_outside(place).unwrap_or(true))
            };
            let copies_at_once =
                request.writes && draft.stage == Stage::Uncopied && may_be_written();
            opened.about_to_go = draft.outdates().map(|old| old.inode);
            if draft.is_unborn() {
                // The program has removed the file, and so has left its descriptors behind by itself.
                outdated::forget(place, request.job);
            }
            Ok([
                draft.id,
                draft.stage as u64,
                (*is_new).into(),
                draft.is_unborn().into(),
                is_made.into(),
                copies_at_once.into(),
                draft.keeps_inode.is_some().into(),
                0,
            ])
        })?;
    if is_fault > 0 {
        setbacks.pause_after_fault();
        return Ok(None);
    }

    if id != 0 {
        let stage = Stage::ALL[stage as usize];
        if is_made > 0 {
            mpi.expect_draft();
        }
        let keeps_inode = keeps_inode > 0;
        // Once any rank has come back from this open, the program may take the file's name away.
        let found = Found::at(place, stage, keeps_inode);
        // A rank may have given another hard link of the file. OMPIO hangs if only some ranks' opens fail.
        let sign = if keeps_inode { place.note(request.job, Note::Lock) } else { place.draft(id) };
        let is_missing = has_created == 0 && matches!(sign.status(), Ok(None));
        let is_in_reach = !comm.any(is_missing);
        let path = (!keeps_inode).then(|| place.draft_for_mpi(id));
        let is_open = is_in_reach && !comm.any(!mpi.open(path.as_deref(), true));
        let member = new_member(comm, request);
        let mut may_have_lost = false;
        let entered = comm.lead(|| {
            let plan = plan.take().expect("the leader has a plan");
            plan.conclude(place, is_open, member).inspect_err(|_| may_have_lost = true)?
        });
        match entered {
            Ok(()) if is_open => {
                let mut handle = Handle::new(place, request, id, member, stage, found);
                if has_created > 0 {
                    handle.note_creation();
                }
                let is_emptied = request.clobber == Clobber::Truncate;
                let is_shared_in_place =
                    stage == Stage::InPlace || (stage == Stage::Uncopied && is_new == 0);
                if is_shared_in_place
                    && let Err(error) =
                        comm.lead(|| if is_emptied { handle.prepare_undo() } else { Ok(()) })
                {
                    mpi.close();
                    handle.end(comm, Ending::Commit).ok();
                    return Err(error);
                }
                if copies_at_once > 0 {
                    if let Err(error) = handle.separate_at_once(comm) {
                        mpi.close();
                        handle.end(comm, Ending::Commit).ok();
                        // A rival has replaced the file, and nothing is lost by opening that one.
                        return if error.kind == ErrorKind::Conflict {
                            Ok(None)
                        } else {
                            Err(error)
                        };
                    }
                    opened.notice = handle.notice.take().or(opened.notice);
                }
                return Ok(Some(Opened { is_open, handle: Some(handle), ..opened }));
            }
            Err(_) if is_open => mpi.close(),
            _ => {}
        }
        // The file itself must not be opened in place of a draft that other handles are writing, or
        // that has lost to a rival.
        if is_new == 0 || entered.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict) {
            entered?;
            return if is_in_reach {
                Ok(Some(opened))
            } else {
                comm.agree(Err(ErrorKind::Conflict.because(OUT_OF_REACH)))
            };
        }
        // MPI does not say why its open has failed. A quota of files may be used up by the versions that are kept.
        let lacks_room = entered.as_ref().is_err_and(|error| error.kind == ErrorKind::NoSpace);
        let has_freed =
            || (lacks_room || place.lacks_inodes()) && replaced::free_needed_room(place, 1) > 0;
        if comm.any(comm.rank == 0 && has_freed()) {
            return Ok(None);
        }
        // It may be a fault too.
        let is_own_fault = entered.as_ref().is_err_and(|error| error.kind == ErrorKind::Io);
        if (is_own_fault || entered.is_ok()) && setbacks.allows_a_fault() {
            setbacks.pause_after_fault();
            return Ok(None);
        }
        if is_own_fault || comm.any(may_have_lost) {
            entered.clone()?;
        }
        let why = entered.err().and_then(|error| error.message);
        let otherwise = if is_in_reach { "MPI cannot open a draft of it" } else { OUT_OF_REACH };
        opened.obstacle = Some(why.unwrap_or_else(|| otherwise.into()));
    }
    if request.writes {
        return leave_to_mpi(comm, place, request, opened, mpi).map(Some);
    }
    open_file_itself(comm, place, request, opened, readers_lock, mpi)
}

fn new_member(comm: Comm, request: Request) -> Member {
    Member {
        number: comm.broadcast(random()),
        group: comm.broadcast(*PROCESS).wrapping_add(comm.size as u64),
        writes: request.writes,
        is_whole_job: request.is_whole_job,
        is_update: request.is_update,
    }
}

/// The end of [`open_once`] for a writer that gets no draft.
fn leave_to_mpi(
    comm: Comm,
    place: &Place,
    request: Request,
    mut opened: Opened,
    mpi: &mut dyn MpiFile,
) -> Result<Opened> {
    // Without an obstacle, MPI is going to refuse the open.
    let is_at_stake = comm.rank == 0 && opened.obstacle.is_some() && can_be_torn(place, request);
    let obstacle = opened.obstacle.clone().unwrap_or_default();
    let refusal = |error| {
        let explain = |why: String| match why.contains(&obstacle) {
            true => why,
            false => format!("it cannot be replaced at one stroke: {obstacle}. And {why}"),
        };
        previous::explain_refusal(error).explained(explain)
    };
    let begin_guard = || Guard::begin(comm, place, request.job, new_member(comm, request));
    let guard = comm.any(is_at_stake).then(begin_guard).transpose().map_err(refusal)?;
    let removed = comm.lead(|| -> Result<()> {
        // The library has been kept from this, for a draft that it does not get after all.
        if request.clobber == Clobber::Remove {
            guard.iter().try_for_each(|guard| guard.announce(place)).map_err(refusal)?;
            place.file().remove()?;
        }
        Ok(())
    });
    opened.is_open = removed.is_ok() && !comm.any(!mpi.open(None, false));
    // If MPI cannot open the file either, its own error says more.
    opened.obstacle.take_if(|_| !opened.is_open || comm.rank != 0);
    if let Some(guard) = guard {
        let found = Found::at(place, Stage::InPlace, true);
        if !opened.is_open {
            guard.cancel(comm, place);
        } else if comm.any(!found.is_identified()) {
            mpi.close();
            guard.cancel(comm, place);
            return comm.agree(Err(refusal(out_of_reach())));
        } else {
            opened.handle = Some(Handle::guarded(place, request, guard, found));
        }
    }
    removed.map(|()| opened)
}

/// False for a device, a pipe or a scratch file, and if MPI is going to refuse the open with an error of its own.
fn can_be_torn(place: &Place, request: Request) -> bool {
    let is_refused = |error: io::Error| !may_pass(&error);
    let stays = request.clobber != Clobber::Remove;
    match place.file().status() {
        _ if request.deletes => false,
        Err(error) => !is_refused(error),
        Ok(None) => request.creates && !place.lacks_dir(),
        Ok(Some(found)) if !found.is_file() => false,
        Ok(Some(_)) if !stays => true,
        Ok(Some(_)) => {
            !request.is_exclusive && !place.file().check_writable().is_err_and(is_refused)
        }
    }
}

/// The end of [`open_once`] for a reader.
fn open_file_itself(
    comm: Comm,
    place: &Place,
    request: Request,
    mut opened: Opened,
    readers_lock: Option<Locked>,
    mpi: &mut dyn MpiFile,
) -> Result<Option<Opened>> {
    let witness = Witness::before_open(comm, place);
    // MPI would delete the file when a reader closes it to try again, and would leave any draft of
    // it to bring it back.
    let deletes = request.deletes;
    opened.is_open = !comm.any(!mpi.open(None, deletes));
    if !opened.is_open {
        return Ok(Some(opened));
    }

    let of_mpi = witness.new_descriptors(place);
    let needs_note = !request.is_whole_job || comm.any(of_mpi.is_empty());
    let mut note = None;
    if needs_note {
        let mut make = || ReaderNote::new(place, request.job).map(|made| note = made);
        comm.lead(|| make().map_err(Error::from)).inspect_err(|_| mpi.close())?;
    }
    if !witness.confirms(comm, place, request.job, readers_lock) {
        mpi.close();
        return Ok(None);
    }
    if deletes || needs_note || request.is_opened_again {
        let mut handle = Handle::without_draft(place, request, comm.broadcast(random()), note);
        handle.being_read = of_mpi.first().and_then(Descriptor::number);
        opened.handle = Some(handle);
    }
    Ok(Some(opened))
}

fn decide(
    place: &Place,
    request: Request,
    may_be_a_part: bool,
    survey: Survey,
    setbacks: &Setbacks,
) -> Result<Decision> {
    let check_for_loss = || {
        if may_be_a_part && writers::has_lost(place, request.job)? {
            let advice = "Close the job's other handle on it first";
            return Err(conflict().explained(|why| format!("{why}. {advice}")));
        }
        Ok(())
    };
    check_for_loss()?;
    let checked = check_other_jobs(place, request.job, request.may_restart, request.is_exclusive);
    match checked.and_then(|()| outdated::check_no_missed_write(place, request.job)) {
        Err(error) if error.kind == ErrorKind::Io && setbacks.allows_a_fault() => {
            return Ok(Decision::TryAgain);
        }
        checked => checked?,
    }
    let is_fault = |error: &io::Error| match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            replaced::free_needed_room(place, 1) > 0
        }
        _ => may_pass(error) && !place.lacks_dir(),
    };
    // However long a fault lasts, it is no reason to write without protection.
    let after_fault = |error: io::Error| {
        if setbacks.allows_a_fault() { Ok(Decision::TryAgain) } else { Err(error.into()) }
    };
    let obstacle = match request.writes.then(|| find_obstacle(place, request, survey)) {
        None => None,
        Some(Ok(obstacle)) => obstacle,
        Some(Err(error)) if is_fault(&error) => return after_fault(error),
        Some(Err(error)) => {
            Some(format!("its directory cannot be opened in order to sync it: {error}"))
        }
    };
    let may_begin = request.writes && obstacle.is_none();
    // Readers take no lock as a rule, since thousands may open one input file, each by itself.
    // A job without a name has no drafts, and would share the lock with other such jobs.
    let needs_lock = may_begin || (setbacks.has_raced && request.job != 0);
    let is_blank = |record: Record| record.drafts.is_empty() && !record.is_amended;
    if !needs_lock && is_blank(Record::read(place, request.job)?) {
        return Ok(Decision::LeaveToMpi(obstacle));
    }
    let mut locked = match Locked::take(place, request.job) {
        Ok(locked) => locked,
        Err(error) if Record::may_exist(place, request.job) => return Err(error.into()),
        Err(error) => {
            place.remove_empty_dirs();
            if may_begin && is_fault(&error) {
                return after_fault(error);
            }
            return Ok(Decision::LeaveToMpi(request.writes.then(|| error.to_string())));
        }
    };
    // Otherwise the old handles would take a file that this open creates for a rival's.
    if let Some(draft) = locked.record.drafts.last_mut()
        && follow_unlink(place, request.job, draft)?
    {
        locked.save()?;
    }
    match locked.record.current(place)? {
        Some(draft) if request.clobber == Clobber::Remove => {
            discard(place, draft)?;
            locked.save()?;
        }
        Some(draft) => {
            let draft = draft.clone();
            return Ok(Decision::Use(Box::new(Plan { locked, draft, is_new: false })));
        }
        None => {}
    }
    if !request.writes {
        return Ok(Decision::ReadUnder(Box::new(locked)));
    }
    // A rival may have committed while this open waited for the lock.
    check_for_loss()?;
    if !may_begin {
        return Ok(Decision::LeaveToMpi(obstacle));
    }
    let begun = begin(place, request, survey, &locked.record);
    if let Ok(Some(draft)) = begun {
        return Ok(Decision::Use(Box::new(Plan { locked, draft, is_new: true })));
    }
    // A job that has lost to a rival must not go on to write over the winner in place.
    match locked.is_held() {
        Ok(true) => {}
        Ok(false) => return Err(conflict()),
        Err(error) => return after_fault(error),
    }
    Ok(match begun {
        Ok(_) => Decision::LeaveToMpi(None),
        Err(error) if is_fault(&error) => after_fault(error)?,
        // In place, the job would destroy the file, and might then lack the room that Sheaf has taken.
        Err(error) if error.kind() == io::ErrorKind::StorageFull => {
            if let Some(leftover) = rivals::leftovers(place, request.job).first() {
                let why = format!("{error}. Remove or move {}", leftover.display());
                return Err(ErrorKind::NoSpace.because(why));
            }
            Decision::LeaveToMpi(Some(error.to_string()))
        }
        Err(error) => Decision::LeaveToMpi(Some(error.to_string())),
    })
}

impl Plan {
    /// Counts the open among the draft's handles if MPI has opened it, and releases the lock.
    ///
    /// # Errors
    /// The inner one if the open could not be counted. The outer one if, besides, a rival has won or a
    /// fault hides whether it has. The open must then not go on in place.
    fn conclude(self, place: &Place, is_open: bool, member: Member) -> Result<Result<()>> {
        let Self { mut locked, mut draft, is_new } = self;
        let id = draft.id;
        let enter = || {
            if draft.is_unborn() {
                if !place.change_note(id, Note::Blank, Note::Unsynced)? {
                    return Err(conflict());
                }
                draft.inode = place.draft(id).version()?.ok_or_else(conflict)?.inode;
            }
            // MPI has opened it by its name, which a rival's commit may have taken meanwhile.
            let is_replaced = |found: Version| found.inode != draft.inode;
            if draft.keeps_inode.is_some() && place.version()?.is_some_and(is_replaced) {
                return Err(conflict());
            }
            draft.add(member);
            match locked.record.draft(id) {
                Some(joined) => *joined = draft,
                None => locked.record.drafts.push(draft),
            }
            // A save that fails may have been made all the same.
            let departure = Departure { member, spoils: false, unsaved: None };
            Ok(locked.save().inspect_err(|_| departure.remember())?)
        };
        let entered = is_open.then(enter);
        if is_new && !matches!(entered, Some(Ok(()))) {
            place.remove_draft(id);
            locked.record.drafts.retain(|other| other.id != id);
            locked.save().ok();
            if !locked.is_held()? {
                return Err(conflict());
            }
        }
        Ok(entered.unwrap_or(Ok(())))
    }
}

/// Where the file's bytes are for the `job`, if they are not at its path.
pub fn draft_path(place: &Place, job: u64) -> Option<PathBuf> {
    let mut record = Record::read(place, job).ok()?;
    let draft = record.current(place).ok()?.filter(|draft| draft.stage == Stage::Apart)?;
    Some(place.draft(draft.id).path())
}

/// Whether a job has a draft of the file. `job` gives its name, and is asked only if some job has one.
pub fn is_open_in(place: &Place, job: impl Fn() -> u64) -> bool {
    let notes = insist(|| place.notes()).unwrap_or_default();
    notes.iter().any(|(_, note)| *note == Note::Record) && Record::may_exist(place, job())
}
