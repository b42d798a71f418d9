//! A folder with the highest latency that is ever drawn. A call that makes too many round trips in a row
//! then breaks its limit on time, although nothing else is wrong.

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::OpenFlags;

use super::troubled_closes::written_draft;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::owner::{Ending, Owner};
use crate::pattern::File;
use crate::scripted::in_blocks;
use crate::times::FOR_EVER;
use crate::world::{Caching, Room, Site, World};

const LATENCY: Duration = Duration::from_millis(10);

/// The copy of a base must read each of its indexes only a few times, and not once for each window.
pub async fn copy_base(world: &Arc<World>) {
    let file = start(world, 384);
    let save = in_blocks(world, &file, 12).incompressible();
    Job::start(world, 0, Script::Fixed(vec![save])).ended().await;
    world.start_from_here();
    if Owner::begin(world, 1, file, OpenFlags::default()).await.is_some() {
        world.count("copied bases");
    }
}

/// The open spends the whole reserve, and then waits for the dead job's room. It must be refused in time.
pub async fn open_when_full(world: &Arc<World>) {
    let file = start(world, 4);
    written_draft(world, &file).await.end(Ending::Abandon).await;
    *world.folder.room.lock() = Room::OverQuota;
    world.fault_log.add(Site::Catalog, Effect::Full, world.now(), FOR_EVER);
    Owner::begin(world, 1, file, OpenFlags { create: true, ..OpenFlags::default() }).await;
}

fn start(world: &Arc<World>, stripes: u64) -> File {
    world.set_latency(LATENCY);
    world.start_folder(Caching::default());
    world.watch_file("climate");
    File::dense("climate", stripes * world.cluster.stripe)
}
