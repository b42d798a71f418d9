//! The process's connection to the store.

use std::collections::BTreeSet;
use std::env;
use std::path::PathBuf;
use std::sync::OnceLock;

use parking_lot::Mutex;
use sheaf::drafts::{FileName, Session};
use sheaf_net::os::variables::environment;

use crate::{Result, last_read, looks};

static SESSION: OnceLock<Session> = OnceLock::new();

static START_DIR: OnceLock<PathBuf> = OnceLock::new();

/// The files that this process has deleted while its job had no name.
static DELETED: Mutex<BTreeSet<FileName>> = Mutex::new(BTreeSet::new());

/// Fixes where the relative paths of the settings start, so that a later `chdir` does not move the
/// store. If the program has yet to name one, they start where it first uses a file.
pub fn start() {
    let is_named = ["SHEAF_STORE", "SHEAF_CLUSTER"].iter().any(|name| environment(name).is_some());
    if is_named && let Ok(dir) = env::current_dir() {
        START_DIR.set(dir).ok();
    }
}

/// The connection is made when a file is first opened or deleted. A fault may pass, so a failure is
/// not kept.
pub fn session() -> Result<&'static Session> {
    static CONNECTING: Mutex<()> = Mutex::new(());
    let _turn = CONNECTING.lock();
    if let Some(session) = SESSION.get() {
        return Ok(session);
    }
    let session = Session::from_env_in(START_DIR.get_or_init(PathBuf::new))?;
    Ok(SESSION.get_or_init(|| session))
}

/// Removes the file whose name a program has `given`, as `delete_stored` does.
pub fn delete(given: &FileName, job: u64) -> Result<()> {
    let session = session()?;
    delete_stored(&session.wait(session.store().stored_name(given))?, job)
}

/// Removes a file, with all its checkpoints, and with what the `job` has written if it is new.
/// A job that has no name yet gives zero.
pub fn delete_stored(name: &FileName, job: u64) -> Result<()> {
    let session = session()?;
    let removed = if job == 0 {
        DELETED.lock().insert(name.clone());
        session.wait(session.store().remove(name))
    } else {
        session.wait(session.store().remove_in(Session::job_draft(job, name, true), name))
    };
    removed.inspect(|()| looks::take_down(session, name))
}

/// Tells the job's other processes what this one has read and deleted while the job had no name.
/// All must have done this before any writes a file under the name `job`, or that file could
/// inherit the wrong bytes from `SHEAF_FROM`.
pub fn note_under_name(job: u64) -> Result<()> {
    let Some(session) = SESSION.get() else { return Ok(()) };
    let store = session.store();
    for (name, source) in last_read::own() {
        session.wait(store.note_early_read(Session::job_draft(job, &name, true), source))?;
    }
    let deleted = DELETED.lock().clone();
    for name in deleted {
        session.wait(store.note_deletion(Session::job_draft(job, &name, true), &name))?;
    }
    Ok(())
}

/// Waits for the cleanup that closed files have left running in the background. Call it when the
/// process is about to end.
pub fn finish() {
    if let Some(session) = SESSION.get() {
        session.wait_for_closes(0);
    }
}
