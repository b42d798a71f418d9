//! Saving a strand: the windows that a rank cuts from its own table.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use sheaf_aggregator::{CutWindow, Feed, Saving};
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::window::Limits;
use sheaf_core::{ByteRange, ObjectId, SheafError};
use sheaf_net::{Buffer, Step};
use sheaf_store::{Encoder, Storage, WriteOptions};

use super::RunningStrand;

struct StrandFeed {
    strand: Arc<RunningStrand>,
    /// What is in no window yet.
    rest: ByteRange,
    limits: Limits,
}

impl Feed for StrandFeed {
    async fn next(&mut self) -> Result<Option<CutWindow>, AggregatorError> {
        let Limits { bytes, extents: count, .. } = self.limits;
        let extents = self.strand.table.first_extents(self.rest, bytes, count);
        if extents.count() == 0 {
            return Ok(None);
        }
        self.rest.start = extents.hull().end;
        let take = self.strand.clone().take(extents.hull(), extents.bytes());
        Ok(Some(CutWindow { extents, take: take.boxed() }))
    }
}

impl RunningStrand {
    pub(super) async fn save(
        self: Arc<Self>,
        storage: &dyn Storage,
        options: WriteOptions,
        encoder: Encoder,
    ) -> Result<Done, AggregatorError> {
        let first = storage.writer(self.id, options.clone());
        let (overlap, window) = self.pace(first.is_copying().await?);
        // The first writer's file is open already. It must close with its segment, as the others do.
        let first = parking_lot::Mutex::new(Some(first));
        let new_writer = |number| {
            let object = ObjectId { serial: self.id.serial + number, ..self.id };
            first.lock().take().unwrap_or_else(|| storage.writer(object, options.clone()))
        };
        let saving = Saving {
            host: &self.host,
            cluster: &self.cluster,
            overlap,
            encoder,
            new_writer: &new_writer,
        };
        let limits = Limits { bytes: window, ..Limits::of(&self.cluster) };
        let done =
            saving.run(StrandFeed { strand: self.clone(), rest: self.range, limits }).await?;
        Ok(Done { bytes: self.moved.load(Relaxed), ..done })
    }

    async fn take(
        self: Arc<Self>,
        range: ByteRange,
        bytes: u64,
    ) -> Result<Buffer, AggregatorError> {
        let mut buffer = Buffer::new(bytes as usize)?;
        self.host.step(Step::RankCopying).await;
        self.lender.take(self.id.attempt, range, [&mut buffer[..]]).map_err(SheafError::from)?;
        self.moved.fetch_add(bytes, Relaxed);
        Ok(buffer)
    }
}
