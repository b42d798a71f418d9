//! Loading a cell: read each window, and deliver it while the next ones are read.
//!
//! A window is read whole, and checked, before any of it goes to a rank.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use sheaf_core::message::aggregator::{AggregatorError, Done};
use sheaf_core::message::job::{Deliver, Direction, Pull};
use sheaf_core::table::Overlaps;
use sheaf_core::window::{Parcel, Window};
use sheaf_net::{Buffer, Permit, Step};

use crate::pipeline::{Pipeline, few_at_a_time};
use crate::shared::LocalPart;
use crate::walker::{Sources, Walker};

pub async fn load(walker: Arc<Walker>) -> Result<Done, AggregatorError> {
    let (mut walk, mut pipeline) = (walker.walk(Overlaps::Allow), Pipeline::new());
    while let Some((window, room)) = walker.next_window(&mut walk).await? {
        pipeline.push(walker.resources.host.task(load_window(walker.clone(), window, room)))?;
    }
    pipeline.drain().await?;
    Ok(walker.done())
}

async fn load_window(
    walker: Arc<Walker>,
    window: Window,
    room: Permit,
) -> Result<(), AggregatorError> {
    let transit = &walker.resources.memory.transit;
    if walker.goes_whole(&window)
        && let Some((chunks, _permit)) =
            walker.image.read_runs(&window.extents, None, transit).await?
    {
        walker.resources.host.step(Step::WindowFilled).await;
        if walker.deliver_whole(&window, chunks).await? {
            return Ok(());
        }
    }
    let (buffer, local) = read(&walker, &window).await?;
    walker.resources.host.step(Step::WindowFilled).await;
    let bytes = buffer.holding(room).freeze();
    if walker.deliver_whole(&window, vec![bytes.clone()]).await? {
        return Ok(());
    }
    let in_parcels = |sources| {
        let parcels = walker.parcels(&window, sources);
        few_at_a_time(parcels.map(|parcel| deliver(&walker, &bytes, parcel)), drop)
    };
    let others = Sources::AllBut(local.as_ref().map(|part| part.source));
    let copied = walker.copy_local(local, Direction::FromWindow);
    let (left, ()) = try_join(copied, in_parcels(others)).await?;
    in_parcels(Sources::Only(left)).await
}

/// Into shared memory, stripes are received straight into their places if they can be.
async fn read<'a>(
    walker: &'a Walker,
    window: &Window,
) -> Result<(Buffer, Option<LocalPart<'a>>), AggregatorError> {
    let (image, transit) = (&walker.image, &walker.resources.memory.transit);
    let (mut buffer, mut local) = walker.buffer_for(window)?;
    if let Some(part) = &local
        && walker.fill_local(window, part).await?
    {
        return Ok((buffer, local));
    }
    let start = buffer.as_ptr().addr();
    if local.is_some()
        && let Some((chunks, _permit)) =
            image.read_runs(&window.extents, Some(&mut buffer), transit).await?
    {
        let follows =
            |end, chunk: &Bytes| (chunk.as_ptr().addr() == end).then(|| end + chunk.len());
        if chunks.iter().try_fold(start, follows).is_none() {
            // A stripe was rebuilt, and its server's late answer may yet land in `buffer`.
            let (mut other, local) = walker.buffer_for(window)?;
            chunks.iter().fold(0, |start, chunk| {
                other[start..][..chunk.len()].copy_from_slice(chunk);
                start + chunk.len()
            });
            return Ok((other, local));
        }
        drop(chunks);
        if buffer.rejoin() {
            return Ok((buffer, local));
        }
        // A reader has kept a share of some chunk.
        (buffer, local) = walker.buffer_for(window)?;
    }
    image.read(&window.extents, &mut buffer, transit).await?;
    Ok((buffer, local))
}

async fn deliver(walker: &Walker, window: &[u8], parcel: Parcel) -> Result<(), AggregatorError> {
    let (node, permit) = (walker.holders[parcel.source], walker.room_for(&parcel).await);
    let mut bytes = Buffer::new(parcel.bytes)?.holding(permit);
    parcel.gather(window, &mut bytes);
    let request = Deliver(Pull { attempt: walker.attempt, ranks: parcel.ranks });
    walker.nodes.ask(node, request, vec![bytes.freeze()]).await?;
    walker.count(node, parcel.bytes, 0);
    Ok(())
}
