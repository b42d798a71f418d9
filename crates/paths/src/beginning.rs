//! Whether an open can begin a draft, and of which kind.

use std::{fs, io};

use rustix::fs::{AtFlags, CWD, OFlags, StatxAttributes, StatxFlags, statx};
use rustix::process::geteuid;
use sheaf_fs::{CheckedFile, is_coherent};

use crate::copy::sync_length;
use crate::entry::{Entry, Status};
use crate::error::{insist, look, may_pass};
use crate::permissions::{Heritage, can_give_owner, make_file_like, mode_of_new_file};
use crate::place::{Note, Place};
use crate::reading::has_reader;
use crate::record::{Draft, Reason, Record, Stage};
use crate::rights::Rights;
use crate::room;
use crate::survey::Survey;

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
    /// Whether the close is to remove the file.
    pub deletes: bool,
    /// Whether any rank has a handle for writing on the file that was left to MPI.
    pub is_written_by_mpi: bool,
    /// Whether a library may add a handle later, which must find the same version.
    pub is_opened_again: bool,
    /// Whether each close stands by itself, so that none leaves the file in doubt.
    pub is_update: bool,
    /// Whether HDF5 or PnetCDF opens it.
    pub is_by_library: bool,
    /// Whether the program may be about to read its last save. Only the leader's counts.
    pub may_restart: bool,
    /// Whether the MPI has OMPIO, which overruns a buffer with a long path.
    pub needs_short_path: bool,
    /// Only the leader's counts.
    pub clobber: Clobber,
}

/// Why this open must not begin a draft.
///
/// # Errors
/// If the file's directory cannot be opened. That is an obstacle too, unless the fault passes.
pub fn find_obstacle(
    place: &Place,
    request: Request,
    survey: Survey,
) -> io::Result<Option<String>> {
    if look(|| fs::metadata(&place.path))?.is_some_and(|found| !found.is_file()) {
        return Ok(Some("it is not a regular file".into()));
    }
    let found = look(|| Ok(statx(CWD, &place.path, AtFlags::empty(), StatxFlags::empty())?))?;
    if found.is_some_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        return Ok(Some("it is a mount point, which cannot be replaced".into()));
    }
    if !place.has_usable_draft_path(request.needs_short_path) {
        return Ok(Some("the path of a draft would be too long for MPI, or have a colon".into()));
    }
    insist(|| place.dir.open_dir())?;
    if survey.has_failed {
        return Err(io::Error::other("a rank cannot find out whether it has the file open"));
    }
    if request.job == 0 {
        let why = "only some ranks open it, or have another handle open, and the job has no name \
                   service of its own through which they could find the others. \
                   If all ranks load Sheaf, set SHEAF_EVERY_RANK=1";
        return Ok(Some(why.into()));
    }
    // That handle's writes would go into the draft, and its close would not commit them.
    if request.is_written_by_mpi {
        return Ok(Some("another handle on it, which is still open, has been left to MPI".into()));
    }
    let why = "its file system may go on showing other nodes the old file after a rename";
    let may_be_stale = !survey.has_one_client && !insist(|| is_coherent(&place.dir.path()))?;
    Ok(may_be_stale.then(|| why.into()))
}

/// As a rule MPI makes a new file, in the directory of drafts. But that may be older than a change
/// to the rights of the file's own directory, or be another user's. The draft is then made there.
fn make_new_if_rights_differ(place: &Place, draft: u64) -> io::Result<()> {
    let heritage = |dir: &Entry| insist(|| Heritage::of(dir));
    if heritage(&place.dir)? == heritage(&place.incomplete_dir())? {
        return Ok(());
    }
    let made = place.dir.join(format!(".sheaf-{draft:016x}"));
    made.create(mode_of_new_file())?;
    made.rename_to(&place.draft(draft)).inspect_err(|_| _ = made.remove())
}

/// Why the job could tell if another inode took the name of the `file`.
fn reason_to_keep_inode(
    place: &Place,
    file: &Status,
    job: u64,
    survey: Survey,
    record: &Record,
) -> io::Result<Option<Reason>> {
    if place.has_second_name()? {
        return Ok(Some(Reason::SecondLink));
    }
    if !can_give_owner(&place.file(), file)? {
        return Ok(Some(Reason::Rights));
    }
    let inode = file.version.inode;
    let is_open = survey.has_descriptor
        || record.drafts.iter().any(|draft| draft.inode == inode)
        || has_reader(place, job, inode)?
        // If the file still has the name of another job's draft, the writer is that job.
        || (file.links == 1 && survey.has_writer_outside(place)?);
    Ok(is_open.then_some(Reason::AlreadyOpen))
}

/// Makes a hole at `entry` that can pass for the `file`, and gives its inode. `None` if this user cannot.
fn make_hollow(place: &Place, file: &Status, entry: &Entry) -> io::Result<Option<u64>> {
    use io::ErrorKind::{InvalidInput, NotFound, PermissionDenied, Unsupported};
    let make = || -> io::Result<u64> {
        let model = place.file().open_inode(file.version.inode, OFlags::RDONLY)?.ok_or(NotFound)?;
        let made = make_file_like(entry, &model)?;
        if insist(|| CheckedFile::reads_back(&made))? {
            sync_length(&made, file.version.size)?;
        }
        Ok(Status::of(made)?.version.inode)
    };
    match make() {
        // A container refuses a list with a user that it hides as invalid.
        Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => {
            entry.remove().map(|()| None)
        }
        // A fault is no reason to write in place.
        made => made.map(Some),
    }
}

/// Makes a draft with no handles yet, for the job's `record`. Gives `None` if MPI is going to refuse
/// the open.
pub fn begin(
    place: &Place,
    request: Request,
    survey: Survey,
    record: &Record,
) -> io::Result<Option<Draft>> {
    let old = place.file().status()?;
    let kept = old.as_ref().filter(|_| request.clobber != Clobber::Remove);
    match kept {
        _ if request.is_exclusive && (kept.is_some() || place.link.is_some()) => return Ok(None),
        Some(_) => insist(|| place.file().check_writable())?,
        None if !request.creates => return Ok(None),
        None => {}
    }
    room::make(place, request.job, old.map_or(0, |old| old.room))?;

    let mut draft = Draft::new(old.map(|old| old.version));
    let entry = place.draft(draft.id);
    let mut make = || {
        // The note comes first. A draft without one would never be named or removed.
        place.make_note(draft.id, Note::Blank)?;
        if !insist(|| is_coherent(&place.dir.path()))? {
            // A commit needs a hard link across directories, which some file systems refuse.
            place.note(draft.id, Note::Blank).link_to(&entry)?;
            entry.remove()?;
        }
        // This comes before they are copied, so that no change falls in between.
        // Another's file that would have been removed has no say in the rights of the new one.
        let model = old.filter(|old| kept.is_some() || old.owner == geteuid().as_raw());
        draft.rights = match model.map(|_| Rights::at(&place.file())).transpose() {
            Err(error) if !may_pass(&error) || error.kind() == io::ErrorKind::NotFound => None,
            read => read?,
        };
        let Some(old) = kept else { return make_new_if_rights_differ(place, draft.id) };
        let reason = reason_to_keep_inode(place, old, request.job, survey, record)?;
        if reason.is_none()
            && let Some(inode) = make_hollow(place, old, &entry)?
        {
            draft.stage = Stage::Hollow;
            draft.inode = inode;
            draft.may_outdate = !request.is_whole_job;
        } else {
            draft.stage = Stage::Uncopied;
            draft.inode = old.version.inode;
            draft.keeps_inode = reason.or(Some(Reason::Rights));
            draft.rights = None;
        }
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
