//! `sheaf rm --after` is paused in its turn, and wakes once a job has taken that and saved. It must leave
//! the new image alone: when a person removes its directory, the next save may still replace `DIR/FILE`.

use std::sync::Arc;

use sheaf_core::Checkpoint;
use sheaf_net::Step;

use super::after_faults::check_next_save;
use super::late_restart::pause_at;
use super::people::remove_newest;
use super::removals::remove_after;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Caching, World};

pub async fn play(world: &Arc<World>) {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    world.folder.flat_files.watch(&file);
    let save = async |number| {
        let verb = Verb::Save { number: Checkpoint(number), inherit: true };
        let plan = Plan::whole(&world.rng, &file, verb, file.limit);
        Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
    };
    save(1).await;

    let save_meanwhile = async {
        let remover = pause_at(world, Step::Published).await;
        save(2).await;
        remover.resume();
    };
    let go_back = remove_after(world, &file, world.history.kept(&file.name).pop());
    tokio::join!(biased; save_meanwhile, go_back);
    remove_newest(world, &file);
    check_next_save(world, &file).await;
}
