//! Copying a file's previous version.

use std::fs::{File, FileTimes};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, SeekFrom, fcntl_setfl, ioctl_ficlone, seek};
use rustix::io::Errno;
use sheaf_core::comm::Comm;
use sheaf_fs::CheckedFile;

use crate::entry::{Entry, Status, Version};
use crate::error::{Result, if_present, insist};
use crate::permissions::make_file_for_copy;
use crate::place::{Note, Place};
use crate::previous;
use crate::record::{Access, Draft, PreviousCopy, Stage};
use crate::rivals::{self, Own, conflict};

/// How much goes through memory at a time. With the test for zeros, this is the smallest hole that
/// is kept on a file system that does not say where its holes are.
const STEP: u64 = 1 << 20;
/// Ranks share a copy in multiples of this, so that no two write to one stripe or object.
const LEAST_SHARE: u64 = 4 << 20;

/// The leader's part in copying the file: into a hollow draft, or beside a file that keeps its inode.
pub struct Copy {
    source: File,
    target: File,
    /// The source, as it was before the copy.
    found: Version,
    /// How many bytes of the file the draft keeps.
    kept: u64,
    pub work: Work,
}

/// What the ranks have to copy. They open both files by name, and so must be told what to find.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub length: u64,
    pub source_inode: u64,
    pub target_inode: u64,
}

impl Copy {
    /// `held` is this rank's descriptor of the file from the open, if it has one.
    pub fn begin(
        place: &Place,
        draft: &Draft,
        access: Access,
        held: Option<&File>,
    ) -> Result<Self> {
        let is_hollow = draft.stage == Stage::Hollow;
        let inode = draft.base.filter(|_| is_hollow).map_or(draft.inode, |base| base.inode);
        let source = open_source(place, inode, held)?;
        let found = Status::of(&source)?.version;
        let kept = match access {
            Access::Resize(size) => size.min(found.size),
            _ => found.size,
        };
        let (target, length) = if is_hollow {
            // The draft has the size of the base, so it can stand for no other version.
            if kept > 0 && draft.base != Some(found) {
                return Err(conflict());
            }
            (open(&place.draft(draft.id), draft.inode, OFlags::WRONLY)?, kept)
        } else {
            let target = make_file_for_copy(&place.note(draft.id, Note::Copy), &source)?;
            // Only now: a rival that closes the file after this look finds the copy, and removes it.
            let size = source.metadata()?.len();
            target.set_len(size)?;
            (target, size)
        };
        // XFS and Btrfs can share all the blocks at once.
        let left = if length > 0 && ioctl_ficlone(&target, &source).is_ok() { 0 } else { length };
        let target_inode = Status::of(&target)?.version.inode;
        let work = Work { length: left, source_inode: found.inode, target_inode };
        Ok(Self { source, target, found, kept, work })
    }

    /// Follows the ranks' shares of a copy into a hollow draft. That is then apart from the file.
    pub fn finish_draft(self, place: &Place, draft: &mut Draft) -> Result<()> {
        if !place.change_note(draft.id, Note::Blank, Note::Unsynced)? {
            return Err(conflict());
        }
        let source = Status::of(&self.source)?;
        // Another program may have changed the file while the ranks read it.
        if self.kept > 0 && place.version()?.unwrap_or(source.version) != self.found {
            return Err(conflict());
        }
        // A program may remove the name of a scratch file just after the open. It must then stay gone.
        let is_unlinked = source.links == 0 && place.version()?.is_none();
        draft.stage = if is_unlinked { Stage::Removed } else { Stage::Apart };
        Ok(())
    }

    /// Follows the ranks' shares of a copy of the previous version. The file may then be changed.
    pub fn finish_previous(self, place: &Place, draft: &mut Draft, own: &Own) -> Result<()> {
        let modified = self.source.metadata()?.modified()?;
        self.target.set_times(FileTimes::new().set_modified(modified))?;
        sync_length(&self.target, self.work.length)?;
        let inode = self.work.target_inode;
        let confirm = || match place.previous(own.job).leads_to(inode)? {
            true => rivals::confirm(place, draft.inode, own).map(drop),
            false => Err(conflict()),
        };
        previous::give_name(place, own.job, &place.note(draft.id, Note::Copy), confirm)?;
        draft.copy = Some(PreviousCopy::Own { inode });
        draft.stage = Stage::InPlace;
        Ok(())
    }
}

/// Syncs a file that has been extended to a `length`, which Lustre can lose as it can a write.
pub fn sync_length(file: &File, length: u64) -> io::Result<()> {
    file.sync_all()?;
    let lost = || io::Error::other("the file system has lost a file's length without an error");
    if file.metadata()?.len() < length { Err(lost()) } else { Ok(()) }
}

/// For a `draft` that is written in place, and has no previous version to copy.
pub fn mark(place: &Place, draft: &Draft, own: &Own) -> Result<PreviousCopy> {
    let entry = place.note(draft.id, Note::Copy);
    let confirm = || rivals::confirm(place, draft.inode, own).map(drop);
    let make = || {
        previous::make_mark(&entry)?;
        previous::give_name(place, own.job, &entry, confirm)
    };
    make().map(|()| PreviousCopy::Mark).inspect_err(|_| _ = entry.remove())
}

/// Opens the file's `inode` for reading, unless another file has its name.
fn open_source(place: &Place, inode: u64, held: Option<&File>) -> Result<File> {
    let by_name = insist(|| place.file().open_as(OFlags::RDONLY | OFlags::NONBLOCK));
    let source = match (by_name, held) {
        // The user may have removed the name since the open, or the right to read.
        (Err(_), Some(held)) => held.try_clone()?,
        (by_name, _) => if_present(by_name)?.ok_or_else(conflict)?,
    };
    if Status::of(&source)?.version.inode == inode { Ok(source) } else { Err(conflict()) }
}

/// Opens the `inode` that is to be copied into, unless another file has its name. Its mode may allow only
/// writing, so it is opened for reading just where the copy is read back.
pub fn open_target(entry: &Entry, inode: u64) -> io::Result<Option<File>> {
    match entry.open_inode(inode, OFlags::WRONLY)? {
        Some(target) if insist(|| CheckedFile::reads_back(&target))? => {
            entry.open_inode(inode, OFlags::RDWR)
        }
        opened => Ok(opened),
    }
}

/// Copies this rank's share of the `work`. `held` is as for [`Copy::begin`].
pub fn copy_share(
    comm: Comm,
    place: &Place,
    id: u64,
    stage: Stage,
    work: Work,
    held: Option<&File>,
) -> Result<()> {
    let share = share_of(work.length, comm);
    if share.is_empty() {
        return Ok(());
    }
    let target = if stage == Stage::Hollow { place.draft(id) } else { place.note(id, Note::Copy) };
    let target = open_target(&target, work.target_inode)?.ok_or_else(conflict)?;
    let source = open_source(place, work.source_inode, held)?;
    bypass_stale_cache(place, &source, &target);
    Ok(copy_range(&source, &target, share)?)
}

/// ceph-fuse's page cache can keep bytes that other nodes have overwritten. Those must neither be
/// copied, nor be left there for MPI to read. FUSE needs no alignment for direct I/O.
fn bypass_stale_cache(place: &Place, source: &File, target: &File) {
    if place.dir.is_on_fuse() {
        fcntl_setfl(source, OFlags::DIRECT).ok();
        fcntl_setfl(target, OFlags::DIRECT).ok();
    }
}

/// Gives an empty `target` the bytes of `source`, and syncs it. It may be repeated after a failure.
pub fn fill_empty(place: &Place, source: &File, target: &File) -> io::Result<()> {
    bypass_stale_cache(place, source, target);
    let size = source.metadata()?.len();
    target.set_len(size)?;
    // The first byte comes last, so that what a crash leaves lacks the signature of its format.
    copy_range(source, target, 1..size)?;
    copy_range(source, target, 0..size.min(1))
}

/// A name that no longer leads to the `inode` has been taken by a rival's commit, or by a stranger.
fn open(entry: &Entry, inode: u64, access: OFlags) -> Result<File> {
    entry.open_inode(inode, access)?.ok_or_else(conflict)
}

/// This rank's part of the first `length` bytes. It is empty on most ranks of a large job.
fn share_of(length: u64, comm: Comm) -> Range<u64> {
    let each = length.div_ceil(comm.size.into()).next_multiple_of(LEAST_SHARE);
    let start = each.saturating_mul(comm.rank.into());
    start.min(length)..start.saturating_add(each).min(length)
}

/// Copies `range` to the same place in `to`, which must have only zeros there, and syncs it.
fn copy_range(from: &File, to: &File, mut range: Range<u64>) -> io::Result<()> {
    let to = insist(|| CheckedFile::new(to))?;
    let mut buffer = vec![0; STEP as usize];
    while let Some(data) = next_data(from, range.clone()) {
        for offset in data.clone().step_by(STEP as usize) {
            let bytes = &mut buffer[..STEP.min(data.end - offset) as usize];
            from.read_exact_at(bytes, offset)?;
            if bytes.iter().any(|byte| *byte != 0) {
                to.write_at(offset, bytes)?;
            }
        }
        range.start = data.end;
    }
    // An error in writing back is reported only to descriptors that were open, so not to MPI's sync
    // on another node.
    to.sync()
}

/// The first part of `range` that is not known to be a hole.
fn next_data(file: &File, range: Range<u64>) -> Option<Range<u64>> {
    let start = match seek(file, SeekFrom::Data(range.start)) {
        Err(Errno::NXIO) => return None,
        found => found.unwrap_or(range.start),
    };
    let hole = seek(file, SeekFrom::Hole(start)).ok().filter(|hole| *hole > start);
    let end = hole.map_or(range.end, |hole| hole.min(range.end));
    (start < end).then_some(start..end)
}
