//! A real folder, read and written past the page cache.
//!
//! No file stays open between calls. So descriptors are bounded by the calls in progress, however
//! many objects are open, and a file that has been removed cannot be used by mistake. That is safe
//! because no write leaves dirty pages whose failure could go unreported: each is direct, or
//! synchronous where the file system has no direct I/O in pages.
//!
//! # Faults
//!
//! A debug build misbehaves for as long as the folder holds a file with one of these names.
//!
//! | name | effect |
//! | --- | --- |
//! | `fault.full` | creating or growing a file fails for lack of space |
//! | `fault.dead` | every read, write and sync fails, while `stat` still answers |
//! | `fault.read` | every read fails |
//! | `fault.write` | every write fails |
//! | `fault.fsync` | every sync of a file fails |
//! | `fault.slow` | every read, write and sync of a file takes 100 ms longer |
//! | `fault.hang` | every call blocks |
//! | `fault.hang-sync` | every sync blocks |
//! | `fault.hang-read` | every read blocks |

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::statvfs::fstatvfs;
use sheaf_core::codec::scramble;
use sheaf_net::Buffer;

use super::{Disk, Sharing, Space, Stat, if_present, refused_read, sync_all};
use crate::STAMP;
use crate::disk_probe::PROBE;
use crate::format::Kind;

const PAGE: usize = 4096;
const LOCK: &str = "lock";
/// For a folder that cannot be closed to other users.
const FILE_MODE: u32 = 0o600;

/// A folder that this process has to itself.
pub struct OsDisk {
    dir: PathBuf,
    /// While this is open no other file can have its inode number, which thus names the folder.
    lock: File,
    lock_inode: (u64, u64),
    lost: AtomicBool,
    open_flags: i32,
    sharing: Sharing,
}

impl OsDisk {
    /// Locks the folder against other processes, and makes it first if it is missing.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        make_folder(&dir)?;
        refuse_others_files(&dir)?;
        sheaf_fs::make_private_dir(&dir)?;
        let path = dir.join(LOCK);
        let lock = File::options().create(true).append(true).mode(FILE_MODE).open(&path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => error,
            TryLockError::WouldBlock => {
                let message = format!("another server is using {}", dir.display());
                io::Error::new(ErrorKind::ResourceBusy, message)
            }
        })?;
        let open_flags = match File::options().read(true).custom_flags(libc::O_DIRECT).open(&path) {
            // Files are laid out in pages on every disk, so that a folder can be moved to any other.
            Ok(direct) if sheaf_fs::has_large_sectors(&direct) => libc::O_DSYNC,
            Ok(_) => libc::O_DIRECT,
            Err(error) if error.kind() == ErrorKind::InvalidInput => libc::O_DSYNC,
            Err(error) => return Err(error),
        };
        let lock_inode = inode(&lock.metadata()?);
        Ok(Self {
            dir,
            lock,
            lock_inode,
            lost: AtomicBool::new(false),
            open_flags,
            sharing: Sharing::NONE,
        })
    }

    /// Says who else writes to its file system, so that the server leaves room for them.
    pub fn shared(self, sharing: Sharing) -> Self {
        Self { sharing, ..self }
    }

    /// The folder's path, provided that it has always led to the folder that was locked.
    fn folder(&self) -> io::Result<&Path> {
        self.hang_on("fault.hang");
        let lock = if_present(fs::metadata(self.dir.join(LOCK)))?;
        if lock.is_some_and(|lock| inode(&lock) == self.lock_inode) && !self.lost.load(Relaxed) {
            return Ok(&self.dir);
        }
        self.lost.store(true, Relaxed);
        let message = format!("{} has been removed or replaced", self.dir.display());
        Err(io::Error::new(ErrorKind::NotFound, message))
    }

    fn file(&self, name: &str, options: &mut OpenOptions) -> io::Result<File> {
        if self.has_fault("fault.slow") {
            std::thread::sleep(Duration::from_millis(100));
        }
        options.custom_flags(self.open_flags).mode(FILE_MODE).open(self.folder()?.join(name))
    }

    fn has_fault(&self, marker: &str) -> bool {
        cfg!(debug_assertions) && self.dir.join(marker).exists()
    }

    fn hang_on(&self, marker: &str) {
        while self.has_fault(marker) {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn fail_on(&self, marker: &str, code: i32) -> io::Result<()> {
        if self.has_fault(marker) { Err(io::Error::from_raw_os_error(code)) } else { Ok(()) }
    }
}

impl Disk for OsDisk {
    fn alignment(&self) -> u64 {
        PAGE as u64
    }

    fn space(&self) -> Option<Space> {
        // A file system without a limit, such as ramfs, has no blocks.
        let disk = fstatvfs(&self.lock).ok().filter(|disk| disk.blocks() > 0)?;
        let [capacity, available] = [disk.blocks(), disk.blocks_available()]
            .map(|n| n.saturating_mul(disk.fragment_size()));
        Some(Space { capacity, available, sharing: self.sharing })
    }

    fn list(&self, visit: &mut dyn FnMut(&str)) -> io::Result<()> {
        for entry in fs::read_dir(self.folder()?)? {
            visit(&entry?.file_name().to_string_lossy());
        }
        Ok(())
    }

    fn create(&self, name: &str) -> io::Result<()> {
        self.fail_on("fault.full", libc::ENOSPC)?;
        File::create(self.folder()?.join(name)).map(drop)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.file(name, File::options().write(true))?;
        self.fail_on("fault.dead", libc::EIO)?;
        self.fail_on("fault.write", libc::EIO)?;
        if cfg!(debug_assertions) && offset >= file.metadata()?.len() {
            self.fail_on("fault.full", libc::ENOSPC)?;
        }
        if bytes.as_ptr().addr().is_multiple_of(PAGE) && bytes.len().is_multiple_of(PAGE) {
            return file.write_all_at(bytes, offset);
        }
        let (mut buffer, padded) = pages(bytes.len())?;
        buffer[..bytes.len()].copy_from_slice(bytes);
        buffer[bytes.len()..padded].fill(0);
        file.write_all_at(&buffer[..padded], offset)
    }

    fn append(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        File::options().append(true).open(self.folder()?.join(name))?.write_all(bytes)
    }

    fn read_appended(&self, name: &str, most: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        File::open(self.folder()?.join(name))?.take(most as u64).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    fn shorten(&self, name: &str, length: u64) -> io::Result<()> {
        let file = self.file(name, File::options().write(true))?;
        file.set_len(file.metadata()?.len().min(length))
    }

    fn read(&self, name: &str, offset: u64, length: u64) -> io::Result<Bytes> {
        self.hang_on("fault.hang-read");
        let file = self.file(name, File::options().read(true))?;
        if self.open_flags != libc::O_DIRECT {
            // The cache would answer for a disk that has died. Its pages are clean, so they all go.
            posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        }
        let (mut buffer, padded) = pages(length as usize)?;
        let mut read = || {
            self.fail_on("fault.dead", libc::EIO)?;
            self.fail_on("fault.read", libc::EIO)?;
            file.read_exact_at(&mut buffer[..padded], offset)
        };
        match read() {
            Ok(()) => Ok(buffer.freeze().slice(..length as usize)),
            Err(error) => Err(match error.raw_os_error() {
                Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN | libc::ENODATA) => {
                    refused_read(error)
                }
                _ => error,
            }),
        }
    }

    fn stat(&self, name: &str) -> io::Result<Stat> {
        let file = fs::metadata(self.folder()?.join(name))?;
        let marks = [file.ino(), file.mtime() as u64, file.mtime_nsec() as u64];
        let version = marks.into_iter().fold(0, |version, mark| scramble(version ^ mark));
        Ok(Stat { length: file.len(), version })
    }

    fn stored_bytes(&self, name: &str) -> io::Result<u64> {
        let file = fs::metadata(self.folder()?.join(name))?;
        Ok(file.len().min(file.blocks() * 512))
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.hang_on("fault.hang-sync");
        self.fail_on("fault.dead", libc::EIO)?;
        self.fail_on("fault.fsync", libc::EIO)?;
        self.file(name, File::options().write(true))?.sync_data()
    }

    fn sync_all_files(&self) -> io::Result<()> {
        sync_all::sync_files_in(self.folder()?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let folder = self.folder()?;
        fs::rename(folder.join(from), folder.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        if_present(fs::remove_file(self.folder()?.join(name))).map(drop)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.hang_on("fault.hang-sync");
        self.fail_on("fault.dead", libc::EIO)?;
        sheaf_fs::sync_dir(&File::open(self.folder()?)?)
    }
}

/// Makes the folder and its missing ancestors, each with a durable name.
fn make_folder(dir: &Path) -> io::Result<()> {
    let Some(parent) = dir.parent() else { return Ok(()) };
    if !parent.exists() {
        make_folder(parent)?;
    }
    fs::create_dir_all(dir)?;
    // Even if the folder was there: whoever made it may not have synced its name.
    sheaf_fs::sync_dir(&File::open(parent)?)
}

/// A server closes its folder to other users, and replaces files there. So it takes none that is in other use.
/// One that has a stamp is a server's already, whatever has been put beside that.
fn refuse_others_files(dir: &Path) -> io::Result<()> {
    const NAMES: [&str; 4] = [LOCK, PROBE, STAMP, "lost+found"];
    /// The server's own, and those of file systems' snapshots and quotas.
    const PREFIXES: [&str; 9] =
        ["stamp.", "catalog.", "aside.", "doubt.", "missed.", "fault.", ".", "aquota.", "quota."];
    if dir.join(STAMP).try_exists()? {
        return Ok(());
    }
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let is_expected = NAMES.contains(&&*name)
            || PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            || Kind::parse(&name).is_some();
        if !is_expected {
            return Err(io::Error::other(format!(
                "it holds other files than a server's, such as {name}. Give the server an empty folder"
            )));
        }
    }
    Ok(())
}

fn inode(file: &fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// A buffer fit for direct I/O, and `length` in whole pages.
fn pages(length: usize) -> io::Result<(Buffer, usize)> {
    let padded = length.next_multiple_of(PAGE);
    Ok((Buffer::new(padded.max(Buffer::LARGE))?, padded))
}
