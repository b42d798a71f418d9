//! A server loses power before it has sealed a rank's write to a draft, and another then loses its disk.
//! Only one disk is lost, so the close should commit.

use std::time::Duration;

use sheaf_coordinator::{DraftChange, OpenFlags, StoreClient};
use sheaf_core::extents::Extents;
use sheaf_core::{ByteRange, FileName, Rank, SheafError};
use sheaf_net::Host;

use crate::Promise;
use crate::fault_log::Effect;
use crate::times::SECOND;
use crate::world::{Site, World};

pub async fn play(world: &World, host: &Host) {
    if let Err(error) = write_and_close(world, host).await {
        world.violate(Promise::Progress, format!("nothing excuses {error:?}"));
    }
}

async fn write_and_close(world: &World, host: &Host) -> Result<(), SheafError> {
    let client = StoreClient::new(host, world.cluster.clone(), world.ledger(host));
    let flags = OpenFlags { create: true, ..OpenFlags::default() };
    // The model of the files follows only the saves of jobs.
    world.history.ignore_catalog(true);
    let (draft, ticket) = client.draft_in(None, &FileName::new("climate")?, flags).await?;
    let access = client.access(&ticket, Rank(0));
    let (writer, length) = (access.writer(), world.cluster.group_bytes());
    let extents = Extents::from_iter([ByteRange::at(0, length)]);
    let stored = access.put(&*writer, extents, vec![7; length as usize].into()).await?;
    let [restarted, lost] = [0, 1].map(|stripe| stored.0.data.groups()[0].stripes[stripe].server);

    world.switch_off(Site::Server(restarted));
    world.sleep(SECOND).await;
    let segments = vec![access.finish(&*writer, vec![stored]).await?];
    access.revise(ticket.revision, &mut DraftChange { segments, ..DraftChange::default() }).await?;

    world.fault_log.add(Site::Server(lost), Effect::Lost, world.now(), Duration::ZERO);
    world.disk(lost).wipe();
    world.switch_off(Site::Server(lost));
    world.sleep(SECOND).await;
    draft.commit(0).await
}
