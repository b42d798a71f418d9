//! The readers and descriptors that a failed close has left on its draft.
//!
//! If a job has a descriptor of a file, the draft is the file's own inode, and a copy has the name. A
//! failed close leaves it so. The next save would then go to the copy, which no descriptor sees. So the
//! job's next open for writing first gives that inode the previous bytes and the name again.
//!
//! Invariants:
//! - Only a draft whose close has failed in this job is touched, and only once it has no handles.
//! - Its bytes stay at its path, in a new inode.
//! - The file's name leads to the same bytes all the while, and every step can be repeated after a fault.

use std::collections::BTreeMap;
use std::fs::{File, FileTimes};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::fs::OFlags;
use sheaf_core::comm::Comm;

use crate::copy::make_equal;
use crate::descriptors::{self, Descriptor};
use crate::entry::{Status, Version};
use crate::error::{ErrorKind, Result, if_present};
use crate::permissions::{have_same_attributes, make_file_like};
use crate::place::{Note, Place};
use crate::record::{Draft, Locked};
use crate::rivals::{self, conflict};

/// A draft whose close this process has led, and that has failed.
#[derive(Clone, Copy)]
struct Failure {
    draft: u64,
    /// The inodes of the copy that has the name, and of the draft.
    inodes: [u64; 2],
    /// The draft as that close has left it, unless the fault has hidden that.
    left: Option<Version>,
    /// Whether an open has failed to bring its descriptors back, and has said so.
    is_reported: bool,
}

/// By the file's path.
fn failures() -> MutexGuard<'static, BTreeMap<PathBuf, Failure>> {
    static FAILURES: Mutex<BTreeMap<PathBuf, Failure>> = Mutex::new(BTreeMap::new());
    FAILURES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Follows a failed close of a `draft` that was the file's own inode, on its leader.
pub fn note_failure(place: &Place, draft: &Draft) {
    let Some(stand_in) = draft.base else { return };
    let left = place.draft(draft.id).version().ok().flatten();
    let inodes = [stand_in.inode, draft.inode];
    let failure = Failure { draft: draft.id, inodes, left, is_reported: false };
    failures().insert(place.path.clone(), failure);
}

/// The draft that this process has noted for the file, or zero.
pub fn failed_draft(place: &Place) -> u64 {
    failures().get(&place.path).map_or(0, |failure| failure.draft)
}

/// Brings the descriptors of the failed `draft` back to the file, if any rank has one. `comm` is the whole `job`.
///
/// # Errors
/// Once, if the file system fails. The next open tries again, but goes on anyway, since the job must be
/// able to save without room for the copies. And once, if a descriptor has written since the failure:
/// those bytes cannot be told from the failed save's, and the next save would lack them.
pub fn bring_back(comm: Comm, place: &Place, job: u64, draft: u64) -> Result<()> {
    let failure = failures().get(&place.path).copied().filter(|failure| failure.draft == draft);
    let [stand_in, original] = comm.max_each(failure.map_or([0; 2], |failure| failure.inodes));
    let own = descriptors_beside(place);
    let has_changed = failure.and_then(|failure| failure.left).is_some_and(|left| {
        let found = place.draft(draft).version().ok().flatten();
        found.is_some_and(|found| !found.looks_like(left))
    });
    let [is_stranded, may_write, uses_stand_in, has_changed, is_reported] = comm.any_each([
        own.iter().any(|it| it.inode == original),
        own.iter().any(|it| it.inode == original && it.may_write()),
        own.iter().any(|it| it.inode == stand_in),
        has_changed,
        failure.is_some_and(|failure| failure.is_reported),
    ]);
    // A descriptor that was opened after the failure is on the copy, and would be stranded in its turn.
    if is_stranded && !uses_stand_in {
        let is_other = |found: Version| ![stand_in, original].contains(&found.inode);
        let is_replaced = || place.version().is_ok_and(|found| found.is_none_or(is_other));
        let restored = comm.lead(|| match restore(place, job, draft, stand_in, original) {
            // Another job has saved the file meanwhile, and no descriptor follows that.
            Err(error) if error.kind == ErrorKind::Conflict || is_replaced() => Ok(()),
            restored => restored.map_err(|error| {
                let what = "a reader or a descriptor is still on the draft of a failed close";
                error.explained(|why| format!("{what}, and must be opened again: {why}"))
            }),
        });
        if restored.is_err() && !is_reported {
            failures().entry(place.path.clone()).and_modify(|failure| failure.is_reported = true);
            return restored;
        }
    }
    failures().remove(&place.path);
    if may_write && has_changed {
        let why = "it lacks what a descriptor has written since the failed close. Write that again";
        return comm.agree(Err(ErrorKind::Io.because(why)));
    }
    Ok(())
}

/// This process's descriptors that may be of the file, or of an inode that has had its name.
fn descriptors_beside(place: &Place) -> Vec<Descriptor> {
    let Ok(Some(file)) = place.file().status() else { return Vec::new() };
    let listed = descriptors::list(|name, is_deleted| is_deleted || name == place.name());
    listed.into_iter().flatten().filter(|it| it.device == file.device).collect()
}

/// Gives the `original` the bytes and the name of its `stand_in`, unless others have had to do with either.
fn restore(place: &Place, job: u64, id: u64, stand_in: u64, original: u64) -> Result<()> {
    let locked = Locked::take(place, job)?;
    if !locked.record.drafts.is_empty() {
        return Ok(());
    }
    let draft = place.draft(id);
    let waiting = place.note(id, Note::Copy);
    let Some(source) = place.file().open_inode(stand_in, OFlags::RDONLY)? else { return Ok(()) };
    let holds_draft = draft.leads_to(original)?;
    if holds_draft {
        waiting.remove()?;
    }
    let name = if holds_draft { &draft } else { &waiting };
    let Some(found) = name.status()? else { return Ok(()) };
    let file = Status::of(&source)?;
    // A save by another name must not be overwritten, and a change of rights must not be undone.
    let rights = |status: Status| (status.mode, status.owner, status.group);
    if found.links > 1 || file.links > 1 || rights(found) != rights(file) {
        return Ok(());
    }
    let target = name.open_inode(original, OFlags::RDWR)?.ok_or_else(conflict)?;
    if !have_same_attributes(&source, &target)? {
        return Ok(());
    }
    if holds_draft {
        // A rival's commit removes this name, so the rename below never undoes that commit.
        if_present(draft.link_to(&waiting))?.ok_or_else(conflict)?;
        replace_draft_by_copy(place, id, &target)?;
        // The user may have moved or linked the draft during that copy, to keep its bytes.
        if Status::of(&target)?.links > 1 {
            return Ok(waiting.remove()?);
        }
    }
    // After a failed sync the page cache shows bytes that the disk lacks, so all are written.
    copy_with_time(place, &source, &target, true)?;
    let own = [job, id];
    rivals::note_return(place, &own, original, stand_in);
    rivals::replace(place, id, &waiting, original, |found| found == Some(file.version))?;
    place.incomplete_dir().find_lost_names();
    waiting.remove().ok();
    place.note(id, Note::StandIn).remove().ok();
    Ok(place.dir.sync_dir()?)
}

/// The failed close has told the user where its bytes are.
fn replace_draft_by_copy(place: &Place, id: u64, draft: &File) -> Result<()> {
    let new = place.note(id, Note::Previous);
    let replace = || {
        new.remove()?;
        copy_with_time(place, draft, &make_file_like(&new, draft)?, false)?;
        new.rename_to(&place.draft(id))?;
        place.hidden_dir().find_lost_names();
        Ok(place.incomplete_dir().sync_dir()?)
    };
    replace().inspect_err(|_| _ = new.remove())
}

fn copy_with_time(place: &Place, source: &File, target: &File, writes_all: bool) -> Result<()> {
    make_equal(place, source, target, writes_all)?;
    Ok(target.set_times(FileTimes::new().set_modified(source.metadata()?.modified()?))?)
}
