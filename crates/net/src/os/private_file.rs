//! Files that hold a secret, in a folder that other users may be able to read and write.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;

use nix::unistd::geteuid;
use rustix::fs::{Mode, OFlags};

use super::beneath::Dir;

/// The owner of root's files, on a file system that does not trust root.
const NOBODY: u32 = 65534;
const MAX_LENGTH: u64 = 64 << 10;

/// Creates a file that only this user can read, and syncs it.
pub fn write(dir: &Dir, path: &str, contents: &[u8]) -> io::Result<()> {
    let mut file = dir.create(path, OFlags::empty(), Mode::RUSR | Mode::WUSR)?;
    check(&file)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Reads a file, unless another user could have made it or could read it.
pub fn read(dir: &Dir, path: &str) -> io::Result<Vec<u8>> {
    let (file, _) = dir.open_file(path, OFlags::RDONLY)?;
    check(&file)?;
    let mut contents = Vec::new();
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
