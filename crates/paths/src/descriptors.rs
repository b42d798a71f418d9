//! The descriptors that this process has of a file, whoever has opened them.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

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
    pub device: u64,
    pub inode: u64,
}

impl Descriptor {
    /// False only if it is known not to.
    pub fn may_write(&self) -> bool {
        !fs::symlink_metadata(&self.link).is_ok_and(|link| link.mode() & WRITES == 0)
    }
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
        Some(Descriptor { link, device: found.dev(), inode: found.ino() })
    };
    let mut descriptors = Vec::new();
    for entry in fs::read_dir("/proc/self/fd")? {
        descriptors.extend(describe(entry?.path()));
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
