//! Reading from a folder. Whole blocks are read, and each is compared with its checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::codec::checksum;
use sheaf_core::extents::Extents;
use sheaf_core::folder::object_path;
use sheaf_core::image::{Blob, Entry, FileSpan, Manifest, Root};
use sheaf_core::memory::try_vec;
use sheaf_core::{ByteRange, ObjectId, SheafError, Status};
use sheaf_fs::{OpenFile, OpenMode, parent_dir};
use sheaf_net::{Buffer, ensure_room};
use sheaf_store::{RecentlyUsed, SegmentReader, decode_manifest, encoded_footprint, read_encoded};
use tokio::sync::OwnedSemaphorePermit;

use super::Folder;
use super::afresh::may_be_stale;
use super::objects::for_all;

const IMPOSSIBLE_ZEROS: usize = 8 << 20;

/// The files that one reader keeps open. Each may take two descriptors.
const OPEN_FILES: usize = 16;
/// A task's windows read from all segments of a band in turn. With room for fewer, each read would open a file.
const MOST_OPEN_IN_TASK: usize = 64;
/// A task's reader has that room only within this part of all the files that its process may open.
const TASK_PART_OF_FILES: usize = 32;

struct FolderReader {
    folder: Folder,
    dir: String,
    is_uncached: bool,
    open: RecentlyUsed<Arc<dyn OpenFile>>,
    /// The files that stay open for as long as the reader lives, and so outlive their names.
    kept: Mutex<BTreeMap<ObjectId, KeptFile>>,
    /// Whether it keeps no other file open. Many such readers would use up all descriptors.
    is_long_lived: AtomicBool,
    traffic: AtomicU64,
}

struct KeptFile {
    file: Arc<dyn OpenFile>,
    _permit: OwnedSemaphorePermit,
}

/// The whole blocks that `span` of `stored` lies in.
fn blocks_around(stored: &FileSpan, span: ByteRange) -> ByteRange {
    let block = u64::from(stored.block);
    let end = span.end.min(stored.length).next_multiple_of(block).min(stored.length);
    ByteRange::new((span.start / block * block).min(end), end)
}

impl Folder {
    /// A reader of the objects in `dir`, in either format.
    pub fn reader(&self, dir: &str) -> Arc<dyn SegmentReader> {
        self.new_reader(dir, false, OPEN_FILES)
    }

    /// As [`Self::reader`], for one of an aggregator's few tasks.
    pub(super) fn reader_for_task(&self, dir: &str) -> Arc<dyn SegmentReader> {
        let affordable = self.files.most_open_files() / TASK_PART_OF_FILES;
        self.new_reader(dir, false, affordable.clamp(OPEN_FILES, MOST_OPEN_IN_TASK))
    }

    /// As [`Self::reader`], for reads that are to show what is stored. The page cache may have good
    /// bytes for a file that has rotted beneath it.
    pub fn uncached_reader(&self, dir: &str) -> Arc<dyn SegmentReader> {
        self.new_reader(dir, true, OPEN_FILES)
    }

    fn new_reader(
        &self,
        dir: &str,
        is_uncached: bool,
        open_files: usize,
    ) -> Arc<dyn SegmentReader> {
        Arc::new(FolderReader {
            folder: self.clone(),
            dir: dir.into(),
            is_uncached,
            open: RecentlyUsed::new(open_files),
            kept: Mutex::default(),
            is_long_lived: AtomicBool::new(false),
            traffic: AtomicU64::new(0),
        })
    }
}

impl FolderReader {
    /// `extents` are those of the entry that `blob` belongs to, if it belongs to one.
    async fn read(
        &self,
        blob: &Blob,
        extents: Option<&Extents>,
        span: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Bytes, SheafError> {
        let not_in_folder =
            || Status::Corrupt.because("an index names bytes that no folder can have");
        let Blob::File(stored) = blob else { return Err(not_in_folder()) };
        let blocks = blocks_around(stored, span);
        let Some(span) = span.intersect(blocks) else { return Ok(Bytes::new()) };
        let places = match (stored.offset, extents) {
            (Some(offset), _) => {
                [ByteRange::at(offset + blocks.start, blocks.len())].into_iter().collect()
            }
            (None, Some(extents)) => extents.within(extents.unpack(blocks)).collect(),
            (None, None) => return Err(not_in_folder()),
        };
        let place = place.filter(|_| blocks == span);
        let buffer = place.map_or_else(|| Buffer::new(blocks.len() as usize), Ok)?;
        let bytes = self.fetch(stored.object, places, buffer).await?;
        self.check(stored, blocks.start, &bytes)?;
        Ok(bytes.slice(span.relative_to(blocks.start).indices()))
    }

    async fn fetch(
        &self,
        object: ObjectId,
        places: Extents,
        buffer: Buffer,
    ) -> Result<Bytes, SheafError> {
        let path = object_path(&self.dir, object);
        let read = async { self.file_of(object, &path).await?.read(places, buffer).await };
        let buffer = read.await.map_err(self.folder.files.error("read", &path))?;
        self.traffic.fetch_add(buffer.len() as u64, Relaxed);
        Ok(buffer.freeze())
    }

    async fn file_of(&self, object: ObjectId, path: &str) -> io::Result<Arc<dyn OpenFile>> {
        let kept = self.kept.lock().get(&object).map(|kept| kept.file.clone());
        match kept {
            Some(file) => Ok(file),
            None if self.is_long_lived.load(Relaxed) => self.open_file(path).await,
            None => self.open.get_or_open(object, || self.open_file(path)).await,
        }
    }

    async fn open_file(&self, path: &str) -> io::Result<Arc<dyn OpenFile>> {
        let files = &self.folder.files;
        let open = async || {
            if self.is_uncached {
                files.drop_cached(path).await?;
            }
            files.open(path, OpenMode::Read).await
        };
        match open().await {
            // This client may remember an earlier checkpoint that had the same number.
            Err(error) if may_be_stale(&error) => files.refresh(parent_dir(path)).await?,
            opened => return opened,
        }
        open().await
    }

    /// Keeps all the `objects` open, or none if that is more than this process can spare.
    async fn keep_open(&self, objects: BTreeSet<ObjectId>) -> Result<(), SheafError> {
        let permit =
            |&object| Some((object, self.folder.keepable.clone().try_acquire_owned().ok()?));
        let Some(permits) = objects.iter().map(permit).collect::<Option<Vec<_>>>() else {
            return Err(Status::Unavailable.because(format!(
                "there are too few descriptors to keep its {} files open: raise `ulimit -Hn`",
                objects.len()
            )));
        };
        let open = async |(object, permit)| {
            let path = object_path(&self.dir, object);
            let file =
                self.open_file(&path).await.map_err(self.folder.files.error("open", &path))?;
            Ok((object, KeptFile { file, _permit: permit }))
        };
        let opened = for_all(permits, open).await?;
        self.kept.lock().extend(opened);
        Ok(())
    }

    /// Compares the blocks of `stored` from `start` on with their checksums.
    fn check(&self, stored: &FileSpan, start: u64, bytes: &[u8]) -> Result<(), SheafError> {
        let expected = &stored.checksums[(start / u64::from(stored.block)) as usize..];
        if bytes.chunks(stored.block as usize).zip(expected).all(|(it, sum)| checksum(it) == *sum) {
            return Ok(());
        }
        let path = self.folder.files.show(&object_path(&self.dir, stored.object));
        Err(Status::Corrupt.because(format!(
            "{path} does not match its checksums: it is damaged, or another program has changed it"
        )))
    }
}

/// An empty vector that takes a list of `length` bytes. The length may be a stranger's.
fn room_for(length: u64) -> Result<Vec<u8>, SheafError> {
    let length = usize::try_from(length).unwrap_or(usize::MAX);
    let room = ensure_room(length).and_then(|()| try_vec(length));
    room.map_err(|error| error.needed_for("one of a checkpoint's lists"))
}

#[async_trait]
impl SegmentReader for FolderReader {
    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        if let Blob::Encoded(encoded) = &entry.data {
            return read_encoded(self, encoded, span, place).await;
        }
        Ok(vec![self.read(&entry.data, Some(&entry.extents), span, place).await?])
    }

    async fn is_copied(&self, blob: &Blob) -> bool {
        let Blob::File(FileSpan { object, .. }) = *blob.stored() else { return false };
        let file = self.file_of(object, &object_path(&self.dir, object)).await;
        // Any other cache may be cold, and small reads one at a time would each wait for a server.
        file.is_ok_and(|file| file.is_in_memory())
    }

    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError> {
        // In steps, so that a length which the file does not have takes no memory.
        let (step, mut whole) = (self.folder.stripe * 8, Vec::new());
        for start in (0..blob.length()).step_by(step as usize) {
            let bytes = self.read(blob, None, ByteRange::at(start, step), None).await?;
            // A hole costs its maker nothing. No list that Sheaf writes has so many zeros in a row.
            if bytes.len() >= IMPOSSIBLE_ZEROS && bytes.iter().all(|byte| *byte == 0) {
                let dir = self.folder.files.show(&self.dir);
                return Err(
                    Status::Corrupt.because(format!("{dir} has a hole for one of its lists"))
                );
            }
            if start == 0 {
                whole = room_for(blob.length())?;
            }
            whole.extend_from_slice(&bytes);
        }
        Ok(whole)
    }

    async fn manifest(&self, root: &Root) -> Result<Manifest, SheafError> {
        // A draft that starts blank has no stored manifest.
        if root.blob == Blob::default() {
            return Ok(Manifest::default());
        }
        decode_manifest(&self.read_whole(&root.blob).await?)
    }

    async fn keep_readable(&self, root: &Root) -> Result<(), SheafError> {
        self.is_long_lived.store(true, Relaxed);
        let parts = self.manifest(root).await?.parts();
        let objects = parts.iter().chain(&root.parts).map(|part| part.object).collect();
        self.keep_open(objects).await
    }

    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize {
        match blob {
            Blob::File(stored) => Buffer::footprint(blocks_around(stored, span).len() as usize),
            Blob::Encoded(encoded) => encoded_footprint(self, encoded, span),
            Blob::Groups(_) => 0,
        }
    }

    fn stripe(&self) -> u64 {
        self.folder.stripe
    }

    fn traffic(&self) -> u64 {
        self.traffic.load(Relaxed)
    }
}
