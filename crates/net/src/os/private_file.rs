//! Files that hold a secret, in a folder that other users may be able to read and write.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use nix::unistd::geteuid;

/// The owner of root's files, on a file system that does not trust root.
const NOBODY: u32 = 65534;
const MAX_LENGTH: u64 = 64 << 10;

/// Creates a file that only this user can read, and syncs it.
pub fn write(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    check(&file)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Reads a file, unless another user could have made it or could read it.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let (file, mut contents) = (File::options().read(true).custom_flags(flags).open(path)?, vec![]);
    check(&file)?;
    file.take(MAX_LENGTH).read_to_end(&mut contents).map(|_| contents)
}

/// Only its owner and root can open a file of mode 0600, so an ordinary user need not compare user
/// ids, which a file system may map. An access control list shows in the group's bits.
fn check(file: &File) -> io::Result<()> {
    let found = file.metadata()?;
    let is_foreign = geteuid().is_root() && ![0, NOBODY].contains(&found.uid());
    if found.mode() & 0o077 != 0 || is_foreign {
        let why = "its file system cannot keep the job's secret from other users";
        return Err(io::Error::new(ErrorKind::PermissionDenied, why));
    }
    Ok(())
}
