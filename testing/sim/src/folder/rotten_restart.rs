//! A restart finds that `DIR/FILE` has been deleted. It puts the newest image back, unless that has
//! rotted, or its checksums have: other programs would read it unchecked. The next save mends the file.

use std::sync::Arc;

use sheaf_core::Checkpoint;
use sheaf_core::folder::{flat_image, parse_object};

use super::after_faults::check_next_save;
use crate::Promise;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb};
use crate::world::{Actor, Caching, World};

pub async fn play(world: &Arc<World>) {
    world.start_folder(Caching::default());
    let file = File::dense("climate", 4 * world.cluster.stripe);
    world.watch_file(&file.name);
    world.folder.flat_files.watch(&file);
    let run = async |verb, size| {
        let plan = Plan::whole(&world.rng, &file, verb, size);
        Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
    };
    run(Verb::Save { number: Checkpoint(1), inherit: false }, file.limit).await;

    world.folder.tree.lock().purge("", |path| path == file.name);
    let has_rotted = !world.rng.one_in(4) && rot_an_object(world, &file);
    if !has_rotted {
        world.count("nothing rotted");
    }
    world.folder.tree.lock().sync_all();
    world.follow_checkpoints(&Actor::Person);
    world.folder.flat_files.changed(world, &file.name, &Actor::Person);

    run(Verb::Load(None), 0).await;
    if has_rotted && world.folder.tree.lock().find(&file.name).is_some() {
        world.violate(Promise::NoMixing, "a restart has published a damaged checkpoint");
    }
    world.folder.flat_files.check_settled(world, &file.name);
    check_next_save(world, &file).await;
}

/// Changes a bit of the only checkpoint's image, or of its checksums.
fn rot_an_object(world: &World, file: &File) -> bool {
    let mut tree = world.folder.tree.lock();
    let (_, dir) = tree.checkpoints_of(&file.name)[0];
    let files = tree.walk(dir).into_iter();
    let objects = Vec::from_iter(files.filter_map(|(name, it)| Some((parse_object(&name)?, it))));
    let (object, inode) = world.rng.pick(&objects);
    let is_image = object == flat_image(object.attempt);
    world.count(if is_image { "rotted images" } else { "rotted checksums" });
    tree.rot(inode, &world.rng)
}
