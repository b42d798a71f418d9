//! Refusing a cluster's folder in which another user may have planted links or files.
//!
//! Anybody can make `/tmp/cluster` first. Its processes would then write through his links.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sheaf_fs::is_own_path;

const WRITABLE_BY_ALL: u32 = 0o002;
/// The directories whose entries Sheaf writes to.
const DIRS: [&str; 3] = ["data", "log", "run"];
const OTHER_NAMES: [&str; 4] = ["cluster.draft", "cluster.toml", "lock", "secret"];

/// Makes `dir` and its ancestors, and lets nobody else write in those, whatever the umask.
pub fn make_dirs(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o755).create(dir)
}

/// Makes the folder of a cluster if it is missing, and fails unless it is this user's own.
pub fn make(dir: &Path) -> Result<()> {
    make_dirs(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    check(dir).with_context(|| format!("cannot keep a cluster in {}", dir.display()))
}

fn check(dir: &Path) -> Result<()> {
    // Without a final slash, so that a link is not followed.
    let dir: PathBuf = dir.components().collect();
    check_owner(&dir)?;
    check_owner(&dir.canonicalize()?)?;
    let is_closed = dir.metadata()?.mode() & WRITABLE_BY_ALL == 0;
    ensure!(is_closed, "every user may write in it. Choose a new folder, or use `chmod o-w`");
    for name in DIRS.into_iter().chain(OTHER_NAMES) {
        check_owner(&dir.join(name))?;
    }
    for name in DIRS {
        for entry in fs::read_dir(dir.join(name)).into_iter().flatten() {
            check_owner(&entry?.path())?;
        }
    }
    Ok(())
}

fn check_owner(path: &Path) -> Result<()> {
    let owner = match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        found => found?.uid(),
    };
    let is_trusted = owner == 0 || is_own_path(path, owner)?;
    ensure!(is_trusted, "{} belongs to user {owner}. Choose another folder", path.display());
    Ok(())
}
