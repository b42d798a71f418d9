//! A job dies in its save, and the disks are then full for a few seconds. The next save may wait for the
//! dead job's room, but must go on as soon as there is other room.

use std::sync::Arc;
use std::time::Duration;

use sheaf_net::Step;

use super::in_blocks;
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::world::{Death, Site, Trigger, World};

/// The save has found the disks full twice by then, and so waits for the dead job.
const FULL_FOR: Duration = Duration::from_secs(9);
/// One look at the servers' room, an aggregator's longest rest, and time to spare.
const AFTERWARDS: Duration = Duration::from_secs(5);

pub async fn play(world: &Arc<World>) {
    let start = |lane, name| {
        let file = File::dense(name, 8 * world.cluster.stripe);
        Job::start(world, lane, Script::Fixed(vec![in_blocks(world, &file, 2)]))
    };
    let dead = start(0, "ocean");
    world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    let node = Site::Node { lane: 0, node: 0 };
    world.fault_log.add(node, Effect::Fatal, world.now(), Duration::ZERO);
    let ranks = world.executor.living(|site| site == node);
    ranks.iter().for_each(|rank| rank.kill(Death::Killed));
    dead.ended().await;

    for server in &world.cluster.servers {
        let disk = world.disk(server.id);
        disk.limit(Some(disk.used()));
        world.fault_log.add(Site::Server(server.id), Effect::Full, world.now(), FULL_FOR);
    }
    let job = start(1, "climate");
    world.sleep(FULL_FOR).await;
    world.cluster.servers.iter().for_each(|server| world.disk(server.id).limit(None));
    world.sleep(AFTERWARDS).await;
    if job.statuses() != [Some(Ok(()))] {
        let description = format!("with room again, the save has come to {:?}", job.statuses());
        world.violate(Promise::Progress, description);
    }
}
