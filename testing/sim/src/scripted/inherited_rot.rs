//! A few bits rot on one disk, where a sample is unlikely to find them. A save or a close then inherits
//! them, and its checkpoint must survive the loss of another server. So must a whole save after a disk's
//! stamp has rotted.

use std::sync::Arc;
use std::time::Duration;

use sheaf_coordinator::OpenFlags;
use sheaf_core::{Checkpoint, ServerId};
use sheaf_net::Step;
use sheaf_server::STAMP;

use super::{next_seal, run, save};
use crate::fault_log::Effect;
use crate::owner::{Ending, Owner};
use crate::pattern::{File, Plan, Verb};
use crate::times::SECOND;
use crate::world::{Condition, Site, Trigger, World};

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

/// Bits rot in a save's first objects, which are synced and have yet to be read back. Perhaps another server
/// holds the round of syncs up meanwhile.
pub async fn rot_before_read_back(world: &Arc<World>) {
    let rot_once_synced = async {
        let mut servers = world.cluster.servers.clone();
        world.rng.shuffle(&mut servers);
        if world.rng.one_in(2) {
            next_seal(world).await;
            return flip_bits(world, servers[0].id);
        }
        world.triggers.wait_for(Trigger::Step(Step::ServerSealing), 0).await;
        let (slow, delay) = (Site::Server(servers[1].id), SECOND / 10);
        world.fault_log.add(slow, Effect::Paused, world.now(), delay);
        let _hung = world.impose(&[Condition::Hung(slow, None)]);
        world.sleep(delay).await;
        world.count("rot within the round of syncs");
        flip_bits(world, servers[0].id);
    };
    let file = File::dense("climate", 48 * world.cluster.stripe);
    tokio::join!(biased; rot_once_synced, save(world, &file, 1));
}

async fn rot(world: &World) {
    flip_bits(world, world.rng.pick(&world.cluster.servers).id);
    world.sleep(SECOND).await;
}

fn flip_bits(world: &World, id: ServerId) {
    world.fault_log.add(Site::Server(id), Effect::Rotted, world.now(), Duration::ZERO);
    (0..world.rng.within(1..=4)).for_each(|_| world.rot.strike(world, id));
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
