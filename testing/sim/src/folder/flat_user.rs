//! A person edits, moves, links and replaces `DIR/FILE` at any step of the jobs and commands, which
//! also meet faults. No file of the person's may be lost, and once those have gone, saves work again.

use std::sync::Arc;

use futures::future::{join_all, select};
use sheaf_core::FileName;
use sheaf_core::folder::work_dir;
use sheaf_net::{Host, Step};

use super::after_faults::check_next_save;
use super::{FaultInjector, removals, start_folder};
use crate::lanes::run_lane;
use crate::pattern::File;
use crate::phase::Phase;
use crate::times::{FOR_EVER, SECOND};
use crate::world::{Actor, LONGEST_DELAY, Node, Trigger, World};

/// The other names that the person gives to files.
const ASIDE: [&str; 2] = ["kept", "kept too"];
const STEPS: [Step; 5] =
    [Step::TurnTaken, Step::Renamed, Step::Publishing, Step::Published, Step::Expiring];

/// A person who `races` acts between a request to change the name and the change.
pub async fn play(world: &Arc<World>, host: &Host, races: bool) {
    let rng = &world.rng;
    start_folder(world);
    let mut file = File::draw(rng, "climate", world.cluster.stripe);
    file.has_arrays = rng.one_in(3);
    world.watch_file(&file.name);
    for _ in 0..rng.within(1..=3) {
        if host.timeout(FOR_EVER, run_round(world, host, &file, races)).await.is_none() {
            return world.report_hang();
        }
        // Wait until the last delayed call has reached the server.
        world.sleep(3 * LONGEST_DELAY).await;
        world.fault_log.forget();
        act(world, &file.name);
    }
    world.folder.tree.lock().purge("", |path| path == file.name);
    world.folder.tree.lock().sync_all();
    world.folder.users_files.clear();
    world.folder.flat_files.watch(&file);
    check_next_save(world, &file).await;
}

async fn run_round(world: &Arc<World>, host: &Host, file: &File, races: bool) {
    let (injector, files) = (FaultInjector::new(world), std::slice::from_ref(file));
    let run = async |lane| {
        for _ in 0..2 {
            run_lane(world, lane, files).await;
        }
    };
    let work = async {
        let lanes = join_all((0..world.rng.pick(&[1, 1, 2])).map(run));
        let jobs =
            async { tokio::join!(biased; lanes, removals::remove_files(world, host, files)) };
        select(Box::pin(jobs), Box::pin(keep_acting(world, host, &file.name, races))).await;
        injector.phase.enter(Phase::Healing);
    };
    tokio::join!(biased; injector.run(), work);
}

async fn keep_acting(world: &World, host: &Host, name: &str, races: bool) {
    let World { rng, triggers, .. } = world;
    for _ in 0..rng.within(2..=30) {
        let moment = async {
            if races {
                triggers.wait_for(Trigger::NameChange, rng.skewed(3)).await;
            } else if rng.one_in(2) {
                triggers.wait_for(Trigger::Step(rng.pick(&STEPS)), 0).await;
                triggers.wait_for(Trigger::FileCall, rng.skewed(40)).await;
            } else {
                triggers.wait_for(Trigger::FileCall, rng.skewed(1500)).await;
            }
        };
        host.timeout(5 * SECOND, moment).await;
        act(world, name);
        if races {
            // Otherwise the person's file would mostly stop the saves that follow before they get far.
            host.sleep(rng.time(SECOND / 10)).await;
            move_away(world, name);
        }
    }
    std::future::pending().await
}

fn move_away(world: &World, name: &str) {
    world.folder.users_files.share(name);
    let mut tree = world.folder.tree.lock();
    let [from, to] = [name, ASIDE[0]].map(|path| tree.name(path).expect("it is in the root"));
    if tree.at(&from).is_some_and(|file| world.folder.users_files.is_precious(file)) {
        tree.rename(&from, &to).expect("both are files");
        tree.sync_all();
    }
}

/// Does one thing to the flat file `name`.
fn act(world: &World, name: &str) {
    let (rng, users_files) = (&world.rng, &world.folder.users_files);
    let mut tree = world.folder.tree.lock();
    let aside = rng.pick(&ASIDE);
    let [at_name, at_aside] = [name, aside].map(|path| tree.name(path).expect("it is in the root"));
    let mut put_back = None;
    users_files.share(name);
    let deed = match (rng.below(8), tree.at(&at_name), tree.at(&at_aside)) {
        (0, ..) => {
            let own = Node { origin: "a person's file".into(), ..Node::default() };
            users_files.treasure(tree.put(name, &own).expect("it is no directory"));
            "files replaced by a person"
        }
        (1, Some(file), _) if tree.rot(file, rng) => {
            tree.touch(file);
            tree.nodes[file].is_touched = true;
            users_files.treasure(file);
            "files edited by a person"
        }
        (2, Some(file), _) => {
            tree.touch(file);
            // Only a save that is under way may have looked at the image before this.
            let work = tree.find(&work_dir(&FileName::new(name).expect("jobs have used it")));
            let is_save = |(name, _): (&str, _)| name.starts_with("save-") || name == "turn";
            let is_in_save = work.is_some_and(|work| tree.list(work).any(is_save));
            tree.nodes[file].is_touched |= is_in_save;
            "files touched by a person"
        }
        (3 | 4, Some(_), _) => {
            tree.rename(&at_name, &at_aside).expect("both are files");
            "files moved away by a person"
        }
        (5, Some(_), None) => {
            tree.link(&at_name, &at_aside).expect("the name is free");
            "files linked by a person"
        }
        (6, _, Some(file)) => {
            tree.rename(&at_aside, &at_name).expect("both are files");
            put_back = Some(file);
            "files put back by a person"
        }
        (7, Some(_), _) => {
            tree.remove(&at_name, false).expect("it is a file");
            "files deleted by a person"
        }
        _ => return,
    };
    tracing::info!("DIR/{name}: {deed}");
    world.count(deed);
    // Otherwise a power cut could undo what the model takes for done.
    tree.sync_all();
    drop(tree);
    world.follow_checkpoints(&Actor::Person);
    if let Some(file) = put_back {
        users_files.treasure_if_expired(world, name, file);
    }
}
