//! Rebuilding a segment. While the ranks still have its bytes, the lost ones are taken from them again.
//!
//! If that fails, they are rebuilt from parity, and the task goes on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use sheaf_core::extents::Extents;
use sheaf_core::image::{LostParts, Segment};
use sheaf_core::message::aggregator::{AggregatorError, Done, RunTask};
use sheaf_core::table::Overlaps;
use sheaf_store::{Originals, Reader, Rebuild, SegmentReader};
use tokio::sync::Mutex;

use crate::meter::ByteCounter;
use crate::resources::Resources;
use crate::walker::Walker;

pub async fn rebuild(
    resources: &Resources,
    request: &RunTask,
    (segment, lost): (&Arc<Segment>, &LostParts),
    reader: &Reader,
    ranks: Option<FromRanks>,
    counter: &ByteCounter,
) -> Result<Done, AggregatorError> {
    let rebuild = Rebuild {
        reader,
        writer: &|serial| resources.server_writer(request, serial),
        memory: &resources.memory.windows,
        originals: ranks.as_ref().map(|ranks| ranks as &dyn Originals),
        progress: &|bytes| counter.note_progress(bytes),
    };
    let rebuilt = rebuild.segment(segment, lost).await?;
    let taken = ranks.map(|ranks| ranks.walker.done()).unwrap_or_default();
    // The walker has counted its own.
    counter.count(segment.bytes.saturating_sub(taken.bytes));
    let mut traffic = taken.traffic;
    traffic.storage += reader.traffic() + rebuilt.traffic;
    Ok(Done { segments: vec![rebuilt.stored], sealed: rebuilt.sealed, traffic, ..Done::default() })
}

/// The ranks' bytes of the cell that a segment was saved from.
pub struct FromRanks {
    walker: Walker,
    /// A task has memory for the lists of one walk.
    walking: Mutex<()>,
    /// A node that does not answer is waited for once, and not for every stripe.
    has_failed: AtomicBool,
}

impl FromRanks {
    pub fn new(walker: Walker) -> Self {
        Self { walker, walking: Mutex::default(), has_failed: AtomicBool::new(false) }
    }

    async fn try_take(&self, extents: &Extents) -> Result<Option<Bytes>, AggregatorError> {
        let window = {
            let _alone = self.walking.lock().await;
            if self.has_failed.load(Relaxed) {
                return Ok(None);
            }
            self.walker.next_layout(&mut self.walker.walk(Overlaps::Refuse).only(extents)).await?
        };
        match window.filter(|window| window.extents.bytes() == extents.bytes()) {
            Some(window) => Ok(Some(self.walker.take(&window, None).await?.freeze())),
            None => Ok(None),
        }
    }
}

#[async_trait]
impl Originals for FromRanks {
    async fn take(&self, extents: &Extents) -> Option<Bytes> {
        self.try_take(extents).await.unwrap_or_else(|why| {
            tracing::info!("rebuilding from parity, since the ranks' bytes cannot be had: {why}");
            self.has_failed.store(true, Relaxed);
            None
        })
    }
}
