//! Two jobs save different numbers over one base, each with half of the bytes. The first to get the
//! turn is held until the other has it too, or is tired of waiting. Only one of them may commit.

use std::sync::Arc;

use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::{Host, Step};

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::SECOND;
use crate::world::{Caching, Trigger, World};

pub async fn play(world: &Arc<World>, host: &Host) {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    let save = |lane, number, range: ByteRange| {
        let verb = Verb::Save { number: Checkpoint(number), inherit: true };
        let whole = Plan::whole(&world.rng, &file, verb, file.limit);
        Job::start(world, lane, Script::Fixed(vec![Plan { layout: vec![vec![range]], ..whole }]))
    };
    save(0, 1, ByteRange::new(0, file.limit)).ended().await;

    let first = save(0, 2, ByteRange::new(0, file.limit / 2));
    let second = save(1, 3, ByteRange::new(file.limit / 2, file.limit));
    tokio::join!(biased; first.ended(), second.ended(), hold_the_first(world, host));
    let successes = [first, second].into_iter().filter(|job| job.statuses() == [Some(Ok(()))]);
    if successes.count() != 1 {
        world.violate(Promise::NoCollateralDamage, "of two rivals, exactly one must commit");
    }
}

async fn hold_the_first(world: &World, host: &Host) {
    let turn_taken = || world.triggers.wait_for(Trigger::Step(Step::TurnTaken), 0);
    let Some(holder) = turn_taken().await else { return };
    // One of these is shorter than a rival waits for the turn, and the other is longer.
    let pause = SECOND * world.rng.pick(&[1, 3]);
    world.fault_log.add(holder.site, Effect::Paused, world.now(), pause);
    holder.pause();
    host.timeout(pause, turn_taken()).await;
    holder.resume();
}
