//! Reading from a folder. Whole blocks are read, and each is compared with its checksum.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::codec::checksum;
use sheaf_core::extents::Extents;
use sheaf_core::folder::object_path;
use sheaf_core::image::{Blob, Entry, FileSpan};
use sheaf_core::{ByteRange, ObjectId, SheafError, Status};
use sheaf_net::{Buffer, OpenFile, OpenMode};

use super::Folder;
use crate::SegmentReader;
use crate::recently_used::RecentlyUsed;

/// The files that one reader keeps open. Each may take two descriptors.
const OPEN_FILES: usize = 16;

struct FolderReader {
    folder: Folder,
    open: RecentlyUsed<Arc<dyn OpenFile>>,
    traffic: AtomicU64,
}

/// The whole blocks that `span` of `stored` lies in.
fn blocks_around(stored: &FileSpan, span: ByteRange) -> ByteRange {
    let block = u64::from(stored.block);
    let end = span.end.min(stored.length).next_multiple_of(block).min(stored.length);
    ByteRange::new((span.start / block * block).min(end), end)
}

impl Folder {
    /// A reader of either format.
    pub fn reader(&self) -> Arc<dyn SegmentReader> {
        let (open, traffic) = (RecentlyUsed::new(OPEN_FILES), AtomicU64::new(0));
        Arc::new(FolderReader { folder: self.clone(), open, traffic })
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
        let buffer = place.unwrap_or_else(|| Buffer::new(blocks.len() as usize));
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
        let (files, path) = (&self.folder.files, object_path(object));
        let read = async {
            let file = self.open.get_or_open(object, || files.open(&path, OpenMode::Read)).await?;
            file.read(places, buffer).await
        };
        let buffer = read.await.map_err(files.error("read", &path))?;
        self.traffic.fetch_add(buffer.len() as u64, Relaxed);
        Ok(buffer.freeze())
    }

    /// Compares the blocks of `stored` from `start` on with their checksums.
    fn check(&self, stored: &FileSpan, start: u64, bytes: &[u8]) -> Result<(), SheafError> {
        let expected = &stored.checksums[(start / u64::from(stored.block)) as usize..];
        if bytes.chunks(stored.block as usize).zip(expected).all(|(it, sum)| checksum(it) == *sum) {
            return Ok(());
        }
        let path = self.folder.files.show(&object_path(stored.object));
        Err(Status::Corrupt.because(format!(
            "{path} does not match its checksums: it is damaged, or another program has changed it"
        )))
    }
}

#[async_trait]
impl SegmentReader for FolderReader {
    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        Ok(vec![self.read(&entry.data, Some(&entry.extents), span, place).await?])
    }

    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError> {
        // In steps, so that a length which the file does not have takes no memory.
        let (step, mut whole) = (self.folder.stripe * 8, Vec::new());
        for start in (0..blob.length()).step_by(step as usize) {
            whole
                .extend_from_slice(&self.read(blob, None, ByteRange::at(start, step), None).await?);
        }
        Ok(whole)
    }

    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize {
        match blob {
            Blob::File(stored) => Buffer::footprint(blocks_around(stored, span).len() as usize),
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
