//! A rank's part in a [scattered](sheaf_core::scatter) restart: taking bytes layer by layer.

use std::sync::Arc;

use sheaf_core::extents::Extents;
use sheaf_core::fills::{self, Fill};
use sheaf_core::message::job::Stale;
use sheaf_core::message::post::{ClearRank, PaintRank, Pass, Stroke};
use sheaf_core::message::share::{CopyResult, NotMoved};
use sheaf_core::scatter::TakenPasses;
use sheaf_core::{AttemptId, ByteRange, MAX_FILE_SIZE};
use sheaf_net::{Incoming, Step};

use super::Lender;

/// The most that one request clears, in units of the lender's budget. The rank answers no ping meanwhile.
const BUDGETS_CLEARED: u64 = 16;
const MAX_CLEARED_PIECES: usize = 1 << 14;
/// Pieces are cleared from a sample of their fill that is this long at most.
const SAMPLE: u64 = 16 << 10;

impl Lender {
    pub(super) async fn paint(
        self: Arc<Self>,
        Incoming { request: PaintRank { attempt, strokes }, bulk, .. }: Incoming<PaintRank>,
    ) -> Result<CopyResult, NotMoved> {
        self.host.step(Step::RankCopying).await;
        for stroke in &strokes {
            let Some(slot) = stroke.slot else {
                stroke.lies_within(bulk.len() as u64).then_some(()).ok_or(Stale)?;
                self.paint_from(attempt, stroke, &bulk)?;
                continue;
            };
            let Some(slab) = self.map(slot.memory) else { return Ok(CopyResult::Unavailable) };
            #[allow(unsafe_code)]
            // SAFETY: the leader has lent this slot to its ranks, for reading, until they answer.
            self.paint_from(attempt, stroke, unsafe { slab.bytes(slot.indices()) })?;
        }
        Ok(CopyResult::Copied)
    }

    /// Takes the bytes of `stroke`, which lies within `bytes`.
    fn paint_from(
        &self,
        attempt: AttemptId,
        stroke: &Stroke,
        bytes: &[u8],
    ) -> Result<(), NotMoved> {
        let place = |(range, at): (ByteRange, u32)| &bytes[at as usize..][..range.len() as usize];
        let ranges = stroke.marks.iter().map(|(range, _)| range);
        let give = || self.give(attempt, ranges, stroke.marks.iter().map(place));
        self.in_pass(attempt, stroke.pass, give)
    }

    pub(super) async fn clear(
        self: Arc<Self>,
        Incoming { request: ClearRank { attempt, clearing, from }, .. }: Incoming<ClearRank>,
    ) -> Result<(u64, u64), NotMoved> {
        self.host.step(Step::RankCopying).await;
        let table = self.table(attempt)?;
        let most = BUDGETS_CLEARED * self.budget.total() as u64;
        let (mut bytes, mut pieces, mut next) = (0, 0, from);
        for fill in fills::meeting(&clearing.fills, ByteRange::new(from, MAX_FILE_SIZE)) {
            let rest = ByteRange::new(from.max(fill.range.start), fill.range.end);
            let extents = table.first_extents(rest, most - bytes, MAX_CLEARED_PIECES - pieces);
            if extents.bytes() == 0 {
                continue;
            }
            self.in_pass(attempt, clearing.pass, || self.give_fill(attempt, fill, &extents))?;
            bytes += extents.bytes();
            pieces += extents.count();
            next = extents.hull().end;
            let is_unfinished = extents.bytes() < table.extents().packed(rest).len();
            if is_unfinished || bytes >= most || pieces >= MAX_CLEARED_PIECES {
                break;
            }
        }
        Ok((bytes, next))
    }

    /// Gives `extents` the values that `fill` has there.
    fn give_fill(
        &self,
        attempt: AttemptId,
        fill: &Fill,
        extents: &Extents,
    ) -> Result<(), NotMoved> {
        let period = fill.pattern.len() as u64;
        let mut sample = vec![0; (SAMPLE.min(extents.bytes()) + period) as usize];
        fill.paint(0, &mut sample);
        let sample = &sample;
        let values = extents.iter().flat_map(|range| {
            (range.start..range.end).step_by(SAMPLE as usize).map(move |offset| {
                &sample[ByteRange::at(offset % period, SAMPLE.min(range.end - offset)).indices()]
            })
        });
        self.give(attempt, extents.iter(), values)
    }

    /// Runs `write`, unless the rank has taken bytes of a later pass over the same range.
    fn in_pass(
        &self,
        attempt: AttemptId,
        pass: Pass,
        write: impl FnOnce() -> Result<(), NotMoved>,
    ) -> Result<(), NotMoved> {
        // The lock is held while writing, or a paused thread could still write after a later pass.
        let mut passes = self.passes.lock();
        // A request of another call must not make the rank forget this one's passes.
        self.table(attempt)?;
        passes.take_if(|(of, _)| *of != attempt);
        let (_, taken) = passes.get_or_insert_with(|| (attempt, TakenPasses::default()));
        if taken.admit(pass) { write() } else { Ok(()) }
    }
}
