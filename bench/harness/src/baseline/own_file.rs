//! The limit in a folder: a node writes its own bytes to one file of its own, and syncs it.
//!
//! It opens, writes and reads as aggregators do, with or without the page cache.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sheaf_core::ByteRange;
use sheaf_core::extents::Extents;
use sheaf_fs::{FileSystem, OpenMode};
use sheaf_net::Buffer;

use crate::orders::Plan;

/// The bytes in one request.
const REQUEST: usize = 8 << 20;
/// Requests that a node has in flight.
const AT_ONCE: usize = 8;

pub struct OwnFile {
    files: Arc<dyn FileSystem>,
    path: String,
}

fn place(index: usize, length: usize) -> Extents {
    [ByteRange::at((index * REQUEST) as u64, length as u64)].into_iter().collect()
}

impl OwnFile {
    pub fn new(files: Arc<dyn FileSystem>, plan: &Plan) -> Self {
        Self { files, path: format!("sheaf-plain-{:016x}-{}", plan.run.0, plan.rank) }
    }

    /// Returns once `buffer` is durable.
    pub async fn write(&self, buffer: Bytes) -> Result<()> {
        let file = self.files.open(&self.path, OpenMode::Create).await?;
        let requests = stream::iter(buffer.chunks(REQUEST).enumerate());
        let writes = requests
            .map(|(index, chunk)| file.write(place(index, chunk.len()), buffer.slice_ref(chunk)));
        writes.buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        Ok(file.sync().await?)
    }

    pub async fn read(&self, buffer: &mut [u8]) -> Result<()> {
        let file = self.files.open(&self.path, OpenMode::Read).await?;
        let reads =
            stream::iter(buffer.chunks_mut(REQUEST).enumerate()).map(async |(index, to)| {
                let buffer = Buffer::new(to.len())?;
                let read = file.read(place(index, to.len()), buffer).await;
                read.map(|bytes| to.copy_from_slice(&bytes))
            });
        Ok(reads.buffer_unordered(AT_ONCE).try_collect().await?)
    }

    pub async fn remove(&self) {
        self.files.remove(&self.path).await.ok();
    }
}
