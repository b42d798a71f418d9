//! Loading a cell: read each window, and deliver it while the next ones are read.
//!
//! A window is read whole, and checked, before any of it goes to a rank.

use std::sync::Arc;

use futures::future::try_join;
use sheaf_core::message::aggregator::{Done, Trouble};
use sheaf_core::message::job::{Deliver, Direction, Pull};
use sheaf_core::table::Overlaps;
use sheaf_core::window::{Parcel, Window};
use sheaf_net::{Buffer, Permit, Step};

use crate::pipeline::{Pipeline, few_at_a_time};
use crate::walker::{Sources, Walker};

pub async fn load(walker: Arc<Walker>) -> Result<Done, Trouble> {
    let (mut walk, mut pipeline) = (walker.walk(Overlaps::Echo), Pipeline::new());
    while let Some((window, room)) = walker.next_window(&mut walk).await? {
        pipeline.push(walker.aggregator.host.task(load_window(walker.clone(), window, room)))?;
    }
    pipeline.drain().await?;
    Ok(walker.done())
}

async fn load_window(walker: Arc<Walker>, window: Window, room: Permit) -> Result<(), Trouble> {
    let (mut buffer, local) = walker.buffer_for(&window);
    let transit = &walker.aggregator.memory.transit;
    walker.image.read(&window.extents, &mut buffer, transit).await?;
    walker.aggregator.host.step(Step::WindowFilled).await;
    let bytes = buffer.holding(room).freeze();
    if walker.deliver_whole(&window, &bytes).await? {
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

async fn deliver(walker: &Walker, window: &[u8], parcel: Parcel) -> Result<(), Trouble> {
    let (node, permit) = (walker.holders[parcel.source], walker.room_for(&parcel).await);
    let mut bytes = Buffer::new(parcel.bytes).holding(permit);
    parcel.gather(window, &mut bytes);
    let request = Deliver(Pull { attempt: walker.attempt, shares: parcel.shares });
    walker.nodes.ask(node, request, vec![bytes.freeze()]).await?;
    walker.count(node, parcel.bytes, 0);
    Ok(())
}
