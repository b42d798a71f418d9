//! Saving a strand: each window is taken from the buffer, and given to a writer that protects and writes it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_core::SheafError;
use sheaf_core::extents::Extents;
use sheaf_core::image::Entry;
use sheaf_core::message::aggregator::{Done, TaskResult};
use sheaf_core::window::{IndexRoom, Limits};
use sheaf_net::{Buffer, Step};
use sheaf_store::{SegmentWriter, Storage, WriteOptions};

use super::RunningStrand;

impl RunningStrand {
    pub(super) async fn save(
        self: Arc<Self>,
        storage: &dyn Storage,
        options: WriteOptions,
    ) -> TaskResult {
        let most_extents = Limits::of(&self.cluster).extents;
        let mut done = Done::default();
        let mut rest = self.range;
        let mut object = self.id;
        while self.has_bytes_in(rest) {
            let writer = storage.writer(object, options.clone());
            let is_copied = writer.is_copying().await?;
            let mut index_room = IndexRoom::of(&self.cluster);
            let mut windows = Vec::new();
            while !index_room.is_used_up() && self.has_bytes_in(rest) {
                let extents =
                    self.table.first_extents(rest, self.window_bytes(is_copied), most_extents);
                index_room.take(&extents);
                rest.start = extents.hull().end;
                windows.push(self.clone().save_window(writer.clone(), extents));
            }
            let entries = self.move_windows(windows, is_copied).await?;
            done.segments.push(writer.finish(&entries, &[]).await?);
            done.traffic.storage += writer.traffic();
            object.serial += 1;
        }
        Ok(Done { bytes: self.moved.load(Relaxed), ..done })
    }

    async fn save_window(
        self: Arc<Self>,
        writer: Arc<dyn SegmentWriter>,
        extents: Extents,
    ) -> Result<Entry, SheafError> {
        let mut packed = Buffer::new(extents.bytes() as usize)?;
        self.host.step(Step::RankCopying).await;
        self.lender.take(self.id.attempt, extents.hull(), &mut packed)?;
        self.host.step(Step::WindowFilled).await;
        let data = writer.put_window(&extents, packed.freeze()).await?;
        self.moved.fetch_add(extents.bytes(), Relaxed);
        Ok(Entry { extents, data })
    }
}
