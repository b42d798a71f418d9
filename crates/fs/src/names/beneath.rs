//! Reaching what lies beneath a directory, without following any symbolic link.
//!
//! Whoever may write a folder can plant a link in it. If Sheaf followed that, it would overwrite or
//! delete whatever its own user can. Looking first would not help, since the link can come between
//! the look and the use. So every path is resolved from a descriptor, by calls that refuse links.

use std::ffi::CStr;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, ResolveFlags, Statx, StatxFlags};
use rustix::io::{Errno, retry_on_intr};
use sheaf_core::folder::link_on_the_way;
use sheaf_net::above_standard;

use crate::if_present;

/// The mode of a new file, before the umask.
pub const FILE_MODE: Mode = Mode::from_raw_mode(0o666);
/// Opens a directory only to resolve paths from it, which needs no right to list it.
const SEARCH: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);

/// Kernels before 5.6, such as RHEL 8's, lack `openat2`, and some containers forbid it.
static HAS_OPENAT2: LazyLock<bool> = LazyLock::new(|| {
    let probe = fs::openat2(fs::CWD, "/", SEARCH, Mode::empty(), ResolveFlags::empty());
    probe.is_ok()
});

/// An open directory. It stays the same directory, whatever becomes of its name.
#[derive(Clone)]
pub struct Dir {
    descriptor: Arc<OwnedFd>,
    /// Whether the kernel resolves a whole path in one call.
    has_openat2: bool,
}

/// A name in a directory.
pub struct Entry {
    pub name: String,
    pub inode: u64,
    /// Some file systems leave this unknown.
    file_type: FileType,
}

impl AsFd for Dir {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

impl Dir {
    /// The directory at `path`. The user has chosen that path, so its links are followed.
    pub fn open(path: &Path) -> io::Result<Self> {
        let descriptor =
            above_standard(|| Ok(retry_on_intr(|| fs::open(path, SEARCH, Mode::empty()))?))?;
        Ok(Self { descriptor: Arc::new(descriptor), has_openat2: *HAS_OPENAT2 })
    }

    /// The same directory, as a kernel without `openat2` has it.
    #[cfg(test)]
    pub fn without_openat2(&self) -> Self {
        Self { has_openat2: false, ..self.clone() }
    }

    pub fn subdir(&self, path: &str) -> io::Result<Self> {
        if path.is_empty() {
            return Ok(self.clone());
        }
        let descriptor = Arc::new(self.resolve(path, SEARCH, Mode::empty())?);
        Ok(Self { descriptor, ..*self })
    }

    /// The directory that `path` is in, and its name there.
    pub fn parent_of<'a>(&self, path: &'a str) -> io::Result<(Self, &'a str)> {
        check_beneath(path)?;
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.subdir(parent)?, if name.is_empty() { "." } else { name }))
    }

    /// Opens a directory for listing or syncing.
    pub fn open_dir(&self, path: &str) -> io::Result<File> {
        let path = if path.is_empty() { "." } else { path };
        self.resolve(path, OFlags::RDONLY | OFlags::DIRECTORY, Mode::empty()).map(File::from)
    }

    /// Opens a regular file that exists.
    pub fn open_file(&self, path: &str, flags: OFlags) -> io::Result<(File, Metadata)> {
        // Opening a FIFO would otherwise wait for its other end.
        let file = File::from(self.resolve(path, flags | OFlags::NONBLOCK, Mode::empty())?);
        let found = file.metadata()?;
        check_regular(FileType::from_raw_mode(found.mode()))?;
        // Left set, the flag makes Lustre fail a transfer that has to wait for a lock.
        fs::fcntl_setfl(&file, flags)?;
        Ok((file, found))
    }

    /// Creates a file for writing. Whatever has its name already, a link included, is left alone.
    pub fn create(&self, path: &str, flags: OFlags, mode: Mode) -> io::Result<File> {
        let access = if flags.contains(OFlags::RDWR) { OFlags::RDWR } else { OFlags::WRONLY };
        let flags = flags | access | OFlags::CREATE | OFlags::EXCL;
        self.resolve(path, flags, mode).map(File::from)
    }

    /// The type of what is at `path`, and the `fields`. Each may cost a request to a server.
    pub fn stat(&self, path: &str, fields: StatxFlags) -> io::Result<Statx> {
        let (parent, name) = self.parent_of(path)?;
        Ok(fs::statx(parent, name, AtFlags::SYMLINK_NOFOLLOW, fields | StatxFlags::TYPE)?)
    }

    pub fn list(&self, path: &str) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let mut note = |name: &CStr, inode, file_type| {
            let name = name.to_string_lossy().into_owned();
            if name != "." && name != ".." {
                entries.push(Entry { name, inode, file_type });
            }
        };
        match fs::Dir::new(self.open_dir(path)?) {
            // The C library takes its buffer from the heap, which may be full.
            Err(Errno::NOMEM) => {
                let mut buffer = [MaybeUninit::uninit(); 4096];
                let mut dir = fs::RawDir::new(self.open_dir(path)?, &mut buffer);
                while let Some(entry) = dir.next() {
                    let entry = entry?;
                    note(entry.file_name(), entry.ino(), entry.file_type());
                }
            }
            dir => {
                for entry in dir? {
                    let entry = entry?;
                    note(entry.file_name(), entry.ino(), entry.file_type());
                }
            }
        }
        Ok(entries)
    }

    /// Gives a name that is UTF-8 to all in the directory `path` that has none.
    pub fn rename_unreachable(&self, path: &str) -> io::Result<()> {
        let dir = self.open_dir(path)?;
        for (place, entry) in fs::Dir::read_from(&dir)?.enumerate() {
            let entry = entry?;
            if entry.file_name().to_str().is_err() {
                let name = format!("renamed-{}-{place}", entry.ino());
                if_present(fs::renameat(&dir, entry.file_name(), &dir, name).map_err(Into::into))?;
            }
        }
        Ok(())
    }

    pub fn list_dirs(&self, path: &str) -> io::Result<Vec<String>> {
        self.list_only(path, FileType::Directory)
    }

    pub fn list_links(&self, path: &str) -> io::Result<Vec<String>> {
        self.list_only(path, FileType::Symlink)
    }

    fn list_only(&self, path: &str, wanted: FileType) -> io::Result<Vec<String>> {
        let dir = self.subdir(path)?;
        let mut names = Vec::new();
        for entry in dir.list("")? {
            let found = match entry.file_type {
                FileType::Unknown => {
                    if_present(dir.stat(&entry.name, StatxFlags::empty()))?.as_ref().map(file_type)
                }
                known => Some(known),
            };
            if found == Some(wanted) {
                names.push(entry.name);
            }
        }
        Ok(names)
    }

    fn resolve(&self, path: &str, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        check_beneath(path)?;
        above_standard(|| self.descend(path, flags | OFlags::CLOEXEC | OFlags::NOFOLLOW, mode))
    }

    fn descend(&self, path: &str, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        if self.has_openat2 {
            let rules = ResolveFlags::NO_SYMLINKS | ResolveFlags::BENEATH;
            match retry_on_intr(|| fs::openat2(self, path, flags, mode, rules)) {
                // Something odd is in the way. The walk finds out what.
                Err(errno) if may_be_irregular(errno) => {}
                opened => return Ok(opened?),
            }
        }
        self.walk(path, flags, mode)
    }

    /// Resolves `path` one name at a time.
    fn walk(&self, path: &str, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
        let mut dir = self.descriptor.clone();
        let path = path.trim_end_matches('/');
        for (end, _) in path.match_indices('/') {
            let on_the_way = SEARCH | OFlags::NOFOLLOW;
            dir = Arc::new(open_last_name(&dir, &path[..end], on_the_way, Mode::empty())?);
        }
        open_last_name(&dir, path, flags, mode)
    }
}

/// Opens the last name of `path`, which is in `dir`.
fn open_last_name(dir: &OwnedFd, path: &str, flags: OFlags, mode: Mode) -> io::Result<OwnedFd> {
    let name = path.rsplit('/').next().filter(|name| !name.is_empty()).unwrap_or(".");
    let errno = match retry_on_intr(|| fs::openat(dir, name, flags, mode)) {
        Err(errno) if may_be_irregular(errno) => errno,
        opened => return Ok(opened?),
    };
    let found = fs::statx(dir, name, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::TYPE);
    let found = found.ok().as_ref().map(file_type);
    if found == Some(FileType::Symlink)
        && flags.contains(OFlags::DIRECTORY)
        && let Some(error) = link_on_the_way(path)
    {
        return Err(io::Error::new(ErrorKind::InvalidData, error));
    }
    match found.and_then(irregular) {
        Some(what) => Err(found_instead(format!("{what} named {name:?}"))),
        None => Err(errno.into()),
    }
}

/// Whether opening a link, a FIFO, a socket or a device can fail in this way.
fn may_be_irregular(errno: Errno) -> bool {
    matches!(errno, Errno::LOOP | Errno::NOTDIR | Errno::NXIO | Errno::NODEV)
}

fn check_beneath(path: &str) -> io::Result<()> {
    if path.starts_with('/') || path.split('/').any(|name| name == "..") {
        return Err(io::Error::new(ErrorKind::InvalidFilename, "the path leaves the folder"));
    }
    Ok(())
}

/// What to call anything but a regular file or a directory.
fn irregular(found: FileType) -> Option<&'static str> {
    match found {
        FileType::RegularFile | FileType::Directory => None,
        FileType::Symlink => Some("a symbolic link"),
        FileType::Fifo => Some("a FIFO"),
        FileType::Socket => Some("a socket"),
        FileType::CharacterDevice | FileType::BlockDevice | FileType::Unknown => Some("a device"),
    }
}

fn found_instead(what: String) -> io::Error {
    let why = format!("found {what}, and Sheaf uses only regular files and directories");
    io::Error::new(ErrorKind::InvalidData, why)
}

/// Fails unless `found` is a regular file, and says what it is.
pub fn check_regular(found: FileType) -> io::Result<()> {
    match irregular(found) {
        Some(what) => Err(found_instead(what.to_owned())),
        None if found == FileType::Directory => {
            Err(io::Error::new(ErrorKind::InvalidData, "found a directory in the place of a file"))
        }
        None => Ok(()),
    }
}

pub fn file_type(found: &Statx) -> FileType {
    FileType::from_raw_mode(found.stx_mode.into())
}

/// Tells one mounted file system from another.
pub fn device(found: &Statx) -> u64 {
    fs::makedev(found.stx_dev_major, found.stx_dev_minor)
}

/// Tells one file from all others on this machine.
pub fn identity(found: &Statx) -> (u64, u64) {
    (device(found), found.stx_ino)
}
