//! A rank's part in a [scattered](sheaf_core::scatter) restart: taking bytes layer by layer.
//!
//! A pass starts only when every task of the one before is done. So bytes of an earlier pass than the
//! newest come from a revoked task, have been taken already, and would cover those of a newer layer.

use std::sync::Arc;

use sheaf_core::message::job::Stale;
use sheaf_core::message::post::{ClearRank, PaintRank, Pass, Stroke};
use sheaf_core::message::share::{CopyResult, NotMoved};
use sheaf_core::{AttemptId, ByteRange, MAX_FILE_SIZE};
use sheaf_net::{Incoming, Step};

use super::Lender;

/// The most that one request clears, in units of the lender's budget. The rank answers no ping meanwhile.
const BUDGETS_CLEARED: u64 = 16;
const MAX_CLEARED_PIECES: usize = 1 << 14;
static ZEROS: [u8; 16 << 10] = [0; _];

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
        Incoming { request: ClearRank { attempt, pass, from }, .. }: Incoming<ClearRank>,
    ) -> Result<(u64, u64), NotMoved> {
        self.host.step(Step::RankCopying).await;
        let rest = ByteRange::new(from, MAX_FILE_SIZE);
        let most = BUDGETS_CLEARED * self.budget.total() as u64;
        let extents = self.table(attempt)?.first_extents(rest, most, MAX_CLEARED_PIECES);
        let length = extents.bytes() as usize;
        let zeros_from = |start: usize| &ZEROS[..ZEROS.len().min(length - start)];
        let zeros = (0..length).step_by(ZEROS.len()).map(zeros_from);
        self.in_pass(attempt, pass, || self.give(attempt, extents.iter(), zeros))?;
        Ok((extents.bytes(), extents.hull().end))
    }

    /// Runs `write`, unless the rank has taken bytes of a later pass.
    fn in_pass(
        &self,
        attempt: AttemptId,
        pass: Pass,
        write: impl FnOnce() -> Result<(), NotMoved>,
    ) -> Result<(), NotMoved> {
        // The lock is held while writing, or a paused thread could still write after a later pass.
        let mut newest = self.newest_pass.lock();
        // A request of another call must not make the rank forget this one's pass.
        self.table(attempt)?;
        if newest.is_some_and(|(of, newest)| of == attempt && newest > pass) {
            return Ok(());
        }
        *newest = Some((attempt, pass));
        write()
    }
}
