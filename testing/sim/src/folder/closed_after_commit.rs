//! A flat save has committed, and loses the right to replace `DIR/FILE` before it has done so. A restart
//! finds its turn, and the right comes back at any of the restart's calls. The turn must not end, and so
//! record the save's success, while `DIR/FILE` is the checkpoint before.

use std::sync::Arc;

use sheaf_core::Checkpoint;
use sheaf_net::Step;

use super::late_restart::{LONGEST_PAUSE, pause_at};
use crate::fault_log::Effect;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Caching, Site, Trigger, World};

pub async fn play(world: &Arc<World>) {
    let World { rng, triggers, .. } = &**world;
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    world.folder.flat_files.watch(&file);
    let start = |lane, verb| {
        let plan = Plan::whole(rng, &file, verb, file.limit);
        Job::start(world, lane, Script::Fixed(vec![plan]))
    };
    let save = |number| Verb::Save { number: Checkpoint(number), inherit: true };
    start(0, save(1)).ended().await;

    let second = start(0, save(2));
    let saver = pause_at(world, Step::Renamed).await;
    world.fault_log.add(Site::Catalog, Effect::Unwritable, world.now(), LONGEST_PAUSE);
    let closed = world.close_folder();
    let restart = start(1, Verb::Load(None));
    let reopen = async move {
        triggers.wait_for(Trigger::Step(Step::Publishing), 0).await;
        triggers.wait_for(Trigger::FileCall, rng.within(0..=20)).await;
        drop(closed);
        world.count("folders opened again under a restart");
        restart.ended().await;
    };
    tokio::select! {
        biased;
        _ = triggers.wait_for(Trigger::Step(Step::Published), 0) => {
            world.count("commits finished by a restart");
            world.folder.flat_files.check_settled(world, &file.name);
        }
        () = reopen => {}
        () = world.sleep(LONGEST_PAUSE / 2) => {}
    }
    saver.resume();
    second.ended().await;
    world.folder.flat_files.check_settled(world, &file.name);
}
