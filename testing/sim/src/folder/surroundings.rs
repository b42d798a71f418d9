//! What people, other programs and machines do around a folder, where one call alone keeps a promise.

use std::sync::Arc;

use sheaf_coordinator::StoreClient;
use sheaf_core::Checkpoint;
use sheaf_net::Step;

use super::ONLOOKER;
use super::commands::command;
use super::people::remove_newest;
use super::removals::remove_after;
use crate::Promise;
use crate::job::{Job, Script};
use crate::pattern::{File, Plan, Verb, draw_layout};
use crate::world::{Actor, Caching, Inode, ROOT, Site, Trigger, World};

/// The folder has just been made, or a directory of checkpoints moved into it, and nobody has synced that.
pub async fn new_way(world: &Arc<World>) {
    let file = start(world, "sea/ice", false);
    if world.rng.one_in(2) {
        world.count("new folders");
        world.folder.tree.lock().has_unsynced_root = true;
        return save(world, &file, Checkpoint(1)).await;
    }
    save(world, &file, Checkpoint(1)).await;
    world.count("directories moved in");
    rename(world, "sea", "elsewhere");
    world.folder.tree.lock().sync_all();
    rename(world, "elsewhere", "sea");
    save(world, &file, Checkpoint(2)).await;
}

/// An archiver reads a flat image as it is written. It would store `DIR/FILE` as a link to those bytes.
pub async fn early_reader(world: &Arc<World>) {
    let file = start(world, "climate", false);
    let read = async {
        let (path, image) = unsealed_image(world).await;
        let name = world.folder.tree.lock().name(&path).expect("it is there");
        world.folder.read_by_others.lock().push(name);
        image
    };
    let (image, ()) = tokio::join!(biased; read, save(world, &file, Checkpoint(1)));
    if world.folder.tree.lock().find(&file.name) == Some(image) {
        world.violate(Promise::StandsAlone, "an archive has a part of an image as DIR/climate");
    }
}

/// A flat image rots while its right bytes are cached. Verifying must find that.
pub async fn rot_beneath_cache(world: &Arc<World>) {
    let file = start(world, "climate", false);
    save(world, &file, Checkpoint(1)).await;
    {
        let mut tree = world.folder.tree.lock();
        let image = tree.find(&file.name).expect("it has been saved");
        tree.nodes[image].cached = Some(tree.nodes[image].contents.clone());
        if !tree.rot(image, &world.rng) {
            return;
        }
    }
    world.count("rotted images");
    world.follow_checkpoints(&Actor::Person);
    let key = file.key();
    let verify = |client: StoreClient| async move { client.verify(&key, |_, _| ()).await };
    if let Some(Ok(reports)) = command(world, ONLOOKER, "verify", verify, |_| false).await
        && reports.iter().all(|report| report.is_intact())
    {
        world.violate(Promise::DamageStays, "verify passes an image that has rotted");
    }
}

/// A person keeps the newest image, removes its directory, and goes back with `sheaf rm --after`. When
/// the image is put back it is the person's own, and no save may replace it.
pub async fn image_put_back(world: &Arc<World>) {
    let file = start(world, "climate", false);
    for number in 1..=3 {
        save(world, &file, Checkpoint(number)).await;
    }
    let users_files = &world.folder.users_files;
    users_files.share(&file.name);
    let image = rename(world, &file.name, "kept");
    remove_newest(world, &file);
    remove_after(world, &file, world.history.kept(&file.name).first().cloned()).await;
    rename(world, "kept", &file.name);
    world.folder.tree.lock().sync_all();
    users_files.treasure(image);
    save(world, &file, Checkpoint(2)).await;
}

/// One node of a restart has a bare mount point at `SHEAF_FROM`. The job must not take that for a folder
/// without checkpoints, or for a damaged one.
pub async fn unmounted_from(world: &Arc<World>) {
    const RANKS_ON_TWO_NODES: usize = 4;
    let file = start(world, "climate", false);
    save(world, &file, Checkpoint(1)).await;
    world.start_from_here();
    world.folder.without_from.get_or_init(|| Site::Node { lane: 0, node: world.rng.below(2) });
    let mut plan = Plan::whole(&world.rng, &file, Verb::Load(None), file.limit);
    plan.layout = draw_layout(&world.rng, RANKS_ON_TWO_NODES, file.limit);
    let restart = Job::start(world, 0, Script::Fixed(vec![plan]));
    restart.ended().await;
    if restart.statuses().is_empty() {
        world.count("joins refused");
    }
}

pub(super) fn start(world: &Arc<World>, name: &str, has_arrays: bool) -> File {
    world.start_folder(Caching::default());
    world.watch_file(name);
    let mut file = File::dense(name, 4 * world.cluster.stripe);
    file.has_arrays = has_arrays;
    file
}

pub(super) async fn save(world: &Arc<World>, file: &File, number: Checkpoint) {
    let plan = Plan::whole(&world.rng, file, Verb::Save { number, inherit: false }, file.limit);
    Job::start(world, 0, Script::Fixed(vec![plan])).ended().await;
}

/// Waits until a flat save is writing, and gives the path of its image and the image itself.
pub(super) async fn unsealed_image(world: &World) -> (String, Inode) {
    world.triggers.wait_for(Trigger::Step(Step::WindowFilled), 0).await;
    let mut files = world.folder.tree.lock().walk(ROOT).into_iter();
    files.find(|(path, _)| path.contains("/unsealed.")).expect("it is made before any write")
}

fn rename(world: &World, from: &str, to: &str) -> Inode {
    let mut tree = world.folder.tree.lock();
    let [from, to] = [from, to].map(|path| tree.name(path).expect("it is in the root"));
    tree.rename(&from, &to).expect("it is there");
    tree.at(&to).expect("it has been moved")
}
