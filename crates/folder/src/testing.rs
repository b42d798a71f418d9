//! Fixtures for this crate's tests: a real folder that is removed afterwards.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use sheaf_core::codec::scramble;
use sheaf_core::extents::Extents;
use sheaf_core::folder::{FolderOptions, Format, object_path};
use sheaf_core::image::Entry;
use sheaf_core::{AttemptId, ByteRange, Call, Epoch, ObjectId, RunId};
use sheaf_net::os::{Location, Runtime};
use sheaf_store::{SegmentReader, SegmentWriter};
use tempfile::TempDir;

use crate::Folder;

/// With this stripe, a checksum covers 64 bytes.
pub const STRIPE: u64 = 1024;

/// The directory of the objects that belong to no save.
pub const OBJECTS: &str = "objects";

pub struct TempFolder {
    pub folder: Folder,
    runtime: Runtime,
    dir: TempDir,
}

impl TempFolder {
    pub fn new() -> Self {
        let dir = TempDir::new().unwrap();
        std::fs::create_dir(dir.path().join(OBJECTS)).unwrap();
        let site = sheaf_fs::open_site(&Location::Folder(
            dir.path().into(),
            FolderOptions::default(),
            None,
        ));
        let runtime = Runtime::new(&site.unwrap(), 1).unwrap();
        let folder = Folder::of(&runtime.host(), STRIPE).unwrap();
        Self { folder, runtime, dir }
    }

    pub fn run<T>(&self, test: impl Future<Output = T>) -> T {
        self.runtime.block_on(test)
    }

    pub fn host(&self) -> sheaf_net::Host {
        self.runtime.host()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn path_of(&self, object: ObjectId) -> PathBuf {
        self.path(&object_path(OBJECTS, object))
    }

    pub fn writer(&self, object: ObjectId, format: Format) -> Arc<dyn SegmentWriter> {
        self.folder.writer(OBJECTS, object, format)
    }

    pub fn reader(&self) -> Arc<dyn SegmentReader> {
        self.folder.reader(OBJECTS)
    }
}

pub fn attempt(call: u64) -> AttemptId {
    AttemptId { run: RunId(1), call: Call(call) }
}

/// An object of the first attempt.
pub fn object(serial: u32) -> ObjectId {
    ObjectId { attempt: attempt(1), epoch: Epoch(1), serial }
}

/// Extents from their offsets and lengths.
pub fn extents(ranges: &[(u64, u64)]) -> Extents {
    ranges.iter().map(|(offset, length)| ByteRange::at(*offset, *length)).collect()
}

/// The bytes that some `version` of a file has in `extents`, back to back. None of them is zero.
pub fn content(version: u64, extents: &Extents) -> Bytes {
    let offsets = extents.iter().flat_map(|range| range.start..range.end);
    offsets.map(|offset| scramble(version << 32 | offset) as u8 | 1).collect()
}

/// Stores the [`content`] of one window.
pub async fn put_window(writer: &dyn SegmentWriter, version: u64, extents: Extents) -> Entry {
    let data = writer.put_window(&extents, content(version, &extents)).await.unwrap();
    Entry { extents, data }
}
