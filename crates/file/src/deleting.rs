//! Deleting a stored file, also before the job has a name.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use parking_lot::Mutex;
use sheaf::Status;
use sheaf::drafts::{FileName, JobDraft, Session};
use sheaf_core::comm::Comm;

use crate::endings::{self, Undecided};
use crate::session::{existing_session, session};
use crate::{Result, going_back, last_read, looks};

/// The files that this process has deleted while its job had no name, and under which name it has hidden each.
static DELETED: Mutex<BTreeMap<FileName, Option<JobDraft>>> = Mutex::new(BTreeMap::new());

/// Hides the file whose name a program has `given` from its `job`, which gives zero if it has no name yet.
/// The checkpoints stay, since the program may die before it has saved the file anew.
pub fn delete(given: &FileName, job: u64) -> Result<()> {
    let session = session()?;
    let name = session.wait(session.store().stored_name(given))?;
    if job != 0 {
        return hide(&name, Session::job_draft(job, &name, true));
    }
    // Under zero it would be hidden from every later job that has no name.
    let stand_in = || Session::job_draft(session.fresh_job(), &name, true);
    let stand_in = *DELETED.lock().entry(name.clone()).or_default().get_or_insert_with(stand_in);
    hide(&name, stand_in)
}

fn hide(name: &FileName, job: JobDraft) -> Result<()> {
    let session = session()?;
    let hidden = session.wait(session.store().hide(job, name));
    // After any other error it may be hidden all the same.
    if hidden.as_ref().err().is_none_or(|error| error.status != Status::NotCommitted) {
        endings::remember(name, Undecided::Change(job.id));
    }
    if hidden.as_ref().err().is_none_or(|error| error.status == Status::NotCommitted) {
        going_back::note_deletion(Comm::ALONE, name);
    }
    looks::take_down_if_removed(session, name);
    hidden
}

/// The draft by which an open of this `job` is to go. Without a name, that is the one from which the file is hidden.
pub fn draft_of(job: u64, name: &FileName, writes: bool) -> JobDraft {
    let stand_in = DELETED.lock().get(name).copied().flatten().filter(|_| job == 0);
    stand_in.map_or_else(|| Session::job_draft(job, name, writes), |it| JobDraft { writes, ..it })
}

/// Removes a file at once, with all its checkpoints, and with what the `job` has written if it is new.
pub fn remove(name: &FileName, job: u64) -> Result<()> {
    let session = session()?;
    let removed = if job == 0 {
        DELETED.lock().insert(name.clone(), None);
        session.wait(session.store().remove(name))
    } else {
        session.wait(session.store().remove_in(Session::job_draft(job, name, true), name))
    };
    removed.inspect(|()| looks::take_down(session, name))
}

/// Follows a program's `rmdir` of `dir` that has failed. If only deleted files are in the way, this removes them,
/// and says so. Pinned checkpoints wait for the job's good end.
pub fn clear_for_removal(dir: &Path) -> bool {
    let clear = || {
        let session = existing_session()?;
        let store = session.store();
        let mut deleted = BTreeMap::new();
        for entry in fs::read_dir(dir.canonicalize().ok()?).ok()? {
            let path = entry.ok()?.path().into_os_string().into_string().ok()?;
            let suffixes = [".sheaf", ".sheaf.json", ""];
            let file = suffixes.into_iter().find_map(|suffix| path.strip_suffix(suffix))?;
            let name = session.wait(store.stored_name(&FileName::new(file).ok()?)).ok()?;
            let deleter = session.wait(store.marked_newest(&name)).ok()??.deleter()?;
            let record = session.wait(store.file(&name)).ok()?;
            record.checkpoints.iter().all(|kept| kept.pin.is_none()).then_some(())?;
            deleted.insert(name, deleter);
        }
        let remove = |(name, job)| endings::decide(&name, Undecided::Change(job)).ok();
        deleted.into_iter().try_for_each(remove)
    };
    clear().is_some()
}

/// Tells the job's other processes what this one has read and deleted while the job had no name.
/// All must have done this before any writes a file under the name `job`, or that file could
/// inherit the wrong bytes from `SHEAF_FROM`.
pub fn note_under_name(job: u64) -> Result<()> {
    let Some(session) = existing_session() else { return Ok(()) };
    let store = session.store();
    for (name, source) in last_read::own() {
        session.wait(store.note_early_read(Session::job_draft(job, &name, true), source))?;
    }
    let deleted = DELETED.lock().clone();
    for (name, stand_in) in deleted {
        let named = Session::job_draft(job, &name, true);
        session.wait(store.note_deletion(named, &name))?;
        let Some(stand_in) = stand_in else { continue };
        let newest = session.wait(store.marked_newest(&name))?;
        if newest.is_some_and(|kept| kept.deleter() == Some(stand_in.id)) {
            hide(&name, named)?;
            DELETED.lock().insert(name, Some(named));
        }
    }
    Ok(())
}
