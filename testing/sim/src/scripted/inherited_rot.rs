//! A few bits rot on one disk, where a sample is unlikely to find them. A save or a close then inherits
//! them, and its checkpoint must survive the loss of another server. So must a whole save after a disk's
//! stamp has rotted.

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::OpenFlags;
use sheaf_core::Checkpoint;
use sheaf_server::STAMP;

use super::{run, save};
use crate::fault_log::Effect;
use crate::owner::{Ending, Owner};
use crate::pattern::{File, Plan, Verb};
use crate::times::SECOND;
use crate::world::{Site, World};

pub async fn play(world: &Arc<World>) {
    let file = File::dense("climate", 48 * world.cluster.stripe);
    save(world, &file, 1).await;
    if world.rng.one_in(4) {
        rot_stamp(world).await;
        // A save that inherits has the servers scrub, which would mend the stamp anyway.
        return update(world, &file, file.limit).await;
    }
    if world.rng.one_in(2) {
        rot(world).await;
        return update(world, &file, 8).await;
    }
    let owner = Owner::begin(world, 0, file, OpenFlags::default()).await.expect("all are up");
    // The rot is in the draft's base, or else mostly in its own writes.
    update(world, &owner.draft, world.rng.pick(&[8, owner.draft.limit])).await;
    rot(world).await;
    owner.end(Ending::Commit).await;
}

async fn rot(world: &World) {
    let rng = &world.rng;
    let id = rng.pick(&world.cluster.servers).id;
    world.fault_log.add(Site::Server(id), Effect::Rotted, world.now(), Duration::ZERO);
    for _ in 0..rng.within(1..=4) {
        if world.disk(id).rot(rng.any()).is_some_and(|name| name == STAMP) {
            world.fault_log.note_rotted_stamp(Site::Server(id));
        }
    }
    world.sleep(SECOND).await;
}

async fn rot_stamp(world: &World) {
    let id = world.rng.pick(&world.cluster.servers).id;
    world.count("both stamps rotted");
    world.fault_log.add(Site::Server(id), Effect::Rotted, world.now(), Duration::ZERO);
    world.disk(id).rot_every_byte(STAMP);
    (0..2).for_each(|_| world.fault_log.note_rotted_stamp(Site::Server(id)));
    world.sleep(SECOND / 10).await;
}

/// Saves the first `bytes` of a `file` or a draft, and inherits the rest.
async fn update(world: &Arc<World>, file: &File, bytes: u64) {
    let verb = Verb::Save { number: Checkpoint(100), inherit: true };
    run(world, Plan { size: file.limit, ..Plan::whole(&world.rng, file, verb, bytes) }).await;
}
