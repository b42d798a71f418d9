//! A restart finds that `DIR/FILE` has been deleted, and is paused just before it puts the newest image
//! back. It wakes once another job has saved the next checkpoint, and must not replace that one.

use std::sync::Arc;
use std::time::Duration;

use sheaf_core::Checkpoint;
use sheaf_net::Step;

use crate::Promise;
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Actor, Caching, Process, Trigger, World};

/// Longer than a save waits for the turn, and shorter than a rank may be silent.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(10);

pub async fn play(world: &Arc<World>) {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    world.folder.flat_files.watch(&file);
    let start = |lane, verb| {
        let plan = Plan::whole(&world.rng, &file, verb, file.limit);
        Job::start(world, lane, Script::Fixed(vec![plan]))
    };
    let save = |number| Verb::Save { number: Checkpoint(number), inherit: true };
    start(0, save(1)).ended().await;
    world.folder.tree.lock().purge("", |path| path == file.name);
    world.folder.tree.lock().sync_all();
    world.folder.flat_files.changed(world, &file.name, &Actor::Person);

    let restart = start(0, Verb::Load(None));
    let reader = pause_at(world, Step::Publishing).await;
    let next = start(1, save(2));
    // The saver waits here, since its tidying up would otherwise stop the reader by chance.
    let saver = pause_at(world, Step::Published).await;
    reader.resume();
    restart.ended().await;
    saver.resume();
    next.ended().await;
    if next.statuses() != [Some(Ok(()))] {
        world.violate(Promise::Progress, "a paused restart has failed another job's save");
    }
    world.folder.flat_files.check_settled(world, &file.name);
}

pub async fn pause_at(world: &World, step: Step) -> Arc<Process> {
    let process = world.triggers.wait_for(Trigger::Step(step), 0).await.expect("a job takes steps");
    world.fault_log.add(process.site, Effect::Paused, world.now(), LONGEST_PAUSE);
    process.pause();
    process
}
