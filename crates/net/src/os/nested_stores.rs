//! Finding a change that is made to a file through another store.
//!
//! `DIR/run/f` is the file `run/f` of the store `DIR`, and also `f` of the store `DIR/run`. The two
//! share its checkpoints, but each has a turn of its own. So a change takes its own store's turn,
//! and then looks at the others. Of two that do so at once, at least one sees the other.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use nix::unistd::geteuid;
use rustix::fs::StatxFlags;
use sheaf_core::FileName;
use sheaf_core::folder::turn_dir;

use super::beneath::Dir;
use super::client_cache::ClientCache;

/// The turn of `file` in another store than `root`, if a change has one.
pub fn taken_turn(cache: &ClientCache, root: &Path, file: &str) -> io::Result<Option<PathBuf>> {
    let root = root.canonicalize()?;
    let own = root.metadata()?;
    // Otherwise anybody could stop all saves below a directory such as /tmp.
    let may_write_here = |user: u32| {
        let is_shared = own.mode() & 0o022 != 0;
        is_shared || [0, own.uid(), geteuid().as_raw()].contains(&user)
    };
    let path = root.join(file);
    for store in path.ancestors().skip(1).filter(|store| *store != root) {
        // A store is on one file system, and a lookup in another may mount something.
        if store.metadata().is_ok_and(|found| found.dev() != own.dev()) {
            break;
        }
        let name = path.strip_prefix(store).ok().and_then(Path::to_str);
        let Some(name) = name.and_then(|name| FileName::new(name).ok()) else { continue };
        let turn = turn_dir(&name);
        if holder_of(cache, store, &turn)?.is_some_and(may_write_here) {
            return Ok(Some(store.join(turn)));
        }
    }
    Ok(None)
}

/// The user whose change has the `turn` in `store`, if any has.
fn holder_of(cache: &ClientCache, store: &Path, turn: &str) -> io::Result<Option<u32>> {
    use io::ErrorKind::{InvalidData, NotADirectory, NotFound, PermissionDenied};
    let look = || {
        let store = Dir::open(store)?;
        cache.refresh(&store, turn)?;
        if store.list_dirs(turn)?.is_empty() {
            return Ok(None);
        }
        Ok(Some(store.stat(turn, StatxFlags::UID)?.stx_uid))
    };
    look().or_else(|error: io::Error| match error.kind() {
        // Nearly all these directories are no stores, and may hold anything.
        NotFound | PermissionDenied | NotADirectory | InvalidData => Ok(None),
        _ => Err(error),
    })
}
