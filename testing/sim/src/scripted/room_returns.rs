//! A job dies in its save, and the disks are then full for a few seconds. The next save may wait for the
//! dead job's room, but must go on as soon as there is other room, or it has lost to a rival.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Status;
use sheaf_net::Step;

use super::in_blocks;
use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::File;
use crate::times::FOR_EVER;
use crate::world::{Death, Site, Trigger, World};

/// The save has found the disks full twice by then, and so waits for the dead job.
const FULL_FOR: Duration = Duration::from_secs(9);
/// One look at the servers' room, an aggregator's longest rest, and time to spare.
const AFTERWARDS: Duration = Duration::from_secs(5);

pub async fn play(world: &Arc<World>) {
    kill_a_save(world).await;
    fill_disks(world, FULL_FOR);
    let job = start(world, 1, "climate");
    world.sleep(FULL_FOR).await;
    world.cluster.servers.iter().for_each(|server| world.disk(server.id).limit(None));
    world.sleep(AFTERWARDS).await;
    if job.statuses() != [Some(Ok(()))] {
        let description = format!("with room again, the save has come to {:?}", job.statuses());
        world.violate(Promise::Progress, description);
    }
}

/// A rival commits just after the save has opened, and the disks then stay full.
pub async fn lose_to_rival(world: &Arc<World>) {
    kill_a_save(world).await;
    let loser = start(world, 1, "climate");
    let opened = world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    let root = opened.expect("the save opens");
    world.fault_log.add(root.site, Effect::Paused, world.now(), Duration::from_secs(1));
    root.pause();
    start(world, 2, "climate").ended().await;
    fill_disks(world, FOR_EVER);
    root.resume();
    world.sleep(FULL_FOR + AFTERWARDS).await;
    if loser.statuses() != [Some(Err(Status::Conflict))] {
        let description = format!("the save that has lost has come to {:?}", loser.statuses());
        world.violate(Promise::Progress, description);
    }
}

fn start(world: &Arc<World>, lane: usize, name: &str) -> Arc<Job> {
    let file = File::dense(name, 8 * world.cluster.stripe);
    Job::start(world, lane, Script::Fixed(vec![in_blocks(world, &file, 2)]))
}

async fn kill_a_save(world: &Arc<World>) {
    let dead = start(world, 0, "ocean");
    world.triggers.wait_for(Trigger::Step(Step::Opened), 0).await;
    let node = Site::Node { lane: 0, node: 0 };
    world.fault_log.add(node, Effect::Fatal, world.now(), Duration::ZERO);
    let ranks = world.executor.living(|site| site == node);
    ranks.iter().for_each(|rank| rank.kill(Death::Killed));
    dead.ended().await;
}

fn fill_disks(world: &World, length: Duration) {
    for server in &world.cluster.servers {
        let disk = world.disk(server.id);
        disk.limit(Some(disk.used()));
        world.fault_log.add(Site::Server(server.id), Effect::Full, world.now(), length);
    }
}
