//! The answers to the kernel's requests.

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse,
    ReadResponse, RequestContext, Result,
};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Forget, Generation, INodeNo, LockOwner,
    OpenFlags, Whence,
};
use nix::unistd::{getgid, getuid};
use parking_lot::Mutex;
use sheaf_core::{ByteRange, Cluster, SheafError, Status};
use sheaf_net::Host;

use super::holes::{next_data, next_hole};
use super::inodes::{InodeTarget, Inodes};
use super::names::{PathTarget, join};
use super::open_files::OpenFiles;
use super::store::Store;
use crate::show;

/// An inode's attributes never change, so the kernel may keep them for any time.
const ATTRIBUTES_LIFETIME: Duration = Duration::from_secs(86_400);
/// A signal ends a request only after it has waited this long. Few programs expect `EINTR` from a
/// file, but one that waits for a store which hangs must be possible to kill.
const UNINTERRUPTIBLE: Duration = Duration::from_secs(10);
/// The kernel tries a failed read again page by page, which would flood the log.
const LOG_EVERY: Duration = Duration::from_secs(1);
/// What a listing gives as an inode's number, which is known only after a lookup.
const UNKNOWN_INODE: INodeNo = INodeNo(0xffff_ffff);
/// The extended attribute that has a file's checkpoint number.
const NUMBER_ATTRIBUTE: &str = "user.sheaf.checkpoint";

pub struct FileSystem {
    host: Host,
    store: Arc<Store>,
    inodes: Arc<Inodes>,
    open_files: Arc<OpenFiles>,
    /// The entries of each open directory, as they were when it was opened.
    listings: Mutex<HashMap<FileHandle, Vec<(String, PathTarget)>>>,
    last_listing: AtomicU64,
    /// No error is logged before this time.
    next_log: Mutex<Duration>,
    started: SystemTime,
}

impl FileSystem {
    pub fn new(host: &Host, cluster: &Cluster, store: Store) -> Self {
        let (store, inodes) = (Arc::new(store), Arc::new(Inodes::new()));
        let open_files = Arc::new(OpenFiles::new(host, cluster, store.clone(), inodes.clone()));
        let (listings, last_listing, next_log) = Default::default();
        Self {
            host: host.clone(),
            store,
            inodes,
            open_files,
            listings,
            last_listing,
            next_log,
            started: SystemTime::now(),
        }
    }

    pub fn open_files(&self) -> Arc<OpenFiles> {
        self.open_files.clone()
    }

    fn node(&self, inode: INodeNo) -> Result<InodeTarget> {
        self.inodes.node(inode).ok_or(Errno::ESTALE)
    }

    fn directory(&self, inode: INodeNo) -> Result<String> {
        let InodeTarget::Directory(path) = self.node(inode)? else { return Err(Errno::ENOTDIR) };
        Ok(path)
    }

    /// Waits for `work`. A failure is logged, because an error number cannot say what went wrong.
    async fn wait_for<T>(
        &self,
        request: &RequestContext,
        work: impl Future<Output = std::result::Result<T, SheafError>>,
    ) -> Result<T> {
        let mut work = pin!(work);
        let result = match self.host.timeout(UNINTERRUPTIBLE, &mut work).await {
            Some(result) => result,
            None => request.interruptible(work).await?,
        };
        result.map_err(|error| match error.status {
            // A checkpoint expired between a lookup and an open. The kernel does both again.
            Status::Expired => Errno::ESTALE,
            _ => {
                self.log_error(request, &error);
                Errno::EIO
            }
        })
    }

    /// As [`Self::wait_for`], for a file that is open. No new lookup could help if that has expired.
    async fn wait_for_read<T>(
        &self,
        request: &RequestContext,
        read: impl Future<Output = std::result::Result<T, SheafError>>,
    ) -> Result<T> {
        let read = async { read.await.map_err(|error| Status::Unavailable.because(error.message)) };
        self.wait_for(request, read).await
    }

    fn log_error(&self, request: &RequestContext, error: &SheafError) {
        let (now, mut next_log) = (self.host.now(), self.next_log.lock());
        if now >= *next_log {
            *next_log = now + LOG_EVERY;
            tracing::error!("process {} gets an I/O error: {error}", request.pid());
        }
    }

    fn attributes(&self, ino: INodeNo, node: &InodeTarget) -> FileAttr {
        let (kind, perm, size, data, time) = match node {
            InodeTarget::Directory(_) => (FileType::Directory, 0o755, 0, 0, self.started),
            InodeTarget::File(saved) => {
                let time = show::date(saved.time);
                // `tar` takes a file of no blocks for one hole. A save that declared nothing may
                // have inherited data, so at least one byte is reported.
                let data = saved.declared.max(1).min(saved.size);
                (FileType::RegularFile, 0o444, saved.size, data, time)
            }
        };
        FileAttr {
            ino,
            size,
            blocks: data.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm,
            nlink: 1,
            uid: getuid().as_raw(),
            gid: getgid().as_raw(),
            rdev: 0,
            blksize: 0,
            flags: 0,
        }
    }
}

impl AsyncFilesystem for FileSystem {
    async fn lookup(
        &self,
        request: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let path = join(&self.directory(parent)?, name.to_str().ok_or(Errno::ENOENT)?);
        let node = self
            .wait_for(request, self.open_files.find(&path, request.pid()))
            .await?
            .ok_or(Errno::ENOENT)?;
        let attributes = self.attributes(self.inodes.remember(node.clone()), &node);
        // The kernel must keep no name, since the next save may give even a directory's to a file.
        Ok(EntryResponse::new(ATTRIBUTES_LIFETIME, Duration::ZERO, attributes, Generation(0)))
    }

    async fn forget(&self, forgets: &[Forget]) {
        forgets.iter().for_each(|forget| self.inodes.forget(forget.ino(), forget.nlookup()));
    }

    async fn getattr(
        &self,
        _: &RequestContext,
        inode: INodeNo,
        _: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        Ok(AttrResponse::new(ATTRIBUTES_LIFETIME, self.attributes(inode, &self.node(inode)?)))
    }

    async fn open(
        &self,
        request: &RequestContext,
        inode: INodeNo,
        _: OpenFlags,
        _: bool,
    ) -> Result<OpenResponse> {
        let InodeTarget::File(saved) = self.node(inode)? else { return Err(Errno::EISDIR) };
        self.wait_for(request, self.open_files.open(inode, &saved, request.pid())).await?;
        let flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        Ok(OpenResponse::new(FileHandle(0), flags))
    }

    async fn release(
        &self,
        inode: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
    ) -> Result<()> {
        self.open_files.release(inode);
        Ok(())
    }

    async fn read(
        &self,
        request: &RequestContext,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        let file = self.open_files.get(inode).ok_or(Errno::EBADF)?;
        let asked = ByteRange::at(offset, length.into());
        let Some(range) = asked.intersect(ByteRange::new(0, file.size())) else {
            return Ok(ReadResponse::new([]));
        };
        self.wait_for_read(request, self.open_files.read(inode, &file, range))
            .await
            .map(ReadResponse::new)
    }

    async fn lseek(
        &self,
        request: &RequestContext,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        let file = self.open_files.get(inode).ok_or(Errno::EBADF)?;
        let found = match whence {
            Whence::Data => self.wait_for_read(request, next_data(&file, offset)).await,
            Whence::Hole => self.wait_for_read(request, next_hole(&file, offset)).await,
        };
        found?.ok_or(Errno::ENXIO)
    }

    async fn opendir(
        &self,
        request: &RequestContext,
        inode: INodeNo,
        _: OpenFlags,
    ) -> Result<OpenResponse> {
        let names = self.wait_for(request, self.store.fresh_names()).await?;
        let mut entries = [".", ".."].map(|name| (name.to_owned(), PathTarget::Directory)).to_vec();
        entries.extend(names.list(&self.directory(inode)?));
        let handle = FileHandle(self.last_listing.fetch_add(1, Relaxed));
        self.listings.lock().insert(handle, entries);
        Ok(OpenResponse::new(handle, FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: DirEntListBuilder,
    ) -> Result<DirEntList> {
        let listings = self.listings.lock();
        let entries = listings.get(&handle).ok_or(Errno::EBADF)?;
        for (index, (name, entry)) in entries.iter().enumerate().skip(offset as usize) {
            let is_directory = *entry == PathTarget::Directory;
            let kind = if is_directory { FileType::Directory } else { FileType::RegularFile };
            if reply.add(index as u64 + 1, name, UNKNOWN_INODE, kind).is_err() {
                break;
            }
        }
        Ok(reply.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.listings.lock().remove(&handle);
        Ok(())
    }

    async fn getxattr(&self, _: &RequestContext, inode: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        match self.node(inode)? {
            InodeTarget::File(saved) if name == NUMBER_ATTRIBUTE => {
                Ok(saved.number.to_string().into())
            }
            _ => Err(Errno::ENODATA),
        }
    }

    async fn listxattr(&self, _: &RequestContext, inode: INodeNo) -> Result<Vec<OsString>> {
        let is_file = matches!(self.node(inode)?, InodeTarget::File(_));
        Ok(Vec::from_iter(is_file.then(|| NUMBER_ATTRIBUTE.into())))
    }
}
