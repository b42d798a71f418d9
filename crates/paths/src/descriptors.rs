//! The descriptors that this process has of a file, whoever has opened them.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{fs, io};

use crate::error::insist;
use crate::place::INCOMPLETE;

/// What the kernel adds to a descriptor's path once the name has been removed or renamed over, even
/// if the inode has got it back.
const DELETED: &[u8] = b" (deleted)";

/// The bit of a link in `/proc/self/fd` that is set if the descriptor can write.
const WRITES: u32 = 0o200;

/// A descriptor of a regular file.
#[derive(PartialEq, Eq)]
pub struct Descriptor {
    link: PathBuf,
    /// Another thread may close and delete a namesake elsewhere, whose number and inode are then used again.
    dir: PathBuf,
    pub device: u64,
    pub inode: u64,
}

/// Sheaf's own descriptor of a file as an open has found it. Like MPI's, it outlasts a `chmod`, a
/// rename and a removal. It is not the program's, so [`list`] leaves it out.
#[derive(Debug)]
pub struct Held(File);

fn held() -> MutexGuard<'static, BTreeSet<RawFd>> {
    static HELD: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());
    HELD.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Held {
    /// `None` if the process has too many already. The program may need the rest.
    pub fn new(file: File) -> Option<Self> {
        const MOST: usize = 32;
        let mut held = held();
        (held.len() < MOST && held.insert(file.as_raw_fd())).then(|| Self(file))
    }

    pub fn file(&self) -> &File {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        held().remove(&self.0.as_raw_fd());
    }
}

impl Descriptor {
    pub fn number(&self) -> Option<RawFd> {
        self.link.file_name()?.to_str()?.parse().ok()
    }

    /// Opens the same file for reading, even if it has lost its name.
    pub fn open_again(&self) -> io::Result<File> {
        File::open(&self.link)
    }

    /// Whether `path` is known to lead to the same file.
    pub fn is_of(&self, path: &Path) -> bool {
        identity_of(path) == Some((self.device, self.inode))
    }

    /// The device and inode of the directory in which the file has its name, or had it last.
    pub fn dir_identity(&self) -> Option<(u64, u64)> {
        identity_of(fs::read_link(&self.link).ok()?.parent()?)
    }

    /// False only if it is known not to.
    pub fn may_write(&self) -> bool {
        !fs::symlink_metadata(&self.link).is_ok_and(|link| link.mode() & WRITES == 0)
    }
}

fn identity_of(path: &Path) -> Option<(u64, u64)> {
    insist(|| fs::metadata(path)).ok().map(|found| (found.dev(), found.ino()))
}

/// The descriptors whose last component `is_wanted`. That is also told whether the name is deleted.
pub fn list(is_wanted: impl Fn(&OsStr, bool) -> bool) -> io::Result<Vec<Descriptor>> {
    let describe = |link: PathBuf| {
        let target = fs::read_link(&link).ok()?;
        let name = target.file_name()?;
        let former = name.as_bytes().strip_suffix(DELETED).map(OsStr::from_bytes);
        // The name comes first, since asking about a file on some other mount could hang.
        if !is_wanted(former.unwrap_or(name), former.is_some()) {
            return None;
        }
        let found = fs::metadata(&link).ok().filter(fs::Metadata::is_file)?;
        let dir = target.parent()?.into();
        Some(Descriptor { link, dir, device: found.dev(), inode: found.ino() })
    };
    let mut descriptors = Vec::new();
    for entry in fs::read_dir("/proc/self/fd")? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.parse().ok());
        if !number.is_some_and(|number| held().contains(&number)) {
            descriptors.extend(describe(entry.path()));
        }
    }
    Ok(descriptors)
}

/// The present paths of the directories in whose `sheaf-incomplete` this process has a file open.
pub fn dirs_with_open_drafts() -> io::Result<BTreeSet<PathBuf>> {
    let dir_of = |link: PathBuf| {
        let target = fs::read_link(link).ok()?;
        let drafts = target.parent().filter(|dir| dir.ends_with(INCOMPLETE))?;
        drafts.parent().map(PathBuf::from)
    };
    Ok(fs::read_dir("/proc/self/fd")?.filter_map(|entry| dir_of(entry.ok()?.path())).collect())
}
