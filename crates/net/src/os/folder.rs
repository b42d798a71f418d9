//! A real folder. Every system call runs on a blocking thread, closing a file included.
//!
//! Large aligned transfers bypass the page cache on the file systems where that is faster.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use nix::sys::statfs::{EXT4_SUPER_MAGIC, FsType, XFS_SUPER_MAGIC, fstatfs};
use sheaf_core::extents::Extents;

use super::flush::flushing;
use super::presence::Presence;
use crate::{Buffer, FileKind, FileSystem, Host, OpenFile, OpenMode};

/// Direct I/O needs addresses, offsets and lengths that are multiples of this.
const PAGE: usize = 4096;
/// A shorter transfer goes through the page cache, which gathers it with its neighbours.
const LEAST_DIRECT: usize = 256 << 10;
const PREFER_DIRECT: [FsType; 2] = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC];
/// A call that takes longer is logged.
const LOG_AFTER: Duration = Duration::from_secs(10);
const LOG_AT_LEAST_EVERY: Duration = Duration::from_secs(300);

/// The folder at a path.
pub struct OsFolder {
    pub host: Host,
    pub root: PathBuf,
    pub presence: Arc<Presence>,
}

impl OsFolder {
    async fn at<T: Send + 'static>(
        &self,
        path: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.root.join(path);
        let (root, presence, shown) = (self.root.clone(), self.presence.clone(), path.clone());
        wait_for(&self.host, &shown, move || presence.vouch_for(&root, &path, work(&path))).await
    }
}

/// Does `work` on the file at `path`, and logs now and then if the file system does not answer.
async fn wait_for<T: Send + 'static>(
    host: &Host,
    path: &Path,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (mut done, began, mut patience) = (pin!(host.blocking(work)), host.now(), LOG_AFTER);
    loop {
        if let Some(output) = host.timeout(patience, &mut done).await {
            return output;
        }
        let (path, seconds) = (path.display(), (host.now() - began).as_secs());
        tracing::warn!(
            "waiting for the file system, which has not answered for {seconds} s: {path}"
        );
        patience = (patience * 2).min(LOG_AT_LEAST_EVERY);
    }
}

#[async_trait]
impl FileSystem for OsFolder {
    fn show(&self, path: &str) -> String {
        self.root.join(path).display().to_string()
    }

    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        let descriptors = self.at(path, move |path| Descriptors::open(path, mode)).await?;
        let (host, path) = (self.host.clone(), self.root.join(path));
        Ok(Arc::new(OsFile { host, path, descriptors: Some(Arc::new(descriptors)) }))
    }

    async fn write_new(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        let write = move |path: &Path| {
            let mut file = File::create_new(path)?;
            file.write_all(&contents)?;
            file.sync_all()
        };
        self.at(path, write).await
    }

    async fn read_whole(&self, path: &str) -> io::Result<Vec<u8>> {
        self.at(path, |path| fs::read(path)).await
    }

    async fn write_private(&self, path: &str, contents: Vec<u8>) -> io::Result<()> {
        self.at(path, move |path| super::private_file::write(path, &contents)).await
    }

    async fn read_private(&self, path: &str) -> io::Result<Vec<u8>> {
        self.at(path, super::private_file::read).await
    }

    async fn kind(&self, path: &str) -> io::Result<FileKind> {
        let found = self.at(path, |path| fs::symlink_metadata(path)).await?;
        Ok(if found.is_dir() { FileKind::Directory } else { FileKind::File(found.len()) })
    }

    async fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
        self.at(dir, move |dir| fs::read_dir(dir)?.map(name).collect()).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let to = self.root.join(to);
        self.at(from, move |from| flushing(&to, || hard_link(from, &to))).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = self.root.join(to);
        self.at(from, |from| fs::rename(from, to)).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.at(path, |path| flushing(path, || fs::remove_file(path))).await
    }

    async fn make_dir(&self, dir: &str) -> io::Result<()> {
        self.at(dir, |dir| flushing(dir, || fs::create_dir(dir))).await
    }

    async fn remove_dir(&self, dir: &str) -> io::Result<()> {
        self.at(dir, |dir| flushing(dir, || fs::remove_dir(dir))).await
    }

    async fn sync_dir(&self, dir: &str) -> io::Result<()> {
        match self.at(dir, |dir| File::open(dir)?.sync_all()).await {
            // A file system that cannot sync a directory has nothing of it left to write.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            result => result,
        }
    }
}

/// Links, and fails with `Unsupported` in all the ways in which a file system says that it cannot.
fn hard_link(from: &Path, to: &Path) -> io::Result<()> {
    fs::hard_link(from, to).map_err(|error| match error.raw_os_error() {
        Some(libc::EPERM | libc::EXDEV | libc::EOPNOTSUPP | libc::ENOSYS) => {
            io::Error::new(ErrorKind::Unsupported, error)
        }
        _ => error,
    })
}

/// One file, open through the page cache and, if that is worth it, past it.
struct Descriptors {
    cached: File,
    direct: Option<File>,
}

impl Descriptors {
    fn open(path: &Path, mode: OpenMode) -> io::Result<Self> {
        let mut options = File::options();
        options.read(mode == OpenMode::Read).write(mode != OpenMode::Read);
        let is_new = matches!(mode, OpenMode::Create | OpenMode::CreateShared);
        let cached = options.clone().create_new(is_new).open(path)?;
        let prefers_direct =
            fstatfs(&cached).is_ok_and(|found| PREFER_DIRECT.contains(&found.filesystem_type()));
        let direct = prefers_direct.then(|| options.custom_flags(libc::O_DIRECT).open(path).ok());
        Ok(Self { cached, direct: direct.flatten() })
    }

    /// The descriptor for the start of a transfer of `bytes` at `offset`, and how many it takes.
    fn choose(&self, bytes: &[u8], offset: u64) -> (&File, usize) {
        let is_aligned = (bytes.as_ptr().addr() | offset as usize).is_multiple_of(PAGE);
        match &self.direct {
            Some(direct) if is_aligned && bytes.len() >= LEAST_DIRECT => {
                (direct, bytes.len() / PAGE * PAGE)
            }
            _ => (&self.cached, bytes.len()),
        }
    }

    fn write(&self, places: &Extents, mut bytes: &[u8]) -> io::Result<()> {
        for place in places.iter() {
            let piece = bytes.split_off(..place.len() as usize).ok_or(ErrorKind::InvalidInput)?;
            let (file, length) = self.choose(piece, place.start);
            file.write_all_at(&piece[..length], place.start)?;
            self.cached.write_all_at(&piece[length..], place.start + length as u64)?;
        }
        Ok(())
    }

    fn read(&self, places: &Extents, mut buffer: &mut [u8]) -> io::Result<()> {
        for place in places.iter() {
            let piece =
                buffer.split_off_mut(..place.len() as usize).ok_or(ErrorKind::InvalidInput)?;
            let (file, length) = self.choose(piece, place.start);
            file.read_exact_at(&mut piece[..length], place.start)?;
            self.cached.read_exact_at(&mut piece[length..], place.start + length as u64)?;
        }
        Ok(())
    }
}

struct OsFile {
    host: Host,
    path: PathBuf,
    /// Taken only when this is dropped.
    descriptors: Option<Arc<Descriptors>>,
}

impl OsFile {
    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Descriptors) -> T + Send + 'static,
    ) -> T {
        let descriptors = self.descriptors.clone().expect("the file has not been dropped");
        wait_for(&self.host, &self.path, move || work(&descriptors)).await
    }
}

#[async_trait]
impl OpenFile for OsFile {
    async fn write(&self, places: Extents, bytes: Bytes) -> io::Result<()> {
        self.with(move |file| file.write(&places, &bytes)).await
    }

    async fn read(&self, places: Extents, mut buffer: Buffer) -> io::Result<Buffer> {
        self.with(move |file| file.read(&places, &mut buffer).map(|()| buffer)).await
    }

    async fn set_length(&self, length: u64) -> io::Result<()> {
        self.with(move |file| file.cached.set_len(length)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.with(|file| file.cached.sync_all()).await
    }
}

impl Drop for OsFile {
    fn drop(&mut self) {
        // On a network file system, closing waits for the server.
        let descriptors = self.descriptors.take();
        self.host.spawn_blocking(Box::new(move || drop(descriptors)));
    }
}
