//! Whether an open can begin a draft, and of which kind.

use std::ffi::OsStr;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, OFlags, StatxAttributes, StatxFlags, statx};
use rustix::process::geteuid;
use sheaf_core::comm::Comm;
use sheaf_net::os::{has_no_writers, is_coherent};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::descriptors::{self, Descriptor};
use crate::entry::{Entry, Status};
use crate::error::{insist, may_pass};
use crate::permissions::{
    Heritage, can_pass_for, can_replace, can_take_owner, make_file_like, mode_of_new_file,
};
use crate::place::{Note, Place, random};
use crate::record::{Draft, Stage};
use crate::rights::Rights;
use crate::{rivals, stranded};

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
    /// Only the leader's counts.
    pub clobber: Clobber,
}

/// What the ranks know together before the leader decides, if they are the whole job. Otherwise they
/// assume the worst of the ranks outside, unless the kernel can speak for those.
#[derive(Clone, Copy)]
pub struct Survey {
    /// Whether any rank has a descriptor of the file already, such as a `FILE*` or a reader's handle.
    has_descriptor: bool,
    /// Whether any of those can write, which Sheaf is not told of.
    has_writing_descriptor: bool,
    is_whole_job: bool,
    /// Whether all ranks reach the file through one mount on one machine.
    has_one_client: bool,
    /// A draft whose close has failed, and on which the job may still have descriptors, or zero.
    pub failed_draft: u64,
}

impl Survey {
    pub fn take(comm: Comm, place: &Place, request: Request) -> Self {
        if !(request.writes && request.is_whole_job) {
            return Self {
                has_descriptor: true,
                has_writing_descriptor: true,
                is_whole_job: false,
                has_one_client: false,
                failed_draft: 0,
            };
        }
        let machine = fs::read("/proc/sys/kernel/random/boot_id").ok();
        let mount = place.dir.status().ok().flatten().map(|dir| dir.device);
        let client =
            machine.zip(mount).map_or_else(random, |(id, dev)| xxh3_64_with_seed(&id, dev));
        let own = descriptors_of(place);
        let has_any = own.as_ref().is_none_or(|own| !own.is_empty());
        let may_write = own.is_none_or(|own| own.iter().any(Descriptor::may_write));
        let failed_draft = stranded::failed_draft(place);
        let [has_any, may_write, highest, not_lowest, failed_draft] =
            comm.max_each([has_any.into(), may_write.into(), client, !client, failed_draft]);
        Self {
            has_descriptor: has_any > 0,
            has_writing_descriptor: may_write > 0,
            is_whole_job: true,
            has_one_client: highest == !not_lowest,
            failed_draft,
        }
    }

    /// Whether a descriptor may change the file. It must be asked before MPI has opened that.
    pub fn may_be_written(self, place: &Place) -> bool {
        let open = || place.file().open_as(OFlags::RDONLY | OFlags::NONBLOCK);
        self.has_writing_descriptor && (self.is_whole_job || !open().is_ok_and(has_no_writers))
    }
}

/// This process's descriptors of the file. `None` if it cannot tell.
fn descriptors_of(place: &Place) -> Option<Vec<Descriptor>> {
    let Some(file) = place.file().status().ok()? else { return Some(Vec::new()) };
    // One that was opened on an earlier draft has that draft's name.
    let may_be_of_file =
        |name: &OsStr, is_deleted| is_deleted || file.links > 1 || name == place.name();
    let mut found = descriptors::list(may_be_of_file).ok()?;
    found.retain(|it| (it.device, it.inode) == (file.device, file.version.inode));
    Some(found)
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
    if fs::metadata(&place.path).is_ok_and(|found| !found.is_file()) {
        return Ok(Some("it is not a regular file".into()));
    }
    let found = statx(CWD, &place.path, AtFlags::empty(), StatxFlags::empty());
    if found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        return Ok(Some("it is a mount point, which cannot be replaced".into()));
    }
    if !place.has_usable_draft_path() {
        return Ok(Some("the path of a draft would be too long for MPI, or have a colon".into()));
    }
    insist(|| place.dir.open_dir())?;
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

/// Makes a draft with no handles yet. Gives `None` if MPI is going to refuse the open.
pub fn begin(place: &Place, request: Request, survey: Survey) -> io::Result<Option<Draft>> {
    let old = place.file().status()?;
    let kept = old.as_ref().filter(|_| request.clobber != Clobber::Remove);
    match kept {
        _ if request.is_exclusive && (kept.is_some() || place.link.is_some()) => return Ok(None),
        Some(_) => insist(|| place.file().check_writable())?,
        None if !request.creates => return Ok(None),
        None => {}
    }
    let needed = old.as_ref().map_or(0, |old| old.room);
    let measure = || if needed > 0 { place.room() } else { Ok(u64::MAX) };
    let mut room = measure()?;
    // Without a file, no copy of it is of use to anybody.
    if old.is_none() || room / 2 < needed {
        rivals::free_room(place, request.job).ok();
        room = measure()?;
    }
    if room < needed {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "there is no room for it twice"));
    }

    let mut draft = Draft {
        id: random().max(1),
        inode: 0,
        stage: Stage::Apart,
        base: old.map(|old| old.version),
        original: None,
        rights: None,
        has_lost_original: false,
        is_resting: false,
        is_nameless: false,
        handles: 0,
        writers: 0,
        members: Vec::new(),
        has_stand_in: false,
        has_orphaned_changes: false,
        is_spoiled: false,
        is_unprotected: false,
    };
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
        // A new inode is cheaper if the file is emptied, and leaves other programs the version that
        // they have open. But it must not be possible for the job to tell.
        // If others take the room for the copy, only a draft that is the file itself can carry on.
        let has_room = room / 2 >= needed;
        let keeps_original = !(place.is_only_name_of(old) && can_pass_for(old));
        // What is written to a file that the close deletes must still reach its other names.
        // The kernel may refuse a link to another user's file, which the commit would need.
        let can_link = || place.file().link_to(&entry).and_then(|()| entry.remove()).is_ok();
        let can_copy_back =
            || !request.deletes && can_replace(&place.file(), old, &place.dir) && can_link();
        let may_be_new = !survey.has_descriptor && has_room && (!keeps_original || can_copy_back());
        let make_hollow = || {
            let model = place.file().open_inode(old.version.inode, OFlags::RDONLY).ok()??;
            let made = make_file_like(&entry, &model).and_then(Status::of).ok()?;
            // This user owns the draft, and the file's owner may have fewer rights than others.
            (can_take_owner(old) || entry.check_writable().is_ok()).then_some(made)
        };
        if may_be_new && let Some(made) = make_hollow() {
            draft.stage = Stage::Hollow;
            draft.inode = made.version.inode;
            draft.original = keeps_original.then_some(old.version);
        } else {
            insist(|| entry.remove().and_then(|()| place.file().link_to(&entry)))?;
            draft.stage = Stage::Linked;
            draft.inode = entry.version()?.ok_or(io::ErrorKind::NotFound)?.inode;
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
