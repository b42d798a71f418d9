//! The process's connection to the store.

use std::env;
use std::path::PathBuf;
use std::sync::OnceLock;

use parking_lot::Mutex;
use sheaf::drafts::Session;
use sheaf_net::os::variables::environment;

use crate::Result;

static SESSION: OnceLock<Session> = OnceLock::new();

static START_DIR: OnceLock<PathBuf> = OnceLock::new();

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

/// The connection, if one has been made.
pub fn existing_session() -> Option<&'static Session> {
    SESSION.get()
}

/// Waits for the cleanup that closed files have left running in the background. Call it when the
/// process is about to end.
pub fn finish() {
    if let Some(session) = SESSION.get() {
        session.wait_for_closes(0);
    }
}
