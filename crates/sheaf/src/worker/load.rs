//! Loading a strand from segments that hold just its bytes.
//!
//! The leader has only guessed that they do. So each entry is compared with the rank's next pieces before
//! it is read, and the strand succeeds only if none is left over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_aggregator::{Overlap, Pipeline};
use sheaf_core::image::{Entry, Segment};
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::{Budget, Step};
use sheaf_store::SegmentReader;

use super::RunningStrand;

/// A window's room, in halves. While one half is copied to the application, the other is on its way.
const WHOLE: usize = 2;

fn other_bytes() -> AggregatorError {
    Status::Invalid.because("the segments hold other bytes than it asks for").into()
}

/// The parts in which a window's `span` is read, and the room that each takes.
fn parts_of(span: ByteRange, halfway: Option<u64>) -> Vec<(ByteRange, usize)> {
    match halfway {
        Some(at) => vec![(ByteRange::new(span.start, at), 1), (ByteRange::new(at, span.end), 1)],
        None => vec![(span, WHOLE)],
    }
}

impl RunningStrand {
    pub(super) async fn load(
        self: Arc<Self>,
        reader: Arc<dyn SegmentReader>,
        segments: &[Arc<Segment>],
    ) -> Result<Done, AggregatorError> {
        let mut rest = self.range;
        let room = Budget::new(WHOLE * self.room.windows as usize);
        for segment in segments {
            let entries = reader.entries(segment).await?;
            let first = entries.first().ok_or_else(other_bytes)?;
            let (overlap, window) = self.pace(reader.is_copied(&first.data).await);
            let overlap = match overlap {
                Overlap::AtMost(windows) => Overlap::AtMost(WHOLE * windows),
                Overlap::InTurn => Overlap::InTurn,
            };
            let mut pipeline = Pipeline::new(&self.host, overlap);
            for entry in entries.into_iter().map(Arc::new) {
                let extents = entry.extents.cut_to(self.range);
                let hull = extents.hull();
                let Some((_, first)) = entry.extents.packed_within(hull).next() else { continue };
                if !segment.hull.contains(hull) || !self.table.continues_with(rest.start, &extents)
                {
                    return Err(other_bytes());
                }
                rest.start = hull.end;
                let window = self.fitted(&*reader, &entry, window);
                let end = first + extents.bytes();
                for start in (first..end).step_by(window as usize) {
                    let span = ByteRange::new(start, end.min(start + window));
                    for (span, halves) in parts_of(span, reader.halfway(&entry.data, span)) {
                        let stages = self.clone().load_window(reader.clone(), entry.clone(), span);
                        let room = room.clone();
                        let in_room = async move {
                            let _room = room.reserve(halves).await;
                            stages.await
                        };
                        pipeline.push(in_room).await?;
                    }
                }
            }
            pipeline.drain().await?;
        }
        if self.table.within(rest).next().is_some() {
            return Err(other_bytes());
        }
        let mut done = Done { bytes: self.moved.load(Relaxed), ..Done::default() };
        done.traffic.storage = reader.traffic();
        Ok(done)
    }

    async fn load_window(
        self: Arc<Self>,
        reader: Arc<dyn SegmentReader>,
        entry: Arc<Entry>,
        span: ByteRange,
    ) -> Result<(), AggregatorError> {
        let chunks = reader.read_entry(&entry, span, None).await?;
        self.host.step(Step::WindowFilled).await;
        self.host.step(Step::RankCopying).await;
        let range = entry.extents.unpack(span);
        let places = chunks.iter().map(|chunk| &chunk[..]);
        self.lender.give(self.id.attempt, [range], places).map_err(SheafError::from)?;
        self.moved.fetch_add(span.len(), Relaxed);
        Ok(())
    }
}
