//! A real folder. Every system call runs on a blocking thread, closing a file included.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::extents::Extents;

use super::file_io::FileIo;
use super::flush::flushing;
use super::mount_check::MountCheck;
use crate::{Buffer, FileKind, FileSystem, Host, OpenFile, OpenMode};

/// A call that takes longer is logged.
const LOG_AFTER: Duration = Duration::from_secs(10);
const LOG_AT_LEAST_EVERY: Duration = Duration::from_secs(300);

/// The folder at a path.
pub struct OsFolder {
    pub host: Host,
    pub root: PathBuf,
    pub mount_check: Arc<MountCheck>,
}

impl OsFolder {
    async fn at<T: Send + 'static>(
        &self,
        path: &str,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let path = self.root.join(path);
        let (root, mount_check, shown) =
            (self.root.clone(), self.mount_check.clone(), path.clone());
        wait_for(&self.host, &shown, move || mount_check.check_absence(&root, &path, work(&path)))
            .await
    }
}

/// Does `work` on the file at `path`, and logs now and then if the file system does not answer.
async fn wait_for<T: Send + 'static>(
    host: &Host,
    path: &Path,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (mut done, began, mut interval) = (pin!(host.blocking(work)), host.now(), LOG_AFTER);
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
        self.root.join(path).display().to_string()
    }

    async fn open(&self, path: &str, mode: OpenMode) -> io::Result<Arc<dyn OpenFile>> {
        let file = self.at(path, move |path| open(path, mode)).await?;
        let (host, path) = (self.host.clone(), self.root.join(path));
        Ok(Arc::new(OsFile { host, path, file: Some(Arc::new(file)) }))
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

    async fn stripe(&self, path: &str) -> io::Result<u64> {
        Ok(self.at(path, |path| fs::metadata(path)).await?.blksize())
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
        let remove = |dir: &Path| {
            let is_not_empty = |error: &io::Error| error.kind() == ErrorKind::DirectoryNotEmpty;
            let removed = flushing(dir, || fs::remove_dir(dir));
            if removed.as_ref().is_err_and(is_not_empty) {
                refresh(dir);
            }
            removed
        };
        self.at(dir, remove).await
    }

    async fn sync_dir(&self, dir: &str) -> io::Result<()> {
        match self.at(dir, |dir| File::open(dir)?.sync_all()).await {
            // A file system that cannot sync a directory has nothing of it left to write.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            result => result,
        }
    }
}

/// Makes this client ask its server for the names in `dir` again, by changing them and listing them.
///
/// When ceph-fuse renames a file over a hard link, it takes the replaced file's other names to be
/// gone too, for as long as their directory does not change. Every flat file is replaced that way.
fn refresh(dir: &Path) {
    let probe = dir.join("refresh");
    File::create(&probe).ok();
    fs::remove_file(&probe).ok();
    fs::read_dir(dir).into_iter().flatten().take_while(Result::is_ok).for_each(drop);
}

/// Opens a file. If it seems to be missing, refreshes this client's cache and tries again.
fn open(path: &Path, mode: OpenMode) -> io::Result<FileIo> {
    match (FileIo::open(path, mode), path.parent()) {
        (Err(error), Some(dir)) if error.kind() == ErrorKind::NotFound => {
            refresh(dir);
            FileIo::open(path, mode)
        }
        (opened, _) => opened,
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

struct OsFile {
    host: Host,
    path: PathBuf,
    /// Taken only when this is dropped.
    file: Option<Arc<FileIo>>,
}

impl OsFile {
    async fn with<T: Send + 'static>(&self, work: impl FnOnce(&FileIo) -> T + Send + 'static) -> T {
        let file = self.file.clone().expect("the file has not been dropped");
        wait_for(&self.host, &self.path, move || work(&file)).await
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
        self.with(move |file| file.set_length(length)).await
    }

    async fn sync(&self) -> io::Result<()> {
        self.with(|file| file.sync()).await
    }
}

impl Drop for OsFile {
    fn drop(&mut self) {
        // On a network file system, closing waits for the server.
        let file = self.file.take();
        self.host.spawn_blocking(Box::new(move || drop(file)));
    }
}
