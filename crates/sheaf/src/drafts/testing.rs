//! A stored image for the tests of reading, which records what is fetched from it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::band::Band;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, FileSpan, Index, Manifest, Segment};
use sheaf_core::{AttemptId, ByteRange, Call, Epoch, ObjectId, RunId, SheafError};
use sheaf_net::Buffer;
use sheaf_store::{Image, SegmentReader};

/// The size of each entry, and of the image.
pub const SIZE: u64 = 4 << 20;

/// The bytes in `range` of every entry.
pub fn content(range: ByteRange) -> Vec<u8> {
    (range.start..range.end).map(|offset| (offset % 251) as u8).collect()
}

fn object(run: u64) -> ObjectId {
    ObjectId { attempt: AttemptId { run: RunId(run), call: Call(1) }, epoch: Epoch(0), serial: 0 }
}

/// An entry that covers the whole image. Entries with different numbers are stored apart.
pub fn entry(number: u64) -> Entry {
    let file = FileSpan {
        object: object(number),
        offset: Some(0),
        length: SIZE,
        block: 1,
        checksums: vec![],
    };
    Entry { extents: Extents::from_iter([ByteRange::new(0, SIZE)]), data: Blob::File(file) }
}

#[derive(Default)]
pub struct RecordingReader(Mutex<Vec<ByteRange>>);

impl RecordingReader {
    /// What has been fetched since this was last asked.
    pub fn fetched(&self) -> Vec<ByteRange> {
        std::mem::take(&mut self.0.lock())
    }

    /// An image of one entry, which is read through this reader.
    pub fn image(self: &Arc<Self>) -> Arc<Image> {
        let (hull, index) = (ByteRange::new(0, SIZE), Index::Inline(Bytes::new()));
        let segment = Segment {
            id: object(0),
            hull,
            bytes: SIZE,
            shrinkage: 0,
            has_directory: false,
            index,
            parts: Vec::new(),
        };
        let layers = vec![vec![Band::whole(Arc::new(segment))]];
        Arc::new(Image::new(self.clone(), Manifest::unfilled(layers)))
    }
}

#[async_trait]
impl SegmentReader for RecordingReader {
    async fn read_entry(
        &self,
        _: &Entry,
        span: ByteRange,
        _: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        self.0.lock().push(span);
        // Two chunks, as a read that crosses stripes gives.
        let mut bytes = Bytes::from(content(span));
        Ok(vec![bytes.split_to(bytes.len() / 2), bytes])
    }

    async fn entries(&self, _: &Segment) -> Result<Vec<Entry>, SheafError> {
        Ok(vec![entry(0)])
    }

    async fn read_whole(&self, _: &Blob) -> Result<Vec<u8>, SheafError> {
        unreachable!("the image has no stored index")
    }

    fn footprint(&self, _: &Blob, span: ByteRange) -> usize {
        span.len() as usize
    }

    fn stripe(&self) -> u64 {
        1 << 20
    }

    fn traffic(&self) -> u64 {
        0
    }
}
