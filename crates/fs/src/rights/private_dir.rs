//! Data folders that other users of the machine cannot enter.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use nix::unistd::geteuid;

const STICKY: u32 = 0o1000;
const GROUP_AND_OTHERS: u32 = 0o077;

/// Makes `dir` and its missing ancestors, and closes it to other users even if it was there.
///
/// Whoever can open a file in a data folder needs no key to read it, or to hold a lock on it.
pub fn make_private_dir(dir: &Path) -> io::Result<()> {
    dir.parent().map_or(Ok(()), fs::create_dir_all)?;
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let found = fs::metadata(dir)?;
    if found.mode() & GROUP_AND_OTHERS == 0 {
        return Ok(());
    }
    // Root could close a folder that others depend on, such as /tmp.
    let closed = if found.uid() != geteuid().as_raw() || found.mode() & STICKY != 0 {
        Err(io::Error::other("it is shared, or another user's"))
    } else {
        fs::set_permissions(dir, Permissions::from_mode(found.mode() & !GROUP_AND_OTHERS))
    };
    // Some file systems have no modes, and what is stored there must still be served.
    if let Err(why) = closed {
        tracing::warn!("cannot close the folder {} to other users: {why}", dir.display());
    }
    Ok(())
}
