//! Saving a cell: pull each window, and write it while the next ones arrive.
//!
//! Every byte of a window's buffer is filled before it is written: the gaps from the layers that
//! are compacted, and the rest from the ranks. Nothing here counts until it is committed.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use sheaf_core::image::Entry;
use sheaf_core::message::aggregator::{AggregatorError, Done, RunTask};
use sheaf_core::message::job::{Direction, Pull};
use sheaf_core::table::Overlaps;
use sheaf_core::window::{IndexRoom, Parcel, Walk, Window};
use sheaf_net::{Buffer, Permit, Step};
use sheaf_store::SegmentWriter;

use crate::nodes::wrong_length;
use crate::pipeline::{Pipeline, few_at_a_time};
use crate::walker::{Sources, Walker};

/// Saves the walker's cell, in segments that are numbered from `first_serial` on.
pub async fn save(
    walker: Arc<Walker>,
    request: &RunTask,
    first_serial: u32,
) -> Result<Done, AggregatorError> {
    let mut walk = walker.walk(Overlaps::Refuse);
    let (mut segments, mut written) = (Vec::new(), 0);
    loop {
        let writer = walker.resources.writer(request, first_serial + segments.len() as u32);
        let entries = fill_segment(&walker, &mut walk, &writer).await?;
        if entries.is_empty() {
            let mut done = Done { segments, ..walker.done() };
            done.traffic.storage += written;
            return Ok(done);
        }
        segments.push(writer.finish(&entries, &[]).await?);
        written += writer.traffic();
    }
}

/// Writes windows until the cell ends, or the index is as large as a reader should have to hold.
async fn fill_segment(
    walker: &Arc<Walker>,
    walk: &mut Walk,
    writer: &Arc<dyn SegmentWriter>,
) -> Result<Vec<Entry>, AggregatorError> {
    let (host, cluster) = (&walker.resources.host, &walker.resources.cluster);
    let mut pipeline = Pipeline::new();
    let mut index_room = IndexRoom::of(cluster);
    while !index_room.is_used_up()
        && let Some((window, room)) = walker.next_window(walk).await?
    {
        index_room.take(&window.extents);
        pipeline.push(host.task(save_window(walker.clone(), writer.clone(), window, room)))?;
        pipeline.hold_until_first(writer.windows_on_trust()).await?;
    }
    pipeline.drain().await
}

async fn save_window(
    walker: Arc<Walker>,
    writer: Arc<dyn SegmentWriter>,
    window: Window,
    room: Permit,
) -> Result<Entry, AggregatorError> {
    let bytes = match walker.pull_whole(&window).await? {
        Some(bytes) => bytes,
        None => assemble(&walker, &window).await?,
    };
    walker.resources.host.step(Step::WindowFilled).await;
    let data = writer.put_window(&window.extents, room.cover(bytes)).await?;
    Ok(Entry { data, extents: window.extents })
}

/// This node's ranks fill their places, if they can, while the other nodes' parcels arrive.
async fn assemble(walker: &Walker, window: &Window) -> Result<Bytes, AggregatorError> {
    let (mut buffer, local) = walker.buffer_for(window)?;
    let transit = &walker.resources.memory.transit;
    walker.image.read_over(&window.gaps, &window.extents, &mut buffer, transit).await?;
    walker.counter.note_progress(window.gaps.bytes());
    let others = Sources::AllBut(local.as_ref().map(|part| part.source));
    let copied = walker.copy_local(local, Direction::ToWindow);
    let (left, ()) = try_join(copied, pull_parcels(walker, window, others, &mut buffer)).await?;
    pull_parcels(walker, window, Sources::Only(left), &mut buffer).await?;
    Ok(buffer.freeze())
}

async fn pull_parcels(
    walker: &Walker,
    window: &Window,
    sources: Sources,
    buffer: &mut Buffer,
) -> Result<(), AggregatorError> {
    let pulls = walker.parcels(window, sources).map(|parcel| pull(walker, parcel));
    // This node's ranks are filling their own places meanwhile, so only the parcel's are borrowed.
    let scatter = |(parcel, bytes, _permit): (Parcel, Bytes, Permit)| {
        parcel.for_each_piece(|from, to| buffer.range_mut(to).copy_from_slice(&bytes[from]));
    };
    few_at_a_time(pulls, scatter).await
}

async fn pull(
    walker: &Walker,
    mut parcel: Parcel,
) -> Result<(Parcel, Bytes, Permit), AggregatorError> {
    let (node, permit) = (walker.holders[parcel.source], walker.room_for(&parcel).await);
    let request = Pull { attempt: walker.attempt, ranks: std::mem::take(&mut parcel.ranks) };
    let ((), bytes) = walker.nodes.ask(node, request, Vec::new()).await?;
    if bytes.len() != parcel.bytes {
        return Err(wrong_length(node));
    }
    walker.count(node, parcel.bytes, 0);
    Ok((parcel, bytes, permit))
}

/// Merges the nodes' lists as a save would, which fails if any pieces overlap.
pub async fn check(walker: Arc<Walker>) -> Result<Done, AggregatorError> {
    let mut walk = walker.walk(Overlaps::Refuse);
    while let Some(window) = walker.next_layout(&mut walk).await? {
        walker.counter.note_progress(window.extents.bytes());
    }
    Ok(walker.done())
}
