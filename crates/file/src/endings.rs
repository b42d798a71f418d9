//! What this process has left undecided in stored files, until its job has ended well.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use sheaf::SheafError;
use sheaf::drafts::{FileName, RunId};
use sheaf_core::AttemptId;
use sheaf_core::provisional::{Mark, Verdict, notice};
use sheaf_net::above_standard;

use crate::session::{existing_session, session};
use crate::{Result, looks};

/// What the job's good end is to do to one file.
#[derive(Clone, Copy)]
pub enum Undecided {
    /// Let the save or the deletion stand that it has made under this name for its drafts.
    Change(RunId),
    /// Note that this unfinished file is newer than that checkpoint of the real one.
    Unfinished(Option<AttemptId>),
}

/// A descriptor of a file's directory, by which that is found if the program renames it.
type Directory = Option<Arc<fs::File>>;

/// So many directories are held open at most, since the program may need the descriptors.
const MOST_DIRECTORIES: usize = 32;

/// A name may be there twice, if a renamed directory has had it before.
static UNDECIDED: Mutex<Vec<(FileName, Directory, Undecided)>> = Mutex::new(Vec::new());

fn folder() -> Option<PathBuf> {
    let site = existing_session()?.site();
    site.cluster.folder.and_then(|_| site.path.canonicalize().ok())
}

fn path_of(dir: &fs::File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd())).ok()
}

/// The name that a `file` has now, which was in this `dir`.
fn present_name(file: &FileName, dir: &Directory) -> FileName {
    let moved = || {
        let dir = path_of(dir.as_ref()?).filter(|path| path.exists())?;
        let path = dir.strip_prefix(folder()?).ok()?.join(Path::new(file.as_str()).file_name()?);
        FileName::new(path.to_str()?).ok()
    };
    moved().unwrap_or_else(|| file.clone())
}

fn forget(file: &FileName) {
    UNDECIDED.lock().retain(|(name, dir, _)| name != file || present_name(name, dir) != *file);
}

pub fn remember(file: &FileName, undecided: Undecided) {
    forget(file);
    let mut list = UNDECIDED.lock();
    let hold = || {
        let (parent, _) = file.as_str().rsplit_once('/')?;
        let path = folder()?.join(parent);
        let mut held = Vec::from_iter(list.iter().filter_map(|(_, dir, _)| dir.clone()));
        held.sort_by_key(|dir| dir.as_raw_fd());
        held.dedup_by_key(|dir| dir.as_raw_fd());
        let open = || above_standard(|| fs::File::open(&path)).ok().map(Arc::new);
        let same = held.iter().find(|dir| path_of(dir).as_ref() == Some(&path)).cloned();
        same.or_else(|| (held.len() < MOST_DIRECTORIES).then(open)?)
    };
    let dir = hold();
    list.push((file.clone(), dir, undecided));
}

/// Follows a rename by the program. If that has moved a directory, its saves there are over.
pub fn settle_moved() {
    let list = UNDECIDED.lock().clone();
    for (file, dir, undecided) in list {
        let name = present_name(&file, &dir);
        let (Undecided::Change(job), Some(session)) = (undecided, existing_session()) else {
            continue;
        };
        let newest = || session.wait(session.store().marked_newest(&name)).unwrap_or_default();
        // A deletion waits for the job's end, and so does this after an error.
        if name != file
            && newest().is_some_and(|newest| newest.awaited_job() == Some(job))
            && decide(&name, undecided).is_ok()
        {
            UNDECIDED.lock().retain(|(other, dir, _)| present_name(other, dir) != name);
        }
    }
}

/// Follows a commit by the `job`, on the rank that has made it.
pub fn note_commit(file: &FileName, job: RunId, verdict: Verdict) {
    static TOLD_OF: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
    if verdict != Verdict::InDoubt {
        forget(file);
        return;
    }
    remember(file, Undecided::Change(job));
    if TOLD_OF.lock().insert(job.0) {
        std::io::stderr().write_all(format!("sheaf: {}\n", notice(file)).as_bytes()).ok();
    }
}

/// The files that an error exit would put in doubt, each with the name of the job's drafts. The newest is last.
static MAY_BE_CUT_SHORT: Mutex<Vec<(FileName, RunId)>> = Mutex::new(Vec::new());

/// Follows a close by the `job`, on each of its ranks.
pub fn note_close(file: &FileName, job: RunId, may_be_cut_short: bool) {
    let mut files = MAY_BE_CUT_SHORT.lock();
    files.retain(|(_, other)| *other != job);
    files.extend(may_be_cut_short.then(|| (file.clone(), job)));
}

/// Whether [`end_with_error`] has anything to do.
pub fn awaits_error_exit() -> bool {
    MAY_BE_CUT_SHORT.try_lock().is_none_or(|files| !files.is_empty())
}

/// Follows an error exit of this process. Gives the files that could not be told of it.
pub fn end_with_error() -> Vec<(FileName, SheafError)> {
    let files = std::mem::take(&mut *MAY_BE_CUT_SHORT.lock());
    let Some(session) = existing_session() else { return Vec::new() };
    let try_one = |(file, job)| {
        let noted = session.wait(session.store().note_failure(job, &file));
        noted.err().map(|error| (file, error))
    };
    files.into_iter().rev().filter_map(try_one).collect()
}

/// Whether anything of this process's depends on how its job ends.
pub fn awaits_good_end() -> bool {
    !UNDECIDED.lock().is_empty()
}

/// Follows the job's good end. Gives the files that could not be told of it.
pub fn end_well() -> Vec<(FileName, SheafError)> {
    let undecided = std::mem::take(&mut *UNDECIDED.lock());
    let try_one = |(file, dir, undecided)| {
        let file = present_name(&file, &dir);
        decide(&file, undecided).err().map(|error| (file, error))
    };
    undecided.into_iter().filter_map(try_one).collect()
}

pub fn decide(file: &FileName, undecided: Undecided) -> Result<()> {
    let session = session()?;
    let store = session.store();
    match undecided {
        Undecided::Change(job) => {
            session.wait(store.settle(job, file))?;
            looks::take_down_if_removed(session, file);
            Ok(())
        }
        Undecided::Unfinished(real) => mark_newest(file, Mark::NewerThan(real)),
    }
}

/// Gives the newest checkpoint of the unfinished file `name` a `mark`.
pub fn mark_newest(name: &FileName, mark: Mark) -> Result<()> {
    let session = session()?;
    let store = session.store();
    match session.wait(store.marked_newest(name))? {
        Some(kept) => session.wait(store.mark(name, &kept, mark)),
        None => Ok(()),
    }
}
