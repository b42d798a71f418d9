//! A client for work that outlasts changes of the cluster file, as an open file does.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use sheaf_core::image::{Blob, Entry};
use sheaf_core::{ByteRange, SheafError, timeouts};
use sheaf_net::Buffer;
use sheaf_store::SegmentReader;

use super::StoreClient;

/// The client of the servers that the cluster file had when it was last read.
pub struct FollowingClient {
    client: Mutex<Arc<StoreClient>>,
    /// Held while the file is read, so that nobody goes ahead with a list that may be hours old.
    read_at: tokio::sync::Mutex<Duration>,
}

impl FollowingClient {
    pub fn new(client: StoreClient) -> Self {
        let read_at = client.context.host.now().into();
        Self { client: Mutex::new(Arc::new(client)), read_at }
    }

    /// The client, without a look at the file.
    pub fn last(&self) -> Arc<StoreClient> {
        self.client.lock().clone()
    }

    /// The client, after a look at the file if one is due.
    pub async fn recent(&self) -> Arc<StoreClient> {
        self.not_older_than(timeouts::cluster_file_poll(&self.last().context.cluster)).await
    }

    /// The client, after a look at the file unless the last was less than `age` ago.
    pub async fn not_older_than(&self, age: Duration) -> Arc<StoreClient> {
        let mut read_at = self.read_at.lock().await;
        let last = self.last();
        if last.context.host.now() >= *read_at + age {
            if let Some(context) = last.context.renewed().await {
                *self.client.lock() = Arc::new(StoreClient::within(context));
            }
            *read_at = last.context.host.now();
        }
        self.last()
    }
}

/// A reader that moves on with its client.
pub struct FollowingReader {
    client: Arc<FollowingClient>,
    dir: String,
    /// The reader in use, and the client that it belongs to.
    inner: Mutex<(Arc<StoreClient>, Arc<dyn SegmentReader>)>,
}

impl FollowingReader {
    pub fn new(client: Arc<FollowingClient>, dir: String) -> Self {
        let last = client.last();
        let reader = last.context.storage.reader(&dir);
        Self { client, dir, inner: Mutex::new((last, reader)) }
    }

    async fn recent(&self) -> Arc<dyn SegmentReader> {
        let client = self.client.recent().await;
        let (owner, reader) = &mut *self.inner.lock();
        if !Arc::ptr_eq(owner, &client) {
            *reader = client.context.storage.reader(&self.dir);
            *owner = client;
        }
        reader.clone()
    }
}

#[async_trait]
impl SegmentReader for FollowingReader {
    async fn read_entry(
        &self,
        entry: &Entry,
        span: ByteRange,
        place: Option<Buffer>,
    ) -> Result<Vec<Bytes>, SheafError> {
        self.recent().await.read_entry(entry, span, place).await
    }

    async fn read_whole(&self, blob: &Blob) -> Result<Vec<u8>, SheafError> {
        self.recent().await.read_whole(blob).await
    }

    fn footprint(&self, blob: &Blob, span: ByteRange) -> usize {
        self.inner.lock().1.footprint(blob, span)
    }

    fn stripe(&self) -> u64 {
        self.inner.lock().1.stripe()
    }

    /// Only since the cluster file last changed.
    fn traffic(&self) -> u64 {
        self.inner.lock().1.traffic()
    }
}
