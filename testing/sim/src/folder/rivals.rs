//! Two jobs save different numbers over one base, each with half of the bytes. The first to get the
//! turn is held until the other has it too, or is tired of waiting. Only one of them may commit.
//!
//! The other may die in its turn. The first must then commit after all, unless it dies too as it goes on.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::{Host, Step};

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::SECOND;
use crate::world::{Caching, Death, Process, Trigger, World};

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
    let (.., have_both_died) =
        tokio::join!(biased; first.ended(), second.ended(), hold_the_first(world, host));
    let successes = [first, second].into_iter().filter(|job| job.statuses() == [Some(Ok(()))]);
    let fewest = usize::from(!have_both_died);
    if !(fewest..=1).contains(&successes.count()) {
        world.violate(Promise::NoCollateralDamage, "of two rivals, exactly one must commit");
    }
}

/// Says whether it has killed the coordinators of both.
async fn hold_the_first(world: &World, host: &Host) -> bool {
    let turn_taken = || world.triggers.wait_for(Trigger::Step(Step::TurnTaken), 0);
    let kill = |process: &Process| {
        world.fault_log.add(process.site, Effect::Fatal, world.now(), Duration::ZERO);
        process.kill(Death::Killed);
    };
    let Some(holder) = turn_taken().await else { return false };
    // One of these is shorter than a rival waits for the turn, and the other is longer.
    let pause = SECOND * world.rng.pick(&[1, 3]);
    world.fault_log.add(holder.site, Effect::Paused, world.now(), pause);
    holder.pause();
    let rival = host.timeout(pause, turn_taken()).await.flatten();
    holder.resume();
    let Some(rival) = rival.filter(|_| world.rng.one_in(2)) else { return false };
    kill(&rival);
    world.count("rivals that died in their turn");
    if world.rng.one_in(2) {
        return false;
    }
    let step = world.triggers.wait_for(Trigger::FileCall, world.rng.within(0..=150));
    let is_under_way = host.timeout(SECOND, step).await.flatten().is_some();
    if is_under_way {
        kill(&holder);
    }
    is_under_way
}
