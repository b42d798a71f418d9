//! A folder with the highest latency that is ever drawn. A call that makes too many round trips in a row
//! then breaks its limit on time, although nothing else is wrong.

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::OpenFlags;
use sheaf_core::folder::Format;
use sheaf_core::{Checkpoint, Cluster};
use sheaf_net::Step;

use super::troubled_closes::written_draft;
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::owner::{Ending, Owner};
use crate::pattern::{File, Plan, Verb};
use crate::rng::SharedRng;
use crate::scripted::in_blocks;
use crate::times::FOR_EVER;
use crate::world::{Caching, Room, Site, Trigger, World};

pub const LATENCY: Duration = Duration::from_millis(10);

/// It keeps one checkpoint.
pub fn cluster(rng: &SharedRng, stripe: u64) -> Cluster {
    Cluster { stripe, ..super::cluster_that_keeps(rng, Format::Segments, 1) }
}

/// One rank reads what long tasks have saved. With some domains that is 4,000 files.
pub async fn read_alone(world: &Arc<World>) {
    let file = start(world, 12 * 512);
    run(world, in_blocks(world, &file, 12)).await;
    run(world, Plan::whole(&world.rng, &file, Verb::Load(None), file.limit)).await;
}

/// The folder slows down just as a save has been written. The read-back never stands still, so it must be
/// waited for, and the older checkpoint must then expire.
pub async fn read_back_slowly(world: &Arc<World>) {
    // One node reads back by itself, and two share the work.
    let ranks = world.rng.pick(&[2, 4]);
    let file = start(world, ranks * 1024);
    let save = |number| {
        let verb = Verb::Save { number: Checkpoint(number), inherit: false };
        run(world, Plan { verb, ..in_blocks(world, &file, ranks) }.incompressible())
    };
    world.set_latency(LATENCY / 100);
    save(1).await;
    // No promise says how long such a save takes.
    world.fault_log.add(Site::Catalog, Effect::Waiting, world.now(), FOR_EVER);
    let slow_down = async {
        world.triggers.wait_for(Trigger::Step(Step::Written), 0).await;
        world.set_latency(LATENCY * 6);
    };
    tokio::join!(biased; slow_down, save(2));
    if world.history.kept(&file.name).len() != 1 {
        world.violate(Promise::Healing, "the older checkpoint has not expired");
    }
}

/// The copy of a base must read each of its indexes only a few times, and not once for each window.
pub async fn copy_base(world: &Arc<World>) {
    let file = start(world, 384);
    run(world, in_blocks(world, &file, 12).incompressible()).await;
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

async fn run(world: &Arc<World>, plan: Plan) {
    Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
}
