//! Saving a strand: the windows that a rank cuts from its own table.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use sheaf_aggregator::{CutWindow, Feed, Overlap, Saving};
use sheaf_core::extents::Extents;
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::window::Limits;
use sheaf_core::{ByteRange, ObjectId, SheafError};
use sheaf_net::Step;
use sheaf_store::{Encoder, Storage, Untaken, WindowBudget, WriteOptions};

use super::RunningStrand;

struct StrandFeed {
    strand: Arc<RunningStrand>,
    /// What is in no window yet.
    rest: ByteRange,
    limits: Limits,
    room: Arc<WindowBudget>,
}

impl Feed<Untaken> for StrandFeed {
    async fn next(&mut self) -> Result<Option<CutWindow<Untaken>>, AggregatorError> {
        let Limits { bytes, extents: count, .. } = self.limits;
        let extents = self.strand.table.first_extents(self.rest, bytes, count);
        if extents.count() == 0 {
            return Ok(None);
        }
        self.rest.start = extents.hull().end;
        let take = self.strand.clone().offer(extents.clone(), self.room.clone());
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
        let overlap = match overlap {
            // One more begins in the room that the stored stripes of the others have left.
            Overlap::AtMost(windows) => Overlap::AtMost(windows + 1),
            Overlap::InTurn => Overlap::InTurn,
        };
        // The first writer's file is open already. It must close with its segment, as the others do.
        let first = parking_lot::Mutex::new(Some(first));
        let new_writer = |number| {
            let object = ObjectId { serial: self.id.serial + number, ..self.id };
            let writer =
                first.lock().take().unwrap_or_else(|| storage.writer(object, options.clone()));
            std::future::ready(Ok(writer)).boxed()
        };
        let saving = Saving {
            host: &self.host,
            cluster: &self.cluster,
            overlap,
            encoder,
            new_writer: &new_writer,
        };
        let limits = Limits { bytes: window, ..Limits::of(&self.cluster) };
        let room = self.room_with(options.parity);
        let done =
            saving.run(StrandFeed { strand: self.clone(), rest: self.range, limits, room }).await?;
        Ok(Done { bytes: self.moved.load(Relaxed), ..done })
    }

    fn room_with(&self, parity: u8) -> Arc<WindowBudget> {
        let windows = self.room.windows as usize;
        let window = self.room.bytes() / windows;
        WindowBudget::new(windows, window + window / self.cluster.width() * usize::from(parity))
    }

    async fn offer(
        self: Arc<Self>,
        extents: Extents,
        room: Arc<WindowBudget>,
    ) -> Result<Untaken, AggregatorError> {
        self.host.step(Step::RankCopying).await;
        // Counted here, since a writer takes some bytes twice if their group fails.
        self.moved.fetch_add(extents.bytes(), Relaxed);
        let length = extents.bytes() as usize;
        let take = move |start: usize, into: &mut [u8]| {
            let range = extents.unpack(ByteRange::at(start as u64, into.len() as u64));
            self.lender.take(self.id.attempt, range, [into]).map_err(SheafError::from)
        };
        Ok(Untaken { length, room, take: Box::new(take) })
    }
}
