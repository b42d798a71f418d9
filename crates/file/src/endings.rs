//! What this process has left undecided in stored files, until its job has ended well.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use parking_lot::Mutex;
use sheaf::SheafError;
use sheaf::drafts::{FileName, RunId};
use sheaf_core::AttemptId;
use sheaf_core::provisional::{Mark, notice};

use crate::session::session;
use crate::{Result, looks};

/// What the job's good end is to do to one file.
#[derive(Clone, Copy)]
pub enum Undecided {
    /// Let the provisional save or the deletion stand that it has made under this name for its drafts.
    Change(RunId),
    /// Note that this unfinished file is newer than that checkpoint of the real one.
    Unfinished(Option<AttemptId>),
}

static UNDECIDED: Mutex<BTreeMap<FileName, Undecided>> = Mutex::new(BTreeMap::new());

pub fn remember(file: &FileName, undecided: Undecided) {
    UNDECIDED.lock().insert(file.clone(), undecided);
}

/// Follows a commit by the `job`, after which so many `closes` in a row have been provisional.
pub fn note_commit(file: &FileName, job: RunId, closes: u64) {
    static TOLD_OF: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
    if closes == 0 {
        UNDECIDED.lock().remove(file);
        return;
    }
    remember(file, Undecided::Change(job));
    if closes == 1 && TOLD_OF.lock().insert(job.0) {
        std::io::stderr().write_all(format!("sheaf: {}\n", notice(file)).as_bytes()).ok();
    }
}

/// Whether anything of this process's depends on how its job ends.
pub fn awaits_good_end() -> bool {
    !UNDECIDED.lock().is_empty()
}

/// Follows the job's good end. Gives the files that could not be told of it.
pub fn end_well() -> Vec<(FileName, SheafError)> {
    let undecided = std::mem::take(&mut *UNDECIDED.lock());
    let try_one = |(file, undecided)| decide(&file, undecided).err().map(|error| (file, error));
    undecided.into_iter().filter_map(try_one).collect()
}

fn decide(file: &FileName, undecided: Undecided) -> Result<()> {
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
