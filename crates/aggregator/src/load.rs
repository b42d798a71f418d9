//! The stages of a load: each window is *fetched* from storage, and *given* to the ranks while the next
//! ones are fetched.
//!
//! A window is read whole, and checked, before any of it goes to a rank. If this node alone wants a cell, and
//! wants nearly all of it, the windows are [sheets](sheaf_core::sheets). Otherwise a walk cuts them.

use std::sync::Arc;

use sheaf_core::extents::Extents;
use sheaf_core::listing::NodeLists;
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::sheets::{Sheets, wanted_by_each};
use sheaf_core::table::Overlaps;
use sheaf_core::window::Window;
use sheaf_core::{ByteRange, NodeId, SheafError, Status, timeouts};
use sheaf_net::{Buffer, Permit, Step};

use crate::pipeline::{Overlap, Pipeline};
use crate::walker::Walker;

pub async fn load(walker: Walker) -> Result<Done, AggregatorError> {
    let cluster = &walker.resources.cluster;
    if let Some((node, lists)) = walker.lists_at_home()
        && let Some(sheets) = Sheets::of(cluster, &lists, walker.range, walker.image.manifest())
    {
        return load_sheets(walker, node, lists, sheets).await;
    }
    let walker = Arc::new(walker);
    let mut walk = walker.walk(Overlaps::Allow);
    let mut pipeline = Pipeline::new(&walker.resources.host, Overlap::BY_BUDGET);
    while let Some((window, room)) = walker.next_window(&mut walk).await? {
        pipeline.push(load_window(walker.clone(), window, room)).await?;
    }
    pipeline.drain().await?;
    Ok(walker.done())
}

async fn load_window(
    walker: Arc<Walker>,
    window: Window,
    room: Permit,
) -> Result<(), AggregatorError> {
    let home_share = walker.home_share(&window);
    let buffer = walker.buffer_for(&window, home_share.as_ref())?.holding(room);
    let buffer = fetch(&walker, &window.extents, buffer).await?;
    walker.counter.note_move();
    walker.resources.host.step(Step::WindowFilled).await;
    walker.give(&window, home_share, buffer.freeze()).await
}

async fn load_sheets(
    mut walker: Walker,
    node: NodeId,
    lists: NodeLists,
    sheets: Sheets,
) -> Result<Done, AggregatorError> {
    let resources = walker.resources.clone();
    // Sheets need no list of the ranks', and many of them read the indexes side by side.
    walker.image.borrow_for_indexes(&resources.memory.listings);
    let (walker, lists) = (Arc::new(walker), Arc::new(lists));
    let mut pipeline = Pipeline::new(&resources.host, Overlap::BY_BUDGET);
    for range in sheets.ranges(resources.cluster.group_bytes()) {
        // A short one counts for more, so that few are on their way.
        let length = range.len().max(resources.cluster.stripe) as usize;
        let room = resources.memory.windows.reserve(Buffer::footprint(length)).await;
        pipeline.push(load_sheet(walker.clone(), node, lists.clone(), range, room)).await?;
    }
    pipeline.drain().await?;
    Ok(walker.done())
}

async fn load_sheet(
    walker: Arc<Walker>,
    node: NodeId,
    lists: Arc<NodeLists>,
    range: ByteRange,
    room: Permit,
) -> Result<(), AggregatorError> {
    let (length, given) = (range.len() as usize, lists.bytes_within(range) as usize);
    let leader = walker.nodes.local(node);
    let new_sheet = || leader.map_or_else(|| Buffer::new(length), |it| it.slot(length, given));
    let sheet = match fetch(&walker, &Extents::from_iter([range]), new_sheet()?.holding(room)).await
    {
        // The damage may be in bytes that nobody wants.
        Err(damage) if damage.status == Status::Corrupt => {
            let room = walker.resources.memory.windows.reserve(Buffer::footprint(length)).await;
            fetch_only_wanted(&walker, &lists, range, new_sheet()?.holding(room)).await?
        }
        sheet => sheet?,
    };
    let sheet = sheet.freeze();
    walker.resources.host.step(Step::WindowFilled).await;
    let attempt = walker.attempt;
    walker.nodes.ask_local(node, |leader| leader.deal(attempt, &lists, range.start, sheet)).await?;
    walker.count(node, given, 0);
    Ok(())
}

/// Fills the `sheet` of a `range` with the bytes that the `lists` have, rank by rank, and with zeros between them.
async fn fetch_only_wanted(
    walker: &Walker,
    lists: &NodeLists,
    range: ByteRange,
    mut sheet: Buffer,
) -> Result<Buffer, SheafError> {
    /// No list is longer, since it may take a few bytes for each byte that it names.
    const STEP: u64 = 256 << 10;
    let (layout, transit) = (Extents::from_iter([range]), &walker.resources.memory.transit);
    sheet.fill(0);
    for start in (range.start..range.end).step_by(STEP as usize) {
        let part = ByteRange::new(start, range.end.min(start + STEP));
        for wanted in wanted_by_each(lists, part) {
            walker.image.read_over(&wanted, &layout, &mut sheet, transit).await?;
        }
    }
    Ok(sheet)
}

/// Reads the `wanted` bytes into `buffer`.
async fn fetch(
    walker: &Walker,
    wanted: &Extents,
    mut buffer: Buffer,
) -> Result<Buffer, SheafError> {
    let (host, transit) = (&walker.resources.host, &walker.resources.memory.transit);
    let Some(cached) = walker.image.cached_window(wanted, transit).await? else {
        return walker.image.read_window(wanted, buffer, transit).await;
    };
    // One thread reads, checks and copies each part, so its bytes stay in one core's cache.
    let read = async move { cached.read(&mut buffer).await.map(|()| buffer) };
    let mut reading = host.thread(read);
    // A thread that is stuck in a call cannot say so itself.
    if let Some(buffer) = host.timeout(timeouts::STRAND_STALL, &mut reading).await {
        return buffer;
    }
    tracing::warn!("waiting for the file system, which has not answered a read");
    reading.await
}
