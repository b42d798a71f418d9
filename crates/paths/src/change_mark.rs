//! A mark on an inode that tells other jobs of a copy back which could not take its lock.
//!
//! Unlike a lock it outlasts its job, and nobody can tell a dead job from a paused one. So a mark is
//! removed only by its maker, and whoever finds one gives the file's name to another inode.

use std::fs::File;
use std::io;

use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use rustix::io::Errno;

use crate::entry::Status;
use crate::error::{ErrorKind, Result, insist};

/// The inode's number follows, so that a backup of a marked file does not count as marked.
pub const PREFIX: &str = "user.sheaf.copy-back.";

fn name_on(file: &File) -> io::Result<String> {
    Ok(format!("{PREFIX}{}", Status::of(file)?.version.inode))
}

/// The draft whose job has marked `file`, if any has.
fn maker(file: &File) -> io::Result<Option<u64>> {
    let mut value = [0; 8];
    match fgetxattr(file, name_on(file)?, &mut value[..]) {
        Ok(_) => Ok(Some(u64::from_be_bytes(value))),
        Err(Errno::NODATA | Errno::NOTSUP) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Marks `file` for the `draft`, unless it has a mark or cannot take one. [`check`] must follow.
pub fn set(file: &File, draft: u64) {
    let value = draft.to_be_bytes();
    insist(|| Ok(fsetxattr(file, name_on(file)?, &value, XattrFlags::CREATE)?)).ok();
}

/// Fails if `file` is known to have a mark other than that of the `own` draft.
pub fn check(file: &File, own: Option<u64>) -> Result<()> {
    let found = insist(|| maker(file)).unwrap_or(None);
    if found.is_none() || found == own {
        return Ok(());
    }
    let name = name_on(file).unwrap_or_else(|_| format!("{PREFIX}*"));
    Err(ErrorKind::Conflict.because(format!(
        "another job is saving it by another of its hard links. \
         If that job has died, remove the attribute {name} from them"
    )))
}

/// Removes the `draft`'s mark, if `file` has that.
pub fn remove(file: &File, draft: u64) -> Result<()> {
    if maker(file)? == Some(draft) {
        fremovexattr(file, name_on(file)?).map_err(io::Error::from)?;
    }
    Ok(())
}
