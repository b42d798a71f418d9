//! The process's connection to the store.

use std::sync::OnceLock;

use sheaf::drafts::{FileName, Session};

use crate::Result;

static SESSION: OnceLock<Result<Session>> = OnceLock::new();

/// The connection is made when a file is first opened or deleted.
pub fn session() -> Result<&'static Session> {
    SESSION.get_or_init(Session::from_env).as_ref().map_err(Clone::clone)
}

/// Removes a file, with all its checkpoints, and with what the `job` has written if it is new.
pub fn delete(name: &FileName, job: u64) -> Result<()> {
    let session = session()?;
    session.wait(session.store().remove_in(Session::job_draft(job, name, true), name))
}

/// Removes a file's checkpoints.
pub fn remove_checkpoints(name: &FileName) -> Result<()> {
    let session = session()?;
    session.wait(session.store().remove(name))
}

/// Waits for the cleanup that closed files have left running in the background. Call it when the
/// process is about to end.
pub fn finish() {
    if let Some(Ok(session)) = SESSION.get() {
        session.wait_for_closes(0);
    }
}
