//! A person closes a flat file, or a directory, to other users. No save or draft may let them back in.

use std::sync::Arc;

use sheaf_core::folder::{ARRAYS_SUFFIX, RESERVE_DIR};
use sheaf_core::{ByteRange, Checkpoint};
use sheaf_net::Step;

use super::surroundings::{save, start, unsealed_image};
use super::troubled_closes::written_draft;
use crate::Promise;
use crate::owner::Ending;
use crate::world::{Inode, Node, ROOT, Tree, Trigger, World};

pub async fn play(world: &Arc<World>) {
    match world.rng.below(4) {
        0 => close_file(world).await,
        1 => close_directory(world).await,
        2 => close_under_writers(world).await,
        _ => close_as_it_is_replaced(world).await,
    }
}

/// From the moment that they are made, nobody else can open its images, its lists or its drafts.
async fn close_file(world: &Arc<World>) {
    let file = start(world, "climate", true);
    let list = format!("{}{ARRAYS_SUFFIX}", file.name);
    save(world, &file, Checkpoint(1)).await;
    close(world, &file.name);
    let has_list = world.folder.tree.lock().find(&list).is_some();
    if has_list {
        close(world, &list);
    }
    // The copy of the old list is never published, and says no more than a description does.
    // Only a closed directory hides those.
    let has_its_bytes = |node: &Node| {
        node.origin.contains("/unsealed.")
            || is_of_draft(node)
            || has_list && node.origin.contains("/arrays-") && !node.origin.ends_with("-beside")
    };
    let work = async {
        match world.rng.one_in(2) {
            true => save(world, &file, Checkpoint(2)).await,
            false => _ = written_draft(world, &file).await,
        }
    };
    keep_hidden(world, has_its_bytes, work).await;
    world.count("closed files");
}

/// Nobody else can open a draft of a file in it, or learn that file's name.
async fn close_directory(world: &Arc<World>) {
    let file = start(world, "sea/ice", false);
    world.folder.tree.lock().make_dirs("sea").expect("the folder is empty");
    close(world, "sea");
    let tells_of_it = |node: &Node| {
        // The reserve is filler, and too large to search at every call.
        if node.origin.starts_with(RESERVE_DIR) {
            return false;
        }
        let bytes = node.contents.read(ByteRange::new(0, node.contents.length));
        let names_it =
            String::from_utf8_lossy(&bytes.expect("it is that long")).contains(&file.name);
        names_it || is_of_draft(node)
    };
    let work = async { written_draft(world, &file).await.end(Ending::Commit).await };
    keep_hidden(world, tells_of_it, work).await;
    world.count("closed directories");
}

/// Others may have the image open already, so a copy must take its place.
async fn close_under_writers(world: &Arc<World>) {
    let file = start(world, "climate", false);
    save(world, &file, Checkpoint(1)).await;
    let close_meanwhile = async {
        let (_, image) = unsealed_image(world).await;
        close(world, &file.name);
        image
    };
    let (image, ()) = tokio::join!(biased; close_meanwhile, save(world, &file, Checkpoint(2)));
    if world.folder.tree.lock().find(&file.name) == Some(image) {
        world.violate(Promise::StaysPrivate, "others may have the new flat file open");
    }
    check_closed(world, &file.name);
    world.count("files closed under writers");
}

async fn close_as_it_is_replaced(world: &Arc<World>) {
    let file = start(world, "climate", false);
    save(world, &file, Checkpoint(1)).await;
    let old = world.folder.tree.lock().find(&file.name);
    let close_meanwhile = async {
        let moment = world.rng.pick(&[Trigger::Step(Step::Renamed), Trigger::NameChange]);
        world.triggers.wait_for(Trigger::Step(Step::TurnTaken), 0).await;
        world.triggers.wait_for(moment, 0).await;
        world.triggers.wait_for(Trigger::FileCall, world.rng.skewed(20)).await;
        if world.folder.tree.lock().find(&file.name) == old {
            world.count("files closed as they are replaced");
        }
        close(world, &file.name);
    };
    tokio::join!(biased; close_meanwhile, save(world, &file, Checkpoint(2)));
    check_closed(world, &file.name);
}

/// The marker comes before a draft is closed to others. It stays empty, and its name is a hash.
fn is_of_draft(file: &Node) -> bool {
    let is_marker = file.origin.contains("/records/begun-") && file.contents.length == 0;
    file.origin.contains("/drafts/") && !is_marker
}

/// As `chmod go= DIR/PATH`.
fn close(world: &World, path: &str) {
    let mut tree = world.folder.tree.lock();
    let inode = tree.find(path).expect("it has been made");
    tree.nodes[inode].is_private = true;
}

fn check_closed(world: &World, name: &str) {
    let tree = world.folder.tree.lock();
    if tree.find(name).is_none_or(|file| !tree.nodes[file].is_private) {
        world.violate(Promise::StaysPrivate, format!("a save has opened DIR/{name} to others"));
    }
}

/// At each call that `work` makes, no file that `is_secret` may be open to other users.
async fn keep_hidden(world: &World, is_secret: impl Fn(&Node) -> bool, work: impl Future) {
    let watch = async {
        loop {
            world.triggers.wait_for(Trigger::FileCall, 0).await;
            let tree = world.folder.tree.lock();
            if let Some(file) = open_files(&tree, ROOT).into_iter().find(|file| is_secret(file)) {
                world
                    .violate(Promise::StaysPrivate, format!("others can read DIR/{}", file.origin));
            }
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        _ = work => {}
    }
}

/// The files at or below `inode` that any user can read.
fn open_files(tree: &Tree, inode: Inode) -> Vec<&Node> {
    match &tree.nodes[inode] {
        node if node.is_private => Vec::new(),
        node if node.is_dir => tree.list(inode).flat_map(|(_, it)| open_files(tree, it)).collect(),
        file => vec![file],
    }
}
