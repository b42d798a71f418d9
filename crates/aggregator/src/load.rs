//! The stages of a load: each window is *fetched* from storage, and *given* to the ranks while the next
//! ones are fetched.
//!
//! A window is read whole, and checked, before any of it goes to a rank.

use std::sync::Arc;

use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::table::Overlaps;
use sheaf_core::timeouts;
use sheaf_core::window::Window;
use sheaf_net::{Buffer, Permit, Step};

use crate::pipeline::{Overlap, Pipeline};
use crate::walker::Walker;

pub async fn load(walker: Arc<Walker>) -> Result<Done, AggregatorError> {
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
    let buffer = fetch(&walker, &window, buffer).await?;
    walker.resources.host.step(Step::WindowFilled).await;
    walker.give(&window, home_share, buffer.freeze()).await
}

/// Reads `window` into `buffer`.
async fn fetch(
    walker: &Walker,
    window: &Window,
    mut buffer: Buffer,
) -> Result<Buffer, AggregatorError> {
    let (host, transit) = (&walker.resources.host, &walker.resources.memory.transit);
    let Some(cached) = walker.image.cached_window(&window.extents, transit).await? else {
        return Ok(walker.image.read_window(&window.extents, buffer, transit).await?);
    };
    // One thread reads, checks and copies each part, so its bytes stay in one core's cache.
    let read = async move { cached.read(&mut buffer).await.map(|()| buffer) };
    let mut reading = host.thread(read);
    // A thread that is stuck in a call cannot say so itself.
    if let Some(buffer) = host.timeout(timeouts::STRAND_STALL, &mut reading).await {
        return Ok(buffer?);
    }
    tracing::warn!("waiting for the file system, which has not answered a read");
    Ok(reading.await?)
}
