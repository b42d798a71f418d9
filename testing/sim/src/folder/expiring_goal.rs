//! `sheaf rm --after N` is paused at any of its calls, and a job saves until N has expired. The command must
//! not take that for damage.

use std::sync::Arc;

use sheaf_core::Checkpoint;

use super::removals::remove_after;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::times::SECOND;
use crate::world::{Caching, Trigger, World};

/// The command has read its goal within so many calls.
const CALLS: u64 = 100;

pub async fn play(world: &Arc<World>) {
    world.start_folder(Caching::default());
    let mut file = File::dense("climate", 4 * world.cluster.stripe);
    file.has_arrays = true;
    world.watch_file(&file.name);
    world.folder.flat_files.watch(&file);
    let save = async |number| {
        let verb = Verb::Save { number: Checkpoint(number), inherit: false };
        let plan = Plan::whole(&world.rng, &file, verb, file.limit);
        Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
    };
    save(1).await;
    let goal = world.history.kept(&file.name).pop();
    save(2).await;

    let save_meanwhile = async {
        let skipped = world.rng.within(0..=CALLS);
        let remover = tokio::select! {
            biased;
            Some(remover) = world.triggers.wait_for(Trigger::FileCall, skipped) => remover,
            () = world.sleep(60 * SECOND) => return,
        };
        remover.pause();
        for number in 1..u64::from(world.cluster.keep) {
            save(2 + number).await;
        }
        remover.resume();
        world.count("goals that expired under a removal");
    };
    let go_back = remove_after(world, &file, goal);
    tokio::join!(biased; save_meanwhile, go_back);
}
