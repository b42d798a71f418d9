//! Whether an open can begin a draft, and of which kind.

use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use rustix::fs::{Access, AtFlags, CWD, StatxAttributes, StatxFlags, accessat, statvfs, statx};
use sheaf_core::comm::Comm;
use sheaf_net::os::is_coherent;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::{if_present, insist};
use crate::permissions::{can_take_owner, make_file_like};
use crate::place::{Note, Place, Version, random, remove};
use crate::record::{Draft, Stage};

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
    /// Whether any rank has a handle for writing on the file that was left to MPI.
    pub is_written_by_mpi: bool,
    /// Only the leader's counts.
    pub clobber: Clobber,
}

/// What the ranks know together before the leader decides, if they are the whole job.
#[derive(Clone, Copy)]
pub struct Survey {
    /// Whether any rank has a descriptor of the file already, such as a `FILE*` or a reader's handle.
    has_descriptor: bool,
    /// Whether all ranks reach the file through one mount on one machine.
    has_one_client: bool,
}

impl Survey {
    pub fn take(comm: Comm, place: &Place, request: Request) -> Self {
        if !(request.writes && request.is_whole_job) {
            return Self { has_descriptor: false, has_one_client: false };
        }
        let machine = fs::read("/proc/sys/kernel/random/boot_id").ok();
        let mount = fs::metadata(place.dir()).map(|dir| dir.dev()).ok();
        let client =
            machine.zip(mount).map_or_else(random, |(id, dev)| xxh3_64_with_seed(&id, dev));
        let [has_descriptor, highest, not_lowest] =
            comm.max_each([has_descriptor(place).into(), client, !client]);
        Self { has_descriptor: has_descriptor > 0, has_one_client: highest == !not_lowest }
    }
}

/// Whether this process has the file open, or cannot tell.
fn has_descriptor(place: &Place) -> bool {
    let Ok(mut descriptors) = fs::read_dir("/proc/self/fd") else { return true };
    let identity = |path| fs::metadata(path).ok().map(|found| (found.dev(), found.ino()));
    descriptors.any(|entry| {
        let Ok(link) = entry.map(|entry| entry.path()) else { return true };
        // The name comes first, since asking about a file on some other mount could hang. A
        // descriptor shows as deleted once its name has been renamed over, even if it is back.
        let may_be_it = |target: PathBuf| {
            target.file_name() == Some(place.name())
                || target.as_os_str().as_bytes().ends_with(b" (deleted)")
        };
        fs::read_link(&link).is_ok_and(may_be_it) && identity(link) == identity(place.file.clone())
    })
}

/// Why this open must not begin a draft.
pub fn find_obstacle(place: &Place, request: Request, survey: Survey) -> Option<String> {
    if fs::metadata(&place.file).is_ok_and(|found| !found.is_file()) {
        return Some("it is not a regular file".into());
    }
    let found = statx(CWD, &place.file, AtFlags::empty(), StatxFlags::empty());
    if found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        return Some("it is a mount point, which cannot be replaced".into());
    }
    if !place.has_usable_draft_path() {
        return Some("the path of a draft would be too long for MPI, or have a colon".into());
    }
    if let Err(error) = File::open(place.dir()) {
        return Some(format!("its directory cannot be opened in order to sync it: {error}"));
    }
    if request.job == 0 {
        let why = "only some ranks open it, or have another handle open, and the job has no name \
                   service of its own through which they could find the others. \
                   If all ranks load Sheaf, set SHEAF_EVERY_RANK=1";
        return Some(why.into());
    }
    // That handle's writes would go into the draft, and its close would not commit them.
    if request.is_written_by_mpi {
        return Some("another handle on it, which is still open, has been left to MPI".into());
    }
    let why = "its file system may go on showing other nodes the old file after a rename";
    (!survey.has_one_client && !is_coherent(place.dir())).then(|| why.into())
}

fn room_beside(place: &Place) -> io::Result<u64> {
    let space = statvfs(place.dir())?;
    // Some file systems do not know their size, and give zero.
    Ok(if space.f_blocks == 0 { u64::MAX } else { space.f_bavail.saturating_mul(space.f_frsize) })
}

/// Makes a draft with no handles yet. Gives `None` if MPI is going to refuse the open.
pub fn begin(place: &Place, request: Request, survey: Survey) -> io::Result<Option<Draft>> {
    let old = insist(|| if_present(fs::symlink_metadata(&place.file)))?;
    let kept = old.as_ref().filter(|_| request.clobber != Clobber::Remove);
    let is_writable = || accessat(CWD, &place.file, Access::WRITE_OK, AtFlags::EACCESS);
    match kept {
        _ if request.is_exclusive && (kept.is_some() || place.link.is_some()) => return Ok(None),
        Some(_) => insist(|| Ok(is_writable()?))?,
        None if !request.creates => return Ok(None),
        None => {}
    }
    let needed = old.as_ref().map_or(0, |old| old.blocks() * 512);
    let room = if needed > 0 { room_beside(place)? } else { u64::MAX };
    if room < needed {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "there is no room for it twice"));
    }

    let mut draft = Draft {
        id: random().max(1),
        inode: 0,
        stage: Stage::Apart,
        base: old.as_ref().map(Version::of),
        handles: 0,
        has_orphaned_changes: false,
        is_spoiled: false,
    };
    let path = place.draft(draft.id);
    let mut make = || {
        // The note comes first. A draft without one would never be named or removed.
        insist(|| File::create(place.note(draft.id, Note::Blank)))?;
        if !is_coherent(place.dir()) {
            // A commit needs a hard link across directories, which some file systems refuse.
            fs::hard_link(place.note(draft.id, Note::Blank), &path)?;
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
        // If others take the room for the copy, only a draft that is the file itself can carry on.
        let has_room = room / 2 >= needed;
        let may_be_new = !needs_inode && has_room && old.nlink() == 1 && can_take_owner(old);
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
