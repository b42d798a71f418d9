//! Saving a cell: the windows that a [`Walker`] cuts from all its ranks' pieces, and from what it inherits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use futures::FutureExt;
use sheaf_core::message::aggregator::{AggregatorError, Done, RunTask};
use sheaf_core::table::Overlaps;
use sheaf_core::window::Walk;
use sheaf_net::{Budget, Buffer};

use crate::pipeline::Overlap;
use crate::saving::{CutWindow, Feed, Saving};
use crate::walker::Walker;

struct CellFeed {
    walker: Arc<Walker>,
    walk: Walk,
    /// Limits the bytes that are being pulled from a cell's only node, while other tasks wait for windows. If
    /// that node is slow, they then still have half of those.
    pulls: Budget,
    /// The room that all its windows so far have taken.
    used: usize,
}

impl Feed for CellFeed {
    async fn next(&mut self) -> Result<Option<CutWindow>, AggregatorError> {
        let Some(window) = self.walker.next_layout(&mut self.walk).await? else { return Ok(None) };
        let bytes = Buffer::footprint(window.extents.bytes() as usize);
        let pull = match self.walker.resources.memory.windows.is_exhausted() {
            true => Some(self.pulls.reserve(bytes).await),
            false => self.pulls.try_reserve(bytes),
        };
        let (memory, room) = (&self.walker.resources.memory, self.walker.room_for(&window));
        self.used += room;
        // A window that is pulled whole needs no room in transit, and so may have that room itself. The first
        // ones do not: the more are placed at once, the more go to servers that have yet to prove slow.
        let is_under_way = self.used > memory.plan.windows;
        let room = match is_under_way && self.walker.whole_parcel(&window).is_some() {
            true => memory.lend(room).await,
            false => memory.windows.reserve(room).await,
        };
        let walker = self.walker.clone();
        let extents = window.extents.clone();
        let take = async move {
            let _pull = pull;
            walker.take(&window, Some(room)).await
        };
        Ok(Some(CutWindow { extents, take: take.boxed() }))
    }
}

/// Saves the walker's cell, in segments that are numbered from `first_serial` on.
pub async fn save(
    walker: Arc<Walker>,
    request: &RunTask,
    first_serial: u32,
) -> Result<Done, AggregatorError> {
    let resources = &walker.resources;
    let serial = AtomicU32::new(first_serial);
    let next_object = || request.object(serial.fetch_add(1, Relaxed));
    let saving = Saving {
        host: &resources.host,
        cluster: &resources.cluster,
        overlap: Overlap::BY_BUDGET,
        encoder: resources.encoder.with(request.compression),
        new_writer: &|_| resources.writer(request, &next_object, walker.counter.clone()),
    };
    let has_one_other_node = walker.holders.len() == 1 && walker.home.is_none();
    // An eighth of all room is for parity.
    let half = resources.memory.plan.for_bytes() * 7 / 16;
    let pulls = Budget::new(if has_one_other_node { half } else { usize::MAX });
    let feed =
        CellFeed { walker: walker.clone(), walk: walker.walk(Overlaps::Refuse), pulls, used: 0 };
    let written = saving.run(feed).await?;
    let mut done = walker.done();
    done.append(written);
    Ok(done)
}

/// Merges the nodes' lists as a save would, which fails if any pieces overlap.
pub async fn check(walker: Arc<Walker>) -> Result<Done, AggregatorError> {
    let mut walk = walker.walk(Overlaps::Refuse);
    while let Some(window) = walker.next_layout(&mut walk).await? {
        walker.counter.note_progress(window.extents.bytes());
    }
    Ok(walker.done())
}
