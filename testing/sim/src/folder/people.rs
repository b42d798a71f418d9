//! What a folder's owner and their site do to it behind Sheaf's back.

use std::sync::Arc;

use sheaf_core::folder::{
    CHECKPOINTS_SUFFIX, DESCRIPTION, OWN_DIR, RESERVE_DIR, parse_object, work_dir_around,
};
use sheaf_fs::parent_dir;
use sheaf_net::Host;

use crate::check::check_copy;
use crate::pattern::File;
use crate::times::SECOND;
use crate::world::{Actor, Damage, ROOT, Tree, Trigger, World};

async fn at_any_call(world: &World, host: &Host) {
    let call = world.triggers.wait_for(Trigger::FileCall, world.rng.skewed(1500));
    host.timeout(5 * SECOND, call).await;
}

/// Removes empty directories now and then, while the jobs run.
pub async fn tidy(world: &World, host: &Host) {
    let rng = &world.rng;
    for _ in 0..rng.pick(&[0, 0, 1, 3]) {
        at_any_call(world, host).await;
        // The moments at which a directory of Sheaf's is empty are short.
        for _ in 0..rng.skewed(100) {
            remove_empty_dirs(world);
            let call = world.triggers.wait_for(Trigger::FileCall, rng.skewed(8));
            host.timeout(SECOND / 10, call).await;
        }
    }
}

/// Tidies, purges and copies the folder while the jobs run.
pub async fn meddle(world: &Arc<World>, host: &Host, files: &[File]) {
    let rng = &world.rng;
    let purge = async {
        for _ in 0..rng.pick(&[0, 0, 0, 0, 0, 0, 1, 3]) {
            at_any_call(world, host).await;
            match rng.below(4) {
                0 => purge_under_jobs(world),
                _ => damage_a_checkpoint(world, &rng.pick(files)),
            }
        }
    };
    let back_up = async {
        for _ in 0..rng.pick(&[0, 0, 0, 1, 2]) {
            at_any_call(world, host).await;
            copy_slowly(world, &rng.pick(files)).await;
        }
    };
    tokio::join!(biased; tidy(world, host), purge, back_up);
}

/// Does some of what may be done when no job runs.
pub fn between_jobs(world: &World, files: &[File]) {
    let rng = &world.rng;
    for _ in 0..rng.within(1..=3) {
        let file = rng.pick(files);
        match rng.below(6) {
            0 | 1 => delete_own_dir(world),
            2 => {
                let odds = rng.pick(&[1, 2, 8]);
                let is_purged = |path: &str| is_for_running_jobs(path) && rng.one_in(odds);
                let purged = world.folder.tree.lock().purge("", is_purged);
                tracing::info!("PURGED: {purged:?}");
                world.count("purges of .sheaf");
            }
            3 => damage_a_checkpoint(world, &file),
            4 => remove_newest(world, &file),
            _ => remove_empty_dirs(world),
        }
    }
    // All this has taken a person's time.
    world.folder.tree.lock().sync_all();
    world.follow_checkpoints(&Actor::Person);
}

fn is_for_running_jobs(path: &str) -> bool {
    path.starts_with(OWN_DIR) || work_dir_around(path).is_some()
}

/// Deletes `.sheaf`, and some of the directories of work.
pub fn delete_own_dir(world: &World) {
    tracing::info!("DELETED: {OWN_DIR}");
    world.count("deletions of .sheaf");
    let mut tree = world.folder.tree.lock();
    tree.remove_all(OWN_DIR);
    for (path, _) in tree.walk(ROOT) {
        if work_dir_around(&path) == Some(&path) && world.rng.one_in(2) {
            tracing::info!("DELETED: {path}");
            tree.remove_all(&path);
        }
    }
}

fn remove_empty_dirs(world: &World) {
    let removed = world.folder.tree.lock().remove_empty_dirs("");
    if !removed.is_empty() {
        tracing::info!("TIDIED: {removed:?}");
        world.count("empty directories removed");
    }
    // A checkpoint that has lost all its files is an empty directory too.
    let is_checkpoint = |path: &String| {
        !is_for_running_jobs(path) && parent_dir(path).ends_with(CHECKPOINTS_SUFFIX)
    };
    if removed.iter().any(is_checkpoint) {
        world.folder.tree.lock().sync_all();
        world.follow_checkpoints(&Actor::Person);
    }
}

/// Goes back by hand.
pub fn remove_newest(world: &World, file: &File) {
    let Some(newest) = world.history.kept(&file.name).pop() else { return };
    tracing::info!("DELETED: checkpoint {} of {}", newest.number, file.name);
    world.count("checkpoints removed by hand");
    let mut tree = world.folder.tree.lock();
    tree.remove_all(&format!("{}{CHECKPOINTS_SUFFIX}/{}", file.name, newest.number));
    if tree.checkpoints_of(&file.name).is_empty() {
        // Otherwise Sheaf takes the flat file for its owner's, and refuses to replace it.
        tree.purge("", |path| path == file.name || path == format!("{}.sheaf.json", file.name));
    }
    tree.sync_all();
    drop(tree);
    world.follow_checkpoints(&Actor::Person);
    world.folder.flat_files.removed_by_hand(world, &file.name, newest.attempt);
}

/// Takes one file from a checkpoint's directory, or changes one of its bytes.
fn damage_a_checkpoint(world: &World, file: &File) {
    let rng = &world.rng;
    let mut tree = world.folder.tree.lock();
    let checkpoints = tree.checkpoints_of(&file.name);
    let Some(&(number, dir)) = checkpoints.get(rng.below(checkpoints.len().max(1))) else { return };
    let files = tree.walk(dir);
    let Some((name, inode)) = files.get(rng.below(files.len().max(1))) else { return };
    if tree.nodes[*inode].is_dir {
        return;
    }
    // Without both, nothing says that `DIR/FILE` is Sheaf's, and `sheaf rm` rightly leaves it.
    let is_vital = |name: &str| name == DESCRIPTION || name.ends_with("-0-0");
    let is_gone = |vital: &str| {
        let mut whole = files.iter().filter(|(_, file)| !tree.nodes[*file].is_rotted);
        is_vital(vital) && vital != name && !whole.any(|(other, _)| other == vital)
    };
    let lost = tree.nodes[dir].purged.iter().map(|(lost, _)| lost.as_str());
    if is_vital(name) && lost.chain([DESCRIPTION]).any(is_gone) {
        return;
    }
    let path = format!("{}{CHECKPOINTS_SUFFIX}/{number}/{name}", file.name);
    if rng.one_in(3) && tree.rot(*inode, rng) {
        tracing::info!("ROTTED: {path}");
        world.count("rotted files");
        tree.drafts_with(*inode).into_iter().for_each(|it| world.history.draft_has_rotted(it));
    } else {
        tracing::info!("PURGED: {path}");
        world.count("purged files");
        tree.take_from(dir, &path, world.now());
    }
    tree.sync_all();
    drop(tree);
    world.follow_checkpoints(&Actor::Person);
}

/// Purges the reserve, the signs of life, and perhaps an object of a save that is under way.
fn purge_under_jobs(world: &World) {
    let rng = &world.rng;
    let mut tree = world.folder.tree.lock();
    let is_dispensable = |path: &str| path.starts_with(RESERVE_DIR) || path.contains("/alive-");
    let purged = tree.purge(OWN_DIR, |path| is_dispensable(path) && rng.one_in(2));
    tracing::info!("PURGED: {purged:?}");
    let mut objects = tree.walk(ROOT);
    objects.retain(|(path, _)| {
        path.contains("/save-") && path.rsplit('/').next().and_then(parse_object).is_some()
    });
    let Some((path, _)) = objects.get(rng.below(objects.len().max(1))) else { return };
    tracing::info!("PURGED: {path}");
    world.count("purges under saves");
    let dir = tree.find(parent_dir(path)).expect("it has a file");
    tree.take_from(dir, path, world.now());
    // Otherwise a power cut could bring back a file that the model takes for lost.
    tree.sync_dir(dir);
    drop(tree);
    world.follow_checkpoints(&Actor::Job);
    world.purged_under(path);
}

/// Copies a file's checkpoints as `cp -r` does: it lists a directory, and copies what is still there.
async fn copy_slowly(world: &Arc<World>, file: &File) {
    let World { rng, history, folder, .. } = &**world;
    let since = history.present(file);
    let pace = rng.time(SECOND / 4);
    let mut copy = Tree::default();
    let mut to_do = vec![format!("{}{CHECKPOINTS_SUFFIX}", file.name)];
    while let Some(path) = to_do.pop() {
        world.sleep(rng.time(pace)).await;
        let tree = folder.tree.lock();
        let Some(inode) = tree.find(&path) else { continue };
        if !tree.nodes[inode].is_dir {
            copy.put(&path, &tree.nodes[inode]).expect("its directory has been copied");
            continue;
        }
        copy.make_dirs(&path).expect("nothing is in the way");
        let mut names = Vec::from_iter(tree.list(inode).map(|(name, _)| format!("{path}/{name}")));
        rng.shuffle(&mut names);
        to_do.extend(names);
    }
    let mut whole = history.kept_throughout(&file.name, since);
    whole.retain(|image| history.damage(image.attempt) == Damage::None);
    world.count("copies");
    check_copy(world, copy, file, whole);
}
