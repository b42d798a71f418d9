//! Names in and below a file's directory, which others may be able to change at any moment.
//!
//! Invariants:
//! - Every call starts at a descriptor of that directory, so it does not matter if it is renamed.
//!   A process that has files open in too many directories finds it again by MPI's descriptor of a draft.
//! - No call follows a symbolic link below it, with two harmless exceptions:
//!   [`Entry::create_note`] and [`Entry::remove_note`].
//! - A file is made only under a name that is free. Whoever writes to one that exists, or copies
//!   it, says which inode it must be: a private file can be renamed to any of these names.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use rustix::fs::{self, AtFlags, FileType, Mode, OFlags, Stat, StatVfs};
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use sheaf_core::codec::encode;
use sheaf_fs::has_writers;
use sheaf_net::above_standard;
use xxhash_rust::xxh3::xxh3_64;

use crate::descriptors;
use crate::error::{if_present, insist, look};

/// Opens a directory only to look up names in it, which needs no right to read it.
const SEARCH: OFlags = OFlags::PATH.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);
const FUSE_SUPER_MAGIC: fs::FsWord = 0x6573_5546;

/// What tells one state of a file from another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub inode: u64,
    pub size: u64,
    modified: (i64, i64),
}

impl Version {
    /// Whether it is `other`, or a copy that has been given its time.
    pub fn may_be_copy_of(self, other: Self) -> bool {
        (self.size, self.modified) == (other.size, other.modified)
    }

    /// The same for all versions that [may be copies](Self::may_be_copy_of) of each other.
    pub fn digest_of_copies(self) -> u64 {
        Self { inode: 0, ..self }.digest()
    }

    /// When it was last changed.
    pub fn time(self) -> (i64, i64) {
        self.modified
    }

    /// The same in every process.
    pub fn digest(self) -> u64 {
        xxh3_64(&encode(&self))
    }
}

/// What is known of an inode.
#[derive(Debug, Clone, Copy)]
pub struct Status {
    pub version: Version,
    pub device: u64,
    pub mode: u32,
    pub owner: u32,
    pub group: u32,
    pub links: u64,
    /// How many bytes of the disk it takes.
    pub room: u64,
}

impl Status {
    pub fn of(file: impl AsFd) -> io::Result<Self> {
        Ok(fs::fstat(file)?.into())
    }

    pub fn is_file(&self) -> bool {
        FileType::from_raw_mode(self.mode).is_file()
    }

    pub fn is_dir(&self) -> bool {
        FileType::from_raw_mode(self.mode).is_dir()
    }
}

impl From<Stat> for Status {
    // The types of the fields differ between processors.
    #[allow(clippy::unnecessary_cast)]
    fn from(found: Stat) -> Self {
        let modified = (found.st_mtime as i64, found.st_mtime_nsec as i64);
        Self {
            version: Version { inode: found.st_ino as u64, size: found.st_size as u64, modified },
            device: found.st_dev as u64,
            mode: found.st_mode,
            owner: found.st_uid,
            group: found.st_gid,
            links: found.st_nlink as u64,
            room: found.st_blocks as u64 * 512,
        }
    }
}

/// The file's directory. It is opened when it is first used.
#[derive(Debug)]
struct Top {
    path: PathBuf,
    found: OnceLock<Found>,
    /// Asking may take a request to a server.
    is_on_fuse: OnceLock<bool>,
}

/// A directory's device and inode.
type Identity = (u64, u64);

#[derive(Debug)]
enum Found {
    Kept(Arc<OwnedFd>),
    /// No descriptor could be spared, so each call opens the directory again.
    /// That lasts until it is `held` for a close.
    Seen {
        identity: Identity,
        held: OnceLock<Arc<OwnedFd>>,
    },
}

impl Top {
    fn descriptor(&self) -> io::Result<Arc<OwnedFd>> {
        let found = match self.found.get() {
            Some(found) => found,
            None => {
                let found = find(&self.path)?;
                self.found.get_or_init(|| found)
            }
        };
        match found {
            Found::Kept(descriptor) => Ok(descriptor.clone()),
            Found::Seen { identity, held } => {
                held.get().map_or_else(|| self.find_again(*identity), |held| Ok(held.clone()))
            }
        }
    }

    fn find_again(&self, identity: Identity) -> io::Result<Arc<OwnedFd>> {
        let if_same = |(opened, found)| (found == identity).then_some(opened);
        if let Some(opened) = if_present(open_top(&self.path))?.and_then(if_same) {
            return Ok(opened);
        }
        let candidates = descriptors::dirs_with_open_drafts()?;
        let moved = candidates.iter().find_map(|path| open_top(path).ok().and_then(if_same));
        moved.ok_or_else(|| io::Error::other("its directory has been moved"))
    }
}

fn open_top(path: &Path) -> io::Result<(Arc<OwnedFd>, Identity)> {
    let opened = above_standard(|| Ok(fs::open(path, SEARCH, Mode::empty())?))?;
    let found = Status::of(&opened)?;
    Ok((Arc::new(opened), (found.device, found.version.inode)))
}

/// Files in one directory share a descriptor of it, and all directories together get only a small
/// part of the process's. The program may need the rest.
fn find(path: &Path) -> io::Result<Found> {
    const ONE_IN: u64 = 16;
    type Key = (PathBuf, Identity);
    static KEPT: Mutex<BTreeMap<Key, Weak<OwnedFd>>> = Mutex::new(BTreeMap::new());

    let (opened, identity) = open_top(path)?;
    let mut kept = KEPT.lock().unwrap_or_else(PoisonError::into_inner);
    kept.retain(|_, descriptor| descriptor.strong_count() > 0);
    let key = (path.to_owned(), identity);
    if let Some(shared) = kept.get(&key).and_then(Weak::upgrade) {
        return Ok(Found::Kept(shared));
    }
    if getrlimit(Resource::Nofile).current.is_some_and(|most| kept.len() as u64 > most / ONE_IN) {
        return Ok(Found::Seen { identity, held: OnceLock::new() });
    }
    kept.insert(key, Arc::downgrade(&opened));
    Ok(Found::Kept(opened))
}

fn lacks_descriptors(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

/// A directory, or a name below it, which need not exist.
#[derive(Debug, Clone)]
pub struct Entry {
    top: Arc<Top>,
    below: PathBuf,
}

impl Entry {
    /// The directory at `path`.
    pub fn top(path: &Path) -> Self {
        let top =
            Top { path: path.to_owned(), found: OnceLock::new(), is_on_fuse: OnceLock::new() };
        Self { top: Arc::new(top), below: PathBuf::new() }
    }

    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        Self { top: self.top.clone(), below: self.below.join(name) }
    }

    /// Keeps a descriptor of the file's directory from now on, even if none could be spared so far.
    pub fn hold_top(&self) {
        if let Some(Found::Seen { held, .. }) = self.top.found.get()
            && let Ok(descriptor) = self.top.descriptor()
        {
            held.set(descriptor).ok();
        }
    }

    /// For messages, and for other libraries.
    pub fn path(&self) -> PathBuf {
        self.top.path.iter().chain(&self.below).collect()
    }

    pub fn name(&self) -> &OsStr {
        self.below.file_name().unwrap_or(OsStr::new("."))
    }

    /// The directory that has the name.
    fn parent(&self) -> io::Result<Arc<OwnedFd>> {
        let mut dir = self.top.descriptor()?;
        for name in self.below.parent().into_iter().flatten() {
            dir = Arc::new(fs::openat(&dir, name, SEARCH | OFlags::NOFOLLOW, Mode::empty())?);
        }
        Ok(dir)
    }

    /// `None` if nothing has the name.
    pub fn status(&self) -> io::Result<Option<Status>> {
        let look = || Ok(fs::statat(self.parent()?, self.name(), AtFlags::SYMLINK_NOFOLLOW)?);
        Ok(insist(|| if_present(look()))?.map(Status::from))
    }

    pub fn version(&self) -> io::Result<Option<Version>> {
        Ok(self.status()?.map(|found| found.version))
    }

    /// Its device and inode, if those can be found out.
    pub fn identity(&self) -> Option<Identity> {
        self.status().ok()?.map(|found| (found.device, found.version.inode))
    }

    pub fn leads_to(&self, inode: u64) -> io::Result<bool> {
        Ok(self.version()?.is_some_and(|version| version.inode == inode))
    }

    /// False also if that cannot be found out.
    pub fn is_file(&self) -> bool {
        self.status().is_ok_and(|found| found.is_some_and(|found| found.is_file()))
    }

    fn open_with(&self, flags: OFlags, mode: u32) -> io::Result<File> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let mode = Mode::from_raw_mode(mode);
        above_standard(|| Ok(fs::openat(self.parent()?, self.name(), flags, mode)?.into()))
    }

    /// Opens whatever has the name, for reading.
    pub fn open(&self) -> io::Result<File> {
        self.open_with(OFlags::RDONLY, 0)
    }

    /// Opens whatever has the name.
    pub fn open_as(&self, access: OFlags) -> io::Result<File> {
        self.open_with(access, 0)
    }

    /// `None` unless the name leads to `inode`.
    pub fn open_inode(&self, inode: u64, access: OFlags) -> io::Result<Option<File>> {
        insist(|| {
            let Some(file) = if_present(self.open_with(access, 0))? else { return Ok(None) };
            Ok((Status::of(&file)?.version.inode == inode).then_some(file))
        })
    }

    /// Whether the kernel knows of a descriptor that can write the file. A fault does not count as no.
    pub fn has_writers(&self) -> io::Result<bool> {
        let ask =
            || self.open_as(OFlags::RDONLY | OFlags::NONBLOCK).and_then(|file| has_writers(&file));
        Ok(look(ask)? == Some(true))
    }

    pub fn open_dir(&self) -> io::Result<File> {
        self.open_with(OFlags::RDONLY | OFlags::DIRECTORY, 0)
    }

    /// Makes a new file, for reading and writing.
    pub fn create(&self, mode: u32) -> io::Result<File> {
        self.open_with(OFlags::RDWR | OFlags::CREATE | OFlags::EXCL, mode)
    }

    pub fn create_dir(&self, mode: u32) -> io::Result<()> {
        Ok(fs::mkdirat(self.parent()?, self.name(), Mode::from_raw_mode(mode))?)
    }

    pub fn create_symlink(&self, text: &Path) -> io::Result<()> {
        Ok(fs::symlinkat(text, self.parent()?, self.name())?)
    }

    /// As [`Self::create_symlink`], also in a process that can open no further descriptor. The way is then
    /// only looked at, so one who swaps a directory just then can have the link made elsewhere. Its name
    /// must therefore be random.
    pub fn create_note(&self, text: &Path) -> io::Result<()> {
        match self.create_symlink(text) {
            Err(error) if lacks_descriptors(&error) => {
                Ok(fs::symlinkat(text, self.top_of_plain_way()?, &self.below)?)
            }
            made => made,
        }
    }

    /// As [`Self::remove`], wherever [`Self::create_note`] works.
    pub fn remove_note(&self) -> io::Result<()> {
        let unlink = || Ok(fs::unlinkat(self.top_of_plain_way()?, &self.below, AtFlags::empty())?);
        match self.remove() {
            Err(error) if lacks_descriptors(&error) => insist(|| if_present(unlink())).map(drop),
            removed => removed,
        }
    }

    /// The file's directory, if just now there are only directories between that and the name.
    fn top_of_plain_way(&self) -> io::Result<Arc<OwnedFd>> {
        let top = self.top.descriptor()?;
        for dir in self.below.ancestors().skip(1).filter(|dir| !dir.as_os_str().is_empty()) {
            if !Status::from(fs::statat(&top, dir, AtFlags::SYMLINK_NOFOLLOW)?).is_dir() {
                return Err(Errno::NOTDIR.into());
            }
        }
        Ok(top)
    }

    pub fn read_link(&self) -> io::Result<PathBuf> {
        let text = fs::readlinkat(self.parent()?, self.name(), Vec::new())?;
        Ok(OsStr::from_bytes(text.as_bytes()).into())
    }

    pub fn link_to(&self, new: &Self) -> io::Result<()> {
        Ok(fs::linkat(self.parent()?, self.name(), new.parent()?, new.name(), AtFlags::empty())?)
    }

    pub fn rename_to(&self, new: &Self) -> io::Result<()> {
        Ok(fs::renameat(self.parent()?, self.name(), new.parent()?, new.name())?)
    }

    /// Tries once, and fails if the name is not there.
    pub fn unlink(&self) -> io::Result<()> {
        Ok(fs::unlinkat(self.parent()?, self.name(), AtFlags::empty())?)
    }

    /// Removes a name that nobody will make again, if it exists.
    pub fn remove(&self) -> io::Result<()> {
        insist(|| if_present(self.unlink())).map(drop)
    }

    pub fn remove_dir(&self) -> io::Result<()> {
        Ok(fs::unlinkat(self.parent()?, self.name(), AtFlags::REMOVEDIR)?)
    }

    pub fn list(&self) -> io::Result<Vec<OsString>> {
        let name = |entry: fs::DirEntry| OsStr::from_bytes(entry.file_name().to_bytes()).into();
        fs::Dir::new(self.open_dir()?)?.map(|entry| Ok(name(entry?))).collect()
    }

    /// Unlike a file's, a directory's sync drops nothing when it fails, so it may be repeated.
    pub fn sync_dir(&self) -> io::Result<()> {
        insist(|| sheaf_fs::sync_dir(&self.open_dir()?))
    }

    /// Fails unless this user may write the file.
    pub fn check_writable(&self) -> io::Result<()> {
        Ok(fs::accessat(self.parent()?, self.name(), fs::Access::WRITE_OK, AtFlags::EACCESS)?)
    }

    pub fn space(&self) -> io::Result<StatVfs> {
        Ok(fs::fstatvfs(self.top.descriptor()?)?)
    }

    /// Whether a program serves the file system, as ceph-fuse does.
    pub fn is_on_fuse(&self) -> bool {
        let ask = || {
            let found = fs::fstatfs(self.top.descriptor().ok()?).ok()?;
            Some(self.top.is_on_fuse.get_or_init(|| found.f_type == FUSE_SUPER_MAGIC))
        };
        self.top.is_on_fuse.get().or_else(ask) == Some(&true)
    }

    /// Makes ceph-fuse ask for the names in this directory again.
    pub fn find_lost_names(&self) {
        if let Ok(dir) = self.open_with(SEARCH, 0) {
            sheaf_fs::find_lost_names(format!("/proc/self/fd/{}", dir.as_raw_fd()).as_ref());
        }
    }
}
