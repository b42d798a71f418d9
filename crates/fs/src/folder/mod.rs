//! A real folder. Every system call runs on a blocking thread, closing a file included.

use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{self, Advice, AtFlags, FileType, OFlags, RenameFlags, StatxFlags};
use rustix::io::Errno;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{FromSight, Stamp, parse_object};
use sheaf_net::os::descriptor_limit;
use sheaf_net::{Buffer, Host};

use crate::data::file_io::FileIo;
use crate::data::layout::create_image;
use crate::data::readers::OsReaders;
use crate::data::write_turn::{Turn, wait_for_turn};
use crate::durable::lost_write;
use crate::names::beneath::{Dir, FILE_MODE, check_regular, file_type, identity};
use crate::names::client_cache::ClientCache;
use crate::names::dir_sync::sync_dir_with;
use crate::names::flush::flushing;
use crate::names::from_folder::FromFolder;
use crate::names::mount_check::MountCheck;
use crate::names::no_journal::sync_removal;
use crate::names::users_paths::{is_data_file, path_within};
use crate::names::{marks, replace, way};
use crate::rights::heir::Heir;
use crate::rights::{guest, privacy, private_file};
use crate::{
    FileKind, FileSystem, LateRights, OpenFile, OpenMode, Readers, SharedWrites, parent_dir,
    within_from,
};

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
        let work = move || work(&from.open()?, &rest);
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
            mount_check.check_absence(&root, &root.join(owned_path), result)
        };
        wait_for(&self.host, &self.full_path(path), work).await
    }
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
    log_while_waiting(host, path, host.blocking(work)).await
}

async fn log_while_waiting<T>(host: &Host, path: &Path, work: impl Future<Output = T>) -> T {
    let (mut done, began, mut interval) = (pin!(work), host.now(), LOG_AFTER);
    loop {
        if let Some(output) = host.timeout(interval, &mut done).await {
            return output;
        }
        let (path, seconds) = (path.display(), (host.now() - began).as_secs());
        tracing::warn!(
            "waiting for the file system, which has not answered for {seconds} s: {path}"
        );
        interval = (interval * 2).min(LOG_AT_LEAST_EVERY);
    }
}

#[async_trait]
impl FileSystem for OsFolder {
    fn show(&self, path: &str) -> String {
        self.full_path(path).display().to_string()
    }

    fn most_open_files(&self) -> usize {
        // A file has a second descriptor for direct access.
        descriptor_limit().min(u32::MAX.into()) as usize / 2
    }

    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        if mode != OpenMode::Read {
            check_changeable(path)?;
        }
        if matches!(mode, OpenMode::Read | OpenMode::Create) {
            return self.open_file(path, mode, None).await;
        }
        let turn = if mode == OpenMode::Write { self.turn_to_write(path).await? } else { None };
        self.open_shared(path, mode, turn).await
    }

    async fn create_like(&self, path: &str, model: &str) -> io::Result<Arc<dyn OpenFile>> {
        let model = model.to_owned();
        let cache = self.cache.clone();
        let create = move |root: &Dir, path: &str| {
            let create = |mode| create_image(&cache, root, path, parent_dir(&model), mode);
            privacy::create_shared_like(root, path, &model, create)
        };
        self.change(path, create).await?;
        // No other writer knows of the file yet, so there is no turn to take.
        self.open_shared(path, OpenMode::Write, None).await
    }

    async fn private_rights(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        self.look(path, privacy::private_rights).await
    }

    async fn close_like(&self, dir: &str, goal: &str) -> io::Result<()> {
        let goal = goal.to_owned();
        self.change(dir, move |root: &Dir, dir: &str| privacy::close_like(root, dir, &goal)).await
    }

    async fn restrict_like(&self, path: &str, model: &str) -> io::Result<()> {
        let model = model.to_owned();
        let restrict = move |root: &Dir, path: &str| privacy::restrict_like(root, path, &model);
        self.change(path, restrict).await
    }

    async fn take_rights(&self, path: &str, model: &str) -> io::Result<Option<LateRights>> {
        let shown = self.full_path(model);
        let model = model.to_owned();
        let cache = self.cache.clone();
        let spare = format!("{path}-replaces-{:016x}", self.host.random());
        let inherit = move |root: &Dir, path: &str| {
            let may_hold = cache.replaces_open_files(root)?;
            match Heir::inherit(root, path, &model)? {
                Some(heir) if !may_hold => heir.hold_as(root, &model, &spare),
                heir => Ok(heir),
            }
        };
        let heir = match self.change(path, inherit).await {
            // A colleague has made the file, or all files have one mode. No other try would go better.
            Err(error) if privacy::is_refusal(&error) => {
                tracing::warn!("{} may not keep all its rights: {error}", shown.display());
                None
            }
            heir => heir?,
        };
        let Some(heir) = heir else { return Ok(None) };
        let host = self.host.clone();
        Ok(Some(Box::pin(async move { wait_for(&host, &shown, move || heir.catch_up()).await })))
    }

    async fn write_closed_like(&self, path: &str, goal: &str, contents: Vec<u8>) -> io::Result<()> {
        let goal = goal.to_owned();
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, privacy::create_closed_like(root, path, &goal)?, &contents)
        };
        self.change(path, write).await
    }

    async fn write_like(&self, path: &str, model: &str, contents: Vec<u8>) -> io::Result<()> {
        let model = model.to_owned();
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, privacy::create_like(root, path, &model)?, &contents)
        };
        self.change(path, write).await
    }

    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let cache = self.cache.clone();
        let write = move |root: &Dir, path: &str| {
            fill_new(&cache, root, path, root.create(path, OFlags::empty(), FILE_MODE)?, &contents)
        };
        self.change(path, write).await
    }

    async fn write_unsynced(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let write = move |root: &Dir, path: &str| {
            let mut file = root.create(path, OFlags::empty(), FILE_MODE)?;
            file.write_all(&contents)?;
            // NFS sends the bytes only now, and this is where it says that the quota is used up.
            Ok(nix::unistd::close(file)?)
        };
        self.change(path, write).await
    }

    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>> {
        self.look(path, read_whole).await
    }

    async fn drop_cached(&self, path: &str) -> io::Result<()> {
        let drop_cached = |root: &Dir, path: &str| {
            let (file, _) = root.open_file(path, OFlags::RDONLY)?;
            // No sync comes first: it would take the error of a lost write from the sync that needs it.
            // A system that takes no advice can still be read.
            fs::fadvise(&file, 0, None, Advice::DontNeed).ok();
            Ok(())
        };
        self.look(path, drop_cached).await
    }

    async fn write_private(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let write = move |root: &Dir, path: &str| private_file::write(root, path, &contents);
        self.change(path, write).await
    }

    async fn read_private(&self, path: &str) -> io::Result<Vec<u8>> {
        self.look(path, private_file::read).await
    }

    async fn kind(&self, path: &str) -> io::Result<FileKind> {
        let kind = |root: &Dir, path: &str| {
            let found = root.stat(path, StatxFlags::SIZE)?;
            match file_type(&found) {
                FileType::Directory => Ok(FileKind::Directory),
                other => check_regular(other).map(|()| FileKind::File(found.stx_size)),
            }
        };
        self.look(path, kind).await
    }

    async fn stripe(&self, path: &str) -> io::Result<u64> {
        let stat = |root: &Dir, path: &str| root.stat(path, StatxFlags::BASIC_STATS);
        Ok(self.look(path, stat).await?.stx_blksize.into())
    }

    async fn is_data_file(&self, path: &str) -> io::Result<bool> {
        self.look(path, is_data_file).await
    }

    async fn path_within(&self, whole: &str) -> io::Result<Option<String>> {
        let root = self.root.clone();
        let path = PathBuf::from(whole);
        wait_for(&self.host, whole.as_ref(), move || path_within(&root, &path)).await
    }

    async fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let entries = self.look(dir, Dir::list).await?;
        Ok(entries.into_iter().map(|entry| entry.name).collect())
    }

    async fn list_dirs(&self, dir: &str) -> io::Result<Vec<String>> {
        self.look(dir, Dir::list_dirs).await
    }

    async fn rename_unreachable(&self, dir: &str) -> io::Result<()> {
        self.change(dir, Dir::rename_unreachable).await
    }

    async fn refresh(&self, dir: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let refresh = move |root: &Dir, dir: &str| cache.refresh(root, dir);
        match self.look(dir, refresh).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    async fn is_same_file(&self, a: &str, b: &str) -> io::Result<bool> {
        let identify = |root: &Dir, path: &str| Ok(identity(&root.stat(path, StatxFlags::INO)?));
        Ok(self.look(a, identify).await? == self.look(b, identify).await?)
    }

    async fn stamp(&self, path: &str) -> io::Result<Stamp> {
        self.look(path, marks::stamp).await
    }

    async fn watch_readers(&self, dir: &str) -> Option<Box<dyn Readers>> {
        let host = self.host.clone();
        let watch = move |root: &Dir, dir: &str| OsReaders::watch(host, root, dir);
        Some(Box::new(self.look(dir, watch).await.ok()?))
    }

    async fn set_mark(&self, path: &str, mark: Vec<u8>) -> io::Result<()> {
        self.change(path, move |root: &Dir, path: &str| marks::set(root, path, &mark)).await
    }

    async fn mark(&self, path: &str) -> io::Result<Vec<u8>> {
        self.look(path, marks::get).await
    }

    async fn set_dir_mark(&self, dir: &str, mark: Vec<u8>) -> io::Result<()> {
        self.change(dir, move |root: &Dir, dir: &str| marks::set_on_dir(root, dir, &mark)).await
    }

    async fn dir_mark(&self, dir: &str) -> io::Result<Vec<u8>> {
        self.look(dir, |root: &Dir, dir: &str| marks::get_from(&root.open_dir(dir)?)).await
    }

    async fn check_replace(&self, path: &str) -> io::Result<()> {
        self.change(path, replace::check).await
    }

    async fn look_at_from(&self) -> FromSight {
        let Some(from) = self.from.clone() else { return FromSight::NotSet };
        let path = from.path.clone();
        wait_for(&self.host, &path, move || from.sight()).await
    }

    async fn sync_way_to(&self, path: &str) -> io::Result<()> {
        let root = self.root.clone();
        let cache = self.cache.clone();
        self.change(path, move |dir: &Dir, path: &str| way::sync(&cache, dir, &root, path)).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        check_changeable(to)?;
        let to = to.to_owned();
        let link = move |root: &Dir, from: &str| flushing(root, &to, || hard_link(root, from, &to));
        self.change(from, link).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        check_changeable(to)?;
        let to = to.to_owned();
        let cache = self.cache.clone();
        let rename = move |root: &Dir, from: &str| {
            cache.replacing(root, &to, || rename(root, from, &to))?;
            // Within one directory, the inode keeps a name there until that is removed.
            if parent_dir(from) != parent_dir(&to) {
                sync_removal(&cache, root, from);
            }
            Ok(())
        };
        self.change(from, rename).await
    }

    async fn may_exchange(&self) -> io::Result<bool> {
        let cache = self.cache.clone();
        self.look("", move |root: &Dir, _: &str| cache.is_local(root)).await
    }

    async fn exchange(&self, a: &str, b: &str) -> io::Result<()> {
        check_changeable(b)?;
        let b = b.to_owned();
        self.change(a, move |root: &Dir, a: &str| exchange(root, a, &b)).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let host = self.host.clone();
        let remove = move |root: &Dir, path: &str| {
            let remove = || unlink(root, path, AtFlags::empty());
            // Dropping a checkpoint's pages takes one core longer than all of a node's took to write them.
            let is_object = path.rsplit('/').next().and_then(parse_object).is_some();
            let removed = if is_object { host.on_borrowed_core(&remove) } else { remove() };
            removed.inspect(|()| sync_removal(&cache, root, path))
        };
        self.change(path, remove).await
    }

    async fn make_dir(&self, dir: &str) -> io::Result<()> {
        let make = |root: &Dir, dir: &str| flushing(root, dir, || guest::make_dir(root, dir));
        self.change(dir, make).await
    }

    async fn remove_dir(&self, dir: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let remove = move |root: &Dir, dir: &str| {
            let removed = unlink(root, dir, AtFlags::REMOVEDIR);
            if removed.as_ref().is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty) {
                // What is left may be a name that this client has lost.
                cache.find_lost_names(root, dir);
            }
            removed.inspect(|()| sync_removal(&cache, root, dir))
        };
        self.change(dir, remove).await
    }

    async fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let cache = self.cache.clone();
        let sync = move |root: &Dir, dir: &str| sync_dir_with(&cache, &root.open_dir(dir)?);
        self.change(dir, sync).await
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
        wait_for(&self.host, &self.path, move || work(&file)).await
    }

    async fn with_or_abandon<T: Send + 'static>(
        &self,
        work: impl FnOnce(&FileIo) -> T + Send + 'static,
    ) -> T {
        let file = self.file();
        log_while_waiting(&self.host, &self.path, self.host.abandonable(move || work(&file))).await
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

    async fn skip_holes(&self, from: u64) -> io::Result<u64> {
        Ok(self.with(move |file| file.skip_holes(from)).await)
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
            self.host.spawn_blocking(Box::new(move || drop(file)));
        }
    }
}

#[cfg(test)]
mod tests;
