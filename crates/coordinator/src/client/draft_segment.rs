//! A segment that a rank is writing, and may leave unfinished for hours.
//!
//! A server that restarts discards its open objects, and the rank no longer has their bytes. So each
//! object is sealed once it is a few seconds old, and the segment goes on in a new one. That early
//! seal can do no harm: whatever it has not sealed is sealed when the segment is finished.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use sheaf_core::SheafError;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, Part, Segment};
use sheaf_net::JoinHandle;
use sheaf_store::SegmentWriter;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, WeakUnboundedSender};

use super::DraftAccess;

/// What [`DraftAccess::put`] gives.
type StoredWindow = (Entry, Vec<Part>);
type SealedParts = Arc<Mutex<BTreeSet<Part>>>;

/// A series of windows in file order, which are stored in the background.
pub struct DraftSegment {
    access: DraftAccess,
    windows: Vec<JoinHandle<Result<StoredWindow, SheafError>>>,
    /// Only the last may take more windows.
    objects: Vec<OpenObject>,
    sealed: SealedParts,
}

struct OpenObject {
    writer: Arc<dyn SegmentWriter>,
    /// Gives a [`Use`], until the sealing has begun.
    uses: WeakUnboundedSender<Vec<Part>>,
    _sealing: JoinHandle<()>,
}

/// An object is not sealed while this is held. It takes further parts that are to be sealed with it.
type Use = UnboundedSender<Vec<Part>>;

impl DraftSegment {
    /// A segment that has no windows yet.
    pub fn new(access: DraftAccess) -> Self {
        Self { access, windows: Vec::new(), objects: Vec::new(), sealed: SealedParts::default() }
    }

    /// Starts to store a window, and tells `on_error` if that fails.
    pub async fn put(
        &mut self,
        extents: Extents,
        bytes: Bytes,
        on_error: impl FnOnce(&SheafError) + Send + 'static,
    ) {
        let (writer, in_use) = self.writer().await;
        let access = self.access.clone();
        let store = async move {
            let (entry, apart) =
                access.put(&*writer, extents, bytes).await.inspect_err(on_error)?;
            in_use.send(apart.clone()).ok();
            Ok((entry, apart))
        };
        self.windows.push(self.access.client.last().context.host.task(store));
    }

    /// Waits for all the windows, and makes the segment durable.
    pub async fn finish(mut self) -> Result<Arc<Segment>, SheafError> {
        let (writer, _in_use) = self.writer().await;
        let mut stored = try_join_all(self.windows).await?;
        self.objects.pop();
        if let Some((_, parts)) = stored.last_mut() {
            for earlier in self.objects {
                parts.extend(earlier.writer.close().await?);
            }
        }
        let mut segment = self.access.store_index(&*writer, stored).await?;
        // A server that has restarted since would refuse a second seal.
        let sealed = std::mem::take(&mut *self.sealed.lock());
        self.access.seal_rest(&mut Arc::make_mut(&mut segment).parts, &sealed).await;
        Ok(segment)
    }

    /// The writer of the last object, which is a new one if the one before is being sealed.
    async fn writer(&mut self) -> (Arc<dyn SegmentWriter>, Use) {
        if let Some(last) = self.objects.last()
            && let Some(in_use) = last.uses.upgrade()
        {
            return (last.writer.clone(), in_use);
        }
        let context = &self.access.client.recent().await.context;
        let writer = self.access.writer();
        let (in_use, uses) = tokio::sync::mpsc::unbounded_channel();
        let seal = EarlySeal {
            access: self.access.clone(),
            writer: writer.clone(),
            uses,
            sealed: self.sealed.clone(),
        };
        let seal = seal.run(context.backend.unsealed_limit(context), in_use.clone());
        self.objects.push(OpenObject {
            writer: writer.clone(),
            uses: in_use.downgrade(),
            _sealing: context.host.task(seal),
        });
        (writer, in_use)
    }
}

struct EarlySeal {
    access: DraftAccess,
    writer: Arc<dyn SegmentWriter>,
    uses: UnboundedReceiver<Vec<Part>>,
    sealed: SealedParts,
}

impl EarlySeal {
    /// Keeps the object `in_use` until the `limit`, if there is one, and then has it sealed.
    async fn run(mut self, limit: Option<Duration>, in_use: Use) {
        let Some(limit) = limit else { return std::future::pending().await };
        let host = self.access.client.last().context.host.clone();
        host.sleep(limit).await;
        drop(in_use);
        let mut parts = Vec::new();
        while let Some(apart) = self.uses.recv().await {
            parts.extend(apart);
        }
        parts.extend(self.writer.close().await.unwrap_or_default());
        loop {
            let servers = self.access.client.recent().await.context.servers.clone();
            let lacking = servers.seal(parts.iter().copied()).await;
            let answer = |part: &Part| lacking.get(&(part.server, part.object));
            self.sealed.lock().extend(parts.iter().filter(|part| answer(part).is_none()));
            // A server that has not answered may only be cut off.
            parts.retain(|part| answer(part) == Some(&None));
            if parts.is_empty() {
                return;
            }
            host.sleep(limit).await;
        }
    }
}
