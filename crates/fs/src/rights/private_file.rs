//! Files that hold a secret, in a folder that other users may be able to read and write.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;

use nix::unistd::geteuid;
use rustix::fs::{AtFlags, Mode, OFlags};

use crate::names::beneath::Dir;

/// The owner of root's files, on a file system that does not trust root.
const NOBODY: u32 = 65534;
const MAX_LENGTH: u64 = 64 << 10;

/// Creates a file that only this user can read, and syncs it.
pub fn write(dir: &Dir, path: &str, contents: &[u8]) -> io::Result<()> {
    let mut file = dir.create(path, OFlags::empty(), Mode::RUSR | Mode::WUSR)?;
    check(&file, || true)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Reads a file, unless another user could have made it or could read it.
pub fn read(dir: &Dir, path: &str) -> io::Result<Vec<u8>> {
    let (file, _) = dir.open_file(path, OFlags::RDONLY)?;
    check(&file, || is_root_nobody(dir, path))?;
    let mut contents = Vec::new();
    file.take(MAX_LENGTH).read_to_end(&mut contents).map(|_| contents)
}

/// Only its owner and root can open a file of mode 0600, so an ordinary user need not compare user
/// ids, which a file system may map. An access control list shows in the group's bits.
fn check(file: &File, is_root_nobody: impl FnOnce() -> bool) -> io::Result<()> {
    let found = file.metadata()?;
    let is_foreign = match found.uid() {
        _ if !geteuid().is_root() => false,
        NOBODY => !is_root_nobody(),
        owner => owner != 0,
    };
    if found.mode() & 0o077 != 0 || is_foreign {
        let why = "its file system cannot keep the job's secret from other users";
        return Err(io::Error::new(ErrorKind::PermissionDenied, why));
    }
    Ok(())
}

/// Whether root's own files beside `path` belong to [`NOBODY`]. Elsewhere that is a user like any other.
fn is_root_nobody(dir: &Dir, path: &str) -> bool {
    let probe = || -> io::Result<u32> {
        let (parent, _) = dir.parent_of(path)?;
        let name = format!("owner-{:016x}", RandomState::new().hash_one(std::process::id()));
        let owner = parent.create(&name, OFlags::empty(), Mode::RUSR)?.metadata()?.uid();
        rustix::fs::unlinkat(&parent, &name, AtFlags::empty())?;
        Ok(owner)
    };
    probe().is_ok_and(|owner| owner == NOBODY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn root_takes_no_file_of_nobody_where_its_own_are_roots() {
        let folder = tempfile::tempdir().unwrap();
        let dir = Dir::open(folder.path()).unwrap();
        write(&dir, "job", b"secret").unwrap();
        assert_eq!(read(&dir, "job").unwrap(), b"secret");
        // Only root can give a file away, and only root could read it then.
        if geteuid().is_root() {
            std::os::unix::fs::chown(folder.path().join("job"), Some(NOBODY), None).unwrap();
            assert_eq!(read(&dir, "job").unwrap_err().kind(), ErrorKind::PermissionDenied);
            assert_eq!(dir.list("").unwrap().len(), 1);
        }
    }
}
