//! Making sure that the folder which `SHEAF_FROM` names is a run's, before a file is taken to be new.
//!
//! Whoever sets that means to continue a run. A bare mount point, or a folder that has been purged,
//! lacks every file, and the model would start from nothing.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::Path;

use sheaf_core::folder::{CHECKPOINTS_SUFFIX, OWN_DIR, parse_checkpoint};
use sheaf_core::{FileName, Status};
use sheaf_net::os::if_visible;

use super::beneath::Dir;

/// Fails unless the folder `top`, which is at `path` and lacks `file`, has a checkpoint of another file.
/// Says whether that holds for every file. Otherwise the folder may be above runs that have others.
pub fn check_is_a_run(top: &Dir, path: &Path, file: &str) -> io::Result<bool> {
    let refuse = |why: String| Err(io::Error::other(Status::Invalid.because(why)));
    let is_store = match top.list_dirs("") {
        // Its owner lets others in only by the names that they know, so it is no bare mount point.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(true),
        names => names?.iter().any(|name| name == OWN_DIR),
    };
    // The nearest first, since the folder may have millions of directories.
    let mut unvisited = VecDeque::from([String::new()]);
    let mut has_any = false;
    while let Some(prefix) = unvisited.pop_front() {
        let names = subdirectories(top, prefix.trim_end_matches('/'))?;
        // A run's `.sheaf` may have been deleted, so any directory could be one.
        let may_be_inner_run = !is_store && !prefix.is_empty();
        if may_be_inner_run && has_checkpoint(top, &format!("{prefix}{file}{CHECKPOINTS_SUFFIX}"))?
        {
            let inner = path.join(&prefix);
            return refuse(format!(
                "SHEAF_FROM names a folder above a run's. Name one such as {}, which has {file}",
                inner.display()
            ));
        }
        for name in names.iter().filter(|name| *name != OWN_DIR) {
            let dir = format!("{prefix}{name}");
            if name.ends_with(CHECKPOINTS_SUFFIX) {
                has_any = has_any || has_checkpoint(top, &dir)?;
                if has_any && !may_be_inner_run {
                    return Ok(true);
                }
            } else if dir.len() < FileName::MAX_LENGTH {
                unvisited.push_back(dir + "/");
            }
        }
    }
    if has_any {
        return Ok(false);
    }
    let why = "SHEAF_FROM names a folder without any checkpoint. See that its file system is \
               mounted, or unset SHEAF_FROM to start from nothing";
    refuse(why.into())
}

/// Fails if the folder at `path`, which lacks `file`, is only a directory within a run's that has it.
/// The job's own `store` is no such run.
pub fn check_is_not_within_a_run(path: &Path, store: &Path, file: &str) -> io::Result<()> {
    let Some(real) = if_visible(path.canonicalize())? else { return Ok(()) };
    let store = if_visible(store.canonicalize())?;
    let is_store = |dir: &Path| if_visible(dir.join(OWN_DIR).metadata()).map(|it| it.is_some());
    let may_be_a_part = !is_store(&real)?;
    for above in real.ancestors().skip(1).filter(|dir| Some(*dir) != store.as_deref()) {
        let home = above.join(format!("{file}{CHECKPOINTS_SUFFIX}"));
        // One store may lie inside another, and the outer one's other files are nothing to it.
        let is_meant = home.starts_with(&real)
            || may_be_a_part && (Some(above) == real.parent() || is_store(above)?);
        if !is_meant {
            continue;
        }
        for entry in if_visible(home.read_dir())?.into_iter().flatten() {
            if parse_checkpoint(&entry?.file_name().to_string_lossy()).is_some() {
                return Err(io::Error::other(Status::Invalid.because(format!(
                    "SHEAF_FROM names a directory within a run's folder. Name {}, which has {file}",
                    above.display()
                ))));
            }
        }
    }
    Ok(())
}

fn has_checkpoint(top: &Dir, dir: &str) -> io::Result<bool> {
    Ok(subdirectories(top, dir)?.iter().any(|name| parse_checkpoint(name).is_some()))
}

/// A directory that is closed, or has just gone, has nothing to start from.
fn subdirectories(top: &Dir, dir: &str) -> io::Result<Vec<String>> {
    Ok(if_visible(top.list_dirs(dir))?.unwrap_or_default())
}
