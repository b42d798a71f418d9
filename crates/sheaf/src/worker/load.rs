//! Loading a strand from segments that hold just its bytes.
//!
//! The leader has only guessed that they do. So each entry is compared with the rank's next pieces before
//! it is read, and the strand succeeds only if none is left over.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sheaf_aggregator::Pipeline;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Entry, Segment};
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::{ByteRange, SheafError, Status};
use sheaf_net::Step;
use sheaf_store::SegmentReader;

use super::RunningStrand;

fn other_bytes() -> AggregatorError {
    Status::Invalid.because("the segments hold other bytes than it asks for").into()
}

impl RunningStrand {
    pub(super) async fn load(
        self: Arc<Self>,
        reader: Arc<dyn SegmentReader>,
        segments: &[Arc<Segment>],
    ) -> Result<Done, AggregatorError> {
        let mut rest = self.range;
        for segment in segments {
            let entries = reader.entries(segment).await?;
            let first = entries.first().ok_or_else(other_bytes)?;
            let (overlap, window) = self.pace(reader.is_copied(&first.data).await);
            let mut pipeline = Pipeline::new(&self.host, overlap);
            for entry in entries.into_iter().map(Arc::new) {
                let extents: Extents = entry.extents.within(self.range).collect();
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
                    let stages = self.clone().load_window(reader.clone(), entry.clone(), span);
                    pipeline.push(stages).await?;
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
