//! The process's connection to the store.

use std::env;
use std::path::PathBuf;
use std::sync::OnceLock;

use sheaf::drafts::{FileName, Session};

use crate::Result;

static SESSION: OnceLock<Result<Session>> = OnceLock::new();

static START_DIR: OnceLock<PathBuf> = OnceLock::new();

/// Fixes where the relative paths of the settings start, so that a later `chdir` does not move the
/// store. If the program has yet to name one, they start where it first uses a file.
pub fn start() {
    let is_named = ["SHEAF_STORE", "SHEAF_CLUSTER"].iter().any(|name| env::var_os(name).is_some());
    if is_named && let Ok(dir) = env::current_dir() {
        START_DIR.set(dir).ok();
    }
}

/// The connection is made when a file is first opened or deleted.
pub fn session() -> Result<&'static Session> {
    let connect = || Session::from_env_in(START_DIR.get_or_init(PathBuf::new));
    SESSION.get_or_init(connect).as_ref().map_err(Clone::clone)
}

/// Removes a file, with all its checkpoints, and with what the `job` has written if it is new.
pub fn delete(name: &FileName, job: u64) -> Result<()> {
    let session = session()?;
    session.wait(session.store().remove_in(Session::job_draft(job, name, true), name))
}

/// Waits for the cleanup that closed files have left running in the background. Call it when the
/// process is about to end.
pub fn finish() {
    if let Some(Ok(session)) = SESSION.get() {
        session.wait_for_closes(0);
    }
}
