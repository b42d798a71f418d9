//! A real folder. Every system call runs on a blocking thread, closing a file included.
//!
//! Any file may be stuck for good. So only reads, and writes whose files cannot be given up, run on the
//! few threads that other work shares.

mod data;
mod names;
mod rights;

use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{self, AtFlags, OFlags, RenameFlags, StatxFlags};
use rustix::io::Errno;
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_net::{Buffer, Host, ensure_room};

use crate::data::file_io::FileIo;
use crate::data::write_turn::{Turn, wait_for_turn};
use crate::durable::lost_write;
use crate::names::beneath::{Dir, check_regular, file_type, identity};
use crate::names::client_cache::ClientCache;
use crate::names::flush::flushing;
use crate::names::from_folder::FromFolder;
use crate::names::mount_check::MountCheck;
use crate::{Names, OpenFile, OpenMode, SharedWrites, within_from};

/// A call that takes longer is logged.
const LOG_AFTER: Duration = Duration::from_secs(10);
const LOG_AT_LEAST_EVERY: Duration = Duration::from_secs(300);
/// The most that is read into memory at once, whatever has been put in a small file's place.
const LARGEST_WHOLE: u64 = 64 << 20;

/// A process may have several runtimes, and an error does not keep to one.
static SHARED_WRITES: SharedWrites = SharedWrites::new();

/// The folder at a path.
#[derive(Clone)]
pub struct OsFolder {
    pub host: Host,
    pub root: PathBuf,
    /// The folder that `SHEAF_FROM` names.
    pub from: Option<Arc<FromFolder>>,
    pub mount_check: Arc<MountCheck>,
    pub cache: Arc<ClientCache>,
}

/// What a call does, given a folder and a path in it.
trait Work<T>: FnOnce(&Dir, &str) -> io::Result<T> + Send + 'static {}
impl<T, F: FnOnce(&Dir, &str) -> io::Result<T> + Send + 'static> Work<T> for F {}

impl OsFolder {
    fn full_path(&self, path: &str) -> PathBuf {
        match (within_from(path), &self.from) {
            (Some(rest), Some(from)) => from.path.join(rest),
            _ => self.root.join(path),
        }
    }

    async fn open_file(
        &self,
        path: &str,
        mode: OpenMode,
        turn: Option<Turn>,
    ) -> io::Result<Arc<dyn OpenFile>> {
        let cache = self.cache.clone();
        let open = move |root: &Dir, path: &str| FileIo::open(&cache, root, path, mode);
        let file = Mutex::new(Some(Arc::new(self.look(path, open).await?)));
        let host = self.host.clone();
        Ok(Arc::new(OsFile { host, path: self.full_path(path), file, _turn: turn }))
    }

    async fn open_shared(
        &self,
        path: &str,
        mode: OpenMode,
        turn: Option<Turn>,
    ) -> io::Result<Arc<dyn OpenFile>> {
        let folder = self.clone();
        let owned_path = path.to_owned();
        let open = async move { folder.open_file(&owned_path, mode, turn).await };
        SHARED_WRITES.open(&self.host, self.show(path), open).await
    }

    async fn turn_to_write(&self, path: &str) -> io::Result<Option<Turn>> {
        let cache = self.cache.clone();
        let identify_on_lustre = move |root: &Dir, path: &str| match cache.is_lustre(root)? {
            true => Ok(Some(identity(&root.stat(path, StatxFlags::INO)?))),
            false => Ok(None),
        };
        match self.look(path, identify_on_lustre).await? {
            Some(file) => wait_for_turn(&self.host, file).await,
            None => Ok(None),
        }
    }

    /// Does `work`, which changes nothing, in whichever folder `path` leads to.
    async fn look<T: Send + 'static>(&self, path: &str, work: impl Work<T>) -> io::Result<T> {
        let Some(rest) = within_from(path).map(str::to_owned) else {
            return self.in_own(path, work).await;
        };
        let from = self.from.clone().ok_or(ErrorKind::NotFound)?;
        let work = move || work(&from.open()?, &rest).map_err(name_own_shortage);
        wait_for(&self.host, &self.full_path(path), work).await
    }

    /// Does `work`, which changes `path`.
    async fn change<T: Send + 'static>(&self, path: &str, work: impl Work<T>) -> io::Result<T> {
        check_changeable(path)?;
        self.in_own(path, work).await
    }

    async fn in_own<T: Send + 'static>(&self, path: &str, work: impl Work<T>) -> io::Result<T> {
        let root = self.root.clone();
        let mount_check = self.mount_check.clone();
        let owned_path = path.to_owned();
        let work = move || {
            // A descriptor that was kept would outlive a remount, and be of no use afterwards.
            let result = Dir::open(&root).and_then(|dir| work(&dir, &owned_path));
            mount_check
                .check_absence(&root, &root.join(owned_path), result)
                .map_err(name_own_shortage)
        };
        wait_for(&self.host, &self.full_path(path), work).await
    }
}

/// The C library allocates for some calls, such as a listing, and reports a failure as the kernel would
/// its own shortage. In a process that is at its limit on memory, the shortage is that of the process.
fn name_own_shortage(error: io::Error) -> io::Error {
    if Errno::from_io_error(&error) == Some(Errno::NOMEM) && ensure_room(Buffer::LARGE).is_err() {
        return ErrorKind::OutOfMemory.into();
    }
    error
}

/// Writes and syncs the `file` that has just been created at `path`.
fn fill_new(
    cache: &ClientCache,
    root: &Dir,
    path: &str,
    mut file: std::fs::File,
    contents: &[u8],
) -> io::Result<()> {
    file.write_all(contents)?;
    file.sync_all()?;
    // As for any other file, Lustre may have told another process that the write was lost.
    if cache.is_lustre(&file)? && read_whole(root, path)? != contents {
        return Err(lost_write());
    }
    Ok(())
}

fn check_changeable(path: &str) -> io::Result<()> {
    if within_from(path).is_some() {
        let why = "Sheaf never changes the folder that SHEAF_FROM names";
        return Err(io::Error::new(ErrorKind::ReadOnlyFilesystem, why));
    }
    Ok(())
}

/// Does `work` on the file at `path`, and logs now and then if the file system does not answer.
async fn wait_for<T: Send + 'static>(
    host: &Host,
    path: &Path,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    log_while_waiting(host, path, host.abandonable(work)).await
}

async fn log_while_waiting<T>(host: &Host, path: &Path, work: impl Future<Output = T>) -> T {
    let (mut done, began, mut interval) = (pin!(work), host.now(), LOG_AFTER);
    loop {
        if let Some(output) = host.timeout(interval, &mut done).await {
            return output;
        }
        let (path, seconds) = (path.display(), host.now().saturating_sub(began).as_secs());
        tracing::warn!(
            "waiting for the file system, which has not answered for {seconds} s: {path}"
        );
        interval = (interval * 2).min(LOG_AT_LEAST_EVERY);
    }
}

fn read_whole(root: &Dir, path: &str) -> io::Result<Vec<u8>> {
    let (file, found) = root.open_file(path, OFlags::RDONLY)?;
    if found.len() > LARGEST_WHOLE {
        let why = format!("found a file of {} bytes in the place of a small one", found.len());
        return Err(io::Error::new(ErrorKind::InvalidData, why));
    }
    let mut contents = Vec::with_capacity(found.len() as usize);
    // The file may be growing.
    file.take(LARGEST_WHOLE).read_to_end(&mut contents)?;
    Ok(contents)
}

/// Links, and fails with `Unsupported` in all the ways in which a file system says that it cannot.
pub fn hard_link(root: &Dir, from: &str, to: &str) -> io::Result<()> {
    let (from_dir, from) = root.parent_of(from)?;
    let (to_dir, to) = root.parent_of(to)?;
    // The call would give a second name to a symbolic link as gladly as to a file.
    check_regular(file_type(&from_dir.stat(from, StatxFlags::empty())?))?;
    fs::linkat(from_dir, from, to_dir, to, AtFlags::empty()).map_err(|errno| match errno {
        Errno::PERM | Errno::XDEV | Errno::OPNOTSUPP | Errno::NOSYS => {
            io::Error::new(ErrorKind::Unsupported, errno)
        }
        _ => errno.into(),
    })
}

fn rename(root: &Dir, from: &str, to: &str) -> io::Result<()> {
    let (from_dir, from) = root.parent_of(from)?;
    let (to_dir, to) = root.parent_of(to)?;
    fs::renameat(from_dir, from, to_dir, to).map_err(as_not_empty)
}

fn exchange(root: &Dir, a: &str, b: &str) -> io::Result<()> {
    let (a_dir, a) = root.parent_of(a)?;
    let (b_dir, b) = root.parent_of(b)?;
    fs::renameat_with(a_dir, a, b_dir, b, RenameFlags::EXCHANGE).map_err(|errno| match errno {
        // Some containers forbid the call with `EPERM`. If the names are the cause, a rename says so.
        Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP | Errno::PERM => {
            io::Error::new(ErrorKind::Unsupported, errno)
        }
        _ => errno.into(),
    })
}

fn unlink(root: &Dir, path: &str, flags: AtFlags) -> io::Result<()> {
    let (parent, name) = root.parent_of(path)?;
    flushing(root, path, || fs::unlinkat(parent, name, flags).map_err(as_not_empty))
}

/// POSIX allows either error for a directory that is not empty, and XFS and GPFS use `EEXIST`.
fn as_not_empty(errno: Errno) -> io::Error {
    if errno == Errno::EXIST { Errno::NOTEMPTY.into() } else { errno.into() }
}

struct OsFile {
    host: Host,
    path: PathBuf,
    /// `None` once it has been closed.
    file: Mutex<Option<Arc<FileIo>>>,
    _turn: Option<Turn>,
}

impl OsFile {
    async fn with<T: Send + 'static>(&self, work: impl FnOnce(&FileIo) -> T + Send + 'static) -> T {
        let file = self.file();
        log_while_waiting(&self.host, &self.path, self.host.blocking(move || work(&file))).await
    }

    async fn with_or_abandon<T: Send + 'static>(
        &self,
        work: impl FnOnce(&FileIo) -> T + Send + 'static,
    ) -> T {
        let file = self.file();
        wait_for(&self.host, &self.path, move || work(&file)).await
    }

    fn file(&self) -> Arc<FileIo> {
        self.file.lock().clone().expect("the file has not been closed")
    }
}

#[async_trait]
impl OpenFile for OsFile {
    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()> {
        self.with(move |file| file.write(&places, &bytes)).await
    }

    async fn write_or_abandon(&self, offset: u64, bytes: Bytes) -> io::Result<()> {
        // This keeps the bytes as they are for as long as anybody waits for the write.
        let owner = Arc::new(bytes);
        let source = Arc::downgrade(&owner);
        self.with_or_abandon(move |file| file.write_unheld(offset, &source)).await
    }

    async fn read(&self, places: Extents, mut buffer: Buffer) -> io::Result<Buffer> {
        self.with(move |file| file.read(&places, &mut buffer).map(|()| buffer)).await
    }

    fn bypasses_cache(&self) -> bool {
        self.file.lock().as_deref().is_some_and(FileIo::bypasses_cache)
    }

    fn is_in_memory(&self) -> bool {
        self.file.lock().as_deref().is_some_and(FileIo::is_in_memory)
    }

    fn expect_crowd(&self) {
        self.file().expect_crowd();
    }

    async fn skip_holes(&self, from: u64) -> io::Result<u64> {
        Ok(self.with(move |file| file.skip_holes(from)).await)
    }

    async fn free(&self, place: ByteRange) {
        self.with_or_abandon(move |file| file.free(place)).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.with(move |file| file.set_length(length)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.with(|file| file.sync()).await
    }

    async fn sync_or_abandon(&self) -> io::Result<()> {
        self.with_or_abandon(FileIo::sync).await
    }

    async fn close(&self) -> io::Result<()> {
        let file = self.file.lock().take();
        let close = move || file.and_then(Arc::into_inner).map_or(Ok(()), FileIo::close);
        wait_for(&self.host, &self.path, close).await
    }
}

impl Drop for OsFile {
    fn drop(&mut self) {
        // On a network file system, closing waits for the server.
        if let Some(file) = self.file.get_mut().take() {
            self.host.spawn_abandonable(Box::new(move || drop(file)));
        }
    }
}

#[cfg(test)]
mod tests;
