//! Writing one segment to a folder: to a file of its own, or into the image of a flat checkpoint.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join;
use parking_lot::Mutex;
use sheaf_core::codec::checksum;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{Format, flat_image, object_path};
use sheaf_core::image::{Blob, FileSpan, Part};
use sheaf_core::{ByteRange, ObjectId, SheafError, Status};
use sheaf_fs::{OpenFile, OpenMode};
use sheaf_net::InjectedBug;
use sheaf_store::{Progress, SegmentWriter, WriteOptions};
use tokio::sync::OnceCell;

use super::Folder;
use super::afresh::may_be_stale;
use super::image::unsealed_path;

/// Checksums in a stripe. A small read fetches one block, and a block takes four bytes of index.
pub(super) const BLOCKS_PER_STRIPE: u64 = 16;
/// Pages in a stripe. Each blob starts on a page of its own, so that it can be written directly.
const PAGES_PER_STRIPE: u64 = 256;
/// A node runs six tasks, so this keeps all its windows busy.
const WINDOWS_ON_TRUST: usize = 2;
/// No file system that can share blocks has larger ones.
const SHARED_BLOCK: u64 = 64 << 10;

pub(crate) struct FolderWriter {
    folder: Folder,
    dir: String,
    /// The file that no other writer has. In a flat checkpoint it holds only the index.
    own: LazyFile,
    /// Where the next blob starts in that file.
    end: AtomicU64,
    /// The image that all writers share, if the format is flat.
    image: Option<LazyFile>,
    /// The ranges in which that shares the blocks of an earlier image.
    shared: Mutex<Vec<ByteRange>>,
    /// See [`OpenFile::write_or_abandon`]. Never so if there is an image, which outlives its writers.
    may_abandon: bool,
    is_in_crowd: AtomicBool,
    progress: Progress,
}

/// A file that is opened when it is first written to.
struct LazyFile {
    object: ObjectId,
    path: String,
    mode: OpenMode,
    file: OnceCell<Arc<dyn OpenFile>>,
    written: AtomicU64,
    /// The end of the last blob that has an offset. With the padding, this is more than was written.
    length: AtomicU64,
    /// A sync that has failed may have dropped the bytes, and another would not say so.
    failed_sync: OnceLock<SheafError>,
}

impl LazyFile {
    fn new(object: ObjectId, path: String, mode: OpenMode) -> Self {
        Self {
            object,
            path,
            mode,
            file: OnceCell::new(),
            written: AtomicU64::new(0),
            length: AtomicU64::new(0),
            failed_sync: OnceLock::new(),
        }
    }
}

/// A file that has vanished during a write is no corruption, because the ranks still have its bytes.
pub(super) fn as_write_error(error: SheafError) -> SheafError {
    match error.status {
        Status::Corrupt => Status::Unavailable.because(error.message),
        _ => error,
    }
}

impl Folder {
    /// A writer of `object`, in the directory of a save that has [begun](Self::begin_save).
    pub fn writer(&self, dir: &str, object: ObjectId, format: Format) -> Arc<dyn SegmentWriter> {
        self.new_writer(object, WriteOptions { dir: dir.into(), format, ..WriteOptions::default() })
    }

    pub(crate) fn new_writer(
        &self,
        object: ObjectId,
        WriteOptions { ref dir, format, may_abandon, progress, .. }: WriteOptions,
    ) -> Arc<FolderWriter> {
        let unsealed = unsealed_path(dir, object.attempt);
        let image = LazyFile::new(flat_image(object.attempt), unsealed, OpenMode::Write);
        Arc::new(FolderWriter {
            folder: self.clone(),
            dir: dir.into(),
            own: LazyFile::new(object, object_path(dir, object), OpenMode::Create),
            end: AtomicU64::new(0),
            image: (format == Format::Flat).then_some(image),
            shared: Mutex::default(),
            may_abandon: may_abandon && format == Format::Segments,
            is_in_crowd: AtomicBool::new(false),
            progress,
        })
    }

    /// What an index says of `bytes` in `object`. In a flat image they have no `offset` of their own.
    fn blob(&self, object: ObjectId, offset: Option<u64>, bytes: &[u8]) -> Blob {
        let (length, block) = (bytes.len() as u64, (self.stripe / BLOCKS_PER_STRIPE) as u32);
        let checksums = bytes.chunks(block as usize).map(checksum).collect();
        Blob::File(FileSpan { object, offset, length, block, checksums })
    }
}

impl FolderWriter {
    /// Gives this writer back once its file has stored a page, which no index will name. That does not
    /// count as a waiting call, since the task need not begin again for it.
    pub(crate) async fn tried(self: Arc<Self>) -> Result<Arc<dyn SegmentWriter>, SheafError> {
        let LazyFile { path, file, .. } = &self.own;
        let file = file.get_or_try_init(|| self.open(&self.own, path)).await?;
        let offset = self.end.fetch_add(self.page(), Relaxed);
        let store = async {
            file.write_or_abandon(offset, vec![0; self.page() as usize].into()).await?;
            file.sync_or_abandon().await
        };
        store.await.map_err(self.folder.files.error("write", path)).map_err(as_write_error)?;
        Ok(self)
    }

    fn page(&self) -> u64 {
        (self.folder.stripe / PAGES_PER_STRIPE).max(1)
    }

    fn is_shared(&self, range: ByteRange) -> bool {
        self.shared.lock().iter().any(|shared| shared.intersect(range) == Some(range))
    }

    async fn open(&self, target: &LazyFile, path: &str) -> Result<Arc<dyn OpenFile>, SheafError> {
        let files = &self.folder.files;
        let mut opened = files.open(path, target.mode).await;
        if opened.as_ref().is_err_and(may_be_stale) {
            self.folder.make_way_for(&self.dir, target.object).await?;
            opened = files.open(path, target.mode).await;
        }
        if self.is_in_crowd.load(Relaxed) {
            opened.iter().for_each(|file| file.expect_crowd());
        }
        opened.map_err(files.error("write", path)).map_err(as_write_error)
    }

    async fn write(
        &self,
        target: &LazyFile,
        places: Extents,
        offset: Option<u64>,
        bytes: Bytes,
    ) -> Result<Blob, SheafError> {
        let (files, path) = (&self.folder.files, &target.path);
        let blob = self.folder.blob(target.object, offset, &bytes);
        let _waiting = self.folder.note_waiting(target.object);
        let file = target.file.get_or_try_init(|| self.open(target, path)).await?;
        let written = match offset {
            Some(offset) if self.may_abandon => file.write_or_abandon(offset, bytes).await,
            None if self.is_shared(places.hull()) => Ok(()),
            _ => file.write(places, bytes).await,
        };
        if let Err(error) = written.map_err(files.error("write", path)) {
            // Much of it may have been stored. A draft keeps the file, and writes the blob again elsewhere.
            if let Some(offset) = offset.filter(|_| error.status == Status::NoSpace) {
                file.free(ByteRange::at(offset, blob.length())).await;
            }
            return Err(as_write_error(error));
        }
        target.written.fetch_add(blob.length(), Relaxed);
        self.progress.note_stored(blob.length());
        if let Some(offset) = offset {
            target.length.fetch_max(offset + blob.length(), Relaxed);
        }
        Ok(blob)
    }

    async fn sync(&self, target: Option<&LazyFile>) -> Result<Option<Part>, SheafError> {
        let Some((target, file)) = target.and_then(|it| Some((it, it.file.get()?))) else {
            return Ok(None);
        };
        let path = &target.path;
        if !self.folder.host.has_bug(InjectedBug::UnsyncedFiles) {
            let _waiting = self.folder.note_waiting(target.object);
            let sync = if self.may_abandon { file.sync_or_abandon() } else { file.sync() };
            if let Err(error) = sync.await.map_err(self.folder.files.error("sync", path)) {
                target.failed_sync.get_or_init(|| as_write_error(error));
            }
        }
        if let Some(error) = target.failed_sync.get() {
            return Err(error.clone());
        }
        // A shorter file is taken to be cut short, so no part of a blob may lie beyond this.
        let least_length = target.length.load(Relaxed).max(target.written.load(Relaxed));
        Ok(Some(Part::in_folder(target.object, least_length)))
    }
}

#[async_trait]
impl SegmentWriter for FolderWriter {
    fn object(&self) -> ObjectId {
        self.own.object
    }

    async fn put(&self, bytes: Bytes) -> Result<Blob, SheafError> {
        let length = bytes.len() as u64;
        let offset = self.end.fetch_add(length.next_multiple_of(self.page()), Relaxed);
        let place = [ByteRange::at(offset, length)].into_iter().collect();
        self.write(&self.own, place, Some(offset), bytes).await
    }

    async fn put_window(&self, extents: &Extents, bytes: Bytes) -> Result<Blob, SheafError> {
        match &self.image {
            Some(image) => self.write(image, extents.clone(), None, bytes).await,
            None => self.put(bytes).await,
        }
    }

    fn expect_crowd(&self) {
        self.is_in_crowd.store(true, Relaxed);
    }

    async fn share_blocks(&self, dir: &str, image: ObjectId, range: ByteRange) {
        let start = range.start.next_multiple_of(SHARED_BLOCK);
        let end = range.end - range.end % SHARED_BLOCK;
        let Some(own) = self.image.as_ref().filter(|_| start < end) else { return };
        let (files, source) = (&self.folder.files, object_path(dir, image));
        let blocks = ByteRange::new(start, end);
        // The read that follows must check those blocks. The page cache may have good bytes for rotten ones.
        if files.clone_range(&source, &own.path, blocks).await.is_ok()
            && files.drop_cached(&source).await.is_ok()
        {
            self.shared.lock().push(blocks);
        }
    }

    async fn is_copying(&self) -> Result<bool, SheafError> {
        let file = self.own.file.get_or_try_init(|| self.open(&self.own, &self.own.path)).await?;
        Ok(!file.bypasses_cache())
    }

    async fn close(&self) -> Result<Vec<Part>, SheafError> {
        let (own, image) =
            try_join(self.sync(Some(&self.own)), self.sync(self.image.as_ref())).await?;
        Ok(own.into_iter().chain(image).collect())
    }

    fn stripe(&self) -> u64 {
        self.folder.stripe
    }

    fn windows_on_trust(&self) -> usize {
        if self.may_abandon { WINDOWS_ON_TRUST } else { usize::MAX }
    }

    fn traffic(&self) -> u64 {
        self.image.iter().chain([&self.own]).map(|target| target.written.load(Relaxed)).sum()
    }
}
