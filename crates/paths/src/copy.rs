//! Copying a file's previous version.

use std::fs::{File, FileTimes};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rustix::fs::{OFlags, SeekFrom, fcntl_setfl, ioctl_ficlone, seek};
use rustix::io::Errno;
use sheaf_core::comm::Comm;

use crate::entry::{Entry, Status, Version};
use crate::error::{Result, if_present, insist};
use crate::original;
use crate::permissions::make_file_like;
use crate::place::{Note, Place};
use crate::record::{Access, Draft, Stage};
use crate::rights::Rights;
use crate::rivals::{self, conflict};

/// How much goes through memory at a time. With the test for zeros, this is the smallest hole that
/// is kept on a file system that does not say where its holes are.
const STEP: u64 = 1 << 20;
/// Ranks share a copy in multiples of this, so that no two write to one stripe or object.
const LEAST_SHARE: u64 = 4 << 20;

/// The leader's part in copying the file: into a hollow draft, or beside a linked one.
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
    pub fn begin(place: &Place, draft: &Draft, access: Access) -> Result<Self> {
        let source = insist(|| if_present(place.file().open()))?.ok_or_else(conflict)?;
        let Status { version: found, links, .. } = Status::of(&source)?;
        // A linked draft is itself one of the file's names.
        if links > 1 + u64::from(draft.stage == Stage::Linked) {
            original::check_no_copy_back(&source)?;
        }
        let kept = match access {
            Access::Resize(size) => size.min(found.size),
            _ => found.size,
        };
        let (target, length) = if draft.stage == Stage::Hollow {
            // The draft has the size of the base, so it can stand for no other version.
            if kept > 0 && !rivals::is_base(place, found, draft.base) {
                return Err(conflict());
            }
            (open(&place.draft(draft.id), draft.inode, OFlags::WRONLY)?, kept)
        } else {
            let target = make_file_like(&place.note(draft.id, Note::Copy), &source)?;
            // Only now: a rival that changes the inode after this check finds the copy, and removes it.
            if found.inode != draft.inode || !place.holds(draft.inode)? {
                return Err(conflict());
            }
            // The file may have had another size until just now.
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

    /// Follows the ranks' shares. Afterwards the draft and the file are apart.
    pub fn finish(self, place: &Place, draft: &mut Draft) -> Result<()> {
        if !place.change_note(draft.id, Note::Blank, Note::Unsynced)? {
            return Err(conflict());
        }
        if draft.stage == Stage::Hollow {
            // Another program may have changed the file while the ranks read it.
            let is_whole = self.kept == 0 || place.version()? == Some(self.found);
            return if is_whole { Ok(()) } else { Err(conflict()) };
        }
        // The file has had the name all the while, and a crash would leave the copy for good.
        if let Some(mut rights) = draft.rights.clone() {
            rights.pass_changes(&self.source, &self.target).ok();
        }
        let rights = Rights::of(&self.target).ok().or_else(|| draft.rights.clone());
        self.target
            .set_times(FileTimes::new().set_modified(self.source.metadata()?.modified()?))?;
        self.target.sync_all()?;
        let copy = place.note(draft.id, Note::Copy);
        let is_expected = |found: Option<Version>| found.is_some_and(|it| it.inode == draft.inode);
        draft.base = Some(Status::of(&self.target)?.version);
        rivals::note_stand_in(place, draft.id, self.work.target_inode, draft.inode);
        rivals::replace(place, draft.id, &copy, self.work.target_inode, is_expected)
            .inspect_err(|_| _ = place.note(draft.id, Note::StandIn).remove())?;
        draft.has_stand_in = true;
        draft.rights = rights;
        place.incomplete_dir().find_lost_names();
        // Otherwise a loss of power could give the name back to the inode that is about to change.
        Ok(place.dir.sync_dir()?)
    }
}

/// Copies this rank's share of the `work`.
pub fn copy_share(comm: Comm, place: &Place, id: u64, stage: Stage, work: Work) -> Result<()> {
    let share = share_of(work.length, comm);
    if share.is_empty() {
        return Ok(());
    }
    let target = if stage == Stage::Hollow { place.draft(id) } else { place.note(id, Note::Copy) };
    let target = open(&target, work.target_inode, OFlags::WRONLY)?;
    let source = open(&place.file(), work.source_inode, OFlags::RDONLY)?;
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

/// Gives `target` the bytes of `source`, and syncs it. Somebody may be reading `target`, so what is
/// the same in both stays untouched. But a call that `is_repeated` writes all: after a failed sync,
/// the page cache shows bytes that the disk lacks.
pub fn make_equal(
    place: &Place,
    source: &File,
    target: &File,
    is_repeated: bool,
) -> io::Result<()> {
    bypass_stale_cache(place, source, target);
    let size = source.metadata()?.len();
    target.set_len(size)?;
    let mut wanted = vec![0; STEP as usize];
    let mut found = vec![0; STEP as usize];
    let next_of_either = |start| {
        let data = [source, target].map(|file| next_data(file, start..size));
        data.into_iter().flatten().min_by_key(|data| data.start)
    };
    let mut start = 0;
    while let Some(data) = next_of_either(start) {
        for offset in data.clone().step_by(STEP as usize) {
            let length = STEP.min(data.end - offset) as usize;
            source.read_exact_at(&mut wanted[..length], offset)?;
            let is_equal = !is_repeated
                && target.read_exact_at(&mut found[..length], offset).is_ok()
                && found[..length] == wanted[..length];
            if !is_equal {
                target.write_all_at(&wanted[..length], offset)?;
            }
        }
        start = data.end;
    }
    target.sync_all()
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
    let mut buffer = vec![0; STEP as usize];
    while let Some(data) = next_data(from, range.clone()) {
        for offset in data.clone().step_by(STEP as usize) {
            let bytes = &mut buffer[..STEP.min(data.end - offset) as usize];
            from.read_exact_at(bytes, offset)?;
            if bytes.iter().any(|byte| *byte != 0) {
                to.write_all_at(bytes, offset)?;
            }
        }
        range.start = data.end;
    }
    // An error in writing back is reported only to descriptors that were open, so not to MPI's sync
    // on another node.
    to.sync_all()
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
